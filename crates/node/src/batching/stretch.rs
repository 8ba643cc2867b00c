//! How much longer than usual a crowd's batch interval is.
//!
//! Nearly all the cost of a crowd is paid for each connection in each interval. A record waits for one interval at most, and
//! then for the *pass* that saves it. So a node can *afford* what a budget leaves after the pass. And one whose loop is nearly
//! full *needs* a longer interval whatever the budget, or it would add a queue to the wait. Each node tells its peers both
//! figures, and all use the shortest that any affords, unless one needs more.

use std::time::Duration;

use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::{FastMap, Instant, NodeId};

use crate::message::IntervalWish;

/// A change costs one short interval, so a node thinks again only after so many passes.
const PASSES_A_REVIEW: usize = 40;
/// So many of those may overrun the budget.
const OVERRUNS: usize = 3;
/// The interval is a multiple of the usual one over this.
const NOTCHES: u32 = 8;
const MOST_NOTCHES: u32 = 14;
/// A loop that is full of work on records gains little from a longer interval, and its passes grow with that.
const MOST_NOTCHES_NEEDED: u32 = 12;
/// What is afforded falls at once, and rises by so much in one review.
const NOTCHES_A_RISE: u32 = 2;
/// The part of an interval that the loop should work for. In the rest it waits for peers and disks.
const BUSY_PERCENT: u32 = 65;

pub(super) struct Stretch {
    usual: Duration,
    budget: Duration,
    /// How long the loop has worked in this interval.
    busy: Duration,
    /// That and the pass, for each interval since the last review.
    intervals: Vec<(Duration, Duration)>,
    own: IntervalWish,
    /// Its peers' wishes, and when each was last heard.
    heard: FastMap<NodeId, (IntervalWish, Instant)>,
}

impl Stretch {
    pub fn new(usual: Duration, budget: Duration) -> Self {
        let (busy, intervals, own, heard) = Default::default();
        Self { usual, budget, busy, intervals, own, heard }
    }

    pub fn own(&self) -> IntervalWish {
        self.own
    }

    pub fn on_heard(&mut self, now: Instant, from: NodeId, wish: IntervalWish) {
        self.heard.insert(from, (wish, now));
    }

    /// The interval that suits the nodes which have been heard from lately, and how much of it any needs.
    pub fn agreed(&mut self, now: Instant) -> [Duration; 2] {
        self.heard.retain(|_, (_, at)| now - *at < REQUEST_TIMEOUT);
        let all = self.heard.values().fold(self.own, |all, (wish, _)| IntervalWish {
            needs: all.needs.max(wish.needs),
            affords: all.affords.min(wish.affords),
        });
        let most = if self.budget.is_zero() { self.usual } else { self.usual * MOST_NOTCHES / NOTCHES };
        [all.affords.max(all.needs), all.needs].map(|length| length.clamp(self.usual, most))
    }

    /// A longer interval would save this node too little.
    pub fn decline(&mut self) {
        (self.own, self.busy) = Default::default();
        self.intervals.clear();
    }

    pub fn on_turn_ended(&mut self, took: Duration) {
        self.busy += took;
    }

    /// An interval has ended, whose pass `took` this long.
    pub fn on_pass(&mut self, took: Duration) {
        self.intervals.push((std::mem::take(&mut self.busy), took));
        if self.intervals.len() < PASSES_A_REVIEW {
            return;
        }
        let (usually_busy, _) = *self.intervals.select_nth_unstable(PASSES_A_REVIEW / 2).1;
        let slow = PASSES_A_REVIEW - 1 - OVERRUNS;
        let (_, slow_pass) = *self.intervals.select_nth_unstable_by_key(slow, |(_, pass)| *pass).1;
        let risen = self.own.affords.max(self.usual) + self.usual / NOTCHES * NOTCHES_A_RISE;
        self.own = IntervalWish {
            needs: self.round_down(usually_busy * 100 / BUSY_PERCENT, MOST_NOTCHES_NEEDED),
            affords: self.round_down(self.budget.saturating_sub(slow_pass).min(risen), MOST_NOTCHES),
        };
        self.intervals.clear();
    }

    fn round_down(&self, length: Duration, most_notches: u32) -> Duration {
        let mut longer = (NOTCHES + 1..=most_notches).map(|notches| self.usual / NOTCHES * notches);
        longer.rfind(|interval| *interval <= length).unwrap_or(self.usual)
    }
}
