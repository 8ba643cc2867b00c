//! Who decides which slot a key goes to.
//!
//! A Kafka producer may put a key in any slot, and a native one always follows the topic's partitioner. If both wrote
//! one key, its records would be in two slots and in no order. So before a gateway puts a key elsewhere, it claims the
//! topic's slots. Whichever side comes first keeps a slot, and the other is refused.

use serde::{Deserialize, Serialize};

/// Who places the keys that belong in a slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Placer {
    /// So far nobody has disagreed.
    #[default]
    Undecided,
    /// A native producer has written here.
    Partitioner,
    /// A Kafka producer has been allowed to put one of them in another slot.
    Producers,
    /// The same is true of every slot of the topic, so a gateway need not hear from the others.
    ProducersEverywhere,
}

impl Placer {
    /// Whether an entry that names it changes a slot that has `present`.
    pub fn replaces(self, present: Self) -> bool {
        present == Self::Undecided || (present, self) == (Self::Producers, Self::ProducersEverywhere)
    }
}

pub(super) const NOT_FOR_NATIVE_PRODUCERS: &str = "Kafka producers put this topic's keys in other slots than its \
    partitioner does, so this write would leave a key in two slots and in no order: write through Kafka as they do, \
    or make a topic with their --partitioner (crc32 for librdkafka)";

#[cfg(test)]
mod tests;
