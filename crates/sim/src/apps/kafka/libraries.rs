//! The libraries that programs pose as. The gateway's `clients/table.rs` has the same facts, as it acts on them.

use std::fmt;

use kafka_protocol::messages::ApiKey;

/// One of Kafka's client libraries.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Library {
    /// What it calls itself in `ApiVersions`. One that gives no name asks in version 2.
    pub(super) name: Option<&'static str>,
    pub(super) retries: Retries,
    /// How many writes it has under way on a connection.
    pub(super) in_flight: usize,
    /// It sends a request for each slot, takes a batch's ack for that of the earlier ones, and gives up one batch at a time.
    /// At a new epoch it cuts the batches of every slot anew. It keeps its epoch when it aborts.
    pub(super) is_in_lockstep: bool,
    produce: i16,
    fetch: i16,
    metadata: i16,
}

/// What a batch keeps when it is sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Retries {
    Unchanged,
    /// It gets new timestamps.
    Restamped,
    /// Its numbers go to whichever batch is sent next, and all of its request is sent again.
    Renumbered,
}

impl Library {
    const JAVA: Self = Self {
        name: Some("apache-kafka-java"),
        retries: Retries::Unchanged,
        in_flight: 5,
        is_in_lockstep: false,
        produce: 11,
        fetch: 12,
        metadata: 12,
    };
    const LIBRDKAFKA: Self =
        Self { name: Some("librdkafka"), is_in_lockstep: true, produce: 10, metadata: 13, ..Self::JAVA };
    const FRANZ: Self = Self { name: Some("kgo"), ..Self::JAVA };
    const SARAMA: Self = Self {
        name: Some("sarama"),
        retries: Retries::Restamped,
        in_flight: 1,
        produce: 7,
        fetch: 11,
        metadata: 7,
        ..Self::JAVA
    };
    const KAFKAJS: Self = Self { name: None, retries: Retries::Renumbered, metadata: 6, ..Self::SARAMA };

    /// Those that producers and consumers may pose as.
    pub const ALL: [Self; 5] = [Self::JAVA, Self::LIBRDKAFKA, Self::FRANZ, Self::SARAMA, Self::KAFKAJS];
    /// Those that transactors and members may pose as.
    pub const RETRYING_ALL: [Self; 3] = [Self::JAVA, Self::LIBRDKAFKA, Self::FRANZ];

    /// The version in which it makes a request.
    pub(super) fn version_of(self, key: ApiKey) -> i16 {
        match key {
            ApiKey::Produce => self.produce,
            ApiKey::Fetch => self.fetch,
            ApiKey::Metadata => self.metadata,
            ApiKey::ApiVersions if self.name.is_none() => 2,
            ApiKey::InitProducerId if self.name.is_none() => 1,
            ApiKey::SaslHandshake | ApiKey::SaslAuthenticate | ApiKey::ConsumerGroupHeartbeat => 1,
            ApiKey::InitProducerId | ApiKey::LeaveGroup => 4,
            ApiKey::OffsetFetch | ApiKey::JoinGroup => 7,
            ApiKey::OffsetCommit => 9,
            _ => 3,
        }
    }
}

impl fmt::Debug for Library {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name.unwrap_or("KafkaJS"))
    }
}
