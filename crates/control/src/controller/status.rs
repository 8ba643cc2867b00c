//! Describing the cluster and its streams.

use std::collections::BTreeSet;

use tidelog_protocol::wire::{AdminRequest, AdminResponse, ClusterStatus, Description, NodeStatus};
use tidelog_protocol::wire::{PartitionStatus, Refusal, Response};
use tidelog_protocol::{Address, ClusterId, FastMap, Instant, LogId, NodeId};

use super::survey::Survey;
use crate::map::Entry;
use crate::{Map, NodeInfo};

/// The most problems that a status lists.
const MAX_PROBLEMS: usize = 20;

/// Answers a question from a map alone, for when the metadata group is out of reach. The answer may be
/// old, and names no leaders. Changes get `None`.
pub fn answer_from_map(map: &Map, request: &AdminRequest) -> Option<Result<Response, Refusal>> {
    let answer = match request {
        AdminRequest::Status => {
            let problems = vec!["the metadata group is out of reach, so nodes' health is unknown".into()];
            Ok(AdminResponse::Status(ClusterStatus { problems, ..outline(map) }))
        }
        AdminRequest::ListCredentials => Ok(credentials(map)),
        AdminRequest::Claim(_) => Err(not_secured()),
        AdminRequest::ListStreams => Ok(streams(map)),
        AdminRequest::Describe { stream, lineage } => describe(map, None, stream, *lineage),
        AdminRequest::Change(..) | AdminRequest::AssessForceSeal(..) => return None,
    };
    Some(answer.map(Response::Admin))
}

pub(super) fn streams(map: &Map) -> AdminResponse {
    AdminResponse::Streams(map.streams().cloned().collect())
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
    Ok(AdminResponse::Description(Description { stream, epoch, partitions, members }))
}

/// Whether a partition had just opened at `asked_at`, and has not said yet who leads it.
pub(super) fn awaits_leader(survey: &Survey, name: &str, asked_at: Instant) -> bool {
    let Some(stream) = survey.map.stream_named(name) else { return false };
    survey.map.open_partitions(stream.id).any(|open| match survey.loads.get(open.id) {
        Some(load) => load.leader.is_none() && load.heard_at <= asked_at,
        None => !survey.census.is_warm(survey.now, survey.map),
    })
}

fn partition(map: &Map, survey: Option<&Survey>, entry: &Entry) -> PartitionStatus {
    let partition = entry.partition.clone();
    let load = survey.and_then(|survey| survey.loads.get(partition.id));
    let reported_end = load.map_or(0, |load| load.next_offset).max(partition.start);
    PartitionStatus {
        opened_at: entry.opened_at,
        leader: survey.and_then(|survey| survey.fresh_load(partition.id)?.leader),
        resharding: map.intent_of(partition.id).is_some(),
        next_offset: partition.ending.map_or(reported_end, |ending| ending.offset),
        records_per_s: load.map_or(0.0, |load| load.records_per_s),
        bytes_per_s: load.map_or(0.0, |load| load.bytes_per_s),
        partition,
    }
}

/// How the cluster is, or `None` if it is worth waiting for more reports, which it is not after `deadline`.
pub(super) fn cluster(survey: &Survey, deadline: Instant) -> Option<ClusterStatus> {
    let Survey { now, map, census, .. } = *survey;
    let may_wait = now < deadline;
    if may_wait && !census.is_warm(now, map) {
        return None;
    }
    let mut problems = problems(survey);
    if problems.is_empty() {
        problems.extend(unconfirmed(survey, deadline).map(|node| format!("{node} is late with its report")));
        if may_wait && !problems.is_empty() {
            return None;
        }
    }
    if problems.len() > MAX_PROBLEMS {
        let rest = problems.split_off(MAX_PROBLEMS).len();
        problems.push(format!("and {rest} more"));
    }

    let mut status = ClusterStatus { problems, leader: address(map, census.me), ..outline(map) };
    if let Some(voters) = census.voters(now, map, LogId::Metadata) {
        status.voters = voters.iter().filter_map(|id| address(map, *id)).collect();
    }
    let leads = tally(map.all_open().filter_map(|open| survey.fresh_load(open.partition.id)?.leader));
    for node in &mut status.nodes {
        let (id, heard) = (node.member.id, census.latest(now, map, node.member.id));
        node.up = heard.is_some();
        node.drained = node.draining && census.is_idle(now, map, id);
        node.leads = leads.get(&id).copied().unwrap_or(0);
        node.commit_waits = heard.map(|it| it.report.commit_waits.clone()).unwrap_or_default();
        node.repairing =
            heard.map_or(0, |it| it.report.lacking_count.saturating_add(it.report.recovering.len())) as u32;
    }
    Some(status)
}

/// As much of a status as the map alone can tell.
fn outline(map: &Map) -> ClusterStatus {
    let open = tally(map.all_open().flat_map(|entry| entry.partition.replicas.iter().copied()));
    let children = map.intents().flat_map(|intent| &intent.children);
    let reserved = tally(children.flat_map(|child| child.replicas.iter().copied()));
    let status = |node: &NodeInfo| {
        let count = |tally: &FastMap<NodeId, u32>| tally.get(&node.member.id).copied().unwrap_or(0);
        NodeStatus {
            member: node.member.clone(),
            zone: node.zone.clone(),
            up: false,
            draining: node.draining,
            drained: false,
            open_replicas: count(&open),
            leads: 0,
            sealed_replicas: node.placed.len() as u32 - count(&open) - count(&reserved),
            repairing: 0,
            commit_waits: Vec::new(),
        }
    };
    let mut nodes: Vec<_> = map.nodes().filter(|node| !node.superseded).map(status).collect();
    nodes.sort_by(|a, b| a.member.address.cmp(&b.member.address));
    ClusterStatus {
        cluster: map.founding().map_or(ClusterId(0), |founding| founding.cluster),
        problems: Vec::new(),
        leader: None,
        voters: map.voters().iter().filter_map(|id| address(map, *id)).collect(),
        nodes,
    }
}

/// Whatever keeps some data from having its full count of good replicas.
pub(super) fn problems(survey: &Survey) -> Vec<String> {
    let Survey { now, map, census, .. } = *survey;
    let needed = map.nodes().filter(|node| map.needs(node.member.id));
    let mut problems: Vec<_> = needed.filter_map(|node| node_problem(survey, node)).collect();
    for (group, wanted) in map.groups() {
        let name = match group {
            LogId::Ledger(shard) => format!("ledger {shard} of the consumer groups"),
            _ => "the metadata group".into(),
        };
        match census.voters(now, map, group) {
            Some(actual) if wanted.iter().all(|node| actual.contains(node)) => {}
            Some(_) => problems.push(format!("{name} is taking on a new voter")),
            None => problems.push(format!("{name} has no leader")),
        }
    }
    for lineage in map.lineages() {
        let stream = &lineage.stream;
        for open in map.open_partitions(stream.id) {
            let (id, name) = (open.id, &stream.name);
            if survey.loads.get(id).is_none_or(|load| now - load.heard_at >= census.patience(map)) {
                problems.push(format!("partition {id} of `{name}` has no leader"));
            } else if open.replicas.len() < stream.settings.replicas.into() {
                problems.push(format!("partition {id} of `{name}` has too few replicas"));
            }
        }
    }
    problems
}

fn node_problem(survey: &Survey, node: &NodeInfo) -> Option<String> {
    let (address, held) = (&node.member.address, node.placed.len());
    Some(match survey.census.latest(survey.now, survey.map, node.member.id).map(|heard| &heard.report) {
        None if node.superseded => {
            format!("{address} lost its disk, and {held} replicas have yet to be made again")
        }
        None => format!("{address} is down, with {held} replicas"),
        Some(report) if report.stopping => format!("{address} is stopping, with {held} replicas"),
        Some(report) if report.disk_full => format!("{address} has a full disk"),
        Some(report) if !report.recovering.is_empty() => {
            format!("{address} has {} replicas catching up", report.recovering.len())
        }
        Some(report) if report.lacking_count > 0 => {
            format!("{address} has {} sealed files to fetch or mend", report.lacking_count)
        }
        Some(report) if report.unchecked > 0 => {
            format!("{address} has just started, and has {} files to check", report.unchecked)
        }
        Some(_) => return None,
    })
}

/// The nodes that hold something, and have missed their turn to say so by `deadline`. In a small cluster
/// that turn comes after the question, so a node that was killed just before it is never called healthy.
fn unconfirmed<'a>(survey: &Survey<'a>, deadline: Instant) -> impl Iterator<Item = &'a Address> {
    let Survey { now, map, census, .. } = *survey;
    let turn = map.report_interval() * 8 / 5;
    let is_confirmed = move |id| {
        census
            .latest(now, map, id)
            .is_some_and(|heard| heard.at + turn > deadline && census.is_current(&heard.report))
    };
    let members = map.nodes().map(|node| &node.member);
    members.filter(move |it| map.needs(it.id) && !is_confirmed(it.id)).map(|member| &member.address)
}

fn address(map: &Map, node: NodeId) -> Option<Address> {
    map.member(node).map(|member| member.address.clone())
}

fn tally(nodes: impl Iterator<Item = NodeId>) -> FastMap<NodeId, u32> {
    let mut counts = FastMap::default();
    nodes.for_each(|node| *counts.entry(node).or_default() += 1);
    counts
}
