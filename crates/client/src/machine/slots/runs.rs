//! Some of a slot's records, copied into pages of about the same size.

use std::collections::VecDeque;
use std::ops::Range;

use tidelog_protocol::{Offset, Page, PageWriter, Record, SavedRecord};

/// A fetch takes whole runs, so it can overshoot its limit by this much and a record. The gateway cuts it to size.
const RUN_BYTES: usize = 16 << 10;
/// More than a page usually has for a record beside its key, value and headers.
const FRAMING_BYTES: usize = 64;

/// A page, with the slot offsets from its first record's to just after its last one's.
pub(super) type Run = (Range<u64>, Page);

#[derive(Debug, Default)]
pub(super) struct Runs {
    closed: VecDeque<Run>,
    /// The run that is being added to, and the native offset that follows it.
    open: Option<(Range<u64>, PageWriter, Offset)>,
    bytes: usize,
}

impl Runs {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.closed.is_empty() && self.open.is_none()
    }

    /// Adds the next record, and says by how many bytes they have grown.
    #[inline]
    pub fn push(&mut self, saved: &SavedRecord<'_>) -> usize {
        let is_full = self.open.as_ref().is_some_and(|(_, page, _)| page.bytes() >= RUN_BYTES);
        if is_full {
            self.close();
        }
        let slot_offset = saved.record.slot_offset.unwrap_or(0);
        let (run, page, next) = self.open.get_or_insert_with(|| {
            let Record { key, value, headers, .. } = saved.record;
            let own_bytes = key.len() + value.len() + headers.encoded().len() + FRAMING_BYTES;
            // A run that follows a full one is likely to fill too, and growing would copy it.
            let capacity = own_bytes + if is_full && own_bytes < RUN_BYTES { RUN_BYTES } else { 0 };
            (slot_offset..slot_offset, PageWriter::new(saved.offset, capacity), 0)
        });
        let before = page.bytes();
        page.push_saved(saved);
        (run.end, *next) = (slot_offset + 1, saved.offset + 1);
        self.bytes += page.bytes() - before;
        page.bytes() - before
    }

    /// Ends the run that is being added to, and gives them all.
    pub fn close(&mut self) -> &VecDeque<Run> {
        self.closed.extend(self.open.take().map(|(run, page, next)| (run, page.finish(next))));
        &self.closed
    }

    /// Drops the closed runs that lie wholly below this slot offset.
    pub fn drop_below(&mut self, offset: u64) {
        while let Some((_, page)) = self.closed.pop_front_if(|(run, _)| run.end <= offset) {
            self.bytes -= page.bytes.len();
        }
    }
}
