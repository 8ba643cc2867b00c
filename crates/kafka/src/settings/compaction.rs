//! A topic's [`Compaction`], under the names of Kafka's configs.

use std::time::Duration;

use tidelog_protocol::Compaction;

use super::known::{DIRTY_RATIO, MAX_LAG_MS, MIN_LAG_MS, SEGMENT_BYTES, SEGMENT_MS, TOMBSTONE_MS};

/// Kafka's way to say that there is no longest lag.
const NEVER: Duration = Duration::from_millis(i64::MAX as u64);

/// The value has been checked, and `None` is the default. Any other config is left alone.
pub(super) fn set(compaction: &mut Compaction, name: &str, value: Option<&str>) {
    let (default, number) = (Compaction::default(), value.and_then(|it| it.parse::<u64>().ok()));
    let time = number.map(Duration::from_millis);
    match name {
        TOMBSTONE_MS => compaction.tombstone_life = time.unwrap_or(default.tombstone_life),
        MIN_LAG_MS => compaction.min_lag = time.unwrap_or(default.min_lag),
        MAX_LAG_MS => compaction.max_lag = time.filter(|it| *it < NEVER),
        DIRTY_RATIO => {
            compaction.dirty_ratio = value.and_then(|it| it.parse().ok()).unwrap_or(default.dirty_ratio)
        }
        SEGMENT_MS => compaction.segment_age = time.unwrap_or(default.segment_age),
        SEGMENT_BYTES => compaction.segment_bytes = number.unwrap_or(default.segment_bytes),
        _ => {}
    }
}

pub(super) fn values(compaction: &Compaction) -> [(&'static str, String); 6] {
    let ms = |time: Duration| time.as_millis().to_string();
    [
        (TOMBSTONE_MS, ms(compaction.tombstone_life)),
        (MAX_LAG_MS, ms(compaction.max_lag.unwrap_or(NEVER))),
        (DIRTY_RATIO, format!("{:?}", compaction.dirty_ratio)),
        (MIN_LAG_MS, ms(compaction.min_lag)),
        (SEGMENT_BYTES, compaction.segment_bytes.to_string()),
        (SEGMENT_MS, ms(compaction.segment_age)),
    ]
}
