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
    Checkpoint, GapStarts, HashRange, KeyHash, Offset, Partition, PartitionId, RangeMap, StreamId, marks,
};

use super::position::Position;
use crate::Error;
use crate::machine::Answer;

/// A restore makes offsets jump by more than this.
pub(crate) const RESTORE_JUMP: u64 = 1 << 39;

/// A reason to ask a second question before a listing is believed.
#[derive(Debug)]
pub(super) enum Doubt {
    Stray(Stray),
    /// Hashes that are about to jump, and have jumped before, each with where that gap began and its place. If this cluster has
    /// never had that gap, it may have records there.
    Refilled(HashRange, Vec<(KeyHash, Offset, Offset)>),
}

impl Doubt {
    /// `page` places `range`.
    pub fn of_gaps(page: &LineagePage, range: HashRange, position: &Position) -> Option<Self> {
        let place = |(hash, start)| (hash, start, *position.next().get(hash));
        let is_about_to_jump = |&(hash, start, next): &(KeyHash, Offset, Offset)| {
            let first = chain(page, hash).next().filter(|_| range.contains(hash) && start < next);
            first.is_some_and(|it| it.parents.len() == 1 && next < it.start)
        };
        let hashes = Vec::from_iter(position.gap_starts.iter().map(place).filter(is_about_to_jump));
        (!hashes.is_empty()).then_some(Self::Refilled(range, hashes))
    }

    pub fn question(&self, position: &Position) -> Request {
        match self {
            Self::Stray(stray) => stray.question(position.checkpoint(stray.range).stream),
            Self::Refilled(range, hashes) => {
                let mut from = position.checkpoint(*range);
                hashes.iter().for_each(|(hash, start, _)| from.next.set(HashRange::only(*hash), *start));
                Request::Lineage { from, after: PartitionId(0) }
            }
        }
    }

    pub fn judge(self, answer: Answer) -> Result<(), Error> {
        let hashes = match self {
            Self::Stray(stray) => return stray.judge(answer),
            Self::Refilled(_, hashes) => hashes,
        };
        let Response::Lineage(page) = answer? else { return Err(Error::Protocol) };
        for (hash, start, next) in hashes {
            // What follows the gap itself starts far beyond it.
            let has_unread = |it: &Partition| {
                it.start < next.min(start.saturating_add(GapStarts::LEAST_JUMP))
                    && it.ending.is_some_and(|end| end.offset > start.max(it.start))
            };
            if let Some(partition) = chain(&page, hash).find(|it| has_unread(it)) {
                marks::reached("reader had passed a gap in which this cluster has records");
                return Err(Error::GapHasRecords { range: partition.range, from: start });
            }
        }
        Ok(())
    }
}

fn chain(page: &LineagePage, hash: KeyHash) -> impl Iterator<Item = &Partition> {
    page.partitions.iter().map(|it| &it.partition).filter(move |it| it.range.contains(hash))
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
