//! Queueing a batch that is too large to be stored at once, as a run of smaller ones.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::produce_request::PartitionProduceData;
use smallvec::smallvec;

use crate::clients::table::Quirk;
use crate::context::Context;
use crate::error::Result;
use crate::produce::copy::too_large;
use crate::produce::queue::{Parts, queue};
use crate::produce::sender::Sender;
use crate::records::Batch;
use crate::topic::Topic;

/// Only Java's batches without a producer id are ever more than one piece.
pub(crate) async fn queue_pieces(
    cx: &Context,
    place: (&str, &Result<Topic>),
    data: &PartitionProduceData,
    sender: Sender,
) -> Parts {
    let (slot, whole) = (data.index as u32, Batch::decode(data.records.as_deref().unwrap_or_default()));
    let whole = whole.map(|it| place.1.as_ref().map_or(it, |topic| it.within(topic.bounds())));
    let would_split = sender.will_retry_unchanged && cx.client_has(Quirk::SplitsLargeBatches);
    let Some(divisible) = whole.ok().filter(|it| would_split && it.sequence.is_none() && it.count > 1) else {
        return smallvec![queue(cx, place, (slot, whole), sender).await];
    };
    let mut parts = match divisible.needs_pieces() {
        true => Box::pin(queue_each(cx, place, (slot, divisible), sender))
            .await
            .unwrap_or_else(|it| smallvec![Err(it)]),
        false => smallvec![queue(cx, place, (slot, whole), sender).await],
    };
    // It would split it, and later batches would pass it. This error it takes for final.
    let errors = parts.iter_mut().filter_map(|it| it.as_mut().err());
    errors
        .filter(|it| it.kind == ResponseError::MessageTooLarge)
        .for_each(|it| it.kind = ResponseError::RecordListTooLarge);
    parts
}

/// No piece is queued if a later one has a bad record.
async fn queue_each(
    cx: &Context,
    place: (&str, &Result<Topic>),
    (slot, whole): (u32, Batch<'_>),
    sender: Sender,
) -> Result<Parts> {
    let _turn = cx.session.in_pieces.lock().await;
    let (mut pieces, mut parts) = (whole.pieces()?, Parts::new());
    while pieces.has_more() {
        pieces
            .next_piece()?
            .for_each(|it| if it.is_within_limits() { Ok(()) } else { Err(too_large(&it)) })?;
        tokio::task::yield_now().await;
    }
    pieces = whole.pieces()?;
    while pieces.has_more() && parts.last().is_none_or(Result::is_ok) {
        parts.push(queue(cx, place, (slot, pieces.next_piece()), sender).await);
    }
    Ok(parts)
}
