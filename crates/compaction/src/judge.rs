//! Which records stay. Every rule of what compaction may drop is here.

use std::ops::Range;
use std::time::Duration;

use tidelog_protocol::{HashRange, Offset, Outcome, RangeMap, SavedRecord, Slots, Timestamp};

use crate::latest::{Key, Latest};
use crate::transactions::Transactions;

/// No transaction stays open for so long, so its marker was in records that have been given up. Its own are then kept as
/// they are, and supersede nothing, which is safe however it ended.
const LONGEST_TRANSACTION: Duration = Duration::from_hours(1);

pub(crate) struct Judge {
    slots: Slots,
    latest: Latest,
    transactions: Transactions,
    /// When the sources' last record was saved.
    last_saved_at: Timestamp,
    /// The offsets of each hash that it has [learnt](Self::learn) in this round. It knows no other record's transaction.
    learnt: RangeMap<Range<Offset>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Drop,
    Keep,
    /// Its transaction is committed, so it need not say that it was in one, and the marker can go in time.
    KeepAsPlain,
    /// It goes, but it [began its slot](crate::starts) in the file.
    LeavePlaceholder,
}

impl Judge {
    pub fn new(slots: Slots, latest: Latest, last_saved_at: Timestamp) -> Self {
        Self {
            slots,
            latest,
            transactions: Transactions::default(),
            last_saved_at,
            learnt: RangeMap::default(),
        }
    }

    /// Looks for markers in the sources. It fails if it can remember no more.
    pub fn survey(&mut self, saved: &SavedRecord<'_>) -> bool {
        saved
            .record
            .transaction
            .is_none_or(|part| self.transactions.note(self.slots.of_hash(saved.record.hash), part))
    }

    /// Takes in the sources' next record, which must have been surveyed if it is in a transaction. It fails if the round can
    /// go no further in these hashes.
    pub fn learn(&mut self, saved: &SavedRecord<'_>) -> bool {
        match self.outcome(saved) {
            Some(Outcome::Committed) => {
                self.key(saved).is_none_or(|key| self.latest.insert(key, saved.offset))
            }
            Some(Outcome::Aborted) => true,
            None => self.last_saved_at - saved.saved_at > LONGEST_TRANSACTION,
        }
    }

    /// It has learnt all records of these hashes that have these offsets, which follow any that it had learnt before.
    pub fn cover(&mut self, hashes: HashRange, offsets: Range<Offset>) {
        self.learnt
            .update(hashes, |it| *it = if it.end == 0 { offsets.start } else { it.start }..offsets.end);
    }

    pub fn verdict(&self, saved: &SavedRecord<'_>, drops_tombstones_below: Offset) -> Verdict {
        if self.key(saved).is_some_and(|key| self.latest.is_superseded(key, saved.offset)) {
            return Verdict::Drop;
        }
        if !is_in_a_transaction(saved) {
            let is_spent = is_tombstone(saved) && saved.offset < drops_tombstones_below;
            return if is_spent { Verdict::Drop } else { Verdict::Keep };
        }
        match self.outcome(saved).filter(|_| self.learnt.get(saved.record.hash).contains(&saved.offset)) {
            Some(Outcome::Committed) => Verdict::KeepAsPlain,
            Some(Outcome::Aborted) => Verdict::Drop,
            None => Verdict::Keep,
        }
    }

    /// A record that is in no transaction counts as committed.
    fn outcome(&self, saved: &SavedRecord<'_>) -> Option<Outcome> {
        match saved.record.transaction.filter(|_| is_in_a_transaction(saved)) {
            Some(part) => self.transactions.outcome(self.slots.of_hash(saved.record.hash), part.id()),
            None => Some(Outcome::Committed),
        }
    }

    /// A native record without a key has an empty one, so those supersede nothing, like markers and null keys.
    fn key(&self, SavedRecord { record, .. }: &SavedRecord<'_>) -> Option<Key> {
        (!record.key.is_empty()).then(|| Key::of(self.slots.of_hash(record.hash), record.key))
    }
}

fn is_in_a_transaction(saved: &SavedRecord<'_>) -> bool {
    saved.record.transaction.is_some_and(|part| part.outcome().is_none())
}

/// Whether a record is of use only to a reader that has read earlier ones in an older generation. So is a commit marker.
pub(crate) fn is_tombstone(SavedRecord { record, .. }: &SavedRecord<'_>) -> bool {
    let is_commit = record.transaction.is_some_and(|part| part.outcome() == Some(Outcome::Committed));
    is_commit || record.transaction.is_none() && record.null_value && !record.key.is_empty()
}

#[cfg(test)]
mod tests;
