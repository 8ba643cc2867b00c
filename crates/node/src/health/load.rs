//! Whether this node is overloaded: its turns take too long, or it is kept waiting between them.
//!
//! A node answers nothing while a turn lasts, and every write waits for several turns. The same bytes can take
//! a millisecond or a second, by how small the records are and how much of a core the node gets. So how much a turn
//! may read follows the clock, and what is left over waits in the sockets.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_protocol::Instant;
use tidelog_protocol::timing::{BACKOFF, RECENT};

/// A turn that takes longer halves the read budget, and one that takes under half of this doubles it.
pub const LONG_TURN: Duration = Duration::from_millis(50);
/// A turn begins no more handshakes, so a storm of dials does not hold up those who are connected.
pub const HANDSHAKES_PER_TURN: usize = 8;
/// No number of writers makes a turn this long, since the read budget shrinks first. One piece of work does, such as a large record.
const STALL: Duration = LONG_TURN.saturating_mul(8);
const MOST_HALVINGS: u32 = 5;
/// A loop that works for less of the time has no standing queue, however long some of its turns are.
const FULL_SHARE: f32 = 0.85;
/// That share is an average over about so long.
const AVERAGED_OVER: Duration = LONG_TURN.saturating_mul(3);
/// One turn that is this long is a queue by itself.
const FILLING_TURN: Duration = LONG_TURN.saturating_mul(4);
/// Most of this many ticks must be late for an overload, so a pause counts for nothing, however long it is.
const LATEST_TICKS: usize = 9;
/// So many are about a tenth of the ticks that a busy node remembers.
const WORST_TICKS: usize = 7;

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
    turn_ended_at: Instant,
    /// Until then its busy time may be a [stall's](STALL).
    stall_counts_until: Instant,
    busy: Duration,
    /// How much of its time has lately gone on turns.
    busy_share: f32,
    full_until: Instant,
    /// For the ticks of the last few seconds, newest first: when each came, and how long it was kept waiting.
    ticks: VecDeque<(Instant, Duration)>,
    is_starved: bool,
}

impl Load {
    /// The turn that began at `began` took this long. Returns whether the node is short of time.
    pub fn on_turn(&mut self, began: Instant, took: Duration) -> bool {
        let span = began + took - self.turn_ended_at;
        if !span.is_zero() {
            // The past decays about exponentially.
            let kept = (1.0 + span.div_duration_f32(AVERAGED_OVER) / 8.0).powi(-8);
            self.busy_share = self.busy_share * kept + (1.0 - kept) * took.div_duration_f32(span);
        }
        if self.busy_share >= FULL_SHARE || took >= FILLING_TURN {
            self.full_until = began + took + BACKOFF;
        }
        (self.turn_ended_at, self.busy) = (began + took, self.busy + took);
        if took >= STALL {
            self.stall_counts_until = self.turn_ended_at + RECENT;
        }
        let halvings = &mut self.read_budget.halvings;
        if took >= LONG_TURN {
            *halvings = MOST_HALVINGS.min(*halvings + 1);
        } else if took < LONG_TURN / 2 {
            *halvings = halvings.saturating_sub(1);
        }
        if *halvings > 0 {
            self.overloaded_until = self.turn_ended_at + BACKOFF;
        }
        *halvings > 0
    }

    /// A tick that was `due` has come. What the node's own turn took of the wait does not count.
    pub fn on_tick(&mut self, now: Instant, due: Instant) {
        self.ticks.retain(|(at, _)| now - *at < RECENT * 2);
        self.ticks.push_front((now, now - due.max(self.turn_ended_at)));
        let late = self.ticks.iter().take(LATEST_TICKS).filter(|(_, late_by)| *late_by > LONG_TURN * 2);
        self.is_starved = late.count() > LATEST_TICKS / 2;
    }

    /// How long it is kept waiting for the processor, one time in ten.
    ///
    /// Peers judge a node by its quickest answer, and one that runs in snatches answers some things at once. So it has
    /// to tell on itself. The figure stays the same when its work is taken away, so the work does not come and go.
    pub fn lateness(&self) -> Duration {
        let mut waits: Vec<_> = self.ticks.iter().map(|(_, late_by)| *late_by).collect();
        waits.sort_unstable();
        waits.iter().rev().nth(WORST_TICKS - 1).copied().unwrap_or_default()
    }

    /// How much of the `interval` since the last call went on turns.
    pub fn take_busy_percent(&mut self, interval: Duration) -> u8 {
        (100.0 * std::mem::take(&mut self.busy).div_duration_f64(interval)).min(100.0) as u8
    }

    /// If so, a full loop says nothing of its writers, who would meet the same work at any node.
    pub fn has_just_stalled(&self, now: Instant) -> bool {
        now < self.stall_counts_until
    }

    /// Whether its writers should send less. A host that takes the processor away now and then makes turns long and commits slow,
    /// and while the loop has time between those, they need more in flight.
    pub fn is_full(&self, now: Instant) -> bool {
        now < self.overloaded_until.min(self.full_until) || self.is_starved
    }

    pub fn is_overloaded(&self, now: Instant) -> bool {
        now < self.overloaded_until || self.is_starved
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
    fn long_turns_fill_a_loop_only_if_it_has_no_time_between_them() {
        let is_full_with = |gap_ms: u64| {
            let mut load = Load::default();
            (0..20).for_each(|turn| _ = load.on_turn(at(turn * (60 + gap_ms)), ms(60)));
            load.is_full(at(20 * (60 + gap_ms)))
        };
        assert_eq!([2, 30].map(is_full_with), [true, false]);
    }

    #[test]
    fn one_pause_is_no_overload_and_steady_lateness_is() {
        let mut load = Load::default();
        load.on_tick(at(60_000), at(0));
        assert!(!load.is_overloaded(at(0)));
        (0..4).for_each(|_| load.on_tick(at(60_200), at(60_000)));
        assert!(load.is_overloaded(at(0)));
    }

    #[test]
    fn a_stutter_shows_in_the_lateness_and_the_nodes_own_work_does_not() {
        let lateness_with = |own_turn_ms| {
            let mut load = Load::default();
            for tick in 1..100 {
                let (due, late_ms) = (tick * 75, if tick % 4 == 0 { 20 } else { 0 });
                load.on_turn(at(due), ms(own_turn_ms));
                load.on_tick(at(due + late_ms.max(own_turn_ms)), at(due));
            }
            load.lateness()
        };
        assert_eq!([0, 20].map(lateness_with), [ms(20), ms(0)]);
    }
}
