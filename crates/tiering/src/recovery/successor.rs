//! What a restored cluster has of the one that it was restored from, as far as its store shows.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use tidelog_control::{Map, Paged};
use tidelog_protocol::{HashRange, Offset, Partition, PartitionId, Slots, StreamId};

use super::lost_objects::unpaged;
use crate::bucket::retried;
use crate::sizes::sizes;
use crate::{Bucket, Error, Keys, Name, Stored, read_page};

/// A restored cluster's side of a comparison with the old cluster's folders.
pub struct Successor<'a> {
    map: &'a Map,
    old: &'a Map,
    /// The old cluster's last partition that the restore knew of.
    last: PartitionId,
    /// The children of the reshards that it rolled back.
    undone: &'a [PartitionId],
    /// The old cluster's partitions, as far as the restored one has them.
    sealed: BTreeMap<PartitionId, Paged>,
}

/// The last of the old cluster's partitions in which the restored one has records of some slots.
pub struct LastPartition {
    /// Which it is.
    pub id: PartitionId,
    /// Where it ends.
    pub end: Offset,
    /// Those slots.
    pub slots: BTreeSet<u32>,
    /// Its tables, unless its object is missing or damaged.
    pub tables: Option<Bytes>,
}

impl<'a> Successor<'a> {
    /// It is `None` unless `map` was restored from the cluster of `old`, at once or by way of others.
    pub async fn read(bucket: &dyn Bucket, map: &'a Map, old: &'a Map) -> Result<Option<Self>, Error> {
        let cluster = old.bootstrap().map(|it| it.cluster);
        let mut restores = map.forebears().iter().rev().zip(map.restored_from().iter().rev());
        let Some((_, (last, _, undone))) = restores.find(|(it, _)| Some(it.cluster) == cluster) else {
            return Ok(None);
        };
        let (mut sealed, shared) = (unpaged(map), BTreeSet::from_iter(old.pages()));
        for stream in old.streams() {
            for (attempt, ..) in map.ends_of_pages(stream.id) {
                // A page that both have has lost nothing, but a transaction may have been open at its end.
                let is_shared = shared.contains(&attempt);
                if is_shared && !map.knows_of_transactions(Some(stream.id)) {
                    continue;
                }
                match retried(|| read_page(bucket, attempt)).await {
                    Err(error) if is_shared && error.bad_object().is_some() => {}
                    page => sealed.extend(page?.above(PartitionId(0)).cloned()),
                }
            }
        }
        let sealed =
            sealed.into_iter().map(|it| (it.partition.id, it)).filter(|(id, _)| id <= last).collect();
        Ok(Some(Self { map, old, last: *last, undone, sealed }))
    }

    /// The offsets of one of the old map's partitions that the restored cluster has, or has had and deleted.
    ///
    /// Either cluster's compaction may have joined partitions since, so one id need not stand for the same offsets in both.
    pub fn offsets_of(&self, it: &Partition) -> Vec<Range<Offset>> {
        if it.id > self.last || self.undone.contains(&it.id) {
            return Vec::new();
        }
        let own = self.sealed.get(&it.id).map(|it| offsets(&it.partition));
        let later = self.over(it.id, it.stream, it.range).map(offsets);
        let mut ranges = Vec::new();
        if let Some(ending) = it.ending.filter(|_| self.old.has_absorbed(it)) {
            ranges.extend(later.filter(|it| it.start < ending.offset));
        }
        // One that is gone has expired, or has been absorbed, which only a whole one is.
        let next = ranges.iter().map(|it| it.start).min();
        ranges.push(own.unwrap_or(0..next.unwrap_or(Offset::MAX)));
        ranges
    }

    /// Whether its retention has deleted one of the old map's partitions, and all that could show how much of it was restored.
    pub fn has_forgotten(&self, it: &Partition) -> bool {
        let was_restored = it.id <= self.last && !self.undone.contains(&it.id);
        let is_gone = self.map.stream(it.stream).is_some() && !self.sealed.contains_key(&it.id);
        let has_records = it.ending.is_none_or(|ending| ending.offset > it.start);
        let mut kept = self.over(PartitionId(0), it.stream, it.range).map(offsets);
        was_restored && is_gone && has_records && !kept.any(|kept| !kept.is_empty() && kept.end > it.start)
    }

    /// Whether it has kept a descendant of one of the old map's partitions that begins beyond `offset`.
    pub fn goes_on_beyond(&self, it: &Partition, offset: Offset) -> bool {
        let mut later = self.over(it.id, it.stream, it.range);
        later.any(|it| it.start > offset && self.sealed[&it.id].object.is_some())
    }

    /// The last partition of each page of the old map whose records the restored cluster does not all have.
    pub fn short_pages(&self, stream: StreamId) -> Vec<PartitionId> {
        let is_short = |(range, end): (HashRange, &Offset)| {
            let earlier = self.over(PartitionId(0), stream, range).map(offsets).filter(|it| it.start < *end);
            earlier.map(|it| it.end).max().is_some_and(|reached| reached < *end)
        };
        let shared = BTreeSet::from_iter(self.map.pages());
        let pages = self.old.ends_of_pages(stream).filter(|(attempt, ..)| !shared.contains(attempt));
        let short = pages.filter(|(_, last, ends)| *last > self.last || ends.iter().any(is_short));
        short.map(|(_, last, _)| last).collect()
    }

    /// Those of these partitions whose objects the restored map names, and the store lacks.
    pub async fn without_objects(
        &self,
        bucket: &dyn Bucket,
        ids: impl Iterator<Item = PartitionId>,
    ) -> Result<BTreeSet<PartitionId>, Error> {
        let objects = Vec::from_iter(ids.filter_map(|id| Some((id, self.sealed.get(&id)?.object?))));
        let names = objects.iter().map(|(id, it)| Name::Data(*id, it.attempt));
        let found = sizes(bucket, names).await?;
        let bad =
            objects.iter().filter(|(id, it)| found.get(&Name::Data(*id, it.attempt)) != Some(&it.bytes));
        Ok(bad.map(|(id, _)| *id).collect())
    }

    /// Where the restore has ended each slot of a topic. Those tables say which transactions it has no marker for.
    pub async fn last_partitions(
        &self,
        bucket: &dyn Bucket,
        (topic, slots): (StreamId, Slots),
    ) -> Result<Vec<LastPartition>, Error> {
        let (mut left, mut lasts) = (BTreeSet::from_iter(0..slots.count()), Vec::new());
        for Paged { partition: it, object, .. } in self.sealed.values().rev() {
            // One without records may have no table, and says nothing new.
            let Some(ending) = it.ending.filter(|end| it.stream == topic && end.offset > it.start) else {
                continue;
            };
            let slots = BTreeSet::from_iter(slots.within(it.range).filter(|slot| left.remove(slot)));
            if slots.is_empty() {
                continue;
            }
            let mut tables = None;
            if let Some(object) = *object {
                let stored = Stored { id: it.id, object, digest: ending.digest, offsets: None };
                match retried(|| Keys::fetch(bucket, stored, None)).await {
                    Ok(Keys::Table(bytes)) => tables = Some(bytes.into()),
                    Err(error) if error.bad_object().is_none() => return Err(error),
                    _ => {}
                }
            }
            lasts.push(LastPartition { id: it.id, end: ending.offset, slots, tables });
        }
        Ok(lasts)
    }

    /// Its partitions above `after` that have any of these hashes.
    fn over(
        &self,
        after: PartitionId,
        stream: StreamId,
        range: HashRange,
    ) -> impl Iterator<Item = &Partition> {
        let later = self.sealed.range(PartitionId(after.0 + 1)..).map(|(_, it)| &it.partition);
        later.filter(move |it| it.stream == stream && it.range.overlaps(range))
    }
}

fn offsets(it: &Partition) -> Range<Offset> {
    it.start..it.ending.map_or(it.start, |ending| ending.offset)
}
