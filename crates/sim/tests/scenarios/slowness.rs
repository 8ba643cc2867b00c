//! One node that answers, but far too slowly.

use std::time::Duration;

use tidelog_control::Standing;
use tidelog_node::Purpose;
use tidelog_protocol::wire::{AdminChange, Reshard};
use tidelog_storage::Options;

use crate::script::*;

#[test]
fn a_leaders_disk_stalls() {
    let stall = |s: &mut Stage| {
        let leader = s.leader(P1);
        s.save(Van(1));
        s.stall_disk(leader, secs(12));
        s.save(Van(1));
    };
    Scenario::of(3, 1).play(stall);
    // The controller would move the leader too, if it could get its verdict into the map.
    Scenario::of(3, 1).play(|s| {
        s.hold(appends(METADATA));
        stall(s);
    });
}

/// Found by the search: `journal/bugs/what-the-sixth-search-found.md`.
#[test]
fn a_stalled_leader_is_nearer_to_its_only_rival_than_the_third_replica_is() {
    Scenario::of(3, 1).play(|s| {
        let [leader, rival, behind] = s.members(P1);
        s.hold(appends(METADATA).or(appends(P1).from(leader).to(behind)));
        s.save(Van(1));
        s.stall_disk(leader, secs(12));
        let write = s.send(Van(1));
        let deadline = s.now() + secs(3);
        while s.answer(write).is_none() && s.now() < deadline {
            let late = s.hold(raft(P1).from(behind).to(rival));
            s.catch(late);
            s.wait(ms(20));
            s.release(late);
            s.wait(ms(20));
        }
        s.expect(Promise::Majority, s.answer(write).is_some(), "the stalled leader spoils every election");
    });
}

#[test]
fn the_controllers_disk_stalls() {
    Scenario::of(4, 1).play(|s| {
        let leader = s.leader(METADATA);
        s.stall_disk(leader, secs(12));
        let roll = s.roll(P1);
        s.succeeds(&roll);
    });
}

#[test]
fn a_node_that_stays_slow_loses_its_replicas_and_its_clients() {
    Scenario::of(5, 2).reaches("client left a slow entry node").play(|s| {
        s.start_traffic();
        let slow = s.entry_node_of_traffic();
        let id = s.id_of(slow).unwrap();
        for _ in 0..40 {
            s.stall_disk(slow, ms(400));
            s.wait(ms(100));
        }
        let stream = s.map().stream_named(STREAM).unwrap().id;
        let is_spared = s.map().open_partitions(stream).all(|open| !open.replicas.contains(&id));
        s.expect(Promise::Recovery, is_spared, "a partition is still on the slow node");
    });
}

#[test]
fn a_leader_is_paused_while_its_group_is_idle() {
    Scenario::of(4, 1).play(|s| {
        s.save(Van(1));
        s.wait(secs(10));
        let leader = s.leader(P1);
        s.pause(Host::Node(leader));
        s.save(Van(1));
    });
}

#[test]
fn a_leader_dies_while_every_disk_is_slow() {
    Scenario::of(3, 1).play(|s| {
        let leader = s.leader(P1);
        s.slow_all_disks(ms(600));
        s.save(Van(1));
        s.kill(leader);
        let is_led = s.comes_true(secs(5), |world| world.leader_of(P1.into()).is_some());
        s.expect(Promise::Majority, is_led, "no leader is elected");
        s.slow_all_disks(ms(1));
    });
}

#[test]
fn a_leaders_disk_stalls_while_a_follower_is_still_quarantined() {
    Scenario::of(3, 1).play(|s| {
        let [leader, follower, _] = s.members(P1);
        s.start_traffic();
        s.stall_disk(follower, secs(5));
        s.wait(secs(6));
        s.assume(!s.map().slow().is_empty() && s.leader_of(P1.into()) == Some(leader));
        s.stall_disk(leader, secs(12));
        s.save(Van(1));
    });
}

#[test]
fn a_leaders_disk_stalls_just_after_its_followers_have_lost_each_other() {
    Scenario::of(3, 3).play(|s| {
        let [leader, one, other] = s.members(P1);
        s.write_through(one);
        s.save_everywhere();
        let (van, ends) = (s.van_in(P1), [[Host::Node(one)], [Host::Node(other)]]);
        s.cut(&ends[0], &ends[1]);
        s.wait(secs(1));
        s.reconnect_all();
        s.stall_disk(leader, secs(12));
        let write = s.send(van);
        let is_saved = s.comes_true(secs(2), |world| world.answer(write).is_some());
        s.expect(Promise::Majority, is_saved, "the followers each think the other as bad as the leader");
    });
}

/// Found on real processes: `journal/bugs/slow-reshard-rolled-back.md`.
#[test]
fn every_disk_stalls_while_a_reshard_is_prepared() {
    for is_merge in [false, true] {
        Scenario::of(3, 2).reaches("coordinator waited for slow participants").play(|s| {
            let reshard = if is_merge { s.merge(P1, P2) } else { s.roll(P1) };
            s.until("every node has the intent", |world| {
                world.nodes().all(|node| world.map_on(node).is_some_and(|map| map.intent_of(P1).is_some()))
            });
            s.nodes().for_each(|node| s.stall_disk(node, secs(5)));
            s.wait(secs(5));
            s.succeeds(&reshard);
        });
    }
}

#[test]
fn a_child_whose_nodes_all_answer_never_gets_a_leader() {
    Scenario::of(3, 1).play(|s| {
        s.hold(raft(P2));
        let roll = s.roll(P1);
        s.wait(secs(8));
        s.expect(Promise::Scenario, !s.map().has_ended(roll.0.id), "it was given up too soon");
        s.save(Van(1));
        s.rolls_back(&roll);
    });
}

#[test]
fn a_slow_childs_node_then_dies() {
    Scenario::of(3, 1).play(|s| {
        let [_, follower, _] = s.members(P1);
        s.hold(raft(P2));
        let roll = s.roll(P1);
        s.wait(secs(3));
        s.cut_power(follower);
        s.rolls_back(&roll);
    });
}

#[test]
fn every_disk_is_slow_throughout_a_reshard() {
    for (is_merge, sync_ms) in [(false, 400), (false, 900), (true, 400), (true, 900)] {
        Scenario::of(3, 2).variant(format!("merge: {is_merge}, {sync_ms} ms")).play(|s| {
            s.slow_all_disks(ms(sync_ms));
            s.save(Van(1));
            let reshard = if is_merge { s.merge(P1, P2) } else { s.roll(P1) };
            s.comes_true(secs(20), |world| world.map().has_ended(reshard.0.id));
            s.succeeds(&reshard);
            s.slow_all_disks(ms(1));
        });
    }
}

#[test]
fn restarted_voters_can_hear_a_longer_log_on_a_stalled_disk() {
    Scenario::of(3, 1).play(|s| {
        let [ahead, b, c] = s.members(P1);
        s.write_through(ahead);
        s.save(Van(1));
        // Only `ahead` gets the last entry, and then it sits through an election that has no winner.
        let entry = s.hold(appends(P1));
        s.send(Van(1));
        s.wait(ms(20));
        s.cut(&[Host::Node(ahead)], &[Host::Node(b), Host::Node(c)]);
        let votes = s.hold(raft_to(Purpose::Campaign, P1).from(ahead).or(raft_to(Purpose::Vote, P1)));
        s.wait(secs(1));
        s.reconnect_all();
        s.wait(secs(2));
        s.stall_disk(ahead, secs(20));
        [b, c].into_iter().for_each(|node| s.kill(node));
        [entry, votes].into_iter().for_each(|trap| s.lift(trap));
        [b, c].into_iter().for_each(|node| s.start(node));
        s.write_through(b);
        s.save(Van(2));
    });
}

#[test]
fn the_longest_log_reaches_a_majority_only_with_a_stalled_disk() {
    Scenario::of(5, 1).with_stream(|stream| stream.replicas = 5).play(|s| {
        let [ahead, stalled, a, b, c] = s.members(P1);
        s.write_through(ahead);
        s.save(Van(1));
        let entry = s.hold(appends(P1));
        s.send(Van(1));
        s.wait(ms(20));
        s.stall_disk(stalled, secs(20));
        [ahead, a, b, c].into_iter().for_each(|node| s.kill(node));
        s.lift(entry);
        s.cut(&[Host::Node(ahead)], &[Host::Node(b), Host::Node(c)]);
        [ahead, a, b, c].into_iter().for_each(|node| s.start(node));
        s.write_through(b);
        s.save(Van(2));
    });
}

#[test]
fn the_longest_log_reaches_a_majority_only_with_a_replica_that_may_not_vote() {
    // Three sound members would end its doubt.
    for hears_three in [true, false] {
        Scenario::of(5, 1).with_stream(|stream| stream.replicas = 5).play(|s| {
            let [ahead, doubted, a, b, c] = s.members(P1);
            s.write_through(ahead);
            s.save(Van(1));
            let (entry, backup) = (s.hold(appends(P1)), s.back_up(doubted));
            s.send(Van(1));
            s.wait(ms(20));
            s.nodes().for_each(|node| s.kill(node));
            s.restore(doubted, &backup, Restoration::Files);
            s.lift(entry);
            s.cut(&[Host::Node(ahead)], &[Host::Node(b), Host::Node(c)]);
            s.cut(&[Host::Node(doubted)], &[Host::Node(c)]);
            if !hears_three {
                s.cut(&[Host::Node(doubted)], &[Host::Node(b)]);
            }
            s.nodes().for_each(|node| s.start(node));
            s.write_through(a);
            s.save(Van(2));
        });
    }
}

fn nine_nodes_with_a_short_quarantine() -> Scenario {
    Scenario::of(9, 8).in_zones(3).with_nodes(|config| {
        config.storage = Default::default();
        config.control.quarantine = secs(6);
    })
}

/// Five seconds after the leader of `group` is slowed, nobody notices it, for as long as it stays slow.
fn is_spared_while_slow(s: &mut Stage, group: LogId, slow_down: fn(&mut Stage, usize)) {
    let mut fleet = Fleet::start(s, 9, 2);
    s.add_worker(STREAM, Default::default());
    s.wait(secs(1));
    let (slow, began) = (s.leader(group), s.now());
    slow_down(s, slow);
    while s.now() - began < secs(25) {
        let wait = fleet.round(s);
        let (since, metrics) = (s.now() - began, s.node(slow).unwrap().metrics());
        let is_quarantined = !s.map().slow().is_empty();
        let is_spared = is_quarantined && wait < ms(50) && metrics.leading == 0 && metrics.subscriptions == 0;
        let complaint = format_args!("after {since:?} a round takes {wait:?}, and it has {metrics:?}");
        s.expect(Promise::Recovery, since < secs(5) || is_spared, complaint);
        s.wait(ms(80));
    }
    s.calm();
    let is_back = s.comes_true(secs(10), |world| world.map().slow().is_empty());
    s.expect(Promise::Recovery, is_back, "it is still quarantined, though it has got better");
}

#[test]
fn all_that_one_node_sends_is_late() {
    for group in [P1.into(), METADATA, LogId::CoordinatorShard(0)] {
        nine_nodes_with_a_short_quarantine()
            .variant(format!("the leader of {group:?}"))
            .on_seeds(3)
            .play(|s| is_spared_while_slow(s, group, |s, node| s.slow_sending(node, ms(500))));
    }
}

/// A queue of a second builds up behind the node, so it is never silent. The controller's verdict is held up, as it is
/// when that node is the controller. The queue fills, is seen, and holds up the word to
/// clients for a second each. After that no write may notice it.
fn write_behind_a_thin_link(s: &mut Stage, thin: usize) {
    s.hold(appends(METADATA));
    let mut writes = Vec::new();
    for van in 0..450 {
        s.slow_sending(thin, secs(1).min(ms(10) * van));
        writes.push(s.send(Van(van)));
        s.wait(ms(10));
    }
    let late = writes[350..].iter().find(|write| s.wait_of(**write).is_none_or(|wait| wait > ms(50)));
    s.expect(Promise::Majority, late.is_none(), format_args!("{late:?} still goes by the thin link"));
}

/// Found on real processes: `journal/bugs/followers-lost-a-leader-by-turns.md`.
#[test]
fn a_leaders_link_is_thin_and_never_silent() {
    Scenario::of(3, 1).play(|s| {
        let [leader, follower, _] = s.members(P1);
        s.write_through(follower);
        s.save(Van(1));
        write_behind_a_thin_link(s, leader);
    });
}

#[test]
fn a_leaders_link_is_thin_while_a_follower_is_still_quarantined() {
    Scenario::of(3, 1).play(|s| {
        let [leader, quarantined, follower] = s.members(P1);
        s.start_traffic();
        s.stall_disk(quarantined, secs(5));
        s.wait(secs(9));
        s.assume(!s.map().slow().is_empty() && s.leader_of(P1.into()) == Some(leader));
        s.write_through(follower);
        s.save(Van(1));
        write_behind_a_thin_link(s, leader);
    });
}

#[test]
fn an_entry_nodes_link_is_thin_and_never_silent() {
    Scenario::of(3, 3).play(|s| {
        s.save_everywhere();
        let entry_node = s.cast_one(s.connected_to(s.gateway()));
        write_behind_a_thin_link(s, entry_node);
    });
}

#[test]
fn one_nodes_syncs_are_slow() {
    let play = |scenario: Scenario, group: LogId| {
        let scenario = scenario.variant(format!("the leader of {group:?}"));
        scenario.play(|s| is_spared_while_slow(s, group, |s, node| s.slow_disk(node, ms(200))));
    };
    play(nine_nodes_with_a_short_quarantine(), P1.into());
    play(nine_nodes_with_a_short_quarantine(), METADATA);
}

/// Found on real processes: `journal/bugs/slow-syncs-cap-a-producer.md`.
#[test]
fn a_producer_keeps_up_while_every_disk_is_slow() {
    for sync_ms in [450, 700] {
        let scenario = Scenario::of(3, 1).with_nodes(|config| config.storage = Default::default());
        scenario.variant(format!("{sync_ms} ms")).play(|s| {
            s.save(Van(1));
            s.slow_all_disks(ms(sync_ms));
            let mut writes = Vec::new();
            for van in 0..600 {
                writes.push(s.send(Reading { padding_bytes: 16_000, ..Van(van).into() }));
                s.wait(ms(20));
            }
            let began = s.now();
            s.comes_true(secs(50), |world| world.unanswered().next().is_none());
            let wait = s.now() - began;
            // A batch waits for the one before it, and a commit may take three syncs.
            let limit = ms(sync_ms) * 2 * 3;
            s.expect(Promise::Recovery, wait < limit, format_args!("it is {wait:?} behind"));
            s.slow_all_disks(ms(1));
        });
    }
}

/// The burst is more than may be in flight, so the rest stands in the queue for a whole commit.
#[test]
fn a_producer_sends_a_burst_while_every_disk_is_slow() {
    a_burst_meets_syncs_of(ms(700));
}

/// What waits for room on the disk moves with each sync.
#[test]
fn a_producer_sends_a_burst_while_a_sync_takes_longer_than_a_request_is_held() {
    [1100, 1400, 2200].map(ms).into_iter().for_each(a_burst_meets_syncs_of);
}

fn a_burst_meets_syncs_of(sync: std::time::Duration) {
    Scenario::of(3, 1).with_nodes(|config| config.storage = Options::default()).play(|s| {
        s.save(Van(1));
        s.slow_all_disks(sync);
        s.save(Van(1));
        let gateway = s.gateway();
        let entry_node = s.cast_one(s.connected_to(gateway));
        (0..200).for_each(|van| _ = s.send(Reading { padding_bytes: 16_000, ..Van(van).into() }));
        let is_at_entry_node = |world: &World| world.connected_to(gateway).eq([entry_node]);
        s.until("all are answered", |world| world.unanswered().next().is_none() || !is_at_entry_node(world));
        s.expect(Promise::Recovery, is_at_entry_node(s), "it leaves an entry node that works");
        s.expect(Promise::Recovery, s.pool_stats().all(|it| it.busy == 0), "it is told to slow down");
        s.slow_all_disks(ms(1));
    });
}

#[test]
fn a_groups_member_reads_on_while_every_disk_is_slow() {
    Scenario::of(3, 1).play(|s| {
        s.slow_all_disks(ms(700));
        s.add_worker(STREAM, Default::default());
        s.wait(secs(15));
        for _ in 0..5 {
            s.save(Van(1));
            let is_delivered = s.comes_true(secs(5), |world| world.consumer_lag().is_none());
            s.expect(Promise::Recovery, is_delivered, "the member delivers nothing");
            s.wait(secs(2));
        }
        s.slow_all_disks(ms(1));
    });
}

#[test]
fn a_member_joins_its_group_while_a_sync_takes_longer_than_a_call_is_waited_for() {
    Scenario::of(3, 1).play(|s| {
        s.slow_all_disks(ms(1400));
        s.add_worker(STREAM, Default::default());
        s.save(Van(1));
        let is_delivered = s.comes_true(secs(30), |world| world.consumer_lag().is_none());
        s.expect(Promise::Recovery, is_delivered, "the member delivers nothing");
        s.slow_all_disks(ms(1));
    });
}

/// The node that leads the metadata group hears of new partitions first, and used to stand before the others
/// had.
#[test]
fn a_new_streams_partitions_are_led_by_those_that_the_map_prefers() {
    Scenario::of(3, 9).play(|s| {
        let leaders: Vec<_> = (1..=9).map(|id| s.leader(tidelog_protocol::PartitionId(id))).collect();
        let led_by = |node| leaders.iter().filter(|leader| **leader == node).count();
        s.expect(Promise::Sanity, (0..3).all(|node| led_by(node) > 0), format_args!("led by {leaders:?}"));
    });
}

/// Found by the audit: `journal/bugs/gathering-cost-more-than-the-merge.md`.
#[test]
fn a_reshard_on_slow_disks_costs_a_write_few_syncs() {
    const SYNC: Duration = ms(300);
    // With two partitions, a producer gets no ack at all while they merge.
    for (is_merge, partitions, syncs) in [(true, 2, 11), (true, 4, 11), (false, 4, 9)] {
        let scenario = Scenario::of(5, partitions).with_nodes(|config| config.storage = Default::default());
        scenario.variant(format!("merge: {is_merge}, of {partitions}")).on_seeds(3).play(|s| {
            let mut fleet = Fleet::start(s, 4, 0);
            s.slow_all_disks(SYNC);
            let mut writes = fleet.send_for(s, secs(2));
            let reshard = if is_merge { Reshard::Merge(P1, P2) } else { Reshard::Split(P1, None) };
            s.change(AdminChange::Reshard(STREAM.into(), reshard));
            writes.extend(fleet.send_for(s, secs(8)));
            s.expect(
                Promise::Scenario,
                matches!(s.map().standing(P1), Standing::Sealed(_)),
                "nothing was sealed",
            );
            s.until("all are answered", |world| world.unanswered().next().is_none());
            let wait = writes.iter().filter_map(|write| s.wait_of(*write)).max().unwrap();
            s.expect(Promise::Majority, wait < SYNC * syncs, format_args!("a write waits for {wait:?}"));
            s.slow_all_disks(ms(1));
        });
    }
}

#[test]
fn a_write_on_slow_disks_does_not_wait_for_the_commit_before_it() {
    const SYNC: Duration = ms(300);
    Scenario::of(3, 1).with_nodes(|config| config.storage = Default::default()).play(|s| {
        let mut fleet = Fleet::start(s, 4, 0);
        s.slow_all_disks(SYNC);
        fleet.send_for(s, secs(3));
        let writes = fleet.send_for(s, secs(4));
        s.until("all are answered", |world| world.unanswered().next().is_none());
        let wait = writes.iter().filter_map(|write| s.wait_of(*write)).max().unwrap();
        // Half a sync to gather, the one that is running, and its own.
        s.expect(Promise::Majority, wait < SYNC * 11 / 4, format_args!("a write waits for {wait:?}"));
        s.slow_all_disks(ms(1));
    });
}

/// Found by the search: `journal/bugs/a-mended-node-stayed-in-quarantine.md`.
#[test]
fn a_mended_node_leaves_quarantine_in_an_idle_cluster() {
    Scenario::of(4, 2).play(|s| {
        (0..4).for_each(|node| s.slow_disk(node, ms(20)));
        let slow = s.members::<3>(METADATA).into_iter().find(|it| *it != s.leader(METADATA)).unwrap();
        s.slow_disk(slow, ms(300));
        for van in 0..300 {
            s.send(Van(van));
            s.wait(ms(50));
        }
        s.expect(Promise::Recovery, !s.map().slow().is_empty(), "the slow node is not found");
        s.repair_disk(slow);
        s.slow_disk(slow, ms(20));
        let is_trusted = s.comes_true(secs(75), |world| world.map().slow().is_empty());
        s.expect(Promise::Recovery, is_trusted, "a node that is as quick as the others is given no work");
    });
}
