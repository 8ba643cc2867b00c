//! Where a partition's chunks end. It looks at nothing but the entries, so all replicas agree.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_block::{Outline, is_packed};
use tidelog_protocol::{FlatBlock, Timestamp};
use twox_hash::XxHash3_64;

use crate::segment::MOST_ENTRIES_A_STUB;
use crate::{Entry, Options};

/// A chunk that has taken this long to fill, by its records' own times, ends early. Otherwise a node with
/// thousands of slow partitions would hold half a chunk of each in memory.
const MAX_AGE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Cutter {
    /// The last entry of each chunk that is complete and not yet written.
    pub ends: VecDeque<u64>,
    filling: Filling,
}

#[derive(Default)]
struct Filling {
    entries: usize,
    bytes: usize,
    beginning: Option<Beginning>,
}

#[derive(Clone, Copy)]
struct Beginning {
    at: Timestamp,
    /// How much of the usual size and age this chunk gets. Partitions that opened together and are equally
    /// busy would otherwise write all their chunks at the same moments, and hold up the write-ahead log.
    percent: u32,
}

impl Beginning {
    fn of(block: &[u8], at: Timestamp) -> Self {
        let chance = match FlatBlock::parse(block) {
            Ok(flat) => flat.iter().next().map_or(0, |(_, record, _)| record.hash.0),
            Err(_) => XxHash3_64::oneshot(&block[..block.len().min(64)]),
        };
        Self { at, percent: 100 - (chance % 32) as u32 }
    }
}

impl Cutter {
    /// Takes the next entry.
    pub fn add(&mut self, entry: &Entry, options: &Options) {
        let Filling { entries, bytes, beginning } = &mut self.filling;
        *entries += 1;
        *bytes += entry.bytes();
        let age = Outline::of(&entry.block).map(|block| {
            block.saved_at - beginning.get_or_insert_with(|| Beginning::of(&entry.block, block.saved_at)).at
        });
        let percent = beginning.map_or(100, |beginning| beginning.percent);
        // No smaller one ends early, or a trickle of records would make a chunk of each.
        let is_worthwhile = *bytes >= options.least_stubbed_bytes();
        let is_old = age.is_ok_and(|age| age >= MAX_AGE * percent / 100) && is_worthwhile;
        let is_full =
            *bytes >= options.chunk_bytes * percent as usize / 100 || *entries >= options.chunk_entries;
        let ends_early = match is_packed(&entry.block) {
            true => {
                (MOST_ENTRIES_A_STUB * percent as usize / 100..=MOST_ENTRIES_A_STUB).contains(entries)
                    && is_worthwhile
            }
            // An earlier build wrote such an entry's chunk before it was committed.
            false => entry.bytes() >= options.large_entry_bytes,
        };
        if is_old || is_full || ends_early {
            self.ends.push_back(entry.index);
            self.filling = Filling::default();
        }
    }

    /// The last entry that it has taken, given the last one that is written.
    pub fn last_added(&self, written: u64) -> u64 {
        self.ends.back().copied().unwrap_or(written) + self.filling.entries as u64
    }
}
