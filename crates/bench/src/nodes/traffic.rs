//! The bytes that the cluster's connections have carried, in all and between zones.
//!
//! Every connection is made to a node's listening port. What it carried between the last count and its closing is missed.

use tidelog_protocol::FastMap;

use super::sockets::Socket;

/// A zone, by its number.
pub type Zone = usize;

#[derive(Debug, Default)]
pub struct Traffic {
    /// Counted at the accepted ends, so that clients on other machines are included.
    pub all: Meter,
    /// Counted at the dialled ends, whose owners say which zone they are in.
    pub across_zones: Meter,
    /// The zone of each dialled end, by its cookie. The coordinator's own are in none.
    dialled_from: FastMap<u64, Option<Zone>>,
}

/// The sum of some sockets' counters, which keeps those of sockets that have closed.
#[derive(Debug, Default)]
pub struct Meter {
    closed: u64,
    open: FastMap<u64, u64>,
}

impl Traffic {
    /// Takes a worker's word for the zone of a client's socket. If that comes late, the next count has all its bytes.
    pub fn note_client(&mut self, cookie: u64, zone: Zone) {
        self.dialled_from.insert(cookie, Some(zone));
    }

    /// `ports` has the zone of each node's listening port, and `nodes_sockets` that of each inode which a node holds.
    pub fn count(
        &mut self,
        sockets: &[Socket],
        ports: &FastMap<u16, Option<Zone>>,
        nodes_sockets: &FastMap<u32, Zone>,
    ) {
        self.all.read(sockets.iter().filter(|it| ports.contains_key(&it.local_port)));
        let crosses = |socket: &&Socket| {
            let Some(Some(to)) = ports.get(&socket.remote_port) else { return false };
            let from =
                self.dialled_from.entry(socket.cookie).or_insert(nodes_sockets.get(&socket.inode).copied());
            from.is_some_and(|from| from != *to)
        };
        self.across_zones.read(sockets.iter().filter(crosses));
    }

    /// Whether [`count`](Self::count) needs the nodes' sockets, which are slow to list.
    pub fn has_strangers(&self, sockets: &[Socket], ports: &FastMap<u16, Option<Zone>>) -> bool {
        let mut dialled = sockets.iter().filter(|it| matches!(ports.get(&it.remote_port), Some(Some(_))));
        dialled.any(|it| !self.dialled_from.contains_key(&it.cookie))
    }
}

impl Meter {
    pub fn bytes(&self) -> f64 {
        (self.closed + self.open.values().sum::<u64>()) as f64
    }

    fn read<'a>(&mut self, sockets: impl Iterator<Item = &'a Socket>) {
        let before = std::mem::replace(&mut self.open, sockets.map(|it| (it.cookie, it.bytes)).collect());
        let gone = before.iter().filter(|(cookie, _)| !self.open.contains_key(cookie));
        self.closed += gone.map(|(_, bytes)| bytes).sum::<u64>();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Both ends of a connection to `port`. The dialled end has `id` as its cookie, inode and port.
    fn connection(id: u16, port: u16, bytes: u64) -> [Socket; 2] {
        let dialled =
            Socket { cookie: id.into(), inode: id.into(), local_port: id, remote_port: port, bytes };
        [dialled, Socket { cookie: 1000 + u64::from(id), inode: 0, local_port: port, remote_port: id, bytes }]
    }

    #[test]
    fn only_bytes_between_two_zones_cross_and_each_counts_once() {
        let (mut traffic, ports) = (Traffic::default(), FastMap::from_iter([(70, Some(0)), (71, Some(1))]));
        let (near_client, far_client, node, coordinator, late_client) = (1, 2, 3, 4, 5);
        let sockets = [
            connection(near_client, 70, 1),
            connection(far_client, 71, 10),
            connection(node, 70, 100),
            connection(coordinator, 71, 1000),
            connection(late_client, 70, 10_000),
        ];
        traffic.note_client(near_client.into(), 0);
        traffic.note_client(far_client.into(), 0);
        assert!(traffic.has_strangers(sockets.as_flattened(), &ports));
        traffic.count(sockets.as_flattened(), &ports, &FastMap::from_iter([(node.into(), 1)]));
        assert_eq!((traffic.all.bytes(), traffic.across_zones.bytes()), (11_111.0, 110.0));

        traffic.note_client(late_client.into(), 1);
        let still_open = sockets[2..].as_flattened();
        assert!(!traffic.has_strangers(still_open, &ports));
        traffic.count(still_open, &ports, &FastMap::default());
        assert_eq!((traffic.all.bytes(), traffic.across_zones.bytes()), (11_111.0, 10_110.0));
    }
}
