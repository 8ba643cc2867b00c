//! One machine of twelve gets half of its processor time at the day's peak: `journal/one-starved-machine.md`.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_client::machine::PoolOptions;
use tidelog_protocol::Instant;
use tidelog_sim::{Conditions, Producer, WriteId};

use crate::busy_disks::at_full_size;
use crate::script::*;

const NODES: usize = 12;
const ZONES: usize = 3;
const POOLS: usize = 36;
const PRODUCERS_A_POOL: usize = 20;
const READERS: u32 = 24;
const VANS: usize = 40_000;
const RECORDS_A_MS: usize = 4;
const PADDING_BYTES: usize = 2000;
/// Two seconds of a pool's records, as on the real day.
const BUFFER_BYTES: usize = 2000 * RECORDS_A_MS * (PADDING_BYTES + 140) / POOLS;

/// Pools and narrow readers in every zone. Vans number their readings, and a few are far busier than the rest.
struct Day {
    producers: Vec<Producer>,
    key_seqs: Vec<u64>,
    offered: usize,
    /// What each pool has had no room for, and when it was due.
    held: Vec<VecDeque<(Instant, Producer, Reading)>>,
    writes: Vec<(Instant, WriteId)>,
}

impl Day {
    fn begin(s: &mut Stage) -> Self {
        s.set_conditions(Conditions { latency: ms(1), jitter: ms(2), ..Conditions::FAIR });
        s.configure_clients(&[0, 1, 2], &[Some(0), Some(1), Some(2)]);
        let options = PoolOptions { buffer_bytes: BUFFER_BYTES, ..Default::default() };
        let pool = |_| s.add_gateway(&[STREAM; PRODUCERS_A_POOL], options, None);
        let (producers, held) = ((0..POOLS).flat_map(pool).collect(), vec![VecDeque::new(); POOLS]);
        for range in HashRange::ALL.slices(READERS) {
            s.read(ReaderOptions { range, ..Default::default() });
        }
        s.wait(secs(5));
        s.nodes().for_each(|node| set_costs(s, node, 100));
        let mut day = Self { producers, key_seqs: vec![0; VANS], offered: 0, held, writes: Vec::new() };
        day.go_on(s, secs(2));
        let busy = s.nodes().map(|node| s.busy_time(node)).sum::<Duration>() / (2 * NODES as u32);
        s.expect(Promise::Scenario, busy >= ms(700), format_args!("loops work for only {busy:?} a second"));
        day
    }

    fn offer(&mut self, now: Instant) {
        let evenly = (self.offered as f64 * std::f64::consts::FRAC_1_SQRT_2).fract();
        let van = (evenly.powi(2) * VANS as f64) as usize;
        self.key_seqs[van] += 1;
        let key_seq = Some(self.key_seqs[van]);
        let reading = Reading { key_seq, padding_bytes: PADDING_BYTES, ..Van(van as u32).into() };
        let producer = self.producers[van * 41 % self.producers.len()];
        self.held[producer.gateway % POOLS].push_back((now, producer, reading));
        self.offered += 1;
    }

    fn go_on(&mut self, s: &mut Stage, duration: Duration) {
        for _ in 0..duration.as_millis() {
            (0..RECORDS_A_MS).for_each(|_| self.offer(s.now()));
            for held in &mut self.held {
                while let Some(&(due, producer, reading)) = held.front()
                    && let Some(write) = s.write(producer, reading, None)
                {
                    self.writes.push((due, write));
                    held.pop_front();
                }
            }
            s.wait(ms(1));
        }
    }

    /// Records that have no answer yet count by their wait so far.
    fn longest_wait(&self, s: &Stage) -> Option<Duration> {
        let held = self.held.iter().flatten().map(|(due, ..)| s.now() - *due);
        self.writes.iter().map(|(due, write)| s.wait_of(*write).unwrap_or(s.now() - *due)).chain(held).max()
    }
}

/// At 100 a loop is about three quarters busy.
fn set_costs(s: &mut Stage, node: usize, percent: u32) {
    s.starve(node, Duration::from_nanos(151) * percent / 100);
    s.starve_as_leader(node, Duration::from_micros(810) * percent / 100);
    s.starve_of_system_calls(node, Duration::from_micros(43) * percent / 100);
    s.share_loop_by_bytes(node);
}

/// The other machines' hosts withhold a tenth of their time or more, as the real ones did. Together they can still carry the load.
#[track_caller]
fn expect_no_long_wait_after(starve: impl Fn(&mut Stage, usize)) {
    at_full_size(NODES, 96).in_zones(ZONES).with_batch_interval(ms(20)).with_padding().play(|s| {
        let mut day = Day::begin(s);
        for node in s.nodes() {
            s.withhold_processor(node, ms(20 + 3 * node as u64), ms(200 + 7 * node as u64));
        }
        let starved = (s.leader(METADATA) + 1) % NODES;
        starve(s, starved);
        day.go_on(s, secs(9));
        let longest = day.longest_wait(s);
        s.expect(Promise::Overload, longest <= Some(secs(5)), format_args!("a write waits for {longest:?}"));
    });
}

#[test]
fn one_machine_of_twelve_is_withheld_for_half_of_the_time() {
    expect_no_long_wait_after(|s, node| s.withhold_processor(node, ms(37), ms(36)));
}

/// Until its leads move, only the records that pass through it may wait. Probes would only add to its work.
#[test]
fn a_leader_that_is_far_too_slow_is_not_probed_and_holds_up_no_other() {
    let cluster = at_full_size(NODES, 24).in_zones(ZONES).with_batch_interval(ms(20)).with_padding();
    let cluster = cluster.with_nodes(|config| config.control.slow_after = secs(3600));
    cluster.play(|s| {
        let mut day = Day::begin(s);
        let starved = (s.leader(METADATA) + 1) % NODES;
        set_costs(s, starved, 280);
        day.go_on(s, secs(4));
        let probes: u64 = s.pool_stats().map(|it| it.timeouts).sum();
        let quick = day.writes.iter().filter(|it| s.wait_of(it.1).is_some_and(|wait| wait < ms(200))).count();
        let percent = 100 * quick / day.offered;
        let complaint = format_args!("there are {probes} probes, and {percent}% of the writes are quick");
        s.expect(Promise::Overload, probes < 600 && percent >= 85, complaint);
    });
}

/// Turns are long and commits take 350 ms, but every loop has a third of its time to spare.
#[test]
fn pools_keep_up_with_slow_commits_on_hosts_that_withhold_a_third_of_the_time() {
    at_full_size(NODES, 24).in_zones(ZONES).with_batch_interval(ms(20)).with_padding().play(|s| {
        let mut day = Day::begin(s);
        for node in s.nodes() {
            set_costs(s, node, 65);
            s.withhold_processor(node, ms(50 + 3 * node as u64), ms(100 + 7 * node as u64));
        }
        s.slow_all_disks(ms(100));
        day.go_on(s, secs(10));
        let longest = day.longest_wait(s);
        s.expect(Promise::Overload, longest <= Some(ms(1500)), format_args!("a write waits for {longest:?}"));
    });
}
