//! A *run*: the records of some consecutive blocks, unpacked into the encoding that pages have.
//!
//! Sorted by hash, it is what an object's chunk unpacks to, and what narrow readers of a file share.

use tidelog_block::{Block, RowTable};
use tidelog_protocol::codec::Malformed;
use tidelog_protocol::{AnyValue, HashRange, KeyHash, Offset, RecordOf, Timestamp};

use crate::segment::{Stored, by_offset};

#[derive(Default)]
pub struct Run {
    pub bytes: Vec<u8>,
    pub places: Vec<Place>,
    /// It is for readers, so rows stay rows. Those need its `table`.
    pub keeps_rows: bool,
    pub table: RowTable,
    saved_bytes: usize,
}

/// One record, and where it is in its run's bytes.
#[derive(Clone, Copy)]
pub struct Place {
    pub hash: KeyHash,
    pub offset: Offset,
    pub saved_at: Timestamp,
    pub start: u32,
    pub end: u32,
}

impl Place {
    pub const NONE: Self = Self { hash: KeyHash(0), offset: 0, saved_at: Timestamp(0), start: 0, end: 0 };

    fn order(&self) -> u128 {
        u128::from(self.hash.0) << 64 | u128::from(self.offset)
    }
}

impl Run {
    pub fn keeping_rows() -> Self {
        Self { keeps_rows: true, ..Self::default() }
    }

    pub fn add(&mut self, block: &Block<&[u8]>) -> Result<(), Malformed> {
        if self.keeps_rows {
            return block.walk_packed(|_| true, |it| self.push(it.offset, it.saved_at, &it.record));
        }
        block.walk(|_| true, |it| self.push(it.offset, it.saved_at, &it.record))
    }

    #[inline(always)]
    pub fn push<'a>(
        &mut self,
        offset: Offset,
        saved_at: Timestamp,
        record: &RecordOf<'a, impl AnyValue<'a>>,
    ) {
        let start = self.bytes.len() as u32;
        if self.keeps_rows {
            self.saved_bytes += self.table.encode(&record.as_packed(), &mut self.bytes);
        } else {
            record.encode_into(&mut self.bytes);
        }
        self.places.push(Place { hash: record.hash, offset, saved_at, start, end: self.bytes.len() as u32 });
    }

    /// Its records' size with plain values.
    pub fn plain_bytes(&self) -> usize {
        self.bytes.len() + self.saved_bytes
    }

    pub fn sort_by_hash(&mut self) {
        self.places.sort_unstable_by_key(Place::order);
    }

    #[inline]
    pub fn encoded(&self, place: &Place) -> &[u8] {
        &self.bytes[place.start as usize..place.end as usize]
    }

    /// Whether it has each of a block's records, with the same offset and time. The run must be sorted by hash.
    pub fn has_all_of(&self, block: &[u8]) -> bool {
        let mut other = Self::default();
        let is_sound = Block::parse(block).and_then(|block| other.add(&block)).is_ok();
        let has = |theirs: &Place| {
            let found =
                self.places.binary_search_by_key(&theirs.order(), Place::order).map(|at| &self.places[at]);
            found.is_ok_and(|ours| {
                ours.saved_at == theirs.saved_at && self.encoded(ours) == other.encoded(theirs)
            })
        };
        is_sound && other.places.iter().all(has)
    }

    /// The records of `range`, in the order of their offsets. The run must be sorted by hash.
    pub fn records(&self, range: HashRange) -> Vec<Stored<'_>> {
        let places = &self.places[self.places.partition_point(|it| it.hash < range.first())..];
        let places = &places[..places.partition_point(|it| it.hash <= range.last())];
        let stored = |place @ &Place { hash, offset, saved_at, .. }| Stored {
            hash,
            offset,
            saved_at,
            encoded: self.encoded(place),
        };
        by_offset(places.iter().map(stored).collect())
    }
}
