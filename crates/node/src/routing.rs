//! Getting an errand to the one who can deal with it, from whichever node the client happens to know.

use std::collections::VecDeque;
use std::time::Duration;

use rand::seq::IteratorRandom;
use tidelog_consensus::Group;
use tidelog_control::Standing;
use tidelog_protocol::wire::{Batch, Caller, End, NodeFrame, Receipt, Refusal, Response, Routes, Verdict};
use tidelog_protocol::{FastMap, Instant, LogId, NodeId, Partition, marks};
use tidelog_replica::{Errand, Question, Task};

use crate::Node;
use crate::base::Base;
use crate::message::{MAX_HOPS, PeerMessage};

/// How long an errand waits for this node's map to hear of its partition.
const PARKING_TIME: Duration = Duration::from_millis(500);
const MAX_PARKED_BYTES: usize = 16 << 20;
const MAX_COUNTS_IN_FLIGHT: usize = 100_000;

#[derive(Default)]
pub(crate) struct Router {
    parked: VecDeque<(Instant, Errand)>,
    parked_bytes: usize,
    /// Batches, without their records, for which a sealed file is being asked what it holds.
    counting: FastMap<u64, (Caller, Batch)>,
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
        match self.map.map().standing(id) {
            Standing::Open(Partition { replicas, .. })
            | Standing::Reserved(_, tidelog_protocol::Child { replicas, .. }) => {
                // A replica that is still finding its feet, or is cut off, may not hear of the leader for long.
                let is_lost = |group: &Group| group.is_recovering() || group.is_adrift(self.base.now.instant);
                let local = self.partitions.replica(id).map(|it| (it.group.leader(), is_lost(&it.group)));
                let elsewhere = || self.base.likely_leader(LogId::Partition(id), replicas);
                match local {
                    Some((Some(leader), _)) if leader != self.base.me => self.forward(Some(leader), errand),
                    Some((None, true)) if errand.hops < 2 && elsewhere().is_some() => {
                        self.forward(elsewhere(), errand)
                    }
                    Some((None, true)) if errand.hops == 1 => {
                        self.answer(errand.caller, errand.unavailable())
                    }
                    Some(_) => self.submit(errand),
                    // A probe follows a silence, so the usual way may be dead without this node knowing yet.
                    None if errand.hops == 0 && errand.is_probe() => {
                        let Base { me, links, random, .. } = &mut self.base;
                        let others =
                            replicas.iter().copied().filter(|node| node != me && links.is_reachable(*node));
                        let any = others.choose(random);
                        self.forward(any, errand);
                    }
                    None => self.forward(elsewhere(), errand),
                }
            }
            Standing::Sealed(_) | Standing::Gone => self.redirect(errand),
            Standing::Unborn => self.park(errand),
        }
    }

    fn submit(&mut self, errand: Errand) {
        if errand.hops > 1
            && self.partitions.replica(errand.partition()).is_some_and(|it| it.group.can_propose())
        {
            self.base
                .links
                .post(errand.caller.node, PeerMessage::Leads(LogId::Partition(errand.partition())));
        }
        let adds_records = matches!(&errand.task, Task::Write(batch) if !batch.records.is_empty());
        let refused = if adds_records && !self.has_room_to_lead() {
            Some(errand)
        } else {
            self.partitions.submit(self.base.now.instant, errand)
        };
        refused.into_iter().for_each(|errand| self.push_back_on(&errand));
    }

    pub(crate) fn forward(&mut self, to: Option<NodeId>, errand: Errand) {
        match to.filter(|_| errand.hops < MAX_HOPS) {
            Some(to) if self.base.links.has_room_to_relay(to) => {
                self.base.links.post(to, PeerMessage::Errand(Errand { hops: errand.hops + 1, ..errand }));
            }
            Some(_) => self.push_back_on(&errand),
            None => self.answer(errand.caller, errand.unavailable()),
        }
    }

    fn push_back_on(&mut self, errand: &Errand) {
        marks::reached("producer told to slow down");
        self.counters.busy += 1;
        self.answer(errand.caller, errand.busy());
    }

    /// Passes another node's answer on to a client of this one.
    pub(crate) fn relay_answer(&mut self, from: NodeId, caller: Caller, frame: NodeFrame) {
        if let NodeFrame::Receipt(Receipt { session, verdict: Verdict::Unavailable }) = &frame
            && let Standing::Open(partition) = self.map.map().standing(session.partition)
        {
            self.base.try_another(LogId::Partition(partition.id), &partition.replicas, from);
        }
        self.answer(caller, frame);
    }

    /// Deals with an errand for a partition that has ended.
    pub(crate) fn redirect(&mut self, errand: Errand) {
        let id = errand.partition();
        let batch = match errand.task {
            Task::Write(batch) => batch,
            // Asked again, it will find the child.
            Task::Ask(_, _, Question::LastKeySeq(_)) => {
                return self.answer(errand.caller, errand.unavailable());
            }
            Task::Ask(call, _, Question::End) => {
                let end = self.succession(id).map(|(_, succession)| Response::End(End::Sealed(succession)));
                let end = end.ok_or_else(|| Refusal::NotFound(format!("partition {id} no longer exists")));
                return self.answer(errand.caller, NodeFrame::Reply(call, end));
            }
        };
        let verdict = match self.map.map().standing(id) {
            Standing::Gone if self.map.map().stream(batch.stream).is_none() => Verdict::StreamDeleted,
            _ if let Some(next_seq) =
                self.partitions.replica(id).and_then(|it| it.final_count(batch.session.producer)) =>
            {
                Verdict::Sealed { next_seq, routes: self.routes_for(&batch) }
            }
            // Nobody else has seen this batch, so nobody need be asked whether they stored it.
            _ if batch.fresh && (errand.hops == 0 || !marks::rule("only the home node bounces a batch")) => {
                Verdict::Bounced { first_seq: batch.first_seq, routes: self.routes_for(&batch) }
            }
            // A forced seal may have lost records that readers saw, so its file cannot say "not stored".
            Standing::Sealed(_) if !self.map.map().is_condemned(id) => {
                return self.settle(errand.caller, errand.hops, batch);
            }
            _ => Verdict::Forgotten { routes: self.routes_for(&batch) },
        };
        self.send_redirect(errand.caller, &batch, verdict);
    }

    /// Asks the sealed file, here or on another holder, how many of the session's records it has.
    fn settle(&mut self, caller: Caller, hops: u8, batch: Batch) {
        let (session, probe) = (batch.session, Batch { records: Default::default(), fresh: false, ..batch });
        if self.base.store.has_sealed(session.partition) && self.router.counting.len() < MAX_COUNTS_IN_FLIGHT
        {
            self.base.last_ticket += 1;
            self.router.counting.insert(self.base.last_ticket, (caller, probe));
            self.base.store.count_saved(self.base.last_ticket, session.partition, session.producer);
        } else {
            self.ask_another_holder(Errand { caller, hops, task: Task::Write(probe) });
        }
    }

    /// The store has looked a session up, or failed to.
    pub(crate) fn on_counted(&mut self, ticket: u64, count: Option<u64>) {
        let Some((caller, probe)) = self.router.counting.remove(&ticket) else { return };
        match count {
            Some(next_seq) => {
                marks::reached("sealed file settled a session");
                self.send_redirect(
                    caller,
                    &probe,
                    Verdict::Sealed { next_seq, routes: self.routes_for(&probe) },
                );
            }
            None => self.answer(
                caller,
                NodeFrame::Receipt(Receipt { session: probe.session, verdict: Verdict::Unavailable }),
            ),
        }
    }

    fn ask_another_holder(&mut self, errand: Errand) {
        let Standing::Sealed(partition) = self.map.map().standing(errand.partition()) else { return };
        let base = &mut self.base;
        let others = partition
            .replicas
            .iter()
            .copied()
            .filter(|node| *node != base.me && base.links.is_reachable(*node));
        let quick = others.clone().filter(|node| !base.links.is_slow(*node));
        let holder = quick.choose(&mut base.random).or_else(|| others.choose(&mut base.random));
        self.forward(holder, errand);
    }

    fn send_redirect(&mut self, caller: Caller, batch: &Batch, verdict: Verdict) {
        self.counters.redirects += 1;
        self.answer(caller, NodeFrame::Receipt(Receipt { session: batch.session, verdict }));
    }

    /// Every route that the producer has not heard of, so that one redirect catches it up entirely.
    fn routes_for(&self, batch: &Batch) -> Routes {
        let mut routes = self.map.map().routes(batch.stream, batch.epoch).unwrap_or_default();
        let unpublished =
            self.partitions.replica(batch.session.partition).and_then(|replica| replica.children());
        routes.partitions.extend(unpublished.iter().flatten().map(|child| (child.range, child.id)));
        routes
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
