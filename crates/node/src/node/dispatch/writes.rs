//! The way of a request to its partition's leader, and of the answer back.

use tidelog_control::Standing;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{AckStatus, Batches, Caller, Credit, WriteAcks, Writes};
use tidelog_protocol::{LogId, NodeId, Timestamp, codec, marks};
use tidelog_replica::{Answer, MAX_WAITING_BYTES, PartitionRequest, Task};

use crate::batching::{Leg, Traffic};
use crate::message::PeerMessage;
use crate::node::Node;
use crate::node::scouting::is_scout;
use crate::routing::{Hop, OwnReplica};
use crate::{clients, signals};

/// For how many batch intervals a new partition takes in the records that its parents sent back.
const INTERVALS_OF_YOUTH: u32 = 4;

impl Node {
    /// A record must not wait for two intervals. So one for a partition that has ended is sent back at once, and
    /// nothing waits in a range that is being resharded, where it might be sent back after its wait.
    pub(super) fn on_batches(
        &mut self,
        conn: ConnId,
        (batches, shapes): (&[u8], &[tidelog_protocol::Shape]),
        net: &dyn tidelog_protocol::net::Network,
    ) -> Result<(), codec::Malformed> {
        if self.clients.census.is_counting() {
            let batches =
                Batches::walk(batches, shapes).map_while(Result::ok).map(|(batch, _)| batch.decoded());
            self.clients.census.on_batches(self.cx.now.instant, &net.name_of(conn), batches);
        }
        let (map, youth) = (self.map.map(), self.batcher.interval() * INTERVALS_OF_YOUTH);
        let is_grown = |opened_at: Timestamp| self.cx.now.wall - opened_at >= youth;
        let may_wait = |partition| map.settled_since(partition).is_some_and(is_grown);
        self.cx.counters.batches += self.batcher.hold_writes(conn, (batches, shapes), may_wait, |it| {
            (!map.is_foreign(it)).then(|| map.epoch(it))
        })?;
        if let Some(Ok((batch, _))) = Batches::walk(batches, shapes).next()
            && map.stream(batch.stream).is_some()
        {
            self.clients.streams.insert(conn, batch.stream);
        }
        Ok(())
    }

    /// These have waited long enough.
    pub(in crate::node) fn on_writes(&mut self, writes: Writes) {
        let caller = clients::caller_on(ConnId::SEVERAL, &self.cx);
        self.route(PartitionRequest { caller, hops: 0, task: Task::Write(writes) });
    }

    pub(in crate::node) fn route(&mut self, request: PartitionRequest) {
        let (id, cx, map) = (request.partition(), &mut self.cx, self.map.map());
        let replica = self.partitions.replica(id);
        if replica.is_some_and(|replica| replica.is_final()) {
            return self.partitions.redirect(request, map, cx);
        }
        // The ack may have to leave from here. Each dead link on its way would otherwise cost a probe of its own to find.
        if request.is_probe() && request.hops > 0 {
            cx.check_suspects(&[request.caller.node]);
        }
        let standing = map.standing(id);
        let members = match standing {
            Standing::Open(partition) | Standing::Sealed(partition) => &partition.replicas[..],
            Standing::Reserved(_, child) => &child.replicas,
            // Whoever has the voters has the newer map.
            Standing::Unborn => map.voters(),
            Standing::Paged | Standing::Gone => &[],
        };
        // A write that is in trouble is followed by a probe, so only those need look for cuts.
        if request.is_question() {
            cx.look_for_cuts(&request, members, map);
        }
        match standing {
            Standing::Sealed(_) | Standing::Paged | Standing::Gone => {
                self.partitions.redirect(request, map, cx)
            }
            Standing::Unborn => {
                self.map.hurry(cx.now.instant);
                self.parking
                    .park(cx.now.instant, request)
                    .into_iter()
                    .for_each(|it| self.take_hop(Hop::Nowhere, it));
            }
            Standing::Open(_) if is_scout(&request) && request.hops == 0 && !members.contains(&cx.me) => {
                let replicas = members.to_vec();
                self.spread_scout(&request, &replicas);
            }
            Standing::Open(_) | Standing::Reserved(..) => {
                let own = replica.map(|replica| OwnReplica::of(&replica.group, cx.now.instant));
                let hop = cx.router.next_hop(&request, members, own, cx.peers.health());
                self.scout_if_unproven(&request, hop);
                self.take_hop(hop, request);
            }
        }
    }

    /// Moves on the requests whose partition the map now shows, and gives up on the overdue.
    pub(in crate::node) fn unpark(&mut self) {
        let is_known = |node: &Self, id| node.map().standing(id) != Standing::Unborn;
        for request in
            self.parking.unpark(self.cx.now.instant, |id| self.map.map().standing(id) != Standing::Unborn)
        {
            if is_known(self, request.partition()) {
                self.route(request)
            } else {
                self.take_hop(Hop::Nowhere, request)
            }
        }
    }

    pub(in crate::node) fn take_hop(&mut self, hop: Hop, mut request: PartitionRequest) {
        if let Hop::Forward(to) | Hop::Relay(to) = hop {
            self.passed_on.on_sent(self.cx.now.instant, to, &request);
        }
        let to = match hop {
            Hop::Nowhere => return self.cx.answer(request.caller, request.unavailable()),
            Hop::Here => {
                let unheld = self.batcher.hold_proposal(request);
                return self
                    .batcher
                    .take_proposals_if_full()
                    .into_iter()
                    .chain(unheld)
                    .for_each(|it| self.propose(it));
            }
            Hop::Forward(to) => {
                request.hops += 1;
                to
            }
            Hop::Relay(relay) => {
                marks::reached("request went through a relay");
                request.caller.relay = Some(relay);
                relay
            }
        };
        if !self.cx.peers.has_room_to_relay(to) {
            return self.push_back_on(&request);
        }
        let leg = self.leg_to(to);
        if request.caller.relay == Some(self.cx.me) && leg == Leg::BetweenCells && !request.is_question() {
            // The entry node took the leader to be in this cell.
            let hint = PeerMessage::Leader(LogId::Partition(request.partition()), to);
            self.cx.peers.post(request.caller.node, hint);
        }

        self.send(to, Traffic::Request(leg), PeerMessage::PartitionRequest(request));
    }

    /// Gives a request to the replica here, if there still is one and there is room.
    pub(in crate::node) fn submit(&mut self, request: PartitionRequest) {
        let (id, caller, cx) = (request.partition(), request.caller, &mut self.cx);
        let Some(replica) = self.partitions.replica(id).filter(|replica| !replica.is_final()) else {
            return self.route(request);
        };
        if request.is_probe() {
            signals::on_probe(&request, replica, self.map.map(), cx);
            // Acks are not followed by pings, so the link that they take may have died unnoticed.
            let relay = caller.relay.filter(|relay| cx.peers.health().is_reachable(*relay));
            cx.peers.check(relay.unwrap_or(caller.node));
        }
        let entries_in_flight = replica.group.can_propose().then(|| replica.group.entries_in_flight());
        if request.hops > 1 && entries_in_flight.is_some() {
            cx.peers
                .post(caller.relay.unwrap_or(caller.node), PeerMessage::Leader(LogId::Partition(id), cx.me));
        }
        let has_room = match &request.task {
            // Left in silence for as long as slow disks take, the producer would move to another node, and miss its acks.
            Task::Write(writes)
                if request.is_probe() && (entries_in_flight > Some(0) || replica.is_held_back()) =>
            {
                cx.answer(caller, WriteAcks::all(writes, &AckStatus::Pending));
                true
            }
            Task::Write(writes) if !request.is_probe() => {
                let (bytes, waiting_bytes) = (writes.weight(), self.partitions.waiting_bytes());
                self.admission.may_lead(bytes, replica.backlog(bytes), waiting_bytes, (&cx.store).into())
            }
            _ => true,
        };
        // Without memory for more, a request can only take the place of a greedier caller's.
        let most_bytes = if has_room { MAX_WAITING_BYTES } else { replica.waiting_bytes() };
        let refused = self.partitions.submit(cx.now.instant, request, most_bytes);
        refused.iter().for_each(|request| self.push_back_on(request));
    }

    fn push_back_on(&mut self, request: &PartitionRequest) {
        marks::reached("producer told to slow down");
        self.cx.counters.busy += request.batches() as u64;
        self.cx.answer(request.caller, request.busy());
    }

    /// Sends `answer` back the way that its request came.
    pub(super) fn answer(&mut self, caller: Caller, mut answer: Answer) {
        let (cx, mut is_saved) = (&mut self.cx, false);
        if let Answer::Acks(acks) = &mut answer {
            is_saved = acks.are_saved();
            cx.counters.credit_cuts += u64::from(acks.credit.is_cut() && caller.node == cx.me);
            let is_full = self.load.is_full(cx.now.instant);
            self.batcher.set_full(is_full);
            if is_saved && is_full {
                acks.credit = acks.credit.min(Credit::UNTIMED);
            }
        }
        if caller.node == cx.me {
            return match answer {
                _ if caller.boot != cx.store.boot() => {}
                _ if caller.conn == ConnId::COORDINATOR => {
                    self.shards.on_notices_answered(cx.now.instant, answer, self.map.map())
                }
                Answer::Frame(_) if caller.conn == ConnId::SEVERAL => {}
                Answer::Frame(frame) if self.clients.overheard.wants(&frame) => {
                    self.clients.overheard.push(caller.conn, *frame)
                }
                Answer::Frame(frame) => self.batcher.hold_answer(caller.conn, *frame),
                Answer::Acks(acks) => self.batcher.hold_acks(acks),
            };
        }
        let relay = caller.relay.filter(|relay| *relay != cx.me && cx.peers.health().is_within_reach(*relay));
        let (to, message) = (relay.unwrap_or(caller.node), PeerMessage::Answer(caller, answer));
        if !is_saved || !cx.peers.health().is_within_reach(to) {
            cx.post_or_detour(to, 0, message);
        } else if caller.relay.is_some() || !cx.router.is_neighbour(to) {
            self.send(to, Traffic::Ack(self.leg_to(to)), message);
        } else if cx.peers.enqueue(to, message) {
            self.batcher.hold_direct_ack(to);
        }
    }

    /// The acks of requests that queue for the link to `from` get less credit.
    pub(super) fn grant_for_link(&self, from: NodeId, acks: &mut WriteAcks) {
        let queued = self.cx.peers.transport().queued_for(from, acks.partition);
        if !queued.is_zero() {
            acks.credit = acks.credit.min(Credit::after(queued, self.cx.pace.target_wait()));
        }
    }

    /// The stream by which a client shares the loop. It is noted before there is any overload, or a light writer would first
    /// wait behind the whole crowd.
    pub fn stream_of_client(&mut self, conn: ConnId) -> Option<tidelog_protocol::StreamId> {
        self.clients.streams.get(&conn).copied()
    }

    pub(super) fn learn_from_acks(&mut self, from: NodeId, acks: &WriteAcks) {
        let Some(
            status @ (AckStatus::Unavailable | AckStatus::OutOfOrder { .. } | AckStatus::Unleased { .. }),
        ) = acks.kind()
        else {
            return;
        };
        let (cx, log) = (&mut self.cx, LogId::Partition(acks.partition));
        let replicas = match self.map.map().standing(acks.partition) {
            Standing::Open(partition) => &partition.replicas[..],
            Standing::Reserved(_, child) => &child.replicas,
            _ => &[],
        };
        if status == AckStatus::Unavailable {
            cx.router.on_refusal(cx.now.instant, from);
            cx.router.try_another(log, replicas, from, cx.peers.health());
            self.with_group(log, |group, around| group.ask_if_still_leading(from, around.peers));
        } else if replicas.contains(&from) {
            // A probe has found the leader. The records that it asks for must not go the way that they were lost.
            cx.router.on_leader(log, from);
        }
    }

    fn send(&mut self, to: NodeId, traffic: Traffic, message: PeerMessage) {
        if self.cx.peers.enqueue(to, message) && !self.batcher.hold_link(to, traffic) {
            self.cx.peers.flush_soon(to);
        }
    }

    fn leg_to(&self, node: NodeId) -> Leg {
        if self.cx.router.is_neighbour(node) { Leg::WithinCell } else { Leg::BetweenCells }
    }
}
