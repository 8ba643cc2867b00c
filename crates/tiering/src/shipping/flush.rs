//! What one cut still lacks: each log that may have records which the store has not, and how far it must be shipped.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelog_control::{Map, Standing};
use tidelog_protocol::{Digest, Ending, NodeId, PartitionId, Timestamp};

use super::manifest::is_finished;
use super::{Manifest, Mark, MarkId};
use crate::cut::Cut;

pub(super) struct Flush {
    pub id: MarkId,
    pub cut: Cut,
    pub at: Timestamp,
    /// Each with its mark, once that is known.
    pub wanted: BTreeMap<PartitionId, Option<Ending>>,
    /// Those that cannot be had.
    given_up: BTreeSet<PartitionId>,
}

impl Flush {
    /// A partition that was sealed over `backlog_age` ago is left to its upload, which would otherwise carry its records a second time.
    pub fn new(id: MarkId, (cut, at): (Cut, Timestamp), manifest: &Manifest, backlog_age: Duration) -> Self {
        let (map, mut given_up) = (&cut.map, BTreeSet::new());
        let open = map.streams().flat_map(|stream| map.open_partitions(stream.id));
        let mut wanted = BTreeMap::from_iter(open.map(|partition| (partition.id, None)));
        for (sealed_at, id) in map.unarchived().filter(|(_, id)| !is_finished(*id, map)) {
            let Some(ending) = ending_of(id, map).filter(|it| !has_reached(manifest.end(id), it)) else {
                continue;
            };
            if at - backlog_age <= sealed_at {
                wanted.insert(id, Some(ending));
            } else if map.object(id).is_none() {
                given_up.insert(id);
            }
        }
        Self { id, cut, at, wanted, given_up }
    }

    pub fn on_mark(&mut self, Mark { partition, end, is_sealed }: Mark) {
        if let Some(mark @ None) = self.wanted.get_mut(&partition) {
            *mark = Some(end);
            if is_sealed {
                self.want_children_of(partition);
            }
        }
    }

    /// A child opens only after its coordinator's seal. So one whose coordinator was marked before that had no records at the instant.
    fn want_children_of(&mut self, parent: PartitionId) {
        let intent = self.cut.map.intent_of(parent).filter(|intent| intent.coordinator == parent);
        for child in intent.into_iter().flat_map(|intent| &intent.children) {
            self.wanted.entry(child.id).or_default();
        }
    }

    /// Drops the logs that the store has enough of. `map` is the latest: a partition that has been sealed since the instant has
    /// nobody left to mark it, and its file ends at its seal.
    pub fn review(&mut self, map: &Map, manifest: &Manifest) {
        let mut from = PartitionId(0);
        // Children have higher ids than their parents.
        while let Some(id) = self.wanted.range(from..).next().map(|(id, _)| *id) {
            from = PartitionId(id.0 + 1);
            let was = self.cut.map.standing(id);
            let is_lost = match map.standing(id) {
                _ if matches!(was, Standing::Sealed(_)) => map.standing(id) == Standing::Gone,
                // Its reshard has been rolled back.
                Standing::Gone if matches!(was, Standing::Reserved(intent, _) if !map.has_deleted(intent.stream)) =>
                {
                    self.wanted.remove(&id);
                    continue;
                }
                Standing::Gone | Standing::Paged => true,
                _ => map.is_condemned(id),
            };
            if !is_lost
                && !matches!(was, Standing::Sealed(_))
                && let Some(ending) = ending_of(id, map)
                && self.wanted.insert(id, Some(ending)) == Some(None)
            {
                self.want_children_of(id);
            }
            let is_done = self.wanted[&id].is_some_and(|mark| has_reached(manifest.end(id), &mark));
            if is_done || is_lost {
                self.wanted.remove(&id);
                self.given_up.extend((!is_done).then_some(id));
            }
        }
    }

    /// The logs that the cut goes on without. A coordinator among them may have children with records.
    pub fn behind(&self) -> BTreeSet<PartitionId> {
        let mut behind = BTreeSet::from_iter(self.wanted.keys().chain(&self.given_up).copied());
        let intents = Vec::from_iter(self.cut.map.intents().filter(|it| behind.contains(&it.coordinator)));
        behind.extend(intents.into_iter().flat_map(|it| &it.children).map(|child| child.id));
        behind
    }

    /// Whom to ask for the marks that it lacks.
    pub fn unmarked(&self, map: &Map) -> BTreeMap<NodeId, Vec<PartitionId>> {
        let mut by_node = BTreeMap::<_, Vec<_>>::new();
        for (id, _) in self.wanted.iter().filter(|(_, mark)| mark.is_none()) {
            holders(*id, map).iter().for_each(|node| by_node.entry(*node).or_default().push(*id));
        }
        by_node
    }
}

/// A log without records is not shipped at all. Whoever follows it in a restore finds its tables with its ancestors.
pub(super) fn has_reached(shipped: Option<Ending>, mark: &Ending) -> bool {
    mark.digest == Digest::default()
        || shipped.is_some_and(|it| it.digest == mark.digest && it.position.index >= mark.position.index)
}

pub(super) fn holders(id: PartitionId, map: &Map) -> &[NodeId] {
    match map.standing(id) {
        Standing::Open(partition) | Standing::Sealed(partition) => &partition.replicas,
        Standing::Reserved(_, child) => &child.replicas,
        Standing::Unborn | Standing::Paged | Standing::Gone => &[],
    }
}

fn ending_of(id: PartitionId, map: &Map) -> Option<Ending> {
    if let Standing::Sealed(partition) = map.standing(id) { partition.ending } else { None }
}
