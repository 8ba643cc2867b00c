//! Which of a cursor's records its consumer may have, as far as transactions go.

use tidelog_protocol::{Outcome, SavedRecord, TransactionId};

use super::verdicts::{Doubt, Verdicts};

#[derive(Debug, Default)]
pub(super) struct Isolation {
    /// The cursor has had a record of a transaction, or a marker.
    pub is_in_use: bool,
    /// The first record of each transaction whose outcome is unknown, in order. Nothing from the first on is handed out.
    undecided: Vec<Doubt>,
    /// The aborted transactions that it has records of, each with a slot offset that those are below.
    aborted: Vec<(TransactionId, u64)>,
}

/// Tells which records are not handed out: kept readings, markers, and those of these transactions, which ascend.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Hidden(Vec<TransactionId>);

impl Hidden {
    #[inline]
    pub fn has(&self, saved: &SavedRecord<'_>) -> bool {
        saved.record.numbering.is_kept
            || saved
                .record
                .transaction
                .is_some_and(|it| it.outcome().is_some() || self.0.binary_search(&it.id()).is_ok())
    }
}

impl Isolation {
    /// The cursor has taken this record, or with an outcome this marker.
    pub fn on_record(&mut self, doubt: Doubt, outcome: Option<Outcome>) {
        match (self.undecided.iter().rposition(|it| it.transaction == doubt.transaction), outcome) {
            (None, None) => self.undecided.push(doubt),
            (Some(place), Some(outcome)) => {
                self.undecided.remove(place);
                self.aborted
                    .extend((outcome == Outcome::Aborted).then_some((doubt.transaction, doubt.slot_offset)));
            }
            _ => {}
        }
    }

    /// Takes over what the `verdicts` know. The cursor's records are below `end`.
    pub fn consult(&mut self, verdicts: &Verdicts, end: u64) {
        self.undecided.retain(|doubt| {
            let outcome = verdicts.of(*doubt).outcome();
            self.aborted.extend((outcome == Some(Outcome::Aborted)).then_some((doubt.transaction, end)));
            outcome.is_none()
        });
    }

    pub fn first_undecided(&self) -> Option<Doubt> {
        self.undecided.first().copied()
    }

    /// Every record below this slot offset is decided.
    pub fn stable(&self) -> u64 {
        self.undecided.first().map_or(u64::MAX, |it| it.slot_offset)
    }

    /// Of the records from `offset` on.
    pub fn hidden_from(&mut self, offset: u64) -> Hidden {
        self.aborted.retain(|(_, end)| *end > offset);
        let mut ids = Vec::from_iter(self.aborted.iter().map(|(id, _)| *id));
        ids.sort_unstable();
        Hidden(ids)
    }

    /// The cursor has dropped its records from `offset` on. If one holds it up there, it need not read them again until that is decided.
    pub fn on_dropped(&mut self, offset: u64) {
        self.undecided.truncate((self.stable() <= offset).into());
        self.aborted.clear();
    }
}
