//! Kafka's transactions: what a gateway asks of their coordinator, and what that tells the slots and groups in one.
//!
//! Kafka's requests name only a producer and its epoch, so a late copy of one could end or join the next transaction. Here each
//! has its connection's [`Stamp`], and a coordinator heeds none that is older than the last it has heeded.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Nonce;
use super::kafka_group::{self, Offsets, Rights, Speaker, Stamp, Ticket};
use crate::{Outcome, StreamId, Timestamp, TransactionId};

/// The longest that a producer may ask to keep a transaction open.
pub const MAX_TIMEOUT: Duration = Duration::from_hours(12);

/// Something to ask of a coordinator shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The transactional id, or the group of an action that is for one.
    pub name: String,
    /// The topics that the caller may write, or for a group read. A secured node fills this in.
    pub rights: Rights,
    /// What is to be done.
    pub action: Action,
    /// The shard that serves it. The caller sets it for a listing, and the coordinator's node for all else.
    pub shard: u32,
    /// When it reached the coordinator, whose node fills this in.
    pub at: Timestamp,
}

/// What a [`Request`] wants.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Answered with [`Answer::Ticket`].
    TakeTicket,
    /// Fences the id's earlier producer, and aborts its open transaction. Answered with [`Answer::Producer`] once every
    /// earlier transaction has ended everywhere.
    Init(Stamp, Init),
    /// Adds to the open transaction, or opens one. Answered once they all take its writes.
    Add(Stamp, Producer, Participants),
    /// Decides the open transaction. Answered as soon as the decision is saved.
    End(Stamp, Producer, Outcome),
    /// Answered with [`Answer::Description`].
    Describe,
    /// Answered with [`Answer::Listing`].
    List,
    /// For a group: keeps these offsets until the producer's transaction ends.
    Stage(Stamp, Producer, Option<Speaker>, Offsets),
    /// For a group, and only from a coordinator.
    Notify(Notice),
    /// The same, with the notice's date.
    NotifyAt(Notice, NoticeDate),
    /// Aborts what the id has open, fences its producer, and lets any credential take it. It does nothing once the id has another
    /// producer id than this.
    Free(u64),
    /// As [`Self::Describe`], but only for callers that may write the same topics as the id's holder, or all. Below version 5 a
    /// node takes it for that.
    DescribeOwn,
}

/// The index of its coordinator's log when a notice was sent. Every notice of a transaction's end has a later one than any of its
/// beginning. So a participant may forget a transaction that has ended, if it then takes no beginning with an earlier date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NoticeDate(pub u64);

/// Whoever holds a transactional id at one time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Producer {
    /// Its producer id.
    pub id: u64,
    /// A higher one fences it.
    pub epoch: u16,
}

/// A producer starts, or starts afresh after an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Init {
    /// The same for each time that one request is asked again.
    pub nonce: Nonce,
    /// A newly issued producer id, in case the transactional id has none or has run out of epochs. The coordinator's node puts
    /// one of its own here, or else [none](Self::NO_SPARE_ID).
    pub spare_id: u64,
    /// What it has been until now, if it is starting afresh. It fences nobody unless it still is that.
    pub former: Option<Producer>,
    /// Its transactions are aborted once they have been open for this long.
    pub timeout: Duration,
}

impl Init {
    /// No producer has this id. A start that turns out to need one is told to wait.
    pub const NO_SPARE_ID: u64 = 0;
}

/// The slots and groups that a transaction writes to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Participants {
    /// Each topic's name and slots.
    pub topics: BTreeMap<StreamId, (String, BTreeSet<u32>)>,
    /// The groups whose offsets it commits.
    pub groups: BTreeSet<String>,
}

/// What a coordinator tells a participant. It may come twice, late, or after the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    /// All of that shard's transactions below this one have ended everywhere. So a participant need not remember them, and
    /// one that it still has open is an orphan of a lost history.
    pub floor: TransactionId,
    /// What has happened to one transaction, if anything.
    pub news: Option<News>,
}

/// A transaction has begun, or has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct News {
    /// Which one.
    pub transaction: TransactionId,
    /// Its producer. If that has been fenced, the epoch is one more than it wrote with.
    pub producer: Producer,
    /// `None` while it is open.
    pub outcome: Option<Outcome>,
}

impl News {
    /// The ack by which a slot refuses a notice until it has been told how this transaction ended.
    pub fn as_question(self) -> super::AckStatus {
        let (first_seq, first_offset) = (self.producer.id, self.transaction.0);
        super::AckStatus::Committed { first_seq, next_seq: first_seq + 1, first_offset, skipped: Vec::new() }
    }

    /// The transaction of such an ack. Its producer has the epoch of one that a jump has fenced.
    pub fn asked_about(ack: &super::AckStatus) -> Option<Self> {
        let &super::AckStatus::Committed { first_seq, next_seq, first_offset, .. } = ack else { return None };
        let producer = Producer { id: first_seq, epoch: u16::MAX };
        (next_seq > first_seq).then_some(Self {
            transaction: TransactionId(first_offset),
            producer,
            outcome: None,
        })
    }
}

/// What came of a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// It is done.
    Done,
    /// The coordinator waits for a participant, or for producer ids. Ask again: it may not have heeded the request yet.
    Wait,
    /// Higher than any that the shard has given before.
    Ticket(Ticket),
    /// What the caller now is.
    Producer(Producer),
    /// One transactional id, and the participants in its latest transaction if that is unfinished.
    Description(Summary, Participants),
    /// The transactional ids of one shard, and how many shards there are.
    Listing(Vec<(String, Summary)>, u32),
}

/// A transactional id in a few words.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// Who holds it.
    pub producer: Producer,
    /// As that one asked.
    pub timeout: Duration,
    /// When its latest transaction began, unless that has ended everywhere.
    pub began_at: Option<Timestamp>,
    /// How that was decided, if it has been.
    pub outcome: Option<Outcome>,
}

/// Why a [`Request`] was not done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Error {
    /// A request with a later stamp has been heeded. Only the client can say whether it still wants this.
    Superseded,
    /// The id has a later producer, or its transaction has timed out.
    Fenced,
    /// There is no such transactional id.
    UnknownId,
    /// No transaction is open, or it has been decided the other way, or the group is not in it.
    InvalidState,
    /// The timeout is zero, or over [`MAX_TIMEOUT`].
    InvalidTimeout,
    /// The name is empty or too long, or the request is too large.
    InvalidRequest,
    /// The shard has no memory for it.
    NoRoom,
    /// The id has been used for a topic that the caller may not write.
    Unauthorized,
    /// The group refuses the offsets.
    Group(kafka_group::Error),
}

impl Request {
    /// One for this transactional id or group.
    pub fn new(name: &str, action: Action) -> Self {
        Self { name: name.into(), rights: Rights::All, action, shard: 0, at: Timestamp(0) }
    }
}

impl Participants {
    /// Adds the `others` to them.
    pub fn extend(&mut self, others: &Self) {
        for (stream, (name, slots)) in &others.topics {
            self.topics.entry(*stream).or_insert_with(|| (name.clone(), BTreeSet::new())).1.extend(slots);
        }
        self.groups.extend(others.groups.iter().cloned());
    }
}
