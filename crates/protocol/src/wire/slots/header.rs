//! What a batch for a slot carries beside its numbers and its records.

use serde::{Deserialize, Serialize};

use super::{Caution, ClaimStep, Look};
use crate::{CredentialId, codec};

/// Says that a [`Batch`](crate::wire::Batch) is for one slot of a topic, and what that slot is to do. It is never stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotHeader {
    /// A checksum of the sender's credential, which the entry node sets. It is zero unless the cluster is secured.
    pub owner: u32,
    /// What the slot is to do.
    pub task: SlotTask,
}

impl SlotHeader {
    /// The same header from the holder of `credential`, whatever it said before.
    #[must_use]
    pub fn owned_by(self, credential: CredentialId) -> Self {
        Self { owner: codec::checksum(&credential.0.to_le_bytes()).max(1), ..self }
    }

    /// The header of a call to `slot`.
    pub fn of_call(slot: u32, call: SlotCall) -> Self {
        Self { owner: 0, task: SlotTask::Call(slot, call) }
    }
}

impl From<SlotAppend> for SlotHeader {
    fn from(append: SlotAppend) -> Self {
        Self { owner: 0, task: SlotTask::Append(append) }
    }
}

/// What a slot is to do. Calls travel with appends, since they too must follow a reshard, see the entries in flight, and wait
/// for a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SlotTask {
    /// Store the batch's records, which are all of one slot, whole or not at all. The ack gives a slot offset.
    Append(SlotAppend),
    /// Have the slot with this number answer a call. The batch's producer and numbers mean nothing, and the ack's offset is the answer.
    Call(u32, SlotCall),
}

/// What a leader needs to judge a batch, beside its producer id, its first number and its records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotAppend {
    /// See [`Sequence::epoch`](super::Sequence::epoch).
    pub producer_epoch: u16,
    /// What the gateway knows of the producer.
    pub caution: Caution,
    /// The batch has keys that belong in other slots. Those have not been told, since Kafka's producers have the whole topic.
    pub has_unclaimed_keys: bool,
    /// The batch has keys that belong in other slots. They were [claimed](SlotCall::Claim) from the partitions that were open in
    /// this [epoch](crate::wire::Routes::epoch).
    pub claimed_in: Option<u64>,
    /// The last moment at which the batch may be appended, if it has no producer id and its client may go on elsewhere.
    pub lease: Option<crate::wire::LeaderTime>,
    /// Those of its records, if it has rows and a producer id. Otherwise the leader works out any that it needs.
    pub prints: Option<super::Prints>,
}

/// A request to a slot's leader that stores no record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SlotCall {
    /// A step in asking that the slot's keys may be put in other slots: those of the batch's records, or all if it has none.
    /// [`Behind`](crate::wire::AckStatus::Behind) refuses it.
    Claim(ClaimStep),
    /// The slot ended at this offset before a [`Jump`](super::Jump) that does not say where. Tell it the highest first.
    NoteEnd(u64),
    /// The slot's partition is to honour no claim from before this epoch.
    Revoke(u64),
    /// Asks which of this producer's batches is [`Unheard`](super::Unheard), if any.
    Look(u64, Look),
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{Batch, BatchNumbering, Batches, Tag};
    use crate::{PartitionId, ProducerId, StreamId};

    #[test]
    fn a_header_travels_beside_any_producer_and_number() {
        let caution = Caution { connection: u32::MAX, request: Some(9), turn: 3, ..Caution::default() };
        let append = SlotAppend {
            producer_epoch: u16::MAX,
            caution,
            has_unclaimed_keys: true,
            claimed_in: Some(0),
            lease: Some(Default::default()),
            prints: Some(Default::default()),
        };
        let call = SlotHeader::of_call(7, SlotCall::Look(u64::MAX, Look::Begin(1))).owned_by(CredentialId(1));
        let sent = [BatchNumbering::NATIVE, append.into(), call.into()].map(|numbering| Batch {
            tag: Tag::default(),
            producer: ProducerId(u128::MAX),
            stream: StreamId(1),
            partition: PartitionId(1),
            epoch: 0,
            first_seq: u64::MAX,
            unsettled: 0,
            numbering,
            records: b"records",
            shapes: &[],
        });
        assert!(Batches::from_iter(sent).iter().map(|it| it.unwrap().0).eq(sent));
    }
}
