//! Getting an errand to the one who can deal with it, from whichever node the client happens to know.

mod brokers;
mod parking;
mod redirects;
mod referrals;
mod ways;

use tidelog_consensus::Group;
use tidelog_control::Standing;
use tidelog_protocol::wire::{Caller, NodeFrame, Receipt, Verdict};
use tidelog_protocol::{LogId, NodeId, marks};
use tidelog_replica::{Errand, Task};

pub(crate) use self::brokers::Brokers;
use self::parking::Parking;
use self::redirects::Redirects;
use crate::Node;
use crate::base::Base;
use crate::message::{MAX_HOPS, PeerMessage};

#[derive(Default)]
pub(crate) struct Router {
    pub brokers: Brokers,
    pub parking: Parking,
    redirects: Redirects,
}

/// What to do with an errand for a partition that has not ended.
enum Step {
    /// Give it to the replica here, which leads, or holds it until an election is over.
    Submit,
    /// Send it to this node, or for want of one to any that may know a way.
    Forward(Option<NodeId>),
    Broker(NodeId),
    TurnAway,
}

impl Node {
    pub(crate) fn route(&mut self, errand: Errand) {
        let id = errand.partition();
        if self.partitions.replica(id).is_some_and(|replica| replica.is_final()) {
            return self.redirect(errand);
        }
        self.refer_errand(&errand);
        let replicas = match self.map.map().standing(id) {
            Standing::Open(partition) => &partition.replicas,
            Standing::Reserved(_, child) => &child.replicas,
            Standing::Sealed(_) | Standing::Gone => return self.redirect(errand),
            Standing::Unborn => return self.park(errand),
        };
        if errand.is_question() && errand.is_at_home() {
            self.router.brokers.look_ahead(replicas, &mut self.base);
        }
        let step = match self.partitions.replica(id) {
            Some(replica) => step_at_replica(&errand, &replica.group, replicas, &mut self.base),
            None => step_elsewhere(&errand, &self.router.brokers, replicas, &mut self.base),
        };
        match step {
            Step::Submit if self.base.links.has_rounds() => self.cadence.rounds.errands.push(errand),
            Step::Submit => self.submit(errand),
            Step::Forward(to) => self.forward(to, errand),
            Step::Broker(broker) => {
                marks::reached("errand went through a broker");
                let caller = Caller { broker: Some(broker), ..errand.caller };
                self.send_on(broker, Errand { caller, ..errand });
            }
            Step::TurnAway => self.answer(errand.caller, errand.unavailable()),
        }
    }

    pub(crate) fn submit(&mut self, errand: Errand) {
        let leading = self.partitions.replica(errand.partition()).filter(|it| it.group.can_propose());
        let entries_in_flight = leading.map(|replica| replica.group.entries_in_flight());
        let is_idle = entries_in_flight == Some(0) && leading.is_some_and(|it| it.waiting_bytes() == 0);
        if errand.hops > 1 && leading.is_some() {
            let sender = errand.caller.broker.unwrap_or(errand.caller.node);
            self.base.links.post(sender, PeerMessage::Leads(LogId::Partition(errand.partition())));
        }
        // Left in silence for as long as slow disks take, the producer would move home, and miss its receipts.
        if let (Task::Write(batch), Some(1..)) = (&errand.task, entries_in_flight)
            && errand.is_probe()
        {
            let receipt = Receipt { session: batch.session, verdict: Verdict::Pending };
            self.answer(errand.caller, NodeFrame::Receipt(receipt));
        }
        let batch_bytes = if let Task::Write(batch) = &errand.task { batch.records.len() } else { 0 };
        let refused = if batch_bytes > 0 && !self.has_room_to_lead(batch_bytes, is_idle) {
            Some(errand)
        } else {
            self.partitions.submit(self.base.now.instant, errand)
        };
        refused.into_iter().for_each(|errand| self.push_back_on(&errand));
    }

    pub(crate) fn forward(&mut self, to: Option<NodeId>, errand: Errand) {
        match to.or_else(|| self.base.way_round(&errand)).filter(|_| errand.hops < MAX_HOPS) {
            Some(to) => self.send_on(to, Errand { hops: errand.hops + 1, ..errand }),
            None => self.answer(errand.caller, errand.unavailable()),
        }
    }

    fn send_on(&mut self, to: NodeId, errand: Errand) {
        if self.base.links.has_room_to_relay(to) {
            self.base.links.post(to, PeerMessage::Errand(errand));
        } else {
            self.push_back_on(&errand);
        }
    }

    fn push_back_on(&mut self, errand: &Errand) {
        marks::reached("producer told to slow down");
        self.counters.busy += 1;
        self.answer(errand.caller, errand.busy());
    }

    /// Passes another node's answer on to a client of this one.
    pub(crate) fn relay_answer(&mut self, from: NodeId, caller: Caller, frame: NodeFrame) {
        if let NodeFrame::Receipt(Receipt { verdict: Verdict::Unavailable, .. }) = frame {
            self.base.links.on_turned_away(from);
        }
        if let NodeFrame::Receipt(Receipt { session, verdict }) = &frame
            && matches!(verdict, Verdict::Unavailable | Verdict::Gap { .. })
            && let Standing::Open(partition) = self.map.map().standing(session.partition)
        {
            let log = LogId::Partition(partition.id);
            match verdict {
                // A probe has found the leader. The records that it asks for must not go the way they were lost.
                Verdict::Gap { .. } if partition.replicas.contains(&from) => {
                    _ = self.base.leader_hints.insert(log, from)
                }
                Verdict::Unavailable => {
                    self.base.try_another(log, &partition.replicas, from);
                    self.with_group(log, |group, around| group.ask_if_still_leading(from, around.peers));
                }
                _ => {}
            }
        }
        self.answer(caller, frame);
    }
}

fn step_at_replica(errand: &Errand, group: &Group, replicas: &[NodeId], base: &mut Base) -> Step {
    // A replica that is still finding its feet, or is cut off, may not hear of the leader for long.
    let is_lost = group.is_recovering() || group.is_adrift(base.now.instant);
    match group.leader() {
        Some(leader) if leader != base.me => Step::Forward(Some(leader)),
        None if is_lost && errand.hops < 2 => {
            match likely_leader(errand, replicas, base).or_else(|| base.way_round(errand)) {
                Some(to) => Step::Forward(Some(to)),
                None if errand.hops == 1 => Step::TurnAway,
                None => Step::Submit,
            }
        }
        _ => Step::Submit,
    }
}

fn step_elsewhere(errand: &Errand, brokers: &Brokers, replicas: &[NodeId], base: &mut Base) -> Step {
    if errand.is_at_home()
        && let Some(broker) = brokers.choose(replicas, base)
    {
        Step::Broker(broker)
    } else if errand.hops == 0 && errand.is_probe() {
        // A probe follows a silence, so the usual way may be dead without this node knowing yet.
        Step::Forward(base.any_other(replicas))
    } else {
        Step::Forward(likely_leader(errand, replicas, base))
    }
}

/// It is never the errand's home: one that is a replica would not have sent it on if it could help.
fn likely_leader(errand: &Errand, replicas: &[NodeId], base: &Base) -> Option<NodeId> {
    base.likely_leader_except(LogId::Partition(errand.partition()), replicas, errand.caller.node)
}
