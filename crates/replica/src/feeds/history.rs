//! How often reads of history may begin: as often as they like, unless this node's commits then wait longer.

use std::time::Duration;

use tidelog_flow::Background;
use tidelog_protocol::Instant;
use tidelog_protocol::timing::{REQUEST_TIMEOUT, RETRY};

const PERIOD: Duration = RETRY;
/// However busy the node is, history gets so many reads in a period, which is up to 10 MB a second.
const LEAST_READS: u32 = 2;
/// It begins with so many on a node that takes writes.
const FIRST_READS: u32 = 16;

pub(super) struct HistoryPace {
    commits: Background,
    committed_at: Option<Instant>,
    period_began: Instant,
    /// How many reads this period may have, and has had.
    allowed: u32,
    begun: u32,
}

impl Default for HistoryPace {
    fn default() -> Self {
        let (commits, committed_at, period_began, begun) = Default::default();
        Self { commits, committed_at, period_began, allowed: FIRST_READS, begun }
    }
}

impl HistoryPace {
    pub fn on_commit(&mut self, now: Instant, waited: Duration) {
        self.commits.on_commit(waited);
        self.committed_at = Some(now);
    }

    /// Call it in each turn, before any read begins.
    pub fn advance(&mut self, now: Instant) {
        if now - self.period_began < PERIOD {
            return;
        }
        // A wait that the least reads do not shorten is not history's doing, and becomes the usual one.
        let is_hurting = self.commits.has_held_up_commits(self.begun <= LEAST_READS);
        self.allowed = match is_hurting {
            Some(true) => LEAST_READS.max(self.allowed.min(self.begun) / 2),
            _ => (self.allowed + self.allowed / 8 + 1).min(FIRST_READS.max(2 * self.begun)),
        };
        (self.period_began, self.begun) = (now, 0);
        self.committed_at.take_if(|at| now - *at >= REQUEST_TIMEOUT);
    }

    /// When the next read may begin. They are spread over the period, and a node that takes no writes sets no limit.
    pub fn ready_at(&self) -> Instant {
        self.committed_at
            .map_or(Instant(0), |_| self.period_began + PERIOD * self.begun.min(self.allowed) / self.allowed)
    }

    pub fn on_read_begun(&mut self) {
        self.begun += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The reads in the last second of five, given what a commit waits beside so many reads in a period.
    fn reads_a_second(wait_ms: impl Fn(u32) -> u64) -> u32 {
        let (mut pace, mut reads) = (HistoryPace::default(), 0);
        for ms in 0..6000 {
            let now = Instant(ms * 1000);
            pace.on_commit(now, Duration::from_millis(wait_ms(if ms < 1000 { 0 } else { pace.allowed })));
            pace.advance(now);
            for _ in 0..4 {
                if ms >= 1000 && pace.ready_at() <= now {
                    pace.on_read_begun();
                    reads += u32::from(ms >= 5000);
                }
            }
        }
        reads
    }

    #[test]
    fn history_takes_the_room_that_writes_leave() {
        assert!((500..1000).contains(&reads_a_second(|reads| if reads > 50 { 200 } else { 5 })));
    }

    #[test]
    fn commits_that_are_slow_anyway_hold_no_reader_back() {
        let [quick, slow] = [5, 200].map(|wait_ms| reads_a_second(|_| wait_ms));
        assert!(quick > 3900 && slow == quick, "{quick} and {slow} of 4,000");
    }
}
