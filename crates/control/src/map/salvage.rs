//! What stopped nodes' folders held, and how far that can be trusted to be all that was saved.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidelog_protocol::{BootId, Ending, Intent, IntentId, NodeId, PartitionId};

use super::{Map, Object};
use crate::Remains;

/// What one stopped node held, and has put in the store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Folder {
    /// The node.
    pub node: NodeId,
    /// The runs of the node that it has been through, oldest first. The last is the salvage itself.
    pub boots: Vec<BootId>,
    /// Whether it has every log that it ever made.
    pub is_intact: bool,
    /// Its logs and files.
    pub logs: BTreeMap<PartitionId, Salvaged>,
}

/// One log or file of a [`Folder`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salvaged {
    /// How far it goes.
    pub remains: Remains,
    /// How far it is known to be committed. A later leader may have saved other records in place of the rest.
    pub committed: Ending,
    /// The reshard for which it has stopped taking writes, if it has.
    pub stopped_for: Option<IntentId>,
    /// How its parents ended, if they opened it.
    pub parents_endings: Vec<Ending>,
    /// Whether it has every entry that it ever acknowledged.
    pub is_intact: bool,
    /// The records, unless the partition never opened there.
    pub object: Option<Object>,
}

/// Whether what is kept of a partition has every record that its keys saved, up to its children in the map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Completeness {
    MayBeShort,
    WholeUnlessAFolderIsOld,
    Whole,
}

/// The folders that have been salvaged of one cluster.
pub(super) struct Salvage<'a> {
    all: &'a [Folder],
    /// Those whose nodes cannot have saved anything since.
    current: Vec<&'a Folder>,
}

impl Folder {
    /// Whether the node has been started since the folder was salvaged or copied, and may have saved more. A node
    /// that starts on a salvaged folder first publishes an empty one, since the map may never reach the store.
    pub fn is_outdated(&self, map: &Map, all: &[Self]) -> bool {
        let registered = map.node(self.node).and_then(|node| node.boots().next());
        let follows = |other: &Self| other.boots.iter().rev().skip(1).any(|it| Some(it) == self.boots.last());
        registered.is_some_and(|boot| !self.boots.contains(&boot)) || all.iter().any(follows)
    }
}

impl<'a> Salvage<'a> {
    pub fn new(map: &Map, all: &'a [Folder]) -> Self {
        Self { all, current: all.iter().filter(|folder| !folder.is_outdated(map, all)).collect() }
    }

    /// The logs of one partition that could be read, the best last. By Raft's order, that has all that any other
    /// knows to be committed.
    pub fn logs(&self, id: PartitionId) -> Vec<&'a Salvaged> {
        let mut logs: Vec<_> = self.all.iter().filter_map(|folder| folder.logs.get(&id)).collect();
        logs.retain(|log| log.object.is_some() || log.remains.start.is_none());
        logs.sort_by_key(|log| log.remains.ending.position);
        logs
    }

    /// Judges the best log of a partition whose ending was not in the map. `settled` are the intents that were
    /// under way, which `map` has now ended as the best logs say.
    pub fn completeness(&self, id: PartitionId, map: &Map, settled: &[Intent]) -> Completeness {
        let (by_count, entry) = (self.by_count(id, map), map.entry(id));
        if let Some(ending) = entry.and_then(|entry| entry.partition.ending) {
            return match settled.iter().find_map(|intent| self.ending_by_a_child(id, intent)) {
                Some(real) if real.digest == ending.digest => Completeness::Whole,
                Some(_) => Completeness::MayBeShort,
                None => by_count,
            };
        }
        // It is left open. If its log has stopped for a reshard, its keys may have gone on in a child.
        let Some(stopped_for) = self.logs(id).pop().and_then(|log| log.stopped_for) else { return by_count };
        match settled.iter().find(|intent| intent.id == stopped_for) {
            Some(rolled_back) => by_count.min(self.by_count(rolled_back.coordinator, map)),
            None if map.has_ended(stopped_for) => by_count,
            None => Completeness::MayBeShort,
        }
    }

    /// How a parent of `intent` really ended, if a child has opened.
    fn ending_by_a_child(&self, id: PartitionId, intent: &Intent) -> Option<Ending> {
        let place = intent.parents().position(|parent| parent == id)?;
        let mut logs = intent.children.iter().flat_map(|child| self.logs(child.id));
        logs.find_map(|log| log.parents_endings.get(place).copied())
    }

    /// Goes by how many replicas seem to have all that they acknowledged. A node's copies count once.
    fn by_count(&self, id: PartitionId, map: &Map) -> Completeness {
        let replicas = map.entry(id).map_or(&[][..], |entry| &entry.partition.replicas);
        let is_intact = |it: &Folder| it.logs.get(&id).map_or(it.is_intact, |log| log.is_intact);
        let is_salvaged = |node: &&NodeId| self.current.iter().any(|it| it.node == **node && is_intact(it));
        let (intact, replicas) = (replicas.iter().filter(is_salvaged).count(), replicas.len());
        // Each saved record is in a majority, so the best log of any majority has them all. But a folder from an
        // old snapshot looks intact. Only a majority that holds without any one of them cannot be fooled.
        if 2 * intact <= replicas {
            Completeness::MayBeShort
        } else if intact >= replicas.min(replicas / 2 + 2) {
            Completeness::Whole
        } else {
            Completeness::WholeUnlessAFolderIsOld
        }
    }
}
