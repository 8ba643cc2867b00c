//! One node's links carry pings, and few records or none. See `journal/sick-links.md`.

use std::time::Duration;

use tidelog_sim::Producer;

use crate::script::*;

/// Which of a sick node's traffic is hit.
#[derive(Clone, Copy, Debug)]
enum Way {
    In,
    Out,
    Both,
    /// Both ways, between it and one follower.
    OnePeer,
}

impl Way {
    fn apply(self, s: &mut Stage, sick: usize, fault: impl Fn(&mut Stage, &[usize], &[usize])) {
        let others = match self {
            Self::OnePeer => vec![s.members::<3>(P1)[1]],
            _ => s.nodes().filter(|node| *node != sick).collect(),
        };
        if !matches!(self, Self::Out) {
            fault(s, &others, &[sick]);
        }
        if !matches!(self, Self::In) {
            fault(s, &[sick], &others);
        }
    }
}

fn gateways(s: &mut Stage) -> Vec<Producer> {
    (0..6).flat_map(|_| s.add_gateway(&[STREAM], Default::default(), None)).collect()
}

/// Each producer writes twenty readings a second for so long, and none may wait for longer than `limit`.
#[track_caller]
fn write(s: &mut Stage, producers: &[Producer], padding_bytes: usize, (seconds, limit): (u32, Duration)) {
    let mut writes = Vec::new();
    for _ in 0..seconds * 20 {
        for producer in producers {
            let reading = Reading { padding_bytes, ..Van(writes.len() as u32).into() };
            writes.push(s.write(*producer, reading, None).expect("that is too little to fill a buffer"));
        }
        s.wait(ms(50));
    }
    s.comes_true(limit, |world| world.unanswered().next().is_none());
    let longest = writes.iter().map(|write| s.wait_of(*write).unwrap_or(Duration::MAX)).max();
    s.expect(Promise::Majority, longest <= Some(limit), format_args!("a write waits for {longest:?}"));
}

fn heal(s: &mut Stage, sick: usize) {
    s.calm();
    s.break_connections(Host::Node(sick), Closing::Reset);
}

fn strike_a_leader_in_a_reshard(
    ways: &[Way],
    padding_bytes: usize,
    fault: impl Fn(&mut Stage, &[usize], &[usize]),
) {
    for (nodes, way) in [3, 5].into_iter().flat_map(|nodes| ways.iter().map(move |way| (nodes, way))) {
        Scenario::of(nodes, 6).variant(format!("{way:?} of one in {nodes}")).on_seeds(3).play(|s| {
            let producers = gateways(s);
            write(s, &producers, padding_bytes, (1, secs(1)));
            let sick = s.leader(P1);
            s.split(P1);
            s.wait(ms(2));
            way.apply(s, sick, &fault);
            write(s, &producers, padding_bytes, (8, secs(4)));
            heal(s, sick);
        });
    }
}

#[test]
fn writes_go_round_a_leader_that_loses_large_packets() {
    let ways = [Way::In, Way::Out, Way::Both, Way::OnePeer];
    strike_a_leader_in_a_reshard(&ways, 2000, |s, from, to| s.lose_large_packets(from, to));
}

#[test]
fn small_writes_go_round_a_leader_whose_links_trickle() {
    strike_a_leader_in_a_reshard(&[Way::In, Way::Out, Way::Both], 0, |s, from, to| s.narrow(from, to, 1));
}

/// The Kafka gateway is such a producer.
#[test]
fn a_producer_that_keeps_its_node_goes_round_one_link_that_loses_large_packets() {
    Scenario::of(3, 1).play(|s| {
        let [leader, follower, _] = s.members(P1);
        let producer = s.write_through(follower);
        s.save(Van(1));
        Way::OnePeer.apply(s, leader, |s, from, to| s.lose_large_packets(from, to));
        write(s, &[producer], 2000, (8, secs(4)));
    });
}

#[test]
fn a_node_closes_its_kafka_port_for_as_long_as_it_loses_large_packets() {
    for way in [Way::In, Way::Out, Way::Both] {
        Scenario::of(5, 6).variant(format!("{way:?}")).play(|s| {
            let sick = s.leader(P1);
            let is_isolated = |world: &World| world.node(sick).is_some_and(|it| it.is_isolated());
            let producers = gateways(s);
            write(s, &producers, 2000, (1, secs(1)));
            way.apply(s, sick, |s, from, to| s.lose_large_packets(from, to));
            write(s, &producers, 2000, (3, secs(4)));
            let stays_closed = !s.comes_true(secs(5), |world| !is_isolated(world));
            s.expect(Promise::Majority, stays_closed, "it keeps its Kafka clients");
            s.calm();
            s.until("it takes clients again", |world| !is_isolated(world));
        });
    }
}

/// Only after a cut does it hang up on the Kafka producers that would then store records twice.
#[test]
fn a_node_tells_the_loss_of_large_packets_from_a_cut() {
    for way in [Way::In, Way::Out, Way::Both] {
        Scenario::of(5, 6).variant(format!("{way:?}")).play(|s| {
            let sick = s.leader(P1);
            let hangs_up =
                |world: &World| world.node(sick).is_some_and(|it| it.is_isolated() && !it.is_limping());
            let producers = gateways(s);
            write(s, &producers, 2000, (1, secs(1)));
            way.apply(s, sick, |s, from, to| s.lose_large_packets(from, to));
            write(s, &producers, 2000, (3, secs(4)));
            let keeps_them = !s.comes_true(secs(10), hangs_up);
            s.expect(Promise::Majority, keeps_them, "it takes that for a cut");
            s.isolate(sick);
            let lets_them_go = s.comes_true(secs(16), hangs_up);
            s.expect(Promise::Majority, lets_them_go, "it keeps them after a cut");
            heal(s, sick);
        });
    }
}

#[test]
fn a_cut_is_never_taken_for_sick_links() {
    for way in [Way::In, Way::Out, Way::Both] {
        Scenario::of(5, 6).variant(format!("{way:?}")).play(|s| {
            let lonely = s.leader(P1);
            let producers = gateways(s);
            write(s, &producers, 2000, (1, secs(1)));
            let hosts = |nodes: &[usize]| Vec::from_iter(nodes.iter().copied().map(Host::Node));
            way.apply(s, lonely, |s, from, to| s.cut_one_way(&hosts(from), &hosts(to)));
            let limps = s.comes_true(secs(5), |world| world.node(lonely).is_some_and(|it| it.is_limping()));
            s.expect(Promise::Majority, !limps, "it keeps its Kafka producers");
        });
    }
}

/// Only one node of three may be in quarantine, and that lasts for a minute.
#[test]
fn a_node_that_has_recovered_leaves_its_place_in_quarantine_to_the_next_sick_one() {
    Scenario::of(3, 6).play(|s| {
        let mut fleet = Fleet::start(s, 6, 0);
        for (sick, delay) in [(1, ms(500)), (2, ms(500)), (1, ms(100))] {
            s.slow_sending(sick, delay);
            fleet.send_for(s, secs(5));
            let is_quarantined = s.nodes_of(&Vec::from_iter(s.map().slow().iter().copied())) == [sick];
            s.expect(Promise::Recovery, is_quarantined, format_args!("n{sick} keeps its work"));
            s.slow_sending(sick, ms(0));
            fleet.send_for(s, secs(4));
        }
    });
}
