//! What a block's header tells a reader of one key or of some times, so that it can pass over the block.

use tidelog_protocol::codec::{self, Malformed};
use tidelog_protocol::{HashRange, KeyHash, Partitioner, Sieve, Slots, Timestamp};

use crate::{Header, TimeSpan};

/// The partitioners that would each have put every key of some records just where it is. It has a bit for each.
/// Records without a key do not count. The default, none, promises nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PlacedBy(u8);

impl PlacedBy {
    const ALL: Self = Self((1 << Partitioner::ALL.len()) - 1);

    fn has(self, partitioner: Partitioner) -> bool {
        self.0 & 1 << partitioner as u8 != 0
    }

    /// Appends it and a topic's `slots`. A plain stream has only a zero.
    pub(crate) fn put(self, slots: Option<Slots>, out: &mut Vec<u8>) {
        match slots {
            Some(slots) => codec::encode_into(&(1 + self.0, slots), out),
            None => out.push(0),
        }
    }

    pub(crate) fn take(bytes: &mut &[u8]) -> Result<(Self, Option<Slots>), Malformed> {
        match bytes.split_off_first().ok_or(Malformed)?.checked_sub(1) {
            None => Ok(Default::default()),
            Some(bits) if bits <= Self::ALL.0 => Ok((Self(bits), Some(codec::take(bytes)?))),
            Some(_) => Err(Malformed),
        }
    }
}

/// Works out a draft's [`PlacedBy`].
#[derive(Clone, Debug)]
pub(crate) struct Placement {
    so_far: PlacedBy,
    judged: usize,
}

impl Default for Placement {
    fn default() -> Self {
        Self { so_far: PlacedBy::ALL, judged: 0 }
    }
}

impl Placement {
    #[inline]
    pub fn judge(&mut self, key: &[u8], hash: KeyHash, slots: Slots) {
        self.judged += 1;
        for partitioner in Partitioner::ALL {
            if self.so_far.has(partitioner)
                && !key.is_empty()
                && hash != slots.place(slots.with(partitioner).of_key(key), key)
            {
                self.so_far.0 &= !(1 << partitioner as u8);
            }
        }
    }

    /// It promises nothing unless each of the block's `records` has been judged.
    pub fn of_all(&self, records: usize, slots: Option<Slots>) -> PlacedBy {
        if slots.is_some() && self.judged == records { self.so_far } else { PlacedBy::default() }
    }
}

/// What is true of every record in some blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summary {
    pub(crate) created: TimeSpan,
    pub(crate) placed_by: PlacedBy,
}

impl Summary {
    /// That of no blocks.
    pub const EMPTY: Self =
        Self { created: TimeSpan(Timestamp(u64::MAX), Timestamp(0)), placed_by: PlacedBy::ALL };

    /// That of a topic's packed block. It checks nothing, so it is for bytes that are known to be sound.
    pub fn of_topics(block: &[u8]) -> Option<Self> {
        Header::topics_summary(block).ok().flatten()
    }

    /// That of both.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        let created = TimeSpan(self.created.0.min(other.created.0), self.created.1.max(other.created.1));
        Self { created, placed_by: PlacedBy(self.placed_by.0 & other.placed_by.0) }
    }

    /// The part of `range` in which the blocks may have records that pass the sieve.
    pub fn sift(&self, range: HashRange, sieve: Sieve) -> Option<HashRange> {
        let partitioner = Partitioner::ALL.into_iter().find(|it| self.placed_by.has(*it));
        sieve.narrow(range, (self.created.0, self.created.1), partitioner)
    }
}
