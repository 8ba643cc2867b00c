//! The program's allocator, and how long it may keep memory that has been freed.

use libmimalloc_sys::{mi_option_set, mi_option_t, mi_option_use_numa_nodes};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY_MS: mi_option_t = mi_option_use_numa_nodes - 1;
/// With this much, a node has room for all that it frees in a second.
const ROOMY_BYTES: usize = 256 << 20;

/// Freed memory is kept for a second, which saves page faults. Under a flood that is about 50 MiB, which a small node
/// cannot spare. Call this before there are other threads.
#[allow(unsafe_code, reason = "the allocator's options have no safe interface")]
pub fn fit_to(memory_bytes: usize) {
    if memory_bytes < ROOMY_BYTES {
        // SAFETY: it only stores a number, which no other thread is reading.
        unsafe { mi_option_set(PURGE_DELAY_MS, 10) }
    }
}
