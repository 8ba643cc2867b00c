//! Each log's background work, one job at a time: choosing the next, moving chunks to its segment, and saving its
//! snapshot. The other kind is [sealing](super::sealing).

use tidelog_protocol::PartitionId;

use super::Store;
use crate::content::{Content, StoredSnapshot};
use crate::log::{Shared, State};
use crate::region::Chunk;
use crate::segment::{self, Appended, Appending, SegmentFile};
use crate::{Fatal, Lane, Log, Snapshot};

/// Bounds how long one log holds up the others' jobs.
const MAX_CHUNKS_A_JOB: usize = 16;

impl Store {
    pub(super) fn start_segment_jobs(&mut self) {
        for id in self.shared.attention.take() {
            if let Some(log) = self.logs.get(&id).filter(|log| log.state().job.is_none()).cloned() {
                log.change(|state, shared| self.start_job(state, shared));
            }
        }
    }

    fn start_job(&mut self, state: &mut State, shared: &Shared) {
        let has_room = !self.room.is_exhausted();
        if let Some(partition) = state.partition() {
            self.recent.note(state);
            if has_room && state.sealing.is_some() && self.start_seal(partition, state, shared) {
                return;
            }
            let waiting_snapshot = state.unsaved_snapshot.is_some() && !state.wants_sync;
            let is_ready = has_room && state.sealing.is_none() && state.has_chunk_ready();
            // Others may commit an entry before it is durable here, and only then can it be left in a shared file.
            let through = match is_ready && self.shared_files.is_on {
                true => state.last_durable(shared),
                false => state.content.outline.committed,
            };
            let writes = is_ready && state.may_write_file(shared) && state.cutter.ends[0] <= through;
            if (state.wants_sync || writes) && !(has_room && waiting_snapshot) {
                return self.start_append(partition, state, if writes { through } else { 0 });
            }
            if is_ready {
                state.ask_for_attention(shared);
            }
        }
        if let Some(snapshot) = state.unsaved_snapshot.take_if(|_| has_room) {
            self.start_snapshot(state, snapshot);
        }
    }

    fn start_append(&mut self, partition: PartitionId, state: &mut State, through: u64) {
        let sync = state.wants_sync || self.is_nearly_overdue(state.id);
        // The checkpoint after a sync might have to carry any chunks that were left.
        let most = if sync { usize::MAX } else { MAX_CHUNKS_A_JOB };
        let mut appending = self.plan_chunks(partition, state, through, most);
        self.plan_stubs(partition, state, &mut appending);
        let work = move |appending: &Appending| {
            let mut written = Appended::default();
            (segment::append(appending, sync, &mut written), written)
        };
        self.spawn_append(
            state.lane_for_chunks(),
            state,
            appending,
            work,
            move |store, log, (result, written)| {
                store.unless_full(result)?;
                store.counters.file_bytes += written.disk_bytes;
                let Some(log) = log else { return Ok(()) };
                store.count_stubs(partition, written.shared_bytes);
                let kept_bytes = store.bytes_kept_by_a_checkpoint();
                log.change(|state, shared| {
                    let chunks = &mut state.content.outline.chunks;
                    state.cutter.ends.drain(..written.chunks.len());
                    chunks.extend(written.chunks);
                    if sync {
                        (state.synced_chunks, state.wants_sync) = (chunks.len(), false);
                        state.checkpoint_lightly(kept_bytes, shared);
                        // A full disk has no room for the log to go on without it.
                        if store.is_full() {
                            shared.wal.borrow_mut().take_on_riders();
                        }
                    }
                });
                Ok(())
            },
        );
        let can_wait = state.job == Some(Lane::Chunks);
        self.jobs.last_mut().into_iter().for_each(|job| job.can_wait = can_wait);
    }

    fn start_snapshot(&mut self, state: &mut State, snapshot: Snapshot) {
        // A partition's snapshot can be made again from its entries. Any other is all there is.
        let copies = if state.partition().is_some() { 1 } else { 2 };
        let (disk, number) = (self.shared.disk.clone(), self.next_snapshot_file);
        self.next_snapshot_file += 1;
        let work = move || (StoredSnapshot::write(&*disk, number, &snapshot, copies), snapshot);
        self.spawn_for(Lane::Write, state, work, move |store, log, (result, snapshot)| {
            store.counters.file_bytes += copies * snapshot.state.len() as u64;
            match (store.unless_full(result)?, log) {
                (Some(stored), Some(log)) => {
                    log.change(|state, shared| state.adopt(stored, snapshot, shared))
                }
                (Some(stored), None) => store.shared.delete_once_durable(stored.file()),
                (None, Some(log)) => {
                    log.change(|state, _| _ = state.unsaved_snapshot.get_or_insert(snapshot))
                }
                (None, None) => {}
            }
            Ok(())
        });
    }

    /// The whole chunks that the entries up to `through` make.
    pub(super) fn plan_chunks(
        &self,
        partition: PartitionId,
        state: &State,
        through: u64,
        most: usize,
    ) -> Appending {
        let Content { outline, tail } = &state.content;
        let (mut after, mut appending) = (outline.settled(), self.appending_to(partition, state));
        for end in state.cutter.ends.iter().copied().take_while(|end| *end <= through).take(most) {
            appending.chunks.push(tail.between(after, end).cloned().collect());
            after = end;
        }
        appending
    }

    /// No chunks yet, to follow all that are in the file.
    pub(super) fn appending_to(&self, partition: PartitionId, state: &State) -> Appending {
        Appending {
            file: SegmentFile::open(&self.shared.disk, partition),
            previous: state.content.outline.chunks.last().copied(),
            chunks: Vec::new(),
            locations: Vec::new(),
            synced_bytes: end_of(&state.content.outline.chunks[..state.synced_chunks]),
            options: self.shared.options,
            version: self.version,
            stretches: self.shelf.stretches(),
        }
    }

    /// The same as [`spawn_for`](Self::spawn_for), for work that adds to the log's segment.
    pub(super) fn spawn_append<T: Send + 'static>(
        &mut self,
        lane: Lane,
        state: &mut State,
        appending: Appending,
        work: impl FnOnce(&Appending) -> T + Send + 'static,
        then: impl FnOnce(&mut Self, Option<Log>, T) -> Result<(), Fatal> + Send + 'static,
    ) {
        let partition = appending.file.partition;
        let work = move || appending.finds_chunks_lost().map(|has_hole| (has_hole, work(&appending)));
        self.spawn_for(lane, state, work, move |store, log, result| {
            let (has_hole, result) = result?;
            if has_hole && log.is_some() {
                store.on_damage(partition, 0);
            }
            then(store, log, result)
        });
    }

    /// Starts a log's one job. `then` is given the log unless it has been removed meanwhile.
    pub(super) fn spawn_for<T: Send + 'static>(
        &mut self,
        lane: Lane,
        state: &mut State,
        work: impl FnOnce() -> T + Send + 'static,
        then: impl FnOnce(&mut Self, Option<Log>, T) -> Result<(), Fatal> + Send + 'static,
    ) {
        let (id, serial) = (state.id, state.serial);
        state.job = Some(lane);
        self.spawn(lane, work, move |store, result| {
            store.held_removals.remove(&serial);
            let log = store.logs.get(&id).filter(|log| log.state().serial == serial).cloned();
            if let Some(log) = &log {
                log.change(|state, shared| {
                    state.job = None;
                    state.ask_for_attention(shared);
                });
            }
            then(store, log, result)
        });
    }
}

impl State {
    /// Whether a job would start for this log if there were room.
    pub(super) fn has_work(&self) -> bool {
        self.sealing.is_some() || self.unsaved_snapshot.is_some() || self.has_chunk_ready()
    }
}

pub(super) fn end_of(chunks: &[Chunk]) -> u64 {
    chunks.last().map_or(0, |chunk| chunk.region.end())
}
