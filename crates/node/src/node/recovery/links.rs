//! What hellos and envelopes show of disks that have gone back in time, and of nodes that were given up.

use tidelog_consensus::Group;
use tidelog_control::Kinship;
use tidelog_protocol::NodeId;
use tidelog_protocol::net::{ConnId, Network};

use crate::context::Context;
use crate::message::{Envelope, GIVEN_UP, Hello};
use crate::node::Node;
use crate::recovery::departure::Departure;
use crate::recovery::suspicion::Exposed;

impl Node {
    /// Call this first for each hello. Returns whether it is another node's. One with this node's own id has been answered.
    pub(in crate::node) fn note_hello(&mut self, conn: ConnId, hello: &Hello, net: &mut dyn Network) -> bool {
        let cx = &mut self.cx;
        self.recovery.roll_call.on_hello(conn, hello, self.map.map(), &cx.peers);
        self.recovery.roll_call.learn_seed(conn, hello, &self.config, self.map.map(), &mut cx.store);
        if hello.member.id == cx.me && !cx.peers.transport().was_dialled(conn) {
            let is_checking_identity = !self.recovery.identity.has_passed();
            net.send(conn, &Hello { is_checking_identity, ..cx.peers.transport().hello(None) });
            cx.peers.close(conn, net);
            return false;
        }
        true
    }

    /// Whether a link may come of `hello`. None does if either node has been given up, and `conn` has then been dealt with.
    pub(in crate::node) fn may_link(&mut self, conn: ConnId, hello: &Hello, net: &mut dyn Network) -> bool {
        let cx = &mut self.cx;
        // What it remembers is of a history that the others have left.
        if cx.suspicion.misgivings.given_up.contains(&hello.member.id) {
            if !cx.peers.transport().was_dialled(conn) {
                net.send(conn, &cx.peers.transport().hello(Some(hello.member.id)));
            }
            let map = self.map.map();
            // One that was dialled as a seed has not been told, and would take what follows for an envelope.
            match !cx.peers.transport().is_seed_dial(conn) {
                true => self.recovery.send_offs.begin(cx.now.instant, conn, map, net),
                false => net.close(conn),
            }
            cx.peers.on_closed(conn);
            return false;
        }
        let seen = hello.watermark.as_ref().filter(|_| hello.to == Some(cx.me));
        if seen.is_some_and(|seen| seen.watermark == GIVEN_UP) {
            if !cx.peers.transport().was_dialled(conn) {
                net.send(conn, &cx.peers.transport().hello(Some(hello.member.id)));
            }
            // Only a history that has been left may have given it up.
            if self.map.map().has_chosen_since(hello.map_index) {
                cx.peers.close(conn, net);
                return false;
            }
            self.recovery.departure = Some(Departure::begin(conn, cx.now.instant));
            return false;
        }
        if let Some(seen) = seen
            && let Some(exposed) = cx.suspicion.on_shown(seen.watermark, hello.map_index, &mut cx.store)
        {
            cx.suspicion.exposed_by.insert(hello.member.id, self.map.map().branched_at());
            self.recovery.identity.look_for(seen);
            let is_common = |group: &Group| group.peers().any(|peer| peer == hello.member.id);
            self.demote_groups(|group| exposed == Exposed::AllGroups || is_common(group));
        }
        true
    }

    /// Says what the sender's map is to this node's.
    pub(in crate::node) fn judge_envelope(&mut self, from: NodeId, envelope: &Envelope) -> Kinship {
        self.greet_if_witness(from);
        self.recovery.roll_call.on_envelope(from, envelope.map_index);
        self.judge_history(from, envelope.point())
    }

    pub(in crate::node) fn on_recovery_frame(&mut self, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        let Context { now, store, suspicion, tiering, peers, .. } = &mut self.cx;
        if let Some(departure) = &mut self.recovery.departure {
            departure.on_frame(now.instant, conn, body, store, net);
        } else if self.recovery.send_offs.owns(conn) {
            self.recovery.send_offs.on_frame(
                body,
                self.map.map(),
                &suspicion.misgivings.given_up,
                tiering,
                peers,
            );
        } else {
            self.recovery.identity.on_frame(conn, body, store, net);
        }
    }
}
