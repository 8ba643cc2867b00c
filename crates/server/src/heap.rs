//! How much of the heap is in use, and so how much [`Headroom`] the node has.
//!
//! It is measured, and not added up from what each part believes that it holds. So connections, libraries' buffers, the
//! map and groups' offsets all count.

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicIsize, AtomicUsize};

use tidelog_protocol::Headroom;

/// The first threads each have one, and all later ones share the last.
const TALLIES: usize = 128;
/// A tally joins the total once it is this large, so that threads seldom write to the same cache line.
const TALLY_BYTES: usize = 16 << 10;

#[repr(align(128))]
struct Count(AtomicIsize);

static TOTAL: Count = Count(AtomicIsize::new(0));
/// They outlive their threads, so nothing is lost when one ends.
static PENDING: [Count; TALLIES] = [const { Count(AtomicIsize::new(0)) }; TALLIES];
/// What the node last said that it must hold, whoever leaves.
static KEPT: AtomicUsize = AtomicUsize::new(0);
static THREADS: AtomicUsize = AtomicUsize::new(0);
/// `--memory`, once the process is a node.
static LIMIT: OnceLock<usize> = OnceLock::new();

thread_local! {
    static NUMBER: Cell<usize> = const { Cell::new(0) };
}

/// For the program's allocator to call, with what it has given out or, below zero, taken back. It allocates nothing.
#[inline]
pub fn count_allocation(bytes: isize) {
    if NUMBER.get() == 0 {
        NUMBER.set(THREADS.fetch_add(1, Relaxed) + 1);
    }
    let Count(tally) = &PENDING[NUMBER.get().min(TALLIES) - 1];
    // A locked instruction waits for every earlier store, and a busy node's stores mostly miss the cache.
    let sum = if NUMBER.get() < TALLIES {
        let sum = tally.load(Relaxed).wrapping_add(bytes);
        tally.store(sum, Relaxed);
        sum
    } else {
        tally.fetch_add(bytes, Relaxed).wrapping_add(bytes)
    };
    if sum.unsigned_abs() >= TALLY_BYTES {
        TOTAL.0.fetch_add(tally.swap(0, Relaxed), Relaxed);
    }
}

pub(crate) fn set_limit(memory_bytes: usize) {
    LIMIT.get_or_init(|| memory_bytes);
}

pub(crate) fn set_kept(bytes: usize) {
    KEPT.store(bytes, Relaxed);
}

/// To within two megabytes.
pub(crate) fn bytes() -> usize {
    TOTAL.0.load(Relaxed).max(0) as usize
}

/// How much of its limit each user of the node's memory may have just now.
pub fn headroom() -> Headroom {
    LIMIT.get().map_or(Headroom::AMPLE, |limit| Headroom::of(bytes(), *limit))
}

/// The same for connections, which are refused or closed only if that can help.
pub(crate) fn headroom_for_callers() -> Headroom {
    LIMIT.get().map_or(Headroom::AMPLE, |limit| Headroom::for_callers(bytes(), KEPT.load(Relaxed), *limit))
}
