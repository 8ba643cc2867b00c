//! Cuts in a cluster that is large enough for relays, met by clients that cannot leave their node, as Kafka's cannot.
//! See `journal/bugs/relays-went-the-dead-way.md`.

use std::time::Duration;

use tidelog_protocol::wire::{Request, Response};
use tidelog_sim::{Producer, WriteId};

use crate::script::*;

const ZONES: usize = 3;
/// A cut need not follow the zones that the nodes were told of.
const NAMED_ZONES: [usize; 2] = [ZONES, 1];

fn zone(s: &Stage, zone: usize) -> Vec<usize> {
    s.nodes().filter(|node| node % ZONES == zone).collect()
}

fn hosts(nodes: &[usize]) -> Vec<Host> {
    nodes.iter().copied().map(Host::Node).collect()
}

fn pinned_to(s: &mut Stage, nodes: &[usize]) -> Vec<Producer> {
    nodes.iter().flat_map(|node| s.add_gateway(&[STREAM], Default::default(), Some(*node))).collect()
}

/// Has each producer write for so many vans, ten times a second, and returns the writes.
fn write_for(s: &mut Stage, producers: &[Producer], vans: u32, seconds: u32) -> Vec<WriteId> {
    let mut writes = Vec::new();
    for round in 0..seconds * 10 {
        for (producer, van) in producers.iter().flat_map(|it| (0..vans).map(move |van| (*it, van))) {
            writes.extend(s.write(producer, Van(round * vans + van), None));
        }
        s.wait(ms(100));
    }
    writes
}

fn expect_no_long_wait(s: &mut Stage, writes: &[WriteId]) {
    s.wait(secs(5));
    let longest = writes.iter().map(|write| s.wait_of(*write).unwrap_or(secs(3600))).max();
    s.expect(Promise::Majority, longest <= Some(secs(5)), format_args!("a write waits for {longest:?}"));
}

#[test]
fn every_node_of_a_large_zone_knows_that_it_is_cut_off_and_remembers() {
    for zones in NAMED_ZONES {
        Scenario::of(120, 16).in_zones(zones).variant("120 nodes".into()).play(cut_off_a_large_zone);
    }
}

fn cut_off_a_large_zone(s: &mut Stage) {
    let (cut_off, rest) = (zone(s, 2), [zone(s, 0), zone(s, 1)].concat());
    let producers = pinned_to(s, &cut_off);
    write_for(s, &producers, 2, 1);
    s.cut(&hosts(&cut_off), &hosts(&rest));
    for wait in [5, 30, 10] {
        s.wait(secs(wait));
        let isolated: Vec<_> =
            s.nodes().filter(|it| s.node(*it).is_some_and(|it| it.is_isolated())).collect();
        s.expect(Promise::Majority, isolated == cut_off, format_args!("only {isolated:?} send clients away"));
    }
}

/// Of one node's 48 witnesses, 24 are on its own side.
#[test]
fn a_node_whose_witnesses_are_evenly_divided_asks_more() {
    let scenario = Scenario::of(120, 16).in_zones(1).variant("120 nodes".into());
    scenario.skipping(11).play(cut_off_a_large_zone);
}

/// Cuts a third of the nodes from another third, and gives the writes that are then made through the first.
fn write_across_a_cut(s: &mut Stage) -> Vec<WriteId> {
    let (one, other) = (zone(s, 0), zone(s, 1));
    let producers = pinned_to(s, &one[..12]);
    write_for(s, &producers, 2, 1);
    s.cut(&hosts(&one), &hosts(&other));
    write_for(s, &producers, 2, 15)
}

#[test]
fn acks_find_their_way_back_across_a_cut_between_two_zones() {
    Scenario::of(120, 32).in_zones(ZONES).variant("120 nodes".into()).play(|s| {
        let writes = write_across_a_cut(s);
        expect_no_long_wait(s, &writes);
    });
}

#[test]
fn acks_find_the_only_peer_that_reaches_their_entry_node() {
    Scenario::of(15, 1).play(|s| {
        let ([leader, follower, _], entry_node) = (s.members(P1), s.outsider(P1));
        // The leader has many peers to choose from.
        let producers = pinned_to(s, &s.nodes().collect::<Vec<_>>());
        write_for(s, &producers, 1, 1);
        let others: Vec<_> = s.nodes().filter(|node| ![entry_node, follower].contains(node)).collect();
        s.assume(others.contains(&leader));
        s.cut(&[Host::Node(entry_node)], &hosts(&others));
        s.write_through(entry_node);
        (0..20).for_each(|_| _ = s.save(Van(1)));
    });
}

#[test]
fn writes_get_round_a_cut_that_follows_no_zone() {
    Scenario::of(120, 32).variant("120 nodes".into()).play(|s| {
        let writes = write_across_a_cut(s);
        let are_answered = s.comes_true(secs(5), |world| writes.iter().all(|it| world.answer(*it).is_some()));
        s.expect(Promise::Majority, are_answered, "a write waits for as long as the cut lasts");
    });
}

/// `journal/bugs/relays-were-tried-in-turn.md`
#[test]
fn a_wide_cut_that_follows_no_zone_holds_no_write_for_five_seconds() {
    Scenario::of(120, 32).on_seeds(30).play_on_threads(|s| {
        let writes = write_across_a_cut(s);
        expect_no_long_wait(s, &writes);
    });
}

#[test]
fn an_entry_node_goes_round_a_follower_that_is_on_its_own_side_of_a_cut() {
    Scenario::of(5, 1).play(|s| {
        let ([leader, far, near], entry_node) = (s.members(P1), s.outsider(P1));
        s.write_through(entry_node);
        s.save(Van(1));
        s.cut(&hosts(&[entry_node, near]), &hosts(&[leader, far]));
        (0..3).for_each(|_| _ = s.save(Van(1)));
    });
}

#[test]
fn an_entry_node_leaves_a_relay_that_reaches_no_replica() {
    Scenario::of(8, 1).with_nodes(|node| node.hop_cost = 0).play(|s| {
        let replicas: [_; 3] = s.members(P1);
        let mut nodes: Vec<_> = s.nodes().collect();
        nodes.sort_by_key(|node| s.id_of(*node));
        let (near, far) = nodes.split_at(4);
        s.assume(replicas.iter().all(|replica| far.contains(replica)));
        let relay = s.cast_one(far.iter().copied().filter(|node| !replicas.contains(node)));
        s.cut(&[Host::Node(relay)], &hosts(&replicas));
        let producers = pinned_to(s, near);
        let writes = write_for(s, &producers, 1, 3);
        expect_no_long_wait(s, &writes);
    });
}

/// Scouts go out for only a few partitions at a time, so one refusal must count for all.
#[test]
fn an_entry_node_leaves_a_relay_for_hundreds_of_partitions_at_once() {
    let scenario = Scenario::of(8, 1024).with_stream(|it| it.replicas = 1).variant("1,024 partitions".into());
    scenario.with_nodes(|node| node.hop_cost = 0).play(|s| {
        let mut nodes: Vec<_> = s.nodes().collect();
        nodes.sort_by_key(|node| s.id_of(*node));
        let (near, far) = nodes.split_at(4);
        let producers = pinned_to(s, &near[..1]);
        write_for(s, &producers, 200, 1);
        s.cut(&hosts(&far[..1]), &hosts(&far[1..]));
        let writes = write_for(s, &producers, 200, 3);
        expect_no_long_wait(s, &writes);
    });
}

/// `journal/bugs/a-lost-zone-had-everyone-dialled.md`
#[test]
fn an_entry_node_does_not_dial_the_whole_cluster_when_a_zone_is_lost() {
    const NODES: usize = 240;
    Scenario::of(NODES, 256).in_zones(ZONES).losing_records().variant("240 nodes".into()).play(|s| {
        let (lost, rest) = (zone(s, 2), [zone(s, 0), zone(s, 1)].concat());
        let entries = &rest[rest.len() - 4..];
        let producers = pinned_to(s, entries);
        let dials_in = |s: &mut Stage, seconds| {
            let dials = |s: &Stage| entries.iter().map(|node| s.dials_of(Host::Node(*node))).sum::<usize>();
            let before = dials(s);
            let writes = write_for(s, &producers, 100, seconds);
            ((dials(s) - before) / entries.len(), writes)
        };
        dials_in(s, 2);
        s.cut(&hosts(&lost), &hosts(&rest));
        let ((first, writes), (later, _)) = (dials_in(s, 2), dials_in(s, 8));
        let are_few = first < NODES / 2 && later < NODES;
        s.expect(Promise::Majority, are_few, format_args!("it dials {first} times, and then {later}"));
        expect_no_long_wait(s, &writes);
    });
}

/// The nearest that one machine comes to the 1,000 real nodes that took 22 s. At 5 µs a byte these stall with no fault at all.
/// See `journal/bugs/five-waits-that-had-no-test.md`.
#[test]
#[ignore = "it takes minutes"]
fn a_thousand_busy_nodes_get_over_a_lost_zone() {
    Scenario::of(999, 1024).in_zones(ZONES).losing_records().on_seeds(1).play(|s| {
        let (lost, rest) = (zone(s, 2), [zone(s, 0), zone(s, 1)].concat());
        let entries: Vec<_> = rest.iter().copied().step_by(11).collect();
        let producers = pinned_to(s, &entries);
        s.nodes().for_each(|node| s.starve(node, Duration::from_micros(4)));
        write_for(s, &producers, 2, 14);
        s.cut(&hosts(&lost), &hosts(&rest));
        let writes = write_for(s, &producers, 2, 30);
        expect_no_long_wait(s, &writes);
        s.nodes().for_each(|node| s.starve(node, Duration::ZERO));
    });
}

/// `journal/bugs/reports-stopped-at-a-cut.md`
#[test]
fn nodes_that_are_cut_off_from_the_controllers_zone_alone_are_not_called_down() {
    for nodes in [9, 30] {
        Scenario::of(nodes, 8).in_zones(ZONES).play(|s| {
            let home = s.leader(METADATA) % ZONES;
            let (one, other) = (zone(s, home), zone(s, (home + 1) % ZONES));
            s.cut(&hosts(&one), &hosts(&other));
            s.wait(secs(6));
            s.comes_true(secs(70), |world| !world.map().silent().is_empty());
            let silent = s.map().silent();
            s.expect(Promise::Recovery, silent.is_empty(), format_args!("{silent:?} are called down"));
        });
    }
}

/// `journal/bugs/a-lost-zone-was-found-node-by-node.md`
#[test]
fn a_cut_between_two_large_zones_holds_no_write_for_five_seconds() {
    Scenario::of(120, 128).in_zones(ZONES).on_seeds(60).play_on_threads(|s| {
        let (one, other) = (zone(s, 0), zone(s, 1));
        let producers = pinned_to(s, &one);
        write_for(s, &producers, 2, 1);
        s.cut(&hosts(&one), &hosts(&other));
        let writes = write_for(s, &producers, 2, 3);
        expect_no_long_wait(s, &writes);
    });
}

/// The controller takes over four seconds to call so many silent, and a Kafka client that is sent to one has to ask again.
#[test]
fn no_broker_of_a_lost_zone_is_named_for_long() {
    let with_kafka = |node: &mut tidelog_node::Config| node.kafka = Some(Host::Node(0).address());
    Scenario::of(120, 16).in_zones(ZONES).with_nodes(with_kafka).variant("120 nodes".into()).play(|s| {
        let lost_zone = (s.leader(METADATA) + 1) % ZONES;
        let (lost, all) = (zone(s, lost_zone), s.nodes().collect::<Vec<_>>());
        let rest: Vec<_> = s.nodes().filter(|node| !lost.contains(node)).collect();
        let producers = pinned_to(s, &all);
        write_for(s, &producers, 1, 1);
        s.wait(secs(5));
        s.cut(&hosts(&lost), &hosts(&rest));
        s.wait(secs(3));
        let usable = |s: &Stage, node| {
            let brokers = s.node(node).and_then(|it| it.brokers()).expect("it has joined");
            brokers.all.iter().filter(|it| it.is_usable).count()
        };
        let wrong: Vec<_> = rest.iter().filter(|node| usable(s, **node) != rest.len()).collect();
        s.expect(Promise::Majority, wrong.is_empty(), format_args!("{wrong:?} name the wrong brokers"));
        let open: Vec<_> =
            lost.iter().filter(|it| s.node(**it).is_some_and(|it| !it.is_isolated())).collect();
        s.expect(Promise::Majority, open.is_empty(), format_args!("{open:?} keep their clients"));
        s.reconnect_all();
        s.wait(secs(10));
        let wrong: Vec<_> = all.iter().filter(|node| usable(s, **node) != all.len()).collect();
        s.expect(Promise::Recovery, wrong.is_empty(), format_args!("{wrong:?} still leave brokers out"));
    });
}

/// `journal/bugs/the-searchs-last-late-writes.md`
#[test]
fn an_entry_node_learns_who_leads_a_child_that_its_map_shows_as_reserved() {
    Scenario::of(4, 1).play(|s| {
        s.hold(outcomes());
        let parent_leader = s.leader(P1);
        s.assume_apart(P1, METADATA);
        let roll = s.roll(P1);
        s.reach(&roll, Step::Opened);
        let (replicas, entry_node) = (s.nodes_of(&roll.0.children[0].replicas), s.outsider(roll.child()));
        s.assume(replicas[0] != parent_leader);
        s.write_through(entry_node);
        s.save(Van(1));
        s.cut(&hosts(&replicas[..1]), &hosts(&replicas[1..]));
        s.wait(secs(2));
        // The leader's hints come only with requests that a follower has passed on.
        let leader = s.successor(roll.child(), replicas[0]);
        let follower = s.cast_one(replicas[1..].iter().copied().filter(|node| *node != leader));
        s.cut(&[Host::Node(entry_node)], &[Host::Node(follower)]);
        s.assume(!roll.has_reached(Step::Published, s));
        s.save(Van(1));
    });
}

fn expect_ends_through(s: &mut Stage, entry_node: usize) {
    let open: Vec<_> =
        s.map().streams().flat_map(|it| s.map().open_partitions(it.id)).map(|it| it.id).collect();
    s.connect_operator(Some(entry_node));
    let calls: Vec<_> = open.into_iter().map(|partition| s.call(Request::End(partition))).collect();
    let are_told = s.comes_true(secs(5), |world| {
        calls.iter().all(|call| matches!(world.reply(*call), Some(Ok(Response::End(_)))))
    });
    s.expect(Promise::Majority, are_told, "a question goes to the wrong side of the cut again and again");
}

/// No write passes through it, whose refusal would show it the way. See `journal/bugs/questions-never-left-the-wrong-side.md`.
#[test]
fn a_question_leaves_a_replica_that_is_cut_off_from_the_others() {
    Scenario::of(5, 1).play(|s| {
        let ([leader, followers @ ..], entry_node) = (s.members::<3>(P1), s.outsider(P1));
        expect_ends_through(s, entry_node);
        s.cut(&hosts(&[leader]), &hosts(&followers));
        expect_ends_through(s, entry_node);
    });
}

#[test]
fn a_question_leaves_a_follower_that_is_on_its_own_side_of_a_cut() {
    Scenario::of(5, 1).play(|s| {
        let ([leader, far, near], entry_node) = (s.members(P1), s.outsider(P1));
        s.cut(&hosts(&[entry_node, near]), &hosts(&[leader, far]));
        expect_ends_through(s, entry_node);
    });
}

#[test]
fn questions_get_round_a_cut_that_follows_no_zone() {
    Scenario::of(60, 16).play(|s| {
        let (one, other) = (zone(s, 0), zone(s, 1));
        s.cut(&hosts(&one), &hosts(&other));
        s.wait(secs(2));
        expect_ends_through(s, one[5]);
    });
}
