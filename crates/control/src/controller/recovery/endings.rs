//! Finishing a forced seal: where each partition ends, by the best of its surviving logs.

use tidelog_protocol::PartitionId;

use super::consents::Consents;
use super::replicas::{group_of, is_lost, is_replaced};
use super::survivors::{self, Survivors};
use crate::controller::placement::{IDLE_WEIGHT, Placer};
use crate::controller::survey::Survey;
use crate::{Change, ForcedSeal, Standing};

/// Ends each forced seal for which every surviving replica has reported its remains.
pub(super) fn changes(
    survey: &Survey,
    (survivors, consents): (&mut Survivors, &Consents),
    placer: &mut Placer,
) -> Vec<Change> {
    if survey.map.forcing().next().is_none() {
        survivors.clear();
    }
    survey.map.forcing().filter_map(|id| best_remains(survey, (survivors, consents), placer, id)).collect()
}

fn best_remains(
    survey: &Survey,
    (survivors, consents): (&Survivors, &Consents),
    placer: &mut Placer,
    partition: PartitionId,
) -> Option<Change> {
    let (map, nonce) = (survey.map, survey.map.nonce_of_forcing(partition)?);
    let is_left_out =
        |node| is_replaced(map, node) || is_lost(survey, node) && consents.name(nonce, node, map);
    let is_unasked = super::jumps::is_unasked(map, partition);
    let (mut groups, mut is_a_move) = (Vec::new(), map.has_only_moved(partition));
    for id in survey.map.entangled(partition) {
        let replicas = group_of(survey.map, id)?.1;
        let nodes = replicas.iter().filter(|node| !is_left_out(**node));
        let mut logs: Vec<_> = nodes.map(|node| survivors.get(survey, *node, id)).collect::<Option<_>>()?;
        if logs.iter().all(|it| it.whole.is_nothing()) {
            // A history that is left may have sealed it, and moved its file to nodes that are not its replicas.
            let others = map.nodes().map(|it| it.member.id).filter(|node| !replicas.contains(node));
            logs.extend(
                others.filter_map(|node| survivors.get(survey, node, id)).filter(|it| !it.whole.is_nothing()),
            );
        }
        let is_logless =
            matches!(map.standing(id), Standing::Open(_)) && logs.iter().all(|it| it.whole.is_nothing());
        let is_short = is_logless || survivors::fall_short(&logs, replicas.len());
        // Only an operator may give up records that are known to have been saved.
        if is_unasked && is_short && !consents.has(nonce) {
            return None;
        }
        let is_whole = is_unasked && logs.len() == replicas.len();
        is_a_move &= is_whole && !is_short;
        logs.iter_mut().for_each(|log| log.is_sound |= is_whole);
        survivors::learn_commits(&mut logs, replicas.len());
        groups.push((id, replicas.len(), logs));
    }
    let ending_by_a_child = |id| {
        let intent = survey.map.intent_of(id)?;
        let place = intent.parents().position(|parent| parent == id)?;
        let children = groups.iter().filter(|(id, ..)| intent.children.iter().any(|child| child.id == *id));
        children.flat_map(|(.., logs)| logs).find_map(|log| log.parents_endings.get(place).copied())
    };
    let best =
        |(id, replicas, logs): &(_, _, Vec<_>)| survivors::best(logs, *replicas, ending_by_a_child(*id));
    let remains: Vec<_> = groups.iter().filter_map(best).collect();
    tracing::warn!(%partition, ?remains, "sealing by force");
    let count = survey.map.stream(survey.map.entry(partition)?.partition.stream)?.settings.replicas;
    let replicas = [(); 2].map(|()| placer.place(survey, count.into(), IDLE_WEIGHT));
    let terms = |(id, _, logs): &(PartitionId, _, Vec<_>)| {
        Some((*id, survivors::terms(logs, remains.iter().find(|it| it.partition == *id)?)))
    };
    let terms = groups.iter().filter_map(terms).collect();
    // A child's tables count all that its parents really had.
    let is_cut_short = |id: &PartitionId| {
        let kept = remains.iter().find(|it| it.partition == *id).map_or(0, |it| it.ending.offset);
        let start = map.entry(*id).map_or(0, |it| it.partition.start);
        ending_by_a_child(*id).is_some_and(|real| kept.max(start) < real.offset)
    };
    let gaps: Vec<_> = groups.iter().map(|it| it.0).filter(is_cut_short).collect();
    let seal = ForcedSeal { partition, remains, replicas, at: survey.time.latest };
    Some(if is_a_move && gaps.is_empty() {
        Change::ForcedSealOfAMove(seal, terms)
    } else {
        Change::ForcedSealWithGaps(seal, terms, gaps)
    })
}
