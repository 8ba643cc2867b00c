//! KafkaJS's records without a key. It picks their slot afresh at each try, so a retry goes to one that has never seen it.
//!
//! Such a retry and a repeat on purpose are the same bytes. So a batch fails, as one that may be stored, if another slot has
//! the same records and their producer may have had no answer for them. A connection knows that of its own requests, and asks
//! the slots about those of earlier connections.
//!
//! Records that a producer is seen to repeat are not doubted, or every reconnection would fail a heartbeat.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use tidelog_protocol::StreamId;
use tidelog_protocol::wire::Unheard;

/// KafkaJS waits at most half a minute between tries.
const MEMORY: Duration = Duration::from_secs(120);
/// One that is forgotten is asked about again.
const MAX_TOPICS: usize = 1024;
/// One request has a batch for each slot at most.
const MAX_SUSPECTS: usize = 1 << 14;

/// A topic and a producer id.
pub(crate) type Writer = (StreamId, u64);

/// One connection's.
#[derive(Default)]
pub(crate) struct Keyless {
    /// It was issued here, so it has had no earlier connection.
    pub new_producer: Option<u64>,
    asked: BTreeSet<Writer>,
    /// By their records.
    suspects: BTreeMap<(Writer, u32), Suspect>,
    /// When a request last failed, or the slots were asked.
    noted_at: Option<Instant>,
}

#[derive(Clone, Copy)]
enum Suspect {
    /// The slot that has it, and whether it is so likely to be unheard that its times need not match.
    In(u32, Unheard, bool),
    /// Several slots have had the same.
    Repeated,
}

impl Keyless {
    pub fn should_ask(&self, writer: Writer) -> bool {
        self.new_producer != Some(writer.1) && !self.asked.contains(&writer)
    }

    /// The slots have told of the batches of earlier connections. KafkaJS has had an answer for all but the last request.
    pub fn on_told(&mut self, now: Instant, writer: Writer, batches: &[(u32, Unheard)]) {
        if self.asked.len() >= MAX_TOPICS {
            self.asked.pop_first();
        }
        self.asked.insert(writer);
        let newest = batches.iter().map(|it| it.1).reduce(|a, b| if a.ms_before(b) > 0 { b } else { a });
        for &(slot, batch) in batches {
            let is_last = newest.is_some_and(|newest| batch.ms_before(newest) == 0);
            self.note(now, writer, (slot, batch), batch.is_sure() || is_last);
        }
    }

    /// This batch is stored, or may be, and its request has failed.
    pub fn on_unheard(&mut self, now: Instant, writer: Writer, slot: u32, batch: Unheard) {
        self.note(now, writer, (slot, batch), true);
    }

    /// One request has had these records for several slots.
    pub fn on_repeated(&mut self, now: Instant, writer: Writer, batch: Unheard) {
        self.make_room(now);
        self.suspects.insert((writer, batch.records()), Suspect::Repeated);
    }

    fn note(&mut self, now: Instant, writer: Writer, (slot, batch): (u32, Unheard), is_likely: bool) {
        self.make_room(now);
        let suspect =
            self.suspects.entry((writer, batch.records())).or_insert(Suspect::In(slot, batch, is_likely));
        *suspect = match *suspect {
            Suspect::In(other, ..) if other == slot => Suspect::In(slot, batch, is_likely),
            _ => Suspect::Repeated,
        };
    }

    fn make_room(&mut self, now: Instant) {
        self.expire(now);
        self.noted_at = Some(now);
        if self.suspects.len() >= MAX_SUSPECTS {
            self.suspects.pop_first();
        }
    }

    fn expire(&mut self, now: Instant) {
        if self.noted_at.take_if(|at| now - *at >= MEMORY).is_some() {
            self.suspects.clear();
        }
    }

    /// Whether this batch may be the retry of one in another slot. Each of those is suspected only once.
    pub fn may_be_stored(&mut self, now: Instant, writer: Writer, slot: u32, batch: Unheard) -> bool {
        self.expire(now);
        let key = (writer, batch.records());
        let is_suspect = matches!(self.suspects.get(&key),
            Some(&Suspect::In(other, stored, is_likely)) if other != slot && (is_likely || stored.ms_before(batch) == 0));
        is_suspect && self.suspects.remove(&key).is_some()
    }

    /// A batch has been acknowledged. If it was a suspect's retry, its own slot has known it.
    pub fn on_heard(&mut self, writer: Writer, slot: u32, batch: Unheard) {
        let key = (writer, batch.records());
        if matches!(self.suspects.get(&key), Some(Suspect::In(other, ..)) if *other == slot) {
            self.suspects.remove(&key);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::Fingerprint;

    use super::*;

    #[test]
    fn only_the_last_request_is_doubted_once_and_only_if_its_records_are_not_repeated() {
        let (now, writer) = (Instant::now(), (StreamId(1), 7));
        let batch = |value: &str, ms| Unheard::new(Fingerprint::of(value.as_bytes()), ms, false);
        let mut keyless = Keyless::default();
        let told = [("parked", 900), ("open", 800), ("shut", 900), ("parked", 700)];
        keyless.on_told(now, writer, &Vec::from_iter((0..).zip(told.map(|(value, ms)| batch(value, ms)))));
        let tries = [(5, "parked"), (5, "open"), (2, "shut"), (5, "shut"), (6, "shut")];
        let doubts = tries.map(|(slot, value)| keyless.may_be_stored(now, writer, slot, batch(value, 1200)));
        assert_eq!(doubts, [false, false, false, true, false]);
        assert!(keyless.may_be_stored(now, writer, 5, batch("open", 800)), "its caller has given its time");
    }
}
