//! The metadata leader's part in [shipping](super). It keeps the manifest that its next catalogue is to have.
//!
//! A sweep by a catalogue deletes every tail that was ordered before it, unless it names that or lists it as pending. So no tail is
//! ordered or taken in while a catalogue is being written, and a catalogue has this manifest only if it follows the [`Base`] directly.

use std::collections::BTreeSet;
use std::time::Duration;

use tidelog_control::{Map, PartitionReport, Standing};
use tidelog_protocol::timing::{ACK_TIMEOUT, RETRY};
use tidelog_protocol::{Ending, Instant, NodeId, Now, PartitionId, Timestamp, marks};

use super::flush::Flush;
use super::manifest::{Leftovers, Tail, is_finished};
use super::orders::{Order, Orders, Purpose, Stage, TAIL_BYTES};
use super::{Manifest, MarkId, Run, Runs, Shipping, TailId, start};
use crate::cut::Cut;

/// So many tails are repacked at a time in the whole cluster, so that cuts do not wait behind them.
const MOST_REPACKS: usize = 2;
/// An upload begins within three periods of its seal, unless the store is failing or behind.
const BACKLOG_PERIODS: u32 = 12;
/// A cut waits for a log for one period, and at least for an election.
const LEAST_PATIENCE: Duration = tidelog_protocol::timing::REQUEST_TIMEOUT;

/// The catalogue that a manifest goes on from: its number, and how its encoding begins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Base {
    pub number: u64,
    pub heading: Vec<u8>,
}

/// A cut whose logs are in the store, as far as they can be had.
pub(crate) struct Flushed {
    pub cut: Cut,
    pub at: Timestamp,
    pub base: Base,
    pub manifest: Manifest,
    /// The name for a folio, if one is due.
    pub folio: Option<TailId>,
}

pub(crate) struct Dispatcher {
    period: Duration,
    /// Without one, this leader may be a copy, and ships nothing.
    base: Option<Base>,
    manifest: Manifest,
    last_draw: u32,
    orders: Orders,
    flushing: Option<Flushing>,
    /// The logs that must be shipped again from their starts.
    forked: BTreeSet<PartitionId>,
    /// The objects that a sweep has not found.
    missing: BTreeSet<TailId>,
    /// Something has been saved or shipped since the last cut began.
    has_news: bool,
    /// The same was so before then, and no catalogue has been written since.
    owes_a_cut: bool,
    /// The newest catalogue's cut is not ragged.
    is_whole: bool,
    /// The last time at which the store is known to have had all that was saved.
    current_at: Timestamp,
    pub messages: Vec<(NodeId, Shipping)>,
}

struct Flushing {
    flush: Flush,
    since: Instant,
    /// When it next looks for logs to order again, and when it next asks for marks.
    tick_at: Instant,
    ask_at: Instant,
    /// A mark or a tail has come since its last look.
    is_stirred: bool,
}

impl Dispatcher {
    /// Its tails are numbered from `seed`.
    pub fn new(seed: u64, period: Duration, now: Timestamp) -> Self {
        Self {
            period,
            base: None,
            manifest: Manifest::default(),
            last_draw: seed as u32,
            orders: Orders::new(),
            flushing: None,
            forked: BTreeSet::new(),
            missing: BTreeSet::new(),
            has_news: false,
            owes_a_cut: false,
            is_whole: false,
            current_at: now,
            messages: Vec::new(),
        }
    }

    pub fn has_a_base(&self) -> bool {
        self.base.is_some()
    }

    /// Takes the newest catalogue, if this leader's map follows from it.
    pub fn on_surveyed(&mut self, newest: Option<(Base, Manifest)>) {
        let (base, manifest) = newest.unzip();
        if base != self.base {
            self.orders.on_forgotten(|_| true);
            (self.base, self.manifest) = (base, manifest.unwrap_or_default());
            if self.manifest.whole_at > Timestamp(0) {
                self.current_at = self.manifest.whole_at;
            }
        }
    }

    /// Takes this leader's own catalogue, which is the newest.
    pub fn on_written(&mut self, base: Base, manifest: &Manifest, is_whole: bool) {
        if self.base.replace(base) != self.base {
            self.current_at = self.current_at.max(manifest.whole_at);
            (self.manifest, self.is_whole, self.owes_a_cut) = (manifest.clone(), is_whole, false);
        }
    }

    pub fn on_missing(&mut self, objects: Vec<TailId>) {
        self.missing.extend(objects);
        self.has_news |= !self.missing.is_empty() && !self.manifest.in_need_of(&self.missing).is_empty();
    }

    /// Takes what a node says of the partitions that it leads.
    pub fn on_report(&mut self, led: &[PartitionReport], map: &Map) {
        let has_more = |it: &PartitionReport| {
            it.total_bytes > self.manifest.end(it.partition).map_or(0, |end| end.bytes)
                && matches!(map.standing(it.partition), Standing::Open(_) | Standing::Reserved(..))
        };
        self.has_news = self.has_news || led.iter().any(has_more);
    }

    /// Whether records are known to wait for a cut.
    pub fn is_busy(&self) -> bool {
        self.has_news || self.owes_a_cut
    }

    /// Whether the newest catalogue would be the better for another, though nothing else has changed.
    pub fn wants_a_catalogue(&self) -> bool {
        self.is_busy() || !self.is_whole
    }

    /// How old the newest whole cut is. One that lacks nothing is as good as new.
    pub fn age(&self, now: Timestamp) -> Duration {
        let millis = if self.wants_a_catalogue() { now.0.saturating_sub(self.current_at.0) } else { 0 };
        Duration::from_millis(millis)
    }

    /// Takes a node's answer. It gives a tail to look for, with its size.
    pub fn on_message(&mut self, now: Instant, from: NodeId, message: Shipping) -> Option<(TailId, u64)> {
        self.stir();
        match message {
            Shipping::Marks(id, marks) => {
                let Flushing { flush, .. } = self.flushing.as_mut().filter(|it| it.flush.id == id)?;
                self.orders.leaders.extend(marks.iter().map(|mark| (mark.partition, from)));
                marks.into_iter().for_each(|mark| flush.on_mark(mark));
                None
            }
            Shipping::Shipped(id, receipt) => {
                if self.orders.ids().any(|it| it == id) {
                    self.forked.extend(&receipt.forked);
                }
                Some((id, self.orders.on_receipt(now, (from, id), receipt)?))
            }
            Shipping::WantMarks(..) | Shipping::Ship(..) => None,
        }
    }

    pub fn on_looked(&mut self, now: Instant, id: TailId, is_found: bool) {
        self.orders.on_looked(now, id, is_found);
        self.has_news |= is_found && self.flushing.is_none();
        self.stir();
    }

    fn stir(&mut self) {
        self.flushing.iter_mut().for_each(|it| it.is_stirred = true);
    }

    /// Begins to flush the logs of a cut whose instant has just passed.
    pub fn begin(&mut self, now: Now, cut: Cut) {
        self.owes_a_cut |= std::mem::take(&mut self.has_news);
        self.take_in_tails(now.wall);
        let lost = self.manifest.in_need_of(&std::mem::take(&mut self.missing));
        if !lost.is_empty() {
            marks::reached("a log was shipped again for a missing tail");
        }
        self.manifest.forget(&(&self.manifest.finished(&cut.map) | &lost));
        self.orders.on_forgotten(|id| lost.contains(&id) || is_finished(id, &cut.map));
        self.orders.expire(now.instant);
        self.forked.retain(|id| !is_finished(*id, &cut.map));
        self.repack(now, &cut.map);
        self.last_draw = self.last_draw.wrapping_add(1);
        let flush = Flush::new(
            MarkId(self.last_draw),
            (cut, now.wall),
            &self.manifest,
            self.period * BACKLOG_PERIODS,
        );
        let (since, tick_at) = (now.instant, now.instant + RETRY);
        self.flushing = Some(Flushing { flush, since, tick_at, ask_at: since, is_stirred: true });
    }

    /// Says whether a flush was under way.
    pub fn abandon(&mut self) -> bool {
        self.flushing.take().is_some()
    }

    pub fn wake_at(&self) -> Instant {
        self.flushing.as_ref().map_or(Instant::NEVER, |it| it.tick_at)
    }

    /// Goes on as far as it can. `map` is the latest.
    pub fn turn(&mut self, now: Now, map: &Map) -> Option<Flushed> {
        if !self.wants_a_catalogue() {
            self.current_at = now.wall;
        }
        let now = now.instant;
        let mut flushing = self.flushing.take_if(|it| it.is_stirred || it.tick_at <= now)?;
        let is_a_tick = flushing.tick_at <= now;
        self.take_in_tails(flushing.flush.at);
        flushing.flush.review(map, &self.manifest);
        if flushing.ask_at <= now {
            flushing.ask_at = now + (now - flushing.since).clamp(RETRY, ACK_TIMEOUT);
            let asked = flushing.flush.unmarked(map).into_iter();
            self.messages
                .extend(asked.map(|(node, ids)| (node, Shipping::WantMarks(flushing.flush.id, ids))));
        }
        // Marks wait for each other for a moment, so that a node's logs share a tail.
        if is_a_tick || flushing.flush.wanted.values().all(Option::is_some) {
            self.order(now, map, &flushing.flush);
        }
        if self.is_over(now, &flushing) {
            return self.end(flushing.flush);
        }
        let tick_at = if is_a_tick { now + RETRY } else { flushing.tick_at };
        self.flushing = Some(Flushing { tick_at, is_stirred: false, ..flushing });
        None
    }

    /// A log that the last cut had to do without is waited for only while it is about to come.
    fn is_over(&self, now: Instant, Flushing { flush, since, .. }: &Flushing) -> bool {
        let expected = BTreeSet::from_iter(self.orders.expected_since(*since, now));
        let is_waited_for = |(id, mark): (&PartitionId, &Option<Ending>)| {
            !self.manifest.behind.contains(id)
                || expected.contains(id)
                || mark.is_none() && now - *since < ACK_TIMEOUT
        };
        now - *since >= self.period.max(LEAST_PATIENCE) || !flush.wanted.iter().any(is_waited_for)
    }

    fn end(&mut self, flush: Flush) -> Option<Flushed> {
        self.manifest.behind = flush.behind();
        let Flush { cut, at, .. } = flush;
        self.manifest.is_flushed = true;
        self.manifest.pending = self.orders.ids().collect();
        let mut manifest = self.manifest.clone();
        if manifest.is_complete() && cut.silent.is_empty() {
            manifest.whole_at = at;
        } else {
            marks::reached("a cut was ragged");
        }
        let base = self.base.clone()?;
        let folio = manifest.is_due_a_folio().then(|| next_id(&base, &mut self.last_draw));
        Some(Flushed { cut, at, base, manifest, folio })
    }

    fn order(&mut self, now: Instant, map: &Map, flush: &Flush) {
        let run_of = |(id, mark): (&PartitionId, &Option<Ending>)| {
            let to = mark.filter(|_| self.orders.may_try(*id, now))?;
            let leads_there =
                |end: &Ending| end.position.index < to.position.index && !self.forked.contains(id);
            let after = self.manifest.end(*id).filter(leads_there).unwrap_or_else(start);
            Some((*id, Run { stream: flush.cut.map.stream_of(*id)?, after, to }))
        };
        let runs = flush.wanted.iter().filter_map(run_of).collect();
        self.place((now, map), (Purpose::Cut, runs));
    }

    fn repack(&mut self, Now { instant: now, wall, .. }: Now, map: &Map) {
        let under_way = Vec::from_iter(self.orders.repacking(now));
        let (mut runs, mut bytes) = (Runs::new(), 0);
        // One that has an object is about to be archived.
        for id in self.manifest.to_repack(map, wall).filter(|id| map.object(*id).is_none()) {
            if under_way.len() >= MOST_REPACKS || bytes >= TAIL_BYTES.get() as u64 {
                break;
            }
            if let Some((stream, to)) = map.stream_of(id).zip(self.manifest.end(id))
                && !under_way.iter().any(|it| it.contains_key(&id))
                && runs.insert(id, Run { stream, after: start(), to }).is_none()
            {
                bytes += to.bytes;
            }
        }
        self.place((now, map), (Purpose::Repack, runs));
    }

    fn place(&mut self, when: (Instant, &Map), what: (Purpose, Runs)) {
        if let Some(base) = &self.base {
            self.messages.extend(self.orders.place(when, what, || next_id(base, &mut self.last_draw)));
        }
    }

    fn take_in_tails(&mut self, at: Timestamp) {
        while let Some((id, Order { purpose, runs, streams, stage, .. })) = self.orders.take_found() {
            let Stage::Found(mut receipt) = stage else { continue };
            let forgotten = receipt.pieces.extract_if(.., |piece| !runs.contains_key(&piece.partition));
            let leftovers = Leftovers { since: at, of: forgotten.map(|piece| piece.partition).collect() };
            match purpose {
                Purpose::Cut => self.extend_logs(&runs, &receipt.pieces),
                Purpose::Repack => {
                    marks::reached("a log was repacked");
                    self.manifest
                        .release(|id, end| runs.get(&id).is_some_and(|it| end <= it.to.position.index + 1));
                }
            }
            self.manifest.add(Tail { id, bytes: receipt.bytes, streams, pieces: receipt.pieces, leftovers });
            self.has_news = true;
        }
    }

    fn extend_logs(&mut self, runs: &Runs, pieces: &[super::Piece]) {
        let is_replaced = |id: &PartitionId| runs[id].after == start() && self.manifest.end(*id).is_some();
        let replaced = BTreeSet::from_iter(runs.keys().copied().filter(is_replaced));
        if !replaced.is_empty() {
            marks::reached("a log was shipped again after a fork");
            self.manifest.forget(&replaced);
            self.orders.on_forgotten(|id| replaced.contains(&id));
        }
        for piece in pieces {
            self.manifest.extend(
                piece.partition,
                runs[&piece.partition].to,
                piece.span.end - piece.span.start,
            );
            self.forked.remove(&piece.partition);
        }
        self.orders.on_extended(&runs.keys().copied().collect());
    }
}

fn next_id(base: &Base, last_draw: &mut u32) -> TailId {
    *last_draw = last_draw.wrapping_add(1);
    TailId { catalogue: base.number, draw: *last_draw }
}
