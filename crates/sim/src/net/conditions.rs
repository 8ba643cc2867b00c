//! How well the network works, faults aside.

use std::time::Duration;

use rand::Rng;
use tidelog_protocol::Random;

use crate::dice::{Dice, ms, secs};

/// The conditions on every link.
#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    /// The least time that a frame takes.
    pub latency: Duration,
    /// What is added to that between nodes in different zones.
    pub between_zones: Duration,
    /// The most that chance adds to it.
    pub jitter: Duration,
    /// What one connection carries each way.
    pub bytes_per_ms: u64,
    /// What a connection takes from its sender before the receiver has read any of it.
    pub window_bytes: usize,
    /// The share of frames between nodes that are lost.
    pub loss: f64,
    /// The share of frames between nodes that arrive a second time, later.
    pub duplication: f64,
    /// The share of frames between nodes that others overtake.
    pub reordering: f64,
    /// How late a repeated or overtaken frame may be.
    pub lateness: Duration,
}

impl Conditions {
    /// A good network in one data centre.
    pub const FAIR: Self = Self {
        latency: Duration::from_micros(200),
        between_zones: Duration::ZERO,
        jitter: Duration::from_micros(100),
        bytes_per_ms: 100_000,
        window_bytes: 256 << 10,
        loss: 0.0,
        duplication: 0.0,
        reordering: 0.0,
        lateness: ms(1),
    };

    pub(crate) fn draw(random: &mut Random) -> Self {
        let mut share = || if random.chance(0.4) { random.magnitude(1, 150) as f64 / 1000.0 } else { 0.0 };
        let (loss, duplication, reordering) = (share(), share(), share());
        Self {
            latency: random.span(Duration::from_micros(50), ms(10)),
            between_zones: Duration::ZERO,
            jitter: random.span(Duration::from_micros(10), ms(10)),
            bytes_per_ms: random.magnitude(500, 100_000),
            window_bytes: 1 << random.random_range(10..=18),
            loss,
            duplication,
            reordering,
            lateness: random.span(ms(2), secs(8)),
        }
    }

    /// The same links, delivering each frame once and in order.
    #[must_use]
    pub fn calmed(self) -> Self {
        Self { loss: 0.0, duplication: 0.0, reordering: 0.0, ..self }
    }

    /// What a connection carries at best, given that no more than its window can be on the way.
    pub(crate) fn carried_per_ms(&self) -> u64 {
        let on_the_way = self.latency + self.jitter / 2;
        self.bytes_per_ms.min(self.window_bytes as u64 * 1000 / on_the_way.as_micros().max(1) as u64)
    }

    pub(super) fn delay(&self, random: &mut Random) -> Duration {
        self.latency + random.up_to(self.jitter)
    }

    pub(super) fn time_to_send(&self, bytes: usize) -> Duration {
        Duration::from_micros(bytes as u64 * 1000 / self.bytes_per_ms)
    }
}
