//! KafkaJS's records without a key. It picks their slots afresh at each try, so a retry has other batches, for other slots.
//!
//! So a request that has any is judged as a whole, by a fingerprint of its records that ignores their slots and their order.
//! It fails, as one that may be stored, if a slot has a batch of a request like it which may have had no answer, and it does
//! not have that very batch again. It cannot be acknowledged, since a repeat on purpose is the same bytes. A connection knows
//! its own failed requests, and asks the slots about those of earlier connections.
//!
//! Records that a producer is seen to repeat are not doubted, or every reconnection would fail a heartbeat.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use tidelog_protocol::StreamId;
use tidelog_protocol::wire::Unheard;

/// KafkaJS waits at most half a minute between tries.
const MEMORY: Duration = Duration::from_secs(120);
/// It gives each batch of a request the time at which it encodes that.
const ENCODING_MS: i32 = 50;
/// One that is forgotten is asked about again.
const MAX_TOPICS: usize = 1024;
/// A slot tells of two at most.
const MAX_SUSPECTS: usize = 1 << 15;

/// A topic and a producer id.
pub(crate) type Writer = (StreamId, u64);

/// One connection's.
#[derive(Default)]
pub(crate) struct Keyless {
    /// It was issued here, so it has had no earlier connection.
    pub new_producer: Option<u64>,
    asked: BTreeSet<Writer>,
    /// By their requests and their slots.
    suspects: BTreeMap<(Writer, u32, u32), Suspect>,
    /// When a request last failed, or the slots were asked.
    noted_at: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Suspect {
    batch: Unheard,
    /// It is so likely to be unheard that its times need not match.
    is_likely: bool,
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
        let (mut times, mut repeated) = (BTreeMap::new(), BTreeSet::new());
        for &(_, batch) in batches {
            let other = times.insert((batch.request(), batch.records()), batch);
            repeated.extend(other.filter(|it| it.ms_before(batch) != 0).map(Unheard::request));
        }
        let newest = batches.iter().map(|it| it.1).reduce(|a, b| if a.ms_before(b) > 0 { b } else { a });
        for &(slot, batch) in batches.iter().filter(|(_, it)| !repeated.contains(&it.request())) {
            let is_last = newest.is_some_and(|newest| batch.ms_before(newest) <= ENCODING_MS);
            self.note(now, (writer, slot), Suspect { batch, is_likely: batch.is_sure() || is_last });
        }
    }

    /// This batch is stored, or may be, and its request will come again.
    pub fn on_unheard(&mut self, now: Instant, place: (Writer, u32), batch: Unheard) {
        self.note(now, place, Suspect { batch, is_likely: true });
    }

    fn note(&mut self, now: Instant, (writer, slot): (Writer, u32), suspect: Suspect) {
        self.expire(now);
        self.noted_at = Some(now);
        if self.suspects.len() >= MAX_SUSPECTS {
            self.suspects.pop_first();
        }
        self.suspects.insert((writer, suspect.batch.request(), slot), suspect);
    }

    fn expire(&mut self, now: Instant) {
        if self.noted_at.take_if(|at| now - *at >= MEMORY).is_some() {
            self.suspects.clear();
        }
    }

    /// The slots that may have a request with these batches, if its own would not know it. It then fails, and only it.
    pub fn holders(&mut self, now: Instant, writer: Writer, batches: &BTreeMap<u32, Unheard>) -> Vec<u32> {
        self.expire(now);
        let Some(request) = batches.values().next().map(|it| it.request()) else { return Vec::new() };
        let suspects = self.suspects.range((writer, request, 0)..=(writer, request, u32::MAX));
        let suspects = Vec::from_iter(suspects.map(|(key, it)| (key.2, *it)));
        let earliest = |a: Unheard, b| if a.ms_before(b) < 0 { b } else { a };
        let ours = batches.values().copied().reduce(earliest);
        let is_likely =
            |(_, it): &(u32, Suspect)| it.is_likely || ours.is_some_and(|ours| ours.ms_before(it.batch) == 0);
        let has_moved = |(slot, it): &(u32, Suspect)| {
            batches.get(slot).is_none_or(|ours| ours.records() != it.batch.records())
        };
        let may_be_stored = suspects.iter().any(is_likely) && suspects.iter().any(has_moved);
        let holders = Vec::from_iter(suspects.into_iter().filter(|_| may_be_stored).map(|(slot, _)| slot));
        holders.iter().for_each(|slot| _ = self.suspects.remove(&(writer, request, *slot)));
        holders
    }

    /// A batch has been acknowledged. If it was a suspect's retry, its own slot has known it.
    pub fn on_heard(&mut self, (writer, slot): (Writer, u32), batch: Unheard) {
        self.suspects.remove(&(writer, batch.request(), slot));
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::Fingerprint;

    use super::*;

    #[test]
    fn only_the_last_request_is_doubted_once_and_only_if_it_has_moved_and_is_not_repeated() {
        let (now, writer) = (Instant::now(), (StreamId(1), 7));
        let batch =
            |request, value: &str, ms| Unheard::new(request, Fingerprint::of(value.as_bytes()), ms, false);
        let told = [(1, "parked", 900), (2, "open", 800), (3, "a", 900), (3, "b", 892), (1, "parked", 700)];
        let mut keyless = Keyless::default();
        keyless.on_told(
            now,
            writer,
            &Vec::from_iter((0..).zip(told.map(|(request, it, ms)| batch(request, it, ms)))),
        );
        let mut is_doubted = |request, ms, batches: &[(u32, &str)]| {
            let batches = batches.iter().map(|(slot, it)| (*slot, batch(request, it, ms))).collect();
            !keyless.holders(now, writer, &batches).is_empty()
        };
        assert!(!is_doubted(1, 1200, &[(5, "parked")]) && !is_doubted(2, 1200, &[(5, "open")]));
        assert!(!is_doubted(3, 1200, &[(2, "a"), (3, "b")]));
        assert_eq!([(); 2].map(|()| is_doubted(3, 1200, &[(2, "ab")])), [true, false]);
        assert!(is_doubted(2, 800, &[(5, "open")]), "its caller has given its time");
    }
}
