//! How much longer or shorter than usual the batch interval is.
//!
//! Nearly all the cost of a crowd is paid for each connection in each interval. A record waits for one interval at most, and
//! then for the *pass* that saves it. So a node can *afford* what a budget leaves after the pass. And one whose loop is nearly
//! full *needs* a longer interval whatever the budget, or it would add a queue to the wait. Each node tells its peers both
//! figures, and all use the shortest that any affords, unless one needs more.
//!
//! A node with fewer connections has a half or a quarter of the usual interval. It affords no more, but may need up to the usual one.
//! No interval is shorter than that unless the operator has asked for a wait.

use std::collections::VecDeque;
use std::time::Duration;

use smallvec::SmallVec;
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
/// Once most loops are full, the records that wait in their producers' buffers lose nothing by a longer interval.
const MOST_NOTCHES_IN_OVERLOAD: u32 = 48;
/// A budget that is longer than usual may go to the interval but for this part of it, which leaves the usual one [`MOST_NOTCHES`].
const NINTHS_FOR_THE_PASS: u32 = 2;
/// What is afforded falls at once, and rises by so much in one review. Passes that differ by less are taken for noise.
const NOTCHES_A_RISE: u32 = 2;
/// The percentage of an interval that the loop should work for, and the most notches that it may have for that. A loop that is
/// full of work on records gains little from a longer interval, and its passes grow with that.
const BUSY_LIMITS: [(u32, u32); 3] = [(65, 24), (75, MOST_NOTCHES), (85, MOST_NOTCHES_IN_OVERLOAD)];
/// The percentage for an interval that is shorter than usual, in which the waits take a larger part.
const SHORT_BUSY_PERCENT: u32 = 55;

pub(super) struct Stretch {
    usual: Duration,
    budget: Duration,
    /// No crowd's interval is shorter.
    least: Duration,
    /// What this node's connections call for.
    worth: Duration,
    /// How long the loop has worked in this interval.
    busy: Duration,
    /// The same for each interval since the last review.
    busy_times: Vec<Duration>,
    /// Latest first.
    passes: VecDeque<Duration>,
    /// It has none before its first review.
    own: Option<IntervalWish>,
    /// Its peers' wishes, and when each was last heard.
    heard: FastMap<NodeId, (IntervalWish, Instant)>,
}

impl Stretch {
    pub fn new(usual: Duration, budget: Duration) -> Self {
        let (busy, busy_times, passes, own, heard) = Default::default();
        Self { usual, budget, least: usual, worth: usual, busy, busy_times, passes, own, heard }
    }

    /// One that may go below the usual interval, to meet its budget.
    pub fn down_to(self, least: Duration) -> Self {
        Self { least: least.min(self.usual), ..self }
    }

    pub fn own(&self) -> IntervalWish {
        self.own.unwrap_or(IntervalWish { needs: Duration::ZERO, affords: self.affords_untimed() })
    }

    /// Passes that are not timed are taken to use half of the budget.
    fn affords_untimed(&self) -> Duration {
        self.worth.min(self.budget / 2)
    }

    fn notches(&self, count: u32) -> Duration {
        self.usual / NOTCHES * count
    }

    /// Whether only an overloaded cluster `needs` so long an interval.
    pub fn is_overload(&self, needs: Duration) -> bool {
        needs > self.usual * MOST_NOTCHES / NOTCHES
    }

    pub fn on_heard(&mut self, now: Instant, from: NodeId, wish: IntervalWish) {
        self.heard.insert(from, (wish, now));
    }

    /// The interval that suits the nodes which have been heard from lately, and how much of it any needs. This node's connections
    /// are `worth` an interval so long.
    pub fn agreed(&mut self, now: Instant, worth: Duration) -> [Duration; 2] {
        self.worth = worth;
        self.heard.retain(|_, (_, at)| now - *at < REQUEST_TIMEOUT);
        if self.budget.is_zero() {
            return [worth; 2];
        }
        let wishes = || self.heard.values().map(|(wish, _)| *wish).chain([self.own()]);
        let mut needs = SmallVec::<[_; 32]>::from_iter(wishes().map(|it| it.needs));
        needs.sort_unstable();
        // One starved node must not make every record of the cluster wait that long.
        let most = self.notches(MOST_NOTCHES).max(needs[(needs.len() - 1) / 2]);
        let needs = needs[needs.len() - 1].min(most).min(self.notches(MOST_NOTCHES_IN_OVERLOAD));
        let most = if worth < self.usual { worth } else { self.most_afforded() };
        let affords = wishes().map(|it| it.affords).fold(most, Duration::min);
        [affords.max(needs), needs].map(|length| length.max(self.least.min(worth)))
    }

    fn most_afforded(&self) -> Duration {
        self.notches(MOST_NOTCHES).max(self.budget * (9 - NINTHS_FOR_THE_PASS) / 9)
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
            Some(if has_crowd { self.wish_for_crowd(usually_busy) } else { self.wish_for_few(usually_busy) });
    }

    fn wish_for_few(&self, usually_busy: Duration) -> IntervalWish {
        let is_enough = |interval: &Duration| usually_busy * 100 <= *interval * SHORT_BUSY_PERCENT;
        let needs = [8, 4, 2].map(|it| self.usual / it).into_iter().find(is_enough).unwrap_or(self.usual);
        IntervalWish { needs, affords: self.affords_untimed() }
    }

    fn wish_for_crowd(&self, usually_busy: Duration) -> IntervalWish {
        let short_needs =
            self.round_down(usually_busy * 100 / SHORT_BUSY_PERCENT + self.notches(1), self.usual);
        // A short interval that follows every notch would be cut short at most reviews.
        let is_noise = short_needs < self.own().needs && self.own().needs <= short_needs + self.notches(1);
        let short_needs = if is_noise { self.own().needs.min(self.usual) } else { short_needs };
        let long_needs = BUSY_LIMITS
            .map(|(percent, most)| self.round_down(usually_busy * 100 / percent, self.notches(most)));
        let rise = self.notches(NOTCHES_A_RISE);
        let slow_pass =
            self.slow_pass_of(PASSES_KEPT).max(self.slow_pass_of(LATEST_PASSES).saturating_sub(2 * rise));
        let risen = self.own().affords.max(self.least) + rise;
        IntervalWish {
            needs: long_needs.into_iter().fold(short_needs, Duration::max),
            affords: self.round_down(self.budget.saturating_sub(slow_pass).min(risen), self.most_afforded()),
        }
    }

    fn slow_pass_of(&self, latest: usize) -> Duration {
        let mut passes = Vec::from_iter(self.passes.iter().take(latest).copied());
        let slow = passes.len() - 1 - passes.len() / PASSES_AN_OVERRUN;
        *passes.select_nth_unstable(slow).1
    }

    fn round_down(&self, length: Duration, most: Duration) -> Duration {
        let notches = length.min(most).as_nanos().checked_div(self.notches(1).as_nanos()).unwrap_or(0);
        self.notches(notches as u32).max(self.least)
    }
}
