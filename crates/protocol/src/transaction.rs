//! What a record says of the Kafka transaction that it belongs to.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

use crate::{Record, Slots};

/// Names one transaction. No other in the cluster's history has the same, and each coordinator shard's ids rise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransactionId(pub u64);

impl TransactionId {
    const SHARD_BITS: u32 = 4;
    /// The most coordinator shards that ids can tell apart.
    pub const MAX_SHARDS: u32 = 1 << Self::SHARD_BITS;

    /// That of the transaction which `shard` gave this serial number.
    pub fn new(shard: u32, serial: u64) -> Self {
        Self(serial << Self::SHARD_BITS | u64::from(shard % Self::MAX_SHARDS))
    }

    /// The coordinator shard that decides it.
    pub fn shard(self) -> u32 {
        self.0 as u32 % Self::MAX_SHARDS
    }

    /// The one that its shard began `count` transactions later.
    #[must_use]
    pub fn after(self, count: u64) -> Self {
        Self(self.0.saturating_add(count << Self::SHARD_BITS))
    }
}

/// Transactions that one shard began one after another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionRun {
    /// The first of them.
    pub first: TransactionId,
    /// How many follow that.
    pub more: u64,
}

impl TransactionRun {
    /// Both must be of one shard.
    pub fn between(first: TransactionId, last: TransactionId) -> Self {
        Self { first, more: (last.0 - first.0) >> TransactionId::SHARD_BITS }
    }

    /// That one, and all that its shard begins later.
    pub fn from_now_on(first: TransactionId) -> Self {
        Self { first, more: (u64::MAX - first.0) >> TransactionId::SHARD_BITS }
    }

    /// Whether it has this one.
    pub fn contains(self, id: TransactionId) -> bool {
        id.shard() == self.first.shard() && (self.first..=self.last()).contains(&id)
    }

    /// The last of them.
    pub fn last(self) -> TransactionId {
        self.first.after(self.more)
    }
}

impl From<TransactionId> for TransactionRun {
    fn from(first: TransactionId) -> Self {
        Self { first, more: 0 }
    }
}

/// How a transaction has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Outcome {
    /// Its records and offsets count.
    Committed,
    /// They do not.
    Aborted,
}

/// A record's part in a transaction: it is one of the transaction's records, or the *marker* that ends it in one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionPart(NonZeroU64);

impl Record<'_> {
    /// The marker that ends a transaction in one slot.
    pub fn marker(slots: Slots, slot: u32, part: TransactionPart) -> Self {
        Self {
            explicit_hash: true,
            null_key: true,
            null_value: true,
            transaction: Some(part),
            ..Self::new(slots.place(slot, &[]), &[], &[])
        }
    }

    /// Stands at a slot's first offset in a partition, if that has no record. Once retention has deleted the partitions before,
    /// nothing else says where the slot begins. It is the abort marker of an id that is never issued, so every reader passes it.
    pub fn placeholder(slots: Slots, slot: u32) -> Self {
        Self::marker(slots, slot, TransactionPart::new(TransactionId(0), Some(Outcome::Aborted)))
    }

    /// Whether it is a [`placeholder`](Self::placeholder).
    pub fn is_placeholder(&self) -> bool {
        self.transaction.is_some_and(|part| part.id() == TransactionId(0))
    }
}

impl TransactionPart {
    const ROLE_BITS: u32 = 2;
    const DATA: NonZeroU64 = NonZeroU64::MIN;
    const COMMIT: NonZeroU64 = Self::DATA.saturating_add(1);
    const ABORT: NonZeroU64 = Self::DATA.saturating_add(2);

    /// A marker if it has an outcome, and otherwise a record.
    pub fn new(id: TransactionId, outcome: Option<Outcome>) -> Self {
        let role = match outcome {
            None => Self::DATA,
            Some(Outcome::Committed) => Self::COMMIT,
            Some(Outcome::Aborted) => Self::ABORT,
        };
        Self(role | id.0 << Self::ROLE_BITS)
    }

    /// Its transaction.
    pub fn id(self) -> TransactionId {
        TransactionId(self.0.get() >> Self::ROLE_BITS)
    }

    /// How the transaction ended, if this is its marker.
    pub fn outcome(self) -> Option<Outcome> {
        match NonZeroU64::new(self.0.get() % (1 << Self::ROLE_BITS)) {
            Some(Self::COMMIT) => Some(Outcome::Committed),
            Some(Self::ABORT) => Some(Outcome::Aborted),
            _ => None,
        }
    }
}
