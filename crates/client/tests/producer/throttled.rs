//! A pool whose window is shut by nodes that are short of time, though not through any doing of its own:
//! `journal/bugs/a-throttled-producer-was-left-behind.md`.

use std::collections::{BTreeMap, VecDeque};

use rand::Rng;
use tidelog_client::{Outcome, PoolOptions, ProducerHandle, Write};

use crate::model::STREAM;
use crate::world::World;

const PARTITIONS: u32 = 200;
const LATE_MS: u64 = 240;
const STEP_MS: u64 = 10;

struct Load {
    world: World,
    producers: Vec<ProducerHandle>,
    now_ms: u64,
    /// Each record that has no outcome yet, and when it was submitted.
    unanswered: VecDeque<(u64, u64)>,
    longest_wait_ms: u64,
    rolls: usize,
}

impl Load {
    fn new(producers: usize) -> Self {
        Self::over(PARTITIONS, producers)
    }

    fn over(partitions: u32, producers: usize) -> Self {
        let mut world = World::new(1, partitions, PoolOptions::default());
        let producers = (0..producers).map(|_| world.pool.open(STREAM)).collect();
        world.run_ms(10);
        Self { world, producers, now_ms: 0, unanswered: VecDeque::new(), longest_wait_ms: 0, rolls: 0 }
    }

    /// Every ten milliseconds has so many `records`, and so many `rolls` of the partitions in turn.
    fn run(&mut self, seconds: u64, records: usize, rolls: usize) {
        for _ in 0..seconds * 1000 / STEP_MS {
            for _ in 0..records {
                let van = self.world.random.random_range(0..10_000);
                self.submit(self.producers[van % self.producers.len()], van);
            }
            self.step(rolls);
        }
    }

    fn submit(&mut self, producer: ProducerHandle, van: usize) {
        let (key, value) = (van.to_string(), format!("{:060}", self.now_ms));
        let token = self.world.submit(producer, Write::new(&key, &value)).unwrap();
        self.unanswered.push_back((token, self.now_ms));
    }

    fn step(&mut self, rolls: usize) {
        for _ in 0..rolls {
            // In no order that the pool's line could fall in with.
            let open = self.world.model.open();
            let (range, id) = open[self.rolls * 77 % open.len()];
            self.world.model.reshard(&[id], vec![range]);
            self.rolls += 1;
        }
        self.world.run_ms(STEP_MS);
        self.now_ms += STEP_MS;
        while self.unanswered.pop_front_if(|(token, _)| self.world.outcomes.contains_key(token)).is_some() {}
        let wait_ms = self.unanswered.front().map_or(0, |(_, since)| self.now_ms - since);
        self.longest_wait_ms = self.longest_wait_ms.max(wait_ms);
    }

    /// Lets the overload end, checks the log, and says how long a record had waited at most until then.
    fn finish(mut self) -> u64 {
        self.world.overload_ms = None;
        self.world.run_ms(5000);
        assert!(self.world.pool.all_answered());
        assert!(self.world.outcomes.values().all(|outcome| matches!(outcome, Outcome::Saved { .. })));
        assert_eq!(self.world.model.log.len(), self.world.outcomes.len());
        let mut last = BTreeMap::new();
        for stored in &self.world.model.log {
            assert!(last.insert(&stored.key, &stored.value) <= Some(&stored.value), "out of order");
        }
        self.longest_wait_ms
    }
}

#[test]
fn a_window_opens_again_once_an_overloaded_node_answers_in_time() {
    let mut load = Load::new(100);
    load.world.overload_ms = Some(LATE_MS);
    load.run(1, 6, 0);
    load.world.overload_ms = Some(100);
    load.run(20, 6, 0);
    let wait_ms = load.finish();
    assert!(wait_ms < 5000, "a record waits {wait_ms} ms");
}

#[test]
fn the_least_window_serves_several_partitions_at_a_time() {
    let mut load = Load::new(1);
    load.world.overload_ms = Some(LATE_MS);
    load.run(20, 2, 0);
    let wait_ms = load.finish();
    assert!(wait_ms < 5000, "a record waits {wait_ms} ms");
}

#[test]
fn a_throttled_producer_keeps_up_with_partitions_that_roll_every_two_seconds() {
    let mut load = Load::new(1);
    load.world.overload_ms = Some(LATE_MS);
    load.run(30, 2, 1);
    let wait_ms = load.finish();
    assert!(wait_ms < 5000, "a record waits {wait_ms} ms");
}

/// Each batch takes two turns, since its first is bounced.
#[test]
fn a_throttled_producer_that_hears_only_of_heirs_is_not_bounced_for_ever() {
    let mut load = Load::new(1);
    (load.world.overload_ms, load.world.model.names_only_heirs) = (Some(LATE_MS), true);
    load.run(30, 2, 1);
    let wait_ms = load.finish();
    assert!(wait_ms < 10_000, "a record waits {wait_ms} ms");
}

/// Each record is a batch of its own.
#[test]
fn many_producers_share_a_window_though_every_ack_is_late() {
    let mut load = Load::new(100);
    load.world.overload_ms = Some(LATE_MS);
    load.run(20, 2, 0);
    let wait_ms = load.finish();
    assert!(wait_ms < 5000, "a record waits {wait_ms} ms");
}

/// With only the least window, one batch of a backlog would fill it.
#[test]
fn a_light_pool_keeps_up_though_all_acks_take_over_half_a_second() {
    let mut load = Load::new(1);
    load.world.overload_ms = Some(600);
    load.run(20, 2, 0);
    let wait_ms = load.finish();
    assert!(wait_ms < 10_000, "a record waits {wait_ms} ms");
}

/// The longest wait of a producer with ten records a second, in a pool whose other producer has a growing backlog.
fn wait_beside_a_backlog(partitions: u32, rolls: usize) -> u64 {
    let mut load = Load::over(partitions, 2);
    let (light, heavy) = (load.producers[0], load.producers[1]);
    load.world.overload_ms = Some(LATE_MS);
    for step in 0..300 {
        for van in (step * 100..).take(100) {
            let (key, value) = (format!("heavy-{}", van % 10_000), format!("{step:0200}"));
            load.world.submit(heavy, Write::new(&key, &value)).unwrap();
        }
        load.submit(light, step);
        (0..10).for_each(|_| load.step(rolls));
    }
    load.finish()
}

#[test]
fn a_light_producer_does_not_wait_for_a_large_batch_of_each_partition() {
    for (partitions, rolls) in [(64, 0), (64, 1), (200, 0), (200, 1)] {
        let wait_ms = wait_beside_a_backlog(partitions, rolls);
        assert!(wait_ms < 5000, "a record waits {wait_ms} ms among {partitions} partitions");
    }
}

/// The longest wait of a producer with ten records a second, beside one with three hundred small ones.
fn wait_beside_small_records(partitions: u32, record_bytes: usize) -> u64 {
    let mut load = Load::over(partitions, 2);
    let (small, large) = (load.producers[0], load.producers[1]);
    load.world.overload_ms = Some(LATE_MS);
    for step in 0..600 {
        for van in (step * 30..).take(30) {
            load.world.submit(small, Write::new(&format!("small-{van}"), "1")).unwrap();
        }
        let (key, value) = (step.to_string(), format!("{step:0record_bytes$}"));
        let token = load.world.submit(large, Write::new(&key, &value)).unwrap();
        load.unanswered.push_back((token, load.now_ms));
        (0..10).for_each(|_| load.step(0));
    }
    load.finish()
}

#[test]
fn small_records_do_not_crowd_out_larger_ones() {
    for (partitions, record_bytes) in [(64, 1100), (64, 4000), (200, 1100), (200, 4000)] {
        let wait_ms = wait_beside_small_records(partitions, record_bytes);
        assert!(
            wait_ms < 5000,
            "a record of {record_bytes} bytes waits {wait_ms} ms among {partitions} partitions"
        );
    }
}
