//! Buffers for bytes on their way out, which all of a thread's clients take turns with.
//!
//! A client's own buffer would have left the cache between two of its sends, and would be kept while the client is idle.

use std::cell::RefCell;

const MOST_BUFFERS: usize = 4;
const MOST_BYTES: usize = 512 << 10;

thread_local!(static SPARE: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) });

/// An empty buffer.
pub(crate) fn take() -> Vec<u8> {
    SPARE.with_borrow_mut(Vec::pop).unwrap_or_default()
}

pub(crate) fn give_back(mut buffer: Vec<u8>) {
    buffer.clear();
    SPARE.with_borrow_mut(|spare| {
        if is_small(&buffer) && spare.len() < MOST_BUFFERS {
            spare.push(buffer);
        }
    });
}

/// Whether the buffer has memory, and so little that the thread would keep it.
pub(crate) fn is_small(buffer: &Vec<u8>) -> bool {
    (1..=MOST_BYTES).contains(&buffer.capacity())
}
