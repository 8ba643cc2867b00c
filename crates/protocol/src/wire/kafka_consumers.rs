//! Kafka's *consumer protocol* (KIP-848), in which the coordinator assigns the slots. It shares the
//! [actions](super::kafka_group::Action), offsets and rights of the classic one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::kafka_group::{MemberName, Speaker, Stamp, Ticket};
use crate::StreamId;

/// The epoch of a heartbeat that joins.
pub const JOINING: i32 = 0;
/// The epoch of a heartbeat that leaves.
pub const LEAVING: i32 = -1;
/// The epoch of a static member that has left, and whose slots wait for its return.
pub const AWAY: i32 = -2;

/// Slots, each with its topic.
pub type SlotSet = BTreeSet<(StreamId, u32)>;
/// Topics, each with its name and its count of slots.
pub type Topics = BTreeMap<StreamId, (String, u32)>;

/// A heartbeat. What is `None` is as it was.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beat {
    /// The member, with its epoch.
    pub speaker: Speaker,
    /// A beat that comes after a later one does nothing.
    pub stamp: Stamp,
    /// Present in a join.
    pub profile: Option<ConsumerProfile>,
    /// The topics that it subscribes to by name.
    pub names: Option<BTreeSet<String>>,
    /// The pattern that it subscribes to.
    pub pattern: Option<String>,
    /// The slots that it is reading.
    pub owned: Option<SlotSet>,
}

/// What a member said of itself when it joined.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsumerProfile {
    /// Its `client.id`.
    pub client_id: String,
    /// Where it connected from.
    pub host: String,
    /// Its `client.rack`.
    pub rack: Option<String>,
    /// It is expelled once it has been quiet for this long.
    pub session_timeout: Duration,
    /// Or once it has taken this long to release slots.
    pub rebalance_timeout: Duration,
    /// Its vote.
    pub assignor: Option<Assignor>,
}

/// A way to share slots out. Logs are replayed through these, so a change to one needs a new variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Assignor {
    /// Evenly, and moving few.
    Uniform,
    /// A run of each topic's slots for each member, so that topics of one size line up.
    Range,
}

/// What a member wants to read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    /// By name.
    pub names: BTreeSet<String>,
    /// A regular expression, or empty.
    pub pattern: String,
    /// What those stand for. The coordinator has no map, so the member's node tells it.
    pub topics: Topics,
}

/// The answer to a [`Beat`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assigned {
    /// It rises whenever the member gains or has released slots.
    pub epoch: i32,
    /// What it may read. It must release any others.
    pub slots: SlotSet,
    /// It has its whole share, and nothing to release.
    pub is_settled: bool,
    /// As the coordinator has it.
    pub subscription: Subscription,
    /// For its next beat and commits.
    pub ticket: Ticket,
}

/// A group that has members of this protocol.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsumerGroup {
    /// The last that any member was given.
    pub epoch: i32,
    /// The one with the most votes.
    pub assignor: Assignor,
    /// Every member is settled.
    pub is_stable: bool,
    /// By id.
    pub members: Vec<Consumer>,
}

/// One member of a [`ConsumerGroup`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Consumer {
    /// Who it is.
    pub name: MemberName,
    /// Its epoch, or [`AWAY`].
    pub epoch: i32,
    /// From its join.
    pub profile: ConsumerProfile,
    /// What it wants.
    pub subscription: Subscription,
    /// What it may read.
    pub slots: SlotSet,
    /// What it is to have.
    pub target: SlotSet,
}
