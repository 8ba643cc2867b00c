//! One behaviour at a time.

use std::time::Duration;

use tidelog_client::{Outcome, PoolOptions, ProducerHandle, Reason, Write};
use tidelog_protocol::wire::{AckStatus, ClientFrame, NodeFrame, Refusal, Request};
use tidelog_protocol::{HashFunction, HashRange, KeyHash, MAX_VALUE_BYTES, PartitionId, marks};

use crate::model::STREAM;
use crate::world::{NODES, World, ack};

const SOON: Duration = Duration::from_millis(100);

fn start(partitions: u32) -> (World, ProducerHandle) {
    start_with(partitions, PoolOptions::default())
}

fn start_with(partitions: u32, options: PoolOptions) -> (World, ProducerHandle) {
    let mut world = World::new(1, partitions, options);
    let producer = world.pool.open(STREAM);
    world.run_ms(10);
    (world, producer)
}

fn is_saved(world: &World, token: Option<u64>) -> bool {
    matches!(world.outcomes.get(&token.unwrap()), Some(Outcome::Saved { .. }))
}

#[test]
fn producers_that_start_together_share_a_lookup_and_a_frame() {
    let mut world = World::new(1, 4, PoolOptions::default());
    for _ in 0..1000 {
        let producer = world.pool.open(STREAM);
        world.submit(producer, Write::new("van", "x"));
    }
    world.run_ms(10);
    let count = |is: fn(&ClientFrame) -> bool| world.heard.iter().filter(|(_, frame)| is(frame)).count();
    assert_eq!(count(|frame| matches!(frame, ClientFrame::Call(_, Request::Resolve(_)))), 1);
    assert_eq!(count(|frame| matches!(frame, ClientFrame::Produce(_))), 1);
    assert_eq!(world.model.log.len(), 1000);
}

#[test]
fn a_lingering_pool_sends_the_first_record_at_once_and_the_next_ones_together() {
    let (mut world, producer) = start_with(4, PoolOptions { linger: SOON, ..PoolOptions::default() });
    let first = world.submit(producer, Write::new("van", "x"));
    for van in 0..10 {
        world.run_ms(5);
        assert!(is_saved(&world, first));
        world.submit(producer, Write::new(&van.to_string(), "x"));
    }
    world.run_ms(100);
    let frames = world.heard.iter().filter(|(_, frame)| matches!(frame, ClientFrame::Produce(_)));
    assert_eq!((frames.count(), world.model.log.len()), (2, 11));
}

#[test]
fn a_pool_does_not_ping_its_entry_node_while_it_lingers() {
    let (mut world, producer) =
        start_with(4, PoolOptions { linger: Duration::from_secs(1), ..PoolOptions::default() });
    for van in 0..300 {
        world.submit(producer, Write::new(&van.to_string(), "x"));
        world.run_ms(10);
    }
    assert!(world.model.log.len() >= 200);
    assert!(!world.heard.iter().any(|(_, frame)| matches!(frame, ClientFrame::Ping)));
}

#[test]
fn each_stale_producer_needs_one_redirect_of_its_own() {
    let (mut world, first) = start(2);
    let second = world.pool.open(STREAM);
    world.submit(second, Write::new("van", "x"));
    world.run_ms(10);
    world.model.reshard(&[PartitionId(1), PartitionId(2)], vec![HashRange::ALL]);
    (0..30).for_each(|_| world.model.reshard_at_random(&mut world.random));
    for producer in [first, second] {
        for van in 0..50 {
            world.submit(producer, Write::new(&[van], "x"));
            world.run_ms(10);
        }
    }
    assert_eq!((world.model.log.len(), world.pool.stats().redirects), (101, 2));
}

#[test]
fn a_rested_producer_puts_nothing_in_doubt_at_a_partition_that_has_expired() {
    let (mut world, producer) = start(1);
    world.submit(producer, Write::new("van", "1"));
    world.run_ms(10);
    world.model.reshard(&[PartitionId(1)], vec![HashRange::ALL]);
    world.model.expire(PartitionId(1));
    world.run_ms(11_000);
    let entry = world.batches().last().unwrap().0.clone();
    world.paused.insert(entry);
    let next = world.submit(producer, Write::new("van", "2"));
    world.run_ms(3000);
    assert!(is_saved(&world, next), "{:?}", world.outcomes);
    assert_eq!(world.model.log.len(), 2);
}

#[test]
fn after_an_outage_only_the_queue_whose_partition_has_ended_asks_before_it_sends() {
    let (mut world, producer) = start(8);
    let open = world.model.open();
    let in_partition = |at: usize| Write::new("", "x").hash(open[at].0.first());
    world.submit(producer, in_partition(0));
    world.run_ms(10);
    world.paused.extend(NODES.map(Into::into));
    let mut records = vec![world.submit(producer, in_partition(0))];
    world.run_ms(11_000);
    world.model.reshard(&[open[7].1], vec![open[7].0]);
    world.model.expire(open[7].1);
    records.extend((1..8).map(|at| world.submit(producer, in_partition(at))));
    world.heard.clear();
    world.paused.clear();
    world.run_ms(3000);
    assert!(records.into_iter().all(|record| is_saved(&world, record)), "{:?}", world.outcomes);
    let are_probes = |at: usize| {
        let batches = world.batches().filter(|(_, batch)| batch.partition == open[at].1);
        Vec::from_iter(batches.map(|(_, batch)| batch.is_probe()))
    };
    assert!((1..7).all(|at| are_probes(at) == [false]) && are_probes(7) == [true]);
}

#[test]
fn a_rested_producer_leaves_a_node_that_is_cut_off() {
    let (mut world, producer) = start(1);
    world.submit(producer, Write::new("van", "1"));
    world.run_ms(11_000);
    let entry = world.batches().last().unwrap().0.clone();
    world.cut_off.insert(entry);
    let next = world.submit(producer, Write::new("van", "2"));
    world.run_ms(3000);
    assert!(is_saved(&world, next), "{:?}", world.outcomes);
}

#[test]
fn a_rested_producer_that_lingers_leaves_a_silent_node() {
    let (mut world, producer) = start_with(1, PoolOptions { linger: 5 * SOON, ..PoolOptions::default() });
    world.submit(producer, Write::new("van", "1"));
    world.run_ms(11_000);
    let entry = world.batches().last().unwrap().0.clone();
    world.paused.insert(entry);
    let next = world.submit(producer, Write::new("van", "2"));
    world.run_ms(3000);
    assert!(is_saved(&world, next), "{:?}", world.outcomes);
}

#[test]
fn only_a_rested_producer_asks_before_it_sends() {
    for (rest_ms, batches) in [(9_000, 3), (11_000, 6)] {
        let (mut world, producer) = start(1);
        for _ in 0..3 {
            world.run_ms(rest_ms);
            let record = world.submit(producer, Write::new("van", "x"));
            world.run_ms(20);
            assert!(is_saved(&world, record));
        }
        assert_eq!(world.batches().count(), batches);
    }
}

#[test]
fn only_a_key_in_doubt_waits_for_an_unreachable_parent() {
    let (mut world, producer) = start(2);
    let at = |hash| Write::new("", "x").hash(KeyHash(hash));
    world.unreachable.insert(PartitionId(1));
    let in_doubt = world.submit(producer, at(1));
    world.run_ms(10);
    world.model.reshard(&[PartitionId(1), PartitionId(2)], vec![HashRange::ALL]);
    world.submit(producer, at(u64::MAX));
    world.run_ms(10);
    let (same_key, other_key) = (world.submit(producer, at(1)), world.submit(producer, at(2)));
    world.run_ms(10);
    assert!(is_saved(&world, other_key) && !is_saved(&world, same_key));
    world.unreachable.clear();
    world.run_ms(1000);
    assert!(is_saved(&world, in_doubt) && is_saved(&world, same_key));
}

#[test]
fn only_a_producer_in_doubt_waits_for_an_unreachable_parent() {
    let (mut world, in_doubt) = start(1);
    let sibling = world.pool.open(STREAM);
    world.unreachable.insert(PartitionId(1));
    world.submit(in_doubt, Write::new("van-1", "x"));
    world.run_ms(2000);
    world.model.reshard(&[PartitionId(1)], vec![HashRange::ALL]);
    let token = world.submit(sibling, Write::new("van-2", "x"));
    world.run_ms(2000);
    assert!(is_saved(&world, token) && world.outcomes.len() == 1);
}

#[test]
fn many_unreachable_partitions_share_one_question_for_new_routes() {
    let (mut world, in_doubt) = start(64);
    let sibling = world.pool.open(STREAM);
    world.unreachable.extend((1..=64).map(PartitionId));
    (0..=255).for_each(|van| _ = world.submit(in_doubt, Write::new(&[van], "x")));
    world.run_ms(2000);
    let tokens = Vec::from_iter((0..=255).map(|van| world.submit(sibling, Write::new(&[van], "x"))));
    world.heard.clear();
    world.run_ms(3000);
    let is_question = |frame: &ClientFrame| matches!(frame, ClientFrame::Call(_, Request::Resolve(_)));
    let questions = world.heard.iter().filter(|(_, frame)| is_question(frame)).count();
    assert!((1..=4).contains(&questions), "it asks {questions} times");
    for (range, id) in world.model.open() {
        world.model.reshard(&[id], vec![range]);
    }
    world.run_ms(2000);
    assert!(tokens.into_iter().all(|token| is_saved(&world, token)));
}

#[test]
fn a_backlog_goes_in_smaller_batches_while_connections_break() {
    let (mut world, producer) = start(1);
    world.unreachable.insert(PartitionId(1));
    (0..1000).for_each(|_| _ = world.submit(producer, Write::new("van", &[0; 1000])));
    for _ in 0..6 {
        world.run_ms(600);
        world.tell(&NodeFrame::Goodbye("broken".into()));
    }
    world.run_ms(600);
    world.heard.clear();
    world.unreachable.clear();
    world.run_ms(2000);
    let first = world.batches().map(|(_, batch)| batch.records.len()).find(|bytes| *bytes > 0);
    assert!(first.unwrap() < 8000 && world.model.log.len() == 1000);
}

#[test]
fn a_hash_that_would_split_a_key_is_refused() {
    let (mut world, producer) = start(2);
    let write = Write::new("van", "x").hash(KeyHash(7));
    let by_mistake = world.submit(producer, write);
    let on_purpose = world.submit(producer, Write { may_split_key: true, ..write });
    world.run_ms(10);
    assert_eq!(world.outcomes[&by_mistake.unwrap()], Outcome::Refused(Reason::KeyWithHash));
    assert!(is_saved(&world, on_purpose) && world.model.log.len() == 1);
}

#[test]
fn a_deadline_means_refused_until_the_record_is_sent_and_unknown_after() {
    let mut world = World::new(1, 1, PoolOptions::default());
    let producer = world.pool.open(STREAM);
    world.paused.extend(NODES.map(Into::into));
    world.submit(producer, Write::new("van", "never sent").deadline(SOON));
    world.run_ms(200);
    world.paused.clear();
    world.run_ms(1000);
    world.unreachable.insert(PartitionId(1));
    world.submit(producer, Write::new("van", "lost").deadline(SOON));
    world.run_ms(200);
    world.unreachable.clear();
    world.submit(producer, Write::new("van", "next"));
    world.run_ms(1000);
    let saved = Outcome::Saved { partition: PartitionId(1), offset: Some(0) };
    let expected = [Outcome::Refused(Reason::Deadline), Outcome::Unknown(Reason::Deadline), saved];
    assert_eq!(world.outcomes.into_values().collect::<Vec<_>>(), expected);
}

#[test]
fn a_key_seq_that_was_given_up_can_be_sent_again() {
    let (mut world, producer) = start(1);
    world.unreachable.insert(PartitionId(1));
    world.submit(producer, Write::new("van", "x").key_seq(5).deadline(SOON));
    let later = world.submit(producer, Write::new("van", "x").key_seq(6));
    world.run_ms(200);
    let outcome = world.outcomes.get(&later.unwrap());
    assert!(matches!(
        outcome,
        Some(Outcome::Unknown(Reason::EarlierGivenUp) | Outcome::Refused(Reason::EarlierGivenUp))
    ));
    world.unreachable.clear();
    let again = world.submit(producer, Write::new("van", "x").key_seq(5));
    world.run_ms(1000);
    assert!(is_saved(&world, again));
}

#[test]
fn an_expired_partition_leaves_unknown_only_what_was_in_doubt_there() {
    let (mut world, producer) = start(1);
    let idle = world.pool.open(STREAM);
    world.unreachable.insert(PartitionId(1));
    world.submit(producer, Write::new("a", "x"));
    let numbered = world.submit(producer, Write::new("b", "x").key_seq(1));
    world.run_ms(10);
    world.model.reshard(&[PartitionId(1)], vec![HashRange::ALL]);
    world.model.expire(PartitionId(1));
    world.unreachable.clear();
    let after_idling = world.submit(idle, Write::new("c", "x"));
    world.run_ms(1000);
    assert_eq!(world.outcomes[&0], Outcome::Unknown(Reason::Expired));
    assert!(is_saved(&world, numbered) && is_saved(&world, after_idling));
}

#[test]
fn a_stream_made_again_under_its_name_is_looked_up_afresh() {
    let (mut world, producer) = start(1);
    world.model.stream = None;
    for _ in 0..2 {
        world.submit(producer, Write::new("van", "x"));
        world.run_ms(10);
    }
    world.model.hash = HashFunction::Md5;
    world.model.recreate(4);
    let to_new_stream = world.submit(producer, Write::new("van", "x"));
    world.run_ms(10);
    let missing = Reason::Cluster(Box::new(Refusal::UnknownStream(STREAM.into())));
    assert_eq!(world.outcomes[&0], Outcome::Unknown(Reason::StreamDeleted));
    assert_eq!(world.outcomes[&1], Outcome::Refused(missing));
    assert!(is_saved(&world, to_new_stream));
    assert_eq!(world.model.log[0].hash, HashFunction::Md5.hash(b"van"));
}

#[test]
fn a_busy_partition_is_probed_gently_and_a_full_buffer_pushes_back() {
    let (mut world, producer) =
        start_with(1, PoolOptions { buffer_bytes: 100_000, ..PoolOptions::default() });
    world.conditions.busy = 1.0;
    let taken = std::iter::from_fn(|| world.submit(producer, Write::new("van", &[0; 1000]))).count();
    assert!((50..=100).contains(&taken));
    world.run_ms(10_000);
    assert_eq!(world.batches().filter(|(_, batch)| !batch.records.is_empty()).count(), 1);
    assert!(world.batches().count() < 50);
    world.conditions.busy = 0.0;
    world.run_ms(1000);
    assert_eq!(world.model.log.len(), taken);
    assert!(world.pool.all_answered() && !world.pool.is_full());
}

#[test]
fn the_largest_records_fit_in_frames_and_larger_ones_are_refused() {
    let (mut world, producer) = start(4);
    let value = vec![0; MAX_VALUE_BYTES + 1];
    world.submit(producer, Write::new("van", &value));
    (0..20).for_each(|van| _ = world.submit(producer, Write::new(&[van], &value[1..])));
    world.run_ms(1000);
    assert_eq!(world.outcomes[&0], Outcome::Refused(Reason::ValueTooLong));
    assert_eq!(world.model.log.len(), 20);
}

#[test]
fn a_silent_entry_node_is_left_within_a_second_and_a_cut_off_one_within_two() {
    let (mut world, producer) = start(1);
    world.paused.insert(NODES[0].into());
    let first = world.submit(producer, Write::new("van", "x"));
    world.run_ms(800);
    assert!(is_saved(&world, first));
    world.cut_off.insert(NODES[1].into());
    let second = world.submit(producer, Write::new("van", "x"));
    world.run_ms(1800);
    assert!(is_saved(&world, second));
}

#[test]
fn having_been_busy_excuses_no_entry_node_that_finds_no_leader() {
    let (mut world, producer) = start(1);
    world.cut_off.insert(NODES[0].into());
    let token = world.submit(producer, Write::new("van", "x"));
    world.run_ms(10);
    let tag = world.batches().next().unwrap().1.tag;
    for status in [AckStatus::Busy, AckStatus::Unavailable] {
        world.tell(&ack(tag, status));
    }
    world.run_ms(1800);
    assert!(is_saved(&world, token));
}

#[test]
fn a_queue_whose_acks_are_late_does_not_send_its_backlog_past_the_window() {
    let (mut world, producer) = start(1);
    world.unreachable.insert(PartitionId(1));
    world.submit(producer, Write::new("van", "x"));
    world.run_ms(12_000);
    let value = [0; 10_000];
    let tokens = Vec::from_iter((0..1000).map(|_| world.submit(producer, Write::new("van", &value))));
    world.run_ms(1000);
    let highest = world.batches().map(|(_, it)| it.first_seq).max();
    assert!(highest < Some(10), "it has sent {highest:?} records");
    world.unreachable.clear();
    world.run_ms(5000);
    assert!(tokens.into_iter().all(|it| is_saved(&world, it)));
}

#[test]
fn no_record_is_sent_behind_a_batch_that_met_a_full_queue() {
    let (mut world, producer) = start(1);
    world.conditions.loss = 1.0;
    world.submit(producer, Write::new("van", "x"));
    world.run_ms(10);
    let tag = world.batches().next().unwrap().1.tag;
    world.tell(&ack(tag, AckStatus::Busy));
    let second = world.submit(producer, Write::new("van", "y"));
    world.run_ms(200);
    let sent = world.batches().filter(|(_, batch)| !batch.records.is_empty()).count();
    assert_eq!(sent, 1, "it can only meet the gap");
    world.conditions.loss = 0.0;
    world.run_ms(2000);
    assert!(is_saved(&world, second));
}

#[test]
fn the_waits_of_a_long_outage_excuse_no_later_silence() {
    let (mut world, producer) = start(2);
    let at = |hash| Write::new("", "x").hash(KeyHash(hash));
    let crowd: Vec<_> = (0..100).map(|_| world.pool.open(STREAM)).collect();
    world.run_ms(10);
    crowd.into_iter().for_each(|producer| _ = world.submit(producer, at(1)));
    // The records get through, and for a minute no ack does.
    while world.batches().count() < 100 {
        world.run_ms(1);
    }
    world.conditions.loss = 1.0;
    world.run_ms(60_000);
    assert_eq!((world.model.log.len(), world.outcomes.len()), (100, 0));
    world.conditions.loss = 0.0;
    while world.outcomes.len() < 100 {
        world.run_ms(1);
    }

    world.unreachable.insert(PartitionId(2));
    let lost_once = world.submit(producer, at(u64::MAX));
    world.run_ms(10);
    world.unreachable.clear();
    for _ in 0..8 {
        world.submit(producer, at(1));
        world.run_ms(500);
    }
    assert!(is_saved(&world, lost_once));
}

#[test]
fn an_idle_pool_says_nothing() {
    let (mut world, producer) = start(1);
    world.submit(producer, Write::new("van", "x"));
    world.run_ms(10);
    let heard = world.heard.len();
    world.run_ms(10_000);
    assert_eq!((world.heard.len(), world.net.dialled), (heard, 1));
}

#[test]
fn a_closed_producer_finishes_and_a_reset_one_does_not() {
    let (mut world, closed) = start(1);
    let reset = world.pool.open(STREAM);
    let (finished, _) =
        (world.submit(closed, Write::new("a", "x")), world.submit(reset, Write::new("b", "x")));
    world.pool.close(closed);
    world.pool.reset(reset);
    world.run_ms(10);
    assert!(is_saved(&world, finished));
    assert_eq!(world.outcomes[&1], Outcome::Refused(Reason::Stopped));
    assert_eq!(world.pool.open(STREAM), closed, "its slot is free again");
}

/// On one connection a second attempt cannot overtake the first, so this takes two.
#[test]
fn a_bounce_does_not_speak_for_an_attempt_that_overtook_it() {
    let (mut world, referred) = start(4);
    let producer = world.pool.open(STREAM);
    let last = |value| Write { may_split_key: true, ..Write::new("van", value).hash(KeyHash(u64::MAX)) };
    world.cut_off.insert(NODES[0].into());
    world.submit(referred, last("draws a referral, which takes the partition to another node"));
    world.run_ms(10);
    let tag = world.batches().last().unwrap().1.tag;
    world.cut_off.clear();
    world.paused.insert(NODES[0].into());
    world.submit(producer, last("stuck at the entry node"));
    world.run_ms(3);
    world.tell(&ack(tag, AckStatus::Referral(NODES[1].into())));
    while !world.batches().any(|(_, batch)| batch.tag != tag && !batch.records.is_empty()) {
        world.run_ms(1);
    }
    world.conditions.loss = 1.0;
    world.run_ms(1);
    world.conditions.loss = 0.0;
    world.model.reshard(&[PartitionId(4)], vec![world.model.open()[3].0]);
    world.paused.clear();
    world.run_ms(1000);
    assert_eq!(world.model.log.iter().filter(|record| record.value == b"stuck at the entry node").count(), 1);
}

#[test]
fn a_redirect_that_leads_nowhere_new_is_not_chased_round_and_round() {
    let (mut world, producer) = start(1);
    world.model.reshard(&[PartitionId(1)], vec![HashRange::ALL]);
    world.model.withholds_routes = true;
    let token = world.submit(producer, Write::new("van", "x"));
    let ((), reached) = marks::watch(|| world.run_ms(1000));
    assert!(reached.contains_key("redirect led nowhere new"));
    assert!(world.batches().count() < 20);

    world.model.withholds_routes = false;
    world.run_ms(5000);
    assert!(is_saved(&world, token) && world.model.log.len() == 1);
}

#[test]
fn revoked_credentials_end_the_wait() {
    let (mut world, producer) = start(1);
    world.unreachable.insert(PartitionId(1));
    world.submit(producer, Write::new("van", "x"));
    world.run_ms(10);
    world.tell(&NodeFrame::Denied("revoked".into()));
    world.run_ms(10);
    let denied = Reason::Cluster(Box::new(Refusal::Denied("revoked".into())));
    assert_eq!(world.outcomes[&0], Outcome::Unknown(denied));
}

#[test]
fn a_probe_is_not_repeated_while_a_busy_node_has_yet_to_read_it() {
    let (mut world, producer) = start(1);
    world.cut_off.extend(NODES.map(Into::into));
    let token = world.submit(producer, Write::new("van", "x"));
    world.run_ms(100);
    world.paused.extend(NODES.map(Into::into));
    for _ in 0..20 {
        world.tell(&NodeFrame::Busy(Duration::from_millis(200)));
        world.run_ms(200);
    }
    world.paused.clear();
    world.run_ms(1);
    assert_eq!(world.batches().filter(|(_, batch)| batch.is_probe()).count(), 1);

    // That one was lost too, and the answer to a ping is all that the pool hears.
    world.cut_off.clear();
    world.run_ms(100);
    assert!(is_saved(&world, token));
}
