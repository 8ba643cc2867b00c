//! Retention and tags. Each change reads the stream's settings and writes them back.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_protocol::StreamSettings;

use super::{Context, Done, page, page_size};
use crate::error::{Kind, Result};

pub(super) const SHORTEST_RETENTION: Duration = Duration::from_hours(24);
const LONGEST_RETENTION: Duration = Duration::from_hours(365 * 24);
const MAX_TAGS: usize = 50;

pub(super) type Tags = BTreeMap<String, String>;

async fn settings(context: &Context<'_>) -> Result<StreamSettings> {
    Ok(context.session.admin.describe(context.stream()?, false).await?.stream.settings)
}

async fn change(context: &Context<'_>, edit: impl FnOnce(&mut StreamSettings) -> Result<()>) -> Result<Done> {
    let mut settings = settings(context).await?;
    edit(&mut settings)?;
    context.session.admin.configure_stream(context.stream()?, settings).await?;
    Ok(Done {})
}

/// Kinesis has no word for "for ever", so a stream that keeps everything shows the longest period there is.
pub(super) fn retention_hours(settings: &StreamSettings) -> u64 {
    settings.retention.age.unwrap_or(LONGEST_RETENTION).as_secs() / 3600
}

/// Sets the retention, if `is_allowed(new, old)`.
async fn retain(
    context: &Context<'_>,
    hours: u32,
    is_allowed: fn(&Duration, &Duration) -> bool,
) -> Result<Done> {
    let age = Duration::from_hours(hours.into());
    let is_in_range = (SHORTEST_RETENTION..=LONGEST_RETENTION).contains(&age);
    Kind::InvalidArgument.unless(is_in_range, "the retention period is from 24 to 8760 hours")?;
    change(context, |settings| match settings.retention.age.replace(age) {
        old if is_allowed(&age, &old.unwrap_or(Duration::MAX)) => Ok(()),
        Some(old) => Err(Kind::InvalidArgument.because(format!(
            "the stream keeps {} hours, so {hours} is a change the other way",
            old.as_secs() / 3600
        ))),
        None => {
            Err(Kind::InvalidArgument.because("the stream keeps everything, so any period is a decrease"))
        }
    })
    .await
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct IncreaseStreamRetentionPeriod {
    retention_period_hours: u32,
}

impl IncreaseStreamRetentionPeriod {
    pub(super) async fn run(self, context: &Context<'_>) -> Result<Done> {
        retain(context, self.retention_period_hours, Duration::ge).await
    }
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct DecreaseStreamRetentionPeriod {
    retention_period_hours: u32,
}

impl DecreaseStreamRetentionPeriod {
    pub(super) async fn run(self, context: &Context<'_>) -> Result<Done> {
        retain(context, self.retention_period_hours, Duration::le).await
    }
}

pub(super) fn add_tags(settings: &mut StreamSettings, tags: Tags) -> Result<()> {
    let fits = |(key, value): (&String, &String)| {
        (1..=128).contains(&key.chars().count()) && value.chars().count() <= 256
    };
    Kind::Validation
        .unless(tags.iter().all(fits), "a tag's key is 1 to 128 characters, and its value at most 256")?;
    settings.tags.extend(tags);
    Kind::InvalidArgument.unless(settings.tags.len() <= MAX_TAGS, "a stream has at most 50 tags")
}

pub(crate) type TagResource = AddTagsToStream;

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct AddTagsToStream {
    tags: Tags,
}

impl AddTagsToStream {
    pub(super) async fn run(self, context: &Context<'_>) -> Result<Done> {
        change(context, |settings| add_tags(settings, self.tags)).await
    }
}

pub(crate) type UntagResource = RemoveTagsFromStream;

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct RemoveTagsFromStream {
    tag_keys: Vec<String>,
}

impl RemoveTagsFromStream {
    pub(super) async fn run(self, context: &Context<'_>) -> Result<Done> {
        change(context, |settings| {
            settings.tags.retain(|key, _| !self.tag_keys.contains(key));
            Ok(())
        })
        .await
    }
}

pub(crate) type ListTagsForResource = ListTagsForStream;

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct ListTagsForStream {
    exclusive_start_tag_key: Option<String>,
    limit: Option<u32>,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct TagList {
    tags: Vec<Tag>,
    has_more_tags: bool,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct Tag {
    key: String,
    value: String,
}

impl ListTagsForStream {
    pub(super) async fn run(self, context: &Context<'_>) -> Result<TagList> {
        let (size, after) = (page_size(self.limit, MAX_TAGS)?, self.exclusive_start_tag_key.as_ref());
        let all = settings(context).await?.tags.into_iter().map(|(key, value)| Tag { key, value });
        let (tags, has_more_tags) = page(all.filter(|tag| Some(&tag.key) > after), size);
        Ok(TagList { tags, has_more_tags })
    }
}
