//! What a replica is asked to do, and what it asks of its node.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::kafka_transaction::NoticeDate;
use tidelog_protocol::wire::{AckStatus, CallId, Caller, NodeFrame, Refusal, WriteAcks, Writes};
use tidelog_protocol::{Decision, IntentId, NodeId, PartitionId, RangeMap, StreamId};

use crate::Signal;

/// A client's business with a partition's leader, which nodes pass along until it gets there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartitionRequest {
    /// Where the answer goes.
    pub caller: Caller,
    /// How many nodes have passed it on.
    pub hops: u8,
    /// What is wanted.
    pub task: Task,
}

/// What a client wants of a partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Task {
    /// Append these records.
    Write(Writes),
    /// Answer this, with all that was committed before it was asked.
    Ask(CallId, PartitionId, Question),
}

/// What only a confirmed leader of an open partition may say.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// Where the partition ends.
    End,
    /// The last `key_seq` saved for this key.
    LastKeySeq(Bytes),
    /// Where each of its slots ends.
    SlotEnds,
    /// The same, and where their offsets have jumped. Only once the cluster has its safeguards.
    SlotJumps,
    /// Where its log has the records that came with these receipts.
    Receipts(tidelog_protocol::wire::ReceiptSearch),
    /// Where its slots end, and what they know of the transactions that have records from this offset on.
    SlotLedgers(tidelog_protocol::Offset),
    /// That it has saved this. Unlike the others it goes through the log, and is answered with an ack.
    Notice(Box<SlotNotice>),
    /// Where its slots end, with their jumps and their voids.
    SlotVoids,
    /// As [`Self::Notice`], with its date.
    NoticeAt(Box<SlotNotice>, NoticeDate),
    /// Where the partition ends, and how its next records are dated.
    DatedEnd,
}

/// What a transaction's coordinator tells some of a partition's slots.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlotNotice {
    /// Their topic.
    pub stream: StreamId,
    /// The slots.
    pub slots: Vec<u32>,
    /// What each is told.
    pub notice: tidelog_protocol::wire::kafka_transaction::Notice,
}

impl PartitionRequest {
    /// Whether it has yet to leave the node that its client gave it to.
    pub fn is_at_entry_node(&self) -> bool {
        self.hops == 0 && self.caller.relay.is_none()
    }

    /// The partition that it is for.
    pub fn partition(&self) -> PartitionId {
        match &self.task {
            Task::Write(writes) => writes.partition,
            Task::Ask(_, partition, _) => *partition,
        }
    }

    /// Whether it only asks what became of earlier batches.
    pub fn is_probe(&self) -> bool {
        matches!(&self.task, Task::Write(writes) if writes.is_probe())
    }

    /// Whether it is a probe, or any other request without records.
    pub fn is_question(&self) -> bool {
        self.is_probe() || matches!(self.task, Task::Ask(..))
    }

    /// Whether a leader needs only to be confirmed to answer it, and no entry.
    pub fn only_reads(&self) -> bool {
        !matches!(self.task, Task::Write(_)) && self.notice().is_none()
    }

    /// If it is a coordinator's notice: its call, the notice, and any date.
    pub(crate) fn notice(&self) -> Option<(CallId, &SlotNotice, Option<NoticeDate>)> {
        match &self.task {
            Task::Ask(call, _, Question::Notice(notice)) => Some((*call, notice, None)),
            Task::Ask(call, _, Question::NoticeAt(notice, date)) => Some((*call, notice, Some(*date))),
            _ => None,
        }
    }

    /// How many batches it has, or one if it is a question.
    pub fn batches(&self) -> usize {
        if let Task::Write(writes) = &self.task { writes.batches().count() } else { 1 }
    }

    /// About how much memory it holds, or would with plain values.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + if let Task::Write(writes) = &self.task { writes.weight() } else { 0 }
    }

    /// See [`Writes::unshare`].
    pub fn unshare(&mut self) {
        if let Task::Write(writes) = &mut self.task {
            writes.unshare();
        }
    }

    /// The answer that says that no leader was found.
    pub fn unavailable(&self) -> Answer {
        self.turned_away(AckStatus::Unavailable, "has no leader just now")
    }

    /// The answer that says that a queue is full.
    pub fn busy(&self) -> Answer {
        self.turned_away(AckStatus::Busy, "is overloaded")
    }

    fn turned_away(&self, status: AckStatus, why: &str) -> Answer {
        match &self.task {
            Task::Write(writes) => WriteAcks::all(writes, &status).into(),
            Task::Ask(id, partition, _) => {
                NodeFrame::Reply(*id, Err(Refusal::Unavailable(format!("partition {partition} {why}"))))
                    .into()
            }
        }
    }
}

/// What goes back the way that a request came.
#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    /// For the caller's connection.
    Frame(Box<NodeFrame>),
    /// For the connections that they name.
    Acks(WriteAcks),
}

impl From<NodeFrame> for Answer {
    fn from(frame: NodeFrame) -> Self {
        Self::Frame(Box::new(frame))
    }
}

impl From<WriteAcks> for Answer {
    fn from(acks: WriteAcks) -> Self {
        Self::Acks(acks)
    }
}

/// What a replica asks of its node.
#[derive(Debug)]
pub enum Effect {
    /// Send this to a client.
    Answer(Caller, Answer),
    /// Pass this on to the leader.
    Forward(NodeId, PartitionRequest),
    /// The partition is sealed. Tell the client so, and where to go instead.
    Redirect(PartitionRequest),
    /// Answer this [`Question::Receipts`] from the log, which has all that was committed before it was asked.
    SearchLog(PartitionRequest),
    /// This block has been committed, and readers may have it.
    Committed(crate::CommittedBlock),
    /// An entry has been acknowledged, this long after the first of its batches reached this replica.
    Waited(Duration),
    /// It has given these verdicts on numbered readings.
    Judged(crate::Verdicts),
    /// Send this to every replica of a partition: to those named, or else to those in the map.
    Signal(PartitionId, Option<Vec<NodeId>>, Signal),
    /// Send this to every replica of the stream's open partitions that have any of these hashes.
    SignalAll(StreamId, RangeMap<bool>, Signal),
    /// Tell the controller how an intent ended.
    Outcome(IntentId, Decision),
    /// It has a piece of its key table for this reshard, and is to be advanced once it [may send](crate::Outlook::has_pace) that.
    WantsPace(IntentId),
    /// It has sent a piece of this size, whether or not that could wait.
    UsedPace(usize),
}
