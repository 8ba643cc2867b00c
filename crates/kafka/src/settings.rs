//! A stream's settings, under the names of Kafka's topic configs.

use std::time::Duration;

use kafka_protocol::ResponseError::InvalidConfig;
use tidelog_protocol::{MAX_VALUE_BYTES, Retention, Slots, StreamSettings};

use crate::error::{Error, Result};

/// What one topic's settings take in an answer, before and after that is encoded.
pub(crate) const DESCRIPTION_BYTES: usize = 2 << 10;

/// Connect will not start unless it is told `compact`. Nothing is compacted: such a topic keeps every record.
const POLICY: &str = "cleanup.policy";
/// The stream's tag that remembers it.
const POLICY_TAG: &str = "kafka.cleanup.policy";
/// These tags keep a retention that is set through Kafka, for as long as the policy lets nothing be deleted.
const AGE_TAG: &str = "kafka.retention.ms";
const BYTES_TAG: &str = "kafka.retention.bytes";
const SET_FOR_TOPIC: i8 = 1;
const DEFAULT: i8 = 5;

/// These tune how Kafka stores and copies. Programs set them as a matter of course, so they are accepted.
const IGNORED: &[&str] = &[
    "compression.type",
    "delete.retention.ms",
    "file.delete.delay.ms",
    "flush.messages",
    "flush.ms",
    "index.interval.bytes",
    "max.compaction.lag.ms",
    "max.message.bytes",
    "message.timestamp.after.max.ms",
    "message.timestamp.before.max.ms",
    "min.cleanable.dirty.ratio",
    "min.compaction.lag.ms",
    "min.insync.replicas",
    "preallocate",
    "segment.bytes",
    "segment.index.bytes",
    "segment.jitter.ms",
    "segment.ms",
    "unclean.leader.election.enable",
];

#[derive(Debug)]
pub(crate) struct Settings {
    pub stream: StreamSettings,
    pub slots: Slots,
}

pub(crate) struct Setting {
    pub name: &'static str,
    pub value: String,
    pub source: i8,
}

impl Settings {
    /// A value of `None` restores the default.
    pub fn change<'a>(&mut self, changes: impl Iterator<Item = (&'a str, Option<&'a str>)>) -> Result<()> {
        // On a topic that is compact already, only tidelog's own commands can have set one. That holds.
        let mut kept = if self.is_compact() { self.stream.retention } else { Retention::default() };
        self.stream.retention = self.retention();
        self.stream.tags.retain(|tag, _| ![AGE_TAG, BYTES_TAG].contains(&tag.as_str()));
        for (name, value) in changes {
            kept.age.take_if(|_| name == "retention.ms");
            kept.bytes.take_if(|_| name == "retention.bytes");
            self.set(name, value).ok_or_else(|| {
                Error::new(
                    InvalidConfig,
                    format!("tidelog has no `{name:.64}={:.64}`", value.unwrap_or_default()),
                )
            })?;
        }
        if self.is_compact() {
            let Retention { age, bytes } = std::mem::replace(&mut self.stream.retention, kept);
            let age =
                age.filter(|_| kept.age.is_none()).map(|it| (AGE_TAG.into(), it.as_millis().to_string()));
            let bytes = bytes.filter(|_| kept.bytes.is_none()).map(|it| (BYTES_TAG.into(), it.to_string()));
            self.stream.tags.extend(age.into_iter().chain(bytes));
        }
        Ok(())
    }

    fn is_compact(&self) -> bool {
        self.stream.tags.get(POLICY_TAG).is_some_and(|policy| policy == "compact")
    }

    /// The stream's own, or else the one that waits for the policy to change.
    fn retention(&self) -> Retention {
        let StreamSettings { retention, tags, .. } = &self.stream;
        let waiting = |tag| tags.get(tag).filter(|_| self.is_compact())?.parse().ok();
        Retention {
            age: retention.age.or(waiting(AGE_TAG).map(Duration::from_millis)),
            bytes: retention.bytes.or(waiting(BYTES_TAG)),
        }
    }

    fn set(&mut self, name: &str, value: Option<&str>) -> Option<()> {
        let StreamSettings { retention, tags, .. } = &mut self.stream;
        let limit = || value.unwrap_or("-1").parse::<i64>().ok().map(|it| u64::try_from(it).ok());
        match (name, value) {
            ("retention.ms", _) => retention.age = limit()?.map(Duration::from_millis),
            // Kafka's limit is for each partition.
            ("retention.bytes", _) => {
                retention.bytes = limit()?.map(|it| it.saturating_mul(self.slots.count().into()))
            }
            (POLICY, None | Some("delete")) => drop(tags.remove(POLICY_TAG)),
            (POLICY, Some(policy @ ("compact" | "compact,delete" | "delete,compact"))) => {
                tags.insert(POLICY_TAG.into(), policy.into());
            }
            ("message.timestamp.type", None | Some("CreateTime")) => {}
            _ => return IGNORED.contains(&name).then_some(()),
        }
        Some(())
    }

    pub fn describe(&self) -> impl Iterator<Item = Setting> {
        let (StreamSettings { tags, replicas, .. }, retention) = (&self.stream, self.retention());
        let setting = |name, set: Option<String>, default: &dyn ToString| match set {
            Some(value) => Setting { name, value, source: SET_FOR_TOPIC },
            None => Setting { name, value: default.to_string(), source: DEFAULT },
        };
        let slot_bytes = retention.bytes.map(|bytes| bytes / u64::from(self.slots.count()));
        [
            setting(POLICY, tags.get(POLICY_TAG).cloned(), &"delete"),
            setting("compression.type", None, &"uncompressed"),
            setting("max.message.bytes", None, &MAX_VALUE_BYTES),
            setting("message.timestamp.type", None, &"CreateTime"),
            setting("min.insync.replicas", None, &(replicas / 2 + 1)),
            setting("retention.bytes", slot_bytes.map(|it| it.to_string()), &-1),
            setting("retention.ms", retention.age.map(|age| age.as_millis().to_string()), &-1),
        ]
        .into_iter()
    }
}
