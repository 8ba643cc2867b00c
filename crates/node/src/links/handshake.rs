//! From a fresh connection to an established link.
//!
//! The side that is dialled says nothing until it has the other's [`Hello`], and nothing else flows until
//! both have been heard. So by the time a node's votes or answers count, it has been shown its watermark.

use tidelog_control::Map;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{Greeting, Role};
use tidelog_protocol::{Address, BootId, NodeId, marks};

use super::{Conn, Interest, Link, LinkEvent, Links};
use crate::message::Hello;

impl Links {
    /// A connection has announced that it comes from a node.
    pub fn on_greeted(&mut self, conn: ConnId) {
        self.conns.insert(conn, Conn::Accepted);
    }

    /// Dials whoever is at `address`, giving up on the last such dial.
    pub fn dial_seed(&mut self, address: &Address, net: &mut dyn Network) {
        if let Some(earlier) = self.seed_dial.take().filter(|conn| self.peer_on(*conn).is_none()) {
            self.close(earlier, net);
        }
        let is_linked = |link: &Link| link.address.as_ref() == Some(address) && !link.conns.is_empty();
        match self.links.iter().find(|(_, link)| is_linked(link)) {
            Some((node, _)) => self.watch(*node),
            None => self.seed_dial = Some(self.dial(address, None, net)),
        }
    }

    pub fn is_dialling_seed(&self) -> bool {
        self.seed_dial.is_some_and(|conn| matches!(self.conns.get(&conn), Some(Conn::Dialled(_))))
    }

    pub fn was_dialled(&self, conn: ConnId) -> bool {
        matches!(self.conns.get(&conn), Some(Conn::Dialled(_)))
    }

    pub(super) fn dial_if_due(&mut self, node: NodeId, map: &Map, net: &mut dyn Network) {
        if self.links.get(&node).is_some_and(|link| link.should_dial(self.now))
            && let Some(address) = self.address_of(node, map)
        {
            let conn = self.dial(&address, Some(node), net);
            let (dialling, shown) = (Some((conn, self.now)), self.witnessed_boot(node));
            self.links.entry(node).and_modify(|link| (link.dialling, link.shown_boot) = (dialling, shown));
        }
    }

    fn dial(&mut self, address: &Address, expected: Option<NodeId>, net: &mut dyn Network) -> ConnId {
        let conn = net.dial(address);
        self.conns.insert(conn, Conn::Dialled(expected));
        net.send(conn, &Greeting::from(Role::Node));
        net.send(conn, &self.hello(expected));
        conn
    }

    pub fn hello(&self, to: Option<NodeId>) -> Hello {
        Hello {
            member: self.me.clone(),
            boot: self.watermark.boot,
            bootstrap: self.bootstrap.clone(),
            to,
            watermark: to.and_then(|node| self.peer_watermarks.get(&node).cloned()),
            map_index: self.map_index,
            is_checking_identity: false,
        }
    }

    /// Answers a hello if it is the first word, and establishes the link if its sender belongs here.
    pub fn on_hello(&mut self, conn: ConnId, hello: &Hello, net: &mut dyn Network) {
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
        let is_ours = match (&self.bootstrap, &hello.bootstrap) {
            (Some(ours), Some(theirs)) if ours.cluster != theirs.cluster => {
                tracing::warn!(
                    address = %hello.member.address, theirs = %theirs.cluster, ours = %ours.cluster,
                    "refused a node of another cluster: check --seeds, or give one of the two an empty folder"
                );
                false
            }
            // One that has no cluster yet joins ours on reading our hello, provided that it dialled.
            (Some(_), theirs) => theirs.is_some() || !self.was_dialled(conn),
            (None, _) => false,
        };
        if is_ours && node != self.me.id {
            self.link(node, Interest::Message).address = Some(hello.member.address.clone());
            if is_expected {
                return self.establish(conn, hello, net);
            }
        }
        self.close(conn, net);
    }

    fn witnessed_boot(&self, node: NodeId) -> Option<BootId> {
        self.peer_watermarks.get(&node).map(|seen| seen.watermark.boot)
    }

    /// While a dial was under way, a copy of the node may have called here. The one that answers must hear of it.
    fn has_seen_latest_watermark(&self, answer: &Hello) -> bool {
        let latest = self.witnessed_boot(answer.member.id);
        latest == Some(answer.boot)
            || self.links.get(&answer.member.id).is_some_and(|it| it.shown_boot == latest)
    }

    fn establish(&mut self, conn: ConnId, hello: &Hello, net: &mut dyn Network) {
        let (node, now) = (hello.member.id, self.now);
        let link = self.link(node, Interest::Message);
        link.dialling.take_if(|(dialled, _)| *dialled == conn);
        let earlier_boot = link.boot.replace(hello.boot);
        let mut stale = Vec::new();
        if earlier_boot.is_some_and(|earlier| earlier != hello.boot) {
            marks::reached("peer restarted");
            // A dial still under way may yet be answered by the earlier boot.
            stale.extend(link.conns.drain(..).chain(link.dialling.take().map(|(dialled, _)| dialled)));
            link.outbox.clear();
        } else if link.conns.len() == 2 {
            stale.push(link.conns.remove(0));
        }
        link.on_established(now, conn);
        self.conns.insert(conn, Conn::Established(node));
        self.busy.push(node);
        stale.into_iter().for_each(|conn| self.close(conn, net));
        if earlier_boot != Some(hello.boot) {
            self.events.push_back(LinkEvent::Restarted(node));
        }
        self.set_reachable(node, true);
    }
}
