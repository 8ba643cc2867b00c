//! An operator's request for a forced seal: what it would put at risk, and whether they have agreed to that.

use tidelog_protocol::wire::{Act, Consent, OldCommits, Refusal, Risk};
use tidelog_protocol::{LogId, NodeId, PartitionId};

use super::heirs::{self, to_waive};
use super::holdings::{self, Holdings, sealed_already};
use super::lost_objects;
use super::replicas::{group_of, is_lost, is_replaced};
use crate::controller::placement::Placer;
use crate::controller::survey::Survey;
use crate::controller::transactions::check_another_gap;
use crate::{Edit, Map, Standing};

/// The stream and the partition that an operator has named, and what they have agreed to, if the request says.
pub(super) type Asked<'a> = (&'a str, PartitionId, Option<(&'a Consent, OldCommits)>);

/// What an operator's request to force a seal comes to.
pub(super) fn edit(
    survey: &Survey,
    holdings: &Holdings,
    placer: &mut Placer,
    asked: Asked,
) -> Result<Edit, Refusal> {
    let (stream, id, _) = asked;
    let act = agree(survey, holdings, asked)?.act;
    if let Some(released) = lost_objects::find(survey, id).filter(|_| act != Act::WaiveKeys)
        && holdings::best_start(survey, holdings, id).is_none()
    {
        return Ok(Edit::GiveUpObject(Box::new(released.clone())));
    }
    Ok(match act {
        Act::WaiveKeys => Edit::Waive(to_waive(survey, stream, id)?),
        Act::GiveUpHistory | Act::KeepTo(_) => {
            let copies = survey.map.entry(id).map_or(0, |sealed| sealed.copies);
            holdings::ending(survey, holdings, id, placer.place(survey, copies.into(), 0.0))
        }
        Act::Seal => Edit::Condemn(id),
    })
}

/// Gives the consent that the request goes ahead on, if that covers all that is at risk now.
pub(super) fn agree(
    survey: &Survey,
    holdings: &Holdings,
    (stream, id, consent): Asked,
) -> Result<Consent, Refusal> {
    let mut risks = assess(survey, holdings, stream, id)?;
    let act = match survey.map.standing(id) {
        _ if !to_waive(survey, stream, id)?.is_empty() => Act::WaiveKeys,
        Standing::Sealed(_) => holdings::best_start(survey, holdings, id)
            .map_or(Act::GiveUpHistory, |it| Act::KeepTo(it.to.offset)),
        Standing::Paged => Act::GiveUpHistory,
        _ => Act::Seal,
    };
    let implied = || Consent::to(if act == Act::WaiveKeys { act } else { Act::Seal }, &risks);
    let (consent, old_commits) =
        consent.map_or_else(|| (implied(), OldCommits::Keep), |(it, old)| (it.clone(), old));
    for risk in &mut risks {
        let replicas = group_of(survey.map, risk.partition).into_iter().flat_map(|it| it.1);
        let replaced =
            replicas.filter(|it| is_replaced(survey.map, **it)).filter_map(|it| survey.map.member(*it));
        replaced.for_each(|node| risk.lost.retain(|it| *it != node.address));
    }
    consent.check(id, act, &risks)?;
    let leaves_a_gap = |risk: &&Risk| match act {
        Act::GiveUpHistory => true,
        Act::KeepTo(_) => risk.reported.as_ref().is_some_and(|lost| !lost.is_empty()),
        Act::Seal | Act::WaiveKeys => false,
    };
    if old_commits == OldCommits::Keep {
        risks.iter().filter(leaves_a_gap).try_for_each(|risk| check_another_gap(survey.map, stream, risk))?;
    }
    Ok(consent)
}

/// The forced seals under way. One that is seen here for long waits for a survivor.
pub(super) fn problems(map: &Map) -> impl Iterator<Item = String> {
    map.forcing().map(|id| {
        let name = map.stream_of(id).and_then(|it| map.stream(it)).map_or("", |it| &it.name);
        if super::jumps::is_unasked(map, id) {
            return format!(
                "the offsets of partition {id} of `{name}` will jump once every replica is up, and one has all that is known to \
                 be saved. If its folders were copied badly, copy them again. Or see `tidelog partition force-seal {name} {id}`"
            );
        }
        format!(
            "the forced seal of partition {id} of `{name}` waits for each replica that was not named as lost. Start those, or \
             see what is at stake without them: `tidelog partition force-seal {name} {id}`"
        )
    })
}

/// What forcing the seal of `id` would put at risk. It is refused unless the partition is really stuck.
pub(super) fn assess(
    survey: &Survey,
    holdings: &Holdings,
    stream: &str,
    id: PartitionId,
) -> Result<Vec<Risk>, Refusal> {
    let Survey { now, map, liveness, policy, .. } = *survey;
    let waits = to_waive(survey, stream, id)?;
    if !waits.is_empty() {
        return Ok(heirs::risks(survey, &waits));
    }
    let stream = map.stream_named(stream).ok_or_else(|| Refusal::UnknownStream(stream.into()))?;
    if let Some(released) = lost_objects::find(survey, id).filter(|it| it.stream == stream.id)
        && !holdings::is_inquired_into(survey, id)
    {
        return Ok(vec![lost_objects::risk(released)]);
    }
    if let Standing::Sealed(sealed) = map.standing(id)
        && sealed.stream == stream.id
    {
        return holdings::risk(survey, holdings, sealed).map(|risk| vec![risk]);
    }
    if map.stream_of_paged(id) == Some(stream.id) {
        return Err(sealed_already(id));
    }
    map.open_partition(stream.id, id)?;
    let risks: Vec<_> = map.entangled(id).into_iter().filter_map(|id| risk(survey, id)).collect();

    if map.is_condemned(id) || risks.iter().any(|risk| awaits_what_was_given_up(survey, risk.partition)) {
        return with_survivors_up(survey, risks);
    }
    let is_leaderless = |id| {
        let silence = survey.loads.get(id).map_or(liveness.age(now), |load| now - load.heard_at);
        matches!(map.standing(id), Standing::Open(_)) && silence.min(liveness.age(now)) >= policy.gone_after
    };
    // With every node up, it is stuck if damage has taken saved entries from them all.
    let is_recovering = |id| {
        let mut heard =
            group_of(map, id).into_iter().flat_map(|it| it.1).filter_map(|it| liveness.latest(now, map, *it));
        heard.any(|it| it.report.recovering.contains(&LogId::Partition(id)))
    };
    let has_cause = |risk: &Risk| !risk.lost.is_empty() || is_recovering(risk.partition);
    if risks.iter().any(|risk| is_leaderless(risk.partition)) && risks.iter().any(has_cause) {
        return with_survivors_up(survey, risks);
    }
    let seconds = (policy.gone_after + liveness.patience(map)).as_secs();
    Err(Refusal::Invalid(format!(
        "partition {id} may yet recover by itself: a seal can be forced only once it has had no leader, \
         and one of its nodes has been down or cannot catch up, for {seconds} s"
    )))
}

/// A node that has just gone down is neither a survivor nor lost.
fn with_survivors_up(survey: &Survey, risks: Vec<Risk>) -> Result<Vec<Risk>, Refusal> {
    for Risk { partition: id, .. } in &risks {
        let mut replicas = group_of(survey.map, *id).into_iter().flat_map(|it| it.1);
        let away = replicas.find(|node| !survey.is_up(**node) && !is_lost(survey, **node));
        if let Some(node) = away.and_then(|node| survey.map.member(*node)) {
            return Err(Refusal::Invalid(format!(
                "partition {id} has a replica on {}, which has just gone down: start it, or it will soon count as lost",
                node.address
            )));
        }
    }
    Ok(risks)
}

/// Such a partition is known to be stuck. Every other replica must be there to give its remains.
fn awaits_what_was_given_up(survey: &Survey, id: PartitionId) -> bool {
    let Survey { now, map, liveness, .. } = *survey;
    let replicas = group_of(map, id).map_or(&[][..], |(_, replicas)| replicas);
    let is_waiting = |node: &NodeId| {
        liveness.latest(now, map, *node).is_some_and(|it| it.report.recovering.contains(&id.into()))
    };
    replicas.iter().any(|node| liveness.given_up.contains(node))
        && replicas.iter().all(|node| liveness.given_up.contains(node) || survey.is_up(*node))
        && (map.is_stale(id) || replicas.iter().any(is_waiting))
}

fn risk(survey: &Survey, id: PartitionId) -> Option<Risk> {
    let (range, replicas) = group_of(survey.map, id)?;
    let has_no_log = |node| super::jumps::has_no_log(survey, node, id);
    let addresses = |lost: bool| {
        let nodes = replicas.iter().filter(|node| (is_lost(survey, **node) || has_no_log(**node)) == lost);
        nodes.filter_map(|node| Some(survey.map.member(*node)?.address.clone())).collect()
    };
    let load = survey.loads.get(id).filter(|load| load.leader.is_some());
    let reported =
        load.zip(survey.map.entry(id)).map(|(load, entry)| entry.partition.start..load.next_offset);
    let (mut lost, survivors): (Vec<_>, Vec<_>) = (addresses(true), addresses(false));
    if survivors.is_empty() && replicas.iter().any(|node| has_no_log(*node)) {
        // The history that is left may have moved its file to any node.
        let others = survey.map.nodes().map(|it| &it.member).filter(|it| !replicas.contains(&it.id));
        lost.extend(
            others
                .filter(|it| !survey.is_up(it.id) && !is_replaced(survey.map, it.id))
                .map(|it| it.address.clone()),
        );
    }
    Some(Risk { partition: id, range, lost, survivors, reported })
}
