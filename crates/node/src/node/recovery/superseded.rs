//! Closing, deleting or reopening the logs of a [superseded](crate::recovery::superseded) history.

use tidelog_control::{Kinship, Map, Point};
use tidelog_protocol::wire::WaitingGroup;
use tidelog_protocol::{LogId, NodeId, marks};

use crate::message::PeerMessage;
use crate::node::Node;
use crate::recovery::superseded::{SupersededLog, Verdict};

impl Node {
    /// Call this when the node's map, its log of the metadata group or a voter's run has changed, before any group goes on.
    pub(in crate::node) fn mind_superseded_logs(&mut self) {
        let (cx, map, superseded) = (&mut self.cx, self.map.map(), &mut self.recovery.histories.superseded);
        if let Some(point) = self.metadata.map().map(Map::point) {
            // What it has not applied, and its shards' logs, may be of the other history too.
            let is_of_an_old_folder = || {
                let registered = map.node(cx.me).and_then(|me| me.boots().next());
                registered.is_some_and(|run| cx.store.boots().all(|own| own != run))
            };
            if map.kinship(point) == Kinship::Superseded
                || point.index > 0
                    && map.has_chosen_since(point.index)
                    && !self.metadata.is_replaying()
                    && is_of_an_old_folder()
            {
                superseded.get_or_insert_with(|| SupersededLog::new(point)).point = point;
            } else if !self.metadata.is_replaying() {
                *superseded = None;
            }
        }
        let Some(log) = superseded else { return };
        if log.is_time_to_ask(cx.now.instant) {
            for voter in map.voters().iter().filter(|voter| **voter != cx.me) {
                cx.peers.post(*voter, PeerMessage::WantLogPoint);
            }
        }
        let was_closed = self.metadata.is_closed();
        let is_closed = match log.verdict(map, cx.me, &cx.suspicion.misgivings.given_up) {
            Verdict::KeepClosed => true,
            Verdict::LastResort => cx.store.durable() < log.closing_write,
            Verdict::Delete => {
                marks::reached("a voter forgot a superseded log");
                tracing::warn!("another voter has the present history's log: catching up from nothing");
                *superseded = None;
                self.metadata.begin_again(map, cx);
                return self.shards.begin_again(map, cx);
            }
        };
        if is_closed && !was_closed {
            tracing::warn!("its log of the metadata group is of a history that was given up: not voting");
            log.closing_write = cx.store.written();
        }
        self.metadata.set_closed(is_closed, map, cx);
        self.shards.set_closed(is_closed, map, cx);
    }

    /// A log that is being replayed has yet to show how far it leads.
    pub(in crate::node) fn show_log_point(&mut self, asker: NodeId) {
        if !self.metadata.is_replaying() {
            let closed = self.recovery.histories.superseded.as_ref().map(|log| log.point);
            let point = self.metadata.map().map(Map::point).or(closed).unwrap_or_default();
            self.cx.peers.post(asker, PeerMessage::LogPoint(point));
        }
    }

    pub(in crate::node) fn on_log_point(&mut self, voter: NodeId, point: Point) {
        self.recovery.histories.superseded.iter_mut().for_each(|log| log.on_shown(voter, point));
    }

    pub(in crate::node) fn on_peer_restarted(&mut self, peer: NodeId) {
        if self.recovery.last_words.on_restarted(peer) {
            self.recovery.last_words.save(&mut self.cx.store);
        }
        self.recovery.histories.superseded.iter_mut().for_each(|log| log.on_restarted(peer));
        self.mind_superseded_logs();
    }

    /// To give these voters up is to give up the present history, whose map is known to be further on than any log.
    pub(super) fn wait_of_a_superseded_log(&self) -> Option<WaitingGroup> {
        let (cx, log) = (&self.cx, self.recovery.histories.superseded.as_ref()?);
        let mut unheard = log.unheard(self.map(), cx.me, &cx.suspicion.misgivings.given_up);
        unheard.retain(|voter| !cx.peers.health().is_connected(*voter));
        (!unheard.is_empty()).then(|| WaitingGroup {
            log: LogId::Metadata,
            to_seal: None,
            silent: unheard.into_iter().map(|voter| self.member(voter)).collect(),
            cut_short: Vec::new(),
            last_index: u64::MAX,
        })
    }
}
