//! Telling a node that was given up what it needs for its [departure](crate::recovery::departure).
//!
//! No node links with it, so the one that it has met asks the holders of its partitions, and passes their answers on.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_control::Map;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::timing::IDLE_TIMEOUT;
use tidelog_protocol::{Instant, NodeId, codec};
use tidelog_storage::History;
use tidelog_tiering::Tiering;

use crate::message::PeerMessage;
use crate::peers::Peers;
use crate::recovery::departure::{KeptEndings, OtherLogs, Told};

#[derive(Default)]
pub(crate) struct SendOffs {
    /// When each is closed.
    conns: BTreeMap<ConnId, Instant>,
    heard: Vec<Told>,
}

impl SendOffs {
    /// Takes over a connection on which hellos have been exchanged.
    pub fn begin(&mut self, now: Instant, conn: ConnId, map: &Map, net: &mut dyn Network) {
        let kept = map.forced_endings().map(|(id, ending)| (id, ending, map.kept_terms(id).to_vec()));
        net.send(conn, &kept.collect::<KeptEndings>());
        self.conns.insert(conn, now + IDLE_TIMEOUT);
    }

    pub fn owns(&self, conn: ConnId) -> bool {
        self.conns.contains_key(&conn)
    }

    pub fn on_frame(
        &mut self,
        body: &[u8],
        map: &Map,
        given_up: &BTreeSet<NodeId>,
        tiering: &mut Tiering,
        peers: &mut Peers,
    ) {
        // A forced seal that is under way may yet leave out what the holders have now.
        let logs = codec::decode::<OtherLogs>(body).unwrap_or_default();
        for id in logs.into_iter().filter(|id| !map.is_condemned(*id)) {
            let Ok(Some((partition, _))) = map.recall(id, &mut tiering.pages()) else { continue };
            // That is all that can be said of one that is only in the object store.
            let ended =
                partition.ending.map(|it| History { terms: Vec::new(), last: it.position, has_ended: true });
            self.heard.extend(ended.map(|history| (id, history)));
            for holder in partition.replicas.iter().filter(|it| !given_up.contains(it)) {
                peers.post(*holder, PeerMessage::WantHistory(id));
            }
        }
    }

    pub fn on_history(&mut self, told: Told) {
        self.heard.push(told);
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.conns.remove(&conn);
    }

    pub fn flush(&mut self, now: Instant, net: &mut dyn Network) {
        self.conns.extract_if(.., |_, until| now >= *until).for_each(|(conn, _)| net.close(conn));
        for told in self.heard.drain(..) {
            self.conns.keys().for_each(|conn| net.send(*conn, &told));
        }
    }
}
