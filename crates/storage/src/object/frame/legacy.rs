//! Reading a frame of an object of cluster version 4 or 5, which has whole records and no columns.
//!
//! ```text
//! count | each record's offset and time | the records, compressed unless the index gives no unpacked size
//! ```
//!
//! In a compressed frame each hash is XORed with a guess at it.

use tidelog_protocol::codec::{self, Malformed};
use tidelog_protocol::{KeyHash, Record, Timestamp, compression};

use super::Base;
use crate::run::{Place, Run};

/// The index of a chunk of such frames begins with this.
pub const MARK: [u8; 4] = *b"\xfftlo";

/// Adds its records to `run`.
pub fn unpack(base: &Base, mut rest: &[u8], unpacked_bytes: usize, run: &mut Run) -> Result<(), Malformed> {
    let (first, start) = (run.places.len(), run.bytes.len());
    for _ in 0..codec::take_varint(&mut rest)? {
        let (distance, lateness) = codec::take_steps(&mut rest)?;
        let offset = base.offset.wrapping_add(distance);
        let saved_at = Timestamp(base.usual_time(offset).wrapping_add_signed(lateness));
        run.places.push(Place { offset, saved_at, ..Place::NONE });
    }
    if unpacked_bytes == 0 {
        run.bytes.extend_from_slice(rest);
    } else if compression::decompress(rest, unpacked_bytes, &mut run.bytes)? != unpacked_bytes {
        return Err(Malformed);
    }
    let (mut rest, mut before) = (&run.bytes[start..], (KeyHash(0), &[][..]));
    for place in &mut run.places[first..] {
        place.start = (run.bytes.len() - rest.len()) as u32;
        let (Record { hash, key, .. }, _) = Record::take(&mut rest)?;
        place.end = (run.bytes.len() - rest.len()) as u32;
        place.hash = KeyHash(hash.0 ^ if unpacked_bytes == 0 { 0 } else { base.usual_hash(key, before) });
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
