//! How transactions have ended, by the markers among a round's sources.
//!
//! A transaction's marker follows its records in each slot. So once all the sources have been seen, one that is neither
//! open nor aborted is committed, and the many of those take no memory.

use std::collections::BTreeSet;

use tidelog_protocol::{Outcome, TransactionId, TransactionPart};

/// About 2 MiB.
const MAX_REMEMBERED: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Transactions {
    open: BTreeSet<(u32, TransactionId)>,
    aborted: BTreeSet<(u32, TransactionId)>,
}

impl Transactions {
    /// Takes in a slot's next record that is part of a transaction. It fails if there is no room for that.
    pub fn note(&mut self, slot: u32, part: TransactionPart) -> bool {
        let id = (slot, part.id());
        match part.outcome() {
            None if self.open.len() + self.aborted.len() >= MAX_REMEMBERED => return self.open.contains(&id),
            None => _ = self.open.insert(id),
            Some(Outcome::Committed) => _ = self.open.remove(&id),
            Some(Outcome::Aborted) => self.aborted.extend(self.open.take(&id)),
        }
        true
    }

    /// That of a record which it has taken in, if that is known.
    pub fn outcome(&self, slot: u32, id: TransactionId) -> Option<Outcome> {
        match (self.open.contains(&(slot, id)), self.aborted.contains(&(slot, id))) {
            (true, _) => None,
            (false, true) => Some(Outcome::Aborted),
            (false, false) => Some(Outcome::Committed),
        }
    }
}
