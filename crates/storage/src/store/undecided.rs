//! Giving a [rescue's](super::rescues) records their transactions back.
//!
//! Compaction makes a committed transaction's records plain. If it committed only in a history that the cluster has left, they must
//! name it again, so that readers go by how it ends in this one. A record does not name its producer, so some are in doubt, and those
//! are set aside. No reader may get an aborted record. So one that may be of an open transaction names it, and one that may be
//! of either of two is left out. A file is not used at all unless some table says which transactions were open.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use tidelog_protocol::{
    Offset, Partition, PartitionId, RangeMap, SavedRecord, Slots, TransactionId, TransactionPart, marks,
};

use crate::lines::line_to_replay;

/// Where the transactions that were open at a loss have their records.
#[derive(Clone, Debug)]
pub struct Undecided {
    slots: Slots,
    /// Slot offsets, by slot. The first span that has a record decides, and one of another author leaves it plain.
    spans: BTreeMap<u32, Vec<Span>>,
    /// This history has compacted each hash below this offset, so whatever is plain there is rightly so.
    clean_below: RangeMap<Offset>,
    /// Set if no table from between the partition and the next loss can be read.
    spans_of_own_table: Option<SpansOf>,
    doubtful: Doubtful,
}

/// Finds in a file's tables each slot's undecided offsets, and who wrote the records there.
type SpansOf = fn(Bytes) -> Option<Vec<(u32, Range<u64>, Author)>>;

/// The records whose authors a rescue does not know.
#[derive(Clone, Debug, Default)]
pub struct Doubtful {
    /// The offsets of those that are in its draft, in order.
    pub(super) drafted: Vec<Offset>,
    /// The lines of those that it has left out, by their offsets.
    pub(super) left_out: BTreeMap<Offset, String>,
}

impl Doubtful {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.drafted.is_empty() && self.left_out.is_empty()
    }
}

type Span = (Range<u64>, Author);

/// Who wrote the records at some offsets of a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Author {
    /// This transaction, which was open.
    Transaction(TransactionId),
    /// This one, or else a producer that wrote among its records.
    Probably(TransactionId),
    /// None that was open.
    Another,
}

impl Author {
    fn transaction(self) -> Option<TransactionId> {
        if let Self::Transaction(id) | Self::Probably(id) = self { Some(id) } else { None }
    }
}

impl Undecided {
    /// One that knows of no transaction yet.
    pub fn new(slots: Slots, clean_below: RangeMap<Offset>) -> Self {
        Self {
            slots,
            spans: BTreeMap::new(),
            clean_below,
            spans_of_own_table: None,
            doubtful: Doubtful::default(),
        }
    }

    /// Says whose the records at some slot offsets are, unless an earlier call has.
    pub fn add(&mut self, slot: u32, offsets: Range<u64>, author: Author) {
        self.spans.entry(slot).or_default().push((offsets, author));
    }

    /// No table from between the partition and the next loss can be read, so each file's own must stand in.
    pub fn fall_back_on_own_table(&mut self, spans_of: SpansOf) {
        self.spans_of_own_table = Some(spans_of);
    }

    /// Whether it must be [given](Self::add_own_table) that table.
    pub fn needs_own_table(&self) -> bool {
        self.spans_of_own_table.is_some()
    }

    /// Takes in the key table of a file that ends at `end`, if it needs that, and says whether the file's records can be judged.
    ///
    /// A file that goes on past the partition has absorbed later ones, and has only the last one's table. A transaction that
    /// has committed in between has left no trace there.
    pub fn add_own_table(&mut self, table: Vec<u8>, end: Offset, partition: &Partition) -> bool {
        let Some(spans_of) = self.spans_of_own_table else { return true };
        let is_of_use = !table.is_empty() && partition.ending.is_some_and(|real| end <= real.offset);
        let Some(spans) = is_of_use.then(|| spans_of(table.into())).flatten() else {
            marks::reached("a rescue could not judge another generation's records");
            tracing::warn!(
                id = %partition.id,
                "another generation is not rescued, since no key table says which of its records' transactions have committed here"
            );
            return false;
        };
        spans.into_iter().for_each(|(slot, offsets, author)| self.add(slot, offsets, author));
        true
    }

    /// The records that [`restore`](Self::restore) could not be sure of.
    pub fn into_doubtful(self) -> Doubtful {
        self.doubtful
    }

    /// The next record of `partition`, as it was before any later history compacted it, unless it must be left out.
    pub fn restore<'a>(
        &mut self,
        partition: PartitionId,
        mut saved: SavedRecord<'a>,
    ) -> Option<SavedRecord<'a>> {
        let record = &mut saved.record;
        let Some((spans, at)) = self.spans.get_mut(&self.slots.of_hash(record.hash)).zip(record.slot_offset)
        else {
            return Some(saved);
        };
        if let Some(part) = record.transaction {
            // Compaction goes in order, so its later records name it too.
            spans.retain(|(_, author)| author.transaction() != Some(part.id()));
            return Some(saved);
        }
        let is_kafkas = record.created_at.is_some() || record.null_key || record.explicit_hash;
        let mut authors =
            spans.iter().filter(|(offsets, _)| offsets.contains(&at)).map(|(_, author)| *author);
        if is_kafkas
            && saved.offset >= *self.clean_below.get(record.hash)
            && let Some(author) = authors.next()
            && let Some(id) = author.transaction()
        {
            marks::reached("a rescued record got its transaction back");
            record.transaction = Some(TransactionPart::new(id, None));
            if author == Author::Probably(id) {
                if authors.filter_map(Author::transaction).any(|other| other != id) {
                    self.doubtful.left_out.insert(saved.offset, line_to_replay(partition, &saved));
                    return None;
                }
                self.doubtful.drafted.push(saved.offset);
            }
        }
        Some(saved)
    }
}

/// The first transaction may commit and the second abort. Their first records are at 0 and 2, and their last at 4 and 6.
#[test]
fn a_record_that_may_be_of_either_of_two_transactions_is_only_set_aside() {
    use tidelog_protocol::{KeyHash, Partitioner, Record, Timestamp};

    let mut undecided = Undecided::new(Slots::new(1, Partitioner::Murmur2).unwrap(), RangeMap::default());
    let (first, second) = (TransactionId(1), TransactionId(2));
    for (at, id) in [(0, first), (4, first), (2, second), (6, second)] {
        undecided.add(0, at..at + 1, Author::Transaction(id));
    }
    undecided.add(0, 0..5, Author::Probably(first));
    undecided.add(0, 2..7, Author::Probably(second));
    let restored = [0, 1, 2, 3, 4, 5, 6, 7].map(|offset| {
        let record =
            Record { slot_offset: Some(offset), null_key: true, ..Record::new(KeyHash(0), b"", b"v") };
        let saved = undecided.restore(PartitionId(1), SavedRecord { offset, saved_at: Timestamp(0), record });
        saved.map(|it| it.record.transaction.map_or(0, |part| part.id().0))
    });
    assert_eq!(restored, [Some(1), Some(1), Some(2), None, Some(1), Some(2), Some(2), Some(0)]);
    let Doubtful { drafted, left_out } = undecided.into_doubtful();
    assert_eq!((drafted, Vec::from_iter(left_out.keys())), (vec![1, 5], vec![&3]));
}
