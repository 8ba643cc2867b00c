//! The promises to the clients of the real gateways. These checks see only what the clients do.
//!
//! | promise | module |
//! |---|---|
//! | a saved record is where its ack says, once and in order; an offset names one record; a consumer skips none | [`records`] |
//! | a transaction's records and offset all count, or none does | [`transactions`] |
//! | no acknowledged commit is undone, and no two members commit one offset | [`commits`] |
//! | a Kinesis call stores each record once, in its key's order, and a throttled one never | [`shards`] |
//! | a van's numbered readings come once and in order, through retention, compaction and losses | [`mileage`] |
//!
//! Each program also fails on an error that it has no cause to get.

pub(crate) mod commits;
pub(crate) mod mileage;
pub(crate) mod records;
pub(crate) mod shards;
mod transactions;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidelog_protocol::CredentialId;

use self::commits::KafkaCommits;
use self::mileage::Mileage;
use self::records::{RecordId, Records, Slot};
use self::shards::Shards;
use self::transactions::Transactions;
use crate::apps::{INVOICES, READINGS};
use crate::{Checked, Host, Violation, broken, require};

/// All that the programs have been told.
#[derive(Default)]
pub(crate) struct Observed {
    /// How many each topic has.
    pub slots: BTreeMap<&'static str, i32>,
    pub records: Records,
    pub transactions: Transactions,
    pub commits: KafkaCommits,
    /// What each member of the group is consuming, if anything.
    pub shares: BTreeMap<Host, Option<Share>>,
    /// How often each static member has joined without an id, in any of its lives, and has had no final answer.
    pub unanswered_first_joins: BTreeMap<Host, i32>,
    pub shards: Shards,
    pub mileage: Mileage,
    /// The credentials that the operator has asked to have revoked.
    pub revoked: BTreeSet<CredentialId>,
    /// Faults have ended, and so have the programs' mishaps.
    pub is_calm: bool,
    /// What each running program last did.
    doings: BTreeMap<Host, String>,
    broken: Option<Violation>,
}

/// A member's part of its group's work.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Share {
    pub generation: i32,
    /// All such members have the same generation once their group is stable.
    pub is_classic: bool,
    pub slots: usize,
}

impl Observed {
    pub fn on_started(&mut self, host: Host, is_member: bool) {
        self.shares.extend(is_member.then_some((host, None)));
        self.doings.insert(host, "starts".into());
    }

    pub fn on_doing(&mut self, host: Host, doing: String) {
        self.doings.entry(host).and_modify(|it| *it = doing);
    }

    pub fn on_ended(&mut self, host: Host) {
        self.doings.remove(&host);
        self.shares.remove(&host);
    }

    pub fn on_finished(&mut self, host: Host, verdict: Checked) {
        self.on_ended(host);
        self.broken = self.broken.take().or(verdict.err());
    }

    /// The first promise that a program has seen broken.
    pub fn verdict(&mut self) -> Checked {
        self.broken.take().map_or(Ok(()), Err)
    }

    pub fn lag_of(&self, host: Host) -> Option<String> {
        self.doings.get(&host).map(|doing| format!("{host} {doing}"))
    }

    /// Why the members do not have all the slots between them, and some each if there are enough.
    pub fn group_lag(&self) -> Option<String> {
        let first = *self.shares.values().next()?;
        let count = self.slots[READINGS] as usize;
        let is_settled = |it: &Share| {
            (it.slots > 0 || self.shares.len() > count)
                && (!it.is_classic || first.is_some_and(|first| first.generation == it.generation))
        };
        let slots = self.shares.values().map(|it| it.filter(is_settled).map(|it| it.slots));
        (slots.sum::<Option<usize>>() != Some(count))
            .then(|| format!("the Kafka group's members have {:?}", self.shares))
    }

    /// These records are about to be sent in a transaction. They may have been in an aborted one before.
    pub fn on_joining(&mut self, transaction: usize, ids: impl Iterator<Item = RecordId>) {
        ids.for_each(|id| self.transactions.on_joining(transaction, id));
    }

    /// A fetch has taken its consumer over these `offsets`, and given it these records.
    pub fn on_fetched(
        &mut self,
        slot: Slot,
        offsets: Range<i64>,
        records: &[(i64, Option<RecordId>)],
    ) -> Checked {
        let mut next = offsets.start;
        // A batch may begin before the offset that was asked for.
        for &(offset, id) in records.iter().skip_while(|(offset, _)| *offset < offsets.start) {
            let Some(id) = id else {
                broken!(Saved, "offset {offset} of {slot:?} has a value that nobody sent")
            };
            self.on_passed(slot, next..offset)?;
            self.records.on_read(id, slot, offset)?;
            self.transactions.on_read(id)?;
            next = offset + 1;
        }
        self.on_passed(slot, next..offsets.end)
    }

    fn on_passed(&mut self, slot: Slot, offsets: Range<i64>) -> Checked {
        // Only a transaction leaves offsets without records.
        let is_sound = offsets.start == offsets.end || slot.0 == INVOICES && offsets.start < offsets.end;
        require!(
            Checkpoints,
            is_sound,
            "a consumer of {slot:?} is taken from {} to {}",
            offsets.start,
            offsets.end
        );
        self.records.on_passed(slot, offsets);
        Ok(())
    }

    /// The checks that need every topic to have been read to its end.
    pub fn review(&self) -> Checked {
        self.records.review(|id| self.transactions.counts(id))?;
        self.transactions.review()
    }

    /// The records that are in no transaction, or in one that has committed.
    pub fn that_count(&self) -> Vec<RecordId> {
        (0..self.records.len()).filter(|id| self.transactions.counts(*id)).collect()
    }

    /// How many records the programs have sent.
    pub fn writes(&self) -> usize {
        self.records.len() + self.shards.len() + self.mileage.len()
    }
}
