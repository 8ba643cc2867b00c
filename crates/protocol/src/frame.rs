//! Messages on a byte stream.
//!
//! ```text
//! length of body: 4 bytes | CRC-32C of body: 4 bytes | body
//! ```

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use serde::Serialize;

use crate::codec;

/// The bytes before each body.
pub const HEADER_BYTES: usize = 8;
/// The longest body of a connection's first frame, when nothing is known of the sender.
pub const MAX_GREETING_BYTES: usize = 4 << 10;
/// The longest body that a client may send.
pub const MAX_REQUEST_BYTES: usize = 4 << 20;
/// The longest body that a node may send. Only listings come near it.
pub const MAX_BYTES: usize = 128 << 20;

/// Why a connection's bytes cannot be trusted any further.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFrame {
    /// The header announces more than is allowed.
    #[error("a frame of {length} bytes is over the limit of {limit}")]
    TooLong {
        /// What was announced.
        length: usize,
        /// What is allowed.
        limit: usize,
    },
    /// The body does not match its checksum.
    #[error("a frame does not match its checksum")]
    Damaged,
}

/// Appends a frame that holds `message` to `out`.
pub fn write<T: Serialize + ?Sized>(message: &T, out: &mut Vec<u8>) {
    write_with(out, |body| codec::encode_into(message, body));
}

/// Appends a frame to `out`, whose body is whatever `fill` appends.
pub fn write_with(out: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.extend_from_slice(&[0; HEADER_BYTES]);
    fill(out);
    seal(&mut out[start..]);
}

/// Fills in the header of a frame whose body is in place.
pub(crate) fn seal(frame: &mut [u8]) {
    let (header, body) = frame.split_at_mut(HEADER_BYTES);
    header.copy_from_slice(&header_for(body.len(), codec::checksum(body)));
}

/// Appends the beginning of a frame to `out`, whose body is `label` and then the `pieces` that will follow it.
pub(crate) fn begin(label: &impl Serialize, pieces: &[Bytes], out: &mut Vec<u8>) {
    let start = out.len();
    out.extend_from_slice(&[0; HEADER_BYTES]);
    codec::encode_into(label, out);
    let (header, label) = out[start..].split_at_mut(HEADER_BYTES);
    let mut checksum = Digest::new(CrcAlgorithm::Crc32Iscsi);
    checksum.update(label);
    pieces.iter().for_each(|piece| checksum.update(piece));
    header.copy_from_slice(&header_for(checksum.get_amount() as usize, checksum.finalize() as u32));
}

fn header_for(body_bytes: usize, checksum: u32) -> [u8; HEADER_BYTES] {
    (body_bytes as u64 | u64::from(checksum) << 32).to_le_bytes()
}

/// Takes the body of the frame at the front of `bytes`, or `None` if it has not all arrived.
pub fn take<'a>(bytes: &mut &'a [u8], limit: usize) -> Result<Option<&'a [u8]>, BadFrame> {
    let Some((length, rest)) = bytes.split_first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*length) as usize;
    if length > limit {
        return Err(BadFrame::TooLong { length, limit });
    }
    let Some((sum, rest)) = rest.split_first_chunk() else { return Ok(None) };
    let Some((body, rest)) = rest.split_at_checked(length) else { return Ok(None) };
    if codec::checksum(body) != u32::from_le_bytes(*sum) {
        return Err(BadFrame::Damaged);
    }
    *bytes = rest;
    Ok(Some(body))
}
