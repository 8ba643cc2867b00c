//! Whether the cluster is healthy, and how each node is.

use std::collections::BTreeSet;

use tidelog_protocol::wire::{ClusterStatus, NodeStatus, StoreStatus};
use tidelog_protocol::{Address, ClusterId, FastMap, Instant, LogId, NodeId, Stream};

use super::archiving;
use super::census::Census;
use super::liveness::Fitness;
use super::recovery::Recovery;
use super::sizing;
use super::soundness::{Evidence, flaw_of_node};
use super::survey::Survey;
use super::voters::{self, name_of};
use crate::{Map, NodeInfo};

/// Many may be so at once, and a status lists only so much.
const MAX_NAMED_WITHOUT_A_COPY: usize = 8;

/// The most problems that a status lists.
const MAX_PROBLEMS: usize = 20;

/// How the cluster is, or `None` if it is worth waiting for more reports, which it is not after `deadline`.
pub(super) fn cluster(
    survey: &Survey,
    census: &Census,
    recovery: &Recovery,
    deadline: Instant,
) -> Option<ClusterStatus> {
    let Survey { now, map, liveness, .. } = *survey;
    let may_wait = now < deadline;
    if may_wait && !liveness.is_warm(now, map) {
        return None;
    }
    let mut problems = problems(survey, census, recovery);
    if problems.is_empty() {
        problems.extend(unconfirmed(survey, deadline).map(|node| format!("{node} is late with its report")));
        if may_wait && !problems.is_empty() {
            return None;
        }
    }

    let (warnings, leader) = (archiving::warnings(survey), address(map, liveness.me));
    let mut status = ClusterStatus { problems: abridged(problems), warnings, leader, ..outline(map) };
    status.warnings.extend(abridged(map.topics_to_read_again().map(to_read_again).collect()));
    status.warnings.extend(Evidence { survey, stop: None }.warning_of_all_disks().map(String::from));
    status.warnings.extend(abridged(super::exposure::warnings(survey)));
    status.warnings.extend(super::access::warning_of_shared_groups(survey));
    status.warnings.extend(abridged(super::key_room::warnings(survey)));
    status.warnings.extend(abridged(survey.loads.ignored_key_seqs.warnings(now, map)));
    status.warnings.extend(abridged(super::retention::warnings(map)));
    status.warnings.extend(abridged(super::transactions::warnings(map)));
    if let Some(voters) = liveness.voters(now, map, LogId::Metadata) {
        status.voters = voters.iter().filter_map(|id| address(map, *id)).collect();
    }
    let leads = tally(map.all_open().filter_map(|open| survey.fresh_load(open.partition.id)?.leader));
    let surplus: BTreeSet<_> = sizing::surplus(survey).into_iter().collect();
    for node in &mut status.nodes {
        let (id, heard) = (node.member.id, liveness.latest(now, map, node.member.id));
        node.up = heard.is_some();
        node.drained = node.draining
            && liveness.is_idle(now, map, id)
            && !survey.agenda.is_giving_to(id)
            && !liveness.has_successor(id);
        node.surplus = surplus.contains(&id);
        node.leads = leads.get(&id).copied().unwrap_or(0);
        node.commit_waits = heard.map(|it| it.report.commit_waits.clone()).unwrap_or_default();
        node.repairing =
            heard.map_or(0, |it| it.report.lacking_count.saturating_add(it.report.recovering.len())) as u32;
    }
    Some(status)
}

pub(super) fn abridged(mut problems: Vec<String>) -> Vec<String> {
    if problems.len() > MAX_PROBLEMS {
        let rest = problems.split_off(MAX_PROBLEMS).len();
        problems.push(format!("and {rest} more"));
    }
    problems
}

/// As much of a status as the map alone can tell.
pub(super) fn outline(map: &Map) -> ClusterStatus {
    let open = tally(map.all_open().flat_map(|entry| entry.partition.replicas.iter().copied()));
    let children = map.intents().flat_map(|intent| &intent.children);
    let reserved = tally(children.flat_map(|child| child.replicas.iter().copied()));
    let status = |node: &NodeInfo| {
        let count = |tally: &FastMap<NodeId, u32>| tally.get(&node.member.id).copied().unwrap_or(0);
        NodeStatus {
            member: node.member.clone(),
            zone: node.zone.clone(),
            versions: node.versions,
            up: false,
            draining: node.draining,
            drained: false,
            surplus: false,
            open_replicas: count(&open),
            leads: 0,
            sealed_replicas: node.placed.len() as u32 - count(&open) - count(&reserved),
            repairing: 0,
            commit_waits: Vec::new(),
        }
    };
    let mut nodes: Vec<_> = map.present().map(status).collect();
    nodes.sort_by(|a, b| a.member.address.cmp(&b.member.address));
    ClusterStatus {
        cluster: map.bootstrap().map_or(ClusterId(0), |bootstrap| bootstrap.cluster),
        problems: Vec::new(),
        warnings: Vec::new(),
        leader: None,
        voters: map.voters().iter().filter_map(|id| address(map, *id)).collect(),
        wanted_nodes: map.wanted_nodes(),
        nodes,
        store: map.store_url().map(|url| StoreStatus {
            url: url.into(),
            unarchived: map.unarchived().len(),
            oldest_unarchived_record_seconds: None,
            cut_age_ms: None,
        }),
        version: map.version(),
    }
}

/// Whatever keeps some data from having its full count of good replicas, on as many machines and in as many zones
/// as it could.
pub(super) fn problems(survey: &Survey, census: &Census, recovery: &Recovery) -> Vec<String> {
    let Survey { now, map, liveness, .. } = *survey;
    let needed = map.nodes().filter(|node| map.needs(node.member.id));
    // These come first, since many nodes may be down, and a status lists only so much.
    let mut problems = recovery.problems(survey);
    problems.extend(needed.filter_map(|node| node_problem(survey, node)));
    problems.extend(without_a_whole_copy(survey));
    let evidence = Evidence { survey, stop: None };
    for ((node, flaw), groups) in evidence.complaints() {
        problems.extend(address(map, node).map(|address| format!("{address} {flaw}, in {groups} group(s)")));
    }
    problems.extend(evidence.problem_of_several_disks().map(String::from));
    problems.extend(archiving::problems(survey));
    for (group, wanted) in map.groups() {
        let name = name_of(group);
        match liveness.voters(now, map, group) {
            Some(actual) if wanted.iter().all(|node| actual.contains(node)) => {}
            Some(_) => problems.push(format!("{name} is taking on a new voter")),
            None => problems.push(format!("{name} has no leader")),
        }
    }
    problems.extend(voters::problems(survey));
    problems.extend(super::trail::problem(map));
    // It was placed while a zone was away or slow, and rolls once that zone's nodes are steady.
    let usable = survey.candidates(Fitness::Slow);
    let needlessly_shared = |replicas: &[NodeId]| {
        let are_usable = || replicas.iter().all(|node| survey.fitness(*node) <= Fitness::Slow);
        survey.sites().needlessly_shared(replicas, &usable).filter(|_| are_usable())
    };
    for lineage in map.lineages() {
        let stream = &lineage.stream;
        for open in map.open_partitions(stream.id) {
            let (id, name) = (open.id, &stream.name);
            if survey.loads.get(id).is_none_or(|load| now - load.heard_at >= liveness.patience(map)) {
                problems.push(format!("partition {id} of `{name}` has no leader"));
            } else if map.must_roll(id) {
                problems.push(format!(
                    "partition {id} of `{name}` takes no writes until the migration has rolled it"
                ));
            } else if open.replicas.len() < stream.settings.replicas.into() {
                problems.push(format!("partition {id} of `{name}` has too few replicas"));
            } else if open.replicas.len() > stream.settings.replicas.into() {
                // One machine or zone may have most of them, though it would not of the fewer.
                problems.push(format!("partition {id} of `{name}` has yet to roll to fewer replicas"));
            } else if let Some(shared) = needlessly_shared(&open.replicas) {
                problems.push(format!("partition {id} of `{name}` has replicas that share {shared}"));
            }
        }
    }
    problems.extend(census.problems(survey));
    problems.extend(map.unread_topics().map(|it| unread(map, it)));
    problems
}

/// The replicas may yet mend each other.
fn without_a_whole_copy<'a>(survey: &Survey<'a>) -> impl Iterator<Item = String> + use<'a> {
    let Survey { now, map, liveness, .. } = *survey;
    let lacking = move |node| liveness.latest(now, map, node).map_or(&[][..], |it| &it.report.lacking);
    let of_node = move |node| {
        let partitions = lacking(node).iter().filter_map(|id| Some(&map.entry(*id)?.partition));
        partitions.filter(move |it| it.replicas.first() == Some(&node))
    };
    let partitions = map.nodes().flat_map(move |node| of_node(node.member.id));
    let short = partitions.filter(move |it| it.replicas.iter().all(|node| lacking(*node).contains(&it.id)));
    short.take(MAX_NAMED_WITHOUT_A_COPY).map(|it| {
        let name = map.stream(it.stream).map_or("", |it| &it.name);
        format!(
            "no replica has all of partition {0} of `{name}`, so its readers stop there. If they cannot repair it, \
             see what can be kept: `tidelog partition force-seal {name} {0}`",
            it.id
        )
    })
}

fn unread(map: &crate::Map, topic: &Stream) -> String {
    let harm = match topic.hash.slots().map(|slots| slots.count()) {
        Some(1) => format!("a consumer of topic `{}` can miss expired records and not be told", topic.name),
        _ if map.awaits_migration(topic.id) => format!("topic `{}` takes no writes", topic.name),
        _ => format!("an old key of topic `{}` can be put in a second slot", topic.name),
    };
    let keeps_records = map.keeps_records_for_a_read(topic.id);
    let cost = if keeps_records { ", and retention deletes nothing of it," } else { "" };
    format!(
        "{harm}{cost} until the metadata leader has read its old records. That node's log says if the read fails"
    )
}

/// It is no problem, since no key gets a second slot meanwhile.
fn to_read_again(topic: &Stream) -> String {
    format!(
        "topic `{}` may have forgotten whose its old keys are, and can refuse new ones until the metadata leader has read its old records again",
        topic.name
    )
}

fn node_problem(survey: &Survey, node: &NodeInfo) -> Option<String> {
    let (address, held) = (&node.member.address, node.placed.len());
    Some(match survey.liveness.latest(survey.now, survey.map, node.member.id).map(|heard| &heard.report) {
        None if node.superseded => {
            format!("{address} lost its disk, and {held} replicas have yet to be made again")
        }
        None => format!("{address} is down, with {held} replica(s)"),
        Some(report) if report.stopping => format!("{address} is stopping, with {held} replica(s)"),
        Some(report) if flaw_of_node(report).is_some() => format!("{address} {}", flaw_of_node(report)?),
        Some(report) if !report.recovering.is_empty() => {
            format!("{address} has {} replicas catching up", report.recovering.len())
        }
        Some(report) if !report.no_room_for.is_empty() => {
            format!("{address} has no room for {} sealed files that it should hold", report.no_room_for.len())
        }
        Some(report) if report.lacking_count > 0 => {
            format!("{address} has {} sealed files to fetch or repair", report.lacking_count)
        }
        Some(report) if report.unchecked > 0 => {
            format!("{address} has {} files to check", report.unchecked)
        }
        Some(_) => return None,
    })
}

/// The nodes that hold something, and have missed their turn to say so by `deadline`. In a small cluster
/// that turn comes after the question, so a node that was killed just before it is never called healthy.
fn unconfirmed<'a>(survey: &Survey<'a>, deadline: Instant) -> impl Iterator<Item = &'a Address> {
    let Survey { now, map, liveness, .. } = *survey;
    let turn = map.report_interval() * 8 / 5;
    let is_confirmed = move |id| {
        liveness
            .latest(now, map, id)
            .is_some_and(|heard| heard.at + turn > deadline && liveness.is_current(&heard.report))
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
