//! Disks that take less than is offered: `journal/bugs/votes-queued-behind-records.md`. The sizes are a real node's.

use std::time::Duration;

use tidelog_node::Purpose;
use tidelog_protocol::wire::Request;
use tidelog_protocol::{Autoscale, PartitionId};
use tidelog_sim::{Conduct, Producer, Sending, WriteId};

use crate::health::is_safe_to_stop;
use crate::script::*;

const RECORD_BYTES: usize = 16_000;
const STEP: Duration = ms(20);

pub fn at_full_size(nodes: usize, partitions: u32) -> Scenario {
    Scenario::of(nodes, partitions).with_nodes(|config| config.storage = Default::default()).on_seeds(1)
}

/// Gateways that offer a steady rate of large records, and one with a small record now and then.
pub struct Flood {
    heavy: Vec<Producer>,
    light: Producer,
    vans: Vec<Van>,
    record_bytes: usize,
    records_a_step: u32,
    steps: u32,
    writes: Vec<WriteId>,
}

impl Flood {
    pub fn start(s: &mut Stage, gateways: usize, megabytes_per_s: u32) -> Self {
        let mut gateway = || s.add_gateway(&[STREAM], Default::default(), None)[0];
        let (heavy, light) = ((0..gateways).map(|_| gateway()).collect(), gateway());
        s.wait(secs(3));
        Self {
            heavy,
            light,
            vans: (0..4000).map(Van).collect(),
            record_bytes: RECORD_BYTES,
            records_a_step: megabytes_per_s * 5 / 4,
            steps: 0,
            writes: Vec::new(),
        }
    }

    /// The same bytes, in so many times as many records.
    fn divided_by(self, parts: u32) -> Self {
        Self {
            record_bytes: RECORD_BYTES / parts as usize,
            records_a_step: self.records_a_step * parts,
            ..self
        }
    }

    /// Gives the light gateway's writes.
    pub fn go_on(&mut self, s: &mut Stage, duration: Duration) -> Vec<WriteId> {
        let (end, mut light_writes) = (s.now() + duration, Vec::new());
        while s.now() < end {
            self.steps += 1;
            for n in (self.steps * self.records_a_step..).take(self.records_a_step as usize) {
                let van = self.vans[n as usize % self.vans.len()];
                let reading = Reading { padding_bytes: self.record_bytes, ..van.into() };
                self.writes.extend(s.write(self.heavy[n as usize % self.heavy.len()], reading, None));
            }
            light_writes.extend(s.write(self.light, Van(4000 + self.steps), None));
            s.wait(STEP);
        }
        light_writes
    }

    fn saved_bytes(&self, s: &Stage) -> usize {
        self.writes.iter().filter(|write| s.answer(**write).is_some()).count() * self.record_bytes
    }
}

fn longest_wait(s: &Stage, writes: &[WriteId]) -> Duration {
    writes.iter().map(|write| s.wait_of(*write).unwrap_or(Duration::MAX)).max().unwrap_or_default()
}

/// The flood goes on throughout. It must not be stopped either: `least_megabytes` are saved in the 8 s before the death.
fn a_node_dies_in_a_flood(s: &mut Stage, mut flood: Flood, least_megabytes: usize) {
    let (saved_before, before) = (flood.saved_bytes(s), flood.go_on(s, secs(8)));
    let (megabytes, leader) = ((flood.saved_bytes(s) - saved_before) >> 20, s.leader(P1));
    s.expect(Promise::Overload, megabytes >= least_megabytes, format_args!("it saves {megabytes} MiB"));
    s.kill_silently(leader);
    let after = flood.go_on(s, secs(4));
    flood.go_on(s, secs(1));
    let are_saved = before.iter().all(|write| s.answer(*write).is_some());
    s.expect(Promise::Majority, are_saved, "a small write waits for over 5 s after the death");
    flood.go_on(s, secs(4));
    let wait = longest_wait(s, &after);
    s.expect(Promise::Majority, wait <= secs(5), format_args!("a small write waits for {wait:?}"));
    s.slow_all_disks(ms(1));
    s.nodes().for_each(|node| s.repair_disk(node));
}

#[test]
fn a_node_dies_while_narrow_disks_are_flooded() {
    for (nodes, partitions) in [(3, 4), (4, 64)] {
        at_full_size(nodes, partitions).variant(format!("{partitions} partitions")).play(|s| {
            let flood = Flood::start(s, 4, 24);
            s.nodes().for_each(|node| s.throttle_disk(node, 6000));
            a_node_dies_in_a_flood(s, flood, 20);
        });
    }
}

#[test]
fn a_node_dies_while_disks_with_slow_syncs_are_flooded() {
    at_full_size(5, 16).on_seeds(4).play(|s| {
        let flood = Flood::start(s, 4, 48);
        s.slow_all_disks(ms(300));
        a_node_dies_in_a_flood(s, flood, 50);
    });
}

/// Each fetch of a Kafka consumer waits for such a question. Behind the writes that are gathering, it took two syncs.
#[test]
fn a_question_about_the_end_passes_the_writes_that_wait() {
    const SYNC: Duration = ms(100);
    at_full_size(3, 1).play(|s| {
        let mut flood = Flood::start(s, 4, 2);
        s.slow_all_disks(SYNC);
        flood.go_on(s, secs(2));
        let mut waits = Vec::from_iter((0..60).map(|_| {
            let (call, asked_at) = (s.call(Request::End(P1)), s.now());
            while s.reply(call).is_none() && s.now() - asked_at < secs(5) {
                flood.go_on(s, STEP);
            }
            s.now() - asked_at
        }));
        waits.sort_unstable();
        let median = waits[waits.len() / 2];
        s.expect(Promise::Overload, median < 2 * SYNC - STEP, format_args!("half of them wait {median:?}"));
        s.slow_all_disks(ms(1));
    });
}

/// No partition loses its leader, so only the lost peer says that an election is due.
#[test]
fn the_controllers_node_dies_while_narrow_disks_are_flooded() {
    at_full_size(3, 1).on_seeds(3).play(|s| {
        let controller = s.leader(METADATA);
        if s.leader(P1) == controller {
            s.kill(controller);
            s.save(Van(1));
            s.start(controller);
            s.wait(secs(5));
        }
        let controller = s.leader(METADATA);
        let is_apart = s.leader(P1) != controller;
        s.assume(is_apart);
        let mut flood = Flood::start(s, 4, 48);
        s.nodes().for_each(|node| s.throttle_disk(node, 6000));
        flood.go_on(s, secs(8));
        s.kill_silently(controller);
        let began = s.now();
        while s.leader_of(METADATA).is_none_or(|it| it == controller) && s.now() - began < secs(20) {
            flood.go_on(s, ms(100));
        }
        let took = s.now() - began;
        s.expect(Promise::Majority, took <= ms(900), format_args!("the election takes {took:?}"));
        s.nodes().for_each(|node| s.repair_disk(node));
    });
}

#[test]
fn nodes_whose_disks_are_flooded_ask_for_more() {
    at_full_size(3, 4).play(|s| {
        let mut flood = Flood::start(s, 4, 8);
        s.nodes().for_each(|node| s.throttle_disk(node, 3000));
        let began = s.now();
        while s.map().wanted_nodes() <= 3 {
            s.expect(Promise::Overload, s.now() - began < secs(30), "it wants no more nodes");
            flood.go_on(s, secs(1));
        }
        s.nodes().for_each(|node| s.repair_disk(node));
    });
}

/// Their queues are full, though the disks have room: each has only so many entries in flight.
#[test]
fn a_node_dies_while_a_few_partitions_on_slow_syncs_are_flooded() {
    at_full_size(3, 4).on_seeds(3).play(flood_slow_syncs);
}

fn flood_slow_syncs(s: &mut Stage) {
    let flood = Flood::start(s, 4, 48);
    s.slow_all_disks(ms(300));
    a_node_dies_in_a_flood(s, flood, 30);
}

/// The light gateway tries both other nodes during the election.
#[test]
fn a_gateway_does_not_go_back_to_the_dead_node_in_a_flood_of_slow_syncs() {
    at_full_size(3, 4).skipping(9).play(flood_slow_syncs);
}

/// No gateway has much for any one partition, so each is a light caller.
#[test]
fn a_node_dies_while_a_fleet_floods_many_partitions() {
    at_full_size(3, 256).play(|s| {
        let flood = Flood::start(s, 64, 12).divided_by(4);
        s.nodes().for_each(|node| s.throttle_disk(node, 3000));
        a_node_dies_in_a_flood(s, flood, 5);
    });
}

/// A partition's queue has more batches than its leader looks through for light callers.
#[test]
fn a_node_dies_while_a_fleet_floods_a_few_partitions() {
    at_full_size(3, 4).play(flood_from_a_fleet);
}

fn flood_from_a_fleet(s: &mut Stage) {
    let flood = Flood::start(s, 32, 8).divided_by(16);
    s.nodes().for_each(|node| s.throttle_disk(node, 3000));
    a_node_dies_in_a_flood(s, flood, 8);
}

/// A probe and a resend take longer than the light gateway would stay with a node that answered nothing.
#[test]
fn a_gateway_stays_with_a_node_whose_leaders_answer_in_a_fleets_flood() {
    at_full_size(3, 4).skipping(7).play(flood_from_a_fleet);
}

/// A majority could do without the narrowest, which would then have all that time to make up.
#[test]
fn a_node_dies_after_a_long_flood_of_unequal_disks() {
    at_full_size(4, 16).play(long_flood_of_unequal_disks);
}

fn long_flood_of_unequal_disks(s: &mut Stage) {
    let mut flood = Flood::start(s, 4, 24);
    s.nodes().for_each(|node| s.throttle_disk(node, 6000 - 600 * node as u64));
    flood.go_on(s, secs(20));
    a_node_dies_in_a_flood(s, flood, 15);
}

/// After the death the others' shares of leaders are uneven, and an election to even them out took over 3 s.
#[test]
fn a_small_write_does_not_wait_for_leaders_to_be_evened_out_after_a_death() {
    at_full_size(4, 16).skipping(18).play(long_flood_of_unequal_disks);
}

#[test]
fn a_node_dies_in_a_flood_after_another_has_come_back() {
    at_full_size(3, 16).play(|s| {
        let mut flood = Flood::start(s, 4, 24);
        s.nodes().for_each(|node| s.throttle_disk(node, 6000));
        let [_, returning, _] = s.members(P1);
        flood.go_on(s, secs(2));
        s.kill(returning);
        flood.go_on(s, secs(3));
        s.start(returning);
        a_node_dies_in_a_flood(s, flood, 10);
    });
}

/// With no fault it saves about 140 MiB in that time.
#[test]
fn a_node_that_keeps_dying_does_not_hold_a_flood_back_for_good() {
    at_full_size(5, 16).play(|s| {
        let (mut flood, mut saved) = (Flood::start(s, 4, 24), Vec::new());
        s.slow_all_disks(ms(300));
        flood.go_on(s, secs(4));
        for _ in 0..8 {
            s.kill(4);
            flood.go_on(s, ms(1500));
            s.start(4);
            flood.go_on(s, secs(1));
            saved.push(flood.saved_bytes(s) >> 20);
        }
        s.expect(Promise::Overload, saved[7] - saved[1] >= 70, format_args!("it has saved {saved:?} MiB"));
        s.slow_all_disks(ms(1));
    });
}

#[test]
fn one_narrow_disk_holds_no_other_leader_back() {
    at_full_size(3, 1).play(|s| {
        let mut flood = Flood::start(s, 4, 12);
        let [_, narrow, _] = s.members(P1);
        s.throttle_disk(narrow, 3000);
        let light_writes = flood.go_on(s, secs(6));
        s.wait(ms(500));
        let (megabytes, wait) = (flood.saved_bytes(s) >> 20, longest_wait(s, &light_writes));
        let complaint = format_args!("it saves {megabytes} MiB, and a small write waits for {wait:?}");
        s.expect(Promise::Overload, megabytes >= 65 && wait < secs(1), complaint);
        s.repair_disk(narrow);
    });
}

/// One gateway has too little to fill the nodes' memory, which used to be the only sign of it.
#[test]
fn partitions_are_not_merged_while_narrow_disks_hold_producers_back() {
    let autoscale =
        Autoscale { min: 1, max: 8, records_per_s: Some(100.0), bytes_per_s: None, merge_delay: secs(4) };
    for bytes_per_ms in [1000, 3000] {
        let scenario = at_full_size(3, 8).with_stream(|stream| stream.autoscale = Some(autoscale));
        scenario.variant(format!("{bytes_per_ms} kB/s")).play(|s| {
            let mut flood = Flood::start(s, 1, 12);
            flood.go_on(s, secs(1));
            s.nodes().for_each(|node| s.throttle_disk(node, bytes_per_ms));
            flood.go_on(s, secs(25));
            s.expect(Promise::Overload, s.map().intents_begun() == 0, "it has resharded under a steady load");
            s.nodes().for_each(|node| s.repair_disk(node));
        });
    }
}

/// Its request leaves late, and its next sync is as quick as any.
#[test]
fn a_candidate_whose_disk_was_busy_waits_for_its_votes() {
    Scenario::of(3, 3).play(|s| {
        let mut fleet = Fleet::start(s, 3, 0);
        let [leader, one, other] = s.members(P1);
        let term = |s: &Stage| s.replicas_of(P1.into()).filter_map(|(_, it)| it.leading_term).max();
        let old_term = term(s);
        s.slow_all_disks(ms(300));
        fleet.send_for(s, secs(2));
        let asked = s.count(raft_to(Purpose::Campaign, P1));
        s.kill(leader);
        while asked.get() < 2 {
            fleet.send_for(s, ms(10));
        }
        [one, other].into_iter().for_each(|node| s.stall_disk(node, ms(900)));
        fleet.send_for(s, secs(6));
        let terms = term(s).zip(old_term).map(|(new, old)| new - old);
        s.expect(Promise::Majority, terms == Some(1), format_args!("the election takes {terms:?} terms"));
        s.slow_all_disks(ms(1));
    });
}

fn disks_become_narrow_under_a_flood(partitions: u32, bytes_per_ms: u64) {
    at_full_size(3, partitions).play(|s| {
        let mut flood = Flood::start(s, 4, 48);
        flood.go_on(s, secs(1));
        s.nodes().for_each(|node| s.throttle_disk(node, bytes_per_ms));
        let light_writes = flood.go_on(s, secs(3));
        flood.go_on(s, secs(5));
        let wait = longest_wait(s, &light_writes);
        s.expect(Promise::Overload, wait <= secs(5), "a small write waits for over 5 s");
        s.nodes().for_each(|node| s.repair_disk(node));
    });
}

#[test]
fn leaders_stop_proposing_when_disks_become_narrow_under_a_flood() {
    disks_become_narrow_under_a_flood(64, 7000);
}

/// What the disks were given before their round was overdue is in the log already, and is ten seconds' work.
#[test]
#[should_panic(expected = "a small write waits")]
fn known_issue_disks_that_become_narrow_under_a_flood_first_work_off_their_queues() {
    disks_become_narrow_under_a_flood(4, 1000);
}

/// Its records are too large to count as light, and its partition has nothing else.
#[test]
fn a_quiet_stream_does_not_wait_for_an_entry_of_every_flooded_partition() {
    at_full_size(3, 128).play(|s| flood_beside_a_quiet_stream(s, 20_000));
}

fn flood_beside_a_quiet_stream(s: &mut Stage, padding_bytes: usize) {
    s.create_stream("quiet", 3, Default::default()).expect("all is well");
    let quiet = s.add_gateway(&["quiet"], Default::default(), None)[0];
    let (mut flood, mut writes) = (Flood::start(s, 4, 24), Vec::new());
    s.nodes().for_each(|node| s.throttle_disk(node, 3000));
    flood.go_on(s, secs(4));
    for van in 0..8 {
        writes.extend(s.write(quiet, Reading { padding_bytes, ..Van(van).into() }, None));
        flood.go_on(s, ms(500));
    }
    flood.go_on(s, secs(5));
    let wait = longest_wait(s, &writes);
    s.expect(Promise::Overload, wait <= secs(5), format_args!("a write waits for {wait:?}"));
    s.nodes().for_each(|node| s.repair_disk(node));
}

/// It is in the flooded stream, so the streams' turns do nothing for it. It writes less than its share of the disk.
#[test]
fn a_quiet_partition_does_not_wait_for_an_entry_of_every_flooded_one() {
    at_full_size(3, 128).play(|s| {
        let (quiet, van) = (s.add_gateway(&[STREAM], Default::default(), None)[0], s.van_in(P1));
        let (mut flood, mut writes) = (Flood::start(s, 4, 24), Vec::new());
        flood.vans = (2..=128).map(|id| s.van_in(PartitionId(id))).collect();
        s.nodes().for_each(|node| s.throttle_disk(node, 3000));
        flood.go_on(s, secs(4));
        for _ in 0..4 {
            writes.extend(s.write(quiet, Reading { padding_bytes: 20_000, ..van.into() }, None));
            flood.go_on(s, secs(2));
        }
        flood.go_on(s, secs(4));
        let wait = longest_wait(s, &writes);
        s.expect(Promise::Overload, wait <= secs(5), format_args!("a write waits for {wait:?}"));
        s.nodes().for_each(|node| s.repair_disk(node));
    });
}

/// It writes more than one partition's share of the disk, and far less than one stream's.
#[test]
fn a_quiet_stream_has_as_many_turns_as_a_flooded_one() {
    for record_bytes in [20_000, 80_000] {
        at_full_size(3, 128).skipping(10).play(|s| flood_beside_a_quiet_stream(s, record_bytes));
    }
}

/// Another node's last write may have been small, and one that has none of the flood makes only small ones.
#[test]
fn none_of_several_equal_disks_is_called_slow_in_a_flood() {
    for (nodes, partitions, bytes_per_ms) in [(5, 16, 3000), (3, 4, 6000), (5, 1, 3000)] {
        at_full_size(nodes, partitions).play(|s| {
            let mut flood = Flood::start(s, 4, 24);
            s.nodes().for_each(|node| s.throttle_disk(node, bytes_per_ms));
            for _ in 0..40 {
                flood.go_on(s, ms(500));
                let problem = format!("{:?}", s.problems());
                s.expect(Promise::Recovery, !problem.contains("too slow for a failover"), &problem);
            }
            s.nodes().for_each(|node| s.repair_disk(node));
        });
    }
}

#[test]
fn one_slow_disk_among_quick_ones_is_still_named_in_a_flood() {
    at_full_size(3, 4).play(|s| {
        let mut flood = Flood::start(s, 4, 24);
        s.slow_disk(2, ms(412));
        flood.go_on(s, secs(5));
        for _ in 0..10 {
            flood.go_on(s, ms(500));
            let problems = format!("{:?}", s.problems());
            s.expect(Promise::Majority, problems.contains("too slow for a failover"), &problems);
        }
        s.repair_disk(2);
    });
}

/// The partitions that they share are overloaded, and all their replicas' writes are long.
#[test]
fn slow_disks_do_not_excuse_each_other_in_a_flood() {
    for (nodes, partitions, syncs_ms) in [(5, 8, [412, 110, 110]), (6, 16, [412; 3])] {
        at_full_size(nodes, partitions).play(|s| {
            let mut flood = Flood::start(s, 4, 24);
            (2..).zip(syncs_ms).for_each(|(node, sync_ms)| s.slow_disk(node, ms(sync_ms)));
            flood.go_on(s, secs(4));
            let (mut healthy, mut safe) = (0, 0);
            for _ in 0..20 {
                flood.go_on(s, ms(500));
                healthy += u32::from(s.problem() == Ok(None));
                safe += u32::from(is_safe_to_stop(s, 0));
            }
            let complaint = format_args!(
                "it is called healthy {healthy} times, and a sound node safe to stop {safe} times"
            );
            s.expect(Promise::Majority, healthy + safe == 0, complaint);
            s.nodes().for_each(|node| s.repair_disk(node));
        });
    }
}

/// Nothing tells it from the others then, nor just afterwards.
#[test]
fn a_slow_disk_is_not_called_healthy_while_the_others_are_flooded_too() {
    at_full_size(3, 4).play(|s| {
        let mut flood = Flood::start(s, 4, 24);
        s.slow_disk(2, ms(412));
        (0..2).for_each(|node| s.throttle_disk(node, 3000));
        flood.go_on(s, secs(5));
        let (mut healthy, mut safe, mut overloaded) = (0, 0, 0);
        for look in 0..30 {
            if look == 20 {
                (0..2).for_each(|node| s.repair_disk(node));
                flood.records_a_step = 0;
            }
            flood.go_on(s, ms(500));
            healthy += u32::from(s.problem() == Ok(None));
            safe += u32::from(is_safe_to_stop(s, 0));
            overloaded += u32::from(format!("{:?}", s.problems()).contains("disks are overloaded"));
        }
        let complaint =
            format_args!("it is called healthy {healthy} times, and n0 safe to stop {safe} times");
        s.expect(Promise::Majority, healthy + safe == 0, complaint);
        s.expect(Promise::Overload, overloaded > 0, "the status does not tell of the overload");
        s.repair_disk(2);
    });
}

/// No disk is eight times as quick as the slow one, and none is overloaded.
#[test]
fn no_node_is_safe_to_stop_beside_a_slow_disk_though_every_last_write_was_long() {
    Scenario::of(3, 2).play(|s| {
        (0..).zip([110, 110, 412]).for_each(|(node, sync_ms)| s.slow_disk(node, ms(sync_ms)));
        for van in 0..20 {
            s.send(Van(van));
            s.wait(ms(500));
            let is_safe = van >= 10 && is_safe_to_stop(s, 0);
            s.expect(Promise::Majority, !is_safe, "n0 is called safe to stop beside the slow disk");
        }
        for van in 0..20 {
            s.send(Van(van));
            s.wait(ms(500));
            let is_healthy = crate::health::is_healthy(s);
            s.expect(Promise::Majority, !is_healthy, "the cluster calls itself healthy beside the slow disk");
        }
        s.nodes().for_each(|node| s.repair_disk(node));
    });
}

/// It is asked once the sound disks are quick again.
#[test]
fn a_flood_that_is_over_makes_no_node_safe_to_stop_beside_a_slow_disk() {
    at_full_size(3, 4).play(|s| {
        let mut flood = Flood::start(s, 4, 24);
        s.slow_disk(2, ms(412));
        for _ in 0..4 {
            s.nodes().for_each(|node| s.throttle_disk(node, 6000));
            flood.records_a_step = 30;
            flood.go_on(s, ms(500));
            flood.records_a_step = 0;
            s.nodes().for_each(|node| s.repair_disk(node));
            s.slow_disk(2, ms(412));
            flood.go_on(s, secs(1));
            for _ in 0..8 {
                flood.go_on(s, ms(300));
                let is_safe = is_safe_to_stop(s, 0);
                s.expect(Promise::Majority, !is_safe, "a sound node is called safe to stop");
            }
        }
        s.repair_disk(2);
    });
}

/// Syncs are slow for 35 s, and each byte that a node receives takes so much of its time throughout.
fn a_backlog_is_saved_once_syncs_are_quick(slow_sync: Duration, per_byte: Duration) {
    at_full_size(3, 4).play(|s| {
        let mut flood = Flood::start(s, 4, 4);
        s.nodes().for_each(|node| s.starve(node, per_byte));
        let mut is_cleared_in = |s: &mut Stage, (syncs, spell), limit| {
            s.slow_all_disks(syncs);
            flood.go_on(s, spell);
            s.slow_all_disks(ms(1));
            let backlog: Vec<_> = s.unanswered().collect();
            flood.go_on(s, limit);
            backlog.iter().all(|write| s.answer(*write).is_some())
        };
        let keeps_up = is_cleared_in(s, (ms(1), secs(10)), ms(500));
        s.expect(Promise::Overload, keeps_up, "it does not keep up even on quick syncs");
        let has_caught_up = is_cleared_in(s, (slow_sync, secs(35)), secs(5));
        s.expect(Promise::Majority, has_caught_up, "the backlog takes over 5 s");
        s.nodes().for_each(|node| s.starve(node, Duration::ZERO));
    });
}

#[test]
fn a_backlog_from_slow_syncs_is_soon_saved_by_nodes_with_time_to_spare() {
    a_backlog_is_saved_once_syncs_are_quick(ms(400), Duration::ZERO);
}

/// The load takes over half of their time, so they have none for batches that are sent again.
#[test]
fn a_backlog_from_slow_syncs_is_soon_saved_by_busy_processors() {
    a_backlog_is_saved_once_syncs_are_quick(ms(800), Duration::from_nanos(100));
}

/// With so many clients, an entry node joins their batches into one request.
#[test]
fn a_small_write_is_not_refused_with_a_large_fleets_batches() {
    at_full_size(3, 4).on_seeds(2).play(|s| flood_from_a_large_fleet(s, 256));
}

fn flood_from_a_large_fleet(s: &mut Stage, gateways: usize) {
    let flood = Flood::start(s, gateways, 8).divided_by(16);
    s.nodes().for_each(|node| s.throttle_disk(node, 3000));
    a_node_dies_in_a_flood(s, flood, 8);
}

/// Each of the others is given only about twice what it asks, so it is hardly the lightest. This ends at the first seed that shows it.
#[test]
#[should_panic(expected = "a small write waits")]
fn known_issue_a_death_in_a_large_fleets_flood_can_hold_a_small_write() {
    at_full_size(3, 4).on_seeds(30).play(|s| flood_from_a_large_fleet(s, 1024));
}

/// Their batches are on both sides of what is spared, so a later one can be taken when an earlier one was refused.
#[test]
fn kafka_producers_keep_their_order_while_only_light_batches_are_taken() {
    at_full_size(3, 2)
        .with_slots(8)
        .reaches_by_chance("light caller went ahead of a busy disk's queue")
        .play(|s| {
            s.nodes().for_each(|node| s.throttle_disk(node, 2000));
            for padding_bytes in [0, 300, 1000, 3000, 6000, 12_000] {
                for conduct in [Conduct::Overtaking, Conduct::InOrder] {
                    for id in [None, s.issue_producer_id()] {
                        let (pause, timeout) = (ms(10), secs(2));
                        s.add_slot_producer(Sending {
                            id,
                            pause,
                            timeout,
                            loss: 0.0,
                            padding_bytes,
                            conduct,
                        });
                    }
                }
            }
            s.wait(secs(6));
            let leader = s.leader(P1);
            s.kill_silently(leader);
            s.wait(secs(4));
            s.split(P2);
            s.wait(secs(4));
            s.nodes().for_each(|node| s.repair_disk(node));
        });
}

/// Its producer sends 20 kB a second, and each of the others 30 kB. This ends at the first seed that shows it.
#[test]
#[should_panic(expected = "a large record waits")]
fn known_issue_a_light_producers_large_records_wait_out_a_fleets_flood() {
    at_full_size(3, 4).on_seeds(10).play(|s| {
        let producer = s.add_gateway(&[STREAM], Default::default(), None)[0];
        let (mut flood, mut large) = (Flood::start(s, 256, 8).divided_by(16), Vec::new());
        s.nodes().for_each(|node| s.throttle_disk(node, 3000));
        for second in 0..12 {
            large.extend(s.write(
                producer,
                Reading { padding_bytes: 20_000, ..Van(9000 + second).into() },
                None,
            ));
            flood.go_on(s, secs(1));
        }
        let are_saved = large[..6].iter().all(|write| s.wait_of(*write).is_some_and(|wait| wait <= secs(5)));
        s.expect(Promise::Majority, are_saved, "a large record waits for over 5 s");
        s.nodes().for_each(|node| s.repair_disk(node));
    });
}

/// Each has a backlog of 800 kB, and the cluster saves megabytes a second.
#[test]
fn each_of_a_crowd_of_producers_gets_a_turn_on_slow_syncs() {
    at_full_size(3, 6).with_nodes(|node| node.memory_bytes = 128 << 20).on_seeds(10).play(|s| {
        let producers: Vec<_> =
            (0..96).flat_map(|_| s.add_gateway(&[STREAM], Default::default(), None)).collect();
        s.wait(secs(3));
        s.slow_all_disks(ms(300));
        let backlog = |(n, producer): (u32, Producer)| -> Vec<_> {
            let readings = (0..16).map(|k| Reading { padding_bytes: 50_000, ..Van(n * 4 + k % 4).into() });
            readings.flat_map(|reading| s.write(producer, reading, None)).collect()
        };
        let backlogs: Vec<_> = (0..).zip(producers).map(backlog).collect();
        s.wait(secs(8));
        let served = backlogs.iter().filter(|writes| writes.iter().any(|it| s.answer(*it).is_some())).count();
        s.expect(Promise::Overload, served > 0, "the cluster has stalled");
        s.expect(Promise::Majority, served == backlogs.len(), "a producer has nothing saved for 8 s");
        s.slow_all_disks(ms(1));
    });
}

/// Each node sends 150 Mbit/s to its two peers together.
#[test]
fn a_node_dies_while_sixty_gateways_flood_slow_syncs_and_narrow_links() {
    at_full_size(3, 6).play(|s| {
        let flood = Flood::start(s, 60, 32);
        s.slow_all_disks(ms(100));
        s.narrow(&[0, 1, 2], &[0, 1, 2], 9400);
        a_node_dies_in_a_flood(s, flood, 30);
    });
}
