//! The members of a Kafka group, who come, go and die during the storm.

use rand::Rng;
use tidelog_protocol::{Instant, Random};

use crate::dice::{Dice, secs};
use crate::{KafkaProtocol, World};

const MAX_MEMBERS: usize = 5;

pub(super) struct KafkaGroup {
    random: Random,
    members: usize,
    pub next_at: Instant,
}

impl KafkaGroup {
    /// Most runs have none.
    pub fn draw(now: Instant, mut random: Random) -> Self {
        Self { next_at: if random.chance(0.15) { now } else { Instant::NEVER }, members: 0, random }
    }

    pub fn act(&mut self, world: &mut World) {
        if world.now() < self.next_at {
            return;
        }
        if self.members == 0 && self.random.chance(0.5) {
            world.set_kafka_protocol(KafkaProtocol::Consumer);
        }
        self.next_at = world.now() + self.random.up_to(secs(1));
        match self.random.random_range(0..MAX_MEMBERS) {
            new if new >= self.members => self.members = world.add_kafka_member(self.random.chance(0.4)) + 1,
            member if self.random.chance(0.5) => world.restart_kafka_member(member),
            member => world.dismiss_kafka_member(member),
        }
    }
}
