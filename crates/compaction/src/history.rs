//! What the map says about the markers of a round's transactions. A record's age says nothing, since no timeout bounds a
//! transaction that outlives its coordinators, and its marker may lie in a partition that stays open for a week.

use std::collections::BTreeSet;

use tidelog_control::{Map, Round, Standing, Target};
use tidelog_protocol::{HashRange, Offset, PartitionId, RangeMap, SavedRecord};

use crate::starts::Occupied;

/// The first two are by hash.
#[derive(Default)]
pub(crate) struct History {
    /// A loss may have taken the marker of a record below this, or the ledger that would have written one.
    pub lossy_below: RangeMap<Offset>,
    /// Commit markers below this have had their time, and the round has every partition that could have their records.
    pub spent_below: RangeMap<Offset>,
    pub occupied: Occupied,
}

impl History {
    pub fn of(round: &Round, map: &Map) -> Self {
        let mut history = Self { occupied: Occupied::of(round.stream, map), ..Self::default() };
        if !map.knows_of_transactions(Some(round.stream)) {
            return history;
        }
        let sources = round.partitions().map(|it| (it.id, it.range, it.ending.offset));
        history.lossy_below = map.markers_lost_below(round.stream, sources);
        let members = BTreeSet::from_iter(round.targets.iter().flat_map(|it| &it.members).map(|it| it.id));
        let spent = Vec::from_iter(round.targets.iter().filter(|it| it.drops_tombstones_below > 0));
        // A controller of release 0.3 leaves earlier partitions out.
        if has_all_ancestors(&spent, &members, map) {
            for Target { members, drops_tombstones_below, .. } in spent {
                let end = members[members.len() - 1].ending.offset;
                history.spent_below.raise(members[0].range, end.min(*drops_tombstones_below));
            }
        }
        history
    }

    pub fn may_have_lost_its_marker(&self, saved: &SavedRecord<'_>) -> bool {
        saved.offset < *self.lossy_below.get(saved.record.hash)
    }

    pub fn has_spent_markers(&self) -> bool {
        self.spent_below.within(HashRange::ALL).any(|(_, below)| *below > 0)
    }

    pub fn is_spent(&self, saved: &SavedRecord<'_>) -> bool {
        saved.offset < *self.spent_below.get(saved.record.hash)
    }
}

/// Whether every partition that has earlier records of these targets' hashes is among the `members`.
fn has_all_ancestors(targets: &[&Target], members: &BTreeSet<PartitionId>, map: &Map) -> bool {
    let mut last = RangeMap::<PartitionId>::default();
    for target in targets {
        last.update(target.members[0].range, |it| *it = target.id().max(*it));
    }
    let mut unvisited = BTreeSet::from_iter(targets.iter().map(|it| it.id()));
    while let Some(id) = unvisited.pop_last() {
        let Standing::Sealed(partition) = map.standing(id) else { continue };
        if last.within(partition.range).any(|(_, last)| id <= *last) {
            if !members.contains(&id) && partition.ending.is_some_and(|it| it.bytes > 0) {
                return false;
            }
            unvisited.extend(&partition.parents);
        }
    }
    true
}
