//! Connections to peers, and what arrives on them.

use std::collections::VecDeque;

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::Bootstrap;
use tidelog_protocol::{Address, NodeId, Version, codec};

use super::{PeerEvent, Peers};
use crate::message::{ANY_SEED, Channel, Envelope, Fragment, Hello, PeerMessage};
use crate::transport::Event;

impl Peers {
    /// Gives the message that this fragment completes.
    pub fn on_fragment(&mut self, from: NodeId, fragment: Fragment) -> Option<PeerMessage> {
        let encoded = self.transfers.on_fragment(self.now, from, fragment)?;
        codec::decode(&encoded)
            .inspect_err(|_| tracing::warn!(peer = %from, "a snapshot arrived unreadable"))
            .ok()
    }

    pub fn join(&mut self, bootstrap: Bootstrap) {
        self.transport.bootstrap = Some(bootstrap);
    }

    pub fn set_version(&mut self, version: Version) {
        self.transport.version = version;
    }

    pub fn dial_seed(&mut self, address: &Address, net: &mut dyn Network) {
        self.transport.dial_seed(address, net).into_iter().for_each(|node| self.watch(node));
    }

    /// Asks whoever is at `address` whether it has a cluster, or else for its seeds. No link comes of it.
    pub fn dial_any_seed(&mut self, address: &Address, net: &mut dyn Network) -> ConnId {
        self.transport.open(address, Some(ANY_SEED), net)
    }

    pub fn on_greeted(&mut self, conn: ConnId) {
        self.transport.on_greeted(conn);
    }

    pub fn on_hello(&mut self, conn: ConnId, hello: &Hello, net: &mut dyn Network) {
        self.transport.on_hello(conn, hello, net);
        self.follow_transport();
    }

    /// Returns whether what the envelope holds is meant for this boot.
    pub fn on_envelope(&mut self, (from, channel): (NodeId, Channel), envelope: &Envelope) -> bool {
        let is_current = self.transport.on_envelope(from, envelope);
        if is_current {
            self.detector.on_heartbeat(from, channel, &envelope.heartbeat);
        }
        if channel == Channel::Control && envelope.heartbeat.pong {
            self.transport.on_control_pong(from);
        }
        if is_current && envelope.heartbeat.ping {
            self.transport.wake(from);
        }
        is_current
    }

    pub fn on_deputy(&mut self, from: NodeId) {
        self.detector.on_deputy(from);
    }

    /// Part of a frame has come on `conn`.
    pub fn on_bytes(&mut self, conn: ConnId) {
        if let Some((from, channel)) = self.transport.channel_on(conn)
            && self.detector.on_bytes(from, channel)
        {
            self.transport.wake(from);
        }
    }

    pub fn close(&mut self, conn: ConnId, net: &mut dyn Network) {
        net.close(conn);
        self.on_closed(conn);
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.transport.on_closed(conn);
        self.follow_transport();
    }

    pub(super) fn follow_transport(&mut self) {
        while let Some(event) = self.transport.next_event() {
            match event {
                Event::Met(node) => self.check(node),
                Event::Connected(node) => self.detector.on_connected(node),
                Event::Restarted(node) => {
                    self.transfers.on_restarted(node);
                    self.restarted.push(node);
                }
                Event::Disconnected(node) if self.detector.on_disconnected(node) => {
                    self.transport.discard(node);
                    if !self.detector.waits_its_turn(node) {
                        self.transport.wake(node);
                    }
                }
                Event::Disconnected(_) => {}
            }
        }
    }

    /// The messages that this node has sent itself.
    pub fn take_own_messages(&mut self) -> VecDeque<PeerMessage> {
        std::mem::take(&mut self.to_self)
    }

    pub fn next_event(&mut self) -> Option<PeerEvent> {
        if let Some(node) = self.restarted.pop() {
            return Some(PeerEvent::Restarted(node));
        }
        let node = self.detector.next_changed()?;
        self.transport.set_lagging(node, self.detector.is_lagging(node));
        let (address, status) = (self.transport.address_of(node), self.detector.status(node));
        if let Some(address) = address {
            tracing::info!(peer = %node, %address, ?status, "a peer's status changed");
        }
        Some(PeerEvent::Health(node))
    }

    /// Whether the last flush left records that a link may have room for by now. It says so only once.
    pub fn take_has_records_to_release(&mut self) -> bool {
        std::mem::take(&mut self.has_records_to_release)
    }

    /// Whether there are messages or events to take.
    pub fn has_news(&self) -> bool {
        !self.to_self.is_empty() || !self.restarted.is_empty() || self.detector.has_changes()
    }
}
