//! Random traffic on a network of random quality, with every outcome held against the log.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use tidelog_client::{Outcome, PoolOptions, Reason, Write};
use tidelog_protocol::marks;

use crate::model::STREAM;
use crate::world::{Conditions, World};

const SEEDS: u64 = 1000;
const KEYS: usize = 12;

struct Sent {
    key: usize,
    key_seq: Option<u64>,
    has_deadline: bool,
}

/// Keys with an even number carry a `key_seq`, and now and then skip one.
fn storm(seed: u64) -> Result<(), String> {
    let linger = Duration::from_millis(if seed.is_multiple_of(5) { 50 } else { 0 });
    let mut world = World::new(seed, 1 + seed as u32 % 3, PoolOptions { linger, ..PoolOptions::default() });
    let mut up_to =
        |most: f64| if world.random.random() { world.random.random_range(0.0..most) } else { 0.0 };
    let (loss, doubling, delay, busy) = (up_to(0.3), up_to(0.3), up_to(0.5), up_to(0.2));
    let conditions = Conditions { loss, doubling, delay, busy, reset: up_to(0.02), stale_map: up_to(1.0) };
    let (deadlines, reshards, skips, longest_gap_ms) =
        (up_to(0.5), up_to(0.3), up_to(0.1), 2.0 + up_to(200.0));
    world.conditions = conditions;

    let producers = [world.pool.open(STREAM), world.pool.open(STREAM), world.pool.open(STREAM)];
    let (mut sent, mut next_key_seq) = (Vec::new(), [0; KEYS]);
    for token in 0..200u64 {
        let key = world.random.random_range(0..KEYS);
        let skip = next_key_seq[key] > 0 && world.random.random_bool(skips);
        let key_seq =
            key.is_multiple_of(2).then_some(if skip { u64::MAX - token } else { next_key_seq[key] });
        next_key_seq[key] += u64::from(!skip);
        let deadline = world.random.random_bool(deadlines).then(|| Duration::from_millis(token * 7 % 600));
        let (key_bytes, value) = ([key as u8], token.to_le_bytes());
        world.submit(producers[key % 3], Write { key_seq, deadline, ..Write::new(&key_bytes, &value) });
        sent.push(Sent { key, key_seq, has_deadline: deadline.is_some() });
        if world.random.random_bool(reshards) {
            world.model.reshard_at_random(&mut world.random);
        }
        let gap_ms = world.random.random_range(0..longest_gap_ms as u64);
        world.run_ms(gap_ms);
    }
    world.conditions = Conditions::default();
    world.run_ms(5000);
    check_order(&world).and_then(|()| check_outcomes(&world, &sent))
}

/// More queues than a shut window has room for, so that records wait in line while their partitions split and merge.
fn throttled_storm(seed: u64) -> Result<(), String> {
    const KEYS: usize = 60;
    const STEP_MS: u64 = 10;
    let mut world = World::new(seed, 1 + seed as u32 % 40, PoolOptions::default());
    let mut up_to =
        |most: f64| if world.random.random() { world.random.random_range(0.0..most) } else { 0.0 };
    let (loss, doubling, delay, busy) = (up_to(0.2), up_to(0.3), up_to(0.5), up_to(0.1));
    let conditions = Conditions { loss, doubling, delay, busy, reset: up_to(0.01), stale_map: up_to(1.0) };
    let (deadlines, reshards, most_bytes) = (up_to(0.5), 0.05 + up_to(0.5), 8 + up_to(4000.0) as usize);
    (world.conditions, world.model.names_only_heirs) = (conditions, seed.is_multiple_of(3));

    let producers: Vec<_> = (0..1 + seed % 7).map(|_| world.pool.open(STREAM)).collect();
    let (mut sent, mut next_key_seq, mut due) = (Vec::new(), [0; KEYS], Vec::new());
    for token in 0..400u64 {
        if token.is_multiple_of(100) {
            world.overload_ms = Some(world.random.random_range(150..400));
        }
        let key = world.random.random_range(0..KEYS);
        let key_seq = key.is_multiple_of(2).then_some(next_key_seq[key]);
        next_key_seq[key] += 1;
        let deadline_ms = world.random.random_bool(deadlines).then_some(token * 37 % 1500);
        let (key_bytes, mut value) = ([key as u8], token.to_le_bytes().to_vec());
        value.resize(world.random.random_range(8..=most_bytes), 0);
        let deadline = deadline_ms.map(Duration::from_millis);
        let write = Write { key_seq, deadline, ..Write::new(&key_bytes, &value) };
        world.submit(producers[key % producers.len()], write);
        sent.push(Sent { key, key_seq, has_deadline: deadline.is_some() });
        due.extend(deadline_ms.map(|ms| (token, token * STEP_MS + ms)));
        if world.random.random_bool(reshards) {
            world.model.reshard_at_random(&mut world.random);
        }
        world.run_ms(STEP_MS);
        due.retain(|(token, _)| !world.outcomes.contains_key(token));
        if let Some((late, _)) = due.iter().find(|(_, at_ms)| at_ms + STEP_MS < token * STEP_MS) {
            return Err(format!("record {late} has outlived its deadline"));
        }
    }
    (world.conditions, world.overload_ms) = (Conditions::default(), None);
    world.run_ms(5000);
    check_order(&world).and_then(|()| check_outcomes(&world, &sent))
}

fn token_of(value: &[u8]) -> u64 {
    u64::from_le_bytes(value[..8].try_into().unwrap())
}

/// A `key_seq` key is ordered by its numbers, and any other by submission.
fn check_order(world: &World) -> Result<(), String> {
    let mut last = BTreeMap::new();
    for record in &world.model.log {
        let place = (record.key_seq.unwrap_or(token_of(&record.value)), record.offset);
        if last.insert(&record.key, place).is_some_and(|last| last.0 >= place.0 || last.1 >= place.1) {
            return Err(format!("doubled or out of order: {record:?}"));
        }
    }
    Ok(())
}

fn check_outcomes(world: &World, sent: &[Sent]) -> Result<(), String> {
    let stored: BTreeMap<_, _> = world.model.log.iter().map(|it| (token_of(&it.value), it)).collect();
    for (token, record) in (0..).zip(sent) {
        let (outcome, stored) = (world.outcomes.get(&token), stored.get(&token));
        let is_true = match (outcome, stored) {
            (Some(Outcome::Saved { partition, offset: Some(offset) }), Some(it)) => {
                (it.partition, it.offset) == (*partition, *offset)
            }
            (Some(Outcome::Saved { partition, .. }), Some(it)) => {
                it.partition == *partition || it.key_seq.is_some()
            }
            (Some(Outcome::Refused(reason)), None) | (Some(Outcome::Unknown(reason)), _) => match reason {
                Reason::Deadline => record.has_deadline,
                Reason::EarlierGivenUp | Reason::OutOfSequence { .. } => record.key_seq.is_some(),
                _ => false,
            },
            _ => false,
        };
        if !is_true {
            return Err(format!(
                "record {token} of key {} got {outcome:?}, and the log has {stored:?}",
                record.key
            ));
        }
    }
    Ok(())
}

#[test]
fn every_outcome_is_true_and_every_key_in_order() {
    let ((), reached) = marks::watch(|| {
        (0..SEEDS).for_each(|seed| storm(seed).unwrap_or_else(|wrong| panic!("seed {seed}: {wrong}")));
    });
    for mark in [
        "producer asked again for a key_seq status",
        "producer gave up on a record in doubt",
        "producer held a key that is in doubt elsewhere",
        "producer sent records again",
        "sealed parent had records that were in doubt",
    ] {
        assert!(reached.contains_key(mark), "no storm reached `{mark}`: {reached:#?}");
    }
}

#[test]
fn a_shut_window_changes_no_outcome_order_or_deadline() {
    let ((), reached) = marks::watch(|| {
        for seed in 0..SEEDS {
            throttled_storm(seed).unwrap_or_else(|wrong| panic!("seed {seed}: {wrong}"));
        }
    });
    for mark in ["pool throttled itself", "producer held a key that is in doubt elsewhere"] {
        assert!(reached.contains_key(mark), "no storm reached `{mark}`: {reached:#?}");
    }
}
