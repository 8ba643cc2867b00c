//! Which of some numbered readings a stream has delivered.
//!
//! The key table knows only each key's numbers, so this reads the log. A reading is there if a record has its key, its number
//! and its value.

use std::collections::BTreeMap;

use tidelog_client::{Client, Error, ReaderOptions, Start};
use tidelog_protocol::{
    Checkpoint, Fingerprint, HashRange, KEY_SEQ_WAS_HEADER, Offset, PartitionId, RangeMap, Record,
    SavedRecord, Stream, Timestamp,
};

/// So many keys are read one by one. More are read as one range of hashes.
const MOST_KEYS_READ_ALONE: usize = 32;

/// What tells a reading from all others.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reading {
    key: Vec<u8>,
    key_seq: u64,
    value: Fingerprint,
}

impl Reading {
    /// The one with these parts.
    pub fn new(key: &[u8], key_seq: u64, value: &[u8]) -> Self {
        Self { key: key.into(), key_seq, value: Fingerprint::of(value) }
    }
}

/// What the log says of a reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// It is here.
    Delivered(PartitionId, Offset),
    /// It has never been delivered, or else only in history that is lost.
    Missing,
    /// It is not there, but may have been until retention or compaction deleted it.
    CannotTell,
}

/// The readings that are looked for, and what the log has of them so far.
#[derive(Debug, Default)]
pub struct Comparison {
    keys: BTreeMap<Vec<u8>, Key>,
    /// Where each read has ended.
    places: Vec<Checkpoint>,
}

#[derive(Debug, Default)]
struct Key {
    readings: BTreeMap<u64, Number>,
    /// The number of its first reading in the log.
    first: Option<u64>,
    /// It has been compared with all of its records below this.
    read_below: Offset,
    /// The log would still have any delivered reading with this number or a higher one.
    whole_from: Option<u64>,
    /// The times at which it has been silent for its stream's key expiry, in order. The last may be yet to come.
    expiries: Vec<Timestamp>,
}

#[derive(Debug, Default)]
struct Number {
    /// The log has a reading with this number, so it has never had another.
    is_taken: bool,
    values: BTreeMap<Fingerprint, Wanted>,
}

#[derive(Debug)]
struct Wanted {
    saved_at: Timestamp,
    /// The latest record that equals it.
    found_at: Option<(PartitionId, Offset, Timestamp)>,
}

impl Comparison {
    /// Adds a reading that was first saved or kept at about this time.
    pub fn look_for(&mut self, Reading { key, key_seq, value }: Reading, saved_at: Timestamp) {
        let number = self.keys.entry(key).or_default().readings.entry(key_seq).or_default();
        number.values.entry(value).or_insert(Wanted { saved_at, found_at: None });
    }

    /// Reads all that the stream has of their keys. A later call reads only what has come since, so nothing more may be looked for.
    pub async fn read(&mut self, client: &Client, name: &str) -> Result<(), Error> {
        let admin = client.admin();
        let stream = admin.stream(name).await?;
        for mut options in self.reads(&stream) {
            options.until_end = true;
            let mut reader = client.reader(name, options).await?;
            while let Some(records) = reader.next().await? {
                records.iter().for_each(|saved| self.take(&stream, records.partition(), &saved));
            }
            self.places.push(reader.checkpoint());
        }
        for (name, key) in &mut self.keys {
            let hash = stream.hash.hash(name);
            key.read_below =
                self.places.iter().find(|it| it.range.contains(hash)).map_or(0, |it| *it.next.get(hash));
        }
        // These are asked last, since a deletion may have overtaken the read.
        let floor = admin.earliest(&stream, HashRange::ALL).await?;
        match stream.hash.slots() {
            None => self.mind_deletions(&stream, &floor, false),
            Some(_) => {
                let has_been_compacted = admin.has_been_compacted(&stream).await?;
                self.mind_deletions(&admin.stream_afresh(name).await?, &floor, has_been_compacted);
            }
        }
        Ok(())
    }

    /// A read that goes on fails if records have expired unread, since those are not their keys' first.
    fn reads(&mut self, stream: &Stream) -> Vec<ReaderOptions> {
        let from = |it: Checkpoint| ReaderOptions {
            range: it.range,
            start: Start::Checkpoint(it),
            ..ReaderOptions::default()
        };
        if !self.places.is_empty() {
            return self.places.drain(..).map(from).collect();
        }
        let hashes = Vec::from_iter(self.keys.keys().map(|key| stream.hash.hash(key)));
        let ranges = match hashes.iter().min().zip(hashes.iter().max()) {
            Some((first, last)) if hashes.len() > MOST_KEYS_READ_ALONE => {
                vec![HashRange::new(*first, *last).expect("they are in order")]
            }
            // A numbered record is always at its key's own hash.
            _ => hashes.into_iter().map(HashRange::only).collect(),
        };
        ranges
            .into_iter()
            .map(|range| ReaderOptions { range, skips_expired: true, ..ReaderOptions::default() })
            .collect()
    }

    fn take(&mut self, stream: &Stream, partition: PartitionId, saved: &SavedRecord<'_>) {
        let SavedRecord { offset, saved_at, record } = saved;
        let Some(key) = self.keys.get_mut(record.key) else { return };
        key.first = key.first.or(record.key_seq);
        if let Some(life) = stream.settings.key_expiry.filter(|_| record.key_seq.is_some()) {
            key.expiries.pop_if(|it| *it >= *saved_at);
            key.expiries.push(Timestamp(saved_at.0.saturating_add(life.as_millis() as u64)));
        }
        let Some(number) = number_of(record).and_then(|it| key.readings.get_mut(&it)) else { return };
        number.is_taken |= record.key_seq.is_some();
        if let Some(wanted) = number.values.get_mut(&Fingerprint::of(record.value)) {
            wanted.found_at = Some((partition, *offset, *saved_at));
        }
    }

    /// Retention deletes a key's lowest numbers, and compaction any while it runs. What it has finished also lacks only
    /// the lowest.
    fn mind_deletions(&mut self, stream: &Stream, floor: &RangeMap<Offset>, has_been_compacted: bool) {
        for (name, key) in &mut self.keys {
            let hash = stream.hash.hash(name);
            let is_trimmed = *floor.get(hash) > stream.first_offset()
                || stream.hash.slots().is_some_and(|slots| stream.slot_start(slots.of_hash(hash)) > 0);
            key.whole_from = match () {
                () if stream.settings.added.compaction.is_on => None,
                () if is_trimmed || has_been_compacted => key.first,
                () => Some(0),
            };
        }
    }

    /// The offset below which a reading that was looked for has been compared with every record.
    pub(crate) fn read_below(&self, reading: &Reading) -> Offset {
        self.keys[&reading.key].read_below
    }

    /// What has been [read](Self::read) of one that was looked for.
    pub fn finding(&self, reading: &Reading) -> Finding {
        let key = &self.keys[&reading.key];
        let number = &key.readings[&reading.key_seq];
        let Wanted { saved_at, found_at } = number.values[&reading.value];
        // Once a key has expired, an equal reading is another one.
        let has_expired_since = |at| key.expiries.iter().any(|it| (at..saved_at).contains(it));
        match found_at.filter(|(.., at)| !has_expired_since(*at)) {
            Some((partition, offset, _)) => Finding::Delivered(partition, offset),
            None if number.is_taken || key.whole_from.is_some_and(|it| it <= reading.key_seq) => {
                Finding::Missing
            }
            None => Finding::CannotTell,
        }
    }
}

/// Its `key_seq`, or the one that it had before it was put back.
fn number_of(record: &Record<'_>) -> Option<u64> {
    let header = || record.headers.iter().filter(|it| it.name == KEY_SEQ_WAS_HEADER).last()?.value;
    record.key_seq.or_else(|| str::from_utf8(header()?).ok()?.parse().ok())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidelog_protocol::{HashFunction, KeyHash, StreamId, StreamSettings};

    use super::Finding::*;
    use super::*;

    const HOUR_MS: u64 = 3_600_000;

    /// What is found of "a" under the numbers 4 to 7 in the tenth hour, where 5 has "a" and 6 has "b" since the first.
    fn findings(settings: StreamSettings, floor: Offset) -> [Finding; 4] {
        findings_with_6_in(1, settings, floor)
    }

    fn findings_with_6_in(hour_of_6: u64, settings: StreamSettings, floor: Offset) -> [Finding; 4] {
        let (name, created_at, had_key_expiry, kinesis) = Default::default();
        let stream = Stream {
            id: StreamId(1),
            name,
            hash: HashFunction::Xxh3,
            created_at,
            settings,
            had_key_expiry,
            kinesis,
        };
        let (mut comparison, readings) =
            (Comparison::default(), [4, 5, 6, 7].map(|it| Reading::new(b"van", it, b"a")));
        readings.iter().for_each(|it| comparison.look_for(it.clone(), Timestamp(10 * HOUR_MS)));
        for (offset, value, hour) in [(5, b"a", 1), (6, b"b", hour_of_6)] {
            let record = Record { key_seq: Some(offset), ..Record::new(KeyHash(0), b"van", value) };
            comparison.take(
                &stream,
                PartitionId(1),
                &SavedRecord { offset, saved_at: Timestamp(hour * HOUR_MS), record },
            );
        }
        comparison.mind_deletions(&stream, &RangeMap::filled(floor), false);
        readings.map(|it| comparison.finding(&it))
    }

    #[test]
    fn a_reading_is_called_missing_only_where_the_log_would_still_have_it() {
        let (delivered, mut settings) = (Delivered(PartitionId(1), 5), StreamSettings::default());
        assert_eq!(findings(settings.clone(), 0), [Missing, delivered, Missing, Missing]);
        assert_eq!(findings(settings.clone(), 5), [CannotTell, delivered, Missing, Missing]);
        settings.added.compaction.is_on = true;
        assert_eq!(findings(settings, 0), [CannotTell, delivered, Missing, CannotTell]);
    }

    #[test]
    fn an_equal_reading_from_before_its_key_could_expire_is_another_one() {
        let expiring = |hours| StreamSettings {
            key_expiry: Some(Duration::from_hours(hours)),
            ..StreamSettings::default()
        };
        assert_eq!(
            [8, 9].map(|hours| findings(expiring(hours), 0)[1]),
            [Missing, Delivered(PartitionId(1), 5)]
        );
    }

    #[test]
    fn an_old_reading_is_found_if_its_key_has_never_been_silent_for_long_enough() {
        let settings =
            StreamSettings { key_expiry: Some(Duration::from_hours(5)), ..StreamSettings::default() };
        assert_eq!(
            [4, 5, 6, 7].map(|hour| findings_with_6_in(hour, settings.clone(), 0)[1]),
            [Missing, Delivered(PartitionId(1), 5), Delivered(PartitionId(1), 5), Missing]
        );
    }
}
