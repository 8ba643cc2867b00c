//! Runs: the records that one hash range has in one chunk, kept as pages while a reader works through them.
//!
//! A run may be 16 MiB, and is sent in a hundred steps. If new ones pushed out the least recently used, a few
//! more readers than fit would each fetch a whole run for every step. So a run that is being read stays, and a
//! new one waits for room. But a slow reader could keep another waiting for hours, so it must earn its run's stay.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_block::RowPage;
use tidelog_control::Attempt;
use tidelog_protocol::timing::{BACKOFF, REQUEST_TIMEOUT};
use tidelog_protocol::{HashRange, Instant, Offset, PartitionId, marks};

use super::Key;

/// A reader that has taken nothing for this long has stalled or gone, and its run may make way.
const KEPT_FOR: Duration = REQUEST_TIMEOUT;
/// A reader that takes less than this keeps its run, if another needs the room, only for a turn of about [`BACKOFF`].
const LEAST_BYTES_PER_MS: u64 = 256;

/// How soon a reader will want a run.
#[derive(Clone, Copy)]
pub(super) enum Need {
    Now,
    Next,
    Later,
}

pub(super) struct Runs {
    runs: BTreeMap<Key, Run>,
    bytes: usize,
    budget_bytes: usize,
}

struct Run {
    /// None until it has been fetched.
    pages: Vec<RowPage>,
    bytes: usize,
    kept_until: Instant,
    /// However slow its reader, it does not make way until then for a run that nobody is waiting for.
    in_use_until: Instant,
    /// Its reader has gone or is idle, and no other has asked for it since.
    is_abandoned: bool,
    /// A reader is part of the way through it.
    is_begun: bool,
}

impl Runs {
    pub fn new(budget_bytes: usize) -> Self {
        Self { runs: BTreeMap::new(), bytes: 0, budget_bytes }
    }

    /// Those that are being read stay, until their room is wanted.
    pub fn resize(&mut self, now: Instant, budget_bytes: usize) {
        if budget_bytes < std::mem::replace(&mut self.budget_bytes, budget_bytes) {
            self.runs.retain(|_, run| {
                let stays = run.kept_until > now || self.bytes <= budget_bytes;
                self.bytes -= if stays { 0 } else { run.bytes };
                stays
            });
        }
    }

    pub fn has(&self, key: &Key) -> bool {
        self.runs.contains_key(key)
    }

    /// Makes room for a run that is about to be fetched, or says when there may be some.
    pub fn reserve(&mut self, now: Instant, key: Key, bytes: usize, need: Need) -> Result<(), Instant> {
        let budget_bytes = match need {
            Need::Now => self.budget_bytes,
            // A wide reader's partitions alone fill half. With none fetched ahead they keep step with each other, so
            // the store idles while they are sent, and the reader while the next are fetched.
            Need::Next => self.budget_bytes / 16 * 15,
            Need::Later => self.budget_bytes / 2,
        };
        let stays_until = |run: &Run| match need {
            Need::Now => run.kept_until,
            Need::Next | Need::Later => run.kept_until.max(run.in_use_until),
        };
        while self.bytes + bytes > budget_bytes
            && let Some((oldest, run)) = self.runs.iter().min_by_key(|(_, run)| stays_until(run))
        {
            if stays_until(run) > now {
                marks::reached("a read of the object store waited for room");
                return Err(stays_until(run));
            }
            self.remove(&oldest.clone());
        }
        self.bytes += bytes;
        self.runs.insert(
            key,
            Run {
                pages: Vec::new(),
                bytes,
                kept_until: Instant::NEVER,
                in_use_until: now,
                is_abandoned: false,
                is_begun: false,
            },
        );
        Ok(())
    }

    pub fn fill(&mut self, now: Instant, key: Key, pages: Vec<RowPage>) {
        let is_abandoned = self.runs.get(&key).is_some_and(|run| run.is_abandoned);
        self.remove(&key);
        let bytes = pages.iter().map(|page| size_of::<(Key, Run)>() + page.bytes()).sum();
        self.bytes += bytes;
        let kept_until = if is_abandoned { now } else { now + KEPT_FOR };
        self.runs
            .insert(key, Run { pages, bytes, kept_until, in_use_until: now, is_abandoned, is_begun: false });
    }

    /// The last reader of these hashes has gone or is idle, so its runs may make way at once. A seek reads a little of many.
    pub fn abandon(&mut self, now: Instant, partition: PartitionId, range: HashRange) {
        let key = |attempt, chunk| Key::Run((partition, Attempt(attempt)), chunk, range);
        let of_partition = self.runs.range_mut(key(0, 0)..=key(u64::MAX, usize::MAX));
        for (_, run) in of_partition.filter(|(key, _)| matches!(key, Key::Run(.., its) if *its == range)) {
            (run.is_abandoned, run.in_use_until) = (true, now);
            if run.kept_until != Instant::NEVER {
                run.kept_until = now;
            }
        }
    }

    /// Its reader is on its way to it, from the run that it is `reading`. It stays no longer than that one would.
    pub fn keep(&mut self, now: Instant, key: &Key, reading: &Key) {
        let until =
            self.runs.get(reading).filter(|run| run.is_begun).map_or(Instant::NEVER, |run| run.kept_until);
        self.runs.entry(*key).and_modify(|run| {
            run.kept_until = run.kept_until.max(until.min(now + KEPT_FOR));
            (run.in_use_until, run.is_abandoned) = (now + KEPT_FOR, false);
        });
    }

    /// Gives its pages, and their size.
    pub fn remove(&mut self, key: &Key) -> (Vec<RowPage>, usize) {
        let (pages, bytes) = self.runs.remove(key).map(|run| (run.pages, run.bytes)).unwrap_or_default();
        self.bytes -= bytes;
        (pages, bytes)
    }

    /// The records from `from` on, up to the one that reaches `max_bytes`, and whether they are the run's last.
    pub fn read(
        &mut self,
        now: Instant,
        key: &Key,
        from: Offset,
        max_bytes: usize,
    ) -> Option<(RowPage, bool)> {
        let run = self.runs.get_mut(key)?;
        run.is_abandoned = false;
        let page = run
            .pages
            .get(run.pages.partition_point(|page| page.offsets().end <= from))?
            .part(from, max_bytes);
        let is_last = run.pages.last().is_some_and(|last| last.offsets().end == page.offsets().end);
        let earned = Duration::from_micros(page.plain_bytes() as u64 * 1000 / LEAST_BYTES_PER_MS);
        let paid_until = if run.is_begun { run.kept_until.max(now) } else { now + BACKOFF };
        run.kept_until = if is_last { now } else { (paid_until + earned).min(now + KEPT_FOR) };
        (run.is_begun, run.in_use_until) = (!is_last, if is_last { now } else { now + KEPT_FOR });
        Some((page, is_last))
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::Page;

    use super::*;

    const PAGE_BYTES: usize = 1000;

    fn run_of(partition: u64) -> Key {
        Key::Run((PartitionId(partition), Attempt(1)), 0, HashRange::ALL)
    }

    #[test]
    fn a_slow_readers_run_makes_way_for_another_reader_and_not_for_a_look_ahead() {
        let at = |ms: u64| Instant(0) + Duration::from_millis(ms);
        let mut runs = Runs::new(200 * PAGE_BYTES);
        let page = |from| Page { from, next: from + 1, bytes: vec![0; PAGE_BYTES].into(), ..Page::default() };
        runs.fill(at(0), run_of(1), (0..100).map(page).map(RowPage::from).collect());
        for step in 0..20 {
            assert!(runs.read(at(step * 100), &run_of(1), step, PAGE_BYTES).is_some(), "it is fetched again");
            for need in [Need::Next, Need::Later] {
                assert!(runs.reserve(at(step * 100 + 50), run_of(2), 100 * PAGE_BYTES, need).is_err());
            }
        }
        assert_eq!(runs.reserve(at(1950), run_of(2), 100 * PAGE_BYTES, Need::Now), Ok(()));
    }
}
