//! The disk's side of the write-ahead log. It travels with the one write that is in flight.

use std::sync::Arc;

use tidelog_protocol::{FastMap, LogId, LogPosition, codec};

use super::files::{Files, Head};
use super::growth::{create, least_file_bytes};
use super::{Batch, Manifest, WalFile};
use crate::disk::Pages;
use crate::error::WriteError;
use crate::location::Location;
use crate::sectors::{self, Spreader};
use crate::segment::MOST_ENTRIES_A_STUB;
use crate::{Disk, FileName, Options};

const WRITES_OF_SLACK: u32 = 1000;
/// The file's own, and that of each copy of the manifest.
const SYNCS_TO_ADD_A_FILE: u32 = 3;

/// A write that is durable.
pub struct Written {
    pub disk_bytes: u64,
    /// Its partitions' entries, if it went to a shared file.
    pub entries: Vec<(LogId, LogPosition, Location)>,
}

pub struct Writer {
    disk: Arc<dyn Disk>,
    options: Options,
    pub files: Files,
    /// What it has written lately, and how much of that was entries worth leaving in a shared file.
    recent_bytes: u64,
    shareable_bytes: u64,
    buffer: Pages,
    slack: Slack,
}

/// How many writes in a row have left most of the buffer unused. It would otherwise keep the size of the largest burst
/// that there has ever been.
#[derive(Default)]
struct Slack(u32);

impl Slack {
    fn has_lasted(&mut self, bytes: usize, buffer_bytes: usize) -> bool {
        self.0 = if bytes < buffer_bytes / 8 { self.0 + 1 } else { 0 };
        self.0 >= WRITES_OF_SLACK && std::mem::take(&mut self.0) > 0
    }
}

impl Writer {
    pub(super) fn new(disk: Arc<dyn Disk>, options: &Options, files: Files) -> Self {
        // A node that was busy when it stopped is likely to be so again.
        let [recent_bytes, shareable_bytes] =
            [if files.head.file.is_shared { burst_bytes(options) } else { 0 }; 2];
        let (buffer, slack) = Default::default();
        Self { disk, options: *options, files, recent_bytes, shareable_bytes, buffer, slack }
    }

    /// Starts a log whose first write checkpoints everything, in files that nothing refers to until that
    /// write is durable. The files of `manifest` are left for the caller to remove.
    pub fn bootstrap(
        disk: Arc<dyn Disk>,
        options: &Options,
        mut manifest: Manifest,
        write: u64,
        batch: &Batch,
    ) -> Result<Self, WriteError> {
        let (number, least) = (manifest.next_recycled(), least_file_bytes(options.wal_bytes));
        let file = create(&*disk, FileName::Wal(number), least + disk_bytes(batch, &*disk))?;
        // A spare, so that the log can go round even if the disk fills at once.
        manifest.files = vec![file, create(&*disk, FileName::Wal(number + 1), least)?];
        manifest.revision += 1;
        let head = Head { file, at: 0 };
        let files = Files::new(disk.clone(), options, manifest.clone(), head, FastMap::default(), write);
        let mut writer = Self::new(disk, options, files);
        writer.write(write, batch, false)?;
        manifest.save(&*writer.disk)?;
        Ok(writer)
    }

    /// How many files' syncs, one after another, it will take to [`write`](Self::write) `batch`.
    pub fn syncs_for(&mut self, batch: &Batch) -> u32 {
        if self.files.has_room(disk_bytes(batch, &*self.disk)) { 1 } else { 1 + SYNCS_TO_ADD_A_FILE }
    }

    /// Makes `batch` durable. It adds no shared file unless it `may_use_shared_files`.
    pub fn write(
        &mut self,
        write: u64,
        batch: &Batch,
        may_use_shared_files: bool,
    ) -> Result<Written, WriteError> {
        let (mut places, page_bytes) = (Vec::with_capacity(batch.ops.len()), self.disk.page_bytes());
        let payload_bytes = batch.lay_out(|log, entry, within| places.push((log, entry.position(), within)));
        let bytes = sectors::disk_bytes(payload_bytes, page_bytes);
        self.count(bytes, places.iter().map(|(.., within)| within.len()));
        self.files.make_room(bytes as u64, may_use_shared_files && self.wants_shared())?;

        let out = self.buffer.get(bytes, self.disk.may_use_huge_pages());
        postcard::serialize_with_flavor(batch, Spreader::new(write, out)).expect("its size is known");
        let Head { file, at } = self.files.head;
        self.disk.write(file.name(), at, out)?;
        self.disk.sync(file.name())?;

        self.files.on_written(write, bytes as u64, batch.oldest_needed);
        // Only a large snapshot or a start makes a write of this size.
        if bytes > 2 * self.options.most_write_bytes() || self.slack.has_lasted(bytes, self.buffer.bytes()) {
            self.buffer = Pages::default();
        }
        let locate = |(log, position, within)| Some((log, position, Location::new(file.number, at, within)?));
        let entries = places.into_iter().filter(|_| file.is_shared).filter_map(locate).collect();
        Ok(Written { disk_bytes: bytes as u64, entries })
    }

    /// Work on the list of files that no write need wait for. It gives the shared files that it retired.
    pub fn tend(
        &mut self,
        may_use_shared_files: bool,
        grows_ahead: bool,
    ) -> Option<impl FnOnce() -> Result<Vec<WalFile>, WriteError> + use<>> {
        self.files.tend(may_use_shared_files && self.wants_shared(), grows_ahead)
    }

    /// The rest of a shared file is wasted for as long as it is kept. A short burst is not worth one either.
    fn wants_shared(&self) -> bool {
        self.shareable_bytes >= burst_bytes(&self.options)
            && self.shareable_bytes * 100 >= self.recent_bytes * self.options.least_shared_percent
    }

    fn count(&mut self, bytes: usize, entry_bytes: impl Iterator<Item = usize>) {
        if self.recent_bytes > self.options.wal_bytes / 8 {
            (self.recent_bytes, self.shareable_bytes) = (self.recent_bytes / 2, self.shareable_bytes / 2);
        }
        self.recent_bytes += bytes as u64;
        let shareable =
            entry_bytes.filter(|bytes| bytes * MOST_ENTRIES_A_STUB >= self.options.least_stubbed_bytes());
        self.shareable_bytes += shareable.sum::<usize>() as u64;
    }
}

fn burst_bytes(options: &Options) -> u64 {
    options.wal_bytes / 128
}

fn disk_bytes(batch: &Batch, disk: &dyn Disk) -> u64 {
    sectors::disk_bytes(sectors::PREFIX_BYTES + codec::encoded_bytes(batch), disk.page_bytes()) as u64
}

#[cfg(test)]
mod tests {
    #[test]
    fn buffers_are_let_go_long_after_a_burst_but_not_between_bursts() {
        let mut slack = super::Slack::default();
        assert!(!(0..5000).any(|n| slack.has_lasted(if n % 900 == 499 { 1 << 20 } else { 4096 }, 1 << 20)));
        assert_eq!((0..5000).position(|_| slack.has_lasted(4096, 1 << 20)), Some(999));
    }
}
