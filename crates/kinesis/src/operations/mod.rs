//! The operations. Each is a type with its request's fields, and a `run` that gives its answer.

mod descriptions;
mod get;
mod iterators;
mod put;
mod resharding;
mod retention;
mod shards;
mod streams;
mod tags;

use std::sync::{Arc, OnceLock};

use axum::body::Body;
use serde::{Deserialize, Serialize};
use tidelog_protocol::{Stream, StreamSettings};

use crate::encoding::Encoding;
use crate::error::{Kind, Result};
use crate::names;
use crate::room::Space;
use crate::session::Session;

const TARGET_PREFIX: &str = "Kinesis_20131202.";
/// For any request that carries no records. Short strings take many times their size once decoded.
const MAX_SMALL_BODY_BYTES: usize = 256 << 10;
/// An answer stops at the record that brings it to this size.
const LONG_ANSWER_BYTES: usize = 1 << 20;

macro_rules! operations {
    ($($module:ident::{$($name:ident),*}),* $(,)?) => {
        #[derive(Debug)]
        pub(crate) enum Operation {
            $($($name($module::$name),)*)*
        }

        impl Operation {
            pub const NAMES: &[&str] = &[$($(stringify!($name),)*)*];

            fn named(name: &str, encoding: Encoding, body: &[u8]) -> Option<Result<Self>> {
                match name {
                    $($(stringify!($name) => Some(encoding.decode(body).map(Self::$name)),)*)*
                    _ => None,
                }
            }

            pub async fn run(self, context: Context, encoding: Encoding) -> Result<Body> {
                let answer = match self {
                    $($(Self::$name(request) => encoding.encode(&Box::pin(request.run(&context)).await?),)*)*
                };
                Ok(match context.space.into_inner() {
                    Some(space) => space.hold(answer).into(),
                    None => answer.into(),
                })
            }
        }
    };
}

operations! {
    streams::{CreateStream, DeleteStream},
    descriptions::{ListStreams, DescribeStream, DescribeStreamSummary},
    shards::{ListShards},
    put::{PutRecord, PutRecords},
    iterators::{GetShardIterator},
    get::{GetRecords},
    resharding::{SplitShard, MergeShards, UpdateShardCount},
    retention::{IncreaseStreamRetentionPeriod, DecreaseStreamRetentionPeriod},
    tags::{AddTagsToStream, RemoveTagsFromStream, ListTagsForStream},
    tags::{TagResource, UntagResource, ListTagsForResource},
}

impl Operation {
    /// The request whose `X-Amz-Target` is `target`.
    pub fn decode(target: &str, encoding: Encoding, body: &[u8]) -> Result<Self> {
        let name = target.strip_prefix(TARGET_PREFIX).unwrap_or_default();
        let fits = body.len() <= MAX_SMALL_BODY_BYTES || name.starts_with("PutRecord");
        Kind::Validation.unless(fits, "a request without records is at most 256 KiB")?;
        Self::named(name, encoding, body).unwrap_or_else(|| {
            let served = Self::NAMES.join(", ");
            Err(Kind::UnknownOperation
                .because(format!("tidelog does not serve `{target}`. It serves {served}")))
        })
    }
}

/// The ways in which any request may name its stream.
#[derive(Debug, Deserialize)]
pub(crate) struct Subject {
    #[serde(rename = "StreamName")]
    name: Option<String>,
    #[serde(rename = "StreamARN", alias = "ResourceARN")]
    arn: Option<String>,
}

impl Subject {
    /// The stream's name, if the request gives one.
    pub fn stream(&self) -> Result<Option<&str>> {
        let not_an_arn =
            || Kind::Validation.because("a stream's ARN is arn:aws:kinesis:REGION:ACCOUNT:stream/NAME");
        let by_arn =
            self.arn.as_deref().map(|arn| names::stream_in(arn).ok_or_else(not_an_arn)).transpose()?;
        let Some(name) = self.name.as_deref().or(by_arn) else { return Ok(None) };
        let agree = by_arn.is_none_or(|other| other == name);
        Kind::InvalidArgument.unless(agree, "StreamName and StreamARN name different streams")?;
        Stream::check_name(name).map_err(|rule| Kind::Validation.because(rule))?;
        Ok(Some(name))
    }
}

/// What an operation has to work with, besides its own fields.
pub(crate) struct Context {
    session: Arc<Session>,
    subject: Subject,
    region: String,
    /// For an answer that may be long.
    space: OnceLock<Space>,
}

impl Context {
    pub fn new(session: Arc<Session>, subject: Subject, region: &str) -> Self {
        Self { session, subject, region: region.into(), space: OnceLock::new() }
    }

    /// An operation calls this before it fetches what may make a long answer.
    async fn make_room(&self) -> Result<()> {
        let space = self.session.answers.reserve(LONG_ANSWER_BYTES).await?;
        self.space.get_or_init(|| space);
        Ok(())
    }

    fn stream(&self) -> Result<&str> {
        self.subject.stream()?.ok_or_else(|| Kind::InvalidArgument.because("give StreamName or StreamARN"))
    }

    /// For a request whose token says which stream it is about.
    fn check_stream_is(&self, stream: &str) -> Result<()> {
        let agree = self.subject.stream()?.is_none_or(|named| named == stream);
        Kind::InvalidArgument.unless(agree, "that token is of another stream")
    }

    fn arn(&self, stream: &str) -> String {
        names::arn(&self.region, stream)
    }

    async fn settings(&self) -> Result<StreamSettings> {
        Ok(self.session.admin.describe(self.stream()?, false).await?.stream.settings)
    }

    /// Reads the stream's settings and writes them back, so it may undo a change that is made in between.
    async fn configure(&self, edit: impl FnOnce(&mut StreamSettings) -> Result<()>) -> Result<Done> {
        let mut settings = self.settings().await?;
        edit(&mut settings)?;
        self.session.admin.configure_stream(self.stream()?, settings).await?;
        Ok(Done {})
    }
}

/// The answer of an operation that has nothing to say.
#[derive(Serialize)]
struct Done {}

/// How many items a page has. Kinesis lets a client ask for up to 10,000 of anything, and may give fewer.
fn page_size(asked: Option<u32>, most: usize) -> Result<usize> {
    let is_allowed = asked.is_none_or(|asked| (1..=10_000).contains(&asked));
    Kind::Validation.unless(is_allowed, "a limit is from 1 to 10000")?;
    Ok(asked.map_or(most, |asked| most.min(asked as usize)))
}

/// The first `size` of `items`, and whether there are more.
fn page<T>(mut items: impl Iterator<Item = T>, size: usize) -> (Vec<T>, bool) {
    (items.by_ref().take(size).collect(), items.next().is_some())
}
