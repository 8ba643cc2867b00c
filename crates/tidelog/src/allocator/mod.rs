//! The program's allocator, which keeps count, and how long it may keep memory that has been freed.

mod spares;

use std::alloc::{GlobalAlloc, Layout};

use libmimalloc_sys::{
    mi_collect, mi_free, mi_malloc, mi_option_set, mi_option_t, mi_option_use_numa_nodes, mi_zalloc,
};
use mimalloc::MiMalloc;
use tidelog_protocol::Headroom;
use tidelog_protocol::timing::{HEARTBEAT, POLL};
use tidelog_server::{count_allocation, headroom};

use self::spares::{Class, Spares};

#[global_allocator]
static ALLOCATOR: Counted = Counted;

struct Counted;

// SAFETY: every block is mimalloc's, which frees one by its address alone. A block whose layout has a class is at least
// as large as that class, on any thread, and mimalloc aligns such a size to 16. So a spare suits any layout of its class.
// Neither the spares nor the count allocate or unwind.
#[allow(unsafe_code, reason = "an allocator has no safe interface")]
unsafe impl GlobalAlloc for Counted {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count_allocation(layout.size() as isize);
        match Class::of(layout) {
            Some(class) => Spares::take(class).unwrap_or_else(|| unsafe { mi_malloc(class.bytes()).cast() }),
            None => unsafe { MiMalloc.alloc(layout) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count_allocation(layout.size() as isize);
        match Class::of(layout) {
            Some(class) => unsafe { mi_zalloc(class.bytes()).cast() },
            None => unsafe { MiMalloc.alloc_zeroed(layout) },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count_allocation(-(layout.size() as isize));
        if !Class::of(layout).is_some_and(|class| Spares::keep(class, block)) {
            unsafe { mi_free(block.cast()) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller vouches for this layout.
        let new_layout = unsafe { Layout::from_size_align_unchecked(bytes, layout.align()) };
        let class = Class::of(new_layout);
        if class.is_none() || class == Class::of(layout) {
            count_allocation(bytes as isize - layout.size() as isize);
            return if class.is_some() { block } else { unsafe { MiMalloc.realloc(block, layout, bytes) } };
        }
        let moved = unsafe { self.alloc(new_layout) };
        if !moved.is_null() {
            unsafe { moved.copy_from_nonoverlapping(block, layout.size().min(bytes)) };
            unsafe { self.dealloc(block, layout) };
        }
        moved
    }
}

/// Makes allocation cheaper on the main thread, which runs a node's loop or a benchmark's worker.
pub fn favour_this_thread() {
    Spares::keep_on_this_thread();
    tidelog_server::keep_own_tally();
}

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY_MS: mi_option_t = mi_option_use_numa_nodes - 1;
/// With this much, a node has room for all that it frees in a second.
const ROOMY_BYTES: usize = 256 << 20;

/// Freed memory is kept for a second, which saves page faults. Under a flood that is about 50 MiB, which a small node
/// cannot spare, and nor can one whose heap is filling. Call this before there are other threads.
#[allow(unsafe_code, reason = "the allocator's options have no safe interface")]
pub fn fit_to(memory_bytes: usize) {
    if memory_bytes < ROOMY_BYTES {
        // SAFETY: it only stores a number, which no other thread is reading.
        return unsafe { mi_option_set(PURGE_DELAY_MS, 10) };
    }
    std::thread::spawn(|| {
        // It does nothing for a thread that has never allocated.
        std::hint::black_box(Box::new(0));
        loop {
            std::thread::sleep(HEARTBEAT);
            while headroom() < Headroom::AMPLE {
                // SAFETY: any thread may call it at any time.
                unsafe { mi_collect(true) };
                std::thread::sleep(POLL);
            }
        }
    });
}
