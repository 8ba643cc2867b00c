//! Telling whose entry is at a [`Location`], when there is no checksum of its chunk to say.
//!
//! A folder that has lost its id numbers its shared files afresh, so a stub's place may hold any entry. The write that it
//! is part of names the partition.

use std::collections::BTreeMap;

use tidelog_protocol::{LogId, PartitionId, codec};

use super::{Batch, Op};
use crate::disk::SECTOR_BYTES;
use crate::location::Location;
use crate::sectors::{self, Sector};
use crate::{Entry, FileName};

/// Reads one partition's entries from shared files that may not be its own.
pub struct OwnEntries {
    partition: PartitionId,
    /// The write that was last read of each file: its first sector, and the partition's entries if it is intact.
    writes: BTreeMap<FileName, (usize, Option<Vec<Entry>>)>,
}

impl OwnEntries {
    pub fn of(partition: PartitionId) -> Self {
        Self { partition, writes: BTreeMap::new() }
    }

    /// The entry at `location` in the file that `read` is of, unless its size or its write shows it to be another.
    pub fn find<E>(
        &mut self,
        name: FileName,
        location: Location,
        read: impl Fn(u64, usize) -> Result<Vec<u8>, E>,
    ) -> Result<Option<Entry>, E> {
        let fits = |entry: &Entry| codec::encoded_bytes(entry) == location.bytes as usize;
        let Some(entry) = location.recover_from(&read)?.filter(fits) else { return Ok(None) };
        let (_, span) = location.span();
        let own = read(span.start, (span.end - span.start) as usize + SECTOR_BYTES)?;
        let write = (span.start as usize / SECTOR_BYTES..).zip(own.as_chunks().0).find_map(|(at, sector)| {
            let Sector::Written(label) = sectors::classify(sector) else { return None };
            Some((at.checked_sub(label.place as usize)?, label))
        });
        let Some((first, label)) = write else { return Ok(None) };
        if self.writes.get(&name).is_none_or(|(known, _)| *known != first) {
            let mut all = read((first * SECTOR_BYTES) as u64, label.sectors as usize * SECTOR_BYTES)?;
            let payload = sectors::recover(label.write, label.sectors, &mut all);
            let batch = payload.and_then(|it| codec::decode::<Batch>(&it).ok());
            let ours = |op| match op {
                Op::Append { log, entries, .. } if log == LogId::Partition(self.partition) => entries,
                _ => Default::default(),
            };
            let entries = batch.map(|it| it.ops.into_iter().flat_map(ours).collect());
            self.writes.retain(|other, _| number(*other) == number(name));
            self.writes.insert(name, (first, entries));
        }
        Ok(Some(entry).filter(|entry| self.writes[&name].1.as_ref().is_none_or(|ours| ours.contains(entry))))
    }
}

fn number(name: FileName) -> Option<u64> {
    if let FileName::Shared(number) | FileName::Orphan(_, number, _) = name { Some(number) } else { None }
}
