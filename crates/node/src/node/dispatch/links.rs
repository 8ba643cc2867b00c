//! Frames from other nodes: hellos, and then envelopes.

use tidelog_consensus::Group;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::{NodeId, codec};

use crate::bootstrap;
use crate::message::{ANY_SEED, Envelope, GIVEN_UP, Hello};
use crate::node::Node;
use crate::recovery::departure::Departure;
use crate::recovery::suspicion::Exposed;

impl Node {
    pub(in crate::node) fn on_peer_frame(&mut self, conn: ConnId, body: &[u8], net: &mut dyn Network) {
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
        self.roll_call.on_hello(conn, hello, self.map.map(), &cx.peers);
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
            match !cx.peers.transport().is_seed_dial(conn) {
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
            let is_common = |group: &Group| group.peers().any(|peer| peer == hello.member.id);
            self.demote_groups(|group| exposed == Exposed::AllGroups || is_common(group));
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
        }
        self.cx.peers.on_frame_ended(from, body.len());
        let envelope = codec::take::<Envelope>(&mut body)?;
        if self.cx.peers.on_envelope(from, &envelope) {
            self.greet_if_witness(from);
            self.roll_call.on_envelope(from, envelope.map_index);
            let kinship = self.judge_history(from, envelope.point());
            while !body.is_empty() {
                let message = self.cx.peers.transport().expand(from, &envelope, codec::take(&mut body)?);
                self.on_message_of(from, kinship, message);
            }
            self.map.on_peer_index(self.cx.now.instant, from, envelope.map_index);
            if envelope.map_index <= self.map.map().index() {
                self.map_compared_at = self.cx.now.instant;
            }
        }
        Ok(())
    }
}
