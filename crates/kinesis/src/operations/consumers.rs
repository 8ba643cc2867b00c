//! The consumers of enhanced fan-out. In Kinesis each has throughput of its own. Here a shard has no limit to share
//! out, so a consumer is only a name that a subscription must give.

use serde::{Deserialize, Serialize};
use tidelog_client::Error as ClientError;
use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{KinesisChange, Stream};

use super::{Context, Done, page, page_size};
use crate::encoding::Time;
use crate::error::{Kind, Result};
use crate::{names, token};

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Consumer {
    consumer_name: String,
    #[serde(rename = "ConsumerARN")]
    consumer_arn: String,
    consumer_status: &'static str,
    consumer_creation_timestamp: Time,
    #[serde(rename = "StreamARN")]
    stream_arn: String,
}

impl Consumer {
    fn named(name: &str, stream: &Stream, context: &Context) -> Result<Self> {
        let unknown = || Kind::ResourceNotFound.because(format!("there is no consumer `{name}`"));
        let (at, stream_arn) =
            (*stream.kinesis.consumers.get(name).ok_or_else(unknown)?, context.arn(&stream.name));
        Ok(Self {
            consumer_name: name.into(),
            consumer_arn: names::consumer_arn(&stream_arn, name, at),
            consumer_status: "ACTIVE",
            consumer_creation_timestamp: Time(at),
            stream_arn,
        })
    }

    /// The consumer that a request names, by its ARN or else by `name`, and its stream.
    pub async fn find(name: Option<&str>, afresh: bool, context: &Context) -> Result<(Self, Stream)> {
        let by_arn = context.subject.consumer()?;
        let unnamed = || Kind::InvalidArgument.because("give ConsumerARN, or StreamARN and ConsumerName");
        let name = by_arn.map(|(_, name, _)| name).or(name).ok_or_else(unnamed)?;
        let (admin, stream) = (&context.session.admin, context.stream()?);
        let stream = if afresh { admin.stream_afresh(stream).await } else { admin.stream(stream).await }?;
        let consumer = Self::named(name, &stream, context)?;
        let is_same =
            by_arn.is_none_or(|(.., second)| second == consumer.consumer_creation_timestamp.0.0 / 1000);
        Kind::ResourceNotFound.unless(is_same, "the consumer of that name was registered at another time")?;
        Ok((consumer, stream))
    }
}

#[derive(Serialize)]
pub(super) enum Described {
    Consumer(Consumer),
    ConsumerDescription(Consumer),
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct RegisterStreamConsumer {
    consumer_name: String,
}

impl RegisterStreamConsumer {
    pub(super) async fn run(self, context: &Context) -> Result<Described> {
        let is_name = Stream::check_name(&self.consumer_name).is_ok();
        Kind::Validation.unless(is_name, "a consumer's name is 1 to 128 letters, digits, `_`, `-` or `.`")?;
        let register = KinesisChange::RegisterConsumer(self.consumer_name.clone());
        let (admin, name) = (context.step(0), context.stream()?);
        let registered = admin.change_kinesis(name, admin.id_for_a_change(name).await?, register).await;
        let find = || Consumer::find(Some(&self.consumer_name), true, context);
        match registered {
            Ok(()) => Ok(Described::Consumer(find().await?.0)),
            Err(ClientError::Refused(Refusal::Invalid(why))) => {
                Err(if find().await.is_ok() { Kind::ResourceInUse } else { Kind::LimitExceeded }.because(why))
            }
            Err(error) => Err(error.into()),
        }
    }
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct DeregisterStreamConsumer {
    consumer_name: Option<String>,
}

impl DeregisterStreamConsumer {
    pub(super) async fn run(self, context: &Context) -> Result<Done> {
        let (consumer, stream) = match Consumer::find(self.consumer_name.as_deref(), true, context).await {
            Err(error) if error.kind == Kind::ResourceNotFound => return context.refuse(0, error).await,
            found => found?,
        };
        let deregister = KinesisChange::DeregisterConsumer(consumer.consumer_name);
        context.step(0).change_kinesis(&stream.name, stream.id, deregister).await?;
        Ok(Done {})
    }
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct DescribeStreamConsumer {
    consumer_name: Option<String>,
}

impl DescribeStreamConsumer {
    pub(super) async fn run(self, context: &Context) -> Result<Described> {
        let (consumer, _) = Consumer::find(self.consumer_name.as_deref(), true, context).await?;
        Ok(Described::ConsumerDescription(consumer))
    }
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct ListStreamConsumers {
    next_token: Option<String>,
    max_results: Option<u32>,
    stream_creation_timestamp: Option<Time>,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Consumers {
    consumers: Vec<Consumer>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_token: Option<String>,
}

impl ListStreamConsumers {
    pub(super) async fn run(self, context: &Context) -> Result<Consumers> {
        let size = page_size(self.max_results, 100)?;
        let after: Option<String> = self.next_token.map(|it| token::decode("NextToken", &it)).transpose()?;
        let stream = context.session.admin.stream_afresh(context.stream()?).await?;
        let is_same = self.stream_creation_timestamp.is_none_or(|Time(at)| at == stream.created_at);
        Kind::ResourceNotFound.unless(is_same, "the stream of that name was made at another time")?;
        let (names, has_more) =
            page(stream.kinesis.consumers.keys().filter(|it| Some(*it) > after.as_ref()), size);
        Ok(Consumers {
            consumers: names
                .iter()
                .map(|name| Consumer::named(name, &stream, context))
                .collect::<Result<_>>()?,
            next_token: names.last().filter(|_| has_more).map(token::encode),
        })
    }
}
