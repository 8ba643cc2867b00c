//! Whether the followers that have readers here keep up with their leaders.
//!
//! A reader cannot tell a quiet partition from a follower that gets nothing, so the follower says when it is behind. That
//! bears only on how soon records arrive: whatever a follower sends is committed.

use std::time::Duration;

use tidelog_protocol::timing::{HEARTBEAT, REQUEST_TIMEOUT, RETRY};
use tidelog_protocol::{FastMap, Instant, NodeId, PartitionId};

const REVIEW_EVERY: Duration = RETRY;
/// With more partitions than this, reviews are further apart, so that they take no more of the node's time.
const MOST_REVIEWED: usize = 512;
/// A follower may lack a committed entry, or a leader, for this long. A healthy sync or election takes far less.
const MOST_LAG: Duration = HEARTBEAT;
/// One long turn counts as overload for half of this, and must not move every reader to another zone.
const MOST_STRAIN: Duration = REQUEST_TIMEOUT;

/// How a replica that does not lead its open partition is getting on.
#[derive(Clone, Copy, Debug, Default)]
pub struct Headway {
    /// Whom it follows.
    pub leader: Option<NodeId>,
    /// The index of the last entry that it has applied and synced.
    pub applied: u64,
    /// The highest index that it has heard is committed.
    pub committed: u64,
    /// Its leader may be committing without its knowledge, or its node is unwell.
    pub is_cut_off: bool,
    /// Its node is short of time, or its link to clients is full.
    pub is_strained: bool,
}

#[derive(Default)]
pub(super) struct Following {
    lags: FastMap<PartitionId, Lag>,
    review_at: Instant,
}

#[derive(Default)]
struct Lag {
    /// A committed index that it has yet to apply, and since when.
    owed: Option<(u64, Instant)>,
    leaderless_since: Option<Instant>,
    strained_since: Option<Instant>,
}

impl Following {
    pub fn watch(&mut self, partition: PartitionId) {
        self.lags.entry(partition).or_default();
    }

    pub fn wake_at(&self) -> Instant {
        if self.lags.is_empty() { Instant::NEVER } else { self.review_at }
    }

    /// If a review is due, gives those that are behind, with their leaders. One that has no `headway` is watched no more.
    pub fn review(
        &mut self,
        now: Instant,
        mut headway: impl FnMut(PartitionId) -> Option<Headway>,
    ) -> Vec<(PartitionId, Option<NodeId>)> {
        let mut behind = Vec::new();
        if self.wake_at() <= now {
            self.review_at = now + REVIEW_EVERY * self.lags.len().div_ceil(MOST_REVIEWED) as u32;
            self.lags.retain(|&partition, lag| {
                let Some(headway) = headway(partition) else { return false };
                behind.extend(lag.is_behind(now, headway).then_some((partition, headway.leader)));
                true
            });
        }
        behind
    }
}

impl Lag {
    fn is_behind(&mut self, now: Instant, headway: Headway) -> bool {
        self.owed.take_if(|(index, _)| *index <= headway.applied);
        if headway.committed > headway.applied {
            self.owed.get_or_insert((headway.committed, now));
        }
        self.leaderless_since = headway.leader.is_none().then(|| self.leaderless_since.unwrap_or(now));
        self.strained_since = headway.is_strained.then(|| self.strained_since.unwrap_or(now));
        let has_lasted = |since: Option<Instant>, limit| since.is_some_and(|since| now - since >= limit);
        headway.is_cut_off
            || has_lasted(self.owed.map(|(_, since)| since), MOST_LAG)
            || has_lasted(self.leaderless_since, MOST_LAG)
            || has_lasted(self.strained_since, MOST_STRAIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first of 100 reviews to find it behind.
    fn first_behind(headway: impl Fn(u64) -> Headway) -> Option<u32> {
        let mut lag = Lag::default();
        (0..100).find(|&review| lag.is_behind(Instant(0) + REVIEW_EVERY * review, headway(review.into())))
    }

    #[test]
    fn a_busy_follower_is_behind_only_if_one_entry_is_owed_for_long() {
        let led = Headway { leader: Some(NodeId(1)), ..Headway::default() };
        assert_eq!(first_behind(|n| Headway { applied: n, committed: n + 2, ..led }), None);
        assert_eq!(first_behind(|n| Headway { applied: n, committed: n + 9, ..led }), Some(3));
    }

    #[test]
    fn only_a_lasting_strain_counts() {
        let led = Headway { leader: Some(NodeId(1)), ..Headway::default() };
        assert_eq!(first_behind(|n| Headway { is_strained: n % 15 > 0, ..led }), None);
        assert_eq!(first_behind(|_| Headway { is_strained: true, ..led }), Some(20));
    }
}
