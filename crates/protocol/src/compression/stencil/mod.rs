//! The decoder of the *stencil* codec, with which older releases packed records that were written from one template.
//!
//! It keeps its place in an earlier record, the *reference*, and copies from there all but the fields' values. Decimal and
//! hexadecimal digits take four bits each, and other bytes take eight.
//!
//! ```text
//! mark: 4 bytes | unpacked size | decimal digits: length, bytes | hexadecimal digits: length, bytes | steps: length, bytes
//! ```
//!
//! A step begins with a byte. Its high four bits say how many bytes to copy from the reference, and its low four what follows
//! those. docs/internals/block-format.md specifies the bytes.

mod decode;
mod runs;
#[cfg(test)]
mod tests;

pub(super) use decode::decode;

use crate::codec::{Malformed, take_field, take_varint};

/// What the packed form begins with.
const MARK: [u8; 4] = *b"tls\x83";

/// So many bytes are compared or copied at once. The reference is always at least this far back, so no copy overlaps itself.
const WIDTH: usize = 16;
/// The last step may pass the end of the text. There is this much room there, which also serves loads and stores.
pub(super) const SLACK: usize = 6 * WIDTH;

/// Up to here, a step's kind is a count of decimal digits. The reference skips its own number.
const MOST_DIGITS: u8 = 9;
/// Two bytes follow, and replace two of the reference's.
const PAIR: u8 = 10;
/// A varint follows, and replaces the reference's.
const VARINT: u8 = 11;
/// A count follows. So many hexadecimal digits replace as many bytes.
const HEX: u8 = 12;
/// Added to that count, it means the digits that were taken last. A record's key is often in its value too.
const AGAIN: u8 = 128;
/// A count follows, and so many bytes, which replace as many.
const BYTES: u8 = 13;
/// A length follows, so many bytes, and the distance to a new reference.
const JUMP: u8 = 14;
/// A count follows. So many times [`WIDTH`] more bytes are copied.
const COPY: u8 = 15;

/// The parts of a packed text.
pub(super) struct Parts<'a> {
    pub plain_bytes: usize,
    decimal: &'a [u8],
    hex: &'a [u8],
    steps: &'a [u8],
}

impl<'a> Parts<'a> {
    /// Steps past the packed text at the front of `bytes`.
    pub fn take(bytes: &mut &'a [u8]) -> Result<Self, Malformed> {
        *bytes = bytes.strip_prefix(&MARK).ok_or(Malformed)?;
        let plain_bytes = usize::try_from(take_varint(bytes)?).map_err(|_| Malformed)?;
        Ok(Self {
            plain_bytes,
            decimal: take_field(bytes)?,
            hex: take_field(bytes)?,
            steps: take_field(bytes)?,
        })
    }
}

/// Whether `packed` claims to be of this codec.
pub(super) fn is_marked(packed: &[u8]) -> bool {
    packed.starts_with(&MARK)
}

/// Lends `work` so many bytes, of any content. A thread keeps enough for the usual frames, since those stay in its cache.
fn with_scratch<T>(bytes: usize, work: impl FnOnce(&mut [u8]) -> T) -> T {
    const MOST_KEPT_BYTES: usize = 768 << 10;
    thread_local!(static SCRATCH: std::cell::Cell<Vec<u8>> = const { std::cell::Cell::new(Vec::new()) });
    let mut scratch = SCRATCH.take();
    if scratch.len() < bytes {
        scratch = vec![0; bytes];
    }
    let result = work(&mut scratch[..bytes]);
    if scratch.len() <= MOST_KEPT_BYTES {
        SCRATCH.set(scratch);
    }
    result
}
