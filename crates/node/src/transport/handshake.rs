//! From a fresh connection to an established link.
//!
//! The side that is dialled says nothing until it has the other's [`Hello`], and nothing else flows until both have
//! been heard. So by the time a node's votes or answers count, it has been shown its watermark.

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{Greeting, Role};
use tidelog_protocol::{Address, BootId, NodeId, marks};

use super::{Conn, Event, Link, Transport};
use crate::message::{Channel, GIVEN_UP, Hello, Sighting};

impl Transport {
    /// A connection has announced that it comes from a node.
    pub fn on_greeted(&mut self, conn: ConnId) {
        self.conns.insert(conn, Conn::Accepted);
    }

    /// Dials whoever is at `address`, giving up on the last such dial. If that is a peer already, it is named instead.
    pub fn dial_seed(&mut self, address: &Address, net: &mut dyn Network) -> Option<NodeId> {
        if let Some(earlier) = self.seed_dial.take().filter(|conn| self.peer_on(*conn).is_none()) {
            self.close(earlier, net);
        }
        let is_linked = |link: &Link| link.address.as_ref() == Some(address) && !link.conns.is_empty();
        let known = self.links.iter().find(|(_, link)| is_linked(link)).map(|(node, _)| *node);
        if known.is_none() {
            self.seed_dial = Some(self.open(address, None, net));
        }
        known
    }

    pub fn is_dialling_seed(&self) -> bool {
        self.seed_dial.is_some_and(|conn| self.was_dialled(conn))
    }

    pub fn is_seed_dial(&self, conn: ConnId) -> bool {
        self.seed_dial == Some(conn)
    }

    pub fn was_dialled(&self, conn: ConnId) -> bool {
        matches!(self.conns.get(&conn), Some(Conn::Dialled(_) | Conn::DialledControl(_)))
    }

    /// Dials `node`, unless that is under way or has just failed. The map cannot change while most voters have moved, so
    /// the map's address for it and the one that it last gave take turns.
    pub fn dial(&mut self, node: NodeId, mapped: Option<&Address>, is_urgent: bool, net: &mut dyn Network) {
        let bootstrapped = || self.bootstrap.as_ref()?.voters.iter().find(|voter| voter.id == node);
        let (known, heard) = (mapped.or_else(|| bootstrapped().map(|it| &it.address)), self.address_of(node));
        let tries_heard = self.links.get(&node).is_some_and(|link| link.tries_heard_address);
        let address = if tries_heard { heard.or(known) } else { known.or(heard) };
        if self.links.get(&node).is_some_and(|link| link.may_dial(self.now, is_urgent))
            && let Some(address) = address.cloned()
        {
            let conn = self.open(&address, Some(node), net);
            let (dialling, shown) = (Some((conn, self.now)), self.last_boot_of(node));
            let link = self.links.entry(node).or_default();
            (link.dialling, link.shown_boot) = (dialling, shown);
            (link.dialled_address, link.tries_heard_address) = (Some(address), !tries_heard);
        }
    }

    pub fn open(&mut self, address: &Address, expected: Option<NodeId>, net: &mut dyn Network) -> ConnId {
        let conn = net.dial(address);
        self.conns.insert(conn, Conn::Dialled(expected));
        net.send(conn, &Greeting::from(Role::Node));
        net.send(conn, &self.hello(expected));
        conn
    }

    pub fn hello(&self, to: Option<NodeId>) -> Hello {
        Hello {
            version: self.version,
            member: self.me.clone(),
            boot: self.watermark.boot,
            bootstrap: self.bootstrap.clone(),
            to,
            watermark: to.and_then(|node| self.sighting_of(node)),
            map_index: self.map_index,
            is_checking_identity: false,
            channel: Channel::Main,
        }
    }

    fn sighting_of(&self, node: NodeId) -> Option<Sighting> {
        if self.shut_out.contains(&node) {
            return Some(Sighting { watermark: GIVEN_UP, address: self.me.address.clone() });
        }
        self.peer_watermarks.get(&node).cloned()
    }

    /// Answers a hello if it is the first word, and establishes the link if its sender belongs here.
    pub fn on_hello(&mut self, conn: ConnId, hello: &Hello, net: &mut dyn Network) {
        if hello.channel == Channel::Control || matches!(self.conns.get(&conn), Some(Conn::DialledControl(_)))
        {
            return self.on_control_hello(conn, hello, net);
        }
        let node = hello.member.id;
        let is_expected = match self.conns.get(&conn) {
            Some(Conn::Accepted) => {
                net.send(conn, &self.hello(Some(node)));
                // One who wanted this address's last incarnation is about to hang up.
                hello.to.is_none_or(|to| to == self.me.id)
            }
            // Whoever has taken over a node's address is somebody else, and its answers are not that node's.
            Some(Conn::Dialled(Some(expected))) => *expected == node && self.has_seen_latest_watermark(hello),
            // A seed that we hold a watermark of has not been shown it. It will be, when it is dialled by name.
            _ => !self.peer_watermarks.contains_key(&node),
        };
        let is_welcome = self.is_of_our_cluster(conn, hello) && !self.shut_out.contains(&node);
        if is_welcome && node != self.me.id {
            let link = self.links.entry(node).or_default();
            if let Some(futile) = link.on_address_heard(&hello.member.address).filter(|dial| *dial != conn) {
                self.close(futile, net);
            }
            self.events.push_back(Event::Met(node));
            if is_expected {
                return self.establish(conn, hello, net);
            }
        }
        self.close(conn, net);
    }

    fn is_of_our_cluster(&self, conn: ConnId, hello: &Hello) -> bool {
        match (&self.bootstrap, &hello.bootstrap) {
            (Some(ours), Some(theirs)) if !ours.is_of_same_cluster(theirs) => {
                tracing::warn!(
                    address = %hello.member.address, theirs = %theirs.cluster, ours = %ours.cluster,
                    "refused a node of another cluster: check --seeds, or give one of the two an empty folder"
                );
                false
            }
            // One that has no cluster yet joins ours on reading our hello, provided that it dialled.
            (Some(_), theirs) => theirs.is_some() || !self.was_dialled(conn),
            (None, _) => false,
        }
    }

    fn last_boot_of(&self, node: NodeId) -> Option<BootId> {
        self.peer_watermarks.get(&node).map(|seen| seen.watermark.boot)
    }

    /// While a dial was under way, a copy of the node may have called here. The one that answers must hear of it.
    fn has_seen_latest_watermark(&self, answer: &Hello) -> bool {
        let latest = self.last_boot_of(answer.member.id);
        latest == Some(answer.boot)
            || self.links.get(&answer.member.id).is_some_and(|it| it.shown_boot == latest)
    }

    fn establish(&mut self, conn: ConnId, hello: &Hello, net: &mut dyn Network) {
        let node = hello.member.id;
        let link = self.links.entry(node).or_default();
        link.dialling.take_if(|(dialled, _)| *dialled == conn);
        let earlier_boot = link.boot.replace(hello.boot);
        let mut stale = Vec::new();
        if earlier_boot.is_some_and(|earlier| earlier != hello.boot) {
            marks::reached("peer restarted");
            // A dial still under way may yet be answered by the earlier boot.
            stale.extend(link.conns.drain(..).chain(link.dialling.take().map(|(dialled, _)| dialled)));
            link.discard();
        } else if link.conns.len() == 2 {
            stale.push(link.conns.remove(0));
        }
        stale.extend(link.conns.is_empty().then(|| link.control.take()).flatten());
        link.conns.push(conn);
        link.failed_dials = Default::default();
        self.conns.insert(conn, Conn::Established(node, Channel::Main));
        stale.into_iter().for_each(|conn| self.close(conn, net));
        self.events.extend((earlier_boot != Some(hello.boot)).then_some(Event::Restarted(node)));
        self.events.push_back(Event::Connected(node));
    }
}
