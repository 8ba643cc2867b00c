//! Where slots end, and which of their offsets have been passed over.

use serde::{Deserialize, Serialize};

use crate::{Offset, PartitionId, Timestamp};

/// Where the slots of an open partition ended, at a moment after the question was asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotEnds {
    /// Where the partition itself ended.
    pub offset: Offset,
    /// Its first slot.
    pub first_slot: u32,
    /// The next slot offset of each, from that one on.
    pub next: Vec<u64>,
    /// The slots that have records of an open transaction, ascending, each with the slot offset of the first.
    pub undecided: Vec<(u32, u64)>,
    /// The slots whose first records have been deleted on request, ascending, each with the slot offset at which it now starts.
    pub starts: Vec<(u32, u64)>,
}

/// Slot offsets that a forced seal or a restore has passed over. No record that was kept has one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Jump {
    /// Where the slot ended before, or zero if that is not known.
    pub from: u64,
    /// Where it went on.
    pub to: u64,
}

impl Jump {
    /// Each ends beyond this offset.
    pub const LEAST: u64 = 1 << 31;
    /// Each passes over at least so many offsets. One that soon follows another goes only as far as the clock has moved.
    pub const SHORTEST: u64 = 1 << 20;
    /// A slot remembers this many of its latest.
    pub const REMEMBERED: usize = 8;
}

/// Slot offsets that have nothing to deliver: those of resends, markers and aborted records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Void {
    /// Just after the last record that may have been committed.
    pub from: u64,
    /// The same for a consumer that gets aborted records too. It is no lower.
    pub uncommitted_from: u64,
    /// Where the slot then ended.
    pub to: u64,
}

/// The last native offsets of a partition, at some moment, if they have only resends, markers and aborted records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lull {
    /// The partition.
    pub partition: PartitionId,
    /// Its first slot and its last.
    pub slots: (u32, u32),
    /// Just after the last record that may have been committed.
    pub from: Offset,
    /// Where the partition then ended.
    pub to: Offset,
}

/// Some of a slot's records whose timestamps lay in the future when they were saved, all by much the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Postdated {
    /// None was further ahead than this.
    pub by_ms: u64,
    /// The latest of their timestamps.
    pub latest: Timestamp,
    /// The native offset of the first.
    pub first: Offset,
    /// That of the last.
    pub last: Offset,
}

impl Postdated {
    /// A record that is no further ahead than this is not noted. Every search allows for it.
    pub const UNNOTED_MS: u64 = 1000;
}
