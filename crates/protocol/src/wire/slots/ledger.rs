//! What a slot's leader tells readers about its transactions.

use serde::{Deserialize, Serialize};

use crate::wire::kafka_transaction::Producer;
use crate::{Offset, TransactionId};

/// One slot's transactions, at the moment of the [`SlotEnds`](super::SlotEnds) that this came with.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotLedger {
    /// Those that are open.
    pub open: Vec<OpenTransaction>,
    /// The aborted ones, ascending. It has all whose markers lie at or above both `listed_from` and the offset that was asked about.
    pub aborted: Vec<TransactionId>,
    /// Only the log says how a transaction ended below this native offset.
    pub listed_from: Offset,
    /// Where the slot went on after its latest jump. It may have forgotten transactions from before that, which then get no marker.
    pub jumped_to: Offset,
    /// A marker below this slot offset may have been in a partition that has been given up.
    pub lost_below: u64,
}

impl SlotLedger {
    /// A slot keeps its list of aborts as it was at each of so many gaps. Only an operator makes one, by accepting a loss.
    pub const MAX_GAPS: usize = 8;

    /// No transaction has this id, so release 0.3 makes nothing of it among the aborted.
    const NAMES_EVERY_LOSS: TransactionId = TransactionId(0);

    /// Nor has any this bit. The rest of such an id is an offset.
    const OFFSET_FOLLOWS: u64 = 1 << 63;

    /// The same, from a leader that lists every abort of the records from the native offset `from` up to the slot offset `below`,
    /// whatever has become of their markers.
    #[must_use]
    pub fn with_every_abort_between(mut self, from: Offset, below: u64) -> Self {
        self.aborted.extend([from, below].map(|offset| TransactionId(Self::OFFSET_FOLLOWS | offset)));
        self
    }

    /// Whether a record at these offsets is committed if it has no marker, and is neither open nor among the aborted.
    pub fn lists_lost_aborts_at(&self, offset: Offset, slot_offset: u64) -> bool {
        let bounds = &self.aborted[self.aborted.partition_point(|it| it.0 < Self::OFFSET_FOLLOWS)..];
        let mut spans = bounds.as_chunks().0.iter().map(|pair| pair.map(|it| it.0 & !Self::OFFSET_FOLLOWS));
        spans.any(|[from, below]| from <= offset && slot_offset < below)
    }

    /// The same, from a leader that knows that no jump beyond the slot offset `loss` has lost anything.
    #[must_use]
    pub fn with_its_last_loss(mut self, loss: u64) -> Self {
        self.aborted.insert(0, Self::NAMES_EVERY_LOSS);
        Self { lost_below: self.lost_below.max(loss), ..self }
    }

    /// Whether `lost_below` covers the jumps that may have lost a marker. Release 0.3 does not tell them from moves.
    pub fn names_every_loss(&self) -> bool {
        self.aborted.first() == Some(&Self::NAMES_EVERY_LOSS)
    }
}

/// A transaction that a slot takes writes of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenTransaction {
    /// Its id.
    pub id: TransactionId,
    /// Its producer.
    pub producer: Producer,
    /// The slot offset of its first record, if it has any.
    pub first: Option<u64>,
}
