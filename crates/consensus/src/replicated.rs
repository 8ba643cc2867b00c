//! A state machine on a [`Group`] whose log is trimmed after each snapshot, and whose members can be replaced.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidelog_protocol::codec::{Malformed, stored};
use tidelog_protocol::{LogId, NodeId};
use tidelog_storage::Store;

use crate::{Committed, Group, Surroundings, Trust};

const UNREADABLE: &str = "committed state was written by a newer version";

/// State that every replica reaches by applying the same commands.
pub trait StateMachine: Default + Serialize + DeserializeOwned {
    /// A change to the state.
    type Command: Serialize + DeserializeOwned;
    /// What came of a command.
    type Effect;

    /// Applies the command at `index`. It must depend on nothing else, and must not fail.
    fn apply(&mut self, index: u64, command: &Self::Command) -> Self::Effect;

    /// The state whose snapshot is exactly `bytes`, whichever release wrote it.
    fn from_snapshot(bytes: &[u8]) -> Result<Self, Malformed> {
        stored::decode(bytes)
    }

    /// As how many more bytes of log `command` counts, for the work of applying it now. A short command may walk much of
    /// the state, and a start replays all that follows the last snapshot.
    fn work_of(&self, _command: &Self::Command) -> u64 {
        0
    }
}

/// How the state has just changed.
pub enum Transition<'a, M: StateMachine> {
    /// It was replaced by a snapshot.
    Restored,
    /// The command at this index was applied.
    Applied(u64, &'a M::Command, M::Effect),
}

/// One replica of a state machine.
pub struct Replicated<M: StateMachine> {
    /// The Raft group underneath.
    pub group: Group,
    state: M,
    /// Commands that wait out a leadership transfer, and the term whose leader wanted them.
    proposals: VecDeque<(u64, M::Command)>,
    snapshot_after_bytes: u64,
}

impl<M: StateMachine> Replicated<M> {
    /// Lays down the group's first state on one of its first `voters`.
    pub fn bootstrap(id: LogId, voters: &[NodeId], store: &mut Store) {
        Group::bootstrap(id, voters, stored::encode(&M::default()).into(), store);
    }

    /// Takes up the log `id`. If it is empty, the replica waits to be called by the group's leader.
    pub fn open(id: LogId, trust: Trust, snapshot_after_bytes: u64, around: &mut Surroundings<'_>) -> Self {
        let group = Group::open(id, &[], trust, around);
        Self { group, state: M::default(), proposals: VecDeque::new(), snapshot_after_bytes }
    }

    /// The state as of the last command applied here.
    pub fn state(&self) -> &M {
        &self.state
    }

    /// Proposes `command`. A leader's commands are applied in order, up to where it loses its place.
    pub fn propose(&mut self, command: M::Command) {
        if let Some(term) = self.group.leading_term() {
            self.proposals.push_back((term, command));
        }
    }

    /// Whether all that has been proposed has been applied.
    pub fn is_idle(&self) -> bool {
        self.proposals.is_empty() && self.group.entries_in_flight() == 0
    }

    /// Advances the group, and shows `observe` the state after each change.
    pub fn advance(&mut self, around: &mut Surroundings<'_>, mut observe: impl FnMut(&M, Transition<'_, M>)) {
        let term = self.group.leading_term();
        self.proposals.retain(|(wanted_in, _)| Some(*wanted_in) == term);
        if self.group.can_propose() {
            for (_, command) in self.proposals.drain(..) {
                self.group.propose(&stored::encode(&command), Bytes::new());
            }
        }
        let (state, mut work) = (&mut self.state, 0);
        self.group.advance(around, |committed| {
            match committed {
                Committed::Snapshot(bytes) => {
                    *state = M::from_snapshot(bytes).expect(UNREADABLE);
                    observe(state, Transition::Restored);
                }
                Committed::Entry { position, command, .. } => {
                    let command = stored::decode(command).expect(UNREADABLE);
                    work += state.work_of(&command);
                    let effect = state.apply(position.index, &command);
                    observe(state, Transition::Applied(position.index, &command, effect));
                }
            }
            0
        });
        self.group.count_work(work);
        self.group.supply_snapshot(|| stored::encode(&self.state));
        if self.group.is_due_a_snapshot(self.snapshot_after_bytes) {
            self.group.save_snapshot(&stored::marked(&self.state));
        }
    }
}
