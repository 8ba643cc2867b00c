//! Keeping the records that a partition's chosen ending leaves out. They may have been saved, so they are never deleted.

use std::collections::BTreeMap;

use tidelog_protocol::{Ending, LogId, LogPosition, PartitionId, marks};

use super::merging::Merging;
use super::{Event, Store};
use crate::content::{Content, Outline};
use crate::error::if_intact;
use crate::lines::append_lines;
use crate::segment::{Chunk, Footer, SegmentFile, digest_without_footer, intact_blocks};
use crate::{Disk, Entry, Fatal, FileName, Lane, WriteError, dump};

const READ_BYTES: usize = 1 << 20;

/// What this node has of a partition, beyond what is kept.
enum Remainder {
    Log {
        chunks: Vec<Chunk>,
        tail: Vec<Entry>,
        after_index: u64,
    },
    /// All of it, unless it has this ending.
    SealedFile(Ending),
}

impl Store {
    /// Copies to the partition's `set-aside` file the records that are here, and not known to come before `kept`. Returns
    /// whether there may be any. If so, the log or file must stay as it is until [`Event::SetAside`].
    pub fn set_aside(&mut self, partition: PartitionId, kept: Ending) -> bool {
        let Some(work) = self.plan_setting_aside(partition, kept) else { return false };
        self.spawn(Lane::Write, work, move |store, result| {
            store.watch.list_soon();
            match store.unless_full(result)? {
                Some(_) => store.events.push_back(Event::SetAside(partition)),
                None => store.without_room.push((partition, kept)),
            }
            Ok(())
        });
        true
    }

    /// The same work, for a caller that runs no jobs. It blocks, and says how many records it has set aside.
    pub fn plan_setting_aside(
        &self,
        partition: PartitionId,
        kept: Ending,
    ) -> Option<impl FnOnce() -> Result<u64, WriteError> + use<>> {
        let file = self.file_of(partition)?;
        let remainder = match self.has_sealed(partition) {
            true => Remainder::SealedFile(kept),
            false => {
                let content = &self.logs[&LogId::Partition(partition)].state().content;
                Remainder::of_log(content, last_shared_index(content, kept.position))?
            }
        };
        Some(move || remainder.write(&file))
    }

    /// The same, for a log that has been found to part from the partition's sealed file after that index.
    pub(super) fn plan_setting_aside_after(
        &self,
        partition: PartitionId,
        index: u64,
    ) -> Option<impl FnOnce() -> Result<(), WriteError> + use<>> {
        marks::reached("storage: a log has forked from its sealed file");
        tracing::error!(%partition, index, "its log has forked from the sealed file: another node's disk went back in time");
        let remainder =
            Remainder::of_log(&self.logs.get(&LogId::Partition(partition))?.state().content, index)?;
        let file = self.file_of(partition)?;
        Some(move || remainder.write(&file).map(drop))
    }

    /// The `set-aside` files that were lately in the folder, and how many records each has.
    pub fn set_aside_files(&self) -> impl Iterator<Item = (FileName, u64)> {
        let files = self.watch.set_aside.iter().map(|(id, (_, records))| (FileName::SetAside(*id), *records));
        files.filter(|(_, records)| *records > 0)
    }

    /// Whether something that was to be set aside waits for room.
    pub fn lacks_room_to_set_aside(&self) -> bool {
        !self.without_room.is_empty()
    }

    pub(super) fn retry_setting_aside(&mut self) {
        for (partition, kept) in std::mem::take(&mut self.without_room) {
            if !self.set_aside(partition, kept) {
                self.events.push_back(Event::SetAside(partition));
            }
        }
    }
}

/// How much of a log is known to be in the one that ends at `end`.
pub(super) fn last_shared_index(content: &Content, end: LogPosition) -> u64 {
    let Outline { terms, committed, .. } = &content.outline;
    let later_terms = terms.iter().find(|first| first.term > end.term);
    let last = later_terms.map_or(content.tail.last_index(), |first| first.index - 1).min(end.index);
    // Two logs that have an entry of one leader's are the same up to it.
    if content.term(last) == Some(end.term) {
        return last;
    }
    // An old folder can make a majority for a deposed leader's tail, which then lacks what was committed in its place.
    if *committed <= last && *committed < end.index { *committed } else { 0 }
}

/// The size of each `set-aside` file, and how many records it has.
pub(super) type Counts = BTreeMap<PartitionId, (u64, u64)>;

/// Counts the lines of those among `files` that are not as they were `earlier`.
pub(super) fn count_records(disk: &dyn Disk, files: &[FileName], earlier: &Counts) -> Result<Counts, Fatal> {
    let mut counts = Counts::new();
    for file in files {
        let FileName::SetAside(partition) = file else { continue };
        let bytes = disk.size(*file)?;
        let mut records = 0;
        match earlier.get(partition).filter(|(size, _)| *size == bytes) {
            Some((_, known)) => records = *known,
            None => {
                for at in (0..bytes).step_by(READ_BYTES) {
                    records +=
                        disk.read(*file, at, READ_BYTES)?.iter().filter(|it| **it == b'\n').count() as u64;
                }
            }
        }
        counts.insert(*partition, (bytes, records));
    }
    Ok(counts)
}

impl Remainder {
    fn of_log(content: &Content, after_index: u64) -> Option<Self> {
        let image = content.image();
        let mut chunks = image.outline.chunks;
        chunks.retain(|chunk| chunk.last_index > after_index);
        let has_records = |entry: &Entry| entry.index > after_index && !entry.block.is_empty();
        let may_have_records = !chunks.is_empty() || image.entries.iter().any(has_records);
        may_have_records.then_some(Self::Log { chunks, tail: image.entries, after_index })
    }

    fn write(self, file: &SegmentFile) -> Result<u64, WriteError> {
        let (disk, name) = (&file.disk, FileName::SetAside(file.partition));
        // Each start asks again, for as long as the log or the sealed file is here.
        let mut merging = Merging::begin(disk.clone(), file.partition)?;
        let (mut records, mut is_damaged) = (0, false);
        let mut add = |lines: &[u8]| merging.add(lines);
        // The file is about to be deleted, so damage must take with it no more than it has touched.
        let (chunks, tail, after_index) = match self {
            Self::Log { chunks, tail, after_index } => (chunks, tail, after_index),
            Self::SealedFile(kept) => match if_intact(Footer::read(file))? {
                Some(footer) if footer.ending == kept => return Ok(0),
                Some(footer) => (footer.chunks, Vec::new(), 0),
                None if digest_without_footer(file)? == Some(kept.digest) => return Ok(0),
                None => {
                    let read = |beside, at, bytes| match beside {
                        Some(FileName::Orphan(..)) => Ok(Vec::new()),
                        _ => Ok(disk.read(beside.unwrap_or(file.name), at, bytes)?),
                    };
                    records = dump(file.partition, disk.size(file.name)?, read, &mut add)?.records;
                    is_damaged = true;
                    Default::default()
                }
            },
        };
        let later = |entries: Vec<Entry>| {
            Vec::from_iter(entries.into_iter().filter(|it| it.index > after_index).map(|it| it.block))
        };
        let blocks_of = |chunk: &Chunk| match if_intact(chunk.recover_entries(file))? {
            Some(entries) => Ok(later(entries)),
            None => {
                is_damaged = true;
                intact_blocks(file, chunk)
            }
        };
        for blocks in chunks.iter().map(blocks_of).chain([Ok(later(tail))]) {
            let mut lines = Vec::new();
            records += blocks?.iter().map(|it| append_lines(file.partition, it, &mut lines)).sum::<u64>();
            add(&lines)?;
        }
        if is_damaged {
            tracing::warn!(file = %file.name, "it is damaged, so only the records that are intact can be set aside");
        }
        merging.finish()?;
        if records > 0 {
            marks::reached("storage: records set aside");
            tracing::warn!(
                file = %name, records,
                "records that may have been saved are left out of the log, and are kept in this file of the data \
                 folder. `tidelog produce --json` reads it, but that can double and reorder them"
            );
        }
        Ok(records)
    }
}
