//! Asking the metadata group's voters for their clocks, before a new history is dated.
//!
//! No controller is in office then, so nothing else outvotes the leader's clock. Offsets jump by that date.

use tidelog_protocol::timing::ACK_TIMEOUT;
use tidelog_protocol::{Instant, NodeId, Now, Timestamp};

/// Those of a [recount](super::recount) are lower.
const FIRST_NUMBER: u64 = 1 << 63;

pub(crate) struct Poll {
    number: u64,
    ends_at: Instant,
    awaited: Vec<NodeId>,
    /// What each clock showed, and when that was heard.
    shown: Vec<(Timestamp, Instant)>,
}

impl Poll {
    pub fn new(now: Instant, awaited: Vec<NodeId>) -> Self {
        Self { number: FIRST_NUMBER | now.0, ends_at: now + ACK_TIMEOUT, awaited, shown: Vec::new() }
    }

    /// The one that its answers must have.
    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn on_answer(&mut self, now: Instant, from: NodeId, number: u64, shown: Timestamp) {
        if number == self.number && self.awaited.contains(&from) {
            self.awaited.retain(|it| *it != from);
            self.shown.push((shown, now));
        }
    }

    pub fn due_at(&self) -> Instant {
        if self.awaited.is_empty() { Instant(0) } else { self.ends_at }
    }

    /// This node's own time, unless that is far from the median. Of two it takes the later, since a jump that is too short uses
    /// offsets again at once.
    pub fn time(&self, now: Now) -> Timestamp {
        let others = self.shown.iter().map(|(shown, at)| *shown + (now.instant - *at));
        let mut times = Vec::from_iter(others.chain([now.wall]));
        times.sort_unstable();
        Some(times[times.len() / 2]).filter(|it| super::are_far_apart(*it, now.wall)).unwrap_or(now.wall)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn time_of(own_s: u64, others_s: &[u64]) -> u64 {
        let now = Now { instant: Instant(0), wall: Timestamp(own_s * 1000) };
        let mut poll = Poll::new(now.instant, vec![NodeId(0), NodeId(1)]);
        for (from, shown_s) in (0..).zip(others_s) {
            poll.on_answer(now.instant, NodeId(from), poll.number(), Timestamp(shown_s * 1000));
        }
        assert_eq!(poll.due_at() == Instant(0), others_s.len() == 2);
        poll.time(now).0 / 1000
    }

    #[test]
    fn one_wrong_clock_among_three_is_outvoted() {
        assert_eq!([time_of(900, &[100, 100]), time_of(1, &[100, 100]), time_of(100, &[103, 900])], [100; 3]);
    }

    #[test]
    fn the_later_of_two_clocks_is_taken() {
        assert_eq!([time_of(1, &[100]), time_of(100, &[1]), time_of(100, &[])], [100; 3]);
    }
}
