//! Tables and batches that outgrow a node's memory. The random search has too few keys and producers for that.

use tidelog_client::Reason;
use tidelog_client::machine::PoolOptions;
use tidelog_protocol::wire::{
    AdminChange, AdminRequest, AdminResponse, Nonce, Refusal, Request, Reshard, Response,
};
use tidelog_protocol::{Autoscale, PartitionId};

use crate::script::*;

const LITTLE_MEMORY_BYTES: usize = 256 << 10;

pub fn numbered(van: u32, key_seq: u64) -> Reading {
    Reading { key_seq: Some(key_seq), ..Van(van).into() }
}

/// Its leader has plenty, and so knows of the shortage only if it is told.
pub fn limit_a_followers_memory(s: &mut Stage) -> usize {
    let [_, follower, _] = s.members(P1);
    s.kill(follower);
    s.reconfigure(follower, |node| node.memory_bytes = LITTLE_MEMORY_BYTES);
    s.start(follower);
    s.until_healthy();
    follower
}

/// Writes new keys until one is refused, and says which.
pub fn fill_with_keys(s: &mut Stage) -> u32 {
    let refused = (100..3000).step_by(100).find(|last| {
        let writes: Vec<_> = (last - 99..=*last).map(|van| s.send(numbered(van, 0))).collect();
        s.answer_to(writes[99]) == Answer::Refused(Reason::NoRoomForKey)
    });
    s.expect(Promise::Overload, refused.is_some(), "the key table grows without end");
    refused.unwrap_or_default()
}

#[test]
fn a_follower_has_no_memory_for_more_keys() {
    Scenario::of(3, 1).reaches("new key refused for want of memory").play(|s| {
        limit_a_followers_memory(s);
        fill_with_keys(s);
        for reading in [numbered(1, 0), numbered(1, 1), Van(5000).into()] {
            s.save(reading);
        }
        let split = s.split(P1);
        s.succeeds(&split);
        for reading in [numbered(1, 1), numbered(1, 2), numbered(2, 1)] {
            s.save(reading);
        }
    });
}

#[test]
fn a_stream_that_fills_a_nodes_room_for_keys_leaves_a_tenth_to_others_and_is_reported() {
    Scenario::of(3, 4).play(|s| {
        let follower = limit_a_followers_memory(s);
        s.kill(follower);
        s.reconfigure(follower, |node| node.memory_bytes = 32 * LITTLE_MEMORY_BYTES);
        s.start(follower);
        s.until_healthy();
        let share = |s: &Stage| {
            let metrics = s.node(follower).expect("it is running").metrics();
            metrics.key_table_bytes as f64 / metrics.key_table_limit_bytes as f64
        };
        let warns = |s: &mut Stage| {
            matches!(s.ask(Request::Admin(AdminRequest::Status)), Ok(Ok(Response::Admin(AdminResponse::Status(status))))
                if status.warnings.iter().any(|it| it.contains("of its room for keys")))
        };
        let mut has_warned = false;
        for first in (0..).step_by(200) {
            let writes: Vec<_> = (first..first + 200).map(|van| s.send(numbered(van, 0))).collect();
            if s.answer_to(writes[199]) == Answer::Refused(Reason::NoRoomForKey) {
                break;
            }
            s.wait(if share(s) > 0.6 { secs(2) } else { ms(100) });
            has_warned |= share(s) < 0.9 && warns(s);
            s.expect(Promise::Overload, share(s) < 1.0, "one stream has taken all the room");
        }
        s.expect(Promise::Overload, has_warned, "`status` gave no warning before keys were refused");
        let made = s.create_topic("other", (1, 1), Default::default());
        s.expect(Promise::Scenario, made.is_ok(), "the other stream is not made");
        s.add_idempotent_producer(crate::topics::LOSSY);
        s.save_in_every_slot();
    });
}

#[test]
fn a_followers_list_of_readings_takes_no_room_from_keys() {
    Scenario::of(3, 1).reaches("a follower saved its deferred readings").play(|s| {
        let [leader, follower, _] = s.members(P1);
        s.kill(follower);
        s.reconfigure(follower, |node| node.memory_bytes = 8 * LITTLE_MEMORY_BYTES);
        s.start(follower);
        s.until_healthy();
        for first in (0..20_000).step_by(200) {
            let writes: Vec<_> = (first..first + 200).map(|van| s.send(numbered(van, 0))).collect();
            if s.answer_to(writes[199]) == Answer::Refused(Reason::NoRoomForKey) {
                break;
            }
        }
        s.wait(secs(2));
        let [leaders, followers] = [leader, follower].map(|it| s.node(it).expect("it is running").metrics());
        s.assume(followers.refuses_new_keys);
        let is_as_small = followers.key_table_bytes <= leaders.key_table_bytes;
        s.expect(Promise::Overload, is_as_small, "a follower refuses keys while a list has their room");
    });
}

/// A restart with less memory does what a burst of keys that are in the log already does.
#[test]
fn a_stream_that_has_overshot_a_nodes_room_for_keys_still_leaves_a_tenth_to_others() {
    Scenario::of(3, 1).play(|s| {
        let ([_, follower, _], mut vans) = (s.members(P1), 0..);
        while s.node(follower).expect("it is running").metrics().key_table_bytes < 67_000 {
            let writes = Vec::from_iter(vans.by_ref().take(50).map(|van| s.send(numbered(van, 0))));
            writes.into_iter().for_each(|write| _ = s.saved(write));
            s.wait(ms(100));
        }
        limit_a_followers_memory(s);
        s.wait(secs(2));
        let metrics = s.node(follower).expect("it is running").metrics();
        s.assume(metrics.key_table_bytes > metrics.key_table_limit_bytes);
        let write = s.send(numbered(100_000, 0));
        let is_refused = s.answer_to(write) == Answer::Refused(Reason::NoRoomForKey);
        s.expect(Promise::Overload, is_refused, "the large stream grows on");
        let made = s.create_topic("small", (1, 1), Default::default());
        s.expect(Promise::Scenario, made.is_ok(), "the other stream is not made");
        s.add_idempotent_producer(crate::topics::LOSSY);
        s.save_in_every_slot();
    });
}

/// It holds about a thousand keys.
fn with_small_key_tables(partitions: u32) -> Scenario {
    Scenario::of(3, partitions).with_nodes(|node| node.tuning.max_key_table_bytes = 32 << 10)
}

#[test]
fn a_full_key_table_takes_new_keys_once_it_is_split_and_cannot_be_merged_again() {
    with_small_key_tables(1).play(|s| {
        let newcomer = fill_with_keys(s);
        s.save(numbered(1, 1));
        let split = s.split(P1);
        s.succeeds(&split);
        (newcomer..newcomer + 200).for_each(|van| _ = s.save(numbered(van, 0)));
        s.wait(secs(2));
        let merge = AdminChange::Reshard(STREAM.into(), Reshard::Merge(PartitionId(2), PartitionId(3)));
        let answer = s.ask(Request::Admin(AdminRequest::Change(Nonce(1), merge, None)));
        let is_refused = matches!(answer, Ok(Err(Refusal::Invalid(why))) if why.contains("more keys"));
        s.expect(Promise::Overload, is_refused, "two key tables are merged beyond the limit");
    });
}

#[test]
fn a_stream_that_autoscales_splits_before_a_key_table_is_full() {
    let autoscale =
        Autoscale { min: 1, max: 64, records_per_s: Some(1e6), bytes_per_s: None, merge_delay: secs(4) };
    with_small_key_tables(1).with_stream(|stream| stream.autoscale = Some(autoscale)).play(|s| {
        for first in (0..3000).step_by(100) {
            let writes: Vec<_> = (first..first + 100).map(|van| s.send(numbered(van, 0))).collect();
            writes.into_iter().for_each(|write| _ = s.saved(write));
            s.wait(secs(1));
        }
    });
}

#[test]
fn a_stream_merges_only_once_it_refuses_no_more_keys() {
    let autoscale =
        Autoscale { min: 1, max: 2, records_per_s: Some(100.0), bytes_per_s: None, merge_delay: secs(10) };
    Scenario::of(3, 2).with_stream(|stream| stream.autoscale = Some(autoscale)).play(|s| {
        limit_a_followers_memory(s);
        let newcomer = fill_with_keys(s);
        for first in (newcomer..).step_by(10).take(600) {
            (first..first + 10).for_each(|van| _ = s.send(numbered(van, 0)));
            s.wait(ms(50));
        }
        let is_open = |s: &Stage| matches!(s.map().standing(P1), tidelog_control::Standing::Open(_));
        s.expect(Promise::Overload, is_open(s), "it merged while its load was high");
        s.wait(secs(20));
        s.expect(Promise::Recovery, !is_open(s), "it never merged");
    });
}

#[test]
fn a_key_table_takes_half_a_minute_to_hand_on() {
    for is_merge in [false, true] {
        Scenario::of(3, 2).with_nodes(|node| node.tuning.piece_bytes = 64).play(|s| {
            // Only the right parent has keys, so the coordinator of a merge has nothing to send.
            let range = s.range_of(P2);
            let vans = (0..).filter(|van| range.contains(Van(*van).hash())).take(2000);
            let writes: Vec<_> = vans.map(|van| s.send(numbered(van, 0))).collect();
            writes.into_iter().for_each(|write| _ = s.saved(write));
            s.slow_all_disks(ms(50));
            let reshard = if is_merge { s.merge(P1, P2) } else { s.roll(P2) };
            s.wait(secs(30));
            s.slow_all_disks(ms(1));
            s.expect(Promise::Recovery, s.map().intent_of(P2).is_some(), "the reshard was given up");
            s.succeeds(&reshard);
        });
    }
}

#[test]
fn the_controller_demands_a_decision_sooner_than_a_reshard_can_reach_one() {
    Scenario::of(3, 1)
        .with_nodes(|node| (node.control.tick, node.control.demand_after) = (ms(20), ms(100)))
        .play(|s| {
            s.slow_all_disks(ms(80));
            let roll = s.roll(P1);
            s.succeeds(&roll);
        });
}

#[test]
fn an_aborted_reshard_stays_in_the_map_while_writes_go_on() {
    Scenario::of(3, 1).play(|s| {
        let leader = s.leader(P1);
        s.assume_apart(P1, METADATA);
        s.hold(raft(P2));
        s.hold(outcomes());
        s.roll(P1);
        s.wait(secs(15));
        let writes: Vec<_> = (0..2000).map(|key_seq| s.send(numbered(1, key_seq))).collect();
        writes.into_iter().for_each(|write| _ = s.saved(write));
        s.wait(secs(2));
        s.expect(Promise::Scenario, s.map().intent_of(P1).is_some(), "the abort was published");
        let held_bytes = s.node(leader).expect("it is running").metrics().key_table_bytes;
        s.expect(
            Promise::Overload,
            held_bytes < 4000,
            "the leader notes every change for children that never open",
        );
    });
}

#[test]
fn keys_that_expire_make_room_for_new_ones() {
    Scenario::of(3, 1).with_stream(|stream| stream.key_expiry = Some(secs(10))).play(|s| {
        limit_a_followers_memory(s);
        let newcomer = fill_with_keys(s);
        s.wait(secs(20));
        s.save(numbered(newcomer, 0));
    });
}

#[test]
fn a_follower_has_no_memory_for_more_producers() {
    Scenario::of(3, 1).play(|s| {
        let follower = limit_a_followers_memory(s);
        let producers = s.add_gateway(&[STREAM; 2000], PoolOptions::default(), None);
        let writes: Vec<_> = (0..).zip(producers).flat_map(|(van, it)| s.write(it, Van(van), None)).collect();
        writes.into_iter().for_each(|write| _ = s.saved(write));
        s.wait(secs(15));
        let held_bytes = s.node(follower).expect("it is running").metrics().producer_table_bytes;
        s.expect(Promise::Overload, held_bytes == 0, "producers that have gone are still remembered");
    });
}

#[test]
fn new_producers_wait_for_a_roll_once_their_table_has_no_room_to_grow() {
    too_many_producers_come_while_nothing_rolls(secs(60));
}

#[test]
#[should_panic(expected = "new producers still wait")]
fn known_issue_producers_that_need_several_rolls_to_fit_wait_for_them_all() {
    too_many_producers_come_while_nothing_rolls(secs(5));
}

/// Each roll makes room for about 1,800 of them.
fn too_many_producers_come_while_nothing_rolls(patience: std::time::Duration) {
    let scenario = Scenario::of(3, 1).with_nodes(|node| node.memory_bytes = LITTLE_MEMORY_BYTES);
    scenario.play(|s| {
        let known = s.write_through(0);
        s.save(Van(0));
        let trap = s.hold(appends(tidelog_protocol::LogId::Metadata));
        let mut writes = Vec::new();
        for first in (1..8000).step_by(200) {
            let producers = s.add_gateway(&[STREAM; 200], PoolOptions::default(), None);
            writes.extend((first..).zip(producers).flat_map(|(van, it)| s.write(it, Van(van), None)));
            s.wait(ms(100));
        }
        let most = s.nodes().filter_map(|node| Some(s.node(node)?.metrics().producer_table_bytes)).max();
        s.expect(
            Promise::Overload,
            most < Some(LITTLE_MEMORY_BYTES),
            format_args!("producers take {most:?} bytes"),
        );
        s.write(known, Van(0), None).into_iter().for_each(|write| _ = s.saved(write));
        s.lift(trap);
        let are_answered = s.comes_true(patience, |world| world.unanswered().next().is_none());
        s.expect(Promise::Majority, are_answered, "new producers still wait");
        writes.into_iter().for_each(|write| _ = s.saved(write));
    });
}

/// The other stream's table outgrows the size that is always allowed, and is still a small part of the crowd's.
#[test]
fn one_streams_crowd_of_producers_does_not_shut_out_anothers() {
    Scenario::of(3, 32).on_seeds(2).with_nodes(|node| node.memory_bytes = 12 << 20).play(|s| {
        s.create_stream("other", 1, Default::default()).expect("all is well");
        s.wait(secs(2));
        let trap = s.hold(appends(tidelog_protocol::LogId::Metadata));
        let (mut crowd, mut vans) = (Vec::new(), 0..);
        for _ in 0..16 {
            for producer in s.add_gateway(&[STREAM; 200], PoolOptions::default(), None) {
                crowd.extend(vans.by_ref().take(32).flat_map(|van| s.write(producer, Van(van), None)));
            }
            s.wait(ms(300));
        }
        s.wait(secs(2));
        s.expect(Promise::Scenario, crowd.iter().any(|it| s.answer(*it).is_none()), "the crowd fits");
        for _ in 0..5 {
            let producers = s.add_gateway(&["other"; 200], PoolOptions::default(), None);
            let writes: Vec<_> = producers
                .into_iter()
                .zip(&mut vans)
                .flat_map(|(it, van)| s.write(it, Van(van), None))
                .collect();
            writes.into_iter().for_each(|write| _ = s.saved(write));
        }
        s.lift(trap);
        s.comes_true(secs(60), |world| world.unanswered().next().is_none());
    });
}

#[test]
fn a_known_producer_does_not_wait_behind_a_new_one_of_its_own_pool() {
    Scenario::of(3, 1).on_seeds(1).with_nodes(|node| node.memory_bytes = LITTLE_MEMORY_BYTES).play(|s| {
        s.hold(appends(tidelog_protocol::LogId::Metadata));
        let producers = s.add_gateway(&[STREAM; 3000], PoolOptions::default(), None);
        for (van, producer) in (0..).zip(&producers) {
            s.write(*producer, Van(van), None);
            s.wait(ms(1));
        }
        let write = s.write(producers[0], Van(0), None).expect("its buffer has room");
        let is_answered = s.comes_true(secs(5), |world| world.answer(write).is_some());
        s.expect(Promise::Majority, is_answered, "a known producer waits");
    });
}

#[test]
fn many_idle_partitions_are_each_sent_a_batch_that_gets_stuck() {
    Scenario::of(3, 32).with_nodes(|node| node.memory_bytes = LITTLE_MEMORY_BYTES).play(|s| {
        s.save_everywhere();
        let mut traps = Vec::new();
        for partition in (2..=32).map(PartitionId) {
            traps.push(s.hold(acks(partition)));
            s.write_through(0);
            let van = s.van_in(partition);
            s.send(Reading { padding_bytes: 500_000, ..van.into() });
            s.wait(ms(50));
        }
        let most_bytes = s.nodes().filter_map(|node| Some(s.node(node)?.metrics().buffered_bytes)).max();
        s.expect(
            Promise::Overload,
            most_bytes < Some(10 << 20),
            format_args!("a node holds {most_bytes:?} bytes"),
        );
        let van = s.van_in(P1);
        s.save(van);
        traps.into_iter().for_each(|trap| s.lift(trap));
    });
}

#[test]
fn a_start_replays_more_than_the_queues_may_hold() {
    Scenario::of(3, 1)
        .with_nodes(|node| node.memory_bytes = LITTLE_MEMORY_BYTES)
        .with_nodes(|node| (node.storage.wal_bytes, node.storage.chunk_entries) = (8 << 20, 1))
        .play(|s| {
            // How much there is to replay depends on when the partition's file was last synced.
            for _ in 0..10 {
                (0..200).for_each(|_| _ = s.save(Van(1)));
                for node in s.nodes() {
                    s.cut_power(node);
                    s.slow_disk(node, ms(300));
                    s.start(node);
                }
                s.save(Van(1));
                s.nodes().for_each(|node| s.repair_disk(node));
            }
        });
}

#[test]
fn children_that_the_map_has_not_heard_of_refuse_keys_that_there_is_no_memory_for() {
    Scenario::of(3, 1).reaches("new key refused for want of memory").play(|s| {
        limit_a_followers_memory(s);
        s.assume_apart(P1, METADATA);
        let held = s.hold(outcomes());
        let roll = s.roll(P1);
        s.reach(&roll, Step::Opened);
        fill_with_keys(s);
        s.assume(!roll.has_reached(Step::Published, s));
        s.lift(held);
    });
}

#[test]
fn a_leader_counts_an_entrys_unpacked_records_until_it_commits() {
    Scenario::of(4, 1).play(|s| {
        let (leader, outsider) = (s.leader(P1), s.outsider(P1));
        let held = |world: &World| world.node(leader).map_or(0, |it| it.metrics().buffered_bytes);
        s.write_through(outsider);
        s.save(Van(1));
        let trap = s.hold(acks(P1));
        let write = s.send(Reading { padding_bytes: 100_001, ..Van(1).into() });
        s.wait(ms(50));
        s.expect(Promise::Overload, held(s) > 100_000, "they are not counted");
        s.release(trap);
        s.saved(write);
        s.wait(ms(50));
        // The log keeps the block, which is under half that.
        s.expect(Promise::Overload, held(s) < 50_000, "they are still counted");
    });
}
