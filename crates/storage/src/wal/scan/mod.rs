//! Finding the writes again after a restart, and judging whether any that was synced is gone.

mod strangers;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tidelog_protocol::{FastMap, codec, marks};

use super::files::{Files, Head};
use super::manifest::WalFile;
use super::{Batch, Manifest, Writer, Written};
use crate::disk::SECTOR_BYTES;
use crate::location::Location;
use crate::sectors::{self, Sector};
use crate::{Disk, Fatal, FileName, Options};

const READ_BYTES: usize = 1 << 20;

/// Where some sectors say that a write lies. After a crash a number is used again, so it may have several.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Extent {
    file: WalFile,
    at: u64,
    sectors: u32,
}

/// What the write-ahead files hold.
pub struct Scan {
    disk: Arc<dyn Disk>,
    extents: BTreeMap<u64, Vec<Extent>>,
    /// The newest write that is whole, where it is, and the oldest that it needs.
    last: Option<(u64, Extent, u64)>,
    /// A file is not the one that was made.
    is_copy: bool,
    /// A file is short or missing, or the last write is garbled.
    is_cut: bool,
    /// The files that are short, blank, garbled or disowned, and so may have lost writes.
    blemished: Vec<WalFile>,
}

impl Extent {
    fn bytes(&self) -> usize {
        self.sectors as usize * SECTOR_BYTES
    }

    fn end(&self) -> Head {
        Head { file: self.file, at: self.at + self.bytes() as u64 }
    }
}

impl Scan {
    pub fn new(disk: Arc<dyn Disk>, files: &[WalFile]) -> Result<Self, Fatal> {
        let mut scan = Self {
            disk,
            extents: BTreeMap::new(),
            last: None,
            is_copy: false,
            is_cut: false,
            blemished: Vec::new(),
        };
        for file in files {
            scan.index(*file)?;
        }
        for write in scan.extents.keys().rev() {
            if let Some((batch, extent)) = scan.find(*write)? {
                scan.last = Some((*write, extent, batch.oldest_needed));
                break;
            }
        }
        scan.is_cut |= scan.has_lost_its_end(files)?;
        Ok(scan)
    }

    /// The files to scan when no manifest lists them. Only the newest of the shared ones can be part of the log.
    pub fn unlisted(disk: &dyn Disk, names: &[FileName], options: &Options) -> Result<Vec<WalFile>, Fatal> {
        let (mut files, mut shared_bytes) = (Vec::new(), 0);
        for file in names.iter().rev().filter_map(|name| WalFile::new(*name, 0, 0)) {
            if !file.is_shared || shared_bytes < 4 * options.wal_bytes {
                let bytes = disk.size(file.name())?;
                shared_bytes += if file.is_shared { bytes } else { 0 };
                files.push(WalFile { bytes, ..file });
            }
        }
        Ok(files)
    }

    /// The same, with `strangers` taken for lost.
    pub fn without(disk: Arc<dyn Disk>, files: &[WalFile], strangers: &[WalFile]) -> Result<Self, Fatal> {
        let own: Vec<_> = files.iter().copied().filter(|file| !strangers.contains(file)).collect();
        let mut scan = Self::new(disk, &own)?;
        scan.blemished.extend(strangers);
        Ok(Self { is_cut: scan.is_cut || !strangers.is_empty(), ..scan })
    }

    /// The file that a whole write is in.
    pub fn file_of(&self, write: u64) -> Result<Option<WalFile>, Fatal> {
        Ok(self.find(write)?.map(|(_, extent)| extent.file))
    }

    /// Whether writes after the last whole one may have been durable.
    pub fn is_suspect(&self) -> bool {
        self.is_copy || self.is_cut
    }

    /// Whether a file is not the one that was made.
    pub fn is_copy(&self) -> bool {
        self.is_copy
    }

    /// Whether it is suspect because of damage, and not only because the files are copies.
    pub fn is_cut(&self) -> bool {
        self.is_cut
    }

    /// The highest number that any sector bears.
    pub fn newest_seen(&self) -> u64 {
        self.extents.keys().next_back().copied().unwrap_or(0)
    }

    /// The last write that is whole.
    pub fn found(&self) -> u64 {
        self.last.map_or(0, |(last, ..)| last)
    }

    /// The writes that make up the store.
    pub fn needed(&self) -> Option<RangeInclusive<u64>> {
        self.last.map(|(last, _, oldest_needed)| oldest_needed..=last)
    }

    /// A write and where it lies, if it is whole. Its entries have locations only if they can be read without its parity.
    pub fn read(&self, write: u64) -> Result<Option<(Batch, Written)>, Fatal> {
        for extent in self.extents.get(&write).into_iter().flatten() {
            let mut read = self.sectors(extent)?;
            let intact = sectors::gather_intact(write, extent.sectors, &read);
            let is_located = intact.is_some() && extent.file.is_shared;
            let payload = intact.or_else(|| sectors::recover(write, extent.sectors, &mut read));
            drop(read);
            let Some(batch) = payload.and_then(|it| codec::decode::<Batch>(&it).ok()) else { continue };
            let mut entries = Vec::new();
            if is_located {
                batch.lay_out(|log, entry, within| {
                    let location = Location::new(extent.file.number, extent.at, within);
                    entries.extend(location.map(|it| (log, entry.position(), it)));
                });
            }
            return Ok(Some((batch, Written { disk_bytes: extent.bytes() as u64, entries })));
        }
        Ok(None)
    }

    /// A writer that carries on after the last whole write, if there is one.
    pub fn writer(&self, options: &Options, manifest: &Manifest) -> Option<Writer> {
        let (last, extent, oldest_needed) = self.last?;
        let mut newest_writes = FastMap::default();
        for (write, extents) in self.extents.range(..=last) {
            newest_writes.extend(extents.iter().map(|extent| (extent.file.name(), *write)));
        }
        let Head { file, at } = extent.end();
        let head = Head { file, at: at.next_multiple_of(self.disk.page_bytes() as u64) };
        let files =
            Files::new(self.disk.clone(), options, manifest.clone(), head, newest_writes, oldest_needed);
        Some(Writer::new(self.disk.clone(), options, files))
    }

    fn index(&mut self, file: WalFile) -> Result<(), Fatal> {
        let name = file.name();
        if self.disk.fingerprint(name)? != file.fingerprint {
            marks::reached("storage: write-ahead file missing or replaced");
            self.is_copy = true;
        }
        let (mut is_blank, mut is_damaged) = (true, false);
        for start in (0..file.bytes).step_by(READ_BYTES) {
            let wanted = READ_BYTES.min((file.bytes - start) as usize);
            let read = self.disk.read(name, start, wanted)?;
            self.is_cut |= read.len() < wanted;
            is_damaged |= read.len() < wanted;
            for (at, sector) in (start..).step_by(SECTOR_BYTES).zip(read.as_chunks().0) {
                let sector = sectors::classify(sector);
                is_damaged |= sector == Sector::Garbled;
                let Sector::Written(label) = sector else { continue };
                is_blank = false;
                let Some(at) = at.checked_sub(u64::from(label.place) * SECTOR_BYTES as u64) else { continue };
                let extent = Extent { file, at, sectors: label.sectors };
                let known = self.extents.entry(label.write).or_default();
                if extent.bytes() as u64 <= file.bytes + SECTOR_BYTES as u64 && !known.contains(&extent) {
                    known.push(extent);
                }
            }
        }
        self.blemished.extend((is_blank || is_damaged).then_some(file));
        Ok(())
    }

    fn find(&self, write: u64) -> Result<Option<(Batch, Extent)>, Fatal> {
        for extent in self.extents.get(&write).into_iter().flatten() {
            if let Some(batch) = self.recover(write, extent)? {
                return Ok(Some((batch, *extent)));
            }
        }
        Ok(None)
    }

    fn recover(&self, write: u64, extent: &Extent) -> Result<Option<Batch>, Fatal> {
        let payload = sectors::recover(write, extent.sectors, &mut self.sectors(extent)?);
        Ok(payload.and_then(|payload| codec::decode(&payload).ok()))
    }

    /// Only the write after the last whole one can have been torn, and tearing garbles no sector.
    fn has_lost_its_end(&self, files: &[WalFile]) -> Result<bool, Fatal> {
        let Some((last, extent, _)) = self.last else { return Ok(true) };
        let mut lost = self.newest_seen() > last + 1;
        for torn in self.extents.get(&(last + 1)).into_iter().flatten() {
            marks::reached("storage: torn write");
            lost |= self.garbled(torn)? > 0;
        }
        // A write may have been garbled so thoroughly that no sector names it. It has at least two.
        for Head { file, at } in files.iter().map(|file| Head { file: *file, at: 0 }).chain([extent.end()]) {
            lost |= self.garbled(&Extent { file, at, sectors: 2 })? == 2;
        }
        Ok(lost)
    }

    fn garbled(&self, extent: &Extent) -> Result<usize, Fatal> {
        let read = self.sectors(extent)?;
        Ok(read.as_chunks().0.iter().filter(|sector| sectors::classify(sector) == Sector::Garbled).count())
    }

    fn sectors(&self, extent: &Extent) -> Result<Vec<u8>, Fatal> {
        self.disk.read(extent.file.name(), extent.at, extent.bytes())
    }
}
