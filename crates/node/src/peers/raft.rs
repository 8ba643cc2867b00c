//! The peers, as Raft groups see them.

use std::time::Duration;

use tidelog_protocol::{LogId, NodeId};

use super::Peers;
use crate::message::PeerMessage;

impl tidelog_consensus::Peers for Peers {
    fn is_reachable(&self, node: NodeId) -> bool {
        self.detector.is_reachable(node)
    }

    fn is_slow(&self, node: NodeId) -> bool {
        self.detector.is_slow(node)
    }

    fn is_lagging(&self, node: NodeId) -> bool {
        self.detector.is_lagging(node)
    }

    fn has_stalled(&self, node: NodeId) -> bool {
        self.detector.has_stalled_disk(node)
    }

    fn sync_time(&self, node: NodeId) -> Duration {
        if node == self.me { self.disk.last_known(self.now) } else { self.detector.delays(node).1 }
    }

    fn is_sending_snapshot(&self, to: NodeId, log: LogId) -> bool {
        self.transfers.is_busy(to, log)
    }

    fn round_trip(&self, node: NodeId) -> Duration {
        self.detector.delays(node).0
    }

    fn send(&mut self, to: NodeId, log: LogId, message: tidelog_consensus::Message) {
        if self.has_left_groups {
            return;
        }
        if message.is_commit_notice() {
            if self.enqueue(to, PeerMessage::Raft(log, message)) && !self.notified.contains(&to) {
                self.notified.push(to);
            }
            return;
        }
        self.spoke_raft = true;
        // So whoever leads with this node's help has heard of them.
        if !self.causes.is_empty() && !matches!(log, LogId::Partition(_)) {
            self.post(to, PeerMessage::Causes(self.causes.iter().copied().collect()));
        }
        self.post(to, PeerMessage::Raft(log, message));
    }
}
