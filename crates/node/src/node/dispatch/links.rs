//! Frames from other nodes: hellos, and then envelopes.

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::{NodeId, codec};

use super::bundles::Origin;
use crate::bootstrap;
use crate::message::{ANY_SEED, Channel, Envelope, Hello};
use crate::node::Node;

impl Node {
    pub(in crate::node) fn on_peer_frame(&mut self, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        let understood = match self.cx.peers.transport().channel_on(conn) {
            Some((from, _)) if body.is_empty() => return self.cx.peers.on_deputy(from),
            Some((from, channel)) => self.on_envelope((conn, from, channel), body, net),
            None if self.seed_check.awaits_seeds(conn) => codec::decode(body).map(|seeds| {
                self.seed_check.on_seeds(self.cx.now.instant, conn, seeds);
                self.cx.peers.close(conn, net)
            }),
            None => codec::decode(body).map(|hello| self.on_hello(conn, &hello, net)),
        };
        if understood.is_err() {
            self.close_unreadable(conn, net);
        }
    }

    pub(super) fn close_unreadable(&mut self, conn: ConnId, net: &mut dyn Network) {
        tracing::warn!(conn = conn.0, "closing a peer's connection, on which came something unreadable");
        self.cx.peers.close(conn, net);
    }

    fn on_hello(&mut self, conn: ConnId, hello: &Hello, net: &mut dyn Network) {
        if !self.note_hello(conn, hello, net) {
            return;
        }
        let cx = &mut self.cx;
        if hello.to == Some(ANY_SEED) && cx.peers.transport().bootstrap.is_none() {
            net.send(conn, &cx.peers.transport().hello(Some(hello.member.id)));
            net.send(conn, &self.config.seeds);
            return cx.peers.close(conn, net);
        }
        if !self.may_link(conn, hello, net) || self.seed_check.on_hello(self.cx.now.instant, conn, hello) {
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

    fn on_envelope(
        &mut self,
        (conn, from, channel): (ConnId, NodeId, Channel),
        mut body: &[u8],
        net: &mut dyn Network,
    ) -> Result<(), codec::Malformed> {
        if !self.cx.learn_version(codec::take(&mut { body })?) {
            return Ok(());
        }
        let envelope = codec::take::<Envelope>(&mut body)?;
        if self.cx.peers.on_envelope((from, channel), &envelope) {
            let kinship = self.judge_envelope(from, &envelope);
            let ends = self.cx.peers.transport().ends(from, &envelope);
            self.on_contents(Origin { conn, from, ends, kinship }, body, net)?;
            self.map.on_peer_index(self.cx.now.instant, from, envelope.map_index);
            if envelope.map_index <= self.map.map().index() {
                self.map_compared_at = self.cx.now.instant;
            }
        }
        Ok(())
    }
}
