//! How long a stream keeps its records.

use std::time::Duration;

use serde::Deserialize;
use tidelog_protocol::StreamSettings;

use super::{Context, Done};
use crate::error::{Kind, Result};

pub(super) const SHORTEST: Duration = Duration::from_hours(24);
const LONGEST: Duration = Duration::from_hours(365 * 24);

/// Kinesis has no word for "for ever", so a stream that keeps everything shows the longest period there is.
pub(super) fn hours(settings: &StreamSettings) -> u64 {
    settings.retention.age.unwrap_or(LONGEST).as_secs() / 3600
}

/// Sets the retention, if `is_allowed(new, old)`.
async fn retain(context: &Context, hours: u32, is_allowed: fn(&Duration, &Duration) -> bool) -> Result<Done> {
    let age = Duration::from_hours(hours.into());
    let is_in_range = (SHORTEST..=LONGEST).contains(&age);
    Kind::InvalidArgument.unless(is_in_range, "the retention period is from 24 to 8760 hours")?;
    let edit = |settings: &mut StreamSettings| match settings.retention.age.replace(age) {
        old if is_allowed(&age, &old.unwrap_or(Duration::MAX)) => Ok(()),
        Some(old) => Err(Kind::InvalidArgument.because(format!(
            "the stream keeps {} hours, so {hours} is a change the other way",
            old.as_secs() / 3600
        ))),
        None => {
            Err(Kind::InvalidArgument.because("the stream keeps everything, so any period is a decrease"))
        }
    };
    context.configure(edit).await
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct IncreaseStreamRetentionPeriod {
    retention_period_hours: u32,
}

impl IncreaseStreamRetentionPeriod {
    pub(super) async fn run(self, context: &Context) -> Result<Done> {
        retain(context, self.retention_period_hours, Duration::ge).await
    }
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct DecreaseStreamRetentionPeriod {
    retention_period_hours: u32,
}

impl DecreaseStreamRetentionPeriod {
    pub(super) async fn run(self, context: &Context) -> Result<Done> {
        retain(context, self.retention_period_hours, Duration::le).await
    }
}
