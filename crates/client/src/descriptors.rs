//! For clients that share a process with a node, and must leave it descriptors for its files.

use std::sync::OnceLock;

static SPARE: OnceLock<fn() -> usize> = OnceLock::new();

/// From now on no client of this process dials while `spare` gives zero. Such a dial fails, and is tried again later.
pub fn ration_descriptors(spare: fn() -> usize) {
    SPARE.get_or_init(|| spare);
}

/// At most how many more connections this process's clients may make.
pub fn spare_descriptors() -> usize {
    SPARE.get().map_or(usize::MAX, |spare| spare())
}
