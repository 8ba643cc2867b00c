//! The operations. Each is a type with its request's fields, and a `run` that gives its answer.

mod consumers;
mod descriptions;
mod get;
mod gone;
mod iterators;
mod placing;
mod put;
mod rescaling;
mod resharding;
mod retention;
mod shards;
mod streams;
mod subscribe;
mod tags;

use std::sync::{Arc, Mutex};

use axum::body::Bytes;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use tidelog_client::{Admin, Error as ClientError};
use tidelog_protocol::wire::{AdminChange, AdminResponse, Nonce, Refusal, ReshardOutcome};
use tidelog_protocol::{KinesisChange, Stream, StreamId, StreamSettings};

use crate::calls::CallId;
use crate::encoding::Encoding;
use crate::error::{Error, Kind, Result};
use crate::late::Times;
use crate::names;
use crate::quota::WriteQuota;
use crate::receipts::Forms;
use crate::room::{self, Space};
use crate::session::{Session, lock};

const TARGET_PREFIX: &str = "Kinesis_20131202.";
/// For any request that carries no records. Short strings take many times their size once decoded.
const MAX_SMALL_BODY_BYTES: usize = 256 << 10;
/// An answer stops at the record that brings it to this size.
const LONG_ANSWER_BYTES: usize = 1 << 20;

/// Those that change a stream which exists. `DeleteStream` is judged by the look-up that gives it the stream's id.
const CHANGES: [&str; 11] = [
    "AddTagsToStream",
    "DecreaseStreamRetentionPeriod",
    "DeregisterStreamConsumer",
    "IncreaseStreamRetentionPeriod",
    "MergeShards",
    "RegisterStreamConsumer",
    "RemoveTagsFromStream",
    "SplitShard",
    "TagResource",
    "UntagResource",
    "UpdateShardCount",
];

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

            pub async fn run(self, context: Context, encoding: Encoding) -> Result<Response> {
                let is_real = context.subject.is_dry_run != Some(true);
                Kind::Validation.unless(is_real, "tidelog does not serve DryRun, and has done nothing")?;
                match self {
                    $($(Self::$name(request) => {
                        let context = Context { operation: stringify!($name), ..context };
                        if CHANGES.contains(&stringify!($name)) {
                            Box::pin(context.judge_lateness(stringify!($name))).await?;
                        }
                        let answer = Box::pin(request.run(&context)).await?;
                        Ok(answer.respond(context, encoding))
                    })*)*
                }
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
    consumers::{RegisterStreamConsumer, DeregisterStreamConsumer, DescribeStreamConsumer, ListStreamConsumers},
    subscribe::{SubscribeToShard},
    resharding::{SplitShard, MergeShards},
    rescaling::{UpdateShardCount},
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

/// The ways in which any request may name its stream, or say to leave it alone.
#[derive(Debug, Deserialize)]
pub(crate) struct Subject {
    #[serde(rename = "StreamName")]
    name: Option<String>,
    #[serde(rename = "StreamARN", alias = "ResourceARN")]
    arn: Option<String>,
    #[serde(rename = "ConsumerARN")]
    consumer_arn: Option<String>,
    #[serde(rename = "DryRun")]
    is_dry_run: Option<bool>,
}

impl Subject {
    fn consumer(&self) -> Result<Option<(&str, &str, u64)>> {
        let not_an_arn =
            || Kind::Validation.because("a consumer's ARN is its stream's, and then /consumer/NAME:TIME");
        self.consumer_arn.as_deref().map(|arn| names::consumer_in(arn).ok_or_else(not_an_arn)).transpose()
    }

    /// The stream's name, if the request gives one.
    pub fn stream(&self) -> Result<Option<&str>> {
        let not_an_arn =
            || Kind::Validation.because("a stream's ARN is arn:aws:kinesis:REGION:ACCOUNT:stream/NAME");
        let by_arn =
            self.arn.as_deref().map(|arn| names::stream_in(arn).ok_or_else(not_an_arn)).transpose()?;
        let mut names = self.name.as_deref().into_iter().chain(by_arn).chain(self.consumer()?.map(|it| it.0));
        let Some(name) = names.next() else { return Ok(None) };
        Kind::InvalidArgument
            .unless(names.all(|other| other == name), "the request names different streams")?;
        Stream::check_name(name).map_err(|rule| Kind::Validation.because(rule))?;
        Ok(Some(name))
    }
}

/// What an operation has to work with, besides its own fields.
pub(crate) struct Context {
    session: Arc<Session>,
    subject: Subject,
    /// Its name, once it runs.
    operation: &'static str,
    region: String,
    /// What an SDK's retries of it have in common.
    call: Option<CallId>,
    /// Which of those attempts it is, from 1.
    attempt: u32,
    is_from_kpl: bool,
    /// If it is signed.
    times: Option<Times>,
    /// For an answer that may be long.
    space: Mutex<Option<Space>>,
    /// Keeps a stopping node running until the answer has been sent.
    write: Option<Arc<dyn Send + Sync>>,
    quota: Option<WriteQuota>,
    /// If the call has an id.
    receipts: Option<Forms>,
}

impl Context {
    pub fn new(
        session: Arc<Session>,
        subject: Subject,
        region: &str,
        (call, attempt): (Option<CallId>, u32),
        is_from_kpl: bool,
    ) -> Self {
        Self {
            session,
            subject,
            operation: "",
            region: region.into(),
            call,
            attempt,
            is_from_kpl,
            times: None,
            space: Mutex::default(),
            write: None,
            quota: None,
            receipts: None,
        }
    }

    pub fn dated(self, times: Option<Times>) -> Self {
        Self { times, ..self }
    }

    pub fn writing(
        self,
        write: Option<Box<dyn Send + Sync>>,
        quota: Option<WriteQuota>,
        receipts: Option<Forms>,
    ) -> Self {
        Self { write: write.map(Into::into), quota, receipts, ..self }
    }

    /// An operation calls this before it fetches what may make a long answer.
    async fn make_room(&self, bytes: usize) -> Result<()> {
        let space = self.session.answers.reserve(bytes).await?;
        *lock(&self.space) = Some(space);
        Ok(())
    }

    /// Such a list can be far longer than the answer that is made from it, so a caller has one at a time.
    async fn wait_to_list_all(&self) -> Result<tokio::sync::MutexGuard<'_, ()>> {
        let turn = tokio::time::timeout(crate::PATIENCE, self.session.whole_listing.lock()).await;
        turn.map_err(|_| Kind::LimitExceeded.because("this caller has too many lists under way at this node"))
    }

    /// Keeps that room until `answer` has been sent.
    fn hold(&self, answer: Vec<u8>) -> Bytes {
        match lock(&self.space).take() {
            Some(space) => space.hold(answer),
            None => room::with(answer, self.write.clone()),
        }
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

    /// An administrator for one of the call's changes. Whichever attempt comes first makes it, and all get its answer.
    fn step(&self, step: u64) -> Admin {
        self.session.admin.once(self.nonce(step))
    }

    fn nonce(&self, step: u64) -> Nonce {
        self.call.unwrap_or_else(CallId::random).nonce(step)
    }

    /// How the name of a stand-in for this call's refusal begins. The audit trail goes by it.
    fn refusal_name(&self) -> String {
        format!("{}{}{}.", KinesisChange::STAND_IN, KinesisChange::REFUSED, self.operation)
    }

    /// Refuses one of the call's changes, for good: an earlier attempt that is still on its way will not make it either.
    /// If one has made it already, the call has succeeded. An error that the SDK retries is only passed on.
    async fn refuse(&self, step: u64, error: Error) -> Result<Done> {
        if !error.is_final() {
            return Err(error);
        }
        // This takes the right to administer, and names neither a stream's id nor a consumer.
        let (name, nobody) =
            (self.stream()?.into(), KinesisChange::DeregisterConsumer(self.refusal_name() + " "));
        let nothing = AdminChange::KinesisOfThisStream(name, StreamId(0), nobody);
        let mut nonce = self.nonce(step);
        loop {
            match self.session.admin.once(nonce).change(nothing.clone()).await {
                // An amendment goes on with the next.
                answer if Admin::was_overtaken(&answer) => nonce.0 = nonce.0.wrapping_add(1),
                Ok(AdminResponse::Resharded(ReshardOutcome::RolledBack))
                | Err(ClientError::Refused(Refusal::Invalid(_) | Refusal::UnknownStream(_))) => {
                    return Err(error);
                }
                Ok(_) => return Ok(Done {}),
                Err(other) => return Err(other.into()),
            }
        }
    }

    async fn judge_lateness(&self, operation: &'static str) -> Result<()> {
        let Some(name) = self.subject.stream()? else { return Ok(()) };
        match self.session.admin.stream_afresh(name).await {
            // The operation answers these, and has an earlier attempt's answer to give.
            Err(ClientError::Refused(Refusal::UnknownStream(_) | Refusal::Denied(_))) => Ok(()),
            found => self.refuse_if_late(operation, &found?),
        }
    }

    fn refuse_if_late(&self, operation: &'static str, stream: &Stream) -> Result<()> {
        Kind::ServiceUnavailable.unless(
            !self.times.is_some_and(|times| lock(&self.session.refusals).refuses(times, operation, stream)),
            "the request is signed before this stream was made or last changed, and has done nothing: ask again, and check your clock",
        )
    }

    async fn settings(&self) -> Result<StreamSettings> {
        Ok(self.session.admin.stream_afresh(self.stream()?).await?.settings)
    }

    async fn configure(&self, edit: impl Fn(&mut StreamSettings) -> Result<()>) -> Result<Done> {
        let edit = |mut settings| edit(&mut settings).map(|()| settings);
        match self.step(0).amend_stream(self.stream()?, edit).await {
            Ok(()) => Ok(Done {}),
            Err(error) => self.refuse(0, error).await,
        }
    }
}

/// What an operation gives.
trait Answer {
    fn respond(self, context: Context, encoding: Encoding) -> Response;
}

impl<T: Serialize> Answer for T {
    fn respond(self, context: Context, encoding: Encoding) -> Response {
        encoding.response(context.hold(encoding.encode(&self)))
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
