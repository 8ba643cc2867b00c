//! The one rule for which of a log's records a reader is given. Native readers, groups, exports, and the Kafka and Kinesis gateways all use it.
//!
//! | an offset that holds | is |
//! |---|---|
//! | nothing, after a repeat, compaction or a jump | passed |
//! | a marker or a placeholder | passed |
//! | a kept reading | passed, unless the reader has asked for those |
//! | a record of a transaction | given if that has committed, and passed if it has aborted. Until either is known, the reader stops before it |
//! | any other record | given |
//!
//! An outcome comes from the transaction's marker, or else from the slot's ledger, which also knows what a loss has undone: see
//! [`Verdicts`](super::slots::Verdicts). A record that is below a slot's start is never passed in silence, so starts only place new readers.

use std::collections::BTreeMap;

use tidelog_protocol::{Anchor, HashRange, Offset, Outcome, SavedRecord, Slots, TransactionId};

/// What one reader wants, and the markers that it has met ahead of its place.
#[derive(Clone, Debug, Default)]
pub struct Screen {
    /// Its topic's slots, if it reads only committed records.
    committed_in: Option<Slots>,
    /// It is given kept readings too.
    pub shows_kept: bool,
    markers: BTreeMap<(u32, TransactionId), Outcome>,
}

/// How far some records have taken a reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reached {
    /// Just after the last record that it has been given or has passed, if there is one.
    pub anchor: Anchor,
    /// The record that it must wait at. If there is none, it has got through them all.
    pub stop: Option<Doubt>,
}

/// A record of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Doubt {
    /// The transaction.
    pub transaction: TransactionId,
    /// The record's slot.
    pub slot: u32,
    /// Its offset there.
    pub slot_offset: u64,
    /// Its native offset.
    pub offset: Offset,
}

impl Doubt {
    /// With its outcome if it is a marker. `None` if it is of no transaction.
    #[inline]
    pub(crate) fn of(saved: &SavedRecord<'_>, slots: Slots) -> Option<(Self, Option<Outcome>)> {
        let (part, slot_offset) = saved.record.transaction.zip(saved.record.slot_offset)?;
        let slot = slots.of_hash(saved.record.hash);
        Some((Self { transaction: part.id(), slot, slot_offset, offset: saved.offset }, part.outcome()))
    }
}

impl Screen {
    /// With a topic's slots, it gives only committed records. Without, it gives those of any transaction.
    pub fn new(committed_in: Option<Slots>) -> Self {
        Self { committed_in, ..Self::default() }
    }

    /// Takes note of a record that has arrived, and that it is yet to [pass](Self::pass).
    #[inline]
    pub fn on_arrival(&mut self, saved: &SavedRecord<'_>) {
        if let Some((marker, Some(outcome))) = self.committed_in.and_then(|slots| Doubt::of(saved, slots)) {
            self.markers.insert((marker.slot, marker.transaction), outcome);
        }
    }

    /// Goes through the reader's next `records`, and has it `give` those that it may have, up to the first whose outcome neither a
    /// marker nor the `ledger` tells.
    #[inline]
    pub fn pass<'a>(
        &mut self,
        records: impl IntoIterator<Item = SavedRecord<'a>>,
        ledger: impl Fn(Doubt) -> Option<Outcome>,
        mut give: impl FnMut(SavedRecord<'a>),
    ) -> Reached {
        let (mut anchor, mut last) = (Anchor::NONE, None);
        for saved in records {
            let counts = match self.committed_in.and_then(|slots| Doubt::of(&saved, slots)) {
                None => saved.record.transaction.is_none_or(|part| part.outcome().is_none()),
                Some((marker, Some(_))) => {
                    self.markers.remove(&(marker.slot, marker.transaction));
                    false
                }
                Some((doubt, None)) => {
                    let id = (doubt.slot, doubt.transaction);
                    let known = last.filter(|(same, _)| *same == id).map(|(_, outcome)| outcome);
                    let Some(outcome) = known.or_else(|| self.outcome_of(doubt, &ledger)) else {
                        return Reached { anchor, stop: Some(doubt) };
                    };
                    last = Some((id, outcome));
                    outcome == Outcome::Committed
                }
            };
            if counts && (self.shows_kept || !saved.record.numbering.is_kept) {
                give(saved);
            }
            anchor = Anchor::new(saved.offset + 1, saved.saved_at);
        }
        Reached { anchor, stop: None }
    }

    /// How a record's transaction has ended, if that is known. A reader that has stopped at it can then go on.
    pub(crate) fn outcome_of(
        &self,
        doubt: Doubt,
        ledger: impl Fn(Doubt) -> Option<Outcome>,
    ) -> Option<Outcome> {
        self.markers.get(&(doubt.slot, doubt.transaction)).copied().or_else(|| ledger(doubt))
    }

    /// The reader has dropped the records of `range` that had arrived.
    pub(crate) fn forget(&mut self, range: HashRange) {
        if let Some(slots) = self.committed_in {
            self.markers.retain(|(slot, _), _| !slots.range(*slot).overlaps(range));
        }
    }
}
