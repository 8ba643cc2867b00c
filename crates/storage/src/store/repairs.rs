//! What it takes to keep files whole across nodes: checking them, lending their bytes, and mending them.
//! When to do which, and whom to ask, is for the caller.

use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use tidelog_protocol::{Ending, LogId, PartitionId};

use super::{Event, Store};
use crate::segment::{Part, Progress, Region, Repair, SegmentFile};
use crate::{FileName, Lane, Unreadable};

/// A step of a repair or a scrub covers about this many chunks.
const WINDOW_CHUNKS: usize = 2;

/// The results of the calls in this module.
#[derive(Debug)]
pub enum Upkeep {
    /// The answer to [`Store::lend`].
    Lent {
        /// As given.
        ticket: u64,
        /// The bytes, which have not been checked.
        result: Result<Bytes, Unreadable>,
    },
    /// The answer to [`Store::advance`].
    Advanced(Box<Repair>, Progress),
    /// The answer to [`Store::scrub`]. Any damage is reported as [`Event::Damaged`].
    Scrubbed {
        /// How much was read.
        bytes: u64,
        /// Where to go on from.
        next: ScrubCursor,
    },
}

/// A place in the round of all of a store's partition files. The default is the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScrubCursor {
    partition: PartitionId,
    at: u64,
}

impl Store {
    /// Reads part of a partition's file for another replica.
    pub fn lend(&mut self, ticket: u64, partition: PartitionId, part: Part) {
        let file = self.file_of(partition).filter(|_| part != Part::Footer || self.has_sealed(partition));
        let work = move || part.read(&file.ok_or(Unreadable)?).map(Bytes::from);
        self.spawn(Lane::Read, work, move |store, result| {
            store.events.push_back(Event::Upkeep(Upkeep::Lent { ticket, result }));
            Ok(())
        });
    }

    /// Plans to mend the partition's sealed file if that is here, else to copy it if its `ending` is
    /// given, else to mend its segment if there is one.
    pub fn plan_repair(&mut self, id: PartitionId, ending: Option<Ending>) -> Option<Box<Repair>> {
        let window_bytes = self.window_bytes();
        let damaged_at = self.shared.damage.borrow_mut().take_place(id);
        if !self.has_sealed(id) && ending.is_some() {
            let file =
                SegmentFile { name: FileName::Incoming(id), ..SegmentFile::sealed(&self.shared.disk, id) };
            return Some(Box::new(Repair::new(file, ending, 0, window_bytes)));
        }
        let mut repair = Box::new(Repair::new(self.file_of(id)?, ending, damaged_at, window_bytes));
        if !self.has_sealed(id) {
            repair
                .expect(&self.logs[&LogId::Partition(id)].state().content.outline.chunks, std::iter::empty());
        }
        Some(repair)
    }

    /// Takes a repair one step on, with the answer to its last need if it had one.
    pub fn advance(&mut self, mut repair: Box<Repair>, answer: Option<Bytes>) {
        let partition = repair.partition();
        let is_current = match repair.is_copy() {
            true => !self.has_sealed(partition),
            false => self.file_of(partition).is_some_and(|file| file.name == repair.file.name),
        };
        if !is_current {
            return self.events.push_back(Event::Upkeep(Upkeep::Advanced(repair, Progress::Failed)));
        }
        self.counters.file_bytes += answer.as_ref().map_or(0, |answer| answer.len() as u64);
        let work = move || (repair.step(answer.as_deref()), repair);
        self.spawn(Lane::Write, work, move |store, (result, mut repair)| {
            let progress = store.unless_full(result)?.unwrap_or(Progress::Failed);
            let is_installed = progress == Progress::Finished && repair.is_copy();
            if let Some(footer) = repair.footer.take_if(|_| is_installed) {
                store.on_sealed(Arc::new(footer));
            }
            store.events.push_back(Event::Upkeep(Upkeep::Advanced(repair, progress)));
            Ok(())
        });
    }

    /// Deletes what has been copied of a sealed file so far. Otherwise the next repair goes on from it.
    pub fn discard_copy(&mut self, partition: PartitionId) {
        self.delete(FileName::Incoming(partition));
    }

    /// Checks a little of the next file from `cursor` on. It returns `false`, and does nothing, at the end
    /// of the round.
    pub fn scrub(&mut self, cursor: ScrubCursor) -> bool {
        let later_logs =
            self.logs.range((Bound::Included(LogId::Partition(cursor.partition)), Bound::Unbounded));
        let open = later_logs.map(|(_, log)| log.state().partition()).next().flatten();
        let sealed = self.sealed.range(cursor.partition..).next().copied();
        let Some(file) = open.into_iter().chain(sealed).min().and_then(|next| self.file_of(next)) else {
            return false;
        };
        let partition = file.partition;
        let (from, window_bytes) =
            (if partition == cursor.partition { cursor.at } else { 0 }, self.window_bytes());
        let chunks =
            self.logs.get(&LogId::Partition(partition)).filter(|_| !self.has_sealed(partition)).map(|log| {
                window(
                    log.state().content.outline.chunks.iter().map(|chunk| chunk.region),
                    from,
                    window_bytes,
                )
            });
        // A footer in memory says nothing of the one on disk, which is checked at the start of each round.
        if from == 0 {
            self.shelf.forget(partition);
        }
        let footer = self.shelf.footer_of(&file);
        let work = move || {
            let (footer, (regions, more)) = match chunks {
                Some(chunks) => (None, chunks),
                None => footer()
                    .map(|f| (Some(f.clone()), window(f.regions(), from, window_bytes)))
                    .or(Err(0u64))?,
            };
            Ok((check(&file, &regions)?, footer.filter(|_| more), more))
        };
        self.spawn(Lane::Read, work, move |store, result| {
            let mut next = ScrubCursor { partition: PartitionId(partition.0 + 1), at: 0 };
            let (end, footer, more) = result.map_err(|at| store.on_damage(partition, at)).unwrap_or_default();
            footer.into_iter().for_each(|footer| store.shelf.keep_footer(footer));
            if more {
                next = ScrubCursor { partition, at: end };
            }
            store.events.push_back(Event::Upkeep(Upkeep::Scrubbed { bytes: end.saturating_sub(from), next }));
            Ok(())
        });
        true
    }

    fn file_of(&self, partition: PartitionId) -> Option<SegmentFile> {
        if self.has_sealed(partition) {
            return Some(SegmentFile::sealed(&self.shared.disk, partition));
        }
        self.has_log(LogId::Partition(partition)).then(|| SegmentFile::open(&self.shared.disk, partition))
    }

    fn window_bytes(&self) -> usize {
        WINDOW_CHUNKS * self.shared.options.chunk_bytes * 5 / 4
    }
}

/// The regions that start in the `bytes` after `from`, and whether any follow them.
fn window(regions: impl Iterator<Item = Region>, from: u64, bytes: usize) -> (Vec<Region>, bool) {
    let mut rest = regions.skip_while(|region| region.at < from).peekable();
    let limit = rest.peek().map_or(0, |first| first.at + bytes as u64);
    (std::iter::from_fn(|| rest.next_if(|region| region.at < limit)).collect(), rest.peek().is_some())
}

/// Where the regions end, or else where the first bad one starts.
fn check(file: &SegmentFile, regions: &[Region]) -> Result<u64, u64> {
    for region in regions {
        if !file.read(region.at, region.bytes as usize).is_ok_and(|bytes| region.holds(&bytes)) {
            return Err(region.at);
        }
        // The next round should see the disk, not the page cache.
        file.disk.evict(file.name, region.at..region.end());
    }
    Ok(regions.last().map_or(0, Region::end))
}
