//! The members of a Kafka group, who come, go and die during the storm. Their nodes run the real gateways.

use rand::Rng;
use tidelog_protocol::{Instant, Random};

use crate::dice::{Dice, secs};
use crate::{Checked, Host, KafkaProtocol, Setup, World};

const MAX_MEMBERS: usize = 5;

pub(super) struct KafkaGroup {
    random: Random,
    protocol: KafkaProtocol,
    members: Vec<Host>,
    pub next_at: Instant,
}

impl KafkaGroup {
    /// Most runs have none.
    pub fn draw(setup: &mut Setup, mut random: Random) -> Self {
        setup.has_ports = random.chance(0.15);
        let next_at = if setup.has_ports { Instant(0) } else { Instant::NEVER };
        let protocol = random.one_of([KafkaProtocol::Classic, KafkaProtocol::Consumer]);
        Self { random, protocol, members: Vec::new(), next_at }
    }

    pub fn begin(&mut self, world: &mut World, replicas: u8) -> Checked {
        if self.next_at == Instant::NEVER { Ok(()) } else { world.create_members_topic(replicas) }
    }

    pub fn act(&mut self, world: &mut World) {
        if world.now() < self.next_at {
            return;
        }
        self.next_at = world.now() + self.random.up_to(secs(1));
        match self.members.get(self.random.random_range(0..MAX_MEMBERS)) {
            None => self.members.push(world.add_kafka_member(self.protocol, self.random.chance(0.4))),
            Some(member) if self.random.chance(0.5) => world.restart_app(*member),
            Some(member) => world.dismiss_app(*member),
        }
    }
}
