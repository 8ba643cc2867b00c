//! Holding requests for a [recount](crate::wall_clock::recount) of the clocks, while this node's own is outvoted.

use tidelog_protocol::{NodeId, Timestamp};
use tidelog_replica::PartitionRequest;

use super::Node;
use crate::health::Status;
use crate::message::PeerMessage;
use crate::wall_clock::are_far_apart;
use crate::wall_clock::recount::MOST_WITNESSES;

impl Node {
    /// Gives a request to the replica here, once it is known by which clock to date it. None overtakes another.
    pub(super) fn propose(&mut self, request: PartitionRequest) {
        if self.recount.is_idle() && !self.cx.wall_clock.is_outvoted(self.cx.now) {
            return self.submit(request);
        }
        let overflow = self.recount.hold(request);
        self.ask_for_clocks();
        overflow.into_iter().for_each(|it| self.submit(it));
    }

    pub(super) fn mind_recount(&mut self) {
        self.recount.take_counted(self.cx.now.instant).into_iter().for_each(|it| self.submit(it));
        if !self.recount.is_idle() {
            self.ask_for_clocks();
        }
    }

    pub(super) fn on_clock(&mut self, from: NodeId, number: u64, shown: Timestamp) {
        self.metadata.on_clock(self.cx.now.instant, from, number, shown);
        if self.recount.on_answer(from, number, !are_far_apart(shown, self.cx.now.wall)) {
            self.cx.wall_clock.on_borne_out(self.cx.now);
        }
    }

    fn ask_for_clocks(&mut self) {
        if self.recount.is_counting() {
            return;
        }
        let health = self.cx.peers.health();
        let prompt = health.connected().filter(|it| health.status(*it) == Status::Up);
        let witnesses = Vec::from_iter(prompt.take(MOST_WITNESSES));
        let number = self.recount.begin(self.cx.now.instant, &witnesses);
        witnesses.into_iter().for_each(|it| self.cx.peers.post(it, PeerMessage::WantClock(number)));
    }
}
