//! Kafka's numbering of a producer's batches.

use crate::ProducerId;

/// How many of a producer's batches a slot remembers, and so how many may be in flight. It is Kafka's number.
pub const REMEMBERED_BATCHES: usize = 5;

/// Where a batch stands among those that one producer sends to one slot.
///
/// A native producer numbers its records for each partition, and asks a sealed parent what it stored. Kafka's producers
/// know nothing of parents, so these numbers carry on through reshards, and children inherit them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sequence {
    /// One that the cluster issued, or else a random one with [`SELF_CHOSEN`](Self::SELF_CHOSEN) set.
    pub producer: u64,
    /// A producer that has lost count raises this, and begins again at zero.
    pub epoch: u16,
    /// The number of the first record. Numbers wrap at 2³¹.
    pub first: u32,
}

impl Sequence {
    /// Marks the ids that are for batches which came without one. Kafka's own ids are never negative.
    pub const SELF_CHOSEN: u64 = 1 << 63;
    const MASK: u32 = u32::MAX >> 1;

    /// That of a batch for a slot, from its producer, its header's epoch and its first number.
    pub fn of(producer: ProducerId, epoch: u16, first_seq: u64) -> Self {
        Self { producer: producer.0 as u64, epoch, first: first_seq as u32 & Self::MASK }
    }

    /// Whether the cluster issued its id.
    pub fn is_issued(self) -> bool {
        self.producer & Self::SELF_CHOSEN == 0
    }

    /// The sequence of the next batch, if this one has `count` records.
    #[must_use]
    pub fn after(self, count: u32) -> Self {
        Self { first: self.first.wrapping_add(count) & Self::MASK, ..self }
    }

    /// How many numbers there are from `first` up to `next`.
    pub fn between(first: u32, next: u32) -> u32 {
        next.wrapping_sub(first) & Self::MASK
    }

    /// Whether it begins after `number`, the shorter way round.
    pub fn is_past(self, number: u32) -> bool {
        (1..=Self::MASK / 2).contains(&(self.first.wrapping_sub(number) & Self::MASK))
    }
}
