//! What a log holds. The same few changes build it while the node runs and rebuild it at a restart.

mod snapshot;
mod tail;

use serde::{Deserialize, Serialize};
use tidelog_protocol::LogPosition;

pub use self::snapshot::StoredSnapshot;
use self::tail::Tail;
use crate::region::Chunk;
use crate::{Entry, HardState, Options};

/// About what a chunk takes up, in memory or checkpointed.
const CHUNK_BYTES: usize = size_of::<Chunk>();

/// All of a log but its entries.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outline {
    pub hard_state: HardState,
    pub demoted: bool,
    pub lost: Lost,
    pub committed: u64,
    /// The entry before the first one kept.
    pub trimmed: LogPosition,
    /// The first entry of each term.
    pub terms: Vec<LogPosition>,
    /// What has been written to the segment. Only partitions have any.
    pub chunks: Vec<Chunk>,
    pub snapshot: Option<StoredSnapshot>,
}

/// How far a log is known to have gone before damage cut it short. It may have gone further.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lost {
    /// The last entry that it had.
    pub last: LogPosition,
    /// The last index that it knew to be committed.
    pub committed: u64,
}

impl Lost {
    pub(crate) fn note(&mut self, last: LogPosition, committed: u64) {
        (self.last, self.committed) = (self.last.max(last), self.committed.max(committed));
    }
}

/// A log as it is checkpointed: its outline, and the entries that are in no chunk.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Image {
    pub outline: Outline,
    pub entries: Vec<Entry>,
}

/// A log in memory. The tail has every entry that is in no chunk, and perhaps some that are.
pub struct Content {
    pub outline: Outline,
    pub tail: Tail,
}

impl Outline {
    /// The last entry that needs no place in memory or in the write-ahead log.
    pub fn settled(&self) -> u64 {
        self.chunks.last().map_or(self.trimmed.index, |chunk| chunk.last_index)
    }

    /// The term of an entry that the log has.
    pub fn term(&self, index: u64) -> Option<u64> {
        self.terms[..self.terms.partition_point(|first| first.index <= index)].last().map(|first| first.term)
    }

    pub fn bytes(&self) -> usize {
        256 + self.chunks.len() * CHUNK_BYTES + self.snapshot.as_ref().map_or(0, StoredSnapshot::inline_bytes)
    }
}

impl Image {
    pub fn bytes(&self) -> usize {
        self.outline.bytes() + self.entries.iter().map(Entry::bytes).sum::<usize>()
    }
}

impl From<Image> for Content {
    fn from(Image { outline, entries }: Image) -> Self {
        let mut tail =
            Tail::new(outline.settled(), outline.chunks.last().map_or(0, |chunk| chunk.end_offset));
        entries.into_iter().for_each(|entry| tail.push(entry));
        Self { outline, tail }
    }
}

impl Content {
    pub fn image(&self) -> Image {
        let entries = self.tail.between(self.outline.settled(), self.tail.last_index()).cloned().collect();
        Image { outline: self.outline.clone(), entries }
    }

    pub fn term(&self, index: u64) -> Option<u64> {
        let trimmed = self.outline.trimmed;
        if index <= trimmed.index || index > self.tail.last_index() {
            return (index == trimmed.index).then_some(trimmed.term);
        }
        self.outline.term(index)
    }

    /// Its last entry, if that is of the latest term that it knows.
    pub fn last_of_its_term(&self) -> Option<LogPosition> {
        let (term, index) = (self.outline.hard_state.term, self.tail.last_index());
        Some(LogPosition { term, index }).filter(|last| self.has(*last))
    }

    pub fn has(&self, position: LogPosition) -> bool {
        self.term(position.index) == Some(position.term)
    }

    /// The term of the entry that one with this index would follow, unless there can be no such entry.
    pub fn term_before(&self, index: u64) -> Option<u64> {
        (index > self.outline.committed).then(|| self.term(index - 1))?
    }

    /// Adds an entry for which there is a [`term_before`](Self::term_before).
    pub fn append(&mut self, entry: Entry) {
        let terms = &mut self.outline.terms;
        if entry.index <= self.tail.last_index() {
            self.tail.drop_after(entry.index - 1);
            terms.retain(|first| first.index < entry.index);
        }
        if terms.last().is_none_or(|first| first.term != entry.term) {
            terms.push(LogPosition { term: entry.term, index: entry.index });
        }
        self.tail.push(entry);
    }

    pub fn commit_to(&mut self, index: u64) {
        self.outline.committed = self.outline.committed.max(index.min(self.tail.last_index()));
    }

    /// Takes chunks that follow on from the others, of entries that the log has, and forgets those entries.
    pub fn settle(&mut self, chunks: Vec<Chunk>) {
        self.outline.chunks.extend(chunks);
        self.commit_to(self.outline.settled());
        let entries = self.tail.between(self.outline.settled(), self.tail.last_index()).cloned().collect();
        *self = Image { outline: std::mem::take(&mut self.outline), entries }.into();
    }

    /// Drops the entries after `index`, committed or not, because they have been lost.
    pub fn cut_short(&mut self, index: u64) {
        self.note_loss();
        self.tail.drop_after(index);
        self.outline.terms.retain(|first| first.index <= index);
        self.outline.committed = self.outline.committed.min(index);
        self.outline.snapshot.take_if(|snapshot| snapshot.position.index > index);
    }

    /// Takes a snapshot of an entry that the log [`has`](Self::has), and returns the one it replaces. The log is
    /// trimmed if there are `options` for that.
    pub fn adopt(&mut self, snapshot: StoredSnapshot, options: Option<&Options>) -> Option<StoredSnapshot> {
        self.commit_to(snapshot.position.index);
        let index = options.map_or(0, |options| self.last_to_drop(&snapshot, options));
        if let Some(term) = self.term(index).filter(|_| index > self.outline.settled()) {
            self.outline.trimmed = LogPosition { term, index };
            self.outline.terms.retain(|first| first.term >= term);
            self.tail.drop_through(index);
        }
        self.outline.snapshot.replace(snapshot)
    }

    /// Every checkpoint writes the kept entries again, while acks wait. And a follower that lacks more than the snapshot
    /// weighs is better off with that.
    fn last_to_drop(&self, snapshot: &StoredSnapshot, options: &Options) -> u64 {
        let (last, most_bytes) = (snapshot.position.index, snapshot.bytes().max(options.chunk_bytes));
        let first = last.saturating_sub(options.kept_entries).max(self.tail.before());
        (first..last).find(|after| self.tail.memory_bytes(*after, last) <= most_bytes).unwrap_or(last)
    }

    /// Call this before dropping entries that damage has made useless.
    pub fn note_loss(&mut self) {
        let index = self.tail.last_index();
        let last = LogPosition { term: self.term(index).unwrap_or(0), index };
        self.outline.lost.note(last, self.outline.committed);
    }

    /// Drops every entry, and starts again from `snapshot` or from nothing.
    pub fn reset(&mut self, snapshot: Option<StoredSnapshot>) {
        let trimmed = snapshot.as_ref().map(|snapshot| snapshot.position).unwrap_or_default();
        let Outline { hard_state, demoted, lost, .. } = self.outline;
        let committed = trimmed.index;
        let outline =
            Outline { hard_state, demoted, lost, committed, trimmed, snapshot, ..Outline::default() };
        *self = Image { outline, entries: Vec::new() }.into();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Snapshot;

    /// How many of 2,000 entries are left after a snapshot of the last.
    fn kept(entry_bytes: usize, snapshot_bytes: usize) -> usize {
        let mut content = Content::from(Image::default());
        let entry = Entry { term: 1, command: vec![0; entry_bytes].into(), ..Entry::default() };
        (1..=2000).for_each(|index| content.append(Entry { index, ..entry.clone() }));
        let (position, state) = (LogPosition { term: 1, index: 2000 }, vec![0; snapshot_bytes].into());
        content.adopt(StoredSnapshot::inline(Snapshot { position, state }), Some(&Options::default()));
        content.image().entries.len()
    }

    #[test]
    fn a_trimmed_log_keeps_no_more_than_a_chunk_or_its_snapshot_weighs() {
        assert_eq!(
            [kept(10, 10), kept(50_000, 10), kept(50_000, 1 << 20), kept(1 << 20, 10)],
            [1024, 5, 20, 0]
        );
    }
}
