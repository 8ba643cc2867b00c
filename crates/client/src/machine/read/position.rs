//! Where each hash is in the lineage, and so what may be delivered next.
//!
//! Every hash has one chain of partitions. Two maps say how far along it the reader is: `next`, the
//! offset that is its checkpoint, and `at`, the partition that it is in. Both only rise, unless that partition is absorbed.
//!
//! A hash moves in just two ways. It is *placed* by the first page of a listing, which is one node's
//! whole account of its chain. Or it follows the link from a finished partition to a child. Later pages
//! may come from nodes whose maps differ, so they say only what to fetch ahead, and move nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidelog_protocol::wire::{LineagePage, Succession};
use tidelog_protocol::{
    Anchor, Checkpoint, HashRange, Holder, Located, Offset, PartitionId, RangeMap, StreamId, Trail, marks,
};

use super::Records;
use super::endings::Claims;
use super::gaps::{Gap, Gaps};
use crate::Error;

/// Below every partition, so a hash that is still to be placed holds up any that it could be in.
const UNPLACED: PartitionId = PartitionId(0);
/// Above every partition, so a hash that is not being read holds up none.
const NOT_READ: PartitionId = PartitionId(u64::MAX);

/// The part of one partition that one subscription reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Leg {
    pub partition: PartitionId,
    pub range: HashRange,
}

/// What is known of a partition that is still to be finished.
#[derive(Debug)]
pub(super) struct Known {
    pub stream: tidelog_protocol::StreamId,
    range: HashRange,
    start: Offset,
    end: Option<Offset>,
    /// The anchor at that end, if it has records.
    last: Anchor,
    /// It has been listed with that end, and a log that ends there.
    has_log: bool,
    parents: Vec<PartitionId>,
    children: Vec<PartitionId>,
    pub holders: Vec<Holder>,
    /// Its holders read it from the object store, and the first is the likeliest to have it in memory.
    pub is_released: bool,
}

impl Known {
    pub fn is_sealed(&self) -> bool {
        self.end.is_some()
    }
}

/// The legs that will be wanted next, in the order in which they will be.
#[derive(Debug, Default)]
pub(super) struct Ahead {
    pub legs: Vec<Leg>,
    /// The partition that would have come next, if only it had been listed.
    pub unlisted: Option<PartitionId>,
}

#[derive(Debug)]
pub(super) struct Position {
    pub stream: StreamId,
    next: RangeMap<Offset>,
    at: RangeMap<PartitionId>,
    reading: RangeMap<bool>,
    /// It has every partition that `at` names.
    known: BTreeMap<PartitionId, Known>,
    /// A hash need not wait for the others of a merged child.
    eager: bool,
    /// It was asked for the oldest records there are, and has delivered none. These partitions were open then. Whatever
    /// expires before them was saved before it began, so it has missed nothing that it was owed.
    pub follows_floor: Option<RangeMap<PartitionId>>,
    /// Since it last adopted any, some hashes have been moved past emptied partitions that had expired.
    pub has_passed_emptied: bool,
    /// Its reader has no use for records once they have expired.
    pub skips_expired: bool,
    /// Present if its reader is to be told of them.
    pub gaps: Option<Gaps>,
    /// Kept only for such a reader.
    pub trail: Trail,
}

impl Position {
    /// A position that reads no hash yet.
    pub fn new(stream: StreamId, eager: bool) -> Self {
        Self {
            stream,
            next: RangeMap::default(),
            at: RangeMap::filled(NOT_READ),
            reading: RangeMap::default(),
            known: BTreeMap::new(),
            eager,
            follows_floor: None,
            has_passed_emptied: false,
            skips_expired: false,
            gaps: None,
            trail: Trail::default(),
        }
    }

    /// Starts reading `range` from `next`, and no longer follows the floor.
    pub fn adopt(&mut self, range: HashRange, next: &RangeMap<Offset>) {
        self.follows_floor = None;
        self.has_passed_emptied = false;
        self.next.copy(range, next);
        self.trail.copy(range, &Trail::default());
        self.at.set(range, UNPLACED);
        self.reading.set(range, true);
    }

    /// Stops reading `range`. Its offsets stay as they are.
    pub fn abandon(&mut self, range: HashRange) {
        self.at.set(range, NOT_READ);
        self.reading.set(range, false);
        self.forget_finished();
    }

    pub fn next(&self) -> &RangeMap<Offset> {
        &self.next
    }

    pub fn checkpoint(&self, range: HashRange) -> Checkpoint {
        Checkpoint::of(self.stream, range, &self.next)
    }

    pub fn known(&self, partition: PartitionId) -> Option<&Known> {
        self.known.get(&partition)
    }

    /// How far the object store is known to be needed for `range`.
    pub fn released_end(&self, range: HashRange) -> Option<Offset> {
        self.known
            .values()
            .filter(|it| it.is_released && it.range.overlaps(range))
            .filter_map(|it| it.end)
            .max()
    }

    pub fn known_count(&self) -> usize {
        self.known.len()
    }

    /// The least range that has every hash being read.
    pub fn hull(&self) -> Option<HashRange> {
        HashRange::new(self.reading.ranges().next()?.first(), self.reading.ranges().last()?.last())
    }

    pub fn unplaced(&self) -> impl Iterator<Item = HashRange> {
        self.at.iter().filter(|(_, at)| **at == UNPLACED).map(|(run, _)| run)
    }

    /// Whether every hash being read has got to its offset in `end`.
    pub fn has_reached(&self, end: &RangeMap<Offset>) -> bool {
        let mut runs = self.reading.ranges().flat_map(|range| end.within(range));
        runs.all(|(run, end)| self.next.lowest(run) >= *end)
    }

    /// The first offset that `leg` needs.
    pub fn first_needed(&self, leg: Leg) -> Offset {
        self.next.lowest(leg.range).max(self.known(leg.partition).map_or(0, |known| known.start))
    }

    /// The furthest anchor that the hashes of `leg` may have in its partition. If that holds, so do the others.
    pub fn anchor_in(&self, leg: Leg) -> Anchor {
        let Some(known) = self.known(leg.partition) else { return Anchor::NONE };
        let anchors = self.trail.anchors().within(leg.range).map(|(_, anchor)| *anchor);
        let inside = anchors.filter(|it| it.end > known.start && known.end.is_none_or(|end| it.end <= end));
        inside.max().unwrap_or(Anchor::NONE)
    }

    /// Whether `leg` is sealed, and all of it has been delivered.
    pub fn has_read(&self, leg: Leg) -> bool {
        self.known(leg.partition).and_then(|known| known.end).is_some_and(|end| end <= self.first_needed(leg))
    }

    /// Whether `leg` is still to come: some of its hashes have yet to get there, and none has set off.
    pub fn is_ahead(&self, leg: Leg) -> bool {
        let Some(known) = self.known(leg.partition) else { return false };
        let mut places = self.at.within(known.range);
        self.at.lowest(known.range) < leg.partition
            && !(self.eager && places.any(|(_, at)| *at == leg.partition))
    }

    /// The legs whose records may be delivered, oldest first.
    pub fn ready(&self) -> Vec<Leg> {
        let all_have_arrived = |leg: &Leg| {
            self.known(leg.partition)
                .is_some_and(|known| self.eager || self.at.lowest(known.range) == leg.partition)
        };
        let legs = self.at.iter().map(|(range, at)| Leg { partition: *at, range });
        let mut ready: Vec<_> = legs.filter(all_have_arrived).collect();
        ready.sort_unstable();
        ready
    }

    /// About `count` legs that follow the ready ones.
    pub fn ahead(&self, count: usize) -> Ahead {
        let places = self.at.iter().map(|(_, at)| *at);
        let mut frontier: BTreeSet<_> = places.filter(|at| ![UNPLACED, NOT_READ].contains(at)).collect();
        let mut ahead = Ahead::default();
        while ahead.legs.len() < count
            && let Some(partition) = frontier.pop_first()
        {
            let Some(known) = self.known(partition) else {
                ahead.unlisted = Some(partition);
                break;
            };
            let legs = self.reading.ranges_within(known.range).map(|range| Leg { partition, range });
            ahead.legs.extend(legs.filter(|leg| self.is_ahead(*leg)));
            // A sibling that is outside the reader's range is never listed, and must not be missed.
            let listed = || known.children.iter().filter(|child| self.known.contains_key(child));
            let unlisted = known.children.first().filter(|_| listed().next().is_none());
            frontier.extend(listed().chain(unlisted).filter(|child| **child > partition));
        }
        ahead
    }

    /// Moves past the next page of a ready leg, and gives back those of its records that are new.
    pub fn deliver(&mut self, leg: Leg, mut records: Records) -> Records {
        let span = records.span();
        if self.next.within(leg.range).any(|(_, next)| *next > span.start) {
            marks::reached("reader filtered a page by its checkpoint");
            records = records.unread(&self.next);
        }
        if self.gaps.is_some() {
            // A record whose time is zero gives no anchor, and must be covered all the same.
            if records.anchor.end >= span.end || records.anchor == Anchor::NONE && !records.is_empty() {
                self.trail.note_dated(leg.range);
            } else {
                let passing = self.next.within(leg.range).filter(|(_, next)| **next < span.end);
                passing.for_each(|(run, next)| self.trail.note_undated(run, *next, records.anchor));
            }
            self.trail.note_anchor(leg.range, records.anchor);
            self.trail.note_time(records.latest);
        }
        self.next.raise(leg.range, span.end);
        self.follows_floor.take_if(|_| !records.is_empty());
        records
    }

    /// Notes how a partition has ended. That moves nothing, since its last pages may be undelivered.
    pub fn on_succession(&mut self, partition: PartitionId, succession: Succession) {
        let Some(known) = self.known.get_mut(&partition) else { return };
        known.has_log &= known.end == Some(succession.end);
        known.end = Some(succession.end);
        known.last = Anchor::new(succession.end, succession.last_saved_at);
        known.children = succession.children.iter().map(|child| child.partition.id).collect();
        for child in succession.children {
            if !self.known.contains_key(&child.partition.id) {
                self.learn(child);
            }
        }
    }

    /// Whether a listing has given the leg's partition more offsets, since a holder finished it at `end`.
    pub fn has_grown(&self, leg: Leg, end: Offset) -> bool {
        self.known(leg.partition).is_some_and(|known| known.end > Some(end)) && !self.has_read(leg)
    }

    /// Moves the hashes of a leg that has been delivered to its end on into the children.
    pub fn finish(&mut self, leg: Leg) {
        let Some(children) = self.known(leg.partition).map(|known| known.children.clone()) else { return };
        children.into_iter().for_each(|child| self.enter(leg.range, child, Some(leg.partition)));
        if self.known(leg.partition).is_some_and(|known| self.at.lowest(known.range) > leg.partition) {
            self.known.remove(&leg.partition);
        }
    }

    /// Steps over partitions that hold nothing more for the reader, without troubling their holders.
    pub fn skip_spent(&mut self) {
        while let Some(legs) = Some(self.spent()).filter(|legs| !legs.is_empty()) {
            marks::reached("reader stepped over a spent partition");
            legs.into_iter().for_each(|leg| self.finish(leg));
        }
    }

    fn spent(&self) -> Vec<Leg> {
        let mut legs = self.ready();
        legs.retain(|leg| {
            let known = &self.known[&leg.partition];
            let children = known.children.iter().filter(|child| **child > leg.partition);
            let onward: RangeMap<bool> =
                children.filter_map(|child| Some(self.known(*child)?.range)).collect();
            self.has_read(*leg) && onward.lowest(leg.range)
        });
        legs
    }

    /// Takes in a page of lineage. If it is a first page, `places` is the range that was asked about.
    pub fn on_lineage(&mut self, page: LineagePage, places: Option<HashRange>) -> Result<(), Error> {
        let mut oldest = RangeMap::filled(UNPLACED);
        page.partitions.iter().rev().for_each(|it| oldest.set(it.partition.range, it.partition.id));
        self.pass_emptied(&page);
        self.heed_floor(&page.floor, &oldest, places)?;
        places.into_iter().for_each(|range| self.leave_the_absorbed(range, &page));
        page.partitions.into_iter().rev().for_each(|located| self.learn(located));
        for (run, partition) in places.into_iter().flat_map(|range| oldest.within(range)) {
            self.enter(run, *partition, None);
        }
        self.forget_finished();
        Ok(())
    }

    /// Compaction lets a partition absorb those that followed it. Hashes that are in one of these must be placed again.
    fn leave_the_absorbed(&mut self, range: HashRange, page: &LineagePage) {
        for Located { partition, .. } in &page.partitions {
            let Some((ending, common)) = partition.ending.zip(partition.range.intersection(range)) else {
                continue;
            };
            let beyond = self.at.within(common).filter(|(_, at)| partition.id < **at && **at != NOT_READ);
            let unread =
                beyond.flat_map(|(run, _)| self.next.within(run)).filter(|(_, next)| **next < ending.offset);
            for run in Vec::from_iter(unread.map(|(run, _)| run)) {
                marks::reached("reader's partition had been absorbed");
                self.at.set(run, UNPLACED);
            }
        }
    }

    /// Whether `floor` would fail a reader that has a place to keep, unless the offsets below it had no record.
    pub fn is_overtaken_by(&self, floor: &RangeMap<Offset>) -> bool {
        !self.skips_expired && self.follows_floor.is_none() && !self.has_reached(floor)
    }

    /// Moves the hashes up to `floor` that have only these `lulls` on the way, which are in order.
    pub fn pass_lulls(&mut self, lulls: &[(HashRange, Range<Offset>)], floor: &RangeMap<Offset>) {
        let mut reach = self.next.clone();
        for (range, offsets) in lulls {
            reach.update(*range, |at| *at = if offsets.contains(at) { offsets.end } else { *at });
        }
        for (whole, &floor) in self.reading.ranges().flat_map(|range| floor.within(range)) {
            let behind = self.next.within(whole).filter(|(_, next)| **next < floor);
            let passing = behind.flat_map(|(run, _)| reach.within(run)).filter(|(_, at)| **at >= floor);
            for run in Vec::from_iter(passing.map(|(run, _)| run)) {
                marks::reached("reader passed expired offsets that had no record");
                self.next.raise(run, floor);
                self.trail.note_dated(run);
            }
        }
    }

    /// Moves the hashes up to the floor that have only emptied partitions on the way.
    fn pass_emptied(&mut self, page: &LineagePage) {
        let Some(missed_below) = &page.missed_below else { return };
        for (whole, &floor) in self.reading.ranges().flat_map(|range| page.floor.within(range)) {
            for (part, &missed_below) in missed_below.within(whole) {
                let passing = self.next.within(part).filter(|(_, next)| (missed_below..floor).contains(next));
                for run in Vec::from_iter(passing.map(|(run, _)| run)) {
                    marks::reached("reader passed expired partitions that compaction had emptied");
                    self.next.raise(run, floor);
                    self.trail.note_dated(run);
                    self.has_passed_emptied = true;
                }
            }
        }
    }

    fn heed_floor(
        &mut self,
        floor: &RangeMap<Offset>,
        oldest: &RangeMap<PartitionId>,
        places: Option<HashRange>,
    ) -> Result<(), Error> {
        for (whole, &floor) in self.reading.ranges().flat_map(|range| floor.within(range)) {
            // A block that has expired can prove nothing.
            self.trail.forget_anchors(whole, floor);
            for (run, &oldest) in oldest.within(whole) {
                match &self.follows_floor {
                    _ if self.next.lowest(run) >= floor => {}
                    _ if self.skips_expired => self.next.raise(run, floor),
                    Some(_) if oldest == UNPLACED => {}
                    Some(open) if oldest <= open.lowest(run) => self.next.raise(run, floor),
                    // Only the page that places a hash says which of its partitions is the oldest.
                    Some(_) if places.is_none_or(|it| !it.overlaps(run)) => {}
                    _ => {
                        marks::reached("reader's checkpoint had expired");
                        let mut gaps = self.next.within(whole).filter(|(_, next)| **next < floor);
                        let (range, &next) = gaps.find(|(it, _)| it.overlaps(run)).expect("one is below it");
                        return Err(Error::Expired { range, missing: next..floor });
                    }
                }
            }
        }
        Ok(())
    }

    /// Moves the hashes of `range` that `partition` takes up to its start. They have `finished` a parent, or are being placed.
    fn enter(&mut self, range: HashRange, partition: PartitionId, finished: Option<PartitionId>) {
        self.carry_anchors(range, partition, finished);
        let Some(known) = self.known.get(&partition) else { return };
        let Some(range) = known.range.intersection(range) else { return };
        let parent = finished.and_then(|id| self.known.get(&id));
        let from = self.next.lowest(range).max(parent.and_then(|it| it.end).unwrap_or(0));
        if let Some(gaps) = self.gaps.as_mut().filter(|_| from < known.start) {
            let (over, has_one_parent) =
                (Gap { range, offsets: from..known.start }, known.parents.len() == 1);
            if has_one_parent {
                // The history that was lost may have split them, and they have then got to different offsets.
                for (run, next) in self.next.within(range) {
                    self.trail.note_gap(run, from.max(*next)..known.start);
                }
            } else if parent.is_some_and(|it| it.has_log || it.last != Anchor::NONE) {
                self.trail.note_unused(range, from..known.start);
            }
            match finished.zip(parent) {
                Some(_) if has_one_parent => gaps.note(over),
                Some((_, parent)) if parent.has_log || parent.end > Some(parent.start) => {}
                Some((id, _)) => gaps.suspect(id, false, over),
                None => known.parents.iter().for_each(|id| gaps.suspect(*id, has_one_parent, over.clone())),
            }
        }
        let entering = self.next.within(range).filter(|(_, next)| **next <= known.start);
        entering.for_each(|(run, _)| self.trail.note_dated(run));
        self.at.raise(range, partition);
        self.next.raise(range, known.start);
    }

    /// Checks the anchors of hashes that are about to enter `partition`, and moves them to the end of the parent that they have `finished`.
    fn carry_anchors(&mut self, range: HashRange, partition: PartitionId, finished: Option<PartitionId>) {
        let (Some(known), Some(gaps)) = (self.known.get(&partition), &mut self.gaps) else { return };
        let Some(range) = known.range.intersection(range).filter(|it| self.at.lowest(*it) < partition) else {
            return;
        };
        let parent = finished.and_then(|id| self.known.get(&id));
        match (Claims::before(known.start, range, &self.trail), parent) {
            (Some(claims), None) => gaps.check(&known.parents, &claims, 0),
            (Some(claims), Some(parent)) if parent.last != Anchor::NONE => {
                gaps.heed(claims.check(range, parent.last))
            }
            (Some(claims), Some(empty)) if claims.reach(empty.start) => {
                gaps.check(&empty.parents, &claims, 1)
            }
            _ => {}
        }
        if let Some(parent) = parent.filter(|_| gaps.mismatch.is_none()) {
            self.trail.note_anchor(range, parent.last);
            // Merges of empty partitions would gather ever more anchors, and a token must not grow with the lineage.
            if parent.last == Anchor::NONE && self.trail.anchors().within(range).nth(1).is_some() {
                self.trail.forget_anchors(range, parent.start);
            }
        }
    }

    fn learn(&mut self, Located { partition, holders }: Located) {
        let end = partition.ending.map(|ending| ending.offset);
        let is_stale = end.is_none() && self.known(partition.id).is_some_and(Known::is_sealed);
        let is_wanted = partition.id > UNPLACED && self.at.lowest(partition.range) <= partition.id;
        if is_wanted && !is_stale && partition.id < NOT_READ {
            let is_released = partition.replicas.is_empty();
            let (range, start, children) = (partition.range, partition.start, partition.children);
            let (stream, parents) = (partition.stream, partition.parents);
            let has_log = partition.ending.is_some_and(|it| it.position.index > 0);
            let last = partition.ending.map_or(Anchor::NONE, |it| Anchor::new(it.offset, it.last_saved_at));
            self.known.insert(
                partition.id,
                Known { stream, range, start, end, last, has_log, parents, children, holders, is_released },
            );
        }
    }

    fn forget_finished(&mut self) {
        self.known.retain(|id, known| self.at.lowest(known.range) <= *id);
    }
}
