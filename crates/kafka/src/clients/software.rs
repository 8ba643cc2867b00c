//! Telling which library a client is.

use super::table::{Quirk, Software};

impl Software {
    /// The name is there from version 3. Libraries that wrap librdkafka give their own.
    pub fn on_api_versions(&mut self, version: i16, frame: &[u8]) {
        let frame = names(frame);
        let says = |name: &[u8]| version >= 3 && frame.windows(name.len()).any(|it| it == name);
        if says(b"apache-kafka-java") {
            *self = Self::Java;
        } else if says(b"rdkafka") || says(b"confluent-kafka") {
            *self = if librdkafkas_major(frame) >= Some(2) { Self::Librdkafka2 } else { Self::Librdkafka };
        } else if says(b"sarama") {
            *self = Self::Sarama;
        } else if says(b"\x04kgo") {
            // With its length, since so short a name could be part of another.
            *self = Self::Franz;
        }
    }

    /// Which library has sent an idempotent batch, if its connection's is `self`. A Sarama that does not name itself leaves out a batch's latest time.
    /// To ask for no ApiVersions is no sign of it: franz-go before 1.21 asks only on its first connection to a broker.
    pub fn of_batch(
        self,
        may_be_kafkajs: bool,
        has_latest_time: bool,
        (version, epoch): (i16, u16),
        client_id: &str,
    ) -> Self {
        match self {
            Self::Other if may_be_kafkajs && epoch == 0 => Self::KafkaJs,
            Self::Other
                if may_be_kafkajs && version >= PRODUCE_OF_KAFKA_1 && !is_kafka_pythons_id(client_id) =>
            {
                Self::Sarama
            }
            Self::Other if has_latest_time => Self::Other,
            // It too is given Sarama's epoch. But its next batch takes a failed one's numbers, and new times mean new records.
            Self::Other | Self::Sarama if is_kafka_pythons_id(client_id) => Self::Other,
            Self::Other => Self::Sarama,
            named => named,
        }
    }

    /// What it takes for a batch without an offset. librdkafka would count on from -1, and Java from any other number.
    pub fn no_offset(self) -> u64 {
        (if self.has(Quirk::CountsOnFromNoOffset) { i64::MIN / 2 } else { -1 }) as u64
    }
}

/// A library's name and version, from its ApiVersions. The `client.id` is the application's own word, and is left out.
fn names(frame: &[u8]) -> &[u8] {
    let Some(([.., high, low], rest)) = frame.split_first_chunk::<BEFORE_CLIENT_ID>() else { return &[] };
    let frame = rest.get(i16::from_be_bytes([*high, *low]).max(0) as usize..).unwrap_or_default();
    &frame[..frame.len().min(LONGEST_NAMES)]
}

/// The major version of the librdkafka that has given these `names`, if they say. A wrapper's own version says nothing.
fn librdkafkas_major(names: &[u8]) -> Option<u32> {
    /// Each of these gives librdkafka's version as its own. The others put it after `rdkafka-`, or leave it out.
    const WITH_ITS_VERSION: [&str; 3] = ["librdkafka", "confluent-kafka-go", "confluent-kafka-dotnet"];
    // The header's tagged fields come first, and it sends none.
    let (name, rest) = short_text(names.strip_prefix(&[0])?)?;
    let (version, _) = short_text(rest)?;
    let own = version.rsplit_once("rdkafka-").map(|(_, own)| own);
    let own = own.or(WITH_ITS_VERSION.contains(&name).then_some(version))?;
    own.trim_start_matches('v').split_once('.')?.0.parse().ok()
}

/// A compact string whose length takes one byte, and what follows it.
fn short_text(bytes: &[u8]) -> Option<(&str, &[u8])> {
    let (length, rest) = bytes.split_first().filter(|(length, _)| length.is_ascii())?;
    let (text, rest) = rest.split_at_checked(length.checked_sub(1)?.into())?;
    Some((str::from_utf8(text).ok()?, rest))
}

/// librdkafka 2.1 and 2.2 never commit an offset that has no leader epoch over one that has.
pub(crate) fn ranks_commits_by_epoch(software: Software, api_versions: &[u8]) -> bool {
    let is_such =
        |it: &[u8]| matches!(it, [before, b'2', b'.', b'1' | b'2', b'.'] if !b"0123456789.".contains(before));
    software.library() == Software::Librdkafka && names(api_versions).windows(5).any(is_such)
}

/// With the name's length, since confluent-kafka-python has it too.
pub(crate) fn is_kafka_python(api_versions: &[u8]) -> bool {
    const NAME: &[u8] = b"\x0dkafka-python";
    names(api_versions).windows(NAME.len()).any(|it| it == NAME)
}

/// Older Sarama gives no name, and its transactions' requests are KafkaJS's but for this id, which it has by default.
pub(crate) fn is_saramas_id(client_id: &str) -> bool {
    client_id.starts_with("sarama")
}

/// By default Sarama asks for no ApiVersions, and its batches look just like KafkaJS's. But it asks for its id with no timeout
/// for transactions, and KafkaJS never raises its epoch. So an epoch above zero tells every node which it is.
///
/// aiokafka and Java up to 2.3 ask with the longest timeout. They and kafka-python 2.2 would have new records fail by KafkaJS's
/// rules. Sarama's do no harm to the first two, which never give an unanswered batch's numbers to another.
pub(crate) fn first_epoch(
    (software, client_id): (Software, &str),
    init_version: i16,
    transaction_timeout_ms: i32,
) -> i16 {
    let is_not_kafkajs = matches!(transaction_timeout_ms, 0 | i32::MAX) || is_kafka_pythons_id(client_id);
    (software == Software::Other && init_version <= 1 && is_not_kafkajs).into()
}

/// Before version 3 it names itself only on its first connection, where it writes nothing. This is the id that it makes up.
pub(crate) fn is_kafka_pythons_id(client_id: &str) -> bool {
    client_id.starts_with("kafka-python-producer-")
}

/// kafka-python's, or that of aiokafka's producers.
pub(crate) fn is_pythons_id(client_id: &str) -> bool {
    is_kafka_pythons_id(client_id) || client_id.starts_with("aiokafka-producer-")
}

/// Sarama's default is no lower.
const PRODUCE_OF_KAFKA_1: i16 = 5;
/// A key, a version, a correlation id and a length.
const BEFORE_CLIENT_ID: usize = 10;
/// A name and a version end the request.
const LONGEST_NAMES: usize = 256;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_is_known_by_its_library_and_not_by_its_id() {
        let software = |id: &str, name: &str| {
            let (head, mut software) = ([0, 18, 0, 3, 0, 0, 0, 1, 0, id.len() as u8], Software::default());
            let length = [0, name.len() as u8 + 1];
            software.on_api_versions(
                3,
                &[&head[..], id.as_bytes(), &length, name.as_bytes(), b"\x021\0"].concat(),
            );
            software
        };
        assert_eq!(software("billing", "confluent-kafka-python"), Software::Librdkafka);
        assert_eq!(software("was-on-confluent-kafka", "sarama"), Software::Sarama);
        assert_eq!(software("sarama", "kgo"), Software::Franz);
        assert_eq!(software("sarama", "backgo"), Software::Other);
    }

    #[test]
    fn only_librdkafkas_own_version_says_that_it_takes_an_epoch_to_abort() {
        let takes_one = |(name, version): (&str, &str)| {
            let texts = [name, version].map(|it| [&[it.len() as u8 + 1], it.as_bytes()].concat()).concat();
            let mut software = Software::default();
            software.on_api_versions(3, &[&[0, 18, 0, 3, 0, 0, 0, 1, 0, 0, 0], &texts[..], &[0]].concat());
            assert!(software.has(Quirk::InfersAcks), "{name} is librdkafka");
            software.has(Quirk::TakesAnEpochToAbort)
        };
        let new = [
            ("librdkafka", "2.0.0"),
            ("librdkafka", "10.1.0-RC2"),
            ("confluent-kafka-go", "2.3.0"),
            ("confluent-kafka-python", "2.16.2-rdkafka-2.16.0"),
            ("confluent-kafka-javascript", "1.0.0-librdkafka-2.6.1"),
            ("karafka", "v2.4.0-rdkafka-ruby-v0.17.0-librdkafka-v2.4.0"),
        ];
        let old_or_unknown = [
            ("librdkafka", "1.9.2"),
            ("librdkafka", ""),
            ("confluent-kafka-python", "2.0.0-rdkafka-1.9.2"),
            ("node-rdkafka", "2.14.0"),
            ("karafka", "v2.0.0-rdkafka-ruby-v2.0.0"),
        ];
        assert_eq!((new.map(takes_one), old_or_unknown.map(takes_one)), ([true; 6], [false; 5]));
    }
}
