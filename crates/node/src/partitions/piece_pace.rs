//! The pace at which a node sends its key tables to their children.
//!
//! A steep morning splits every partition at once. All their pieces together would fill the loops, the links and the disks that
//! writes need. So they share one rate, which follows the loop's spare time. The oldest reshard goes first: the fewer are under way,
//! the fewer rows change on the way, and the fewer tables are held twice.
//!
//! A loop is not full while it waits for other threads that lack a core, as when the machine must first find their memory. So
//! splits and merges also yield to commits that wait longer than usual. A roll may be a repair, so it goes first, and does not.

use std::collections::BTreeSet;
use std::time::Duration;

use tidelog_flow::Background;
use tidelog_protocol::{Instant, Intent, IntentId, PartitionId};

/// A full loop still sends at this part of the rate, or no repair would end.
const LEAST_PERCENT: u64 = 12;
/// Pieces that could not wait hold the others up for no longer than this.
const MOST_DEBT: Duration = Duration::from_secs(1);
/// Commits are judged this often.
const PERIOD: Duration = Duration::from_millis(100);
/// A quicker commit counts as this. The morning's own load takes commits so far, with no split.
const HARMLESS_WAIT: Duration = Duration::from_millis(16);
/// A partition cannot be repaired until its split has ended, so that is never much slower.
const MOST_HALVINGS: u32 = 2;

/// Why a table is sent. The first goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Errand {
    Roll,
    SplitOrMerge,
}

impl Errand {
    pub fn of(intent: Option<&Intent>) -> Self {
        match intent {
            Some(it) if it.participant.is_some() || it.children.len() > 1 => Self::SplitOrMerge,
            _ => Self::Roll,
        }
    }
}

#[derive(Default)]
pub(crate) struct PiecePace {
    next_at: Instant,
    /// How busy the loop has lately been. It rises at once, and falls by halves.
    busy_percent: u8,
    commits: Background,
    period_ends_at: Instant,
    /// Of the rate of splits and merges.
    halvings: u32,
    waiting: BTreeSet<(Errand, IntentId, PartitionId)>,
    /// The one that may send in this turn. It asks again if it has more.
    called: Option<PartitionId>,
}

impl PiecePace {
    /// Gives any parent that must be advanced in this turn.
    pub fn call_next(&mut self, now: Instant) -> Option<PartitionId> {
        self.called = (now >= self.next_at).then(|| self.waiting.pop_first()).flatten().map(|(.., id)| id);
        self.called
    }

    pub fn allows(&self, now: Instant, id: PartitionId) -> bool {
        now >= self.next_at && self.called.map_or(self.waiting.is_empty(), |called| called == id)
    }

    pub fn on_wanted(&mut self, errand: Errand, intent: IntentId, id: PartitionId) {
        self.waiting.insert((errand, intent, id));
    }

    /// An idle loop sends `bytes_per_s`.
    pub fn on_used(&mut self, now: Instant, errand: Errand, bytes: usize, bytes_per_s: usize) {
        let percent = LEAST_PERCENT.max(100_u8.saturating_sub(self.busy_percent).into());
        let time = Duration::from_micros(bytes as u64 * 100_000_000 / percent / bytes_per_s as u64);
        let yields = errand == Errand::SplitOrMerge && now < self.period_ends_at + MOST_DEBT;
        let halvings = if yields { self.halvings } else { 0 };
        self.next_at = self.next_at.clamp(now, now + MOST_DEBT) + time * (1 << halvings);
    }

    /// A write that this node leads has waited so long for its commit.
    pub fn on_commit(&mut self, now: Instant, waited: Duration) {
        if now >= self.period_ends_at {
            let was_idle = self.waiting.is_empty() && self.next_at + 2 * PERIOD <= now;
            self.halvings = match self.commits.has_held_up_commits(was_idle) {
                Some(true) => MOST_HALVINGS.min(self.halvings + 1),
                _ => self.halvings.saturating_sub(1),
            };
            self.period_ends_at = now + PERIOD;
        }
        self.commits.on_commit(waited.max(HARMLESS_WAIT));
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
    pace.on_used(Instant(0), Errand::Roll, 500, 1000);
    [(2, young), (1, old)]
        .into_iter()
        .for_each(|(intent, id)| pace.on_wanted(Errand::Roll, IntentId(intent), id));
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
        pace.on_used(now, Errand::Roll, 120, 1000);
        (pace.next_at - now).as_millis()
    });
    assert_eq!(waits_ms, [120, 240, 1000, 240]);
}

#[test]
fn splits_yield_to_commits_that_wait_longer_than_usual_and_rolls_do_not() {
    let time_ms = |errand, [usual_ms, later_ms]: [u64; 2]| {
        let (mut pace, mut now) = (PiecePace::default(), Instant(0));
        for wait_ms in [usual_ms; 20].into_iter().chain([later_ms; 4]) {
            now = now + PERIOD;
            pace.on_commit(now, Duration::from_millis(wait_ms));
        }
        pace.on_used(now, errand, 100, 1000);
        (pace.next_at - now).as_millis()
    };
    let waits_ms = [[2, 30], [2, 80], [200, 250]];
    assert_eq!(waits_ms.map(|it| time_ms(Errand::SplitOrMerge, it)), [100, 400, 100]);
    assert_eq!(waits_ms.map(|it| time_ms(Errand::Roll, it)), [100; 3]);
}

#[test]
fn a_roll_goes_before_an_older_split() {
    let mut pace = PiecePace::default();
    pace.on_wanted(Errand::SplitOrMerge, IntentId(1), PartitionId(1));
    pace.on_wanted(Errand::Roll, IntentId(2), PartitionId(2));
    assert_eq!(pace.call_next(Instant(0)), Some(PartitionId(2)));
}
