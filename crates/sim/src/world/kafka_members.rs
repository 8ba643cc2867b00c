//! The members of the one Kafka group, which are [programs](crate::Program::Member) on the real gateways.

use std::time::Duration;

use super::World;
use crate::dice::{ms, secs};
use crate::tasks::lock;
use crate::{Habits, Host, KafkaProtocol, Program, READINGS};

impl World {
    /// Makes the topic that they share, and waits until that is done.
    pub fn create_members_topic(&mut self, replicas: u8) -> crate::Checked {
        let settings = tidelog_protocol::StreamSettings { replicas, ..Default::default() };
        self.create_app_topic(READINGS, (32, 1), settings)
    }

    /// Starts a member. A static one keeps its instance id through restarts.
    pub fn add_kafka_member(&mut self, protocol: KafkaProtocol, is_static: bool) -> Host {
        let habits = Habits { pause: ms(100), timeout: ms(600), ..Habits::STEADY };
        self.add_app(Program::Member { protocol, is_static }, habits)
    }

    /// The generation in which a member is consuming, if it is.
    pub fn kafka_generation(&self, member: Host) -> Option<i32> {
        Some((*lock(&self.checker.apps).shares.get(&member)?)?.generation)
    }

    /// How much longer than a classic one the group may wait for a member that has died. A gateway gives the members of the
    /// other protocol sessions of 45 s, where the classic ones ask for 6.
    pub(crate) fn kafka_group_delay(&self) -> Duration {
        let is_slow =
            |it| matches!(it, Program::Member { protocol, .. } if protocol != KafkaProtocol::Classic);
        if self.programs().any(is_slow) { secs(45 - 6) } else { Duration::ZERO }
    }

    /// After a loss, an operator lets the group begin even if it has no commits.
    pub(super) fn admit_kafka_group(&mut self) {
        if self.map().stream_named(READINGS).is_some() {
            self.change(tidelog_protocol::wire::AdminChange::AdmitGroups(READINGS.into()));
        }
    }

    /// Why the members do not have all the slots between them, and some each. Classic ones must be in one generation.
    pub fn kafka_group_lag(&self) -> Option<String> {
        lock(&self.checker.apps).group_lag()
    }
}
