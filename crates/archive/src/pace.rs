//! How fast to copy: at the full rate, unless this node's writes then wait longer than they did before.

use std::time::Duration;

use tidelog_flow::Background;
use tidelog_protocol::Instant;
use tidelog_protocol::timing::HEARTBEAT;

/// The rate is a number of these parts of the full one. It is never under one, so that repair always ends.
const PARTS: u64 = 32;

pub struct Pace {
    full_bytes_per_s: u64,
    parts: u64,
    commits: Background,
    period_ends_at: Instant,
}

impl Pace {
    pub fn new(full_bytes_per_s: u64) -> Self {
        let (commits, period_ends_at) = Default::default();
        Self { full_bytes_per_s, parts: PARTS, commits, period_ends_at }
    }

    pub fn on_commit(&mut self, waited: Duration) {
        self.commits.on_commit(waited);
    }

    pub fn bytes_per_s(&mut self, now: Instant, is_copying: bool) -> u64 {
        if now >= self.period_ends_at {
            self.period_ends_at = now + HEARTBEAT;
            let is_hurting = self.commits.has_held_up_commits(!is_copying) == Some(true);
            self.parts = if is_hurting { self.parts / 2 } else { self.parts + 1 }.clamp(1, PARTS);
        }
        self.full_bytes_per_s / PARTS * self.parts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rate after 6 s of copying, given what a commit waits beside copies at each rate.
    fn settled_rate(wait_ms: impl Fn(u64) -> u64) -> u64 {
        let (mut pace, mut rate) = (Pace::new(64), 0);
        for period in 0..50 {
            let is_copying = period >= 10;
            pace.on_commit(Duration::from_millis(wait_ms(if is_copying { rate } else { 0 })));
            rate = pace.bytes_per_s(Instant(0) + HEARTBEAT * period, is_copying);
        }
        rate
    }

    #[test]
    fn copies_take_the_room_that_writes_leave_and_never_stop() {
        assert!((10..=22).contains(&settled_rate(|rate| if rate > 20 { 200 } else { 5 })));
        assert_eq!(settled_rate(|rate| if rate > 0 { 200 } else { 5 }), 2);
    }

    #[test]
    fn commits_that_are_slow_anyway_hold_no_copy_back() {
        assert_eq!(settled_rate(|_| 200), 64);
    }
}
