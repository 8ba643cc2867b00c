//! Telling a place in another history from one in this cluster's own past.
//!
//! A reader that is about to jump asks whether this cluster has records in the gaps that it has passed. An earlier build's checkpoint
//! says neither that nor where it was taken, so one of a drill is told only by its distance.
//!
//! Both lie in the offsets that this cluster's restore has jumped over. Each restore jumps by twice [`RESTORE_JUMP`] beyond
//! all that the old cluster can have used, and a later one only a little further. So a place of the old cluster's is far below
//! the start of the partition that follows, and a place of a recent restore's is near it. A forced seal may jump by little, but
//! then the parent's end is near too.

use tidelog_protocol::wire::{LineagePage, Refusal, Request, Response};
use tidelog_protocol::{Checkpoint, HashRange, Located, Offset, PartitionId, RangeMap, StreamId, marks};

use super::position::Position;
use crate::Error;
use crate::machine::Answer;

/// A restore makes offsets jump by more than this.
pub(crate) const RESTORE_JUMP: u64 = 1 << 39;

/// A reason to ask a second question before a listing is believed.
#[derive(Debug)]
pub(super) enum Inquiry {
    Stray(Stray),
    /// Does this cluster have records of `range` in the reader's gaps that end at `end`, in a partition above `after`?
    Refilled {
        range: HashRange,
        end: Offset,
        after: PartitionId,
    },
}

impl Inquiry {
    /// `page` places `range`. A place that is inside a partition is of that partition's history, gaps and all.
    pub fn of_gaps(page: &LineagePage, range: HashRange, position: &Position) -> Option<Self> {
        let first = Self::of_gap_beyond(0, range, position)?;
        let mut unplaced = RangeMap::from_iter([range]);
        for Located { partition, .. } in &page.partitions {
            let runs = Vec::from_iter(unplaced.ranges_within(partition.range));
            for (run, &next) in runs.into_iter().flat_map(|run| position.next().within(run)) {
                if partition.parents.len() == 1 && next < partition.start {
                    return Some(first);
                }
                // It may be listed only for other hashes, which are behind.
                unplaced.set(run, partition.ending.is_some_and(|end| end.offset <= next));
            }
        }
        None
    }

    fn of_gap_beyond(offset: Offset, range: HashRange, position: &Position) -> Option<Self> {
        let (_, gap) = position.trail.gaps().find(|(run, gap)| gap.end > offset && run.overlaps(range))?;
        Some(Self::Refilled { range, end: gap.end, after: PartitionId(0) })
    }

    pub fn question(&self, position: &Position) -> Request {
        match *self {
            Self::Stray(ref stray) => stray.question(position.checkpoint(stray.range).stream),
            Self::Refilled { range, end, after } => {
                let mut from = position.checkpoint(range);
                from.next.set(range, Offset::MAX);
                gaps_to(end, range, position).for_each(|(run, start)| from.next.set(run, start));
                Request::Lineage { from, after }
            }
        }
    }

    /// It gives what is still to be asked, if anything.
    pub fn judge(self, answer: Answer, position: &Position) -> Result<Option<Self>, Error> {
        let page = match answer {
            Ok(Response::Lineage(page)) => page,
            // Nobody can read what is in a bad page, and the reader will hear of a deletion anyway.
            Err(it) if it.is_of_a_bad_page() || matches!(it, Refusal::UnknownStream(_)) => LineagePage {
                partitions: Vec::new(),
                more: false,
                floor: RangeMap::default(),
                missed_below: None,
            },
            Err(refusal) => return Err(refusal.into()),
            Ok(_) => return Err(Error::Protocol),
        };
        let (range, end) = match self {
            Self::Stray(stray) => return stray.judge(&page).map(|()| None),
            Self::Refilled { range, end, .. } => (range, end),
        };
        let before_the_end = || page.partitions.iter().map(|it| &it.partition).filter(|it| it.start < end);
        for partition in before_the_end() {
            let has_unread = |&(run, start): &(HashRange, Offset)| {
                run.overlaps(partition.range)
                    && partition.ending.is_some_and(|it| it.offset > start.max(partition.start))
            };
            if let Some((_, from)) = gaps_to(end, range, position).find(has_unread) {
                marks::reached("reader had passed a gap in which this cluster has records");
                return Err(Error::GapHasRecords { range: partition.range, from });
            }
        }
        Ok(match page.partitions.last().filter(|_| page.more && before_the_end().next().is_some()) {
            Some(last) => Some(Self::Refilled { range, end, after: last.partition.id }),
            None => Self::of_gap_beyond(end, range, position),
        })
    }
}

/// The hashes of `range` that have passed a gap which ends at `end`, and where it began for them.
fn gaps_to(end: Offset, range: HashRange, position: &Position) -> impl Iterator<Item = (HashRange, Offset)> {
    let gaps = position.trail.gaps().filter(move |(_, gap)| gap.end == end);
    gaps.filter_map(move |(run, gap)| Some((run.intersection(range)?, gap.start)))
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

    fn judge(self, page: &LineagePage) -> Result<(), Error> {
        let Self { range, next, parent } = self;
        let parent = page.partitions.first().map(|it| &it.partition).filter(|it| it.id == parent);
        if parent.and_then(|it| it.ending).is_some_and(|end| end.offset < next - RESTORE_JUMP) {
            marks::reached("reader's place was in another restore");
            return Err(Error::OtherRestore { range, next });
        }
        Ok(())
    }
}
