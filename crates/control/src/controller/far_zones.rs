//! Nodes that the other zones find slow, together with the rest of their own zone.
//!
//! Each commit that such a node leads waits for that delay, so it is the worse place for a leader. The delay is timed as followers
//! answer, so it is still known once the node leads nothing.
//!
//! If its zone is only *far*, its clients there would gain nothing by another entry node. If the zone's nodes are slow to each
//! other too, it is *sick*, and they go into [quarantine](super::quarantine) as a single slow node does.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelog_protocol::{Instant, NodeId};

use crate::{NOTICEABLE_DELAY, Policy, Report};

/// A sick zone's nodes take this many times as long to answer each other as those of the other zones.
const SICK_FACTOR: u32 = 4;

#[derive(Debug, Default)]
pub(super) struct FarNodes(BTreeMap<NodeId, Finding>);

#[derive(Debug)]
struct Finding {
    first: Instant,
    last: Instant,
    /// It has lasted for long enough to act on.
    is_sure: bool,
    /// As last measured. A zone that leads nothing no longer times itself.
    is_sick: bool,
}

impl FarNodes {
    /// Takes the nodes that are `found` far now. A sure finding outlasts the node's quarantine, or that would cost it its replicas.
    pub fn tick(
        &mut self,
        now: Instant,
        up: &[&Report],
        found: &BTreeSet<NodeId>,
        patience: Duration,
        policy: &Policy,
    ) {
        self.0.retain(|id, it| {
            found.contains(id) || it.is_sure && now - it.last < policy.quarantine + policy.rest
        });
        for id in found {
            let finding = self.0.entry(*id).or_insert(Finding {
                first: now,
                last: now,
                is_sure: false,
                is_sick: false,
            });
            (finding.last, finding.is_sure) = (now, now - finding.first >= patience);
            finding.is_sick = is_in_sick_zone(*id, up).unwrap_or(finding.is_sick);
        }
    }

    pub fn contains(&self, id: NodeId) -> bool {
        self.0.get(&id).is_some_and(|it| it.is_sure)
    }

    pub fn is_sick(&self, id: NodeId) -> bool {
        self.0.get(&id).is_some_and(|it| it.is_sick)
    }

    /// Whether it is far, however briefly it has been so.
    pub fn is_suspected(&self, id: NodeId) -> bool {
        self.0.contains_key(&id)
    }
}

/// Whether other zones find the rest of this node's zone slow more often than quick.
pub(super) fn is_in_far_zone(suspect: NodeId, up: &[&Report]) -> bool {
    let (inside, outside) = by_zone(suspect, up);
    let others: BTreeSet<_> = inside.iter().map(|it| it.member.id).filter(|id| *id != suspect).collect();
    let count = |found: fn(&Report) -> &Vec<NodeId>| {
        outside.iter().flat_map(|report| found(report)).filter(|id| others.contains(id)).count()
    };
    count(|it| &it.slow_peers) > count(|it| &it.quick_peers)
}

/// Whether even the quickest answer within this node's zone is slow, beside those within most others.
fn is_in_sick_zone(suspect: NodeId, up: &[&Report]) -> Option<bool> {
    let (inside, outside) = by_zone(suspect, up);
    let mut usual = Vec::from_iter(outside.iter().filter_map(|it| it.delay_in_zone));
    usual.sort_unstable();
    let own = inside.iter().filter_map(|it| it.delay_in_zone).min();
    own.zip(usual.get(usual.len() / 2))
        .map(|(own, usual)| own > NOTICEABLE_DELAY.max(usual.saturating_mul(SICK_FACTOR)))
}

/// The reports from a node's zone, and the others.
fn by_zone<'a>(node: NodeId, up: &[&'a Report]) -> (Vec<&'a Report>, Vec<&'a Report>) {
    let zone = up.iter().find(|it| it.member.id == node).map(|it| &it.zone);
    up.iter().partition(|it| Some(&it.zone) == zone)
}
