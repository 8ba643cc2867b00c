//! What a stream's settings may be, in any cluster.

use crate::wire::Refusal;
use crate::{Autoscale, StreamSettings};

/// The most open partitions that a stream may have.
pub const MAX_PARTITIONS: u32 = 16_384;
const MAX_TAGS: usize = 50;
const MAX_TAG_BYTES: usize = 512;

impl StreamSettings {
    /// Fails if no cluster would take them.
    pub fn check(&self) -> Result<(), Refusal> {
        let StreamSettings { autoscale, retention, roll_bytes, tags, .. } = self;
        autoscale.iter().try_for_each(check_autoscale)?;
        require(*roll_bytes > 0, || "the size at which partitions roll must be above zero".into())?;
        require(retention.age.is_none_or(|age| !age.is_zero()) && retention.bytes != Some(0), || {
            "a retention of zero would delete everything: leave it out to keep everything".into()
        })?;
        require((0.0..=1.0).contains(&self.added.compaction.dirty_ratio), || {
            "the dirty ratio must be from 0 to 1".into()
        })?;
        let configs_bytes: usize =
            self.kafka_configs.iter().map(|(name, value)| 32 + name.len() + value.len()).sum();
        require(configs_bytes <= 8 << 10, || "a topic has at most 8 KiB of Kafka's configs".into())?;
        let are_short = tags.iter().all(|(key, value)| key.len() + value.len() <= MAX_TAG_BYTES);
        require(are_short && tags.len() <= MAX_TAGS, || {
            format!("a stream has at most {MAX_TAGS} tags, each of at most {MAX_TAG_BYTES} bytes")
        })
    }
}

fn check_autoscale(scale: &Autoscale) -> Result<(), Refusal> {
    let Autoscale { min, max, records_per_s, bytes_per_s, merge_delay } = *scale;
    require(merge_delay >= Autoscale::MIN_MERGE_DELAY, || {
        format!("the merge delay must be at least {:?}", Autoscale::MIN_MERGE_DELAY)
    })?;
    require(1 <= min && min <= max && max <= MAX_PARTITIONS, || {
        format!("autoscaling needs MIN..MAX with 1 <= MIN <= MAX <= {MAX_PARTITIONS}, not {min}..{max}")
    })?;
    let mut rates = records_per_s.iter().chain(&bytes_per_s).peekable();
    require(rates.peek().is_some() && rates.all(|rate| rate.is_normal() && *rate > 0.0), || {
        "autoscaling needs a rate above zero for one partition to carry: pass --partition-rate".into()
    })
}

fn require(holds: bool, complaint: impl FnOnce() -> String) -> Result<(), Refusal> {
    if holds { Ok(()) } else { Err(Refusal::Invalid(complaint())) }
}
