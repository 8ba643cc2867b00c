//! The controller's part in a forced seal: saying what is at risk, and choosing the best surviving logs.

use tidelog_protocol::wire::{Refusal, Risk};
use tidelog_protocol::{HashRange, NodeId, PartitionId};

use super::liveness::Fitness;
use super::placement::{IDLE_WEIGHT, Placer};
use super::survey::Survey;
use crate::{Change, ForcedSeal, Map, Remains, Standing};

/// What forcing the seal of `id` would put at risk. It is refused unless the partition is really stuck.
pub(super) fn assess(survey: &Survey, stream: &str, id: PartitionId) -> Result<Vec<Risk>, Refusal> {
    let Survey { now, map, liveness, policy, .. } = *survey;
    let stream = map.stream_named(stream).ok_or_else(|| Refusal::UnknownStream(stream.into()))?;
    map.open_partition(stream.id, id)?;
    let risks: Vec<_> = map.entangled(id).into_iter().filter_map(|id| risk(survey, id)).collect();

    let is_leaderless = |id| {
        let silence = survey.loads.get(id).map_or(liveness.age(now), |load| now - load.heard_at);
        matches!(map.standing(id), Standing::Open(_)) && silence.min(liveness.age(now)) >= policy.gone_after
    };
    if risks.iter().any(|risk| is_leaderless(risk.partition))
        && risks.iter().any(|risk| !risk.lost.is_empty())
    {
        return Ok(risks);
    }
    let seconds = (policy.gone_after + liveness.patience(map)).as_secs();
    Err(Refusal::Invalid(format!(
        "partition {id} may yet recover by itself: a seal can be forced only once it has had no leader, \
         and one of its nodes has been down, for {seconds} s"
    )))
}

fn risk(survey: &Survey, id: PartitionId) -> Option<Risk> {
    let (range, replicas) = group_of(survey.map, id)?;
    let addresses = |lost: bool| {
        let nodes = replicas.iter().filter(|node| is_lost(survey, **node) == lost);
        nodes.filter_map(|node| Some(survey.map.member(*node)?.address.clone())).collect()
    };
    let load = survey.loads.get(id).filter(|load| load.leader.is_some());
    let reported =
        load.zip(survey.map.entry(id)).map(|(load, entry)| entry.partition.start..load.next_offset);
    Some(Risk { partition: id, range, lost: addresses(true), survivors: addresses(false), reported })
}

/// Ends each forced seal for which every surviving replica has reported its remains.
pub(super) fn changes(survey: &Survey, placer: &mut Placer) -> Vec<Change> {
    survey.map.forcing().filter_map(|id| best_remains(survey, placer, id)).map(Change::ForcedSeal).collect()
}

fn best_remains(survey: &Survey, placer: &mut Placer, partition: PartitionId) -> Option<ForcedSeal> {
    let mut remains = Vec::new();
    for id in survey.map.entangled(partition) {
        let survivors = group_of(survey.map, id)?.1.iter().filter(|node| !is_lost(survey, **node));
        let logs: Vec<_> = survivors.map(|node| remains_on(survey, *node, id)).collect::<Option<_>>()?;
        // By Raft's order, this one holds everything that any of the others knows to be committed.
        remains.extend(logs.into_iter().max_by_key(|log| log.ending.position));
    }
    tracing::warn!(%partition, ?remains, "sealing by force");
    let count = survey.map.stream(survey.map.entry(partition)?.partition.stream)?.settings.replicas;
    let replicas = [(); 2].map(|()| placer.place(survey, count.into(), IDLE_WEIGHT));
    Some(ForcedSeal { partition, remains, replicas, at: survey.time.latest })
}

fn remains_on(survey: &Survey, node: NodeId, id: PartitionId) -> Option<Remains> {
    let heard = survey.liveness.latest(survey.now, survey.map, node)?;
    heard.report.remains.iter().find(|remains| remains.partition == id).copied()
}

fn is_lost(survey: &Survey, node: NodeId) -> bool {
    survey.fitness(node) == Fitness::Gone
}

fn group_of(map: &Map, id: PartitionId) -> Option<(HashRange, &[NodeId])> {
    match map.standing(id) {
        Standing::Open(open) => Some((open.range, &open.replicas)),
        Standing::Reserved(_, child) => Some((child.range, &child.replicas)),
        Standing::Unborn | Standing::Sealed(_) | Standing::Paged | Standing::Gone => None,
    }
}
