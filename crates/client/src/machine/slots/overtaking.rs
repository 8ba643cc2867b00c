//! Lets a quiet slot's records overtake its neighbours' backlog.
//!
//! The reader's walk takes a partition's records in the order in which they were saved. A slot whose next record lies far
//! ahead of that walk is *also* read by a second one, until it has all that it was owed. The first walk goes on as before,
//! so its subscriptions are never cut up, and the cursor drops what comes twice.
//!
//! Nothing indexes a partition by slot, so a node must scan for those records. That is paid for by waiting: a slot
//! overtakes only once its neighbours have been given records in proportion to the cost.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::net::Network;
use tidelog_protocol::wire::{NodeFrame, SubscriptionId};
use tidelog_protocol::{FastMap, HashRange, Instant, Offset, RangeMap, Slots, Stream, marks};

use super::cursor::{Cursor, Source};
use super::ends::{Ends, SlotEnd};
use crate::machine::Endpoints;
use crate::machine::read::Walk;

/// Above those of the reader's walk and of its searches.
const FIRST_SUBSCRIPTION: u64 = 1 << 62;
/// A slot waits at least until others have been given this much, which is one fetch's worth by default.
const LEAST_WAIT_BYTES: u64 = 1 << 20;
/// For each record of the first walk, the second may have this many scanned, or deliver this part of one.
const RATIO: u64 = 8;

#[derive(Debug)]
pub(super) struct Overtaking {
    pub walk: Walk,
    slots: Slots,
    /// The slots that are owed records and hold none, with how much had been dealt when that began.
    waiting: BTreeMap<u32, Dealt>,
    /// The slots that the second walk reads, each with the native offset from which it has yet to give their records.
    under_way: BTreeMap<u32, Offset>,
    dealt: Dealt,
    /// How much had been dealt when slots were last chosen.
    chosen_at: Dealt,
    /// The first so many records have paid for earlier overtaking.
    spent_records: u64,
}

/// What the first walk has given to cursors.
#[derive(Clone, Copy, Debug, Default)]
struct Dealt {
    records: u64,
    bytes: u64,
}

impl Overtaking {
    pub fn new(stream: &Stream, slots: Slots, buffer_bytes: usize) -> Self {
        let (waiting, under_way, dealt, chosen_at, spent_records) = Default::default();
        let walk = Walk::new(stream, true, buffer_bytes).for_probes(FIRST_SUBSCRIPTION);
        Self { walk, slots, waiting, under_way, dealt, chosen_at, spent_records }
    }

    pub fn wants(frame: &NodeFrame) -> bool {
        matches!(frame, NodeFrame::Push(SubscriptionId(FIRST_SUBSCRIPTION..), _))
    }

    /// The first walk has given a cursor a record of this size.
    pub fn on_dealt(&mut self, bytes: usize) {
        self.dealt = Dealt { records: self.dealt.records + 1, bytes: self.dealt.bytes + bytes as u64 };
    }

    /// Sets off the slots that have waited for long enough. `first` is the reader's walk, and `fetch` its latest fetch.
    pub fn choose(
        &mut self,
        (first, fetch): (&Walk, u64),
        cursors: &mut FastMap<u32, Box<Cursor>>,
        ends: &Ends,
        endpoints: &mut Endpoints,
    ) {
        if self.dealt.bytes - self.chosen_at.bytes < LEAST_WAIT_BYTES {
            return;
        }
        self.chosen_at = self.dealt;
        // Slots that set off side by side share one subscription, and so one scan.
        let mut neighbour = None;
        for (&slot, since) in &self.waiting {
            let cursor = cursors.get_mut(&slot).filter(|it| it.last_fetch == fetch);
            let Some((end, cursor)) = cursor.and_then(|it| Some((owed_to(slot, it, ends)?, it))) else {
                continue;
            };
            let from = cursor.nothing_below.max(first.next().lowest(self.slots.range(slot)));
            cursor.nothing_below = from;
            let shared = neighbour.filter(|&(next, its_end, _)| (next, its_end) == (slot, end.offset));
            let unscanned_end = shared.map_or(end.offset, |(.., its_from)| its_from);
            let cost = unscanned_end.saturating_sub(from) / RATIO
                + (end.slot_offset - cursor.offsets.end).min(u32::MAX.into()) * RATIO;
            let paid_at = self.spent_records.max(since.records) + cost;
            let has_paid =
                paid_at <= self.dealt.records && since.bytes + LEAST_WAIT_BYTES <= self.dealt.bytes;
            if has_paid && !self.under_way.contains_key(&slot) {
                self.under_way.insert(slot, from);
                marks::reached("a slot overtook its neighbours' backlog");
                (self.spent_records, neighbour) =
                    (paid_at, Some((slot + 1, end.offset, from.min(unscanned_end))));
                self.walk.adopt(self.slots.range(slot), &RangeMap::filled(from), endpoints);
            }
        }
    }

    /// A fetch has named the slot.
    pub fn on_fetch(&mut self, slot: u32, cursor: &Cursor, ends: &Ends) {
        if !cursor.has_records() && owed_to(slot, cursor, ends).is_some() {
            self.waiting.entry(slot).or_insert(self.dealt);
        } else {
            self.waiting.remove(&slot);
        }
    }

    /// Deals out about `room_bytes` of its records, and says how many bytes. It stops reading the slots that have caught up.
    ///
    /// A cursor takes a record only if it needs none of those that this walk has passed. So nothing that is read here can
    /// make it skip one.
    pub fn deal(
        &mut self,
        cursors: &mut FastMap<u32, Box<Cursor>>,
        room_bytes: usize,
        ends: &Ends,
        endpoints: &mut Endpoints,
    ) -> usize {
        let (mut bytes, mut lost) = (0, BTreeSet::new());
        while bytes < room_bytes
            && let Some(records) = self.walk.poll()
        {
            for saved in records.iter() {
                let slot = self.slots.of_hash(saved.record.hash);
                let Some(from) = self.under_way.get_mut(&slot) else { continue };
                let from = std::mem::replace(from, saved.offset + 1);
                let Some(cursor) = cursors.get_mut(&slot).filter(|it| it.source == Source::Walk) else {
                    continue;
                };
                if cursor.nothing_below < from && saved.record.slot_offset > Some(cursor.offsets.end) {
                    lost.insert(slot);
                } else {
                    bytes += cursor.push(&saved);
                }
            }
        }
        let is_over = |slot: &u32, from: &mut Offset| {
            let Some(cursor) = cursors.get_mut(slot).filter(|it| it.source == Source::Walk) else {
                return true;
            };
            // All that it is owed may be holes.
            if cursor.nothing_below >= *from {
                cursor.nothing_below =
                    cursor.nothing_below.max(self.walk.next().lowest(self.slots.range(*slot)));
            }
            lost.contains(slot) || owed_to(*slot, cursor, ends).is_none()
        };
        for (slot, _) in Vec::from_iter(self.under_way.extract_if(.., is_over)) {
            self.walk.abandon(self.slots.range(slot), endpoints);
        }
        bytes
    }

    /// A failure only ends the overtaking. The first walk will meet it too, and report it.
    pub fn turn(&mut self, now: Instant, endpoints: &mut Endpoints, net: &mut dyn Network) -> Instant {
        self.walk.turn_beside_others(now, endpoints, net).unwrap_or_else(|_| {
            self.stop(endpoints);
            now
        })
    }

    /// Drops all that it holds. Slots must wait afresh.
    pub fn stop(&mut self, endpoints: &mut Endpoints) {
        self.waiting.clear();
        if !std::mem::take(&mut self.under_way).is_empty() {
            self.walk.abandon(HashRange::ALL, endpoints);
        }
    }
}

/// The slot's end, if the cursor is being read for, and lacks records below that.
fn owed_to(slot: u32, cursor: &Cursor, ends: &Ends) -> Option<SlotEnd> {
    ends.latest(slot).filter(|end| cursor.source == Source::Walk && end.slot_offset > cursor.offsets.end)
}
