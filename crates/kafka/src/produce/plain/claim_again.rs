//! Queueing again a batch whose slot has refused its keys.

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{Shared, join_all};
use kafka_protocol::messages::TopicName;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use tidelog_client::{AppendError, Appending};
use tidelog_protocol::PartitionId;
use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tokio::time::{Instant, timeout};

use super::pieces::queue_pieces;
use crate::context::Context;
use crate::lock;
use crate::produce::queue::{Parts, Queued, QueuedSlots, Wait};
use crate::produce::sender::Sender;
use crate::topic::Slot;

/// A batch is refused once when native producers come, and once more if its node has yet to hear of a loss.
const MAX_CLAIMS: usize = 3;

/// A batch with keys that it places itself is refused when native producers first come, or its claims are lost. Its client
/// would send it again behind later ones, so it is queued again here, before the connection's next request is read.
///
/// librdkafka has a request for each slot, and could not wait so. It retries in order, and is given [turns](crate::produce::plain::retries).
pub(crate) async fn claim_again(
    cx: &Context,
    written: &[TopicProduceData],
    queued: &mut [(TopicName, QueuedSlots)],
    sender: Sender,
) {
    let Context { session, connection, .. } = cx;
    lock(&connection.plain.stalled).retain(|_, fate| fate.clone().now_or_never().is_none());
    lock(&connection.plain.spares).sweep();
    let mut waited = Duration::ZERO;
    for (data, (name, slots)) in written.iter().zip(queued) {
        'slots: for (slot, (_, parts)) in data.partition_data.iter().zip(slots) {
            for _ in 0..MAX_CLAIMS {
                let is_flowing = |it: &PartitionId| !lock(&connection.plain.stalled).contains_key(it);
                let Some(partition) = parts.iter().flatten().next().map(partition_of).filter(is_flowing)
                else {
                    break;
                };
                let (began, fates) =
                    (Instant::now(), Vec::from_iter(parts.iter().flatten().filter_map(fate_if_refusable)));
                let earlier =
                    parts.iter().flatten().find_map(|it| lock(&connection.plain.spares).last(slot_of(it)));
                let is_refused = async {
                    let is_refused = join_all(fates.clone()).await.contains(&Err(AppendError::Unclaimed));
                    join_all(earlier.filter(|_| is_refused).map(|(_, released)| released)).await;
                    is_refused
                };
                let Ok(is_refused) = timeout(REQUEST_TIMEOUT.saturating_sub(waited), is_refused).await else {
                    // Its requests must not wait one after the other for a partition that is stuck.
                    lock(&connection.plain.stalled).extend(fates.into_iter().map(|it| (partition, it)));
                    break;
                };
                waited += began.elapsed();
                if !is_refused {
                    continue 'slots;
                }
                queue_again(cx, name, (slot, parts), sender).await;
            }
            for queued in parts.iter_mut().flatten() {
                let id = slot_of(queued);
                if let Wait::Plain(batch) = &mut queued.wait
                    && let Some(terms) = batch.unguarded_terms()
                {
                    batch.spare = lock(&connection.plain.spares)
                        .add((id, terms), slot, &session.rooms.spares)
                        .map(Box::new);
                }
            }
        }
    }
}

pub(crate) fn has_spare(parts: &Parts) -> bool {
    matches!(&parts[..], [Ok(Queued { wait: Wait::Plain(batch), .. })] if batch.spare.is_some())
}

/// Waits for a batch that has a [spare](super::spares), and queues that if its slot refuses its keys.
pub(crate) async fn claim_after_a_stall(cx: &Context, name: &str, parts: &mut Parts, sender: Sender) {
    let [Ok(Queued { wait: Wait::Plain(batch), .. })] = &mut parts[..] else { return };
    let Some(spare) = batch.spare.take() else { return };
    if batch.is_refused_for_its_keys().await {
        join_all(spare.earlier.clone()).await;
        queue_again(cx, name, (&spare.data, parts), sender).await;
    }
}

async fn queue_again(
    cx: &Context,
    name: &str,
    (data, parts): (&PartitionProduceData, &mut Parts),
    sender: Sender,
) {
    let Context { session, connection, .. } = cx;
    for Queued { wait, topic, .. } in std::mem::take(parts).into_iter().flatten() {
        session.claims.on_native_producers(&topic);
        if let Wait::Plain(batch) = wait
            && let Some(kept) = batch.into_kept()
        {
            lock(&connection.plain.keeper).on_failed(kept, &session.rooms.retries);
        }
    }
    let sender = Sender { is_claiming_again: true, ..sender };
    *parts = queue_pieces(cx, (name, &session.look_up(name).await), data, sender).await;
}

fn slot_of(queued: &Queued) -> Slot {
    (queued.topic.stream.id, queued.slot)
}

pub(crate) fn is_any_refusable(queued: &[(TopicName, QueuedSlots)]) -> bool {
    let slots = queued.iter().flat_map(|(_, slots)| slots);
    slots.flat_map(|(_, parts)| parts).flatten().any(|it| fate_if_refusable(it).is_some())
}

fn fate_if_refusable(queued: &Queued) -> Option<Shared<Appending>> {
    match &queued.wait {
        Wait::Plain(batch) => batch.fate_if_refusable(),
        Wait::Numbered(_) => None,
    }
}

fn partition_of(Queued { topic, slot, .. }: &Queued) -> PartitionId {
    topic.routes.get(topic.slots.range(*slot).first()).unwrap_or_default()
}
