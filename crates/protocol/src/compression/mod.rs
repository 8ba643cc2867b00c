//! Compression, for blocks and for whatever crosses a link.
//!
//! The packed form is one frame of zstd, which states the unpacked size. No frame depends on another. Older releases also stored
//! frames of the *stencil* codec, which have their own mark.

pub mod padded;

mod sampling;
mod stencil;

use std::cell::RefCell;
use std::io::Cursor;

use zstd::zstd_safe::{self, CCtx, DCtx};

use crate::codec::Malformed;

pub use sampling::{RowForm, RowSampling, Sampling};

/// Higher levels give vans' readings nothing more.
const LEVEL: i32 = 1;
/// A buffer that has this much room beyond what is unpacked into it is never grown.
pub const SLACK_BYTES: usize = stencil::SLACK;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(CCtx::create());
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

/// Appends the packed form of `plain` to `out`, if `sampling` has it tried and it shrinks enough. Says whether it did.
pub fn compress(plain: &[u8], sampling: &mut Sampling, out: &mut Vec<u8>) -> bool {
    sampling.should_try(plain.len()) && compress_sampled(plain, sampling, out)
}

/// The same, for a caller to whom [`Sampling::should_try`] has already said yes.
pub fn compress_sampled(plain: &[u8], sampling: &mut Sampling, out: &mut Vec<u8>) -> bool {
    compress_rows(plain, 0, sampling, out)
}

/// The same for records whose rows have saved so many bytes already. They must shrink by as much as they would have had to
/// with plain values, which rows do only if they repeat each other.
pub fn compress_rows(plain: &[u8], saved_bytes: usize, sampling: &mut Sampling, out: &mut Vec<u8>) -> bool {
    let start = out.len();
    let mut room = room_in(out, zstd_safe::compress_bound(plain.len()));
    let packed_bytes = COMPRESSOR
        .with_borrow_mut(|zstd| zstd.compress(&mut room, plain, LEVEL))
        .expect("there is room for the worst case");
    let has_shrunk = sampling.on_tried(plain.len(), packed_bytes + saved_bytes / 8);
    if !has_shrunk {
        out.truncate(start);
    }
    has_shrunk
}

/// The length of the frame that `bytes` begin with.
pub fn frame_bytes(bytes: &[u8]) -> Result<usize, Malformed> {
    if stencil::is_marked(bytes) {
        let mut rest = bytes;
        return stencil::Parts::take(&mut rest).map(|_| bytes.len() - rest.len());
    }
    zstd_safe::find_frame_compressed_size(bytes).map_err(|_| Malformed)
}

/// The size that `packed` claims to unpack to, unless that is over `limit`. It unpacks nothing.
pub fn plain_bytes(packed: &[u8], limit: usize) -> Result<usize, Malformed> {
    let claimed = match stencil::is_marked(packed) {
        true => Some(stencil::Parts::take(&mut { packed })?.plain_bytes as u64),
        false => zstd_safe::get_frame_content_size(packed).ok().flatten(),
    };
    claimed.and_then(|bytes| usize::try_from(bytes).ok()).filter(|bytes| *bytes <= limit).ok_or(Malformed)
}

/// Appends what `packed` unpacks to, and gives its size. A claim of more than `limit` is refused before any memory is
/// taken. After a failure `out` has what it had.
pub fn decompress(packed: &[u8], limit: usize, out: &mut Vec<u8>) -> Result<usize, Malformed> {
    let (start, claimed) = (out.len(), plain_bytes(packed, limit)?);
    if frame_bytes(packed)? != packed.len() {
        return Err(Malformed);
    }
    let is_sound = match stencil::is_marked(packed) {
        true => stencil::decode(&stencil::Parts::take(&mut { packed })?, out).is_ok(),
        false => {
            let mut room = room_in(out, claimed);
            DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(&mut room, packed)) == Ok(claimed)
        }
    };
    if !is_sound {
        out.truncate(start);
        return Err(Malformed);
    }
    Ok(claimed)
}

/// zstd writes only within the capacity, and never grows it.
fn room_in(out: &mut Vec<u8>, bytes: usize) -> Cursor<&mut Vec<u8>> {
    out.reserve(bytes);
    let start = out.len() as u64;
    let mut room = Cursor::new(out);
    room.set_position(start);
    room
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rand::{RngCore, SeedableRng};

    use super::*;

    fn packed(plain: &[u8]) -> Vec<u8> {
        let mut packed = Vec::new();
        assert!(compress(plain, &mut Sampling::default(), &mut packed));
        packed
    }

    #[test]
    fn both_directions_append() {
        let (plain, mut packed, mut out) = (b"van-7 ".repeat(99), vec![1], vec![2]);
        assert!(compress(&plain, &mut Sampling::default(), &mut packed));
        assert_eq!(decompress(&packed[1..], plain.len(), &mut out), Ok(plain.len()));
        assert_eq!((packed[0], out[0], &out[1..]), (1, 2, &plain[..]));
    }

    #[test]
    fn what_does_not_shrink_leaves_nothing_behind() {
        let (mut plain, mut out) = ([0; 999], vec![1]);
        crate::Random::seed_from_u64(1).fill_bytes(&mut plain);
        assert!(!compress(&plain, &mut Sampling::default(), &mut out));
        assert_eq!(out, [1]);
    }

    #[test]
    fn a_bomb_is_refused_before_memory_is_taken() {
        let (bomb, mut out) = (packed(&vec![0; 1 << 20]), Vec::new());
        assert_eq!(decompress(&bomb, (1 << 20) - 1, &mut out), Err(Malformed));
        let behind_a_small_frame = [packed(&[0; 999]), bomb].concat();
        assert_eq!(decompress(&behind_a_small_frame, 999, &mut out), Err(Malformed));
        assert_eq!(out.capacity(), 0);
    }

    proptest! {
        #[test]
        fn a_damaged_frame_gives_what_it_claims_or_nothing(at: prop::sample::Index, byte: u8) {
            let (mut packed, mut out) = (packed(&b"van-7 ".repeat(99)), Vec::with_capacity(1 << 16));
            *at.get_mut(&mut packed) = byte;
            let claimed = decompress(&packed, 999, &mut out).and_then(|_| plain_bytes(&packed, 999));
            prop_assert_eq!(out.len(), claimed.unwrap_or(0));
        }
    }
}
