//! Looking over all the links, as time passes and as the map changes.

use tidelog_control::Map;
use tidelog_protocol::NodeId;
use tidelog_protocol::net::Network;

use super::{Interest, LinkEvent, Links};

/// How many peers a quarantined node keeps talking to.
const OBSERVERS: usize = 8;
/// How many peers are dialled at a time only to be shown their watermarks.
const SHOWINGS: usize = 4;

impl Links {
    /// Whether [`tick`](Self::tick) can wait for a second or so.
    pub fn is_calm(&self) -> bool {
        self.is_calm
    }

    /// This node has itself been asleep, so its peers' silence means nothing.
    pub fn forgive_all(&mut self) {
        self.links.values_mut().for_each(|link| link.pulse.forgive(self.now));
    }

    /// Checks the calm links that are due. Doing all at once makes it one wake-up, however many they are.
    pub fn check_calm(&mut self) {
        self.links.values_mut().for_each(|link| link.pulse.check_if_due(self.now));
    }

    /// Judges silences, gives up on stalled connections, and drops links that nobody needs.
    pub fn tick(&mut self, net: &mut dyn Network) {
        let (now, own_write_time) = (self.now, self.syncs.last_known(self.now));
        let (mut silent, mut closing) = (Vec::new(), Vec::new());
        (self.is_calm, self.waiting_bytes) = (true, 0);
        for (node, link) in &mut self.links {
            link.backlog = link.conns.last().map_or(0, |conn| net.backlog(*conn));
            self.waiting_bytes += link.waiting_bytes();
            self.is_calm &= !link.pulse.is_alert(now) && link.waiting_bytes() == 0;
            silent.extend((link.pulse.reachable && link.pulse.is_silent(now)).then_some(*node));
            closing.extend(link.take_overdue_dial(now));
            if link.pulse.has_stalled(now) || link.pulse.is_idle(now) {
                closing.extend(&link.conns);
            }
            if link.delay.judge_disk(now, own_write_time) {
                tracing::info!(peer = %node, stalled = link.delay.is_stalled(), "a peer's disk changed");
                self.events.push_back(LinkEvent::Health(*node));
            }
            link.owes_envelope |= link.should_tell(now, self.watermark);
            let has_work = link.owes_envelope || link.pulse.needs_ping(now) || link.should_dial(now);
            self.busy.extend(has_work.then_some(*node));
        }
        if !silent.is_empty() {
            self.check_for_isolation();
        }
        silent.into_iter().for_each(|node| self.set_reachable(node, false));
        closing.into_iter().for_each(|conn| self.close(conn, net));
        self.links.retain(|_, link| !link.pulse.is_idle(now) || link.dialling.is_some());
    }

    /// A peer has fallen silent, and it may be this node that is cut off. Calm links would hide that for long,
    /// and clients would be kept waiting here. So the voters are checked now, and all if no other is being heard.
    fn check_for_isolation(&mut self) {
        let mut doubted = self.voters.clone();
        if !self.links.values().any(|link| link.pulse.is_confirmed(self.now)) {
            doubted.extend(self.connected());
        }
        doubted.into_iter().for_each(|node| self.check(node));
    }

    /// Whether it is in touch with the heart of the cluster, as far as it knows.
    pub fn reaches_most_voters(&self) -> bool {
        self.voters.iter().filter(|voter| !self.is_reachable(**voter)).count()
            <= self.voters.len().saturating_sub(1) / 2
    }

    /// Whether `node` is more likely out of reach than not.
    pub fn seems_lost(&self, node: NodeId) -> bool {
        !self.is_reachable(node) || self.is_overdue(node) || self.is_presumed_dead(node)
    }

    /// Whether the map says that `node` is silent, and it has not answered here.
    pub(super) fn is_presumed_dead(&self, node: NodeId) -> bool {
        self.silent.contains(&node) && node != self.me.id && !self.is_connected(node)
    }

    /// Finds out at once whether `node` answers.
    pub fn check(&mut self, node: NodeId) {
        if node != self.me.id {
            self.link(node, Interest::Message);
        }
    }

    /// Dials peers that have restarted since their watermarks were taken. A watermark may expose a rollback, and the
    /// peer then has to catch up. Left alone, the two would next meet when work is moved off a dead node, which is
    /// just when it could not.
    pub fn show_old_watermarks(&mut self, map: &Map) {
        let has_restarted = |node, boot| map.node(node).is_some_and(|it| it.boot != boot && !it.superseded);
        let due =
            self.peer_watermarks.iter().filter(|(node, seen)| has_restarted(**node, seen.watermark.boot));
        let due = due.map(|(node, _)| *node).filter(|node| !self.seems_lost(*node)).take(SHOWINGS);
        due.collect::<Vec<_>>().into_iter().for_each(|node| self.check(node));
    }

    /// A quarantined node has no work to be judged by. So it keeps a few peers timing it, and stays quarantined for
    /// as long as it is slow.
    pub fn stay_under_observation(&mut self) {
        if self.quarantined.contains(&self.me.id) {
            let observers: Vec<_> = self.connected().take(OBSERVERS).collect();
            observers.into_iter().for_each(|node| _ = self.link(node, Interest::Raft));
        }
    }

    /// Takes the map's word for which nodes are slow or silent, which vote, and how many there are.
    pub fn follow(&mut self, map: &Map, rounds_from_nodes: usize) {
        self.has_rounds = map.nodes().len() >= rounds_from_nodes;
        self.map_index = map.index();
        map.voters().clone_into(&mut self.voters);
        for (held, latest) in [(&mut self.quarantined, map.slow()), (&mut self.silent, map.silent())] {
            if held != latest {
                self.events.extend(held.symmetric_difference(latest).copied().map(LinkEvent::Health));
                held.clone_from(latest);
            }
        }
    }
}
