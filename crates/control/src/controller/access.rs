//! What an operator must know of credentials: who has not heard of a revocation, and which groups have no one owner.

use std::collections::BTreeSet;

use tidelog_protocol::RightsChange;
use tidelog_protocol::wire::{AdminChange, AdminResponse};

use super::survey::Survey;
use crate::NodeInfo;

/// The most nodes or groups that a message names.
const MOST_NAMED: usize = 8;

/// Whether a node that is up has yet to say that it has heard of the last revocation.
pub(super) fn is_revocation_awaited(survey: &Survey) -> bool {
    let is_warm = survey.liveness.is_warm(survey.now, survey.map);
    unaware(survey).any(|node| !is_warm || survey.is_up(node.member.id))
}

/// What has happened once `change` is made, if it takes something from a credential.
pub(super) fn taken_by(change: &AdminChange) -> Option<&'static str> {
    match change {
        AdminChange::Revoke(_) => Some("the credential is revoked"),
        AdminChange::ChangeRights(_, RightsChange::Withdraw(_)) => {
            Some("the credential's rights are withdrawn")
        }
        _ => None,
    }
}

/// The answer to a revocation that has been made. A node that is silent may be cut off, and still let the credential in.
pub(super) fn answer_revocation(survey: &Survey, what: &str) -> AdminResponse {
    match listed(unaware(survey).map(|node| node.member.address.to_string())) {
        None => AdminResponse::Done,
        Some(nodes) => AdminResponse::Obstacles(vec![format!(
            "{what}, but these nodes have not heard, and may still let it in: {nodes}. \
             Mend their network, or make sure that they are stopped"
        )]),
    }
}

pub(super) fn warning_of_shared_groups(&Survey { now, map, liveness, .. }: &Survey) -> Option<String> {
    let reports = map.present().filter_map(|node| liveness.latest(now, map, node.member.id));
    let groups = BTreeSet::from_iter(reports.flat_map(|heard| &heard.report.shared_groups));
    Some(format!(
        "every credential from before the upgrade may move the offsets of the groups of that time: {}. \
         Reserve each with `tidelog credential grant ID --groups GROUP`",
        listed(groups.into_iter().map(|name| format!("`{name}`")))?
    ))
}

fn unaware<'a>(&Survey { now, map, liveness, .. }: &Survey<'a>) -> impl Iterator<Item = &'a NodeInfo> {
    map.present().filter(move |node| {
        liveness.latest(now, map, node.member.id).is_none_or(|it| it.report.map_index < map.last_revoked_at())
    })
}

fn listed(mut names: impl Iterator<Item = String>) -> Option<String> {
    let first = Vec::from_iter(names.by_ref().take(MOST_NAMED));
    let rest = if names.next().is_some() { " and others" } else { "" };
    (!first.is_empty()).then(|| first.join(", ") + rest)
}
