//! Forgetting keys that have long been silent. That moves every row of the table, so it takes turns with reshards.

use tidelog_protocol::{Timestamp, marks};

use super::Turn;
use crate::state::{Command, Phase};

/// The table is looked over this many times in the life of a key.
const SWEEPS_A_LIFE: u64 = 8;
const LEAST_MS_BETWEEN_SWEEPS: u64 = 1000;

#[derive(Default)]
pub(super) struct Expiry {
    sweep_at: Timestamp,
}

impl Expiry {
    pub fn advance(&mut self, wall: Timestamp, turn: &Turn<'_>) -> Option<Command> {
        let life_ms = turn.outlook.key_expiry?.as_millis() as u64;
        let now =
            if marks::rule("keys expire by the cluster's clock") { turn.outlook.earliest_time } else { wall };
        if now < self.sweep_at || turn.outlook.intent.is_some() || turn.state.phase != Phase::Open {
            return None;
        }
        self.sweep_at = Timestamp(now.0.saturating_add(LEAST_MS_BETWEEN_SWEEPS.max(life_ms / SWEEPS_A_LIFE)));
        let silent_since = Timestamp(now.0.saturating_sub(life_ms));
        turn.state.keys.has_rows_older_than(silent_since).then_some(Command::ExpireKeys(silent_since))
    }
}
