//! The acks that settle batches. They may be lost, repeated or reordered.

use serde::{Deserialize, Serialize};

use super::{Tag, Writes};
use crate::net::ConnId;
use crate::{Address, HashRange, Offset, PartitionId};

/// The answer to a [`Batch`](super::Batch).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    /// The batch's.
    pub tag: Tag,
    /// What became of it.
    pub status: AckStatus,
}

/// Acks for one client, of any partitions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acks {
    /// In the order in which the entry node got them.
    pub acks: Vec<Ack>,
    /// A node on their way is short of processor time. If they are late, keep less in flight.
    pub is_overloaded: bool,
}

/// The acks for some or all of one [`Writes`], on their way back to its entry node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteAcks {
    /// The partition.
    pub partition: PartitionId,
    /// Each with its client's connection.
    pub acks: Vec<(ConnId, Ack)>,
    /// See [`Acks::is_overloaded`].
    pub is_overloaded: bool,
}

impl WriteAcks {
    /// None yet, and room for so many.
    pub fn with_capacity(partition: PartitionId, count: usize) -> Self {
        Self { partition, acks: Vec::with_capacity(count), is_overloaded: false }
    }

    /// The same status for all of `writes`.
    pub fn all(writes: &Writes, status: &AckStatus) -> Self {
        let acks = writes.iter().map(|(conn, batch)| (conn, Ack { tag: batch.tag, status: status.clone() }));
        Self { partition: writes.partition, acks: acks.collect(), is_overloaded: false }
    }

    /// Adds one.
    #[inline]
    pub fn push(&mut self, conn: ConnId, tag: Tag, status: AckStatus) {
        self.acks.push((conn, Ack { tag, status }));
    }

    /// The status of the first. What is committed, what is refused and what is redirected never travel together.
    pub fn kind(&self) -> Option<&AckStatus> {
        self.acks.first().map(|(_, ack)| &ack.status)
    }

    /// Whether they say that records are saved.
    pub fn are_saved(&self) -> bool {
        matches!(self.kind(), Some(AckStatus::Committed { .. }))
    }
}

/// What became of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AckStatus {
    /// Every number below `next_seq` is committed.
    Committed {
        /// The numbers from here on were appended for this very batch, and are described below.
        /// Lower ones were appended earlier, and this ack does not say where.
        first_seq: u64,
        /// One past the last number decided.
        next_seq: u64,
        /// The offset of the first record stored. The others follow it in order.
        first_offset: Offset,
        /// The numbers from `first_seq` on that took no offset, ascending.
        skipped: Vec<(u64, Skip)>,
    },
    /// The leader lacks earlier numbers. Send again from this one. Those below it are in its log,
    /// which does not mean that they are committed.
    Gap {
        /// The next number that the leader would append.
        expected_seq: u64,
    },
    /// The partition is sealed, and this answer is final: numbers below `next_seq` are in it, and the
    /// rest never will be.
    Sealed {
        /// One past the last of the producer's numbers that it decided.
        next_seq: u64,
        /// Where to go instead.
        routes: Routes,
    },
    /// The node that the producer is connected to knows that the partition has ended, and passed this
    /// `fresh` batch to nobody. It says nothing of any other attempt. A batch for a slot gets this from any node, and
    /// the children will know whether it is stored.
    Bounced {
        /// The batch's first number.
        first_seq: u64,
        /// Where to go instead.
        routes: Routes,
    },
    /// Retention has deleted the partition, or it was sealed by force. Nothing can prove what it stored.
    Forgotten {
        /// Where to go instead.
        routes: Routes,
    },
    /// This attempt was dropped because a queue is full. Slow down. Earlier attempts may yet be stored.
    Busy,
    /// This attempt found no leader. Earlier attempts may yet be stored.
    Unavailable,
    /// The stream has been deleted.
    StreamDeleted,
    /// The batch breaks the protocol, and none of it was stored.
    Invalid(String),
    /// The client's credentials do not allow it, and none of it was stored.
    Denied(String),
    /// The probe has reached the leader, and will be answered after the entries that are ahead of it.
    Pending,
    /// The probe has met a node that reaches no majority of the partition's replicas. The one at this address
    /// may. It is only advice, and says nothing of any attempt.
    Referral(Address),
    /// The batch is for a slot, which has had a later epoch of its producer.
    StaleEpoch,
    /// The batch is for a slot, which has had later numbers of its producer, and does not remember these.
    Behind,
}

impl AckStatus {
    /// Whether it sends the producer on to other partitions.
    pub fn is_redirect(&self) -> bool {
        matches!(self, Self::Sealed { .. } | Self::Bounced { .. } | Self::Forgotten { .. })
    }
}

/// Why a record used up its number without being stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Skip {
    /// It was a filler.
    Filler,
    /// Its `key_seq` was saved before.
    AlreadySaved,
    /// Its `key_seq` is not the key's next.
    OutOfSequence {
        /// The key's next `key_seq`.
        expected: u64,
    },
    /// It has a `key_seq` and its key is new, and a replica has no memory for more keys.
    NoRoomForKey,
    /// It may have been stored before. The key table does not say so, but may have forgotten.
    MayBeForgotten,
}

/// Partitions that have been opened, or are certain to be. A child's id is above its parents', so for
/// any hash the highest id heard of is the best route.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Routes {
    /// Counts the stream's reshards. With what the producer already knew, these routes cover them all
    /// up to here.
    pub epoch: u64,
    /// The partitions.
    pub partitions: Vec<(HashRange, PartitionId)>,
}
