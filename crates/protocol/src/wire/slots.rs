//! Writing to a topic's [slots](crate::Slots) by Kafka's rules, and finding where they end.

use serde::{Deserialize, Serialize};

use super::Batch;
use crate::{CredentialId, Fingerprint, Offset, ProducerId, codec};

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
        let epoch = if batch.caution().request.is_some() { 0 } else { epoch };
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
            doubts_new_epochs: bits & 1 != 0,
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
        let bits = u128::from(caution.doubts_new_epochs)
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

/// What a gateway knows of a batch that its numbers and records do not say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Caution {
    /// If it begins an epoch with records that its producer may have had no answer for, it gets
    /// [`MayBeStored`](super::AckStatus::MayBeStored).
    pub doubts_new_epochs: bool,
    /// Its producer may have gone on without it, so it is [contested](super::AckStatus::Contested) if it has another's numbers.
    pub may_be_given_up: bool,
    /// What a difference in them means.
    pub times: Times,
    /// Its producer has just had a batch contested, and is waiting. That holds only for the first copy to arrive.
    pub follows_a_contest: bool,
    /// Whose habits its producer has.
    pub library: Library,
    /// Its producer has heard that a batch with the same records may be stored. That send has failed for good, and answers for the copy.
    pub repeats_a_failure: bool,
    /// The last batch that its connection stored in the slot was part of a send that failed for good.
    pub follows_a_failure: bool,
    /// Its producer may have given a request up without hanging up.
    pub may_ignore_answers: bool,
    /// Its request is KafkaJS's, for several topics. If its leader moves just then, it sends that to both nodes, one after the other.
    pub may_be_sent_twice: bool,
    /// Stands for its producer's connection, for as long as every batch there has had a definite answer. Zero is unknown.
    pub connection: u32,
    /// Stands for all that its request has for the topic, if KafkaJS may spread that over other slots at its next try. It takes
    /// the place of the connection. If it `may_be_sent_twice`, [some of its bits](Self::CONNECTION_IN_REQUEST) stand for that.
    pub request: Option<u32>,
    /// With a request, the low bits of its connection's [turn](Look::Begin), or zero for its producer's first connection.
    /// It takes the place of the epoch, which KafkaJS never raises.
    pub turn: u16,
}

impl Caution {
    /// See [`request`](Self::request).
    pub const CONNECTION_IN_REQUEST: u32 = 0xff;

    /// The [`turn`](Self::turn) of a client that only looks like KafkaJS, and writes through several connections at once.
    pub const ANY_TURN: u16 = u16::MAX;

    /// Whether its batch may come again from more than five back.
    pub fn may_be_overtaken(self) -> bool {
        matches!(self.library, Library::Other | Library::Java) || self.may_be_sent_twice
    }
}

/// The clients for which a slot's rules make an exception, each with the facts that allow it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Library {
    /// It may overtake itself, and cut its records into other batches.
    #[default]
    Other,
    /// It writes to a slot's new node without waiting for the old one. It never uses a number twice in an epoch, sends a
    /// batch again only whole, and begins an epoch only if its oldest batch is called out of order.
    Java,
    /// It never has more than five batches of a slot unanswered. It cuts them anew when their first records time out.
    Librdkafka,
    /// franz-go never has more than five unanswered either, and sends them again only whole.
    Franz,
    /// It has one unanswered, and gives that new times when its connection fails.
    Sarama,
    /// It gives a failed batch's numbers to its next, and never begins an epoch.
    KafkaJs,
}

impl Library {
    const ALL: [Self; 6] =
        [Self::Other, Self::Java, Self::Librdkafka, Self::Franz, Self::Sarama, Self::KafkaJs];
}

/// Where the times of a batch's records come from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Times {
    /// They are part of the records.
    #[default]
    Own = 0,
    /// Its producer may have set them at this try, or its caller once and for all.
    Unknown = 1,
    /// A retry gets new ones, and keeps its numbers.
    Restamped = 3,
}

/// Which of a KafkaJS producer's batches in a slot a [look](ClaimStep::Look) is at.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Look {
    /// The latest, with its first number.
    Numbers,
    /// The latest if this is zero, and then each that has lost its numbers, with its [request](Caution::request).
    Request(u32),
    /// At none. The answer is the latest turn that has begun.
    Turn,
    /// As `Request(0)`, and from now on the slot stores no batch with a request of an earlier turn, but answers
    /// [`StaleEpoch`](super::AckStatus::StaleEpoch).
    Begin(u64),
}

impl Look {
    /// A turn that is later than `last`. Its low bits are not that one's, and have no other meaning.
    pub fn turn_after(last: u64, random: u16) -> u64 {
        let low = (1..=4)
            .map(|it| random.wrapping_add(it))
            .find(|it| ![0, Caution::ANY_TURN, last as u16].contains(it));
        ((last >> 16).clamp(1 << 16, 1 << 47) + 1) << 16 | u64::from(low.expect("three at most are taken"))
    }
}

impl From<Look> for u64 {
    fn from(look: Look) -> Self {
        match look {
            Look::Numbers => Self::MAX,
            Look::Request(place) => place.into(),
            Look::Turn => Self::MAX - 1,
            Look::Begin(turn) => turn,
        }
    }
}

impl From<u64> for Look {
    fn from(number: u64) -> Self {
        match u64::MAX - number {
            0 => Self::Numbers,
            1 => Self::Turn,
            _ => number.try_into().map_or(Self::Begin(number), Self::Request),
        }
    }
}

/// A stored batch that KafkaJS may have had no answer for. It [fits in an ack's offset](ClaimStep::Look), and is never zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unheard(pub u64);

impl Unheard {
    /// One with these records, and with the number that was [looked for](Look).
    pub fn new(number: u32, records: Fingerprint) -> Self {
        Self::of(number, records.short() as u32)
    }

    /// The same, from what stands for [those](Self::records).
    pub fn of(number: u32, records: u32) -> Self {
        Self(u64::from(number) << 32 | u64::from(records | 1))
    }

    /// Its first number, or its request.
    pub fn number(self) -> u32 {
        (self.0 >> 32) as u32
    }

    /// Stands for its records.
    pub fn records(self) -> u32 {
        self.0 as u32
    }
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
    /// To know which batch is [`Unheard`], if any. Its records' values say [which](Look) is wanted, and which producer's.
    Look,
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
        [
            Self::Take,
            Self::Confirm,
            Self::Leave,
            Self::Recall,
            Self::NoteEnds,
            Self::Reclaim,
            Self::Revoke,
            Self::Look,
        ]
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
