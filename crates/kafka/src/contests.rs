//! Having KafkaJS show what a batch is, by how it sends it again.
//!
//! When a request fails, it gives the numbers to its next one. So a batch with a stored one's numbers may be that next
//! one, or else the failed one, arriving late. And it gives a record the time of each try unless its caller gave one. So
//! a batch that differs from a stored one only in its times may be a retry, or new readings. The slot refuses both kinds.
//! Only a producer that is still listening then goes on, and only its caller's times come back unchanged.
//!
//! A contest fails a whole request, whose other batches are stored and then lose their numbers too. So that contests do not
//! breed, nothing is asked that the connection knows already: which numbers are taken back, and who sets a topic's times.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use tidelog_protocol::wire::{Caution, Sequence, Times, Unheard};
use tidelog_protocol::{Fingerprint, Fingerprints, Record, StreamId, Timestamp};

use crate::keeping::Slot;

/// KafkaJS waits at most half a minute between tries.
const MEMORY: Duration = Duration::from_secs(60);
const MAX_REMEMBERED: usize = 1 << 14;
const MAX_FAILED: usize = 1 << 10;
/// What comes sooner than this after a refused batch was queued behind it, and is no retry. KafkaJS waits 300 ms by default.
const LEAST_BACKOFF: Duration = Duration::from_millis(100);
/// By default, a send that has failed once is back within 360 ms, and one that has failed twice takes longer. What is
/// refused as a retry has failed twice. So a batch like it that comes sooner is another task's, and the first may yet return.
const FIRST_BACKOFF: Duration = Duration::from_millis(400);
/// How much longer one try may take to arrive than another, beside half the time between them.
const JITTER: Duration = Duration::from_millis(100);
const LATEST_API_VERSIONS_OF_KAFKAJS: i16 = 2;
const LATEST_LIST_GROUPS_OF_KAFKAJS: i16 = 2;
const LATEST_PRODUCE_OF_KAFKAJS: i16 = 7;
pub(crate) const LATEST_METADATA_OF_KAFKAJS: i16 = 6;

/// One connection's.
#[derive(Default)]
pub(crate) struct Contests {
    /// Its client has asked for ApiVersions in a version that KafkaJS does not know.
    is_of_another_client: bool,
    /// The last answer was a contest, so whoever sends the next request has heard it.
    is_listening: bool,
    /// The batches of contested requests, and whether each has come back unchanged.
    refused: VecDeque<(Print, bool)>,
    /// Those that are stored, or may be, and whose sends have failed for good.
    failed: VecDeque<Print>,
    /// The slots and producers whose last request has been answered with an error.
    taken_back: BTreeSet<(Slot, u64)>,
    /// What contests have shown of each topic and producer. It is unknown for good once they have shown both.
    shown: BTreeMap<(StreamId, u64), Times>,
}

/// One try of a batch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Print {
    pub slot: Slot,
    pub sequence: Sequence,
    /// If its request has records without a key.
    pub unheard: Option<Unheard>,
    records: Fingerprint,
    times: Fingerprint,
    latest_time: Timestamp,
    arrived_at: Instant,
}

impl Print {
    pub fn new<'a>(
        slot: Slot,
        sequence: Sequence,
        request: Option<u32>,
        records: impl Iterator<Item = Record<'a>>,
    ) -> Self {
        let mut prints = Fingerprints::default();
        let (mut earliest, mut latest_time) = (Timestamp(u64::MAX), Timestamp(0));
        for record in records {
            prints.add(&record);
            let time = record.created_at.unwrap_or_default();
            (earliest, latest_time) = (earliest.min(time), latest_time.max(time));
        }
        let (records, times) = prints.finish();
        let unheard = request.map(|it| Unheard::new(it, records, earliest.0, false));
        Self { slot, sequence, unheard, records, times, latest_time, arrived_at: Instant::now() }
    }

    /// Whether it has the same records, for the same slot, from the same producer.
    fn is_like(&self, other: &Self) -> bool {
        (self.slot, self.sequence.producer, self.records)
            == (other.slot, other.sequence.producer, other.records)
    }

    /// Whether its times have moved on from an earlier try's as a clock would. Its caller may have given one that is later.
    fn is_restamped(&self, earlier: &Self) -> bool {
        let waited = self.arrived_at - earlier.arrived_at;
        let moved = self.latest_time.0.checked_sub(earlier.latest_time.0).map(Duration::from_millis);
        let is_like_a_clock =
            |it: Duration| it >= LEAST_BACKOFF && it.abs_diff(waited) <= JITTER + waited / 2;
        waited >= FIRST_BACKOFF && moved.is_some_and(|it| it.is_zero() || is_like_a_clock(it))
    }
}

impl Contests {
    pub fn on_api_versions(&mut self, version: i16) {
        self.is_of_another_client |= version > LATEST_API_VERSIONS_OF_KAFKAJS;
    }

    /// Sarama must not be taken for it: that sets new times when a connection fails, but not after a refusal. It asks for
    /// ApiVersions as other clients do, or leaves out a batch's latest time, or [has been given an epoch](crate::software::first_epoch).
    pub fn may_be_kafkajs(&self, produce_version: i16, has_latest_time: bool) -> bool {
        produce_version <= LATEST_PRODUCE_OF_KAFKAJS && has_latest_time && !self.is_of_another_client
    }

    /// Whether its producer is known to have sent it after the last answer.
    pub fn on_request(&mut self) -> bool {
        std::mem::take(&mut self.is_listening)
    }

    pub fn caution(&mut self, batch: &Print, is_listening: bool) -> Caution {
        while self.refused.pop_front_if(|(it, _)| batch.arrived_at - it.arrived_at >= MEMORY).is_some() {}
        let is_listening = self.taken_back.remove(&(batch.slot, batch.sequence.producer)) || is_listening;
        let mut alike: Vec<_> = self.refused.iter_mut().filter(|(it, _)| it.is_like(batch)).collect();
        let is_same =
            |it: &Print| it.times == batch.times && batch.arrived_at - it.arrived_at >= LEAST_BACKOFF;
        let times = if let Some((_, is_back)) = alike.iter_mut().find(|(it, _)| is_same(it)) {
            *is_back = true;
            Times::Own
        } else if alike.iter().all(|(_, is_back)| !is_back)
            && alike.iter().any(|(it, _)| batch.is_restamped(it))
        {
            Times::Restamped
        } else {
            Times::Unknown
        };
        let writer = (batch.slot.0, batch.sequence.producer);
        if times != Times::Unknown && (self.shown.len() < MAX_FAILED || self.shown.contains_key(&writer)) {
            let shown = self.shown.entry(writer).or_insert(times);
            *shown = if *shown == times { times } else { Times::Unknown };
        }
        // One task's own times say nothing of another's, whose retry would then look new.
        let is_telling = |shown: &Times| times == Times::Unknown && *shown == Times::Restamped;
        let times = self.shown.get(&writer).copied().filter(is_telling).unwrap_or(times);
        Caution {
            may_be_given_up: !is_listening,
            times,
            follows_a_contest: is_listening,
            repeats_a_failure: self.failed.iter().any(|it| it.is_like(batch)),
            ..Caution::default()
        }
    }

    /// The producer is told that a request has failed, which had this slot's latest numbers.
    pub fn on_taken_back(&mut self, slot: Slot, producer: u64) {
        if self.taken_back.len() >= MAX_REMEMBERED {
            self.taken_back.pop_first();
        }
        self.taken_back.insert((slot, producer));
    }

    /// This batch is stored, or may be, but its producer is told that its send has failed for good.
    pub fn on_failed(&mut self, batch: &Print) {
        self.failed.push_back(*batch);
        self.failed.drain(..self.failed.len().saturating_sub(MAX_FAILED));
    }

    /// This batch's slot has taken it, or may have. So the next like it may be its retry.
    pub fn on_taken(&mut self, batch: &Print) {
        self.failed.iter().position(|it| it.is_like(batch)).and_then(|at| self.failed.remove(at));
    }

    /// Whether a client that asks for Metadata in this version may be KafkaJS.
    pub fn may_be_kafkajs_asking(&self, metadata_version: i16) -> bool {
        metadata_version == LATEST_METADATA_OF_KAFKAJS && !self.is_of_another_client
    }

    /// The same for ListGroups.
    pub fn may_be_kafkajs_listing(&self, version: i16) -> bool {
        version == LATEST_LIST_GROUPS_OF_KAFKAJS && !self.is_of_another_client
    }

    /// A request with these batches has failed only because some were contested. All of them will come again.
    pub fn on_contested(&mut self, batches: Vec<Print>) {
        self.is_listening = true;
        self.refused.extend(batches.into_iter().map(|it| (it, false)));
        self.refused.drain(..self.refused.len().saturating_sub(MAX_REMEMBERED));
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::KeyHash;

    use super::*;

    fn print(start: Instant, time: u64, after_ms: u64) -> Print {
        let arrived_at = start + Duration::from_millis(after_ms);
        let record =
            Record { created_at: Some(Timestamp(time)), ..Record::new(KeyHash(0), b"van", b"parked") };
        let sequence = Sequence { producer: 7, epoch: 0, first: 0 };
        Print { arrived_at, ..Print::new((StreamId(1), 0), sequence, None, [record].into_iter()) }
    }

    #[test]
    fn a_batch_is_not_taken_for_a_retry_before_one_like_it_has_had_time_to_come_back() {
        let (mut contests, start) = (Contests::default(), Instant::now());
        contests.on_contested(vec![print(start, 1000, 0)]);
        assert_eq!(contests.caution(&print(start, 1200, 200), true).times, Times::Unknown);
        contests.on_contested(vec![print(start, 1200, 200)]);
        let again = [(1000, 360), (1200, 560)].map(|(time, after_ms)| print(start, time, after_ms));
        assert_eq!(again.map(|it| contests.caution(&it, true).times), [Times::Own; 2]);
    }

    #[test]
    fn one_tasks_own_times_do_not_make_anothers_retry_look_new() {
        let (mut contests, start) = (Contests::default(), Instant::now());
        let record = Record::new(KeyHash(0), b"van", b"moving");
        let sequence = Sequence { producer: 7, epoch: 0, first: 0 };
        let other = |after_ms| Print {
            arrived_at: start + Duration::from_millis(after_ms),
            ..Print::new(
                (StreamId(1), 0),
                sequence,
                None,
                [Record { created_at: Some(Timestamp(5)), ..record }].into_iter(),
            )
        };
        contests.on_contested(vec![other(0), print(start, 1000, 200)]);
        assert_eq!(contests.caution(&other(400), true).times, Times::Own);
        assert_eq!(contests.caution(&print(start, 1210, 410), true).times, Times::Unknown);
    }

    #[test]
    fn times_are_set_afresh_only_if_they_move_as_a_clock_does_and_none_has_come_back() {
        let (mut contests, start) = (Contests::default(), Instant::now());
        let print = |time, after_ms| print(start, time, after_ms);
        contests.on_contested(vec![print(1000, 0)]);
        let mut times = |(time, after_ms)| contests.caution(&print(time, after_ms), true).times;
        assert_eq!(
            [(1000, 1), (1010, 10), (1001, 600), (9000, 600), (700, 600)].map(&mut times),
            [Times::Unknown; 5]
        );
        assert_eq!(
            [(1600, 610), (1000, 620), (1630, 630)].map(times),
            [Times::Restamped, Times::Own, Times::Unknown]
        );
    }
}
