//! Connections to other nodes.
//!
//! A link is made when there is something to say, and dropped when neither side has cared for a while, so
//! there is no all-to-all. Liveness is judged here, once for each pair of nodes, however many groups they
//! share. A reset connection is believed at once, which is what makes failover after a crash quick.

mod delay;
mod frame_buffers;
mod handshake;
mod health;
mod link;
mod pulse;
mod sending;
mod sync_timer;
mod upkeep;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tidelog_consensus::Peers;
use tidelog_control::Map;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::Bootstrap;
use tidelog_protocol::{Address, FastMap, Instant, LogId, Member, NodeId};
use tidelog_storage::Watermark;

use self::link::Link;
use self::pulse::Interest;
use self::sync_timer::SyncTimer;
use crate::budget::Budget;
use crate::message::{Envelope, PeerMessage, Sighting};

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
    /// How this node's cluster was bootstrapped, once it has one.
    pub bootstrap: Option<Bootstrap>,
    links: BTreeMap<NodeId, Link>,
    conns: FastMap<ConnId, Conn>,
    /// The links that have something to do in the next flush.
    busy: Vec<NodeId>,
    /// Those that hold only relayed messages, which wait for the next [round](crate::cadence).
    relaying: Vec<NodeId>,
    has_rounds: bool,
    /// Whether no link needs to be looked at before the node's next maintenance.
    is_calm: bool,
    /// What all the links hold. It may be too high until the next tick.
    waiting_bytes: usize,
    pub budget: Budget,
    /// The nodes that the map says are slow.
    quarantined: BTreeSet<NodeId>,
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
    /// This node's watermark as of its last Raft message. Later writes promised nothing, and advertising them
    /// would have idle nodes saving each other's watermarks for ever.
    watermark: Watermark,
    spoke_raft: bool,
    pub syncs: SyncTimer,
    /// The latest watermark of each peer, to be shown to it when it next connects.
    pub peer_watermarks: BTreeMap<NodeId, Sighting>,
    /// Some peer's boot has changed since those were last saved.
    pub has_unsaved_boots: bool,
    /// How far this node's map has got.
    map_index: u64,
}

impl Links {
    pub fn new(
        now: Instant,
        me: Member,
        watermark: Watermark,
        peer_watermarks: BTreeMap<NodeId, Sighting>,
        budget: Budget,
    ) -> Self {
        Self {
            me,
            now,
            bootstrap: None,
            links: BTreeMap::new(),
            conns: FastMap::default(),
            busy: Vec::new(),
            relaying: Vec::new(),
            has_rounds: false,
            is_calm: true,
            waiting_bytes: 0,
            budget,
            quarantined: BTreeSet::new(),
            silent: BTreeSet::new(),
            voters: Vec::new(),
            accused: Vec::new(),
            seed_dial: None,
            to_self: VecDeque::new(),
            events: VecDeque::new(),
            watermark,
            spoke_raft: false,
            syncs: SyncTimer::default(),
            peer_watermarks,
            has_unsaved_boots: false,
            map_index: 0,
        }
    }

    pub fn set_time(&mut self, now: Instant) {
        self.now = now;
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
        if envelope.to != self.watermark.boot || Some(envelope.watermark.boot) != link.boot {
            return false;
        }
        link.pulse.on_heard(self.now, envelope.hears_you);
        envelope.timing.iter().for_each(|timing| link.delay.on_timing(self.now, timing));
        if envelope.ping {
            link.owes_envelope = true;
            self.busy.push(from);
        }
        let Envelope { watermark, .. } = *envelope;
        match (self.peer_watermarks.get_mut(&from), &link.address) {
            (Some(held), _) if held.watermark.boot == watermark.boot => {
                held.watermark.write = held.watermark.write.max(watermark.write)
            }
            (_, Some(address)) => {
                self.peer_watermarks.insert(from, Sighting { watermark, address: address.clone() });
                self.has_unsaved_boots = true;
            }
            (_, None) => unreachable!("a link is established by a hello, which has an address"),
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

    fn address_of(&self, node: NodeId, map: &Map) -> Option<Address> {
        let bootstrap_node = || self.bootstrap.as_ref()?.voters.iter().find(|voter| voter.id == node);
        let mapped = map.member(node).or_else(bootstrap_node).map(|member| member.address.clone());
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

    fn was_lately_lost(&self, node: NodeId) -> bool {
        Links::was_lately_lost(self, node)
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
