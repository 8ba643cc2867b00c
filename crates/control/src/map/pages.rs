//! Pages: the oldest of a stream's released partitions, moved out of the map into the store a few thousand
//! at a time. A page never changes, and retention drops it whole.
//!
//! The map keeps just enough of each to tell who needs it. Whoever does is handed a [`Pages`], and gives up
//! with [`Unloaded`] if the page is not at hand, to be asked again when it is.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::Loss;
use tidelog_protocol::{
    Checkpoint, HashRange, Numbered, Offset, Partition, PartitionId, RangeMap, Slots, StreamId, Timestamp,
    marks,
};

use super::progress::Progress;
use super::{Attempt, Entry, Map, Object, SlotSizes};

/// Some released partitions of one stream, as the store has them.
#[derive(Debug, PartialEq, Numbered)]
pub struct MapPage {
    /// In id order.
    partitions: Vec<Paged>,
}

/// What a page keeps of one partition.
#[derive(Clone, Debug, PartialEq, Numbered)]
pub struct Paged {
    /// The partition.
    pub partition: Partition,
    /// When it was opened, and when it was sealed.
    pub life: Range<Timestamp>,
    /// It has none if a restore lost its records.
    pub object: Option<Object>,
}

/// The pages that are at hand.
pub trait Pages {
    /// The page that this attempt wrote.
    fn get(&mut self, page: Attempt) -> Result<Arc<MapPage>, Unloaded>;

    /// Whether it has been found missing or damaged.
    fn is_bad(&self, _page: Attempt) -> bool {
        false
    }
}

/// The answer is in this page, which has to be fetched first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unloaded(pub Attempt);

/// What the map keeps of a page.
#[derive(Clone, Debug, PartialEq, Numbered)]
pub(crate) struct PageSummary {
    pub attempt: Attempt,
    /// They are nearly consecutive, and take two bytes each at worst.
    ids: RoaringTreemap,
    /// The last to be sealed.
    pub last: PartitionId,
    pub last_sealed_at: Timestamp,
    pub bytes: u64,
    /// For each hash, the end of the last partition over it that has records.
    pub ends: RangeMap<Offset>,
    highest_end: Offset,
    /// As [`Entry::stored_bytes`]. A page from before those were kept has zero.
    #[number(1)]
    pub(super) stored_bytes: u64,
    /// Present if its topic had a limit on each slot's bytes when it was written.
    #[number(2)]
    pub(super) slot_sizes: Option<SlotSizes>,
    /// As `ends`, without the kept readings that come last. It is absent if there are none.
    #[number(3)]
    pub(super) owed_ends: Option<RangeMap<Offset>>,
}

/// An attempt to write a page of a stream's `count` oldest partitions. It ends if any of those expires.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Paging {
    attempt: Attempt,
    pub stream: StreamId,
    count: usize,
}

impl Pages for BTreeMap<Attempt, Arc<MapPage>> {
    fn get(&mut self, page: Attempt) -> Result<Arc<MapPage>, Unloaded> {
        BTreeMap::get(self, &page).cloned().ok_or(Unloaded(page))
    }
}

impl MapPage {
    /// One of its partitions.
    pub fn get(&self, id: PartitionId) -> Option<&Paged> {
        self.partitions
            .binary_search_by_key(&id, |it| it.partition.id)
            .ok()
            .map(|place| &self.partitions[place])
    }

    /// Its partitions above `after`, in id order.
    pub fn above(&self, after: PartitionId) -> impl ExactSizeIterator<Item = &Paged> {
        self.partitions[self.partitions.partition_point(|it| it.partition.id <= after)..].iter()
    }

    /// How many partitions it has.
    pub fn count(&self) -> usize {
        self.partitions.len()
    }
}

impl From<&Entry> for Paged {
    fn from(entry: &Entry) -> Self {
        Self {
            partition: entry.partition.clone(),
            life: entry.opened_at..entry.sealed_at,
            object: entry.object,
        }
    }
}

impl PageSummary {
    fn of(attempt: Attempt, entries: &[&Entry], limited_slots: Option<Slots>, map: &Map) -> Option<Self> {
        let mut owed_ends = RangeMap::default();
        let (mut ids, mut ends, mut bytes) = (RoaringTreemap::new(), RangeMap::default(), 0);
        for Entry { partition, .. } in entries {
            let ending = partition.ending?;
            ids.insert(partition.id.0);
            bytes += ending.bytes;
            if ending.offset > partition.start {
                ends.raise(partition.range, ending.offset);
                owed_ends.raise(partition.range, map.owed_end(partition, false));
            }
        }
        ids.optimize();
        let last = entries.last()?;
        let highest_end = ends.iter().map(|(_, end)| *end).max()?;
        let (last, last_sealed_at) = (last.partition.id, last.sealed_at);
        let stored_bytes = entries.iter().map(|it| it.stored_bytes()).sum();
        let slot_sizes = limited_slots.map(|slots| SlotSizes::sum(entries, slots));
        let owed_ends = Some(owed_ends).filter(|it| *it != ends);
        Some(Self {
            attempt,
            ids,
            last,
            last_sealed_at,
            bytes,
            ends,
            highest_end,
            stored_bytes,
            slot_sizes,
            owed_ends,
        })
    }

    /// How many it has.
    pub fn partitions(&self) -> u64 {
        self.ids.len()
    }

    pub fn has(&self, id: PartitionId) -> bool {
        self.ids.contains(id.0)
    }

    /// The lowest of its ids above `after`.
    pub(super) fn first_above(&self, after: PartitionId) -> Option<PartitionId> {
        self.ids.select(self.ids.rank(after.0)).map(PartitionId)
    }

    /// Whether it has records that a reader at `from` has yet to read.
    pub(super) fn has_unread(&self, from: &Progress) -> bool {
        self.highest_end > from.lowest()
            && self.ends.within(from.range).any(|(run, end)| from.lowest_in(run).is_some_and(|it| *end > it))
    }
}

impl Map {
    /// The page that is being written, if one is.
    pub fn pending_page(&self) -> Option<Attempt> {
        self.archive.paging.map(|paging| paging.attempt)
    }

    /// What that page must hold.
    pub fn draft_page(&self) -> Option<MapPage> {
        let mut partitions: Vec<_> =
            self.oldest_sealed(self.archive.paging?).into_iter().map(Paged::from).collect();
        partitions.sort_unstable_by_key(|it| it.partition.id);
        Some(MapPage { partitions })
    }

    /// Every page.
    pub fn pages(&self) -> impl Iterator<Item = Attempt> {
        self.lineages().flat_map(|lineage| &lineage.pages).map(|page| page.attempt)
    }

    /// Each page of a stream, with its last partition, and where its records of each hash end.
    pub fn ends_of_pages(
        &self,
        stream: StreamId,
    ) -> impl Iterator<Item = (Attempt, PartitionId, &RangeMap<Offset>)> {
        let pages = self.streams.get(&stream).into_iter().flat_map(|lineage| &lineage.pages);
        pages.map(|page| (page.attempt, page.last, &page.ends))
    }

    /// The page that a partition has been moved to.
    pub fn page_of(&self, id: PartitionId) -> Option<Attempt> {
        self.summary_of(id).map(|page| page.attempt)
    }

    fn summary_of(&self, id: PartitionId) -> Option<&PageSummary> {
        self.lineages().flat_map(|lineage| &lineage.pages).find(|page| page.has(id))
    }

    /// The stream of a partition that has been moved to a page.
    pub fn stream_of_paged(&self, id: PartitionId) -> Option<StreamId> {
        self.lineages().find(|lineage| lineage.pages.iter().any(|page| page.has(id))).map(|it| it.stream.id)
    }

    /// What cannot be read without a page: its hashes, from where the pages before it end.
    pub fn losses_without_page(&self, page: Attempt) -> Vec<Loss> {
        let mut losses = Vec::new();
        for lineage in self.lineages() {
            let Some(place) = lineage.pages.iter().position(|it| it.attempt == page) else { continue };
            for (range, _) in lineage.pages[place].ends.iter().filter(|(_, end)| **end > 0) {
                let from = lineage.pages.range(..place).map(|it| it.ends.lowest(range)).max().unwrap_or(0);
                let (stream, since) = (lineage.stream.name.clone(), lineage.stream.created_at);
                losses.push(Loss { stream, range, from, since, has_majority: false });
            }
        }
        losses
    }

    /// Where to begin a search for `time`, so as to need none of the pages that have nothing as late. A page that has no
    /// date is passed only on the way to a later one.
    pub fn past_pages(&self, stream: StreamId, range: HashRange, time: Timestamp) -> Checkpoint {
        let date = |page: &PageSummary| self.page_dates.get(&page.attempt).copied();
        let pages = self.lineage_of(stream).into_iter().flat_map(|it| &it.pages);
        let mut passed = Vec::from_iter(pages.take_while(|it| date(it).unwrap_or(it.last_sealed_at) < time));
        while passed.pop_if(|page| date(page).is_none()).is_some() {}
        let mut next = RangeMap::default();
        for page in passed {
            page.ends.within(range).for_each(|(run, end)| next.raise(run, *end));
        }
        Checkpoint::of(stream, range, &next)
    }

    /// An open or sealed partition and its object, wherever they are written down.
    pub fn recall(
        &self,
        id: PartitionId,
        pages: &mut dyn Pages,
    ) -> Result<Option<(Partition, Option<Object>)>, Unloaded> {
        Ok(self.recall_dated(id, pages)?.map(|it| (it.partition, it.object)))
    }

    pub(super) fn recall_dated(
        &self,
        id: PartitionId,
        pages: &mut dyn Pages,
    ) -> Result<Option<Paged>, Unloaded> {
        if let Some(it) = self.entry(id) {
            let life = it.opened_at..it.sealed_at;
            return Ok(Some(Paged { partition: it.partition.clone(), life, object: it.object }));
        }
        let Some(summary) = self.summary_of(id) else { return Ok(None) };
        // Every step of every reader asks this, and a search of the page would miss the cache a dozen times.
        let (page, place) = (pages.get(summary.attempt)?, summary.ids.rank(id.0) as usize - 1);
        let paged = page.partitions.get(place).filter(|paged| paged.partition.id == id);
        Ok(paged.map(|it| self.amended(it.clone())))
    }

    /// For each of these hashes, the newest partition in a page before `page`, but for the pages that are `lost`.
    pub(super) fn before_page(
        &self,
        page: Attempt,
        mut hashes: RangeMap<bool>,
        lost: &BTreeSet<Attempt>,
        pages: &mut dyn Pages,
    ) -> Result<Vec<(PartitionId, RangeMap<bool>)>, Unloaded> {
        let lineage = self.lineages().find(|lineage| lineage.pages.iter().any(|it| it.attempt == page));
        let earlier =
            lineage.into_iter().flat_map(|it| it.pages.iter().rev()).skip_while(|it| it.attempt != page);
        let mut found = Vec::new();
        for summary in earlier.filter(|it| !lost.contains(&it.attempt)) {
            if hashes.ranges().any(|run| summary.ends.within(run).any(|(_, end)| *end > 0)) {
                for Paged { partition, .. } in pages.get(summary.attempt)?.partitions.iter().rev() {
                    let own: RangeMap<bool> = hashes.ranges_within(partition.range).collect();
                    hashes.set(partition.range, false);
                    found.extend((own != RangeMap::default()).then_some((partition.id, own)));
                }
            }
        }
        Ok(found)
    }

    pub(super) fn begin_page(&mut self, stream: StreamId, count: usize) {
        let paging = Paging { attempt: Attempt(0), stream, count };
        let released = self.oldest_sealed(paging).into_iter().filter(|entry| entry.is_released()).count();
        if self.archive.paging.is_none() && released == count {
            self.archive.paging = Some(Paging { attempt: self.archive.begin_attempt(), ..paging });
        }
    }

    pub(super) fn end_page(&mut self, attempt: Attempt, is_written: bool) {
        let paging = self.archive.paging.take_if(|paging| paging.attempt == attempt);
        let Some(paging) = paging.filter(|_| is_written) else { return };
        let limited = self.stream(paging.stream).filter(|it| it.settings.retains_stored_bytes);
        let summary = PageSummary::of(
            attempt,
            &self.oldest_sealed(paging),
            limited.and_then(|it| it.hash.slots()),
            self,
        );
        if self.has_safeguards() {
            self.date_page(paging);
        }
        if summary.is_some() {
            self.keep_traces(paging.stream, paging.count);
        }
        if let Some((lineage, summary)) = self.streams.get_mut(&paging.stream).zip(summary) {
            marks::reached("partitions were moved to a page");
            let paged =
                Vec::from_iter(summary.ids.iter().filter_map(|id| self.partitions.remove(&PartitionId(id))));
            lineage.add_page(summary, paging.count);
            for Partition { id, stream, ending, .. } in paged.into_iter().map(|entry| entry.partition) {
                let ending = self.generation(id).map(|it| it.sealed_as).or(ending);
                self.compactions.forget(id);
                if let Some(ending) = ending.filter(|_| self.is_condemned(id)) {
                    self.note_kept_ending(id, stream, ending);
                }
            }
        }
    }

    /// Seals and records are dated by different clocks. The dates of pages that have gone are dropped here too.
    fn date_page(&mut self, paging: Paging) {
        let latest =
            |it: &Entry| it.sealed_at.max(it.partition.ending.map_or(it.sealed_at, |it| it.last_saved_at));
        let date = self.oldest_sealed(paging).into_iter().map(latest).max();
        let kept = self.pages().filter_map(|it| Some((it, *self.page_dates.get(&it)?)));
        self.page_dates = kept.chain(date.map(|date| (paging.attempt, date))).collect();
    }

    fn oldest_sealed(&self, Paging { stream, count, .. }: Paging) -> Vec<&Entry> {
        let ids = self.lineage_of(stream).into_iter().flat_map(|lineage| lineage.sealed());
        ids.take(count).filter_map(|id| self.entry(id)).collect()
    }
}
