//! A key's latest records.
//!
//! Logs are read only forwards. So this reads to the end from a moment ago, and then from ever longer ago, until it has enough. Each
//! read gives all of each hash's records from some place on, so a wrong clock costs time, and cannot change one hash's answer.

use std::collections::BTreeMap;

use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{FastMap, KeyHash, Timestamp};

use crate::{Client, Error, Filter, Reader, ReaderOptions, Records};

const FIRST_SPAN_MS: u64 = 4000;
/// Each span is so many times the last. All that is read twice then comes to little.
const GROWTH: u64 = 16;

impl Client {
    /// The last `count` records that pass `filter`, oldest first, each by itself. They are of all that was saved before the call.
    /// If a key is in several of a topic's slots, the times of saving say which are the last.
    ///
    /// # Errors
    /// It is refused if the filter has no key or goes by record time, and if the records come to more than `most_bytes`.
    pub async fn last_records(
        &self,
        stream: &str,
        filter: &Filter,
        count: usize,
        most_bytes: usize,
    ) -> Result<Vec<Records>, Error> {
        let invalid = |why: String| Err(Error::Refused(Refusal::Invalid(why)));
        if filter.key.is_none() || filter.by_record_time {
            return invalid("the last records are those of one key, by when they were saved".into());
        }
        let born = self.admin().stream(stream).await?.created_at;
        let now = Timestamp::from(crate::ambient::wall_clock());
        let (end, mut span) = (filter.until.map_or(now, |until| until.min(now)), FIRST_SPAN_MS);
        loop {
            let from = end.0.checked_sub(span).map(Timestamp).max(filter.from);
            let from = if from < Some(born) { filter.from } else { from };
            let (is_all, filter) = (from == filter.from, Filter { from, ..filter.clone() });
            let options = ReaderOptions { until_end: true, ..ReaderOptions::default() };
            let options = ReaderOptions { buffer_bytes: options.buffer_bytes.min(most_bytes), ..options };
            span = span.saturating_mul(GROWTH);
            let tail = async {
                Tail::of(self.filtered_reader(stream, options, &filter).await?, count, most_bytes).await
            };
            match tail.await {
                // This machine's clock is ahead of a leader's.
                Err(Error::TimeToCome) if !is_all => {}
                Err(error) => return Err(error),
                Ok(tail) if tail.seen < count && !is_all => {}
                Ok(tail) if tail.records.len() == tail.seen.min(count) => {
                    return Ok(tail.records.into_values().collect());
                }
                Ok(_) => {
                    return invalid(format!("those records come to over {most_bytes} bytes: ask for fewer"));
                }
            }
        }
    }
}

/// The last of what a reader has given, as many as fit.
#[derive(Default)]
struct Tail {
    /// By a time that never goes back for one hash, and then by their arrival.
    records: BTreeMap<(Timestamp, usize), Records>,
    /// All up to this have been dropped.
    dropped: Option<(Timestamp, usize)>,
    times: FastMap<KeyHash, Timestamp>,
    seen: usize,
    bytes: usize,
}

impl Tail {
    async fn of(mut reader: Reader, count: usize, most_bytes: usize) -> Result<Self, Error> {
        let mut tail = Self::default();
        while let Some(records) = reader.next().await? {
            for record in records.last_singly(count) {
                tail.add(record);
                while (tail.records.len() > count || tail.bytes > most_bytes)
                    && let Some((place, oldest)) = tail.records.pop_first()
                {
                    (tail.dropped, tail.bytes) = (Some(place), tail.bytes - oldest.bytes());
                }
            }
        }
        Ok(tail)
    }

    fn add(&mut self, record: Records) {
        let Some((hash, saved_at)) = record.iter().next().map(|it| (it.record.hash, it.saved_at)) else {
            return;
        };
        let time = self.times.entry(hash).or_insert(saved_at);
        (*time, self.seen) = (saved_at.max(*time), self.seen + 1);
        let place = (*time, self.seen);
        if Some(place) > self.dropped {
            self.bytes += record.bytes();
            self.records.insert(place, record);
        }
    }
}
