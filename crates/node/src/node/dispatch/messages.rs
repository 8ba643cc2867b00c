//! Getting each peer's message, event of the object store and effect to the part that it is for.

use tidelog_protocol::net::Network;
use tidelog_protocol::{LogId, NodeId, codec};
use tidelog_replica::Answer;
use tidelog_tiering::{CutOrder, Event, Shipping};

use crate::context::Effect;
use crate::message::PeerMessage;
use crate::node::Node;
use crate::recovery::closure::Closure;

impl Node {
    pub(in crate::node) fn on_message(&mut self, from: NodeId, message: PeerMessage) {
        let now = self.cx.now.instant;
        match message {
            PeerMessage::Raft(log, message) => self.on_raft_message(from, log, message),
            PeerMessage::PartitionRequest(request) => {
                self.cx.router.on_request(now, request.caller.node, from);
                self.route(request);
            }
            PeerMessage::BurstEnd(end) => self.batcher.on_burst_end(from, end),
            PeerMessage::Answer(caller, mut answer) => {
                match &mut answer {
                    Answer::Acks(acks) => {
                        self.grant_for_link(from, acks);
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
            PeerMessage::GroupCall(hops, call, request, by) => {
                self.shards.ask(hops, (call, by), *request, self.map.map(), &mut self.cx)
            }
            PeerMessage::Cut(shard, cut, request) => {
                self.shards.on_cut_request(self.cx.now.instant, (shard, cut, request), self.map.map())
            }
            PeerMessage::Shipping(Shipping::WantMarks(id, logs)) => {
                self.partitions.on_marks_wanted((from, id), logs)
            }
            PeerMessage::Shipping(message) => self.cx.tiering.on_shipping(now, from, message),
            PeerMessage::NoCoordinator(shard) => self.shards.on_no_coordinator(shard, from, &mut self.cx),
            // Balance is not worth an election that waits behind all that fills the link. The controller hands over only if it must.
            // An overloaded node's round trips are long for its own turns, which the move would shorten.
            PeerMessage::TransferLeadership(LogId::Partition(_), to)
                if self.cx.peers.health().is_congested(to) && !self.cx.is_overloaded => {}
            PeerMessage::TransferLeadership(log, to) => {
                self.with_group(log, |group, around| _ = group.transfer_leadership(Some(to), around))
            }
            PeerMessage::Forwarder(client) => self.cx.forwarding.offer(now, client),
            PeerMessage::Time(time) => self.cx.heard_time = Some((now, time)),
            PeerMessage::AgreedTime { shown, agreed } => {
                self.cx.wall_clock.on_answer(self.cx.now, shown, agreed)
            }
            PeerMessage::WantClock(number) => {
                self.cx.peers.post(from, PeerMessage::Clock(number, self.cx.now.wall))
            }
            PeerMessage::Clock(number, shown) => self.on_clock(from, number, shown),
            PeerMessage::Offers(_) if self.load.has_just_stalled(self.cx.now.instant) => {}
            PeerMessage::Offers(offers) => self.clients.on_offers(offers, self.map.map(), &mut self.cx),
            PeerMessage::ZoneCounts(counts) => self.clients.on_zone_counts(counts),
            PeerMessage::KafkaZone(message) => {
                self.clients.on_kafka_zone(from, message, self.map.map(), &mut self.cx)
            }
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
            PeerMessage::Closure(closure) => self.on_closure(closure),
            PeerMessage::WantHolding(id, ending) => {
                self.follow_map();
                self.partitions.tell_holding(id, ending, self.map.map(), &mut self.cx)
            }
            PeerMessage::WantLogPoint => self.show_log_point(from),
            PeerMessage::LogPoint(point) => self.on_log_point(from, point),
            PeerMessage::Causes(causes) => self.review_causes(causes),
            PeerMessage::Archive(message) => {
                self.partitions.on_archive_message(&message, &mut self.cx.store);
                self.partitions.files_mut().on_message(from, message, &mut self.cx.store)
            }
            PeerMessage::Compaction(message) => {
                self.partitions.on_compaction_message(from, *message, self.map.map(), &mut self.cx)
            }
            PeerMessage::Tables(message) => self.partitions.on_table_message(from, message, &mut self.cx),
            PeerMessage::Shortage(shortage) => self.partitions.on_shortage(now, from, shortage),
            PeerMessage::Witness(message) => self.on_witness_message(from, message),
            PeerMessage::GivenUp(nodes) => self.cx.suspicion.said_to_be_given_up.extend(nodes),
            PeerMessage::Listing(call, request) => self.clients.on_listing_passed_on(call, *request),
            PeerMessage::WantHistory(id) => self.cx.store.read_history(from, id),
            PeerMessage::History(id, history) => self.recovery.on_history((id, history)),
            PeerMessage::Look(look) => self.cx.tiering.on_look((from, self.cx.me), look, self.map.map()),
            PeerMessage::LostWrites(lost) => self.batcher.on_writes_lost(lost),
            PeerMessage::Verdicts(lost) => self.cx.peers.on_verdicts(from, lost),
            // The transport has expanded those that came in an envelope, and they mean nothing elsewhere.
            PeerMessage::DirectWrites(_) | PeerMessage::DirectAcks(_) | PeerMessage::Bundle => {}
        }
    }

    pub(in crate::node) fn follow_tiering(&mut self, net: &mut dyn Network) {
        while let Some(event) = self.cx.tiering.next_event() {
            let (cx, map) = (&mut self.cx, self.map.map());
            match event {
                Event::Read(ticket, page) => {
                    self.partitions.on_object_read(cx.now.instant, ticket, page, map, net)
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
                Event::Cut(CutOrder::Ask(shard, cut, request)) => {
                    for voter in map.coordinator_shards().get(shard as usize).into_iter().flatten() {
                        match *voter == cx.me {
                            true => self.shards.on_cut_request(cx.now.instant, (shard, cut, request), map),
                            false => cx.peers.post(*voter, PeerMessage::Cut(shard, cut, request)),
                        }
                    }
                }
                Event::Cut(CutOrder::Confirm(wish)) => self.metadata.confirm_for_a_cut(wish),
                Event::Look(to, look) if to == cx.me => cx.tiering.on_look((to, to), look, map),
                Event::Look(to, look) => cx.peers.post(to, PeerMessage::Look(look)),
                Event::Shipping(to, message) => cx.peers.post(to, PeerMessage::Shipping(message)),
                Event::Reply(call, reply) => cx.reply(call, reply),
                Event::Unreadable(partition) => cx.store.suspect(partition),
                Event::Fenced(fence) => self.on_closure(Closure { fence, is_reopened: false }),
            }
        }
    }

    pub(in crate::node) fn carry_out_effects(&mut self) {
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
                Effect::AskCoordinator(call, request, by) => {
                    if let Some((call, request, by)) = self.batcher.hold_group_call((call, request, by)) {
                        self.shards.ask(0, (call, by), *request, map, cx);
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
