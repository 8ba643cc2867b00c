//! What arrives from other nodes, and who gets it.

use tidelog_consensus::Group;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::{LogId, NodeId, codec, marks};

use crate::Node;
use crate::links::LinkEvent;
use crate::message::{Envelope, Hello, PeerMessage};
use crate::suspicion::Exposed;

impl Node {
    pub(crate) fn on_peer_frame(&mut self, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        let understood = match self.base.links.peer_on(conn) {
            Some(from) => self.on_envelope(from, body),
            None => codec::decode(body).map(|hello| self.on_hello(conn, &hello, net)),
        };
        if understood.is_err() {
            tracing::warn!(conn = conn.0, "closing a peer's connection, on which came something unreadable");
            self.base.links.close(conn, net);
        }
    }

    fn on_hello(&mut self, conn: ConnId, hello: &Hello, net: &mut dyn Network) {
        let base = &mut self.base;
        if hello.member.id == base.me && !base.links.was_dialled(conn) {
            net.send(
                conn,
                &Hello { is_checking_identity: !self.identity.has_passed(), ..base.links.hello(None) },
            );
            return base.links.close(conn, net);
        }
        if let Some(seen) = hello.watermark.as_ref().filter(|_| hello.to == Some(base.me))
            && let Some(exposed) = base.suspicion.on_shown(seen.watermark, hello.map_index, &mut base.store)
        {
            self.identity.look_for(seen);
            let is_shared = |group: &Group| group.peers().any(|peer| peer == hello.member.id);
            self.demote_groups(|group| exposed == Exposed::AllGroups || is_shared(group));
        }
        self.consider_joining(conn, hello);
        self.base.links.on_hello(conn, hello, net);
        // Groups must forget the peer's last boot before they hear a word from this one.
        self.spread_link_events();
    }

    fn on_envelope(&mut self, from: NodeId, mut body: &[u8]) -> Result<(), codec::Malformed> {
        let envelope: Envelope = codec::take(&mut body)?;
        if !self.base.links.on_envelope(from, &envelope) {
            return Ok(());
        }
        while !body.is_empty() {
            let message = codec::take(&mut body)?;
            self.on_message(from, message);
        }
        self.map.on_peer_index(self.base.now.instant, from, envelope.map_index);
        Ok(())
    }

    pub(crate) fn on_message(&mut self, from: NodeId, message: PeerMessage) {
        match message {
            PeerMessage::Raft(_, message) if message.carries_records() && !self.has_room_to_follow() => {
                marks::reached("follower had no room for records");
            }
            PeerMessage::Raft(log, message)
                if message.is_doubted_inquiry()
                    && !self.base.suspicion.may_vouch(&mut self.base.links, &mut self.base.store) =>
            {
                self.base.suspicion.hold_inquiry(from, log, message)
            }
            PeerMessage::Raft(log @ (LogId::Metadata | LogId::CoordinatorShard(_)), message)
                if let Some(answer) = message.answer_without_replica()
                    && self.groups().all(|group| group.id() != log) =>
            {
                self.base.links.post(from, PeerMessage::Raft(log, answer))
            }
            PeerMessage::Raft(log, message) => {
                self.with_group(log, |group, around| group.receive(from, message, around))
            }
            PeerMessage::PartitionRequest(request) => self.route(request),
            PeerMessage::Detour(to, detours, encoded) => {
                if let Ok(message @ (PeerMessage::Answer(..) | PeerMessage::Signal(..))) =
                    codec::decode(&encoded)
                {
                    self.base.pass_on(to, detours, message);
                }
            }
            PeerMessage::Answer(caller, frame) => self.relay_answer(from, caller, frame),
            PeerMessage::Leads(log) => self.on_leader_known(log, from),
            PeerMessage::Signal(partition, signal) => self.on_signal(partition, signal),
            PeerMessage::ControllerRequest(hops, request) => self.ask_controller(hops, *request),
            PeerMessage::GroupCall(hops, call, request) => self.ask_coordinator(hops, call, *request),
            PeerMessage::NoCoordinator(shard) => self.on_no_coordinator(shard, from),
            PeerMessage::TransferLeadership(log, to) => {
                self.with_group(log, |group, around| _ = group.transfer_leadership(Some(to), around))
            }
            PeerMessage::Time(time) => self.base.heard_time = Some((self.base.now.instant, time)),
            PeerMessage::WantMap(after) => {
                self.base.links.post(from, PeerMessage::Map(self.map.update_after(after)))
            }
            PeerMessage::Archive(message) => self.archive.on_message(from, message, &mut self.base.store),
            PeerMessage::Shortage(shortage) => self.tables.on_shortage(self.base.now.instant, from, shortage),
            PeerMessage::Map(update) => {
                self.map.on_update(update);
                self.follow_map();
            }
        }
    }

    fn on_leader_known(&mut self, log: LogId, leader: NodeId) {
        let earlier = self.base.leader_hints.insert(log, leader);
        if log == LogId::Metadata {
            self.reporter.on_acknowledged(self.base.now.instant, earlier != Some(leader));
        }
    }

    pub(crate) fn spread_link_events(&mut self) {
        while let Some(event) = self.base.links.events.pop_front() {
            let (LinkEvent::Health(peer) | LinkEvent::Restarted(peer)) = event;
            let shares_peer = |group: &Group| group.peers().any(|node| node == peer);
            self.for_each_group(shares_peer, |group| {
                if let LinkEvent::Restarted(_) = event {
                    group.on_peer_restarted(peer);
                }
            });
        }
    }
}
