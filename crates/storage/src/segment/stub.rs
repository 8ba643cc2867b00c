//! A chunk that was never written, because its entries are in shared files already.
//!
//! A stub lies where the chunk would begin, and the rest of the chunk's place is a hole. The chunk is a function of
//! its entries, so it is rebuilt for whoever asks, and checked against the checksum that it would have had.
//!
//! ```text
//! length: 2 | the end offset before the chunk | for each entry: the distance since the last, its size | contents | checksum
//! contents: the chunk's size | for each entry: a checksum of its block: 2
//! ```
//!
//! It has no contents if it was written before cluster version 3. They are for readers that lack the chunk's checksum.
//!
//! A stub fits in one sector, so that the chunk can take its place all at once. There is a copy in each of the next few.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_block::{Header, MAX_BLOCK_BYTES};
use tidelog_protocol::{Offset, PartitionId, codec, marks};
use twox_hash::XxHash3_64;

use super::mending::stand_in;
use super::sorted::Remaining;
use super::{Pieces, SegmentFile};
use crate::disk::SECTOR_BYTES;
use crate::error::{ReadError, WriteError, if_intact};
use crate::location::Location;
use crate::region::{Chunk, Head, Region};
use crate::wal::OwnEntries;
use crate::{Disk, Entry, Fatal, FileName, piece};

/// A stub and its copies fill a page.
pub const STUB_BYTES: u32 = 4096;
/// This many fit in a sector, unless most lie megabytes apart.
pub const MOST_ENTRIES_A_STUB: usize = 56;

#[derive(Clone, Debug)]
pub struct Stub {
    region: Region,
    end_offset_before: Offset,
    entries: Vec<Location>,
    contents: Option<Contents>,
}

/// A stub must fit in a sector, so the checksums are short. One that fails speaks against its whole file.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Contents {
    chunk_bytes: u32,
    checksums: Vec<[u8; 2]>,
}

/// A packed block's header has the checksums of the rest.
fn checksum(Entry { block, .. }: &Entry) -> [u8; 2] {
    let header = Header::length(block).ok().and_then(|bytes| block.get(..bytes));
    (XxHash3_64::oneshot(header.unwrap_or(block)) as u16).to_le_bytes()
}

/// A chunk's entries and its bytes, both checked, except for the entries' indexes: those are not in the bytes.
pub struct Rebuilt {
    pub entries: Vec<Entry>,
    pub bytes: Vec<u8>,
}

/// How hard to try. Reads and the scrub do not, so that damage is reported.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Effort {
    Read,
    /// Use the copies of the stub, and the parity in shared files.
    Recover,
}

impl Stub {
    pub fn new(chunk: &Chunk, previous: Option<&Chunk>, entries: Vec<Location>) -> Self {
        let end_offset_before = previous.map_or(0, |it| it.end_offset);
        Self { region: chunk.region, end_offset_before, entries, contents: None }
    }

    /// The same, with checksums of its `entries`. Since [`Version::SAFEGUARDS`](tidelog_protocol::Version::SAFEGUARDS).
    pub fn with_contents(self, entries: &[Entry]) -> Self {
        let checksums = entries.iter().map(checksum).collect();
        Self { contents: Some(Contents { chunk_bytes: self.region.bytes, checksums }), ..self }
    }

    /// What to write at the start of the chunk's place, unless it does not fit.
    pub fn encode(&self, file: &SegmentFile) -> Option<Vec<u8>> {
        let mut end = 0;
        let distance = |entry: &Location| {
            let previous = std::mem::replace(&mut end, entry.address + u64::from(entry.bytes));
            (entry.address.wrapping_sub(previous), entry.bytes)
        };
        let mut body =
            codec::encode(&(self.end_offset_before, Vec::from_iter(self.entries.iter().map(distance))));
        self.contents.iter().for_each(|contents| codec::encode_into(contents, &mut body));
        let mut stub = [&u16::try_from(body.len()).ok()?.to_le_bytes()[..], &body].concat();
        piece::close(&mut stub, 0, !file.seed(self.region.at));
        let mut page = vec![0; self.region.bytes.min(STUB_BYTES) as usize];
        for slot in slots(self.region).take_while(|slot| slot.len() >= stub.len()) {
            page[slot][..stub.len()].copy_from_slice(&stub);
        }
        page.starts_with(&stub).then_some(page)
    }

    /// The stub at the start of `region`, if there is one.
    pub fn read(file: &SegmentFile, region: Region, effort: Effort) -> Result<Option<Self>, Fatal> {
        let page = file.read(region.at, region.bytes.min(STUB_BYTES) as usize)?;
        let parse = |slot: Range<usize>| Self::parse(file, region, page.get(slot.start..)?);
        Ok(slots(region).take(if effort == Effort::Read { 1 } else { usize::MAX }).find_map(parse))
    }

    /// The stub that `bytes`, read from `at`, begin with, and where its chunk begins. That is `at`, unless they are a copy.
    /// A copy's checksum holds only for its chunk's place, so each one from `earliest` on is tried.
    pub(super) fn find(file: &impl Pieces, earliest: u64, at: u64, bytes: &[u8]) -> Option<(u64, Self)> {
        let reach = if at.is_multiple_of(SECTOR_BYTES as u64) { STUB_BYTES - 1 } else { 0 };
        let bytes = Self::framed(bytes)?;
        let parse = |at| Some((at, Self::parse(file, Region { at, bytes: u32::MAX, checksum: 0 }, bytes)?));
        (at.saturating_sub(reach.into()).max(earliest.min(at))..=at).rev().find_map(parse)
    }

    /// As many of `bytes` as a stub at their start would have.
    fn framed(bytes: &[u8]) -> Option<&[u8]> {
        let length =
            Some(usize::from(u16::from_le_bytes(*bytes.first_chunk()?))).filter(|it| *it < SECTOR_BYTES)?;
        bytes.get(..2 + length + piece::CHECKSUM_BYTES)
    }

    /// The stub of `region`, if `bytes` begin with that.
    fn parse(file: &impl Pieces, region: Region, bytes: &[u8]) -> Option<Self> {
        let mut body = &piece::open(Self::framed(bytes)?, !file.seed(region.at)).ok()?[2..];
        let (end_offset_before, distances): (_, Vec<(u64, u32)>) = codec::take(&mut body).ok()?;
        let contents = if body.is_empty() { None } else { Some(codec::decode(body).ok()?) };
        let mut end = 0u64;
        let locate = |(distance, bytes): (u64, u32)| {
            let address = end.wrapping_add(distance);
            end = address.wrapping_add(u64::from(bytes));
            Location { address, bytes: bytes.min(region.bytes.saturating_add(STUB_BYTES)) }
        };
        Some(Self {
            region,
            end_offset_before,
            entries: distances.into_iter().map(locate).collect(),
            contents,
        })
    }

    /// The same, once it is known which chunk it stands for.
    pub fn within(self, region: Region) -> Self {
        Self { region, ..self }
    }

    /// The size of its chunk, or of its page if it does not say.
    pub(super) fn bytes(&self) -> u64 {
        self.contents.as_ref().map_or(STUB_BYTES, |it| it.chunk_bytes).into()
    }

    /// What each of its entries may be, as far as can be told without the chunk's checksum. `names` gives the files that may
    /// be the shared one of a number.
    pub fn choices<E>(
        &self,
        partition: PartitionId,
        names: impl Fn(u64) -> Result<Vec<FileName>, E>,
        read: impl Fn(FileName, u64, usize) -> Result<Vec<u8>, E>,
    ) -> Result<Vec<Vec<Entry>>, E> {
        let (mut own, mut found, mut foreign) = (OwnEntries::of(partition), Vec::new(), BTreeSet::new());
        for (place, location) in self.entries.iter().enumerate() {
            for name in names(location.file())? {
                let Some(entry) = own.find(name, *location, |at, bytes| read(name, at, bytes))? else {
                    continue;
                };
                if self.contents.as_ref().is_some_and(|it| it.checksums.get(place) != Some(&checksum(&entry)))
                {
                    foreign.insert(name);
                }
                found.push((place, name, entry));
            }
        }
        let mut choices = vec![Vec::new(); self.entries.len()];
        for (place, name, entry) in found {
            if !foreign.contains(&name) && !choices[place].contains(&entry) {
                choices[place].push(entry);
            }
        }
        Ok(choices)
    }

    /// What [stands in](stand_in) for the block of a damaged entry, if its header is intact and is known to be the right one.
    pub fn block_left<E>(
        &self,
        place: usize,
        names: impl Fn(u64) -> Result<Vec<FileName>, E>,
        read: impl Fn(FileName, u64, usize) -> Result<Vec<u8>, E>,
    ) -> Result<Option<Bytes>, E> {
        let location = self.entries[place];
        let contents = self.contents.as_ref().filter(|_| location.bytes as usize <= MAX_BLOCK_BYTES);
        let Some(expected) = contents.and_then(|it| it.checksums.get(place)) else { return Ok(None) };
        for name in names(location.file())? {
            let scraps = location.scraps_from(|at, bytes| read(name, at, bytes))?;
            // One that is intact has been refused already, as another partition's or another cluster's.
            if scraps.contains(&None)
                && let Ok(entry) = codec::decode(&Vec::from_iter(scraps.iter().map(|byte| byte.unwrap_or(0))))
                && checksum(&entry) == *expected
                && let Ok(header) = Header::parse(&entry.block)
            {
                return Ok(Some(stand_in(header.offsets, &entry.block)));
            }
        }
        Ok(None)
    }

    /// The oldest shared file that it refers to.
    pub fn first_file(&self) -> u64 {
        self.entries.iter().map(|entry| entry.file()).min().unwrap_or(0)
    }

    /// The numbers of the shared files that it refers to.
    pub fn files(&self) -> BTreeSet<u64> {
        self.entries.iter().map(|entry| entry.file()).collect()
    }

    /// Before cluster version 3 it has none.
    pub fn has_checksums(&self) -> bool {
        self.contents.is_some()
    }

    /// How many of its entries are in other shared files than these.
    pub fn entries_outside(&self, files: &Range<u64>) -> usize {
        self.entries.iter().filter(|entry| !files.contains(&entry.file())).count()
    }

    pub fn rebuild(&self, file: &SegmentFile, effort: Effort) -> Result<Rebuilt, ReadError> {
        self.assemble(file, self.read_entries(&*file.disk, effort)?).ok_or(ReadError::Damaged)
    }

    /// What lies where it says its entries are. The caller must check them against the chunk's checksum.
    pub fn read_entries(&self, disk: &dyn Disk, effort: Effort) -> Result<Vec<Entry>, ReadError> {
        self.prefetch(disk);
        let read =
            |entry: &Location| if effort == Effort::Read { entry.read(disk) } else { entry.recover(disk) };
        self.entries.iter().map(read).collect()
    }

    /// Each of its entries that can be read or put right, and what is left of the others.
    pub fn remaining_entries(&self, disk: &dyn Disk) -> Result<Remaining, Fatal> {
        let (mut entries, mut scraps) = Remaining::default();
        for (place, location) in self.entries.iter().enumerate() {
            entries.push(if_intact(location.recover(disk))?);
            if entries[place].is_none() {
                scraps.insert(place, location.scraps(disk)?);
            }
        }
        Ok((entries, scraps))
    }

    /// The chunk, if these are its entries.
    pub fn assemble(&self, file: &impl Pieces, entries: Vec<Entry>) -> Option<Rebuilt> {
        marks::reached("storage: chunk rebuilt from shared files");
        if let Some(bytes) = Chunk::assemble(file, self.region, &entries) {
            return Some(Rebuilt { entries, bytes });
        }
        let region = Region { at: 0, bytes: 0, checksum: 0 };
        let previous = Chunk {
            region: Region { at: self.region.at, ..region },
            head: Head::Index(0),
            last_index: 0,
            end_offset: self.end_offset_before,
        };
        let mut bytes = Vec::with_capacity(self.region.bytes as usize);
        let chunk = Chunk::encode_sorted(
            file,
            Some(&previous),
            &entries,
            |end| end.max(self.region.end()),
            &mut bytes,
        );
        (chunk.region == self.region).then_some(Rebuilt { entries, bytes })
    }

    /// Its entries lie far apart, so all are asked for before any is waited for.
    pub fn prefetch(&self, disk: &dyn Disk) {
        self.entries.iter().map(|entry| entry.span()).for_each(|(name, span)| disk.prefetch(name, span));
    }

    /// Hints that its entries will not be read again soon.
    pub fn evict(&self, disk: &dyn Disk) {
        self.entries.iter().map(|entry| entry.span()).for_each(|(name, span)| disk.evict(name, span));
    }
}

/// The chunk that `region` has a stub for. `None` if it has none, or the chunk cannot be rebuilt.
pub fn rebuild(file: &SegmentFile, region: Region, effort: Effort) -> Result<Option<Rebuilt>, Fatal> {
    let Some(stub) = Stub::read(file, region, effort)? else { return Ok(None) };
    let rebuilt = if_intact(stub.rebuild(file, effort));
    stub.evict(&*file.disk);
    rebuilt
}

/// Makes `bytes`, which were read from `at`, what they would be if none of `chunks` were a stub.
pub fn fill_in(
    file: &SegmentFile,
    chunks: &[Chunk],
    at: u64,
    bytes: &mut Vec<u8>,
    effort: Effort,
) -> Result<(), Fatal> {
    for chunk @ Chunk { region, .. } in chunks {
        let within = (region.at - at) as usize..(region.end() - at) as usize;
        if bytes.get(within.clone()).is_some_and(|ours| region.holds(ours)) {
            continue;
        }
        let mut found = rebuild(file, *region, effort)?.map(|rebuilt| rebuilt.bytes);
        if found.is_none()
            && let Some(stub) = Stub::read(file, *region, effort)?
        {
            found = chunk.remains(file, &stub)?;
        }
        if let Some(found) = found {
            bytes.resize(bytes.len().max(within.end), 0);
            bytes[within].copy_from_slice(&found);
        }
    }
    Ok(())
}

/// Writes chunks in place of their stubs, durably. A crash leaves each as the one or the other.
pub fn replace(file: &SegmentFile, chunks: &[(Region, Vec<u8>)]) -> Result<(), WriteError> {
    let SegmentFile { disk, name, .. } = file;
    let stub_bytes = |region: &Region| slots(*region).next().map_or(0, |first| first.len());
    for (region, bytes) in chunks {
        disk.write(*name, region.at + stub_bytes(region) as u64, &bytes[stub_bytes(region)..])?;
    }
    if !chunks.is_empty() {
        marks::reached("storage: stub replaced by its chunk");
        disk.sync(*name)?;
    }
    for (region, bytes) in chunks {
        disk.write(*name, region.at, &bytes[..stub_bytes(region)])?;
    }
    Ok(disk.sync(*name)?)
}

/// The parts of the chunk's first page that lie in one sector each.
fn slots(region: Region) -> impl Iterator<Item = Range<usize>> {
    let (bytes, skew) = (region.bytes.min(STUB_BYTES) as usize, region.at as usize % SECTOR_BYTES);
    let slot = move |start: usize| start.saturating_sub(skew)..(start + SECTOR_BYTES - skew).min(bytes);
    (0..bytes + skew).step_by(SECTOR_BYTES).map(slot)
}
