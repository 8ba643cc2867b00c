//! The hashes of partitions that have left the map, so that a consumer which comes back to one can be told what followed it.
//!
//! They leave in the order of their seals, and are forgotten in that order. So while one is remembered, so is all that
//! descends from it. Partitions that share a hash follow each other in id order, which is all that their lineage is.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::{Kin, Outline, Relative};
use tidelog_protocol::{HashRange, PartitionId, RangeMap, Retention, StreamId};

use super::{Lineage, Map, Standing};

/// Of all streams. Each takes 24 bytes.
const MAX_TRACES: usize = 16 << 10;

type Trace = (PartitionId, HashRange);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Traces(BTreeMap<StreamId, VecDeque<Trace>>);

impl Map {
    /// A stream's `count` oldest sealed partitions are about to expire, or to move to a page.
    pub(super) fn keep_traces(&mut self, stream: StreamId, count: usize) {
        let Some(lineage) = self.streams.get(&stream).filter(|_| self.has_safeguards()) else { return };
        if lineage.stream.settings.retention == Retention::default() {
            return self.forget_traces(stream);
        }
        let leaving = lineage.sealed().take(count).filter_map(|id| self.partitions.get(&id));
        let Traces(all) = &mut self.stamps.traces;
        all.entry(stream).or_default().extend(leaving.map(|it| (it.partition.id, it.partition.range)));
        while let excess @ 1.. = all.values().map(VecDeque::len).sum::<usize>().saturating_sub(MAX_TRACES)
            && let Some(longest) = all.values_mut().max_by_key(|it| it.len())
        {
            longest.drain(..excess.min(longest.len().div_ceil(2)));
            longest.shrink_to(longest.len() * 3 / 2);
        }
    }

    pub(super) fn forget_traces(&mut self, stream: StreamId) {
        self.stamps.traces.0.remove(&stream);
    }

    /// What there is to say of an id that a stream may not have as a partition.
    pub fn kin(&self, stream: StreamId, id: PartitionId) -> Kin {
        match self.standing(id) {
            Standing::Reserved(intent, _) if intent.stream == stream => Kin::ChildOf(intent.coordinator),
            Standing::Gone => self.after_gone(stream, id).map_or(Kin::Unknown, Kin::Gone),
            _ if self.stream_of(id) == Some(stream) => Kin::Kept,
            _ => Kin::Unknown,
        }
    }

    /// Its children, but for rolls that have gone too. The last of those is not passed over, unless it rolled again: a merge's
    /// other parent names it.
    fn after_gone(&self, stream: StreamId, gone: PartitionId) -> Option<Vec<Relative>> {
        let (lineage, traces) = (self.streams.get(&stream)?, self.stamps.traces.0.get(&stream)?);
        let &(_, range) = traces.iter().find(|(id, _)| *id == gone)?;
        let overlapping = |range: HashRange| {
            let all = traces.iter().copied().chain(lineage.ranges());
            let mut found = Vec::from_iter(all.filter(|it| it.1.intersection(range).is_some()));
            found.sort_unstable();
            found
        };
        let mut later = overlapping(range);
        later.retain(|(id, _)| *id > gone);
        let rolls = &later[..later.iter().take_while(|it| it.1 == range).count()];
        let first_kept = rolls.partition_point(|(id, _)| self.standing(*id) == Standing::Gone);
        if let Some(&(id, _)) = rolls.get(first_kept).or(rolls.last()) {
            return Some(vec![Relative { id, range, parents: vec![gone] }]);
        }
        let child = |(id, range): Trace| {
            let earlier = overlapping(range).into_iter().rev().filter(|it| it.0 < id);
            Relative { id, range, parents: nearest(range, earlier).into_iter().map(|it| it.0).collect() }
        };
        Some(nearest(range, later.into_iter()).into_iter().map(child).collect())
    }

    /// How far a stream's lineage is settled.
    pub fn outline(&self, stream: StreamId) -> Option<Outline> {
        let Lineage { epoch, pages, .. } = self.streams.get(&stream)?;
        let reserved = self.intents().filter(|it| it.stream == stream).flat_map(|it| &it.children);
        let settled = reserved.map(|it| PartitionId(it.id.0 - 1)).min().unwrap_or(self.last_partition);
        // Pages from before there were dates are passed only on the way to one that has its own.
        let date = |attempt| self.page_dates.get(attempt).copied();
        let dates = pages.iter().map(|it| date(&it.attempt).unwrap_or(it.last_sealed_at));
        let pages_end = pages.back().and_then(|it| date(&it.attempt)).and(dates.max());
        Some(Outline { stream, epoch: *epoch, settled, pages_end })
    }
}

/// Those that are the first to have some hash of `range`, in hash order.
fn nearest(range: HashRange, in_order: impl Iterator<Item = Trace>) -> Vec<Trace> {
    let mut taken = RangeMap::<bool>::default();
    let is_first = |(_, own): &Trace| {
        let is_first = own.intersection(range).is_some_and(|common| !taken.lowest(common));
        taken.set(*own, true);
        is_first
    };
    let mut found = Vec::from_iter(in_order.filter(is_first));
    found.sort_unstable_by_key(|it| it.1);
    found
}
