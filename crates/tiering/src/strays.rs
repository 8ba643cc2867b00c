//! Finding the nodes that see another store than most voters do.
//!
//! A replica of the bucket lacks the catalogue that the leader has just written to the real one, and the other way round. So
//! the leader asks the other voters for that catalogue, and the holders of any partition whose object it has missed.
//! Nothing tells which store is the real one, so the majority's counts, but nothing is let go while a voter disagrees.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_control::{AT_ODDS_ON_THE_STORE, Map, STRAYS_FROM_THE_STORE, Standing};
use tidelog_protocol::{ClusterId, NodeId, PartitionId};

use crate::{Bucket, Catalogue, Error, Name, catalogue, record};

/// For how many rounds a voter that has not said what it finds may yet disagree. Its store may be down for good.
const ROUNDS_TO_ANSWER: u32 = 6;

const MUTE: &str = "it does not say whether it finds the metadata leader's catalogues there";

#[derive(Default)]
pub(crate) struct Strays {
    /// The voters that have yet to answer this leader, or that disagreed until their store failed. Each has its rounds left.
    awaited: BTreeMap<NodeId, u32>,
    /// For how many rounds each voter that is up has been asked in vain.
    unanswered: BTreeMap<NodeId, u32>,
    /// Whether each node last found the leader's catalogue. One that cannot use a store at all says so itself.
    answers: BTreeMap<NodeId, bool>,
    /// Those that have found it since another last began not to. Until then the leader may have seen another store.
    backers: BTreeSet<NodeId>,
    /// The partitions whose objects have been missed since the last questions.
    pub missed: BTreeSet<PartitionId>,
    /// The catalogue that those were about. It is 0 before the first.
    asked_about: u64,
    is_outvoted: bool,
    is_backed: bool,
}

impl Strays {
    /// Whom to ask about the catalogue `number`, of which `lookers` are asked about every new one.
    pub fn whom_to_ask(&mut self, map: &Map, number: u64, lookers: Vec<NodeId>) -> BTreeSet<NodeId> {
        self.answers.retain(|id, _| map.node(*id).is_some_and(|it| !it.superseded));
        self.awaited.retain(|_, rounds| std::mem::replace(rounds, rounds.saturating_sub(1)) > 1);
        if self.asked_about == 0 {
            self.awaited.extend(lookers.iter().map(|id| (*id, ROUNDS_TO_ANSWER)));
        }
        let mut nodes = BTreeSet::from_iter(self.answers.iter().filter(|it| !it.1).map(|it| *it.0));
        nodes.extend(self.awaited.keys());
        let is_due = |id: &NodeId| map.must_look(*id) && !map.silent().contains(id);
        self.unanswered.retain(|id, _| is_due(id));
        nodes.extend(self.unanswered.keys());
        if std::mem::replace(&mut self.asked_about, number) != number || !nodes.is_empty() {
            lookers
                .iter()
                .filter(|id| is_due(id))
                .for_each(|id| *self.unanswered.entry(*id).or_default() += 1);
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
        let has_disagreed = self.answers.remove(&node) == Some(false);
        if !has_disagreed && has_found == Some(false) {
            self.backers.clear();
        }
        if has_found.is_some() {
            self.awaited.remove(&node);
            self.unanswered.remove(&node);
        } else if has_disagreed {
            self.awaited.insert(node, ROUNDS_TO_ANSWER);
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

    /// Whether a voter that is up sees another store, or may be about to say so. The controller learns of that only with its next report.
    pub fn is_disputed(&self, map: &Map) -> bool {
        let may_disagree = |id| self.answers.get(id) == Some(&false) || self.awaited.contains_key(id);
        map.voters().iter().any(|id| may_disagree(id) && !map.silent().contains(id))
    }

    /// What to say of another node, if it does, or may.
    pub fn error_of(&self, node: NodeId) -> Option<&'static str> {
        let has_majority = self.is_outvoted || self.is_backed;
        let error = if has_majority { STRAYS_FROM_THE_STORE } else { AT_ODDS_ON_THE_STORE };
        let is_mute = self.unanswered.get(&node).is_some_and(|rounds| *rounds > ROUNDS_TO_ANSWER);
        (self.answers.get(&node) == Some(&self.is_outvoted)).then_some(error).or(is_mute.then_some(MUTE))
    }

    /// Whether there are some `lookers`, and all of them find the leader's catalogues.
    pub fn all_agree(&self, lookers: &[NodeId]) -> bool {
        !lookers.is_empty() && lookers.iter().all(|node| self.answers.get(node) == Some(&true))
    }
}

/// What a node finds when it looks for the leader's catalogue.
pub(crate) enum Finding {
    There,
    /// The store is the cluster's, or may have been until a restore. Either it or the leader's is a replica of the bucket.
    Absent,
    /// The store is an unrelated cluster's. It cannot be the real one, so no file need be kept for its sake.
    Foreign(ClusterId),
}

/// Looks for the catalogue of `cluster` that begins so. It fails if the store does, or has none at all.
pub(crate) async fn find(
    bucket: &dyn Bucket,
    cluster: ClusterId,
    (number, heading): (u64, &[u8]),
) -> Result<Finding, Error> {
    if record::begins_with(bucket, Name::Catalogue(number), heading).await? {
        return Ok(Finding::There);
    }
    let newest = *catalogue::numbers(bucket).await?.last().ok_or_else(catalogue::none_found)?;
    // A catalogue names only the last cluster before its own. So one that was restored may have been this one's.
    let is_foreign = |it: &Catalogue| it.cluster != cluster && it.restored.is_none();
    // One that cannot be read may be the cluster's.
    let foreign = Catalogue::read(bucket, newest).await.ok().filter(is_foreign);
    Ok(foreign.map_or(Finding::Absent, |it| Finding::Foreign(it.cluster)))
}
