//! Telling a place in another history from one in this cluster's own past.
//!
//! A reader that remembers where its last gap began asks whether this cluster has records there. An earlier build's checkpoint
//! says neither that nor where it was taken, so one of a drill is told only by its distance.
//!
//! Both lie in the offsets that this cluster's restore has jumped over. Each restore jumps by twice [`RESTORE_JUMP`] beyond
//! all that the old cluster can have used, and a later one only a little further. So a place of the old cluster's is far below
//! the start of the partition that follows, and a place of a recent restore's is near it. A forced seal may jump by little, but
//! then the parent's end is near too.

use tidelog_protocol::wire::{LineagePage, Request, Response};
use tidelog_protocol::{
    Checkpoint, GapStarts, HashRange, Offset, Partition, PartitionId, RangeMap, StreamId, marks,
};

use super::position::Position;
use crate::Error;
use crate::machine::Answer;

/// A restore makes offsets jump by more than this.
pub(crate) const RESTORE_JUMP: u64 = 1 << 39;

/// A reason to ask a second question before a listing is believed.
#[derive(Debug)]
pub(super) enum Inquiry {
    Stray(Stray),
    /// Hashes that are about to jump, and have jumped before. If this cluster has never had that gap, it may have records there.
    Refilled(HashRange, Vec<Jumped>),
    /// It has never had those gaps, and has no records there for the hashes that were noted. But it may have split their
    /// partitions, so this asks which those were.
    Split(HashRange, Vec<Jumped>),
    /// The other hashes of those partitions.
    Siblings(HashRange, Vec<Jumped>),
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Jumped {
    hashes: HashRange,
    /// Where their gap began.
    start: Offset,
    /// Their place.
    next: Offset,
}

impl Inquiry {
    /// `page` places `range`.
    pub fn of_gaps(page: &LineagePage, range: HashRange, position: &Position) -> Option<Self> {
        let place =
            |(hash, start)| Jumped { hashes: HashRange::only(hash), start, next: *position.next().get(hash) };
        let is_about_to_jump = |&Jumped { hashes, start, next }: &Jumped| {
            // Some are listed only for other hashes, which are behind.
            let first = chain(page, hashes).find(|it| it.ending.is_none_or(|end| end.offset > next));
            let first = first.filter(|_| range.covers(hashes) && start < next);
            first.is_some_and(|it| it.parents.len() == 1 && next < it.start)
        };
        let hashes = Vec::from_iter(position.gap_starts.iter().map(place).filter(is_about_to_jump));
        (!hashes.is_empty()).then_some(Self::Refilled(range, hashes))
    }

    pub fn question(&self, position: &Position) -> Request {
        let (range, jumped, earlier) = match self {
            Self::Stray(stray) => return stray.question(position.checkpoint(stray.range).stream),
            Self::Refilled(range, jumped) | Self::Siblings(range, jumped) => (range, jumped, 0),
            Self::Split(range, jumped) => (range, jumped, 1),
        };
        let mut from = position.checkpoint(*range);
        jumped.iter().for_each(|it| from.next.set(it.hashes, it.start.saturating_sub(earlier)));
        Request::Lineage { from, after: PartitionId(0) }
    }

    /// It gives what is still to be asked, if anything.
    pub fn judge(self, answer: Answer, position: &Position) -> Result<Option<Self>, Error> {
        if let Self::Stray(stray) = self {
            return stray.judge(answer).map(|()| None);
        }
        let Response::Lineage(page) = answer? else { return Err(Error::Protocol) };
        Ok(match self {
            Self::Refilled(range, mut jumped) => {
                jumped.iter().try_for_each(|it| it.check(&page))?;
                jumped.retain(|it| it.was_elsewhere(&page));
                (!jumped.is_empty()).then_some(Self::Split(range, jumped))
            }
            Self::Split(range, jumped) => {
                let siblings =
                    Vec::from_iter(jumped.iter().flat_map(|it| it.siblings(&page, range, position)));
                (!siblings.is_empty()).then_some(Self::Siblings(range, siblings))
            }
            Self::Siblings(_, jumped) => jumped.iter().try_for_each(|it| it.check(&page)).map(|()| None)?,
            Self::Stray(_) => None,
        })
    }
}

impl Jumped {
    /// What follows the gap itself starts no lower.
    fn beyond(&self) -> Offset {
        self.start.saturating_add(GapStarts::LEAST_JUMP)
    }

    /// `page` is a listing from the gap's start.
    fn check(&self, page: &LineagePage) -> Result<(), Error> {
        let Self { hashes, start, next } = *self;
        let has_unread = |it: &Partition| {
            it.start < next.min(self.beyond())
                && it.ending.is_some_and(|end| end.offset > start.max(it.start))
        };
        let Some(partition) = chain(page, hashes).find(|it| has_unread(it)) else { return Ok(()) };
        marks::reached("reader had passed a gap in which this cluster has records");
        Err(Error::GapHasRecords { range: partition.range, from: start })
    }

    /// Whether this cluster's first jump from there goes past the reader's place.
    fn was_elsewhere(&self, page: &LineagePage) -> bool {
        chain(page, self.hashes).find(|it| it.start >= self.beyond()).is_some_and(|it| it.start > self.next)
    }

    /// The hashes of `range` that were in one partition with this one, and have jumped too, with no gap of their own noted.
    fn siblings(&self, page: &LineagePage, range: HashRange, position: &Position) -> Vec<Self> {
        // No partition has anything before zero.
        let partition = chain(page, self.hashes).next().filter(|it| it.start < self.start).map(|it| it.range);
        let partition =
            partition.or((self.start == 0).then_some(range)).and_then(|it| it.intersection(range));
        let Some(partition) = partition else { return Vec::new() };
        let noted = position.gap_starts.share_of(self.hashes.first()).intersection(partition);
        let runs = noted.into_iter().flat_map(|it| position.next().within(it));
        let jumped = runs.filter(|(_, next)| **next >= self.beyond());
        jumped.map(|(hashes, &next)| Self { hashes, next, ..*self }).collect()
    }
}

fn chain(page: &LineagePage, hashes: HashRange) -> impl Iterator<Item = &Partition> {
    page.partitions.iter().map(|it| &it.partition).filter(move |it| it.range.overlaps(hashes))
}

/// Hashes whose place is a little below the start of their first unread partition, and not in its only parent.
#[derive(Debug)]
pub(super) struct Stray {
    range: HashRange,
    next: Offset,
    parent: PartitionId,
}

impl Stray {
    /// The first that `page` shows, which places `range`. A restore's partitions come before any that follow them.
    pub fn find(page: &LineagePage, range: HashRange, next: &RangeMap<Offset>) -> Option<Self> {
        let mut unplaced = RangeMap::from_iter([range]);
        page.partitions.iter().map(|located| &located.partition).find_map(|partition| {
            let runs: Vec<_> = unplaced.ranges_within(partition.range).collect();
            unplaced.set(partition.range, false);
            let [parent] = partition.parents[..] else { return None };
            let near = partition.start.saturating_sub(RESTORE_JUMP).max(RESTORE_JUMP)..partition.start;
            let (range, &next) =
                runs.into_iter().flat_map(|run| next.within(run)).find(|(_, next)| near.contains(next))?;
            Some(Self { range, next, parent })
        })
    }

    /// Its answer begins with the parent, unless that has expired or nothing comes before its end.
    fn question(&self, stream: StreamId) -> Request {
        let after = PartitionId(self.parent.0.saturating_sub(1));
        Request::Lineage { from: Checkpoint::origin(stream, self.range), after }
    }

    fn judge(self, answer: Answer) -> Result<(), Error> {
        let Self { range, next, parent } = self;
        let Response::Lineage(page) = answer? else { return Err(Error::Protocol) };
        let parent = page.partitions.first().map(|it| &it.partition).filter(|it| it.id == parent);
        if parent.and_then(|it| it.ending).is_some_and(|end| end.offset < next - RESTORE_JUMP) {
            marks::reached("reader's place was in another restore");
            return Err(Error::OtherRestore { range, next });
        }
        Ok(())
    }
}
