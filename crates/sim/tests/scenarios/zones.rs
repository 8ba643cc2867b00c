//! A third of a large cluster is lost at once. See `journal/finding-a-home.md`.

use crate::script::*;

const ZONES: usize = 3;

/// The third of the nodes that would be the last zone, and the rest.
fn sides(s: &Stage) -> (Vec<usize>, Vec<usize>) {
    s.nodes().partition(|node| node % ZONES == ZONES - 1)
}

fn hosts(nodes: &[usize]) -> Vec<Host> {
    nodes.iter().copied().map(Host::Node).collect()
}

/// Found on separate machines: `journal/bugs/clients-stayed-in-a-cut-off-zone.md`.
#[test]
fn every_client_has_been_driven_into_a_zone_that_is_cut_off() {
    // After a loss of power only the operator can say that no disk has gone back.
    for (nodes, loses_power) in [(24, false), (60, false), (24, true), (60, true)] {
        let scenario = Scenario::of(nodes, 4).with_nodes(|node| node.trust_disk = loses_power);
        scenario.in_zones(ZONES).variant(format!("{nodes} nodes")).play(|s| {
            let mut fleet = Fleet::start(s, 24, 0);
            let (zone, rest) = sides(s);
            s.cut(&hosts(&zone), &hosts(&rest));
            rest.iter()
                .for_each(|node| if loses_power { s.cut_power(*node) } else { s.kill_silently(*node) });
            fleet.send(s);
            s.wait(secs(8));
            rest.iter().for_each(|node| s.start(*node));
            fleet.round_within(s, secs(3));
        });
    }
}

#[test]
fn a_zone_is_cut_off_with_its_clients_in_it() {
    for nodes in [24, 60] {
        Scenario::of(nodes, 4).in_zones(ZONES).variant(format!("{nodes} nodes")).play(|s| {
            let mut fleet = Fleet::start(s, 48, 0);
            let (zone, rest) = sides(s);
            s.cut(&hosts(&zone), &hosts(&rest));
            fleet.round_within(s, secs(3));
        });
    }
}

#[test]
fn a_second_zone_is_lost_as_soon_as_the_first_is_back_and_the_cluster_is_healthy() {
    let scenario = Scenario::of(6, 1).in_zones(ZONES).with_nodes(|node| node.control.rest = secs(5));
    scenario.play(|s| {
        let away = [1, 4];
        away.into_iter().for_each(|node| s.kill(node));
        s.wait(secs(4));
        let child = s.rolled(P1);
        let members: [_; 3] = s.members(child);
        let crowded = if members.contains(&0) && members.contains(&3) { [0, 3] } else { [2, 5] };
        away.into_iter().for_each(|node| s.start(node));
        s.until_healthy();
        crowded.into_iter().for_each(|node| s.kill(node));
        s.save_everywhere();
    });
}

#[test]
fn a_rack_is_cut_off_where_no_zones_are_named() {
    Scenario::of(36, 1).in_zones(1).play(|s| {
        let mut fleet = Fleet::start(s, 48, 0);
        let (rack, rest) = sides(s);
        let members: [_; 3] = s.members(P1);
        s.assume(members.iter().filter(|node| rack.contains(node)).count() < 2);
        s.cut(&hosts(&rack), &hosts(&rest));
        fleet.round_within(s, secs(4));
    });
}

/// Each entry node has yet to learn who is dead. It must not cost a pool so long that it moves, and begins again.
#[test]
fn entry_nodes_relay_to_a_dead_zone_that_they_have_never_dialled() {
    Scenario::of(60, 32).in_zones(ZONES).variant("cold".into()).play(|s| {
        let (zone, rest) = sides(s);
        zone.iter().for_each(|node| s.cut_power(*node));
        s.wait(secs(4));
        let began = s.now();
        let producers: Vec<_> = rest
            .iter()
            .flat_map(|entry_node| s.add_gateway(&[STREAM], Default::default(), Some(*entry_node)))
            .collect();
        let mut writes = Vec::new();
        for (producer, van) in producers.iter().cycle().zip(0..1600) {
            writes.extend(s.write(*producer, Van(van), None));
        }
        s.comes_true(secs(5), |world| world.unanswered().next().is_none());
        let wait = s.now() - began;
        s.expect(Promise::Majority, wait < ms(700), format_args!("some gateway waits for {wait:?}"));
    });
}
