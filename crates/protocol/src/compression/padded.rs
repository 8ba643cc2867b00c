//! The packed form of what a node is sent unasked.
//!
//! A node bounds a turn's time and memory by how much it reads, and zstd can make a megabyte of fifty bytes. So the
//! sender pads what shrinks more than [`MOST_RATIO`] times, and the receiver refuses anything that is not padded.
//!
//! ```text
//! zeros: any number | one frame of zstd, whose first byte is not zero
//! ```

use super::Sampling;
use crate::codec::Malformed;

/// The most that one byte unpacks to. Readings shrink about four times.
pub const MOST_RATIO: usize = 16;

/// As [`super::compress_sampled`].
pub fn compress_sampled(plain: &[u8], sampling: &mut Sampling, out: &mut Vec<u8>) -> bool {
    compress_rows(plain, 0, sampling, out)
}

/// As [`super::compress_rows`].
pub fn compress_rows(plain: &[u8], saved_bytes: usize, sampling: &mut Sampling, out: &mut Vec<u8>) -> bool {
    let start = out.len();
    let has_shrunk = super::compress_rows(plain, saved_bytes, sampling, out);
    let lacking_bytes = plain.len().div_ceil(MOST_RATIO).saturating_sub(out.len() - start);
    if has_shrunk && lacking_bytes > 0 {
        out.splice(start..start, std::iter::repeat_n(0, lacking_bytes));
    }
    has_shrunk
}

/// As [`super::plain_bytes`].
pub fn plain_bytes(padded: &[u8], limit: usize) -> Result<usize, Malformed> {
    super::plain_bytes(frame_in(padded), limit.min(padded.len() * MOST_RATIO))
}

/// As [`super::decompress`].
pub fn decompress(padded: &[u8], limit: usize, out: &mut Vec<u8>) -> Result<usize, Malformed> {
    super::decompress(frame_in(padded), plain_bytes(padded, limit)?, out)
}

fn frame_in(padded: &[u8]) -> &[u8] {
    &padded[padded.iter().take_while(|byte| **byte == 0).count()..]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_shrinks_too_well_is_unpacked_only_with_its_padding() {
        let (plain, mut padded, mut out) = (vec![7; 160_000], Vec::new(), Vec::new());
        assert!(compress_sampled(&plain, &mut Sampling::default(), &mut padded));
        assert_eq!(padded.len(), 10_000);
        assert_eq!(decompress(&padded[1..], usize::MAX, &mut out), Err(Malformed));
        assert_eq!((decompress(&padded, usize::MAX, &mut out), out), (Ok(plain.len()), plain));
    }
}
