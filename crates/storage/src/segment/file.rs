//! Checked reads and writes at known places in a partition's file.

use std::sync::Arc;

use tidelog_protocol::PartitionId;

use super::stub::{self, Effort};
use crate::error::ReadError;
use crate::region::Region;
use crate::{Disk, Fatal, FileName, piece};

/// Something made of a partition's pieces: its file, or an object that has only the partition's name.
pub trait Pieces {
    fn partition(&self) -> PartitionId;

    /// The seed of the piece that starts at `at`.
    fn seed(&self, at: u64) -> u64 {
        self.partition().0.rotate_left(40) ^ at
    }
}

impl Pieces for PartitionId {
    fn partition(&self) -> PartitionId {
        *self
    }
}

impl Pieces for SegmentFile {
    fn partition(&self) -> PartitionId {
        self.partition
    }
}

/// A partition's file, under whichever name it has now.
#[derive(Clone)]
pub struct SegmentFile {
    pub disk: Arc<dyn Disk>,
    pub partition: PartitionId,
    pub name: FileName,
}

impl SegmentFile {
    pub fn open(disk: &Arc<dyn Disk>, partition: PartitionId) -> Self {
        Self { disk: disk.clone(), partition, name: FileName::Segment(partition) }
    }

    pub fn sealed(disk: &Arc<dyn Disk>, partition: PartitionId) -> Self {
        Self { disk: disk.clone(), partition, name: FileName::Sealed(partition) }
    }

    /// Unchecked bytes, perhaps fewer than were asked for.
    pub fn read(&self, at: u64, bytes: usize) -> Result<Vec<u8>, Fatal> {
        let read = self.disk.read(self.name, at, bytes)?;
        // It may have been sealed since this read was planned. Its chunks have not moved.
        if read.is_empty() && matches!(self.name, FileName::Segment(_)) {
            return self.disk.read(FileName::Sealed(self.partition), at, bytes);
        }
        Ok(read)
    }

    /// A region's bytes, which are certainly those that it was made of.
    pub fn read_region(&self, region: Region) -> Result<Vec<u8>, ReadError> {
        // In this order, a stub that is being replaced is found as the one or the other.
        if let Some(rebuilt) = stub::rebuild(self, region, Effort::Read)? {
            return Ok(rebuilt.bytes);
        }
        let read = self.read(region.at, region.bytes as usize)?;
        if region.holds(&read) { Ok(read) } else { Err(ReadError::Damaged) }
    }

    /// The body of one piece.
    pub fn read_piece(&self, at: u64, bytes: u32) -> Result<Vec<u8>, ReadError> {
        let mut read = self.read(at, bytes as usize)?;
        let body_bytes = piece::open(&read, self.seed(at))?.len();
        read.truncate(body_bytes);
        Ok(read)
    }
}
