//! One stream's partitions, indexed for the three who ask: producers, readers and retention.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::{LineagePage, Routes};
use tidelog_protocol::{Ending, HashRange, KeyHash, Numbered, Offset, Partition, PartitionId};
use tidelog_protocol::{RangeMap, Stream, marks};

use super::pages::PageSummary;
use super::progress::Progress;

#[derive(Clone, Debug, PartialEq, Numbered)]
pub(crate) struct Lineage {
    pub stream: Stream,
    /// Rises with every reshard.
    pub epoch: u64,
    /// The size of its sealed partitions, counting one copy.
    pub sealed_bytes: u64,
    /// The open partitions, by first hash.
    open: BTreeMap<KeyHash, PartitionId>,
    /// The open partitions, by the epoch at which they opened.
    routes: BTreeMap<(u64, PartitionId), HashRange>,
    /// Every partition, in id order. A reader's question is a scan, so these are small and contiguous.
    spans: VecDeque<Span>,
    /// The sealed partitions in the order of their seals, in which parents precede their children.
    sealed: VecDeque<PartitionId>,
    /// Retention has deleted records below these offsets, and none at or above them.
    floor: RangeMap<Offset>,
    /// The same, but for the last offsets that had nothing for a reader, if any such have gone. See [`LineagePage::missed_below`](tidelog_protocol::wire::LineagePage::missed_below).
    #[number(1)]
    missed_below: Option<RangeMap<Offset>>,
    /// The partitions that were sealed before all of those, oldest first.
    pub pages: VecDeque<PageSummary>,
    /// The producers that may have written to an earlier topic of its name. In an older build's map it also has those that its
    /// losses had forgotten. It never changes: see [`Map::forgotten_producers`](super::Map::forgotten_producers).
    pub(super) forgotten_producers: RangeMap<u64>,
    /// See [`Map::unheard_settings`](super::Map::unheard_settings).
    #[number(2)]
    pub(super) unheard_settings: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Span {
    id: PartitionId,
    range: HashRange,
    end: Offset,
}

/// The end of a span that is open.
const ENDLESS: Offset = Offset::MAX;

impl Lineage {
    pub(super) fn new(stream: Stream, forgotten_producer: u64) -> Self {
        let forgotten_producers = RangeMap::filled(forgotten_producer);
        let (open, routes, spans, sealed, floor, pages) = Default::default();
        Self {
            stream,
            epoch: 1,
            sealed_bytes: 0,
            open,
            routes,
            spans,
            sealed,
            floor,
            missed_below: None,
            pages,
            forgotten_producers,
            unheard_settings: None,
        }
    }

    /// The open partitions, in hash order.
    pub fn open(&self) -> impl ExactSizeIterator<Item = PartitionId> {
        self.open.values().copied()
    }

    /// The sealed partitions, oldest first.
    pub fn sealed(&self) -> impl DoubleEndedIterator<Item = PartitionId> + ExactSizeIterator {
        self.sealed.iter().copied()
    }

    /// Every partition, in id order.
    pub fn all(&self) -> impl Iterator<Item = PartitionId> {
        self.spans.iter().map(|span| span.id)
    }

    /// The same, each with its hashes.
    pub(super) fn ranges(&self) -> impl Iterator<Item = (PartitionId, HashRange)> {
        self.spans.iter().map(|span| (span.id, span.range))
    }

    pub(super) fn open_at(&self, hash: KeyHash) -> Option<PartitionId> {
        self.open.range(..=hash).next_back().map(|(_, id)| *id)
    }

    pub(super) fn routes(&self, since_epoch: u64) -> Routes {
        let newer = self.routes.range((since_epoch.saturating_add(1), PartitionId(0))..);
        Routes { epoch: self.epoch, partitions: newer.map(|((_, id), range)| (*range, *id)).collect() }
    }

    /// The open partitions that overlap `range`.
    pub(super) fn open_within(&self, range: HashRange) -> impl Iterator<Item = PartitionId> {
        let later = self.open.range((Bound::Excluded(range.first()), Bound::Included(range.last())));
        self.open_at(range.first()).into_iter().chain(later.map(|(_, id)| *id))
    }

    /// The partitions above `after` that a reader at `from` has yet to finish.
    pub(super) fn unread(&self, from: &Progress, after: PartitionId) -> impl Iterator<Item = PartitionId> {
        let start = self.spans.partition_point(|span| span.id <= after);
        // A reader near the end has tens of thousands behind it, and this rules them out cheaply.
        let lowest = from.lowest();
        let recent = self.spans.range(start..).filter(move |span| span.end == ENDLESS || span.end > lowest);
        recent.filter(|span| is_unread(span.range, span.end, from)).map(|span| span.id)
    }

    /// A listing of no partitions, with the floors inside `range`. They are zero outside it, which keeps a narrow reader's pages small.
    pub(super) fn floors_within(&self, range: HashRange) -> LineagePage {
        let within = |whole: &RangeMap<Offset>| {
            let mut part = RangeMap::default();
            part.copy(range, whole);
            part
        };
        let (floor, missed_below) = (within(&self.floor), self.missed_below.as_ref().map(within));
        LineagePage { partitions: Vec::new(), more: false, floor, missed_below }
    }

    /// Adds an open partition at the current epoch. Its parents must have been sealed.
    pub(super) fn add(&mut self, &Partition { id, range, .. }: &Partition) {
        let rival = self.open.insert(range.first(), id);
        assert_eq!(rival, None, "partition {id} opens only once its parents are sealed");
        self.routes.insert((self.epoch, id), range);
        self.spans.insert(self.place_of(id), Span { id, range, end: ENDLESS });
    }

    pub(super) fn seal(&mut self, partition: &Partition, opened_in_epoch: u64, ending: &Ending) {
        let was_open = self.open.remove(&partition.range.first());
        assert_eq!(was_open, Some(partition.id), "only an open partition is sealed");
        self.routes.remove(&(opened_in_epoch, partition.id)).expect("every open partition has a route");
        let place = self.place_of(partition.id);
        self.spans[place].end = ending.offset;
        self.sealed.push_back(partition.id);
        self.sealed_bytes = self.sealed_bytes.saturating_add(ending.bytes);
    }

    /// Drops `partition`, which must be the oldest sealed one. It had something for a reader only below `owed_end`.
    pub(super) fn expire(&mut self, partition: &Partition, owed_end: Offset) {
        let oldest = self.sealed.pop_front();
        assert_eq!(oldest, Some(partition.id), "parents expire before their children");
        self.spans.remove(self.place_of(partition.id));
        let Some(ending) = &partition.ending else { return };
        self.sealed_bytes = self.sealed_bytes.saturating_sub(ending.bytes);
        // An empty partition takes no record with it, so it must not expire anyone's checkpoint.
        if ending.offset > partition.start {
            self.raise_floor(partition.range, ending.offset, owed_end);
        }
    }

    fn raise_floor(&mut self, range: HashRange, end: Offset, owed_end: Offset) {
        if owed_end < end {
            self.missed_below.get_or_insert_with(|| self.floor.clone());
        }
        self.missed_below.iter_mut().for_each(|it| it.raise(range, owed_end));
        self.floor.raise(range, end);
        self.missed_below.take_if(|it| *it == self.floor);
    }

    /// Drops a sealed partition whose records another now has.
    pub(super) fn take_out(&mut self, partition: &Partition) {
        self.sealed.retain(|id| *id != partition.id);
        self.spans.remove(self.place_of(partition.id));
        self.sealed_bytes = self.sealed_bytes.saturating_sub(partition.ending.map_or(0, |it| it.bytes));
    }

    /// Moves a sealed partition to just before the first of `next` that is sealed, or else to the end.
    pub(super) fn put_before(&mut self, id: PartitionId, next: &[PartitionId]) {
        self.sealed.retain(|other| *other != id);
        let place = self.sealed.iter().position(|other| next.contains(other));
        self.sealed.insert(place.unwrap_or(self.sealed.len()), id);
    }

    /// Gives a sealed partition another ending.
    pub(super) fn shorten(&mut self, id: PartitionId, was: Ending, ending: Ending) {
        let place = self.place_of(id);
        self.spans[place].end = ending.offset;
        self.sealed_bytes = self.sealed_bytes.saturating_sub(was.bytes) + ending.bytes;
    }

    /// Puts a page in place of the `count` oldest sealed partitions.
    pub(super) fn add_page(&mut self, page: PageSummary, count: usize) {
        self.sealed.drain(..count);
        self.spans.retain(|span| !page.has(span.id));
        self.pages.push_back(page);
    }

    /// Drops the oldest page.
    pub(super) fn expire_page(&mut self, is_emptied: impl Fn(&PageSummary) -> bool) -> Option<PageSummary> {
        let page = self.pages.pop_front()?;
        marks::reached("a page expired");
        self.sealed_bytes = self.sealed_bytes.saturating_sub(page.bytes);
        for (whole, end) in page.ends.iter() {
            for (run, owed_end) in page.owed_ends.as_ref().unwrap_or(&page.ends).within(whole) {
                self.raise_floor(run, *end, if is_emptied(&page) { 0 } else { *owed_end });
            }
        }
        Some(page)
    }

    fn place_of(&self, id: PartitionId) -> usize {
        self.spans.partition_point(|span| span.id < id)
    }
}

/// Whether a reader at `from` has yet to finish a partition that takes `range` and ends at `end`.
pub(super) fn is_unread(range: HashRange, end: Offset, from: &Progress) -> bool {
    from.lowest_in(range).is_some_and(|lowest| end == ENDLESS || end > lowest)
}
