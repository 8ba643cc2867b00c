//! Reading a log's entries. The newest are in memory, and a partition's older ones in the chunks of its segment.

use std::rc::Rc;

use super::{Fetch, Log, Shared, State};
use crate::segment::SegmentFile;
use crate::{Entry, Unavailable};

/// Why a log does not have an entry at hand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Absent {
    /// It is being read. [`Event::Fetched`](crate::Event::Fetched) will say when to ask again.
    Fetching,
    /// It has been trimmed, or could not be read when last tried. Asking has it tried again.
    Damaged,
}

impl Log {
    /// The entries from `low` up to but not including `high`, as far as they fit in `max_bytes`, and at
    /// least one. Old ones are read from the disk, which blocks.
    pub fn entries(&self, low: u64, high: u64, max_bytes: u64) -> Result<Vec<Entry>, Unavailable> {
        let read = |state: &mut State, index| state.read_chunk(index, &self.shared).map(Some);
        self.gather(low, high, max_bytes, read)
    }

    /// The same without blocking, so they end before the first that is not in memory. That one is then fetched.
    pub fn entries_at_hand(&self, low: u64, high: u64, max_bytes: u64) -> Result<Vec<Entry>, Absent> {
        let mut why = None;
        let fetch = |state: &mut State, index| {
            let fetch = state.plan_fetch(index, max_bytes)?;
            why =
                Some(if state.unreadable.contains(&fetch.at()) { Absent::Damaged } else { Absent::Fetching });
            self.shared.read_back.borrow_mut().want(fetch);
            Ok(None)
        };
        let entries = self.gather(low, high, max_bytes, fetch).or(Err(Absent::Damaged))?;
        why.filter(|_| entries.is_empty()).map_or(Ok(entries), Err)
    }

    /// The same for one entry. It allocates nothing if that is among the newest.
    pub fn entry_at_hand(&self, index: u64) -> Result<Entry, Absent> {
        let newest = self.state().content.tail.get(index).cloned();
        newest.map_or_else(|| self.entries_at_hand(index, index + 1, 0)?.pop().ok_or(Absent::Damaged), Ok)
    }

    /// While this is set, no more entries leave memory. A replay would otherwise chase them to the disk, a job behind.
    pub fn set_being_replayed(&self, is_being_replayed: bool) {
        self.change(|state, shared| {
            state.is_being_replayed = is_being_replayed;
            state.ask_for_attention(shared);
        });
    }

    /// `read` is asked for each entry that is not in memory, and gives a run that has it or else ends the list.
    fn gather(
        &self,
        low: u64,
        high: u64,
        max_bytes: u64,
        mut read: impl FnMut(&mut State, u64) -> Result<Option<Rc<[Entry]>>, Unavailable>,
    ) -> Result<Vec<Entry>, Unavailable> {
        if low < self.first_index() {
            return Err(Unavailable);
        }
        let (high, state) = (high.min(self.last_index() + 1), &mut *self.state.borrow_mut());
        let (mut entries, mut bytes) = (Vec::new(), 0);
        let mut take = |entry: &Entry| {
            bytes += entry.bytes() as u64;
            let fits = entries.is_empty() || bytes <= max_bytes;
            entries.extend(fits.then(|| entry.clone()));
            fits
        };
        let mut next = low;
        while next < high.min(state.content.tail.before() + 1) {
            let kept = self.shared.read_back.borrow_mut().around(state.serial, next);
            let Some(run) = kept.map_or_else(|| read(state, next), |run| Ok(Some(run)))? else {
                return Ok(entries);
            };
            if !run.iter().filter(|entry| (next..high).contains(&entry.index)).all(&mut take) {
                return Ok(entries);
            }
            next = run[0].index + run.len() as u64;
        }
        if next < high {
            state.content.tail.between(next - 1, high - 1).all(take);
        }
        Ok(entries)
    }
}

impl State {
    /// The entries of the chunk that has `index`. It blocks.
    pub fn read_chunk(&mut self, index: u64, shared: &Shared) -> Result<Rc<[Entry]>, Unavailable> {
        let fetch = self.plan_fetch(index, 0)?;
        let (file, chunk) = (SegmentFile::open(&shared.disk, fetch.partition), &fetch.chunks[0]);
        let previous = || self.content.outline.chunks.iter().rfind(|it| it.last_index < chunk.last_index);
        let read = match &mut self.last_resort {
            Some(reader) => reader.entries(&file, previous(), chunk).map(Option::unwrap_or_default),
            None => fetch.read(&file),
        };
        let entries: Rc<[Entry]> = shared.unless_failed(read)?.into();
        self.on_read_back(&fetch, entries.clone(), shared);
        if entries.is_empty() { Err(Unavailable) } else { Ok(entries) }
    }

    /// The chunk that has `index`, and as many more as make up `bytes`. Each job waits once for the disk.
    fn plan_fetch(&self, index: u64, bytes: u64) -> Result<Fetch, Unavailable> {
        let all = &self.content.outline.chunks;
        let (earlier, rest) = all.split_at(all.partition_point(|chunk| chunk.last_index < index));
        let start = rest.first().ok_or(Unavailable)?.region.at;
        let mut chunks = Vec::new();
        for chunk in rest {
            chunks.push(*chunk);
            if chunk.region.end() - start >= bytes || chunk.last_index >= self.content.tail.before() {
                break;
            }
        }
        let last = chunks[chunks.len() - 1];
        let entries = last.last_index - earlier.last().map_or(0, |previous| previous.last_index);
        let memory_bytes = (last.region.end() - start) as usize + entries as usize * size_of::<Entry>();
        Ok(Fetch {
            partition: self.partition().ok_or(Unavailable)?,
            serial: self.serial,
            chunks,
            memory_bytes,
        })
    }

    /// Takes what was read, which is nothing if the first chunk is damaged. Returns whether that is news.
    pub fn on_read_back(&mut self, fetch: &Fetch, entries: Rc<[Entry]>, shared: &Shared) -> bool {
        if !entries.is_empty() {
            self.unreadable.remove(&fetch.at());
            shared.read_back.borrow_mut().keep(fetch, entries);
            return true;
        }
        // A seal may have taken the chunk back, and written over it.
        if self.removed || !self.content.outline.chunks.contains(&fetch.chunks[0]) {
            return true;
        }
        shared.damage.borrow_mut().note(fetch.partition, fetch.at());
        self.unreadable.insert(fetch.at())
    }
}
