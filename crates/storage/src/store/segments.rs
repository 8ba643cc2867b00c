//! Each log's background work: moving chunks to its segment, saving its snapshot, and sealing it.

use std::sync::Arc;

use bytes::Bytes;
use tidelog_protocol::{LogId, Partition, PartitionId, ProducerId, marks};

use super::{Event, Store};
use crate::log::{Content, Image, Shared, State, StoredSnapshot};
use crate::segment::{self, Appending, Chunk, Closing, Footer, SegmentFile};
use crate::{Fatal, Lane, Log, Snapshot, Unreadable};

/// Bounds how long one log holds up the others' jobs.
const MAX_CHUNKS_A_JOB: usize = 16;

impl Store {
    /// Turns the partition's log, up to the position of its ending, into its sealed file, and then drops the
    /// log. A crash leaves one or the other. [`Event::Sealed`] says when it is done.
    ///
    /// It does nothing, and returns `false`, unless the partition has ended and the log has that entry.
    pub fn seal(&mut self, partition: &Partition, producers: Vec<(ProducerId, u64)>, keys: Bytes) -> bool {
        let (Some(ending), Some(log)) = (partition.ending, self.logs.get(&LogId::Partition(partition.id)))
        else {
            return false;
        };
        log.change(|state, shared| {
            if state.sealing.is_none() && state.content.has(ending.position) {
                state.content.commit_to(ending.position.index);
                let closing = Closing { partition: partition.clone(), ending, producers, keys };
                state.sealing = Some(Box::new(closing));
                state.ask_for_attention(shared);
            }
            state.sealing.is_some()
        })
    }

    pub(super) fn start_segment_jobs(&mut self) {
        for id in self.shared.attention.take() {
            if let Some(log) = self.logs.get(&id).filter(|log| log.state().job.is_none()).cloned() {
                log.change(|state, shared| self.start_job(state, shared));
            }
        }
    }

    fn start_job(&mut self, state: &mut State, shared: &Shared) {
        let (has_room, holds) = (!self.room.is_exhausted(), std::mem::take(&mut state.holds));
        if let Some(partition) = state.partition() {
            state.settle_placed(shared);
            self.recent.note(state);
            if has_room && self.start_placing(partition, state, holds) {
                return;
            }
            if has_room && state.sealing.is_some() && self.start_seal(partition, state, shared) {
                return;
            }
            let waiting_snapshot = state.unsaved_snapshot.is_some() && !state.wants_sync;
            let is_ready = has_room && state.sealing.is_none() && state.has_chunk_ready();
            let writes = is_ready && state.may_write_file(shared);
            if (state.wants_sync || writes) && !(has_room && waiting_snapshot) {
                let through = if writes { state.content.outline.committed } else { 0 };
                return self.start_append(partition, state, through);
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
        let appending = self.plan_chunks(partition, state, through, MAX_CHUNKS_A_JOB);
        let sync = state.wants_sync || self.is_nearly_overdue(state.id);
        let work = move || {
            let mut written = Vec::new();
            (segment::append(&appending, sync, &mut written), written)
        };
        self.spawn_for(state.lane_for_chunks(), state, work, move |store, log, (result, written)| {
            store.unless_full(result)?;
            store.count_written(&written);
            let Some(log) = log else { return Ok(()) };
            log.change(|state, shared| {
                let chunks = &mut state.content.outline.chunks;
                state.cutter.ends.drain(..written.len());
                chunks.extend(written);
                if sync {
                    (state.synced_chunks, state.wants_sync) = (chunks.len(), false);
                    state.restate(shared);
                }
            });
            Ok(())
        });
        // A log has one job at a time, and one with large entries may soon need it to place them.
        let can_wait = state.job == Some(Lane::Chunks) && state.last_large <= state.content.outline.settled();
        self.jobs.last_mut().into_iter().for_each(|job| job.can_wait = can_wait);
    }

    pub(super) fn count_written(&mut self, chunks: &[Chunk]) {
        self.counters.file_bytes += chunks.iter().map(|chunk| u64::from(chunk.region.bytes)).sum::<u64>();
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

    /// Says whether the seal could start.
    fn start_seal(&mut self, partition: PartitionId, state: &mut State, shared: &Shared) -> bool {
        if take_back_chunks(state, shared).is_err() {
            return false;
        }
        let Some(closing) = state.sealing.as_deref().filter(|_| state.may_write_file(shared)) else {
            state.ask_for_attention(shared);
            return false;
        };
        let (closing, end) = (closing.clone(), closing.ending.position.index);
        let mut appending = self.plan_chunks(partition, state, end, usize::MAX);
        let Content { outline, tail } = &state.content;
        let planned =
            outline.settled() + appending.chunks.iter().map(|entries| entries.len() as u64).sum::<u64>();
        appending.chunks.extend((planned < end).then(|| tail.between(planned, end).cloned().collect()));
        let (chunks, written_bytes) = (outline.chunks.clone(), end_of(&outline.chunks));
        let work = move || segment::seal(&appending, chunks, closing);
        self.spawn_for(Lane::Write, state, work, move |store, log, result| {
            if let (Some(footer), Some(_)) = (store.unless_full(result)?, log) {
                store.counters.file_bytes += footer.at() - written_bytes;
                store.on_sealed(Arc::new(footer));
            }
            Ok(())
        });
        true
    }

    /// A sealed file has been given its name, durably.
    pub(super) fn on_sealed(&mut self, footer: Arc<Footer>) {
        let partition = footer.id;
        self.drop_log(LogId::Partition(partition));
        self.sealed.insert(partition);
        self.shelf.keep_footer(footer);
        self.events.push_back(Event::Sealed(partition));
    }

    /// The whole chunks that the entries up to `through` make.
    fn plan_chunks(&self, partition: PartitionId, state: &State, through: u64, most: usize) -> Appending {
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
            previous: state.last_chunk().copied(),
            chunks: Vec::new(),
            synced_bytes: end_of(&state.content.outline.chunks[..state.synced_chunks]),
            options: self.shared.options,
        }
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

fn end_of(chunks: &[Chunk]) -> u64 {
    chunks.last().map_or(0, |chunk| chunk.region.end())
}

/// Replicas have different entries after the one that ended the partition, and a chunk may have been cut
/// among those. Such chunks go back to memory, and to the write-ahead log before the seal overwrites them.
fn take_back_chunks(state: &mut State, shared: &Shared) -> Result<(), Unreadable> {
    let Some(end) = state.sealing.as_ref().map(|closing| closing.ending.position.index) else {
        return Ok(());
    };
    let chunks = &state.content.outline.chunks;
    let kept = chunks.partition_point(|chunk| chunk.last_index <= end);
    if kept == chunks.len() {
        return Ok(());
    }
    marks::reached("storage: chunk taken back for a seal");
    let mut entries = Vec::new();
    for chunk in &chunks[kept..] {
        entries.extend_from_slice(&state.read_chunk(chunk.last_index, shared)?);
    }
    let Image { mut outline, entries: unchunked } = state.content.image();
    entries.extend(unchunked);
    outline.chunks.truncate(kept);
    state.content = Image { outline, entries }.into();
    state.cutter = Default::default();
    state.cut_chunks(shared);
    if kept <= state.synced_chunks {
        (state.synced_chunks, state.wants_sync) = (kept, false);
        state.restate_before_writing_file(shared);
    }
    Ok(())
}
