//! Where a slot begins for Kafka's clients, given what a search has found in it.
//!
//! The earliest offset is that of the first record, or the end if there is none. Frameworks subtract it from the end, and walk
//! from one to the other in steps. A fetch from below it is served too, if only offsets without records lie between.

use tidelog_client::{Found, Mark, SlotReader, Voids};
use tidelog_protocol::HashRange;
use tidelog_protocol::Stream;
use tidelog_protocol::wire::{Jump, LineagePage};

/// The offsets without records over which a client's earliest offset is moved back, so that no commit that a fetch would
/// accept is below it.
#[derive(Clone, Copy)]
pub(super) struct Leeway {
    /// Those of jumps, and of expired partitions that compaction had emptied.
    pub jumps: bool,
    /// Those of resends and transactions.
    pub others: bool,
}

/// What is known of one slot's beginning.
pub(super) struct SlotStart {
    cut: u64,
    voids: Voids,
}

impl Leeway {
    /// Whether retention has deleted nothing that moves the earliest offset of the slot that has these hashes.
    pub fn begins_at_the_first_offset(self, slot: HashRange, floors: &LineagePage) -> bool {
        let floor = if self.jumps { floors.missed_below() } else { &floors.floor };
        floor.within(slot).all(|(_, offset)| *offset == 0)
    }

    /// Whether the earliest offset depends on the voids of a slot that has this `first` record and this `end`.
    pub fn needs_voids(self, first: u64, end: u64) -> bool {
        end >= Jump::LEAST || self.others && first > 0
    }
}

/// The offset below which `DeleteRecords` has deleted a slot's records. This node's map may be old, but the slot's leader has
/// every cut that has been answered.
pub(super) fn cut_of(slot: u32, topic: &Stream, reader: &SlotReader) -> u64 {
    topic.slot_start(slot).max(reader.last_start(slot))
}

impl SlotStart {
    pub fn of(slot: u32, topic: &Stream, reader: &SlotReader) -> Self {
        Self { cut: cut_of(slot, topic, reader), voids: reader.voids(slot) }
    }

    /// The offset from which to search again, if what was `found` is not yet a record that the client may be given.
    pub fn search_on_from(&self, mark: Mark, found: Found, leeway: Leeway) -> Option<u64> {
        let from = found.offset.max(self.cut);
        match mark {
            Mark::Earliest => (!leeway.jumps && self.voids.is_in_a_jump(from)).then_some(from),
            Mark::Time(_) => (found.offset < self.cut).then_some(from),
            Mark::Latest | Mark::Stable | Mark::Offset(_) => None,
        }
    }

    /// What the client is told, after that.
    pub fn answer(self, mark: Mark, found: Found, leeway: Leeway) -> Found {
        let voids = if leeway.jumps { self.voids } else { self.voids.without_jumps() };
        let voids = if leeway.others { voids } else { voids.only_jumps() };
        let offset = if mark == Mark::Earliest { voids.before(found.offset) } else { found.offset };
        Found { offset: offset.max(self.cut), ..found }
    }
}
