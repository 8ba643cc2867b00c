//! A cluster meets one ordinary event at its peak: `journal/no-remedy-starves-the-writes.md`.

use std::time::Duration;

use tidelog_node::Config;
use tidelog_protocol::{Instant, marks};
use tidelog_sim::{Conditions, Producer, WriteId};

use crate::script::*;

const NODES: usize = 6;
const ZONES: usize = 3;
const POOLS: usize = 60;
const PRODUCERS_A_POOL: usize = 20;
const RECORDS_A_MS: usize = 3;

/// Pools of gateways in every zone, which write at a steady rate.
struct Peak {
    producers: Vec<Producer>,
    writes: Vec<(Instant, WriteId)>,
    /// The most writes that were unanswered at once.
    backlog: usize,
}

fn cluster() -> Scenario {
    let scenario = Scenario::of(NODES, 48).with_nodes(|config| config.storage = Default::default());
    scenario.in_zones(ZONES).with_batch_interval(ms(10)).on_seeds(1)
}

impl Peak {
    fn begin(s: &mut Stage) -> Self {
        s.set_conditions(Conditions { latency: ms(1), jitter: ms(2), ..Conditions::FAIR });
        s.configure_clients(&[0, 1, 2], &[Some(0), Some(1), Some(2)]);
        let pool = |_| s.add_gateway(&[STREAM; PRODUCERS_A_POOL], Default::default(), None);
        let mut peak =
            Self { producers: (0..POOLS).flat_map(pool).collect(), writes: Vec::new(), backlog: 0 };
        s.wait(secs(5));
        peak.go_on(s, secs(1));
        peak
    }

    fn go_on(&mut self, s: &mut Stage, duration: Duration) {
        for ms_gone in 0..duration.as_millis() {
            for _ in 0..RECORDS_A_MS {
                let n = self.writes.len();
                let reading = Reading { padding_bytes: 2000, ..Van(n as u32).into() };
                let write = s.write(self.producers[n * 41 % self.producers.len()], reading, None);
                self.writes.push((s.now(), write.expect("its buffer has room")));
            }
            s.wait(ms(1));
            if ms_gone % 250 == 0 {
                self.backlog = self.backlog.max(s.unanswered().count());
            }
        }
    }

    /// The waits of the writes that were sent `since` then, in order.
    fn waits(&self, s: &mut Stage, since: Instant) -> Vec<Duration> {
        s.comes_true(secs(30), |world| self.writes.iter().rev().all(|it| world.wait_of(it.1).is_some()));
        let writes = self.writes.iter().filter(|(at, _)| *at >= since);
        let mut waits = Vec::from_iter(writes.map(|(_, write)| s.wait_of(*write).unwrap_or(Duration::MAX)));
        waits.sort_unstable();
        waits
    }

    fn p99_of_the_next(&mut self, s: &mut Stage, duration: Duration) -> Duration {
        let began = s.now();
        self.go_on(s, duration);
        let waits = self.waits(s, began);
        waits[waits.len() * 99 / 100]
    }
}

/// At about 60, four nodes are just full.
fn slow_the_loops(s: &mut Stage, cost: u32) {
    s.nodes().for_each(|node| slow_the_loop(s, node, cost));
}

fn slow_the_loop(s: &mut Stage, node: usize, cost: u32) {
    s.starve(node, Duration::from_nanos(250) * cost / 100);
    s.share_loop_by_bytes(node);
    s.starve_as_leader(node, Duration::from_micros(800) * cost / 100);
}

/// The nodes of a zone that the controller is not in.
fn other_zone(s: &mut Stage) -> Vec<usize> {
    let zone = (s.leader(METADATA) + 1) % ZONES;
    s.nodes().filter(|node| node % ZONES == zone).collect()
}

/// Repairs run for the second half of it. Without the remedies the longest wait is four times the backlog.
#[test]
fn a_shortage_after_a_lost_zone_is_shared() {
    cluster().with_nodes(|config| config.control.recopy_after = secs(1)).play(|s| {
        let mut peak = Peak::begin(s);
        slow_the_loops(s, 68);
        peak.go_on(s, secs(2));
        let began = s.now();
        let lost = other_zone(s);
        lost.iter().for_each(|node| s.pause(Host::Node(*node)));
        peak.go_on(s, secs(26));
        s.expect(Promise::Scenario, s.pool_stats().any(|it| it.redirects > 0), "no partition has rolled");
        let pools_at = |node| {
            (0..POOLS).filter(|pool| s.connected_to(Host::Gateway(*pool)).next() == Some(node)).count()
        };
        let pools = Vec::from_iter(s.nodes().filter(|node| !lost.contains(node)).map(pools_at));
        s.expect(
            Promise::Overload,
            pools.iter().all(|it| *it <= 17),
            format_args!("the nodes have {pools:?} pools"),
        );
        let (backlog, longest) = (ms((peak.backlog / RECORDS_A_MS) as u64), peak.waits(s, began).pop());
        s.expect(Promise::Scenario, backlog >= secs(2), format_args!("the backlog is only {backlog:?}"));
        let is_fair = longest <= Some(backlog * 5 / 2);
        s.expect(
            Promise::Overload,
            is_fair,
            format_args!("a write waits for {longest:?}, behind {backlog:?}"),
        );
    });
}

/// The simulator's other clusters of this size have relays: `journal/one-cell-for-24-nodes.md`.
#[test]
fn twenty_four_nodes_get_over_a_lost_zone_as_one_cell() {
    let as_in_production = |config: &mut Config| {
        let Config { hop_cost, storage, .. } = Config::new(Host::Node(0).address(), Vec::new());
        (config.hop_cost, config.storage) = (hop_cost, storage);
    };
    let scenario = Scenario::of(24, 48).with_nodes(as_in_production).variant("24 nodes".into());
    scenario.in_zones(ZONES).with_batch_interval(ms(10)).on_seeds(1).play(|s| {
        let (longest, reached) = marks::watch(|| {
            let mut peak = Peak::begin(s);
            let began = s.now();
            other_zone(s).into_iter().for_each(|node| s.pause(Host::Node(node)));
            peak.go_on(s, secs(6));
            peak.waits(s, began).pop()
        });
        let relayed = reached.get("request went through a relay");
        s.expect(Promise::Scenario, relayed.is_none(), format_args!("{relayed:?} requests are relayed"));
        s.expect(Promise::Majority, longest <= Some(secs(5)), format_args!("a write waits for {longest:?}"));
    });
}

#[test]
fn work_leaves_a_zone_that_has_become_slow_and_replicas_stay() {
    cluster().play(|s| {
        let mut peak = Peak::begin(s);
        slow_the_loops(s, 40);
        let before = peak.p99_of_the_next(s, secs(1));
        other_zone(s).into_iter().for_each(|node| s.slow_sending(node, ms(100)));
        peak.go_on(s, secs(5));
        let after = peak.p99_of_the_next(s, secs(1));
        s.expect(
            Promise::Recovery,
            after <= 2 * before,
            format_args!("the p99 goes from {before:?} to {after:?}"),
        );
        s.expect(Promise::Recovery, s.pool_stats().all(|it| it.redirects == 0), "a partition has rolled");
    });
}

/// A write takes nearly three syncs even without the cut, and finding the silence takes as long.
#[test]
fn a_cut_on_slow_disks_holds_writes_for_under_fourteen_syncs() {
    cluster().play(|s| {
        let (mut peak, sync) = (Peak::begin(s), ms(120));
        s.slow_all_disks(sync);
        peak.go_on(s, secs(2));
        let (began, cut) = (s.now(), other_zone(s)[0]);
        s.pause(Host::Node(cut));
        peak.go_on(s, secs(3));
        let longest = peak.waits(s, began).pop();
        s.expect(
            Promise::Majority,
            longest <= Some(14 * sync),
            format_args!("a write waits for {longest:?}"),
        );
    });
}

/// `journal/leads-by-load.md#a-slow-follower-was-a-missing-replica`
#[test]
#[should_panic(expected = "a write waits")]
fn known_issue_a_lost_zone_leaves_writes_waiting_for_a_node_too_slow_to_follow() {
    cluster().play(|s| {
        let mut peak = Peak::begin(s);
        slow_the_loops(s, 46);
        peak.go_on(s, secs(2));
        let lost = other_zone(s);
        let weak = (lost[0] + 1) % ZONES + ZONES;
        slow_the_loop(s, weak, 6 * 46);
        peak.go_on(s, secs(16));
        let began = s.now();
        lost.iter().for_each(|node| s.pause(Host::Node(*node)));
        peak.go_on(s, secs(6));
        let longest = peak.waits(s, began).pop();
        s.expect(Promise::Majority, longest <= Some(secs(5)), format_args!("a write waits for {longest:?}"));
        slow_the_loops(s, 0);
    });
}
