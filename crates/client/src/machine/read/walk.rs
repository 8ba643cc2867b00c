//! Reads any set of hashes through the lineage: a feed for each leg that is ready, and a few ahead.
//!
//! Nothing that arrives moves the position. Only [`Walk::poll`] does, as it hands records out, so the
//! position is always an exact checkpoint. A page costs the same however many feeds there are: the
//! feeds are swept only when one of them needs something, and chosen anew only when the lineage moves.

mod frames;
mod listings;

use std::collections::{BTreeMap, VecDeque};

use tidelog_protocol::codec::Malformed;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{LineagePage, NodeFrame, Push, SubscriptionId};
use tidelog_protocol::{
    HashRange, Instant, Offset, PartitionId, RangeMap, RestoreMark, Stream, Trail, marks,
};

use super::feed::{Feed, Supplies};
use super::gaps::{Gap, Gaps};
use super::held::Held;
use super::line::Line;
use super::lookups::Lookups;
use super::position::{Leg, Position};
use super::quiet::QuietTails;
use super::spares::Spares;
use super::subscriptions::Subscriptions;
use super::{Records, Waiting};
use crate::Error;
use crate::machine::slots::Lulls;
use crate::machine::{Endpoints, Screen};

/// How many sealed partitions are read at once. Open ones all are, or their keys would wait for ever.
const MAX_HISTORY_FEEDS: usize = 16;
/// How many legs are fetched before their turn.
const MAX_AHEAD_FEEDS: usize = 8;
/// Each of those takes a record, however little its credit. So a small buffer can afford fewer.
const BUFFER_BYTES_PER_AHEAD_FEED: usize = 4 << 10;
const MIN_WINDOW_BYTES: usize = 256;
const MAX_WINDOW_BYTES: usize = 1 << 20;
/// What a walk that [starts slowly](Walk::starting_slowly) first asks for, in all.
const FIRST_RAMP_BYTES: usize = 16 << 10;
const AT_ONCE: Instant = Instant(0);

#[derive(Debug)]
pub(crate) struct Walk {
    stream_name: String,
    position: Position,
    feeds: BTreeMap<Leg, Feed>,
    /// How many of them were ready, as of the last plan.
    ready_feeds: usize,
    /// Ready feeds that have news. They take turns, so that a busy one starves no other.
    queue: VecDeque<Leg>,
    line: Line,
    subscriptions: Subscriptions,
    /// Frames that came before their node had said which cluster it is of.
    early: Vec<(ConnId, NodeFrame)>,
    lookups: Lookups,
    quiet: QuietTails,
    spares: Spares,
    unlisted: Option<PartitionId>,
    /// A listing whose floor has overtaken it, with the range that this places. It waits until the topic's leaders have answered.
    overtaken: Option<Box<(LineagePage, Option<HashRange>, Lulls)>>,
    /// Without one, it hands out all that the log has.
    screen: Option<Screen>,
    /// Its topic, if it has a screen. It gets `held` when it first meets a transaction.
    topic: Option<Box<Stream>>,
    held: Option<Box<Held>>,
    buffer_bytes: usize,
    buffered_bytes: usize,
    /// Its feeds' windows add up to no more. It grows by all that arrives.
    ramp_bytes: usize,
    max_ahead_feeds: usize,
    checks_ends: bool,
    is_listed: bool,
    key_seqs_may_repeat: bool,
    must_replan: bool,
    /// A holder has said that the topic may not be read, and the next turn fails.
    is_torn: bool,
    sweep_at: Instant,
}

impl Walk {
    /// A walk that reads no hash yet.
    pub fn new(stream: &Stream, eager: bool, buffer_bytes: usize) -> Self {
        Self {
            stream_name: stream.name.clone(),
            position: Position::new(stream.id, eager),
            feeds: BTreeMap::new(),
            ready_feeds: 0,
            queue: VecDeque::new(),
            line: Line::default(),
            subscriptions: Subscriptions::default(),
            early: Vec::new(),
            lookups: Lookups::default(),
            quiet: QuietTails::default(),
            spares: Spares::default(),
            unlisted: None,
            overtaken: None,
            topic: None,
            screen: None,
            held: None,
            buffer_bytes,
            buffered_bytes: 0,
            ramp_bytes: usize::MAX,
            max_ahead_feeds: (buffer_bytes / BUFFER_BYTES_PER_AHEAD_FEED).clamp(1, MAX_AHEAD_FEEDS),
            checks_ends: false,
            is_listed: false,
            key_seqs_may_repeat: stream.may_forget_keys(),
            must_replan: false,
            is_torn: false,
            sweep_at: Instant::NEVER,
        }
    }

    /// For a walk that reads only a little at each place, and so nothing ahead. It shares its connections with others,
    /// and numbers its subscriptions above `id`.
    pub fn for_probes(self, id: u64) -> Self {
        Self { subscriptions: Subscriptions::above(id), max_ahead_feeds: 0, ..self }
    }

    /// For a walk that may not last. Its first pages are small, since on a thin link it could end before a full one had come.
    pub fn starting_slowly(self) -> Self {
        Self { ramp_bytes: FIRST_RAMP_BYTES, ..self }
    }

    /// For a walk that hands out only what a [`Screen`] gives a reader of committed records.
    pub fn screening(self, stream: &Stream, shows_kept: bool) -> Self {
        let mut screen = Screen::new(stream.hash.slots());
        screen.shows_kept = shows_kept;
        Self { topic: stream.hash.slots().map(|_| stream.clone().into()), screen: Some(screen), ..self }
    }

    /// Lets nodes leave out the records that do not pass the sieve.
    pub fn sifting(mut self, sieve: tidelog_protocol::Sieve) -> Self {
        self.set_sieve(sieve);
        self
    }

    /// The same, for a walk that is reading no hash.
    pub fn set_sieve(&mut self, sieve: tidelog_protocol::Sieve) {
        self.subscriptions.sieve = (sieve != Default::default()).then(|| sieve.into());
    }

    /// Changes how far it reads ahead, from its next credit on.
    pub fn set_buffer_bytes(&mut self, bytes: usize) {
        self.buffer_bytes = bytes;
    }

    /// Until it delivers a record, retention moves it on rather than failing it, as far as the partitions that are `open` now.
    pub fn follow_floor(&mut self, open: RangeMap<PartitionId>) {
        self.position.follows_floor = Some(open);
    }

    /// For a walk from a checkpoint or a commit. It fails if that is beyond the end, where it would skip all that comes.
    pub fn checking_ends(mut self) -> Self {
        self.checks_ends = true;
        self
    }

    /// Has it fail if its first place seems to be [in another restore](super::strays).
    pub fn mind_strays(&mut self) {
        self.lookups.minds_strays = true;
    }

    /// What its checkpoints may say of where they were taken. One that is still to be checked must be checked again.
    pub fn mark(&self, endpoints: &Endpoints) -> Option<RestoreMark> {
        endpoints.mark().filter(|_| !self.lookups.minds_strays)
    }

    /// Whether a listing or a holder may yet show that its place is of another history.
    pub fn is_unverified(&self, endpoints: &Endpoints) -> bool {
        let may_stray = self.lookups.minds_strays && endpoints.is_restored();
        !self.is_listed && (may_stray || !self.position.trail.is_empty())
            || self.may_have_passed_a_gap()
            || !self.is_full() && self.feeds.values().any(Feed::awaits_verdict)
    }

    /// For a walk whose reader is to [hear](Self::take_gaps) of the gaps that it passes.
    pub fn noting_gaps(mut self) -> Self {
        self.position.gaps = Some(Gaps::default());
        self
    }

    pub fn take_gaps(&mut self) -> Vec<Gap> {
        self.position.gaps.as_mut().map(Gaps::take).unwrap_or_default()
    }

    /// Starts reading `range` from `next`.
    pub fn adopt(&mut self, range: HashRange, next: &RangeMap<Offset>, endpoints: &mut Endpoints) {
        self.position.adopt(range, next);
        self.start_afresh(range, endpoints);
    }

    /// What its hashes know of the history that they have read.
    pub fn trail(&self) -> &Trail {
        &self.position.trail
    }

    /// The place that `range` has just been adopted from had this trail.
    pub fn recall(&mut self, range: HashRange, trail: &Trail) {
        self.position.trail.copy(range, trail);
    }

    /// Stops reading `range`. Its offsets stay in [`next`](Self::next).
    pub fn abandon(&mut self, range: HashRange, endpoints: &mut Endpoints) {
        self.position.abandon(range);
        self.start_afresh(range, endpoints);
    }

    /// For each hash, the offset below which everything has been handed out.
    pub fn next(&self) -> &RangeMap<Offset> {
        self.position.next()
    }

    /// How far the object store is known to be needed for `range`.
    pub fn released_end(&self, range: HashRange) -> Option<Offset> {
        self.position.released_end(range)
    }

    /// Whether a listing has said where each hash is.
    pub fn is_placed(&self) -> bool {
        self.position.unplaced().next().is_none()
    }

    /// Whether it has gone past expired partitions that compaction had emptied, since it last adopted any hashes.
    pub fn has_passed_emptied(&self) -> bool {
        self.position.has_passed_emptied
    }

    pub fn skip_expired(&mut self) {
        self.position.skips_expired = true;
    }

    pub fn has_reached(&self, end: &RangeMap<Offset>) -> bool {
        self.position.has_reached(end) && !self.may_have_passed_a_gap()
    }

    /// Whether it is still asking about a jump that it has made.
    pub fn may_have_passed_a_gap(&self) -> bool {
        self.position.gaps.as_ref().is_some_and(Gaps::holds_the_reader)
    }

    pub fn buffered_bytes(&self) -> usize {
        self.buffered_bytes
    }

    /// Whether a call of [`poll`](Self::poll) that gave nothing has left work for a turn.
    pub fn wants_turn(&self) -> bool {
        let has_work = self.must_replan
            || self.sweep_at == AT_ONCE
            || self.held.as_ref().is_some_and(|it| it.verdicts.wants_turn());
        has_work && self.overtaken.is_none()
    }

    pub fn waiting_for(&self, endpoints: &Endpoints) -> Option<Waiting> {
        if let Some(why) = endpoints.rejection() {
            return Some(Waiting::Cluster(why.into()));
        }
        let failing = self.feeds.iter().find(|(_, feed)| feed.ready && feed.failing_since().is_some());
        let Some((&Leg { partition, range }, _)) = failing else {
            let open = self.held.as_ref().and_then(|it| it.first_slot());
            let open = open.map(|slot| format!("a Kafka transaction in slot {slot} has yet to end"));
            return self
                .position
                .unplaced()
                .next()
                .map(|_| endpoints.trouble().into())
                .or(open)
                .map(Waiting::Cluster);
        };
        let holders = self.position.known(partition)?.holders.iter().map(|holder| holder.address.clone());
        Some(Waiting::Partition { partition, range, holders: holders.collect() })
    }

    /// The next records that may be delivered.
    pub fn poll(&mut self) -> Option<Records> {
        self.poll_up_to(usize::MAX)
    }

    /// The same, but no more than `most`, which must not be zero.
    pub fn poll_up_to(&mut self, most: usize) -> Option<Records> {
        loop {
            if self.queue.is_empty() && self.must_replan {
                self.replan();
            }
            if self.may_have_passed_a_gap() {
                return None;
            }
            let was_full = self.is_full();
            let leg = self.queue.pop_front()?;
            let Some(feed) = self.feeds.get_mut(&leg) else { continue };
            let others_bytes = self.buffered_bytes - feed.buffered_bytes();
            let Some(page) = feed.take_page(most) else {
                if !feed.finished_at().is_some_and(|end| self.position.has_grown(leg, end)) {
                    self.position.finish(leg);
                }
                self.feeds.remove(&leg);
                self.line.leave(leg);
                self.must_replan = true;
                continue;
            };
            let page = match self.screen.as_mut().filter(|_| page.has_transactions || page.has_kept) {
                Some(screen) => {
                    let (given, rest) =
                        page.screened(screen, |it| self.held.as_ref()?.verdicts.outcome_of(it));
                    if let Some((rest, doubt)) = rest {
                        feed.hold(rest);
                        self.held.as_mut().expect("it has met a transaction").add((leg, feed), doubt);
                    }
                    given
                }
                None => page,
            };
            let bytes_before =
                std::mem::replace(&mut self.buffered_bytes, others_bytes + feed.buffered_bytes());
            feed.queued = false;
            enqueue(&mut self.queue, leg, feed);
            if !self.line.is_empty() {
                self.pass_room_on(leg, bytes_before.saturating_sub(self.buffered_bytes));
            }
            if was_full || self.feeds[&leg].credit_due(self.window_bytes(true)).is_some() {
                self.sweep_at = AT_ONCE;
            }
            let records = self.position.deliver(leg, page);
            if !records.is_empty() {
                return Some(records.with_repeats(self.key_seqs_may_repeat));
            }
        }
    }

    /// The room that a page of `leg` has left goes to the feeds that wait. They get more while the buffer is running low.
    fn pass_room_on(&mut self, leg: Leg, bytes: usize) {
        if bytes > self.window_bytes(true) && !self.feeds[&leg].expects_more() {
            self.line.join(leg, bytes);
        }
        let is_low = self.buffered_bytes < self.buffer_bytes / 2;
        if self.line.admit(if is_low { bytes + bytes / 4 } else { bytes }) || self.queue.is_empty() {
            self.sweep_at = AT_ONCE;
        }
    }

    /// Does what is due, and says when something next is. The endpoints are to be tended afterwards.
    pub fn turn(
        &mut self,
        now: Instant,
        endpoints: &mut Endpoints,
        net: &mut dyn Network,
    ) -> Result<Instant, Error> {
        if endpoints.is_stranded() {
            return Err(Error::TakenInAnotherRestore);
        }
        if endpoints.take_changed() {
            self.on_connections_changed(endpoints);
        }
        self.turn_beside_others(now, endpoints, net)
    }

    pub fn on_connections_changed(&mut self, endpoints: &Endpoints) {
        self.must_replan |= self.subscriptions.forget_lost(endpoints);
        self.held.iter_mut().for_each(|it| it.verdicts.on_connections_changed(endpoints));
        self.sweep_at = AT_ONCE;
    }

    /// As [`turn`](Self::turn), for an owner of several walks, which tells each when the connections change.
    pub fn turn_beside_others(
        &mut self,
        now: Instant,
        endpoints: &mut Endpoints,
        net: &mut dyn Network,
    ) -> Result<Instant, Error> {
        for (conn, frame) in std::mem::take(&mut self.early) {
            if endpoints.is_open(conn) {
                self.on_frame(now, conn, frame, endpoints, net);
            }
        }
        if std::mem::take(&mut self.is_torn) {
            return Err(Error::TornTransactions);
        }
        if let Some(due) = self.take_listings(now, endpoints)? {
            return Ok(due);
        }
        if self.must_replan {
            self.replan();
        }
        self.check_pages()?;
        if self.quiet.turn(now, &mut self.feeds, self.position.next(), endpoints) {
            self.sweep_at = AT_ONCE;
        }
        if let Some((range, next, end)) = self.quiet.beyond_end.take().filter(|_| self.checks_ends) {
            return Err(Error::BeyondEnd { range, next, end });
        }
        if self.line.overdue_at(now, self.queue.is_empty()) <= now {
            self.line.refill(self.buffer_bytes);
            self.sweep_at = AT_ONCE;
        }
        if self.sweep_at <= now {
            self.sweep_at = self.sweep(now, endpoints, net);
        }
        self.subscriptions.flush(now, endpoints, net);
        let gaps = self.position.gaps.as_mut();
        let due = gaps
            .map_or(Instant::NEVER, |it| it.turn(now, (self.position.stream, &self.stream_name), endpoints))
            .min(self.line.overdue_at(now, self.queue.is_empty()))
            .min(self.sweep_at);
        let on_released = |leg, feed: &mut Feed| enqueue(&mut self.queue, leg, feed);
        let held = self.held.as_mut().zip(self.screen.as_ref());
        let held =
            held.map(|(it, screen)| it.turn(now, (screen, &mut self.feeds), (endpoints, net), on_released));
        let due = due.min(held.unwrap_or(Ok(Instant::NEVER))?);
        self.position.gaps.as_ref().and_then(|it| it.mismatch.clone()).map_or(Ok(()), Err)?;
        Ok(if self.feeds.is_empty() && !self.quiet.is_asking() { due } else { due.min(self.quiet.due()) })
    }

    fn on_push(
        &mut self,
        now: Instant,
        id: SubscriptionId,
        (push, bytes): (Push, Option<&[u8]>),
        endpoints: &mut Endpoints,
    ) -> Result<(), Malformed> {
        let is_full = self.is_full();
        let Some(leg) = self.subscriptions.leg_of(id) else { return Ok(()) };
        let (Some(feed), Some(known)) = (self.feeds.get_mut(&leg), self.position.known(leg.partition)) else {
            return Ok(());
        };
        let buffered_before = feed.buffered_bytes();
        self.ramp_bytes = self.ramp_bytes.saturating_add(credit_of(&push));
        match push {
            _ if feed.homing.on_push(id, &push, &mut self.subscriptions) => {}
            // Each subscription may overdraw by a record, and there may be thousands of both.
            Push::Page(_) | Push::Parcel(_) if is_full => {
                marks::reached("reader dropped a page for lack of room");
                feed.pause(&mut self.subscriptions);
                self.line.join(leg, credit_of(&push));
            }
            Push::Page(page) => {
                let credit = page.bytes.len();
                feed.on_page(now, (page, credit), known, endpoints)?;
            }
            Push::Parcel(parcel) => {
                let Some(shapes) = feed.shapes_of(id) else { return Ok(()) };
                let page =
                    self.spares.open(now, (&parcel, bytes.unwrap_or(&parcel.bytes)), (leg.range, shapes))?;
                feed.on_page(now, (page, parcel.credit as usize), known, endpoints)?;
            }
            Push::Leader(leader) => {
                feed.on_leader(leader);
                self.sweep_at = AT_ONCE;
            }
            Push::Behind => {
                feed.on_behind(now);
                self.sweep_at = AT_ONCE;
            }
            Push::KeySeqsMayRepeat => self.key_seqs_may_repeat = true,
            Push::Finished(succession) => {
                self.subscriptions.forget(id);
                feed.on_finished(succession.end, &mut self.subscriptions);
                self.position.on_succession(leg.partition, succession);
                self.must_replan = true;
            }
            push @ (Push::BadObject(_) | Push::Damaged) => {
                feed.on_unreadable(if let Push::BadObject(object) = push { Some(object) } else { None });
                self.subscriptions.forget(id);
                self.must_replan = true;
            }
            Push::OtherHistory => {
                marks::reached("reader's anchor was contradicted by a holder");
                let mismatch = Error::OtherHistory { range: leg.range, below: feed.anchor().end };
                self.position.gaps.as_mut().ok_or(Malformed)?.heed(Err(mismatch));
            }
            Push::Torn => {
                self.subscriptions.forget(id);
                (self.is_torn, self.must_replan) = (true, true);
            }
            Push::Elsewhere => {
                self.subscriptions.forget(id);
                self.must_replan = true;
            }
        }
        self.buffered_bytes += feed.buffered_bytes() - buffered_before;
        if let Some(page) =
            feed.latest_page().filter(|it| it.has_transactions && feed.buffered_bytes() > buffered_before)
        {
            if let Some(stream) = self.topic.as_ref().filter(|_| self.held.is_none()) {
                self.held = Held::new(stream, self.subscriptions.sieve.is_some()).map(Box::new);
            }
            if let Some(screen) = &mut self.screen {
                page.iter().for_each(|saved| screen.on_arrival(&saved));
            }
        }
        enqueue(&mut self.queue, leg, feed);
        Ok(())
    }

    /// Chooses the legs to have feeds for.
    fn replan(&mut self) {
        (self.must_replan, self.sweep_at) = (false, AT_ONCE);
        self.position.skip_spent();
        let ready = self.position.ready();
        self.drop_feeds(|leg, position| ready.binary_search(&leg).is_err() && !position.is_ahead(leg));
        self.queue.clear();
        for (leg, feed) in &mut self.feeds {
            (feed.ready, feed.queued) = (ready.binary_search(leg).is_ok(), false);
            enqueue(&mut self.queue, *leg, feed);
        }

        // One that is stuck takes no place, so that it holds up only its own hashes.
        let is_sealed = |leg: &Leg| self.position.known(leg.partition).is_some_and(|known| known.is_sealed());
        let working = self.feeds.iter().filter(|(_, feed)| feed.ready && feed.failing_since().is_none());
        let history_places =
            MAX_HISTORY_FEEDS.saturating_sub(working.filter(|(leg, _)| is_sealed(leg)).count());
        let ahead_places =
            self.max_ahead_feeds.saturating_sub(self.feeds.values().filter(|feed| !feed.ready).count());

        let is_new = |leg: &Leg| !self.feeds.contains_key(leg);
        let (history, tails): (Vec<_>, Vec<_>) = ready.into_iter().filter(is_new).partition(is_sealed);
        let mut ahead = self.position.ahead(MAX_AHEAD_FEEDS);
        ahead.legs.retain(is_new);
        self.unlisted = ahead.unlisted;
        history.into_iter().take(history_places).chain(tails).for_each(|leg| self.add_feed(leg).ready = true);
        ahead.legs.into_iter().take(ahead_places).for_each(|leg| self.add_feed(leg).ready = false);
        self.ready_feeds = self.feeds.values().filter(|feed| feed.ready).count();
    }

    fn sweep(&mut self, now: Instant, endpoints: &mut Endpoints, net: &mut dyn Network) -> Instant {
        let (has_room, mut wake) = (!self.is_full(), Instant::NEVER);
        let (ready_window, ahead_window) = (self.window_bytes(true), self.window_bytes(false));
        for (leg, feed) in &mut self.feeds {
            let Some(known) = self.position.known(leg.partition) else { continue };
            let subscriptions = &mut self.subscriptions;
            let window = if feed.ready { ready_window } else { ahead_window };
            let is_in_line = self.line.has(*leg);
            wake = wake.min(feed.tend(
                known,
                &mut Supplies { now, endpoints, subscriptions, net, window, has_room, is_in_line },
            ));
            if feed.ready && feed.needs_lookup && self.lookups.place(leg.range, &self.position, endpoints) {
                feed.needs_lookup = false;
                // The entry node's own map may be what is out of date.
                endpoints.complain(now, feed.failing_since().unwrap_or(now), net);
            }
        }
        for range in self.position.unplaced() {
            if !self.lookups.is_stuck(range) {
                self.lookups.place(range, &self.position, endpoints);
            }
        }
        self.unlisted
            .map_or(wake, |first| wake.min(self.lookups.look_ahead(now, first, &self.position, endpoints)))
    }

    fn start_afresh(&mut self, range: HashRange, endpoints: &mut Endpoints) {
        self.lookups.cancel_all(endpoints);
        self.overtaken.take().map(|it| it.2.end(endpoints));
        self.drop_feeds(|leg, _| leg.range.overlaps(range));
        self.screen.iter_mut().for_each(|it| it.forget(range));
        self.replan();
    }

    fn add_feed(&mut self, leg: Leg) -> &mut Feed {
        self.feeds.entry(leg).or_insert(Feed::new(
            leg,
            self.position.first_needed(leg),
            self.position.anchor_in(leg),
        ))
    }

    fn drop_feeds(&mut self, unwanted: impl Fn(Leg, &Position) -> bool) {
        for (leg, mut feed) in self.feeds.extract_if(.., |leg, _| unwanted(*leg, &self.position)) {
            self.line.leave(leg);
            feed.pause(&mut self.subscriptions);
            self.buffered_bytes -= feed.buffered_bytes();
        }
    }

    /// Credit is dealt evenly out of half the buffer. The feeds being delivered set the pace, so they get at
    /// least a quarter between them. The rest is for overdrafts, unless the application has taken all there
    /// is. Then it is waiting for the network, and they get all the room.
    fn window_bytes(&self, is_ready: bool) -> usize {
        let even = self.buffer_bytes / 2 / self.feeds.len().max(1);
        let room =
            if self.queue.is_empty() { self.buffer_bytes.saturating_sub(self.buffered_bytes) } else { 0 };
        let least = if is_ready { room.max(self.buffer_bytes / 4) / self.ready_feeds.max(1) } else { 0 };
        even.max(least)
            .min(self.ramp_bytes / self.feeds.len().max(1))
            .clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES)
    }

    /// A buffer that holds nothing deliverable is never full, since nothing would ever empty it.
    fn is_full(&self) -> bool {
        self.buffered_bytes >= self.buffer_bytes && !self.queue.is_empty()
    }
}

fn credit_of(push: &Push) -> usize {
    match push {
        Push::Page(page) => page.bytes.len(),
        Push::Parcel(parcel) => parcel.credit as usize,
        _ => 0,
    }
}

fn enqueue(queue: &mut VecDeque<Leg>, leg: Leg, feed: &mut Feed) {
    if feed.ready && feed.has_news() && !feed.queued {
        feed.queued = true;
        queue.push_back(leg);
    }
}

#[cfg(test)]
mod tests;
