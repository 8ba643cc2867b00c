//! A *flat* block: the records of one log entry as older releases stored them, with consecutive offsets.
//!
//! ```text
//! first offset: 8 bytes | saved at: 8 bytes | count: 4 bytes | records
//! ```

use bytes::{Buf, BufMut, Bytes};

use crate::codec::Malformed;
use crate::{Offset, Record, Records, Timestamp, prefetch_room};

const HEADER_BYTES: usize = 20;
const PREFETCHED_AHEAD_BYTES: usize = 512;

/// A view of an encoded block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlatBlock<'a> {
    /// The offset of the first record.
    pub first_offset: Offset,
    /// When the leader took the records.
    pub saved_at: Timestamp,
    /// How many there are.
    pub count: u32,
    /// The records, end to end.
    pub records: &'a [u8],
}

impl<'a> FlatBlock<'a> {
    /// The size of what comes before the records.
    pub const HEADER_BYTES: usize = HEADER_BYTES;

    /// Reads the header. The records are not looked at.
    pub fn parse(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let (mut header, records) = bytes.split_at_checked(HEADER_BYTES).ok_or(Malformed)?;
        let (first_offset, saved_at, count) = (header.get_u64_le(), header.get_u64_le(), header.get_u32_le());
        // No offset has its top bit set, and a packed block's mark does.
        i64::try_from(first_offset).map_err(|_| Malformed)?;
        Ok(Self { first_offset, saved_at: Timestamp(saved_at), count, records })
    }

    /// One past the offset of the last record.
    pub fn end_offset(&self) -> Offset {
        self.first_offset + Offset::from(self.count)
    }

    /// Each record with its offset and its encoding. The leader checked them before it made the block.
    pub fn iter(&self) -> impl Iterator<Item = (Offset, Record<'a>, &'a [u8])> + use<'a> {
        let records = Records(self.records).map_while(Result::ok);
        (self.first_offset..self.end_offset())
            .zip(records)
            .map(|(offset, (record, raw))| (offset, record, raw))
    }
}

/// Builds a block.
#[derive(Debug)]
pub struct BlockWriter {
    first_offset: Offset,
    count: u32,
    bytes: Vec<u8>,
}

impl BlockWriter {
    /// An empty block, with room for `capacity` bytes of records.
    pub fn new(first_offset: Offset, capacity: usize) -> Self {
        let mut bytes = Vec::with_capacity(HEADER_BYTES + capacity);
        bytes.resize(HEADER_BYTES, 0);
        Self { first_offset, count: 0, bytes }
    }

    /// Adds one encoded record.
    #[inline]
    pub fn push(&mut self, record: &[u8]) {
        prefetch_room(self.bytes.as_ptr_range().end.wrapping_add(PREFETCHED_AHEAD_BYTES), record.len());
        self.bytes.extend_from_slice(record);
        self.count += 1;
    }

    /// Adds one encoded record of a topic, and gives it its slot offset.
    pub fn push_stamped(&mut self, record: &[u8], slot_offset: u64) {
        Record::stamp_into(record, slot_offset, &mut self.bytes);
        self.count += 1;
    }

    /// The offset that the next record will get.
    pub fn next_offset(&self) -> Offset {
        self.first_offset + Offset::from(self.count)
    }

    /// The encoded block.
    pub fn finish(mut self, saved_at: Timestamp) -> Bytes {
        let mut header = &mut self.bytes[..HEADER_BYTES];
        header.put_u64_le(self.first_offset);
        header.put_u64_le(saved_at.0);
        header.put_u32_le(self.count);
        self.bytes.into()
    }
}
