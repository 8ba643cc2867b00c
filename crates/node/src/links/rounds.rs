//! Relayed messages wait for company in a large cluster.
//!
//! Any node relays to any leader, so among a hundred nodes each link carries a trickle, and every record
//! would have a packet to itself. A packet costs several records' worth of CPU. So a node with many
//! links sends what it relays in rounds. Anything else goes at once, and takes along what was waiting.

use std::time::Duration;

use tidelog_protocol::{Instant, NodeId};

/// With fewer links than this, each is busy enough to fill its packets.
const MANY_LINKS: usize = 16;
/// The least time between rounds. It holds a node with a hundred links to 10,000 such packets a second.
const GAP: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Rounds {
    waiting: Vec<NodeId>,
    next_at: Instant,
}

impl Rounds {
    /// There is something for `peer` in the next round.
    pub fn add(&mut self, peer: NodeId) {
        self.waiting.push(peer);
    }

    /// Moves the waiting peers to `busy` if a round is due. After a quiet spell, it is.
    pub fn release(&mut self, now: Instant, links: usize, busy: &mut Vec<NodeId>) {
        if now >= self.due() {
            busy.append(&mut self.waiting);
            if links >= MANY_LINKS {
                self.next_at = now + GAP;
            }
        }
    }

    pub fn due(&self) -> Instant {
        if self.waiting.is_empty() { Instant::NEVER } else { self.next_at }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many rounds there are in a second, if something is relayed in every millisecond.
    fn rounds_per_s(links: usize) -> usize {
        let mut rounds = Rounds::default();
        let mut is_sent_at = |ms| {
            let mut busy = Vec::new();
            rounds.add(NodeId(1));
            rounds.release(Instant(0) + Duration::from_millis(ms), links, &mut busy);
            !busy.is_empty()
        };
        (0..1000).filter(|ms| is_sent_at(*ms)).count()
    }

    #[test]
    fn only_a_node_with_many_links_waits() {
        assert_eq!([8, 100].map(rounds_per_s), [1000, 100]);
    }
}
