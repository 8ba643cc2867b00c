//! Partitions that were sealed before a time that is sought, though their last records are dated later.
//!
//! Clocks have then gone back, and nothing says whether they were fast or have become slow. So a record is always in the span that
//! its date is in. While that date has yet to come, it is in the span of its partition's seal too.

use tidelog_protocol::timing::CLOCK_SKEW;
use tidelog_protocol::{FastSet, PartitionId, Timestamp};

#[derive(Clone, Copy)]
pub(crate) struct Seal {
    pub id: PartitionId,
    pub last_saved_at: Timestamp,
    pub at: Timestamp,
}

#[derive(Debug, Default, PartialEq)]
pub(crate) struct Overdated {
    /// Their children may have records from before the time.
    pub all: FastSet<PartitionId>,
    /// Those of them whose last date has yet to come.
    pub in_the_future: FastSet<PartitionId>,
}

impl Overdated {
    /// `seals` are in the order in which they took place.
    pub fn beyond(time: Timestamp, seals: &[Seal], now: Timestamp) -> Self {
        let (mut found, mut sealed_by) = (Self::default(), now);
        for seal in seals.iter().rev() {
            let is_seal_misdated = seal.at - sealed_by > CLOCK_SKEW;
            sealed_by = sealed_by.min(seal.at);
            if seal.last_saved_at >= time && (seal.at < time || is_seal_misdated) {
                found.all.insert(seal.id);
                if sealed_by < time && seal.last_saved_at - now > CLOCK_SKEW {
                    found.in_the_future.insert(seal.id);
                }
            }
        }
        found
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the first of these, each a last record and a seal in seconds, is in the future, and overdated at all for 100 s.
    fn judge(dates: &[(u64, u64)], now: u64) -> (bool, bool) {
        let at = |seconds| Timestamp(seconds * 1000);
        let seal =
            |(id, &(last, sealed))| Seal { id: PartitionId(id), last_saved_at: at(last), at: at(sealed) };
        let found = Overdated::beyond(at(100), &Vec::from_iter((0..).zip(dates).map(seal)), at(now));
        (found.in_the_future.contains(&PartitionId(0)), found.all.contains(&PartitionId(0)))
    }

    #[test]
    fn only_a_date_beyond_both_its_seal_and_the_present_is_disbelieved() {
        assert_eq!(judge(&[(900, 90)], 200), (true, true));
        assert_eq!(judge(&[(101, 99)], 200), (false, true));
        assert_eq!(judge(&[(900, 100)], 200), (false, false));
        assert_eq!(judge(&[(99, 50)], 200), (false, false));
    }

    #[test]
    fn a_seal_took_place_before_the_later_ones_and_the_present() {
        assert_eq!(judge(&[(900, 901)], 200), (false, true));
        assert_eq!(judge(&[(900, 901), (50, 50)], 200), (true, true));
        assert_eq!(judge(&[(900, 901), (150, 150)], 1000), (false, true));
        assert_eq!(judge(&[(900, 901)], 1000), (false, false));
    }

    /// At 130 s every clock went back by 40.
    #[test]
    fn clocks_that_step_back_together_refute_no_date_that_has_come() {
        assert_eq!(judge(&[(130, 90)], 200), (false, true));
    }
}
