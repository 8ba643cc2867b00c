//! Finding an entry again in a shared file, long after the write-ahead log has moved on.

use std::ops::Range;

use bytes::Bytes;
use tidelog_protocol::codec;

use crate::disk::SECTOR_BYTES;
use crate::error::ReadError;
use crate::sectors::{self, BODY_BYTES, PREFIX_BYTES, Sector};
use crate::{Disk, Entry, Fatal, FileName};

/// A damaged entry's encoding, with blanks for the bytes that are lost.
pub type Scraps = Vec<Option<u8>>;

/// Where an entry's encoding lies in a shared file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location {
    /// The file's number in the high half. In the low half, a count of bytes that leaves out all but sectors' bodies.
    pub address: u64,
    pub bytes: u32,
}

impl Location {
    /// Some bytes of the payload of the write that begins at `write_at`.
    pub fn new(file: u64, write_at: u64, within: Range<usize>) -> Option<Self> {
        let start = write_at as usize / SECTOR_BYTES * BODY_BYTES + within.start;
        let (file, start) = (u32::try_from(file).ok()?, u32::try_from(start).ok()?);
        Some(Self { address: u64::from(file) << 32 | u64::from(start), bytes: within.len().try_into().ok()? })
    }

    /// The number of its file.
    pub fn file(self) -> u64 {
        self.address >> 32
    }

    /// The sectors that it is in.
    pub fn span(self) -> (FileName, Range<u64>) {
        let Range { start, end } = self.bodies();
        let [start, end] =
            [start / BODY_BYTES, end.div_ceil(BODY_BYTES)].map(|it| (it * SECTOR_BYTES) as u64);
        (FileName::Shared(self.file()), start..end)
    }

    /// The entry, if its sectors are intact. The caller must check that it is the one that was meant.
    pub fn read(self, disk: &dyn Disk) -> Result<Entry, ReadError> {
        self.read_from(|at, bytes| disk.read(self.span().0, at, bytes))?.ok_or(ReadError::Damaged)
    }

    /// The same, with all that the parity of its write can put right.
    pub fn recover(self, disk: &dyn Disk) -> Result<Entry, ReadError> {
        self.recover_from(|at, bytes| disk.read(self.span().0, at, bytes))?.ok_or(ReadError::Damaged)
    }

    /// The same, from a file of any name.
    pub fn recover_from<E>(
        self,
        read: impl Fn(u64, usize) -> Result<Vec<u8>, E>,
    ) -> Result<Option<Entry>, E> {
        let corrected = self.read_write(&read)?.and_then(|(first_sector, payload)| {
            let start = self.bodies().start.checked_sub(first_sector * BODY_BYTES + PREFIX_BYTES)?;
            codec::take(&mut payload.get(start..)?).ok()
        });
        if corrected.is_some() { Ok(corrected) } else { self.read_from(read) }
    }

    /// The bytes of the entry that are in intact sectors.
    pub fn scraps(self, disk: &dyn Disk) -> Result<Scraps, Fatal> {
        self.scraps_from(|at, bytes| disk.read(self.span().0, at, bytes))
    }

    /// The same, from a file of any name.
    pub fn scraps_from<E>(self, read: impl Fn(u64, usize) -> Result<Vec<u8>, E>) -> Result<Scraps, E> {
        let (_, span) = self.span();
        let mut read = read(span.start, (span.end - span.start) as usize)?;
        read.resize((span.end - span.start) as usize, 0);
        let body = |sector: &[u8]| match sectors::bodies(sector.to_vec()) {
            Some(body) => body.into_iter().map(Some).collect(),
            None => vec![None; BODY_BYTES],
        };
        let bodies = read.chunks(SECTOR_BYTES).flat_map(body);
        Ok(bodies.skip(self.bodies().start % BODY_BYTES).take(self.bytes as usize).collect())
    }

    fn read_from<E>(self, read: impl Fn(u64, usize) -> Result<Vec<u8>, E>) -> Result<Option<Entry>, E> {
        let (_, span) = self.span();
        let bodies = sectors::bodies(read(span.start, (span.end - span.start) as usize)?);
        // The entry shares the bytes that were read.
        Ok(bodies.map(Bytes::from).and_then(|bodies| {
            let mut encoded = bodies.get(self.bodies().start % BODY_BYTES..)?;
            let (index, term, command, block) = codec::take(&mut encoded).ok()?;
            Some(Entry { index, term, command: bodies.slice_ref(command), block: bodies.slice_ref(block) })
        }))
    }

    /// The first sector and the payload of its write, if any of its own sectors is bad.
    fn read_write<E>(
        self,
        read_at: impl Fn(u64, usize) -> Result<Vec<u8>, E>,
    ) -> Result<Option<(usize, Vec<u8>)>, E> {
        let (_, span) = self.span();
        // The sector after its last is of the same write, since a write ends with its parity.
        let read = read_at(span.start, (span.end - span.start) as usize + SECTOR_BYTES)?;
        let found: Vec<_> = read.as_chunks().0.iter().map(sectors::classify).collect();
        let mut labels = (span.start as usize / SECTOR_BYTES..).zip(&found).filter_map(|(at, sector)| {
            let Sector::Written(label) = sector else { return None };
            Some((at.checked_sub(label.place as usize)?, label))
        });
        let is_damaged = labels.clone().count() < found.len();
        let Some((first, label)) = labels.next().filter(|_| is_damaged) else { return Ok(None) };
        let mut read = read_at((first * SECTOR_BYTES) as u64, label.sectors as usize * SECTOR_BYTES)?;
        Ok(sectors::recover(label.write, label.sectors, &mut read).map(|payload| (first, payload)))
    }

    fn bodies(self) -> Range<usize> {
        let start = self.address as u32 as usize;
        start..start + self.bytes as usize
    }
}
