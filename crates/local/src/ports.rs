//! Loopback ports that no other cluster will choose, even one that starts at the same moment.
//!
//! Asking the kernel for port 0 will not do: its answer lies in the range that outgoing connections
//! draw from, so a killed node could find its port taken when it comes back. We stay out of that range,
//! and lease blocks of TCP ports by binding the *UDP* port that begins each one. The kernel grants a
//! lease to one process only and takes it back when that process ends.

use std::hash::{BuildHasher, RandomState};
use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr, TcpStream, UdpSocket};
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use anyhow::{Context, Result};

const FIRST_PORT: u16 = 10_240;
/// Where Linux begins its ephemeral range, unless it is told otherwise.
const END_PORT: u16 = 32_768;
const BLOCK_PORTS: u16 = 16;

/// A supply of free ports. Those that it gave out stay reserved until it is dropped.
#[derive(Debug, Default)]
pub struct Ports {
    leases: Vec<UdpSocket>,
    unused: Range<u16>,
}

impl Ports {
    /// Gives out `first` and the ports after it, free or not.
    pub fn counting_from(first: u16) -> Self {
        Self { leases: Vec::new(), unused: first..u16::MAX }
    }

    /// The next port, as `127.0.0.1:PORT`.
    pub fn take(&mut self) -> Result<String> {
        loop {
            if let Some(port) = self.unused.next() {
                return Ok(loopback(port).to_string());
            }
            let (lease, block) = lease_any_block().context("this machine has no free ports left")?;
            self.leases.push(lease);
            self.unused = block;
        }
    }
}

fn lease_any_block() -> Option<(UdpSocket, Range<u16>)> {
    let ephemeral = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    blocks_by_preference(parse_range(&ephemeral)).into_iter().find_map(|first| {
        let ports = first..first + BLOCK_PORTS;
        let lease = UdpSocket::bind(loopback(first)).ok()?;
        ports.clone().all(is_free).then_some((lease, ports))
    })
}

/// The first port of each block, in random order. Those among the `ephemeral` ports are a last resort.
fn blocks_by_preference(ephemeral: Option<RangeInclusive<u16>>) -> Vec<u16> {
    let is_ephemeral = |port| ephemeral.as_ref().is_some_and(|range| range.contains(&port));
    let (random, mut blocks) =
        (RandomState::new(), Vec::from_iter((FIRST_PORT..END_PORT).step_by(BLOCK_PORTS.into())));
    blocks.sort_by_cached_key(|&first| {
        ((first..first + BLOCK_PORTS).any(is_ephemeral), random.hash_one(first))
    });
    blocks
}

fn parse_range(text: &str) -> Option<RangeInclusive<u16>> {
    let mut ends = text.split_whitespace().map(|port| port.parse().ok());
    Some(ends.next()??..=ends.next()??)
}

/// It dials, because a trial bind could fail the very node that is about to listen there.
fn is_free(port: u16) -> bool {
    TcpStream::connect_timeout(&loopback(port), Duration::from_millis(100))
        .is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
}

fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_machine_whose_ephemeral_ports_begin_early_is_given_those_below() {
        let blocks = blocks_by_preference(parse_range("16384\t32767\n"));
        assert!(blocks[..384].iter().all(|first| first + BLOCK_PORTS <= 16_384));
    }

    #[test]
    fn supplies_that_live_together_share_no_port() {
        let mut supplies: Vec<Ports> = (0..100).map(|_| Ports::default()).collect();
        let taken: BTreeSet<_> = supplies.iter_mut().map(|ports| ports.take().unwrap()).collect();
        assert_eq!(taken.len(), supplies.len());
    }
}
