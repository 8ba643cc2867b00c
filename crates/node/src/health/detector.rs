//! The failure detector: one status for each peer, however many groups the two nodes share.
//!
//! It weighs the peer's silence, its delay, its disk, and the controller's word in the map. A reset connection is believed at
//! once, which is what makes failover after a crash quick.

use std::collections::BTreeSet;
use std::time::Duration;

use tidelog_protocol::timing::{CONNECT_TIMEOUT, DOWN_AFTER, SUSPECT_AFTER};
use tidelog_protocol::{FastMap, Instant, NodeId};

use super::arrival::Arrival;
use super::gauge::Gauge;
use super::lag::{self, Lag};
use super::latency::{self, Latency};
use super::liveness::{Interest, Liveness};
use super::zones::Zones;
use crate::message::{DiskTimes, Heartbeat};

/// How many peers a quarantined node keeps talking to.
const OBSERVERS: usize = 8;

/// How good a bet a peer is, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Status {
    /// It answers, or has yet to be tried.
    Up,
    /// It answers, but the controller has quarantined it, its disk has stalled, or it has just been lagging.
    Slow,
    /// It has owed an answer for a while, has stopped reporting to the controller, or is in a zone that is lost. It is tried as a last resort.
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
    /// Send it padding, to be timed.
    Pad,
}

struct Peer {
    liveness: Liveness,
    latency: Latency,
    lag: Lag,
    arrival: Arrival,
    has_connection: bool,
    owes_pong: bool,
}

pub(crate) struct Detector {
    me: NodeId,
    now: Instant,
    peers: FastMap<NodeId, Peer>,
    /// The nodes that the map says are slow.
    quarantined: BTreeSet<NodeId>,
    /// Those that it says have stopped reporting.
    silent: BTreeSet<NodeId>,
    /// The metadata group's, by the map.
    voters: Vec<NodeId>,
    zones: Zones,
    gauge: Gauge,
    /// Those that this node found slow at its last report.
    accused: Vec<NodeId>,
    is_watching: bool,
    /// Most of the peers that this node works with find it lagging.
    is_lagging: bool,
    /// When this node last woke from a pause. A round trip that began before then says nothing of the peer.
    woke_at: Instant,
    changed: Vec<NodeId>,
}

/// What the rest of the node asks.
impl Detector {
    pub fn status(&self, node: NodeId) -> Status {
        let peer = self.peers.get(&node);
        let is_overdue = |it: &Peer| it.liveness.owed_for(self.now) >= SUSPECT_AFTER + it.latency.allowance();
        if peer.is_some_and(|peer| peer.liveness.is_down) {
            Status::Down
        } else if peer.is_some_and(is_overdue) || self.is_presumed_dead(node) || self.is_in_a_lost_zone(node)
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
        self.is_presumed_dead(node)
            || self.quarantined.contains(&node)
            || self.has_stalled_disk(node)
            || self.is_lagging(node)
    }

    pub fn is_lagging(&self, node: NodeId) -> bool {
        self.peers.get(&node).map_or(node == self.me && self.is_lagging, |peer| peer.lag.is_lagging())
    }

    /// Whether `node` lags, or round trips to it have lately been spent in queues.
    pub fn is_congested(&self, node: NodeId) -> bool {
        self.is_lagging(node) || self.peers.get(&node).is_some_and(|peer| peer.latency.has_queued(self.now))
    }

    fn is_presumed_dead(&self, node: NodeId) -> bool {
        self.silent.contains(&node) && node != self.me && !self.is_connected(node)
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

    /// Whether this node is in touch with the heart of the cluster, as far as it knows.
    pub fn reaches_most_voters(&self) -> bool {
        let lost = self.voters.iter().filter(|voter| !self.is_reachable(**voter));
        lost.count() <= self.voters.len().saturating_sub(1) / 2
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
    ) -> (Vec<NodeId>, Vec<NodeId>) {
        let is_accused = |node| self.quarantined.contains(node) || self.accused.contains(node);
        let peers = self.peers.iter_mut();
        let findings = peers.filter_map(|(node, peer)| {
            Some((*node, peer.latency.take(is_accused(node) || peer.lag.is_lagging())?))
        });
        // A quarantined node's timings always have a write in them, and those of idle nodes have none.
        let at_least = |node| if self.quarantined.contains(&node) { own_write_time } else { Duration::ZERO };
        let (slow, quick) = latency::outliers(findings.collect(), is_in_another_zone, at_least);
        self.accused.clone_from(&slow);
        (slow, quick)
    }

    /// A node that has gone down or come up, or has begun or ceased to be slow.
    pub fn next_changed(&mut self) -> Option<NodeId> {
        self.changed.pop()
    }

    pub fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }
}

/// What it is told, and what it has the transport do.
impl Detector {
    pub fn new(me: NodeId, now: Instant) -> Self {
        let (peers, quarantined, silent, voters, accused, is_watching, changed) = Default::default();
        Self {
            me,
            now,
            peers,
            quarantined,
            silent,
            voters,
            accused,
            zones: Zones::default(),
            gauge: Gauge::default(),
            is_watching,
            is_lagging: false,
            woke_at: now,
            changed,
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
                self.changed.extend(held.symmetric_difference(latest));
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
        let peer = self.peers.entry(node).or_insert_with(|| Peer {
            liveness: Liveness::new(self.now),
            latency: Latency::default(),
            lag: Lag::default(),
            arrival: Arrival::default(),
            has_connection: false,
            owes_pong: false,
        });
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

    pub fn on_connected(&mut self, node: NodeId) {
        self.peers.entry(node).and_modify(|peer| peer.has_connection = true);
        self.on_heartbeat(node, &Heartbeat { hears_you: true, ping: true, ..Heartbeat::default() });
    }

    /// The last connection to `node` has closed, or a dial has failed. Returns whether it is down now.
    pub fn on_disconnected(&mut self, node: NodeId) -> bool {
        self.peers.entry(node).and_modify(|peer| peer.has_connection = false);
        if self.is_wanted(node) {
            self.set_down(node, true);
        }
        !self.is_reachable(node)
    }

    pub fn on_heartbeat(&mut self, node: NodeId, heartbeat: &Heartbeat) {
        let Some(peer) = self.peers.get_mut(&node) else { return };
        peer.liveness.on_heard(self.now, heartbeat.hears_you);
        peer.arrival.on_frame();
        peer.owes_pong |= heartbeat.ping;
        peer.lag.accuses_me = heartbeat.finds_you_lagging;
        heartbeat.timing.iter().for_each(|timing| peer.latency.on_timing(self.now, timing));
        if heartbeat.hears_you {
            self.zones.on_heard(node);
        }
        if heartbeat.hears_you && peer.liveness.is_down {
            self.set_down(node, false);
        }
    }

    pub fn on_frame_ended(&mut self, node: NodeId, bytes: usize) {
        self.peers.entry(node).and_modify(|peer| peer.arrival.on_frame_ended(self.now, bytes));
    }

    /// Part of a frame has come from `node`. Its heartbeats and pings wait behind that, so the bytes stand in for both.
    /// Returns whether it is due an answer.
    pub fn on_bytes(&mut self, node: NodeId) -> bool {
        let Some(peer) = self.peers.get_mut(&node) else { return false };
        peer.liveness.on_heard(self.now, true);
        peer.owes_pong |= peer.arrival.on_bytes(self.now);
        peer.owes_pong
    }

    /// The heartbeat to send `node` now, if one is due or there `is_mail` for it to ride on.
    pub fn heartbeat(&mut self, node: NodeId, is_mail: bool, disk: DiskTimes) -> Option<Heartbeat> {
        let peer = self.peers.get_mut(&node)?;
        let ping = peer.liveness.take_ping(self.now);
        (ping | std::mem::take(&mut peer.owes_pong) | is_mail).then(|| Heartbeat {
            hears_you: peer.liveness.is_heard(self.now),
            finds_you_lagging: peer.lag.is_lagging(),
            ping,
            timing: peer.latency.timing_to_send(self.now, disk),
        })
    }

    /// Whether [`tick`](Self::tick) is needed more often than [`maintain`](Self::maintain).
    pub fn is_watching(&self) -> bool {
        self.is_watching
    }

    /// This node has itself been asleep, so its peers' silence means nothing.
    pub fn on_overslept(&mut self) {
        self.woke_at = self.now;
        self.peers.values_mut().for_each(|peer| peer.liveness.restart_wait(self.now));
    }

    /// Checks the quiet peers that are due, all in one wake-up.
    ///
    /// A quarantined node has no work to be judged by. So it keeps a few peers timing it, and stays in quarantine
    /// for as long as it is slow.
    pub fn maintain(&mut self) {
        self.peers.values_mut().for_each(|peer| peer.liveness.check_if_due(self.now));
        if self.quarantined.contains(&self.me) {
            let observers: Vec<_> = self.connected().take(OBSERVERS).collect();
            observers.into_iter().for_each(|node| _ = self.want(node, Interest::Raft));
        }
    }

    /// Judges silences, round trips and disks.
    pub fn tick(&mut self, own_write_time: Duration) -> Vec<(NodeId, Action)> {
        let (now, mut actions, mut lost, mut excused) = (self.now, Vec::new(), Vec::new(), None);
        let usual = latency::longest_usual(self.connected().map(|node| self.delays(node).0));
        let at_work = self.peers.values().filter(|peer| peer.liveness.is_watched(now));
        self.is_lagging = lag::is_accused_by_most(at_work.map(|peer| &peer.lag));
        self.is_watching = false;
        let long_frames: Vec<_> =
            self.peers.iter().filter_map(|(node, peer)| Some((*node, peer.arrival.slowness(now)?))).collect();
        for (&node, Peer { liveness, latency, lag, arrival, has_connection, .. }) in &mut self.peers {
            let silence = liveness.silent_for(now).saturating_sub(latency.allowance());
            let is_lost = !liveness.is_down && silence >= DOWN_AFTER;
            lost.extend(is_lost.then_some(node));
            let round_trip = latency.take_longest_round_trip().min(now - self.woke_at);
            let others = long_frames
                .iter()
                .filter(|(other, _)| !self.zones.have_common_way(*other, node))
                .map(|(_, it)| *it);
            let excuse = arrival.excuse(others).min(self.gauge.longest_excuse(now, node));
            let is_late = round_trip >= usual.max(arrival.patience(now) + latency.allowance())
                || arrival.is_late(now, excuse);
            if !is_late && arrival.is_late(now, Duration::ZERO) {
                excused = Some(node);
            }
            if lag.judge(now, is_lost || is_late) && !is_lost && !liveness.is_down {
                self.changed.push(node);
            }
            self.is_watching |= liveness.is_watched(now) || lag.is_lagging();
            if liveness.is_down && !*has_connection && self.silent.contains(&node) {
                liveness.on_given_up();
            }
            if liveness.is_idle(now) {
                actions.push((node, Action::Forget));
            } else if *has_connection && silence >= CONNECT_TIMEOUT {
                actions.push((node, Action::Disconnect));
            } else if liveness.needs_ping(now) || (!*has_connection && liveness.is_wanted(now)) {
                actions.push((node, Action::Contact));
            }
            if latency.judge_disk(now, own_write_time) {
                tracing::info!(peer = %node, stalled = latency.has_stalled_disk, "a peer's disk changed");
                self.changed.push(node);
            }
        }
        self.peers.retain(|_, peer| !peer.liveness.is_idle(now));
        actions.extend(excused.and_then(|node| self.begin_gauge(node)).map(|node| (node, Action::Pad)));
        if !lost.is_empty() {
            actions.extend(self.check_for_isolation().into_iter().map(|node| (node, Action::Contact)));
        }
        for node in lost {
            self.set_down(node, true);
            actions.push((node, Action::Discard));
        }
        actions
    }

    /// Chooses a peer to send padding to. It is in another zone if the `excused` one is, and its answer would wait for no frame.
    fn begin_gauge(&mut self, excused: NodeId) -> Option<NodeId> {
        let is_alike = |node: &NodeId| self.zones.is_near(*node) == self.zones.is_near(excused);
        let free = self.connected().filter(|node| !self.peers[node].arrival.is_in_mid_frame());
        let through = free.filter(is_alike).min_by_key(|node| (self.status(*node), *node));
        let through = through.filter(|_| self.gauge.is_due(self.now))?;
        self.gauge.on_sent(self.now, excused, through);
        Some(through)
    }

    pub fn on_padding_answered(&mut self, node: NodeId) {
        let distance = self.peers.get(&node).map_or(Duration::ZERO, |peer| peer.latency.allowance());
        self.gauge.on_answer(self.now, node, distance);
    }

    /// A peer has fallen silent, and it may be this node that is cut off. Quiet links would hide that for long, and
    /// clients would be kept waiting here. So the voters are checked now, and all if no other is being heard.
    fn check_for_isolation(&mut self) -> Vec<NodeId> {
        let mut suspects: Vec<_> = self.voters.iter().copied().filter(|voter| *voter != self.me).collect();
        if !self.peers.values().any(|peer| peer.liveness.is_confirmed(self.now)) {
            suspects.extend(self.connected());
        }
        suspects.iter().for_each(|node| _ = self.want(*node, Interest::Message));
        suspects
    }

    fn set_down(&mut self, node: NodeId, is_down: bool) {
        let Some(peer) = self.peers.get_mut(&node).filter(|it| it.liveness.is_down != is_down) else {
            return;
        };
        peer.liveness.is_down = is_down;
        self.is_watching = true;
        self.changed.push(node);
        if is_down {
            self.suspect_zone_of(node);
        }
    }

    /// Finds out whether `lost` has gone alone, unless another node of its zone has just answered.
    fn suspect_zone_of(&mut self, lost: NodeId) {
        self.zones.on_lost(lost);
        let is_confirmed =
            |node| self.is_connected(node) && self.peers[&node].liveness.is_confirmed(self.now);
        match self.zones.losses_lacking(lost) {
            0 => {
                let peers: Vec<_> = self.zones.beside(lost).filter(|node| self.is_connected(*node)).collect();
                peers.into_iter().for_each(|node| _ = self.want(node, Interest::Message));
            }
            _ if self.zones.beside(lost).any(is_confirmed) => {}
            lacking => self.sample_zone_of(lost, lacking),
        }
    }

    /// Checks so many nodes that may be up. Peers come first, since they need no dial.
    fn sample_zone_of(&mut self, node: NodeId, count: usize) {
        let may_be_up = |node: &NodeId| self.is_reachable(*node) && !self.silent.contains(node);
        let mut samples: Vec<_> = self.zones.beside(node).filter(may_be_up).collect();
        samples.sort_by_key(|node| !self.knows(*node));
        samples.into_iter().take(count).for_each(|node| _ = self.want(node, Interest::Message));
    }

    /// Checks one more node of each zone that seems lost, or of `every` large one.
    pub fn sample_zones(&mut self, every: bool) {
        self.zones.retain(|node| self.peers.contains_key(&node));
        let due: Vec<_> =
            self.zones.one_of_each().filter(|node| every || self.zones.is_lost(*node)).collect();
        due.into_iter().for_each(|node| self.sample_zone_of(node, 1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::Timing;
    use crate::testing::{at, ms};

    const PEER: NodeId = NodeId(2);

    fn timed_at(round_trip: Duration) -> Heartbeat {
        let echo = Some((0, ms(1000) - round_trip));
        let timing = Some(Timing { sent_at_us: 0, echo, disk: DiskTimes::default() });
        Heartbeat { hears_you: true, timing, ..Heartbeat::default() }
    }

    /// It has timed `PEER` many times, and has just sent it a message.
    fn waiting_for_a_peer(round_trip: Duration) -> Detector {
        let mut detector = Detector::new(NodeId(1), at(1000));
        detector.want(PEER, Interest::Message);
        detector.on_connected(PEER);
        (0..100).for_each(|_| detector.on_heartbeat(PEER, &timed_at(round_trip)));
        detector.want(PEER, Interest::Message);
        detector
    }

    fn status_after(detector: &mut Detector, waited_ms: u64) -> Status {
        detector.set_time(at(1000 + waited_ms));
        detector.tick(Duration::ZERO);
        detector.status(PEER)
    }

    #[test]
    fn a_silent_peer_is_suspected_and_then_down_until_it_hears_us() {
        let mut detector = waiting_for_a_peer(ms(0));
        let statuses = [239, 240, 699, 700].map(|waited| status_after(&mut detector, waited));
        assert_eq!(statuses, [Status::Up, Status::Suspect, Status::Suspect, Status::Down]);
        for (hears_you, status) in [(false, Status::Down), (true, Status::Slow)] {
            detector.on_heartbeat(PEER, &Heartbeat { hears_you, ..Heartbeat::default() });
            assert_eq!(detector.status(PEER), status);
        }
        assert_eq!(status_after(&mut detector, 3700), Status::Up);
    }

    #[test]
    fn a_far_peer_is_given_its_round_trip_on_top() {
        let mut detector = waiting_for_a_peer(ms(80));
        let statuses = [310, 330, 770, 790].map(|waited| status_after(&mut detector, waited));
        assert_eq!(statuses, [Status::Up, Status::Suspect, Status::Suspect, Status::Down]);
    }

    #[test]
    fn a_peer_whose_answers_are_old_lags_unless_the_others_are_as_late() {
        for (others_ms, status) in [(1, Status::Slow), (400, Status::Up)] {
            let mut detector = Detector::new(NodeId(1), at(0));
            detector.set_time(at(1000));
            for (node, round_trip_ms) in [(PEER, 900), (NodeId(3), others_ms), (NodeId(4), others_ms)] {
                detector.want(node, Interest::Raft);
                detector.on_connected(node);
                detector.on_heartbeat(node, &timed_at(ms(round_trip_ms)));
            }
            assert_eq!(status_after(&mut detector, 0), status);
        }
    }

    #[test]
    fn a_peer_whose_link_is_full_is_congested_and_does_not_lag() {
        for (frame_bytes, status) in [(256 << 10, Status::Up), (1000, Status::Slow)] {
            let mut detector = Detector::new(NodeId(1), at(0));
            for node in [PEER, NodeId(3)] {
                detector.want(node, Interest::Raft);
                detector.on_connected(node);
            }
            detector.set_time(at(500));
            detector.on_bytes(PEER);
            detector.set_time(at(1000));
            detector.on_frame_ended(PEER, frame_bytes);
            detector.on_heartbeat(PEER, &timed_at(ms(900)));
            detector.on_heartbeat(NodeId(3), &timed_at(ms(1)));
            assert_eq!(status_after(&mut detector, 0), status);
            assert!(detector.is_congested(PEER) && !detector.is_congested(NodeId(3)));
        }
    }

    #[test]
    fn a_reset_is_believed_at_once() {
        let mut detector = waiting_for_a_peer(ms(0));
        assert!(detector.on_disconnected(PEER));
        assert_eq!((detector.status(PEER), detector.next_changed()), (Status::Down, Some(PEER)));
    }

    #[test]
    fn a_pause_of_this_node_condemns_nobody() {
        let mut detector = waiting_for_a_peer(ms(0));
        detector.set_time(at(3000));
        detector.on_overslept();
        assert_eq!(status_after(&mut detector, 2000), Status::Up);
    }

    #[test]
    fn an_answer_outweighs_the_maps_word_that_a_node_is_silent() {
        let (mut detector, other) = (waiting_for_a_peer(ms(0)), NodeId(3));
        detector.follow(&BTreeSet::new(), &BTreeSet::from([PEER, other]), &[]);
        assert_eq!([PEER, other].map(|node| detector.status(node)), [Status::Up, Status::Suspect]);
    }
}
