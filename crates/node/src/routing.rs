//! Getting an errand to the one who can deal with it, from whichever node the client happens to know.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_consensus::Group;
use tidelog_control::Standing;
use tidelog_protocol::wire::{Caller, NodeFrame, Receipt, Verdict};
use tidelog_protocol::{Instant, LogId, NodeId, Partition, marks};
use tidelog_replica::{Errand, Task};

use crate::Node;
use crate::base::Base;
use crate::brokers::Brokers;
use crate::message::{MAX_HOPS, PeerMessage};

/// How long an errand waits for this node's map to hear of its partition.
const PARKING_TIME: Duration = Duration::from_millis(500);
const MAX_PARKED_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct Router {
    pub brokers: Brokers,
    parked: VecDeque<(Instant, Errand)>,
    parked_bytes: usize,
}

impl Router {
    pub fn has_parked(&self) -> bool {
        !self.parked.is_empty()
    }
}

impl Node {
    pub(crate) fn route(&mut self, errand: Errand) {
        let id = errand.partition();
        if self.partitions.replica(id).is_some_and(|replica| replica.is_final()) {
            return self.redirect(errand);
        }
        self.refer_errand(&errand);
        match self.map.map().standing(id) {
            Standing::Open(Partition { replicas, .. })
            | Standing::Reserved(_, tidelog_protocol::Child { replicas, .. }) => {
                if errand.is_question() && errand.is_at_home() {
                    self.router.brokers.look_ahead(replicas, &mut self.base);
                }
                // A replica that is still finding its feet, or is cut off, may not hear of the leader for long.
                let is_lost = |group: &Group| group.is_recovering() || group.is_adrift(self.base.now.instant);
                let local = self.partitions.replica(id).map(|it| (it.group.leader(), is_lost(&it.group)));
                // A home that is a replica would not have sent it on if it could help.
                let elsewhere = |base: &Base| {
                    base.likely_leader_except(LogId::Partition(id), replicas, errand.caller.node)
                };
                match local {
                    Some((Some(leader), _)) if leader != self.base.me => self.forward(Some(leader), errand),
                    Some((None, true))
                        if errand.hops < 2
                            && let Some(to) =
                                elsewhere(&self.base).or_else(|| self.base.way_round(&errand)) =>
                    {
                        self.forward(Some(to), errand)
                    }
                    Some((None, true)) if errand.hops == 1 => {
                        self.answer(errand.caller, errand.unavailable())
                    }
                    Some(_) if self.base.links.has_rounds() => self.cadence.rounds.errands.push(errand),
                    Some(_) => self.submit(errand),
                    None if errand.is_at_home()
                        && let Some(broker) = self.router.brokers.choose(replicas, &self.base) =>
                    {
                        marks::reached("errand went through a broker");
                        self.send_on(
                            broker,
                            Errand { caller: Caller { broker: Some(broker), ..errand.caller }, ..errand },
                        )
                    }
                    // A probe follows a silence, so the usual way may be dead without this node knowing yet.
                    None if errand.hops == 0 && errand.is_probe() => {
                        let any = self.base.any_other(replicas);
                        self.forward(any, errand);
                    }
                    None => self.forward(elsewhere(&self.base), errand),
                }
            }
            Standing::Sealed(_) | Standing::Gone => self.redirect(errand),
            Standing::Unborn => self.park(errand),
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
            && marks::rule("a leader says that a probe is pending")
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

    fn park(&mut self, errand: Errand) {
        marks::reached("errand was ahead of the map");
        if self.router.parked_bytes >= MAX_PARKED_BYTES {
            return self.answer(errand.caller, errand.unavailable());
        }
        self.map.hurry(self.base.now.instant);
        self.router.parked_bytes += errand.bytes();
        self.router.parked.push_back((self.base.now.instant + PARKING_TIME, errand));
    }

    /// Moves on the errands whose partition the map now shows, and gives up on the overdue.
    pub(crate) fn unpark(&mut self) {
        for (deadline, errand) in std::mem::take(&mut self.router.parked) {
            let is_unborn = self.map.map().standing(errand.partition()) == Standing::Unborn;
            if is_unborn && self.base.now.instant < deadline {
                self.router.parked.push_back((deadline, errand));
                continue;
            }
            self.router.parked_bytes -= errand.bytes();
            if is_unborn { self.answer(errand.caller, errand.unavailable()) } else { self.route(errand) }
        }
    }
}
