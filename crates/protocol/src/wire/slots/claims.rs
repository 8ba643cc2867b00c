//! Claims, by which a key is kept out of a second slot.

use serde::{Deserialize, Serialize};

use crate::wire::Batch;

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
    /// That the slot note where it ended before each [`Jump`](super::Jump) that does not say. Its records' values are such offsets,
    /// highest first.
    NoteEnds,
    /// That the keys be Kafka's though native producers have all the rest, since a read has found that they never wrote them.
    Reclaim,
    /// That its partition honour no claim from before an epoch, which is its record's value.
    Revoke,
    /// To know which batch is [`Unheard`](super::Unheard), if any. Its records' values say [which](super::Look) is wanted, and which producer's.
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
