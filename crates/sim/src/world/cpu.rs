//! What every machine has, whatever it runs: clocks, a next turn, and the possibility of a pause.

use std::time::Duration;

use tidelog_protocol::{Instant, Now, Random, Timestamp};

use crate::clients::Moment;
use crate::dice::Dice;

/// The wall clock when a run begins.
const EPOCH: Timestamp = Timestamp(1_800_000_000_000);

#[derive(Clone, Copy)]
pub(super) struct Cpu {
    pub turn_at: Instant,
    pub is_paused: bool,
    /// Its monotonic clock counts from here, so no two processes' instants can be compared.
    pub started_at: Instant,
    pub wall_skew_ms: i64,
    /// The longest that it may be held up between reading its wall clock and its monotonic one.
    pub clock_gap: Duration,
    /// Turns in which nothing had arrived, since it last had any wish to sleep.
    pub idle_spins: u32,
}

impl Default for Cpu {
    fn default() -> Self {
        Self {
            turn_at: Instant::NEVER,
            is_paused: false,
            started_at: Instant(0),
            wall_skew_ms: 0,
            clock_gap: Duration::ZERO,
            idle_spins: 0,
        }
    }
}

impl Cpu {
    pub fn moment(&self, real: Instant) -> Moment {
        let wall = self.wall_at(real);
        Moment { real, local: Now { instant: Instant(real.0 - self.started_at.0), wall } }
    }

    /// The same as the process reads it, one clock after the other.
    pub fn read_clocks(&self, real: Instant, random: &mut Random) -> Moment {
        let mut moment = self.moment(real);
        if !self.clock_gap.is_zero() && random.chance(0.25) {
            let gap_us = random.up_to(self.clock_gap).as_micros() as u64;
            moment.local.wall = self.wall_at(Instant(real.0.saturating_sub(gap_us)));
        }
        moment
    }

    fn wall_at(&self, real: Instant) -> Timestamp {
        Timestamp((EPOCH.0 + real.0 / 1000).saturating_add_signed(self.wall_skew_ms))
    }

    /// When its own clock will show `local`.
    pub fn real_time_of(&self, local: Instant) -> Instant {
        Instant(local.0.saturating_add(self.started_at.0))
    }
}
