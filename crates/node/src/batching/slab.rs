//! Memory for many small buffers, from one allocation.

use bytes::BytesMut;
use tidelog_protocol::wire::Writes;

const SLAB_BYTES: usize = 2 * Writes::SHARING_BELOW_BYTES;
/// A larger buffer is allocated by itself.
const MOST_CARVED_BYTES: usize = SLAB_BYTES / 4;

/// What is left of the latest slab. A slab is freed with the last of its buffers, so none may be kept for long: see
/// [`Writes::unshare`].
#[derive(Default)]
pub(super) struct Slab(BytesMut);

impl Slab {
    /// An empty buffer with room for so many bytes.
    pub fn carve(&mut self, bytes: usize) -> BytesMut {
        if bytes > MOST_CARVED_BYTES {
            return BytesMut::with_capacity(bytes);
        }
        if !self.0.try_reclaim(bytes) {
            self.0 = BytesMut::with_capacity(SLAB_BYTES);
        }
        let rest = self.0.split_off(bytes);
        std::mem::replace(&mut self.0, rest)
    }

    /// Moves `buffer` to where it has room for at least so many more bytes.
    #[inline(never)]
    pub fn grow(&mut self, buffer: &mut BytesMut, more_bytes: usize) {
        let mut larger = self.carve(2 * buffer.len() + more_bytes);
        larger.extend_from_slice(buffer);
        *buffer = larger;
    }

    /// Goes back to the slab's start, which is still in the cache, if none of its buffers is left.
    pub fn rewind(&mut self) {
        _ = self.0.try_reclaim(SLAB_BYTES);
    }
}
