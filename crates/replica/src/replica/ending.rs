//! A replica's last duties: settling unanswered records, naming its children, and becoming a file.

use tidelog_protocol::wire::Decided;
use tidelog_protocol::{Ending, Partition, ProducerId};
use tidelog_storage::Store;

use super::Replica;
use crate::Phase;

impl Replica {
    /// Takes the map's word that the partition has ended. Returns whether this log reaches that far.
    pub fn learn_ending(&mut self, ending: Ending) -> bool {
        if self.published.is_none() && self.group.learn_committed(ending.position) {
            self.published = Some(ending);
        }
        self.published.is_some()
    }

    /// Whether it has applied everything that the partition will ever hold.
    pub fn is_final(&self) -> bool {
        matches!(self.state.phase, Phase::Sealed(..))
            || self.published.is_some_and(|ending| self.group.applied().index >= ending.position.index)
    }

    /// What the partition has made of a session's numbers. Only a final replica may say.
    pub fn finally_decided(&self, producer: ProducerId) -> Option<Decided> {
        self.is_final().then(|| self.state.known_producers().decided(producer))
    }

    /// The children, as this replica's own log tells of them, which is before the map does.
    pub fn children(&self) -> Option<Vec<Partition>> {
        let Phase::Sealed(intent, endings) = &self.state.phase else { return None };
        Some(intent.offspring(Ending::start_after(endings)).collect())
    }

    /// Starts turning the log into the partition's sealed file, if it is complete and matches what was
    /// published. The replica must not be advanced afterwards.
    pub fn finalize(&mut self, partition: &Partition, store: &mut Store) -> bool {
        self.is_final() && self.state.finalize(partition, store)
    }
}
