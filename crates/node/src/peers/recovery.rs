//! What the links do for recovery: keeping peers' watermarks, shutting out nodes that were given up, and carrying the
//! causes of a branch.

use std::collections::BTreeSet;

use tidelog_control::{Cause, Map};
use tidelog_protocol::net::Network;
use tidelog_protocol::{Address, NodeId, codec};
use tidelog_storage::Store;

use super::Peers;
use crate::health::Status;

pub(super) const WATERMARKS_NOTE: &str = "marks";
/// How many peers are dialled at a time only to be shown their watermarks.
const SHOWINGS: usize = 4;

impl Peers {
    /// Never links with `node` again.
    pub fn shut_out(&mut self, node: NodeId, net: &mut dyn Network) {
        self.transport.shut_out.insert(node);
        self.transport.disconnect(node, net);
        self.follow_transport();
    }

    /// Closes every link. Each is dialled again when it is wanted.
    pub fn hang_up(&mut self, net: &mut dyn Network) {
        self.transport.disconnect_all(net);
        self.follow_transport();
    }

    /// Never links with `nodes`.
    pub fn shutting_out(mut self, nodes: &BTreeSet<NodeId>) -> Self {
        self.transport.shut_out.clone_from(nodes);
        self
    }

    /// `node` has not been given up after all.
    pub fn take_back(&mut self, node: NodeId) {
        self.transport.shut_out.remove(&node);
        self.causes.remove(&Cause::GivenUp(node));
    }

    /// From now on no group's message is sent.
    pub fn leave_all_groups(&mut self) {
        self.has_left_groups = true;
    }

    /// Why a branch is due, if one is.
    pub fn causes(&self) -> &BTreeSet<Cause> {
        &self.causes
    }

    pub fn set_causes(&mut self, causes: BTreeSet<Cause>) {
        self.causes = causes;
    }

    /// Returns whether some peer's boot has changed since the last call.
    pub fn save_watermarks(&mut self, store: &mut Store) -> bool {
        let encoded = codec::encode(&self.transport.peer_watermarks);
        if store.note(WATERMARKS_NOTE).is_none_or(|saved| saved != encoded) {
            store.set_note(WATERMARKS_NOTE, encoded.into());
        }
        std::mem::take(&mut self.transport.has_unsaved_boots)
    }

    /// The peers that are out of touch, and that were last heard in a run which the map has never had. Each would stop voting when
    /// it was shown that, which may be just when it is needed. Nothing counts on one that is down.
    pub fn untold_of_copies<'a>(&self, map: &'a Map) -> Vec<&'a Address> {
        let untold = self.transport.peer_watermarks.iter().filter_map(|(node, held)| {
            let info = map.node(*node).filter(|it| !it.superseded && !self.detector.is_connected(*node))?;
            let is_unknown = info.boots().all(|boot| boot != held.watermark.boot);
            (is_unknown && !map.silent().contains(node)).then_some(&info.member.address)
        });
        untold.collect()
    }

    /// Dials peers that have restarted since their watermarks were taken. One may expose a rollback, and the peer then
    /// has to catch up. Left alone, the two would next meet when work is moved off a dead node, which is just when
    /// it could not.
    pub(super) fn show_old_watermarks(&mut self, map: &Map) {
        let has_restarted = |node, boot| map.node(node).is_some_and(|it| it.boot != boot && !it.superseded);
        let due = self
            .transport
            .peer_watermarks
            .iter()
            .filter(|(node, held)| has_restarted(**node, held.watermark.boot));
        let due = due.map(|(node, _)| *node).filter(|node| self.detector.status(*node) < Status::Suspect);
        due.take(SHOWINGS).collect::<Vec<_>>().into_iter().for_each(|node| self.check(node));
    }
}
