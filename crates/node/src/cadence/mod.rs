//! Where a write waits for company.
//!
//! A gateway sends one small record at a time, and each costs a relay, a log entry, a share of an fsync and
//! a push to every reader, unless it travels with others. A cluster keeps one of two cadences, never both:
//!
//! | | what is scarce | so a write waits | until |
//! |---|---|---|---|
//! | the *beat*, in a small cluster | wake-ups | once, in its entry node's [intake], if the entry node has a crowd | a moment that all nodes share |
//! | [rounds], in a large one | packets | at each node on its way there and back | that node's next round |
//!
//! A beat fills a packet for each link only while links are few. Rounds fill them in a cluster of any size,
//! but their waits add up. `journal/beat-or-rounds.md` has the measurements.

#![allow(rustdoc::private_intra_doc_links, reason = "the module is private, and this is its map")]

mod intake;
mod rounds;

use tidelog_protocol::Instant;

use self::intake::Intake;
use self::rounds::Rounds;
use crate::Node;

/// All that is waiting for company.
#[derive(Default)]
pub(crate) struct Cadence {
    intake: Intake,
    pub rounds: Rounds,
}

impl Node {
    /// Lets go of whatever has waited long enough.
    pub(crate) fn turn_cadence(&mut self) {
        let now = self.base.now.instant;
        if now >= self.cadence.intake.due() {
            self.release_writes();
        }
        if now >= self.round_due() {
            self.begin_round();
        }
    }

    /// When something next will have.
    pub(crate) fn cadence_due(&self) -> Instant {
        self.cadence.intake.due().min(self.round_due())
    }
}
