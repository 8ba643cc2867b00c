//! How long an entry node may answer pings and yet get nothing done.
//!
//! A move is work for the nodes, and all clients see the same slowness. So the busier the cluster, the less
//! they must move: `journal/bugs/clients-moved-faster-than-nodes-could-greet-them.md`.

use std::time::Duration;

use rand::Rng;
use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::{Instant, Random};

use crate::machine::timing::{FAILURE_MEMORY, SLOW_AFTER};

/// While the metadata group is down every node says that it is cut off. After this many, one gets the usual time.
const MAX_QUICK_MOVES: u8 = 3;

#[derive(Debug)]
pub(super) struct Patience {
    /// Each client's is a little different, so that they do not all move at once.
    usual: Duration,
    /// The wait until then was for the node's first words, or for it to read a large frame.
    pub excused_at: Instant,
    /// How many entry nodes in a row were left for being cut off.
    pub quick_moves: u8,
    useful_until: Instant,
    overloaded_until: Instant,
}

impl Patience {
    pub fn new(random: &mut Random) -> Self {
        let (excused_at, quick_moves, useful_until, overloaded_until) = Default::default();
        let usual = REQUEST_TIMEOUT.mul_f32(random.random_range(0.8..1.2));
        Self { usual, excused_at, quick_moves, useful_until, overloaded_until }
    }

    pub fn on_saved(&mut self, now: Instant, is_overloaded: bool) {
        self.useful_until = now + self.usual / 2;
        if is_overloaded {
            // In a stall there are no more acks to say so.
            self.overloaded_until = now + FAILURE_MEMORY / 2;
        }
    }

    /// Whether to leave a node that has got nowhere with something `since` then.
    pub fn runs_out(&mut self, now: Instant, since: Instant, slack: Duration, is_cut_off: bool) -> bool {
        let is_quick = is_cut_off && self.quick_moves < MAX_QUICK_MOVES;
        let patience = if now < self.overloaded_until && !is_quick {
            // The next node would be no quicker.
            self.usual * 3
        } else if now < self.useful_until {
            // It gets other things done, so the fault is likelier a partition's.
            self.usual * 2
        } else if is_quick {
            SLOW_AFTER
        } else {
            self.usual
        };
        let has_run_out = now - since.max(self.excused_at) >= patience + slack;
        if has_run_out {
            (self.quick_moves, self.useful_until) = (if is_quick { self.quick_moves + 1 } else { 0 }, now);
        }
        has_run_out
    }
}
