//! What opens a link, what wraps each frame on it, and the fragments of large messages.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_control::Point;
use tidelog_protocol::wire::Bootstrap;
use tidelog_protocol::{Address, BootId, LogId, Member, NodeId, Version};
use tidelog_storage::Watermark;

use super::Heartbeat;

/// A hello to this node asks whoever has no cluster to follow its own with its seeds.
pub(crate) const ANY_SEED: NodeId = NodeId(0);

/// This is how any two builds that share a greeting find out whether they can talk, so it changes only with the greeting's version.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    /// The cluster version, as far as the sender knows it.
    pub version: Version,
    pub member: Member,
    pub boot: BootId,
    pub bootstrap: Option<Bootstrap>,
    /// Whom the sender believes it is talking to. It does not know who a seed is.
    pub to: Option<NodeId>,
    /// The last that the sender heard of that node.
    pub watermark: Option<Sighting>,
    /// How far the sender's map has got.
    pub map_index: u64,
    /// In the answer to a hello of its own id: whether the sender is itself looking for [a copy](crate::recovery::identity).
    pub is_checking_identity: bool,
    pub channel: Channel,
}

/// Which of a link's connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Channel {
    Main,
    /// See [`PeerMessage::is_control`](super::PeerMessage::is_control).
    Control,
}

/// A node's latest watermark, and the address that it had then.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sighting {
    pub watermark: Watermark,
    pub address: Address,
}

/// What a node that has been given up is shown. No disk has made this write, so an older build stops voting too.
pub(crate) const GIVEN_UP: Watermark = Watermark { boot: BootId(0), write: u64::MAX };

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Envelope {
    /// The cluster version that the frame is written at. It stays first, so that any build can read it.
    pub version: Version,
    /// The sender's boot, and how far its disk had got when it last promised anything.
    pub watermark: Watermark,
    /// What is meant for one boot must not reach another, which may have forgotten what it rests on.
    pub to: BootId,
    /// How far the sender's map has got, so that news spreads along every link.
    pub map_index: u64,
    pub heartbeat: Heartbeat,
    /// Which history that map is of.
    pub stamp: u32,
}

impl Envelope {
    pub fn point(&self) -> Point {
        Point { index: self.map_index, stamp: self.stamp }
    }
}

/// A step in the transfer of one message, which is about the map or about a group's log.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Fragment {
    pub subject: LogId,
    /// Counts the sender's transfers.
    pub transfer: u64,
    pub body: FragmentBody,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum FragmentBody {
    Data {
        at: usize,
        bytes: Bytes,
        total_bytes: usize,
    },
    /// The receiver has this many bytes.
    Ack(usize),
}
