//! Waiting for a request's batches, and describing what has become of each.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::ProduceResponse;
use kafka_protocol::messages::produce_response::{BatchIndexAndErrorMessage, PartitionProduceResponse};
use tidelog_client::AppendError;
use tokio::time::Instant;

use super::idempotent::numbered;
use super::plain::append as plain;
use super::queue::{Parts, Queued, Wait};
use crate::context::Context;
use crate::error::{Error, Result};
use crate::lock;

pub(super) fn describe(index: i32, outcome: Result<u64>) -> PartitionProduceResponse {
    let response = PartitionProduceResponse::default().with_index(index);
    match outcome {
        Ok(offset) => response.with_base_offset(offset as i64),
        Err(Error { kind, message }) => {
            response.with_base_offset(-1).with_error_code(kind.code()).with_error_message(message)
        }
    }
}

/// What has become of a request's batches.
#[derive(Default)]
pub(super) struct Verdicts {
    pub numbered: numbered::Outcomes,
    plain: plain::Outcomes,
    /// The record for whose `key_seq` the last batch was refused for good, if its place there is known.
    misnumbered: Option<u32>,
}

impl Verdicts {
    /// Waits for one slot's batch. That stays where it is, since each future that it was moved through would keep room for it.
    pub async fn answer(&mut self, index: i32, parts: &mut Parts, cx: &Context) -> PartitionProduceResponse {
        let is_whole = parts.len() == 1;
        let mut response = describe(index, self.wait_for_all(parts, cx).await);
        if let Some(record) = self.misnumbered.take().filter(|_| is_whole) {
            let error = BatchIndexAndErrorMessage::default().with_batch_index(record as i32);
            response.record_errors.push(error.with_batch_index_error_message(response.error_message.clone()));
        }
        response
    }

    /// Other producers' records may have come between a batch's pieces, and then it has no offset.
    async fn wait_for_all(&mut self, parts: &mut Parts, cx: &Context) -> Result<u64> {
        let (mut outcome, mut count) = (None::<Result<u64>>, 0);
        for part in parts {
            let next = self.wait_for(part, cx).await;
            outcome = Some(match (outcome, next) {
                (None, next) => next,
                (Some(Ok(first)), Ok(next)) if first.checked_add(count) == Some(next) => Ok(first),
                (Some(Ok(_)), Ok(_)) => Ok(lock(&cx.connection.client.software).no_offset()),
                (Some(Err(error)), _) | (_, Err(error)) => Err(error),
            });
            count += self.plain.count_of_last_piece();
        }
        let outcome = outcome.expect("a batch has a piece");
        self.plain.end_batch(outcome.as_ref().is_err_and(|it| it.kind.is_retriable()));
        outcome
    }

    async fn wait_for(&mut self, queued: &mut Result<Queued>, cx: &Context) -> Result<u64> {
        let session = &cx.session;
        let &mut Queued { ref mut wait, ref topic, slot } = queued.as_mut().map_err(|error| error.clone())?;
        let (producer, is_whole) = match &*wait {
            Wait::Numbered(batch) => (Some(batch.producer()), true),
            Wait::Plain(batch) => (None, batch.is_whole()),
        };
        let outcome = match wait {
            Wait::Numbered(batch) => self.numbered.wait_for(batch, topic, cx).await?,
            Wait::Plain(batch) => Box::pin(self.plain.wait_for(batch.take(), cx)).await?,
        };
        if outcome == Err(AppendError::Unclaimed) {
            session.claims.on_native_producers(topic);
            session.forget(&topic.stream.name);
        }
        let (gaps, slot) = (|| lock(&cx.connection.key_seq_gaps), (topic.stream.id, slot));
        match &outcome {
            Err(AppendError::NoRoom) => gaps().on_no_room(Instant::now(), slot),
            Err(why @ (AppendError::Misnumbered(record) | AppendError::NoRoomForKey(record))) => {
                let error = Error::new(gaps().error_for(Instant::now(), slot, record).kind, why);
                if !error.kind.is_retriable() {
                    self.misnumbered = is_whole.then_some(record.record);
                    producer.into_iter().for_each(|it| session.final_refusals.on_refused(it));
                }
                return Err(error);
            }
            _ => {}
        }
        Ok(outcome?)
    }

    /// Makes its errors final if KafkaJS must not send it again. Says whether it has any.
    pub fn limit_retries(&self, cx: &Context, response: &mut ProduceResponse) -> bool {
        let slots = response.responses.iter_mut().flat_map(|topic| &mut topic.partition_responses);
        let mut failed = Vec::from_iter(slots.filter(|it| it.error_code != 0));
        if !failed.is_empty() && !self.numbered.may_be_retried(cx) {
            failed.iter_mut().for_each(|it| **it = describe(it.index, Err(AppendError::MayBeStored.into())));
        }
        !failed.is_empty()
    }

    pub fn report(self, cx: &Context, errors: &[ResponseError]) {
        self.numbered.report(cx, errors);
        self.plain.report(cx);
    }
}
