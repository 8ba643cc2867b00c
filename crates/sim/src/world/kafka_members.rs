//! Starting and stopping the members of a Kafka group.

use super::World;
use crate::clients::KafkaMember;
use crate::{Host, KafkaProtocol};

impl World {
    /// Chooses the protocol of the members that start from now on.
    pub fn set_kafka_protocol(&mut self, protocol: KafkaProtocol) {
        self.kafka_protocol = protocol;
    }

    /// Starts a member of the one Kafka group. A static one keeps its instance id through restarts.
    pub fn add_kafka_member(&mut self, is_static: bool) -> usize {
        let (host, endpoints) = (Host::KafkaMember(self.kafka_members.len()), self.endpoints(None));
        tracing::info!("{host} starts");
        self.kafka_members.push(KafkaMember::start(host, endpoints, is_static, self.kafka_protocol));
        self.begin_process(host);
        self.kafka_members.len() - 1
    }

    /// Kills a member, and starts another in its place.
    pub fn restart_kafka_member(&mut self, index: usize) {
        let (host, endpoints) = (Host::KafkaMember(index), self.endpoints(None));
        tracing::info!("{host} restarts");
        self.kafka_members[index] =
            KafkaMember::start(host, endpoints, self.kafka_members[index].is_static(), self.kafka_protocol);
        self.net.process_ended(host);
        self.begin_process(host);
    }

    /// Has a member leave its group.
    pub fn dismiss_kafka_member(&mut self, index: usize) {
        tracing::info!("{} leaves", Host::KafkaMember(index));
        self.kafka_members[index].leave();
        self.wake(Host::KafkaMember(index));
    }

    /// The generation in which a member is consuming, if it is.
    pub fn kafka_generation(&self, index: usize) -> Option<i32> {
        self.kafka_members[index].share().map(|(generation, _)| generation)
    }

    /// Why the members do not have all the slots between them, and some each. Classic ones must be in one generation.
    pub fn kafka_group_lag(&self) -> Option<String> {
        let shares: Vec<_> =
            self.kafka_members.iter().filter(|it| !it.has_gone()).map(KafkaMember::share).collect();
        let generation = shares.first()?.map(|(generation, _)| generation);
        let slots = shares.iter().map(|it| {
            it.filter(|it| self.kafka_protocol != KafkaProtocol::Classic || Some(it.0) == generation)
                .map(|(_, slots)| slots)
        });
        let is_settled = !slots.clone().any(|it| it == Some(0))
            && slots.sum::<Option<usize>>() == Some(KafkaMember::SLOTS.into());
        (!is_settled).then(|| format!("the Kafka group's members have {shares:?}"))
    }
}
