//! For clients that share a process with a node, and must leave it descriptors and memory.

use std::sync::OnceLock;

use tidelog_protocol::Headroom;

static SPARE: OnceLock<fn() -> usize> = OnceLock::new();
static HEADROOM: OnceLock<fn() -> Headroom> = OnceLock::new();

/// From now on no client of this process dials while `spare` gives zero. Such a dial fails, and is tried again later.
pub fn ration_descriptors(spare: fn() -> usize) {
    SPARE.get_or_init(|| spare);
}

/// At most how many more connections this process's clients may make.
pub fn spare_descriptors() -> usize {
    SPARE.get().map_or(usize::MAX, |spare| spare())
}

/// From now on the buffers that this process's gateways share among their callers shrink with `headroom`.
pub fn ration_memory(headroom: fn() -> Headroom) {
    HEADROOM.get_or_init(|| headroom);
}

/// How much of its limit such a buffer may have just now.
pub fn headroom() -> Headroom {
    HEADROOM.get().map_or(Headroom::AMPLE, |headroom| headroom())
}
