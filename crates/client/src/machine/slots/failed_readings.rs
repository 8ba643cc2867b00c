//! The lowest `key_seq` of each key whose batch has lately failed here.
//!
//! A key's first record may have any number. If a later batch of the same client were stored while the one with the key's first
//! readings is being retried, those would be refused for good. So a record that follows a failed one says so, and a leader that
//! does not know its key refuses it. A key that the leader knows needs none of this, since a gap is refused anyway.

use std::borrow::Cow;
use std::time::Duration;

use tidelog_protocol::{FastMap, HashFunction, Instant, Record, Records};

use super::holes::Place;

/// A failure counts for at least this long, and at most twice. No client waits longer between two tries.
const LIFE: Duration = Duration::from_mins(1);
/// In each life. They take 4.5 MB.
const MAX_KEYS: usize = 7 << 15;

#[derive(Debug, Default)]
pub(super) struct FailedReadings {
    /// The present life's, and the last one's.
    lives: [Life; 2],
    /// Counts lives.
    age: u64,
}

#[derive(Debug, Default)]
struct Life {
    /// By a hash of the key and its topic's name.
    lowest: FastMap<u64, u64>,
    /// Any key that is not remembered may have had a failure.
    has_overflowed: bool,
}

fn id_of(place: Place, key: &[u8]) -> u64 {
    place.topic_hash() ^ HashFunction::Xxh3.hash(key).0
}

fn numbered(records: &[u8]) -> impl Iterator<Item = (&[u8], u64)> {
    Records(records).flatten().filter_map(|(record, _)| Some((record.key, record.key_seq?)))
}

impl FailedReadings {
    pub fn set_time(&mut self, now: Instant) {
        let age = (now - Instant(0)).as_secs() / LIFE.as_secs();
        // Only one life passes at a time, since no client could retry while this process was paused.
        if std::mem::replace(&mut self.age, age) != age {
            self.lives[1] = std::mem::take(&mut self.lives[0]);
        }
    }

    pub fn on_failed(&mut self, place: Place, records: &[u8]) {
        let Life { lowest, has_overflowed } = &mut self.lives[0];
        for (key, key_seq) in numbered(records) {
            let id = id_of(place, key);
            if lowest.len() < MAX_KEYS || lowest.contains_key(&id) {
                lowest.entry(id).and_modify(|it| *it = key_seq.min(*it)).or_insert(key_seq);
            } else {
                *has_overflowed = true;
            }
        }
    }

    /// The leader now knows these records' keys.
    pub fn on_stored(&mut self, place: Place, records: &[u8]) {
        for life in self.lives.iter_mut().filter(|it| !it.lowest.is_empty()) {
            numbered(records).for_each(|(key, _)| _ = life.lowest.remove(&id_of(place, key)));
        }
    }

    pub fn lowest(&self, place: Place, key: &[u8]) -> Option<u64> {
        let id = id_of(place, key);
        self.lives.iter().filter_map(|life| life.lowest.get(&id).copied()).min()
    }

    /// The records as they are to be sent now.
    pub fn marked<'a>(&self, place: Place, records: &'a [u8]) -> Cow<'a, [u8]> {
        let has_overflowed = self.lives.iter().any(|it| it.has_overflowed);
        let follows =
            |key, key_seq| self.lowest(place, key).map_or(has_overflowed, |lowest| lowest < key_seq);
        let is_calm = !has_overflowed && self.lives.iter().all(|it| it.lowest.is_empty());
        if is_calm || !numbered(records).any(|(key, key_seq)| follows(key, key_seq)) {
            return records.into();
        }
        let mut marked = Vec::with_capacity(records.len());
        for (record, _) in Records(records).flatten() {
            let may_be_stored = record.key_seq.is_some_and(|it| follows(record.key, it));
            Record { may_be_stored, ..record }.encode_into(&mut marked);
        }
        marked.into()
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::KeyHash;

    use super::*;

    fn encoded(readings: impl IntoIterator<Item = (usize, u64)>) -> Vec<u8> {
        let mut out = Vec::new();
        for (van, key_seq) in readings {
            Record { key_seq: Some(key_seq), ..Record::new(KeyHash(0), &van.to_le_bytes(), b"") }
                .encode_into(&mut out);
        }
        out
    }

    fn follows(failed: &FailedReadings, topic: &str, reading: (usize, u64)) -> bool {
        let records = encoded([reading]);
        Records(&failed.marked(Place::new(topic, 0), &records)).flatten().all(|(it, _)| it.may_be_stored)
    }

    #[test]
    fn a_reading_follows_a_lower_one_that_has_failed_until_its_key_is_stored_or_long_after() {
        let (mut failed, place) = (FailedReadings::default(), Place::new("trips", 0));
        failed.on_failed(place, &encoded([(1, 6), (1, 5), (2, 5)]));
        failed.set_time(Instant(0) + LIFE);
        assert_eq!([(1, 5), (1, 6), (3, 6)].map(|it| follows(&failed, "trips", it)), [false, true, false]);
        assert!(!follows(&failed, "alerts", (1, 6)));
        failed.on_stored(place, &encoded([(1, 5)]));
        assert_eq!([(1, 6), (2, 6)].map(|it| follows(&failed, "trips", it)), [false, true]);
        failed.set_time(Instant(0) + 2 * LIFE);
        assert!(!follows(&failed, "trips", (2, 6)));
    }

    #[test]
    fn no_key_begins_unless_it_is_remembered_once_there_have_been_too_many() {
        let mut failed = FailedReadings::default();
        failed.on_failed(Place::new("trips", 0), &encoded((0..=MAX_KEYS).map(|van| (van, 1))));
        assert_eq!([(0, 1), (MAX_KEYS, 2)].map(|it| follows(&failed, "trips", it)), [false, true]);
    }
}
