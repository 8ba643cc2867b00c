//! Making the offsets of open partitions jump, where they may have gone back in time with all their replicas.
//!
//! It is a forced seal that needs no operator, since it waits for every replica and keeps the longest log whole.

use std::collections::BTreeSet;

use tidelog_protocol::wire::Nonce;
use tidelog_protocol::{Digest, NodeId, PartitionId};

use super::replicas::{group_of, is_replaced};
use crate::controller::survey::Survey;
use crate::{Change, Edit, Map, Report, Standing};

/// Begins the forced seals whose replicas are all there.
pub(super) fn changes(survey: &Survey, copied: &mut BTreeSet<PartitionId>) -> Vec<Change> {
    let map = survey.map;
    let is_there = |node| survey.is_up(node) || is_replaced(map, node);
    let is_ready = |id: &PartitionId| {
        let groups = map.entangled(*id).into_iter().filter_map(|id| group_of(map, id));
        matches!(map.standing(*id), Standing::Open(_))
            && !map.is_condemned(*id)
            && groups.flat_map(|(_, replicas)| replicas).all(|node| is_there(*node))
    };
    let due = std::mem::take(copied).into_iter().chain(map.stale_partitions()).filter(is_ready);
    due.map(|id| Change::Asked(nonce_for(id), Ok(Edit::Condemn(id)), None)).collect()
}

/// Whether the forced seal of `id` is one of those.
pub(super) fn is_unasked(map: &Map, id: PartitionId) -> bool {
    map.answer(nonce_for(id)).is_some_and(|answer| *answer == crate::map::Answer::Awaited)
}

/// Whether `node` says that it has nothing for such a seal, since a history that is left has deleted its log.
pub(super) fn has_no_log(&Survey { now, map, liveness, .. }: &Survey, node: NodeId, id: PartitionId) -> bool {
    // It also lacks a log that is damaged, of which something is left.
    let has_some = |report: &Report| report.remains.iter().any(|it| it.partition == id && !it.is_nothing());
    let has_none = |report: &Report| report.lacking.contains(&id) && !has_some(report);
    is_unasked(map, id) && liveness.latest(now, map, node).is_some_and(|it| has_none(&it.report))
}

pub(super) fn problem(map: &Map) -> Option<String> {
    let count = map.stale_partitions().count();
    (count > 0).then(|| {
        format!("{count} partition(s) may have gone back in time, and their offsets will jump once all their replicas are up")
    })
}

fn nonce_for(id: PartitionId) -> Nonce {
    Nonce(Digest::default().then(b"jump").then(&id.0.to_le_bytes()).0)
}
