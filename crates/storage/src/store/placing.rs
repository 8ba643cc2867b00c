//! Writing large entries once: straight to their segment, before they are committed.
//!
//! A large entry ends its chunk, so where it will lie is known as soon as it is appended. A job *places* the
//! chunks up to it there and syncs them. Meanwhile its write to the write-ahead log is held back, and then
//! goes out with the entry *out of line*, beside a reference to the chunk. When the entries are committed the
//! chunk is *settled*, and is from then on like any other.
//!
//! - Placing is only ever a short cut. An entry that is not placed stays in its write, whole.
//! - Bytes that the write-ahead log may refer to are not written over until a checkpoint of the log, which
//!   has every unsettled entry whole, is durable.

use tidelog_protocol::{LogPosition, PartitionId, marks};

use super::Store;
use crate::Lane;
use crate::log::{Cutter, Shared, State};
use crate::region::Chunk;
use crate::segment::{self, Appended, Appending};
use crate::wal::{Hold, Op};

impl Store {
    /// Starts placing the chunks up to the log's last large entry. Says whether there were any.
    pub(super) fn start_placing(
        &mut self,
        partition: PartitionId,
        state: &mut State,
        holds: Vec<Hold>,
    ) -> bool {
        let (tail, previous) = (&state.content.tail, state.last_chunk());
        let mut after = previous.map_or(0, |chunk| chunk.last_index);
        if !state.may_place(&self.shared) || state.last_large <= after {
            return false;
        }
        let mut cutter = Cutter::default();
        tail.between(after, state.last_large).for_each(|entry| cutter.add(entry, &self.shared.options));
        let (mut appending, mut ends) = (self.appending_to(partition, state), Vec::new());
        for end in cutter.ends {
            appending.chunks.push(tail.between(after, end).cloned().collect());
            ends.extend(state.content.term(end).map(|term| LogPosition { term, index: end }));
            after = end;
        }
        let work = move |appending: &Appending| {
            let mut written = Appended::default();
            (segment::append(appending, true, &mut written), written)
        };
        self.spawn_append(Lane::Chunks, state, appending, work, move |store, log, (result, written)| {
            store.unless_full(result)?;
            store.counters.file_bytes += written.disk_bytes;
            log.inspect(|log| {
                log.change(|state, shared| state.on_placed(ends.into_iter().zip(written.chunks), shared))
            });
            drop(holds);
            Ok(())
        });
        true
    }
}

impl State {
    pub fn may_place(&self, shared: &Shared) -> bool {
        self.lane_for_chunks() == Lane::Chunks
            && self.sealing.is_none()
            && self.unsaved_snapshot.is_none()
            && !self.removed
            && self.may_write_file(shared)
    }

    pub(super) fn last_chunk(&self) -> Option<&Chunk> {
        self.placed.back().map(|(_, chunk)| chunk).or(self.content.outline.chunks.last())
    }

    /// The segment is synced, with these chunks added. Their entries may have been replaced meanwhile.
    fn on_placed(&mut self, chunks: impl Iterator<Item = (LogPosition, Chunk)>, shared: &Shared) {
        self.vouch_for_chunks(shared);
        let after = self.last_chunk().map_or(0, |chunk| chunk.last_index);
        let current: Vec<_> = chunks.take_while(|(end, _)| self.content.has(*end)).collect();
        let Some((last, _)) = current.last() else { return };
        marks::reached("storage: large entry written once");
        let is_placed =
            |at: LogPosition| (after + 1..=last.index).contains(&at.index) && self.content.has(at);
        let chunks: Vec<_> = current.iter().map(|(_, chunk)| *chunk).collect();
        shared.wal.borrow_mut().out_of_line(self.id, is_placed, &chunks);
        self.placed.extend(current);
    }

    /// Settles the placed chunks that have been committed, and gives up the others if they never will be.
    pub(super) fn settle_placed(&mut self, shared: &Shared) {
        let (content, before) = (&mut self.content, self.placed.len());
        while let Some((_, chunk)) =
            self.placed.pop_front_if(|(end, _)| end.index <= content.outline.committed && content.has(*end))
        {
            assert_eq!(self.cutter.ends.pop_front(), Some(chunk.last_index), "a chunk was cut in two ways");
            content.outline.chunks.push(chunk);
        }
        if self.placed.len() < before {
            self.vouch_for_chunks(shared);
        }
        if self.placed.back().is_some_and(|(end, _)| self.sealing.is_some() || !self.content.has(*end)) {
            marks::reached("storage: placed chunk given up");
            self.placed.clear();
            self.checkpoint_before_writing_file(shared);
        }
    }

    /// Tells the write-ahead log of the chunks that it does not list yet, all of which are synced.
    fn vouch_for_chunks(&mut self, shared: &Shared) {
        let outline = &self.content.outline;
        let first = std::mem::replace(&mut self.synced_chunks, outline.chunks.len());
        self.wants_sync = false;
        if let Some(last_term) = self.content.term(outline.settled()).filter(|_| first < self.synced_chunks) {
            let chunks = outline.chunks[first..].to_vec();
            self.record(Op::Settled { log: self.id, first, last_term, chunks }, shared);
        }
    }
}
