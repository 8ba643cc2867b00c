//! Cuts, resets, stalls and delays on the network.

use std::time::Duration;

use tidelog_protocol::net::ConnId;

use crate::world::World;
use crate::{Closing, Conditions, Host};

impl World {
    /// Nothing gets from any of `from` to any of `to`.
    pub fn cut_one_way(&mut self, from: &[Host], to: &[Host]) {
        tracing::info!("cut {from:?} -> {to:?}");
        from.iter().for_each(|from| to.iter().for_each(|to| self.net.cut(*from, *to)));
    }

    /// Nothing gets from one side to the other.
    pub fn cut(&mut self, one: &[Host], other: &[Host]) {
        self.cut_one_way(one, other);
        self.cut_one_way(other, one);
    }

    /// Cuts a node off from all other nodes. Clients still reach it.
    pub fn isolate(&mut self, node: usize) {
        let others: Vec<_> = self.nodes().filter(|other| *other != node).map(Host::Node).collect();
        self.cut(&[Host::Node(node)], &others);
    }

    /// Ends the cuts between two sides, both ways.
    pub fn reconnect(&mut self, one: &[Host], other: &[Host]) {
        tracing::info!("reconnect {one:?} <-> {other:?}");
        self.net.reconnect(|a, b| {
            (one.contains(&a) && other.contains(&b)) || (one.contains(&b) && other.contains(&a))
        });
    }

    /// Ends every cut.
    pub fn reconnect_all(&mut self) {
        tracing::info!("reconnect all");
        self.net.reconnect(|_, _| true);
    }

    /// Breaks one of a host's connections. A firewall would reset it, and a proxy would hang up.
    pub fn break_connection(&mut self, host: Host, closing: Closing) {
        tracing::info!("a connection of {host} breaks: {closing:?}");
        self.net.break_one(host, closing);
    }

    /// The same for all of them. Across a cut, an end is not told.
    pub fn break_connections(&mut self, host: Host, closing: Closing) {
        tracing::info!("every connection of {host} breaks: {closing:?}");
        self.net.break_all(host, closing);
    }

    /// Holds up one direction of one of a host's connections.
    pub fn stall_connection(&mut self, host: Host, duration: Duration) {
        tracing::info!("a connection of {host} stalls for {duration:?}");
        self.net.stall_one(host, self.now + duration);
    }

    /// Holds up all that a node sends on the control connections that it has now.
    pub fn stall_control_connections(&mut self, node: usize, duration: Duration) {
        tracing::info!("the control connections of n{node} stall for {duration:?}");
        let conns = (0..self.net.conns_made(Host::Node(node)) as u64).map(ConnId);
        let control =
            Vec::from_iter(conns.filter(|it| self.node(node).is_some_and(|node| node.is_control(*it))));
        self.net.stall_sending(Host::Node(node), |conn| control.contains(&conn), self.now + duration);
    }

    /// Changes the conditions on every link.
    pub fn set_conditions(&mut self, conditions: Conditions) {
        self.net.conditions = conditions;
    }

    /// Each connection from any of the nodes `from` to any of `to` carries only so much from now on.
    pub fn narrow(&mut self, from: &[usize], to: &[usize], bytes_per_ms: u64) {
        tracing::info!("{from:?} -> {to:?} carry {bytes_per_ms} kB/s");
        let links = from.iter().flat_map(|from| to.iter().map(|to| (Host::Node(*from), Host::Node(*to))));
        self.net.narrowed.extend(links.map(|link| (link, bytes_per_ms)));
    }

    /// The same, from `node` to a client that may have yet to start.
    pub fn narrow_to_client(&mut self, node: usize, client: Host, bytes_per_ms: u64) {
        tracing::info!("n{node} -> {client:?} carries {bytes_per_ms} kB/s");
        self.net.narrowed.insert((Host::Node(node), client), bytes_per_ms);
    }

    /// No full-sized packet gets from any of the nodes `from` to any of `to`, as with a wrong MTU.
    pub fn lose_large_packets(&mut self, from: &[usize], to: &[usize]) {
        tracing::info!("{from:?} -> {to:?} lose large packets");
        let links = from.iter().flat_map(|from| to.iter().map(|to| (Host::Node(*from), Host::Node(*to))));
        self.net.small_only.extend(links);
    }

    /// All that a node sends from now on takes this much longer.
    pub fn slow_sending(&mut self, node: usize, extra: Duration) {
        tracing::info!("all that n{node} sends is {extra:?} late");
        self.net.handicaps.insert(Host::Node(node), extra);
        self.checker.worst_sending_handicap = self.net.handicaps.values().copied().max().unwrap_or_default();
    }
}
