//! How long the batch interval may be while the cluster has time to spare.
//!
//! Nearly all the cost of a crowd is paid for each connection in each interval. A record waits for one interval at most, and
//! then for the *pass* that saves it. So the interval is what a budget leaves after the pass, and never less than the usual one.
//! Each node times its own passes and tells its peers what it can afford. All then use the shortest of those.

use std::time::Duration;

use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::{FastMap, Instant, NodeId};

/// A change costs one short interval, so a node thinks again only after so many passes.
const PASSES_A_REVIEW: usize = 40;
/// So many of those may overrun the budget.
const OVERRUNS: usize = 3;
/// The interval is a multiple of the usual one over this.
const NOTCHES: u32 = 8;
const MOST_NOTCHES: u32 = 14;
/// It falls at once, and rises by so much in one review.
const NOTCHES_A_RISE: u32 = 2;

pub(super) struct Stretch {
    usual: Duration,
    budget: Duration,
    passes: Vec<Duration>,
    /// What this node can afford.
    own: Duration,
    /// The same for its peers, and when each last said so.
    heard: FastMap<NodeId, (Duration, Instant)>,
}

impl Stretch {
    pub fn new(usual: Duration, budget: Duration) -> Self {
        Self { usual, budget, passes: Vec::new(), own: usual, heard: FastMap::default() }
    }

    pub fn own(&self) -> Duration {
        self.own
    }

    pub fn on_heard(&mut self, now: Instant, from: NodeId, longest: Duration) {
        self.heard.insert(from, (longest, now));
    }

    /// What every node that has been heard from lately can afford.
    pub fn agreed(&mut self, now: Instant) -> Duration {
        self.heard.retain(|_, (_, at)| now - *at < REQUEST_TIMEOUT);
        self.heard.values().map(|(longest, _)| *longest).fold(self.own, Duration::min).max(self.usual)
    }

    /// A longer interval would save this node too little.
    pub fn decline(&mut self) {
        self.own = self.usual;
        self.passes.clear();
    }

    pub fn on_pass(&mut self, took: Duration) {
        self.passes.push(took);
        if self.passes.len() == PASSES_A_REVIEW {
            let slow_pass = *self.passes.select_nth_unstable(PASSES_A_REVIEW - 1 - OVERRUNS).1;
            let notch = self.usual / NOTCHES;
            let most = self.budget.saturating_sub(slow_pass).min(self.own + notch * NOTCHES_A_RISE);
            let mut longer = (NOTCHES + 1..=MOST_NOTCHES).map(|notches| notch * notches);
            self.own = longer.rfind(|interval| *interval <= most).unwrap_or(self.usual);
            self.passes.clear();
        }
    }
}
