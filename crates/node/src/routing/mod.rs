//! Getting a request to the one who can deal with it, from whichever node the client happens to know.

mod parking;
mod redirects;
mod referrals;
mod relays;
mod ways;

use tidelog_consensus::Group;
use tidelog_control::Standing;
use tidelog_protocol::wire::{Ack, AckStatus, Caller, NodeFrame};
use tidelog_protocol::{LogId, NodeId, marks};
use tidelog_replica::{PartitionRequest, Task};

use self::parking::Parking;
use self::redirects::Redirects;
pub(crate) use self::relays::Relays;
use crate::Node;
use crate::base::Base;
use crate::message::{MAX_HOPS, PeerMessage};

#[derive(Default)]
pub(crate) struct Router {
    pub relays: Relays,
    pub parking: Parking,
    redirects: Redirects,
}

/// What to do with a request for a partition that has not ended.
enum Step {
    /// Give it to the replica here, which leads, or holds it until an election is over.
    Submit,
    /// Send it to this node, or for want of one to any that may know a way.
    Forward(Option<NodeId>),
    Relay(NodeId),
    TurnAway,
}

impl Node {
    pub(crate) fn route(&mut self, request: PartitionRequest) {
        let id = request.partition();
        if self.partitions.replica(id).is_some_and(|replica| replica.is_final()) {
            return self.redirect(request);
        }
        self.refer_request(&request);
        let replicas = match self.map.map().standing(id) {
            Standing::Open(partition) => &partition.replicas,
            Standing::Reserved(_, child) => &child.replicas,
            Standing::Sealed(_) | Standing::Gone => return self.redirect(request),
            Standing::Unborn => return self.park(request),
        };
        if request.is_question() && request.is_at_entry_node() {
            self.router.relays.look_ahead(replicas, &mut self.base);
        }
        let step = match self.partitions.replica(id) {
            Some(replica) => step_at_replica(&request, &replica.group, replicas, &mut self.base),
            None => step_elsewhere(&request, &self.router.relays, replicas, &mut self.base),
        };
        match step {
            Step::Submit if self.base.links.has_rounds() => self.cadence.rounds.requests.push(request),
            Step::Submit => self.submit(request),
            Step::Forward(to) => self.forward(to, request),
            Step::Relay(relay) => {
                marks::reached("request went through a relay");
                let caller = Caller { relay: Some(relay), ..request.caller };
                self.send_on(relay, PartitionRequest { caller, ..request });
            }
            Step::TurnAway => self.answer(request.caller, request.unavailable()),
        }
    }

    pub(crate) fn submit(&mut self, request: PartitionRequest) {
        let leading = self.partitions.replica(request.partition()).filter(|it| it.group.can_propose());
        let entries_in_flight = leading.map(|replica| replica.group.entries_in_flight());
        let is_idle = entries_in_flight == Some(0) && leading.is_some_and(|it| it.waiting_bytes() == 0);
        if request.hops > 1 && leading.is_some() {
            let sender = request.caller.relay.unwrap_or(request.caller.node);
            self.base.links.post(sender, PeerMessage::Leads(LogId::Partition(request.partition())));
        }
        // Left in silence for as long as slow disks take, the producer would change its entry node, and miss its acks.
        if let (Task::Write(batch), Some(1..)) = (&request.task, entries_in_flight)
            && request.is_probe()
        {
            let ack = Ack { session: batch.session, status: AckStatus::Pending };
            self.answer(request.caller, NodeFrame::Ack(ack));
        }
        let batch_bytes = if let Task::Write(batch) = &request.task { batch.records.len() } else { 0 };
        let refused = if batch_bytes > 0 && !self.has_room_to_lead(batch_bytes, is_idle) {
            Some(request)
        } else {
            self.partitions.submit(self.base.now.instant, request)
        };
        refused.into_iter().for_each(|request| self.push_back_on(&request));
    }

    pub(crate) fn forward(&mut self, to: Option<NodeId>, request: PartitionRequest) {
        match to.or_else(|| self.base.way_round(&request)).filter(|_| request.hops < MAX_HOPS) {
            Some(to) => self.send_on(to, PartitionRequest { hops: request.hops + 1, ..request }),
            None => self.answer(request.caller, request.unavailable()),
        }
    }

    fn send_on(&mut self, to: NodeId, request: PartitionRequest) {
        if self.base.links.has_room_to_relay(to) {
            self.base.links.post(to, PeerMessage::PartitionRequest(request));
        } else {
            self.push_back_on(&request);
        }
    }

    fn push_back_on(&mut self, request: &PartitionRequest) {
        marks::reached("producer told to slow down");
        self.counters.busy += 1;
        self.answer(request.caller, request.busy());
    }

    /// Passes another node's answer on to a client of this one.
    pub(crate) fn relay_answer(&mut self, from: NodeId, caller: Caller, frame: NodeFrame) {
        if let NodeFrame::Ack(Ack { status: AckStatus::Unavailable, .. }) = frame {
            self.base.links.on_turned_away(from);
        }
        if let NodeFrame::Ack(Ack { session, status }) = &frame
            && matches!(status, AckStatus::Unavailable | AckStatus::Gap { .. })
            && let Standing::Open(partition) = self.map.map().standing(session.partition)
        {
            let log = LogId::Partition(partition.id);
            match status {
                // A probe has found the leader. The records that it asks for must not go the way they were lost.
                AckStatus::Gap { .. } if partition.replicas.contains(&from) => {
                    _ = self.base.leader_hints.insert(log, from)
                }
                AckStatus::Unavailable => {
                    self.base.try_another(log, &partition.replicas, from);
                    self.with_group(log, |group, around| group.ask_if_still_leading(from, around.peers));
                }
                _ => {}
            }
        }
        self.answer(caller, frame);
    }
}

fn step_at_replica(request: &PartitionRequest, group: &Group, replicas: &[NodeId], base: &mut Base) -> Step {
    // A replica that is still finding its feet, or is cut off, may not hear of the leader for long.
    let is_lost = group.is_recovering() || group.is_adrift(base.now.instant);
    match group.leader() {
        Some(leader) if leader != base.me => Step::Forward(Some(leader)),
        None if is_lost && request.hops < 2 => {
            match likely_leader(request, replicas, base).or_else(|| base.way_round(request)) {
                Some(to) => Step::Forward(Some(to)),
                None if request.hops == 1 => Step::TurnAway,
                None => Step::Submit,
            }
        }
        _ => Step::Submit,
    }
}

fn step_elsewhere(request: &PartitionRequest, relays: &Relays, replicas: &[NodeId], base: &mut Base) -> Step {
    if request.is_at_entry_node()
        && let Some(relay) = relays.choose(replicas, base)
    {
        Step::Relay(relay)
    } else if request.hops == 0 && request.is_probe() {
        // A probe follows a silence, so the usual way may be dead without this node knowing yet.
        Step::Forward(base.any_other(replicas))
    } else {
        Step::Forward(likely_leader(request, replicas, base))
    }
}

/// It is never the request's entry node: one that is a replica would not have sent it on if it could help.
fn likely_leader(request: &PartitionRequest, replicas: &[NodeId], base: &Base) -> Option<NodeId> {
    base.likely_leader_except(LogId::Partition(request.partition()), replicas, request.caller.node)
}
