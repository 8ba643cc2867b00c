//! Saved records on their way to a reader: those of one hash range, in offset order.
//!
//! Each record is preceded by two varints: how far its offset and its time are from the last one's.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{self, Malformed};
use crate::frame_buffer::SHARED_FROM_BYTES;
use crate::prefetch::warm;
use crate::{Offset, Record, RecordOf, Timestamp};

/// A record and what the log added to it.
pub type SavedRecord<'a> = SavedOf<'a, &'a [u8]>;

/// The same for either kind of value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SavedOf<'a, V> {
    /// Its place.
    pub offset: Offset,
    /// When the leader took it.
    pub saved_at: Timestamp,
    /// The record.
    pub record: RecordOf<'a, V>,
}

/// Every record of some hash range with an offset in `from..next`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// Where the page begins.
    pub from: Offset,
    /// Where the following page begins. A page without records still moves a reader on.
    pub next: Offset,
    /// When the block just below `next` was saved, or zero if the page does not say. It may have no record of that block.
    pub last_saved_at: Timestamp,
    /// The encoded records.
    pub bytes: Bytes,
}

impl Page {
    /// The records. It ends after the first error.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Result<SavedRecord<'_>, Malformed>> {
        Cursor { rest: &self.bytes, offset: self.from, time: 0, end: self.next }
    }

    /// The records of a sound page from the offset `from` on, up to the one that reaches `max_bytes`.
    pub fn part(&self, from: Offset, max_bytes: usize) -> Self {
        let mut cursor = Cursor { rest: &self.bytes, offset: self.from, time: 0, end: self.next };
        warm(&self.bytes);
        let mut part = PageWriter::new(from, max_bytes.min(self.bytes.len()));
        while let (mut before, Some(Ok(saved))) = (cursor.rest, cursor.next()) {
            if saved.offset >= from && codec::take_steps(&mut before).is_ok() {
                part.push(saved.offset, saved.saved_at, &before[..before.len() - cursor.rest.len()]);
                if part.bytes() >= max_bytes {
                    return part.finish(saved.offset + 1);
                }
            }
        }
        part.finish(self.next)
    }
}

struct Cursor<'a> {
    rest: &'a [u8],
    offset: Offset,
    time: u64,
    end: Offset,
}

impl<'a> Cursor<'a> {
    /// It is inlined, so that a walk builds no more of each record than it looks at. An error leaves nothing to read.
    #[inline(always)]
    fn step(&mut self) -> Result<SavedRecord<'a>, Malformed> {
        let mut rest = std::mem::take(&mut self.rest);
        // Most records are a short step from the last, and were saved with it.
        let (offset_step, time_step) = match *rest {
            [step @ ..0x80, 0, ref after @ ..] => {
                rest = after;
                (u64::from(step), 0)
            }
            _ => codec::take_steps(&mut rest)?,
        };
        let offset = self.offset.checked_add(offset_step).filter(|at| *at < self.end).ok_or(Malformed)?;
        let (time, record) = (self.time.wrapping_add_signed(time_step), Record::take(&mut rest)?.0);
        (self.rest, self.offset, self.time) = (rest, offset, time);
        Ok(SavedRecord { offset, saved_at: Timestamp(time), record })
    }
}

impl<'a> Iterator for Cursor<'a> {
    type Item = Result<SavedRecord<'a>, Malformed>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        if self.rest.is_empty() { None } else { Some(self.step()) }
    }
}

/// Builds a page.
#[derive(Debug)]
pub struct PageWriter {
    from: Offset,
    last: (Offset, Timestamp),
    bytes: Vec<u8>,
}

impl PageWriter {
    /// An empty page that begins at `from`, with room for `capacity` bytes.
    pub fn new(from: Offset, capacity: usize) -> Self {
        Self::over(from, Vec::with_capacity(capacity))
    }

    /// The same, in memory that the caller has to spare.
    pub fn over(from: Offset, mut bytes: Vec<u8>) -> Self {
        bytes.clear();
        Self { from, last: (from, Timestamp(0)), bytes }
    }

    /// Adds one encoded record. Offsets must rise.
    #[inline(always)]
    pub fn push(&mut self, offset: Offset, saved_at: Timestamp, record: &[u8]) {
        match (offset - self.last.0, saved_at.0.wrapping_sub(self.last.1.0) as i64) {
            (step @ ..0x80, 0) => self.bytes.extend([step as u8, 0]),
            steps => codec::encode_into(&steps, &mut self.bytes),
        }
        self.bytes.extend_from_slice(record);
        self.last = (offset, saved_at);
    }

    /// The same, for a record that is still to be encoded.
    #[inline]
    pub fn push_saved(&mut self, saved: &SavedRecord<'_>) {
        self.push(saved.offset, saved.saved_at, &[]);
        saved.record.encode_into(&mut self.bytes);
    }

    /// The same, for a record whose [head](Record::bare_head) and fields lie apart.
    #[inline]
    pub fn push_bare(&mut self, offset: Offset, saved_at: Timestamp, head: &[u8], fields: &[u8]) {
        self.push(offset, saved_at, head);
        self.bytes.extend_from_slice(fields);
    }

    /// The same, for a caller that then appends the record to the bytes that this gives.
    #[inline(always)]
    pub fn begin_record(&mut self, offset: Offset, saved_at: Timestamp) -> &mut Vec<u8> {
        self.push(offset, saved_at, &[]);
        &mut self.bytes
    }

    /// The size so far.
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// The page, which claims to hold every record of its range below `next`.
    pub fn finish(mut self, next: Offset) -> Page {
        // A large page waits for its socket as it is, and only its length is counted there.
        if self.bytes.len() >= SHARED_FROM_BYTES.get() {
            self.bytes.shrink_to(2 * self.bytes.len());
        }
        self.finish_with(next, Bytes::from)
    }

    /// The same, for a caller that wants the memory back afterwards.
    pub fn finish_with(self, next: Offset, own: impl FnOnce(Vec<u8>) -> Bytes) -> Page {
        Page { from: self.from, next, last_saved_at: Timestamp(0), bytes: own(self.bytes) }
    }
}
