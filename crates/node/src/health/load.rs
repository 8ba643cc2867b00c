//! Whether this node is overloaded: its turns take too long, or it is kept waiting between them.
//!
//! A node says nothing while a turn lasts, and one that is silent for long is taken for dead. The same bytes can take
//! a millisecond or a second, by how small the records are and how much of a core the node gets. So how much a turn
//! may read follows the clock, and what is left over waits in the sockets.

use std::time::Duration;

use tidelog_control::STARVED_LATENESS;
use tidelog_protocol::Instant;
use tidelog_protocol::timing::BACKOFF;

/// A turn that takes longer halves the read budget, and one that takes under half of this doubles it.
pub const LONG_TURN: Duration = Duration::from_millis(50);
const MOST_HALVINGS: u32 = 5;
/// Most of this many ticks must be late, so a hiccup or a pause counts for nothing, however long it is.
const TICKS: usize = 9;

/// How much the next turn may read.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadBudget {
    halvings: u32,
}

impl ReadBudget {
    /// What is allowed now, of the bytes that would be with time to spare.
    pub fn of(self, full_bytes: usize) -> usize {
        full_bytes >> self.halvings
    }
}

#[derive(Default)]
pub(crate) struct Load {
    pub read_budget: ReadBudget,
    /// It outlasts the long turns a little: what queued up meanwhile has yet to be answered.
    overloaded_until: Instant,
    late_by: [Duration; TICKS],
    /// The median of those. Peers judge a node by its quickest answer, and one that gets the processor only in
    /// snatches answers some things at once. So it has to tell on itself.
    pub lateness: Duration,
}

impl Load {
    /// The turn that began at `began` took this long. Returns whether the node is short of time.
    pub fn on_turn(&mut self, began: Instant, took: Duration) -> bool {
        let halvings = &mut self.read_budget.halvings;
        if took >= LONG_TURN {
            *halvings = MOST_HALVINGS.min(*halvings + 1);
        } else if took < LONG_TURN / 2 {
            *halvings = halvings.saturating_sub(1);
        }
        if *halvings > 0 {
            self.overloaded_until = began + took + BACKOFF;
        }
        *halvings > 0
    }

    pub fn on_tick(&mut self, late_by: Duration) {
        self.late_by.rotate_right(1);
        self.late_by[0] = late_by;
        let mut sorted = self.late_by;
        sorted.sort_unstable();
        self.lateness = sorted[TICKS / 2];
    }

    pub fn is_overloaded(&self, now: Instant) -> bool {
        now < self.overloaded_until || self.lateness > STARVED_LATENESS
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{at, ms};

    #[test]
    fn long_turns_shrink_the_read_budget_until_short_ones_restore_it() {
        let mut load = Load::default();
        let mut budget_after = |took| {
            load.on_turn(at(0), ms(took));
            load.read_budget.of(64)
        };
        assert_eq!([10, 60, 60, 30, 10, 10].map(&mut budget_after), [64, 32, 16, 16, 32, 64]);
        assert!(load.is_overloaded(at(400)) && !load.is_overloaded(at(600)));
    }

    #[test]
    fn one_pause_is_no_overload_and_steady_lateness_is() {
        let mut load = Load::default();
        load.on_tick(ms(60_000));
        assert!(!load.is_overloaded(at(0)));
        (0..4).for_each(|_| load.on_tick(ms(200)));
        assert!(load.is_overloaded(at(0)));
    }
}
