//! What a batch for a slot carries beside its records.

use super::{Caution, Library, Times};
use crate::wire::Batch;
use crate::{CredentialId, ProducerId, codec};

/// A batch for a slot says more in the bits that its sequence leaves. Builds that do not know of
/// these ignore them.
impl Batch<'_> {
    const CLAIMS: u128 = 1 << 81;
    const HABITS_AT: u32 = 82;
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

    /// What its slot is not to guess.
    pub fn caution(&self) -> Caution {
        let [bits, habits] = [Self::CAUTION_AT, Self::HABITS_AT].map(|at| (self.producer.0 >> at) as usize);
        let (names_a_request, number) = (habits & 32 != 0, (self.first_seq >> 32) as u32);
        Caution {
            may_repeat_old_epoch: bits & 1 != 0,
            may_be_given_up: bits & 2 != 0,
            times: [Times::Own, Times::Unknown, Times::Own, Times::Restamped][bits >> 2 & 3],
            follows_a_contest: bits & 16 != 0,
            library: Library::ALL.get(habits & 7).copied().unwrap_or_default(),
            repeats_a_failure: habits & 8 != 0,
            follows_a_failure: habits & 128 != 0,
            may_ignore_answers: habits & 16 != 0,
            may_be_sent_twice: habits & 64 != 0,
            connection: if names_a_request { 0 } else { number },
            request: names_a_request.then_some(number),
            turn: if names_a_request { (self.producer.0 >> 64) as u16 } else { 0 },
        }
    }

    /// The same batch, saying so.
    #[must_use]
    pub fn with_caution(self, caution: Caution) -> Self {
        let bits = u128::from(caution.may_repeat_old_epoch)
            | u128::from(caution.may_be_given_up) << 1
            | (caution.times as u128) << 2
            | u128::from(caution.follows_a_contest) << 4;
        let habits = caution.library as u128
            | u128::from(caution.repeats_a_failure) << 3
            | u128::from(caution.may_ignore_answers) << 4
            | u128::from(caution.request.is_some()) << 5
            | u128::from(caution.may_be_sent_twice) << 6
            | u128::from(caution.follows_a_failure) << 7;
        let turn = u128::from(caution.request.map_or(0, |_| caution.turn)) << 64;
        let producer =
            ProducerId(self.producer.0 | turn | bits << Self::CAUTION_AT | habits << Self::HABITS_AT);
        Self {
            producer,
            first_seq: self.first_seq | u64::from(caution.request.unwrap_or(caution.connection)) << 32,
            ..self
        }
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
    /// An ack that covers a number [answers](super::ClaimStep), and
    /// [`Behind`](crate::wire::AckStatus::Behind) refuses it. Any other ack is from a cluster that keeps no claims.
    pub fn claimed_slot(&self) -> Option<u32> {
        (self.producer.0 & Self::CLAIMS != 0).then_some(self.producer.0 as u32)
    }

    /// Makes it into such a claim.
    #[must_use]
    pub fn claiming(self, slot: u32) -> Self {
        Self { producer: ProducerId(Self::CLAIMS | u128::from(slot)), ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{Sequence, Tag};
    use crate::{PartitionId, StreamId};

    #[test]
    fn a_batch_carries_its_caution_beside_its_sequence() {
        let sequence = Sequence { producer: u64::MAX, epoch: u16::MAX, first: u32::MAX >> 1 };
        let batch = Batch {
            tag: Tag::default(),
            producer: sequence.producer_id(),
            stream: StreamId(1),
            partition: PartitionId(1),
            epoch: 0,
            first_seq: sequence.first.into(),
            unsettled: 0,
            fresh: false,
            for_slot: true,
            follows_gaps: false,
            wants_refused_keys: false,
            claimed_in: None,
            records: &[],
        };
        assert_eq!(batch.caution(), Caution::default());
        for (number, library) in (0..).zip(Library::ALL) {
            let caution = Caution {
                library,
                times: [Times::Own, Times::Unknown, Times::Restamped][number % 3],
                repeats_a_failure: number % 2 == 0,
                follows_a_failure: number % 2 == 1,
                may_ignore_answers: number > 2,
                connection: if number == 5 { 0 } else { u32::MAX },
                request: (number == 5).then_some(9),
                turn: if number == 5 { 0xabcd } else { 0 },
                ..Caution::default()
            };
            let sequence = Sequence { epoch: if number == 5 { 0 } else { u16::MAX }, ..sequence };
            let batch = Batch { producer: sequence.producer_id(), ..batch }.with_caution(caution);
            assert_eq!(
                (batch.caution(), Sequence::of(&batch), batch.claimed_slot()),
                (caution, sequence, None)
            );
        }
    }
}
