//! Finding a chunk whose stub is lost with all its copies.
//!
//! Its entries are still in the shared files, under the partition's name. Nothing says in which, so they are read in
//! turn, and that is a last resort. The chunk's checksum judges what is found. Without that, the records beside the gap do.

use std::collections::VecDeque;

use tidelog_block::Block;
use tidelog_protocol::{Offset, PartitionId, Record, SavedRecord, marks};

use super::stub::Rebuilt;
use super::{Effort, SegmentFile, Stub};
use crate::error::if_intact;
use crate::region::Chunk;
use crate::wal::Directory;
use crate::{Entry, Fatal, FileName};

/// Reads from the file that it is given.
pub trait Read<E>: Fn(FileName, u64, usize) -> Result<Vec<u8>, E> + Copy {}

impl<E, T: Fn(FileName, u64, usize) -> Result<Vec<u8>, E> + Copy> Read<E> for T {}

/// However many chunks it is asked for, it goes through each file once.
pub struct Finder {
    partition: PartitionId,
    unread: VecDeque<FileName>,
    directory: Directory,
}

/// What lies on both sides of some records that are missing.
#[derive(Clone, Copy)]
pub struct Gap<'a> {
    /// A block, or the end of one.
    pub before: Option<&'a [u8]>,
    /// A block, or the start of one.
    pub after: Option<&'a [u8]>,
    /// How many bytes of records, as they are stored, may be taken though nothing shows them to be committed.
    pub unproven_bytes: u64,
}

impl Finder {
    /// `files` are in the order in which they were written.
    pub fn new(partition: PartitionId, files: impl IntoIterator<Item = FileName>) -> Self {
        Self { partition, unread: files.into_iter().collect(), directory: Directory::default() }
    }

    /// For the folder's shared files, from the one with the number `first` on.
    pub fn beside(file: &SegmentFile, first: u64) -> Result<Self, Fatal> {
        let is_wanted = |it: &FileName| matches!(it, FileName::Shared(number) if *number >= first);
        Ok(Self::new(file.partition, file.disk.list()?.into_iter().filter(is_wanted)))
    }

    /// Goes through the next file, if there is one, and says how large it is.
    pub fn read_on<E>(&mut self, read: impl Read<E>) -> Result<Option<u64>, E> {
        self.unread.pop_front().map(|name| self.directory.add(self.partition, name, read)).transpose()
    }

    /// Whether the log had committed all of `chunk` by the end of the files so far.
    pub fn has_passed(&self, chunk: &Chunk) -> bool {
        self.directory.committed >= chunk.last_index
    }

    /// The chunk, if the files so far have it.
    pub fn rebuild<E>(
        &self,
        previous: Option<&Chunk>,
        chunk: &Chunk,
        read: impl Read<E>,
    ) -> Result<Option<Rebuilt>, E> {
        let indexes = previous.map_or(0, |it| it.last_index) + 1..=chunk.last_index;
        let listed = indexes.map(|index| self.directory.entries.get(&index)).collect::<Option<Vec<_>>>();
        let Some(listed) = listed else { return Ok(None) };
        let entries = listed.into_iter().map(|it| it.read(read)).collect::<Result<Option<_>, _>>()?;
        let rebuilt =
            entries.and_then(|it| Stub::new(chunk, previous, Vec::new()).assemble(&self.partition, it));
        Ok(rebuilt.inspect(|_| marks::reached("storage: a chunk was found without its stub")))
    }

    /// The chunk, if any of the files have it.
    pub fn find<E>(
        &mut self,
        previous: Option<&Chunk>,
        chunk: &Chunk,
        read: impl Read<E>,
    ) -> Result<Option<Rebuilt>, E> {
        loop {
            let rebuilt = self.rebuild(previous, chunk, read)?;
            if rebuilt.is_some() || self.read_on(read)?.is_none() {
                return Ok(rebuilt);
            }
        }
    }

    /// Entries of a gap that no checksum covers, in order. An entry names the term of the one before it, so those that lead
    /// up to the gap's end are certain. Otherwise they are those that followed its start, as far as they are committed.
    pub fn fill<E>(&mut self, gap: Gap<'_>, read: impl Read<E>) -> Result<Vec<Entry>, E> {
        while self.read_on(read)?.is_some() {}
        let [before, after] = [gap.before, gap.after].map(|it| Block::parse(it?).ok());
        let missing =
            before.map_or(0, |it| it.end_offset())..after.map_or(Offset::MAX, |it| it.first_offset());
        let entries = &self.directory.entries;
        let listed = |index: u64| {
            let is_missing =
                |it: &std::ops::Range<Offset>| missing.start <= it.start && it.end <= missing.end;
            entries.get(&index).filter(|it| it.offsets.as_ref().is_none_or(is_missing))
        };
        let mut found = VecDeque::new();
        if let Some(mut index) = self.index_of(gap.after, read)? {
            while let Some(earlier) = index.checked_sub(1).and_then(listed)
                && entries[&index].follows(earlier)
                && let Some(entry) = earlier.read(read)?
            {
                found.push_front(entry);
                index -= 1;
            }
        }
        if found.is_empty()
            && let Some(start) = self.index_of(gap.before, read)?
        {
            let follows = |index: &u64| listed(*index).is_some_and(|it| it.follows(&entries[&(index - 1)]));
            let run = (start + 1..).take_while(follows);
            let committed = run.clone().map(|index| self.directory.committed_up_to(index)).max();
            let mut bytes = 0;
            for index in run {
                let Some(entry) = entries[&index].read(read)? else { break };
                bytes +=
                    Block::parse(&entry.block).map_or(0, |it| it.bytes().len().min(it.record_bytes()) as u64);
                if Some(index) > committed && bytes > gap.unproven_bytes {
                    break;
                }
                found.push_back(entry);
            }
        }
        Ok(found.into())
    }

    /// The index of the entry that has the records of `part`.
    fn index_of<E>(&self, part: Option<&[u8]>, read: impl Read<E>) -> Result<Option<u64>, E> {
        let Some((part, block)) = part.and_then(|it| Some((it, Block::parse(it).ok()?))) else {
            return Ok(None);
        };
        for (index, listed) in &self.directory.entries {
            if listed.offsets.as_ref().is_some_and(|it| it.contains(&block.first_offset()))
                && listed.read(read)?.is_some_and(|entry| contains(&entry.block, part))
            {
                return Ok(Some(*index));
            }
        }
        Ok(None)
    }
}

/// Whether a chunk may have been a stub that is lost: nothing at its place says what it is.
pub fn is_unrecognizable(file: &SegmentFile, chunk: &Chunk) -> Result<bool, Fatal> {
    Ok(!chunk.is_written(file)? && Stub::read(file, chunk.region, Effort::Recover)?.is_none())
}

/// Reads a file's chunks with all that its folder can do, however long that takes.
#[derive(Default)]
pub struct LastResort {
    /// The oldest shared file that its stubs may refer to.
    first_shared: Option<u64>,
    finder: Option<Finder>,
}

impl LastResort {
    pub fn new(first_shared: Option<u64>) -> Self {
        Self { first_shared, finder: None }
    }

    /// Does all the searching that a replay of `chunks` needs. It then reads only the entries that it has found.
    pub fn search_ahead(mut self, file: &SegmentFile, chunks: &[Chunk]) -> Result<Self, Fatal> {
        for (number, chunk) in chunks.iter().enumerate() {
            if self.entries(file, chunks[..number].last(), chunk)?.is_none() {
                break;
            }
        }
        self.finder.get_or_insert_with(|| Finder::new(file.partition, [])).unread.clear();
        Ok(self)
    }

    pub fn entries(
        &mut self,
        file: &SegmentFile,
        previous: Option<&Chunk>,
        chunk: &Chunk,
    ) -> Result<Option<Vec<Entry>>, Fatal> {
        let entries = if_intact(chunk.recover_entries(file))?;
        let Some(first) = self.first_shared.filter(|_| entries.is_none()) else { return Ok(entries) };
        let finder = match &mut self.finder {
            Some(finder) => finder,
            none => none.insert(Finder::beside(file, first)?),
        };
        let rebuilt = finder.find(previous, chunk, |name, at, bytes| file.disk.read(name, at, bytes))?;
        Ok(rebuilt.map(|it| it.entries))
    }
}

/// Whether a block has all the records of `part`, at the same offsets and time.
pub fn contains(block: &[u8], part: &[u8]) -> bool {
    let (Ok(block), Ok(part)) = (Block::parse(block), Block::parse(part)) else { return false };
    if !block.offsets().contains(&part.first_offset()) {
        return false;
    }
    let (Ok(whole), Ok(some)) = (block.records(), part.records()) else { return false };
    some.iter().all(|ours| {
        let Ok(found) = whole.binary_search_by_key(&ours.offset, |it| it.offset) else { return false };
        // What stands for a damaged block has no slot offsets.
        let slot_offset = ours.record.slot_offset.or(whole[found].record.slot_offset);
        whole[found] == SavedRecord { record: Record { slot_offset, ..ours.record }, ..*ours }
    })
}
