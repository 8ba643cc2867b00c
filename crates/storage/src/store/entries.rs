//! Handing out a run of a partition's entries, to be read on another thread.

use tidelog_protocol::{LogId, LogPosition, PartitionId};

use super::Store;
use crate::region::Chunk;
use crate::segment::{Footer, SegmentFile};
use crate::{Entry, Unavailable};

/// Those in memory come about so many bytes at a time, as those on the disk do.
const BATCH_BYTES: usize = 256 << 10;

/// Consecutive entries, a few at a time. Each step blocks. After an error it must not be used again.
pub type Entries = Box<dyn Iterator<Item = Result<Vec<Entry>, Unavailable>> + Send>;

/// Why a store has no such run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoEntries {
    /// It lacks the last entry.
    Absent,
    /// It has the last entry, and another in place of the one before the first.
    Forked,
}

impl Store {
    /// The entries that follow `after`, up to and including `last`, from the partition's log or its sealed file. A log that has
    /// `last` has the same entries as any other that does, whether or not it knows them to be committed. A file may end sooner.
    pub fn entries_between(
        &self,
        partition: PartitionId,
        after: LogPosition,
        last: LogPosition,
    ) -> Result<Entries, NoEntries> {
        if self.has_sealed(partition) {
            let file = SegmentFile::sealed(&self.shared.disk, partition);
            let read = move || match Footer::read(&file) {
                Ok(footer) => from_chunks(file, &footer.chunks, after.index, last.index),
                Err(_) => Box::new(std::iter::once(Err(Unavailable))),
            };
            return Ok(Box::new(std::iter::once_with(read).flatten()));
        }
        let state = self.logs.get(&LogId::Partition(partition)).ok_or(NoEntries::Absent)?.state();
        let content = &state.content;
        if !content.has(last) {
            return Err(NoEntries::Absent);
        } else if !content.has(after) {
            return Err(NoEntries::Forked);
        }
        let on_disk = content.tail.before().clamp(after.index, last.index);
        let file = SegmentFile::open(&self.shared.disk, partition);
        let older = from_chunks(file, &content.outline.chunks, after.index, on_disk);
        let (mut batches, mut bytes) = (Vec::<Vec<Entry>>::new(), BATCH_BYTES);
        for entry in
            (on_disk < last.index).then(|| content.tail.between(on_disk, last.index)).into_iter().flatten()
        {
            match batches.last_mut().filter(|_| bytes < BATCH_BYTES) {
                Some(batch) => batch.push(entry.clone()),
                None => (bytes, _) = (0, batches.push(vec![entry.clone()])),
            }
            bytes += entry.bytes();
        }
        Ok(Box::new(older.chain(batches.into_iter().map(Ok))))
    }
}

/// A failure of the disk passes for damage here. Whoever needs those entries for good meets it again.
fn from_chunks(file: SegmentFile, chunks: &[Chunk], after: u64, last: u64) -> Entries {
    let later = &chunks[chunks.partition_point(|it| it.last_index <= after)..];
    let count = if after < last { later.partition_point(|it| it.last_index < last) + 1 } else { 0 };
    let read = move |chunk: Chunk| {
        let mut entries = chunk.recover_entries(&file).or(Err(Unavailable))?;
        entries.retain(|entry| (after + 1..=last).contains(&entry.index));
        Ok(entries)
    };
    Box::new(Vec::from_iter(later.iter().take(count).copied()).into_iter().map(read))
}
