//! How transactions have ended, by the markers among a round's sources.
//!
//! A transaction's marker follows its records in each slot. So once all the sources have been seen, one that is neither
//! open nor aborted is committed, and the many of those take no memory.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::{Offset, Outcome, TransactionId, TransactionPart};

/// About 2 MiB.
const MAX_REMEMBERED: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Transactions {
    /// With the offset of its first record.
    open: BTreeMap<(u32, TransactionId), Offset>,
    aborted: BTreeSet<(u32, TransactionId)>,
    /// Those whose commit markers would go in this round, but that still have records.
    needed: BTreeSet<(u32, TransactionId)>,
    /// It has had no room for one.
    is_full: bool,
}

impl Transactions {
    /// Takes in a slot's next record that is part of a transaction, and that `may_go` in this round if it is a commit marker.
    /// It fails if there has been no room for some transaction, and then takes in no new one.
    pub fn note(&mut self, (slot, offset): (u32, Offset), part: TransactionPart, may_go: bool) -> bool {
        let id = (slot, part.id());
        match part.outcome() {
            None if self.is_full
                || self.open.len() + self.aborted.len() + self.needed.len() >= MAX_REMEMBERED =>
            {
                self.is_full |= !self.open.contains_key(&id)
            }
            None => _ = self.open.entry(id).or_insert(offset),
            Some(Outcome::Committed) => {
                self.needed.extend(self.open.remove(&id).filter(|_| may_go).map(|_| id))
            }
            Some(Outcome::Aborted) => self.aborted.extend(self.open.remove(&id).map(|_| id)),
        }
        !self.is_full
    }

    /// Those whose markers it has not seen: the slot, the id, and the offset of the first record.
    pub fn without_markers(&self) -> impl Iterator<Item = (u32, TransactionId, Offset)> {
        self.open.iter().map(|((slot, id), first)| (*slot, *id, *first))
    }

    /// One of those has committed.
    pub fn note_commit(&mut self, slot: u32, id: TransactionId) {
        self.open.remove(&(slot, id));
    }

    /// That of a commit marker which may go.
    pub fn may_have_records(&self, slot: u32, id: TransactionId) -> bool {
        self.is_full || self.needed.contains(&(slot, id))
    }

    /// That of a record which it has taken in, if that is known.
    pub fn outcome(&self, slot: u32, id: TransactionId) -> Option<Outcome> {
        match (self.open.contains_key(&(slot, id)), self.aborted.contains(&(slot, id))) {
            (true, _) => None,
            (false, true) => Some(Outcome::Aborted),
            (false, false) => Some(Outcome::Committed),
        }
    }
}
