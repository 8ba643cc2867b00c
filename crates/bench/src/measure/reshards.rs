//! When each seal happened and how long it stopped writes, worked out from where records landed.
//!
//! The lineage says only when a reshard was *published*, which can be much later than its seal. But the
//! seal came after the last record that a parent took, and about when the first record that went to a
//! child was sent. Under load those two are a millisecond apart.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidelog_protocol::{FastMap, FastSet, HashRange, Partition, PartitionId};

use super::{Seal, Waits};
use crate::clock::{MILLISECOND, Micros, SECOND};

/// How long after something happened the workers' reports and the lineage can be trusted to show it.
const NEWS_DELAY: Micros = 750 * MILLISECOND;

/// The first and last of a partition's writes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Activity {
    pub intended: (Micros, Micros),
    pub acknowledged: (Micros, Micros),
    /// Of all its keys and values.
    pub saved_bytes: u64,
}

impl Activity {
    #[inline]
    pub fn of(intended: Micros, acknowledged: Micros) -> Self {
        Self { intended: (intended, intended), acknowledged: (acknowledged, acknowledged), saved_bytes: 0 }
    }

    #[inline]
    pub fn with(self, other: Self) -> Self {
        let hull = |a: (Micros, Micros), b: (Micros, Micros)| (a.0.min(b.0), a.1.max(b.1));
        Self {
            intended: hull(self.intended, other.intended),
            acknowledged: hull(self.acknowledged, other.acknowledged),
            saved_bytes: self.saved_bytes + other.saved_bytes,
        }
    }

    pub fn add_to(self, partition: PartitionId, all: &mut FastMap<PartitionId, Self>) {
        all.entry(partition).and_modify(|known| *known = known.with(self)).or_insert(self);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    Split,
    Merge,
    Roll,
}

#[derive(Debug)]
struct Reshard {
    parents: Vec<PartitionId>,
    children: Vec<(PartitionId, HashRange)>,
    published: Micros,
    /// Fixed once it has been announced to the readers.
    sealed: Option<Micros>,
}

#[derive(Debug, Default)]
pub struct Reshards {
    pub activity: FastMap<PartitionId, Activity>,
    known: FastSet<PartitionId>,
    open_at_first: usize,
    /// By their first parent.
    reshards: BTreeMap<PartitionId, Reshard>,
}

impl Reshards {
    pub fn knows(&self, partition: PartitionId) -> bool {
        self.known.contains(&partition)
    }

    /// Notes a partition that is older than the first phase.
    pub fn inherit(&mut self, partition: PartitionId, is_open: bool) {
        self.open_at_first += usize::from(is_open);
        self.known.insert(partition);
    }

    pub fn learn(&mut self, child: &Partition, published: Micros) {
        if let (true, Some(&first)) = (self.known.insert(child.id), child.parents.first()) {
            let parents = child.parents.clone();
            let reshard = Reshard { parents, children: Vec::new(), published, sealed: None };
            self.reshards.entry(first).or_insert(reshard).children.push((child.id, child.range));
        }
    }

    /// The seals that have not been announced yet, and the moment up to which there are no others, given
    /// that the lineage was last learned at `described`.
    pub fn announce(&mut self, described: Micros) -> (Vec<Seal>, Micros) {
        let settled = described.saturating_sub(NEWS_DELAY);
        let unpublished = self.activity.iter().filter(|(id, _)| !self.known.contains(id));
        let mut known_until = unpublished.map(|(_, child)| child.intended.0).fold(settled, Micros::min);
        let mut seals = Vec::new();
        for reshard in self.reshards.values_mut().filter(|reshard| reshard.sealed.is_none()) {
            let at = reshard.estimate_seal(&self.activity);
            if reshard.published <= settled {
                reshard.sealed = Some(at);
                seals.extend(reshard.children.iter().map(|&(_, range)| Seal { at, range }));
            } else {
                known_until = known_until.min(at);
            }
        }
        (seals, known_until)
    }

    /// Each reshard, and when its parents were sealed.
    pub fn seals(&self) -> impl Iterator<Item = (Kind, Micros)> {
        self.reshards.values().map(|reshard| (reshard.kind(), reshard.sealed.unwrap_or(reshard.published)))
    }

    /// How many partitions were open just before `moment`.
    pub fn open_at(&self, moment: Micros) -> usize {
        let count = |kind| self.seals().filter(|seal| seal.0 == kind && seal.1 < moment).count();
        (self.open_at_first + count(Kind::Split)).saturating_sub(count(Kind::Merge))
    }

    /// For each reshard that a write was waiting on, how long its range acknowledged none.
    pub fn pauses(&self) -> Waits {
        let mut pauses = Waits::default();
        self.reshards.values().filter_map(|r| r.pause(&self.activity)).for_each(|pause| pauses.record(pause));
        pauses
    }
}

impl Reshard {
    fn kind(&self) -> Kind {
        match (self.parents.len(), self.children.len()) {
            (1, 1) => Kind::Roll,
            (1, _) => Kind::Split,
            _ => Kind::Merge,
        }
    }

    fn estimate_seal(&self, activity: &FastMap<PartitionId, Activity>) -> Micros {
        let children = self.children.iter().filter_map(|(id, _)| activity.get(id));
        let no_later = children.map(|child| child.intended.0).fold(self.published, Micros::min);
        let parents = self.parents.iter().filter_map(|id| activity.get(id));
        parents.map(|parent| parent.intended.1).fold(no_later, Micros::max)
    }

    fn pause(&self, activity: &FastMap<PartitionId, Activity>) -> Option<Micros> {
        let parents = self.parents.iter().filter_map(|id| activity.get(id));
        let children = self.children.iter().filter_map(|(id, _)| activity.get(id));
        let awaited = children.filter(|child| child.intended.0 < self.published + SECOND);
        let pause = |child: &Activity| {
            // An acknowledgement that was held up on its way says nothing of when a parent stopped. But that cannot
            // have been before the last of its records was sent.
            let stop_of = |parent: &Activity| match parent.acknowledged.1 {
                at if at < child.acknowledged.0 => at,
                _ => parent.intended.1,
            };
            let stopped = parents.clone().map(stop_of).min().unwrap_or(0);
            child.acknowledged.0.saturating_sub(stopped.max(child.intended.0))
        };
        awaited.map(pause).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seal_is_dated_by_the_writes_around_it_and_awaited_until_it_is_published() {
        let (parent, child) = (PartitionId(1), PartitionId(2));
        let mut reshards = Reshards::default();
        reshards.inherit(parent, true);
        Activity::of(5 * SECOND, 5 * SECOND + 2_000).add_to(parent, &mut reshards.activity);
        Activity::of(5 * SECOND + 100, 5 * SECOND + 9_000).add_to(child, &mut reshards.activity);
        assert_eq!(reshards.announce(8 * SECOND), (vec![], 5 * SECOND + 100));

        let (stream, children, replicas, start, ending) = Default::default();
        let (id, range, parents) = (child, HashRange::ALL, vec![parent]);
        reshards
            .learn(&Partition { id, stream, range, parents, children, replicas, start, ending }, 9 * SECOND);
        let seal = Seal { at: 5 * SECOND + 100, range };
        assert_eq!(reshards.announce(10 * SECOND), (vec![seal], 10 * SECOND - NEWS_DELAY));
        assert_eq!(reshards.pauses().percentiles().max, Some(7.0));

        // One gateway is far behind, and the last ack of another comes after the child's first.
        Activity::of(SECOND, 6 * SECOND).add_to(child, &mut reshards.activity);
        Activity::of(5 * SECOND, 5 * SECOND + 50_000).add_to(parent, &mut reshards.activity);
        assert_eq!(reshards.pauses().percentiles().max, Some(9.0));
    }
}
