//! How many nodes the cluster should have, and which it could do without. Someone else starts and stops them.
//!
//! The count rises as soon as the load does, and falls only to the most that was lately needed. It goes by records and
//! connections, and not by processor time, since a node that batches is nearly as busy with half the load as with all of it.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tidelog_protocol::timing::{IDLE_TIMEOUT, RECENT};
use tidelog_protocol::{FastMap, Instant, NodeId};

use super::placement::BYTES_PER_RECORD;
use super::spread::Site;
use super::survey::Survey;
use super::voters::FEWEST_VOTERS;
use crate::{Map, NodeInfo, Report};

/// Disks and key tables are filled no further, so that two zones can hold what three did.
const FULLEST: f64 = 2.0 / 3.0;
/// A node's rate is its share of the records of streams that have this many replicas.
const USUAL_REPLICAS: f64 = 3.0;
/// A client's connection costs its entry node as much as so many records a second: two sends, at twenty records each.
const RECORDS_A_CLIENT: f64 = 40.0;

#[derive(Debug, Default)]
pub(super) struct Sizer {
    /// Averaged over a few seconds, so that the backlog after a stall calls for no machine.
    records_per_s: f64,
    /// The counts that have lately been needed and that no later one has matched, so the first is the highest.
    peaks: VecDeque<(Instant, usize)>,
}

impl Sizer {
    /// How many nodes there should be, now that `elapsed` has passed since it was last asked.
    pub fn wanted(&mut self, survey: &Survey, elapsed: Duration) -> usize {
        let weight = elapsed.div_duration_f64(elapsed + RECENT);
        self.records_per_s += weight * (records_per_s(survey) - self.records_per_s);
        if self.peaks.is_empty() {
            // A new controller has yet to see the load.
            self.peaks.push_back((survey.now, survey.map.wanted_nodes()));
        }
        let needed = self.needed(survey);
        self.peaks.retain(|&(at, count)| count > needed && survey.now - at < IDLE_TIMEOUT);
        self.peaks.push_back((survey.now, needed));
        self.peaks[0].1
    }

    fn needed(&self, survey: &Survey) -> usize {
        let map = survey.map;
        let reports: Vec<_> = working(survey).map(|(_, report)| report).collect();
        let sum = |figure: fn(&Report) -> f64| reports.iter().copied().map(figure).sum::<f64>();
        // Each is the part of what the working nodes can take that is called for.
        let stored_bytes = stored_bytes(survey, &reports);
        let shares = [
            self.records_per_s / sum(|it| it.capacity.records_per_s),
            sum(|it| it.clients.into()) * RECORDS_A_CLIENT / sum(|it| it.capacity.records_per_s),
            sum(|it| it.capacity.key_table_share.into()) / reports.len() as f64 / FULLEST,
            stored_bytes / (stored_bytes + sum(|it| it.capacity.free_bytes as f64)) / FULLEST,
        ];
        let by_load = (shares.into_iter().fold(0.0, f64::max) * reports.len() as f64).ceil() as usize;

        // What is saved then says little of what is offered.
        let is_held_back = 2.0 * sum(|it| u8::from(it.overloaded).into()) > reports.len() as f64;
        let is_stalled = map.all_open().any(|open| !survey.has_majority(&open.partition.replicas));
        let by_trouble = match (is_held_back, is_stalled) {
            (true, _) => reports.len() + 1,
            (false, true) => map.wanted_nodes(),
            (false, false) => 0,
        };
        let replicas = map.streams().map(|stream| stream.settings.replicas.into()).max().unwrap_or(0);
        let count = by_load.max(by_trouble).max(largest_group(map));

        // If every zone holds a replica of everything, the smallest zone is the limit.
        let zones = map.staying().map(|node| &node.zone).collect::<BTreeSet<_>>().len();
        if (1..=replicas).contains(&zones) { count.next_multiple_of(zones) } else { count }
    }
}

/// How many nodes it takes to hold one of everything, and how many machines.
pub(super) fn largest_group(map: &Map) -> usize {
    let replicas = map.streams().map(|stream| usize::from(stream.settings.replicas));
    replicas.fold(map.voters().len().min(FEWEST_VOTERS), usize::max)
}

/// The working nodes beyond the wanted count. Zones stay even, and then machines. Voters stay, and otherwise the last
/// addresses go.
pub(super) fn surplus<'a>(survey: &Survey<'a>) -> Vec<NodeId> {
    let rank = |node: &&'a NodeInfo| {
        let votes = survey.map.groups().filter(|(_, voters)| voters.contains(&node.member.id)).count();
        // By length first, so that an address with a 10 in it comes after one with a 9.
        (Reverse(votes), node.member.address.as_str().len(), node.member.address.as_str())
    };
    let mut nodes: Vec<_> = working(survey).map(|(node, _)| node).collect();
    nodes.sort_by_cached_key(rank);
    let mut rest: Vec<_> =
        nodes.iter().map(|node| (node.member.id, survey.sites().of(node.member.id))).collect();
    let (mut in_zone, mut on_machine) = (FastMap::<_, usize>::default(), FastMap::<_, usize>::default());
    for _ in 0..survey.map.wanted_nodes() {
        let kept = |site: Site| {
            [(&in_zone, site.zone), (&on_machine, site.machine)].map(|(it, n)| it.get(&n).copied())
        };
        let Some(next) = (0..rest.len()).min_by_key(|place| kept(rest[*place].1)) else { break };
        let (_, site) = rest.remove(next);
        *in_zone.entry(site.zone).or_default() += 1;
        *on_machine.entry(site.machine).or_default() += 1;
    }
    // Where machines are in several zones, even zones may leave too few of them.
    let machines = largest_group(survey.map);
    rest.retain(|(_, site)| on_machine.len() >= machines || on_machine.insert(site.machine, 1).is_some());
    rest.into_iter().map(|(id, _)| id).collect()
}

/// The nodes that are up and not on their way out.
fn working<'a>(survey: &Survey<'a>) -> impl Iterator<Item = (&'a NodeInfo, &'a Report)> {
    let Survey { now, map, liveness, .. } = *survey;
    let heard = map
        .staying()
        .filter_map(move |node| Some((node, &liveness.latest(now, map, node.member.id)?.report)));
    heard.filter(|(_, report)| !report.stopping)
}

/// Large records count as several.
fn records_per_s(survey: &Survey) -> f64 {
    let rates = survey.map.all_open().filter_map(|open| {
        let load = survey.loads.get(open.partition.id)?;
        let replicas = open.partition.replicas.len() as f64;
        Some(load.records_per_s.max(load.bytes_per_s / BYTES_PER_RECORD) * replicas / USUAL_REPLICAS)
    });
    rates.sum()
}

/// The history that only the nodes have, with all its copies. The map has its size before compression, so the disks'
/// own figures bound it. A node that is away or leaving is taken to hold as much as the others.
fn stored_bytes(survey: &Survey, working: &[&Report]) -> f64 {
    let lineages = survey.map.lineages().filter(|_| !survey.map.is_archiving());
    let unpacked: f64 =
        lineages.map(|it| it.sealed_bytes as f64 * f64::from(it.stream.settings.replicas)).sum();
    let used: f64 = working.iter().map(|it| it.capacity.used_bytes as f64).sum();
    let holders = survey.map.nodes().filter(|node| !node.placed.is_empty()).count();
    unpacked.min(used * (holders as f64 / working.len() as f64).max(1.0))
}
