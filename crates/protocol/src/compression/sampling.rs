//! Whether a frame is worth compressing, and with which codec.

/// Less than this is one small record, which shrinks by less than zstd adds.
const LEAST_BYTES: usize = 256;
/// Of values that do not shrink, about one byte in so many is tried.
const MOST_SKIPPED: usize = 64;
/// Of values that do, about one byte in so many is packed with both codecs.
const COMPARED_ONE_IN: usize = 64;
/// Bytes cost more than time. So the stencil codec's frame may be larger than zstd's by only one part in so many.
const TOLERATED_PARTS: usize = 8;
/// The stencil codec takes six times a frame's size while it packs.
const MOST_STENCIL_BYTES: usize = 512 << 10;

/// How the values of one partition, link or connection have compressed of late.
/// After each frame that did not shrink, twice as much goes untried.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sampling {
    skipped_per_byte: usize,
    bytes_to_skip: usize,
    /// The stencil codec did well enough when the two were last compared.
    prefers_stencil: bool,
    bytes_to_comparison: u64,
}

impl Sampling {
    /// For frames that other programs may have to read.
    pub const ZSTD_ONLY: Self =
        Self { skipped_per_byte: 0, bytes_to_skip: 0, prefers_stencil: false, bytes_to_comparison: u64::MAX };

    /// Whether to compress the next frame, which has this size. Ask once for each frame.
    pub fn should_try(&mut self, plain_bytes: usize) -> bool {
        let is_due = self.bytes_to_skip == 0;
        self.bytes_to_skip = self.bytes_to_skip.saturating_sub(plain_bytes);
        is_due && plain_bytes >= LEAST_BYTES
    }

    /// Says whether to keep the compressed form. It must save an eighth, since every reader pays to unpack it.
    pub fn on_tried(&mut self, plain_bytes: usize, packed_bytes: usize) -> bool {
        let has_shrunk = has_shrunk(plain_bytes, packed_bytes);
        self.skipped_per_byte =
            if has_shrunk { 0 } else { (2 * self.skipped_per_byte).clamp(1, MOST_SKIPPED) };
        self.bytes_to_skip = self.skipped_per_byte.saturating_sub(1) * plain_bytes;
        has_shrunk
    }

    /// Whether to begin with the stencil codec. Ask once for each frame that is tried.
    pub(super) fn keeps_to_stencil(&mut self, plain_bytes: usize) -> bool {
        self.bytes_to_comparison = self.bytes_to_comparison.saturating_sub(plain_bytes as u64);
        self.prefers_stencil && self.bytes_to_comparison > 0 && plain_bytes <= MOST_STENCIL_BYTES
    }

    /// Says whether to keep that form, without trying zstd.
    pub(super) fn on_stencilled(&mut self, plain_bytes: usize, packed_bytes: usize) -> bool {
        self.prefers_stencil = has_shrunk(plain_bytes, packed_bytes);
        self.prefers_stencil && self.on_tried(plain_bytes, packed_bytes)
    }

    /// Whether to try the stencil codec on a frame that zstd has shrunk.
    pub(super) fn should_compare(&self, plain_bytes: usize) -> bool {
        self.bytes_to_comparison == 0 && plain_bytes <= MOST_STENCIL_BYTES
    }

    /// Says whether to keep the stencil codec's form.
    pub(super) fn on_compared(
        &mut self,
        plain_bytes: usize,
        zstd_bytes: usize,
        stencil_bytes: usize,
    ) -> bool {
        self.bytes_to_comparison = (COMPARED_ONE_IN * plain_bytes) as u64;
        self.prefers_stencil = has_shrunk(plain_bytes, stencil_bytes)
            && stencil_bytes <= zstd_bytes + zstd_bytes / TOLERATED_PARTS;
        self.prefers_stencil
    }
}

fn has_shrunk(plain_bytes: usize, packed_bytes: usize) -> bool {
    packed_bytes <= plain_bytes - plain_bytes / 8
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of so many frames of 1,000 bytes are tried, if each packs to `packed_bytes`.
    fn tries(sampling: &mut Sampling, frames: usize, packed_bytes: usize) -> usize {
        let mut tries = 0;
        for _ in 0..frames {
            if sampling.should_try(1000) {
                sampling.on_tried(1000, packed_bytes);
                tries += 1;
            }
        }
        tries
    }

    #[test]
    fn values_that_do_not_shrink_are_seldom_tried_until_they_do() {
        let mut sampling = Sampling::default();
        assert!((100..110).contains(&tries(&mut sampling, 6400, 990)));
        assert!(tries(&mut sampling, 1000, 300) >= 1000 - MOST_SKIPPED);
    }

    #[test]
    fn one_odd_frame_costs_the_next_nothing() {
        let mut sampling = Sampling::default();
        assert_eq!((tries(&mut sampling, 1, 990), tries(&mut sampling, 5, 300)), (1, 5));
    }
}
