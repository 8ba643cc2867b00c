//! Getting each frame, message and effect to the part that it is for.

use tidelog_consensus::{Group, Surroundings};
use tidelog_control::Standing;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{
    AckStatus, Batches, Call, Caller, ClientFrame, Greeting, NodeFrame, Push, Request, Response, Role,
    WriteAcks, Writes,
};
use tidelog_protocol::{LogId, NodeId, Timestamp, codec, marks};
use tidelog_replica::{Answer, PartitionRequest, Task};
use tidelog_tiering::Event;

use super::scouting::is_scout;
use super::{Node, histories};
use crate::admission::Payer;
use crate::batching::{Leg, MAX_BACKLOG_BYTES, Traffic};
use crate::context::Effect;
use crate::departure::Departure;
use crate::founding::ANY_SEED;
use crate::message::{Envelope, GIVEN_UP, Hello, PeerMessage};
use crate::peers::PeerEvent;
use crate::routing::{Hop, OwnReplica};
use crate::suspicion::Exposed;
use crate::{bootstrap, clients, signals};

/// For how many batch intervals a new partition takes in the records that its parents sent back.
const INTERVALS_OF_YOUTH: u32 = 4;

/// What arrives.
impl Node {
    pub(super) fn on_greeting(&mut self, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        match Greeting::accept(body) {
            Ok(Role::Client) => self.clients.on_greeted(conn),
            Ok(Role::Node) => self.cx.peers.on_greeted(conn),
            Err(why) => self.dismiss(conn, &why.to_string(), net),
        }
    }

    pub(super) fn on_client_frame(&mut self, payer @ (_, conn): Payer, body: &[u8], net: &mut dyn Network) {
        let (now, caller) = (self.cx.now.instant, clients::caller_on(conn, &self.cx));
        let (is_held, feeds) = (self.is_held(), self.partitions.feeds_mut());
        self.batcher.on_client_frame(conn);
        match ClientFrame::decode(body) {
            Ok(frame) if is_held && !histories::is_for_an_operator(&frame) => {
                self.dismiss(conn, histories::HELD, net)
            }
            Ok(ClientFrame::Produce(batches)) => {
                if self.on_batches(conn, &batches).is_err() {
                    self.dismiss(conn, "that frame holds a malformed batch", net)
                }
            }
            Ok(ClientFrame::Call(..)) if net.backlog(conn) > MAX_BACKLOG_BYTES => {
                self.dismiss(conn, "read your answers", net)
            }
            Ok(ClientFrame::Call(id, _)) if !self.admission.may_call(now, payer, body.len()) => {
                let refusal =
                    tidelog_protocol::wire::Refusal::Unavailable("this node is short of memory".into());
                self.cx.reply(Call { caller, id }, Err(refusal))
            }
            Ok(ClientFrame::Call(id, Request::Waits)) => {
                let waits = self.waits();
                self.cx.reply(Call { caller, id }, Ok(Response::Waits(waits)))
            }
            Ok(ClientFrame::Call(id, Request::GiveUp(what))) => {
                let reply = self.give_up(what, net);
                self.cx.reply(Call { caller, id }, reply)
            }
            Ok(ClientFrame::Call(id, request)) => {
                self.clients.on_call(Call { caller, id }, request, self.map.map(), &mut self.cx)
            }
            Ok(ClientFrame::Subscribe(subscription)) => {
                let stream = self.map.map().stream_of(subscription.partition);
                if stream.is_some_and(|stream| subscription.id.names_another(stream)) {
                    return net.send(conn, &NodeFrame::Push(subscription.id, Push::Elsewhere));
                }
                feeds.subscribe(now, conn, (&subscription, stream), net)
            }
            Ok(ClientFrame::Credit(id, bytes)) => feeds.credit(now, conn, id, bytes),
            Ok(ClientFrame::Unsubscribe(id)) => feeds.unsubscribe(conn, id),
            Ok(ClientFrame::Forwarded(bytes)) => {
                signals::on_forwarded(caller, &bytes, &self.map, &mut self.cx)
            }
            Ok(ClientFrame::Ping) => self.answer(caller, NodeFrame::Pong.into()),
            Ok(ClientFrame::Gather(count)) => self.batcher.gather_acks(conn, count),
            Err(undecoded) => match undecoded.answer() {
                Some(refusal) => net.send(conn, &refusal),
                None => self.dismiss(conn, "that frame is not a request that this node knows", net),
            },
        }
    }

    pub(super) fn dismiss(&mut self, conn: ConnId, why: &str, net: &mut dyn Network) {
        tracing::debug!(conn = conn.0, why, "closing a client's connection");
        net.send(conn, &NodeFrame::Goodbye(why.into()));
        net.close(conn);
        self.forget_client(conn);
    }

    pub(super) fn forget_client(&mut self, conn: ConnId) {
        self.clients.on_closed(conn);
        self.partitions.feeds_mut().on_closed(conn);
    }

    pub(super) fn on_peer_frame(&mut self, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        let understood = match self.cx.peers.transport().peer_on(conn) {
            Some(from) => self.on_envelope(from, body),
            None if self.seed_check.awaits_seeds(conn) => codec::decode(body).map(|seeds| {
                self.seed_check.on_seeds(self.cx.now.instant, conn, seeds);
                self.cx.peers.close(conn, net)
            }),
            None => codec::decode(body).map(|hello| self.on_hello(conn, &hello, net)),
        };
        if understood.is_err() {
            tracing::warn!(conn = conn.0, "closing a peer's connection, on which came something unreadable");
            self.cx.peers.close(conn, net);
        }
    }

    fn on_hello(&mut self, conn: ConnId, hello: &Hello, net: &mut dyn Network) {
        let cx = &mut self.cx;
        self.roll_call.on_hello(conn, hello, self.map.map(), cx);
        self.roll_call.learn_seed(conn, hello, &self.config, self.map.map(), &mut cx.store);
        if hello.member.id == cx.me && !cx.peers.transport().was_dialled(conn) {
            let is_checking_identity = !self.identity.has_passed();
            net.send(conn, &Hello { is_checking_identity, ..cx.peers.transport().hello(None) });
            return cx.peers.close(conn, net);
        }
        if hello.to == Some(ANY_SEED) && cx.peers.transport().bootstrap.is_none() {
            net.send(conn, &cx.peers.transport().hello(Some(hello.member.id)));
            net.send(conn, &self.config.seeds);
            return cx.peers.close(conn, net);
        }
        // What it remembers is of a history that the others have left.
        if cx.suspicion.misgivings.given_up.contains(&hello.member.id) {
            if !cx.peers.transport().was_dialled(conn) {
                net.send(conn, &cx.peers.transport().hello(Some(hello.member.id)));
            }
            let map = self.map.map();
            // One that was dialled as a seed has not been told, and would take what follows for an envelope.
            match map.has_safeguards() && !cx.peers.transport().is_seed_dial(conn) {
                true => self.send_offs.begin(cx.now.instant, conn, map, net),
                false => net.close(conn),
            }
            return cx.peers.on_closed(conn);
        }
        let seen = hello.watermark.as_ref().filter(|_| hello.to == Some(cx.me));
        if seen.is_some_and(|seen| seen.watermark == GIVEN_UP) {
            if !cx.peers.transport().was_dialled(conn) {
                net.send(conn, &cx.peers.transport().hello(Some(hello.member.id)));
            }
            // Only a history that has been left may have given it up.
            if self.map.map().has_chosen_since(hello.map_index) {
                return cx.peers.close(conn, net);
            }
            self.departure = Some(Departure::begin(conn, cx.now.instant));
            return;
        }
        if let Some(seen) = seen
            && let Some(exposed) = cx.suspicion.on_shown(seen.watermark, hello.map_index, &mut cx.store)
        {
            cx.suspicion.exposed_by.insert(hello.member.id, self.map.map().branched_at());
            self.identity.look_for(seen);
            let is_shared = |group: &Group| group.peers().any(|peer| peer == hello.member.id);
            self.demote_groups(|group| exposed == Exposed::AllGroups || is_shared(group));
        }
        if self.seed_check.on_hello(self.cx.now.instant, conn, hello) {
            return;
        }
        bootstrap::on_hello(conn, hello, &self.config.seeds, self.map.map(), &mut self.cx);
        let clusters = hello.bootstrap.as_ref().zip(self.cx.peers.transport().bootstrap.as_ref());
        if clusters.is_some_and(|(theirs, ours)| theirs.is_of_same_cluster(ours)) {
            self.cx.learn_version(hello.version);
        }
        self.cx.peers.on_hello(conn, hello, net);
        // Groups must forget the peer's last boot before they hear a word from this one.
        self.spread_peer_events();
    }

    fn on_envelope(&mut self, from: NodeId, mut body: &[u8]) -> Result<(), codec::Malformed> {
        if !self.cx.learn_version(codec::take(&mut { body })?) {
            return Ok(());
        } else if self.cx.peers.transport().has_outgrown(from) {
            return Err(codec::Malformed);
        }
        self.cx.peers.on_frame_ended(from, body.len());
        let envelope = Envelope::take(&mut body)?;
        if envelope.is_of_another_edition(self.cx.store.boot()) {
            self.cx.peers.refuse_build(from);
            return Err(codec::Malformed);
        }
        if self.cx.peers.on_envelope(from, &envelope) {
            self.greet_if_witness(from);
            self.roll_call.on_envelope(from, envelope.map_index);
            let kinship = self.judge_history(from, envelope.point());
            while !body.is_empty() {
                let message = self.cx.peers.transport().expand(from, &envelope, codec::take(&mut body)?)?;
                self.on_message_of(from, kinship, message);
            }
            self.map.on_peer_index(self.cx.now.instant, from, envelope.map_index);
            if envelope.map_index <= self.map.map().index() {
                self.map_compared_at = self.cx.now.instant;
            }
        }
        Ok(())
    }

    pub(super) fn on_message(&mut self, from: NodeId, message: PeerMessage) {
        let now = self.cx.now.instant;
        match message {
            PeerMessage::Raft(log, message) => self.on_raft_message(from, log, message),
            PeerMessage::PartitionRequest(request) => {
                self.batcher.on_request(from);
                self.cx.router.on_request(now, request.caller.node, from);
                self.route(request);
            }
            PeerMessage::Answer(caller, answer) => {
                match &answer {
                    Answer::Acks(acks) => {
                        self.learn_from_acks(from, acks);
                        self.scout_if_relay_fails(from, caller, acks);
                    }
                    Answer::Frame(frame) => self.learn_from_answer(from, caller, frame),
                }
                self.answer(caller, answer);
            }
            PeerMessage::Leader(log, leader) => {
                let is_news = self.cx.router.on_leader(log, leader);
                if log == LogId::Metadata {
                    self.reporter.on_acknowledged(now, is_news);
                }
            }
            PeerMessage::Detour(to, detours, encoded) => {
                if let Ok(inner @ (PeerMessage::Answer(..) | PeerMessage::Signal(..))) =
                    codec::decode(&encoded)
                {
                    self.cx.peers.check(to);
                    self.cx.post_or_detour(to, detours, inner);
                }
            }
            PeerMessage::Signal(id, signal) => {
                self.partitions.on_signal(id, signal, self.map.map(), &mut self.cx)
            }
            PeerMessage::ControllerRequest(hops, request) => {
                self.metadata.ask(hops, *request, self.map.map(), &mut self.cx)
            }
            PeerMessage::GroupCall(hops, call, request) => {
                self.shards.ask(hops, call, *request, self.map.map(), &mut self.cx)
            }
            PeerMessage::NoCoordinator(shard) => self.shards.on_no_coordinator(shard, from, &mut self.cx),
            // Balance is not worth an election that waits behind all that fills the link. The controller hands over only if it must.
            PeerMessage::TransferLeadership(LogId::Partition(_), to)
                if self.cx.peers.health().is_congested(to) => {}
            PeerMessage::TransferLeadership(log, to) => {
                self.with_group(log, |group, around| _ = group.transfer_leadership(Some(to), around))
            }
            PeerMessage::Forwarder(client) => self.cx.forwarding.offer(now, client),
            PeerMessage::Time(time) => self.cx.heard_time = Some((now, time)),
            PeerMessage::Fragment(fragment) => {
                self.cx.peers.on_fragment(from, fragment).into_iter().for_each(|it| self.on_message(from, it))
            }
            PeerMessage::WantMap(after)
                if self.map.needs_whole(after) && self.cx.peers.transfers().is_busy(from, LogId::Map) => {}
            PeerMessage::WantMap(after) => {
                self.cx.peers.post(from, PeerMessage::Map(self.map.update_after(after)))
            }
            PeerMessage::Map(update) => self.on_map_update(from, update),
            PeerMessage::Disputed(branch) => self.on_disputed(branch),
            PeerMessage::WantShare(id, ending) => {
                self.follow_map();
                self.partitions.tell_share(id, ending, self.map.map(), &mut self.cx)
            }
            PeerMessage::Causes(causes) => self.review_causes(causes),
            PeerMessage::Archive(message) => {
                self.partitions.on_archive_message(&message, &mut self.cx.store);
                self.partitions.files_mut().on_message(from, message, &mut self.cx.store)
            }
            PeerMessage::Tables(message) => self.partitions.on_table_message(from, message, &mut self.cx),
            PeerMessage::Shortage(shortage) => self.partitions.on_shortage(now, from, shortage),
            PeerMessage::Witness(message) => self.on_witness_message(from, message),
            PeerMessage::GivenUp(nodes) => self.cx.suspicion.said_to_be_given_up.extend(nodes),
            PeerMessage::Listing(call, request) => self.clients.on_listing_passed_on(call, *request),
            PeerMessage::WantHistory(id) => self.cx.store.read_history(from, id),
            PeerMessage::History(id, history) => self.send_offs.on_history((id, history)),
            PeerMessage::Look(look) => self.cx.tiering.on_look((from, self.cx.me), look, self.map.map()),
            PeerMessage::Padding(_) => self.cx.peers.post(from, PeerMessage::PaddingArrived),
            PeerMessage::PaddingArrived => self.cx.peers.on_padding_answered(from),
            // The transport has expanded those that came in an envelope, and they mean nothing elsewhere.
            PeerMessage::DirectWrites(_) | PeerMessage::DirectAcks(_) => {}
        }
    }

    pub(super) fn follow_tiering(&mut self, net: &mut dyn Network) {
        while let Some(event) = self.cx.tiering.next_event() {
            let (cx, map) = (&mut self.cx, self.map.map());
            match event {
                Event::Read(ticket, page) => {
                    self.partitions.on_object_read(cx.now.instant, ticket, page, net)
                }
                Event::Counted(ticket, count) => self.partitions.on_object_counted(ticket, count, map, cx),
                Event::Keys(ticket, keys) => self.partitions.on_keys_fetched(cx.now.instant, ticket, keys),
                Event::Part(id, part, bytes) => {
                    self.partitions.on_part_fetched(id, part, bytes.ok(), &mut cx.store)
                }
                Event::PageArrived(attempt, page) => {
                    self.partitions.feeds_mut().on_fetched(cx.now.instant);
                    self.partitions.tell_heirs_of_page(cx.now.instant, attempt, page.as_ref().err());
                    self.clients.on_page_arrived(attempt, &page, cx);
                }
                Event::Propose(change) => self.propose_for_the_store(change),
                Event::Look(to, look) => cx.peers.post_if_understood(to, PeerMessage::Look(look), map),
                Event::Reply(call, reply) => cx.reply(call, reply),
                Event::Unreadable(partition) => cx.store.suspect(partition),
            }
        }
    }

    pub(super) fn carry_out_effects(&mut self) {
        while let Some(effect) = self.cx.effects.pop_front() {
            let (cx, map) = (&mut self.cx, self.map.map());
            match effect {
                Effect::Answer(caller, answer) => self.answer(caller, answer),
                Effect::Route(request) => self.route(request),
                Effect::Forward(to, request) => {
                    let hop = cx.router.forward(to, &request, cx.peers.health());
                    self.take_hop(hop, request);
                }
                Effect::AskController(request) => self.metadata.ask(0, *request, map, cx),
                Effect::AskCoordinator(call, request) => {
                    if let Some((call, request)) = self.batcher.hold_group_call((call, request)) {
                        self.shards.ask(0, call, *request, map, cx);
                    }
                }
                Effect::ReportSoon => self.reporter.report_soon(cx.now.instant),
                Effect::Joined => {
                    self.metadata.reconcile(map, cx);
                    self.shards.reconcile(map, cx);
                    self.reporter.report_soon(cx.now.instant);
                }
            }
        }
    }
}

/// The Raft groups taken together, be they partitions, coordinator shards or the metadata group.
impl Node {
    fn on_raft_message(&mut self, from: NodeId, log: LogId, message: tidelog_consensus::Message) {
        if !matches!(log, LogId::Partition(_))
            && self.map().has_chosen_since(0)
            && self.groups().any(|group| group.id() == log && group.is_forked_by(&message))
        {
            self.forget_superseded_logs();
        }
        let mut has_room = || {
            let bytes = message.blocks().map(|block| block.len()).sum();
            self.admission.may_follow((&self.cx.store).into())
                && crate::admission::has_disk_room_for(&message, log, self.map.map(), &self.cx.store)
                && self.cx.pace.may_follow(bytes, !message.carries_uncommitted(), (&self.cx.store).into())
        };
        if message.carries_records() && !has_room() {
            marks::reached("follower had no room for records");
        } else if message.is_doubted_inquiry()
            && !self.cx.suspicion.may_vouch(&mut self.cx.peers, &mut self.cx.store)
        {
            self.cx.suspicion.hold_inquiry(from, log, message);
        } else if !matches!(log, LogId::Partition(_))
            && let Some(answer) = message.answer_without_replica()
            && self.groups().all(|group| group.id() != log)
        {
            self.cx.peers.post(from, PeerMessage::Raft(log, answer));
        } else {
            self.with_group(log, |group, around| group.receive(from, message, around));
        }
    }

    pub(super) fn spread_peer_events(&mut self) {
        while let Some(event @ (PeerEvent::Health(peer) | PeerEvent::Restarted(peer))) =
            self.cx.peers.next_event()
        {
            if matches!(event, PeerEvent::Restarted(_)) && self.last_words.on_restarted(peer) {
                self.last_words.save(&mut self.cx.store);
            }
            if self.cx.peers.health().is_reachable(peer) {
                self.cx.pace.on_peer_reached(self.cx.now.instant, peer);
            } else {
                self.cx.pace.on_peer_lost(self.cx.now.instant, peer);
            }
            let tell = |group: &mut Group| {
                if let PeerEvent::Restarted(_) = event {
                    group.on_peer_restarted(peer);
                }
            };
            self.for_each_group(|group| group.peers().any(|node| node == peer), tell);
        }
    }

    /// Has these groups catch up before they vote again.
    pub(super) fn demote_groups(&mut self, filter: impl Fn(&Group) -> bool) {
        let now = self.cx.now.instant;
        self.for_each_group(filter, |group| group.demote(now));
        self.cx.suspicion.on_demoted(&self.cx.store);
    }

    /// Acts on one group, which is then advanced in the next turn.
    fn with_group(&mut self, id: LogId, act: impl FnOnce(&mut Group, &mut Surroundings<'_>)) {
        let group = match id {
            LogId::Partition(id) => self.partitions.group_mut(id),
            LogId::Metadata => self.metadata.group_mut(),
            LogId::CoordinatorShard(shard) => self.shards.group_mut(shard),
            LogId::Map => None,
        };
        if let Some(group) = group {
            act(group, &mut self.cx.around());
        }
    }

    pub(super) fn for_each_group(
        &mut self,
        filter: impl Fn(&Group) -> bool,
        mut act: impl FnMut(&mut Group),
    ) {
        let chosen: Vec<_> = self.groups().filter(|group| filter(group)).map(Group::id).collect();
        chosen.into_iter().for_each(|id| self.with_group(id, |group, _| act(group)));
    }
}

/// The way of a request to its leader, and of the answer back.
impl Node {
    /// A record must not wait for two intervals. So one for a partition that has ended is sent back at once, and
    /// nothing waits in a range that is being resharded, where it might be sent back after its wait.
    fn on_batches(&mut self, conn: ConnId, batches: &Batches) -> Result<(), codec::Malformed> {
        let (map, youth) = (self.map.map(), self.batcher.interval() * INTERVALS_OF_YOUTH);
        let is_grown = |opened_at: Timestamp| self.cx.now.wall - opened_at >= youth;
        let may_wait = |partition| map.settled_since(partition).is_some_and(is_grown);
        self.cx.counters.batches +=
            self.batcher.hold_writes(conn, batches, may_wait, |it| map.is_foreign(it))?;
        Ok(())
    }

    /// These have waited long enough.
    pub(super) fn on_writes(&mut self, writes: Writes) {
        let caller = clients::caller_on(ConnId::SEVERAL, &self.cx);
        self.route(PartitionRequest { caller, hops: 0, task: Task::Write(writes) });
    }

    pub(super) fn route(&mut self, request: PartitionRequest) {
        let (id, cx, map) = (request.partition(), &mut self.cx, self.map.map());
        let replica = self.partitions.replica(id);
        if replica.is_some_and(|replica| replica.is_final()) {
            return self.partitions.redirect(request, map, cx);
        }
        // The ack may have to leave from here. Each dead link on its way would otherwise cost a probe of its own to find.
        if request.is_probe() && request.hops > 0 {
            cx.check_doubted(&[request.caller.node]);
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
                self.scout_if_in_doubt(&request, hop);
                self.take_hop(hop, request);
            }
        }
    }

    /// Moves on the requests whose partition the map now shows, and gives up on the overdue.
    pub(super) fn unpark(&mut self) {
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

    pub(super) fn take_hop(&mut self, hop: Hop, mut request: PartitionRequest) {
        let to = match hop {
            Hop::Nowhere => return self.cx.answer(request.caller, request.unavailable()),
            Hop::Here => {
                return self.batcher.hold_proposal(request).into_iter().for_each(|it| self.propose(it));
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
        let is_backed_up = self.cx.peers.transport().is_backed_up(to, request.partition());
        if !self.cx.peers.has_room_to_relay(to) || (is_backed_up && !request.is_question()) {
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
    pub(super) fn propose(&mut self, request: PartitionRequest) {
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
        let mut may_wait = true;
        let has_room = match &request.task {
            // Left in silence for as long as slow disks take, the producer would move to another node, and miss its acks.
            Task::Write(writes)
                if request.is_probe() && (entries_in_flight > Some(0) || replica.is_held_back()) =>
            {
                cx.answer(caller, WriteAcks::all(writes, &AckStatus::Pending));
                true
            }
            Task::Write(writes) if !request.is_probe() => {
                let (bytes, waiting_bytes) = (writes.encoded.len(), self.partitions.waiting_bytes());
                may_wait = cx.pace.may_wait(cx.now.instant, bytes, replica.waiting_bytes());
                self.admission.may_lead(bytes, replica.backlog(bytes), waiting_bytes, (&cx.store).into())
            }
            _ => true,
        };
        let (taken, refused) = match (has_room, may_wait) {
            (true, true) => (Some(request), None),
            // Its entry node has joined many callers' batches, and a light one must not be refused for its company.
            (true, false) => request.light_and_heavy(cx.pace.spared_bytes()),
            (false, _) => (None, Some(request)),
        };
        if taken.is_some() && refused.is_some() {
            marks::reached("light caller was spared");
        }
        let overflow = taken.and_then(|request| self.partitions.submit(cx.now.instant, request));
        overflow.iter().chain(&refused).for_each(|request| self.push_back_on(request));
    }

    fn push_back_on(&mut self, request: &PartitionRequest) {
        marks::reached("producer told to slow down");
        self.cx.counters.busy += request.batches() as u64;
        self.cx.answer(request.caller, request.busy());
    }

    /// Sends `answer` back the way that its request came.
    fn answer(&mut self, caller: Caller, mut answer: Answer) {
        let (cx, mut is_saved) = (&mut self.cx, false);
        if let Answer::Acks(acks) = &mut answer {
            is_saved = acks.are_saved();
            acks.is_overloaded |= is_saved && cx.is_overloaded;
        }
        if caller.node == cx.me {
            return match answer {
                _ if caller.boot != cx.store.boot() => {}
                Answer::Frame(_) if caller.conn == ConnId::SEVERAL => {}
                Answer::Frame(frame) => {
                    self.clients.on_answer(caller.conn, &frame);
                    self.batcher.hold_answer(caller.conn, *frame)
                }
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

    fn learn_from_acks(&mut self, from: NodeId, acks: &WriteAcks) {
        let Some(status @ (AckStatus::Unavailable | AckStatus::Gap { .. })) = acks.kind() else { return };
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
