//! Counting who sends a stream's records to this node, for `tidelog top`. Nothing is counted until somebody asks.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tidelog_protocol::wire::{Batch, Busiest, SlotTask};
use tidelog_protocol::{FastMap, Instant, Records, StreamId};

/// A count takes this long, and its result is given for as long again.
const WINDOW: Duration = Duration::from_secs(2);
/// Others wait their turn.
const MAX_STREAMS: usize = 4;
const MAX_NAMES: usize = 1024;
/// Longer names count as one if they begin alike.
const NAME_BYTES: usize = 256;

/// One node's counts. Clones share them, so that its gateways can name their own clients.
#[derive(Clone, Debug, Default)]
pub struct Census(Arc<(AtomicBool, Mutex<BTreeMap<StreamId, Count>>)>);

#[derive(Debug, Default)]
struct Count {
    ends_at: Instant,
    has_ended: bool,
    records: u64,
    keys: Frequent,
    clients: Frequent,
}

impl Census {
    /// Whether there may be any point in telling it of records.
    #[inline]
    pub fn is_counting(&self) -> bool {
        self.0.0.load(Relaxed)
    }

    /// The stream's latest count, if that has ended. One begins if there is none.
    pub fn ask(&self, now: Instant, stream: StreamId) -> Option<Busiest> {
        let mut counts = self.counts_at(now);
        if counts.len() < MAX_STREAMS {
            counts.entry(stream).or_insert_with(|| Count { ends_at: now + WINDOW, ..Count::default() });
            self.0.0.store(true, Relaxed);
        }
        let Count { records, keys, clients, .. } = counts.get(&stream).filter(|it| it.has_ended)?;
        let rate = |count: u64| count as f64 / WINDOW.as_secs_f64();
        let ranked = |Frequent(counts): &Frequent| {
            Busiest::ranked(counts.iter().map(|(name, count)| (name.clone().into(), rate(*count))))
        };
        Some(Busiest {
            records_per_s: rate(*records),
            keys: ranked(keys),
            clients: ranked(clients),
            strays: Vec::new(),
        })
    }

    /// Counts a `client`'s batches. Those for a slot come from the Kafka port, which [names](Self::on_relayed) their senders.
    pub fn on_batches<'a>(&self, now: Instant, client: &str, batches: impl Iterator<Item = Batch<'a>>) {
        let mut counts = self.counts_at(now);
        for batch in batches {
            let Some(count) = counts.get_mut(&batch.stream).filter(|it| !it.has_ended) else { continue };
            if batch.slot().is_some_and(|it| matches!(it.task, SlotTask::Call(..))) {
                continue;
            }
            for (record, _) in Records(batch.records).flatten().filter(|(record, _)| !record.filler) {
                count.records += 1;
                count.keys.add(record.key, u64::from(!record.null_key));
                count.clients.add(client.as_bytes(), u64::from(batch.slot().is_none()));
            }
        }
    }

    /// A Kafka `client` has sent so many `records`.
    pub fn on_relayed(&self, stream: StreamId, client: &str, records: u64) {
        if let Some(count) = self.counts().get_mut(&stream).filter(|it| !it.has_ended) {
            count.clients.add(client.as_bytes(), records);
        }
    }

    fn counts_at(&self, now: Instant) -> MutexGuard<'_, BTreeMap<StreamId, Count>> {
        let mut counts = self.counts();
        counts.retain(|_, count| now < count.ends_at + WINDOW);
        counts.values_mut().for_each(|count| count.has_ended = now >= count.ends_at);
        self.0.0.store(!counts.is_empty(), Relaxed);
        counts
    }

    fn counts(&self) -> MutexGuard<'_, BTreeMap<StreamId, Count>> {
        self.0.1.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Misra and Gries's summary. No count is too high, and none is too low by more than the total over [`MAX_NAMES`].
#[derive(Debug, Default)]
struct Frequent(FastMap<Box<[u8]>, u64>);

impl Frequent {
    fn add(&mut self, name: &[u8], more: u64) {
        let name = &name[..name.len().min(NAME_BYTES)];
        match self.0.get_mut(name) {
            Some(count) => *count += more,
            None => self.0.extend((more > 0).then(|| (name.into(), more))),
        }
        if self.0.len() >= 2 * MAX_NAMES {
            // At least half of the names go, so this is rare whatever the counts are.
            let mut counts = Vec::from_iter(self.0.values().copied());
            let median = *counts.select_nth_unstable(MAX_NAMES).1;
            self.0.retain(|_, count| *count > median);
            self.0.values_mut().for_each(|count| *count -= median);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_with_a_hundredth_of_the_records_stands_out_among_very_many() {
        let (census, stream, at) =
            (Census::default(), StreamId(1), |seconds: u64| Instant(seconds * 1_000_000));
        assert!(!census.is_counting() && census.ask(at(0), stream).is_none());
        for n in 0..200_000 {
            census.on_relayed(stream, &if n % 100 == 0 { "hot".into() } else { n.to_string() }, 1);
        }
        assert!(census.counts()[&stream].clients.0.len() < 2 * MAX_NAMES);
        let (name, rate) = census.ask(at(2), stream).unwrap().clients.remove(0);
        assert!(name == "hot" && (900.0..=1000.0).contains(&rate), "{name:?} {rate}");
        census.on_batches(at(4), "", std::iter::empty());
        assert!(!census.is_counting());
    }
}
