//! Sending the router's scouts, and learning from their answers.
//!
//! A scout is an ordinary question from no client, and its call has the number of its partition.

use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{AckStatus, CallId, Caller, End, NodeFrame, Response, WriteAcks};
use tidelog_protocol::{LogId, NodeId, PartitionId, marks};
use tidelog_replica::{PartitionRequest, Question, Task};

use super::Node;
use crate::clients;
use crate::routing::Hop;

impl Node {
    /// These have come `from` a peer. If that is not their relay, the leader could not reach it.
    pub(super) fn scout_if_relay_fails(&mut self, from: NodeId, caller: Caller, acks: &WriteAcks) {
        if let Some(relay) = caller.relay.filter(|_| caller.node == self.cx.me)
            && (from != relay || matches!(acks.kind(), Some(AckStatus::Unavailable | AckStatus::Referral(_))))
        {
            self.scout(acks.partition, relay);
        }
    }

    /// `request` is about to take `hop`.
    pub(super) fn scout_if_unproven(&mut self, request: &PartitionRequest, hop: Hop) {
        if let (Hop::Relay(relay), Task::Ask(_, partition, _)) = (hop, &request.task)
            && self.cx.router.is_unproven(self.cx.now.instant, *partition)
        {
            self.scout(*partition, relay);
        }
    }

    fn scout(&mut self, partition: PartitionId, relay: NodeId) {
        let caller = clients::caller_on(ConnId::SEVERAL, &self.cx);
        for scout in self.cx.router.scouts(self.cx.now.instant, (partition, relay), self.cx.peers.health()) {
            marks::reached("an entry node sent a scout");
            let task = Task::Ask(CallId(partition.0), partition, Question::End);
            self.take_hop(Hop::Relay(scout), PartitionRequest { caller, hops: 0, task });
        }
    }

    /// A relay asks every replica, since the one that it takes for the leader may be cut off from the rest.
    pub(super) fn spread_scout(&mut self, request: &PartitionRequest, replicas: &[NodeId]) {
        for &node in replicas {
            if self.cx.router.may_check(self.cx.now.instant, node, self.cx.peers.health()) {
                self.take_hop(Hop::Forward(node), request.clone());
            }
        }
    }

    pub(super) fn learn_from_answer(&mut self, from: NodeId, caller: Caller, answer: &NodeFrame) {
        let (cx, is_scouts) = (&mut self.cx, caller.conn == ConnId::SEVERAL);
        let (now, is_relay) = (cx.now.instant, caller.relay == Some(cx.me));
        match answer {
            NodeFrame::Referral(_) if !is_scouts && !is_relay => cx.router.on_referral(now, from),
            NodeFrame::Reply(id, Ok(Response::End(End::Open(_, _)))) if is_scouts && is_relay => {
                cx.router.on_leader(LogId::Partition(PartitionId(id.0)), from);
            }
            NodeFrame::Reply(id, Ok(Response::End(End::Open(_, _))))
                if is_scouts && caller.relay == Some(from) =>
            {
                cx.router.on_scouted(now, PartitionId(id.0), from)
            }
            // Its probes then pass that replica over.
            NodeFrame::Reply(_, Err(_)) if is_scouts && is_relay => cx.router.on_refusal(now, from),
            _ => {}
        }
    }
}

pub(super) fn is_scout(request: &PartitionRequest) -> bool {
    request.caller.conn == ConnId::SEVERAL && matches!(request.task, Task::Ask(..))
}
