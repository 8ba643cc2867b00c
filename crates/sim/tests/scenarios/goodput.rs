//! What a cluster saves when it is offered ten times as much: `journal/credit.md`.

use std::time::Duration;

use tidelog_sim::{Producer, WriteId};

use crate::busy_disks::at_full_size;
use crate::script::*;

/// Gateways that share a rate, and a light producer on a stream of its own.
struct Load {
    producers: Vec<Producer>,
    light: Producer,
    padding_bytes: usize,
    writes: Vec<WriteId>,
    light_writes: Vec<WriteId>,
}

impl Load {
    fn start(s: &mut Stage, gateways: usize, padding_bytes: usize) -> Self {
        s.create_stream("light", 3, Default::default()).expect("all is well");
        let light = s.add_gateway(&["light"], Default::default(), None)[0];
        let producers =
            (0..gateways).flat_map(|_| s.add_gateway(&[STREAM], Default::default(), None)).collect();
        s.wait(secs(5));
        Self { producers, light, padding_bytes, writes: Vec::new(), light_writes: Vec::new() }
    }

    /// Gives the records saved a second.
    fn offer(&mut self, s: &mut Stage, per_s: usize, seconds: usize) -> usize {
        let before = self.saved(s);
        for step in 0..seconds * 50 {
            for _ in 0..per_s / 50 {
                let n = self.writes.len();
                let reading = Reading { padding_bytes: self.padding_bytes, ..Van(n as u32).into() };
                self.writes.extend(s.write(self.producers[n % self.producers.len()], reading, None));
            }
            if step % 10 == 0 {
                self.light_writes.extend(s.write(self.light, Van(self.light_writes.len() as u32), None));
            }
            s.wait(ms(20));
        }
        (self.saved(s) - before) / seconds
    }

    fn saved(&self, s: &Stage) -> usize {
        self.writes.iter().filter(|write| s.answer(**write).is_some()).count()
    }

    /// Offers twice the `capacity`, and then ten times.
    fn expect_no_collapse(mut self, s: &mut Stage, capacity: usize, light_limit: Duration) {
        self.offer(s, capacity, 1);
        let most = self.offer(s, 2 * capacity, 3);
        let flooded = self.offer(s, 10 * capacity, 4);
        let light_writes = self.light_writes.clone();
        self.offer(s, capacity, 2);
        let wait = light_writes.iter().map(|write| s.wait_of(*write).unwrap_or(Duration::MAX)).max();
        let (refusals, probes) =
            s.pool_stats().fold((0, 0), |sum, it| (sum.0 + it.busy, sum.1 + it.timeouts));
        let figures = format!(
            "it saves {flooded} a second after {most}, with {refusals} refusals and {probes} probes, and a light write waits {wait:?}"
        );
        let holds_up = flooded * 5 >= most.max(capacity) * 4 && wait <= Some(light_limit) && refusals == 0;
        s.expect(Promise::Overload, holds_up, figures);
    }
}

fn flood_narrow_disks(gateways: usize, light_limit: Duration, seeds: usize) {
    flood_narrow_disks_of(at_full_size(3, 8).on_seeds(seeds), gateways, light_limit);
}

fn flood_narrow_disks_of(cluster: Scenario, gateways: usize, light_limit: Duration) {
    cluster.play(|s| {
        let load = Load::start(s, gateways, 2000);
        s.nodes().for_each(|node| s.throttle_disk(node, 3000));
        load.expect_no_collapse(s, 800, light_limit);
        s.nodes().for_each(|node| s.repair_disk(node));
    });
}

fn flood_slow_processors(gateways: usize) {
    at_full_size(3, 16).play(|s| {
        let load = Load::start(s, gateways, 150);
        for node in s.nodes() {
            s.starve(node, Duration::from_micros(3));
            s.starve_of_system_calls(node, Duration::from_micros(300));
        }
        load.expect_no_collapse(s, 1000, secs(2));
        for node in s.nodes() {
            s.starve(node, Duration::ZERO);
            s.starve_of_system_calls(node, Duration::ZERO);
        }
    });
}

#[test]
fn narrow_disks_hold_up_under_ten_times_their_capacity_from_ten_gateways() {
    flood_narrow_disks(10, secs(2), 3);
}

#[test]
fn narrow_disks_hold_up_under_ten_times_their_capacity_from_a_thousand_gateways() {
    flood_narrow_disks(1000, secs(2), 20);
}

#[test]
fn a_flood_of_many_partitions_on_narrow_disks_holds_another_stream_for_two_seconds_at_most() {
    for gateways in [10, 1000] {
        flood_narrow_disks_of(at_full_size(3, 32), gateways, secs(2));
    }
}

#[test]
fn slow_processors_hold_up_under_ten_times_their_capacity_from_ten_gateways() {
    flood_slow_processors(10);
}

#[test]
fn slow_processors_hold_up_under_ten_times_their_capacity_from_a_thousand_gateways() {
    flood_slow_processors(1000);
}

/// Each page that a node sends takes its loop half a millisecond, so the readers could keep it busy for seconds.
#[test]
fn readers_that_catch_up_with_open_partitions_hardly_hold_up_writes() {
    at_full_size(3, 3).play(|s| {
        let mut load = Load::start(s, 1, 150);
        load.offer(s, 5000, 3);
        s.nodes().for_each(|node| s.starve_of_system_calls(node, Duration::from_micros(500)));
        let [_, usual] = [(); 2].map(|()| median_wait(s));
        let options = || tidelog_client::ReaderOptions { buffer_bytes: 64 << 10, ..Default::default() };
        // Their dials are not what is tested.
        s.nodes().for_each(|node| s.starve_of_system_calls(node, Duration::ZERO));
        (0..40).for_each(|_| _ = s.read(options()));
        s.wait(ms(10));
        s.nodes().for_each(|node| s.starve_of_system_calls(node, Duration::from_micros(500)));
        let wait = median_wait(s);
        s.expect(
            Promise::Overload,
            wait <= usual * 4,
            format_args!("a write waits {wait:?}, and usually {usual:?}"),
        );
        s.nodes().for_each(|node| s.starve_of_system_calls(node, Duration::ZERO));
    });
}

/// Each system call takes 3 ms, those of the readers' dials too.
#[test]
fn readers_that_dial_and_catch_up_on_starved_nodes_hold_no_write_for_five_seconds() {
    sixty_readers_dial_and_catch_up(|_| secs(5));
}

#[test]
#[should_panic(expected = "and usually")]
fn known_issue_readers_that_dial_and_catch_up_on_starved_nodes_hold_up_writes() {
    sixty_readers_dial_and_catch_up(|usual| usual * 4);
}

/// Each write must be saved within 5 s, and their median within a limit that may go by the usual one.
fn sixty_readers_dial_and_catch_up(median_limit: fn(Duration) -> Duration) {
    at_full_size(3, 3).play(|s| {
        Load::start(s, 1, 150).offer(s, 5000, 3);
        s.nodes().for_each(|node| s.starve_of_system_calls(node, ms(3)));
        let [_, usual] = [(); 2].map(|()| median_wait(s));
        let options = || tidelog_client::ReaderOptions { buffer_bytes: 64 << 10, ..Default::default() };
        (0..60).for_each(|_| _ = s.read(options()));
        let wait = median_wait(s);
        s.expect(
            Promise::Overload,
            wait <= median_limit(usual),
            format_args!("a write waits {wait:?}, and usually {usual:?}"),
        );
        s.nodes().for_each(|node| s.starve_of_system_calls(node, Duration::ZERO));
    });
}

fn median_wait(s: &mut Stage) -> Duration {
    let mut waits = Vec::from_iter((0..60).map(|van| {
        let write = s.send(Van(van));
        s.saved(write);
        s.wait_of(write)
    }));
    waits.sort();
    waits[waits.len() / 2].expect("it is saved")
}

/// A new connection takes a node as long as twenty system calls.
#[test]
#[should_panic(expected = "after their return")]
fn known_issue_gateways_that_return_to_full_nodes_hold_another_stream_for_seconds() {
    at_full_size(3, 8).on_seeds(5).play(|s| {
        let mut load = Load::start(s, 1000, 150);
        s.nodes().for_each(|node| s.starve_of_system_calls(node, ms(2)));
        for when in ["before the outage", "after their return"] {
            load.offer(s, 500, 6);
            let light_writes = load.light_writes.clone();
            load.offer(s, 500, 1);
            let wait = light_writes.iter().map(|write| s.wait_of(*write).unwrap_or(Duration::MAX)).max();
            s.expect(
                Promise::Overload,
                wait <= Some(secs(1)),
                format_args!("a light write waits {wait:?} {when}"),
            );
            for producer in load.producers.iter().chain([&load.light]) {
                s.break_connections(Host::Gateway(producer.gateway), Closing::Reset);
            }
        }
        s.nodes().for_each(|node| s.starve_of_system_calls(node, Duration::ZERO));
    });
}
