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

use bytes::{Buf, BufMut};

use crate::disk::SECTOR_BYTES;
use crate::piece::{self, CHECKSUM_BYTES};

const LABEL_BYTES: usize = 16;
pub const BODY_BYTES: usize = SECTOR_BYTES - LABEL_BYTES - CHECKSUM_BYTES;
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

/// Fills in the prefix and lays the payload over `out`, which is [`disk_bytes`] long.
pub fn spread(write: u64, prefixed: &mut [u8], out: &mut [u8]) {
    let (mut prefix, payload) = prefixed.split_at_mut(PREFIX_BYTES);
    prefix.put_u32_le(payload.len() as u32);
    prefix.put_slice(&piece::checksum(payload, write));

    let sectors = (out.len() / SECTOR_BYTES) as u32;
    let mut parts = prefixed.chunks(BODY_BYTES);
    let mut parity = [0; BODY_BYTES];
    for (place, sector) in (0..).zip(out.chunks_exact_mut(SECTOR_BYTES)) {
        let (checked, checksum) = sector.split_at_mut(LABEL_BYTES + BODY_BYTES);
        let mut rest = &mut *checked;
        Label { write, place, sectors }.put(&mut rest);
        if place + 1 == sectors {
            rest.put_slice(&parity);
        } else {
            let part = parts.next().unwrap_or_default();
            rest.put_slice(part);
            xor(&mut parity, part);
            rest.fill(0);
        }
        checksum.copy_from_slice(&piece::checksum(checked, SEED));
    }
}

pub fn classify(sector: &[u8; SECTOR_BYTES]) -> Sector {
    if *sector == [0; SECTOR_BYTES] {
        return Sector::Blank;
    }
    let Ok(mut checked) = piece::open(sector, SEED) else { return Sector::Garbled };
    let label =
        Label { write: checked.get_u64_le(), place: checked.get_u32_le(), sectors: checked.get_u32_le() };
    if label.place < label.sectors { Sector::Written(label) } else { Sector::Garbled }
}

/// The bodies of some sectors, end to end, if they are intact and follow each other in one write.
pub fn bodies(read: &[u8]) -> Option<Vec<u8>> {
    let (mut bodies, mut next) = (Vec::with_capacity(read.len()), None);
    for sector in read.as_chunks().0 {
        let Sector::Written(label) = classify(sector) else { return None };
        if next.replace(Label { place: label.place + 1, ..label }).is_some_and(|next| next != label) {
            return None;
        }
        bodies.extend_from_slice(&sector[LABEL_BYTES..][..BODY_BYTES]);
    }
    Some(bodies)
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
            None if missing.is_none() => {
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
