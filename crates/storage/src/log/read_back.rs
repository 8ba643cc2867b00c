//! Entries that have left memory and are wanted again, for a follower that lags or a replay after a start.

use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;

use tidelog_protocol::{PartitionId, marks};

use crate::error::if_intact;
use crate::region::Chunk;
use crate::segment::SegmentFile;
use crate::{Entry, Fatal};

/// A replay or a follower takes a run within moments, and nobody asks for it again.
const TICKS_TO_KEEP: u32 = 30;

/// Consecutive chunks to read. There is at least one.
#[derive(Clone)]
pub struct Fetch {
    pub partition: PartitionId,
    /// The log's, since a partition may be removed and made again.
    pub serial: u64,
    pub chunks: Vec<Chunk>,
    /// About what their entries will take up.
    pub memory_bytes: usize,
}

impl Fetch {
    /// Where the first chunk is in its file.
    pub fn at(&self) -> u64 {
        self.chunks[0].region.at
    }

    /// The entries before the first chunk that is damaged. It blocks.
    pub fn read(&self, file: &SegmentFile) -> Result<Vec<Entry>, Fatal> {
        marks::reached("storage: entries read back from a chunk");
        let mut entries = Vec::new();
        for chunk in &self.chunks {
            let Some(more) = if_intact(chunk.recover_entries(file))? else { break };
            entries.extend(more);
        }
        Ok(entries)
    }
}

struct Run {
    serial: u64,
    entries: Rc<[Entry]>,
    memory_bytes: usize,
    idle_ticks: u32,
}

pub struct ReadBack {
    /// The latest to be read, the oldest first. A follower that is catching up takes one in several steps.
    runs: VecDeque<Run>,
    budget: usize,
    queued: VecDeque<Fetch>,
    /// Those that are queued or being read, by their logs and places.
    pending: BTreeSet<(u64, u64)>,
    reading_bytes: usize,
}

impl ReadBack {
    pub fn new(budget: usize) -> Self {
        let (runs, queued, pending, reading_bytes) = Default::default();
        Self { runs, budget, queued, pending, reading_bytes }
    }

    /// Some entries of the log with this serial, among which is the one at `index`.
    pub fn around(&mut self, serial: u64, index: u64) -> Option<Rc<[Entry]>> {
        let has =
            |entries: &[Entry]| (entries[0].index..entries[0].index + entries.len() as u64).contains(&index);
        let run = self.runs.iter_mut().rfind(|run| run.serial == serial && has(&run.entries))?;
        run.idle_ticks = 0;
        Some(run.entries.clone())
    }

    /// Lets go of the runs that nobody has asked for lately.
    pub fn tick(&mut self) {
        self.runs.iter_mut().for_each(|run| run.idle_ticks += 1);
        self.runs.retain(|run| run.idle_ticks < TICKS_TO_KEEP);
    }

    pub fn keep(&mut self, fetch: &Fetch, entries: Rc<[Entry]>) {
        let mut bytes = fetch.memory_bytes + self.runs.iter().map(|run| run.memory_bytes).sum::<usize>();
        while let Some(oldest) = self.runs.pop_front_if(|_| bytes > self.budget) {
            bytes -= oldest.memory_bytes;
        }
        self.runs.push_back(Run {
            serial: fetch.serial,
            entries,
            memory_bytes: fetch.memory_bytes,
            idle_ticks: 0,
        });
    }

    /// Queues it, unless it is on its way.
    pub fn want(&mut self, fetch: Fetch) {
        if self.pending.insert((fetch.serial, fetch.at())) {
            self.queued.push_back(fetch);
        }
    }

    /// No more is read at once than can be kept, or runs could push each other out unused for ever.
    pub fn start_next(&mut self) -> Option<Fetch> {
        let (reading, most) = (self.reading_bytes, self.budget / 2);
        let next = self.queued.pop_front_if(|next| reading == 0 || reading + next.memory_bytes <= most)?;
        self.reading_bytes += next.memory_bytes;
        Some(next)
    }

    pub fn on_finished(&mut self, fetch: &Fetch) {
        self.reading_bytes -= fetch.memory_bytes;
        self.pending.remove(&(fetch.serial, fetch.at()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_that_were_read_back_are_let_go_once_nobody_asks_for_them() {
        let mut kept = ReadBack::new(1 << 20);
        for serial in [1, 2] {
            let fetch = Fetch { partition: PartitionId(1), serial, chunks: Vec::new(), memory_bytes: 1 };
            kept.keep(&fetch, [Entry { index: 7, ..Entry::default() }].into());
        }
        for _ in 0..60 {
            kept.tick();
            assert!(kept.around(1, 7).is_some());
        }
        assert!(kept.around(2, 7).is_none());
    }
}
