//! Giving a [rescue's](super::rescues) records their transactions back.
//!
//! Compaction makes a committed transaction's records plain. If it committed only in a history that the cluster has left, they must
//! name it again, so that readers go by how it ends in this one. A record does not name its producer, so some can only be
//! guessed at. Those name it too, since no reader may get an aborted record, and they are set aside in case they are another's.

use std::collections::BTreeMap;
use std::ops::Range;

use tidelog_protocol::{Offset, RangeMap, SavedRecord, Slots, TransactionId, TransactionPart, marks};

/// Where the transactions that were open at a loss have their records.
#[derive(Clone, Debug)]
pub struct Undecided {
    slots: Slots,
    /// Slot offsets, by slot. The first span that has a record decides, and one of another author leaves it plain.
    spans: BTreeMap<u32, Vec<Span>>,
    /// This history has compacted each hash below this offset, so whatever is plain there is rightly so.
    clean_below: RangeMap<Offset>,
    /// The offsets of the records that it has had to guess at, in order.
    guesses: Vec<Offset>,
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
        Self { slots, spans: BTreeMap::new(), clean_below, guesses: Vec::new() }
    }

    /// Says whose the records at some slot offsets are, unless an earlier call has.
    pub fn add(&mut self, slot: u32, offsets: Range<u64>, author: Author) {
        self.spans.entry(slot).or_default().push((offsets, author));
    }

    /// The offsets of the records that [`restore`](Self::restore) has given a transaction by a guess.
    pub fn into_guesses(self) -> Vec<Offset> {
        self.guesses
    }

    /// The next record, as it was before any later history compacted it.
    pub fn restore<'a>(&mut self, mut saved: SavedRecord<'a>) -> SavedRecord<'a> {
        let record = &mut saved.record;
        let Some((spans, at)) = self.spans.get_mut(&self.slots.of_hash(record.hash)).zip(record.slot_offset)
        else {
            return saved;
        };
        let is_kafkas = record.created_at.is_some() || record.null_key || record.explicit_hash;
        if let Some(part) = record.transaction {
            // Compaction goes in order, so its later records name it too.
            spans.retain(|(_, author)| author.transaction() != Some(part.id()));
        } else if is_kafkas
            && saved.offset >= *self.clean_below.get(record.hash)
            && let Some((_, author)) = spans.iter().find(|(offsets, _)| offsets.contains(&at))
            && let Some(id) = author.transaction()
        {
            marks::reached("a rescued record got its transaction back");
            record.transaction = Some(TransactionPart::new(id, None));
            self.guesses.extend(matches!(author, Author::Probably(_)).then_some(saved.offset));
        }
        saved
    }
}
