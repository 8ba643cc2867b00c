//! What is known of long stretches of topics' files, so that a reader of one key or of some times can pass them unread.
//!
//! It is a cache of what the blocks' headers say. It is filled as chunks are written, and after a start by the first such read.
//! A stretch counts only while the file has the very chunks that it was made from, so nothing need be told when a file changes.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use tidelog_block::Summary;
use tidelog_protocol::{HashRange, PartitionId, Sieve, marks};

use crate::Cache;
use crate::region::Chunk;

/// A stretch of 16 MiB takes about 64 bytes here.
const MOST_CHUNKS: u32 = 64;
const BYTES_A_PARTITION: usize = 96;

#[derive(Clone)]
pub struct Stretches(Arc<Mutex<Cache<PartitionId, Vec<Stretch>>>>);

/// Consecutive chunks. A file's stretches are in order, and do not overlap.
#[derive(Clone)]
struct Stretch {
    bytes: Range<u64>,
    chunks: u32,
    /// The sum of their checksums.
    checksum: u64,
    summary: Summary,
}

impl Stretches {
    pub fn new(budget_bytes: usize) -> Self {
        Self(Arc::new(Cache::new(budget_bytes).into()))
    }

    /// `blocks` are those of all the chunk's entries. It notes nothing unless they are a topic's, and packed.
    pub fn note<'a>(&self, partition: PartitionId, chunk: &Chunk, blocks: impl Iterator<Item = &'a [u8]>) {
        let mut blocks = blocks.filter(|block| !block.is_empty());
        let summary = blocks.try_fold(Summary::EMPTY, |all, block| Some(all.and(Summary::of_topics(block)?)));
        let Some(summary) = summary else { return };
        let (bytes, checksum) = (chunk.region.at..chunk.region.end(), chunk.region.checksum);
        self.change(partition, |all| {
            let place = all.partition_point(|it| it.bytes.start < bytes.end);
            match all[..place].last_mut() {
                Some(last) if last.bytes.end > bytes.start => {}
                Some(last) if last.bytes.end == bytes.start && last.chunks < MOST_CHUNKS => {
                    (last.bytes.end, last.summary) = (bytes.end, last.summary.and(summary));
                    (last.chunks, last.checksum) = (last.chunks + 1, last.checksum.wrapping_add(checksum));
                }
                _ => all.insert(place, Stretch { bytes, chunks: 1, checksum, summary }),
            }
        });
    }

    /// The index of the first chunk from `next` on that may have records of `range` which pass the sieve. `chunks` are all
    /// that the file has.
    pub fn first_wanted(
        &self,
        partition: PartitionId,
        (chunks, mut next): (&[Chunk], usize),
        (range, sieve): (HashRange, Sieve),
    ) -> usize {
        self.change(partition, |all| {
            while let Some(at) = chunks.get(next).map(|chunk| chunk.region.at)
                && let place = all.partition_point(|it| it.bytes.end <= at)
                && let Some(stretch) = all.get(place).filter(|it| it.bytes.contains(&at))
            {
                let first = chunks.partition_point(|chunk| chunk.region.at < stretch.bytes.start);
                // The last of them may be too new to be listed.
                let Some(own) = chunks.get(first..first + stretch.chunks as usize) else { break };
                let checksum = own.iter().fold(0u64, |sum, chunk| sum.wrapping_add(chunk.region.checksum));
                if checksum != stretch.checksum || first + own.len() <= next {
                    all.remove(place);
                } else if stretch.summary.sift(range, sieve).is_some() {
                    break;
                } else {
                    marks::reached("storage: a stretch was passed unread");
                    next = first + own.len();
                }
            }
        });
        next
    }

    fn change(&self, partition: PartitionId, change: impl FnOnce(&mut Vec<Stretch>)) {
        let mut cache = self.lock();
        let mut all = cache.get(partition).unwrap_or_default();
        change(&mut all);
        if all.is_empty() {
            return cache.remove(&partition);
        }
        all.shrink_to_fit();
        let weight = BYTES_A_PARTITION + size_of_val(&all[..]);
        cache.insert(partition, all, weight);
    }

    fn lock(&self) -> MutexGuard<'_, Cache<PartitionId, Vec<Stretch>>> {
        self.0.lock().expect("nothing that holds it panics")
    }
}
