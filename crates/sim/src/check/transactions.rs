//! Kafka's transactions: no reader sees one that is not committed, and every reader sees the whole of one that is.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::wire::kafka_transaction::Producer;
use tidelog_protocol::{PartitionId, Stream, marks};

use super::Lineage;
use crate::{Checked, require};

/// A record's slot and slot offset.
pub(crate) type Place = (u32, u64);

#[derive(Clone, Default)]
pub(crate) struct Transactions {
    /// They have a topic of their own.
    pub topic: Option<Stream>,
    /// By their numbers. Each record's value begins with that, and each commits an offset for the slot of that number.
    pub all: Vec<Transaction>,
    /// A loss may have torn those below this number.
    pub whole_from: usize,
    /// How often a backup has been put back.
    pub write_offs: usize,
    /// How often a reader has been told that the topic may be torn.
    pub refusals: usize,
    /// Some map has said so.
    pub was_torn: bool,
}

#[derive(Clone, Default)]
pub(crate) struct Transaction {
    producer: Producer,
    /// Its coordinator has said so. One that has been moved begins no other for that producer.
    pub has_begun: bool,
    /// Its producer has only its end left to ask for.
    pub is_ending: bool,
    /// That has been answered.
    has_ended: bool,
    /// The one that a request to commit it would commit instead, since a backup in which that was open has passed for a move.
    mistaken_for: Option<usize>,
    /// It is either of those two, and the request has been made. So any part of it may be read. docs/limits.md has this.
    is_mistaken: bool,
    /// Those that were acknowledged. A producer commits only once all have been.
    pub records: BTreeSet<Place>,
    /// For each of their slots, the last partition that had been planned when its first was.
    planned: BTreeMap<u32, PartitionId>,
    /// Compaction had gone past one of them before its end was asked for. So it must have been aborted by then.
    was_passed: bool,
    pub was_asked_to_commit: bool,
    /// Its producer has been told so, or somebody has seen a part of it.
    pub is_committed: bool,
    /// A backup from before its commit has been put back. A reader may still have its records and its marker from before that.
    is_written_off: bool,
}

impl Transactions {
    /// Gives a new one's number.
    pub fn begin(&mut self, producer: Producer) -> usize {
        self.all.push(Transaction { producer, ..Transaction::default() });
        self.all.len() - 1
    }

    pub fn on_acknowledged(&mut self, number: usize, place: Place, lineage: &Lineage) {
        self.all[number].records.insert(place);
        self.all[number].planned.entry(place.0).or_insert(lineage.last_id());
    }

    /// It has been aborted, and is done again under the same number.
    pub fn on_redone(&mut self, number: usize) {
        let Transaction { producer, is_mistaken, is_written_off, .. } = self.all[number];
        self.all[number] = Transaction { producer, is_mistaken, is_written_off, ..Transaction::default() };
    }

    /// Its producer is about to ask for its end.
    pub fn look_at_compaction(&mut self, number: usize, lineage: &Lineage) {
        let transaction = &mut self.all[number];
        if !transaction.was_asked_to_commit
            && let Some((topic, slots)) = self.topic.as_ref().and_then(|it| Some((it.id, it.hash.slots()?)))
        {
            let mut planned = transaction.planned.iter();
            transaction.was_passed = planned
                .any(|(slot, last)| lineage.is_clean_through(topic, slots.range(*slot).first(), *last));
        }
    }

    pub fn on_asked_to_end(&mut self, number: usize, commits: bool) {
        self.all[number].was_asked_to_commit = commits;
        if let Some(other) = self.all[number].mistaken_for.filter(|_| commits) {
            marks::reached("sim: a commit may have been taken for that of a backup's open transaction");
            (self.all[number].is_mistaken, self.all[other].is_mistaken) = (true, true);
        }
    }

    pub fn on_ended(&mut self, number: usize, has_committed: bool) -> Checked {
        let transaction = &mut self.all[number];
        transaction.has_ended = true;
        if has_committed && !transaction.is_mistaken {
            transaction.is_committed = true;
            require!(
                Saved,
                !transaction.was_passed,
                "compaction went past transaction {number} while it was open"
            );
        }
        Ok(())
    }

    /// Somebody has been given this record of a transaction, or else its offset.
    pub fn on_seen(&mut self, number: usize, record: Option<Place>) -> Checked {
        let transaction = &mut self.all[number];
        if transaction.is_mistaken {
            return Ok(());
        }
        require!(
            Saved,
            transaction.was_asked_to_commit,
            "{record:?} of uncommitted transaction {number} was read"
        );
        let is_own = record.is_none_or(|it| transaction.records.contains(&it));
        require!(Order, is_own, "transaction {number} has a second copy of a record, at {record:?}");
        transaction.is_committed |= record.is_none() || !transaction.is_written_off;
        Ok(())
    }

    /// The cluster goes back to a backup, which was made when `then` was known. Any later commit may be undone.
    pub fn write_off_since(&mut self, then: &Self) {
        self.write_offs += 1;
        for (number, transaction) in self.all.iter_mut().enumerate() {
            transaction.is_committed &= then.all.get(number).is_some_and(|it| it.is_committed);
            transaction.is_written_off = !transaction.is_committed;
        }
    }

    /// That backup is put back without a word. So each producer may still finish the transaction that it had open `then`, and begin
    /// no other. That is wrong only for one that is just now in a later transaction, or has added to that one since.
    pub fn pass_for_a_move(&mut self, then: &Self) {
        for number in 0..self.all.len() {
            let Transaction { producer, has_begun, has_ended, was_asked_to_commit, .. } = self.all[number];
            if has_begun
                && !has_ended
                && let Some(open) = then.all.iter().rposition(|it| it.producer == producer && !it.has_ended)
                && (open != number
                    || !then.all[open].is_ending
                    || then.all[open].records != self.all[open].records)
            {
                self.all[number].mistaken_for = Some(open);
                self.on_asked_to_end(number, was_asked_to_commit);
            }
        }
    }

    pub fn committed(&self) -> impl Iterator<Item = usize> {
        (self.whole_from..self.all.len()).filter(|number| self.all[*number].is_committed)
    }

    /// A committed record that is not among those `seen`.
    pub fn missing_from(&self, seen: &BTreeSet<Place>) -> Option<String> {
        self.committed().find_map(|number| {
            let place = self.all[number].records.difference(seen).next()?;
            Some(format!("a reader lacks {place:?} of committed transaction {number}"))
        })
    }
}
