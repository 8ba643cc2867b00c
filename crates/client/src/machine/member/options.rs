//! What a member is asked for, and what it tells its application.

use std::time::Duration;

use tidelog_protocol::{Checkpoint, HashRange};

use crate::machine::{ReaderOptions, Records, Start};

/// How a member of a group behaves.
#[derive(Clone, Debug)]
pub struct GroupOptions {
    /// Where the group begins, if this member is the one that makes it.
    pub start: Start,
    /// Stop once the group has committed everything that was saved before this member joined. A member
    /// that has records to commit stops at the end of its own share, so that it can commit them.
    pub until_end: bool,
    /// Asking for the next event, or leaving, says that all records so far are processed, and may be
    /// committed. Without this, nothing but [`commit`](crate::GroupMember::commit) says so.
    pub auto_commit: bool,
    /// A member that is not asked for its next event for this long, and is [done with](crate::GroupMember::done_with) no
    /// more records, lets itself be replaced.
    pub longest_processing: Duration,
    /// What to call the member when the group is described.
    pub label: String,
    /// As [`ReaderOptions::eager`].
    pub eager: bool,
    /// As [`ReaderOptions::buffer_bytes`].
    pub buffer_bytes: usize,
}

impl Default for GroupOptions {
    fn default() -> Self {
        let ReaderOptions { start, until_end, eager, buffer_bytes, .. } = ReaderOptions::default();
        let (longest_processing, label) = (Duration::from_secs(300), String::new());
        Self { start, until_end, auto_commit: true, longest_processing, label, eager, buffer_bytes }
    }
}

/// What a member has for its application.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GroupEvent {
    /// Records of hashes that it owns.
    Records(Records),
    /// These hashes are now its own. Until it is next asked, the place to start from can be changed.
    Gained {
        /// The hashes, and where the group has got to with them.
        from: Checkpoint,
        /// Higher than any that an earlier owner of these hashes was given. A sink can store it, and
        /// refuse writes that come with a lower one.
        fence: u64,
    },
    /// These hashes are going to another member, and no more of their records will come. When it is next
    /// asked, it lets go. Those of their records that are not committed by then go to the new owner again.
    Lost(HashRange),
    /// The group took it for dead, and has handed on all its hashes from their last commit. Records
    /// since then are delivered again. It joins again by itself.
    Expelled,
}
