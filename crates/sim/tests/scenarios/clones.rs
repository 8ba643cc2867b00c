//! A copy of a node's folder that runs beside the original.

use crate::script::*;

const EITHER_WAY: [Restoration; 2] = [Restoration::Files, Restoration::Blocks];

/// A new machine with a copy of `node`'s disk as it is now.
fn clone_of(s: &mut Stage, node: usize, how: Restoration) -> usize {
    let backup = s.back_up(node);
    s.clone_machine(node, &backup, how)
}

fn separate(s: &mut Stage, one: &[usize], other: &[usize]) {
    let hosts = |nodes: &[usize]| nodes.iter().copied().map(Host::Node).collect::<Vec<_>>();
    s.cut(&hosts(one), &hosts(other));
}

#[track_caller]
fn expect_to_stop(s: &mut Stage, loser: usize, winner: usize) {
    let has_stopped = s.comes_true(secs(5), |world| !world.is_running(loser));
    s.expect(Promise::Agreement, has_stopped, format_args!("n{loser} runs beside n{winner}"));
    s.wait(secs(2));
    s.expect(Promise::Recovery, s.is_running(winner), format_args!("n{winner} has stopped too"));
    s.scrap(loser);
}

/// Writes through each of `nodes`, and gives the writes time to be saved. The checks judge what comes of it.
fn try_writes_through(s: &mut Stage, nodes: &[usize]) {
    for node in nodes {
        s.write_through(*node);
        s.send(Van(1));
    }
    s.wait(secs(5));
}

#[test]
fn a_copy_of_a_running_node_is_refused_before_anyone_hears_of_it() {
    for (how, keeps_address) in EITHER_WAY.into_iter().flat_map(|how| [(how, false), (how, true)]) {
        Scenario::of(3, 1).reaches("found another process with this identity").play(|s| {
            let [a, ..] = s.members::<3>(P1);
            let copy = clone_of(s, a, how);
            if keeps_address {
                s.reconfigure(copy, |config| config.advertise = Host::Node(a).address());
            }
            for _ in 0..2 {
                s.start(copy);
                s.wait(ms(100));
                s.expect(Promise::Agreement, !s.is_running(copy), "the copy runs");
            }
            s.expect(Promise::Recovery, s.leader_of(P1.into()) == Some(a), "the original was disturbed");
            s.scrap(copy);
        });
    }
}

#[test]
fn a_node_moves_to_a_new_address_and_its_old_folder_is_refused() {
    for (how, is_reset) in EITHER_WAY.into_iter().flat_map(|how| [(how, false), (how, true)]) {
        Scenario::of(3, 1).play(|s| {
            let [a, b, _] = s.members(P1);
            if is_reset {
                s.kill(a)
            } else {
                s.cut_power(a)
            }
            let moved = clone_of(s, a, how);
            s.start(moved);
            s.wait(secs(3));
            s.until_healthy();
            s.kill(b);
            s.save(Van(1));
            s.start(a);
            expect_to_stop(s, a, moved);
            s.save(Van(1));
        });
    }
}

#[test]
fn a_paused_original_is_fenced_by_its_copy() {
    for how in EITHER_WAY {
        Scenario::of(3, 1).reaches("identity check got no answer").play(|s| {
            let [a, b, _] = s.members(P1);
            s.pause(Host::Node(a));
            let copy = clone_of(s, a, how);
            s.start(copy);
            s.wait(secs(4));
            s.kill(b);
            s.save(Van(1));
            s.resume(Host::Node(a));
            expect_to_stop(s, a, copy);
        });
    }
}

#[test]
fn a_copy_that_reaches_only_one_member_makes_no_majority_with_it() {
    for how in EITHER_WAY {
        Scenario::of(3, 1).play(|s| {
            let [a, b, c] = s.members(P1);
            let copy = clone_of(s, a, how);
            separate(s, &[a, b], &[copy, c]);
            s.start(copy);
            try_writes_through(s, &[a, c]);
            s.scrap(copy);
        });
    }
}

#[test]
fn two_copies_that_have_both_caught_up_each_keep_one_member() {
    for how in EITHER_WAY {
        Scenario::of(3, 1).on_seeds(10).play(|s| {
            let [a, b, c] = s.members(P1);
            let copy = clone_of(s, a, how);
            separate(s, &[a], &[copy]);
            // Each has its turn with both members, and then the first comes back to one of them.
            for (away, back) in [(a, copy), (copy, a)] {
                separate(s, &[away], &[b, c]);
                s.reconnect(&[Host::Node(back)], &[Host::Node(b), Host::Node(c)]);
                s.start(back);
                s.wait(secs(6));
            }
            separate(s, &[a, b], &[copy, c]);
            s.reconnect(&[Host::Node(copy)], &[Host::Node(c)]);
            try_writes_through(s, &[b, c]);
            s.scrap(copy);
        });
    }
}

/// With the metadata group out of reach, the map cannot tell either copy of the other.
#[test]
fn two_copies_that_have_both_caught_up_hear_nothing_from_the_map() {
    Scenario::of(8, 1).bootstrapped_by(3).play(|s| {
        s.assume_apart(P1, METADATA);
        let ([a, b, c], voters) = (s.members(P1), s.members::<3>(METADATA));
        let copy = clone_of(s, a, Restoration::Blocks);
        separate(s, &[a, b, c, copy], &voters);
        separate(s, &[a], &[copy]);
        for (away, back) in [(a, copy), (copy, a)] {
            separate(s, &[away], &[b, c]);
            s.reconnect(&[Host::Node(back)], &[Host::Node(b), Host::Node(c)]);
            s.start(back);
            s.wait(secs(6));
        }
        separate(s, &[a, b], &[copy, c]);
        s.reconnect(&[Host::Node(copy)], &[Host::Node(c)]);
        try_writes_through(s, &[b, c]);
        s.scrap(copy);
    });
}

#[test]
fn a_member_loses_power_before_it_has_saved_the_watermark_of_a_copy() {
    // Where a start needs no proof, the sign must do by itself.
    for trusts_disk in [false, true] {
        Scenario::of(3, 1).with_nodes(|node| node.trust_disk = trusts_disk).on_seeds(10).play(|s| {
            let [a, b, c] = s.members(P1);
            s.kill(a);
            let copy = clone_of(s, a, Restoration::Blocks);
            s.wait(secs(2));
            s.stall_disk(c, secs(60));
            s.start(copy);
            s.wait(secs(2));
            separate(s, &[copy, b], &[a, c]);
            s.cut_power(c);
            s.repair_disk(c);
            s.start(c);
            s.start(a);
            try_writes_through(s, &[b, c]);
            s.scrap(copy);
        });
    }
}

#[test]
fn one_of_two_copies_stops_when_a_whole_cluster_starts_again() {
    for how in EITHER_WAY {
        Scenario::of(3, 1).on_seeds(10).play(|s| {
            let [a, ..] = s.members::<3>(P1);
            s.nodes().for_each(|node| s.kill(node));
            let copy = clone_of(s, a, how);
            s.nodes().for_each(|node| s.start(node));
            s.wait(secs(5));
            let (loser, winner) = if s.is_running(a) { (copy, a) } else { (a, copy) };
            expect_to_stop(s, loser, winner);
            s.save(Van(1));
        });
    }
}

#[test]
fn a_copy_without_any_sign_makes_no_majority_with_one_member() {
    Scenario::of(3, 1).play(|s| {
        let [a, b, c] = s.members(P1);
        s.kill(c);
        let copy = clone_of(s, a, Restoration::Rebooted);
        s.reconfigure(copy, |config| config.advertise = Host::Node(a).address());
        separate(s, &[a, b], &[copy, c]);
        [c, copy].into_iter().for_each(|node| s.start(node));
        try_writes_through(s, &[a, c]);
        s.scrap(copy);
    });
}

/// The peer shows its watermark when the two next meet, and the original must then hear every member before it votes.
#[test]
fn a_cluster_is_not_healthy_while_a_peer_has_yet_to_tell_a_node_of_its_copy() {
    a_node_is_stopped_before_another_is_told_of_its_copy(|s, _| s.problem().unwrap().is_none());
}

#[test]
fn no_node_is_safe_to_stop_while_a_peer_has_yet_to_tell_another_of_its_copy() {
    a_node_is_stopped_before_another_is_told_of_its_copy(crate::health::is_safe_to_stop);
}

fn a_node_is_stopped_before_another_is_told_of_its_copy(is_allowed: fn(&mut Stage, usize) -> bool) {
    Scenario::of(5, 1).play(|s| {
        let ([a, b, _], voters) = (s.members(P1), s.members::<3>(METADATA));
        let replicas = s.members::<3>(P1);
        let peer = s.cast_one(s.nodes().filter(|it| !replicas.contains(it) && !voters.contains(it)));
        s.assume(voters[0] != a);
        let rest: Vec<_> = s.nodes().filter(|it| *it != peer).collect();
        let copy = clone_of(s, a, Restoration::Blocks);
        separate(s, &[copy], &rest);
        separate(s, &[a], &[peer]);
        s.start(copy);
        s.wait(secs(10));
        s.scrap(copy);
        s.wait(secs(5));
        if !is_allowed(s, b) {
            s.reconnect_all();
            s.until_healthy();
        }
        s.kill(b);
        s.reconnect_all();
        s.wait(secs(5));
        s.save(Van(1));
    });
}
