//! The count follows the load both ways, and nothing moves while the load does not.

use std::collections::BTreeSet;

use tidelog_protocol::wire::AdminChange;
use tidelog_protocol::{Autoscale, HashRange, KeyHash, Partition, StreamSettings};

use crate::cluster::{Cluster, STREAM, Tally};

struct Day {
    cluster: Cluster,
    scale: Autoscale,
}

/// What happened in one phase.
#[derive(Debug)]
struct Phase {
    /// The ratio between the count and rate / target, either way, at its worst and at the end.
    worst_error: f64,
    last_error: f64,
    count: usize,
    /// The busiest partition's load at the end, as a multiple of the target.
    busiest: f64,
    tally: Tally,
}

impl Day {
    fn new(nodes: usize, min: u32, max: u32, partition_rate: f64, seed: u64) -> Self {
        let (records_per_s, merge_delay) = (Some(partition_rate), Autoscale::MIN_MERGE_DELAY);
        let scale = Autoscale { min, max, records_per_s, bytes_per_s: None, merge_delay };
        Self { cluster: Cluster::with_stream(nodes, min, settings(scale), seed), scale }
    }

    fn with_default_merge_delay(mut self) -> Self {
        self.scale.merge_delay = Autoscale::DEFAULT_MERGE_DELAY;
        self.cluster.change(AdminChange::ConfigureStream(STREAM.into(), settings(self.scale))).unwrap();
        self
    }

    /// Half a minute at `peak`, of which `hot` falls on a narrow range, and a minute and a half at `base`.
    fn burst(&mut self, base: f64, peak: f64, hot: f64) -> usize {
        self.cluster.traffic.hot = vec![(slice(0.4, 0.01), hot)];
        let burst = self.steady("burst", 30, peak);
        self.cluster.traffic.hot.clear();
        burst.reshards() + self.steady("lull", 90, base).reshards()
    }

    fn steady(&mut self, name: &str, seconds: u32, rate: f64) -> Phase {
        self.ramp(name, seconds, rate, rate)
    }

    fn ramp(&mut self, name: &str, seconds: u32, from: f64, to: f64) -> Phase {
        let Self { cluster, scale } = self;
        let (target, steps) = (scale.records_per_s.unwrap(), seconds * 20);
        let (mut worst_error, mut last_error) = (1.0, 1.0);
        cluster.tally = Tally::default();
        for step in 1..=steps {
            let rate = from + (to - from) * f64::from(step) / f64::from(steps);
            cluster.traffic.records_per_s = rate;
            cluster.step();
            if step % 10 == 0 {
                let ratio =
                    cluster.open().len() as f64 / (rate / target).clamp(scale.min.into(), scale.max.into());
                last_error = ratio.max(ratio.recip());
                worst_error = last_error.max(worst_error);
            }
        }
        let open = cluster.open();
        let busiest = open.iter().map(|it| cluster.traffic.share(it.range) * to / target).fold(0.0, f64::max);
        let phase = Phase { worst_error, last_error, count: open.len(), busiest, tally: cluster.tally };
        println!("{name}: {phase:.2?}");
        phase
    }
}

impl Phase {
    fn reshards(&self) -> usize {
        self.tally.splits + self.tally.merges + self.tally.rolls
    }
}

fn settings(scale: Autoscale) -> StreamSettings {
    StreamSettings { autoscale: Some(scale), roll_bytes: u64::MAX, ..Default::default() }
}

fn slice(first: f64, width: f64) -> HashRange {
    let at = |part: f64| KeyHash((part * u64::MAX as f64) as u64);
    HashRange::new(at(first), at(first + width)).unwrap()
}

#[test]
fn a_fleets_day_stays_within_a_factor_of_two_at_every_moment() {
    for (seed, rate_scale) in [(1, 1.0), (2, 0.2), (3, 0.02)] {
        let (night, peak) = (20_000.0 * rate_scale, 300_000.0 * rate_scale);
        let mut day = Day::new(9, 16, 256, 1200.0 * rate_scale, seed);
        let phases = [
            day.steady("night", 15, night),
            day.ramp("ramp", 60, night, peak),
            day.steady("peak", 20, peak),
            day.ramp("evening", 60, peak, night),
            day.steady("second night", 40, night),
        ];
        assert!(phases.iter().all(|phase| phase.worst_error < 2.0));
        assert!(phases[2].busiest < 2.0 && phases[2].last_error < 1.15 && phases[4].last_error < 1.3);
        // 240 splits and 240 merges are the least that would do.
        assert!(phases.iter().map(Phase::reshards).sum::<usize>() < 560);
    }
}

#[test]
fn a_thousand_nodes_follow_a_ramp_at_eight_records_a_partition() {
    let mut day = Day::new(1000, 256, 4096, 8.0, 1);
    day.steady("night", 20, 2000.0);
    assert!(day.ramp("ramp", 90, 2000.0, 32_000.0).worst_error < 2.0);
    assert!(day.steady("peak", 20, 32_000.0).last_error < 1.2);
    assert!(day.steady("later", 20, 32_000.0).reshards() < 40);
    let nodes = day.cluster.status().nodes;
    assert!(nodes.iter().all(|node| (5..=20).contains(&node.open_replicas) && node.leads <= 8));
    let open = day.cluster.open();
    let pairs: BTreeSet<_> = open
        .iter()
        .flat_map(|it| [0, 1, 2].map(|n| BTreeSet::from([it.replicas[n], it.replicas[(n + 1) % 3]])))
        .collect();
    assert!(2 * pairs.len() <= 4 * nodes.len(), "a node has a copyset of at most four others on average");
}

#[test]
fn noise_alone_moves_nothing() {
    let mut reshards = 0;
    for (seed, target) in [(1, 8.0), (2, 100.0), (3, 1200.0)] {
        for units in [1.0, 1.4, 1.6, 2.0, 2.5, 3.3, 5.0, 12.0, 40.0] {
            let mut day = Day::new(3, 1, 64, target, seed);
            assert!(day.steady("settling", 120, units * target).last_error < 2.0);
            let steady = day.steady("steady", 600, units * target);
            assert!(steady.tally.splits.min(steady.tally.merges) <= 1, "{units} units at {target} flap");
            reshards += steady.reshards();
        }
    }
    println!("{reshards} reshards in all");
    assert!(reshards <= 15);
}

#[test]
fn a_sudden_rise_and_fall_are_followed_in_seconds() {
    let mut day = Day::new(9, 1, 64, 1000.0, 1);
    assert!(day.steady("flood", 10, 30_000.0).last_error < 1.3);
    assert_eq!(day.steady("silence", 20, 0.0).count, 1);
}

#[test]
fn bursts_find_the_partitions_of_the_last_until_the_merge_delay_has_passed() {
    for (peak, hot) in [(60_000.0, 0.0), (24_000.0, 0.3)] {
        let ten_bursts = |day: &mut Day| {
            day.steady("before", 30, 20_000.0);
            day.burst(20_000.0, peak, hot);
            (0..10).map(|_| day.burst(20_000.0, peak, hot)).sum::<usize>()
        };
        let quick = ten_bursts(&mut Day::new(9, 1, 256, 1000.0, 1));
        let mut day = Day::new(9, 1, 256, 1000.0, 1).with_default_merge_delay();
        let delayed = ten_bursts(&mut day);
        println!("bursts to {peak}, {hot} of it hot: {quick} reshards, or {delayed} with the delay");
        assert!(delayed * 10 < quick);
        assert!(day.steady("within the delay", 480, 20_000.0).tally.merges <= 2);
        assert!(day.steady("after it", 120, 20_000.0).last_error < 1.3);
    }
}

#[test]
fn a_new_streams_cold_neighbours_wait_for_the_merge_delay_and_four_seconds() {
    let scale = Day::new(9, 1, 64, 1000.0, 1).with_default_merge_delay().scale;
    let mut day = Day { cluster: Cluster::with_stream(9, 8, settings(scale), 1), scale };
    day.cluster.traffic.hot = vec![(slice(0.0, 0.5), 0.99)];
    assert_eq!(day.steady("within the delay", 603, 4000.0).tally.merges, 0);
    assert!(day.steady("after it", 10, 4000.0).tally.merges > 0);
}

#[test]
fn a_slow_evening_is_followed_one_merge_delay_late() {
    let mut day = Day::new(9, 4, 64, 1000.0, 1).with_default_merge_delay();
    day.steady("peak", 60, 30_000.0);
    assert!(day.ramp("evening", 3600, 30_000.0, 10_000.0).worst_error < 2.0);
    assert!(day.steady("night", 700, 10_000.0).last_error < 1.3);
}

#[test]
fn a_short_stall_merges_nothing() {
    let mut day = Day::new(9, 1, 64, 1000.0, 1);
    day.steady("before", 30, 30_000.0);
    assert_eq!(day.steady("stall", 3, 0.0).reshards() + day.steady("after", 20, 30_000.0).reshards(), 0);
}

#[test]
fn a_stall_and_its_backlog_are_not_taken_for_a_fall_and_a_rise() {
    for (falling_from, stall_s) in [(100_000.0, 2), (100_000.0, 5), (150_000.0, 2), (150_000.0, 5)] {
        let mut day = Day::new(9, 16, 512, 1000.0, 1);
        day.steady("before", 30, falling_from);
        day.ramp("evening", 20, falling_from, 100_000.0);
        let phases = [
            day.steady("stall", stall_s, 0.0),
            day.steady("backlog", 2, 100_000.0 + 50_000.0 * f64::from(stall_s)),
            day.steady("after", 15, 100_000.0),
        ];
        let reshards: usize = phases.iter().map(Phase::reshards).sum();
        println!("from {falling_from}, a stall of {stall_s} s: {reshards} reshards");
        assert!(reshards < 50, "following both would take hundreds");
    }
}

#[test]
fn one_hot_key_is_not_split_for_ever() {
    for (share, most) in [(1.0, 1), (0.9, 5), (0.5, 13)] {
        let mut day = Day::new(3, 1, 64, 1000.0, 1);
        day.cluster.traffic.hot = vec![(HashRange::only(KeyHash(0x5555 << 48)), share)];
        assert!(day.steady("settling", 60, 20_000.0).count <= most);
        assert!(day.steady("steady", 300, 20_000.0).reshards() <= 2);
    }
}

#[test]
fn hot_keys_and_a_hot_range_are_followed_and_leave_no_slivers() {
    let mut day = Day::new(9, 16, 128, 800.0, 1);
    day.cluster.traffic.hot = [0.2, 0.5, 0.7].map(|at| (slice(at, 0.0), 0.1 / 3.0)).into();
    assert!(day.ramp("hot keys", 120, 10_000.0, 100_000.0).worst_error < 2.0);
    day.cluster.traffic.hot = vec![(slice(0.4, 0.01), 0.3)];
    assert!(day.steady("hot range", 15, 100_000.0).busiest < 2.0);
    assert!(day.ramp("down", 105, 100_000.0, 10_000.0).worst_error < 2.0);
    day.cluster.traffic.hot.clear();
    let after = day.steady("even again", 60, 12_000.0);
    assert!(after.last_error < 1.3 && after.busiest < 2.0);
}

#[test]
fn at_the_maximum_quiet_partitions_make_room_for_a_hot_range() {
    let mut day = Day::new(9, 4, 32, 100.0, 1);
    assert_eq!(day.steady("overloaded", 30, 10_000.0).count, 32);
    day.cluster.traffic.hot = vec![(slice(0.4, 0.001), 0.5)];
    let shifted = day.steady("hot range", 40, 10_000.0);
    assert!(shifted.count <= 32 && shifted.busiest < 2.0 * 100.0 / 32.0);
    assert_eq!(day.steady("steady", 120, 10_000.0).reshards(), 0);
}

#[test]
fn new_limits_and_a_byte_rate_are_obeyed() {
    let mut day = Day::new(3, 1, 64, 1000.0, 1);
    let configure = |day: &mut Day, scale| {
        day.cluster.change(AdminChange::ConfigureStream(STREAM.into(), settings(scale))).unwrap();
    };
    let scale = day.scale;
    configure(&mut day, Autoscale { min: 12, ..scale });
    assert_eq!(day.steady("a higher minimum", 20, 0.0).count, 12);
    configure(&mut day, Autoscale { max: 5, ..scale });
    assert_eq!(day.steady("a lower maximum", 20, 12_000.0).count, 5);
    day.steady("a lighter load", 10, 3000.0);
    configure(&mut day, Autoscale { bytes_per_s: Some(20_000.0), ..scale });
    assert!((25..=35).contains(&day.steady("bytes ask for more", 30, 3000.0).count));
}

#[test]
fn a_new_controller_carries_on_without_a_jolt() {
    for seed in 1..=3 {
        let mut day = Day::new(9, 4, 256, 1000.0, seed);
        // Any controller splits a partition that has over 1.8 times the target, once it is sure of that.
        assert!((0..10).any(|_| day.steady("before", 40, 100_000.0).busiest < 1.8));
        day.cluster.fail_over();
        assert_eq!(day.steady("after", 30, 100_000.0).reshards(), 0);
    }
}

#[test]
fn a_cluster_that_saves_less_because_it_is_overloaded_merges_and_quarantines_nothing() {
    let mut day = Day::new(9, 4, 256, 1000.0, 1);
    day.steady("before", 40, 100_000.0);
    day.cluster.nodes.iter_mut().for_each(|node| node.overloaded = true);
    day.cluster.nodes[5].slow = true;
    assert_eq!(day.steady("overloaded", 30, 30_000.0).tally.merges, 0);
    assert!(day.cluster.map.slow().is_empty());
    day.cluster.nodes.iter_mut().for_each(|node| node.overloaded = false);
    assert!(day.steady("really quieter", 60, 30_000.0).count < 40);
}

/// The cluster counts as overloaded for a while after each bout, but not until the next.
#[test]
fn a_lull_in_an_overload_merges_nothing() {
    let mut day = Day::new(9, 4, 256, 1000.0, 1);
    day.steady("before", 40, 100_000.0);
    for _ in 0..6 {
        for (seconds, is_overloaded) in [(1, true), (5, false)] {
            day.cluster.nodes.iter_mut().for_each(|node| node.overloaded = is_overloaded);
            assert_eq!(day.steady("bouts", seconds, 30_000.0).tally.merges, 0);
        }
    }
    assert!(day.steady("really quieter", 60, 30_000.0).count < 40);
}

/// Placed by load alone, a node holds the next partition too for about half of its replicas.
#[test]
fn neighbours_share_their_nodes_and_loads_stay_even() {
    for seed in 1..=3 {
        let mut day = Day::new(9, 16, 256, 1200.0, seed);
        for (name, from, to) in [("morning", 20e3, 150e3), ("noon", 150e3, 300e3), ("evening", 300e3, 150e3)]
        {
            day.ramp(name, 30, from, to);
            let open = day.cluster.open();
            let shared = |pair: &[Partition]| {
                pair[0].replicas.iter().filter(|it| pair[1].replicas.contains(it)).count()
            };
            let together = open.windows(2).map(shared).sum::<usize>() as f64 / (3 * open.len()) as f64;
            let load = |id| {
                let held = open.iter().filter(|it| it.replicas.contains(&id));
                3.0 * held.map(|it| day.cluster.traffic.share(it.range)).sum::<f64>()
            };
            let busiest = day.cluster.nodes.iter().map(|it| load(it.member.id)).fold(0.0, f64::max);
            assert!(
                together > 0.75 && busiest < 1.1,
                "{name}: {together:.2} shared, {busiest:.2} of the mean load"
            );
        }
    }
}
