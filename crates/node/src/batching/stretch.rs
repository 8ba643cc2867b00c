//! How much longer than usual a crowd's batch interval is.
//!
//! Nearly all the cost of a crowd is paid for each connection in each interval. A record waits for one interval at most, and
//! then for the *pass* that saves it. So a node can *afford* what a budget leaves after the pass. And one whose loop is nearly
//! full *needs* a longer interval whatever the budget, or it would add a queue to the wait. Each node tells its peers both
//! figures, and all use the shortest that any affords, unless one needs more.
//!
//! A node with fewer connections has a half or a quarter of the usual interval. It affords no more, but may need up to the usual one.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::{FastMap, Instant, NodeId};

use crate::message::IntervalWish;

const PASSES_A_REVIEW: usize = 20;
/// What is afforded goes by so many passes. An interval that wanders has the tail of its longest spells, and the cost of its shortest.
const PASSES_KEPT: usize = 160;
/// It goes by so many of the latest if those are clearly slower.
const LATEST_PASSES: usize = 40;
/// One pass in so many may overrun the budget.
const PASSES_AN_OVERRUN: usize = 12;
/// The interval is a multiple of the usual one over this.
const NOTCHES: u32 = 16;
const MOST_NOTCHES: u32 = 28;
/// What is afforded falls at once, and rises by so much in one review. Passes that differ by less are taken for noise.
const NOTCHES_A_RISE: u32 = 2;
/// The percentage of an interval that the loop should work for, and the most notches that it may have for that. A loop that is
/// full of work on records gains little from a longer interval, and its passes grow with that.
const BUSY_LIMITS: [(u32, u32); 2] = [(65, 24), (75, MOST_NOTCHES)];
/// The percentage for an interval that is shorter than usual, in which the waits take a larger part.
const SHORT_BUSY_PERCENT: u32 = 55;

pub(super) struct Stretch {
    usual: Duration,
    budget: Duration,
    /// How long the loop has worked in this interval.
    busy: Duration,
    /// The same for each interval since the last review.
    busy_times: Vec<Duration>,
    /// Latest first.
    passes: VecDeque<Duration>,
    own: IntervalWish,
    /// Its peers' wishes, and when each was last heard.
    heard: FastMap<NodeId, (IntervalWish, Instant)>,
}

impl Stretch {
    pub fn new(usual: Duration, budget: Duration) -> Self {
        let (busy, busy_times, passes, own, heard) = Default::default();
        Self { usual, budget, busy, busy_times, passes, own, heard }
    }

    pub fn own(&self) -> IntervalWish {
        self.own
    }

    pub fn on_heard(&mut self, now: Instant, from: NodeId, wish: IntervalWish) {
        self.heard.insert(from, (wish, now));
    }

    /// The interval that suits the nodes which have been heard from lately, and how much of it any needs. Neither is under `least`.
    pub fn agreed(&mut self, now: Instant, least: Duration) -> [Duration; 2] {
        self.heard.retain(|_, (_, at)| now - *at < REQUEST_TIMEOUT);
        let all = self.heard.values().fold(self.own, |all, (wish, _)| IntervalWish {
            needs: all.needs.max(wish.needs),
            affords: all.affords.min(wish.affords),
        });
        let most = if self.budget.is_zero() { least } else { self.usual * MOST_NOTCHES / NOTCHES };
        [all.affords.max(all.needs), all.needs].map(|length| length.clamp(least, most))
    }

    /// A longer interval would save this node too little.
    pub fn decline(&mut self) {
        (self.own, self.busy) = Default::default();
        self.busy_times.clear();
        self.passes.clear();
    }

    pub fn on_turn_ended(&mut self, took: Duration) {
        self.busy += took;
    }

    /// An interval has ended, whose pass `took` this long.
    pub fn on_pass(&mut self, took: Duration, has_crowd: bool) {
        self.busy_times.push(std::mem::take(&mut self.busy));
        self.passes.truncate(PASSES_KEPT - 1);
        self.passes.push_front(took);
        if self.busy_times.len() < PASSES_A_REVIEW {
            return;
        }
        let usually_busy = *self.busy_times.select_nth_unstable(PASSES_A_REVIEW / 2).1;
        self.busy_times.clear();
        self.own =
            if has_crowd { self.wish_for_crowd(usually_busy) } else { self.wish_for_few(usually_busy) };
    }

    fn wish_for_few(&self, usually_busy: Duration) -> IntervalWish {
        let is_enough = |interval: &Duration| usually_busy * 100 <= *interval * SHORT_BUSY_PERCENT;
        let needs = [self.usual / 4, self.usual / 2].into_iter().find(is_enough).unwrap_or(self.usual);
        IntervalWish { needs, affords: Duration::ZERO }
    }

    fn wish_for_crowd(&self, usually_busy: Duration) -> IntervalWish {
        let [needs, full_needs] =
            BUSY_LIMITS.map(|(percent, most)| self.round_down(usually_busy * 100 / percent, most));
        let rise = self.usual / NOTCHES * NOTCHES_A_RISE;
        let slow_pass =
            self.slow_pass_of(PASSES_KEPT).max(self.slow_pass_of(LATEST_PASSES).saturating_sub(2 * rise));
        let risen = self.own.affords.max(self.usual) + rise;
        IntervalWish {
            needs: needs.max(full_needs),
            affords: self.round_down(self.budget.saturating_sub(slow_pass).min(risen), MOST_NOTCHES),
        }
    }

    fn slow_pass_of(&self, latest: usize) -> Duration {
        let mut passes = Vec::from_iter(self.passes.iter().take(latest).copied());
        let slow = passes.len() - 1 - passes.len() / PASSES_AN_OVERRUN;
        *passes.select_nth_unstable(slow).1
    }

    fn round_down(&self, length: Duration, most_notches: u32) -> Duration {
        let mut longer = (NOTCHES + 1..=most_notches).map(|notches| self.usual / NOTCHES * notches);
        longer.rfind(|interval| *interval <= length).unwrap_or(self.usual)
    }
}
