//! Keeping, for a while, the records that a log drops without knowing whether they were committed.
//!
//! Nearly always they were not: any failover can leave such a tail. But if another node's disk has gone back unnoticed
//! they may have been saved, and nothing here tells the two apart. So they are kept as a process keeps its log files. They
//! raise no warning, and the oldest give way to later ones. The write that drops them waits for their copy, unless the disk is full.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use tidelog_protocol::{LogId, LogPosition, PartitionId, marks};

use super::merging::READ_BYTES;
use super::setting_aside::last_common_index;
use super::{Event, Store};
use crate::lines::{append_lines_to_resend, partition_of};
use crate::{Disk, FileName, Lane, WriteError};

const NEWER: FileName = FileName::Dropped(0);
const OLDER: FileName = FileName::Dropped(1);
/// One of those, while it is being written again.
const DRAFT: FileName = FileName::Dropped(2);

/// Blocks that wait for their job, or for room. There is one job at a time, or a failover of many logs would fill the lane with syncs.
#[derive(Default)]
pub(super) struct DroppedTails {
    blocks: Vec<(PartitionId, Bytes)>,
    bytes: u64,
    has_job: bool,
    /// A job holds this while it uses the files, since an erasure's are in another lane.
    files: Arc<Mutex<()>>,
}

impl DroppedTails {
    /// Whether the next write must wait, since it may drop a tail that is nowhere else yet.
    pub fn are_being_copied(&self) -> bool {
        self.has_job
    }
}

impl Store {
    /// Keeps the tail of a log that is about to go, but for what is known to come before its partition's `end`.
    pub fn keep_tail(&self, partition: PartitionId, end: Option<LogPosition>) {
        if let Some(state) = self.logs.get(&LogId::Partition(partition)).map(|log| log.state()) {
            state.keep_tail(end.map_or(0, |end| last_common_index(&state.content, end)), &self.shared);
        }
    }

    /// Finds whose lines the files have. Only the owner knows which of those partitions are gone.
    pub(super) fn list_dropped_tails(&mut self) {
        let (disk, files) = (self.shared.disk.clone(), self.dropped_tails.files.clone());
        let work = move || {
            let _held = files.lock();
            let mut ids = BTreeSet::new();
            for file in [NEWER, OLDER] {
                read_lines(&*disk, file, |lines| {
                    ids.extend(each(lines).filter_map(partition_of));
                    Ok(())
                })?;
            }
            Ok(ids)
        };
        self.spawn(Lane::Write, work, |store, result| {
            let mut ids = store.unless_full(result)?.unwrap_or_default();
            ids.extend(store.dropped_tails.blocks.iter().map(|(id, _)| *id));
            store.events.extend((!ids.is_empty()).then(|| Event::DroppedTails(ids.into_iter().collect())));
            Ok(())
        });
    }

    /// Takes the lines of these partitions out of the `dropped` files.
    pub fn erase_dropped_tails(&mut self, ids: Vec<PartitionId>) {
        if ids.is_empty() {
            return;
        }
        let (disk, ids) = (self.shared.disk.clone(), BTreeSet::from_iter(ids));
        let DroppedTails { blocks, bytes, files, .. } = &mut self.dropped_tails;
        blocks.retain(|(id, _)| !ids.contains(id));
        *bytes = blocks.iter().map(|(_, block)| block.len() as u64).sum();
        let files = files.clone();
        let work = move || {
            [NEWER, OLDER].into_iter().try_for_each(|file| {
                let _held = files.lock();
                leave_out(&*disk, file, &ids)
            })
        };
        self.spawn(Lane::Write, work, |store, result| {
            if store.unless_full(result)?.is_none() {
                store.erase_deleted();
            }
            Ok(())
        });
    }

    pub(super) fn write_dropped_tails(&mut self) {
        let file_bytes = (self.shared.options.wal_bytes / 4).min(self.room.total_bytes / 64);
        let is_full = self.is_full();
        let waiting = &mut self.dropped_tails;
        for (partition, block) in self.shared.dropped.take() {
            if waiting.bytes < file_bytes {
                waiting.bytes += block.len() as u64;
                waiting.blocks.push((partition, block));
            }
        }
        if waiting.blocks.is_empty() || waiting.has_job || is_full {
            return;
        }
        let (blocks, bytes) = (std::mem::take(&mut waiting.blocks), std::mem::take(&mut waiting.bytes));
        let files = waiting.files.clone();
        self.dropped_tails.has_job = true;
        let (disk, room_bytes) = (self.shared.disk.clone(), self.free_bytes() / 2);
        let work = move || {
            let _held = files.lock();
            (write(&*disk, &blocks, file_bytes, room_bytes), blocks)
        };
        // In the other lanes it would wait behind seals and copies.
        self.spawn(Lane::Wal, work, move |store, (result, blocks)| {
            store.dropped_tails.has_job = false;
            match store.unless_full(result)? {
                Some(written) => store.counters.file_bytes += written,
                None => {
                    store.dropped_tails.blocks.splice(..0, blocks);
                    store.dropped_tails.bytes += bytes;
                }
            }
            Ok(())
        });
    }
}

fn each(lines: &[u8]) -> impl Iterator<Item = &[u8]> {
    lines.split_inclusive(|byte| *byte == b'\n')
}

/// Hands `take` the file in runs of whole lines. The last may be torn.
fn read_lines(
    disk: &dyn Disk,
    file: FileName,
    mut take: impl FnMut(&[u8]) -> Result<(), WriteError>,
) -> Result<(), WriteError> {
    let mut held = Vec::new();
    for at in (0..disk.size(file)?).step_by(READ_BYTES) {
        held.extend(disk.read(file, at, READ_BYTES)?);
        let whole = held.iter().rposition(|byte| *byte == b'\n').map_or(0, |end| end + 1);
        take(held.drain(..whole).as_slice())?;
    }
    take(&held)
}

fn leave_out(disk: &dyn Disk, file: FileName, ids: &BTreeSet<PartitionId>) -> Result<(), WriteError> {
    let mut at = 0;
    disk.remove(DRAFT)?;
    let copied = read_lines(disk, file, |lines| {
        let kept = each(lines).filter(|line| partition_of(line).is_none_or(|id| !ids.contains(&id)));
        let kept = Vec::from_iter(kept).concat();
        let from = at;
        at += kept.len() as u64;
        if kept.is_empty() { Ok(()) } else { disk.write(DRAFT, from, &kept) }
    });
    copied.or_else(|error| disk.remove(DRAFT).and(Err(error)))?;
    if at == 0 {
        disk.remove(file)?;
    } else {
        disk.sync(DRAFT)?;
        disk.rename(DRAFT, file)?;
    }
    Ok(disk.sync_folder()?)
}

/// A file ends with the block that brings it to `file_bytes`. The start of a tail is the likeliest to have been saved.
/// Says how much it has written, which is at most `room_bytes`.
fn write(
    disk: &dyn Disk,
    blocks: &[(PartitionId, Bytes)],
    file_bytes: u64,
    room_bytes: u64,
) -> Result<u64, WriteError> {
    if disk.size(NEWER)? > file_bytes / 2 {
        disk.rename(NEWER, OLDER)?;
    }
    let start = disk.size(NEWER)?;
    let is_torn = start > 0 && disk.read(NEWER, start - 1, 1)? != b"\n";
    let (mut at, mut records, mut lines) = (start, 0, Vec::from_iter(is_torn.then_some(b'\n')));
    for (partition, block) in blocks {
        append_lines_to_resend(*partition, block, &mut lines);
        let left = (room_bytes - (at - start)).min(lines.len() as u64) as usize;
        let fitting =
            &lines[..lines[..left].iter().rposition(|byte| *byte == b'\n').map_or(0, |end| end + 1)];
        disk.write(NEWER, at, fitting).or_else(|error| disk.resize(NEWER, start).and(Err(error)))?;
        at += fitting.len() as u64;
        records += fitting.windows(2).filter(|end| end == b"}\n").count();
        if at >= file_bytes || fitting.len() < lines.len() {
            break;
        }
        lines.clear();
    }
    disk.sync(NEWER)?;
    marks::reached("storage: a dropped tail was kept");
    tracing::info!(file = %NEWER, records, "a log has dropped records that it did not know to be saved");
    disk.sync_folder()?;
    Ok(at - start)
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
        write(&disk, &vec![(PartitionId(id), block.clone()); id as usize % 30 + 1], 1000, u64::MAX).unwrap();
        let both = text(OLDER) + &text(NEWER);
        assert!([id, (id - 1).max(1)].iter().all(|id| both.contains(&format!(r#""partition":{id},"#))));
        assert!(both.len() < 2200);
    }
}

/// Its producer has nearly always sent it again.
#[test]
fn a_dropped_record_keeps_its_number() {
    use tidelog_protocol::{BlockWriter, KeyHash, Record, Timestamp};

    let (disk, mut record, mut block) = (crate::MemoryDisk::new(), Vec::new(), BlockWriter::new(0, 0));
    Record { key_seq: Some(7), ..Record::new(KeyHash(1), b"van", b"reading") }.encode_into(&mut record);
    block.push(&record);
    write(&disk, &[(PartitionId(1), block.finish(Timestamp(1)))], 1000, u64::MAX).unwrap();
    assert!(disk.read(NEWER, 0, usize::MAX).unwrap().ends_with(b"\"key_seq\":7}\n"));
}
