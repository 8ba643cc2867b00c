//! Lets tests compare the sealed files of replicas whose stubs differ.

use std::sync::Arc;

use tidelog_protocol::PartitionId;

use super::{Effort, Footer, SegmentFile, fill_in};
use crate::error::if_intact;
use crate::{Disk, Fatal, MemoryDisk};

impl MemoryDisk {
    /// A sealed file as it would be without stubs, which is the same on every replica. It is empty if there is none.
    pub fn sealed_file(self: &Arc<Self>, partition: PartitionId) -> Result<Vec<u8>, Fatal> {
        let file = SegmentFile::sealed(&(self.clone() as Arc<dyn Disk>), partition);
        let mut bytes = file.read(0, usize::MAX)?;
        if let Some(footer) = if_intact(Footer::read(&file))? {
            fill_in(&file, &footer.chunks, 0, &mut bytes, Effort::Read)?;
        }
        Ok(bytes)
    }
}
