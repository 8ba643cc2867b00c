//! KafkaJS's records without a key. It picks their slots afresh at each try, so a retry has other batches, for other slots.
//!
//! So a request that has any is judged as a whole, by a fingerprint of its records that ignores their slots and their order.
//! It fails, as one that may be stored, if a slot has a batch of a request like it which may have had no answer, and it does
//! not have that very batch again. It cannot be acknowledged, since a repeat on purpose is the same bytes. A connection knows
//! its own failed requests, and asks the slots about those of earlier connections. There it suspects every batch that its
//! producer has not gone on from, since only the next number shows that an answer was heard. To ask begins its
//! [turn](tidelog_protocol::wire::Look::Begin), so that an earlier connection can store nothing that it has not been told of.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use tidelog_protocol::StreamId;
use tidelog_protocol::wire::{Caution, Unheard};
use tokio::time::Instant;

use crate::clients::kafkajs::contests::LONGEST_RETRY;

/// One that is forgotten is asked about again.
const MAX_TOPICS: usize = 1024;
const MAX_SUSPECTS: usize = 1 << 15;
/// KafkaJS writes through one connection, which loses its turn only to one that it has left. kafka-python 2.2 sends the same
/// bytes through three at once, and its retries keep their slots.
const MAX_LOST_TURNS: u8 = 3;

/// A topic and a producer id.
pub(crate) type Writer = (StreamId, u64);

/// One connection's.
#[derive(Default)]
pub(crate) struct Keyless {
    /// It was issued here, so it has had no earlier connection.
    pub new_producer: Option<u64>,
    asked: BTreeSet<Writer>,
    /// Those that it has begun, and not lost.
    turns: BTreeMap<Writer, u16>,
    /// Those of them that were begun for a request which may be stale, until its producer shows that it is still here.
    unconfirmed: BTreeSet<Writer>,
    /// As `new_producer`, but for good. Its turn is zero.
    pub first_of: Option<u64>,
    lost_turns: u8,
    /// Each with its request, its slot and its records.
    suspects: BTreeSet<(Writer, u32, u32, u32)>,
    /// When a request last failed, or the slots were asked.
    noted_at: Option<Instant>,
}

impl Keyless {
    pub fn should_ask(&self, writer: Writer) -> bool {
        self.new_producer != Some(writer.1) && !self.asked.contains(&writer)
    }

    pub fn turn(&self, writer: Writer) -> u16 {
        if self.takes_turns() { self.turns.get(&writer).copied().unwrap_or(0) } else { Caution::ANY_TURN }
    }

    /// Whether it can write without beginning a turn, unless another connection has begun one.
    pub fn has_a_turn(&self, writer: Writer) -> bool {
        !self.takes_turns() || self.turns.contains_key(&writer) || self.first_of == Some(writer.1)
    }

    /// A first turn stores nothing yet if its request `may_be_stale`, since its producer may have left for another connection.
    pub fn on_turn_begun(&mut self, writer: Writer, turn: u16, may_be_stale: bool) {
        if may_be_stale && !self.has_a_turn(writer) {
            self.unconfirmed.insert(writer);
        }
        if self.turns.len() >= MAX_TOPICS
            && !self.turns.contains_key(&writer)
            && let Some((oldest, _)) = self.turns.pop_first()
        {
            self.asked.remove(&oldest);
            self.unconfirmed.remove(&oldest);
        }
        self.turns.insert(writer, turn);
    }

    pub fn is_unconfirmed(&self, writer: Writer) -> bool {
        self.unconfirmed.contains(&writer)
    }

    /// A request has been sent after the answer to the one that began its turn. Says whether the turn had waited for that.
    pub fn confirm(&mut self, writer: Writer) -> bool {
        self.unconfirmed.remove(&writer)
    }

    pub fn takes_turns(&self) -> bool {
        self.lost_turns < MAX_LOST_TURNS
    }

    /// A batch of this turn has been refused, since another connection has begun a later one.
    pub fn on_turn_lost(&mut self, writer: Writer, turn: u16) {
        if self.takes_turns() && self.turn(writer) == turn {
            let had_it = self.turns.remove(&writer).is_some() | self.first_of.take().is_some();
            self.lost_turns += u8::from(had_it);
            if self.takes_turns() {
                self.on_given_up();
            }
        }
    }

    /// It has [given a request up](crate::clients::kafkajs::stalls), so the slots must be asked as on a new connection.
    pub fn on_given_up(&mut self) {
        (self.new_producer, self.asked) = Default::default();
    }

    /// The slots have told of the batches of earlier connections.
    pub fn on_told(&mut self, now: Instant, writer: Writer, batches: &[(u32, Unheard)]) {
        if self.asked.len() >= MAX_TOPICS {
            self.asked.pop_first();
        }
        self.asked.insert(writer);
        batches.iter().for_each(|&(slot, batch)| self.on_unheard(now, (writer, slot), batch));
    }

    /// This batch is stored, or may be, and its request may come again.
    pub fn on_unheard(&mut self, now: Instant, (writer, slot): (Writer, u32), batch: Unheard) {
        self.expire(now);
        self.noted_at = Some(now);
        if self.suspects.len() >= MAX_SUSPECTS {
            self.suspects.pop_first();
        }
        self.suspects.insert((writer, batch.number(), slot, batch.records()));
    }

    /// While requests fail, a suspect's retry may be among them, or waiting behind them.
    pub fn on_trouble(&mut self, now: Instant) {
        self.expire(now);
        self.noted_at = Some(now);
    }

    fn expire(&mut self, now: Instant) {
        if self.noted_at.take_if(|at| now - *at >= LONGEST_RETRY).is_some() {
            self.suspects.clear();
        }
    }

    /// The slots that may have one of these requests, and their records, if they would not know it by these batches. It then fails, and only it.
    pub fn holders(
        &mut self,
        now: Instant,
        (writer, requests): (Writer, RangeInclusive<u32>),
        batches: &BTreeMap<u32, Unheard>,
    ) -> Vec<(u32, u32)> {
        self.expire(now);
        let range = (writer, *requests.start(), 0, 0)..=(writer, *requests.end(), u32::MAX, u32::MAX);
        let is_there = |&(.., slot, records): &(Writer, u32, u32, u32)| {
            batches.get(&slot).is_some_and(|it| it.records() == records)
        };
        if self.suspects.range(range.clone()).all(is_there) {
            return Vec::new();
        }
        self.suspects.extract_if(range, |_| true).map(|(.., slot, records)| (slot, records)).collect()
    }

    /// A batch has been acknowledged. If it was a suspect's retry, its own slot has known it.
    pub fn on_heard(&mut self, (writer, slot): (Writer, u32), batch: Unheard) {
        self.suspects.remove(&(writer, batch.number(), slot, batch.records()));
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::Fingerprint;

    use super::*;

    #[test]
    fn a_request_is_refused_once_and_only_if_it_has_moved() {
        let (now, writer) = (Instant::now(), (StreamId(1), 7));
        let batch = |request, value: &str| Unheard::new(request, Fingerprint::of(value.as_bytes()));
        let told = [(1, "parked"), (2, "open"), (3, "a"), (3, "b"), (1, "parked")];
        let mut keyless = Keyless::default();
        keyless.on_told(
            now,
            writer,
            &Vec::from_iter((0..).zip(told.map(|(request, it)| batch(request, it)))),
        );
        let mut is_refused = |request, batches: &[(u32, &str)]| {
            let batches = batches.iter().map(|(slot, it)| (*slot, batch(request, it))).collect();
            !keyless.holders(now, (writer, request..=request), &batches).is_empty()
        };
        assert!(!is_refused(3, &[(2, "a"), (3, "b")]) && !is_refused(4, &[(5, "closed")]));
        for (request, moved) in [(3, (2, "ab")), (2, (5, "open")), (1, (0, "parked"))] {
            assert_eq!([(); 2].map(|()| is_refused(request, &[moved])), [true, false]);
        }
    }
}
