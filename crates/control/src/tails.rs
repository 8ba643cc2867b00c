//! When a forced seal or a restore may keep the end of a log that is not known to be committed.
//!
//! A later leader may have saved other records at those offsets, and readers may have seen them. To keep such a tail would
//! give one offset two records. So it is kept only where nothing can have replaced it. Otherwise its node sets it aside.

use tidelog_protocol::Ending;

use crate::Remains;

/// Each committed entry is on a majority. If the `sound` logs meet every majority, the best by Raft's order has them all.
/// A sole replica's entries are never replaced.
pub(crate) fn meet_every_majority(sound: usize, replicas: usize) -> bool {
    replicas == 1 || 2 * sound >= replicas
}

/// Whether `log` is the start of the one with the `real` ending. It is if its last entry is from the same leader.
pub(crate) fn leads_to(log: &Remains, real: &Ending) -> bool {
    let last = log.ending.position;
    last.term == real.position.term && last <= real.position
}
