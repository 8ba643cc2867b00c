//! Messages for a peer gather during a turn, within a limit, and leave together under one envelope.

use tidelog_control::Map;
use tidelog_protocol::net::Network;
use tidelog_protocol::wire::{Ack, AckStatus, NodeFrame};
use tidelog_protocol::{NodeId, marks};
use tidelog_storage::Watermark;

use super::{Interest, Link, Links};
use crate::message::{Envelope, PeerMessage};

/// How much may be queued for a peer, beyond the limit for records, before nothing is.
const OTHER_MESSAGES_BYTES: usize = 24 << 20;

impl Links {
    pub fn has_room_to_relay(&self, node: NodeId) -> bool {
        self.links.get(&node).map_or(0, Link::waiting_bytes) < self.budget.relayed_to_one_peer()
            && self.waiting_bytes < self.budget.for_all_peers()
    }

    /// Bulky messages go to a peer one at a time, since Raft's must wait behind them.
    pub fn admit_bulk(&mut self, node: NodeId, bytes: usize) -> bool {
        self.links.get_mut(&node).is_none_or(|link| link.admit_bulk(bytes))
    }

    /// The memory held by what waits to be sent.
    pub fn waiting_bytes(&self) -> usize {
        self.waiting_bytes
    }

    /// Queues `message` for the next flush. It is dropped if `to` cannot take it.
    pub fn post(&mut self, to: NodeId, message: PeerMessage) {
        if to == self.me.id {
            return self.to_self.push_back(message);
        }
        let carries_records = matches!(&message, PeerMessage::Raft(_, raft) if raft.carries_records());
        let limit =
            self.budget.records_for_one_peer() + if carries_records { 0 } else { OTHER_MESSAGES_BYTES };
        let interest = match &message {
            PeerMessage::Raft(..) => Interest::Raft,
            PeerMessage::Answer(_, NodeFrame::Ack(Ack { status: AckStatus::Committed { .. }, .. })) => {
                Interest::Ack
            }
            _ => Interest::Message,
        };
        let link = self.link(to, interest);
        if !link.pulse.reachable {
            return;
        }
        if link.waiting_bytes() > limit {
            return marks::reached("congested link dropped a message");
        }
        let before = link.outbox.len();
        link.outbox.add(&message);
        link.posted_bytes += link.outbox.len() - before;
        self.waiting_bytes += link.outbox.len() - before;
        if !(self.has_rounds()
            && matches!(message, PeerMessage::PartitionRequest(_) | PeerMessage::Answer(..)))
        {
            self.busy.extend((self.busy.last() != Some(&to)).then_some(to));
        } else if before == 0 {
            self.relaying.push(to);
        }
    }

    /// Whether the cluster is large enough for work to be done in [rounds](crate::cadence).
    pub fn has_rounds(&self) -> bool {
        self.has_rounds
    }

    pub fn holds_relayed(&self) -> bool {
        !self.relaying.is_empty()
    }

    /// Has the next flush send what was relayed since the last round.
    pub fn release_relayed(&mut self) {
        self.busy.append(&mut self.relaying);
    }

    /// Sends each peer everything that is due to it.
    pub fn flush(&mut self, watermark: Watermark, map: &Map, net: &mut dyn Network) {
        if std::mem::take(&mut self.spoke_raft) {
            self.watermark = watermark;
        }
        while let Some(node) = self.busy.pop() {
            let Some(link) = self.links.get_mut(&node) else { continue };
            let (Some(&conn), Some(to)) = (link.conns.last(), link.boot) else {
                self.dial_if_due(node, map, net);
                continue;
            };
            let ping = link.pulse.take_ping(self.now);
            if !(ping | std::mem::take(&mut link.owes_envelope)) && link.outbox.is_empty() {
                continue;
            }
            let disk = self.syncs.times(self.now, self.quarantined.contains(&self.me.id));
            let envelope = Envelope {
                watermark: self.watermark,
                to,
                hears_you: link.pulse.hears_it(self.now),
                ping,
                map_index: map.index(),
                timing: link.delay.timing_to_send(self.now, disk),
            };
            self.waiting_bytes -= link.waiting_bytes();
            link.outbox.send(envelope, conn, net);
            (link.backlog, link.told) = (net.backlog(conn), Some((self.watermark, self.now)));
            self.waiting_bytes += link.backlog;
        }
    }
}
