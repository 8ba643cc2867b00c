//! Warning the operator before a node has no room left for new keys and Kafka's new producers.

use super::survey::Survey;

/// Large streams are refused from nine tenths on. deploy/alerts.yml has the same figure.
const WARNING_SHARE: f32 = 0.75;

pub(super) fn warnings(survey: &Survey) -> Vec<String> {
    let Survey { now, map, liveness, .. } = *survey;
    let reports = map.nodes().filter_map(|node| Some(&liveness.latest(now, map, node.member.id)?.report));
    let warning = |report: &crate::Report| {
        format!(
            "{} has used {:.0}% of its room for keys and Kafka's producers, and refuses a large stream's new ones from 90%: \
             raise its --memory, or add nodes",
            report.member.address,
            report.capacity.key_table_share * 100.0,
        )
    };
    reports.filter(|report| report.capacity.key_table_share >= WARNING_SHARE).map(warning).collect()
}
