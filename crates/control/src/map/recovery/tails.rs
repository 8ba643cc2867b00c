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
/// One that has just the same records will do too: a later leader may have added an entry after the seal.
pub fn leads_to(log: &Remains, real: &Ending) -> bool {
    let last = log.ending.position;
    let has_the_same_records = (log.ending.offset, log.ending.digest) == (real.offset, real.digest);
    has_the_same_records || last.term == real.position.term && last <= real.position
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::{Digest, LogPosition, PartitionId};

    use super::*;

    #[test]
    fn a_log_that_has_had_another_leader_since_its_seal_is_the_real_one() {
        let ending = |term, index, digest| Ending {
            position: LogPosition { term, index },
            digest: Digest(digest),
            ..Ending::empty_at(137)
        };
        let log = |ending| Remains { partition: PartitionId(1), start: Some(0), is_sealed: true, ending };
        assert!(leads_to(&log(ending(3, 29, 7)), &ending(2, 28, 7)));
        assert!(!leads_to(&log(ending(3, 29, 8)), &ending(2, 28, 7)));
    }
}
