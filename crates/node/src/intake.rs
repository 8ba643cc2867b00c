//! Writes that wait at their client's node for the next beat.
//!
//! A gateway sends one small record at a time, and each costs a relay, a log entry, a share of an fsync and
//! a push to every reader, unless it travels with others. Waiting for company at each of those steps would
//! add the waits up. So records wait once, here, and everything further on gets its work in one burst.
//!
//! Beats fall on round numbers of the wall clock, so nodes whose clocks agree burst together, and a leader
//! gets all its relayed records at once. Clocks that disagree cost efficiency and nothing else.
//!
//! A record must not wait for two beats. So one for a partition that has ended is sent back at once, and
//! nothing waits in a range that is being resharded, where it might be sent back after its wait.

use std::time::Duration;

use tidelog_protocol::{Instant, Now, Timestamp, marks};
use tidelog_replica::Errand;

use crate::Node;

/// This much has all the company that it needs.
const MAX_HELD_BYTES: usize = 1 << 20;
/// For how many beats a new partition takes in the records that its parents sent back.
const BEATS_OF_YOUTH: u32 = 4;

#[derive(Default)]
pub(crate) struct Intake {
    /// Zero while nothing is held.
    period: Duration,
    held: Vec<Errand>,
    held_bytes: usize,
    /// The beat that they wait for.
    due_at: Instant,
}

impl Intake {
    fn hold(&mut self, now: Now, errand: Errand) {
        if self.held.is_empty() {
            self.due_at = now.instant + now.wall.until_multiple_of(self.period);
        }
        self.held_bytes += errand.bytes();
        self.held.push(errand);
    }

    pub fn due(&self) -> Instant {
        if self.held.is_empty() { Instant::NEVER } else { self.due_at }
    }
}

impl Node {
    /// From now on, writes wait for a multiple of `period`, unless that is zero.
    pub fn set_beat(&mut self, period: Duration) {
        self.intake.period = period;
    }

    /// Takes a write from one of this node's own clients.
    pub(crate) fn take_in(&mut self, errand: Errand) {
        // In a large cluster it will wait for a round instead.
        let period = if self.base.links.has_rounds() { Duration::ZERO } else { self.intake.period };
        if period.is_zero() || self.intake.held_bytes >= MAX_HELD_BYTES {
            self.release_writes();
        }
        let is_grown = |opened_at: Timestamp| self.base.now.wall - opened_at >= period * BEATS_OF_YOUTH;
        if !period.is_zero() && self.map.map().settled_since(errand.partition()).is_some_and(is_grown) {
            marks::reached("write waited for the beat");
            self.intake.hold(self.base.now, errand);
        } else {
            self.route(errand);
        }
    }

    /// Lets go of the writes that a change to the map has given a reason not to wait.
    pub(crate) fn reconsider_writes(&mut self) {
        let map = self.map.map();
        let is_unsettled = |errand: &mut Errand| map.settled_since(errand.partition()).is_none();
        for errand in self.intake.held.extract_if(.., is_unsettled).collect::<Vec<_>>() {
            self.intake.held_bytes -= errand.bytes();
            self.route(errand);
        }
    }

    pub(crate) fn release_writes(&mut self) {
        let mut held = std::mem::take(&mut self.intake.held);
        held.drain(..).for_each(|errand| self.route(errand));
        (self.intake.held, self.intake.held_bytes) = (held, 0);
    }
}
