//! Queueing one batch for its slot: the steps that producers with an id and without have in common.

use std::time::Duration;

use kafka_protocol::ResponseError;
use smallvec::SmallVec;
use tidelog_client::SlotBatch;
use tidelog_protocol::timing::{REQUEST_TIMEOUT, RETRY};
use tokio::time::Instant;

use super::copy::copy;
use super::idempotent::numbered::{self, Numbered};
use super::key_seqs;
use super::plain::append::{self as plain, append_and_keep};
use super::sender::Sender;
use crate::brokers::departures::should_refuse_batch;
use crate::brokers::redials;
use crate::context::Context;
use crate::error::{Error, Result};
use crate::lock;
use crate::records::Batch;
use crate::session::Session;
use crate::topic::Topic;

/// After one that takes this long to copy, other connections have their turn.
const LONG_BATCH: Duration = Duration::from_micros(200);
/// It outlasts a failover, and leaves the connection's other slots their five seconds.
const PATIENCE_FOR_ORDER: Duration = Duration::from_secs(4);

/// A batch that is on its way to its slot.
pub(crate) struct Queued {
    pub wait: Wait,
    pub topic: Topic,
    pub slot: u32,
}

pub(crate) enum Wait {
    Numbered(Numbered),
    Plain(plain::Queued),
}

/// Says `false` if the slot's partition holds its share of the buffer, and is stuck.
///
/// A batch that is refused comes again behind later ones. Without a producer id it is then stored out of order, so such a
/// batch waits longer, unless others need the room that its request holds.
async fn wait_for_room(session: &Session, (topic, slot): (&Topic, u32), is_unnumbered: bool) -> bool {
    let mut patience = REQUEST_TIMEOUT;
    while !session.writer.room_for(&topic.stream, slot, patience).await {
        if patience >= PATIENCE_FOR_ORDER || session.rooms.are_short_for_requests() || !is_unnumbered {
            return false;
        }
        patience += RETRY;
    }
    true
}

/// One slot's batch, or each of its pieces.
pub(crate) type Parts = SmallVec<[Result<Queued>; 1]>;

/// A request's batches for one topic, each with its slot. Most have one, which then lies in the future that waits for it.
pub(crate) type QueuedSlots = SmallVec<[(i32, Parts); 1]>;

pub(super) async fn queue(
    cx: &Context,
    (name, topic): (&str, &Result<Topic>),
    (slot, theirs): (u32, std::result::Result<Batch<'_>, ResponseError>),
    sender: Sender,
) -> Result<Queued> {
    let (session, sequence) = (&cx.session, theirs.as_ref().ok().and_then(|it| it.sequence));
    let has_room = match topic {
        _ if !sender.is_within_quota => false,
        Ok(topic) => wait_for_room(session, (topic, slot), theirs.is_ok() && sequence.is_none()).await,
        Err(_) => true,
    };
    let began = Instant::now();
    let is_kept = sender.will_retry_unchanged && theirs.is_ok() && sequence.is_none();
    redials::on_write(cx);
    if cx.connection.node.census().is_counting()
        && let (Ok(topic), Ok(theirs)) = (topic, &theirs)
    {
        let client = format!("{}@{}", cx.client_id, cx.connection.peer);
        cx.connection.node.census().on_relayed(topic.stream.id, &client, theirs.count.unsigned_abs().into());
    }
    cx.keep_zone();
    sequence
        .into_iter()
        .for_each(|it| lock(&cx.connection.idempotent.early_batches).on_batch((name, slot), it));
    let queued = match topic {
        Ok(_) if !has_room && !is_kept => Err(ResponseError::NotEnoughReplicas.into()),
        Ok(topic) if should_refuse_batch(cx, (topic.stream.id, slot), sequence) => {
            Err(ResponseError::NotLeaderOrFollower.into())
        }
        Ok(topic) if is_kept => Box::pin(append_and_keep(cx, (topic, slot), (&theirs, has_room), sender))
            .await
            .map(|it| Queued { wait: Wait::Plain(it), topic: topic.clone(), slot }),
        Ok(topic) => append(cx, (topic, slot), &theirs, sender).await,
        Err(error) => Err(error.clone()),
    };
    if let (Err(_), Some(sequence)) = (&queued, sequence) {
        session.writer.on_refused(name, slot, sequence);
    }
    if let Ok(theirs) = &theirs
        && queued.as_ref().ok().is_none_or(|it| matches!(&it.wait, Wait::Plain(it) if it.is_refused()))
    {
        key_seqs::on_refused(session, (name, topic), slot, theirs);
    }
    // A request may hold thousands of batches that each take milliseconds to decompress.
    if began.elapsed() > LONG_BATCH {
        tokio::task::yield_now().await;
    }
    queued
}

async fn append(
    cx @ Context { session, .. }: &Context,
    (topic, slot): (&Topic, u32),
    theirs: &std::result::Result<Batch<'_>, ResponseError>,
    sender @ Sender { is_listening, allowance, keyless, has_several_topics, .. }: Sender,
) -> Result<Queued> {
    let mut ours = SlotBatch::new(topic.slots, slot).ok_or(ResponseError::UnknownTopicOrPartition)?;
    let theirs = theirs.as_ref().map_err(|error| *error)?;
    if theirs.is_transactional && topic.has_key_seq_header {
        let why = "a topic that has the key_seq header takes no transactions, since an abort could not take a number back";
        return Err(Error::new(ResponseError::InvalidRecord, why));
    }
    let producer = theirs.sequence.map(|it| it.producer);
    let copied = theirs.for_each_into(&mut ours, |record, ours| copy(record, topic, ours));
    let on_refused = || producer.into_iter().for_each(|it| session.final_refusals.on_refused(it));
    copied.inspect_err(|_| on_refused())?;
    let has_strays = !ours.strays().is_empty();
    if has_strays {
        session.on_misplaced_keys(topic);
        let claimed = Box::pin(session.claims.make(&session.writer, topic, slot, &mut ours, allowance)).await;
        if claimed.as_ref().is_err_and(|error| error.kind == ResponseError::InvalidRecord) {
            on_refused();
        }
        claimed?;
    }
    let wait = match theirs.sequence {
        Some(sequence) => {
            let numbered = numbered::append(
                cx,
                (topic, slot),
                (theirs, sequence),
                ours,
                (is_listening, has_several_topics, keyless),
            );
            Wait::Numbered(numbered?)
        }
        None => Wait::Plain(plain::append(cx, (topic, slot), (ours, has_strays), sender)),
    };
    Ok(Queued { wait, topic: topic.clone(), slot })
}
