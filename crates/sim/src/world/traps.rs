//! Traps for chosen messages between nodes.

use super::World;
use crate::{Catch, Letter, Trap};

impl World {
    /// From now on, catches the messages that `picks` chooses.
    pub fn set_trap(&mut self, catch: Catch, picks: impl Fn(&Letter) -> bool + 'static) -> Trap {
        self.net.set_trap(catch, Box::new(picks))
    }

    /// Whether a trap holds anything.
    pub fn has_caught(&self, trap: Trap) -> bool {
        self.net.has_caught(trap)
    }

    /// Lets later messages pass. Those that were caught stay caught.
    pub fn lift(&mut self, trap: Trap) {
        tracing::info!("{trap:?} is lifted");
        self.net.lift(trap);
    }

    /// Sends on what a trap has caught so far.
    pub fn deliver(&mut self, trap: Trap) {
        tracing::info!("{trap:?} gives up its catch");
        self.net.deliver_caught(trap);
    }
}
