//! The detector's timers: pinging the quiet, giving up on the silent, and finding the slow.

use std::time::Duration;

use tidelog_protocol::timing::{
    ACK_TIMEOUT, BACKOFF, CONNECT_TIMEOUT, DOWN_AFTER, IDLE_TIMEOUT, POLL, RECENT, RETRY,
};
use tidelog_protocol::{Instant, NodeId};

use super::{Action, Detector};
use crate::health::pings::Overdue;
use crate::health::{Interest, lag, latency};

/// How many peers a quarantined node keeps talking to.
const OBSERVERS: usize = 8;
/// How long a frame may take on a link that is full. An election across that would take about as long.
const PATIENCE_WHEN_FULL: Duration = DOWN_AFTER.saturating_mul(2);

/// How this node itself is, which bears on what it may hold against others.
#[derive(Clone, Copy, Default)]
pub(crate) struct OwnState {
    pub write_time: Duration,
    /// How late this tick is.
    pub late_by: Duration,
    pub is_overloaded: bool,
}

impl Detector {
    /// Whether [`tick`](Self::tick) is needed more often than [`maintain`](Self::maintain).
    pub fn is_watching(&self) -> bool {
        self.is_watching
    }

    /// When [`mind_pings`](Self::mind_pings) is worth a turn of its own. That is only once a ping has gone unanswered.
    pub fn wake_at(&self) -> Instant {
        if self.has_missed_an_answer { self.ping_due_at } else { Instant::NEVER }
    }

    /// Checks the quiet peers that are due, all in one wake-up.
    ///
    /// A quarantined node has no work to be judged by. So it keeps a few peers timing it, and stays in quarantine
    /// for as long as it is slow.
    pub fn maintain(&mut self) {
        self.peers.values_mut().for_each(|peer| peer.liveness.check_if_due(self.now));
        self.said_to_be_down.retain(|_, until| self.now < *until);
        if self.quarantined.contains(&self.me) {
            let observers: Vec<_> = self.connected().take(OBSERVERS).collect();
            observers.into_iter().for_each(|node| _ = self.want(node, Interest::Raft));
        }
    }

    /// Pings, pings again and gives up, as is due. Call it in each turn.
    pub fn mind_pings(&mut self) -> Vec<(NodeId, Action)> {
        let (now, mut actions, mut lost) = (self.now, Vec::new(), Vec::new());
        if now < self.ping_due_at {
            return actions;
        }
        (self.ping_due_at, self.has_missed_an_answer) = (Instant::NEVER, false);
        for (&node, peer) in self.peers.iter_mut().filter(|(_, it)| it.has_connection && !it.liveness.is_down)
        {
            let is_overdue = now >= peer.ping_timeout_at(now, self.strain);
            match is_overdue.then(|| peer.pings.time_out(now)).flatten() {
                Some(Overdue::GiveUp) => lost.push(node),
                Some(Overdue::Repeat) => peer.owes_repeat = true,
                None => {}
            }
            if peer.owes_repeat || peer.liveness.needs_ping(now) {
                actions.push((node, Action::Contact));
            }
            let timeout_at = peer.ping_timeout_at(now, self.strain);
            self.has_missed_an_answer |= timeout_at != Instant::NEVER;
            self.ping_due_at =
                self.ping_due_at.min(timeout_at.min(peer.liveness.next_ping_at(now)).max(now + POLL));
        }
        // An overloaded node is often wrong, and each verdict costs all its peers a ping.
        self.verdicts.extend(lost.iter().filter(|_| !self.strain.is_overloaded));
        self.give_up_on(lost, &mut actions);
        actions
    }

    /// Judges main connections, round trips and disks. `received_bytes` is the count of a peer's main connection.
    pub fn tick(&mut self, own: OwnState, received_bytes: impl Fn(NodeId) -> u64) -> Vec<(NodeId, Action)> {
        let (now, mut actions, mut lost) = (self.now, Vec::new(), Vec::new());
        self.strain.lateness.note(now, own.late_by);
        // This node has itself been asleep, so its peers' silence means nothing.
        if own.late_by >= ACK_TIMEOUT {
            self.peers.values_mut().for_each(|peer| peer.liveness.restart_wait(now));
        }
        if own.late_by >= ACK_TIMEOUT || own.is_overloaded {
            self.busy_at = now;
        }
        (self.is_watching, self.strain.is_overloaded, self.ping_due_at) = (false, own.is_overloaded, now);
        if self.judge_lag(received_bytes) {
            actions.extend(self.pad_sound_links().into_iter().map(|node| (node, Action::Contact)));
        }
        self.note_if_links_are_sick();
        for (&node, peer) in &mut self.peers {
            let silence = peer.main_silence(now, self.strain);
            lost.extend((!peer.liveness.is_down && peer.is_long_silent(now, self.strain)).then_some(node));
            self.is_watching |= peer.liveness.is_watched(now) || peer.lag.is_lagging();
            if peer.liveness.is_down && !peer.has_connection && self.silent.contains(&node) {
                peer.liveness.on_given_up();
            }
            if peer.liveness.is_idle(now) {
                actions.push((node, Action::Forget));
            } else if peer.has_connection && silence >= CONNECT_TIMEOUT {
                actions.push((node, Action::Disconnect));
            } else if peer.liveness.needs_ping(now) || (!peer.has_connection && peer.liveness.is_wanted(now))
            {
                actions.push((node, Action::Contact));
            }
            if peer.latency.judge_disk(now, own.write_time) {
                tracing::info!(peer = %node, stalled = peer.latency.has_stalled_disk, "a peer's disk changed");
                self.changed.push(node);
            }
        }
        self.peers.retain(|_, peer| !peer.liveness.is_idle(now));
        actions.retain(|(node, action)| *action != Action::Contact || !self.waits_its_turn(*node));
        actions.extend(self.dial_an_unneeded_peer().map(|node| (node, Action::Contact)));
        lost.extend(self.hopeless_dials());
        self.give_up_on(lost, &mut actions);
        actions
    }

    fn note_if_links_are_sick(&mut self) {
        let at_work = || self.peers.values().filter(|peer| peer.liveness.is_watched(self.now));
        let unsound = at_work().filter(|peer| peer.limp.limps(self.now) || peer.liveness.is_down);
        if at_work().any(|peer| peer.limp.has_limped_for_long(self.now))
            && unsound.count() > at_work().count() / 2
        {
            self.sick_until = self.now + IDLE_TIMEOUT;
        }
    }

    /// A dial usually gets [`DOWN_AFTER`], and requests wait behind it. That is not worth it for a node that is thought lost anyway,
    /// unless it shares a group with this one: no group goes by hearsay.
    fn hopeless_dials(&self) -> impl Iterator<Item = NodeId> {
        let unanswered = self.peers.iter().filter(|(_, peer)| {
            !peer.liveness.is_down
                && !peer.has_connection
                && peer.main_silence(self.now, self.strain) >= RETRY
        });
        unanswered
            .map(|(node, _)| *node)
            .filter(|it| self.is_thought_lost(*it) && !self.has_common_group(*it))
    }

    /// Whether `node` is dialled only by [`dial_an_unneeded_peer`](Self::dial_an_unneeded_peer).
    pub fn waits_its_turn(&self, node: NodeId) -> bool {
        self.now - self.regained_at >= RECENT
            && self.peers.get(&node).is_some_and(|it| !it.has_connection && it.liveness.is_unneeded(self.now))
    }

    /// A node that is cut off comes to have many peers that are down and that nothing needs. They are dialled only to notice
    /// that the cut has healed, which any would show. So they take turns until one answers.
    fn dial_an_unneeded_peer(&mut self) -> Option<NodeId> {
        let now = self.now;
        if self.peers.values().any(|peer| now - peer.turn_at < BACKOFF) {
            return None;
        }
        let unneeded = self
            .peers
            .iter_mut()
            .filter(|(_, it)| it.liveness.is_unneeded(now) && it.liveness.is_wanted(now));
        let (node, peer) = unneeded.min_by_key(|(_, peer)| peer.turn_at)?;
        peer.turn_at = now;
        Some(*node)
    }

    /// A peer lags if it has just been silent for long, or if what comes from it is old. Time in which either node was short of
    /// the processor does not count. That is for the controller, which can tell one starved node from a starved cluster.
    ///
    /// Returns whether a link has begun to seem sick.
    fn judge_lag(&mut self, received_bytes: impl Fn(NodeId) -> u64) -> bool {
        let (now, mut is_alarmed) = (self.now, false);
        let usual = latency::longest_usual(self.connected().map(|node| self.delays(node).0));
        let at_work = self.peers.values().filter(|peer| peer.liveness.is_watched(now));
        self.is_lagging = lag::is_accused_by_most(at_work.map(|peer| &peer.lag));
        self.first_with_long_frames.take_if(|(_, seen_at)| now - *seen_at >= IDLE_TIMEOUT);
        for (&node, peer) in &mut self.peers {
            peer.inflow.observe(now, received_bytes(node));
            let (is_wide, unexcused) = (peer.inflow.is_wide(now), now - self.busy_at.max(peer.busy_at));
            let patience = if is_wide { PATIENCE_WHEN_FULL } else { DOWN_AFTER };
            let round_trip = peer.latency.take_longest_round_trip().min(unexcused);
            let mut is_late = !is_wide && round_trip >= usual.max(DOWN_AFTER + peer.latency.allowance());
            if peer.inflow.frame_time(now).min(unexcused) >= patience {
                // Where all links are narrow, each leader in turn would be deposed before its first large entry had crossed.
                let (first, seen_at) = self.first_with_long_frames.get_or_insert((node, now));
                (is_late, *seen_at) = (is_late || !is_wide || *first == node, now);
            }
            let is_silent =
                peer.is_long_silent(now, self.strain) && (peer.has_connection || !peer.liveness.is_down);
            let is_lost = !std::mem::replace(&mut peer.was_long_silent, is_silent) && is_silent;
            if peer.lag.judge(now, is_lost || is_late) && !is_lost && !peer.liveness.is_down {
                self.changed.push(node);
            }
            // It warns its clients once it hears that, and a repeated ping passes the queue.
            peer.owes_repeat |= peer.has_connection && !peer.liveness.is_down && peer.lag.take_word(now);
            let has_stalled = peer.main_silence(now, self.strain).min(unexcused) >= BACKOFF
                && now - peer.pings.answered_at() < BACKOFF;
            let is_sick = !peer.liveness.is_down && (is_late || has_stalled || peer.lag.accuses_me);
            is_alarmed |= is_sick && peer.padding.raise_alarm(now);
        }
        is_alarmed
    }

    /// Tries the links that groups and clients depend on, but for those that are known to be sick. Returns their peers.
    fn pad_sound_links(&mut self) -> Vec<NodeId> {
        let (now, mut padded) = (self.now, Vec::new());
        for (node, peer) in &mut self.peers {
            let is_needed = peer.liveness.has_common_group(now) || self.voters.contains(node);
            let is_sound = peer.has_connection
                && !peer.liveness.is_down
                && !peer.lag.accuses_me
                && !peer.lag.is_lagging();
            padded.extend((is_needed && is_sound && peer.padding.ask(now)).then_some(*node));
        }
        padded.iter().for_each(|node| _ = self.want(*node, Interest::Raft));
        padded
    }

    fn give_up_on(&mut self, lost: Vec<NodeId>, actions: &mut Vec<(NodeId, Action)>) {
        if lost.is_empty() {
            return;
        }
        for node in lost {
            self.set_down(node, true);
            actions.push((node, Action::Discard));
        }
        actions.extend(self.check_for_isolation().into_iter().map(|node| (node, Action::Contact)));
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

    pub(super) fn set_down(&mut self, node: NodeId, is_down: bool) {
        let Some(peer) = self.peers.get_mut(&node).filter(|it| it.liveness.is_down != is_down) else {
            return;
        };
        (peer.liveness.is_down, peer.changed_at) = (is_down, self.now);
        self.is_watching = true;
        self.changed.push(node);
        if is_down {
            self.losses += 1;
            self.suspect_zone_of(node);
        } else {
            self.regained_at = self.now;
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
