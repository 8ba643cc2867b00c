//! Telling a place in another restore, such as a drill, from one in this cluster's own past, if its checkpoint does not say where
//! it was taken. Those of earlier builds never do.
//!
//! Both lie in the offsets that this cluster's restore has jumped over. Each restore jumps by twice [`RESTORE_JUMP`] beyond
//! all that the old cluster can have used, and a later one only a little further. So a place of the old cluster's is far below
//! the start of the partition that follows, and a place of a recent restore's is near it. A forced seal may jump by little, but
//! then the parent's end is near too.

use tidelog_protocol::wire::{LineagePage, Request, Response};
use tidelog_protocol::{Checkpoint, HashRange, Offset, PartitionId, RangeMap, StreamId, marks};

use crate::Error;
use crate::machine::Answer;

/// A restore makes offsets jump by more than this.
pub(crate) const RESTORE_JUMP: u64 = 1 << 39;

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
    pub fn question(&self, stream: StreamId) -> Request {
        let after = PartitionId(self.parent.0.saturating_sub(1));
        Request::Lineage { from: Checkpoint::origin(stream, self.range), after }
    }

    pub fn judge(self, answer: Answer) -> Result<(), Error> {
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
