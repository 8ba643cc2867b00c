//! The records that are to become a block, in the order of their offsets.

use std::ops::Range;

use tidelog_protocol::codec::Malformed;
use tidelog_protocol::{AnyValue, KeyHash, Offset, Record, RecordOf, SavedOf, Slots, Timestamp, Value};

use crate::record::Base;
use crate::summary::Placement;
use crate::{Batch, MAX_BATCH_BYTES, MAX_BLOCK_BYTES, MAX_RECORDS, TimeSpan};

/// All of a record but its value.
const USUAL_FRONT_BYTES: usize = 32;

/// Why a draft does not take something. The draft is then as it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// It would pass one of the format's limits.
    #[error("the block or the batch would be too large")]
    TooLarge,
    /// Offsets must rise, and a topic's record must agree with its batch.
    #[error("its offsets, slot or time do not follow what the block has")]
    Misplaced,
    /// A verbatim batch does not decode, or does not have a record for each of its offsets.
    #[error("the batch is malformed")]
    Malformed,
}

/// A block that has yet to be packed. It borrows the values, so that they are not copied until they are in order.
#[derive(Clone, Debug)]
pub struct Draft<'a> {
    pub(crate) offsets: Range<Offset>,
    pub(crate) saved: TimeSpan,
    pub(crate) created: Option<TimeSpan>,
    pub(crate) slots: Option<Slots>,
    /// Every record's bytes up to its value, end to end.
    pub(crate) fronts: Vec<u8>,
    pub(crate) records: Vec<Entry<'a>>,
    pub(crate) batches: Vec<DraftBatch<'a>>,
    pub(crate) total: Tally,
    pub(crate) placement: Placement,
    /// Some value is a row.
    pub(crate) has_rows: bool,
    /// Some plain value is called null and is not empty, as an older release allowed. Beside rows it would be taken for one.
    pub(crate) has_false_nulls: bool,
    /// One past the last record. The last batch may reach further.
    next_record: Offset,
}

#[derive(Clone, Debug)]
pub(crate) struct Entry<'a> {
    pub hash: KeyHash,
    pub front: Range<u32>,
    pub value: Value<'a>,
    pub has_key_seq: bool,
    /// That of its shape in the block's table, once it is known that its row stays one.
    pub place: Option<u8>,
}

#[derive(Clone, Debug)]
pub(crate) struct DraftBatch<'a> {
    pub batch: Batch,
    pub tally: Tally,
    /// The index of its first record, unless it is verbatim.
    pub first_record: usize,
    pub verbatim: Option<&'a [u8]>,
    /// It is a run of native records, which the next of them may lengthen.
    grows: bool,
}

/// What some records add up to.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Tally {
    pub count: usize,
    pub plain_bytes: usize,
    pub has_key_seqs: bool,
}

impl Tally {
    #[inline]
    pub fn and(self, other: Self) -> Self {
        Self {
            count: self.count + other.count,
            plain_bytes: self.plain_bytes + other.plain_bytes,
            has_key_seqs: self.has_key_seqs | other.has_key_seqs,
        }
    }
}

impl Entry<'_> {
    /// How much shorter it is in its frame than with a plain value.
    #[inline]
    pub fn saved_bytes(&self) -> usize {
        self.place.map_or(0, |_| self.value.saved_bytes(self.has_key_seq))
    }

    #[inline]
    pub fn tally(&self) -> Tally {
        Tally { count: 1, plain_bytes: self.front.len() + self.value.len(), has_key_seqs: self.has_key_seq }
    }
}

impl<'a> Draft<'a> {
    /// An empty one, for records from `first_offset` on that were saved at `saved_at` or later. A topic's has its `slots`.
    pub fn new(first_offset: Offset, saved_at: Timestamp, slots: Option<Slots>) -> Self {
        let (created, fronts, records, batches, total, placement) = Default::default();
        let (offsets, saved) = (first_offset..first_offset, TimeSpan(saved_at, saved_at));
        Self {
            offsets,
            saved,
            created,
            slots,
            fronts,
            records,
            batches,
            total,
            placement,
            has_rows: false,
            has_false_nulls: false,
            next_record: first_offset,
        }
    }

    /// Makes room for so many more records.
    pub fn reserve(&mut self, records: usize) {
        self.records.reserve(records);
        self.fronts.reserve(records * USUAL_FRONT_BYTES);
    }

    /// The first offset that is not used up.
    #[inline]
    pub fn next_offset(&self) -> Offset {
        self.offsets.end
    }

    /// The lowest offset that the next record may have. In a batch that has been begun, it is below [`next_offset`](Self::next_offset).
    #[inline]
    pub fn next_record(&self) -> Offset {
        self.next_record
    }

    /// Uses up the offsets below `end`, as compaction must when it drops a block's last records.
    #[inline]
    pub fn skip_to(&mut self, end: Offset) {
        self.offsets.end = self.offsets.end.max(end);
        self.next_record = self.next_record.max(end);
    }

    /// Adds a record. In a topic it joins the last batch if that spans its offset, and takes its transaction from that.
    /// Otherwise it keeps its own, and shares a batch without a producer with its like.
    #[inline]
    pub fn push(&mut self, saved: &SavedOf<'a, impl AnyValue<'a>>) -> Result<(), Refusal> {
        self.push_with(self.slots, saved)
    }

    /// The same for a draft that is not a topic's. It is always inlined, so that a leader's record stays in registers.
    #[inline(always)]
    pub fn push_without_slots(&mut self, saved: &SavedOf<'a, impl AnyValue<'a>>) -> Result<(), Refusal> {
        if self.slots.is_some() { Err(Refusal::Misplaced) } else { self.push_with(None, saved) }
    }

    #[inline(always)]
    fn push_with(
        &mut self,
        slots: Option<Slots>,
        saved: &SavedOf<'a, impl AnyValue<'a>>,
    ) -> Result<(), Refusal> {
        let SavedOf { offset, saved_at, ref record } = *saved;
        let follows = (self.next_record..Offset::MAX).contains(&offset) && saved_at >= self.saved.0;
        let (base, home) = match (follows, slots, record.slot_offset) {
            (true, None, None) => (Base::of_block(self.offsets.start, Offset::MAX, self.saved.0), None),
            (true, Some(slots), Some(slot_offset)) => {
                let slot = slots.of_hash(record.hash);
                let alone = Batch { slot, offset, slot_offset, span: 1, ..Batch::default() };
                let (index, home) =
                    self.home_of(record.transaction.map_or(alone, |part| alone.in_transaction(part)))?;
                (Base::of_batch(&home.batch, slots, self.saved.0), Some((index, home)))
            }
            _ => return Err(Refusal::Misplaced),
        };
        let entry = self.put_front(&base, saved);
        let of_batch = home.as_ref().map_or(Tally::default(), |(_, home)| home.tally).and(entry.tally());
        self.count_in(entry.tally(), of_batch.plain_bytes)
            .inspect_err(|_| self.fronts.truncate(entry.front.start as usize))?;
        if let Some((index, home)) = home {
            self.batches.truncate(index);
            self.batches.push(DraftBatch { tally: of_batch, ..home });
        }
        self.has_rows |= entry.value.row().is_some();
        self.has_false_nulls |= record.null_value && !entry.value.is_empty();
        self.records.push(entry);
        slots.inspect(|slots| self.placement.judge(record.key, record.hash, *slots));
        self.saved.1 = self.saved.1.max(saved_at);
        self.created = Some(TimeSpan::with(self.created, record.created_at.unwrap_or(saved_at)));
        self.skip_to(offset + 1);
        Ok(())
    }

    /// Adds a batch whose records are [pushed](Self::push) next.
    pub fn begin_batch(&mut self, batch: Batch) -> Result<(), Refusal> {
        self.batches.push(self.new_batch(batch)?);
        (self.next_record, self.offsets.end) = (batch.offset, batch.offset + u64::from(batch.span));
        Ok(())
    }

    /// Adds a Kafka batch, which is kept as it came. `decode` must give its records as the unpacker's decoder will.
    pub fn push_verbatim(
        &mut self,
        batch: Batch,
        bytes: &'a [u8],
        decode: impl FnOnce(&[u8], &mut dyn FnMut(Record<'_>)) -> Result<(), Malformed>,
    ) -> Result<(), Refusal> {
        let new = self.new_batch(batch)?;
        let base = Base::of_batch(&batch, self.slots.ok_or(Refusal::Misplaced)?, self.saved.0);
        let (mut tally, mut created) = (Tally::default(), self.created);
        let decoded = decode(bytes, &mut |record| {
            let entry = self.put_front(&base, &base.adopt(tally.count as u64, record));
            self.fronts.truncate(entry.front.start as usize);
            tally = tally.and(entry.tally());
            created = Some(TimeSpan::with(created, record.created_at.unwrap_or(self.saved.0)));
        });
        if decoded.is_err() || tally.count != batch.span as usize {
            return Err(Refusal::Malformed);
        }
        self.count_in(tally, tally.plain_bytes.max(bytes.len()))?;
        self.batches.push(DraftBatch { tally, verbatim: Some(bytes), ..new });
        self.created = created;
        self.skip_to(batch.offset + u64::from(batch.span));
        Ok(())
    }

    #[inline(always)]
    fn put_front<'r>(&mut self, base: &Base, saved: &SavedOf<'r, impl AnyValue<'r>>) -> Entry<'r> {
        let (RecordOf { hash, value, key_seq, .. }, start) = (saved.record, self.fronts.len() as u32);
        base.put_front(saved, &mut self.fronts);
        Entry {
            hash,
            front: start..self.fronts.len() as u32,
            value: value.into(),
            has_key_seq: key_seq.is_some(),
            place: None,
        }
    }

    /// Counts `more` records, unless they would make the block too large, or their batch of `batch_bytes` is.
    #[inline]
    fn count_in(&mut self, more: Tally, batch_bytes: usize) -> Result<(), Refusal> {
        let total = self.total.and(more);
        if batch_bytes > MAX_BATCH_BYTES || total.plain_bytes > MAX_BLOCK_BYTES || total.count > MAX_RECORDS {
            return Err(Refusal::TooLarge);
        }
        self.total = total;
        Ok(())
    }

    fn new_batch(&self, batch: Batch) -> Result<DraftBatch<'a>, Refusal> {
        if batch.slot >= self.slots.map_or(0, Slots::count)
            || batch.offset < self.offsets.end
            || batch.end().is_none()
        {
            return Err(Refusal::Misplaced);
        }
        let (tally, first_record) = (Tally::default(), self.records.len());
        let new = DraftBatch { batch, tally, first_record, verbatim: None, grows: false };
        if self.batches.len() < MAX_RECORDS { Ok(new) } else { Err(Refusal::TooLarge) }
    }

    /// The batch that a record belongs to, and its index. `alone` is the batch that has only that record.
    fn home_of(&self, alone: Batch) -> Result<(usize, DraftBatch<'a>), Refusal> {
        if let Some(DraftBatch { batch, grows, .. }) = self.batches.last() {
            let (index, distance) = (self.batches.len() - 1, alone.offset - batch.offset);
            let is_in_step = batch.slot == alone.slot
                && alone.slot_offset.checked_sub(distance) == Some(batch.slot_offset);
            let grows = *grows && batch.transaction() == alone.transaction();
            let reaches = distance < u64::from(batch.span) + u64::from(grows) && alone.end().is_some();
            if is_in_step && reaches {
                let batch = Batch { span: batch.span.max(distance as u32 + 1), ..*batch };
                return Ok((index, DraftBatch { batch, ..self.batches[index].clone() }));
            }
        }
        Ok((self.batches.len(), DraftBatch { grows: true, ..self.new_batch(alone)? }))
    }
}
