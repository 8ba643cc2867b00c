//! The acks that settle batches. Between nodes they may be lost, repeated or reordered.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Tag;
use crate::codec::{self, Malformed, put_varint, take_scattered_varint, take_varint};
use crate::{Address, HashRange, KeyHash, Offset, PartitionId};

/// The answer to a [`Batch`](super::Batch).
///
/// ```text
/// tag: two varints | how many numbers it has appended, plus one: varint | first_seq, first_offset: varints
/// tag: two varints | 0 | any other status: postcard
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ack {
    /// The batch's.
    pub tag: Tag,
    /// What became of it.
    pub status: AckStatus,
}

impl Ack {
    /// Appends the ack to `out`.
    #[inline(always)]
    pub fn encode_into(&self, out: &mut Vec<u8>) {
        put_varint(self.tag.0.into(), out);
        put_varint(self.tag.1.into(), out);
        if let AckStatus::Committed { first_seq, next_seq, first_offset, skipped } = &self.status
            && skipped.is_empty()
            && let Some(count) = next_seq.checked_sub(*first_seq).and_then(|count| count.checked_add(1))
        {
            put_varint(count, out);
            put_varint(*first_seq, out);
            put_varint(*first_offset, out);
        } else {
            codec::encode_into(&(0u8, &self.status), out);
        }
    }

    /// Decodes the ack at the front of `bytes`, and steps past it.
    #[inline]
    pub(super) fn take(bytes: &mut &[u8]) -> Result<Self, Malformed> {
        let narrow = |number| u32::try_from(number).map_err(|_| Malformed);
        let tag = Tag(narrow(take_scattered_varint(bytes)?)?, narrow(take_scattered_varint(bytes)?)?);
        let Some(count) = take_varint(bytes)?.checked_sub(1) else {
            return Ok(Self { tag, status: codec::take(bytes)? });
        };
        let (first_seq, first_offset) = (take_scattered_varint(bytes)?, take_varint(bytes)?);
        let next_seq = first_seq.checked_add(count).ok_or(Malformed)?;
        Ok(Self {
            tag,
            status: AckStatus::Committed { first_seq, next_seq, first_offset, skipped: Vec::new() },
        })
    }
}

/// What became of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AckStatus {
    /// Every number below `next_seq` is committed.
    Committed {
        /// The numbers from here on were appended for this very batch, and are described below.
        /// Lower ones were appended earlier, and this ack does not say where. They are saved, but for any [`Skip::Unsaved`].
        first_seq: u64,
        /// One past the last number decided.
        next_seq: u64,
        /// The offset of the first record stored. The others follow it in order.
        first_offset: Offset,
        /// The numbers whose records are not delivered, ascending. Only the [kept](Skip::is_kept) took an offset.
        skipped: Vec<(u64, Skip)>,
    },
    /// The leader lacks earlier numbers. Send again from this one. Those below it are in its log,
    /// which does not mean that they are committed.
    OutOfOrder {
        /// The next number that the leader would append.
        expected_seq: u64,
    },
    /// The partition is sealed, and this answer is final: the numbers that it has decided are in it, and the
    /// rest never will be.
    Sealed {
        /// What it has made of the producer's numbers.
        decided: Decided,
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
    /// The batch is for a slot that has no row for its producer or for one of its keys, and a replica has no memory for another.
    /// A native batch gets this while its producer must wait for a roll.
    NoRoomForProducer,
    /// The batch is for a slot, and [has unclaimed keys](super::SlotAppend::has_unclaimed_keys), but native producers have come.
    /// Or its keys were [claimed](super::SlotAppend::claimed_in) before a loss.
    Unclaimed,
    /// The batch is for a slot, which cannot judge it until its producer has sent it again: see [`Caution`](super::Caution).
    Contested,
    /// The batch is for a slot, which has the same records under other numbers, or may have had them before a
    /// loss. It did not store those again.
    MayBeStored,
    /// The batch is for a slot, and none of it was stored, since one record's `key_seq` has come too early, or is below its key's first.
    Misnumbered {
        /// That record's place in the batch.
        record: u32,
        /// The key's next number, or if it has none the record's predecessor. There is neither if there is no room for the key.
        expected: Option<u64>,
    },
    /// The batch is transactional, and its slot has no open transaction of its producer.
    NotInTransaction,
    /// A topic does not take these keys from native producers, for this reason, and none of the batch was stored. It may
    /// have more such keys.
    KeysRefused(Vec<KeyHash>, String),
    /// The batch is for a slot, which did not have it at this time, and its lease does not [cover](super::LeaderTime::covers) that.
    Lapsed(super::LeaderTime),
    /// The entry node has passed the batch on, and has had no answer in time. It may yet be stored, and a probe will tell.
    Overdue,
    /// The partition was sealed by force and has kept its whole log, as when its folders are moved. A backup that is not
    /// declared looks the same. Only a native batch gets this.
    Moved {
        /// What it has made of the producer's numbers.
        decided: Decided,
        /// Where to go instead.
        routes: Routes,
    },
    /// The batch's [lease](super::Lease) does not cover the leader's time, so none of it was stored. Otherwise it is as
    /// [`OutOfOrder`](Self::OutOfOrder).
    Unleased {
        /// The next number that the leader would append.
        expected_seq: u64,
        /// The leader's time.
        time: super::LeaderTime,
    },
    /// The batch is transactional and [prompt](super::Caution::prompt), but does not name its producer's latest abort. It is not stored,
    /// since this copy may have been held inside the cluster. A gateway that still has it may send it again as [after](super::Caution::sent_after) that abort.
    Unconfirmed {
        /// The latest abort.
        abort: u64,
    },
}

impl AckStatus {
    /// Whether it sends the producer on to other partitions.
    pub fn is_redirect(&self) -> bool {
        matches!(
            self,
            Self::Sealed { .. } | Self::Bounced { .. } | Self::Forgotten { .. } | Self::Moved { .. }
        )
    }
}

/// What a partition has made of one producer's numbers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decided {
    /// One past the last.
    pub next_seq: u64,
    /// Those whose records [may not be saved](Skip::is_saved), ascending. It may lack any that the producer has had an answer to.
    pub unsaved: Vec<Range<u64>>,
}

impl Decided {
    /// The numbers that a table of producers has for it: where each unsaved stretch begins and ends, and then `next_seq`.
    pub fn to_rows(unsaved: &[Range<u64>], next_seq: u64) -> impl Iterator<Item = u64> {
        unsaved.iter().flat_map(|it| [it.start, it.end]).chain([next_seq])
    }

    /// The reverse of [`to_rows`](Self::to_rows).
    pub fn from_rows(rows: impl IntoIterator<Item = u64>) -> Self {
        let (mut rows, mut unsaved) = (rows.into_iter(), Vec::new());
        loop {
            match (rows.next(), rows.next()) {
                (Some(start), Some(end)) => unsaved.push(start..end),
                (last, _) => return Self { next_seq: last.unwrap_or(0), unsaved },
            }
        }
    }
}

/// Why a record used up its number, and is not delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Skip {
    /// It was a filler.
    Filler,
    /// Its `key_seq` and its value are its key's last.
    AlreadySaved,
    /// Its predecessor is above its key's last `key_seq`.
    OutOfSequence {
        /// The key's next `key_seq`.
        expected: u64,
    },
    /// It has a `key_seq` and its key is new, and a replica has no memory for more keys.
    NoRoomForKey,
    /// It may have been stored before. The key table does not say so, but may have forgotten, or lost it with a log.
    /// Or the table of receipts may have.
    MayBeForgotten,
    /// It came with a [receipt](crate::Record::slot_offset) that an earlier attempt had too.
    SavedAt {
        /// This partition or an ancestor.
        partition: PartitionId,
        /// That attempt's place.
        offset: Offset,
    },
    /// It has a predecessor, and its key has no `key_seq` yet.
    NotFirst,
    /// It is kept as a *copy*: its `key_seq` was saved a little before its key's last.
    Copy,
    /// It is kept as a *stray*: its `key_seq` was saved long before, or with another value. Or it is as [`Passed`](Self::Passed),
    /// and its sender or its stream has agreed to gaps.
    Stray,
    /// It is kept as a stray, and its key has gone past its `key_seq`, perhaps without it.
    Passed,
    /// A replay has put it back, and another may have done so since that one's comparison.
    Overtaken,
    /// It is of an earlier batch, and it and some that follow it may not be [saved](Self::is_saved).
    Unsaved {
        /// One past the last of those.
        end: u64,
    },
}

impl Skip {
    /// Whether its producer is told that it is saved, as it is of a record that is delivered.
    pub fn is_saved(self) -> bool {
        matches!(self, Self::AlreadySaved | Self::Copy | Self::SavedAt { .. })
    }

    /// Whether the record is in the log as a [kept reading](crate::Numbering::is_kept).
    pub fn is_kept(self) -> bool {
        matches!(self, Self::Copy | Self::Stray | Self::Passed)
    }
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
