//! The one budget behind all of a node's limits on memory.
//!
//! Each queue, cache and listener has a limit that suits it when nothing else is busy, and those add up to several times
//! `--memory`. So they all shrink together as the heap fills, whatever fills it.

/// A limit shrinks in so many steps, and never below one of them. What is left keeps every kind of work going.
const STEPS: usize = 16;
/// The program's own pages, which are 36 to 50 MiB, its stacks, the disk's buffers, and what the allocator keeps for each thread.
const OUTSIDE_THE_HEAP_BYTES: usize = 64 << 20;
/// At the least, each port still takes a few of its largest requests, and those do not shrink with the node. One with less than
/// this sets an eighth of the difference aside for them.
const ROOM_FOR_LARGE_REQUESTS_FROM_BYTES: usize = 512 << 20;
/// A node needs most of this beside its tables, with no callers at all.
const LEAST_RESERVE_BYTES: usize = 32 << 20;

/// How much of its limit each user of a node's memory may have just now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Headroom(usize);

impl Default for Headroom {
    fn default() -> Self {
        Self::AMPLE
    }
}

impl Headroom {
    /// All of it.
    pub const AMPLE: Self = Self(STEPS);
    /// The least.
    pub const LEAST: Self = Self(1);
    /// No less, but the heap has gone on growing, and callers have to be closed.
    pub const OVERDRAWN: Self = Self(0);

    /// Limits are whole until the heap has three eighths of its memory, and least at five eighths. The allocator needs
    /// what is beyond three quarters: under a flood it keeps a third more than is in use.
    pub fn of(heap_bytes: usize, memory_bytes: usize) -> Self {
        let for_requests = ROOM_FOR_LARGE_REQUESTS_FROM_BYTES.saturating_sub(memory_bytes) / 8;
        let bytes = memory_bytes - (OUTSIDE_THE_HEAP_BYTES + for_requests).min(memory_bytes / 8 * 3);
        if heap_bytes > bytes / 4 * 3 {
            return Self::OVERDRAWN;
        }
        let spare_bytes = (bytes / 8 * 5).saturating_sub(heap_bytes);
        Self((spare_bytes / (bytes / 4 / STEPS).max(1)).clamp(1, STEPS))
    }

    /// What limits that shut callers out go by, where the others only slow them. The node must hold `kept_bytes` of its
    /// heap whoever leaves, so those count for no more than a third of the memory. But once the heap is overdrawn with them,
    /// all else may have only a sixth.
    pub fn for_callers(heap_bytes: usize, kept_bytes: usize, memory_bytes: usize) -> Self {
        let reserve_bytes = LEAST_RESERVE_BYTES.max(memory_bytes / 6);
        if heap_bytes > kept_bytes + reserve_bytes && Self::of(heap_bytes, memory_bytes) == Self::OVERDRAWN {
            return Self::OVERDRAWN;
        }
        Self::of(heap_bytes.saturating_sub(kept_bytes.saturating_sub(memory_bytes / 3)), memory_bytes)
    }

    /// What is left of `limit`.
    pub fn of_limit(self, limit: usize) -> usize {
        limit - limit / STEPS * (STEPS - self.0.max(1))
    }

    /// What `bytes` count for against a limit that cannot itself be changed.
    pub fn charge_for(self, bytes: usize) -> usize {
        bytes.saturating_mul(STEPS) / self.0.max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_shrink_as_the_heap_fills_but_never_to_nothing() {
        let at = |mib: usize| Headroom::of(mib << 20, 512 << 20);
        assert_eq!([0, 168, 224, 280, 999].map(|mib| at(mib).of_limit(1600)), [1600, 1600, 800, 100, 100]);
        assert_eq!([0, 224, 999].map(|mib| at(mib).charge_for(100)), [100, 200, 1600]);
        assert_eq!([at(336), at(337)], [Headroom::LEAST, Headroom::OVERDRAWN]);
    }

    /// The allocator keeps a third more than is in use, and the program takes 48 MiB of any node.
    #[test]
    fn callers_are_closed_before_they_take_a_small_node_past_its_memory() {
        for memory in [128, 192, 256, 512] {
            let is_closed = |mib: &usize| Headroom::of(mib << 20, memory << 20) == Headroom::OVERDRAWN;
            let most = (0..memory).take_while(|mib| !is_closed(mib)).last().unwrap();
            assert!(most / 3 * 4 + 48 <= memory, "the heap takes {most} MiB of {memory}");
        }
    }

    /// A flood through every port takes the heap about 48 MiB past where limits are least.
    #[test]
    fn a_node_has_room_for_what_its_least_limits_still_let_in() {
        for memory in [256, 320, 384, 512] {
            let least =
                (0..memory).find(|mib| Headroom::of(mib << 20, memory << 20) == Headroom::LEAST).unwrap();
            assert!((least + 48) / 3 * 4 + 50 <= memory, "limits are least at {least} MiB of {memory}");
        }
    }

    #[test]
    fn what_a_node_must_keep_does_not_shut_callers_out() {
        let beside =
            |kept: usize, mib: usize| Headroom::for_callers((kept + mib) << 20, kept << 20, 512 << 20);
        assert_eq!([200, 999].map(|kept| beside(kept, 53).of_limit(16)), [8, 8]);
        assert_eq!([beside(999, 200), beside(0, 337)], [Headroom::OVERDRAWN; 2]);
    }

    /// Keys may have half of a node, and the allocator keeps a third more than callers use.
    #[test]
    fn callers_are_closed_before_they_take_a_node_that_is_full_of_keys_past_its_memory() {
        for (memory, kept) in [(512, 300), (2048, 1024), (2048, 1400), (16_384, 12_000)] {
            let is_closed = |mib: &usize| {
                Headroom::for_callers((kept + mib) << 20, kept << 20, memory << 20) == Headroom::OVERDRAWN
            };
            let most = (0..memory).find(is_closed).unwrap();
            assert!(most >= memory / 6, "callers have only {most} MiB of {memory}");
            assert!(kept + most / 3 * 4 + 48 < memory, "callers take {most} MiB beside {kept}, of {memory}");
        }
    }
}
