//! The time of day by which a node dates records. That is its own clock's, unless most other clocks are far from it.
//!
//! Writes never wait for the controller's word on that. The last one runs on by the monotonic clock.

use std::time::Duration;

use tidelog_protocol::timing::CLOCK_SKEW;
use tidelog_protocol::{Now, Timestamp};

/// With fewer, none can be outvoted.
const FEWEST_NODES: usize = 3;
/// An answer that has taken longer would set the time back by as much.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct WallClock {
    reported_at: Option<Now>,
    /// What most clocks showed at that instant.
    agreed: Option<Now>,
}

impl WallClock {
    pub fn read(&self, now: Now) -> Timestamp {
        let agreed = self.agreed.map(|it| it.wall + (now.instant - it.instant));
        agreed.filter(|it| (*it - now.wall).max(now.wall - *it) > CLOCK_SKEW).unwrap_or(now.wall)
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
        {
            self.agreed = Some(Now { wall: agreed, ..now });
        }
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::Instant;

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
