//! How far replicas are spread over machines and zones, and whether they could be spread further.
//!
//! Replicas are *crowded* if putting one of them on some other node would leave fewer pairs on one machine, or as few, and
//! fewer in one zone. Placement makes such swaps until none is left. So it can always meet what `status` and the
//! rolls ask for, even where a machine is in two zones.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::{FastMap, NodeId};

use crate::Map;

/// Every node's machine and zone, as numbers.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Sites(FastMap<NodeId, Site>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Site {
    pub machine: usize,
    pub zone: usize,
}

/// The pairs of replicas that share a machine, and those that share a zone. Less is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Crowding {
    machine_pairs: usize,
    zone_pairs: usize,
}

/// The nodes that could take a replica, the most welcome first.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Candidates {
    nodes: Vec<NodeId>,
    machines: usize,
    zones: usize,
}

impl Crowding {
    /// Whether it is no worse than `other` in either way.
    pub fn is_within(self, other: Self) -> bool {
        self.machine_pairs <= other.machine_pairs && self.zone_pairs <= other.zone_pairs
    }
}

impl Sites {
    pub fn new(map: &Map) -> Self {
        fn number<'a>(numbers: &mut BTreeMap<&'a str, usize>, name: &'a str) -> usize {
            let unused = numbers.len();
            *numbers.entry(name).or_insert(unused)
        }
        let (mut machines, mut zones) = Default::default();
        let sites = map.nodes().map(|node| {
            let machine = number(&mut machines, node.member.address.host());
            (node.member.id, Site { machine, zone: number(&mut zones, &node.zone) })
        });
        Self(sites.collect())
    }

    pub fn of(&self, node: NodeId) -> Site {
        self.0.get(&node).copied().unwrap_or(Site { machine: usize::MAX, zone: usize::MAX })
    }

    pub fn candidates(&self, nodes: impl Iterator<Item = NodeId>) -> Candidates {
        let nodes: Vec<_> = nodes.collect();
        let count =
            |of: fn(Site) -> usize| nodes.iter().map(|id| of(self.of(*id))).collect::<BTreeSet<_>>().len();
        Candidates { machines: count(|it| it.machine), zones: count(|it| it.zone), nodes }
    }

    pub fn crowding(&self, replicas: &[NodeId]) -> Crowding {
        let with_earlier = |n: usize| self.pairs_with(replicas[n], replicas[..n].iter());
        (1..replicas.len()).map(with_earlier).fold(Crowding::default(), |sum, more| Crowding {
            machine_pairs: sum.machine_pairs + more.machine_pairs,
            zone_pairs: sum.zone_pairs + more.zone_pairs,
        })
    }

    /// The pairs that `node` would make with `others`.
    pub fn pairs_with<'a>(&self, node: NodeId, others: impl Iterator<Item = &'a NodeId>) -> Crowding {
        let site = self.of(node);
        others.map(|other| self.of(*other)).fold(Crowding::default(), |sum, other| Crowding {
            machine_pairs: sum.machine_pairs + usize::from(other.machine == site.machine),
            zone_pairs: sum.zone_pairs + usize::from(other.zone == site.zone),
        })
    }

    /// Which of `replicas` should give way to `node`, if any. The last is the first to.
    pub fn gives_way(&self, replicas: &[NodeId], node: NodeId) -> Option<usize> {
        let is_worse = |place: &usize| {
            let others = || replicas[..*place].iter().chain(&replicas[*place + 1..]);
            self.pairs_with(node, others()) < self.pairs_with(replicas[*place], others())
        };
        (0..replicas.len()).rev().filter(|_| !replicas.contains(&node)).find(is_worse)
    }

    /// What `replicas` needlessly share, if one of `candidates` would spread them further.
    pub fn needlessly_shared(&self, replicas: &[NodeId], candidates: &Candidates) -> Option<&'static str> {
        let Crowding { machine_pairs, zone_pairs } = self.crowding(replicas);
        let shares_machine = machine_pairs > fewest_pairs(replicas.len(), candidates.machines);
        let could_be_better = shares_machine || zone_pairs > fewest_pairs(replicas.len(), candidates.zones);
        (could_be_better && candidates.nodes.iter().any(|node| self.gives_way(replicas, *node).is_some()))
            .then_some(if shares_machine { "a machine" } else { "a zone" })
    }

    /// Swaps `candidates` in for as long as that spreads `replicas` further.
    pub fn spread_out(&self, replicas: &mut [NodeId], candidates: &[NodeId]) {
        while let Some((place, node)) =
            candidates.iter().find_map(|it| Some((self.gives_way(replicas, *it)?, *it)))
        {
            replicas[place] = node;
        }
    }
}

/// Among so many replicas that are dealt evenly over so many places.
fn fewest_pairs(replicas: usize, places: usize) -> usize {
    (0..replicas).map(|earlier| earlier / places.max(1)).sum()
}
