//! A frame of an object: records that are neighbours by hash, which can be checked and unpacked alone.
//!
//! ```text
//! count | each record's offset and time | the records, compressed unless that gains little
//! ```
//!
//! A hash does not compress. So in a compressed frame each is XORed with a guess at it, which mostly leaves zeros.

use serde::{Deserialize, Serialize};
use tidelog_block::{MAX_FRAME_BYTES, Sampling};
use tidelog_protocol::codec::{self, Malformed};
use tidelog_protocol::{HashFunction, KeyHash, Offset, Record, Slots, Timestamp, compression, prefetch};

use crate::piece;
use crate::run::{Place, Run};

/// Neighbours by hash lie anywhere in a run, so each is asked of memory this many records before it is copied.
const PREFETCH_AHEAD: usize = 8;

/// A line of a chunk's index.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Frame {
    /// The top 32 bits of its first hash, less those of the frame before.
    pub hash_step: u32,
    pub bytes: u32,
    /// What its records unpack to, or zero if they are not compressed.
    unpacked_bytes: u32,
    checksum: [u8; piece::CHECKSUM_BYTES],
}

/// What all of a chunk's frames count from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Base {
    offset: Offset,
    saved_at: Timestamp,
    /// The chunk's mean. A time is stored as its distance from this steady pace, which is short.
    ms_per_65536_offsets: u64,
    pub slots: Option<Slots>,
}

/// Packs the frames of one object.
pub struct Packer {
    sampling: Sampling,
    plain: Vec<u8>,
}

impl Default for Packer {
    fn default() -> Self {
        Self { sampling: Sampling::ZSTD_ONLY, plain: Vec::new() }
    }
}

impl Base {
    pub fn of(places: &[Place], slots: Option<Slots>) -> Self {
        let [first, last] =
            [places.iter().min_by_key(|it| it.offset), places.iter().max_by_key(|it| it.offset)]
                .map(|it| it.unwrap_or(&Place::NONE));
        let ms = last.saved_at.0.saturating_sub(first.saved_at.0);
        let ms_per_65536_offsets = (ms << 16) / last.offset.saturating_sub(first.offset).max(1);
        Self { offset: first.offset, saved_at: first.saved_at, ms_per_65536_offsets, slots }
    }

    #[inline]
    fn usual_time(&self, distance: u64) -> u64 {
        self.saved_at.0.wrapping_add(distance.wrapping_mul(self.ms_per_65536_offsets) >> 16)
    }

    /// The likeliest hash of a record, given the hash and the key of the one before it in the frame.
    #[inline]
    fn usual_hash(&self, key: &[u8], before: (KeyHash, &[u8])) -> u64 {
        match self.slots {
            _ if key == before.1 => before.0.0,
            Some(slots) => slots.place(slots.of_hash(before.0), key).0,
            None => HashFunction::Xxh3.hash(key).0,
        }
    }
}

impl Packer {
    /// Appends a frame of these records of `run` to `out`.
    pub fn pack(&mut self, base: &Base, run: &Run, places: &[Place], out: &mut Vec<u8>) -> Frame {
        let (start, plain_bytes) = (out.len(), places.iter().map(Place::bytes).sum());
        codec::put_varint(places.len() as u64, out);
        for place in places {
            let distance = place.offset.wrapping_sub(base.offset);
            let lateness = place.saved_at.0.wrapping_sub(base.usual_time(distance)).cast_signed();
            codec::encode_into(&(distance, lateness), out);
        }
        let has_shrunk = self.sampling.should_try(plain_bytes) && {
            self.gather(base, run, places);
            compression::compress_sampled(&self.plain, &mut self.sampling, out)
        };
        if !has_shrunk {
            records(run, places).for_each(|record| out.extend_from_slice(record));
        }
        let (bytes, checksum) = ((out.len() - start) as u32, piece::checksum(&out[start..], 0));
        Frame {
            hash_step: 0,
            bytes,
            unpacked_bytes: if has_shrunk { plain_bytes as u32 } else { 0 },
            checksum,
        }
    }

    fn gather(&mut self, base: &Base, run: &Run, places: &[Place]) {
        self.plain.clear();
        let mut before = (KeyHash(0), &[][..]);
        for (encoded, &Place { hash, .. }) in records(run, places).zip(places) {
            let key = Record::take(&mut &*encoded).map_or(&[][..], |(record, _)| record.key);
            let start = self.plain.len();
            self.plain.extend_from_slice(encoded);
            Record::set_hash(&mut self.plain[start..], KeyHash(hash.0 ^ base.usual_hash(key, before)));
            before = (hash, key);
        }
    }
}

fn records<'a>(run: &'a Run, places: &[Place]) -> impl Iterator<Item = &'a [u8]> {
    places.iter().enumerate().map(|(number, place)| {
        places.get(number + PREFETCH_AHEAD).inspect(|later| prefetch(run.encoded(later)));
        run.encoded(place)
    })
}

impl Frame {
    /// About what its records take in pages.
    pub fn plain_bytes(&self) -> usize {
        self.bytes.max(self.unpacked_bytes) as usize
    }

    /// Checks its `stored` bytes, and adds their records to `run`. It never unpacks more than the index says.
    pub fn unpack(&self, base: &Base, stored: &[u8], run: &mut Run) -> Result<(), Malformed> {
        if piece::checksum(stored, 0) != self.checksum || self.plain_bytes() > MAX_FRAME_BYTES {
            return Err(Malformed);
        }
        let (mut rest, first, start) = (stored, run.places.len(), run.bytes.len());
        for _ in 0..codec::take_varint(&mut rest)? {
            let (distance, lateness) = codec::take_steps(&mut rest)?;
            let saved_at = Timestamp(base.usual_time(distance).wrapping_add_signed(lateness));
            run.places.push(Place { offset: base.offset.wrapping_add(distance), saved_at, ..Place::NONE });
        }
        if self.unpacked_bytes == 0 {
            run.bytes.extend_from_slice(rest);
        } else if compression::decompress(rest, self.unpacked_bytes as usize, &mut run.bytes)?
            != self.unpacked_bytes as usize
        {
            return Err(Malformed);
        }
        let (mut rest, mut before) = (&run.bytes[start..], (KeyHash(0), &[][..]));
        for place in &mut run.places[first..] {
            place.start = (run.bytes.len() - rest.len()) as u32;
            let (Record { hash, key, .. }, _) = Record::take(&mut rest)?;
            place.end = (run.bytes.len() - rest.len()) as u32;
            place.hash =
                KeyHash(hash.0 ^ if self.unpacked_bytes == 0 { 0 } else { base.usual_hash(key, before) });
            before = (place.hash, key);
        }
        if !rest.is_empty() {
            return Err(Malformed);
        }
        for place in &run.places[first..] {
            Record::set_hash(&mut run.bytes[place.start as usize..], place.hash);
        }
        Ok(())
    }
}
