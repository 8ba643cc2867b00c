//! The hash space that partitions, readers and checkpoints all divide.

use std::fmt;
use std::str::FromStr;

use md5::{Digest, Md5};
use serde::{Deserialize, Serialize};

use crate::Slots;

/// A point in the hash space. It prints as 16 hex digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyHash(#[serde(with = "postcard::fixint::le")] pub u64);

/// How a stream turns keys into hashes. It is fixed when the stream is made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum HashFunction {
    /// XXH3-64 with seed 0.
    #[default]
    Xxh3,
    /// The top 64 bits of MD5, which is how Kinesis clients expect keys to be placed.
    Md5,
    /// A slot as Kafka's clients choose one, and a place in it by XXH3. This makes the stream a topic.
    Slots(Slots),
}

/// A record's key is hashed about ten times on its way. Most are short, and need none of the registers that long ones do.
#[inline]
fn xxh3(key: &[u8]) -> u64 {
    #[inline(never)]
    fn of_any(key: &[u8]) -> u64 {
        twox_hash::XxHash3_64::oneshot(key)
    }
    let (Some(first), Some(last), 9..=16) = (key.first_chunk(), key.last_chunk(), key.len()) else {
        return of_any(key);
    };
    // The constants are those of XXH3's default secret.
    let low = u64::from_le_bytes(*first) ^ 0x6782_737b_ea42_39b9;
    let high = u64::from_le_bytes(*last) ^ 0xaf56_bc3b_0996_523a;
    let product = u128::from(low) * u128::from(high);
    let folded = product as u64 ^ (product >> 64) as u64;
    let sum = (key.len() as u64).wrapping_add(low.swap_bytes()).wrapping_add(high).wrapping_add(folded);
    let mixed = (sum ^ sum >> 37).wrapping_mul(0x1656_6791_9e37_79f9);
    mixed ^ mixed >> 32
}

#[test]
fn a_short_key_hashes_as_the_library_has_it() {
    use rand::{Rng, SeedableRng};
    let mut random = crate::Random::seed_from_u64(1);
    for length in (0..4000).map(|it| it % 20) {
        let key = &random.random::<[u8; 20]>()[..length];
        assert_eq!(xxh3(key), twox_hash::XxHash3_64::oneshot(key));
    }
}

impl HashFunction {
    /// The hashes that may hold a key's records. A Kafka producer may choose any slot, and a Kinesis one any hash of MD5's.
    pub fn range_of(self, key: &[u8]) -> HashRange {
        if self == Self::Xxh3 { HashRange::only(self.hash(key)) } else { HashRange::ALL }
    }

    /// Where `key` falls.
    #[inline]
    pub fn hash(self, key: &[u8]) -> KeyHash {
        /// Its state would give every caller a large frame.
        #[inline(never)]
        fn md5(key: &[u8]) -> u64 {
            (u128::from_be_bytes(Md5::digest(key).into()) >> 64) as u64
        }
        KeyHash(match self {
            Self::Xxh3 => xxh3(key),
            Self::Md5 => md5(key),
            Self::Slots(slots) => slots.place(slots.of_key(key), key).0,
        })
    }

    /// The slots, if the stream is a topic.
    pub fn slots(self) -> Option<Slots> {
        if let Self::Slots(slots) = self { Some(slots) } else { None }
    }

    /// The hashes that must stay in one partition with `hash`: its slot, or else itself alone.
    pub fn unsplittable(self, hash: KeyHash) -> HashRange {
        self.slots().map_or(HashRange::only(hash), |slots| slots.range(slots.of_hash(hash)))
    }

    /// Where to cut a partition's range in two, as evenly as is allowed. `None` if it cannot be cut.
    pub fn middle(self, range: HashRange) -> Option<KeyHash> {
        let middle = match self.slots() {
            Some(slots) => {
                let within = slots.within(range);
                slots.range(within.start.midpoint(within.end)).first()
            }
            None => range.middle(),
        };
        (middle > range.first()).then_some(middle)
    }

    /// The ranges of a new stream's partitions.
    pub fn first_ranges(self, count: u32) -> Vec<HashRange> {
        match self.slots() {
            Some(slots) => slots.slices(count).collect(),
            None => HashRange::ALL.slices(count).collect(),
        }
    }

    /// The most open partitions that the stream can have.
    pub fn max_partitions(self) -> u32 {
        self.slots().map_or(u32::MAX, Slots::count)
    }
}

/// A run of hashes, both ends included, so never empty.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "(KeyHash, KeyHash)", into = "(KeyHash, KeyHash)")]
pub struct HashRange {
    first: KeyHash,
    last: KeyHash,
}

impl HashRange {
    /// The whole hash space.
    pub const ALL: Self = Self { first: KeyHash(0), last: KeyHash(u64::MAX) };

    /// `None` if the ends are the wrong way round.
    pub fn new(first: KeyHash, last: KeyHash) -> Option<Self> {
        (first <= last).then_some(Self { first, last })
    }

    /// The range that holds only `hash`.
    pub fn only(hash: KeyHash) -> Self {
        Self { first: hash, last: hash }
    }

    /// The lowest hash inside.
    pub fn first(self) -> KeyHash {
        self.first
    }

    /// The highest hash inside.
    pub fn last(self) -> KeyHash {
        self.last
    }

    /// How many hashes are inside.
    pub fn width(self) -> u128 {
        u128::from(self.last.0 - self.first.0) + 1
    }

    /// Whether `hash` is inside.
    pub fn contains(self, hash: KeyHash) -> bool {
        self.first <= hash && hash <= self.last
    }

    /// Whether all of `other` is inside.
    pub fn covers(self, other: Self) -> bool {
        self.first <= other.first && other.last <= self.last
    }

    /// Whether the two share a hash.
    pub fn overlaps(self, other: Self) -> bool {
        self.intersection(other).is_some()
    }

    /// The hashes that the two share.
    pub fn intersection(self, other: Self) -> Option<Self> {
        Self::new(self.first.max(other.first), self.last.min(other.last))
    }

    /// The first hash of the upper half.
    pub fn middle(self) -> KeyHash {
        KeyHash(self.first.0 + (self.width() / 2) as u64)
    }

    /// Cuts the range so that `at` begins the right part. `None` if either part would be empty.
    pub fn split_at(self, at: KeyHash) -> Option<(Self, Self)> {
        (self.first < at && at <= self.last)
            .then(|| (Self { last: KeyHash(at.0 - 1), ..self }, Self { first: at, ..self }))
    }

    /// The two as one, if `right` begins just where this range ends.
    pub fn join(self, right: Self) -> Option<Self> {
        (self.last.0.checked_add(1) == Some(right.first.0)).then_some(Self { last: right.last, ..self })
    }

    /// Tiles the range with `count` slices of equal width, or fewer if it has fewer hashes.
    pub fn slices(self, count: u32) -> impl Iterator<Item = Self> {
        let count = u128::from(count).min(self.width());
        let edge = move |n: u128| u128::from(self.first.0) + self.width() * n / count;
        (0..count)
            .map(move |n| Self { first: KeyHash(edge(n) as u64), last: KeyHash((edge(n + 1) - 1) as u64) })
    }
}

/// Text or bytes that do not spell a hash or a range.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadHash {
    /// Not a hash.
    #[error("a hash is 1 to 16 hex digits, such as 8000000000000000")]
    Digits,
    /// Not a range.
    #[error("a range is FIRST..LAST, with FIRST no higher than LAST")]
    Range,
}

impl TryFrom<(KeyHash, KeyHash)> for HashRange {
    type Error = BadHash;

    fn try_from((first, last): (KeyHash, KeyHash)) -> Result<Self, BadHash> {
        Self::new(first, last).ok_or(BadHash::Range)
    }
}

impl From<HashRange> for (KeyHash, KeyHash) {
    fn from(range: HashRange) -> Self {
        (range.first, range.last)
    }
}

impl FromStr for KeyHash {
    type Err = BadHash;

    fn from_str(text: &str) -> Result<Self, BadHash> {
        u64::from_str_radix(text, 16).map(Self).map_err(|_| BadHash::Digits)
    }
}

impl FromStr for HashRange {
    type Err = BadHash;

    fn from_str(text: &str) -> Result<Self, BadHash> {
        let (first, last) = text.split_once("..").ok_or(BadHash::Range)?;
        (first.parse()?, last.parse()?).try_into()
    }
}

impl fmt::Display for KeyHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Debug for KeyHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl fmt::Display for HashRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}..{}", self.first, self.last)
    }
}

impl fmt::Debug for HashRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
