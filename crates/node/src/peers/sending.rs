//! Queueing messages for peers, and sending them at the end of a turn.

use smallvec::SmallVec;
use tidelog_control::Map;
use tidelog_protocol::NodeId;
use tidelog_protocol::net::Network;
use tidelog_replica::Answer;
use tidelog_storage::Store;

use super::Peers;
use crate::admission::Budget;
use crate::health::Interest;
use crate::message::{Channel, PeerMessage};

impl Peers {
    /// Has `message` sent at the end of this turn. It is dropped if `to` cannot take it.
    pub fn post(&mut self, to: NodeId, message: PeerMessage) {
        if self.enqueue(to, message) {
            self.flush_soon(to);
        }
    }

    /// As [`post`](Self::post), but it waits for the next envelope to `to`. Returns whether it does.
    pub fn enqueue(&mut self, to: NodeId, message: PeerMessage) -> bool {
        if to == self.me {
            self.to_self.push_back(message);
            return false;
        }
        let (interest, carries_records) = match &message {
            PeerMessage::Raft(_, raft) => (Interest::Raft, raft.carries_records()),
            PeerMessage::Answer(_, Answer::Acks(acks)) if acks.are_saved() => (Interest::Ack, false),
            PeerMessage::BurstEnd(_) => (Interest::Ack, false),
            _ => (Interest::Message, false),
        };
        if carries_records && !self.followers.contains(&to) {
            self.followers.push(to);
        }
        let is_reachable = self.detector.want(to, interest);
        if is_reachable && !self.transfers.send_if_large(self.now, to, &message) {
            let message = self.transport.shorten(to, message);
            self.transport.enqueue(to, message, self.budget.for_one_peer(carries_records));
        }
        is_reachable
    }

    /// The peers for which commit notices have begun to wait. They should leave with the acks of the same commits.
    pub fn take_notified(&mut self) -> impl Iterator<Item = NodeId> {
        self.notified.drain(..)
    }

    /// The peers that have been given entries with records since the last call.
    pub fn take_followers(&mut self) -> SmallVec<[NodeId; 8]> {
        std::mem::take(&mut self.followers)
    }

    /// Has all that waits for `node` sent at the end of this turn.
    pub fn flush_soon(&mut self, node: NodeId) {
        self.transport.wake(node);
    }

    pub fn flush(&mut self, store: &Store, map: &Map, net: &mut dyn Network) {
        for (to, fragment) in self.transfers.take_fragments() {
            self.post(to, PeerMessage::Fragment(fragment));
        }
        if std::mem::take(&mut self.spoke_raft) {
            self.transport.watermark = store.watermark();
        }
        self.has_records_to_release = self.transport.release_records(map, net);
        self.transport.seal_bundles(|node| self.detector.zones().is_near(node));
        while let Some((node, has_mail)) = self.transport.next_ready() {
            if let Some(mut has_mail) = has_mail {
                if !has_mail && self.detector.is_too_soon_to_pad(node) {
                    continue;
                }
                if self.detector.take_padding(node, || self.transport.is_padded(node)) {
                    self.transport.pad(node);
                    has_mail = true;
                }
                let disk = self.disk.times(self.now, self.detector.is_slow(self.me));
                if let Some(has_mail) = self.transport.has_control_mail(node)
                    && let Some(heartbeat) = self.detector.heartbeat(node, Channel::Control, has_mail, disk)
                {
                    self.transport.send_control(node, heartbeat, net);
                }
                if let Some(heartbeat) = self.detector.heartbeat(node, Channel::Main, has_mail, disk) {
                    self.transport.send(node, self.detector.zones().is_near(node), heartbeat, net);
                }
            } else if self.detector.is_wanted(node) {
                let address = map.member(node).map(|member| &member.address);
                self.transport.dial(node, address, self.detector.has_common_group(node), net);
            }
        }
    }

    pub fn has_room_to_relay(&self, to: NodeId) -> bool {
        self.budget.may_relay(self.transport.waiting_bytes_for(to), self.transport.waiting_bytes())
    }

    pub fn admit_bulk(&mut self, to: NodeId, bytes: usize) -> bool {
        self.transport.admit_bulk(to, bytes)
    }

    /// The memory held by what waits to be sent.
    pub fn waiting_bytes(&self) -> usize {
        self.transport.waiting_bytes()
    }

    pub fn set_budget(&mut self, budget: Budget) {
        self.budget = budget;
    }
}
