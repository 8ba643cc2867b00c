//! Who leads, follows and relays. It is what the controller and the router arrive at, worked out from numbers.

/// As `Config::hop_cost`.
const HOP_COST: usize = 24;

#[derive(Clone, Copy)]
pub struct Layout {
    servers: usize,
    cells: usize,
}

impl Layout {
    pub fn of(servers: usize) -> Self {
        Self { servers, cells: servers.saturating_sub(HOP_COST).isqrt().max(1) }
    }

    pub fn hops(self) -> u64 {
        self.cells.min(2) as u64
    }

    pub fn leader(self, partition: u32) -> usize {
        partition as usize % self.servers
    }

    pub fn followers(self, leader: usize) -> [usize; 2] {
        [1, 2].map(|third| (leader + self.servers * third / 3) % self.servers)
    }

    pub fn share_a_cell(self, one: usize, other: usize) -> bool {
        one % self.cells == other % self.cells
    }

    /// The server in the leader's cell that has the entry node's rank. In its own cell, that is the entry node itself.
    pub fn relay(self, entry: usize, leader: usize) -> usize {
        let relay = entry - entry % self.cells + leader % self.cells;
        if relay < self.servers { relay } else { relay - self.cells }
    }
}
