//! A zone or a node is lost in a cluster that has relays: `journal/bugs/a-lost-zone-filled-one-loop.md`.

use std::time::Duration;

use tidelog_node::Gist;
use tidelog_protocol::PartitionId;
use tidelog_sim::{Conditions, Producer, WriteId};

use crate::busy_disks::at_full_size;
use crate::failover::cut_off;
use crate::script::*;

const NODES: usize = 24;
const ZONES: usize = 3;
const LEADS_A_NODE: usize = 10;
const RECORDS_A_MS: usize = 8;

/// Gateways in every zone, which write at a steady rate.
struct Load {
    producers: Vec<Producer>,
    writes: Vec<WriteId>,
}

impl Load {
    fn go_on(&mut self, s: &mut Stage, duration: Duration) {
        for _ in 0..duration.as_millis() {
            for _ in 0..RECORDS_A_MS {
                let n = self.writes.len();
                let reading = Reading { padding_bytes: 200, ..Van(n as u32).into() };
                self.writes.extend(s.write(self.producers[n * 7 % self.producers.len()], reading, None));
            }
            s.wait(ms(1));
        }
    }

    #[track_caller]
    fn expect_all_within(self, s: &mut Stage, limit: Duration) {
        s.comes_true(limit, |world| world.unanswered().next().is_none());
        let longest = self.writes.iter().map(|write| s.wait_of(*write).unwrap_or(Duration::MAX)).max();
        s.expect(Promise::Majority, longest <= Some(limit), format_args!("a write waits for {longest:?}"));
    }
}

/// The script gets the nodes of a zone that the controller is not in.
#[track_caller]
fn play(script: impl Fn(&mut Stage, Load, &[usize])) {
    play_on(1, script);
}

#[track_caller]
fn play_on(seeds: usize, script: impl Fn(&mut Stage, Load, &[usize])) {
    let cluster = at_full_size(NODES, (NODES * LEADS_A_NODE) as u32).in_zones(ZONES);
    cluster.with_batch_interval(ms(20)).on_seeds(seeds).play(|s| {
        s.set_conditions(Conditions { latency: ms(1), jitter: ms(2), ..Conditions::FAIR });
        s.configure_clients(&[0, 1, 2], &[Some(0), Some(1), Some(2)]);
        let producers =
            (0..240).flat_map(|_| s.add_gateway(&[STREAM; 4], Default::default(), None)).collect();
        s.wait(secs(5));
        let mut load = Load { producers, writes: Vec::new() };
        load.go_on(s, secs(1));
        let zone = (s.leader(METADATA) + 1) % ZONES;
        let zone = Vec::from_iter(s.nodes().filter(|node| node % ZONES == zone));
        script(s, load, &zone);
    });
}

fn leads_of(s: &Stage, node: usize) -> usize {
    let partitions = (1..=(NODES * LEADS_A_NODE) as u64).map(PartitionId);
    partitions.filter(|id| s.leader_of((*id).into()) == Some(node)).count()
}

/// A loop is then full with about 15 leads, of which two thirds is their own work.
fn slow_the_loops(s: &mut Stage) {
    for node in s.nodes() {
        s.starve(node, Duration::from_nanos(400));
        s.starve_as_leader(node, Duration::from_micros(1300));
    }
}

#[test]
fn a_lost_zones_leads_are_shared_evenly_with_no_order_from_the_controller() {
    play(|s, mut load, zone| {
        let orders = s.count(Mail::about(|gist| matches!(gist, Gist::TransferLeadership)));
        cut_off(s, zone);
        load.go_on(s, ms(1500));
        let most = s.nodes().map(|node| leads_of(s, node)).max();
        let is_even = most <= Some(LEADS_A_NODE * 3 / 2 + 2) && orders.get() < NODES / 2;
        s.expect(
            Promise::Recovery,
            is_even,
            format_args!("one leads {most:?}, after {} orders", orders.get()),
        );
        load.expect_all_within(s, ms(700));
    });
}

#[test]
fn loops_that_have_room_for_a_lost_zones_work_keep_up() {
    play(|s, mut load, zone| {
        slow_the_loops(s);
        cut_off(s, zone);
        load.go_on(s, secs(6));
        load.expect_all_within(s, secs(3));
    });
}

#[test]
#[should_panic(expected = "a write waits")]
fn known_issue_a_weaker_node_that_a_lost_zone_overloads_keeps_its_leads() {
    play_on(4, |s, mut load, zone| {
        let weak = (zone[1] + 1) % NODES;
        for node in s.nodes() {
            s.starve_as_leader(node, Duration::from_micros(if node == weak { 2600 } else { 1100 }));
        }
        cut_off(s, zone);
        load.go_on(s, secs(6));
        load.expect_all_within(s, secs(5));
    });
}

/// The records alone take four fifths of each loop that is left. It ends at the first seed that shows it.
#[test]
#[should_panic(expected = "a write waits")]
fn known_issue_loops_that_a_lost_zone_leaves_nearly_full_fall_behind() {
    play_on(4, |s, mut load, zone| {
        for node in s.nodes() {
            s.starve(node, Duration::from_nanos(100));
            s.starve_as_leader(node, Duration::from_micros(1600));
        }
        cut_off(s, zone);
        load.go_on(s, secs(16));
        load.expect_all_within(s, secs(5));
    });
}

/// The nodes that kept their leads are overloaded, and so the whole cluster counts as that.
#[test]
fn a_zone_that_returns_relieves_full_loops() {
    play(|s, mut load, zone| {
        slow_the_loops(s);
        zone.iter().for_each(|node| s.kill(*node));
        load.go_on(s, secs(1));
        zone.iter().for_each(|node| s.start(*node));
        load.go_on(s, secs(6));
        let leads = zone.iter().map(|node| leads_of(s, *node)).sum::<usize>() / zone.len();
        s.expect(Promise::Recovery, leads >= 2, format_args!("its nodes have {leads} leads each"));
        load.expect_all_within(s, secs(5));
    });
}

#[test]
fn no_write_waits_for_a_timeout_when_a_node_behind_a_relay_crashes() {
    play(|s, mut load, zone| {
        s.kill(zone[0]);
        load.go_on(s, ms(500));
        load.expect_all_within(s, ms(240));
    });
}
