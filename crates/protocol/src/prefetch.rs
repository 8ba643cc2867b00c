//! Asking for memory before it is needed.
//!
//! Each of a fleet's records belongs to another producer and another key, so nearly every lookup misses the cache, and
//! a miss costs more than all else that is done for a small record. With a batch in hand, the misses can overlap.

const CACHE_LINE_BYTES: usize = 64;
/// Beyond this, the processor sees a sequence by itself.
const MOST_BYTES: usize = 6 * CACHE_LINE_BYTES;

/// Starts loading `value` into the cache, without waiting for it.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let (start, bytes) = (std::ptr::from_ref(value).cast(), size_of_val(value));
    // A number cannot lie in two lines.
    if bytes == align_of_val(value) && bytes <= CACHE_LINE_BYTES {
        prefetch_line(start)
    } else {
        prefetch_bytes(start, bytes)
    }
}

/// The same for all of a large value, whose fields will be looked at in no order.
#[inline]
pub fn prefetch_all<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    (0..size_of_val(value))
        .step_by(CACHE_LINE_BYTES)
        .for_each(|offset| prefetch_line(start.wrapping_add(offset)));
}

/// The same for room that is about to be written: so many values from `start` on. A store that misses holds up
/// all those behind it.
#[inline]
pub fn prefetch_room<T>(start: *const T, count: usize) {
    prefetch_bytes(start.cast(), count * size_of::<T>());
}

/// Loads all of `bytes`, before a walk from record to record. That would wait for memory at each step, since it cannot
/// know where the next is. These reads can all be under way at once.
#[inline]
pub fn warm(bytes: &[u8]) {
    std::hint::black_box(bytes.chunks_exact(CACHE_LINE_BYTES).fold(0, |all, line| all ^ line[0]));
}

#[inline]
fn prefetch_bytes(start: *const u8, bytes: usize) {
    let bytes = bytes.min(MOST_BYTES);
    let offsets = (0..bytes).step_by(CACHE_LINE_BYTES).chain(bytes.checked_sub(1));
    offsets.for_each(|offset| prefetch_line(start.wrapping_add(offset)));
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "the standard library has no safe form of this instruction")]
#[inline]
fn prefetch_line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has SSE, and a prefetch reads nothing and cannot fault.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const u8) {}
