//! Moving writers off an entry node whose loop is full.
//!
//! A node hears its peers before its clients, so all that it is short of is taken from its own writers. Those fall far behind while
//! the other nodes' keep up. So the controller tells a full node which others have more room, and it invites a few writers to move.
//! That goes by the loops' busy time. Between two full loops it says nothing, so their writers are evened out by count.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidelog_control::{Map, Report};
use tidelog_protocol::{Instant, NodeId};

const FULL_PERCENT: u8 = 85;
/// A loop that is not full must be idle for this much more of the time.
const WORTHWHILE_PERCENT: f64 = 15.0;
/// Of fewer writers, one may be most of the load, and would only fill the next node.
const FEWEST_WRITERS: u32 = 4;
/// More are spread evenly by chance, and it would take a storm of handshakes to move a part that mattered.
const MOST_WRITERS: u32 = 64;
/// A node must have been full for so many reports, and they begin anew after each offer, so that the last moves have been measured.
const REPORTS_BEFORE_AN_OFFER: u32 = 2;
/// A full node is offered so many nodes of its own zone, and so many others.
const OFFERS: usize = 2;

/// A node that could take so many of another's writers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub node: NodeId,
    pub writers: u32,
}

#[derive(Clone, Copy)]
struct Loop {
    /// The mean of its last reports.
    busy_percent: u8,
    writers: u32,
    leads: usize,
    full_reports: u32,
    reported_at: Instant,
}

impl Loop {
    /// How many writers should move from this one. It is a part of the difference, since other nodes do the same.
    fn surplus_over(self, other: Self) -> u32 {
        let [own, others] = [self, other].map(|it| wanted_percent(it.busy_percent));
        // A lone writer may be all the load, unless the other node carries as many with ease.
        let may_be_the_load = self.writers < FEWEST_WRITERS && other.writers < self.writers.max(2);
        // One that is full with far fewer leads is a weaker node.
        let is_alike = other.busy_percent >= FULL_PERCENT
            && 4 * other.leads >= 3 * self.leads
            && own >= others - WORTHWHILE_PERCENT;
        if may_be_the_load || self.writers == 0 {
            0
        } else if own >= others + WORTHWHILE_PERCENT {
            ((f64::from(self.writers) * (own - others) / 200.0) as u32).max(1)
        } else if is_alike && self.writers > other.writers + 1 + other.writers / 8 {
            ((self.writers - other.writers) / 4).max(1)
        } else {
            0
        }
    }
}

/// How much of its time a loop would need for all its work. One that never rests has more to do than it shows.
fn wanted_percent(busy_percent: u8) -> f64 {
    f64::from(busy_percent) + 2.0 * f64::from(busy_percent.saturating_sub(90))
}

/// The controller's view of every node's loop.
#[derive(Default)]
pub(crate) struct Loops(BTreeMap<NodeId, Loop>);

impl Loops {
    /// Takes in a node's report, and gives the offers to answer it with, the best first.
    pub fn on_report(&mut self, now: Instant, report: &Report, map: &Map) -> Vec<Offer> {
        let (id, percent) = (report.member.id, report.busy_percent.min(100));
        let last = self.0.get(&id);
        let busy_percent = last.map_or(percent, |it| it.busy_percent.midpoint(percent));
        let full_reports = if percent >= FULL_PERCENT { last.map_or(0, |it| it.full_reports) + 1 } else { 0 };
        let own = Loop {
            busy_percent,
            writers: report.writers,
            leads: report.led.len(),
            full_reports,
            reported_at: now,
        };
        let is_due = full_reports >= REPORTS_BEFORE_AN_OFFER;
        self.0.insert(id, Loop { full_reports: if is_due { 0 } else { full_reports }, ..own });
        if !is_due || own.writers > MOST_WRITERS {
            return Vec::new();
        }
        self.0.retain(|_, it| now - it.reported_at < map.report_interval() * 4);
        let is_usable =
            |node: &NodeId| map.node(*node).is_some_and(|it| !it.draining) && !map.slow().contains(node);
        let mut roomier =
            Vec::from_iter(self.0.iter().filter(|(node, it)| is_usable(node) && own.surplus_over(**it) > 0));
        roomier.sort_by_key(|(_, it)| (it.busy_percent / 5, it.writers));
        let offers = |is_near: bool| {
            let nodes = roomier.iter().filter(move |(node, _)| {
                map.node(**node).is_some_and(|it| (it.zone == report.zone) == is_near)
            });
            nodes.take(OFFERS).map(|(node, it)| Offer { node: **node, writers: own.surplus_over(**it) })
        };
        let offers = Vec::from_iter(offers(true).chain(offers(false)));
        // The next full node must not choose the same one.
        if let Some((taker, offer)) = offers.first().and_then(|it| Some((self.0.get_mut(&it.node)?, it))) {
            taker.writers += offer.writers;
            taker.busy_percent += own.busy_percent.saturating_sub(taker.busy_percent) / 3;
        }
        offers
    }
}
