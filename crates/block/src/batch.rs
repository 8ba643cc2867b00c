//! A topic's batches, which a block's header lists so that tables and fetches need not unpack anything.

use serde::{Deserialize, Serialize};
use tidelog_protocol::codec::{self, Malformed};
use tidelog_protocol::{Offset, Outcome, TransactionId, TransactionPart};

/// Consecutive offsets of one slot: a Kafka producer's batch, a transaction's marker, or a run of native records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    /// Its slot.
    pub slot: u32,
    /// Its first offset in the partition.
    pub offset: Offset,
    /// Its first offset in the slot. The two rise together.
    pub slot_offset: u64,
    /// How many offsets it uses up, which is at least one. Those of repeats and of compacted records have no record.
    pub span: u32,
    /// An idempotent or transactional producer's batch has one.
    pub producer: Option<Producer>,
    /// What it means.
    pub kind: BatchKind,
}

/// Who sent a Kafka batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Producer {
    /// Its id, or in a transaction's batch the [`TransactionId`].
    pub id: u64,
    /// Its epoch.
    pub epoch: u16,
    /// The number of the batch's first record.
    pub sequence: u32,
}

/// What a batch means.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum BatchKind {
    /// Records that count as soon as they are saved.
    #[default]
    Plain,
    /// Records that count once their transaction's marker commits them.
    Transactional,
    /// The marker that commits a transaction. Its record is empty.
    Commit,
    /// The marker that aborts one.
    Abort,
}

impl Batch {
    /// What its records say of their transaction.
    #[inline]
    pub fn transaction(&self) -> Option<TransactionPart> {
        let outcome = match self.kind {
            BatchKind::Plain => return None,
            BatchKind::Transactional => None,
            BatchKind::Commit => Some(Outcome::Committed),
            BatchKind::Abort => Some(Outcome::Aborted),
        };
        Some(TransactionPart::new(TransactionId(self.producer?.id), outcome))
    }

    /// The same batch, with this part in a transaction.
    #[must_use]
    pub fn in_transaction(self, part: TransactionPart) -> Self {
        let kind = match part.outcome() {
            None => BatchKind::Transactional,
            Some(Outcome::Committed) => BatchKind::Commit,
            Some(Outcome::Aborted) => BatchKind::Abort,
        };
        let (epoch, sequence) = self.producer.map_or((0, 0), |it| (it.epoch, it.sequence));
        Self { kind, producer: Some(Producer { id: part.id().0, epoch, sequence }), ..self }
    }

    /// One past its last offset in the partition, if it is a possible batch.
    pub(crate) fn end(&self) -> Option<Offset> {
        self.slot_offset.checked_add(self.span.into())?;
        let is_sound = self.span > 0 && (self.kind == BatchKind::Plain || self.producer.is_some());
        self.offset.checked_add(self.span.into()).filter(|_| is_sound)
    }

    /// What the slot offset of the next batch in the header counts from.
    fn base_for(&self, slot: u32) -> u64 {
        if slot == self.slot { self.slot_offset + u64::from(self.span) } else { 0 }
    }

    /// Appends it and its count of records, as differences from the batch before it in the header.
    pub(crate) fn put(&self, count: u32, before: &Self, first_offset: Offset, out: &mut Vec<u8>) {
        let slot_offset = self.slot_offset.wrapping_sub(before.base_for(self.slot));
        let place = (self.slot - before.slot, self.offset - first_offset, slot_offset);
        codec::encode_into(&(place, self.span, count, self.kind, self.producer), out);
    }

    pub(crate) fn take(
        bytes: &mut &[u8],
        before: &Self,
        first_offset: Offset,
    ) -> Result<(Self, u32), Malformed> {
        let ((slot, offset, slot_offset), span, count, kind, producer) = codec::take(bytes)?;
        let slot = before.slot.checked_add(slot).ok_or(Malformed)?;
        let offset = first_offset.checked_add(offset).ok_or(Malformed)?;
        let slot_offset = before.base_for(slot).wrapping_add(slot_offset);
        let batch = Self { slot, offset, slot_offset, span, producer, kind };
        let is_sound = batch.end().is_some() && count <= span;
        if is_sound { Ok((batch, count)) } else { Err(Malformed) }
    }
}
