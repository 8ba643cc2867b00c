//! Answering administrators' questions about streams and credentials.

use std::collections::BTreeSet;

use tidelog_protocol::Instant;
use tidelog_protocol::wire::kafka_group::Rights;
use tidelog_protocol::wire::{AdminRequest, AdminResponse, ClusterStatus, Description};
use tidelog_protocol::wire::{PartitionStatus, Refusal, Response};

use super::status;
use super::survey::Survey;
use crate::Map;
use crate::map::Entry;

/// Answers a question from a map alone, for when the metadata group is out of reach. The answer may be
/// old, and names no leaders. Changes get `None`, and so does whatever could not be told from a current answer.
pub fn answer_from_map(map: &Map, request: &AdminRequest) -> Option<Result<Response, Refusal>> {
    let answer = match request {
        AdminRequest::Status => {
            let problems = vec!["the metadata group is out of reach, so nodes' health is unknown".into()];
            Ok(AdminResponse::Status(ClusterStatus { problems, ..status::outline(map) }))
        }
        AdminRequest::Claim(_) => Err(not_secured()),
        AdminRequest::ListStreams => Ok(streams(map)),
        AdminRequest::ListUsableStreams(rights) => Ok(usable_streams(map, rights)),
        AdminRequest::Describe { stream, lineage } => Ok(describe(map, None, stream, *lineage).ok()?),
        AdminRequest::Change(..)
        | AdminRequest::ListCredentials
        | AdminRequest::ListUnreadTopics
        | AdminRequest::AssessForceSeal(..)
        | AdminRequest::Sizes(_)
        | AdminRequest::SafeToStop(_) => {
            return None;
        }
    };
    Some(answer.map(Response::Admin))
}

pub(super) fn streams(map: &Map) -> AdminResponse {
    AdminResponse::Streams(map.streams().cloned().collect())
}

pub(super) fn usable_streams(map: &Map, rights: &Rights) -> AdminResponse {
    AdminResponse::Streams(map.streams().filter(|it| rights.cover(&it.name)).cloned().collect())
}

pub(super) fn credentials(map: &Map) -> AdminResponse {
    AdminResponse::Credentials(map.credentials().cloned().collect())
}

/// A node that has the cluster key answers claims itself, so one that gets this far met no such node.
pub(super) fn not_secured() -> Refusal {
    Refusal::Invalid("this cluster runs without security: see `tidelog certs --help`".into())
}

pub(super) fn describe(
    map: &Map,
    survey: Option<&Survey>,
    name: &str,
    sealed_too: bool,
) -> Result<AdminResponse, Refusal> {
    let lineage = map.stream_named(name).and_then(|stream| map.lineage_of(stream.id));
    let lineage = lineage.ok_or_else(|| Refusal::UnknownStream(name.into()))?;
    let mut ids: Vec<_> = if sealed_too { lineage.all().collect() } else { lineage.open().collect() };
    ids.sort_unstable();
    let partitions: Vec<_> =
        ids.iter().filter_map(|id| Some(partition(map, survey, map.entry(*id)?))).collect();
    let named: BTreeSet<_> = partitions.iter().flat_map(|status| &status.partition.replicas).collect();
    let members = named.into_iter().filter_map(|id| map.member(*id)).cloned().collect();
    let (stream, epoch) = (lineage.stream.clone(), lineage.epoch);
    let left_out = lineage.pages.back().map(|page| page.last).filter(|_| sealed_too);
    Ok(AdminResponse::Description(Description { stream, epoch, partitions, members, left_out }))
}

/// Whether a partition had just opened at `asked_at`, and has not said yet who leads it.
pub(super) fn awaits_leader(survey: &Survey, name: &str, asked_at: Instant) -> bool {
    let Some(stream) = survey.map.stream_named(name) else { return false };
    survey.map.open_partitions(stream.id).any(|open| match survey.loads.get(open.id) {
        Some(load) => load.leader.is_none() && load.heard_at <= asked_at,
        None => !survey.liveness.is_warm(survey.now, survey.map),
    })
}

fn partition(map: &Map, survey: Option<&Survey>, entry: &Entry) -> PartitionStatus {
    let (id, status) = (entry.partition.id, map.status_of(entry.into()));
    let Some((survey, load)) = survey.and_then(|survey| Some((survey, survey.loads.get(id)?))) else {
        return status;
    };
    PartitionStatus {
        leader: survey.fresh_load(id).and_then(|load| load.leader),
        next_offset: status
            .partition
            .ending
            .map_or(load.next_offset.max(status.next_offset), |ending| ending.offset),
        records_per_s: load.records_per_s,
        bytes_per_s: load.bytes_per_s,
        ..status
    }
}

pub(super) fn sizes(survey: &Survey, name: &str) -> Result<AdminResponse, Refusal> {
    let lineage = survey.map.stream_named(name).and_then(|it| survey.map.lineage_of(it.id));
    let lineage = lineage.ok_or_else(|| Refusal::UnknownStream(name.into()))?;
    let paged = lineage.pages.iter().map(|page| page.bytes).sum::<u64>();
    let mut sizes = std::collections::BTreeMap::from([(tidelog_protocol::HashRange::ALL, paged)]);
    for entry in lineage.all().filter_map(|id| survey.map.entry(id)) {
        let load = survey.loads.get(entry.partition.id).filter(|_| entry.partition.ending.is_none());
        *sizes.entry(entry.partition.range).or_default() += load.map_or(entry.bytes(), |it| it.total_bytes);
    }
    Ok(AdminResponse::Sizes(sizes.into_iter().collect()))
}
