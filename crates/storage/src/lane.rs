//! The kinds of slow work, by the order that each needs.

/// Which jobs may run beside which.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Writes that acknowledgements wait for. There is never more than one.
    Wal,
    /// Chunks on their way to their segments. Any number may run at once, and the more do, the more of their
    /// syncs the disk can share.
    Chunks,
    /// All other changes to the disk. They must run one at a time, in the order given.
    Write,
    /// Reads, in any order and any number at once.
    Read,
}
