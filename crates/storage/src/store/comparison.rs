//! Finding out whether a log that is about to be deleted has committed records that its sealed partition lacks.
//!
//! A disk that goes back unnoticed can lead the others to commit new records in place of saved ones. An object has no
//! terms, so it is records that are compared, the last block first. Unless the log has forked, that takes one chunk.

use std::ops::Range;

use bytes::Bytes;
use tidelog_block::Block;
use tidelog_protocol::{Ending, LogId, LogPosition, Offset, PartitionId, marks};

use super::setting_aside::last_common_index;
use super::{Event, Store};
use crate::region::Chunk;
use crate::run::Run;
use crate::segment::{Footer, LastResort, Part, SegmentFile, contains, intact_blocks};
use crate::{Entry, Fatal, Lane, object};

/// How one step of a comparison ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compared {
    /// It cannot go on without this part of the sealed file or the object. All parts must be of the same one.
    Needs(Part),
    /// The partition has every record that the log knows to be committed.
    Shared,
    /// The two part after this entry of the log. If the next is in a damaged chunk, they part at this offset in it.
    Forked(LogPosition, Offset),
}

/// A comparison between two steps.
pub struct Comparison {
    file: SegmentFile,
    ending: Ending,
    committed: u64,
    /// What is left to compare of the log: its chunks, and the entries after them.
    ours: (Vec<Chunk>, Vec<Entry>),
    /// Those entries only stand for what is left of a damaged chunk. They have no terms, and may be parts of blocks.
    is_damaged: bool,
    has_forked: bool,
    /// The end of the last record that has been found in the partition.
    common_offset: Offset,
    footer: Option<Footer>,
    reader: LastResort,
}

impl std::fmt::Debug for Comparison {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "comparison of {}", self.file.name)
    }
}

impl Store {
    /// `None` if the partition has no log here, or if its `ending` shows that the log has not forked. If that
    /// `is_forced`, what it [sets aside](Self::set_aside) needs no comparing.
    pub fn plan_comparison(
        &self,
        partition: PartitionId,
        ending: Ending,
        is_forced: bool,
    ) -> Option<Box<Comparison>> {
        let state = self.logs.get(&LogId::Partition(partition))?.state();
        let (content, end) = (&state.content, ending.position);
        let kept = if is_forced { last_common_index(content, end) } else { u64::MAX };
        let committed = content.outline.committed.min(kept);
        // Two logs that have an entry of one leader's are the same up to it.
        if committed == 0 || content.term(committed.min(end.index)) == Some(end.term) {
            return None;
        }
        let (file, image) = (SegmentFile::open(&self.shared.disk, partition), content.image());
        let ours = (image.outline.chunks, image.entries);
        let (is_damaged, has_forked, common_offset, footer) = Default::default();
        Some(Box::new(Comparison {
            file,
            ending,
            committed,
            ours,
            is_damaged,
            has_forked,
            common_offset,
            footer,
            reader: self.last_resort(partition),
        }))
    }

    /// Takes a comparison one step on, with the answer to its last need if it had one. [`Event::Compared`] follows.
    pub fn compare(&mut self, mut comparison: Box<Comparison>, answer: Bytes) {
        let work = move || (comparison.step(&answer), comparison);
        self.spawn(Lane::Read, work, |store, (compared, comparison)| {
            store.events.push_back(Event::Compared(comparison, compared?));
            Ok(())
        });
    }
}

impl Comparison {
    /// Whose log it is.
    pub fn partition(&self) -> PartitionId {
        self.file.partition
    }

    fn step(&mut self, answer: &[u8]) -> Result<Compared, Fatal> {
        let (id, digest) = (self.file.partition, self.ending.digest);
        if self.footer.is_none() {
            self.footer = Footer::parse(&id, answer).ok().filter(|it| it.ending.digest == digest);
        }
        // A chunk of a file gives entries, and one of an object only records.
        let mut theirs: Option<(usize, Vec<Entry>)> = None;
        let mut records = Run::default();
        while let Some((entry, offsets)) = self.last_block()? {
            if offsets.end <= self.ending.offset {
                let Some(Footer { chunks, .. }) = &self.footer else {
                    return Ok(Compared::Needs(Part::Footer));
                };
                let number = chunks.partition_point(|chunk| chunk.end_offset < offsets.end);
                if let Some(chunk) = chunks.get(number)
                    && theirs.as_ref().is_none_or(|(at_hand, _)| *at_hand != number)
                {
                    let Chunk { region, .. } = chunk;
                    let decode = || match object::unpack(id, chunk, answer) {
                        Some(run) => run.map(|run| records = run).map(|()| Vec::new()),
                        None => chunk.decode(&id, answer),
                    };
                    let Some(Ok(entries)) = region.holds(answer).then(decode) else {
                        return Ok(Compared::Needs(Part::Bytes { at: region.at, bytes: region.bytes }));
                    };
                    theirs = Some((number, entries));
                }
                let mut blocks = theirs.iter().flat_map(|(_, entries)| entries).map(|it| &it.block);
                let is_in_object = records.has_all_of(&entry.block);
                if self.is_damaged && (is_in_object || blocks.clone().any(|it| contains(it, &entry.block))) {
                    self.common_offset = self.common_offset.max(offsets.end);
                    self.ours.1.clear();
                    continue;
                }
                if is_in_object || blocks.any(|it| *it == entry.block) {
                    self.common_offset = self.common_offset.max(offsets.end);
                    marks::reached("storage: a log was found in its partition's records");
                    return Ok(self.verdict(LogPosition { term: entry.term, index: entry.index }));
                }
            }
            self.has_forked = true;
            self.ours.1.pop();
        }
        Ok(self.verdict(LogPosition::default()))
    }

    fn verdict(&self, shared: LogPosition) -> Compared {
        if !self.has_forked {
            return Compared::Shared;
        }
        marks::reached("storage: a log has forked from its partition's records");
        Compared::Forked(shared, self.common_offset)
    }

    /// Goes back to the last committed entry that has records.
    fn last_block(&mut self) -> Result<Option<(Entry, Range<Offset>)>, Fatal> {
        let (chunks, entries) = &mut self.ours;
        loop {
            if let Some(entry) = entries.last() {
                match Block::parse(&entry.block)
                    .ok()
                    .filter(|it| it.count() > 0 && entry.index <= self.committed)
                {
                    Some(block) => return Ok(Some((entry.clone(), block.offsets()))),
                    None => _ = entries.pop(),
                }
            } else if let Some(chunk) = chunks.pop() {
                let intact = self.reader.entries(&self.file, chunks.last(), &chunk)?;
                self.is_damaged = intact.is_none();
                let stand_in = |block| Entry { index: chunk.last_index, block, ..Entry::default() };
                *entries = match intact {
                    Some(entries) => entries,
                    None => intact_blocks(&self.file, &chunk)?.into_iter().map(stand_in).collect(),
                };
            } else {
                return Ok(None);
            }
        }
    }
}
