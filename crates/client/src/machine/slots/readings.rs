//! A slot's batches in the table of [unsaved readings](Unsaved).
//!
//! A producer's batches are stored in order, so only those that have failed need be noted.

use std::borrow::Cow;

use tidelog_protocol::{FastMap, Record, Records};

use super::AppendError;
use super::holes::Place;
use crate::machine::unsaved::{KeyId, Unsaved};

/// The key and the number of a silent sender's reading.
fn silent(place: Place, record: &Record<'_>) -> Option<(KeyId, u64)> {
    let key_seq = record.key_seq.filter(|_| !record.numbering.is_named())?;
    Some((KeyId::new(place.topic_hash(), record.key), key_seq))
}

impl Unsaved {
    /// These encoded records are stored, or have failed for this cause.
    pub(super) fn on_batch_settled(&mut self, place: Place, records: &[u8], failure: Option<&AppendError>) {
        let readings = Records(records).flatten().filter_map(|(record, _)| silent(place, &record));
        match failure {
            None | Some(AppendError::AlreadyStored) if !self.has_failures() => {}
            None | Some(AppendError::AlreadyStored) => {
                readings.for_each(|(key, it)| self.on_reached(key, it))
            }
            // A refusal names one record. Any other may be at a gap too, and their waits must not come one after another.
            Some(AppendError::Misnumbered(refused)) => {
                readings.for_each(|(key, it)| self.on_refused(key, it, 0));
                if let Some(last) = refused.expected.checked_sub(1).filter(|it| *it >= refused.key_seq) {
                    self.on_reached(KeyId::new(place.topic_hash(), &refused.key), last);
                }
            }
            Some(_) => readings.for_each(|(key, it)| self.on_failed(key, it)),
        }
    }

    /// The records as they are to be sent now.
    pub(super) fn numbered<'a>(&self, place: Place, records: &'a [u8]) -> Cow<'a, [u8]> {
        let mut readings = Records(records).flatten().filter_map(|(record, _)| silent(place, &record));
        if !self.has_failures() || !readings.any(|(key, key_seq)| self.has_failures_up_to(key, key_seq)) {
            return records.into();
        }
        let (mut firsts, mut numbered) = (FastMap::default(), Vec::with_capacity(records.len()));
        for (mut record, _) in Records(records).flatten() {
            if let Some((key, key_seq)) = silent(place, &record) {
                record.numbering =
                    self.numbering(key, key_seq, key_seq.min(*firsts.entry(key).or_insert(key_seq)));
            }
            record.encode_into(&mut numbered);
        }
        numbered.into()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidelog_protocol::{Instant, KeyHash};

    use super::*;
    use crate::machine::Misnumbered;

    fn encoded(readings: &[(&str, u64)]) -> Vec<u8> {
        let mut out = Vec::new();
        for (van, key_seq) in readings {
            Record { key_seq: Some(*key_seq), ..Record::new(KeyHash(0), van.as_bytes(), b"") }
                .encode_into(&mut out);
        }
        out
    }

    /// Each one's predecessor, and the seconds that it has waited.
    fn sent(unsaved: &Unsaved, topic: &str, readings: &[(&str, u64)]) -> Vec<(Option<u64>, Option<u64>)> {
        let told = |(it, _): (Record<'_>, _)| {
            (it.numbering.predecessor(it.key_seq.unwrap()), it.numbering.waited().map(|it| it.as_secs()))
        };
        Records(&unsaved.numbered(Place::new(topic, 0), &encoded(readings))).flatten().map(told).collect()
    }

    #[test]
    fn a_reading_follows_a_lower_one_that_has_failed_until_that_is_stored() {
        let (mut unsaved, place) = (Unsaved::default(), Place::new("trips", 0));
        unsaved.on_batch_settled(place, &encoded(&[("a", 5), ("b", 5)]), Some(&AppendError::TimedOut));
        assert_eq!(sent(&unsaved, "trips", &[("a", 6), ("c", 6)]), [(Some(5), None), (None, None)]);
        assert_eq!(sent(&unsaved, "trips", &[("a", 5), ("a", 6)]), [(None, None); 2]);
        assert_eq!(sent(&unsaved, "alerts", &[("a", 6)]), [(None, None)]);
        unsaved.on_batch_settled(place, &encoded(&[("a", 5)]), None);
        assert_eq!(sent(&unsaved, "trips", &[("a", 6), ("b", 6)]), [(None, None), (Some(5), None)]);
    }

    #[test]
    fn all_the_gaps_of_a_refused_batch_are_waited_at_together() {
        let (mut unsaved, batch) = (Unsaved::default(), [("a", 5), ("b", 9), ("a", 8)]);
        let refusal = AppendError::Misnumbered(Box::new(Misnumbered {
            record: 0,
            key: b"a".into(),
            key_seq: 5,
            expected: 3,
        }));
        unsaved.on_batch_settled(Place::new("trips", 0), &encoded(&batch), Some(&refusal));
        unsaved.set_time(Instant(0) + Duration::from_secs(30));
        assert_eq!(sent(&unsaved, "trips", &batch), [(None, Some(30)); 3]);
        assert_eq!(sent(&unsaved, "trips", &batch[2..]), [(Some(5), None)]);
    }
}
