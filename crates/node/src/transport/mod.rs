//! Connections to other nodes: dialling, the handshake, and putting messages in envelopes.
//!
//! A link is made when there is something to say, so there is no all-to-all. The transport has no opinion of any
//! peer, and no timetable: it is told whom to dial, when to send and whom to drop.

pub(crate) mod bundle;
mod control;
mod direct;
mod fragments;
mod handshake;
mod lanes;
mod link;
mod outbox;
#[cfg(test)]
mod tests;
mod thin;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::timing::BACKOFF;
use tidelog_protocol::wire::Bootstrap;
use tidelog_protocol::{Address, BootId, FastMap, Instant, Member, NodeId, PartitionId, Version, marks};
use tidelog_storage::Watermark;

pub(crate) use self::direct::Ends;
pub(crate) use self::fragments::Transfers;
use self::lanes::Lane;
use self::link::Link;
use crate::message::{Channel, Envelope, Heartbeat, PeerMessage, Sighting};

/// What has happened to a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Event {
    /// A node of this cluster has said hello, and can be dialled by name from now on.
    Met(NodeId),
    Connected(NodeId),
    /// It is in a boot that has not been seen before.
    Restarted(NodeId),
    /// It has no main connection left, or a dial has failed.
    Disconnected(NodeId),
}

#[derive(Clone, Copy)]
enum Conn {
    /// The other side has yet to say hello. If this side dialled a known node, this is whom it expects.
    Dialled(Option<NodeId>),
    DialledControl(NodeId),
    Accepted,
    Established(NodeId, Channel),
}

pub(crate) struct Transport {
    me: Member,
    now: Instant,
    /// How this node's cluster was bootstrapped, once it has one. Nodes of other clusters are refused.
    pub bootstrap: Option<Bootstrap>,
    /// This node's, as its envelopes give it.
    pub watermark: Watermark,
    /// The latest of each peer, to be shown to it when it next connects.
    pub peer_watermarks: BTreeMap<NodeId, Sighting>,
    /// The nodes that it never links with again.
    pub shut_out: BTreeSet<NodeId>,
    /// Some peer's boot has changed since those were last saved.
    pub has_unsaved_boots: bool,
    /// How far this node's map has got.
    pub map_index: u64,
    pub stamp: u32,
    /// The cluster version that it writes at.
    pub version: Version,
    /// The size of all the writes that have left in bundles, and of those bundles.
    pub bundled_bytes: (u64, u64),
    links: FastMap<NodeId, Link>,
    conns: FastMap<ConnId, Conn>,
    seed_dial: Option<ConnId>,
    /// The links that have something to do in the next flush.
    ready: Vec<NodeId>,
    /// Those that have records which the network is yet to take.
    loaded: BTreeSet<NodeId>,
    /// What all the links hold. It may be too high until the next tick.
    waiting_bytes: usize,
    events: VecDeque<Event>,
}

impl Transport {
    pub fn new(me: Member, now: Instant, watermark: Watermark) -> Self {
        let (bootstrap, peer_watermarks, links, conns, seed_dial, ready, waiting_bytes, events) =
            Default::default();
        Self {
            me,
            now,
            bootstrap,
            watermark,
            peer_watermarks,
            shut_out: BTreeSet::new(),
            has_unsaved_boots: false,
            map_index: 0,
            stamp: 0,
            version: Version::NONE,
            bundled_bytes: (0, 0),
            links,
            conns,
            seed_dial,
            ready,
            loaded: BTreeSet::new(),
            waiting_bytes,
            events,
        }
    }

    pub fn set_time(&mut self, now: Instant) {
        self.now = now;
    }

    pub fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn owns(&self, conn: ConnId) -> bool {
        self.conns.contains_key(&conn)
    }

    /// The run that a peer is connected as.
    pub fn boot_of(&self, node: NodeId) -> Option<BootId> {
        self.links.get(&node).filter(|link| !link.conns.is_empty())?.boot
    }

    pub fn peer_on(&self, conn: ConnId) -> Option<NodeId> {
        Some(self.channel_on(conn)?.0)
    }

    /// The same, and which of that peer's connections it is.
    pub fn channel_on(&self, conn: ConnId) -> Option<(NodeId, Channel)> {
        if let Conn::Established(node, channel) = self.conns.get(&conn)? {
            Some((*node, *channel))
        } else {
            None
        }
    }

    /// All that has come on the main connections that `node` has now.
    pub fn received_bytes(&self, node: NodeId, net: &dyn Network) -> u64 {
        self.links.get(&node).map_or(0, |link| link.conns.iter().map(|conn| net.received_bytes(*conn)).sum())
    }

    /// Where `node` last said that it can be dialled.
    pub fn address_of(&self, node: NodeId) -> Option<&Address> {
        self.links.get(&node)?.address.as_ref()
    }

    /// The memory held by what waits to be sent to `node`.
    pub fn waiting_bytes_for(&self, node: NodeId) -> usize {
        self.links.get(&node).map_or(0, Link::waiting_bytes)
    }

    /// The same for all peers together.
    pub fn waiting_bytes(&self) -> usize {
        self.waiting_bytes
    }

    /// How long the oldest request for `partition` has waited for the link to `node`.
    pub fn queued_for(&self, node: NodeId, partition: PartitionId) -> std::time::Duration {
        let link = self.loaded.get(&node).and_then(|node| self.links.get(node));
        self.now - link.and_then(|link| link.waiting_since(Lane::Requests(partition))).unwrap_or(self.now)
    }

    /// Bulky messages go to a peer one at a time, since Raft's must wait behind them.
    pub fn admit_bulk(&mut self, node: NodeId, bytes: usize) -> bool {
        self.links.get_mut(&node).is_none_or(|link| link.admit_bulk(bytes))
    }

    /// Adds `message` to the next envelope for `to`, unless more than `limit_bytes` are waiting.
    pub fn enqueue(&mut self, to: NodeId, message: PeerMessage, limit_bytes: usize) {
        let link = self.links.entry(to).or_default();
        if link.bytes_ahead_of(self.now, &message) > limit_bytes {
            return marks::reached("congested link dropped a message");
        }
        self.waiting_bytes -= link.waiting_bytes();
        link.add(self.now, message);
        self.waiting_bytes += link.waiting_bytes();
        self.loaded.extend(link.is_loaded().then_some(to));
    }

    /// Says whether the main connection to `node` has seconds of records ahead of whatever it is given.
    pub fn set_lagging(&mut self, node: NodeId, is_lagging: bool) {
        self.links.entry(node).and_modify(|link| link.is_lagging = is_lagging);
    }

    /// Makes the next envelope on the main connection to `node` a large one.
    pub fn pad(&mut self, node: NodeId) {
        let Some(link) = self.links.get_mut(&node) else { return };
        self.waiting_bytes -= link.waiting_bytes();
        link.post(self.now, &PeerMessage::padding_for(node));
        link.padded = link.conns.last().copied();
        self.waiting_bytes += link.waiting_bytes();
    }

    /// Whether that has been done on the connection that is now sent on.
    pub fn is_padded(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.padded.as_ref() == link.conns.last())
    }

    /// Lists the links that have room for records which were waiting. Returns whether more may follow in the next turn.
    pub fn release_records(&mut self, map: &tidelog_control::Map, net: &dyn Network) -> bool {
        let (mut released, mut has_more) = (Vec::new(), false);
        self.loaded.retain(|node| {
            let Some(link) = self.links.get_mut(node) else { return false };
            self.waiting_bytes -= link.waiting_bytes();
            link.observe(self.now, net);
            if link.release(self.now, map) {
                released.push(*node);
                has_more |= link.holds_records();
            }
            self.waiting_bytes += link.waiting_bytes();
            link.is_loaded()
        });
        released.into_iter().for_each(|node| self.wake(node));
        has_more
    }

    /// Lists `node` for the next flush.
    pub fn wake(&mut self, node: NodeId) {
        if !std::mem::replace(&mut self.links.entry(node).or_default().is_ready, true) {
            self.ready.push(node);
        }
    }

    /// Has the bundles of all listed links made side by side. Writes are compressed unless their peer `is_near`, in this zone.
    pub fn seal_bundles(&mut self, is_near: impl Fn(NodeId) -> bool) {
        for node in &self.ready {
            if let Some(link) =
                self.links.get_mut(node).filter(|it| !it.conns.is_empty() && !it.bundler.is_empty())
            {
                link.bundler.crosses_zones = !is_near(*node);
                link.bundler.seal();
            }
        }
    }

    /// The next listed node. If it is connected, this also says whether anything waits for it.
    pub fn next_ready(&mut self) -> Option<(NodeId, Option<bool>)> {
        let node = self.ready.pop()?;
        let link = self.links.get_mut(&node).expect("a link is unlisted when it is forgotten");
        link.is_ready = false;
        Some((node, (!link.conns.is_empty()).then(|| link.has_mail())))
    }

    /// Sends a connected peer all that waits for it. Writes are compressed unless it `is_near`, in this zone.
    pub fn send(&mut self, node: NodeId, is_near: bool, heartbeat: Heartbeat, net: &mut dyn Network) {
        let Some(link) = self.links.get_mut(&node) else { return };
        let (Some(&conn), Some(to)) = (link.conns.last(), link.boot) else { return };
        self.waiting_bytes -= link.waiting_bytes();
        let Self { version, watermark, map_index, stamp, .. } = *self;
        link.bundler.crosses_zones = !is_near;
        link.seal_bundle(self.now);
        link.post_burst_ends(self.now);
        let (plain_bytes, sent_bytes) = std::mem::take(&mut link.bundled_bytes);
        self.bundled_bytes = (self.bundled_bytes.0 + plain_bytes, self.bundled_bytes.1 + sent_bytes);
        link.outbox.send(Envelope { version, watermark, to, map_index, heartbeat, stamp }, conn, net);
        (link.backlog, link.told) = (net.backlog(conn), Some((self.watermark, self.now)));
        link.owes_envelope = false;
        self.waiting_bytes += link.waiting_bytes();
    }

    /// Takes note of an envelope from `from`. Returns whether what it holds is meant for this boot.
    pub fn on_envelope(
        &mut self,
        from: NodeId,
        Envelope { watermark, to, heartbeat, .. }: &Envelope,
    ) -> bool {
        let link = self
            .links
            .get_mut(&from)
            .filter(|link| *to == self.watermark.boot && link.boot == Some(watermark.boot));
        let Some(Link { address: Some(address), thinness, .. }) = link else { return false };
        if let Some((sent_at_us, _)) = heartbeat.timing.as_ref().and_then(|timing| timing.echo) {
            thinness.on_echo(self.now, Instant(sent_at_us));
        }
        match self.peer_watermarks.get_mut(&from) {
            Some(held) if held.watermark.boot == watermark.boot => {
                held.watermark.write = held.watermark.write.max(watermark.write)
            }
            _ => {
                self.peer_watermarks
                    .insert(from, Sighting { watermark: *watermark, address: address.clone() });
                self.has_unsaved_boots = true;
            }
        }
        true
    }

    /// Gives up on overdue dials, and looks at what the network has taken.
    ///
    /// Two followers have nothing to say to each other, but each keeps the other's watermark. So each peer that
    /// `has_common_group` is told of a new one now and then.
    pub fn tick(&mut self, has_common_group: impl Fn(NodeId) -> bool, net: &mut dyn Network) {
        self.mind_control(&has_common_group, net);
        let (mut overdue, mut untold) = (Vec::new(), Vec::new());
        self.waiting_bytes = 0;
        for (&node, link) in &mut self.links {
            link.observe(self.now, net);
            link.control.observe(net);
            self.waiting_bytes += link.waiting_bytes();
            overdue.extend(link.take_overdue_dial(self.now));
            let is_stale =
                link.told.is_some_and(|(told, at)| told != self.watermark && self.now - at >= BACKOFF);
            link.owes_envelope |= is_stale && has_common_group(node);
            untold.extend(link.owes_envelope.then_some(node));
        }
        overdue.into_iter().for_each(|conn| self.close(conn, net));
        untold.into_iter().for_each(|node| self.wake(node));
    }

    /// Drops the messages that wait for `node`.
    pub fn discard(&mut self, node: NodeId) {
        self.links.entry(node).and_modify(Link::discard);
    }

    pub fn disconnect(&mut self, node: NodeId, net: &mut dyn Network) {
        let conns = self.links.get(&node).map(|link| link.conns.clone());
        conns.into_iter().flatten().for_each(|conn| self.close(conn, net));
    }

    pub fn disconnect_all(&mut self, net: &mut dyn Network) {
        let mut conns = Vec::from_iter(self.conns.keys().copied());
        conns.sort_unstable();
        conns.into_iter().for_each(|conn| self.close(conn, net));
    }

    pub fn forget(&mut self, node: NodeId, net: &mut dyn Network) {
        let Some(mut link) = self.links.remove(&node) else { return };
        self.ready.retain(|listed| *listed != node);
        let dialled = link.dialling.map(|(conn, _)| conn);
        link.conns
            .into_iter()
            .chain(dialled)
            .chain(link.control.take())
            .for_each(|conn| self.close(conn, net));
    }

    pub fn close(&mut self, conn: ConnId, net: &mut dyn Network) {
        net.close(conn);
        self.on_closed(conn);
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        match self.conns.remove(&conn) {
            Some(Conn::Established(node, Channel::Control) | Conn::DialledControl(node)) => {
                self.links.entry(node).and_modify(|link| link.control.on_closed(conn));
            }
            Some(Conn::Established(node, Channel::Main) | Conn::Dialled(Some(node)))
                if let Some(link) = self.links.get_mut(&node) =>
            {
                link.on_closed(self.now, conn);
                self.events.extend(link.conns.is_empty().then_some(Event::Disconnected(node)));
            }
            _ => {}
        }
    }
}
