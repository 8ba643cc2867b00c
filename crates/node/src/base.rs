//! The parts of a node that everything it hosts shares.

use tidelog_consensus::Surroundings;
use tidelog_protocol::{FastMap, Instant, LogId, NodeId, Now, Random, TimeOfDay};
use tidelog_storage::Store;

use crate::links::Links;
use crate::suspicion::Suspicion;

pub(crate) struct Base {
    pub me: NodeId,
    pub now: Now,
    /// The controller's last word on the time of day, which rests on several clocks, and when it came.
    pub heard_time: Option<(Instant, TimeOfDay)>,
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
    /// The cluster's time, run on by the monotonic clock.
    pub fn time_of_day(&self) -> Option<TimeOfDay> {
        self.heard_time.map(|(at, time)| time + (self.now.instant - at))
    }

    pub fn around(&mut self) -> Surroundings<'_> {
        let reluctant = self.is_reluctant();
        Surroundings {
            now: self.now,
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
