//! A stream whose partitions all get a burst of readings once a second, as from vans that report on the second.
//!
//! Each node then has work for many partitions in one turn. They all have the same offsets, so one's records would pass for another's.

use std::time::Duration;

use rand::Rng;
use tidelog_client::ReaderOptions;
use tidelog_client::machine::PoolOptions;
use tidelog_protocol::{HashRange, Instant, Random, StreamSettings};

use crate::dice::{Dice, ms, secs};
use crate::{Checked, Producer, Reading, Van, World};

const STREAM: &str = "fleet";
/// The workload's vans are below this one.
const FIRST_VAN: u32 = 100_000;
const MAX_BURSTS: u32 = 10;

pub(super) struct Fleet {
    /// Each partition's hashes, its producer, and its last van. A van sends one reading, so it does not matter when its key expires.
    partitions: Vec<(HashRange, Producer, u32)>,
    rounds_a_burst: u32,
    between_rounds: Duration,
    padding_bytes: usize,
    rounds: u32,
    pub next_at: Instant,
}

impl Fleet {
    /// Makes the stream and starts its clients, in half of the runs.
    pub fn draw(world: &mut World, replicas: u8, mut random: Random) -> Checked<Option<Self>> {
        if random.chance(0.5) {
            return Ok(None);
        }
        let count = random.random_range(6..=18);
        let settings = StreamSettings {
            replicas,
            key_expiry: Some(random.span(secs(1), secs(8))),
            ..Default::default()
        };
        world.create_stream(STREAM, count, settings)?;
        world.checker.clocks.stream_with_own_expiry = Some(STREAM);
        let mut producers = Vec::new();
        for _ in 0..3 {
            producers.extend(world.add_gateway(&[STREAM], PoolOptions::default(), None));
            world.add_consumer(STREAM, ReaderOptions::default(), Duration::ZERO, None);
        }
        // Every partition elects its leader, and every reader subscribes.
        world.run_for(secs(1))?;
        let ranges = HashRange::ALL.slices(count).zip(producers.into_iter().cycle());
        Ok(Some(Self {
            partitions: ranges.map(|(range, producer)| (range, producer, FIRST_VAN)).collect(),
            rounds_a_burst: random.random_range(8..=16),
            between_rounds: random.span(ms(1), ms(8)),
            padding_bytes: random.magnitude(1, 256) as usize,
            rounds: 0,
            next_at: world.now(),
        }))
    }

    pub fn act(&mut self, world: &mut World) {
        if world.now() < self.next_at {
            return;
        }
        for (range, producer, van) in &mut self.partitions {
            *van = (*van + 1..).find(|it| range.contains(Van(*it).hash())).expect("there is no end of vans");
            let reading = Reading { key_seq: Some(1), padding_bytes: self.padding_bytes, ..Van(*van).into() };
            world.write(*producer, reading, None);
        }
        self.rounds += 1;
        self.next_at = match self.rounds % self.rounds_a_burst {
            0 if self.rounds == MAX_BURSTS * self.rounds_a_burst => Instant::NEVER,
            0 => world.now() + (secs(1) - self.between_rounds * (self.rounds_a_burst - 1)),
            _ => world.now() + self.between_rounds,
        };
    }
}
