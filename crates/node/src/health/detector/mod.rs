//! The failure detector: one status for each peer, however many groups the two nodes share.
//!
//! It weighs the peer's silence, its delay, its disk, other peers' verdicts, and the controller's word in the map. A reset
//! connection is believed at once, which is what makes failover after a crash quick.

mod hearing;
mod judging;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::time::Duration;

use tidelog_protocol::timing::{ACK_TIMEOUT, BACKOFF, DOWN_AFTER, RECENT, REQUEST_TIMEOUT, SUSPECT_AFTER};
use tidelog_protocol::{FastMap, Instant, NodeId};

pub(crate) use self::judging::OwnState;
use super::inflow::Inflow;
use super::lag::Lag;
use super::latency::{self, Latency};
use super::limp::{Crossing, Limp};
use super::liveness::{Interest, Liveness};
use super::padding::Padding;
use super::pings::{Pings, Strain};
use super::zones::Zones;

/// How good a bet a peer is, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Status {
    /// It answers, or has yet to be tried.
    Up,
    /// It answers, but the controller has quarantined it, its disk has stalled, or it has just been lagging.
    Slow,
    /// It has owed an answer for a while, has stopped reporting to the controller, is down by a peer's word, or is in a zone
    /// that is lost. It is tried as a last resort.
    Suspect,
    /// It has not answered. Nothing but pings is sent to it.
    Down,
}

/// What the transport should do about a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// Send it a heartbeat, or dial it.
    Contact,
    /// It has gone down, so drop what waits for it.
    Discard,
    /// Close its connections. New ones may do better.
    Disconnect,
    /// Nobody needs it.
    Forget,
}

#[derive(Default)]
struct Peer {
    liveness: Liveness,
    pings: Pings,
    latency: Latency,
    lag: Lag,
    inflow: Inflow,
    padding: Padding,
    has_connection: bool,
    /// Its last main connection was closed for silence. Until then, a new one must carry padding both ways before it counts.
    distrusted_until: Instant,
    /// When one opened that has yet to.
    on_trial_since: Option<Instant>,
    limp: Limp,
    /// When it last went down or came up.
    changed_at: Instant,
    /// For each channel.
    owes_pong: [bool; 2],
    /// A ping is to be sent again.
    owes_repeat: bool,
    was_long_silent: bool,
    /// When it last had its turn among the [unneeded](Detector::dial_an_unneeded_peer).
    turn_at: Instant,
    /// When its deputy last spoke.
    busy_at: Instant,
}

impl Peer {
    fn ping_timeout_at(&self, now: Instant, strain: Strain) -> Instant {
        self.pings.due_at(now, self.latency.allowance(), strain)
    }

    /// What to add to a timeout. Where this node waits for the processor the peer may too, at each step of a dial.
    fn allowance(&self, now: Instant, strain: Strain) -> Duration {
        self.latency.allowance()
            + (strain.lateness.at(now) * 4).max(self.pings.slowest_answer(now)).min(DOWN_AFTER)
    }

    fn main_silence(&self, now: Instant, strain: Strain) -> Duration {
        self.liveness.silent_for(now).saturating_sub(self.allowance(now, strain))
    }

    /// Its main connection is ending, and either end may have given it up for silence. The next may open at once, and stall as soon
    /// as it has records to carry.
    fn note_if_stalled(&mut self, now: Instant, strain: Strain) -> bool {
        let has_stalled = self.has_connection && self.main_silence(now, strain) >= BACKOFF;
        if has_stalled {
            self.lag.judge(now, true);
            self.distrusted_until = now + RECENT * 2;
        }
        has_stalled
    }

    /// Something has just crossed its link both ways.
    fn note_if_limping(&mut self, now: Instant) {
        let crossing = if self.liveness.is_down || self.lag.is_lagging() || self.lag.accuses_me {
            Crossing::Sick
        } else if self.latency.has_queued(now) || self.liveness.silent_for(now) >= BACKOFF {
            Crossing::Late
        } else {
            Crossing::Sound
        };
        self.limp.on_crossing(now, crossing);
    }

    /// Whether it has had all the time that any peer gets, on both connections. Only one that is being dialled needs that.
    fn is_long_silent(&self, now: Instant, strain: Strain) -> bool {
        self.main_silence(now, strain).min(now - self.pings.answered_at()) >= DOWN_AFTER
    }
}

pub(crate) struct Detector {
    me: NodeId,
    now: Instant,
    peers: FastMap<NodeId, Peer>,
    /// The nodes that the map says are slow.
    quarantined: BTreeSet<NodeId>,
    /// Those that it says have stopped reporting.
    silent: BTreeSet<NodeId>,
    /// Those that peers have found down, and until when that counts.
    said_to_be_down: FastMap<NodeId, Instant>,
    /// A node that was said to be down has answered here. So the fault is in links, and verdicts say little until then.
    verdicts_doubted_until: Instant,
    /// Those that this node has found down, and has yet to tell of.
    verdicts: Vec<NodeId>,
    /// The metadata group's, by the map.
    voters: Vec<NodeId>,
    zones: Zones,
    /// The first peer whose frames were slow to arrive, and when any peer's last was.
    first_with_long_frames: Option<(NodeId, Instant)>,
    /// Those that this node found slow at its last report.
    accused: Vec<NodeId>,
    is_watching: bool,
    /// No ping is due or overdue before this, or before the next tick.
    ping_due_at: Instant,
    has_missed_an_answer: bool,
    /// Most of the peers that this node works with find it lagging.
    is_lagging: bool,
    sick_until: Instant,
    strain: Strain,
    /// When this node was last paused or overloaded. A round trip that began before then says nothing of the peer.
    busy_at: Instant,
    /// When a peer that was down last answered.
    regained_at: Instant,
    /// How often a peer has gone down.
    losses: u64,
    changed: Vec<NodeId>,
}

/// What the rest of the node asks.
impl Detector {
    pub fn status(&self, node: NodeId) -> Status {
        let peer = self.peers.get(&node);
        let is_overdue =
            |it: &Peer| it.liveness.owed_for(self.now) >= SUSPECT_AFTER + it.allowance(self.now, self.strain);
        if peer.is_some_and(|peer| peer.liveness.is_down) {
            Status::Down
        } else if peer.is_some_and(is_overdue)
            || self.is_presumed_dead(node)
            || self.is_said_to_be_down(node)
            || self.is_in_a_lost_zone(node)
        {
            Status::Suspect
        } else if self.is_slow(node) {
            Status::Slow
        } else {
            Status::Up
        }
    }

    pub fn is_reachable(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_none_or(|peer| !peer.liveness.is_down)
    }

    /// The same, where there is another way to take if not.
    pub fn is_within_reach(&self, node: NodeId) -> bool {
        self.is_reachable(node) && !self.is_in_a_lost_zone(node)
    }

    /// Whether `node`, which may be this one, should lead nothing. One late answer does not make it so.
    pub fn is_slow(&self, node: NodeId) -> bool {
        self.is_slow_apart_from_lag(node) || self.is_lagging(node)
    }

    fn is_slow_apart_from_lag(&self, node: NodeId) -> bool {
        self.is_presumed_dead(node) || self.quarantined.contains(&node) || self.has_stalled_disk(node)
    }

    pub fn is_lagging(&self, node: NodeId) -> bool {
        self.peers.get(&node).map_or(node == self.me && self.is_lagging, |peer| peer.lag.is_lagging())
    }

    /// Whether clients should be sent to others than `node`, which may be this one. To a node that lags, every peer seems to.
    pub fn is_slow_for_clients(&self, node: NodeId) -> bool {
        self.is_slow_apart_from_lag(node) || self.is_lagging(node) && (node == self.me || !self.is_lagging)
    }

    /// Whether this node is slow, and its links are to blame: most are queued or silent just now. After a pause or a cut it
    /// is still called slow for a while, though its links are clear.
    pub fn is_choked(&self) -> bool {
        let at_work = || self.peers.values().filter(|peer| peer.liveness.is_watched(self.now));
        let is_held_up = |peer: &&Peer| {
            peer.latency.round_trip.max(peer.main_silence(self.now, self.strain)) >= ACK_TIMEOUT
        };
        self.is_slow(self.me)
            && self.now - self.busy_at >= REQUEST_TIMEOUT
            && at_work().filter(is_held_up).count() > at_work().count() / 2
    }

    /// Whether some of its links have lately limped, while most did or were down. Its clients' connections may not have got over that yet.
    pub fn has_sick_links(&self) -> bool {
        self.now < self.sick_until
    }

    /// Whether `node` lags, or round trips to it have lately been spent in queues.
    pub fn is_congested(&self, node: NodeId) -> bool {
        self.is_lagging(node) || self.peers.get(&node).is_some_and(|peer| peer.latency.has_queued(self.now))
    }

    fn is_presumed_dead(&self, node: NodeId) -> bool {
        self.silent.contains(&node) && node != self.me && !self.is_connected(node)
    }

    /// Whether this node was at its last tick.
    pub fn is_overloaded(&self) -> bool {
        self.strain.is_overloaded
    }

    /// Whether a peer has lately found `node` down, and this node knows no better.
    pub fn is_said_to_be_down(&self, node: NodeId) -> bool {
        self.said_to_be_down.contains_key(&node) && !self.is_connected(node)
    }

    /// Whether a peer's word, or the loss of its zone, is against a node that this one has no link to.
    pub fn is_thought_lost(&self, node: NodeId) -> bool {
        (self.said_to_be_down.contains_key(&node) || self.is_in_a_lost_zone(node)) && !self.is_connected(node)
    }

    /// Whether `node` is likely to be out of reach, though it may not have been tried.
    pub fn is_in_a_lost_zone(&self, node: NodeId) -> bool {
        self.zones.is_lost(node)
    }

    pub fn zones(&self) -> &Zones {
        &self.zones
    }

    pub fn has_stalled_disk(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.latency.has_stalled_disk)
    }

    /// Whether `node` has been tried, or is being.
    pub fn knows(&self, node: NodeId) -> bool {
        self.peers.contains_key(&node)
    }

    /// Whether `node` has been tried, and answers.
    pub fn is_connected(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.has_connection && !peer.liveness.is_down)
    }

    pub fn connected(&self) -> impl Iterator<Item = NodeId> {
        self.peers.keys().copied().filter(|node| self.is_connected(*node))
    }

    /// How often a peer has gone down.
    pub fn losses(&self) -> u64 {
        self.losses
    }

    /// The peers that share a group with this node, and are down.
    pub fn lost_members(&self) -> impl Iterator<Item = NodeId> {
        self.peers.keys().copied().filter(|node| !self.is_reachable(*node) && self.has_common_group(*node))
    }

    /// Whether this node is in touch with the heart of the cluster, as far as it knows.
    pub fn reaches_most_voters(&self) -> bool {
        !self.has_lost_most_voters_for(Duration::ZERO)
    }

    /// Whether it has not been for so long, without a break.
    pub fn has_lost_most_voters_for(&self, time: Duration) -> bool {
        self.are_most_voters_down_and(|peer| self.now - peer.changed_at >= time)
    }

    /// Whether it is out of touch only because links are sick. Small frames still cross those.
    pub fn is_limping(&self) -> bool {
        !self.reaches_most_voters() && !self.are_most_voters_down_and(|peer| !peer.limp.limps(self.now))
    }

    fn are_most_voters_down_and(&self, is_so: impl Fn(&Peer) -> bool) -> bool {
        let voters = self.voters.iter().filter_map(|voter| self.peers.get(voter));
        let lost = voters.filter(|peer| peer.liveness.is_down && is_so(peer));
        lost.count() > self.voters.len().saturating_sub(1) / 2
    }

    /// The latest round trip to `node`, and the time that its disk takes to make a write durable.
    pub fn delays(&self, node: NodeId) -> (Duration, Duration) {
        self.peers.get(&node).map(|it| (it.latency.round_trip, it.latency.disk.write)).unwrap_or_default()
    }

    /// The peers that have been much slower than the others ever since the last call, and the others.
    pub fn take_outliers(
        &mut self,
        is_in_another_zone: impl Fn(NodeId) -> bool,
        own_write_time: Duration,
    ) -> latency::Outliers {
        let is_accused = |node| self.quarantined.contains(node) || self.accused.contains(node);
        let peers = self.peers.iter_mut();
        let findings = peers.filter_map(|(node, peer)| {
            Some((*node, peer.latency.take(is_accused(node) || peer.lag.is_lagging())?))
        });
        // A quarantined node's timings always have a write in them, and those of idle nodes have none.
        let at_least = |node| if self.quarantined.contains(&node) { own_write_time } else { Duration::ZERO };
        let findings = Vec::from_iter(findings);
        let near = findings.iter().filter(|(node, it)| it.is_sure && !is_in_another_zone(*node));
        let delay_in_zone = near.map(|(_, it)| it.least).min();
        let (slow, quick) = latency::outliers(findings, is_in_another_zone, at_least);
        self.accused.clone_from(&slow);
        latency::Outliers { slow, quick, delay_in_zone }
    }

    /// A node that has gone down or come up, or has begun or ceased to be slow.
    pub fn next_changed(&mut self) -> Option<NodeId> {
        self.changed.pop()
    }

    pub fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }
}

/// Which peers matter.
impl Detector {
    pub fn new(me: NodeId, now: Instant) -> Self {
        Self {
            me,
            now,
            peers: FastMap::default(),
            quarantined: BTreeSet::new(),
            silent: BTreeSet::new(),
            said_to_be_down: FastMap::default(),
            verdicts_doubted_until: now,
            verdicts: Vec::new(),
            voters: Vec::new(),
            zones: Zones::default(),
            first_with_long_frames: None,
            accused: Vec::new(),
            is_watching: false,
            ping_due_at: Instant::NEVER,
            has_missed_an_answer: false,
            is_lagging: false,
            strain: Strain::default(),
            sick_until: now,
            busy_at: now,
            regained_at: now,
            losses: 0,
            changed: Vec::new(),
        }
    }

    pub fn set_time(&mut self, now: Instant) {
        self.now = now;
    }

    /// Takes the map's word for which nodes are slow or silent, and which vote.
    pub fn follow(&mut self, slow: &BTreeSet<NodeId>, silent: &BTreeSet<NodeId>, voters: &[NodeId]) {
        voters.clone_into(&mut self.voters);
        // An answer here outweighs that word, but a quiet link may not have been asked for long.
        let suspects: Vec<_> =
            silent.difference(&self.silent).copied().filter(|node| self.is_connected(*node)).collect();
        let returned = self.silent.difference(silent).copied().filter(|node| !self.is_reachable(*node));
        let suspects: Vec<_> = suspects.into_iter().chain(returned).collect();
        suspects.into_iter().for_each(|node| _ = self.want(node, Interest::Message));
        for (held, latest) in [(&mut self.quarantined, slow), (&mut self.silent, silent)] {
            if held != latest {
                // Of a peer that is down this is no news, and records would give way to elections a second time.
                let is_up = |node: &&NodeId| self.peers.get(*node).is_none_or(|peer| !peer.liveness.is_down);
                self.changed.extend(held.symmetric_difference(latest).filter(is_up));
                held.clone_from(latest);
            }
        }
    }

    /// Takes the map's word for where each node is. They come in the order of their ids.
    pub fn follow_zones<'a>(&mut self, nodes: impl Iterator<Item = (NodeId, &'a str)>) {
        self.zones.follow(self.me, nodes);
    }

    /// `node` matters for the next few seconds. Returns whether it can be sent to.
    pub fn want(&mut self, node: NodeId, interest: Interest) -> bool {
        debug_assert_ne!(node, self.me);
        let peer = self
            .peers
            .entry(node)
            .or_insert_with(|| Peer { liveness: Liveness::new(self.now), ..Peer::default() });
        peer.liveness.want(self.now, interest);
        self.is_watching |= peer.liveness.is_watched(self.now);
        !peer.liveness.is_down
    }

    pub fn is_wanted(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.liveness.is_wanted(self.now))
    }

    pub fn has_common_group(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.liveness.has_common_group(self.now))
    }
}
