//! Where a log's snapshot is kept.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_protocol::LogPosition;

use crate::error::WriteError;
use crate::region::Region;
use crate::{Disk, Fatal, FileName, Snapshot};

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
                return Err(error);
            }
        }
        disk.sync(name)?;
        disk.sync_folder()?;
        disk.evict(name, 0..copies.last().map_or(0, Region::end));
        Ok(Self { position: snapshot.position, place: Place::File { number, copies } })
    }

    pub fn bytes(&self) -> usize {
        match &self.place {
            Place::Inline(state) => state.len(),
            Place::File { copies, .. } => copies.first().map_or(0, |copy| copy.bytes as usize),
        }
    }

    /// `None` if it is damaged.
    pub fn read(&self, disk: &dyn Disk) -> Result<Option<Snapshot>, Fatal> {
        let snapshot = |state| Ok(Some(Snapshot { position: self.position, state }));
        let (number, copies) = match &self.place {
            Place::Inline(state) => return snapshot(state.clone()),
            Place::File { number, copies } => (*number, copies),
        };
        for copy in copies {
            let state = disk.read(FileName::Snapshot(number), copy.at, copy.bytes as usize)?;
            if copy.holds(&state) {
                return snapshot(state.into());
            }
        }
        Ok(None)
    }

    /// Writes each copy again that has been damaged, if `snapshot` is what it held.
    pub fn mend(&self, disk: &dyn Disk, snapshot: &Snapshot) -> Result<(), WriteError> {
        let Place::File { number, copies } = &self.place else { return Ok(()) };
        let name = FileName::Snapshot(*number);
        for copy in copies.iter().filter(|copy| copy.holds(&snapshot.state)) {
            if disk.read(name, copy.at, copy.bytes as usize)? != snapshot.state {
                tracing::warn!(file = %name, "a snapshot is damaged, and is written again");
                disk.write(name, copy.at, &snapshot.state)?;
                disk.sync(name)?;
                disk.sync_folder()?;
            }
            // The next look should see the disk, not the page cache.
            disk.evict(name, copy.at..copy.end());
        }
        Ok(())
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
