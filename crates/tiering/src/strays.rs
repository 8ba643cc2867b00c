//! Finding the nodes that see another store than most voters do.
//!
//! A replica of the bucket lacks the catalogue that the leader has just written to the real one, and the other way round. So
//! the leader asks the other voters for that catalogue, and the holders of any partition whose object it has missed.
//! Nothing tells which store is the real one, so the majority's counts, but nothing is let go while a voter disagrees.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_control::{AT_ODDS_ON_THE_STORE, Map, STRAYS_FROM_THE_STORE, Standing};
use tidelog_protocol::{NodeId, PartitionId};

use crate::{Bucket, Error, Name, catalogue, record};

#[derive(Default)]
pub(crate) struct Strays {
    /// Whether each node last found the leader's catalogue. One that cannot use a store at all says so itself.
    answers: BTreeMap<NodeId, bool>,
    /// Those that have found it since another last began not to. Until then the leader may have seen another store.
    backers: BTreeSet<NodeId>,
    /// The partitions whose objects have been missed since the last questions.
    pub missed: BTreeSet<PartitionId>,
    /// The catalogue that those were about.
    asked_about: u64,
    is_outvoted: bool,
    is_backed: bool,
}

impl Strays {
    /// Whom to ask about the catalogue `number`, of which `lookers` are asked about every new one.
    pub fn whom_to_ask(&mut self, map: &Map, number: u64, lookers: Vec<NodeId>) -> BTreeSet<NodeId> {
        self.answers.retain(|id, _| map.node(*id).is_some_and(|it| !it.superseded));
        let mut nodes = BTreeSet::from_iter(self.answers.iter().filter(|it| !it.1).map(|it| *it.0));
        if std::mem::replace(&mut self.asked_about, number) != number || !nodes.is_empty() {
            nodes.extend(lookers);
        }
        for id in std::mem::take(&mut self.missed) {
            if let Standing::Sealed(partition) = map.standing(id) {
                nodes.extend(&partition.replicas);
            }
        }
        nodes
    }

    pub fn on_answer(&mut self, map: &Map, node: NodeId, has_found: Option<bool>) {
        if self.answers.remove(&node) != Some(false) && has_found == Some(false) {
            self.backers.clear();
        }
        self.backers.extend(has_found.filter(|it| *it).map(|_| node));
        let backers = map.voters().iter().filter(|id| self.backers.contains(id));
        self.is_backed = 2 * (1 + backers.count()) > map.voters().len();
        self.answers.extend(has_found.map(|it| (node, it)));
        let against = map.voters().iter().filter(|id| self.answers.get(id) == Some(&false));
        self.is_outvoted = 2 * against.count() > map.voters().len();
    }

    /// Whether it is the leader that sees another store than most.
    pub fn is_outvoted(&self) -> bool {
        self.is_outvoted
    }

    /// Whether a voter that is up sees another store. The controller learns of that only with its next report.
    pub fn is_disputed(&self, map: &Map) -> bool {
        map.voters().iter().any(|id| self.answers.get(id) == Some(&false) && !map.silent().contains(id))
    }

    /// What to say of another node, if it does, or may.
    pub fn error_of(&self, node: NodeId) -> Option<&'static str> {
        let has_majority = self.is_outvoted || self.is_backed;
        let error = if has_majority { STRAYS_FROM_THE_STORE } else { AT_ODDS_ON_THE_STORE };
        (self.answers.get(&node) == Some(&self.is_outvoted)).then_some(error)
    }

    /// Whether there are some `lookers`, and all of them find the leader's catalogues.
    pub fn all_agree(&self, lookers: &[NodeId]) -> bool {
        !lookers.is_empty() && lookers.iter().all(|node| self.answers.get(node) == Some(&true))
    }
}

/// Whether this store has the catalogue that begins so, unless it fails or has none at all.
pub(crate) async fn finds(bucket: &dyn Bucket, number: u64, heading: &[u8]) -> Result<bool, Error> {
    if record::begins_with(bucket, Name::Catalogue(number), heading).await? {
        return Ok(true);
    }
    catalogue::numbers(bucket).await?.first().map(|_| false).ok_or_else(catalogue::none_found)
}
