//! Transactions: nobody sees any part of one that is not committed, and all of one that is.
//!
//! A transaction's offset is its number. Those of one job that commit do so in the order of their numbers, since a producer's
//! start ends what its id had open.

use std::collections::{BTreeMap, BTreeSet};

use super::commits::SlotOffsets;
use super::records::RecordId;
use crate::{Checked, Host, require};

#[derive(Default)]
pub(crate) struct Transactions {
    /// By their numbers.
    all: Vec<Transaction>,
    /// The latest that each record was sent in.
    of_records: BTreeMap<RecordId, usize>,
    /// The programs that have used each job's transactional id.
    producers: BTreeMap<&'static str, BTreeSet<Host>>,
    sightings: Vec<Sighting>,
}

struct Transaction {
    job: &'static str,
    /// Where it has an offset.
    offset_slot: Option<u32>,
    /// A producer asks that only once all its records and its offset have been acknowledged.
    was_asked_to_commit: bool,
    /// Its producer has been told so, or somebody has seen a part of it.
    is_committed: bool,
}

/// What somebody was told of a job's offsets.
struct Sighting {
    job: &'static str,
    /// The job's transactions below this number had ended when it asked.
    ended_below: usize,
    offsets: SlotOffsets,
}

impl Transactions {
    pub fn on_producer(&mut self, job: &'static str, host: Host) {
        self.producers.entry(job).or_default().insert(host);
    }

    pub fn has_rivals(&self, job: &str) -> bool {
        self.producers[job].len() > 1
    }

    pub fn jobs(&self) -> Vec<&'static str> {
        self.producers.keys().copied().collect()
    }

    /// Gives a new one's number.
    pub fn begin(&mut self, job: &'static str) -> usize {
        self.all.push(Transaction {
            job,
            offset_slot: None,
            was_asked_to_commit: false,
            is_committed: false,
        });
        self.all.len() - 1
    }

    pub(super) fn on_joining(&mut self, number: usize, record: RecordId) {
        self.of_records.insert(record, number);
    }

    pub fn on_staging(&mut self, number: usize, slot: u32) {
        self.all[number].offset_slot = Some(slot);
    }

    pub fn on_committing(&mut self, number: usize) {
        self.all[number].was_asked_to_commit = true;
    }

    /// Its producer has been told so, or somebody has seen a part of it.
    pub fn on_committed(&mut self, number: usize) -> Checked {
        let transaction = &mut self.all[number];
        require!(
            Saved,
            transaction.was_asked_to_commit,
            "a part of uncommitted transaction {number} is read"
        );
        transaction.is_committed = true;
        Ok(())
    }

    pub(super) fn on_read(&mut self, record: RecordId) -> Checked {
        self.of_records.get(&record).copied().map_or(Ok(()), |number| self.on_committed(number))
    }

    /// A producer has read its job's stable offsets, after its transaction `last` had ended.
    pub fn on_offset(&mut self, job: &'static str, last: Option<usize>, offsets: SlotOffsets) -> Checked {
        // A rival's earlier transaction may have been open still.
        let ended_below = last.filter(|_| !self.has_rivals(job)).map_or(0, |it| it + 1);
        offsets.values().try_for_each(|number| self.on_committed(*number as usize))?;
        self.sightings.push(Sighting { job, ended_below, offsets });
        Ok(())
    }

    /// The same, once all have ended.
    pub fn on_final_offset(&mut self, job: &'static str, offsets: SlotOffsets) {
        self.sightings.push(Sighting { job, ended_below: self.all.len(), offsets });
    }

    /// Whether a record is in no transaction, or in one that has committed.
    pub(super) fn counts(&self, record: RecordId) -> bool {
        self.of_records.get(&record).is_none_or(|number| self.all[*number].is_committed)
    }

    pub(super) fn review(&self) -> Checked {
        for Sighting { job, ended_below, offsets } in &self.sightings {
            let counts = |it: &Transaction| it.job == *job && it.is_committed;
            for (number, it) in (0..).zip(&self.all[..*ended_below]).filter(|(_, it)| counts(it)) {
                let is_there = it.offset_slot.is_none_or(|slot| offsets.get(&slot) >= Some(&number));
                require!(
                    Saved,
                    is_there,
                    "{job} had the offsets {offsets:?}, after transaction {number} had committed"
                );
            }
            for (slot, number) in offsets {
                let is_own = |it: &Transaction| counts(it) && it.offset_slot == Some(*slot);
                let is_committed = self.all.get(*number as usize).is_some_and(is_own);
                require!(
                    Saved,
                    is_committed,
                    "{job} had the offset of transaction {number}, without its records"
                );
            }
        }
        Ok(())
    }
}
