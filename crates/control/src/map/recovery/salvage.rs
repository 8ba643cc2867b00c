//! What stopped nodes' folders held, and how far that can be trusted to be all that was saved.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::{
    BootId, Ending, Intent, IntentId, LogPosition, NodeId, Numbered, Offset, PartitionId,
};

use super::tails::{leads_to, meet_every_majority};
use crate::Remains;
use crate::map::{Map, Object};

/// What one stopped node held, and has put in the store.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct Folder {
    /// The node.
    pub node: NodeId,
    /// The runs of the node that it has been through, oldest first. The last is the salvage itself.
    pub boots: Vec<BootId>,
    /// Whether it has every log that it ever made.
    pub is_intact: bool,
    /// Its logs and files.
    pub logs: BTreeMap<PartitionId, Salvaged>,
    /// The objects that were missing or damaged, each with one that has its records under another name.
    #[number(1)]
    pub replacements: BTreeMap<PartitionId, (Object, Object)>,
}

/// One log or file of a [`Folder`].
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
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
    /// An entry that it has had while it was sound, and its node knew of no later term.
    #[number(1)]
    pub accepted: Option<LogPosition>,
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
    /// The unsealed partitions of which too few logs are intact to say that none of the best one has been replaced.
    unproven: BTreeSet<PartitionId>,
    /// How parents really ended, by the word of their children.
    real_endings: BTreeMap<PartitionId, Ending>,
    /// Of those that are unproven, the last entry that a majority has had in its own term. No later leader can lack it.
    committed: BTreeMap<PartitionId, LogPosition>,
}

impl Salvaged {
    /// How many of its records are not known to be committed.
    pub fn tail_records(&self) -> u64 {
        self.remains.ending.offset.saturating_sub(self.sure_offset())
    }

    fn has_tail(&self) -> bool {
        self.tail_records() > 0
    }

    fn sure_offset(&self) -> Offset {
        self.committed.offset.max(self.remains.start.unwrap_or(0))
    }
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

impl Map {
    /// For a restore. It names the folders' [replacements](Folder::replacements) wherever it has the object that they replace.
    pub fn adopt_replacements(&mut self, folders: &[Folder]) {
        for (id, (bad, replacement)) in folders.iter().flat_map(|it| &it.replacements) {
            if let Some(entry) = self.partitions.get_mut(id).filter(|it| it.object == Some(*bad)) {
                entry.object = Some(*replacement);
            }
        }
    }
}

impl<'a> Salvage<'a> {
    pub fn new(map: &Map, all: &'a [Folder]) -> Self {
        let current = all.iter().filter(|folder| !folder.is_outdated(map, all)).collect();
        let (unproven, real_endings, committed) = Default::default();
        let mut salvage = Self { all, current, unproven, real_endings, committed };
        let parents = map.intents().flat_map(|intent| intent.parents().map(move |id| (id, intent)));
        salvage.real_endings =
            parents.filter_map(|(id, intent)| Some((id, salvage.ending_by_a_child(id, intent)?))).collect();
        let open = map.all_open().map(|it| (it.partition.id, &it.partition.replicas));
        let reserved = map.intents().flat_map(|it| &it.children).map(|child| (child.id, &child.replicas));
        let is_unproven = |(id, replicas): &(_, &Vec<_>)| {
            !meet_every_majority(salvage.intact(*id, replicas), replicas.len())
        };
        let unproven = Vec::from_iter(open.chain(reserved).filter(is_unproven));
        let committed =
            |(id, replicas): &(_, &Vec<_>)| Some((*id, salvage.accepted_by_a_majority(*id, replicas)?));
        salvage.committed = unproven.iter().filter_map(committed).collect();
        salvage.unproven = unproven.into_iter().map(|(id, _)| id).collect();
        salvage
    }

    /// The logs of one partition that could be read, the best last. By Raft's order, that has all that any other
    /// knows to be committed.
    pub fn logs(&self, id: PartitionId) -> Vec<&'a Salvaged> {
        let mut logs: Vec<_> = self.all.iter().filter_map(|folder| folder.logs.get(&id)).collect();
        logs.retain(|log| log.object.is_some() || log.remains.start.is_none());
        logs.sort_by_key(|log| log.remains.ending.position);
        let real = self.real_endings.get(&id);
        if real.is_some() || self.unproven.contains(&id) {
            let is_sure = |log: &Salvaged| {
                !log.has_tail()
                    || real.map_or(self.is_committed(&log.remains), |real| leads_to(&log.remains, real))
            };
            let sure_to = logs.iter().filter(|log| is_sure(log)).map(|log| log.remains.ending.offset).max();
            // A salvage lists such a log twice, once without its tail. That of an earlier build did not.
            logs.retain(|log| is_sure(log) || Some(log.sure_offset()) > sure_to);
            logs.sort_by_key(|log| log.remains.ending.offset);
        }
        logs
    }

    /// Whether a majority has had all of a log that is unproven, in the term of its last entry.
    pub fn is_committed(&self, remains: &Remains) -> bool {
        let last = remains.ending.position;
        self.committed.get(&remains.partition).is_some_and(|it| it.term == last.term && last <= *it)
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

    /// It does not matter how old the folders are.
    fn accepted_by_a_majority(&self, id: PartitionId, replicas: &[NodeId]) -> Option<LogPosition> {
        let accepted =
            Vec::from_iter(self.all.iter().filter_map(|it| Some((it.node, it.logs.get(&id)?.accepted?))));
        let has_had = |node: NodeId, entry: LogPosition| {
            accepted.iter().any(|(its, last)| *its == node && last.term == entry.term && entry <= *last)
        };
        let has_majority = |entry: &LogPosition| {
            2 * replicas.iter().filter(|node| has_had(**node, *entry)).count() > replicas.len()
        };
        accepted.iter().map(|it| it.1).filter(has_majority).max()
    }

    /// How many replicas seem to have all that they acknowledged. A node's copies count once.
    fn intact(&self, id: PartitionId, replicas: &[NodeId]) -> usize {
        let is_intact = |it: &Folder| it.logs.get(&id).map_or(it.is_intact, |log| log.is_intact);
        let is_salvaged = |node: &&NodeId| self.current.iter().any(|it| it.node == **node && is_intact(it));
        replicas.iter().filter(is_salvaged).count()
    }

    /// Goes by that.
    fn by_count(&self, id: PartitionId, map: &Map) -> Completeness {
        let replicas = map.entry(id).map_or(&[][..], |entry| &entry.partition.replicas);
        let (intact, replicas) = (self.intact(id, replicas), replicas.len());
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
