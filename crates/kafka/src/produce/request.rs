//! Produce: a request's batches are queued as it is read, and answered when its turn comes.

use std::time::Duration;

use anyhow::{bail, ensure};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::produce_response::TopicProduceResponse;
use kafka_protocol::messages::{ProduceRequest, ProduceResponse, TopicName};
use tidelog_client::BatchSender;
use tidelog_protocol::Stream;
use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tokio::time::Instant;

use super::claims::Allowance;
use super::idempotent::numbered;
use super::plain::claim_again::{claim_after_a_stall, claim_again, has_spare, is_any_refusable};
use super::plain::moves;
use super::plain::pieces::queue_pieces;
use super::queue::{Queued, QueuedSlots, Wait};
use super::sender::{LONGEST_TIMEOUT, Sender, overtime};
use super::verdicts::{Verdicts, describe};
use crate::TooLate;
use crate::arrival::{Answer, Arrival, Pending};
use crate::brokers::departures::should_put_off_refusal;
use crate::clients::kafkajs::requests as kafkajs;
use crate::clients::kafkajs::transactions::Transactional;
use crate::clients::table::Quirk;
use crate::context::Context;
use crate::lock;
use crate::quota::{Admission, IfLate};
use crate::records::Batch;
use crate::transactions::batches::Writer;
use crate::wire::MAX_STRING_BYTES;

/// A request that waits keeps this much of its `client.id`, which is more than any real one has.
const LONGEST_KEPT_ID: usize = 256;

/// Queues the request's batches, so that they are stored before those of the connection's next request.
pub(crate) async fn begin(arrival: Arrival) -> anyhow::Result<Pending> {
    let (label, arrived_at) = (arrival.label, Instant::now());
    let bytes = arrival.frame.len();
    let (mut cx, mut request) = arrival.decode::<ProduceRequest>().await?;
    ensure!(
        request.topic_data.iter().all(|it| it.name.len() <= MAX_STRING_BYTES),
        "a topic's name is too long"
    );
    let terms = (&*cx.connection.quota, || terms_with_quota(&cx, &request));
    let has_gone = || request.acks != 0 && cx.connection.plain.presence.has_gone();
    let admission = cx
        .session
        .throttle
        .admit_produce((bytes, cx.client_has(Quirk::SendsARequestForEachSlot)), terms, has_gone)
        .await;
    ensure!(admission != Admission::Abandoned, "it has hung up on a request that waited for its quota");
    if !cx.connection.redial.admits_write(request.acks).await {
        return Ok(Box::pin(async {
            tokio::time::sleep(REQUEST_TIMEOUT).await;
            bail!("it has gone on writing to a broker that is not listed")
        }));
    }
    moves::let_earlier_batches_land(&cx, &request).await;
    cx.write = match cx.connection.node.begin_write() {
        Err(TooLate::Stopping | TooLate::Ended) if cx.connection.plain.stay.outlasts_others() => {
            Some(Box::new(()))
        }
        Err(TooLate::Stopping | TooLate::Ended) if moves::needs_hang_up(&request) => {
            return Ok(moves::hang_up(&cx));
        }
        write => write.ok(),
    };
    moves::on_write(&mut cx, &request);
    let transactional = Writer::of(&request).inspect(|_| crate::transactions::forwarding::note_client(&cx));
    if let Some(writer) = &transactional {
        Box::pin(writer.check(&cx)).await;
    }
    let written = std::mem::take(&mut request.topic_data);
    let judged = kafkajs::judge(&cx, if transactional.is_some() { &[] } else { &written }).await;
    let whole = match transactional {
        Some(_) => Some(Box::new(Box::pin(Transactional::judge(&cx, &written)).await)),
        None => None,
    };
    let will_retry_unchanged = request.acks != 0 && cx.client_has(Quirk::RetriesUnchanged);
    let sender = Sender {
        is_listening: judged.is_listening,
        will_retry_unchanged,
        is_within_quota: admission == Admission::Granted,
        wants_acks: request.acks != 0,
        overtime: overtime(request.timeout_ms),
        allowance: Allowance::of(
            arrived_at,
            overtime(request.timeout_ms),
            written.iter().map(|it| it.partition_data.len()).sum(),
        ),
        keyless: None,
        has_several_topics: written.len() > 1,
        is_claiming_again: false,
    };
    let mut topics = Vec::with_capacity(written.len());
    for (place, data) in written.iter().enumerate() {
        let sender =
            Sender { keyless: judged.requests.as_ref().ok().and_then(|it| *it.get(place)?), ..sender };
        let topic = match request.acks {
            _ if let Err(refusal) = &judged.requests => Err(refusal.clone()),
            _ if let Some(refusal) = whole.as_ref().and_then(|it| it.refusal.as_ref()) => {
                Err(refusal.clone())
            }
            _ if cx.write.is_none() => Err(ResponseError::NotLeaderOrFollower.into()),
            -1..=1 => cx.session.topic(&data.name).await,
            _ => Err(ResponseError::InvalidRequiredAcks.into()),
        };
        let mut slots = QueuedSlots::with_capacity(data.partition_data.len());
        for slot in &data.partition_data {
            let spared = judged.spares(place, slot.index).then(|| Err(kafkajs::SPARED.into()));
            let topic = spared.as_ref().filter(|_| topic.is_ok()).unwrap_or(&topic);
            slots.push((slot.index, queue_pieces(&cx, (&data.name, topic), slot, sender).await));
        }
        topics.push((TopicName(data.name.to_string().into()), slots));
    }
    if request.acks != 0 && is_any_refusable(&topics) && !cx.client_has(Quirk::SendsARequestForEachSlot) {
        Box::pin(claim_again(&cx, &written, &mut topics, sender)).await;
    }
    if sender.is_within_quota && topics.iter().flat_map(|it| &it.1).flat_map(|it| &it.1).all(is_held_back) {
        cx.session.throttle.refund_produce(bytes);
    }
    let sequences = numbered::sequences_if_acks_are_inferred(&cx, &written);
    drop(written);
    // The writer has the records now, and nothing else may point into the frame. So a wait for a partition that is
    // down keeps no other request out.
    if topics.iter().all(|(name, _)| Stream::check_name(name).is_ok()) {
        let client_id = cx.client_id.get(..cx.client_id.len().min(LONGEST_KEPT_ID)).unwrap_or_default();
        (cx.client_id, cx.frame) = (client_id.to_string().into(), Default::default());
    }

    Ok(Box::pin(async move {
        if cx.write.is_none() {
            Box::pin(moves::let_others_see_it_go(&cx)).await;
        }
        let (mut response, mut verdicts) = (ProduceResponse::default(), Verdicts::default());
        for (name, mut slots) in topics {
            let mut topic = TopicProduceResponse::default().with_name(name);
            for (index, queued) in &mut slots {
                if has_spare(queued) {
                    Box::pin(claim_after_a_stall(&cx, &topic.name, queued, sender)).await;
                }
                topic.partition_responses.push(verdicts.answer(*index, queued, &cx).await);
            }
            response.responses.push(topic);
        }
        if let Some(writer) = &transactional {
            Box::pin(writer.explain_refusals(&cx, &mut response)).await;
        }
        let slots = response.responses.iter_mut().flat_map(|topic| &mut topic.partition_responses);
        let refused: Vec<_> = slots.filter(|it| is_refusal_for_good(it.error_code)).collect();
        if !refused.is_empty()
            && !verdicts.numbered.has_abandoned
            && Box::pin(should_put_off_refusal(&cx, arrived_at)).await
        {
            refused
                .into_iter()
                .for_each(|it| *it = describe(it.index, Err(ResponseError::NotLeaderOrFollower.into())));
            verdicts.numbered.withdraw_refusals();
        }
        if let Some(whole) = &whole {
            Box::pin(whole.before_answer(&cx, &mut response)).await;
        }
        judged.put_refusals_first(&mut response);
        let has_failed = verdicts.limit_retries(&cx, &mut response);
        judged.before_answer(&cx, has_failed).await;
        numbered::withhold_acks(&cx, &mut response, sequences);
        let slots = response.responses.iter().flat_map(|topic| &topic.partition_responses);
        verdicts
            .report(&cx, &Vec::from_iter(slots.filter_map(|it| ResponseError::try_from_code(it.error_code))));
        drop(judged);
        response.throttle_time_ms =
            cx.connection.plain.stay.throttle_ms().max(cx.session.throttle.produce_pause_ms());
        crate::refusals::report::<ProduceRequest>(&cx, "", &response);
        if request.acks != 0 {
            return Ok(Answer::new(label.encode(&response)?, Some(cx)));
        }
        // Hanging up is the only way to tell such a producer of trouble.
        let mut outcomes = response.responses.iter().flat_map(|topic| &topic.partition_responses);
        ensure!(outcomes.all(|it| it.error_code == 0), "a batch that wanted no ack has failed");
        Ok(Answer::new(Vec::new(), Some(cx)))
    }))
}

/// At what age a request that waits for the quota is late. It is then refused only if that keeps the records' order, and costs nothing.
fn terms_with_quota(cx: &Context, request: &ProduceRequest) -> (Duration, IfLate) {
    let first =
        || Batch::decode(request.topic_data.first()?.partition_data.first()?.records.as_deref()?).ok();
    let may_be_kafkajs =
        |it: Batch<'_>| lock(&cx.connection.client.contests).may_be_kafkajs(cx.version, it.has_latest_time);
    let timeout = Duration::from_millis(request.timeout_ms.max(0) as u64).max(REQUEST_TIMEOUT);
    let if_late = match request.acks != 0 && first().is_some_and(|it| it.sequence.is_none()) {
        true if cx.client_has(Quirk::IgnoresThrottles) => IfLate::Refuse,
        true if cx.client_has(Quirk::PausesWhenThrottled) => IfLate::Borrow,
        // It gives a request up without hanging up. A refusal just before that costs it only the same retry.
        true if first().is_some_and(may_be_kafkajs) => return (timeout - timeout / 20, IfLate::RefuseIfSure),
        _ => IfLate::Wait,
    };
    // The rest is for storing it, or for refusing those behind it.
    (timeout.min(LONGEST_TIMEOUT) / 10 * 7, if_late)
}

/// Such a batch would use up the quota that the refused one before it needs.
fn is_held_back(part: &crate::error::Result<Queued>) -> bool {
    matches!(part, Ok(Queued { wait: Wait::Plain(it), .. }) if it.is_refused())
}

fn is_refusal_for_good(code: i16) -> bool {
    ResponseError::try_from_code(code)
        .is_some_and(|it| !it.is_retriable() && it != ResponseError::DuplicateSequenceNumber)
}
