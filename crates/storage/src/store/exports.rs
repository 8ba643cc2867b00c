//! Handing out a partition as an [object](crate::object), to be made on another thread.

use tidelog_protocol::{Ending, LogId, Partition, PartitionId};

use super::Store;
use crate::segment::SegmentFile;
use crate::{Export, Unavailable};

impl Store {
    /// The sealed file as an object with chunks of about `chunk_bytes`, unless the file is not here.
    pub fn export(
        &self,
        partition: PartitionId,
        chunk_bytes: usize,
    ) -> Option<impl FnOnce() -> Result<Export, Unavailable> + use<>> {
        let file = SegmentFile::sealed(&self.shared.disk, partition);
        self.has_sealed(partition).then_some(move || Export::of_file(file, chunk_bytes))
    }

    /// Has a file checked and repaired, because an [export](Self::export) could not read it.
    pub fn suspect(&mut self, partition: PartitionId) {
        self.on_damage(partition, 0);
    }

    /// The same for a log that nothing is writing to any more, as if the partition had this ending.
    pub fn export_log(&self, partition: &Partition, ending: Ending, chunk_bytes: usize) -> Option<Export> {
        let image = self.logs.get(&LogId::Partition(partition.id))?.state().content.image();
        let log = (SegmentFile::open(&self.shared.disk, partition.id), image.outline.chunks, image.entries);
        Some(Export::of_log(partition, ending, log, chunk_bytes))
    }
}
