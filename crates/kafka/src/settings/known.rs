//! The topic configs that are accepted, and the values that each may have. Any other is refused.

use std::ops::RangeInclusive;

pub(super) const POLICY: &str = "cleanup.policy";
/// Earlier releases took the policy `compact` and kept every record. Such a topic goes on doing so until this is set.
pub(super) const COMPACTS: &str = "tidelog.compaction";
pub(super) const TOMBSTONE_MS: &str = "delete.retention.ms";
pub(super) const MIN_LAG_MS: &str = "min.compaction.lag.ms";
pub(super) const MAX_LAG_MS: &str = "max.compaction.lag.ms";
pub(super) const DIRTY_RATIO: &str = "min.cleanable.dirty.ratio";
pub(super) const SEGMENT_MS: &str = "segment.ms";
pub(super) const SEGMENT_BYTES: &str = "segment.bytes";
pub(super) const RETENTION_MS: &str = "retention.ms";
pub(super) const RETENTION_BYTES: &str = "retention.bytes";
pub(super) const MIN_REPLICAS: &str = "min.insync.replicas";
pub(super) const BATCH_BYTES: &str = "max.message.bytes";
pub(super) const MS_BEFORE: &str = "message.timestamp.before.max.ms";
pub(super) const MS_AFTER: &str = "message.timestamp.after.max.ms";
pub(super) const KEY_SEQ_HEADER: &str = "tidelog.key.seq.header";
pub(super) const KEY_SEQ_WAIT_MS: &str = "tidelog.key.seq.wait.ms";
/// Kafka's default. Any record in a batch of this size is within tidelog's own limit, which no config can raise.
pub(super) const MAX_BATCH_BYTES: i64 = tidelog_protocol::MAX_VALUE_BYTES as i64 + 12;

/// Every node keeps each value.
const MAX_VALUE_BYTES: usize = 200;

/// What a config's value may be.
pub(super) enum Kind {
    Boolean,
    OneOf(&'static [&'static str]),
    Int(RangeInclusive<i64>),
    /// From this number up.
    Long(i64),
    Ratio,
    /// One or more of these.
    List(&'static [&'static str]),
    /// Whatever Kafka has, such as a list of replicas.
    Text,
}

impl Kind {
    pub fn of(name: &str) -> Option<Self> {
        let int = |least| Self::Int(least..=i32::MAX.into());
        Some(match name {
            POLICY => Self::List(&["compact", "delete"]),
            RETENTION_MS => Self::Long(-1),
            RETENTION_BYTES => Self::Long(i64::MIN),
            BATCH_BYTES => Self::Int(0..=MAX_BATCH_BYTES),
            MS_BEFORE | MS_AFTER => Self::Long(0),
            KEY_SEQ_HEADER => Self::Boolean,
            KEY_SEQ_WAIT_MS => Self::Long(-1),
            "message.timestamp.type" => Self::OneOf(&["CreateTime"]),
            COMPACTS => Self::Boolean,
            TOMBSTONE_MS | MIN_LAG_MS => Self::Long(0),
            MAX_LAG_MS | SEGMENT_MS => Self::Long(1),
            DIRTY_RATIO => Self::Ratio,
            SEGMENT_BYTES => int(14),
            // The rest tune how Kafka stores and copies, and no client can tell that they are ignored.
            "compression.type" => Self::OneOf(&["uncompressed", "zstd", "lz4", "snappy", "gzip", "producer"]),
            "file.delete.delay.ms" | "flush.ms" | "segment.jitter.ms" => Self::Long(0),
            "flush.messages" => Self::Long(1),
            "index.interval.bytes" => int(0),
            MIN_REPLICAS => int(1),
            "segment.index.bytes" => int(4),
            "preallocate" | "unclean.leader.election.enable" => Self::Boolean,
            "compression.gzip.level" => Self::Int(-1..=9),
            "compression.lz4.level" => Self::Int(1..=17),
            "compression.zstd.level" => Self::Int(-131_072..=22),
            "local.retention.ms" | "local.retention.bytes" => Self::Long(-2),
            "remote.storage.enable" | "remote.log.copy.disable" | "remote.log.delete.on.disable" => {
                Self::Boolean
            }
            "remote.copy.lag.ms" | "remote.copy.lag.bytes" => Self::Long(-1),
            "leader.replication.throttled.replicas" | "follower.replication.throttled.replicas" => Self::Text,
            // It is for share groups, which are not served.
            "errors.deadletterqueue.group.enable" => Self::Boolean,
            // No batch may unpack to more here.
            "max.decompressed.message.bytes" => int(64 << 20),
            // Kafka 3 lists these. The last has given way to the limits before and after.
            "message.downconversion.enable" => Self::Boolean,
            "message.format.version" => Self::Text,
            "message.timestamp.difference.max.ms" => Self::Long(i64::MAX),
            _ => return None,
        })
    }

    /// The error says what it must be.
    pub fn check(&self, value: &str) -> Result<(), String> {
        let (is_right, rule) = match self {
            Self::Boolean => (value.to_lowercase().parse::<bool>().is_ok(), "true or false".into()),
            Self::OneOf(words) => (words.contains(&value), words.join(" or ")),
            Self::Int(range) => (
                value.parse().is_ok_and(|it| range.contains(&it)),
                format!("a whole number from {} to {}", range.start(), range.end()),
            ),
            Self::Long(least) => {
                (value.parse().is_ok_and(|it: i64| it >= *least), format!("a whole number from {least} up"))
            }
            Self::Text => (true, String::new()),
            Self::Ratio => (value.parse().is_ok_and(|it| (0.0..=1.0).contains(&it)), "from 0 to 1".into()),
            Self::List(words) => {
                (items(value).all(|it| words.contains(&it)), format!("a list of {}", words.join(" or ")))
            }
        };
        match is_right {
            true if value.len() > MAX_VALUE_BYTES => Err(format!("at most {MAX_VALUE_BYTES} bytes")),
            true => Ok(()),
            false => Err(rule),
        }
    }

    /// Kafka's number for it.
    pub fn code(&self) -> i8 {
        match self {
            Self::Boolean => 1,
            Self::OneOf(_) | Self::Text => 2,
            Self::Int(_) => 3,
            Self::Long(_) => 5,
            Self::Ratio => 6,
            Self::List(_) => 7,
        }
    }
}

pub(super) fn items(list: &str) -> impl Iterator<Item = &str> {
    list.split(',').map(str::trim)
}
