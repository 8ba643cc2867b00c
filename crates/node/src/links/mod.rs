//! Connections to other nodes.
//!
//! A link is made when there is something to say, and dropped when neither side has cared for a while, so
//! there is no all-to-all. Liveness is judged here, once for each pair of nodes, however many groups they
//! share. A reset connection is believed at once, which is what makes failover after a crash quick.

mod delay;
mod handshake;
mod link;
mod parcels;
mod pulse;
mod sync_timer;
mod upkeep;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tidelog_consensus::Peers;
use tidelog_control::Map;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{Founding, NodeFrame, Receipt, Verdict};
use tidelog_protocol::{Address, FastMap, Instant, LogId, Member, NodeId, marks};
use tidelog_storage::Mark;

use self::link::Link;
use self::pulse::Interest;
use self::sync_timer::SyncTimer;
use crate::budget::Budget;
use crate::message::{Envelope, PeerMessage};

/// How much may be queued for a peer, beyond the limit for records, before nothing is.
const OTHER_MESSAGES_BYTES: usize = 24 << 20;
/// Longer than the wait between two probes.
const TURNING_AWAY_COUNTS_FOR: Duration = Duration::from_secs(2);

/// Something that the groups which share a peer must hear.
#[derive(Clone, Copy, Debug)]
pub(crate) enum LinkEvent {
    /// It has come into reach or gone out of it, or has begun or ceased to be slow.
    Health(NodeId),
    /// It is in a boot that has not been seen before.
    Restarted(NodeId),
}

#[derive(Clone, Copy)]
enum Conn {
    /// The other side has yet to say hello. If this side dialled a known node, this is whom it expects.
    Dialled(Option<NodeId>),
    Accepted,
    Established(NodeId),
}

pub(crate) struct Links {
    me: Member,
    now: Instant,
    /// How this node's cluster was founded, once it has one.
    pub founding: Option<Founding>,
    links: BTreeMap<NodeId, Link>,
    conns: FastMap<ConnId, Conn>,
    /// The links that have something to do in the next flush.
    busy: Vec<NodeId>,
    /// Those that hold only relayed messages, which wait for the next [round](crate::cadence).
    relaying: Vec<NodeId>,
    has_rounds: bool,
    /// Whether no link needs to be looked at before the next of the node's chores.
    is_calm: bool,
    /// What all the links hold. It may be too high until the next tick.
    waiting_bytes: usize,
    pub budget: Budget,
    /// The nodes that the map says are slow.
    shunned: BTreeSet<NodeId>,
    /// Those that it says have stopped reporting.
    silent: BTreeSet<NodeId>,
    /// The metadata group's, by the map.
    voters: Vec<NodeId>,
    /// Those that this node found slow at its last report.
    accused: Vec<NodeId>,
    seed_dial: Option<ConnId>,
    /// Messages that this node has sent itself.
    pub to_self: VecDeque<PeerMessage>,
    pub events: VecDeque<LinkEvent>,
    /// This node's mark as of its last Raft message. Later writes promised nothing, and advertising them
    /// would have idle nodes saving each other's marks for ever.
    mark: Mark,
    spoke_raft: bool,
    pub syncs: SyncTimer,
    /// The latest mark of each peer, to be shown to it when it next connects.
    pub witnessed: BTreeMap<NodeId, Mark>,
}

impl Links {
    pub fn new(
        now: Instant,
        me: Member,
        mark: Mark,
        witnessed: BTreeMap<NodeId, Mark>,
        budget: Budget,
    ) -> Self {
        Self {
            me,
            now,
            founding: None,
            links: BTreeMap::new(),
            conns: FastMap::default(),
            busy: Vec::new(),
            relaying: Vec::new(),
            has_rounds: false,
            is_calm: true,
            waiting_bytes: 0,
            budget,
            shunned: BTreeSet::new(),
            silent: BTreeSet::new(),
            voters: Vec::new(),
            accused: Vec::new(),
            seed_dial: None,
            to_self: VecDeque::new(),
            events: VecDeque::new(),
            mark,
            spoke_raft: false,
            syncs: SyncTimer::default(),
            witnessed,
        }
    }

    pub fn set_time(&mut self, now: Instant) {
        self.now = now;
    }

    pub fn is_reachable(&self, node: NodeId) -> bool {
        self.links.get(&node).is_none_or(|link| link.pulse.reachable)
    }

    /// Whether `node` has owed an answer for a while. That is too little to give up on it, but another is
    /// the better bet.
    pub fn is_overdue(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.pulse.is_overdue(self.now))
    }

    /// `node` could find nobody to deal with an errand. It may be cut off from those that this node needs.
    pub fn on_turned_away(&mut self, node: NodeId) {
        self.links.entry(node).and_modify(|link| link.turned_away_at = Some(self.now));
    }

    /// When it last did so, if that was lately.
    pub fn turned_away_at(&self, node: NodeId) -> Option<Instant> {
        self.links.get(&node)?.turned_away_at.filter(|at| self.now - *at < TURNING_AWAY_COUNTS_FOR)
    }

    pub fn is_connected(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(Link::is_connected)
    }

    /// Whether the map says that `node` is slow, or it says itself that its disk has stalled. One that the map
    /// says is silent counts too, until it answers here. The map may be old, so it is still tried as a last
    /// resort.
    pub fn is_slow(&self, node: NodeId) -> bool {
        self.is_presumed_dead(node) || self.shunned.contains(&node) || self.has_stalled(node)
    }

    /// The peers that are connected and answering.
    pub fn connected(&self) -> impl Iterator<Item = NodeId> {
        self.links.iter().filter(|(_, link)| link.is_connected()).map(|(node, _)| *node)
    }

    /// The peers that have been much slower than the others ever since the last call, and the others.
    pub fn take_verdicts(&mut self) -> (Vec<NodeId>, Vec<NodeId>) {
        let is_suspect = |node| self.shunned.contains(node) || self.accused.contains(node);
        let links = self.links.iter_mut();
        let findings = links.filter_map(|(node, link)| Some((*node, link.delay.take(is_suspect(node))?)));
        let (slow, quick) = delay::outliers(findings.collect());
        self.accused.clone_from(&slow);
        (slow, quick)
    }

    pub fn owns(&self, conn: ConnId) -> bool {
        self.conns.contains_key(&conn)
    }

    pub fn peer_on(&self, conn: ConnId) -> Option<NodeId> {
        if let Conn::Established(node) = self.conns.get(&conn)? { Some(*node) } else { None }
    }

    /// Keeps an eye on `node` for the next few seconds.
    pub fn watch(&mut self, node: NodeId) {
        if node != self.me.id {
            self.link(node, Interest::Shared);
        }
    }

    pub fn has_room_to_relay(&self, node: NodeId) -> bool {
        self.links.get(&node).map_or(0, Link::waiting_bytes) < self.budget.relayed_to_one_peer()
            && self.waiting_bytes < self.budget.for_all_peers()
    }

    /// Bulky messages go to a peer one at a time, since Raft's must wait behind them.
    pub fn admit_bulk(&mut self, node: NodeId, bytes: usize) -> bool {
        self.links.get_mut(&node).is_none_or(|link| link.admit_bulk(bytes))
            || !marks::rule("bulky answers are relayed one at a time")
    }

    /// The memory held by what waits to be sent.
    pub fn waiting_bytes(&self) -> usize {
        self.waiting_bytes
    }

    /// Queues `message` for the next flush. It is dropped if `to` cannot take it.
    pub fn post(&mut self, to: NodeId, message: PeerMessage) {
        if to == self.me.id {
            return self.to_self.push_back(message);
        }
        let carries_records = matches!(&message, PeerMessage::Raft(_, raft) if raft.carries_records());
        let limit =
            self.budget.records_for_one_peer() + if carries_records { 0 } else { OTHER_MESSAGES_BYTES };
        let interest = match &message {
            PeerMessage::Raft(..) => Interest::Raft,
            PeerMessage::Answer(
                _,
                NodeFrame::Receipt(Receipt { verdict: Verdict::Committed { .. }, .. }),
            ) => Interest::Receipt,
            _ => Interest::Message,
        };
        let link = self.link(to, interest);
        if !link.pulse.reachable {
            return;
        }
        if link.waiting_bytes() > limit {
            return marks::reached("congested link dropped a message");
        }
        let before = link.outbox.len();
        link.outbox.add(&message);
        link.posted_bytes += link.outbox.len() - before;
        self.waiting_bytes += link.outbox.len() - before;
        if !(self.has_rounds() && matches!(message, PeerMessage::Errand(_) | PeerMessage::Answer(..))) {
            self.busy.extend((self.busy.last() != Some(&to)).then_some(to));
        } else if before == 0 {
            self.relaying.push(to);
        }
    }

    /// Whether the cluster is large enough for work to be done in [rounds](crate::cadence).
    pub fn has_rounds(&self) -> bool {
        self.has_rounds
    }

    pub fn holds_relayed(&self) -> bool {
        !self.relaying.is_empty()
    }

    /// Has the next flush send what was relayed since the last round.
    pub fn release_relayed(&mut self) {
        self.busy.append(&mut self.relaying);
    }

    fn link(&mut self, node: NodeId, interest: Interest) -> &mut Link {
        let link = self.links.entry(node).or_insert_with(|| {
            self.busy.push(node);
            Link::new(self.now)
        });
        link.pulse.want(self.now, interest);
        self.is_calm &= !link.pulse.is_alert(self.now);
        link
    }

    /// Takes note of an envelope from `from`. Returns whether what it holds is meant for this boot.
    pub fn on_envelope(&mut self, from: NodeId, envelope: &Envelope) -> bool {
        let Some(link) = self.links.get_mut(&from) else { return false };
        if envelope.to != self.mark.boot || Some(envelope.mark.boot) != link.boot {
            return false;
        }
        link.pulse.on_heard(self.now, envelope.hears_you);
        envelope.timing.iter().for_each(|timing| link.delay.on_timing(self.now, timing));
        if envelope.ping {
            link.owes_envelope = true;
            self.busy.push(from);
        }
        let held = self.witnessed.entry(from).or_insert(envelope.mark);
        if held.boot != envelope.mark.boot || held.write < envelope.mark.write {
            *held = envelope.mark;
        }
        if envelope.hears_you {
            self.set_reachable(from, true);
        }
        true
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        let Some(Conn::Established(node) | Conn::Dialled(Some(node))) = self.conns.remove(&conn) else {
            return;
        };
        let Some(link) = self.links.get_mut(&node) else { return };
        link.on_closed(self.now, conn);
        if link.conns.is_empty() && link.pulse.is_wanted(self.now) {
            self.set_reachable(node, false);
            self.busy.push(node);
        }
    }

    pub fn close(&mut self, conn: ConnId, net: &mut dyn Network) {
        net.close(conn);
        self.on_closed(conn);
    }

    fn set_reachable(&mut self, node: NodeId, reachable: bool) {
        let Some(link) = self.links.get_mut(&node).filter(|link| link.pulse.reachable != reachable) else {
            return;
        };
        let address = link.address.as_ref().map(Address::as_str);
        tracing::info!(peer = %node, address, reachable, "link changed");
        link.pulse.reachable = reachable;
        self.is_calm = false;
        link.outbox.clear();
        self.events.push_back(LinkEvent::Health(node));
    }

    /// Sends each peer everything that is due to it.
    pub fn flush(&mut self, mark: Mark, map: &Map, net: &mut dyn Network) {
        if std::mem::take(&mut self.spoke_raft) {
            self.mark = mark;
        }
        while let Some(node) = self.busy.pop() {
            let Some(link) = self.links.get_mut(&node) else { continue };
            let (Some(&conn), Some(to)) = (link.conns.last(), link.boot) else {
                self.dial_if_due(node, map, net);
                continue;
            };
            let ping = link.pulse.take_ping(self.now);
            if !(ping | std::mem::take(&mut link.owes_envelope)) && link.outbox.is_empty() {
                continue;
            }
            let disk = self.syncs.times(self.now, self.shunned.contains(&self.me.id));
            let envelope = Envelope {
                mark: self.mark,
                to,
                hears_you: link.pulse.hears_it(self.now),
                ping,
                map_index: map.index(),
                timing: link.delay.timing_to_send(self.now, disk),
            };
            self.waiting_bytes -= link.waiting_bytes();
            link.outbox.send(envelope, conn, net);
            (link.backlog, link.told) = (net.backlog(conn), Some((self.mark, self.now)));
            self.waiting_bytes += link.backlog;
        }
    }

    fn address_of(&self, node: NodeId, map: &Map) -> Option<Address> {
        let founder = || self.founding.as_ref()?.voters.iter().find(|voter| voter.id == node);
        let mapped = map.member(node).or_else(founder).map(|member| member.address.clone());
        mapped.or_else(|| self.links.get(&node)?.address.clone())
    }
}

impl Peers for Links {
    fn is_reachable(&self, node: NodeId) -> bool {
        Links::is_reachable(self, node)
    }

    fn is_slow(&self, node: NodeId) -> bool {
        Links::is_slow(self, node)
    }

    fn has_stalled(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.delay.is_stalled())
    }

    fn sync_time(&self, node: NodeId) -> Duration {
        match self.links.get(&node) {
            _ if node == self.me.id => self.syncs.last_known(self.now),
            link => link.map(|link| link.delay.peer_sync_time()).unwrap_or_default(),
        }
    }

    fn round_trip(&self, node: NodeId) -> Duration {
        self.links.get(&node).map(|link| link.delay.round_trip()).unwrap_or_default()
    }

    fn send(&mut self, to: NodeId, log: LogId, message: tidelog_consensus::Message) {
        self.spoke_raft = true;
        self.post(to, PeerMessage::Raft(log, message));
    }
}
