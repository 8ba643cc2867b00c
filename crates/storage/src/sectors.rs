//! How one write is laid over sectors, so that a torn write and a damaged one look different.
//!
//! ```text
//! sector: write number: 8 | place in the write: 4 | sectors in the write: 4 | body: 492 | checksum: 4
//! bodies: payload length: 4 | payload checksum: 4 | payload | zeros ... and last, the XOR of the others
//! ```
//!
//! A crash leaves each sector old or new, and either passes its checksum. So a sector that fails has been
//! damaged. The last sector's parity makes up for any one other. It also shows which bits have flipped, so
//! any number of sectors can be put right if each has only a bad byte or two.

use std::hash::Hasher;
use std::sync::LazyLock;

use bytes::{Buf, BufMut};
use tidelog_protocol::prefetch_all;
use twox_hash::XxHash3_64;

use crate::disk::SECTOR_BYTES;
use crate::piece::{self, CHECKSUM_BYTES};

const LABEL_BYTES: usize = 16;
pub const BODY_BYTES: usize = SECTOR_BYTES - LABEL_BYTES - CHECKSUM_BYTES;
const CHECKED_BYTES: usize = LABEL_BYTES + BODY_BYTES;
/// This much of a payload is still in the nearest cache after it has been hashed.
const CACHED_BYTES: usize = 8 << 10;
/// The disk has just read the buffer, so none of it is in the cache. A sector is asked for so many places ahead.
const SECTORS_AHEAD: usize = 4;
const SEED: u64 = crate::FORMAT_VERSION as u64;
/// With more bad bytes than this, trying them in pairs would take too long.
const MAX_BAD_BYTES: usize = 64;

/// The room to leave before a payload, for its length and checksum.
pub const PREFIX_BYTES: usize = 4 + CHECKSUM_BYTES;

/// Which write a sector is part of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    pub write: u64,
    pub place: u32,
    pub sectors: u32,
}

impl Label {
    fn put(self, out: &mut impl BufMut) {
        out.put_u64_le(self.write);
        out.put_u32_le(self.place);
        out.put_u32_le(self.sectors);
    }
}

/// What a sector turns out to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sector {
    Blank,
    Garbled,
    Written(Label),
}

/// The size on disk of a payload with its prefix.
pub fn disk_bytes(prefixed_bytes: usize, page_bytes: usize) -> usize {
    ((prefixed_bytes.div_ceil(BODY_BYTES) + 1) * SECTOR_BYTES).next_multiple_of(page_bytes)
}

/// Lays a payload over sectors as it is encoded, so that it is copied once and checksummed while it is in the cache.
pub struct Spreader<'a> {
    write: u64,
    sectors: &'a mut [[u8; SECTOR_BYTES]],
    /// The sector that is being filled, and how much of its body is.
    place: usize,
    filled: usize,
    parity: [u8; BODY_BYTES],
    payload: XxHash3_64,
}

impl<'a> Spreader<'a> {
    /// `out` is [`disk_bytes`] long, and may hold anything.
    pub fn new(write: u64, out: &'a mut [u8]) -> Self {
        let (sectors, payload) = (out.as_chunks_mut().0, XxHash3_64::with_seed(write));
        Self { write, sectors, place: 0, filled: PREFIX_BYTES, parity: [0; BODY_BYTES], payload }
    }

    pub fn push(&mut self, bytes: &[u8]) {
        for mut step in bytes.chunks(CACHED_BYTES) {
            // The hash reads on steadily, and so fetches the bytes sooner than short copies would.
            self.payload.write(step);
            while let Some(part) = step.split_off(..BODY_BYTES - self.filled) {
                body(&mut self.sectors[self.place])[self.filled..].copy_from_slice(part);
                self.next_sector();
            }
            body(&mut self.sectors[self.place])[self.filled..][..step.len()].copy_from_slice(step);
            self.filled += step.len();
        }
    }

    /// Adds the padding, the prefix and the parity.
    pub fn finish(mut self) {
        let (last, mut prefix) = (self.sectors.len() - 1, &mut body(&mut self.sectors[0])[..]);
        prefix.put_u32_le((self.place * BODY_BYTES + self.filled - PREFIX_BYTES) as u32);
        prefix.put_u32_le(self.payload.finish() as u32);
        while self.place < last {
            body(&mut self.sectors[self.place])[self.filled..].fill(0);
            self.next_sector();
        }
        self.close(0);
        *body(&mut self.sectors[last]) = self.parity;
        self.close(last);
    }

    /// The first sector stays open for the prefix.
    fn next_sector(&mut self) {
        self.sectors.get(self.place + SECTORS_AHEAD).into_iter().for_each(prefetch_all);
        if self.place > 0 {
            self.close(self.place);
        }
        (self.place, self.filled) = (self.place + 1, 0);
    }

    fn close(&mut self, place: usize) {
        let label = Label { write: self.write, place: place as u32, sectors: self.sectors.len() as u32 };
        let sector = &mut self.sectors[place];
        label.put(&mut &mut sector[..]);
        xor(&mut self.parity, body(sector));
        let checksum = checksum(sector);
        sector[CHECKED_BYTES..].copy_from_slice(&checksum);
    }
}

impl postcard::ser_flavors::Flavor for Spreader<'_> {
    type Output = ();

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.push(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        self.finish();
        Ok(())
    }
}

/// The sectors of a write that has this payload.
#[cfg(test)]
pub fn spread(write: u64, payload: &[u8]) -> Vec<u8> {
    let mut out = vec![0xee; disk_bytes(PREFIX_BYTES + payload.len(), SECTOR_BYTES)];
    let mut spreader = Spreader::new(write, &mut out);
    spreader.push(payload);
    spreader.finish();
    out
}

fn body(sector: &mut [u8; SECTOR_BYTES]) -> &mut [u8; BODY_BYTES] {
    sector[LABEL_BYTES..].first_chunk_mut().expect("a sector has a body")
}

/// That of a [piece](crate::piece) with [`SEED`]. XXH3 would otherwise derive its secret from the seed for every sector.
fn checksum(sector: &[u8; SECTOR_BYTES]) -> [u8; CHECKSUM_BYTES] {
    static SECRET: LazyLock<Box<[u8]>> = LazyLock::new(|| XxHash3_64::with_seed(SEED).into_secret());
    let hash = XxHash3_64::oneshot_with_secret(&SECRET, &sector[..CHECKED_BYTES]);
    (hash.expect("the secret is XXH3's own") as u32).to_le_bytes()
}

pub fn classify(sector: &[u8; SECTOR_BYTES]) -> Sector {
    if *sector == [0; SECTOR_BYTES] {
        return Sector::Blank;
    }
    if sector[CHECKED_BYTES..] != checksum(sector) {
        return Sector::Garbled;
    }
    let mut checked = &sector[..];
    let label =
        Label { write: checked.get_u64_le(), place: checked.get_u32_le(), sectors: checked.get_u32_le() };
    if label.place < label.sectors { Sector::Written(label) } else { Sector::Garbled }
}

/// The bodies of some sectors, end to end, if they are intact and follow each other in one write.
pub fn bodies(mut read: Vec<u8>) -> Option<Vec<u8>> {
    let (count, mut next) = (read.len() / SECTOR_BYTES, None);
    for place in 0..count {
        let Sector::Written(label) = classify(&read.as_chunks().0[place]) else { return None };
        if next.replace(Label { place: label.place + 1, ..label }).is_some_and(|next| next != label) {
            return None;
        }
        let at = place * SECTOR_BYTES;
        read.copy_within(at + LABEL_BYTES..at + CHECKED_BYTES, place * BODY_BYTES);
    }
    read.truncate(count * BODY_BYTES);
    Some(read)
}

/// The payload of a write, if what was read of its sectors is whole or can be made so.
pub fn recover(write: u64, sectors: u32, read: &mut [u8]) -> Option<Vec<u8>> {
    gather(write, sectors, read).or_else(|| {
        correct(write, read);
        gather(write, sectors, read)
    })
}

/// The payload of a write, from what was read of its sectors, unless more than one of them is amiss.
pub fn gather(write: u64, sectors: u32, read: &[u8]) -> Option<Vec<u8>> {
    payload(write, sectors, read, true)
}

/// The same, unless any is.
pub fn gather_intact(write: u64, sectors: u32, read: &[u8]) -> Option<Vec<u8>> {
    payload(write, sectors, read, false)
}

fn payload(write: u64, sectors: u32, read: &[u8], uses_parity: bool) -> Option<Vec<u8>> {
    let read = read.as_chunks::<SECTOR_BYTES>().0;
    let mut bodies = Vec::with_capacity((read.len() + 1) * BODY_BYTES);
    let (mut parity, mut missing) = ([0; BODY_BYTES], None);
    for place in 0..sectors {
        let belongs = |sector: &&_| classify(sector) == Sector::Written(Label { write, place, sectors });
        match read.get(place as usize).filter(belongs) {
            Some(sector) => {
                let body = &sector[LABEL_BYTES..][..BODY_BYTES];
                xor(&mut parity, body);
                bodies.extend_from_slice(body);
            }
            None if uses_parity && missing.is_none() => {
                missing = Some(bodies.len());
                bodies.extend_from_slice(&[0; BODY_BYTES]);
            }
            None => return None,
        }
    }
    if let Some(at) = missing {
        tidelog_protocol::marks::reached("storage: sector rebuilt from parity");
        bodies[at..][..BODY_BYTES].copy_from_slice(&parity);
    }
    let (length, rest) = bodies.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let payload = rest.get(..u32::from_le_bytes(*length) as usize)?;
    (piece::checksum(payload, write) == *checksum).then(|| payload.to_vec())
}

/// Puts right those of a write's sectors that have only a bad label, or a bad byte or two besides.
pub fn correct(write: u64, read: &mut [u8]) {
    let sectors = read.as_chunks_mut::<SECTOR_BYTES>().0;
    let mut flipped = [0; BODY_BYTES];
    sectors.iter().for_each(|sector| xor(&mut flipped, &sector[LABEL_BYTES..]));
    let errors: Vec<_> = (LABEL_BYTES..).zip(flipped).filter(|(_, bits)| *bits != 0).collect();
    let count = sectors.len() as u32;
    let garbled: Vec<_> = (0..).zip(sectors).filter(|(_, it)| classify(it) == Sector::Garbled).collect();
    if errors.len().max(garbled.len()) > MAX_BAD_BYTES {
        return;
    }
    for (place, sector) in garbled {
        Label { write, place, sectors: count }.put(&mut &mut sector[..]);
        if let Some(good) = guesses(*sector, &errors).find(|guess| classify(guess) != Sector::Garbled) {
            tidelog_protocol::marks::reached("storage: flipped bytes put right");
            *sector = good;
        }
    }
}

/// The sector with none, each one and each two of `errors` undone.
fn guesses(sector: [u8; SECTOR_BYTES], errors: &[(usize, u8)]) -> impl Iterator<Item = [u8; SECTOR_BYTES]> {
    let undo = |mut sector: [u8; SECTOR_BYTES], (at, bits): &(usize, u8)| {
        sector[*at] ^= bits;
        sector
    };
    let changed = errors.iter().enumerate().flat_map(move |(earlier, first)| {
        let once = undo(sector, first);
        std::iter::once(once).chain(errors[..earlier].iter().map(move |second| undo(once, second)))
    });
    std::iter::once(sector).chain(changed)
}

fn xor(parity: &mut [u8], body: &[u8]) {
    parity.iter_mut().zip(body).for_each(|(parity, byte)| *parity ^= byte);
}
