//! Which records stay. Every rule of what compaction may drop is here.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidelog_control::Sealed;
use tidelog_protocol::{
    HashRange, Offset, Outcome, RangeMap, SavedRecord, Slots, TransactionId, TransactionPart, marks,
};

use crate::history::History;
use crate::latest::{Key, Latest};
use crate::transactions::Transactions;

/// Each slot that has a ledger at a partition's end, and its transactions that had undecided records there.
pub type Ledgers = BTreeMap<u32, BTreeSet<TransactionId>>;

pub(crate) struct Judge {
    slots: Slots,
    latest: Latest,
    transactions: Transactions,
    history: History,
    /// The offsets of each hash that it has [learnt](Self::learn) in this round. It knows no other record's transaction.
    learnt: RangeMap<Range<Offset>>,
    /// How far it has [recalled](Self::recall) each hash's leftovers.
    recalled_below: RangeMap<Offset>,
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
    pub fn new(slots: Slots, latest: Latest, history: History) -> Self {
        let (transactions, learnt, recalled_below) = Default::default();
        Self { slots, latest, transactions, history, learnt, recalled_below }
    }

    /// Looks for markers. It fails at the first transaction that it has no room for, and from then on notes only the others' ends.
    pub fn survey(&mut self, saved: &SavedRecord<'_>) -> bool {
        let (slot, may_go) = (self.slots.of_hash(saved.record.hash), self.history.is_spent(saved));
        saved.record.transaction.is_none_or(|part| self.transactions.note((slot, saved.offset), part, may_go))
    }

    /// Takes in the sources' next record, which must have been surveyed if it is in a transaction. It fails if the round can
    /// go no further in these hashes.
    pub fn learn(&mut self, saved: &SavedRecord<'_>) -> bool {
        match self.outcome(saved) {
            Some(Outcome::Committed) => {
                self.key(saved).is_none_or(|key| self.latest.insert(key, saved.offset))
            }
            Some(Outcome::Aborted) => true,
            // It is then kept as it is, and supersedes nothing, which is safe however its transaction has ended.
            None => self.history.may_have_lost_its_marker(saved),
        }
    }

    /// Whether an earlier round has passed it undecided, and its marker may be about to go.
    pub fn is_leftover(&self, saved: &SavedRecord<'_>) -> bool {
        is_in_a_transaction(saved) && self.history.is_spent(saved)
    }

    /// Whether the ledgers at this partition's end could decide a leftover.
    pub fn needs_ledgers_of(&self, partition: &Sealed) -> bool {
        self.without_markers_before(partition).next().is_some()
    }

    /// Takes those in. That partition and all before it must have been surveyed.
    ///
    /// A transaction that had ended by then has had its marker, and only a commit's is ever dropped. Release 0.3 dropped some too soon.
    pub fn consult(&mut self, partition: &Sealed, ledgers: &Ledgers) {
        let has_ended = |(slot, id): &_| ledgers.get(slot).is_some_and(|undecided| !undecided.contains(id));
        for (slot, id) in Vec::from_iter(self.without_markers_before(partition).filter(has_ended)) {
            marks::reached("a ledger decided a leftover");
            self.transactions.note_commit(slot, id);
        }
    }

    /// The transactions of the leftovers up to a partition's end whose markers it has not seen, though no loss can have taken them.
    fn without_markers_before(&self, partition: &Sealed) -> impl Iterator<Item = (u32, TransactionId)> {
        let is_such = |(slot, _, first): &(u32, _, Offset)| {
            let hash = self.slots.range(*slot).first();
            let end = partition.ending.offset.min(*self.history.spent_below.get(hash));
            partition.range.contains(hash) && (*self.history.lossy_below.get(hash)..end).contains(first)
        };
        self.transactions.without_markers().filter(is_such).map(|(slot, id, _)| (slot, id))
    }

    /// Takes in the next leftover, which must have been surveyed. It fails if there is no room for its key.
    pub fn recall(&mut self, saved: &SavedRecord<'_>) -> bool {
        self.outcome(saved).is_none() || self.learn(saved)
    }

    /// It has recalled all leftovers of these hashes below this offset.
    pub fn cover_leftovers(&mut self, hashes: HashRange, end: Offset) {
        self.recalled_below.raise(hashes, end);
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
            return if is_spent && !self.may_be_needed_marker(saved) { Verdict::Drop } else { Verdict::Keep };
        }
        let is_recalled =
            self.is_leftover(saved) && saved.offset < *self.recalled_below.get(saved.record.hash);
        match self
            .outcome(saved)
            .filter(|_| is_recalled || self.learnt.get(saved.record.hash).contains(&saved.offset))
        {
            Some(Outcome::Committed) => Verdict::KeepAsPlain,
            Some(Outcome::Aborted) => Verdict::Drop,
            None => Verdict::Keep,
        }
    }

    /// A marker stays for as long as any record names its transaction.
    fn may_be_needed_marker(&self, saved: &SavedRecord<'_>) -> bool {
        let slot = self.slots.of_hash(saved.record.hash);
        let may_have_records = |part: TransactionPart| {
            !self.history.is_spent(saved) || self.transactions.may_have_records(slot, part.id())
        };
        saved.record.transaction.is_some_and(may_have_records)
    }

    /// A record that is in no transaction counts as committed.
    fn outcome(&self, saved: &SavedRecord<'_>) -> Option<Outcome> {
        match saved.record.transaction.filter(|_| is_in_a_transaction(saved)) {
            Some(part) => self.transactions.outcome(self.slots.of_hash(saved.record.hash), part.id()),
            None => Some(Outcome::Committed),
        }
    }

    /// A native record without a key has an empty one, so those supersede nothing, like markers and null keys.
    /// Nor does a kept reading, and nothing supersedes it.
    fn key(&self, SavedRecord { record, .. }: &SavedRecord<'_>) -> Option<Key> {
        (!record.key.is_empty() && !record.numbering.is_kept)
            .then(|| Key::of(self.slots.of_hash(record.hash), record.key))
    }
}

fn is_in_a_transaction(saved: &SavedRecord<'_>) -> bool {
    saved.record.transaction.is_some_and(|part| part.outcome().is_none())
}

/// Whether a record is of use only to a reader that has read earlier ones in an older generation. So is a commit marker.
/// A kept reading lasts as long as those.
pub(crate) fn is_tombstone(SavedRecord { record, .. }: &SavedRecord<'_>) -> bool {
    let is_commit = record.transaction.is_some_and(|part| part.outcome() == Some(Outcome::Committed));
    is_commit
        || record.numbering.is_kept
        || record.transaction.is_none() && record.null_value && !record.key.is_empty()
}

#[cfg(test)]
mod tests;
