//! Many gateways, each with an entry node of its own, and the longest that any of them waits.

use std::time::Duration;

use tidelog_sim::{Host, Producer, Promise, Van, World, WriteId, ms, secs};

use super::{ReaderOptions, STREAM, Stage};

/// Longer than any limit that a script sets.
const GIVE_UP_AFTER: Duration = secs(30);
const STEADY_PACE: Duration = ms(10);

/// Gateways that write in rounds, and consumers that follow them.
pub struct Fleet {
    producers: Vec<Producer>,
    consumers: Vec<usize>,
    next_van: u32,
}

impl Fleet {
    /// Starts the clients, and lets them find their entry nodes.
    #[track_caller]
    pub fn start(s: &mut Stage, gateways: usize, consumers: usize) -> Self {
        let producers =
            (0..gateways).flat_map(|_| s.add_gateway(&[STREAM], Default::default(), None)).collect();
        let consumers = (0..consumers).map(|_| s.read(ReaderOptions::default())).collect();
        let mut fleet = Self { producers, consumers, next_van: 0 };
        fleet.round(s);
        fleet
    }

    /// The same, for more gateways.
    #[track_caller]
    pub fn add(&mut self, s: &mut Stage, gateways: usize) {
        self.producers.extend((0..gateways).flat_map(|_| s.add_gateway(&[STREAM], Default::default(), None)));
        self.round(s);
    }

    pub fn gateways(&self) -> impl Iterator<Item = Host> {
        self.producers.iter().map(|producer| Host::Gateway(producer.gateway))
    }

    /// Has each gateway write once. Says how long it takes until all is saved and delivered.
    #[track_caller]
    pub fn round(&mut self, s: &mut Stage) -> Duration {
        let (began, writes) = (s.now(), self.send(s));
        let is_delivered =
            |world: &World| self.consumers.iter().all(|it| world.output(*it).len() >= self.next_van as usize);
        s.comes_true(GIVE_UP_AFTER, |world| {
            writes.iter().all(|it| world.answer(*it).is_some()) && is_delivered(world)
        });
        s.now() - began
    }

    /// The same, where a longer wait than `limit` breaks a promise.
    #[track_caller]
    pub fn round_within(&mut self, s: &mut Stage, limit: Duration) {
        let wait = self.round(s);
        s.expect(Promise::Majority, wait <= limit, format_args!("some gateway waits for {wait:?}"));
    }

    /// Has each gateway write at a steady pace, whether it is answered or not.
    #[track_caller]
    pub fn send_for(&mut self, s: &mut Stage, duration: Duration) -> Vec<WriteId> {
        let (end, mut writes) = (s.now() + duration, Vec::new());
        while s.now() < end {
            writes.extend(self.send(s));
            s.wait(STEADY_PACE);
        }
        writes
    }

    /// Has each gateway write once, and lets no time pass.
    pub fn send(&mut self, s: &mut Stage) -> Vec<WriteId> {
        let mut writes = Vec::new();
        for producer in &self.producers {
            writes.push(
                s.write(*producer, Van(self.next_van), None).expect("a round is too little to fill a buffer"),
            );
            self.next_van += 1;
        }
        writes
    }
}
