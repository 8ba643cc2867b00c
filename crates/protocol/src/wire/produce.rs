//! Writing: numbered batches, and the acks that settle them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Address, HashRange, NodeId, Offset, PartitionId, ProducerId, StreamId};

/// One producer's dealings with one partition, in which its records are numbered consecutively. The numbers
/// start above all that the producer has used there before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Session {
    /// Means nothing to nodes. It lets a shared connection find the producer that an ack is for.
    pub tag: u32,
    /// The partition.
    pub partition: PartitionId,
    /// Drawn afresh each time the producer starts.
    pub producer: ProducerId,
}

/// Consecutively numbered records of one session.
///
/// A batch with no records is a *probe*: it asks whether all the numbers below `first_seq` are decided,
/// and costs far less than sending them again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// Whose it is.
    pub session: Session,
    /// The partition's stream.
    pub stream: StreamId,
    /// The [`Routes::epoch`] up to which the producer has heard of every reshard.
    pub epoch: u64,
    /// The number of the first record.
    pub first_seq: u64,
    /// How many of the numbers just below it have yet to be settled. All below those are decided, or were never used
    /// in this partition.
    pub unsettled: u32,
    /// Every lower number is known to be decided, and these records have never been sent before.
    pub fresh: bool,
    /// The encoded records, end to end.
    pub records: Bytes,
}

impl Batch {
    /// The number that a partition should append next, if it has got the producer's up to `next_seq`.
    pub fn expected_seq(&self, next_seq: u64) -> u64 {
        next_seq.max(self.first_seq.saturating_sub(self.unsettled.into()))
    }
}

/// The answer to a [`Batch`]. Acks may be lost, repeated or reordered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    /// Whose batch it answers.
    pub session: Session,
    /// What became of it.
    pub status: AckStatus,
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
        /// Who leads, for a producer that would rather not be relayed.
        leader: NodeId,
        /// A node on the way is short of processor time. If the ack is late, keep less in flight.
        is_overloaded: bool,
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
        /// How many of the session's numbers it decided.
        next_seq: u64,
        /// Where to go instead.
        routes: Routes,
    },
    /// The node that the producer is connected to knows that the partition has ended, and passed this
    /// `fresh` batch to nobody. It says nothing of any other attempt.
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
