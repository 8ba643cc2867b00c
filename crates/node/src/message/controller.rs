//! What goes to the controller, and the changes of the map that come back.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_control::{Point, Report};
use tidelog_protocol::wire::{Call, Commits, Request};
use tidelog_protocol::{BootId, Decision, Ending, IntentId, NodeId, PartitionId};

use super::Notices;

/// Business for the leader of the metadata group.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ControllerRequest {
    Report(Report),
    Outcome(IntentId, Decision),
    /// For the next catalogue: a coordinator shard, how far it has got, and its groups' commits.
    Commits(u32, u64, Commits),
    /// A call that only the latest map can answer.
    Call(Call, Request),
    /// What a run of a node has of the partitions that are being sealed by force.
    Survivors(NodeId, BootId, Vec<tidelog_control::Survivor>),
    /// What `status` should say of a node's disk.
    Notices(NodeId, Notices),
    /// The nodes that the sender has been told to give up.
    GivenUp(Vec<NodeId>),
    /// A report that has [waits](Report::waits). Only heirs wait, so it is not sent before [`Version::SAFEGUARDS`].
    ReportWithWaits(Report, Vec<tidelog_control::Wait>),
    /// Open partitions that wait for a jump, since their logs may have gone back in time.
    Copied(Vec<PartitionId>),
    /// Sealed partitions that a node has from a history which is left, and is to be a holder of.
    HandedOn(NodeId, Vec<PartitionId>),
    /// The answer to [`PeerMessage::WantHolding`](super::PeerMessage::WantHolding).
    Holding((NodeId, BootId), (PartitionId, Ending), tidelog_control::Holding),
    /// A coordinator waits to begin a transaction in this topic, or else in a group.
    Transacting(Option<tidelog_protocol::StreamId>),
    /// A shard's answer to a [`PeerMessage::Cut`](super::PeerMessage::Cut).
    Cut(u32, tidelog_tiering::CutId, tidelog_tiering::CutAnswer),
}

impl ControllerRequest {
    pub fn of(mut report: Report) -> Self {
        match std::mem::take(&mut report.waits) {
            waits if waits.is_empty() => Self::Report(report),
            waits => Self::ReportWithWaits(report, waits),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum MapUpdate {
    /// Encoded changes with their indexes: all that there are from the first index to the last.
    Changes { after: u64, changes: Vec<(u64, Bytes)> },
    /// An encoded map.
    Whole(Bytes),
    /// As `Changes`, from a map that has a stamp.
    Following { after: Point, changes: Vec<(u64, Bytes)> },
}
