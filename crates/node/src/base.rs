//! The parts of a node that everything it hosts shares.

use tidelog_consensus::Surroundings;
use tidelog_protocol::{FastMap, LogId, NodeId, Now, Random, Timestamp, marks};
use tidelog_storage::Store;

use crate::links::Links;
use crate::suspicion::Suspicion;

pub(crate) struct Base {
    pub me: NodeId,
    pub now: Now,
    /// The controller's last word on the time of day, which rests on several clocks. It is at least this late.
    pub earliest_time: Timestamp,
    pub store: Store,
    pub links: Links,
    pub random: Random,
    pub suspicion: Suspicion,
    /// Who was last known to lead the groups that this node has no replica of.
    pub leader_hints: FastMap<LogId, NodeId>,
    /// The last ticket given to the store with a question.
    pub last_ticket: u64,
    pub stopping: bool,
}

impl Base {
    pub fn around(&mut self) -> Surroundings<'_> {
        let reluctant = self.is_reluctant();
        let mut now = self.now;
        if now.wall < self.earliest_time && marks::rule("no record is dated before the cluster's clock") {
            now.wall = self.earliest_time;
        }
        Surroundings {
            now,
            store: &mut self.store,
            peers: &mut self.links,
            random: &mut self.random,
            reluctant,
        }
    }

    pub fn is_reluctant(&self) -> bool {
        self.stopping || self.store.is_full()
    }
}
