//! A partition's replicas, and which of them a forced seal may have to do without.

use tidelog_protocol::{HashRange, NodeId, PartitionId};

use crate::controller::liveness::Fitness;
use crate::controller::survey::Survey;
use crate::{Map, Standing};

pub(super) fn is_lost(survey: &Survey, node: NodeId) -> bool {
    survey.fitness(node) == Fitness::Gone
}

/// Such a node can never come back, so it takes no consent to do without it.
pub(super) fn is_replaced(map: &Map, node: NodeId) -> bool {
    map.node(node).is_none_or(|it| it.superseded)
}

/// The range and the replicas of a partition that is open or reserved.
pub(super) fn group_of(map: &Map, id: PartitionId) -> Option<(HashRange, &[NodeId])> {
    match map.standing(id) {
        Standing::Open(open) => Some((open.range, &open.replicas)),
        Standing::Reserved(_, child) => Some((child.range, &child.replicas)),
        Standing::Unborn | Standing::Sealed(_) | Standing::Paged | Standing::Gone => None,
    }
}
