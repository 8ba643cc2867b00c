//! Everyone who acts while the faults go on.

use tidelog_protocol::Instant;

use super::{ExactlyOnce, Fleet, KafkaGroup, Nemesis, Stray, Topic, Tuners, Upgrade, Workload};
use crate::{Checked, World};

pub(super) struct Storm {
    pub nemesis: Nemesis,
    pub workload: Workload,
    pub kafka_group: KafkaGroup,
    pub topic: Topic,
    pub exactly_once: ExactlyOnce,
    pub upgrade: Upgrade,
    pub fleet: Option<Fleet>,
    pub tuners: Tuners,
    pub stray: Stray,
}

impl Storm {
    pub fn run(&mut self, world: &mut World, until: Instant) -> Checked {
        while world.now() < until {
            world.step(self.next_at().min(until))?;
            self.act(world)?;
        }
        Ok(())
    }

    pub fn next_at(&self) -> Instant {
        let Self { nemesis, workload, kafka_group, topic, exactly_once, upgrade, fleet, tuners, stray } =
            self;
        let others = [
            kafka_group.next_at,
            topic.next_at,
            exactly_once.next_at,
            upgrade.next_at,
            fleet.as_ref().map_or(Instant::NEVER, |it| it.next_at),
            tuners.next_at,
            stray.next_at,
        ];
        others.into_iter().fold(workload.next_at().min(nemesis.next_at()), Instant::min)
    }

    pub fn act(&mut self, world: &mut World) -> Checked {
        self.nemesis.act(world)?;
        self.workload.act(world)?;
        self.kafka_group.act(world);
        self.topic.act(world);
        self.exactly_once.act(world);
        self.upgrade.act(world)?;
        self.fleet.iter_mut().for_each(|it| it.act(world));
        self.tuners.act(world)?;
        self.stray.act(world)
    }
}
