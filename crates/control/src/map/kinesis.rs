//! Changing what a stream keeps for the Kinesis API. It is sent with the stream's routes, so it is kept small.

use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{KinesisChange, StreamId, Timestamp};

use super::Map;
use super::apply::just_deleted;

const MAX_CONSUMERS: usize = 50;
/// Beyond this, a split is rounded down to a whole hash.
const MAX_EDGES: usize = 512;

impl Map {
    pub(super) fn date_change(&mut self, id: StreamId, at: Timestamp) {
        self.streams.entry(id).and_modify(|lineage| lineage.stream.kinesis.changed_at = at);
    }

    /// Even one that is refused is dated, since `UpdateShardCount` takes its turns by such.
    pub(super) fn change_kinesis(
        &mut self,
        id: StreamId,
        change: &KinesisChange,
        at: Timestamp,
    ) -> Result<(), Refusal> {
        self.date_change(id, at);
        let mut state = self.stream(id).ok_or_else(just_deleted)?.kinesis.clone();
        match change {
            KinesisChange::RegisterConsumer(name) => {
                if state.consumers.insert(name.clone(), at).is_some() {
                    return Err(Refusal::Invalid(format!("consumer `{name}` already exists")));
                }
                if state.consumers.len() > MAX_CONSUMERS {
                    return Err(Refusal::Invalid(format!("a stream has at most {MAX_CONSUMERS} consumers")));
                }
            }
            KinesisChange::DeregisterConsumer(name) => {
                let unknown = || Refusal::NotFound(format!("there is no consumer `{name}`"));
                state.consumers.remove(name).ok_or_else(unknown)?;
            }
            KinesisChange::SetEdge(hash, low_bits) => {
                let is_in_use = |hash| self.open_at(id, hash).is_some_and(|open| open.range.first() == hash);
                if state.edges.len() >= MAX_EDGES {
                    state.edges.retain(|hash, _| is_in_use(*hash));
                }
                if state.edges.len() < MAX_EDGES && !is_in_use(*hash) {
                    state.edges.insert(*hash, *low_bits);
                }
            }
        }
        self.streams.get_mut(&id).ok_or_else(just_deleted)?.stream.kinesis = state;
        Ok(())
    }
}
