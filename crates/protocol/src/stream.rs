//! Streams and their settings.

mod compaction;
mod legacy;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::compaction::Compaction;
use crate::{HashFunction, KinesisState, Numbered, StreamId, Timestamp};

/// A named log, whose open partitions tile the hash space.
#[derive(Clone, Debug, PartialEq, Numbered)]
#[named_in_text]
pub struct Stream {
    /// Its identity.
    pub id: StreamId,
    /// What people call it.
    pub name: String,
    /// How it places keys.
    pub hash: HashFunction,
    /// When it was made.
    pub created_at: Timestamp,
    /// What may be changed later.
    pub settings: StreamSettings,
    /// Whether earlier settings let keys expire, so that some may have been forgotten.
    pub had_key_expiry: bool,
    /// What the Kinesis API keeps.
    pub kinesis: Box<KinesisState>,
}

impl Stream {
    /// Whether it has a key expiry, or has had one.
    pub fn may_forget_keys(&self) -> bool {
        self.had_key_expiry || self.settings.key_expiry.is_some()
    }

    /// The offset of its first records. That is zero, unless it is a topic that has the name of a deleted one: it then
    /// begins above all of that one's offsets, so a consumer that still has one of those reads it from its start.
    pub fn first_offset(&self) -> crate::Offset {
        self.settings.added.first_offset
    }

    /// The slot offset below which a topic's records have been deleted on request, or zero.
    pub fn slot_start(&self, slot: u32) -> u64 {
        self.settings.added.slot_starts.get(&slot).copied().unwrap_or(0)
    }

    /// Whether a stream may be called `name`, and if not, what the rule is. It is Kinesis's rule too.
    pub fn check_name(name: &str) -> Result<(), &'static str> {
        let is_plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "_-.".contains(c));
        let rule = "a stream's name is 1 to 128 letters, digits, `_`, `-` or `.`";
        if is_plain && (1..=128).contains(&name.len()) { Ok(()) } else { Err(rule) }
    }
}

/// How a stream is kept.
#[derive(Clone, Debug, PartialEq, Numbered)]
#[legacy(legacy)]
#[named_in_text]
pub struct StreamSettings {
    /// How many nodes hold each partition.
    pub replicas: u8,
    /// Without this, it splits and merges only when told to.
    pub autoscale: Option<Autoscale>,
    /// When sealed partitions are deleted.
    pub retention: Retention,
    /// A partition rolls once it holds this much.
    pub roll_bytes: u64,
    /// A partition that has records rolls once it is this old. Only what is sealed can be archived, so without
    /// this a cluster that has an object store rolls it ten minutes after its first record.
    pub roll_age: Option<Duration>,
    /// How long after its seal nodes keep a partition that is in the object store.
    pub local_retention: Duration,
    /// A key's `key_seq` may be forgotten once it has had no record for this long. A resend that comes
    /// later than that is stored again. By default, keys are never forgotten.
    pub key_expiry: Option<Duration>,
    /// Labels for people and tools.
    pub tags: BTreeMap<String, String>,
    /// The settings that came with cluster version 4.
    pub added: Box<AddedSettings>,
    /// The [retention's limit](Retention::bytes) counts the bytes that records are stored in, as Kafka's `retention.bytes` does,
    /// and each of a topic's slots keeps an equal share of it.
    /// Otherwise it counts them before compression.
    #[number(1)]
    pub retains_stored_bytes: bool,
    /// How long a silent sender repeats a reading before its key goes past the numbers that it skips. By default the key
    /// waits for those for ever, [unless they may have been lost](crate::KEY_SEQ_WAIT_AFTER_A_LOSS).
    #[number(2)]
    pub key_seq_wait: Option<Duration>,
    /// The topic's configs as Kafka's clients have set them, so that they read back. Nothing goes by these.
    #[number(3)]
    pub kafka_configs: BTreeMap<String, String>,
}

/// The settings that came with cluster version 4. A stream from before then has the defaults.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AddedSettings {
    /// See [`Stream::first_offset`]. The map sets it when the stream is made, and ignores what a client gives.
    pub first_offset: crate::Offset,
    /// Whether and when a topic is compacted.
    pub compaction: Compaction,
    /// See [`Stream::slot_start`]. Only the map sets these too.
    pub slot_starts: BTreeMap<u32, u64>,
}

impl Stream {
    /// It tells these settings, of this very stream, from any others.
    pub fn settings_digest(&self) -> crate::Digest {
        crate::Digest(self.id.0).then(&legacy::bytes_for_a_digest(&self.settings))
    }
}

/// Only Kafka's gateway heeds this setting, so it is kept in a tag, as its other configs are.
const KEY_SEQ_HEADER_TAG: &str = "kafka.tidelog.key.seq.header";

impl StreamSettings {
    /// Whether Kafka's clients give and get a record's `key_seq` as [a header](crate::KEY_SEQ_HEADER).
    pub fn has_key_seq_header(&self) -> bool {
        self.tags.get(KEY_SEQ_HEADER_TAG).is_some_and(|it| it == "true")
    }

    /// Whether it has ever been so. Records that were saved then have the header only as their `key_seq`.
    pub fn has_had_key_seq_header(&self) -> bool {
        self.tags.contains_key(KEY_SEQ_HEADER_TAG)
    }

    /// Keeps the note that the `earlier` settings have had that header, unless it would pass a limit. Saved records need it.
    pub fn keep_history_of(&mut self, earlier: &Self) {
        if earlier.has_had_key_seq_header() && !self.has_had_key_seq_header() {
            self.tags.insert(KEY_SEQ_HEADER_TAG.into(), false.to_string());
            if self.check().is_err() {
                self.tags.remove(KEY_SEQ_HEADER_TAG);
            }
        }
    }

    /// Turns that on or off.
    pub fn set_key_seq_header(&mut self, is_on: bool) {
        if is_on || self.has_had_key_seq_header() {
            self.tags.insert(KEY_SEQ_HEADER_TAG.into(), is_on.to_string());
        }
    }

    /// Whether some record or key would go sooner than under `other`.
    pub fn keeps_less_than(&self, other: &Self) -> bool {
        fn is_less<T: Ord>(limit: Option<T>, other: Option<T>) -> bool {
            limit.is_some_and(|limit| other.is_none_or(|other| limit < other))
        }
        is_less(self.retention.age, other.retention.age)
            || is_less(self.retention.bytes, other.retention.bytes)
            || self.retention.bytes.is_some() && other.retains_stored_bytes && !self.retains_stored_bytes
            || is_less(self.key_expiry, other.key_expiry)
            || self.added.compaction.is_on && !other.added.compaction.is_on
    }
}

impl Default for StreamSettings {
    fn default() -> Self {
        Self {
            replicas: 3,
            autoscale: None,
            retention: Retention::default(),
            retains_stored_bytes: false,
            roll_bytes: 1 << 30,
            roll_age: None,
            local_retention: Duration::from_hours(4),
            key_expiry: None,
            tags: BTreeMap::new(),
            added: Box::default(),
            key_seq_wait: None,
            kafka_configs: BTreeMap::new(),
        }
    }
}

/// How many partitions a stream should have for its load. Whichever rate asks for more wins.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Autoscale {
    /// The fewest open partitions.
    pub min: u32,
    /// The most open partitions.
    pub max: u32,
    /// The records a second that one partition should carry.
    pub records_per_s: Option<f64>,
    /// The bytes a second that one partition should carry.
    pub bytes_per_s: Option<f64>,
    /// How long the load must have stayed low before partitions merge.
    pub merge_delay: Duration,
}

impl Autoscale {
    /// The target of a stream that autoscales and names none.
    pub const DEFAULT_RECORDS_PER_S: f64 = 10_000.0;
    /// Long enough that bursts which come every few minutes find their partitions still there.
    pub const DEFAULT_MERGE_DELAY: Duration = Duration::from_secs(600);
    /// It takes this long to tell a fall in load from a stall.
    pub const MIN_MERGE_DELAY: Duration = Duration::from_secs(4);
}

/// How much history a stream keeps. By default, all of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// Records older than this may be deleted.
    pub age: Option<Duration>,
    /// The oldest records may be deleted once the stream holds more than this, counting one copy.
    pub bytes: Option<u64>,
}
