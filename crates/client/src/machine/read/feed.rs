//! Gets the pages of one leg, from whichever holder will give them.
//!
//! Every replica has the same committed records at the same offsets, so a feed may change holders at
//! any moment and carry on from its last page. It prefers one in the reader's own zone, even to the leader. It leaves
//! a follower that is behind, and [comes back](super::homing) later.

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use tidelog_block::RememberedShapes;
use tidelog_protocol::codec::Malformed;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::timing::{BACKOFF, CONNECT_TIMEOUT, HEARTBEAT, RECENT, REQUEST_TIMEOUT};
use tidelog_protocol::wire::{ClientFrame, SubscriptionId};
use tidelog_protocol::{Anchor, Holder, Instant, NodeId, Offset, Page, marks};

use super::Records;
use super::homing::Homing;
use super::position::{Known, Leg};
use super::subscriptions::Subscriptions;
use crate::Error;
use crate::machine::timing::{Backoff, SLOW_AFTER};
use crate::machine::{Endpoints, Score};

/// A paused node takes long to rule out, so the good holders get this long to themselves. It is a time and not a count
/// of rounds, since a good holder that has lost its leader keeps a reader waiting in each.
const GOOD_ONLY_FOR: Duration = HEARTBEAT.saturating_mul(2);

/// Pages that have transactions are joined only up to this size, since all that follows an undecided record is copied to wait.
const MOST_JOINED_UNDECIDED_BYTES: usize = 64 << 10;

/// What a feed needs from the rest of the reader to take its turn.
pub(super) struct Supplies<'a> {
    pub now: Instant,
    pub endpoints: &'a mut Endpoints,
    pub subscriptions: &'a mut Subscriptions,
    pub net: &'a mut dyn Network,
    /// The bytes that one feed may have buffered or on their way.
    pub window: usize,
    /// Whether the reader's buffer can take the pages of a new subscription.
    pub has_room: bool,
    /// Whether the feed must wait for its [turn](super::line) before it asks for more.
    pub is_in_line: bool,
}

#[derive(Debug)]
pub(super) struct Feed {
    leg: Leg,
    /// Its records may be delivered. Otherwise it is fetching ahead.
    pub ready: bool,
    /// It is in the queue of feeds that have something to deliver.
    pub queued: bool,
    /// All its holders have failed it since it was last looked up.
    pub needs_lookup: bool,
    /// Its next record is of a transaction that is undecided.
    pub is_held: bool,
    pages: VecDeque<Records>,
    buffered_bytes: usize,
    fetched_to: Offset,
    /// Each holder compares it with its log before it sends anything.
    anchor: Anchor,
    /// No holder has yet passed the anchor that the feed began with.
    is_unverified: bool,
    source: Source,
    /// The holders that have been asked in this round.
    tried: Vec<NodeId>,
    /// Those that have found its next records missing or damaged, each with the object that has them, if one does.
    found_bad: Vec<(NodeId, Option<String>)>,
    rounds: Backoff,
    failing_since: Option<Instant>,
    hint: Option<NodeId>,
    heed_hints_from: Instant,
    pub homing: Homing,
    /// It has had no records since it left a holder whose pages trickled.
    has_left_trickle: bool,
}

#[derive(Debug)]
enum Source {
    Wanted {
        from: Instant,
    },
    Subscribed(Subscribed),
    /// At this offset, by its holder's map.
    Finished(Offset),
}

#[derive(Debug)]
struct Subscribed {
    id: SubscriptionId,
    holder: Holder,
    conn: ConnId,
    /// What the holder may still send. It is negative after an overdraft.
    credit: i64,
    shapes: RememberedShapes,
    /// Since when the holder has had credit and sent nothing.
    quiet_since: Instant,
    /// It reads a partition that was open when it began.
    is_tail: bool,
    /// Its holder had already said that it is slow, so the others had failed or had something against them too.
    is_last_resort: bool,
    asked_about_at: Instant,
    /// When the partition's leader showed that there is more, if nothing has come since.
    behind_since: Option<Instant>,
    /// Its holder's word that it is behind counts until then.
    warned_until: Instant,
}

impl Subscribed {
    /// When the holder will have been quiet for `patience` longer than the network explains.
    fn late_at(&self, now: Instant, patience: Duration, endpoints: &Endpoints) -> Instant {
        self.quiet_since.max(endpoints.congested_at(self.conn)) + patience + endpoints.slack(now, self.conn)
    }
}

impl Feed {
    pub fn new(leg: Leg, from: Offset, anchor: Anchor) -> Self {
        Self {
            leg,
            ready: false,
            queued: false,
            needs_lookup: false,
            is_held: false,
            pages: VecDeque::new(),
            buffered_bytes: 0,
            fetched_to: from,
            anchor,
            is_unverified: anchor != Anchor::NONE,
            source: Source::Wanted { from: Instant(0) },
            tried: Vec::new(),
            found_bad: Vec::new(),
            rounds: Backoff::default(),
            failing_since: None,
            hint: None,
            heed_hints_from: Instant(0),
            homing: Homing::default(),
            has_left_trickle: false,
        }
    }

    pub fn buffered_bytes(&self) -> usize {
        self.buffered_bytes
    }

    pub fn failing_since(&self) -> Option<Instant> {
        self.failing_since
    }

    /// Whether a holder is about to say if its first anchor holds.
    pub fn awaits_verdict(&self) -> bool {
        self.is_unverified && self.failing_since.is_none() && !self.has_news()
    }

    pub fn anchor(&self) -> Anchor {
        self.anchor
    }

    /// Whether it has a page to give, or has given its last.
    pub fn has_news(&self) -> bool {
        !self.is_held && (!self.pages.is_empty() || matches!(self.source, Source::Finished(_)))
    }

    /// Takes back the end of the page that it has just given, and gives no more while it [is held](Self::is_held).
    pub fn hold(&mut self, rest: Records) {
        self.buffered_bytes += rest.bytes();
        self.pages.push_front(rest);
        self.is_held = true;
    }

    /// Whether more pages can come, even if it gives none.
    pub fn expects_more(&self) -> bool {
        matches!(self.source, Source::Subscribed(Subscribed { credit: 1.., .. }))
    }

    pub fn latest_page(&self) -> Option<&Records> {
        self.pages.back()
    }

    /// Gives the pages that are waiting as one, up to `most` records. A live partition sends a page for each commit,
    /// often of one record, and an application that pays for each batch would otherwise never catch up.
    pub fn take_page(&mut self, most: usize) -> Option<Records> {
        if let Some(large) = self.pages.pop_front_if(|first| first.len() > most) {
            self.buffered_bytes -= large.bytes();
            for piece in large.pieces(most).into_iter().rev() {
                self.buffered_bytes += piece.bytes();
                self.pages.push_front(piece);
            }
        }
        let mut records = self.pages.pop_front()?;
        while let Some(later) = self.pages.pop_front_if(|later| {
            later.span().start == records.span().end
                && later.len() <= most - records.len()
                && !(records.has_transactions && records.bytes() >= MOST_JOINED_UNDECIDED_BYTES)
        }) {
            records.append(later);
        }
        self.buffered_bytes -= records.bytes();
        Some(records)
    }

    /// The credit that would fill its window, once that is worth a message.
    pub fn credit_due(&self, window: usize) -> Option<u32> {
        let Source::Subscribed(Subscribed { credit, .. }) = self.source else { return None };
        let room = window as i64 - self.buffered_bytes as i64 - credit;
        (room >= window as i64 / 2).then(|| room.try_into().unwrap_or(u32::MAX))
    }

    /// What a subscription's parcels are opened with, unless the feed has left it.
    pub fn shapes_of(&mut self, id: SubscriptionId) -> Option<&mut RememberedShapes> {
        match &mut self.source {
            Source::Subscribed(subscribed) if subscribed.id == id => Some(&mut subscribed.shapes),
            _ => None,
        }
    }

    /// Takes a page, which has used up so much credit.
    pub fn on_page(
        &mut self,
        now: Instant,
        (page, credit): (Page, usize),
        known: &Known,
        endpoints: &mut Endpoints,
    ) -> Result<(), Malformed> {
        let Source::Subscribed(subscribed) = &mut self.source else { return Ok(()) };
        if page.from > self.fetched_to {
            return Err(Malformed);
        }
        // It is not asked for the next partition.
        if known.is_sealed() && now > subscribed.late_at(now, SLOW_AFTER, endpoints) {
            endpoints.suspect(now, &subscribed.holder.address);
        }
        let (records, next) = (Records::check(self.leg.partition, self.leg.range, page)?, self.fetched_to);
        subscribed.credit -= credit as i64;
        // Pages that come far apart may be all that a slow holder can give, so they put off no question.
        if now - subscribed.quiet_since < BACKOFF {
            subscribed.asked_about_at = now;
        }
        (subscribed.quiet_since, subscribed.behind_since) = (now, None);
        self.is_unverified = false;
        if records.span().end <= next {
            return Ok(());
        }
        if !records.is_empty() && std::mem::take(&mut self.has_left_trickle) {
            endpoints.on_page_after_trickle(subscribed.conn);
        }
        (self.fetched_to, self.anchor) = (records.span().end, self.anchor.max(records.anchor));
        self.buffered_bytes += records.bytes();
        match self.pages.back_mut() {
            // Empty pages cost no credit, so they must cost no memory.
            Some(last) if records.is_empty() => last.extend_over(&records),
            _ => self.pages.push_back(records),
        }
        self.recover();
        Ok(())
    }

    /// Since when it has waited at a tail with no word of whether there is more.
    pub fn unheard_since(&self) -> Option<Instant> {
        match self.source {
            Source::Subscribed(Subscribed {
                is_tail: true,
                credit: 1..,
                behind_since: None,
                asked_about_at,
                ..
            }) if self.ready => Some(asked_about_at),
            _ => None,
        }
    }

    pub fn on_asked_about(&mut self, now: Instant) {
        if let Source::Subscribed(subscribed) = &mut self.source {
            subscribed.asked_about_at = now;
        }
    }

    /// Its partition is open and ends at `end`, or else is sealed or gone. This says whether its holder owes it something.
    pub fn on_end(&mut self, now: Instant, end: Option<Offset>) -> bool {
        let Source::Subscribed(subscribed @ Subscribed { credit: 1.., .. }) = &mut self.source else {
            return false;
        };
        subscribed.behind_since = end.is_none_or(|end| end > self.fetched_to).then_some(now);
        subscribed.behind_since.is_some()
    }

    pub fn on_leader(&mut self, leader: NodeId) {
        self.hint = Some(leader);
        self.heed_warning_until(Instant(0));
    }

    pub fn on_behind(&mut self, now: Instant) {
        self.heed_warning_until(now + REQUEST_TIMEOUT);
    }

    fn heed_warning_until(&mut self, until: Instant) {
        if let Source::Subscribed(subscribed) = &mut self.source {
            subscribed.warned_until = until;
        }
    }

    pub fn on_unreadable(&mut self, object: Option<String>) {
        if let Source::Subscribed(Subscribed { holder: Holder { id: node, .. }, .. }) = self.source {
            self.found_bad.retain(|(other, _)| *other != node);
            self.found_bad.push((node, object));
        }
    }

    /// Why it can go no further, if no holder can read its next records. One alone may have an old map.
    pub fn unreadable(&self, known: &Known) -> Option<Error> {
        let (_, object) = self.found_bad.last().filter(|_| self.ready && self.pages.is_empty())?;
        let has_found_it_bad = |holder: &Holder| self.found_bad.iter().any(|(node, _)| *node == holder.id);
        let partition = self.leg.partition;
        match object {
            _ if !known.holders.iter().all(has_found_it_bad) => None,
            Some(object) => known.is_released.then(|| Error::BadObject { partition, object: object.clone() }),
            None => (!known.is_released).then_some(Error::Damaged { partition }),
        }
    }

    pub fn on_finished(&mut self, end: Offset, subscriptions: &mut Subscriptions) {
        self.homing.end_trial(subscriptions);
        self.source = Source::Finished(end);
        self.recover();
    }

    pub fn finished_at(&self) -> Option<Offset> {
        if let Source::Finished(end) = self.source { Some(end) } else { None }
    }

    /// Ends its subscription, if it has one. It makes another when there is room.
    pub fn pause(&mut self, subscriptions: &mut Subscriptions) {
        self.homing.end_trial(subscriptions);
        if let Source::Subscribed(subscribed) = &self.source {
            subscriptions.cancel(subscribed.id);
            self.source = Source::Wanted { from: Instant(0) };
            self.tried.clear();
        }
    }

    /// Subscribes, grants credit and changes holders as is due, and says when it next needs to.
    pub fn tend(&mut self, known: &Known, supplies: &mut Supplies) -> Instant {
        if let Source::Subscribed(Subscribed { id, .. }) = self.source
            && supplies.subscriptions.leg_of(id).is_none()
        {
            self.fail(supplies.now);
        }
        match self.source {
            Source::Finished(_) => Instant::NEVER,
            Source::Wanted { .. } if !supplies.has_room || supplies.is_in_line => Instant::NEVER,
            Source::Wanted { from } if from > supplies.now => from,
            Source::Wanted { .. } => self.try_next_holder(known, supplies),
            Source::Subscribed(ref subscribed) if self.leaves_quarantined(subscribed, known, supplies) => {
                marks::reached("reader left a holder that said that it was slow");
                self.pause(supplies.subscriptions);
                self.tend(known, supplies)
            }
            Source::Subscribed(_) => {
                self.top_up(supplies);
                if known.is_sealed() {
                    self.watch_history(known, supplies)
                } else {
                    self.watch_tail(known, supplies)
                }
            }
        }
    }

    /// A slow holder's pages may come just often enough to pass for a sound one's, so its own word is taken.
    fn leaves_quarantined(&self, subscribed: &Subscribed, known: &Known, supplies: &Supplies) -> bool {
        let score = |holder: &Holder| supplies.endpoints.score(supplies.now, &holder.address);
        let has_failed = |holder: &Holder| subscribed.is_last_resort && self.tried.contains(&holder.id);
        score(&subscribed.holder) == Score::Quarantined
            && known.holders.iter().any(|holder| score(holder) == Score::Good && !has_failed(holder))
    }

    fn try_next_holder(&mut self, known: &Known, supplies: &mut Supplies) -> Instant {
        if let Some(holder) = self.choose(known, supplies) {
            self.subscribe(holder, known, supplies);
            return self.tend(known, supplies);
        }
        marks::reached("reader ran out of holders");
        let from = supplies.now + self.rounds.next(supplies.endpoints.random());
        self.tried.clear();
        self.failing_since.get_or_insert(supplies.now);
        (self.source, self.needs_lookup) = (Source::Wanted { from }, true);
        from
    }

    /// The reader's own zone comes first. Then a tail comes soonest from the leader, which is listed first, and history is
    /// spread over the holders.
    fn choose<'k>(&self, known: &'k Known, supplies: &mut Supplies) -> Option<&'k Holder> {
        let Supplies { now, endpoints, .. } = supplies;
        let best = known.holders.iter().map(|holder| endpoints.score(*now, &holder.address)).min()?;
        let is_early = self.failing_since.is_none_or(|since| *now - since < GOOD_ONLY_FOR);
        let untried = known.holders.iter().filter(|holder| !self.tried.contains(&holder.id));
        let ranked = untried.map(|holder| {
            let (score, is_far) = (endpoints.score(*now, &holder.address), !endpoints.is_near(&holder.zone));
            let spread =
                || (endpoints.read_conn(&holder.address).is_none(), endpoints.random().random::<u32>());
            ((score, is_far, (known.is_sealed() && !known.is_released).then(spread)), holder)
        });
        let ((score, ..), holder) = ranked.min_by_key(|(rank, _)| *rank)?;
        (!is_early || best != Score::Good || score == Score::Good).then_some(holder)
    }

    fn subscribe(&mut self, holder: &Holder, known: &Known, supplies: &mut Supplies) {
        let Supplies { now, endpoints, subscriptions, net, window, .. } = supplies;
        let credit = window.saturating_sub(self.buffered_bytes) as u32;
        let conn = endpoints.acquire(*now, &holder.address, *net);
        let id =
            subscriptions.open(conn, (known.stream, self.leg), (self.fetched_to, self.anchor), credit, *net);
        let subscribed = Subscribed {
            id,
            holder: holder.clone(),
            conn,
            credit: credit.into(),
            shapes: RememberedShapes::default(),
            quiet_since: *now,
            is_tail: !known.is_sealed(),
            is_last_resort: endpoints.score(*now, &holder.address) == Score::Quarantined,
            asked_about_at: *now,
            behind_since: None,
            warned_until: Instant(0),
        };
        self.homing.restart(*now, subscriptions);
        (self.source, self.hint) = (Source::Subscribed(subscribed), None);
        self.tried.push(holder.id);
    }

    fn top_up(&mut self, supplies: &mut Supplies) {
        if let Some(more) = self.credit_due(supplies.window).filter(|_| !supplies.is_in_line)
            && let Source::Subscribed(subscribed) = &mut self.source
        {
            supplies.net.send(subscribed.conn, &ClientFrame::Credit(subscribed.id, more));
            if subscribed.credit <= 0 {
                subscribed.quiet_since = supplies.now;
            }
            subscribed.credit += i64::from(more);
        }
    }

    /// A sealed partition always has more to send, so a holder that has credit and is quiet is slow.
    fn watch_history(&mut self, known: &Known, supplies: &mut Supplies) -> Instant {
        let Supplies { now, endpoints, subscriptions, .. } = supplies;
        let Source::Subscribed(subscribed @ Subscribed { credit: 1.., .. }) = &self.source else {
            return Instant::NEVER;
        };
        let mut others = known.holders.iter().filter(|holder| holder.id != subscribed.holder.id);
        let has_better = others.any(|holder| endpoints.score(*now, &holder.address) == Score::Good);
        // When all of them are slow the cluster is busy, and hopping about would only add to its work.
        let patience =
            if has_better { SLOW_AFTER * 2 } else { RECENT * (1 + u32::from(self.rounds.failures())) };
        // Its pages may be behind other subscriptions' on a narrow link, and to ask again would only add to those.
        let busy_until = if has_better { Instant(0) } else { endpoints.page_at(subscribed.conn) + RECENT };
        let give_up_at = if self.ready {
            subscribed.late_at(*now, patience, endpoints).max(busy_until)
        } else {
            Instant::NEVER
        };
        if give_up_at > *now {
            let owed_since = Some(subscribed.quiet_since).filter(|_| self.ready && has_better);
            return give_up_at.min(self.watch_trickle(owed_since, supplies));
        }
        marks::reached("reader left a slow holder");
        subscriptions.cancel(subscribed.id);
        endpoints.suspect(*now, &subscribed.holder.address);
        self.tend(known, supplies)
    }

    /// A tail may be quiet for ever, so only pings and [its leader](super::quiet) can show that its holder is no good.
    fn watch_tail(&mut self, known: &Known, supplies: &mut Supplies) -> Instant {
        let Source::Subscribed(subscribed) = &self.source else { return Instant::NEVER };
        let Subscribed { holder: Holder { id: node, .. }, quiet_since, behind_since, .. } = *subscribed;
        // When all of them are slow the cluster is busy, and hopping about would only add to its work.
        let has_better = known
            .holders
            .iter()
            .any(|it| it.id != node && supplies.endpoints.score(supplies.now, &it.address) == Score::Good);
        let patience = if has_better { REQUEST_TIMEOUT } else { RECENT };
        let give_up_at = behind_since.map_or(Instant::NEVER, |since| {
            subscribed.late_at(supplies.now, since - quiet_since + patience, supplies.endpoints)
        });
        if give_up_at <= supplies.now {
            marks::reached("reader left a holder that had nothing of what was saved");
            supplies.subscriptions.cancel(subscribed.id);
            supplies.endpoints.suspect(supplies.now, &subscribed.holder.address);
            return self.tend(known, supplies);
        }
        // A subscription that has stood for as long as a dial may take is working.
        if quiet_since + CONNECT_TIMEOUT <= supplies.now {
            self.recover();
        }
        let settles_at =
            if self.failing_since.is_some() { quiet_since + CONNECT_TIMEOUT } else { Instant::NEVER };
        let moves_at = self.heed_hint(known, supplies).min(self.go_home(known, supplies));
        let owed_since = behind_since.filter(|_| has_better);
        settles_at.min(give_up_at).min(moves_at).min(self.watch_trickle(owed_since, supplies))
    }

    /// Congestion excuses a holder only for so long, since the thin link may be the holder's own. A page has been
    /// `owed_since` then, if one is and another holder could give it.
    fn watch_trickle(&mut self, owed_since: Option<Instant>, supplies: &mut Supplies) -> Instant {
        let (Source::Subscribed(subscribed), Some(since)) = (&self.source, owed_since) else {
            return Instant::NEVER;
        };
        let leave_at = supplies.endpoints.trickles_at(subscribed.conn, since.max(subscribed.quiet_since));
        if leave_at > supplies.now {
            return leave_at;
        }
        if supplies.endpoints.leave_trickle(supplies.now, subscribed.conn) {
            marks::reached("reader left a holder whose pages trickled");
            self.has_left_trickle = true;
        }
        // The loss of the connection brings another turn.
        Instant::NEVER
    }

    /// Moves to the leader, unless that would leave a follower in the reader's own zone that keeps up. The leader must answer
    /// first. A feed that is owed records also takes a leader with a bad score, unless that is worse than its holder's.
    fn heed_hint(&mut self, known: &Known, supplies: &mut Supplies) -> Instant {
        let Source::Subscribed(subscribed) = &self.source else { return Instant::NEVER };
        let (now, endpoints, holder) = (supplies.now, &mut *supplies.endpoints, &subscribed.holder);
        let is_warned = now < subscribed.warned_until;
        // A follower that has never heard its leader names none.
        let presumed =
            known.holders.first().map(|it| it.id).filter(|id| is_warned && !self.tried.contains(id));
        let leader =
            known.holders.iter().find(|it| Some(it.id) == self.hint.or(presumed) && it.id != holder.id);
        let Some(leader) = leader else { return Instant::NEVER };
        let leaves_home = endpoints.is_near(&holder.zone) && !endpoints.is_near(&leader.zone);
        let wanted_from = match subscribed.behind_since {
            _ if is_warned || !leaves_home => now,
            Some(since) => subscribed.late_at(now, since - subscribed.quiet_since + SLOW_AFTER, endpoints),
            None => Instant::NEVER,
        };
        if wanted_from.max(self.heed_hints_from) > now {
            return wanted_from.max(self.heed_hints_from);
        }
        let worst_accepted =
            subscribed.behind_since.map_or(Score::Good, |_| endpoints.score(now, &holder.address));
        let is_accepted = endpoints.score(now, &leader.address) <= worst_accepted;
        if !is_accepted || !endpoints.probe(now, &leader.address, supplies.net) {
            return now + BACKOFF;
        }
        marks::reached("reader moved to the leader");
        if leaves_home && self.hint.is_some() {
            marks::reached("reader left a follower in its zone that was behind");
            // So the partition's children are not waited for there.
            endpoints.suspect(now, &holder.address);
        }
        // Two replicas may each think that the other leads, and pass the reader back and forth.
        self.heed_hints_from = now + BACKOFF;
        // A guess begins no new round, or two replicas that are cut off would keep the reader from the others.
        let tried = if self.hint.is_none() { std::mem::take(&mut self.tried) } else { Vec::new() };
        self.move_to(leader, known, supplies);
        self.tried.extend(tried);
        Instant::NEVER
    }

    /// Moves a tail that is read in another zone back to the reader's own, once a holder there is fit for it.
    fn go_home(&mut self, known: &Known, supplies: &mut Supplies) -> Instant {
        let Source::Subscribed(subscribed) = &self.source else { return Instant::NEVER };
        let is_near = |holder: &Holder| supplies.endpoints.is_near(&holder.zone);
        if is_near(&subscribed.holder) || !known.holders.iter().any(is_near) {
            self.homing.end_trial(supplies.subscriptions);
            return Instant::NEVER;
        }
        let Some(holder) = self.homing.tend(self.leg, known, supplies) else { return self.homing.due() };
        marks::reached("reader came back to its zone");
        self.move_to(holder, known, supplies);
        Instant::NEVER
    }

    fn move_to(&mut self, holder: &Holder, known: &Known, supplies: &mut Supplies) {
        self.pause(supplies.subscriptions);
        self.subscribe(holder, known, supplies);
    }

    fn fail(&mut self, now: Instant) {
        self.failing_since.get_or_insert(now);
        self.source = Source::Wanted { from: now };
    }

    fn recover(&mut self) {
        self.failing_since = None;
        self.found_bad.clear();
        self.rounds.reset();
    }
}
