//! A slot's *ledger*: the transactions that may write to it, and its latest aborts.
//!
//! A transaction's coordinator opens it here before its producer may write, and ends it with a marker. So no write can
//! begin a transaction that the coordinator does not know of. Children inherit the ledger, so no reshard waits for one.
//!
//! It stays small. An ended transaction is dropped once its coordinator's floor has passed it, or its room is needed, and
//! readers find the older aborts by their markers.

mod gaps;
mod leader;
mod shedding;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::kafka_transaction::{NoticeDate, Producer};
use tidelog_protocol::wire::{OpenTransaction, SlotLedger};
use tidelog_protocol::{Offset, TransactionId};

pub(crate) use leader::Ledgers;
pub(crate) use shedding::Shedding;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Ledger {
    /// Counts its changes. Of two copies, a child keeps the later.
    pub(super) version: u64,
    /// By coordinator shard.
    floors: BTreeMap<u32, TransactionId>,
    /// Each producer's latest transaction.
    entries: BTreeMap<u64, Entry>,
    /// Each with its marker's native offset, the oldest first.
    aborted: VecDeque<(TransactionId, Offset)>,
    /// No abort whose marker lies at or above this has been dropped from those.
    listed_from: Offset,
    shedding: Shedding,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    transaction: TransactionId,
    epoch: u16,
    is_open: bool,
    /// While it is open, the slot offset of its first record.
    first: Option<u64>,
}

/// What a log entry does to a ledger. The leader has judged it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Event {
    /// One shard's floor rises. Nothing below it is open.
    Floor(TransactionId),
    Begin(TransactionId, Producer),
    /// This producer's open transaction has its first record at this slot offset.
    Write(u64, u64),
    End(TransactionId, Producer),
    /// An abort has its marker at this native offset. The list keeps only so many.
    List(TransactionId, Offset, u16),
    /// This producer's transaction had ended by this date.
    Date(u64, NoticeDate),
    /// That transaction is forgotten.
    Drop(u64),
    /// The list of aborts is kept as it is, for the gap below this slot offset, after this last loss.
    KeepAborts(u64, Offset),
}

impl Ledger {
    pub(super) fn apply(&mut self, event: Event) {
        self.version += 1;
        match event {
            Event::Floor(floor) => {
                self.floors.insert(floor.shard(), floor);
                self.entries.retain(|_, entry| !entry.is_below(floor));
                self.shedding.ended_at.retain(|id, _| self.entries.contains_key(id));
            }
            Event::Begin(transaction, Producer { id, epoch })
            | Event::End(transaction, Producer { id, epoch }) => {
                let is_open = matches!(event, Event::Begin(..));
                self.entries.insert(id, Entry { transaction, epoch, is_open, first: None });
                self.shedding.ended_at.remove(&id);
            }
            Event::Date(producer, date) => _ = self.shedding.ended_at.insert(producer, date),
            Event::Drop(producer) => {
                if let Some(date) = self.shedding.ended_at.remove(&producer)
                    && let Some(entry) = self.entries.remove(&producer)
                {
                    let latest = self.shedding.heeds_from.entry(entry.transaction.shard()).or_default();
                    *latest = date.max(*latest);
                }
            }
            Event::KeepAborts(lost_below, last_loss) => self.keep_aborts(lost_below, last_loss),
            Event::Write(producer, first) => {
                self.entries.entry(producer).and_modify(|entry| entry.first = Some(first));
            }
            Event::List(transaction, offset, most) => {
                self.keep_late_abort(transaction, offset);
                self.aborted.push_back((transaction, offset));
                for (_, dropped) in self.aborted.drain(..self.aborted.len().saturating_sub(most.into())) {
                    self.listed_from = dropped + 1;
                }
            }
        }
    }

    /// After a forced seal or a restore, a transaction that is open here may have ended in what was lost, and its producer's next
    /// batch be of another. So it takes no more. It stays open, since its coordinator may have committed it in other slots.
    pub(super) fn fence_after_a_jump(&mut self) {
        self.version += 1;
        for entry in self.entries.values_mut().filter(|entry| entry.is_open) {
            entry.epoch = u16::MAX;
        }
    }

    /// Whether this producer has records in a transaction that is open.
    pub(super) fn is_written_by(&self, producer: u64) -> bool {
        self.entries.get(&producer).is_some_and(|entry| entry.first.is_some())
    }

    pub(super) fn note_shed_row(&mut self, producer: u64) {
        self.version += 1;
        self.shedding.rows_up_to = self.shedding.rows_up_to.max(Some(producer));
    }

    /// Whether this producer's row may have been shed.
    pub(super) fn may_have_shed(&self, producer: u64) -> bool {
        Some(producer) <= self.shedding.rows_up_to
    }

    /// The slot offset of the first record that is undecided, if any is.
    pub(super) fn first_undecided(&self) -> Option<u64> {
        self.entries.values().filter_map(|entry| entry.first).min()
    }

    /// Each transaction that has undecided records: its producer, its id, and the slot offset of its first.
    pub(super) fn undecided(&self) -> impl Iterator<Item = (u64, TransactionId, u64)> {
        self.entries.iter().filter_map(|(producer, entry)| Some((*producer, entry.transaction, entry.first?)))
    }

    /// For a reader that is at the native offset `from`.
    pub(super) fn tell(&self, from: Offset) -> SlotLedger {
        let open =
            self.entries.iter().filter(|(_, entry)| entry.is_open).map(|(&id, entry)| OpenTransaction {
                id: entry.transaction,
                producer: Producer { id, epoch: entry.epoch },
                first: entry.first,
            });
        let mut aborted =
            Vec::from_iter(self.aborted.iter().filter(|(_, at)| *at >= from).map(|(id, _)| *id));
        aborted.sort_unstable();
        SlotLedger { open: open.collect(), aborted, listed_from: self.listed_from, ..SlotLedger::default() }
    }

    pub(super) fn memory_bytes(&self) -> usize {
        const EMPTY_BYTES: usize = 768;
        EMPTY_BYTES
            + 2 * self.entries.len() * size_of::<(u64, Entry)>()
            + 2 * self.shedding.ended_at.len() * size_of::<(u64, NoticeDate)>()
            + self.aborted.capacity() * size_of::<(TransactionId, Offset)>()
    }

    fn floor_of(&self, transaction: TransactionId) -> TransactionId {
        self.floors.get(&transaction.shard()).copied().unwrap_or_default()
    }
}

impl Entry {
    /// Whether it was open at a jump.
    fn is_fenced(&self) -> bool {
        self.epoch == u16::MAX
    }

    fn is_below(&self, floor: TransactionId) -> bool {
        self.transaction.shard() == floor.shard() && self.transaction < floor
    }
}
