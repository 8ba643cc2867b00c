//! The program's allocator, which keeps count, and how long it may keep memory that has been freed.

use std::alloc::{GlobalAlloc, Layout};

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t, mi_option_use_numa_nodes};
use mimalloc::MiMalloc;
use tidelog_protocol::Headroom;
use tidelog_protocol::timing::{HEARTBEAT, POLL};
use tidelog_server::{count_allocation, headroom};

#[global_allocator]
static ALLOCATOR: Counted = Counted;

struct Counted;

// SAFETY: each call is passed on unchanged, and counting neither allocates nor unwinds. A failure aborts the process.
#[allow(unsafe_code, reason = "an allocator has no safe interface")]
unsafe impl GlobalAlloc for Counted {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count_allocation(layout.size() as isize);
        unsafe { MiMalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count_allocation(layout.size() as isize);
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count_allocation(-(layout.size() as isize));
        unsafe { MiMalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        count_allocation(bytes as isize - layout.size() as isize);
        unsafe { MiMalloc.realloc(block, layout, bytes) }
    }
}

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY_MS: mi_option_t = mi_option_use_numa_nodes - 1;
/// `mi_option_disallow_arena_alloc`.
const NO_ARENAS: mi_option_t = mi_option_use_numa_nodes + 10;
/// With this much, a node has room for all that it frees in a second.
const ROOMY_BYTES: usize = 256 << 20;

/// The allocator fills its first arena first. So it has none until the program knows whether it is a node, and how large.
/// Call this before there are other threads.
#[allow(unsafe_code, reason = "the allocator's options have no safe interface")]
pub fn allow_arenas(is_allowed: bool) {
    // SAFETY: it only stores a number, which no other thread is reading.
    unsafe { mi_option_set(NO_ARENAS, (!is_allowed).into()) };
}

/// Freed memory is kept for a second, which saves page faults. Under a flood that is about 50 MiB, which a small node
/// cannot spare, and nor can one whose heap is filling. Call this before there are other threads.
#[allow(unsafe_code, reason = "the allocator's options have no safe interface")]
pub fn fit_to(memory_bytes: usize) {
    allow_arenas(true);
    if memory_bytes < ROOMY_BYTES {
        // SAFETY: it only stores a number, which no other thread is reading.
        return unsafe { mi_option_set(PURGE_DELAY_MS, 10) };
    }
    #[cfg(target_os = "linux")]
    begin_with_huge_pages(memory_bytes / 4);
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

/// Has the first so much of the heap in huge pages, if the system has them. A node looks all over its tables, and on a virtual
/// machine each miss of the TLB takes two walks. These pages are never given back, since that would split them.
#[allow(unsafe_code, reason = "neither the allocator's arenas nor advice on memory has a safe interface")]
#[cfg(target_os = "linux")]
fn begin_with_huge_pages(bytes: usize) {
    unsafe extern "C" {
        fn mi_manage_os_memory(
            start: *mut libc::c_void,
            bytes: usize,
            is_committed: bool,
            is_pinned: bool,
            is_zero: bool,
            numa_node: libc::c_int,
        ) -> bool;
    }
    let (rights, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: the mapping is new, holds zeroes, is never unmapped, and is used by the allocator alone.
    unsafe {
        let start = libc::mmap(std::ptr::null_mut(), bytes, rights, flags, -1, 0);
        if start != libc::MAP_FAILED && libc::madvise(start, bytes, libc::MADV_HUGEPAGE) == 0 {
            mi_manage_os_memory(start, bytes, true, true, true, -1);
        }
    }
}

/// Faults so much of the heap in ahead of its use, as huge pages if the system has them, and keeps all that is freed from then
/// on. A benchmark's worker looks all over large tables, and must not stop for the kernel while it times records.
/// Call this only while no other thread is running.
#[allow(unsafe_code, reason = "neither the allocator's options nor advice on memory has a safe interface")]
pub fn prepare_heap(bytes: usize) {
    // SAFETY: it only stores a number, which no other thread is reading.
    unsafe { mi_option_set(PURGE_DELAY_MS, -1) };
    let mut block = Vec::<u8>::with_capacity(bytes);
    #[cfg(target_os = "linux")]
    {
        let ahead = block.as_ptr().align_offset(rustix::param::page_size()).min(bytes);
        let pages = &mut block.spare_capacity_mut()[ahead..];
        // SAFETY: this advice changes no contents.
        unsafe { libc::madvise(pages.as_mut_ptr().cast(), pages.len(), libc::MADV_HUGEPAGE) };
    }
    block.resize(bytes, 1);
    std::hint::black_box(block);
}

#[cfg(test)]
mod tests {
    #[test]
    #[allow(unsafe_code, reason = "an allocator has no safe interface")]
    fn a_block_of_middling_size_is_not_rounded_up_to_a_size_of_the_large_pages() {
        let block = std::hint::black_box(vec![1_u8; 150 << 10]);
        // SAFETY: the block is mimalloc's, and is alive.
        assert!(unsafe { libmimalloc_sys::mi_usable_size(block.as_ptr().cast()) } < 160 << 10);
    }
}
