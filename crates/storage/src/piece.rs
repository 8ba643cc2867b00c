//! The unit of checking: some bytes, followed by four of checksum.
//!
//! The checksum is seeded with where the piece belongs, so that good bytes in the wrong place fail too.

use tidelog_protocol::codec::Malformed;
use twox_hash::XxHash3_64;

pub const CHECKSUM_BYTES: usize = 4;

pub fn checksum(body: &[u8], seed: u64) -> [u8; CHECKSUM_BYTES] {
    (XxHash3_64::oneshot_with_seed(seed, body) as u32).to_le_bytes()
}

/// Makes a piece of all that `out` holds from `start` on.
pub fn close(out: &mut Vec<u8>, start: usize, seed: u64) {
    let checksum = checksum(&out[start..], seed);
    out.extend_from_slice(&checksum);
}

/// The body of a piece that is intact.
pub fn open(piece: &[u8], seed: u64) -> Result<&[u8], Malformed> {
    let (body, expected) = piece.split_last_chunk().ok_or(Malformed)?;
    if checksum(body, seed) == *expected { Ok(body) } else { Err(Malformed) }
}
