//! Claims, by which a key is kept out of a second slot.

use serde::{Deserialize, Serialize};

/// What a [claim](super::SlotCall::Claim) wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    /// That the keys be Kafka's though native producers have all the rest, since a read has found that they never wrote them.
    Reclaim,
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
}
