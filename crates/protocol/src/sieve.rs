//! What a reader has no use for, so that nodes need not read or send it.

use serde::{Deserialize, Serialize};

use crate::{HashFunction, HashRange, Headers, KeyHash, Partitioner, SavedOf, Slots, Timestamp};

/// A node may leave out the records that this rules out. It does not always, and it goes by digests, so the reader must still
/// filter what it gets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sieve {
    /// It wants only one key.
    pub key: Option<KeyPlaces>,
    /// It wants only producers' times from the first on, and before the second. A record without one counts with its saved time.
    pub created: Option<(Timestamp, Timestamp)>,
    /// It wants only records with this header. No index knows of those, so a node looks at each record.
    pub header: Option<HeaderDigest>,
}

impl Sieve {
    /// The part of `range` in which some records may pass, given the bounds of their producers' times, and a partitioner
    /// that has placed all their keys.
    pub fn narrow(
        self,
        range: HashRange,
        (earliest, latest): (Timestamp, Timestamp),
        partitioner: Option<Partitioner>,
    ) -> Option<HashRange> {
        match self.key.and_then(|key| key.usual).zip(partitioner) {
            _ if self.created.is_some_and(|(from, until)| latest < from || until <= earliest) => None,
            Some((places, partitioner)) => range.intersection(HashRange::only(places[partitioner as usize])),
            None => Some(range),
        }
    }

    /// Whether the reader may want this record.
    #[inline]
    pub fn passes<V>(&self, SavedOf { saved_at, record, .. }: &SavedOf<'_, V>) -> bool {
        self.created
            .is_none_or(|(from, until)| (from..until).contains(&record.created_at.unwrap_or(*saved_at)))
            && self.key.is_none_or(|key| key.digest == HashFunction::Xxh3.hash(record.key))
            && self.header.is_none_or(|header| header.is_among(record.headers))
    }
}

/// A header's name and value, in a fixed size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeaderDigest(KeyHash, KeyHash);

impl HeaderDigest {
    /// That of a header with a value.
    pub fn of(name: &[u8], value: &[u8]) -> Self {
        Self(HashFunction::Xxh3.hash(name), HashFunction::Xxh3.hash(value))
    }

    fn is_among(self, headers: Headers<'_>) -> bool {
        let is = |digest, bytes| digest == HashFunction::Xxh3.hash(bytes);
        headers.iter().any(|it| is(self.0, it.name) && it.value.is_some_and(|value| is(self.1, value)))
    }
}

/// How to find one key whose producers may have put it at any hash, as Kafka's and Kinesis's may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyPlaces {
    /// The key's XXH3, which tells its records wherever they are.
    digest: KeyHash,
    /// In a topic, the hash that each partitioner gives it. None places the empty key.
    usual: Option<[KeyHash; Partitioner::ALL.len()]>,
}

impl KeyPlaces {
    /// A topic has `slots`.
    pub fn of(key: &[u8], slots: Option<Slots>) -> Self {
        let places = |slots: Slots| Partitioner::ALL.map(|it| slots.place(slots.with(it).of_key(key), key));
        Self { digest: HashFunction::Xxh3.hash(key), usual: slots.filter(|_| !key.is_empty()).map(places) }
    }
}
