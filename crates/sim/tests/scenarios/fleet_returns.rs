//! A carrier's outage ends, and every gateway returns at once: `journal/a-fleet-returns.md`.

use std::time::Duration;

use tidelog_client::PoolOptions;
use tidelog_sim::{Conditions, Producer, WriteId};

use crate::busy_disks::at_full_size;
use crate::script::*;

/// A fiftieth of the fleet, on nodes that are as much slower. Each sends a reading a second.
const GATEWAYS: usize = 1000;

struct Gateways {
    producers: Vec<Producer>,
    sent: usize,
}

impl Gateways {
    fn start(s: &mut Stage) -> Self {
        s.set_conditions(Conditions { latency: ms(1), jitter: ms(2), ..Conditions::FAIR });
        s.configure_clients(&[0, 1, 2], &[Some(0), Some(1), Some(2)]);
        let options = PoolOptions { linger: ms(500), ..Default::default() };
        let producers = (0..GATEWAYS).flat_map(|_| s.add_gateway(&[STREAM], options, None)).collect();
        s.wait(secs(5));
        Self { producers, sent: 0 }
    }

    fn hosts(&self) -> Vec<Host> {
        self.producers.iter().map(|it| Host::Gateway(it.gateway)).collect()
    }

    fn send_for(&mut self, s: &mut Stage, duration: Duration) -> Vec<WriteId> {
        let mut writes = Vec::new();
        for _ in 0..duration.as_millis() {
            writes.extend(s.write(self.producers[self.sent % GATEWAYS], Van(self.sent as u32), None));
            self.sent += 1;
            s.wait(ms(1));
        }
        writes
    }
}

#[test]
fn new_readings_wait_under_five_seconds_after_an_outage() {
    at_full_size(6, 48).in_zones(3).with_batch_interval(ms(20)).on_seeds(1).play(|s| {
        let mut gateways = Gateways::start(s);
        for node in s.nodes() {
            s.starve(node, Duration::from_micros(2));
            s.starve_of_system_calls(node, Duration::from_micros(400));
        }
        gateways.send_for(s, secs(2));
        let nodes = Vec::from_iter(s.nodes().map(Host::Node));
        s.cut(&gateways.hosts(), &nodes);
        gateways.send_for(s, secs(15));
        s.reconnect_all();
        let writes = gateways.send_for(s, secs(6));
        s.comes_true(secs(30), |world| world.unanswered().next().is_none());
        let longest = writes.iter().map(|write| s.wait_of(*write).unwrap_or(Duration::MAX)).max();
        s.expect(Promise::Overload, longest < Some(secs(5)), format_args!("a reading waits for {longest:?}"));
    });
}
