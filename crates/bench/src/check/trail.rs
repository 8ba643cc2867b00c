//! What one reader has delivered.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidelog_protocol::{FastMap, HashRange, KeyHash, Offset, RangeMap, SavedRecord};
use twox_hash::XxHash3_64;

use super::Errors;
use super::by_series::BySeries;
use crate::fleet::{Reading, Series, Stamp};
use crate::workload::Workload;

/// The records `first..next` of one series, delivered in order by one reader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub first: u32,
    pub next: u32,
    /// When the first was delivered.
    pub began_ns: u64,
    /// When the last was delivered.
    pub ended_ns: u64,
}

impl Run {
    pub fn is_empty(&self) -> bool {
        self.first == self.next
    }
}

/// What a trail has for the audit.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    /// Those that a reader can see by itself.
    pub errors: Errors,
    pub runs: Vec<(Series, Run)>,
    /// Records that a group's member had delivered and not committed when it died. Each may come once more.
    pub orphans: Vec<(Series, u32)>,
    /// Sums up which offset each record of a shared key had.
    pub order_digest: u64,
}

#[derive(Debug)]
pub struct Trail {
    stamp: Stamp,
    keys: u32,
    range: HashRange,
    runs: BySeries<Run>,
    shared: FastMap<KeyHash, SharedKey>,
    /// What a group's member has delivered, and is not known to have committed. Other readers have none.
    uncommitted: Option<VecDeque<Delivered>>,
    findings: Findings,
}

#[derive(Debug)]
struct Delivered {
    series: Series,
    seq: u32,
    hash: KeyHash,
    offset: Offset,
}

/// A record that has proved to be a reading, and meant for its reader.
#[derive(Clone, Copy, Debug)]
pub struct Genuine {
    pub reading: Reading,
    pub hash: KeyHash,
    offset: Offset,
}

/// A key that has two series.
#[derive(Debug, Default)]
struct SharedKey {
    /// How many records of each series are known to precede something that has been delivered.
    overtaken: [u32; 2],
    next_offset: Offset,
}

impl Trail {
    /// The trail of a reader that is to get nothing outside `range`.
    pub fn new(workload: &Workload, range: HashRange) -> Self {
        let (stamp, keys) = (Stamp::new(workload), workload.fleet.keys);
        let (runs, shared, findings) = Default::default();
        Self { stamp, keys, range, runs, shared, uncommitted: None, findings }
    }

    /// Makes it the trail of a group's member, which must be told of its commits.
    pub fn in_group(self) -> Self {
        Self { uncommitted: Some(VecDeque::new()), ..self }
    }

    /// Notes the delivery of `records`, a nanosecond apart from `now_ns` on. Leaves the readings in `genuine`.
    pub fn deliver<'a>(
        &mut self,
        records: impl Iterator<Item = SavedRecord<'a>>,
        now_ns: u64,
        genuine: &mut Vec<Genuine>,
    ) {
        genuine.clear();
        records.for_each(|SavedRecord { offset, record, .. }| match self.stamp.read(&record) {
            None => self.findings.errors.corrupt += 1,
            Some(_) if !self.range.contains(record.hash) => self.findings.errors.phantom += 1,
            Some(reading) => genuine.push(Genuine { reading, hash: record.hash, offset }),
        });
        // Nearly every series is on a page of memory that must be looked up. Only in so tight a loop do those waits overlap.
        genuine.iter().for_each(|record| self.runs.prefetch(record.reading.series));
        genuine.iter().zip(now_ns..).for_each(|(record, now_ns)| self.follow(record, now_ns));
    }

    #[inline]
    fn follow(&mut self, &Genuine { reading, hash, offset }: &Genuine, now_ns: u64) {
        let run = self.runs.get_mut(reading.series);
        if (run.first..run.next).contains(&reading.seq) {
            self.findings.errors.duplicated += 1;
            return;
        }
        if run.is_empty() || reading.seq != run.next {
            self.findings.errors.reordered += u64::from(reading.seq < run.first);
            self.findings.runs.extend((!run.is_empty()).then_some((reading.series, *run)));
            (run.first, run.began_ns) = (reading.seq, now_ns);
        }
        (run.next, run.ended_ns) = (reading.seq + 1, now_ns);
        if let Some(uncommitted) = &mut self.uncommitted {
            let Reading { series, seq, .. } = reading;
            uncommitted.push_back(Delivered { series, seq, hash, offset });
        }
        if let Some(after) = reading.after {
            self.interleave(hash, offset, reading, after);
        }
    }

    /// A record that was acknowledged before another was sent comes first, whoever sent them.
    fn interleave(&mut self, hash: KeyHash, offset: Offset, reading: Reading, after: u32) {
        let key = self.shared.entry(hash).or_default();
        let side = usize::from(reading.series >= self.keys);
        let late = reading.seq < key.overtaken[side] || offset < key.next_offset;
        self.findings.errors.reordered += u64::from(late);
        key.overtaken[1 - side] = key.overtaken[1 - side].max(after);
        key.next_offset = offset + 1;
        let identity = u64::from(reading.series) << 32 | u64::from(reading.seq);
        let digest = &mut self.findings.order_digest;
        *digest = digest.wrapping_add(XxHash3_64::oneshot_with_seed(offset, &identity.to_le_bytes()));
    }

    /// Ends the runs that have not grown since `idle_since_ns`. That frees the memory of ranges which
    /// have gone to other members, and is harmless otherwise.
    pub fn end_runs(&mut self, idle_since_ns: u64) {
        let runs = &mut self.findings.runs;
        let take = |series, run: Run| runs.extend((!run.is_empty()).then_some((series, run)));
        self.runs.remove(|run| run.ended_ns < idle_since_ns, take);
    }

    /// The group has accepted the member's commits below these offsets. A commit must cover all that came
    /// before it, so a range that was given up uncommitted is not excused by a later death.
    pub fn on_confirmed(&mut self, confirmed: &RangeMap<Offset>) {
        if let Some(uncommitted) = &mut self.uncommitted {
            let last = uncommitted.iter().rposition(|record| record.offset < *confirmed.get(record.hash));
            uncommitted.drain(..last.map_or(0, |last| last + 1));
        }
    }

    /// The reader was a group's member, and has died or been given up for dead with so much `confirmed`.
    pub fn die(&mut self, confirmed: &RangeMap<Offset>) {
        self.on_confirmed(confirmed);
        let uncommitted = self.uncommitted.iter_mut().flat_map(std::mem::take);
        self.findings.orphans.extend(uncommitted.map(|record| (record.series, record.seq)));
        self.end_runs(u64::MAX);
        self.shared.clear();
    }

    /// All that has been found since the last call.
    pub fn take_findings(&mut self) -> Option<Findings> {
        Some(std::mem::take(&mut self.findings)).filter(|findings| *findings != Findings::default())
    }
}
