//! Finds out how a record's transaction has ended, for a reader that cannot wait to meet its marker.
//!
//! The slot's present leader knows which transactions are open, and lists the latest aborts. For a record from before that
//! list, a *scout* reads on through the slot until it finds the marker. So no table has to grow with history.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::timing::{ACK_TIMEOUT, POLL, RECENT, REQUEST_TIMEOUT};
use tidelog_protocol::wire::{Jump, NodeFrame, SlotLedger, SubscriptionId};
use tidelog_protocol::{
    FastMap, HashRange, Instant, Offset, Outcome, RangeMap, Slots, Stream, TransactionId, marks,
};

use super::ends::Ends;
use crate::Error;
use crate::machine::read::Walk;
use crate::machine::{Doubt, Endpoints};

/// Above those of any other walk on the same connections.
const FIRST_SUBSCRIPTION: u64 = 1 << 63;
const SCOUT_BUFFER_BYTES: usize = 1 << 20;
/// A slot that is scouted only along with others is given up once it has so many markers that nobody has asked about.
const MOST_UNWANTED_MARKERS: usize = 1024;
/// Only the records that a reader has fetched already matter, and the scout meets those first.
const MOST_PLAIN_RUNS: usize = 1 << 18;
/// A reader that is likely to meet the marker by itself asks only this often, in case that has been lost.
const PATIENCE: Duration = REQUEST_TIMEOUT;

/// What is known of a [`Doubt`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Decided(Outcome),
    /// It was open when the leader last answered.
    Open,
    /// The leader has yet to be asked.
    Unknown,
    /// It has ended, but only the log says how.
    Unlisted,
}

#[derive(Debug)]
pub(crate) struct Verdicts {
    slots: Slots,
    ends: Ends,
    wanted: BTreeMap<u32, Wanted>,
    scout: Walk,
    scouted: BTreeMap<u32, Scouted>,
    /// The scout stops if it has not been needed by then.
    scouting_until: Instant,
    wants_turn: bool,
}

#[derive(Debug)]
struct Wanted {
    doubt: Doubt,
    is_urgent: bool,
    /// Since when, and when the leader is next asked. A turn sets them.
    times: Option<(Instant, Instant)>,
}

/// Every marker of one slot from a native offset on, as far as the scout has got.
#[derive(Debug, Default)]
struct Scouted {
    from: Offset,
    /// The slot's latest jump when it began. What it has met before a later one may be lost.
    jumped_to: Offset,
    markers: FastMap<TransactionId, (Outcome, Offset)>,
    /// The last record of each transaction that has had no marker so far.
    unended: FastMap<TransactionId, Offset>,
    /// The slot offsets before that jump whose records name no transaction. Compaction makes a committed record so, and later
    /// drops its marker, while a slow reader may still have it as it was.
    plain: Vec<Range<u64>>,
}

impl Scouted {
    fn note(&mut self, Doubt { transaction, offset, .. }: Doubt, outcome: Option<Outcome>) {
        if let Some(outcome) = outcome {
            self.unended.remove(&transaction);
            self.markers.insert(transaction, (outcome, offset));
        } else {
            self.unended.insert(transaction, offset);
        }
    }

    fn note_plain(&mut self, slot_offset: u64) {
        if let Some(run) = self.plain.last_mut().filter(|run| run.end == slot_offset) {
            run.end += 1;
        } else if slot_offset < self.jumped_to && self.plain.len() < MOST_PLAIN_RUNS {
            self.plain.push(slot_offset..slot_offset + 1);
        }
    }

    fn is_plain(&self, slot_offset: u64) -> bool {
        let run = self.plain.get(self.plain.partition_point(|run| run.end <= slot_offset));
        run.is_some_and(|run| run.contains(&slot_offset))
    }

    /// The scout is so many offsets `beyond` where the ledger ended. If that is a jump, the marker may have been lost there.
    fn verdict_without_a_marker(&self, doubt: Doubt, ledger: &SlotLedger, beyond: Offset) -> Verdict {
        if beyond >= Jump::SHORTEST {
            return Verdict::Unknown;
        }
        Verdict::Decided(self.outcome_without_a_marker(doubt, ledger))
    }

    /// A slot that has lost its ledger writes no marker. Otherwise only compaction removes one, and only a commit's.
    /// A move loses no ledger. But a backup that is put back without a word passes for one, and then lacks the record too.
    fn outcome_without_a_marker(&self, doubt: Doubt, ledger: &SlotLedger) -> Outcome {
        let is_in_the_log = self.unended.get(&doubt.transaction).is_some_and(|last| doubt.offset <= *last);
        let has_its_ledger = doubt.offset >= ledger.jumped_to || ledger.names_every_loss() && is_in_the_log;
        let has_every_abort = doubt.slot_offset >= ledger.lost_below
            || ledger.lists_lost_aborts_at(doubt.offset, doubt.slot_offset);
        if has_its_ledger && has_every_abort || self.is_plain(doubt.slot_offset) {
            Outcome::Committed
        } else {
            Outcome::Aborted
        }
    }
}

impl Verdicts {
    pub fn new(stream: &Stream, slots: Slots) -> Self {
        Self {
            slots,
            ends: Ends::new(stream, slots),
            wanted: BTreeMap::new(),
            scout: Walk::new(stream, true, SCOUT_BUFFER_BYTES).for_probes(FIRST_SUBSCRIPTION),
            scouted: BTreeMap::new(),
            scouting_until: Instant::NEVER,
            wants_turn: false,
        }
    }

    pub fn of(&self, doubt @ Doubt { transaction, slot, offset, .. }: Doubt) -> Verdict {
        let scouted = self.scouted.get(&slot);
        if let Some((outcome, _)) = scouted.and_then(|it| it.markers.get(&transaction)) {
            return Verdict::Decided(*outcome);
        }
        let empty = SlotLedger::default();
        let Some(end) = self.ends.latest(slot) else { return Verdict::Unknown };
        let ledger = self.ends.ledger(slot).unwrap_or(&empty);
        if ledger.open.iter().any(|it| it.id == transaction) {
            return Verdict::Open;
        } else if !(end.ledger_from..end.offset).contains(&offset) {
            return Verdict::Unknown;
        } else if ledger.aborted.binary_search(&transaction).is_ok() {
            return Verdict::Decided(Outcome::Aborted);
        } else if offset >= ledger.listed_from.max(ledger.jumped_to) {
            return Verdict::Decided(Outcome::Committed);
        }

        let scouted = scouted.filter(|it| it.jumped_to == ledger.jumped_to);
        match scouted.filter(|it| it.from <= offset && self.scouted_to(slot) >= end.offset) {
            Some(scouted) => {
                scouted.verdict_without_a_marker(doubt, ledger, self.scouted_to(slot) - end.offset)
            }
            None => Verdict::Unlisted,
        }
    }

    pub fn outcome_of(&self, doubt: Doubt) -> Option<Outcome> {
        if let Verdict::Decided(outcome) = self.of(doubt) { Some(outcome) } else { None }
    }

    /// Goes on finding out about this record, and no longer about any other of its slot. Unless it `is_urgent`, its reader
    /// may yet come to the marker.
    pub fn want(&mut self, doubt: Doubt, is_urgent: bool) {
        if self.wanted.get(&doubt.slot).is_none_or(|it| it.doubt != doubt || is_urgent && !it.is_urgent) {
            self.wanted.insert(doubt.slot, Wanted { doubt, is_urgent, times: None });
            self.wants_turn = true;
        }
    }

    pub fn want_nothing_of(&mut self, slot: u32) {
        self.wanted.remove(&slot);
    }

    pub fn want_nothing(&mut self) {
        self.wanted.clear();
    }

    /// Forgets what leaders have said of slots that had open transactions. So [`Verdict::Open`] is then no older than this.
    pub fn forget_open(&mut self) {
        self.wanted.clear();
        self.ends.forget_open_ledgers();
    }

    pub fn wants_turn(&self) -> bool {
        self.wants_turn || self.scout.wants_turn()
    }

    pub fn is_scouts(id: SubscriptionId) -> bool {
        id.0 >= FIRST_SUBSCRIPTION
    }

    /// Takes in a frame if it is the scout's, and otherwise gives it back.
    pub fn on_frame(
        &mut self,
        now: Instant,
        conn: ConnId,
        frame: NodeFrame,
        endpoints: &mut Endpoints,
        net: &mut dyn Network,
    ) -> Option<NodeFrame> {
        if !matches!(frame, NodeFrame::Push(id, _) if Self::is_scouts(id)) {
            return Some(frame);
        }
        self.scout.on_frame(now, conn, frame, endpoints, net);
        None
    }

    pub fn on_connections_changed(&mut self, endpoints: &Endpoints) {
        self.scout.on_connections_changed(endpoints);
    }

    /// Does what is due, and says when something next is. After an error, nothing is wanted.
    pub fn turn(
        &mut self,
        now: Instant,
        endpoints: &mut Endpoints,
        net: &mut dyn Network,
    ) -> Result<Instant, Error> {
        self.wants_turn = false;
        let due =
            self.ask_leaders(now, endpoints).and_then(|due| Ok(due.min(self.scout(now, endpoints, net)?)));
        due.inspect_err(|_| {
            self.wanted.clear();
            self.stop_scouting(endpoints);
        })
    }

    fn ask_leaders(&mut self, now: Instant, endpoints: &mut Endpoints) -> Result<Instant, Error> {
        self.ends.advance(now, endpoints)?;
        let (mut wanted, mut due) = (std::mem::take(&mut self.wanted), Instant::NEVER);
        wanted.retain(|_, it| self.outcome_of(it.doubt).is_none());
        let from = wanted.values().map(|it| it.doubt.offset).min().unwrap_or(0);
        for Wanted { doubt, is_urgent, times } in wanted.values_mut() {
            if self.of(*doubt) == Verdict::Unlisted {
                continue;
            }
            let (since, ask_at) = times.get_or_insert((now, if *is_urgent { now } else { now + PATIENCE }));
            if *ask_at <= now {
                self.ends.want_ledger(doubt.slot, from);
                *ask_at = now
                    + if *is_urgent { ((now - *since) / 2).clamp(2 * POLL, ACK_TIMEOUT) } else { PATIENCE };
            }
            due = due.min(*ask_at);
        }
        self.wanted = wanted;
        Ok(due.min(self.ends.advance(now, endpoints)?))
    }

    fn scout(
        &mut self,
        now: Instant,
        endpoints: &mut Endpoints,
        net: &mut dyn Network,
    ) -> Result<Instant, Error> {
        let doubts = self.wanted.values().map(|it| it.doubt);
        let mut unlisted = Vec::from_iter(doubts.filter(|it| self.of(*it) == Verdict::Unlisted));
        if !unlisted.is_empty() {
            self.scouting_until = now + RECENT;
        } else if self.scouting_until <= now {
            self.stop_scouting(endpoints);
        }
        unlisted.iter().for_each(|doubt| self.aim_scout(*doubt, endpoints));
        let due = self.scout.turn_beside_others(now, endpoints, net)?;
        while !unlisted.is_empty()
            && let Some(records) = self.scout.poll()
        {
            for saved in records.iter() {
                let scouted = self.scouted.get_mut(&self.slots.of_hash(saved.record.hash));
                match (scouted, Doubt::of(&saved, self.slots), saved.record.slot_offset) {
                    (Some(scouted), Some((part, outcome)), _) => scouted.note(part, outcome),
                    (Some(scouted), None, Some(at)) if !saved.record.is_placeholder() => {
                        scouted.note_plain(at)
                    }
                    _ => {}
                }
            }
            unlisted.retain(|it| self.of(*it) == Verdict::Unlisted);
        }
        let is_unwanted = |slot: &u32, it: &mut Scouted| {
            it.markers.len() > MOST_UNWANTED_MARKERS && !self.wanted.contains_key(slot)
        };
        for (slot, _) in self.scouted.extract_if(.., is_unwanted) {
            self.scout.abandon(self.slots.range(slot), endpoints);
        }
        Ok(if self.scout.wants_turn() { now } else { due.min(self.scouting_until) })
    }

    fn aim_scout(&mut self, Doubt { slot, offset, .. }: Doubt, endpoints: &mut Endpoints) {
        let scouted_to = self.scouted_to(slot);
        let jumped_to = self.ends.ledger(slot).map_or(0, |it| it.jumped_to);
        let scouted = self.scouted.get_mut(&slot).filter(|it| it.jumped_to == jumped_to);
        match scouted.filter(|it| (it.from..=scouted_to).contains(&offset)) {
            Some(scouted) if scouted.from == offset => {}
            Some(scouted) => {
                scouted.from = offset;
                scouted.markers.retain(|_, (_, at)| *at >= offset);
                scouted.unended.retain(|_, last| *last >= offset);
            }
            None => {
                marks::reached("a reader scouted for a transaction's marker");
                self.scouted.insert(slot, Scouted { from: offset, jumped_to, ..Scouted::default() });
                self.scout.adopt(self.slots.range(slot), &RangeMap::filled(offset), endpoints);
            }
        }
    }

    fn scouted_to(&self, slot: u32) -> Offset {
        self.scout.next().lowest(self.slots.range(slot))
    }

    fn stop_scouting(&mut self, endpoints: &mut Endpoints) {
        self.scouted.clear();
        self.scout.abandon(HashRange::ALL, endpoints);
        self.scouting_until = Instant::NEVER;
    }
}

#[cfg(test)]
mod tests;
