//! The records of Kafka's producers, as their acks and their consumers place them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::{Checked, broken, require};

/// A record's place in the order in which all were made.
pub(crate) type RecordId = usize;
/// A topic's name, and one of its slots.
pub(crate) type Slot = (&'static str, i32);

/// One life of a producer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Sender(usize, Owed);

/// What is promised of a producer's records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Owed {
    /// None is stored, since it has no right to write.
    Absence,
    /// Each is at the offset that its ack gives, and perhaps elsewhere too.
    Presence,
    /// And none is stored twice, even if it has failed.
    Once,
    /// And those of a slot are in the order in which they were made.
    OnceInOrder,
}

#[derive(Default)]
pub(crate) struct Records {
    senders: usize,
    sent: Vec<Sent>,
    /// The record at each offset that is known, and whether a consumer has got it there.
    stored: BTreeMap<(Slot, i64), (RecordId, bool)>,
    acked_ends: BTreeMap<Slot, i64>,
    /// The runs of offsets that a consumer was taken over without a record.
    passed: BTreeSet<(Slot, i64, i64)>,
}

struct Sent {
    sender: Sender,
    slot: Slot,
    is_acked: bool,
    is_read: bool,
    offset: Option<i64>,
}

impl Records {
    pub fn new_sender(&mut self, owed: Owed) -> Sender {
        self.senders += 1;
        Sender(self.senders, owed)
    }

    pub fn new_record(&mut self, sender: Sender, slot: Slot) -> RecordId {
        self.sent.push(Sent { sender, slot, is_acked: false, is_read: false, offset: None });
        self.sent.len() - 1
    }

    pub fn len(&self) -> usize {
        self.sent.len()
    }

    /// One past the highest offset that a producer has been given.
    pub fn acked_end(&self, slot: Slot) -> i64 {
        self.acked_ends.get(&slot).copied().unwrap_or(0)
    }

    /// A producer has been told that a batch is saved, and perhaps where.
    pub fn on_saved(&mut self, batch: impl Iterator<Item = RecordId>, base: Option<i64>) -> Checked {
        for (index, id) in (0..).zip(batch) {
            self.sent[id].is_acked = true;
            let Some(offset) = base.map(|base| base + index) else { continue };
            let end = self.acked_ends.entry(self.sent[id].slot).or_default();
            *end = (offset + 1).max(*end);
            self.place(id, offset, false)?;
        }
        Ok(())
    }

    pub fn on_read(&mut self, id: RecordId, slot: Slot, offset: i64) -> Checked {
        let Some(sent) = self.sent.get_mut(id).filter(|it| it.slot == slot) else {
            broken!(Saved, "offset {offset} of {slot:?} has record {id}, which nobody sent there");
        };
        require!(Saved, sent.sender.1 != Owed::Absence, "record {id} is stored without the right to write");
        sent.is_read = true;
        self.place(id, offset, true)
    }

    pub fn on_passed(&mut self, slot: Slot, offsets: Range<i64>) {
        self.passed.extend((!offsets.is_empty()).then_some((slot, offsets.start, offsets.end)));
    }

    fn place(&mut self, id: RecordId, offset: i64, is_read: bool) -> Checked {
        let sent = &mut self.sent[id];
        let (slot, first) = (sent.slot, *sent.offset.get_or_insert(offset));
        let may_repeat = sent.sender.1 == Owed::Presence;
        require!(
            Saved,
            first == offset || may_repeat,
            "record {id} is at both {first} and {offset} of {slot:?}"
        );
        let known = self.stored.entry((slot, offset)).or_insert((id, false));
        require!(
            Saved,
            known.0 == id,
            "offset {offset} of {slot:?} is both record {} and record {id}",
            known.0
        );
        known.1 |= is_read;
        Ok(())
    }

    /// A record `counts` unless it is in a transaction that has not committed.
    pub fn review(&self, counts: impl Fn(RecordId) -> bool) -> Checked {
        for (id, sent) in self.sent.iter().enumerate().filter(|(id, it)| it.is_acked && counts(*id)) {
            require!(
                Saved,
                sent.is_read,
                "record {id} was saved at {:?} of {:?}, and is not there",
                sent.offset,
                sent.slot
            );
        }
        for &(slot, from, to) in &self.passed {
            let skipped = self.stored.range((slot, from)..(slot, to)).find(|(_, (_, is_read))| *is_read);
            require!(
                Checkpoints,
                skipped.is_none(),
                "a consumer was taken from {from} to {to}, past {skipped:?}"
            );
        }
        let mut latest = BTreeMap::new();
        for (&(slot, offset), &(id, _)) in &self.stored {
            let sender = self.sent[id].sender;
            let later =
                latest.insert((sender, slot), id).filter(|it| *it > id && sender.1 == Owed::OnceInOrder);
            require!(
                Order,
                later.is_none(),
                "record {id} is at {offset} of {slot:?}, behind its producer's {later:?}"
            );
        }
        Ok(())
    }
}
