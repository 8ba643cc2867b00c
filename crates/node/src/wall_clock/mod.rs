//! The time of day by which a node dates records. That is its own clock's, unless most other clocks are far from it.
//!
//! Writes never wait for the controller's word on that. The last one runs on by the monotonic clock, unless a [`recount`] ends it.

pub(crate) mod poll;
pub(crate) mod recount;

use std::time::Duration;

use tidelog_protocol::timing::CLOCK_SKEW;
use tidelog_protocol::{Instant, Now, Timestamp};

/// With fewer, none can be outvoted.
const FEWEST_NODES: usize = 3;
/// An answer that has taken longer would set the time back by as much.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(1);
/// The controller's word may rest on reports of this age.
const OLDEST_WORD: Duration = Duration::from_secs(5);

pub(crate) fn are_far_apart(one: Timestamp, other: Timestamp) -> bool {
    (one - other).max(other - one) > CLOCK_SKEW
}

#[derive(Debug, Default)]
pub(crate) struct WallClock {
    reported_at: Option<Now>,
    /// What most clocks showed at that moment.
    agreed: Option<(Instant, Timestamp)>,
    /// Until then, the last recount is newer than what the controller says.
    deaf_until: Instant,
}

impl WallClock {
    pub fn read(&self, now: Now) -> Timestamp {
        let agreed = self.agreed.map(|(then, agreed)| agreed + (now.instant - then));
        agreed.filter(|it| are_far_apart(*it, now.wall)).unwrap_or(now.wall)
    }

    pub fn is_outvoted(&self, now: Now) -> bool {
        self.read(now) != now.wall
    }

    /// Most clocks have turned out to agree with its own.
    pub fn on_borne_out(&mut self, now: Now) {
        (self.agreed, self.deaf_until) = (Some((now.instant, now.wall)), now.instant + OLDEST_WORD);
    }

    /// It tells the controller what its own clock shows, in a cluster of so many nodes.
    pub fn on_report(&mut self, now: Now, nodes: usize) {
        match nodes {
            FEWEST_NODES.. => self.reported_at = Some(now),
            _ => *self = Self::default(),
        }
    }

    /// The controller has answered the report that had `shown`.
    pub fn on_answer(&mut self, now: Now, shown: Timestamp, agreed: Timestamp) {
        if self
            .reported_at
            .is_some_and(|at| at.wall == shown && now.instant - at.instant <= LONGEST_ROUND_TRIP)
            && now.instant >= self.deaf_until
        {
            self.agreed = Some((now.instant, agreed));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node whose clock shows 500 s is told, so long after, that the others' showed 100 s. This is what it reads a minute on.
    fn read_after(nodes: usize, round_trip_s: u64) -> u64 {
        let at = |s| Now { instant: Instant(0) + Duration::from_secs(s), wall: Timestamp((500 + s) * 1000) };
        let mut clock = WallClock::default();
        clock.on_report(at(0), nodes);
        clock.on_answer(at(round_trip_s), at(0).wall, Timestamp(100_000));
        clock.read(at(60)).0 / 1000
    }

    #[test]
    fn a_clock_is_outvoted_only_by_a_prompt_answer_among_three_nodes() {
        assert_eq!([read_after(3, 0), read_after(3, 30), read_after(2, 0)], [160, 560, 560]);
    }
}
