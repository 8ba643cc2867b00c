//! Finding a relay that works, once there are signs of a cut.
//!
//! A relay on the wrong side of a cut takes over a second to find that out, and half of them may be. So they are not tried in
//! turn. The entry node sends *scouts* through several peers at once, which ask where the partition ends. The first peer to bring
//! the answer is its *proven* relay for that partition. Only a leader with a majority answers, and no client hears the refusals.

use rand::seq::IteratorRandom;
use tidelog_protocol::timing::{BACKOFF, IDLE_TIMEOUT, RECENT};
use tidelog_protocol::{FastMap, Instant, NodeId, PartitionId};

use super::Router;
use crate::health::{Detector, Status};

/// With half of the cluster on the wrong side, one of so many is nearly always on the right one.
const SCOUTS: usize = 6;
/// When a zone is lost most partitions refuse for a moment, and scouting for them all would add to the load.
const PARTITIONS_AT_ONCE: usize = 16;

#[derive(Default)]
pub(super) struct Scouting {
    began_at: FastMap<PartitionId, Instant>,
    proven: FastMap<PartitionId, (NodeId, Instant)>,
    /// Until when it is remembered that a relay has referred a question, which does not say for what partition.
    cut_suspected_until: Instant,
}

impl Scouting {
    pub fn proven(&self, partition: PartitionId, health: &Detector) -> Option<NodeId> {
        self.proven.get(&partition).map(|(relay, _)| *relay).filter(|it| health.status(*it) == Status::Up)
    }

    pub fn maintain(&mut self, now: Instant) {
        self.proven.retain(|_, (_, at)| now - *at < IDLE_TIMEOUT);
    }
}

impl Router {
    /// The peers to send scouts through, now that `relay` seems not to reach the leader of `partition`.
    pub fn scouts(
        &mut self,
        now: Instant,
        (partition, relay): (PartitionId, NodeId),
        health: &Detector,
    ) -> Vec<NodeId> {
        let scouting = &mut self.scouting;
        if scouting.proven(partition, health).is_some_and(|proven| proven != relay) {
            return Vec::new();
        }
        scouting.proven.remove(&partition);
        scouting.began_at.retain(|_, at| now - *at < BACKOFF);
        if scouting.began_at.contains_key(&partition) || scouting.began_at.len() >= PARTITIONS_AT_ONCE {
            return Vec::new();
        }
        scouting.began_at.insert(partition, now);
        let peers = health.connected().filter(|peer| *peer != relay && health.status(*peer) == Status::Up);
        peers.choose_multiple(&mut self.random, SCOUTS)
    }

    /// `relay` has brought an answer from the leader of `partition`.
    pub fn on_scouted(&mut self, now: Instant, partition: PartitionId, relay: NodeId) {
        self.scouting.proven.entry(partition).or_insert((relay, now));
    }

    /// `peer` has been asked a question about some partition, and reaches no majority of that.
    pub fn on_referral(&mut self, now: Instant, peer: NodeId) {
        self.on_refusal(now, peer);
        self.scouting.proven.retain(|_, (relay, _)| *relay != peer);
        self.scouting.cut_suspected_until = now + RECENT;
    }

    /// Whether a question about `partition` should have scouts go with it.
    pub fn is_unproven(&self, now: Instant, partition: PartitionId) -> bool {
        now < self.scouting.cut_suspected_until && !self.scouting.proven.contains_key(&partition)
    }
}
