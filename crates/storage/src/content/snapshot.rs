//! Where a log's snapshot is kept.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_protocol::LogPosition;

use crate::error::WriteError;
use crate::segment::Region;
use crate::{Disk, FileName, Snapshot};

/// A snapshot, as the write-ahead log has it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredSnapshot {
    pub position: LogPosition,
    place: Place,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Place {
    Inline(Bytes),
    /// The file has the state and nothing else, once or several times over.
    File {
        number: u64,
        copies: Vec<Region>,
    },
}

impl StoredSnapshot {
    pub fn inline(Snapshot { position, state }: Snapshot) -> Self {
        Self { position, place: Place::Inline(state) }
    }

    /// Writes a snapshot durably to a new file.
    pub fn write(disk: &dyn Disk, number: u64, snapshot: &Snapshot, copies: u64) -> Result<Self, WriteError> {
        let (name, first) = (FileName::Snapshot(number), Region::of(0, &snapshot.state));
        let copies: Vec<_> = (0..copies).map(|copy| Region { at: copy * first.end(), ..first }).collect();
        for copy in &copies {
            if let Err(error) = disk.write(name, copy.at, &snapshot.state) {
                disk.remove(name)?;
                return Err(error.into());
            }
        }
        disk.sync(name)?;
        disk.sync_folder()?;
        disk.evict(name, 0..copies.last().map_or(0, Region::end));
        Ok(Self { position: snapshot.position, place: Place::File { number, copies } })
    }

    /// `None` if it is damaged.
    pub fn read(&self, disk: &dyn Disk) -> Option<Snapshot> {
        let state = match &self.place {
            Place::Inline(state) => state.clone(),
            Place::File { number, copies } => copies.iter().find_map(|copy| {
                let state = disk.read(FileName::Snapshot(*number), copy.at, copy.bytes as usize).ok()?;
                copy.holds(&state).then(|| state.into())
            })?,
        };
        Some(Snapshot { position: self.position, state })
    }

    pub fn file(&self) -> Option<FileName> {
        match self.place {
            Place::Inline(_) => None,
            Place::File { number, .. } => Some(FileName::Snapshot(number)),
        }
    }

    pub fn inline_bytes(&self) -> usize {
        match &self.place {
            Place::Inline(state) => state.len(),
            Place::File { .. } => 0,
        }
    }
}
