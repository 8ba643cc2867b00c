//! Keeping a producer without an id in order through a planned stop, and after it.
//!
//! When its slot moves, it goes on at the new node without waiting for what it has in flight at the old one, and nothing in
//! a batch says what it follows. So a node that stops gives it no reason to move before it has taken its batches back, and one
//! that has come back takes none until the client has settled, and its stand-in has had time to store the earlier ones.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use kafka_protocol::messages::ProduceRequest;
use tidelog_protocol::timing::{BACKOFF, POLL, REQUEST_TIMEOUT, RETRY};
use tidelog_protocol::wire::ClaimStep;
use tokio::time::Instant;

use crate::arrival::Pending;
use crate::clients::table::{Quirk, Software};
use crate::context::Context;
use crate::records::Batch;
use crate::topic::Topic;
use crate::wire::Label;
use crate::{TooLate, lock};

/// A client keeps its stand-in until it next asks who leads. By default that is within five minutes, or ten for Sarama.
const MOVES_BACK_WITHIN: Duration = Duration::from_secs(11 * 60);
/// What is left of a stop by the time that a client has moved.
const LONGEST_HANDOVER: Duration = Duration::from_millis(2500);

/// From this version on, it is the client that pauses for a quota.
const FIRST_PRODUCE_TO_PAUSE: i16 = 6;

/// A write has been begun, or refused.
pub(crate) fn on_write(cx: &mut Context, request: &ProduceRequest) {
    let (stay, software) = (&cx.connection.plain.stay, *lock(&cx.connection.client.software));
    if !stay.is_held()
        && (software.has(Quirk::ReordersAtAHangUp)
            || software.has(Quirk::IsUnknown) && cx.version >= FIRST_PRODUCE_TO_PAUSE)
        && needs_order(request)
        && let Some(write) = &mut cx.write
    {
        *lock(&stay.write) = Some(std::mem::replace(write, Box::new(())));
        stay.is_of_java.store(software.has(Quirk::ReordersAtAHangUp), Relaxed);
    }
    if cx.write.is_some() && stay.is_held() {
        cx.write = Some(Box::new(stay.writes.clone()));
    }
}

pub(crate) fn may_be_moving_back(restarted_at: Instant) -> bool {
    restarted_at.elapsed() < MOVES_BACK_WITHIN
}

/// Keeps a client that was hung up on from being greeted while it may yet be told to move, and leave a batch behind here.
pub(crate) async fn let_clients_leave(restarted_at: Instant) {
    tokio::time::sleep_until(restarted_at + REQUEST_TIMEOUT).await;
}

/// Holds a connection's first write. What makes a client move back is often the next node's stop, so its last batch at
/// the stand-in may be waiting for a handover. That takes as long as the disks do, so the time runs once every partition answers.
pub(crate) async fn let_earlier_batches_land(cx: &Context, request: &ProduceRequest) {
    if cx.connection.plain.may_be_moving_back.swap(false, Relaxed) && needs_order(request) {
        let asking = join_all(request.topic_data.iter().map(|it| ask_every_partition(cx, &it.name)));
        _ = tokio::time::timeout(LONGEST_HANDOVER, Box::pin(asking)).await;
        tokio::time::sleep(BACKOFF).await;
    }
}

async fn ask_every_partition(Context { session, .. }: &Context, topic: &str) {
    let Ok(Topic { stream, slots, routes, .. }) = session.topic(topic).await else { return };
    let firsts = routes.iter().map(|(range, _)| slots.of_hash(range.first()));
    join_all(firsts.map(|it| session.writer.claim(&stream, (it, &[]), ClaimStep::Ask, LONGEST_HANDOVER)))
        .await;
}

/// Whether a stopping node should serve a new connection that has begun with these bytes. Java may just have been hung up on, and
/// there would be no time to have it pause again. It sends nothing until its first request, which names it, has been answered.
///
/// Once the node takes no writes, a producer that was let in could only leave batches here, and overtake them when it moved.
pub(crate) fn may_come_late(first: &[u8], takes_writes: bool) -> bool {
    let Some((length, frame)) = first.split_first_chunk() else { return false };
    let mut software = Software::default();
    Label::of(frame).into_iter().for_each(|it| software.on_api_versions(it.version, frame));
    frame.len() >= u32::from_be_bytes(*length) as usize
        && !software.has(Quirk::ReordersAtAHangUp)
        && (takes_writes || !software.has(Quirk::WaitsOutAHangUp))
}

/// Holds a stopping node's refusal. Its client would be sent straight back here, and Sarama has only three retries.
pub(crate) async fn let_others_see_it_go(cx: &Context) {
    while cx.connection.node.begin_write().is_err_and(|why| why == TooLate::Stopping) {
        tokio::time::sleep(POLL).await;
    }
}

/// Whether a stopping node should leave the request unanswered. Refused, its client would move all its slots at once, and
/// overtake the batches whose refusals were still on their way. Hung up on, it first puts them all back in their order.
pub(crate) fn needs_hang_up(request: &ProduceRequest) -> bool {
    needs_order(request)
}

/// Such a request's turn to be answered. A client that can bear it is hung up on while the others still name this node, so
/// it has the batches back before it can be told to move.
pub(crate) fn hang_up(cx: &Context) -> Pending {
    if !cx.client_has(Quirk::WaitsOutAHangUp) {
        return Box::pin(std::future::pending());
    }
    Box::pin(async {
        // It must read the earlier answers first.
        tokio::time::sleep(2 * RETRY).await;
        anyhow::bail!("the node is stopping")
    })
}

/// A producer that wants no acks sends nothing again, and hangs up when it likes.
fn needs_order(request: &ProduceRequest) -> bool {
    let first =
        request.topic_data.iter().flat_map(|it| &it.partition_data).find_map(|it| it.records.as_deref());
    request.acks != 0 && first.is_some_and(Batch::lacks_a_producer_id)
}
