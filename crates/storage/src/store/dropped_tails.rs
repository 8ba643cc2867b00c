//! Keeping, for a while, the records that a log drops without knowing whether they were committed.
//!
//! Nearly always they were not: any failover can leave such a tail. But if another node's disk has gone back unnoticed
//! they may have been saved, and nothing here tells the two apart. So they are kept as a process keeps its log files. They
//! raise no warning, nothing waits for them, and the oldest give way to later ones.

use bytes::Bytes;
use tidelog_protocol::{LogId, LogPosition, PartitionId, marks};

use super::Store;
use super::setting_aside::last_shared_index;
use crate::lines::append_lines;
use crate::{Disk, FileName, Lane, WriteError};

const NEWER: FileName = FileName::Dropped(0);
const OLDER: FileName = FileName::Dropped(1);

impl Store {
    /// Keeps the tail of a log that is about to go, but for what is known to come before its partition's `end`.
    pub fn keep_tail(&self, partition: PartitionId, end: Option<LogPosition>) {
        if let Some(state) = self.logs.get(&LogId::Partition(partition)).map(|log| log.state()) {
            state.keep_tail(end.map_or(0, |end| last_shared_index(&state.content, end)), &self.shared);
        }
    }

    pub(super) fn write_dropped_tails(&mut self) {
        let blocks = self.shared.dropped.take();
        if blocks.is_empty() || self.is_full() {
            return;
        }
        let disk = self.shared.disk.clone();
        let file_bytes = (self.shared.options.wal_bytes / 4).min(self.room.total_bytes / 64);
        let work = move || write(&*disk, &blocks, file_bytes);
        self.spawn(Lane::Write, work, |store, result| store.unless_full(result).map(drop));
    }
}

/// A file ends with the block that brings it to `file_bytes`. The start of a tail is the likeliest to have been saved.
fn write(disk: &dyn Disk, blocks: &[(PartitionId, Bytes)], file_bytes: u64) -> Result<(), WriteError> {
    if disk.size(NEWER)? > file_bytes / 2 {
        disk.rename(NEWER, OLDER)?;
    }
    let (mut at, mut records) = (disk.size(NEWER)?, 0);
    for (partition, block) in blocks {
        let mut lines = Vec::new();
        records += append_lines(*partition, block, &mut lines);
        disk.write(NEWER, at, &lines).or_else(|error| disk.resize(NEWER, at).and(Err(error)))?;
        at += lines.len() as u64;
        if at >= file_bytes {
            break;
        }
    }
    disk.sync(NEWER)?;
    marks::reached("storage: a dropped tail was kept");
    tracing::info!(file = %NEWER, records, "a log has dropped records that it did not know to be saved");
    Ok(disk.sync_folder()?)
}

#[test]
fn the_files_stay_small_and_keep_the_latest_tails() {
    use tidelog_protocol::{BlockWriter, KeyHash, Record, Timestamp};

    let (disk, mut record, mut block) = (crate::MemoryDisk::new(), Vec::new(), BlockWriter::new(0, 0));
    Record::new(KeyHash(1), b"van", b"reading").encode_into(&mut record);
    block.push(&record);
    let block = block.finish(Timestamp(1));
    let text = |file| String::from_utf8(disk.read(file, 0, usize::MAX).unwrap()).unwrap();
    for id in 1..100 {
        write(&disk, &vec![(PartitionId(id), block.clone()); id as usize % 30 + 1], 1000).unwrap();
        let both = text(OLDER) + &text(NEWER);
        assert!([id, (id - 1).max(1)].iter().all(|id| both.contains(&format!(r#""partition":{id},"#))));
        assert!(both.len() < 2200);
    }
}
