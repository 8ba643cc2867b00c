//! Writing to a topic's [slots](crate::Slots) by Kafka's rules, and finding where they end.

use serde::{Deserialize, Serialize};

use super::Batch;
use crate::{CredentialId, Offset, ProducerId, codec};

/// How many of a producer's batches a slot remembers, and so how many may be in flight. It is Kafka's number.
pub const REMEMBERED_BATCHES: usize = 5;

/// Where a batch stands among those that one producer sends to one slot.
///
/// A native producer numbers its records for each partition, and asks a sealed parent what it stored. Kafka's producers
/// know nothing of parents, so these numbers carry on through reshards, and children inherit them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sequence {
    /// One that the cluster issued, or else a random one with [`SELF_CHOSEN`](Self::SELF_CHOSEN) set.
    pub producer: u64,
    /// A producer that has lost count raises this, and begins again at zero.
    pub epoch: u16,
    /// The number of the first record. Numbers wrap at 2³¹.
    pub first: u32,
}

impl Sequence {
    /// Marks the ids that are for batches which came without one. Kafka's own ids are never negative.
    pub const SELF_CHOSEN: u64 = 1 << 63;
    const MASK: u32 = u32::MAX >> 1;

    /// That of a batch which is [for a slot](Batch::for_slot).
    pub fn of(batch: &Batch<'_>) -> Self {
        let (producer, epoch) = (batch.producer.0 as u64, (batch.producer.0 >> 64) as u16);
        Self { producer, epoch, first: batch.first_seq as u32 & Self::MASK }
    }

    /// The id and the epoch, as a [`Batch`] carries them.
    pub fn producer_id(self) -> ProducerId {
        ProducerId(u128::from(self.epoch) << 64 | u128::from(self.producer))
    }

    /// Whether the cluster issued its id.
    pub fn is_issued(self) -> bool {
        self.producer & Self::SELF_CHOSEN == 0
    }

    /// The sequence of the next batch, if this one has `count` records.
    #[must_use]
    pub fn after(self, count: u32) -> Self {
        Self { first: self.first.wrapping_add(count) & Self::MASK, ..self }
    }

    /// How many numbers there are from `first` up to `next`.
    pub fn between(first: u32, next: u32) -> u32 {
        next.wrapping_sub(first) & Self::MASK
    }

    /// Whether it begins after `number`, the shorter way round.
    pub fn is_past(self, number: u32) -> bool {
        (1..=Self::MASK / 2).contains(&(self.first.wrapping_sub(number) & Self::MASK))
    }
}

/// A batch for a slot says more in the bits that its sequence leaves. Builds that do not know of
/// these ignore them.
impl Batch<'_> {
    const NEEDS_NO_OFFSET: u128 = 1 << 80;
    const CLAIMS: u128 = 1 << 81;
    const EPOCHS_BACK_AT: u32 = 82;
    const HAS_UNCLAIMED_KEYS: u128 = 1 << 90;
    const CAUTION_AT: u32 = 91;
    const OWNER_AT: u32 = 96;

    /// Stands for its sender's credential. It is zero unless the cluster is secured.
    pub fn owner(&self) -> u32 {
        (self.producer.0 >> Self::OWNER_AT) as u32
    }

    /// The same batch from the holder of `credential`, whatever it said before.
    #[must_use]
    pub fn owned_by(self, credential: CredentialId) -> Self {
        let owner = u128::from(codec::checksum(&credential.0.to_le_bytes()).max(1)) << Self::OWNER_AT;
        Self { producer: ProducerId(self.producer.0 & ((1 << Self::OWNER_AT) - 1) | owner), ..self }
    }

    /// Whether its sender takes an ack that covers no numbers to mean that it is stored, too long ago to say where.
    pub fn needs_no_offset(&self) -> bool {
        self.producer.0 & Self::NEEDS_NO_OFFSET != 0
    }

    /// The same batch from such a sender.
    #[must_use]
    pub fn needing_no_offset(self) -> Self {
        Self { producer: ProducerId(self.producer.0 | Self::NEEDS_NO_OFFSET), ..self }
    }

    /// The epoch and the first number under which it was sent before, with no answer, if its producer has raised its
    /// epoch since. The producer has heard nothing of its later batches either.
    pub fn sent_before_as(&self) -> Option<(u16, u32)> {
        let back = u16::from((self.producer.0 >> Self::EPOCHS_BACK_AT) as u8);
        let epoch = Sequence::of(self).epoch.checked_sub(back).filter(|_| back > 0)?;
        Some((epoch, (self.first_seq >> 32) as u32))
    }

    /// The same batch, saying so. Past 255 epochs it names a later one, so that its slot takes fewer batches for unheard.
    #[must_use]
    pub fn having_been(self, former: Sequence) -> Self {
        let back = u8::try_from(Sequence::of(&self).epoch.saturating_sub(former.epoch)).unwrap_or(u8::MAX);
        let producer = ProducerId(self.producer.0 | u128::from(back) << Self::EPOCHS_BACK_AT);
        Self { producer, first_seq: self.first_seq | u64::from(former.first) << 32, ..self }
    }

    /// What its slot is not to guess.
    pub fn caution(&self) -> Caution {
        let bits = (self.producer.0 >> Self::CAUTION_AT) as usize;
        let times = [Times::Afresh, Times::Unknown, Times::Own, Times::Restamped][bits >> 2 & 3];
        Caution {
            doubts_new_epochs: bits & 1 != 0,
            may_be_given_up: bits & 2 != 0,
            times,
            follows_a_contest: bits & 16 != 0,
        }
    }

    /// The same batch, saying so.
    #[must_use]
    pub fn with_caution(self, caution: Caution) -> Self {
        let Caution { doubts_new_epochs, may_be_given_up, times, follows_a_contest } = caution;
        let bits = u128::from(doubts_new_epochs)
            | u128::from(may_be_given_up) << 1
            | (times as u128) << 2
            | u128::from(follows_a_contest) << 4;
        Self { producer: ProducerId(self.producer.0 | bits << Self::CAUTION_AT), ..self }
    }

    /// Whether it has keys that belong in other slots, which have not been told since Kafka's producers have the whole topic.
    pub fn has_unclaimed_keys(&self) -> bool {
        self.producer.0 & Self::HAS_UNCLAIMED_KEYS != 0
    }

    /// The same batch, saying whether it has.
    #[must_use]
    pub fn with_unclaimed_keys(self, has_any: bool) -> Self {
        Self {
            producer: ProducerId(self.producer.0 | (Self::HAS_UNCLAIMED_KEYS * u128::from(has_any))),
            ..self
        }
    }

    /// The slot whose keys it asks to put in other slots: those whose hashes its records have, or all if it has none.
    /// An ack that covers a number [answers](ClaimStep), and
    /// [`Behind`](super::AckStatus::Behind) refuses it. Any other ack is from a cluster that keeps no claims.
    pub fn claimed_slot(&self) -> Option<u32> {
        (self.producer.0 & Self::CLAIMS != 0).then_some(self.producer.0 as u32)
    }

    /// Makes it into such a claim.
    #[must_use]
    pub fn claiming(self, slot: u32) -> Self {
        Self { producer: ProducerId(Self::CLAIMS | u128::from(slot)), ..self }
    }
}

/// Where numbers and records do not say whether a batch is new, a slot takes the likelier answer, unless it is told not to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Caution {
    /// If it begins an epoch, and is a recent batch down to its times, it gets [`MayBeStored`](super::AckStatus::MayBeStored).
    pub doubts_new_epochs: bool,
    /// Its producer may have gone on without it, so it is [contested](super::AckStatus::Contested) if it has another's numbers.
    pub may_be_given_up: bool,
    /// What a difference in them means.
    pub times: Times,
    /// Its producer has just had a batch contested, and is waiting. That holds only for the first copy to arrive.
    pub follows_a_contest: bool,
}

/// Where the times of a batch's records come from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Times {
    /// They may be set at each try, so a repeat may have others.
    #[default]
    Afresh,
    /// If only they tell it from a stored batch, it is [contested](super::AckStatus::Contested).
    Unknown,
    /// They are part of the records.
    Own,
    /// A contest, or its producer's library, has shown that a retry gets new ones.
    Restamped,
}

/// What a [claim](Batch::claimed_slot) wants. It is the batch's first number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClaimStep {
    /// The slot or the keys, unless native producers have them.
    Take,
    /// Only to know who has it.
    Ask,
    /// That the slot remember that all of its topic's have been taken.
    Confirm,
    /// That the keys be left to native producers, which wrote them before the cluster kept claims.
    Leave,
    /// That they be Kafka's, since a read of the topic has found them in other slots.
    Recall,
    /// That the slot note where it ended before each [`Jump`] that does not say. Its records' values are such offsets,
    /// highest first.
    NoteEnds,
    /// That the keys be Kafka's though native producers have all the rest, since a read has found that they never wrote them.
    Reclaim,
    /// That its partition honour no claim from before an epoch, which is its record's value.
    Revoke,
}

/// The kinds of producer whose keys a read of a topic has found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Writers {
    /// Native ones.
    pub has_native: bool,
    /// Kafka's that put a key in another slot than the topic's partitioner does.
    pub has_strays: bool,
}

impl ClaimStep {
    /// The offset in an ack for a slot that Kafka's producers have.
    pub const TAKEN: u64 = 0;
    /// For one that nobody has yet.
    pub const FREE: u64 = 1;
    /// For one that knows that they have the whole topic. To [`Leave`](Self::Leave) it says that they have all the slot's
    /// other keys, so a gateway may remember a claim to one of these.
    pub const ALL_TAKEN: u64 = 2;

    /// That of a claim.
    pub fn of(batch: &Batch<'_>) -> Self {
        [Self::Take, Self::Confirm, Self::Leave, Self::Recall, Self::NoteEnds, Self::Reclaim, Self::Revoke]
            .into_iter()
            .find(|it| *it as u64 == batch.first_seq)
            .unwrap_or(Self::Ask)
    }
}

/// Where the slots of an open partition ended, at a moment after the question was asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotEnds {
    /// Where the partition itself ended.
    pub offset: Offset,
    /// Its first slot.
    pub first_slot: u32,
    /// The next slot offset of each, from that one on.
    pub next: Vec<u64>,
}

/// Slot offsets that a forced seal or a restore has passed over. No record that was kept has one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Jump {
    /// Where the slot ended before, or zero if that is not known.
    pub from: u64,
    /// Where it went on.
    pub to: u64,
}

impl Jump {
    /// Each passes over more offsets than this.
    pub const LEAST: u64 = 1 << 31;
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::Tag;
    use crate::{PartitionId, StreamId};

    #[test]
    fn a_batch_says_that_it_was_sent_before_however_many_epochs_ago() {
        let at = |epoch| Sequence { producer: 7, epoch, first: 0 };
        let said = |epoch| {
            let batch = Batch {
                tag: Tag::default(),
                producer: at(epoch).producer_id(),
                stream: StreamId(1),
                partition: PartitionId(1),
                epoch: 0,
                first_seq: 0,
                unsettled: 0,
                fresh: false,
                for_slot: true,
                follows_gaps: false,
                wants_refused_keys: false,
                claimed_in: None,
                records: &[],
            };
            batch.having_been(Sequence { first: 9, ..at(1) }).sent_before_as()
        };
        assert_eq!(
            [1, 2, 256, 257, 1000].map(said),
            [None, Some((1, 9)), Some((1, 9)), Some((2, 9)), Some((745, 9))]
        );
    }
}
