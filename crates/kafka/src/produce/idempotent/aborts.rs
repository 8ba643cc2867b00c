//! Which of a transactional producer's aborts a connection's batches are known to have been sent after.
//!
//! A slot contests a batch that may be a late one of an aborted transaction. The gateway then asks it for the producer's latest abort,
//! and only after that refuses the batch, with an error that is retried. So if the batch comes again, it was sent after that abort, and
//! so was all that follows it on the connection. [KafkaJS's requests](crate::clients::kafkajs::transactions) are refused as a whole.

use std::collections::{BTreeMap, VecDeque};

use kafka_protocol::ResponseError;
use tidelog_client::{BatchSender, Sequence};
use tidelog_protocol::timing::RECENT;
use tidelog_protocol::wire::{Look, REMEMBERED_BATCHES};
use tidelog_protocol::{StreamId, Timestamp};
use tokio::time::Instant;

use super::numbered::is_young;
use crate::clients::greetings::Greeting;
use crate::context::Context;
use crate::error::{Error, Result};
use crate::topic::{Slot, Topic};
use crate::{PATIENCE, lock};

/// To forget one only has a batch contested again.
const MAX_REMEMBERED: usize = 1 << 14;

/// One connection's.
#[derive(Default)]
pub(crate) struct Aborts {
    /// By topic, producer id and slot.
    slots: BTreeMap<(StreamId, u64, u32), Known>,
    /// This producer has one request at a time, and has had that refused since its slots named their latest aborts.
    refused_whole: Option<u64>,
    /// When a transactional batch was last acknowledged.
    stored_at: Option<Instant>,
}

#[derive(Default)]
struct Known {
    /// The abort that the connection's next batch was sent after.
    heard: u64,
    /// The latest that the slot has named, and when it was asked.
    latest: u64,
    asked_at: Option<Instant>,
    /// The last few batches that have been refused since it named that.
    refused: VecDeque<Sequence>,
}

impl Aborts {
    /// The abort that this batch was sent after, or zero.
    pub fn on_batch(&mut self, slot: Slot, sequence: Sequence) -> u64 {
        let known = self.known(slot, sequence.producer);
        if known.refused.contains(&sequence) {
            (known.heard, known.refused) = (known.latest, VecDeque::new());
        }
        known.heard
    }

    /// A request has come from a producer that has one at a time.
    pub fn on_whole_request(&mut self) {
        self.refused_whole.take().into_iter().for_each(|producer| self.pass_latest(producer));
    }

    /// The producer has got past every abort that its slots have named.
    pub fn pass_latest(&mut self, producer: u64) {
        self.slots.iter_mut().filter(|(key, _)| key.1 == producer).for_each(|(_, it)| it.heard = it.latest);
    }

    pub fn on_stored(&mut self) {
        self.stored_at = Some(Instant::now());
    }

    pub fn on_refused_whole(&mut self, producer: u64) {
        self.refused_whole = Some(producer);
    }

    fn known(&mut self, (topic, slot): Slot, producer: u64) -> &mut Known {
        if self.slots.len() >= MAX_REMEMBERED && !self.slots.contains_key(&(topic, producer, slot)) {
            self.slots.pop_first();
        }
        self.slots.entry((topic, producer, slot)).or_default()
    }

    /// None if the slot has been asked `since` its batch came. Otherwise all that the producer writes, since their turns will come.
    fn slots_to_ask(&mut self, slot @ (topic, _): Slot, producer: u64, since: Instant) -> Vec<u32> {
        if self.known(slot, producer).asked_at > Some(since) {
            return Vec::new();
        }
        self.slots
            .range((topic, producer, 0)..=(topic, producer, u32::MAX))
            .map(|((.., slot), _)| *slot)
            .collect()
    }

    /// Says whether the connection has yet to get past that abort.
    fn on_told(&mut self, slot: Slot, producer: u64, (abort, asked_at): (u64, Instant)) -> bool {
        let known = self.known(slot, producer);
        let (is_unheard, is_news) =
            (known.heard != abort, std::mem::replace(&mut known.latest, abort) != abort);
        known.asked_at = Some(asked_at);
        if is_news {
            known.refused.clear();
            self.refused_whole = None;
        }
        is_unheard
    }

    fn on_refused(&mut self, slot: Slot, sequence: Sequence) {
        let refused = &mut self.known(slot, sequence.producer).refused;
        refused.truncate(REMEMBERED_BATCHES);
        refused.push_front(sequence);
    }
}

/// Whether nothing suggests that a batch was held on its way. Its records are new, or else its connection has just been at work,
/// or has just been opened by a client that waited for an answer first.
pub(crate) fn is_prompt(Context { connection, .. }: &Context, made_at: Option<Timestamp>) -> bool {
    let is_at_work = lock(&connection.idempotent.aborts).stored_at.is_some_and(|at| at.elapsed() < RECENT);
    let has_just_greeted = *lock(&connection.client.greeting) != Greeting::None
        && connection.calendar.opened_at().elapsed() < RECENT;
    (is_young(made_at) || is_at_work || has_just_greeted)
        && !connection.node.has_just_paused()
        && !connection.plain.presence.has_gone()
}

/// Asks these slots for the producer's latest aborts, and says whether the connection has yet to get past any.
pub(crate) async fn ask(cx: &Context, topic: &Topic, (slots, producer): (&[u32], u64)) -> Result<bool> {
    let asked_at = Instant::now();
    let told = cx.session.writer.look(&topic.stream, (slots, producer), Look::Turn, PATIENCE).await?;
    let (mut aborts, mut is_any_unheard) = (lock(&cx.connection.idempotent.aborts), false);
    for (slot, abort) in told {
        is_any_unheard |= aborts.on_told((topic.stream.id, slot), producer, (abort.0, asked_at));
    }
    Ok(is_any_unheard)
}

/// A batch that came at `since` has been contested. Gives the error that it is to be answered with.
pub(super) async fn on_contested(
    cx: &Context,
    (topic, slot): (&Topic, u32),
    (sequence, since): (Sequence, Instant),
) -> Error {
    let (aborts, slot) = (&cx.connection.idempotent.aborts, (topic.stream.id, slot));
    let slots = lock(aborts).slots_to_ask(slot, sequence.producer, since);
    // Without an answer, its retry is contested too.
    _ = ask(cx, topic, (&slots, sequence.producer)).await;
    lock(aborts).on_refused(slot, sequence);
    refusal()
}

pub(crate) fn refusal() -> Error {
    let why = "the batch may be of an aborted transaction, and is stored only if it is sent again";
    Error::new(ResponseError::NotEnoughReplicas, why)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_batch_that_comes_again_shows_that_its_producer_has_got_past_an_abort() {
        let (mut aborts, slot) = (Aborts::default(), (StreamId(1), 0));
        let at = |first| Sequence { producer: 7, epoch: 0, first };
        aborts.on_told(slot, 7, (40, Instant::now()));
        aborts.on_refused(slot, at(5));
        assert_eq!([6, 5, 7].map(|first| aborts.on_batch(slot, at(first))), [0, 40, 40]);

        aborts.on_refused(slot, at(7));
        aborts.on_told(slot, 7, (50, Instant::now()));
        assert_eq!(aborts.on_batch(slot, at(7)), 40, "it was refused before the slot named the later one");
    }
}
