//! The end of a partition's log: its last entries, its tables and a footer go to its segment, which is renamed.

use std::sync::Arc;

use bytes::Bytes;
use tidelog_protocol::{LogId, Partition, PartitionId, ProducerId, marks};

use super::{Event, Store};
use crate::content::{Content, Image};
use crate::log::{Shared, State};
use crate::segment::{self, Appended, Appending, Closing, Footer};
use crate::{Lane, Unavailable};

impl Store {
    /// Turns the partition's log, up to the position of its ending, into its sealed file, and then drops the
    /// log. A crash leaves one or the other. [`Event::Sealed`] says when it is done.
    ///
    /// It does nothing, and returns `false`, unless the partition has ended and the log has that entry.
    pub fn seal(&mut self, partition: &Partition, producers: Vec<(ProducerId, u64)>, keys: Bytes) -> bool {
        self.seal_with(partition, || (producers, keys))
    }

    /// The same, with `tables` that are made in a job.
    pub fn seal_with(
        &mut self,
        partition: &Partition,
        tables: impl FnOnce() -> (Vec<(ProducerId, u64)>, Bytes) + Send + 'static,
    ) -> bool {
        let (Some(ending), Some(log)) = (partition.ending, self.logs.get(&LogId::Partition(partition.id)))
        else {
            return false;
        };
        log.change(|state, shared| {
            if state.sealing.is_none() && state.content.has(ending.position) {
                state.content.commit_to(ending.position.index);
                state.sealing = Some(Box::new(Closing::new(partition.clone(), ending, tables)));
                if self.references(partition.id).is_some() {
                    state.hold_file(shared);
                }
                state.ask_for_attention(shared);
            }
            state.sealing.is_some()
        })
    }

    /// The same for a log that nobody adds to, and whose entries after the ending are not wanted. They may be damaged.
    pub fn seal_short(
        &mut self,
        partition: &Partition,
        producers: Vec<(ProducerId, u64)>,
        keys: Bytes,
    ) -> bool {
        let is_sealing = self.seal(partition, producers, keys);
        let log = self.logs.get(&LogId::Partition(partition.id));
        log.inspect(|log| log.change(|state, _| state.is_sealed_short = is_sealing));
        is_sealing
    }

    /// Says whether the seal could start.
    pub(super) fn start_seal(&mut self, partition: PartitionId, state: &mut State, shared: &Shared) -> bool {
        // The step may be the copy's last, and the seal would put a file with stubs in place of the copy.
        if self.copying.contains(&partition) || take_back_chunks(state, shared).is_err() {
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
        let mut written = Appended { chunks: outline.chunks.clone(), ..Appended::default() };
        // A sealed file vouches for its stubs without the write-ahead log, so their references must be durable first.
        if self.plan_stubs(partition, state, &mut appending) {
            state.hold_file(shared);
            state.ask_for_attention(shared);
            return false;
        }
        let work = move |appending: &Appending| (segment::seal(appending, &mut written, closing), written);
        self.spawn_append(Lane::Write, state, appending, work, move |store, log, (result, written)| {
            store.counters.file_bytes += written.disk_bytes;
            if let (Some(footer), Some(_)) = (store.unless_full(result)?, log) {
                store.count_stubs(partition, written.shared_bytes);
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
}

/// Replicas have different entries after the one that ended the partition, and a chunk may have been cut
/// among those. Such chunks go back to memory, and to the write-ahead log before the seal overwrites them.
fn take_back_chunks(state: &mut State, shared: &Shared) -> Result<(), Unavailable> {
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
    let mut reached = chunks[..kept].last().map_or(0, |chunk| chunk.last_index);
    for last_index in Vec::from_iter(chunks[kept..].iter().map(|chunk| chunk.last_index)) {
        if !(state.is_sealed_short && reached >= end) {
            entries.extend_from_slice(&state.read_chunk(last_index, shared)?);
            reached = last_index;
        }
    }
    if state.is_sealed_short {
        state.content.note_loss();
    }
    let Image { mut outline, entries: unchunked } = state.content.image();
    entries.extend(unchunked);
    outline.chunks.truncate(kept);
    if state.is_sealed_short {
        entries.retain(|entry| entry.index <= end);
        outline.terms.retain(|first| first.index <= end);
        outline.committed = end;
    }
    let snapshot = outline.snapshot.take_if(|it| state.is_sealed_short && it.position.index > end);
    state.content = Image { outline, entries }.into();
    state.cutter = Default::default();
    state.cut_chunks(shared);
    if kept <= state.synced_chunks {
        (state.synced_chunks, state.wants_sync) = (kept, false);
        state.checkpoint_before_writing_file(shared);
        shared.delete_once_durable(snapshot.and_then(|it| it.file()));
    }
    Ok(())
}
