//! Writes that wait at their client's node for the next beat.
//!
//! Records wait once, here, and everything further on gets its work in one burst.
//!
//! Beats fall on round numbers of the wall clock, so nodes whose clocks agree burst together, and a leader
//! gets all its relayed records at once. Clocks that disagree cost efficiency and nothing else.
//!
//! A record must not wait for two beats. So one for a partition that has ended is sent back at once, and
//! nothing waits in a range that is being resharded, where it might be sent back after its wait.

use std::time::Duration;

use tidelog_protocol::net::Network;
use tidelog_protocol::{Instant, Now, Timestamp, marks};
use tidelog_replica::PartitionRequest;

use crate::Node;

/// This much has all the company that it needs.
const MAX_HELD_BYTES: usize = 1 << 20;
/// For how many beats a new partition takes in the records that its parents sent back.
const BEATS_OF_YOUTH: u32 = 4;

#[derive(Default)]
pub(super) struct Intake {
    /// Zero while clients are served at once.
    period: Duration,
    held: Vec<PartitionRequest>,
    held_bytes: usize,
    /// The beat that they wait for.
    due_at: Instant,
}

impl Intake {
    fn hold(&mut self, now: Now, request: PartitionRequest) {
        if self.held.is_empty() {
            self.due_at = now.instant + now.wall.until_multiple_of(self.period);
        }
        self.held_bytes += request.bytes();
        self.held.push(request);
    }

    pub fn due(&self) -> Instant {
        if self.held.is_empty() { Instant::NEVER } else { self.due_at }
    }
}

impl Node {
    /// From now on there is a beat at every multiple of `period`, unless that is zero.
    pub fn set_beat(&mut self, period: Duration) {
        self.cadence.intake.period = period;
    }

    /// Whether writes wait for the beat. In a large cluster they wait for rounds instead.
    pub fn keeps_beat(&self) -> bool {
        !self.cadence.intake.period.is_zero() && !self.base.links.has_rounds()
    }

    /// Passes on the writes that waited for the beat, and advances nothing. Done between turns, it lets the
    /// other nodes' writes arrive before this node proposes its own.
    pub fn on_beat(&mut self, now: Now, net: &mut dyn Network) {
        self.set_time(now);
        self.release_writes();
        self.send_all(net);
    }

    /// Takes a write from one of this node's own clients.
    pub(crate) fn take_in(&mut self, request: PartitionRequest) {
        let Intake { period, held_bytes, .. } = self.cadence.intake;
        if !self.keeps_beat() || held_bytes >= MAX_HELD_BYTES {
            self.release_writes();
        }
        let is_grown = |opened_at: Timestamp| self.base.now.wall - opened_at >= period * BEATS_OF_YOUTH;
        if self.keeps_beat() && self.map.map().settled_since(request.partition()).is_some_and(is_grown) {
            marks::reached("write waited for the beat");
            self.cadence.intake.hold(self.base.now, request);
        } else {
            self.route(request);
        }
    }

    /// Lets go of the writes that a change to the map has given a reason not to wait.
    pub(crate) fn reconsider_writes(&mut self) {
        let map = self.map.map();
        let is_unsettled = |request: &mut PartitionRequest| map.settled_since(request.partition()).is_none();
        for request in self.cadence.intake.held.extract_if(.., is_unsettled).collect::<Vec<_>>() {
            self.cadence.intake.held_bytes -= request.bytes();
            self.route(request);
        }
    }

    pub(super) fn release_writes(&mut self) {
        let mut held = std::mem::take(&mut self.cadence.intake.held);
        held.drain(..).for_each(|request| self.route(request));
        (self.cadence.intake.held, self.cadence.intake.held_bytes) = (held, 0);
    }
}
