//! What an idempotent producer is told when its slot lacks earlier batches of its own.
//!
//! Usually those are still on their way, or will be sent again. Given Kafka's `OUT_OF_ORDER_SEQUENCE_NUMBER` then,
//! librdkafka raises its epoch, and fails what may be stored. So it is given an error that it only retries. But a batch that
//! was refused for good, or that its producer has given up, leaves a hole in its numbers that nothing will fill. Only a new epoch gets past that.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use kafka_protocol::ResponseError::{self, NotEnoughReplicas, OutOfOrderSequenceNumber};
use tidelog_client::Sequence;
use tidelog_protocol::timing::IDLE_TIMEOUT;
use tokio::time::Instant;
use twox_hash::XxHash3_64;

use crate::clients::table::{Quirk, Software};
use crate::lock;

/// A producer that has been forgotten gets past its hole when its records time out.
const MAX_PRODUCERS: usize = 4096;
/// A producer that still had the missing batch would have sent it again by then.
const OLD: Duration = Duration::from_millis(600);

/// When each producer last had a batch refused. With several in flight, the holes last into its next few epochs.
#[derive(Debug, Default)]
pub(crate) struct FinalRefusals(Mutex<BTreeMap<u64, Instant>>);

impl FinalRefusals {
    pub fn on_refused(&self, producer: u64) {
        let mut refused_at = lock(&self.0);
        if refused_at.len() >= MAX_PRODUCERS {
            refused_at.pop_first();
        }
        refused_at.insert(producer, Instant::now());
    }

    pub fn error_for(&self, producer: u64, library: Software, age: Age) -> ResponseError {
        let was_refused = lock(&self.0).get(&producer).is_some_and(|at| at.elapsed() < IDLE_TIMEOUT);
        let is_lasting = was_refused || age == Age::Lasting || library.has(Quirk::NeedsOutOfOrderAtOnce);
        if is_lasting { OutOfOrderSequenceNumber } else { NotEnoughReplicas }
    }
}

/// For how long a batch has found a hole, with no earlier one coming.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Age {
    Young,
    Old,
    /// It was old at its last try.
    Lasting,
}

/// One connection's. For each topic's name, slot and producer, the first batch that has found a hole.
#[derive(Default)]
pub(crate) struct EarlyBatches(BTreeMap<(u64, u32, u64), Waiting>);

struct Waiting {
    sequence: Sequence,
    since: Instant,
    seen_at: Instant,
    age: Age,
}

impl EarlyBatches {
    /// A batch has come, whatever becomes of it.
    pub fn on_batch(&mut self, place: (&str, u32), sequence: Sequence) {
        let key = key(place, sequence);
        if self
            .0
            .get(&key)
            .is_some_and(|it| it.sequence.epoch != sequence.epoch || it.sequence.is_past(sequence.first))
        {
            self.0.remove(&key);
        }
    }

    pub fn on_early(&mut self, now: Instant, place: (&str, u32), sequence: Sequence) -> Age {
        if self.0.len() >= MAX_PRODUCERS {
            self.0.pop_last();
        }
        let new = || Waiting { sequence, since: now, seen_at: now, age: Age::Young };
        let first = self.0.entry(key(place, sequence)).or_insert_with(new);
        if first.sequence != sequence {
            if now - first.seen_at >= OLD {
                *first = new();
            }
            return Age::Young;
        }
        first.seen_at = now;
        first.age = match first.age {
            Age::Young if now - first.since < OLD => Age::Young,
            Age::Young => Age::Old,
            Age::Old | Age::Lasting => Age::Lasting,
        };
        first.age
    }
}

fn key((topic, slot): (&str, u32), sequence: Sequence) -> (u64, u32, u64) {
    (XxHash3_64::oneshot(topic.as_bytes()), slot, sequence.producer)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hole_lasts_only_while_no_earlier_batch_comes() {
        let (mut ages, start, place) = (EarlyBatches::default(), Instant::now(), ("readings", 0));
        let mut try_at = |(ms, first)| {
            let sequence = Sequence { producer: 7, epoch: 0, first };
            ages.on_batch(place, sequence);
            (first > 0).then(|| ages.on_early(start + Duration::from_millis(ms), place, sequence))
        };
        let tries = [(0, 5), (1000, 0), (1000, 5), (1000, 9), (2000, 5), (2000, 9), (2100, 5)];
        let (young, old, lasting) = (Some(Age::Young), Some(Age::Old), Some(Age::Lasting));
        assert_eq!(tries.map(&mut try_at), [young, None, young, young, old, young, lasting]);
    }
}
