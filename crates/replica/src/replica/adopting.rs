//! An heir's first duty: taking in the tables of its ancestors.

use bytes::Bytes;
use tidelog_protocol::{LastLoss, RangeMap, codec};

use super::Replica;
use crate::gap::Gap;
use crate::inheritance::{Inheritance, Tables};
use crate::state::Command;

const PIECES_IN_FLIGHT: u64 = 4;

impl Replica {
    /// Whether it leads an heir, and waits to be given tables.
    pub fn wants_tables(&self) -> bool {
        self.state.is_adopting(&self.spec)
            && self.lead.as_ref().is_some_and(|lead| lead.inheritance.is_none())
    }

    /// Gives it the tables from its ancestors' files. They `may_be_short` of a key's last numbers, even if it follows no loss.
    pub fn adopt(&mut self, tables: Vec<Tables>, may_be_short: bool) {
        if let (true, Some(lead)) = (self.wants_tables(), &mut self.lead) {
            lead.inheritance =
                Some(Inheritance::new(&self.spec, tables, self.tuning.piece_bytes).short(may_be_short));
        }
    }

    /// It is an heir that may go on without some tables.
    pub fn follow_a_loss(&mut self, last_loss: RangeMap<LastLoss>) {
        if let Some(heir) = &mut self.spec.heir {
            (heir.may_follow_a_loss, heir.has_passed_an_ancestor) = (true, true);
        }
        self.spec.last_loss = last_loss;
    }

    /// Nothing else is proposed meanwhile, so the log soon drains.
    pub(super) fn propose_gap(&mut self, gap: Gap) {
        if self.lead.is_some() && self.group.can_propose() && self.group.entries_in_flight() == 0 {
            self.group.propose(&codec::encode(&Command::NoteGapInTables(gap, self.spec.hash)), Bytes::new());
        }
    }

    pub(super) fn propose_tables(&mut self) {
        while let Some(inheritance) = self.lead.as_mut().and_then(|lead| lead.inheritance.as_mut())
            && self.group.can_propose()
            && self.group.entries_in_flight() < PIECES_IN_FLIGHT
            && let Some(command) = inheritance.next(&self.spec, self.tuning.piece_bytes)
        {
            self.group.propose(&codec::encode(&command), Bytes::new());
        }
    }
}
