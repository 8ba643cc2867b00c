//! What is left of a partition that is being sealed by force.
//!
//! No majority can say any more which entries were committed. One that the lost replicas acknowledged may
//! look uncommitted here, so the whole log is read, and the controller says how much of it is kept.

use tidelog_consensus::{owners_entry, replay_uncommitted};
use tidelog_protocol::{Ending, IntentId, LogId, LogPosition, Offset, Partition};
use tidelog_storage::{Entry, Log, Store};

use crate::Spec;
use crate::state::{Phase, State};

/// The state that one replica's log builds, with no group behind it.
pub struct SurvivingLog {
    state: State,
    position: LogPosition,
}

impl SurvivingLog {
    /// Replays this node's log up to `last_index`, or as far as it can be read.
    pub fn read(spec: &Spec, last_index: u64, store: &mut Store) -> Self {
        let (mut state, log) = (State::new(spec), store.log(LogId::Partition(spec.id)));
        let position = replay_uncommitted(&log, last_index, |entry| state.take_in(entry));
        Self { state, position }
    }

    /// One that has had no entry yet.
    pub fn empty(spec: &Spec) -> Self {
        Self { state: State::new(spec), position: LogPosition::default() }
    }

    /// Replays the log's next entry.
    pub fn take_in(&mut self, entry: &Entry) {
        owners_entry(entry).into_iter().for_each(|entry| self.state.take_in(entry));
        self.position = LogPosition { term: entry.term, index: entry.index };
    }

    /// Reads what the last batches held, of producers that it has known only since before version 3.
    pub fn recall_old_batches(&mut self, spec: &Spec, log: &Log) {
        if let Some(slots) = spec.hash.slots() {
            crate::slots::old_batches::recall(&mut self.state.slots, slots, (log, self.position.index));
        }
    }

    /// How much of a log is known to be committed.
    pub fn committed_index(log: &Log) -> u64 {
        // Entries that damage has cut off speak for those before them, if they are from the same leader.
        let (lost, last) = (log.lost(), log.last_index());
        let is_same_leader = log.term(last) == Some(lost.last.term);
        log.committed().max(if is_same_leader { lost.committed.min(last) } else { 0 })
    }

    /// The offset at which it opened, if it did.
    pub fn start(&self) -> Option<Offset> {
        (self.state.phase != Phase::Reserved).then_some(self.state.start)
    }

    /// Whether the log holds a seal.
    pub fn is_sealed(&self) -> bool {
        matches!(self.state.phase, Phase::Sealed(..))
    }

    /// The reshard for which the log has stopped taking writes, if it has.
    pub fn stopped_for(&self) -> Option<IntentId> {
        match &self.state.phase {
            Phase::Frozen(intent, _) | Phase::Sealed(intent, _) => Some(intent.id),
            Phase::Reserved | Phase::Open => None,
        }
    }

    /// How its parents ended, if they opened it.
    pub fn parents_endings(&self) -> &[Ending] {
        &self.state.parents_endings
    }

    /// How the partition ends if this is all of it.
    pub fn ending(&self) -> Ending {
        self.state.ending(self.position)
    }

    /// Starts turning the log into the partition's sealed file, if this is the ending that was chosen. Whatever follows
    /// that must have been set aside.
    pub fn finalize(mut self, partition: &Partition, has_heirs: bool, store: &mut Store) -> bool {
        if !partition.ending.is_some_and(|it| it.position == self.position && it.digest == self.state.digest)
        {
            return false;
        }
        // The log may go further: its replica was lost and has come back, or damage has cut every copy short.
        let keys = if has_heirs { None } else { Some(self.state.take_tables()) };
        let producers = self.state.producers.iter().collect();
        store.seal_short(partition, producers, keys.unwrap_or_else(|| self.into_tables()))
    }

    /// Its tables of keys and of slots, for an heir.
    pub fn into_tables(self) -> bytes::Bytes {
        self.state.into_inheritance()
    }
}
