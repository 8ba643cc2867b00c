//! How Kinesis spells streams, consumers, shards, hashes and offsets.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tidelog_protocol::{Offset, PartitionId, StreamId, Timestamp};

/// Gives a type the serde of its `Display` and `FromStr`.
macro_rules! serde_as_text {
    ($($name:ty),*) => {$(
        impl Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
            }
        }
    )*};
}

serde_as_text!(ShardId, HashKey, SequenceNumber);

/// Writes at least `width` digits, up to 20. `format!` would make a call for each zero, and every record's answer has about fifty.
fn write_padded(mut number: u64, width: usize, f: &mut fmt::Formatter<'_>) -> fmt::Result {
    let (mut digits, mut start) = ([b'0'; 20], 20);
    while number > 0 {
        start -= 1;
        (digits[start], number) = (b'0' + (number % 10) as u8, number / 10);
    }
    f.write_str(str::from_utf8(&digits[start.min(20 - width)..]).expect("digits are text"))
}

/// There are no accounts here, so every stream is in this one.
const ACCOUNT: &str = "000000000000";

pub(crate) fn arn(region: &str, stream: &str) -> String {
    format!("arn:aws:kinesis:{region}:{ACCOUNT}:stream/{stream}")
}

/// The stream that an ARN names, whatever its region and account.
pub(crate) fn stream_in(arn: &str) -> Option<&str> {
    match arn.splitn(6, ':').collect::<Vec<_>>()[..] {
        ["arn", _partition, "kinesis", _region, _account, resource] => resource.strip_prefix("stream/"),
        _ => None,
    }
}

pub(crate) fn consumer_arn(stream_arn: &str, name: &str, registered_at: Timestamp) -> String {
    format!("{stream_arn}/consumer/{name}:{}", registered_at.0 / 1000)
}

/// The stream and the consumer that an ARN names, and the second in which that was registered.
pub(crate) fn consumer_in(arn: &str) -> Option<(&str, &str, u64)> {
    let (stream, consumer) = stream_in(arn)?.split_once("/consumer/")?;
    let (name, second) = consumer.split_once(':')?;
    Some((stream, name, second.parse().ok()?))
}

/// A key that is not UTF-8 has U+FFFD and two hex digits for each byte that is at fault, so no two such keys look alike.
pub(crate) fn key_as_text(key: &[u8]) -> String {
    if let Ok(text) = str::from_utf8(key) {
        return text.into();
    }
    let escaped = |bytes: &[u8]| String::from_iter(bytes.iter().map(|it| format!("\u{fffd}{it:02x}")));
    let own = escaped("\u{fffd}".as_bytes());
    key.utf8_chunks().map(|it| it.valid().replace('\u{fffd}', &own) + &escaped(it.invalid())).collect()
}

/// A shard's number in its stream. [`Layout`](crate::layout::Layout) says which partition that is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ShardId(pub u64);

impl fmt::Display for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("shardId-")?;
        write_padded(self.0, 12, f)
    }
}

impl FromStr for ShardId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = text.strip_prefix("shardId-").and_then(|digits| digits.parse().ok());
        number.map(Self).ok_or("a shard's id looks like shardId-000000000000")
    }
}

/// A point in Kinesis's 128-bit hash space.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct HashKey(pub u128);

impl fmt::Display for HashKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl FromStr for HashKey {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self).map_err(|_| "a hash key is a decimal number below 2^128")
    }
}

#[derive(Debug, Serialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct HashKeyRange {
    pub starting_hash_key: HashKey,
    pub ending_hash_key: HashKey,
}

/// A record, or the gap before it. It prints as `1`, the offset, `0` for the gap or `1` for the record, and
/// the partition, at fixed widths. Any mark follows.
///
/// A child starts at its parents' highest end, so a key's numbers rise through splits and merges, whether
/// they are compared as numbers or as text. A shard's first and last numbers are gaps, because clients
/// expect to miss nothing by reading *after* its first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SequenceNumber {
    pub offset: Offset,
    pub is_record: bool,
    pub partition: PartitionId,
    /// Partitions' ids begin at 1 in every cluster. This tells clusters apart, if the stream's id does.
    pub mark: Option<u64>,
}

impl SequenceNumber {
    pub fn of(partition: PartitionId, offset: Offset) -> Self {
        Self { offset, is_record: true, partition, mark: None }
    }

    pub fn before(partition: PartitionId, offset: Offset) -> Self {
        Self { offset, is_record: false, partition, mark: None }
    }

    /// A stream's id ends in some bits of its cluster's, unless it is from before cluster version 3.
    pub fn marked(self, StreamId(id): StreamId) -> Self {
        const MARKS: u64 = 1 << 24;
        Self { mark: (id >= MARKS).then_some(id % MARKS), ..self }
    }
}

impl fmt::Display for SequenceNumber {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("1")?;
        write_padded(self.offset, 20, f)?;
        f.write_str(if self.is_record { "1" } else { "0" })?;
        write_padded(self.partition.0, 20, f)?;
        self.mark.map_or(Ok(()), |mark| write_padded(mark, 8, f))
    }
}

impl FromStr for SequenceNumber {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (offset, rest) = text.strip_prefix('1')?.split_at_checked(20)?;
            let (kind, rest) = rest.split_at_checked(1)?;
            let (partition, mark) = rest.split_at_checked(20)?;
            let partition = PartitionId(partition.parse().ok()?);
            Some(Self {
                offset: offset.parse().ok()?,
                is_record: kind == "1",
                partition,
                mark: mark.parse().ok(),
            })
        };
        parse()
            .filter(|number| number.to_string() == text)
            .ok_or("that is not a sequence number of this service")
    }
}

/// The gap before an offset, for a subscription that passes over records until a time. It has that time where a
/// [`SequenceNumber`] has its partition, and is shorter. So it is below every later number, as a number and as text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Waiting {
    pub offset: Offset,
    pub until: Timestamp,
}

impl Waiting {
    const LATEST: u64 = 10u64.pow(19) - 1;

    pub fn parse(text: &str) -> Option<Self> {
        let (offset, until) = text.strip_prefix('1')?.split_at_checked(20)?;
        let waiting = Self { offset: offset.parse().ok()?, until: Timestamp(until.parse().ok()?) };
        (waiting.to_string() == text).then_some(waiting)
    }
}

impl fmt::Display for Waiting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "1{:020}0{:019}", self.offset, self.until.0.min(Self::LATEST))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_have_their_widths_or_more() {
        for n in [0, 7, 10, 10u64.pow(8), 10u64.pow(12), u64::MAX] {
            let number = SequenceNumber { mark: Some(n), ..SequenceNumber::of(PartitionId(n / 3), n) };
            let spelt = [format!("shardId-{n:012}"), format!("1{n:020}1{:020}{n:08}", n / 3)];
            assert_eq!(serde_json::json!([ShardId(n), number]), serde_json::json!(spelt));
        }
    }

    #[test]
    fn keys_that_are_not_text_stay_apart() {
        let keys: [&[u8]; 4] = [b"van\xff", b"van\xfe", b"\xff\xff", b"\xff\xef\xbf\xbdff"];
        let texts = ["van~ff", "van~fe", "~ff~ff", "~ff~ef~bf~bdff"];
        assert_eq!(keys.map(|it| key_as_text(it).replace('\u{fffd}', "~")), texts);
    }
}
