//! How much a turn may read.
//!
//! A node says nothing while a turn lasts, and one that is silent for long is taken for dead. The same bytes
//! can take a millisecond or a second, by how small the records are and how much of a core the node gets. So
//! the read budget follows the clock, and what is left over waits in the sockets.

use std::time::Duration;

/// A turn that takes longer halves the read budget, and one that takes under half of this doubles it.
const LONG_TURN: Duration = Duration::from_millis(50);
const MOST_HALVINGS: u32 = 5;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ReadBudget {
    halvings: u32,
}

impl ReadBudget {
    pub fn fit_to(&mut self, last_turn: Duration) {
        if last_turn > LONG_TURN {
            self.halvings = MOST_HALVINGS.min(self.halvings + 1);
        } else if last_turn < LONG_TURN / 2 {
            self.halvings = self.halvings.saturating_sub(1);
        }
    }

    pub fn is_short(self) -> bool {
        self.halvings > 0
    }

    /// What is allowed now, of the bytes that would be with time to spare.
    pub fn of(self, full_bytes: usize) -> usize {
        full_bytes >> self.halvings
    }
}
