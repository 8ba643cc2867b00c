//! What clients and nodes say to each other.
//!
//! The side that dials sends a [`Greeting`]. A client may then send [`ClientFrame`]s without waiting,
//! and receives [`NodeFrame`]s. Any node takes any write or call, and relays it to whoever can answer.
//! Subscriptions alone go straight to a node that holds the partition.

pub mod kafka_consumers;
pub mod kafka_group;
pub mod kafka_transaction;

mod ack;
mod acks;
mod admin;
mod busiest;
mod call;
mod consent;
mod credit;
mod doubt;
mod greeting;
mod group;
mod kin;
mod lease;
mod numbering;
mod origin;
mod packed;
mod parts;
mod produce;
mod read;
mod slots;
mod store;
mod zone;

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Address, Page, codec};

pub use ack::*;
pub use acks::*;
pub use admin::*;
pub use busiest::Busiest;
pub use call::*;
pub use consent::{Act, Consent, OldCommits};
pub use credit::Credit;
pub use doubt::*;
pub use greeting::*;
pub use group::*;
pub use kin::*;
pub use lease::{LeaderTime, Lease};
pub use numbering::{AnyNumbering, BatchNumbering, EncodedNumbering};
pub use origin::{Origin, Port};
pub use packed::{BatchRecords, BatchesFrame, Cut, Cutters, PackedBatches};
pub use parts::Undecoded;
pub use produce::*;
pub use read::*;
pub use slots::*;
pub use store::*;
pub use zone::*;

/// From a client to a node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClientFrame {
    /// Records for any number of partitions, from any number of producers.
    Produce(Batches),
    /// A question, for a [`NodeFrame::Reply`]. It may be lost, so ask again.
    Call(CallId, Request),
    /// Starts a push of records.
    Subscribe(Subscription),
    /// Lets a subscription send this many more bytes.
    Credit(SubscriptionId, u32),
    /// Ends a subscription.
    Unsubscribe(SubscriptionId),
    /// Asks for a [`NodeFrame::Pong`], to tell a quiet node from a lost one.
    Ping,
    /// Says that so many acks are awaited, and asks for them together, or else in few frames.
    Gather(u8),
    /// What another node gave the client in a [`NodeFrame::Forward`].
    Forwarded(Bytes),
    /// Where the client is. It is not answered.
    Zone(ClientZone),
    /// A [`Produce`](Self::Produce), compressed.
    ProducePacked(PackedBatches),
    /// A node's gateway makes its next call for a caller who is here. From anybody else it is ignored.
    Origin(Origin),
}

/// From a node to a client.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a frame lives only until it is encoded or handled")]
pub enum NodeFrame {
    /// Why the node is closing the connection. It stays the first variant in every version, so that
    /// any client can be told that its version is unknown.
    Goodbye(String),
    /// What became of some batches.
    Acks(Acks),
    /// The answer to a call.
    Reply(CallId, Result<Response, Refusal>),
    /// News of a subscription.
    Push(SubscriptionId, Push),
    /// The answer to a ping.
    Pong,
    /// The node is closing the connection for want of good credentials, as any other would.
    Denied(String),
    /// The cluster has found this node slow. It goes on serving, but another would do better.
    Slow,
    /// The call has reached the one who will answer it, which may take a while.
    Pending(CallId),
    /// A call has met a node that is cut off from those who could answer it. The one at this address may not be.
    Referral(Address),
    /// The node is alive, but has yet to read what the client has sent, and any ping with it. It may now be silent for
    /// this long, which is within [`BUSY_FOR`](crate::timing::BUSY_FOR).
    Busy(Duration),
    /// Hashes are waiting for the group member on this connection. Its next heartbeat will get them.
    Rebalance,
    /// Asks the client to pass these bytes to the node at this address, which this one cannot reach.
    Forward(Address, Bytes),
    /// The client's entry node is outside its zone, and this node of its zone seems well.
    Invitation(Contact),
    /// No node is in the zone that the client was given. These are some of the zones that there are.
    NoSuchZone(Vec<String>),
    /// The client's credential has overdrawn its quota. It should send no records for this long, and then as many as this
    /// credit gives for those that it had in flight.
    Throttled(Duration, Credit),
    /// It follows the acks of a node that has a batch interval.
    Timetable(Timetable),
    /// It follows the acks of batches whose epoch was old.
    NewRoutes(NewRoutes),
}

/// When a node passes its clients' writes on. Sending them much sooner gains nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timetable {
    /// How long after sending this it next does.
    pub read_in_us: u32,
    /// How often it does after that.
    pub interval_us: u32,
}

/// Routes that nobody has asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewRoutes {
    /// Whose they are.
    pub stream: crate::StreamId,
    /// They are complete only for a producer that has reached this epoch.
    pub since_epoch: u64,
    /// The open partitions that are newer than that.
    pub routes: Routes,
}

impl NodeFrame {
    /// The subscription, page and records of the frame in `body`, if it is a [`Push::Page`]. The page is left empty. Nothing is copied.
    pub fn page_in(body: &[u8]) -> Option<(SubscriptionId, Page, &[u8])> {
        const PUSH: u32 = 3;
        const PAGE: u32 = 0;
        let (frame, id, push, from, next, last_saved_at, records) = codec::decode(body).ok()?;
        ((frame, push) == (PUSH, PAGE)).then_some((
            id,
            Page { from, next, last_saved_at, bytes: Bytes::new() },
            records,
        ))
    }
}
