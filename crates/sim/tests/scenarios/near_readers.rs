//! Readers get their records from the replica in their own zone, and from another only while that one cannot keep up.

use std::time::Duration;

use tidelog_client::GroupOptions;

use crate::script::*;

/// A write, its commit and its push, on the scenarios' hardware.
const PROMPT: Duration = ms(25);
/// The same, if a follower must first find that it is behind.
const WITH_A_MOVE: Duration = ms(450);
const LEFT: &str = "reader left a follower in its zone that was behind";
const CAME_BACK: &str = "reader came back to its zone";

fn three_zones() -> Scenario {
    Scenario::of(3, 1).in_zones(3)
}

/// The leader of `P1`, and a follower in whose zone clients start from now on.
fn beside_a_follower(s: &mut Stage) -> (usize, usize) {
    let leader = s.leader(P1);
    let near = s.cast_one(s.replicas_of(P1.into()).map(|(node, _)| node).filter(|node| *node != leader));
    s.write_through(leader);
    s.start_clients_beside(near);
    (leader, near)
}

fn settled_reader(s: &mut Stage, near: usize) -> usize {
    let (reader, first) = (s.read(ReaderOptions::default()), s.send(Van(1)));
    s.delivered(reader, first);
    s.wait(secs(1));
    s.expect(Promise::Scenario, serving(s) == [near], format_args!("{:?} serve, not {near}", serving(s)));
    reader
}

/// The nodes that have subscriptions.
fn serving(world: &World) -> Vec<usize> {
    world.nodes().filter(|node| world.node(*node).is_some_and(|it| it.metrics().subscriptions > 0)).collect()
}

#[track_caller]
fn is_delivered_within(s: &mut Stage, reader: usize, limit: Duration) {
    let write = s.send(Van(1));
    let has_come = s.comes_true(limit, |world| world.output(reader).contains(&write));
    s.expect(Promise::Recovery, has_come, format_args!("{write} is not delivered in {limit:?}"));
}

/// Every write is delivered promptly for so long.
#[track_caller]
fn stays_prompt(s: &mut Stage, reader: usize, duration: Duration) {
    let until = s.now() + duration;
    while s.now() < until {
        is_delivered_within(s, reader, PROMPT);
        s.wait(ms(70));
    }
}

#[track_caller]
fn comes_home(s: &mut Stage, near: usize) {
    let is_home = s.comes_true(secs(20), |world| serving(world) == [near]);
    s.expect(Promise::Recovery, is_home, format_args!("{:?} serve, not {near}", serving(s)));
}

#[test]
fn readers_and_members_stay_with_the_follower_in_their_zone() {
    Scenario::of(6, 1).in_zones(3).play(|s| {
        let (_, near) = beside_a_follower(s);
        (0..2).for_each(|_| _ = s.add_worker(STREAM, GroupOptions::default()));
        let reader = settled_reader(s, near);
        stays_prompt(s, reader, secs(3));
        s.wait(secs(8));
        is_delivered_within(s, reader, PROMPT);
        s.expect(Promise::Recovery, serving(s) == [near], "somebody reads in another zone");
    });
}

#[test]
fn a_slot_reader_stays_with_the_follower_in_its_zone() {
    three_zones().with_slots(4).play(|s| {
        let (_, near) = beside_a_follower(s);
        s.add_native_producer(ms(20));
        s.add_slot_consumer(1 << 20, false);
        s.wait(secs(2));
        s.expect(Promise::Recovery, s.records_read_by(1) > 20 && serving(s) == [near], "it reads elsewhere");
    });
}

#[test]
fn a_follower_gives_no_reader_what_is_not_committed() {
    Scenario::of(5, 1).in_zones(5).with_stream(|stream| stream.replicas = 5).play(|s| {
        let (leader, near) = beside_a_follower(s);
        let reader = settled_reader(s, near);
        let others: Vec<_> = s.nodes().filter(|it| ![leader, near].contains(it)).map(Host::Node).collect();
        s.cut(&[leader, near].map(Host::Node), &others);
        let write = s.send(Van(1));
        s.wait(secs(2));
        s.expect(Promise::Saved, !s.output(reader).contains(&write), "two of five had it");
    });
}

#[test]
fn a_reader_leaves_a_follower_that_is_cut_off_in_silence_and_comes_back() {
    for idle in [Duration::ZERO, secs(7)] {
        three_zones().reaches(LEFT).reaches(CAME_BACK).play(|s| {
            let (leader, near) = beside_a_follower(s);
            let reader = settled_reader(s, near);
            s.wait(idle);
            s.cut(&[Host::Node(leader)], &[Host::Node(near)]);
            is_delivered_within(s, reader, WITH_A_MOVE);
            stays_prompt(s, reader, secs(2));
            s.reconnect_all();
            comes_home(s, near);
            is_delivered_within(s, reader, PROMPT);
        });
    }
}

#[test]
fn a_reader_leaves_a_follower_whose_disk_stalls() {
    three_zones().reaches(LEFT).play(|s| {
        let (_, near) = beside_a_follower(s);
        let reader = settled_reader(s, near);
        s.stall_disk(near, ms(900));
        is_delivered_within(s, reader, ms(300));
        stays_prompt(s, reader, secs(1));
    });
}

#[test]
fn a_replica_serves_what_the_others_have_synced_and_gets_it_again_after_a_power_cut() {
    for is_leader in [false, true] {
        let scenario = three_zones().reaches("records were applied before their replica had synced them");
        scenario.variant(format!("leader: {is_leader}")).play(|s| {
            let (leader, follower) = beside_a_follower(s);
            let near = if is_leader { leader } else { follower };
            s.start_clients_beside(near);
            let reader = settled_reader(s, near);
            s.stall_disk(near, ms(400));
            is_delivered_within(s, reader, PROMPT);
            let write = s.send(Van(1));
            s.delivered(reader, write);
            let latecomer = s.read(ReaderOptions::default());
            let has_read = s.comes_true(ms(100), |world| world.output(latecomer).contains(&write));
            s.expect(Promise::Recovery, has_read, "a new reader waited for the disk");
            s.cut_power(near);
            s.start(near);
            let last = s.send(Van(1));
            [reader, latecomer].into_iter().for_each(|reader| s.delivered(reader, last));
        });
    }
}

#[test]
fn a_reader_does_not_come_back_to_a_follower_that_is_still_behind() {
    three_zones().reaches("a holder failed a reader's trial").play(|s| {
        let (leader, near) = beside_a_follower(s);
        let reader = settled_reader(s, near);
        s.hold(raft(P1).to(near));
        s.cut(&[Host::Node(leader)], &[Host::Node(near)]);
        s.wait(secs(1));
        s.reconnect_all();
        stays_prompt(s, reader, secs(16));
    });
}

#[test]
fn a_reader_leaves_a_follower_that_cannot_know_that_it_is_behind() {
    three_zones().reaches(LEFT).play(|s| {
        let (_, near) = beside_a_follower(s);
        let reader = settled_reader(s, near);
        s.hold(raft(P1).to(near));
        is_delivered_within(s, reader, secs(3));
    });
}

#[test]
fn two_replicas_that_are_cut_off_do_not_pass_a_reader_back_and_forth() {
    Scenario::of(5, 1).in_zones(5).with_stream(|stream| stream.replicas = 5).play(|s| {
        let (first, near) = beside_a_follower(s);
        for node in [first, near] {
            s.hold(raft(P1).to(node).or(raft(P1).from(node)));
            s.kill(node);
            s.start(node);
        }
        s.wait(secs(3));
        let reader = s.read(ReaderOptions::default());
        let well = s.cast_one(s.nodes().filter(|it| ![first, near].contains(it)));
        s.write_through(well);
        is_delivered_within(s, reader, ms(800));
    });
}

#[test]
fn a_follower_keeps_its_readers_through_an_election() {
    for fault in [World::kill, World::cut_power] {
        three_zones().play(|s| {
            let (leader, near) = beside_a_follower(s);
            let reader = settled_reader(s, near);
            s.write_through(near);
            s.save(Van(1));
            fault(s, leader);
            s.save(Van(1));
            stays_prompt(s, reader, secs(1));
            s.expect(Promise::Recovery, serving(s) == [near], "the reader has left its zone");
        });
    }
}

#[test]
fn followers_hand_their_readers_on_to_the_children_as_quickly_as_leaders() {
    hand_readers_on(Scenario::of(6, 1));
    hand_readers_on(Scenario::of(9, 1).with_batch_interval(ms(16)));
}

fn hand_readers_on(scenario: Scenario) {
    scenario.in_zones(3).play(|s| {
        let readers = [0, 1, 2].map(|node| {
            s.start_clients_beside(node);
            s.read(ReaderOptions::default())
        });
        s.save(Van(1));
        s.wait(secs(1));
        let split = s.split(P1);
        s.reach(&split, Step::Sealed);
        let write = s.send(Van(1));
        s.until("one reader has it", |world| readers.iter().any(|it| world.output(*it).contains(&write)));
        let all_have =
            s.comes_true(ms(5), |world| readers.iter().all(|it| world.output(*it).contains(&write)));
        s.expect(Promise::Recovery, all_have, "the followers' readers are late");
    });
}

#[test]
fn a_follower_on_an_old_disk_serves_nobody_until_it_has_caught_up() {
    three_zones().reaches(CAME_BACK).play(|s| {
        let (_, near) = beside_a_follower(s);
        s.save(Van(1));
        s.wait(secs(3));
        let backup = s.back_up(near);
        s.save(Van(1));
        s.kill(near);
        s.restore(near, &backup, Restoration::Files);
        let entries = s.hold(appends(P1).to(near));
        s.start(near);
        s.wait(secs(1));
        let is_demoted = s.replicas_on(near).iter().any(|it| it.log == P1.into() && it.is_demoted);
        s.expect(Promise::Scenario, is_demoted, "the old disk is not noticed");

        let reader = s.read(ReaderOptions::default());
        is_delivered_within(s, reader, secs(1));
        s.expect(Promise::Recovery, s.node(near).is_some_and(|it| it.catch_up_bytes() == 0), "it has served");
        s.lift(entries);
        comes_home(s, near);
        is_delivered_within(s, reader, PROMPT);
    });
}

#[test]
fn history_comes_from_the_readers_zone() {
    let in_the_store = Scenario::of(6, 1).with_store().with_nodes(|it| it.control.linger = ms(100));
    for scenario in [Scenario::of(6, 1), in_the_store] {
        scenario.in_zones(3).play(|s| {
            let (mut partition, last) = (P1, s.send(Van(1)));
            for _ in 0..4 {
                s.save(Van(2));
                partition = s.rolled(partition);
            }
            s.wait(secs(15));
            s.start_clients_beside(1);
            let reader = s.read(ReaderOptions { until_end: true, ..ReaderOptions::default() });
            s.delivered(reader, last);
            s.stopped(reader);
            let has_served = |node: &usize| s.node(*node).is_some_and(|it| it.catch_up_bytes() > 0);
            s.expect(
                Promise::Recovery,
                s.nodes().filter(has_served).all(|it| it % 3 == 1),
                "another zone served",
            );
        });
    }
}

#[test]
fn a_reader_comes_back_soon_to_a_node_that_was_slow_for_a_moment_and_not_before_it_is_well() {
    for slow_for in [secs(4), secs(25)] {
        three_zones().variant(format!("{slow_for:?}")).reaches(CAME_BACK).play(|s| {
            let (_, near) = beside_a_follower(s);
            let reader = settled_reader(s, near);
            s.stall_disk(near, slow_for);
            is_delivered_within(s, reader, WITH_A_MOVE);
            stays_prompt(s, reader, slow_for);
            let is_well = s.comes_true(secs(120), |world| world.map().slow().is_empty());
            s.assume(is_well);
            comes_home(s, near);
        });
    }
}
