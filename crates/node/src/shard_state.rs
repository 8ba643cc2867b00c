//! A shard of the consumer groups, as the state of a Raft group.

use serde::{Deserialize, Serialize};
use tidelog_consensus::StateMachine;
use tidelog_groups::{Command, CoordinatorShard, Effect};
use tidelog_protocol::codec::Malformed;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ShardState(pub CoordinatorShard);

impl StateMachine for ShardState {
    type Command = Command;
    type Effect = Effect;

    fn apply(&mut self, index: u64, command: &Command) -> Effect {
        self.0.apply(index, command)
    }

    fn from_snapshot(bytes: &[u8]) -> Result<Self, Malformed> {
        CoordinatorShard::from_snapshot(bytes).map(Self)
    }

    fn work_of(&self, command: &Command) -> u64 {
        self.0.work_of(command) as u64
    }
}
