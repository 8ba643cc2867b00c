//! The nodes of the cluster, by incarnation.
//!
//! Ids and boots are random, so they do not say which of two came later. One that has never been seen
//! is taken to be the newest. One that was replaced comes back only with proof that it is running
//! *after* its replacement: it has seen the map that replaced it. A late report has no such proof, and
//! a node that was wrongly replaced, or restored from a backup, soon has.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tidelog_protocol::{Address, BootId, Member, NodeId, Numbered, PartitionId, Versions, marks};

use crate::Registration;

const PAST_BOOTS: usize = 4;
const RETIRED_NODES: usize = 1024;

/// One incarnation of a node.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct NodeInfo {
    /// Who and where it is.
    pub member: Member,
    /// The nodes that may fail together with it.
    pub zone: String,
    /// Where Kafka clients can dial it, if it listens for them.
    pub kafka: Option<Address>,
    /// The cluster versions that its build speaks.
    pub versions: Versions,
    /// Its latest known run. It is zero, which no run is, for a bootstrap node that has yet to report.
    pub boot: BootId,
    /// The index that registered that run.
    pub boot_since: u64,
    /// Whether it has been told to give up its load.
    pub draining: bool,
    /// Whether another incarnation has taken its address, which makes it dead.
    pub superseded: bool,
    past_boots: VecDeque<BootId>,
    pub(crate) placed: BTreeSet<PartitionId>,
}

impl NodeInfo {
    /// Its last few runs, the latest first.
    pub fn boots(&self) -> impl Iterator<Item = BootId> {
        [self.boot].into_iter().chain(self.past_boots.iter().copied()).filter(|boot| boot.0 != 0)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Roster {
    nodes: BTreeMap<NodeId, NodeInfo>,
    /// Incarnations that were superseded or removed, and at which index, oldest first. This outlasts their entries.
    retired: VecDeque<(NodeId, u64)>,
}

impl Roster {
    pub fn get(&self, id: NodeId) -> Option<&NodeInfo> {
        self.nodes.get(&id)
    }

    pub fn get_mut(&mut self, id: NodeId) -> Option<&mut NodeInfo> {
        self.nodes.get_mut(&id)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &NodeInfo> {
        self.nodes.values()
    }

    pub fn has_had_several(&self) -> bool {
        self.nodes.len() > 1 || !self.retired.is_empty()
    }

    pub fn admit(&mut self, member: &Member) -> &mut NodeInfo {
        self.nodes.entry(member.id).or_insert_with(|| NodeInfo {
            member: member.clone(),
            zone: String::new(),
            kafka: None,
            versions: Versions::default(),
            boot: BootId(0),
            boot_since: 0,
            draining: false,
            superseded: false,
            past_boots: VecDeque::new(),
            placed: BTreeSet::new(),
        })
    }

    /// Whether `claim` differs from the roster, and is not an echo of the past.
    pub fn is_news(&self, claim: &Registration) -> bool {
        match self.get(claim.member.id) {
            Some(node) if !node.superseded => {
                let is_echo = node.past_boots.contains(&claim.boot) && claim.map_index < node.boot_since;
                node.boot != claim.boot && !is_echo
            }
            _ => !self.retired.iter().any(|&(id, at)| id == claim.member.id && claim.map_index < at),
        }
    }

    pub fn register(&mut self, index: u64, claim: &Registration) {
        if !self.is_news(claim) {
            return;
        }
        let Member { id, address } = &claim.member;
        let mut others = self.nodes.values_mut().filter(|node| node.member.id != *id && !node.superseded);
        if let Some(predecessor) = others.find(|node| node.member.address == *address) {
            marks::reached("node superseded");
            predecessor.superseded = true;
            // Nobody can call off its drain now, and its disk may yet be put back.
            predecessor.draining = false;
            let predecessor = predecessor.member.id;
            self.retire(index, predecessor);
        }
        let node = self.admit(&claim.member);
        if node.boot != claim.boot {
            node.past_boots.truncate(PAST_BOOTS - 1);
            node.past_boots.push_front(node.boot);
        }
        (node.member, node.zone, node.kafka) =
            (claim.member.clone(), claim.zone.clone(), claim.kafka.clone());
        node.versions = claim.versions;
        (node.boot, node.boot_since, node.superseded) = (claim.boot, index, false);
    }

    pub fn forget(&mut self, index: u64, id: NodeId) {
        if self.nodes.remove(&id).is_some_and(|node| !node.superseded) {
            self.retire(index, id);
        }
    }

    /// Whether `nodes` could be a Raft group: known, distinct, and not none.
    pub fn is_group(&self, nodes: &[NodeId]) -> bool {
        let is_new_and_known = |(n, id)| !nodes[..n].contains(id) && self.nodes.contains_key(id);
        (1..=usize::from(u8::MAX)).contains(&nodes.len()) && nodes.iter().enumerate().all(is_new_and_known)
    }

    pub fn place(&mut self, partition: PartitionId, nodes: &[NodeId]) {
        for id in nodes {
            if let Some(node) = self.get_mut(*id) {
                node.placed.insert(partition);
            }
        }
    }

    pub fn unplace(&mut self, partition: PartitionId, nodes: &[NodeId]) {
        for id in nodes {
            if let Some(node) = self.get_mut(*id) {
                node.placed.remove(&partition);
            }
        }
    }

    fn retire(&mut self, index: u64, id: NodeId) {
        if self.retired.len() == RETIRED_NODES {
            self.retired.pop_front();
        }
        self.retired.push_back((id, index));
    }
}
