//! KafkaJS's transactional requests. At any retriable error it sends all of a request again, with new times, and puts the records
//! that have no key in other slots. So no slot may [contest](crate::produce::idempotent::aborts) one batch while the others are stored.
//!
//! So the gateway first asks the request's slots for their latest aborts, and refuses all of it if it may be from before one. And a
//! request that has records without a key fails for good if it may be stored in part, so that its producer aborts.
//! An old Sarama looks just the same, and is treated so.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::ProduceResponse;
use kafka_protocol::messages::produce_request::TopicProduceData;
use tidelog_client::AppendError;
use tidelog_protocol::timing::RETRY;
use tidelog_protocol::wire::Look;
use tokio::time::Instant;

use super::respread;
use crate::clients::software::is_pythons_id;
use crate::context::Context;
use crate::error::{Error, Result};
use crate::lock;
use crate::produce::idempotent::aborts;
use crate::produce::idempotent::numbered::YOUNG;
use crate::records::Batch;

/// What has been made of a transactional request. It is empty if that is not KafkaJS's.
#[derive(Default)]
pub(crate) struct Transactional {
    /// If there is one, nothing may be queued.
    pub refusal: Option<Error>,
    /// This producer may have sent it before an abort.
    doubted: Option<u64>,
    lacks_a_key: bool,
}

impl Transactional {
    pub async fn judge(cx: &Context, written: &[TopicProduceData]) -> Self {
        let mut judged = Self::default();
        let may_be_kafkajs = lock(&cx.connection.client.contests).may_be_kafkajs(cx.version, true);
        if may_be_kafkajs && cx.write.is_some() && !is_pythons_id(&cx.client_id) {
            lock(&cx.connection.idempotent.aborts).on_whole_request();
            for data in written {
                let refusal = judged.add(cx, data).await.err();
                judged.refusal = judged.refusal.or(refusal);
            }
        }
        judged
    }

    /// Whatever is wrong with a topic or a batch is found when that is queued.
    async fn add(&mut self, cx: &Context, data: &TopicProduceData) -> Result<()> {
        let Ok(topic) = cx.session.topic(&data.name).await else { return Ok(()) };
        let (mut slots, mut writer, mut batches, mut made_at) = (Vec::new(), None, Vec::new(), None);
        let mut marks = Vec::new();
        for it in data.partition_data.iter().filter(|it| (it.index as u32) < topic.slots.count()) {
            let Ok(batch) = Batch::decode(it.records.as_deref().unwrap_or_default()) else { continue };
            let Some(sequence) = batch.sequence.filter(|_| batch.has_latest_time) else { continue };
            _ = batch.within(topic.bounds()).for_each::<ResponseError>(|record| {
                if marks.last().is_none_or(|(slot, _)| *slot != it.index as u32) {
                    marks.push((it.index as u32, Look::mark_of(&record) as u32));
                }
                made_at = made_at.max(record.created_at);
                self.lacks_a_key |= record.null_key && topic.slots.count() > 1;
                Ok(())
            });
            slots.push(it.index as u32);
            batches.push(batch.within(topic.bounds()));
            writer = Some(sequence.producer);
            tokio::task::yield_now().await;
        }
        let Some(producer) = writer else { return Ok(()) };
        let (is_prompt, asked_at) = (aborts::is_prompt(cx, made_at), Instant::now());
        let follows_an_abort = aborts::ask(cx, &topic, (&slots, producer)).await?;
        // A question that was held inside the cluster may have met the abort that gave this very request up.
        if follows_an_abort && is_prompt && asked_at.elapsed() < YOUNG {
            lock(&cx.connection.idempotent.aborts).pass_latest(producer);
        } else if follows_an_abort {
            // Its retry may be for any of them.
            let all = Vec::from_iter(0..topic.slots.count());
            _ = aborts::ask(cx, &topic, (&all, producer)).await;
            self.doubted = Some(producer);
            return Err(aborts::refusal());
        }
        if self.lacks_a_key && topic.slots.count() > 1 {
            respread::refuse_if_moved(cx, (&topic, producer), (&slots, &batches), is_prompt).await?;
        }
        lock(&cx.connection.client.first_tries).on_passed((topic.stream.id, producer), marks);
        Ok(())
    }

    /// The request is about to be answered so, unless its errors must be made final.
    pub async fn before_answer(&self, cx: &Context, response: &mut ProduceResponse) {
        if let Some(producer) = self.doubted {
            // Tries that a stall has held come close behind each other, and must not pass for its retry.
            tokio::time::sleep(RETRY).await;
            lock(&cx.connection.idempotent.aborts).on_refused_whole(producer);
        }
        let mut slots =
            Vec::from_iter(response.responses.iter_mut().flat_map(|it| &mut it.partition_responses));
        let may_be_stored =
            slots.iter().any(|it| [0, ResponseError::RequestTimedOut.code()].contains(&it.error_code));
        let is_retriable = |code| ResponseError::try_from_code(code).is_some_and(|it| it.is_retriable());
        for slot in
            slots.iter_mut().filter(|it| self.lacks_a_key && may_be_stored && is_retriable(it.error_code))
        {
            let Error { kind, message } = AppendError::MayBeStored.into();
            (slot.error_code, slot.error_message) = (kind.code(), message);
        }
    }
}
