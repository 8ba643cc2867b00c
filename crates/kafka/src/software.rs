//! Which library a client is, where the protocol leaves open what it will do.

/// What a client has called itself in ApiVersions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Software {
    Librdkafka,
    Java,
    #[default]
    Other,
}

impl Software {
    /// The name is there from version 3. Libraries that wrap librdkafka give their own.
    pub fn on_api_versions(&mut self, version: i16, frame: &[u8]) {
        let frame = &frame[frame.len().saturating_sub(LONGEST_NAMES)..];
        let says = |name: &[u8]| version >= 3 && frame.windows(name.len()).any(|it| it == name);
        if says(b"apache-kafka-java") {
            *self = Self::Java;
        } else if says(b"rdkafka") || says(b"confluent-kafka") {
            *self = Self::Librdkafka;
        }
    }

    /// Whether its retry has the same records down to their times. KafkaJS and Sarama set new ones.
    pub fn retries_unchanged(self) -> bool {
        self != Self::Other
    }
}

/// A name and a version end the request.
const LONGEST_NAMES: usize = 256;
