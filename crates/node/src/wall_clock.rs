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
/// A word lasts this long if the node's own clock has stepped since. The others may all have stepped too.
const LIFE_ACROSS_A_STEP: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(crate) struct WallClock {
    reported_at: Option<Now>,
    /// What most clocks showed at that moment.
    agreed: Option<(Now, Timestamp)>,
}

impl WallClock {
    pub fn read(&self, now: Now) -> Timestamp {
        let Some((then, agreed)) = self.agreed else { return now.wall };
        let age = now.instant - then.instant;
        let is_far_off = |time: Timestamp| (time - now.wall).max(now.wall - time) > CLOCK_SKEW;
        let has_lapsed = age > LIFE_ACROSS_A_STEP && is_far_off(then.wall + age);
        if is_far_off(agreed + age) && !has_lapsed { agreed + age } else { now.wall }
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
            self.agreed = Some((now, agreed));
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
    fn a_word_from_before_its_own_clock_stepped_soon_lapses() {
        let at = |s, wall_s: u64| Now {
            instant: Instant(0) + Duration::from_secs(s),
            wall: Timestamp(wall_s * 1000),
        };
        let mut clock = WallClock::default();
        clock.on_report(at(0, 100), 3);
        clock.on_answer(at(0, 100), at(0, 100).wall, at(0, 100).wall);
        assert_eq!([at(1, 901), at(6, 906)].map(|now| clock.read(now).0 / 1000), [101, 906]);
    }

    #[test]
    fn a_clock_is_outvoted_only_by_a_prompt_answer_among_three_nodes() {
        assert_eq!([read_after(3, 0), read_after(3, 30), read_after(2, 0)], [160, 560, 560]);
    }
}
