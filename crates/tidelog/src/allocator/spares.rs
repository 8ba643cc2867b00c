//! Small blocks that the main thread has just freed, kept for its next allocations.
//!
//! mimalloc uses up a page's other free blocks before it reuses one, and reads each to find the next. A node's loop has
//! lost those from the processor's cache by then, so each allocation waited for memory. These stacks give back the
//! block that was freed last, and never read it. `journal/paying-for-each-peer.md` has the figures.

use std::alloc::Layout;
use std::cell::Cell;
use std::ptr::null_mut;

/// Every small block is aligned to this, and its size is a multiple of it.
const GRAIN: usize = 16;
const LARGEST_BYTES: usize = 2 << 10;
const CLASSES: usize = Class::of_size(LARGEST_BYTES).number + 1;
/// With every stack full, they hold 0.8 MiB.
const DEPTH: usize = 64;

thread_local!(static OWN: Cell<Option<&'static Spares>> = const { Cell::new(None) });

/// A size that small blocks are rounded up to, on every thread, so that any of them can stand in for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Class {
    number: usize,
    bytes: usize,
}

impl Class {
    #[inline]
    pub fn of(layout: Layout) -> Option<Self> {
        (layout.size() <= LARGEST_BYTES && layout.align() <= GRAIN).then(|| Self::of_size(layout.size()))
    }

    /// Each doubling has four classes, as in mimalloc.
    #[inline]
    const fn of_size(bytes: usize) -> Self {
        let last_grain = bytes.saturating_sub(1) / GRAIN;
        let shift = (last_grain | 4).ilog2() as usize - 2;
        let step = last_grain >> shift;
        Self { number: 4 * shift + step, bytes: ((step + 1) << shift) * GRAIN }
    }

    #[inline]
    pub fn bytes(self) -> usize {
        self.bytes
    }
}

pub(super) struct Spares {
    heights: [Cell<u8>; CLASSES],
    stacks: [[Cell<*mut u8>; DEPTH]; CLASSES],
}

impl Spares {
    /// Gives this thread its stacks. They are never freed, so it should last as long as the process.
    pub fn keep_on_this_thread() {
        let stacks = [const { [const { Cell::new(null_mut()) }; DEPTH] }; CLASSES];
        OWN.set(Some(Box::leak(Box::new(Self { heights: Default::default(), stacks }))));
    }

    #[inline]
    pub fn take(class: Class) -> Option<*mut u8> {
        let Self { heights, stacks } = OWN.get()?;
        let height = heights[class.number].get().checked_sub(1)?;
        heights[class.number].set(height);
        Some(stacks[class.number][usize::from(height)].get())
    }

    /// Returns whether there was room for it.
    #[inline]
    pub fn keep(class: Class, block: *mut u8) -> bool {
        let Some(Self { heights, stacks }) = OWN.get() else { return false };
        let height = &heights[class.number];
        let Some(place) = stacks[class.number].get(usize::from(height.get())) else { return false };
        place.set(block);
        height.update(|height| height + 1);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_class_has_one_size_which_holds_all_its_blocks() {
        let mut sizes = [None; CLASSES];
        for bytes in 1..=LARGEST_BYTES {
            let class = Class::of_size(bytes);
            assert!((bytes..bytes + GRAIN.max(bytes / 4)).contains(&class.bytes), "{bytes}: {class:?}");
            assert_eq!(*sizes[class.number].get_or_insert(class.bytes), class.bytes);
        }
    }

    #[test]
    fn reused_blocks_keep_their_contents_apart_and_are_zeroed_on_request() {
        Spares::keep_on_this_thread();
        let mut lists = vec![Vec::new(); 3 * DEPTH];
        for round in 0..3 * LARGEST_BYTES {
            for (list, byte) in lists.iter_mut().zip(1u8..) {
                list.reserve_exact(1);
                list.push(byte);
            }
            assert!(std::hint::black_box(vec![0u8; round]).iter().all(|byte| *byte == 0));
            let wide = std::hint::black_box(vec![1u128; round % 200 + 1]);
            assert!(wide.as_ptr().is_aligned());
        }
        assert!(lists.iter().zip(1u8..).all(|(list, byte)| list.iter().all(|it| *it == byte)));
    }
}
