//! Telling a file that its holders cannot repair from one that they have yet to.

use std::collections::BTreeSet;

use tidelog_protocol::timing::RECENT;
use tidelog_protocol::{Instant, NodeId};

/// Tries in a row that have all got stuck with no gain, and in which the same holders were silent.
#[derive(Debug)]
pub struct DeadEnd {
    /// When the first got stuck.
    pub since: Instant,
    /// The holders that have not answered. They may have what is needed.
    pub unheard: BTreeSet<NodeId>,
    /// One of the tries has searched everywhere, from the start of the file.
    pub(crate) is_certain: bool,
}

impl DeadEnd {
    /// Holders that are busy, or are repairing their own copies, get some time first.
    pub(crate) fn is_due_a_last_try(&self, now: Instant) -> bool {
        !self.is_certain && now - self.since >= RECENT
    }
}
