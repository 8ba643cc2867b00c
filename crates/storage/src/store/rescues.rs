//! Making a [draft](super::drafts) of a partition from an orphan that is another generation of it, or has absorbed it.
//!
//! A node has such orphans if its folder and the map are from different moments. The orphan itself is only read.

use std::sync::Arc;

use tidelog_protocol::{Ending, HashRange, LogPosition, Partition, PartitionId, Slots};

use super::{Pending, Store};
use crate::error::if_intact;
use crate::passing_on::Found;
use crate::query::{Query, Reading};
use crate::segment::{self, DraftFile, Footer, SegmentFile, TableKind};
use crate::shared_runs::SharedRuns;
use crate::{Disk, DraftWriter, FileName, Lane, Orphaned, Unavailable, WriteError};

/// About what the blocks of the draft unpack to.
const BLOCK_BYTES: usize = 256 << 10;

/// What is wanted from the orphans.
pub struct Rescue {
    /// The partition, which is sealed.
    pub partition: Partition,
    /// Its topic's.
    pub slots: Slots,
    /// It, and each that may have absorbed it, with where its log ended. Every generation keeps that, and no stranger has it.
    pub sources: Vec<(PartitionId, LogPosition)>,
}

impl Store {
    /// Makes a whole draft of the longest start of the partition that one orphan has. Gives its ending and its checksum.
    pub fn rescue(&mut self, rescue: Rescue) -> Pending<Option<(Ending, u64)>> {
        let ((pending, settle), file) = (Pending::new(), self.begin_draft());
        let (id, number, disk) = (rescue.partition.id, file.number(), self.shared.disk.clone());
        let page_bytes = self.window_bytes();
        let work = move || rescue.write(&disk, file, page_bytes);
        self.spawn(Lane::Chunks, work, move |store, result| {
            let made = store.unless_full(result)?;
            match made.flatten() {
                Some((_, checksum)) => _ = store.drafts.on_found(id, checksum),
                None => store.abandon_draft(number),
            }
            settle(made.ok_or(Unavailable));
            Ok(())
        });
        pending
    }
}

impl Rescue {
    fn best_orphan(&self, disk: &Arc<dyn Disk>) -> Result<Option<(SegmentFile, Footer)>, WriteError> {
        let (it, mut found) = (&self.partition, Vec::new());
        for name in disk.list()? {
            let FileName::Orphan(Orphaned::Sealed, number, _) = name else { continue };
            let Some(&(id, position)) = self.sources.iter().find(|(id, _)| id.0 == number) else { continue };
            let file = SegmentFile { name, ..SegmentFile::sealed(disk, id) };
            let footer = if_intact(Footer::read(&file))?.filter(|footer| {
                (footer.stream, footer.range, footer.ending.position) == (it.stream, it.range, position)
                    && (footer.start..footer.ending.offset).contains(&it.start)
            });
            found.extend(footer.map(|footer| (file, footer)));
        }
        Ok(found.into_iter().max_by_key(|(_, footer)| footer.ending.offset))
    }

    /// There is none if the orphan is damaged. Another holder's may do.
    fn write(
        &self,
        disk: &Arc<dyn Disk>,
        draft: DraftFile,
        page_bytes: usize,
    ) -> Result<Option<(Ending, u64)>, WriteError> {
        let Some(((file, footer), real)) = self.best_orphan(disk)?.zip(self.partition.ending) else {
            return Ok(None);
        };
        let Ending { offset, last_saved_at, .. } =
            if footer.ending.offset < real.offset { footer.ending } else { real };
        let ending = Ending { offset, last_saved_at, ..real };
        let mut writer =
            DraftWriter::new(draft, &self.partition, ending, self.slots, page_bytes.min(BLOCK_BYTES));
        let (mut from, runs) = (self.partition.start, SharedRuns::new(page_bytes));
        while from < ending.offset {
            let query = Query { range: HashRange::ALL, from, max_bytes: page_bytes };
            let reading = Reading::new(footer.id, query, runs.clone());
            let read = if_intact(segment::read_page(&file, &footer.chunks, footer.ending.offset, reading))?;
            let Some(Found::Page(page)) = read.map(|it| it.page) else { return Ok(None) };
            for saved in page.iter().flatten().filter(|it| (from..ending.offset).contains(&it.offset)) {
                writer.push(&saved)?;
            }
            from = page.next;
        }
        // A table of producers is about its own partition alone.
        let producers = footer.producers.iter().filter(|_| footer.id == self.partition.id);
        let pieces = producers.map(|it| (TableKind::Producers, it.1));
        for (kind, region) in pieces.chain(footer.keys.iter().map(|it| (TableKind::Keys, *it))) {
            let Some(body) = if_intact(file.read_piece(region.at, region.bytes))? else { return Ok(None) };
            writer.add_piece(kind, &body)?;
        }
        let (draft, ending) = writer.finish()?;
        let checksum = draft.checksum();
        draft.keep_as(FileName::Compacted(self.partition.id, checksum))?;
        Ok(Some((ending, checksum)))
    }
}
