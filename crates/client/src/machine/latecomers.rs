//! Nodes that were dialled and passed over before they had said a word.
//!
//! Such a node is dead or busy, and a client cannot tell which. To hang up on a busy one wastes its handshake,
//! and the next dial costs another: the busier the nodes, the more dials. So the client goes on to the next node
//! but leaves the dial open, and whichever speaks first is its entry node.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::{Address, Instant};

use super::Link;

const MOST_KEPT: usize = 3;
/// An older dial is made afresh when its node's turn comes again. TCP's own retries have thinned out by then.
const WORTH_RESUMING_FOR: Duration = Duration::from_secs(3);

/// Each link and when it was opened, the last to be passed over first.
#[derive(Debug, Default)]
pub(super) struct Latecomers(VecDeque<(Link, Instant)>);

impl Latecomers {
    pub fn keep(&mut self, link: Link, opened_at: Instant, net: &mut dyn Network) {
        self.0.push_front((link, opened_at));
        self.close_from(MOST_KEPT, net);
    }

    /// The one at the end of `conn`.
    pub fn take(&mut self, conn: ConnId) -> Option<Link> {
        self.0.remove(self.0.iter().position(|(link, _)| link.conn() == conn)?).map(|(link, _)| link)
    }

    /// The dial to `address`, if one is under way that is as good as a new one.
    pub fn resume(
        &mut self,
        now: Instant,
        address: &Address,
        net: &mut dyn Network,
    ) -> Option<(Link, Instant)> {
        let (link, opened_at) =
            self.0.remove(self.0.iter().position(|(link, _)| link.address() == address)?)?;
        if now - opened_at < WORTH_RESUMING_FOR {
            return Some((link, opened_at));
        }
        net.close(link.conn());
        None
    }

    pub fn close_all(&mut self, net: &mut dyn Network) {
        self.close_from(0, net);
    }

    fn close_from(&mut self, place: usize, net: &mut dyn Network) {
        self.0.drain(place.min(self.0.len())..).for_each(|(link, _)| net.close(link.conn()));
    }
}
