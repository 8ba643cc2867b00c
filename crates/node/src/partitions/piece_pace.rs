//! The pace at which a node sends its key tables to their children.
//!
//! A steep morning splits every partition at once. All their pieces together would fill the loops, the links and the disks that
//! writes need. So they share one rate, which follows the loop's spare time. The oldest reshard goes first: the fewer are under way,
//! the fewer rows change on the way, and the fewer tables are held twice.

use std::collections::BTreeSet;
use std::time::Duration;

use tidelog_protocol::{Instant, IntentId, PartitionId};

/// A full loop still sends at this part of the rate, or no repair would end.
const LEAST_PERCENT: u64 = 12;
/// Pieces that could not wait hold the others up for no longer than this.
const MOST_DEBT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct PiecePace {
    next_at: Instant,
    /// How busy the loop has lately been. It rises at once, and falls by halves.
    busy_percent: u8,
    waiting: BTreeSet<(IntentId, PartitionId)>,
    /// The one that may send in this turn. It asks again if it has more.
    called: Option<PartitionId>,
}

impl PiecePace {
    /// Gives any parent that must be advanced in this turn.
    pub fn call_next(&mut self, now: Instant) -> Option<PartitionId> {
        self.called = (now >= self.next_at).then(|| self.waiting.pop_first()).flatten().map(|(_, id)| id);
        self.called
    }

    pub fn allows(&self, now: Instant, id: PartitionId) -> bool {
        now >= self.next_at && self.called.map_or(self.waiting.is_empty(), |called| called == id)
    }

    pub fn on_wanted(&mut self, intent: IntentId, id: PartitionId) {
        self.waiting.insert((intent, id));
    }

    /// An idle loop sends `bytes_per_s`.
    pub fn on_used(&mut self, now: Instant, bytes: usize, bytes_per_s: usize) {
        let percent = LEAST_PERCENT.max(100_u8.saturating_sub(self.busy_percent).into());
        let time = Duration::from_micros(bytes as u64 * 100_000_000 / percent / bytes_per_s as u64);
        self.next_at = self.next_at.clamp(now, now + MOST_DEBT) + time;
    }

    pub fn on_busy(&mut self, percent: u8) {
        self.busy_percent = percent.max(percent.midpoint(self.busy_percent));
    }

    pub fn wake_at(&self) -> Instant {
        if self.waiting.is_empty() { Instant::NEVER } else { self.next_at }
    }
}

#[test]
fn the_oldest_reshard_goes_first_and_one_that_has_ended_holds_nobody_up() {
    let (mut pace, [old, young, new], later) =
        (PiecePace::default(), [9, 8, 7].map(PartitionId), Instant(500_000));
    assert!(pace.allows(Instant(0), young));
    pace.on_used(Instant(0), 500, 1000);
    [(2, young), (1, old)].into_iter().for_each(|(intent, id)| pace.on_wanted(IntentId(intent), id));
    assert_eq!((pace.call_next(Instant(0)), pace.wake_at()), (None, later));
    assert_eq!(pace.call_next(later), Some(old));
    assert_eq!([old, young, new].map(|id| pace.allows(later, id)), [true, false, false]);
    assert_eq!((pace.call_next(later), pace.wake_at()), (Some(young), Instant::NEVER));
}

#[test]
fn the_rate_follows_the_loops_spare_time_and_never_stops() {
    let mut pace = PiecePace::default();
    let waits_ms = [0, 50, 100, 0].map(|percent| {
        let now = pace.next_at;
        pace.on_busy(percent);
        pace.on_used(now, 120, 1000);
        (pace.next_at - now).as_millis()
    });
    assert_eq!(waits_ms, [120, 240, 1000, 240]);
}
