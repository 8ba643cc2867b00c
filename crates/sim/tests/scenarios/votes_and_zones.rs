//! No group's majority may need one zone. See `journal/bugs/one-zone-had-the-votes.md`.

use tidelog_protocol::NodeId;
use tidelog_protocol::wire::AdminChange;

use crate::script::*;

/// The first three nodes are in one zone, the next three in another, and the three after in a third.
fn three_zones(nodes: usize, bootstrap_nodes: usize) -> Scenario {
    Scenario::of(nodes, 1).in_zones(3).in_runs_of(3).bootstrapped_by(bootstrap_nodes)
}

fn groups(world: &World) -> impl Iterator<Item = &[NodeId]> {
    world.map().coordinator_shards().iter().map(Vec::as_slice).chain([world.map().voters()])
}

fn needs_a_zone(world: &World) -> bool {
    let zone = |id: &NodeId| world.map().node(*id).map(|node| &node.zone);
    groups(world).any(|voters| {
        voters.iter().any(|one| 2 * voters.iter().filter(|it| zone(it) == zone(one)).count() >= voters.len())
    })
}

fn has_members(world: &World, nodes: &[usize]) -> bool {
    groups(world).flatten().any(|id| world.node_of(*id).is_some_and(|node| nodes.contains(&node)))
}

fn cut_off(s: &mut Stage, zone: &[usize]) {
    let rest: Vec<_> = s.nodes().filter(|node| !zone.contains(node)).map(Host::Node).collect();
    s.cut(&zone.iter().copied().map(Host::Node).collect::<Vec<_>>(), &rest);
}

#[track_caller]
fn expect_spread(s: &mut Stage, voters: usize) {
    let is_spread =
        s.comes_true(secs(10), |world| !needs_a_zone(world) && groups(world).all(|it| it.len() == voters));
    s.expect(Promise::Majority, is_spread, format_args!("groups lack {voters} voters that outlive any zone"));
    s.wait(secs(1));
}

#[test]
fn a_zone_is_lost_as_soon_as_the_cluster_is_bootstrapped() {
    three_zones(9, 9).play(|s| {
        s.expect(Promise::Majority, !needs_a_zone(s), "one zone has most of the bootstrap nodes");
        (0..3).for_each(|node| s.cut_power(node));
        s.create("afterwards");
    });
}

#[test]
fn five_votes_are_spread_when_other_zones_join() {
    three_zones(5, 5).in_runs_of(5).play(|s| {
        // One vote for each new zone would leave the first with three.
        (5..12).for_each(|_| s.join());
        expect_spread(s, 5);
        (0..5).for_each(|node| s.cut_power(node));
        s.create("afterwards");
    });
}

#[test]
fn five_voters_become_three_when_a_drain_leaves_too_few_outside_one_zone() {
    three_zones(7, 7).play(|s| {
        for node in [3, 4] {
            s.administer(AdminChange::Drain(Host::Node(node).address()));
        }
        expect_spread(s, 3);
    });
}

#[test]
fn five_voters_that_a_long_cut_has_made_fewer_become_five_again() {
    for (nodes, zones, parted) in [(5, 1, &[0, 1][..]), (7, 1, &[0, 1, 5]), (6, 3, &[0, 3])] {
        let scenario =
            Scenario::of(nodes, 1).in_zones(zones).bootstrapped_by(nodes).variant(format!("{nodes} nodes"));
        scenario.play(|s| {
            s.assume(
                groups(s)
                    .all(|it| it.iter().filter(|id| parted.contains(&s.node_of(**id).unwrap())).count() < 3),
            );
            cut_off(s, parted);
            let has_shrunk = s.comes_true(secs(70), |world| groups(world).all(|it| it.len() < 5));
            s.assume(has_shrunk);
            s.reconnect_all();
            let has_grown = s.comes_true(secs(30), |world| groups(world).all(|it| it.len() == 5));
            s.expect(Promise::Recovery, has_grown, "a passing cut has taken voters for good");
            s.wait(secs(1));
            parted[..2].iter().for_each(|node| s.cut_power(*node));
            s.create("afterwards");
        });
    }
}

#[test]
fn a_zone_is_cut_off_for_long_and_another_is_lost_as_it_returns() {
    for bootstrap_nodes in [3, 9] {
        let scenario = three_zones(9, bootstrap_nodes).variant(format!("{bootstrap_nodes} bootstrap nodes"));
        scenario.play(|s| {
            expect_spread(s, bootstrap_nodes.min(5));
            cut_off(s, &[0, 1, 2]);
            let is_exposed = s.comes_true(secs(20), needs_a_zone);
            s.expect(Promise::Majority, !is_exposed, "the cut has given one zone a majority");
            (3..6).for_each(|node| s.cut_power(node));
            s.reconnect_all();
            s.create("afterwards");
        });
    }
}

#[test]
fn a_lost_zone_gives_up_its_memberships_when_it_is_drained_or_has_been_silent_for_long() {
    for is_drained in [false, true] {
        let scenario = three_zones(9, 9).variant(format!("drained: {is_drained}"));
        scenario.with_nodes(|config| config.control.forget_after = secs(30)).play(|s| {
            let lost = [0, 1, 2];
            lost.into_iter().for_each(|node| s.cut_power(node));
            for node in lost.into_iter().filter(|_| is_drained) {
                s.administer(AdminChange::Drain(Host::Node(node).address()));
            }
            let limit = secs(if is_drained { 10 } else { 40 });
            let have_moved = s.comes_true(limit, |world| !has_members(world, &lost));
            s.expect(Promise::Recovery, have_moved, "a zone that is lost for good keeps a vote");
        });
    }
}

#[test]
fn a_zone_is_lost_for_good_and_later_another_voter_dies() {
    three_zones(9, 3).play(|s| {
        expect_spread(s, 3);
        let lost = [0, 1, 2];
        lost.into_iter().for_each(|node| s.cut_power(node));
        let have_moved = s.comes_true(secs(80), |world| !has_members(world, &lost));
        s.expect(Promise::Recovery, have_moved, "two voters of three are left with nothing to spare");
        s.wait(secs(2));
        let voter = s.leader(METADATA);
        s.cut_power(voter);
        s.create("afterwards");
    });
}

#[test]
fn the_only_node_of_a_zone_dies_and_then_another_of_three_voters() {
    Scenario::of(5, 1).in_zones(3).play(|s| {
        s.cut_power(2);
        let has_moved = s.comes_true(secs(20), |world| !has_members(world, &[2]));
        s.expect(Promise::Recovery, has_moved, "two voters are left to wait for one dead node");
        s.wait(secs(1));
        s.cut_power(0);
        s.create("afterwards");
    });
}
