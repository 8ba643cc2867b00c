//! Whether a node without a cluster is there to found one, or only has yet to join.
//!
//! Such a node has no map, so it cannot know that `admin.toml` has been revoked. It therefore lets that found a cluster,
//! or touch an object store, only when each of its seeds has just said that it has no cluster either. A seed that is
//! silent may have one.

use std::collections::BTreeMap;

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::timing::RECENT;
use tidelog_protocol::{Address, Instant};

use crate::message::Hello;
use crate::peers::Peers;

#[derive(Default)]
pub(crate) struct SeedCheck {
    seeds: BTreeMap<Address, Inquiry>,
}

#[derive(Default)]
struct Inquiry {
    dial: Option<(ConnId, Instant)>,
    /// When it last said that it has no cluster.
    was_empty_at: Option<Instant>,
}

impl SeedCheck {
    /// The seeds that have not said so lately. It asks them, so the answer will soon be another.
    pub fn unanswered<'a>(
        &mut self,
        now: Instant,
        seeds: impl Iterator<Item = &'a Address>,
        peers: &mut Peers,
        net: &mut dyn Network,
    ) -> Vec<Address> {
        let mut unanswered = Vec::new();
        for seed in seeds {
            let inquiry = self.seeds.entry(seed.clone()).or_default();
            if inquiry.was_empty_at.is_some_and(|at| now - at < 2 * RECENT) {
                continue;
            }
            unanswered.push(seed.clone());
            match inquiry.dial.filter(|(conn, _)| peers.transport().was_dialled(*conn)) {
                Some((_, at)) if now - at < 2 * RECENT => {}
                overdue => {
                    overdue.into_iter().for_each(|(conn, _)| peers.close(conn, net));
                    inquiry.dial = Some((peers.dial_stranger(seed, net), now));
                }
            }
        }
        unanswered
    }

    pub fn on_hello(&mut self, now: Instant, conn: ConnId, hello: &Hello) {
        let was_asked = |it: &&mut Inquiry| it.dial.is_some_and(|(dialled, _)| dialled == conn);
        if let Some(inquiry) = self.seeds.values_mut().find(was_asked) {
            *inquiry = Inquiry { dial: None, was_empty_at: hello.bootstrap.is_none().then_some(now) };
        }
    }
}
