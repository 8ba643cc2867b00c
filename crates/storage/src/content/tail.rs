//! The newest entries of a log, in memory.

use std::collections::VecDeque;

use bytes::Bytes;
use tidelog_block::Outline;
use tidelog_protocol::{LogPosition, Offset};

use crate::Entry;
use crate::location::Location;
use crate::wal::Pin;

/// About what an entry costs beyond its bytes: its slot here and the allocator's overheads.
const ENTRY_OVERHEAD_BYTES: usize = size_of::<Held>() + 48;

/// Consecutive entries, with running totals that let sizes and offsets be found by bisection.
pub struct Tail {
    /// The index of the entry before the first one held.
    before: u64,
    totals_before: Totals,
    held: VecDeque<Held>,
}

struct Held {
    entry: Entry,
    totals: Totals,
    /// Where it is in a shared file, once it is durable there.
    location: Option<Location>,
    /// Where it was appended to the write-ahead log, or the start of that if it is not known.
    appended: Pin,
}

/// Counted up to and including one entry.
#[derive(Clone, Copy)]
struct Totals {
    bytes: u64,
    end_offset: Offset,
}

impl Tail {
    /// An empty tail after the entry `before`, whose records end at `end_offset`.
    pub fn new(before: u64, end_offset: Offset) -> Self {
        Self { before, totals_before: Totals { bytes: 0, end_offset }, held: VecDeque::new() }
    }

    pub fn before(&self) -> u64 {
        self.before
    }

    pub fn last_index(&self) -> u64 {
        self.before + self.held.len() as u64
    }

    pub fn push(&mut self, entry: Entry) {
        let Totals { bytes, end_offset } = self.totals(self.last_index());
        let end_offset =
            Outline::of(&entry.block).map_or(end_offset, |block| block.offsets.end.max(end_offset));
        self.held.push_back(Held {
            totals: Totals { bytes: bytes + entry.bytes() as u64, end_offset },
            entry,
            location: None,
            appended: Pin::default(),
        });
    }

    /// Notes where an entry is, unless it has been replaced.
    pub fn locate(&mut self, position: LogPosition, location: Location) {
        let held = position.index.checked_sub(self.before + 1).and_then(|at| self.held.get_mut(at as usize));
        if let Some(held) = held.filter(|held| held.entry.term == position.term) {
            held.location = Some(location);
        }
    }

    /// Notes where the entries from `index` on were appended.
    pub fn on_appended(&mut self, index: u64, pin: Pin) {
        self.held.range_mut((index - self.before - 1) as usize..).for_each(|held| held.appended = pin);
    }

    /// Where the entry after `index` was appended, if there is one.
    pub fn appended_after(&self, index: u64) -> Option<Pin> {
        self.held.get((index - self.before) as usize).map(|held| held.appended)
    }

    pub fn get(&self, index: u64) -> Option<&Entry> {
        self.held.get(index.checked_sub(self.before + 1)? as usize).map(|held| &held.entry)
    }

    pub fn location(&self, index: u64) -> Option<Location> {
        self.held[(index - self.before - 1) as usize].location
    }

    pub fn drop_after(&mut self, index: u64) {
        self.held.truncate((index - self.before) as usize);
    }

    pub fn drop_through(&mut self, index: u64) {
        let index = index.max(self.before);
        self.totals_before = self.totals(index);
        self.held.drain(..(index - self.before) as usize);
        self.before = index;
        if self.held.capacity() > 4096 + 4 * self.held.len() {
            self.held.shrink_to(2 * self.held.len());
        }
    }

    /// The entries after `after`, up to and including `through`.
    pub fn between(&self, after: u64, through: u64) -> impl Iterator<Item = &Entry> {
        self.held
            .range((after - self.before) as usize..(through - self.before) as usize)
            .map(|held| &held.entry)
    }

    /// What those entries take up.
    pub fn memory_bytes(&self, after: u64, through: u64) -> usize {
        let bytes = self.totals(through).bytes - self.totals(after).bytes;
        bytes as usize + (through - after) as usize * ENTRY_OVERHEAD_BYTES
    }

    /// The blocks up to the entry `committed` that have offsets from `from` on, unless they start before the tail does.
    pub fn blocks(&self, from: Offset, committed: u64) -> Option<impl Iterator<Item = &Bytes>> {
        let skipped = self.held.partition_point(|held| held.totals.end_offset <= from) as u64;
        (from >= self.totals_before.end_offset).then(|| {
            let entries = self.between((self.before + skipped).min(committed), committed);
            entries.map(|entry| &entry.block).filter(|block| Outline::of(block).is_ok())
        })
    }

    fn totals(&self, index: u64) -> Totals {
        match (index - self.before) as usize {
            0 => self.totals_before,
            count => self.held[count - 1].totals,
        }
    }
}
