//! Too little processor time, and the retries that could make it less:
//! `journal/bugs/starved-clusters-stall.md`.

use std::time::Duration;

use tidelog_sim::{Producer, WriteId};

use crate::script::*;

/// Gateways that each carry the producers of many vans.
fn crowded_gateways(s: &mut Stage, gateways: usize, entry_node: Option<usize>) -> Vec<Producer> {
    let producers = (0..gateways).flat_map(|_| s.add_gateway(&[STREAM; 500], Default::default(), entry_node));
    let producers = producers.collect();
    s.wait(ms(100));
    producers
}

#[test]
fn a_starved_cluster_is_offered_three_times_what_it_can_take() {
    Scenario::of(3, 8).reaches("pool throttled itself").play(|s| {
        let producers = crowded_gateways(s, 4, None);
        // A new cluster evens out its leaders, and those are elections too.
        s.wait(secs(5));
        let votes = s.count(votes());
        s.nodes().for_each(|node| s.starve(node, Duration::from_micros(20)));
        let (mut turns, mut writes) = ((0..).zip(producers.iter().cycle().step_by(7)), Vec::<WriteId>::new());
        let mut saved_by_second = vec![0];
        for _ in 0..6 {
            for _ in 0..100 {
                writes.extend(turns.by_ref().take(20).flat_map(|(van, it)| s.write(*it, Van(van), None)));
                s.wait(ms(10));
            }
            saved_by_second.push(writes.iter().filter(|write| s.answer(**write).is_some()).count());
        }
        let rates: Vec<_> = saved_by_second.windows(2).map(|pair| pair[1] - pair[0]).collect();
        s.expect(
            Promise::Overload,
            rates.iter().all(|rate| *rate >= 300),
            format_args!("it saves {rates:?}"),
        );
        s.expect(Promise::Overload, votes.get() == 0, "overload has started an election");
    });
}

/// Found on real processes: `journal/bugs/clients-moved-faster-than-nodes-could-greet-them.md`.
#[test]
fn every_node_is_slow_to_greet_a_client() {
    for first_back in 0..3 {
        let scenario = Scenario::of(3, 1).variant(format!("n{first_back} answers first"));
        scenario.play(|s| {
            s.nodes().for_each(|node| s.pause(Host::Node(node)));
            let producer = s.add_gateway(&[STREAM], Default::default(), None)[0];
            let (gateway, write) = (Host::Gateway(producer.gateway), s.write(producer, Van(1), None));
            s.wait(ms(2500));
            s.resume(Host::Node(first_back));
            s.wait(ms(10));
            let entry_nodes: Vec<_> = s.connected_to(gateway).collect();
            s.expect(Promise::Overload, s.dials_of(gateway) == 3, "a node is dialled twice");
            s.expect(
                Promise::Recovery,
                entry_nodes == [first_back],
                format_args!("it is connected to {entry_nodes:?}"),
            );
            s.nodes().for_each(|node| s.resume(Host::Node(node)));
            write.into_iter().for_each(|write| _ = s.saved(write));
        });
    }
}

#[test]
fn a_starved_cluster_saves_nothing_for_two_seconds() {
    Scenario::of(3, 1).play(|s| {
        let producers = crowded_gateways(s, 1, None);
        let gateway = Host::Gateway(producers[0].gateway);
        s.nodes().for_each(|node| s.starve(node, Duration::from_micros(20)));
        (0..).zip(&producers).for_each(|(van, it)| _ = s.write(*it, Van(van), None));
        s.until("the burst is saved", |world| world.unanswered().next().is_none());
        let (dials, entries) = (s.dials_of(gateway), s.hold(requests(P1).or(appends(P1))));
        let write = s.write(producers[0], Van(0), None);
        s.wait(secs(2));
        s.expect(Promise::Overload, s.dials_of(gateway) == dials, "the client has moved");
        s.release(entries);
        write.into_iter().for_each(|write| _ = s.saved(write));
    });
}

#[test]
fn five_hundred_producers_wait_for_one_partition() {
    Scenario::of(4, 1).play(|s| {
        let ([_, one, other], entry_node) = (s.members(P1), s.outsider(P1));
        let producers = crowded_gateways(s, 1, Some(entry_node));
        [one, other].into_iter().for_each(|follower| s.kill(follower));
        let writes: Vec<_> = (0..).zip(producers).flat_map(|(van, it)| s.write(it, Van(van), None)).collect();
        s.wait(ms(100));
        let asked = s.count(requests(P1));
        s.wait(secs(4));
        s.expect(Promise::Overload, asked.get() < 100, format_args!("they ask {} times", asked.get()));
        s.start(one);
        writes.into_iter().for_each(|write| _ = s.saved(write));
    });
}

#[test]
fn five_hundred_producers_meet_full_disks() {
    Scenario::of(4, 1).play(|s| {
        let (members, entry_node) = (s.members::<3>(P1), s.outsider(P1));
        let producers = crowded_gateways(s, 1, Some(entry_node));
        members.into_iter().for_each(|node| s.fill_disk(node, 0));
        s.wait(secs(2));
        (0..).zip(producers).for_each(|(van, it)| _ = s.write(it, Van(van), None));
        s.wait(ms(100));
        let asked = s.count(requests(P1));
        s.wait(secs(4));
        s.expect(Promise::Overload, asked.get() < 100, format_args!("they ask {} times", asked.get()));
    });
}

#[test]
fn a_follower_has_no_room_for_what_it_is_sent() {
    Scenario::of(3, 1).play(|s| {
        let [_, full, _] = s.members(P1);
        s.fill_disk(full, 0);
        s.wait(secs(2));
        s.save(Van(1));
        let sent = s.count(appends(P1).to(full));
        s.wait(secs(4));
        s.expect(Promise::Overload, sent.get() < 40, format_args!("it is sent {} messages", sent.get()));
    });
}

#[test]
fn a_child_is_slow_to_take_its_key_table() {
    Scenario::of(5, 1).with_nodes(|config| config.tuning.piece_bytes = 64).play(|s| {
        (0..4).for_each(|van| _ = s.save(Reading { key_seq: Some(1), ..Van(van).into() }));
        let answers = s.hold(signals!(Inherited));
        let roll = s.roll(P1);
        s.assume_apart(P1, roll.child());
        let heir = s.leader(roll.child());
        let pieces = s.count(signals!(TransferState).to(heir));
        s.wait(secs(2));
        s.expect(Promise::Overload, pieces.get() <= 5, format_args!("it is sent {} pieces", pieces.get()));
        s.release(answers);
        s.succeeds(&roll);
    });
}

/// For 10 s, `nodes` get the processor for 5 ms at a time. Says when a node was first quarantined.
fn run_in_snatches(s: &mut Stage, nodes: &[usize], waits_ms: &[u64]) -> Option<Duration> {
    let (began, mut quarantined_after) = (s.now(), None);
    for wait_ms in waits_ms.iter().cycle() {
        nodes.iter().for_each(|node| s.pause(Host::Node(*node)));
        s.wait(ms(*wait_ms));
        nodes.iter().for_each(|node| s.resume(Host::Node(*node)));
        s.wait(ms(5));
        quarantined_after = quarantined_after.or((!s.map().slow().is_empty()).then(|| s.now() - began));
        if s.now() - began >= secs(10) {
            break;
        }
    }
    quarantined_after
}

const WAITS_MS: [u64; 5] = [150, 380, 220, 450, 300];

#[test]
fn one_node_runs_only_in_snatches() {
    for group in [P1.into(), METADATA] {
        let scenario = Scenario::of(5, 4).variant(format!("the leader of {group:?}"));
        scenario.play(|s| {
            s.start_traffic();
            let starved = s.leader(group);
            let after = run_in_snatches(s, &[starved], &WAITS_MS);
            s.expect(
                Promise::Recovery,
                after.is_some_and(|it| it < secs(5)),
                format_args!("quarantined: {after:?}"),
            );
            let id = s.id_of(starved).unwrap();
            let stream = s.map().stream_named(STREAM).unwrap().id;
            let is_spared = s.map().open_partitions(stream).all(|open| !open.replicas.contains(&id));
            s.expect(Promise::Recovery, is_spared, "a partition is still on the starved node");
        });
    }
}

/// `journal/bugs/a-throttled-producer-was-left-behind.md`.
#[test]
fn a_producer_keeps_up_with_many_rolling_partitions_on_nodes_that_run_in_snatches() {
    let scenario = Scenario::of(3, 64).with_stream(|it| it.roll_age = Some(secs(2)));
    keeps_up_with_snatches(scenario.reaches("pool throttled itself"), (100, ms(210)), 20, secs(5));
}

/// Every ack is late, and would be with nothing else in flight: `journal/credit.md`.
#[test]
fn a_pool_keeps_enough_credit_on_nodes_that_are_only_kept_waiting() {
    keeps_up_with_snatches(Scenario::of(3, 64).on_seeds(2), (40, ms(300)), 150, secs(2));
}

fn keeps_up_with_snatches(
    scenario: Scenario,
    (snatches, pause): (usize, Duration),
    records_each: usize,
    limit: Duration,
) {
    scenario.play(|s| {
        let producer = s.add_gateway(&[STREAM], Default::default(), None)[0];
        let (mut vans, mut writes, mut longest_wait) = (0.., Vec::new(), Duration::ZERO);
        for _ in 0..snatches {
            let now = s.now();
            writes.extend(
                vans.by_ref()
                    .take(records_each)
                    .flat_map(|van| Some((s.write(producer, Van(van), None)?, now))),
            );
            s.nodes().for_each(|node| s.pause(Host::Node(node)));
            s.wait(pause);
            s.nodes().for_each(|node| s.resume(Host::Node(node)));
            s.wait(ms(2));
            writes.retain(|(write, _)| s.answer(*write).is_none());
            longest_wait = longest_wait.max(writes.first().map_or(Duration::ZERO, |(_, at)| s.now() - *at));
        }
        s.expect(
            Promise::Overload,
            longest_wait <= limit,
            format_args!("a write waits for {longest_wait:?}"),
        );
    });
}

/// The same entry. Each has a backlog for every partition, and its batches grow with that.
#[test]
fn a_crowd_of_throttled_gateways_with_backlogs_does_not_stall_a_starved_cluster() {
    Scenario::of(3, 32).reaches("pool throttled itself").play(|s| starve_under_a_crowd(s, 20, 1, 0));
}

/// Each has earned its whole allowance by then.
#[test]
fn a_crowd_that_was_busy_before_does_not_stall_a_starved_cluster() {
    Scenario::of(3, 32).reaches("pool throttled itself").play(|s| starve_under_a_crowd(s, 20, 1, 150));
}

/// Each of 6,400 producers has one record at most for a partition, so no batch can grow, and each record bears a batch's cost.
#[test]
#[should_panic(expected = "it saves")]
fn known_issue_hundreds_of_throttled_gateways_stall_a_starved_cluster() {
    Scenario::of(3, 32).play(|s| starve_under_a_crowd(s, 200, 32, 0));
}

fn starve_under_a_crowd(s: &mut Stage, gateways: usize, producers_each: usize, earlier_kb: u32) {
    let streams = vec![STREAM; producers_each];
    let producers: Vec<_> =
        (0..gateways).flat_map(|_| s.add_gateway(&streams, Default::default(), None)).collect();
    for van in (0..earlier_kb).map(Van) {
        producers.iter().for_each(|it| _ = s.write(*it, Reading { padding_bytes: 1000, ..van.into() }, None));
        s.wait(ms(20));
    }
    s.wait(secs(5));
    s.nodes().for_each(|node| s.starve(node, Duration::from_micros(20)));
    let (mut turns, mut writes) = ((0..).zip(producers.iter().cycle().step_by(7)), Vec::<WriteId>::new());
    let mut saved = [0; 2];
    for saved in &mut saved {
        for _ in 0..1000 {
            writes.extend(turns.by_ref().take(20).flat_map(|(van, it)| s.write(*it, Van(van), None)));
            s.wait(ms(10));
        }
        *saved = writes.iter().filter(|write| s.answer(**write).is_some()).count();
    }
    let rate = (saved[1] - saved[0]) / 10;
    s.expect(Promise::Overload, rate >= 700, format_args!("it saves {rate} a second"));
}

#[test]
fn every_node_runs_only_in_snatches() {
    Scenario::of(5, 4).play(|s| {
        s.start_traffic();
        let nodes: Vec<_> = s.nodes().collect();
        let after = run_in_snatches(s, &nodes, &WAITS_MS);
        let says_so = |world: &World, node| world.node(node).is_some_and(|it| it.metrics().is_overloaded);
        s.expect(Promise::Overload, s.nodes().all(|node| says_so(s, node)), "a starved node does not say so");
        s.wait(secs(3));
        s.expect(Promise::Overload, !s.nodes().any(|node| says_so(s, node)), "a node goes on saying so");
        s.expect(Promise::Overload, after.is_none() && s.map().slow().is_empty(), "a node is quarantined");
    });
}

#[test]
fn a_node_has_a_hiccup_every_two_seconds() {
    Scenario::of(5, 4).play(|s| {
        s.start_traffic();
        let node = Host::Node(s.leader(P1));
        for _ in 0..6 {
            s.pause(node);
            s.wait(ms(500));
            s.resume(node);
            s.wait(ms(1500));
        }
        s.expect(Promise::Overload, s.map().slow().is_empty(), "it is quarantined");
    });
}

/// For `duration`, each of `nodes` is stopped for a third of the time, in slices of about 30 ms. Returns how often the
/// map's list of slow nodes changed.
fn stutter(s: &mut Stage, nodes: &[usize], duration: Duration) -> usize {
    let (end, mut slow, mut changes) = (s.now() + duration, s.map().slow().clone(), 0);
    for (stopped_ms, running_ms) in [(21, 71), (38, 43), (27, 80), (34, 46)].into_iter().cycle() {
        nodes.iter().for_each(|node| s.pause(Host::Node(*node)));
        s.wait(ms(stopped_ms));
        nodes.iter().for_each(|node| s.resume(Host::Node(*node)));
        s.wait(ms(running_ms));
        changes += usize::from(std::mem::replace(&mut slow, s.map().slow().clone()) != slow);
        if s.now() >= end {
            break;
        }
    }
    changes
}

#[test]
fn a_node_that_stutters_leads_nothing_for_as_long_as_it_does() {
    Scenario::of(6, 6).with_nodes(|config| config.control.quarantine = secs(5)).play(|s| {
        s.start_traffic();
        let node = s.leader(P1);
        let changes = stutter(s, &[node], secs(25));
        s.expect(Promise::Sanity, changes == 1, format_args!("the verdict changed {changes} times"));
        let leads = |world: &World| world.node(node).is_some_and(|it| it.metrics().leading > 0);
        s.expect(Promise::Recovery, !leads(s), "it still leads");
        let is_back = s.comes_true(secs(20), leads);
        s.expect(Promise::Recovery, is_back, "it is given no work afterwards");
    });
}

#[test]
fn nothing_moves_when_every_node_stutters() {
    Scenario::of(6, 6).play(|s| {
        s.start_traffic();
        let nodes: Vec<_> = s.nodes().collect();
        let changes = stutter(s, &nodes, secs(10));
        s.expect(Promise::Overload, changes == 0, "a node is quarantined");
    });
}

/// The machines are short of something that their loops do not show, such as the kernel's time for packets. Whichever
/// node has the most work has a standing queue, and loses it with the work.
#[test]
fn slowness_that_moves_with_the_work_empties_no_third_of_a_full_cluster() {
    let scenario = Scenario::of(15, 30).with_nodes(|config| config.storage = Default::default());
    scenario.on_seeds(1).play(|s| {
        let mut fleet = Fleet::start(s, 30, 0);
        let (mut fullest, mut most_out) = (s.leader(P1), 0);
        for _ in 0..60 {
            if s.map().slow().contains(&s.id_of(fullest).unwrap()) {
                s.slow_sending(fullest, Duration::ZERO);
                let others = s.nodes().filter(|node| !s.map().slow().contains(&s.id_of(*node).unwrap()));
                fullest = others.max_by_key(|node| s.node(*node).map(|it| it.metrics().leading)).unwrap();
            }
            s.slow_sending(fullest, ms(60));
            for _ in 0..10 {
                fleet.send(s);
                s.wait(ms(50));
            }
            most_out = most_out.max(s.map().slow().len());
        }
        s.assume(most_out >= 3);
        let out = s.map().slow().len();
        let complaint = format_args!("{most_out} nodes were quarantined at once, and {out} still are");
        s.expect(Promise::Overload, most_out <= 4 && out <= 1, complaint);
    });
}

fn a_leader_dies_on_slow_disks(sync: Duration, limit: Duration) {
    Scenario::of(3, 1).play(|s| {
        let mut fleet = Fleet::start(s, 1, 0);
        s.slow_all_disks(sync);
        fleet.round_within(s, limit);
        let leader = s.leader(P1);
        s.kill_silently(leader);
        let wait = fleet.round(s);
        s.expect(
            Promise::Majority,
            wait <= limit,
            format_args!("a write after the fault waits for {wait:?}"),
        );
        s.slow_all_disks(ms(1));
    });
}

/// `journal/bugs/starved-clusters-stall.md`, under "What has no fix". An election takes several syncs in a row.
#[test]
#[should_panic(expected = "a write after the fault waits for")]
fn known_issue_a_cluster_whose_disks_all_stall_takes_over_five_seconds_to_replace_a_leader() {
    a_leader_dies_on_slow_disks(ms(1200), secs(5));
}

/// Two votes and two entries are synced in a row, and each may wait for a sync that has just begun.
#[test]
fn a_leader_is_replaced_in_eight_syncs_however_slow_they_are() {
    for sync in [ms(400), ms(1200), ms(2500)] {
        a_leader_dies_on_slow_disks(sync, ms(1500) + (sync + sync / 10) * 8);
    }
}

fn a_leader_dies_in_a_starved_cluster(per_byte: Duration) {
    Scenario::of(3, 8).play(|s| {
        let (producers, mut fleet) = (crowded_gateways(s, 4, None), Fleet::start(s, 8, 0));
        s.nodes().for_each(|node| s.starve(node, per_byte));
        let (mut turns, mut writes) = ((0..).zip(producers.iter().cycle().step_by(7)), Vec::new());
        for round in 0..1200 {
            if round == 400 {
                let leader = s.leader(P1);
                s.kill_silently(leader);
                writes = fleet.send(s);
            }
            turns.by_ref().take(20).for_each(|(van, it)| _ = s.write(*it, Van(van), None));
            s.wait(ms(10));
        }
        let longest = writes.iter().map(|write| s.wait_of(*write).unwrap_or(secs(8))).max();
        let complaint = format_args!("a write after the fault waits for {longest:?} or more");
        s.expect(Promise::Majority, longest <= Some(secs(5)), complaint);
    });
}

/// The same section. A node then takes in 8 kB a second, and the gateways' first windows are many seconds of that.
#[test]
#[should_panic(expected = "a write after the fault waits for")]
fn known_issue_a_starved_cluster_keeps_writes_waiting_for_over_five_seconds() {
    a_leader_dies_in_a_starved_cluster(Duration::from_micros(120));
}

#[test]
fn a_leader_dies_in_a_cluster_that_is_offered_six_times_what_it_can_take() {
    a_leader_dies_in_a_starved_cluster(Duration::from_micros(40));
}

/// `journal/bugs/a-full-cluster-kept-a-bad-disk.md`
#[test]
fn a_cluster_that_has_just_found_itself_full_moves_work_from_behind_a_bad_link() {
    let scenario = Scenario::of(15, 30).with_nodes(|config| config.storage = Default::default());
    scenario.on_seeds(1).play(|s| {
        let mut fleet = Fleet::start(s, 30, 0);
        let mut slow_down = |s: &mut Stage, extra, limit| {
            let others = s.nodes().filter(|node| !s.map().slow().contains(&s.id_of(*node).unwrap()));
            let node = others.max_by_key(|node| s.node(*node).map(|it| it.metrics().leading)).unwrap();
            let (id, end) = (s.id_of(node).unwrap(), s.now() + limit);
            s.slow_sending(node, extra);
            while s.now() < end && !s.map().slow().contains(&id) {
                fleet.send(s);
                s.wait(ms(50));
            }
            s.slow_sending(node, Duration::ZERO);
            s.map().slow().contains(&id)
        };
        let false_alarms = (0..5).take_while(|_| slow_down(s, ms(60), secs(8))).count();
        s.assume((3..5).contains(&false_alarms));
        let is_quarantined = slow_down(s, ms(300), secs(20));
        s.expect(Promise::Recovery, is_quarantined, "a node with a bad link keeps its work for 20 s");
    });
}
