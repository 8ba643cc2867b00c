//! How soon writes are back after a fault, clients' moves included. See `journal/quick-failover.md`.

use std::time::Duration;

use crate::script::*;

const ZONES: usize = 3;
const AFTER_A_CRASH: Duration = ms(150);
const AFTER_SILENCE: Duration = ms(500);

fn nine_nodes() -> Scenario {
    Scenario::of(9, 18).in_zones(ZONES).with_nodes(|node| node.storage = Default::default())
}

/// Gateways that have been connected for a while, and are writing.
fn busy_fleet(s: &mut Stage, gateways: usize) -> Fleet {
    let mut fleet = Fleet::start(s, gateways, 0);
    s.wait(secs(4));
    fleet.send_for(s, ms(300));
    fleet
}

/// Has `fault` strike while writes are in flight, and times those and all that follow in the next second.
#[track_caller]
fn expect_writes_within(s: &mut Stage, fleet: &mut Fleet, limit: Duration, fault: impl FnOnce(&mut Stage)) {
    let mut writes = fleet.send(s);
    s.wait(ms(1));
    fault(s);
    writes.extend(fleet.send_for(s, secs(1)));
    s.comes_true(secs(5), |world| world.unanswered().next().is_none());
    let longest = writes.iter().map(|write| s.wait_of(*write).unwrap_or(Duration::MAX)).max();
    s.expect(Promise::Majority, longest <= Some(limit), format_args!("a write waits for {longest:?}"));
}

/// Nothing reaches `nodes` from outside, and nothing leaves them.
pub fn cut_off(s: &mut Stage, nodes: &[usize]) {
    let inside = Vec::from_iter(nodes.iter().copied().map(Host::Node));
    let outside = s.nodes().map(Host::Node).filter(|host| !inside.contains(host)).chain(s.clients());
    let outside = Vec::from_iter(outside);
    s.cut(&inside, &outside);
}

fn strike_a_resharding_leader(limit: Duration, fault: fn(&mut Stage, usize)) {
    for step in [Step::Planned, Step::Reserved, Step::Frozen, Step::Sealing, Step::Sealed, Step::Opened] {
        nine_nodes().variant(format!("at {step:?}")).play(|s| {
            let mut fleet = busy_fleet(s, 18);
            let (leader, merge) = (s.leader(P1), s.merge(P1, P2));
            s.reach(&merge, step);
            fault(s, leader);
            expect_writes_within(s, &mut fleet, limit, |_| {});
        });
    }
}

#[test]
fn writes_are_back_within_150_ms_of_a_crash() {
    nine_nodes().play(|s| {
        let mut fleet = busy_fleet(s, 18);
        let leader = s.leader(P1);
        expect_writes_within(s, &mut fleet, AFTER_A_CRASH, |s| s.kill(leader));
    });
}

#[test]
fn writes_are_back_within_150_ms_of_a_crash_in_a_merge() {
    strike_a_resharding_leader(AFTER_A_CRASH, |s, node| s.kill(node));
}

#[test]
fn writes_are_back_within_half_a_second_of_a_pause() {
    strike_a_resharding_leader(AFTER_SILENCE, |s, node| s.pause(Host::Node(node)));
}

#[test]
fn writes_are_back_within_half_a_second_of_a_cut() {
    strike_a_resharding_leader(AFTER_SILENCE, |s, node| cut_off(s, &[node]));
}

fn zone_of_the_controller(s: &mut Stage) -> Vec<usize> {
    let controller = s.leader(METADATA);
    s.nodes().filter(|node| node % ZONES == controller % ZONES).collect()
}

#[test]
fn writes_are_back_within_half_a_second_when_a_zone_falls_silent() {
    nine_nodes().play(|s| {
        let mut fleet = busy_fleet(s, 18);
        let zone = zone_of_the_controller(s);
        expect_writes_within(s, &mut fleet, AFTER_SILENCE, |s| cut_off(s, &zone));
    });
}

fn a_large_cluster_loses_a_zone(nodes: usize, partitions: u32) {
    Scenario::of(nodes, partitions).in_zones(ZONES).losing_records().on_seeds(1).play(|s| {
        let mut fleet = busy_fleet(s, 60);
        fleet.send_for(s, secs(1));
        let zone = zone_of_the_controller(s);
        let dials = |s: &Stage| s.nodes().map(|node| s.dials_of(Host::Node(node))).sum::<usize>();
        let before = dials(s);
        expect_writes_within(s, &mut fleet, secs(2), |s| cut_off(s, &zone));
        let each = (dials(s) - before) / nodes;
        s.expect(Promise::Overload, each < 4 * nodes.isqrt(), format_args!("a node dials {each} times"));
    });
}

#[test]
fn writes_are_back_within_two_seconds_when_240_nodes_lose_a_zone() {
    a_large_cluster_loses_a_zone(240, 256);
}

#[test]
#[ignore = "it takes minutes"]
fn writes_are_back_within_two_seconds_when_999_nodes_lose_a_zone() {
    a_large_cluster_loses_a_zone(999, 1024);
}

/// After a cut, TCP may leave one connection stuck for much longer than another.
#[test]
fn an_election_goes_round_a_stuck_control_connection() {
    Scenario::of(3, 3).play(|s| {
        let mut fleet = busy_fleet(s, 3);
        let [leader, follower, _] = s.members(P1);
        s.stall_control_connections(follower, secs(8));
        expect_writes_within(s, &mut fleet, secs(3), |s| s.kill(leader));
    });
}

#[test]
fn dials_die_down_in_a_zone_that_is_cut_off() {
    Scenario::of(60, 60).in_zones(ZONES).on_seeds(1).play(|s| {
        busy_fleet(s, 60);
        let zone = zone_of_the_controller(s);
        cut_off(s, &zone);
        s.wait(secs(6));
        let dials = |s: &Stage| zone.iter().map(|node| s.dials_of(Host::Node(*node))).sum::<usize>();
        let before = dials(s);
        s.wait(secs(6));
        let each = (dials(s) - before) / zone.len() / 6;
        s.expect(Promise::Overload, each < 18, format_args!("a node dials {each} times a second"));
    });
}

#[test]
fn a_long_turn_does_not_open_the_kafka_port_of_a_node_that_is_cut_off() {
    Scenario::of(3, 1).play(|s| {
        s.write_through(0);
        s.save(Van(1));
        s.isolate(0);
        s.until("it finds itself cut off", |world| world.node(0).is_some_and(|it| it.is_isolated()));
        s.wait(secs(1));
        s.starve(0, Duration::from_micros(10));
        s.send(Reading { padding_bytes: 20_000, ..Van(2).into() });
        s.until("it is overloaded", |world| world.node(0).is_some_and(|it| it.metrics().is_overloaded));
        s.wait(ms(400));
        s.expect(Promise::Majority, s.node(0).is_some_and(|it| it.is_isolated()), "it takes clients again");
        s.starve(0, Duration::ZERO);
    });
}

/// Each large record takes every replica a turn of about a second.
#[test]
fn long_turns_start_no_election_and_move_no_client() {
    Scenario::of(6, 12).in_zones(ZONES).play(|s| {
        let mut fleet = busy_fleet(s, 12);
        // By then leaders are even, and clients are in their zones.
        s.wait(secs(15));
        let dials = |s: &Stage| fleet.gateways().map(|gateway| s.dials_of(gateway)).sum::<usize>();
        let (votes, before) = (s.count(votes()), dials(s));
        s.nodes().for_each(|node| s.starve(node, Duration::from_micros(10)));
        for van in 0..6 {
            s.send(Reading { padding_bytes: 100_000, ..Van(1_000_000 + van).into() });
            for _ in 0..25 {
                fleet.send(s);
                s.wait(ms(100));
            }
        }
        let moves = fleet.gateways().map(|gateway| s.dials_of(gateway)).sum::<usize>() - before;
        s.expect(Promise::Overload, votes.get() == 0, format_args!("{} votes are asked for", votes.get()));
        s.expect(Promise::Overload, moves == 0, format_args!("clients dial {moves} times"));
        s.nodes().for_each(|node| s.starve(node, Duration::ZERO));
    });
}

#[test]
fn a_node_that_its_clients_keep_overloaded_finds_that_it_is_cut_off() {
    Scenario::of(3, 1).play(|s| {
        // One that gets no ack soon sends nothing, so each has only one record.
        let producers = Vec::from_iter((0..20).map(|van| (s.write_through(0), s.save(Van(van))).0));
        s.starve(0, Duration::from_micros(10));
        let mut producers = producers.into_iter().zip(0..);
        let mut keep_busy = |s: &mut Stage, rounds| {
            for (producer, van) in producers.by_ref().take(rounds) {
                s.write(producer, Reading { padding_bytes: 8000, ..Van(van).into() }, None);
                s.wait(ms(200));
            }
            s.assume(s.node(0).is_some_and(|it| it.metrics().is_overloaded));
        };
        keep_busy(s, 5);
        s.cut(&[Host::Node(0)], &[1, 2].map(Host::Node));
        keep_busy(s, 15);
        s.expect(
            Promise::Majority,
            s.node(0).is_some_and(|it| it.is_isolated()),
            "it keeps its Kafka clients",
        );
    });
}
