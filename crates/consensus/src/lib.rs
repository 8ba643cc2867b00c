//! One Raft wrapper for partitions, the metadata group and consumer-group state.
//!
//! The `raft` crate decides. This crate gives it what a node with hundreds of groups needs:
//!
//! - **Silence.** Nothing ticks. A follower trusts its leader for as long as the leader's *node* is
//!   reachable, and a leader speaks only while some follower is missing something.
//! - **One fsync for all.** Groups append to the node's shared [`Store`], and hold back their promises
//!   until the write that covers them is durable.
//! - **Suspicion.** A disk may have gone back in time, so a group that starts on one asks the other
//!   members where they stand before it votes or acknowledges anything.
//!
//! [`Group`] is the wrapper itself. [`Replicated`] adds a state machine that is small enough to be sent
//! as a snapshot, and members that can be replaced.

#[cfg(test)]
mod golden;
mod group;
mod log;
mod membership;
mod message;
mod recovery;
mod replicated;

use tidelog_protocol::{LogId, NodeId, Now, Random};
use tidelog_storage::Store;

pub use group::{Committed, Group, Round};
pub use log::owners_command;
pub use membership::Membership;
pub use message::{Appending, Message, Purpose};
pub use recovery::inquiry::Trust;
pub use recovery::misgivings::{Loss, Misgivings, Wait};
pub use recovery::replay::{owners_entry, replay_uncommitted};
pub use replicated::{Replicated, StateMachine, Transition};

/// The other nodes, as a group sees them.
pub trait Peers {
    /// Whether this node and `node` have lately heard each other, both ways.
    fn is_reachable(&self, node: NodeId) -> bool;

    /// Whether `node`, which may be this one, answers but is too slow to lead. Other nodes may think otherwise.
    fn is_slow(&self, node: NodeId) -> bool;

    /// Whether `node`, which may be this one, is slow because its messages have lately come far too late, or not at all.
    fn is_lagging(&self, node: NodeId) -> bool;

    /// Whether `node` says that its disk has stalled, so that it can acknowledge nothing.
    fn has_stalled(&self, node: NodeId) -> bool;

    /// How long the disk of `node`, which may be this one, has lately taken to sync. Zero if that is not known.
    fn sync_time(&self, node: NodeId) -> std::time::Duration;

    /// Whether a snapshot of `log` is still on its way to `to`, or has to wait for others.
    fn is_sending_snapshot(&self, to: NodeId, log: LogId) -> bool;

    /// How long a message last took to get to `node` and back. Zero if that is not known.
    fn round_trip(&self, node: NodeId) -> std::time::Duration;

    /// Sends `message` to the replica of `log` on `to`. It may be lost, doubled or overtaken.
    fn send(&mut self, to: NodeId, log: LogId, message: Message);
}

/// What a node lends to each of its groups in turn.
pub struct Surroundings<'a> {
    /// The time.
    pub now: Now,
    /// The node's storage.
    pub store: &'a mut Store,
    /// The other nodes.
    pub peers: &'a mut dyn Peers,
    /// What the node holds against disks.
    pub misgivings: &'a mut Misgivings,
    /// For jitter.
    pub random: &'a mut Random,
    /// The node is stopping or out of room, so it leads only where nobody else will.
    pub reluctant: bool,
}
