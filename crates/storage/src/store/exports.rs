//! Handing out a partition as an [object](crate::object), to be made on another thread.

use tidelog_protocol::{Ending, LogId, Partition, PartitionId};

use super::{Event, Store};
use crate::error::if_intact;
use crate::segment::SegmentFile;
use crate::{Export, Lane, Unavailable};

const KEY_PIECES_A_READ: usize = 4;

impl Store {
    /// The sealed file as an object with chunks of about `chunk_bytes`, unless the file is not here.
    pub fn export(
        &self,
        partition: PartitionId,
        chunk_bytes: usize,
    ) -> Option<impl FnOnce() -> Result<Export, Unavailable> + use<>> {
        let file = SegmentFile::sealed(&self.shared.disk, partition);
        let (reader, version) = (self.last_resort(partition), self.version());
        let is_here = self.has_sealed(partition) && !self.drafts.is_installing(partition);
        is_here.then_some(move || Export::of_file(file, reader, chunk_bytes, version))
    }

    /// Reads a few pieces of a sealed file's key table, from the piece `first` on. [`Event::Keys`] answers.
    pub fn read_keys(&mut self, ticket: u64, partition: PartitionId, first: usize) {
        let file = SegmentFile::sealed(&self.shared.disk, partition);
        let footer = self.shelf.footer_of(&file);
        let work = move || {
            let (footer, mut keys, next) = (footer()?, Vec::new(), first.saturating_add(KEY_PIECES_A_READ));
            for piece in footer.keys.iter().take(next).skip(first) {
                keys.extend(file.read_piece(piece.at, piece.bytes)?);
            }
            Ok((keys.into(), (next < footer.keys.len()).then_some(next)))
        };
        self.spawn(Lane::Read, work, move |store, result| {
            let result = if_intact(result)?.ok_or_else(|| store.on_damage(partition, 0));
            store.events.push_back(Event::Keys { ticket, result });
            Ok(())
        });
    }

    /// Has a file checked and repaired, because an [export](Self::export) could not read it.
    pub fn suspect(&mut self, partition: PartitionId) {
        self.on_damage(partition, 0);
    }

    /// The same for a log that nothing is writing to any more, as if the partition had this ending.
    pub fn export_log(&self, partition: &Partition, ending: Ending, chunk_bytes: usize) -> Option<Export> {
        let image = self.logs.get(&LogId::Partition(partition.id))?.state().content.image();
        let log = (SegmentFile::open(&self.shared.disk, partition.id), image.outline.chunks, image.entries);
        Some(Export::of_log(partition, ending, log, self.last_resort(partition.id), chunk_bytes))
    }
}
