//! The program's allocator, which keeps count, and how long it may keep memory that has been freed.

mod recent;

use std::alloc::{GlobalAlloc, Layout};
use std::sync::OnceLock;

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t, mi_option_use_numa_nodes};
use mimalloc::MiMalloc;
use tidelog_protocol::Headroom;
use tidelog_protocol::timing::{HEARTBEAT, POLL};
use tidelog_server::{count_allocation, headroom};

use self::recent::{ALIGNMENT, Class};

#[global_allocator]
static ALLOCATOR: Counted = Counted;

struct Counted;

/// What mimalloc is asked for in place of `layout`.
#[inline]
fn rounded(layout: Layout) -> Layout {
    let class = Class::of(layout.size(), layout.align());
    class.and_then(|class| Layout::from_size_align(class.bytes, ALIGNMENT).ok()).unwrap_or(layout)
}

// SAFETY: every block is mimalloc's, of its rounded layout. One that is kept has been freed, and is given out once, for a layout that
// rounds to the same. Neither counting nor keeping allocates or unwinds. A failure aborts the process.
#[allow(unsafe_code, reason = "an allocator has no safe interface")]
unsafe impl GlobalAlloc for Counted {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count_allocation(layout.size() as isize);
        let kept = Class::of(layout.size(), layout.align()).and_then(Class::take);
        kept.unwrap_or_else(|| unsafe { MiMalloc.alloc(rounded(layout)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count_allocation(layout.size() as isize);
        let kept = Class::of(layout.size(), layout.align()).and_then(Class::take);
        let cleared = kept.inspect(|block| unsafe { block.write_bytes(0, layout.size()) });
        cleared.unwrap_or_else(|| unsafe { MiMalloc.alloc_zeroed(rounded(layout)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count_allocation(-(layout.size() as isize));
        if !Class::of(layout.size(), layout.align()).is_some_and(|class| class.keep(block)) {
            unsafe { MiMalloc.dealloc(block, rounded(layout)) };
            on_freed(layout.size());
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        let wanted = unsafe { Layout::from_size_align_unchecked(bytes, layout.align()) };
        let class = Class::of(bytes, layout.align());
        if class == Class::of(layout.size(), layout.align()) {
            count_allocation(bytes as isize - layout.size() as isize);
            if class.is_some() {
                return block;
            }
            let moved = unsafe { MiMalloc.realloc(block, layout, bytes) };
            if moved != block {
                on_freed(layout.size());
            }
            return moved;
        }
        unsafe {
            let moved = self.alloc(wanted);
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, bytes.min(layout.size()));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

/// Requests and answers of this size and more are most of what a flood frees.
const LARGE_BYTES: usize = 512 << 10;
/// With less headroom than this, whoever frees a large block has the allocator give back all that is free.
static GIVES_BACK_BELOW: OnceLock<Headroom> = OnceLock::new();

/// What is freed within a delay grows with the cores' number and speed, and a thread that is to end the delay may not be running.
#[inline]
fn on_freed(bytes: usize) {
    if bytes >= LARGE_BYTES && GIVES_BACK_BELOW.get().is_some_and(|line| headroom() < *line) {
        give_back();
    }
}

#[allow(unsafe_code, reason = "the allocator's collection has no safe interface")]
fn give_back() {
    // SAFETY: any thread may call it at any time.
    unsafe { mi_collect(true) };
}

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY_MS: mi_option_t = mi_option_use_numa_nodes - 1;
/// `mi_option_disallow_arena_alloc`.
const NO_ARENAS: mi_option_t = mi_option_use_numa_nodes + 10;
/// With this much, the 30% that the heap leaves has room for the program, for all that it frees in a second, and for what its threads keep.
const ROOMY_BYTES: usize = 384 << 20;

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
    GIVES_BACK_BELOW
        .get_or_init(|| if memory_bytes < ROOMY_BYTES { Headroom::AMPLE } else { Headroom::LEAST });
    if memory_bytes < ROOMY_BYTES {
        // SAFETY: it only stores a number, which no other thread is reading.
        unsafe { mi_option_set(PURGE_DELAY_MS, 10) };
    } else {
        #[cfg(target_os = "linux")]
        begin_with_huge_pages(memory_bytes / 4);
        tidelog_server::prepare_busy_threads_with(recent::keep_on_this_thread);
    }
    std::thread::spawn(|| {
        // It does nothing for a thread that has never allocated.
        std::hint::black_box(Box::new(0));
        loop {
            std::thread::sleep(HEARTBEAT);
            while headroom() < Headroom::AMPLE {
                give_back();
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
    recent::keep_on_this_thread();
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
    fn a_busy_thread_gets_back_the_block_that_it_freed_last_and_loses_no_byte() {
        super::recent::keep_on_this_thread();
        let first = std::hint::black_box(vec![7_u8; 5000]);
        let freed = first.as_ptr().addr();
        drop(first);
        let mut block = std::hint::black_box(vec![0_u8; 4500]);
        assert_eq!((block.as_ptr().addr(), &block[..]), (freed, &[0; 4500][..]));
        block.clear();
        for bytes in [1, 16, 17, 3000, 3001, 70_000, 200_000, 65_536, 9] {
            block.reserve_exact(usize::saturating_sub(bytes, block.len()));
            block.extend((block.len()..bytes).map(|at| (at % 251) as u8));
            block.truncate(bytes);
            block.shrink_to_fit();
            assert!(block.iter().copied().eq((0..bytes).map(|at| (at % 251) as u8)));
        }
    }

    #[test]
    #[allow(unsafe_code, reason = "an allocator has no safe interface")]
    fn a_block_of_middling_size_is_not_rounded_up_to_a_size_of_the_large_pages() {
        let block = std::hint::black_box(vec![1_u8; 150 << 10]);
        // SAFETY: the block is mimalloc's, and is alive.
        assert!(unsafe { libmimalloc_sys::mi_usable_size(block.as_ptr().cast()) } < 160 << 10);
    }
}
