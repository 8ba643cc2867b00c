//! Looking in the shared files for what lies between the chunks that a scan has found.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use tidelog_block::Block;
use tidelog_protocol::PartitionId;

use super::Wanted;
use crate::region::Chunk;
use crate::segment::{Finder, Footer, Gap, Read};
use crate::{FileName, Orphaned};

pub struct Gaps<'a> {
    /// A folder that has lost its id numbers its shared files afresh, so each series has its own.
    finders: Vec<Finder>,
    chunks: Option<&'a [Chunk]>,
    /// The last block that the scan has found.
    last: Option<Bytes>,
    wanted: Wanted,
}

impl<'a> Gaps<'a> {
    pub fn new(
        partition: PartitionId,
        folder: &[FileName],
        footer: Option<&'a Footer>,
        wanted: Wanted,
    ) -> Self {
        let mut series = BTreeMap::<_, BTreeSet<_>>::new();
        for name in folder {
            let earlier = match name {
                FileName::Shared(_) => None,
                FileName::Orphan(Orphaned::Shared, _, earlier) => Some(earlier),
                _ => continue,
            };
            series.entry(earlier).or_default().insert(*name);
        }
        let finders = series.into_values().map(|files| Finder::new(partition, files)).collect();
        Self { finders, chunks: footer.map(|it| &it.chunks[..]), last: None, wanted }
    }

    /// It fills no more.
    pub fn give_up(&mut self) {
        self.finders.clear();
    }

    /// Gives the blocks of a `place` where nothing was found. The `next` ones were found after it.
    pub fn fill<E>(
        &mut self,
        place: Range<u64>,
        next: &[Bytes],
        read: impl Read<E>,
        give: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let parse =
            |block: &Bytes| Block::parse(block).ok().filter(|it| it.count() > 0).map(|it| it.offsets());
        let after = next.iter().find(|it| parse(it).is_some());
        // A stub from before version 3 does not say where its hole ends, so only the offsets can show a gap.
        let (end, start) = (self.last.as_ref().and_then(parse), after.and_then(parse));
        if self.chunks.is_some() || start.is_some_and(|start| end.is_none_or(|it| it.end < start.start)) {
            self.search(place, after, read, give)?;
        }
        self.last = next.iter().rfind(|it| parse(it).is_some()).cloned().or(self.last.take());
        Ok(())
    }

    /// The same, after the last chunk that was found.
    pub fn fill_last<E>(
        &mut self,
        place: Range<u64>,
        read: impl Read<E>,
        give: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.search(place, None, read, give)
    }

    fn search<E>(
        &mut self,
        place: Range<u64>,
        after: Option<&Bytes>,
        read: impl Read<E>,
        mut give: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        if place.is_empty() {
            return Ok(());
        }
        let Some(chunks) = self.chunks else {
            let (before, after) = (self.last.as_deref(), after.map(|it| &it[..]));
            let unproven_bytes =
                if self.wanted != Wanted::PerhapsSaved { 0 } else { place.end - place.start };
            for finder in &mut self.finders {
                let entries = finder.fill(Gap { before, after, unproven_bytes }, read)?;
                if !entries.is_empty() {
                    return entries.iter().try_for_each(|it| give(&it.block));
                }
            }
            return Ok(());
        };
        let [first, end] = [place.start, place.end].map(|at| chunks.partition_point(|it| it.region.at < at));
        for number in first..end {
            for finder in &mut self.finders {
                if let Some(rebuilt) = finder.find(chunks[..number].last(), &chunks[number], read)? {
                    rebuilt.entries.iter().try_for_each(|it| give(&it.block))?;
                    break;
                }
            }
        }
        Ok(())
    }
}
