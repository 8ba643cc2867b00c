//! Numbered readings: records with a `key_seq` header, in a topic that asks for that.
//!
//! That header and any `key_seq_after` become the record's own fields, which its slot judges as it does a native one. A gap may only mean that the
//! readings before it are still on their way through another gateway, so it is retried for a while before it is refused for good.

use std::collections::BTreeMap;
use std::time::Duration;

use kafka_protocol::ResponseError::{InvalidRecord, NotEnoughReplicas};
use tidelog_client::{Misnumbered, SlotBatch};
use tidelog_protocol::timing::IDLE_TIMEOUT;
use tidelog_protocol::{HeaderBuf, KEY_SEQ_AFTER_HEADER, Numbering, Record};
use tokio::time::Instant;
use twox_hash::XxHash3_64;

use crate::error::{Error, Result};
use crate::records::{Batch, Bounds};
use crate::session::Session;
use crate::topic::{Slot, Topic};

/// For so long a gap gets an error that clients retry. That holds up its producer's other keys in the slot.
const PATIENCE_FOR_A_GAP: Duration = Duration::from_secs(3);
/// On one connection. Beyond so many, a gap is refused at once.
const MAX_GAPS: usize = 1024;

/// The record with its header as its `key_seq`, if it has one. It is to be added to `ours`.
/// Its other headers may be put in `spare`.
pub(super) fn numbered<'a>(
    record: Record<'a>,
    ours: &SlotBatch,
    spare: &'a mut HeaderBuf,
) -> Result<Record<'a>> {
    let why = "a record may have one `key_seq` header, whose value is a number below 2^64 in decimal digits";
    let key_seq = record.headers.key_seq().map_err(|_| Error::new(InvalidRecord, why))?;
    let named =
        record.headers.key_seq_after().and_then(|it| it.map(|it| Numbering::named(key_seq, it)).transpose());
    let named = named.map_err(|why| Error::new(InvalidRecord, why))?;
    if key_seq.is_none() {
        return Ok(record);
    }
    if record.null_key {
        return Err(Error::new(InvalidRecord, "a record that has a `key_seq` header needs a key"));
    }
    if !ours.is_home_of(record.key) {
        let why = "a record that has a `key_seq` header must go to the partition that the topic's partitioner chooses for its \
                   key, which is murmur2 by default: give librdkafka partitioner=murmur2_random";
        return Err(Error::new(InvalidRecord, why));
    }
    let headers = named.map_or(record.headers, |_| record.headers.without(KEY_SEQ_AFTER_HEADER, spare));
    Ok(Record { key_seq, numbering: named.unwrap_or_default(), headers: headers.beside_key_seq(), ..record })
}

/// The gateway has refused a batch itself. Its client's later batches may be here already, and must begin none of its keys.
pub(super) fn on_refused(
    session: &Session,
    (name, topic): (&str, &Result<Topic>),
    slot: u32,
    batch: &Batch<'_>,
) {
    if topic.as_ref().is_ok_and(|it| !it.has_key_seq_header) {
        return;
    }
    let mut readings = Vec::new();
    _ = batch.within(Bounds::NONE).for_each::<Error>(|record| {
        if let Ok(key_seq @ Some(_)) = record.headers.key_seq() {
            let reading = Record { key_seq, ..Record::new(record.hash, record.key, &[]) };
            reading.is_within_limits().then(|| reading.encode_into(&mut readings));
        }
        Ok(())
    });
    if !readings.is_empty() {
        session.writer.on_readings_refused(name, slot, &readings);
    }
}

/// The gaps that one connection's batches have met, by a hash of the key and its expected number.
#[derive(Default)]
pub(crate) struct Gaps(BTreeMap<(Slot, u64), Gap>);

struct Gap {
    since: Instant,
    seen_at: Instant,
}

impl Gaps {
    pub fn error_for(&mut self, now: Instant, slot: Slot, record: &Misnumbered) -> Error {
        // One that has the expected number lacks only room for its key.
        let may_be_filled = record.key_seq >= record.expected && self.is_young(now, slot, record);
        Error::new(if may_be_filled { NotEnoughReplicas } else { InvalidRecord }, record)
    }

    fn is_young(&mut self, now: Instant, slot: Slot, record: &Misnumbered) -> bool {
        let id = (slot, XxHash3_64::oneshot_with_seed(record.expected, &record.key));
        if !self.0.contains_key(&id) {
            self.0.retain(|_, gap| now - gap.seen_at < 2 * IDLE_TIMEOUT);
            if self.0.len() >= MAX_GAPS {
                return false;
            }
        }
        let gap = self.0.entry(id).or_insert(Gap { since: now, seen_at: now });
        gap.seen_at = now;
        now - gap.since < PATIENCE_FOR_A_GAP
    }

    /// A batch has found no memory, and may be retried for any time. It may have the readings that later ones lack.
    pub fn on_no_room(&mut self, now: Instant, slot: Slot) {
        self.0.range_mut((slot, 0)..=(slot, u64::MAX)).for_each(|(_, gap)| gap.since = now);
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::{KeyHash, Partitioner, Slots, StreamId};

    use super::*;

    /// The record's number, and how many headers it keeps.
    fn taken(headers: &[(&str, &str)]) -> Option<(Option<u64>, usize)> {
        let mut buffer = HeaderBuf::default();
        headers.iter().for_each(|(name, value)| buffer.push(name.as_bytes(), Some(value.as_bytes())));
        let record = Record { headers: buffer.as_headers(), ..Record::new(KeyHash(0), b"van", b"") };
        let ours = SlotBatch::new(Slots::new(1, Partitioner::Murmur2)?, 0)?;
        numbered(record, &ours, &mut HeaderBuf::default())
            .ok()
            .map(|it| (it.key_seq, it.headers.iter().count()))
    }

    #[test]
    fn a_header_is_dropped_only_if_a_fetch_would_put_it_back_as_it_was() {
        assert_eq!(taken(&[("unit", "km")]), Some((None, 1)));
        assert_eq!(taken(&[("unit", "km"), ("key_seq", "0")]), Some((Some(0), 1)));
        assert_eq!(taken(&[("key_seq", "18446744073709551615")]), Some((Some(u64::MAX), 0)));
        assert_eq!(taken(&[("key_seq", "7"), ("unit", "km")]), Some((Some(7), 2)));
        assert_eq!(taken(&[("key_seq", "007")]), Some((Some(7), 1)));
        for bad in ["", "-1", "+1", "1 ", "1e3", "18446744073709551616"] {
            assert_eq!(taken(&[("key_seq", bad)]), None, "{bad}");
        }
        assert_eq!(taken(&[("key_seq", "7"), ("key_seq", "7")]), None);
    }

    #[test]
    fn a_predecessors_header_is_never_stored_and_must_be_below_the_number() {
        let (number, after, unit) = (("key_seq", "7"), ("key_seq_after", "none"), ("unit", "km"));
        for headers in [[unit, number, after], [after, unit, number], [unit, ("key_seq_after", "6"), number]]
        {
            assert_eq!(taken(&headers), Some((Some(7), 1)));
        }
        for bad in [[unit, after], [number, ("key_seq_after", "7")], [number, ("key_seq_after", "")]] {
            assert_eq!(taken(&bad), None, "{bad:?}");
        }
        assert_eq!(taken(&[number, after, after]), None);
    }

    #[test]
    fn a_gap_is_retried_until_its_key_has_stood_still_for_a_while() {
        let (mut gaps, start) = (Gaps::default(), Instant::now());
        let tries = [(0, 9, 5), (2, 9, 5), (3, 9, 5), (3, 10, 5), (3, 10, 6), (3, 1, 6)];
        let are_retried = tries.map(|(second, key_seq, expected)| {
            let record = Misnumbered { record: 0, key: b"van".into(), key_seq, expected };
            gaps.error_for(start + Duration::from_secs(second), (StreamId(1), 0), &record).kind.is_retriable()
        });
        assert_eq!(are_retried, [true, true, false, false, true, false]);
    }
}
