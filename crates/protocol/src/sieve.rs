//! What a reader has no use for, so that nodes need not fetch it from the object store.

use serde::{Deserialize, Serialize};

use crate::{KeyHash, Partitioner, Slots, Timestamp};

/// A node may leave out the records that this rules out. It does so only where an index makes that cheap, so the reader
/// must still filter what it gets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sieve {
    /// It wants only one key of a topic.
    pub key: Option<KeyPlaces>,
    /// It wants only producers' times from the first on, and before the second. A record without one counts with its saved time.
    pub created: Option<(Timestamp, Timestamp)>,
}

/// The hash that each partitioner gives one key of a topic. A Kafka producer may also put it in any other slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyPlaces([KeyHash; Partitioner::ALL.len()]);

impl KeyPlaces {
    /// `None` for the empty key, which no partitioner places.
    pub fn of(key: &[u8], slots: Slots) -> Option<Self> {
        let place = |partitioner| slots.place(slots.with(partitioner).of_key(key), key);
        (!key.is_empty()).then(|| Self(Partitioner::ALL.map(place)))
    }

    /// The key's hash under one of them.
    pub fn under(self, partitioner: Partitioner) -> KeyHash {
        self.0[partitioner as usize]
    }
}
