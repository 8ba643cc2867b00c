//! Removing logs. A file that the write-ahead log may still refer to is deleted only once the removal is durable.

use tidelog_protocol::LogId;

use super::Store;
use crate::wal::Op;
use crate::{FileName, Lane};

impl Store {
    /// Removes a log and its files, a partition's sealed file included.
    pub fn remove(&mut self, id: LogId) {
        let was_sealing = self.logs.get(&id).is_some_and(|log| log.state().sealing.is_some());
        self.drop_log(id);
        if let LogId::Partition(partition) = id {
            self.shelf.forget(partition);
            self.endings.forget(partition);
            self.shared.damage.borrow_mut().forget(partition);
            if self.sealed.remove(&partition) || was_sealing {
                self.delete(FileName::Sealed(partition));
            }
            self.release_references(partition);
        }
    }

    pub(super) fn drop_log(&mut self, id: LogId) {
        let Some(log) = self.logs.remove(&id) else { return };
        self.forget_lost_end(id);
        log.state().partition().map(|partition| self.own_segments.remove(&partition));
        log.change(|state, shared| {
            let hold = shared.wal.borrow_mut().push_held(Op::Remove(id));
            self.held_removals.extend((state.job == Some(Lane::Chunks)).then_some((state.serial, hold)));
            state.removed = true;
            shared.delete_once_durable(
                state.snapshot_file().into_iter().chain(state.partition().map(FileName::Segment)),
            );
        });
    }

    pub(super) fn delete_doomed_files(&mut self) {
        let (shared, durable) = (self.shared.clone(), self.durable());
        while let Some((_, file)) = shared.doomed.borrow_mut().pop_front_if(|(write, _)| *write <= durable) {
            // A log that has been made again writes over its old segment.
            if !matches!(file, FileName::Segment(partition) if self.has_log(LogId::Partition(partition))) {
                self.delete(file);
            }
        }
    }

    pub(super) fn delete(&mut self, file: FileName) {
        let (disk, growth, has_room) =
            (self.shared.disk.clone(), self.watch.wal_files.clone(), !self.is_filling());
        let work = move || match file {
            FileName::Shared(number) if has_room => growth.reuse_or_remove(number),
            _ => disk.remove(file),
        };
        self.spawn(Lane::Write, work, |store, result| store.unless_full(result).map(drop));
    }
}
