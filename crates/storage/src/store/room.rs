//! Keeping track of free space. A write that finds none loses nothing: it waits, and is tried again.

use tidelog_protocol::marks;

use super::Store;
use crate::error::WriteError;
use crate::{Disk, Fatal, FileName, Lane, Space};

#[derive(Default)]
pub struct Room {
    low: bool,
    is_filling: bool,
    /// A write has found no room since the last tick.
    refused: bool,
    /// So has a write to the write-ahead log.
    pub wal_refused: bool,
    pub total_bytes: u64,
    free_bytes: u64,
    reserve_bytes: u64,
    /// What was free, reserve and all, and how much had been written to files by then.
    measured: (u64, u64),
    measuring: bool,
    /// Measure again when this much has been written, so that the reserve cannot be used up unseen.
    measure_at_bytes: u64,
}

impl Room {
    /// Whether files other than the write-ahead log should be left as they are for now.
    pub fn is_exhausted(&self) -> bool {
        self.refused
    }
}

/// Gives up the spare file if `write` finds no other room. A node that cannot record its boot cannot start.
pub fn with_spare_room<T>(
    disk: &dyn Disk,
    write: impl Fn() -> Result<T, WriteError>,
) -> Result<T, WriteError> {
    match write() {
        Err(WriteError::Full) => {
            marks::reached("storage: spare room used for a start");
            disk.remove(FileName::Spare)?;
            disk.sync_folder()?;
            write()
        }
        result => result,
    }
}

impl Store {
    /// Whether to refuse new records. It turns true while there is still room for votes, seals and the map.
    pub fn is_full(&self) -> bool {
        self.room.low || self.room.refused
    }

    /// Whether files that are safe elsewhere should go, before the disk [is full](Self::is_full).
    pub fn is_filling(&self) -> bool {
        self.room.is_filling || self.is_full()
    }

    /// The room that was left for records when it last looked.
    pub fn free_bytes(&self) -> u64 {
        self.room.free_bytes
    }

    /// How much of the disk was in use then.
    pub fn used_bytes(&self) -> u64 {
        self.room.total_bytes.saturating_sub(self.room.measured.0)
    }

    /// About what can still be written, reserve and all.
    pub(super) fn last_bytes(&self) -> u64 {
        let (free_bytes, file_bytes) = self.room.measured;
        free_bytes.saturating_sub(self.counters.file_bytes - file_bytes)
    }

    /// Whether most of what is kept for votes, seals and the map is still there.
    pub fn has_half_its_reserve(&self) -> bool {
        self.last_bytes() > self.room.reserve_bytes / 2
    }

    /// Whether a disk that is full can take so many more bytes of entries, and its write-ahead log still go round.
    pub fn can_spare(&self, bytes: usize) -> bool {
        // Entries are written twice, and those that find no room in a segment are checkpointed again and again.
        let room_bytes = (self.last_bytes() / 4).max(self.wal_capacity_bytes / 8);
        !self.room.wal_refused && (self.backlog_bytes() + bytes) as u64 <= room_bytes
    }

    /// Call this about once a second. It looks at the free space and for missing files, and retries writes that found none.
    pub fn tick(&mut self) {
        self.shelf.tick();
        self.drafts.tick();
        self.tend_sorted_copies();
        self.shared.read_back.borrow_mut().tick();
        if self.room.measuring {
            return;
        }
        let search = self.plan_search();
        self.measure(search, |store, found| {
            store.on_searched(found?);
            (store.room.refused, store.room.wal_refused) = (false, false);
            store.rewrites.is_stuck = false;
            store.retry_setting_aside();
            let waiting = store.logs.values().map(|log| log.state());
            waiting.filter(|state| state.has_work()).for_each(|state| {
                state.ask_for_attention(&store.shared);
            });
            Ok(())
        });
    }

    /// Sets room aside for a few write-ahead files. If there is none, the next start tries again.
    pub(super) fn keep_spare_room(&self) -> Result<(), Fatal> {
        let bytes = self.spare_bytes();
        match (!self.is_full()).then(|| self.shared.disk.resize(FileName::Spare, bytes)) {
            Some(Err(WriteError::Fatal(fatal))) => Err(fatal),
            _ => Ok(()),
        }
    }

    pub(super) fn watch_room(&mut self) {
        if !self.room.measuring && self.written_bytes() >= self.room.measure_at_bytes {
            self.measure(|| (), |_, ()| Ok(()));
        }
    }

    pub(super) fn on_space(&mut self, space: Space) {
        let reserve = self.shared.options.reserve_of(space);
        // A margin keeps a disk that is just at the limit from going back and forth.
        let low = space.free_bytes < if self.room.low { reserve + reserve / 8 } else { reserve };
        match (self.room.low, low) {
            (false, true) => tracing::warn!(space.free_bytes, "the disk is full: refusing records"),
            (true, false) => {
                tracing::info!(space.free_bytes, "the disk has room again");
                let (disk, bytes) = (self.shared.disk.clone(), self.spare_bytes());
                let work = move || disk.resize(FileName::Spare, bytes);
                self.spawn(Lane::Write, work, |store, result| store.unless_full(result).map(drop));
            }
            _ => {}
        }
        (self.room.low, self.room.total_bytes) = (low, space.total_bytes);
        self.room.is_filling = space.free_bytes < (2 * reserve).max(space.total_bytes / 10);
        self.room.free_bytes = space.free_bytes.saturating_sub(reserve);
        (self.room.reserve_bytes, self.room.measured) =
            (reserve, (space.free_bytes, self.counters.file_bytes));
        self.room.measure_at_bytes =
            self.written_bytes() + (reserve / 8).max(self.shared.options.wal_bytes / 512);
    }

    /// `None` if the write found no room.
    pub(super) fn unless_full<T>(&mut self, result: Result<T, WriteError>) -> Result<Option<T>, Fatal> {
        match result {
            Ok(value) => Ok(Some(value)),
            Err(WriteError::Fatal(fatal)) => Err(fatal),
            Err(WriteError::Full) => {
                marks::reached("storage: no room for a write");
                if !self.room.low {
                    tracing::warn!("the disk is full: a write must wait for room");
                }
                (self.room.refused, self.room.low) = (true, true);
                Ok(None)
            }
        }
    }

    fn spare_bytes(&self) -> u64 {
        (self.shared.options.wal_bytes / 64).max(48 << 10)
    }

    fn written_bytes(&self) -> u64 {
        self.counters.wal_bytes + self.counters.file_bytes
    }

    fn measure<T: Send + 'static>(
        &mut self,
        beside: impl FnOnce() -> T + Send + 'static,
        then: fn(&mut Self, T) -> Result<(), Fatal>,
    ) {
        self.room.measuring = true;
        let disk = self.shared.disk.clone();
        let work = move || (beside(), disk.space());
        self.spawn(Lane::Read, work, move |store, (result, space)| {
            store.room.measuring = false;
            store.on_space(space?);
            then(store, result)
        });
    }
}
