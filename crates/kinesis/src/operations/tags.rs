//! A stream's tags, under their older operations' names and their newer ones.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidelog_protocol::StreamSettings;

use super::{Context, Done, page, page_size};
use crate::error::{Kind, Result};

const MAX_TAGS: usize = 50;

pub(super) type Tags = BTreeMap<String, String>;

pub(super) fn add(settings: &mut StreamSettings, tags: Tags) -> Result<()> {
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
    pub(super) async fn run(self, context: &Context) -> Result<Done> {
        context.configure(|settings| add(settings, self.tags.clone())).await
    }
}

pub(crate) type UntagResource = RemoveTagsFromStream;

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct RemoveTagsFromStream {
    tag_keys: Vec<String>,
}

impl RemoveTagsFromStream {
    pub(super) async fn run(self, context: &Context) -> Result<Done> {
        context
            .configure(|settings| {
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
    pub(super) async fn run(self, context: &Context) -> Result<TagList> {
        let (size, after) = (page_size(self.limit, MAX_TAGS)?, self.exclusive_start_tag_key.as_ref());
        let all = context.settings().await?.tags.into_iter().map(|(key, value)| Tag { key, value });
        let (tags, has_more_tags) = page(all.filter(|tag| Some(&tag.key) > after), size);
        Ok(TagList { tags, has_more_tags })
    }
}
