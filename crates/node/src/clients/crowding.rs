//! Whether a zone has room for a client that is only guessed to be there.
//!
//! If all clients dial the same address, all are guessed to be in its zone. No node can tell that from an address for each
//! zone by its own clients. So nodes report how many clients they are the entry node of, and the controller answers with each
//! zone's sum. A thousand clients can come between two reports, so a node adds those that it has lately sent anywhere.

use std::collections::BTreeMap;

use tidelog_control::Map;
use tidelog_protocol::wire::MAX_ZONES;
use tidelog_protocol::{Instant, NodeId};

/// A zone may have this much of the share of clients that goes with its share of the nodes.
const FULL_AT: f64 = 1.2;
/// And so many more, since a few clients crowd nothing.
const SPARE_PLACES: f64 = 5.0;

/// How many clients each zone has.
pub(crate) type ZoneCounts = BTreeMap<String, u32>;

/// Whether `zone` can take one more client, if it has `there` of `all`. `nodes` are the zones of all the nodes that could.
pub(super) fn has_room<'a>(
    zone: &str,
    (there, all): (f64, f64),
    nodes: impl IntoIterator<Item = &'a String>,
) -> bool {
    let (nodes_there, nodes) = part_in(zone, nodes.into_iter().map(|name| (name, &1)));
    nodes_there > 0.0 && there < FULL_AT * all * nodes_there / nodes + SPARE_PLACES
}

/// The sum of the counts of `zone`, and that of all.
pub(super) fn part_in<'a>(zone: &str, counts: impl IntoIterator<Item = (&'a String, &'a u32)>) -> (f64, f64) {
    counts.into_iter().fold((0.0, 0.0), |(there, all), (name, count)| {
        (there + if name == zone { f64::from(*count) } else { 0.0 }, all + f64::from(*count))
    })
}

/// One node's estimate of how many clients each zone has.
#[derive(Default)]
pub(super) struct Crowding {
    pub reported: ZoneCounts,
    /// The new clients that it has sent to each zone in this period and the last, which may not have been reported yet.
    sent: [ZoneCounts; 2],
    /// The same for strays, which add nothing to the whole.
    invited: [ZoneCounts; 2],
    period_ends_at: Instant,
}

impl Crowding {
    pub fn has_room<'a>(&self, zone: &str, nodes: impl IntoIterator<Item = &'a String>) -> bool {
        let (there, all) = part_in(zone, self.sent.iter().flatten().chain(&self.reported));
        has_room(zone, (there + part_in(zone, self.invited.iter().flatten()).0, all), nodes)
    }

    pub fn on_sent(&mut self, zone: &str) {
        *self.sent[0].entry(zone.into()).or_default() += 1;
    }

    pub fn on_invited(&mut self, zone: &str, clients: usize) {
        *self.invited[0].entry(zone.into()).or_default() += clients as u32;
    }

    pub fn maintain(&mut self, now: Instant, map: &Map) {
        if now >= self.period_ends_at {
            for [this_period, last] in [&mut self.sent, &mut self.invited] {
                *last = std::mem::take(this_period);
            }
            self.period_ends_at = now + map.report_interval() * 3;
        }
    }
}

/// The controller's count.
#[derive(Default)]
pub(crate) struct ClientCensus {
    /// Each node's last report, and when that came.
    of_nodes: BTreeMap<NodeId, (u32, Instant)>,
    sums: ZoneCounts,
    sum_at: Instant,
}

impl ClientCensus {
    /// Takes in a node's count, and gives the sums to answer it with, if there are zones to choose between.
    pub fn on_report(&mut self, now: Instant, node: NodeId, clients: u32, map: &Map) -> Option<ZoneCounts> {
        self.of_nodes.insert(node, (clients, now));
        if now >= self.sum_at {
            self.sum_at = now + map.report_interval() / 2;
            self.of_nodes.retain(|_, (_, at)| now - *at < map.report_interval() * 4);
            self.sums.clear();
            for (node, (clients, _)) in &self.of_nodes {
                if let Some(node) = map.node(*node) {
                    let sum = self.sums.entry(node.zone.clone()).or_default();
                    *sum = sum.saturating_add(*clients);
                }
            }
        }
        (2..=MAX_ZONES).contains(&self.sums.len()).then(|| self.sums.clone())
    }
}
