//! Slots: the fixed partitions that Kafka's clients see, while the real ones split and merge beneath them.
//!
//! A stream that has slots is a *topic*. Slot `s` is the `s`th of so many equal slices of the hashes. A partition is
//! only ever cut between slots, so each slot has one chain of partitions, and all its records have one order.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{HashRange, KeyHash, Offset};

/// How a key chooses its slot. Native producers follow it, and so should a topic's Kafka producers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Partitioner {
    /// Kafka's own default.
    #[default]
    Murmur2,
    /// CRC-32, the default of some clients. docs/kafka.md says which.
    Crc32,
    /// FNV-1a of 32 bits, taken as a signed number without its sign. docs/kafka.md says whose default it is.
    Fnv1a,
}

impl Partitioner {
    /// In the order of their numbers.
    pub const ALL: [Self; 3] = [Self::Murmur2, Self::Crc32, Self::Fnv1a];
}

/// A topic's slots. They are fixed when it is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "(u32, Partitioner)", into = "(u32, Partitioner)")]
pub struct Slots {
    count: u32,
    partitioner: Partitioner,
}

/// How things stood when writes last went on after records may have been lost. It is all zeros if none ever were.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastLoss {
    /// As a timestamp.
    pub before: u64,
    /// The highest producer id that had been issued.
    pub last_producer: u64,
    /// Where the offsets went on, the slots' too.
    pub start: Offset,
}

impl LastLoss {
    /// Takes in another loss. Its clock may have been behind this one's.
    pub fn raise(&mut self, other: Self) {
        self.before = self.before.max(other.before);
        self.last_producer = self.last_producer.max(other.last_producer);
        self.start = self.start.max(other.start);
    }
}

impl Slots {
    /// The most that a topic can have.
    pub const MAX: u32 = 16_384;

    /// `None` unless there are 1 to [`MAX`](Self::MAX).
    pub fn new(count: u32, partitioner: Partitioner) -> Option<Self> {
        (1..=Self::MAX).contains(&count).then_some(Self { count, partitioner })
    }

    /// How many there are.
    pub fn count(self) -> u32 {
        self.count
    }

    /// How many keys a slot lists for native producers, and how many for Kafka's that place them in their own way.
    /// Children inherit the lists while writes pause, so they must be short.
    pub fn listed_keys(self) -> usize {
        ((1 << 16) / self.count as usize).max(8)
    }

    /// How keys choose among them.
    pub fn partitioner(self) -> Partitioner {
        self.partitioner
    }

    /// The same slots, as a producer with another partitioner sees them.
    #[must_use]
    pub fn with(self, partitioner: Partitioner) -> Self {
        Self { partitioner, ..self }
    }

    /// The slot that the partitioner gives `key`.
    pub fn of_key(self, key: &[u8]) -> u32 {
        let number = match self.partitioner {
            Partitioner::Murmur2 => murmur2::murmur2(key, murmur2::KAFKA_SEED) & 0x7fff_ffff,
            Partitioner::Crc32 => crc_fast::crc32_iso_hdlc(key),
            Partitioner::Fnv1a => {
                let step = |hash: u32, byte: &u8| (hash ^ u32::from(*byte)).wrapping_mul(0x0100_0193);
                key.iter().fold(0x811c_9dc5, step).cast_signed().unsigned_abs()
            }
        };
        number % self.count
    }

    /// The slot that has `hash`.
    #[inline]
    pub fn of_hash(self, hash: KeyHash) -> u32 {
        (((u128::from(hash.0) + 1) * u128::from(self.count) - 1) >> 64) as u32
    }

    /// The slots that overlap `range`.
    pub fn within(self, range: HashRange) -> Range<u32> {
        self.of_hash(range.first())..self.of_hash(range.last()) + 1
    }

    /// Where `key` falls within `slot`. Keys are spread over it, so that a native group can share out even one slot.
    pub fn place(self, slot: u32, key: &[u8]) -> KeyHash {
        // Any nearer the end could round to the next slot's first hash.
        self.hash_at(slot, twox_hash::XxHash3_64::oneshot(key).min(u64::MAX - u64::from(Self::MAX)))
    }

    /// The hashes of one slot.
    ///
    /// # Panics
    /// If there is no such slot.
    pub fn range(self, slot: u32) -> HashRange {
        self.span(slot..slot + 1)
    }

    /// Tiles the hashes with `count` runs of whole slots, as equal as can be, or with fewer if there are fewer slots.
    pub fn slices(self, count: u32) -> impl Iterator<Item = HashRange> {
        let count = count.min(self.count);
        (0..count).map(move |n| self.span(self.count * n / count..self.count * (n + 1) / count))
    }

    fn span(self, slots: Range<u32>) -> HashRange {
        assert!(slots.start < slots.end && slots.end <= self.count, "the topic has no slots {slots:?}");
        let last = KeyHash(self.hash_at(slots.end, 0).0.wrapping_sub(1));
        HashRange::new(self.hash_at(slots.start, 0), last).expect("a slot has many hashes")
    }

    /// The hash that is `fraction` of 2⁶⁴ of the way through `slot`.
    fn hash_at(self, slot: u32, fraction: u64) -> KeyHash {
        KeyHash(((u128::from(slot) << 64 | u128::from(fraction)) / u128::from(self.count)) as u64)
    }
}

impl TryFrom<(u32, Partitioner)> for Slots {
    type Error = &'static str;

    fn try_from((count, partitioner): (u32, Partitioner)) -> Result<Self, Self::Error> {
        Self::new(count, partitioner).ok_or("a topic has 1 to 16384 slots")
    }
}

impl From<Slots> for (u32, Partitioner) {
    fn from(slots: Slots) -> Self {
        (slots.count, slots.partitioner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_go_where_kafkas_clients_send_them() {
        // Kafka's own hashes of these are -973932308, -790332482 and 479470107.
        let murmur2 = Slots::new(1000, Partitioner::Murmur2).unwrap();
        assert_eq!([&b"21"[..], b"foobar", b"abc"].map(|key| murmur2.of_key(key)), [340, 166, 107]);
        // The check value of CRC-32 is 3421780262.
        assert_eq!(Slots::new(1000, Partitioner::Crc32).unwrap().of_key(b"123456789"), 262);
        // The published hashes of these are 0xe40c292c and 0xbf9cf968, which are -468965076 and -1080231576.
        let fnv1a = Slots::new(1000, Partitioner::Fnv1a).unwrap();
        assert_eq!([&b"a"[..], b"foobar"].map(|key| fnv1a.of_key(key)), [76, 576]);
    }

    #[test]
    fn slots_tile_the_hashes_and_hold_their_keys() {
        for count in [1, 2, 3, 7, 1000, 1024, Slots::MAX - 1, Slots::MAX] {
            let slots = Slots::new(count, Partitioner::Murmur2).unwrap();
            for (slot, range) in (0..).zip(HashRange::ALL.slices(count)) {
                assert_eq!((slots.range(slot), slots.within(range)), (range, slot..slot + 1));
                assert!(range.contains(slots.hash_at(slot, u64::MAX - u64::from(Slots::MAX))));
            }
            assert_eq!(slots.slices(5).reduce(|left, right| left.join(right).unwrap()), Some(HashRange::ALL));
        }
    }
}
