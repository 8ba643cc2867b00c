//! The blocks that a busy thread has just freed, which are the next that it is given.
//!
//! mimalloc hands a freed block out again only after all the others of its page, and then reads it to find the next. So nearly every
//! allocation waited for memory, and so did the first writes to it. These stacks touch no block, and give the one most likely to be in the cache.

use std::cell::Cell;

/// Every block of a class is aligned to this.
pub const ALIGNMENT: usize = 16;
const LARGEST_BYTES: usize = 64 << 10;
/// Up to here classes are [`ALIGNMENT`] apart. Then there are four to each doubling, as in mimalloc, so rounding wastes nothing more.
const EVEN_UP_TO_BYTES: usize = 4 * ALIGNMENT;
const CLASSES: usize = 4 * (1 + (LARGEST_BYTES / EVEN_UP_TO_BYTES).ilog2() as usize);
/// A thread keeps so many of a class, and at most [`LARGEST_BYTES`] of it. That is under 2 MiB in all.
const DEPTH: usize = 64;

thread_local!(static STACKS: Cell<Option<&'static Stacks>> = const { Cell::new(None) });

struct Stacks {
    counts: [Cell<u8>; CLASSES],
    blocks: [[Cell<*mut u8>; DEPTH]; CLASSES],
}

/// From now on the calling thread keeps some of what it frees. It must last as long as the process, since those are never given back.
pub fn keep_on_this_thread() {
    if STACKS.get().is_none() {
        let blocks = [const { [const { Cell::new(std::ptr::null_mut()) }; DEPTH] }; CLASSES];
        STACKS.set(Some(Box::leak(Box::new(Stacks { counts: [const { Cell::new(0) }; CLASSES], blocks }))));
    }
}

/// Blocks that can stand in for each other. Every thread allocates them at their class's size, since any may free them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Class {
    number: usize,
    pub bytes: usize,
}

impl Class {
    /// There is none for a large block, or one with an unusual alignment.
    #[inline]
    pub fn of(bytes: usize, alignment: usize) -> Option<Self> {
        let last = bytes.wrapping_sub(1);
        (last < LARGEST_BYTES && alignment <= ALIGNMENT).then(|| {
            let step_bits = (last | EVEN_UP_TO_BYTES).ilog2() - 2;
            let steps = last >> step_bits;
            Self {
                number: 4 * (step_bits - ALIGNMENT.ilog2()) as usize + steps,
                bytes: (steps + 1) << step_bits,
            }
        })
    }

    /// The block that this thread kept last.
    #[inline]
    pub fn take(self) -> Option<*mut u8> {
        let stacks = STACKS.get()?;
        let left = stacks.counts[self.number].get().checked_sub(1)?;
        stacks.counts[self.number].set(left);
        Some(stacks.blocks[self.number][usize::from(left)].get())
    }

    /// Says whether this thread has kept the block.
    #[inline]
    pub fn keep(self, block: *mut u8) -> bool {
        let Some(stacks) = STACKS.get() else { return false };
        let count = usize::from(stacks.counts[self.number].get());
        let has_room = count < DEPTH && (count + 1) * self.bytes <= LARGEST_BYTES;
        if has_room {
            stacks.blocks[self.number][count].set(block);
            stacks.counts[self.number].set(count as u8 + 1);
        }
        has_room
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_class_has_one_size_which_holds_all_of_its_blocks() {
        let mut last = Class::of(1, 1).unwrap();
        for bytes in 1..=LARGEST_BYTES {
            let class = Class::of(bytes, ALIGNMENT).unwrap();
            assert!(class.bytes >= bytes && class.bytes.is_multiple_of(ALIGNMENT));
            assert!(class == last || (class.number, bytes) == (last.number + 1, last.bytes + 1));
            last = class;
        }
        assert_eq!(last.number, CLASSES - 1);
        assert_eq!([Class::of(LARGEST_BYTES + 1, 1), Class::of(64, 2 * ALIGNMENT)], [None; 2]);
    }
}
