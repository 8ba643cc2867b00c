//! Whether a node without a cluster is there to found one, or only has yet to join.
//!
//! Such a node has no map, so it cannot know that `admin.toml` has been revoked. It therefore lets that found a cluster,
//! or touch an object store, only when each of its seeds has just said that it has no cluster either, and so has each of
//! theirs, and so on. A seed that is silent may have one.

use std::collections::{BTreeMap, BTreeSet};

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
    /// When it said on that connection that it has no cluster. Its seeds come next.
    greeted_at: Option<Instant>,
    /// When it last said so, and gave those.
    was_empty_at: Option<Instant>,
    seeds: Vec<Address>,
}

impl Inquiry {
    fn answered(at: Instant, seeds: Vec<Address>) -> Self {
        Self { was_empty_at: Some(at), seeds, ..Self::default() }
    }
}

impl SeedCheck {
    /// Those that `seeds` lead to which have not said so lately. It asks them, so the answer will soon be another.
    pub fn unanswered(
        &mut self,
        now: Instant,
        (me, seeds): (&Address, &[Address]),
        peers: &mut Peers,
        net: &mut dyn Network,
    ) -> Vec<Address> {
        let (mut unanswered, mut seen, mut next) = (Vec::new(), BTreeSet::from([me.clone()]), seeds.to_vec());
        while let Some(seed) = next.pop() {
            if !seen.insert(seed.clone()) {
                continue;
            }
            let inquiry = self.seeds.entry(seed.clone()).or_default();
            let open_dial = inquiry.dial.filter(|(conn, _)| peers.transport().was_dialled(*conn));
            next.extend(inquiry.seeds.iter().cloned());
            if inquiry.was_empty_at.is_some_and(|at| now - at < 2 * RECENT) {
                continue;
            }
            if open_dial.is_none_or(|(_, at)| now - at >= 2 * RECENT) {
                open_dial.into_iter().for_each(|(conn, _)| peers.close(conn, net));
                (inquiry.dial, inquiry.greeted_at) = (Some((peers.dial_any_seed(&seed, net), now)), None);
            }
            unanswered.push(seed);
        }
        unanswered
    }

    /// Says whether the connection is to stay open, for that node's seeds.
    pub fn on_hello(&mut self, now: Instant, conn: ConnId, hello: &Hello) -> bool {
        let Some(inquiry) = self.asked_on(conn) else { return false };
        inquiry.greeted_at = hello.bootstrap.is_none().then_some(now);
        inquiry.greeted_at.is_some()
    }

    pub fn awaits_seeds(&mut self, conn: ConnId) -> bool {
        self.asked_on(conn).is_some_and(|inquiry| inquiry.greeted_at.is_some())
    }

    pub fn on_seeds(&mut self, now: Instant, conn: ConnId, seeds: Vec<Address>) {
        if let Some(inquiry) = self.asked_on(conn) {
            *inquiry = Inquiry::answered(now, seeds);
        }
    }

    fn asked_on(&mut self, conn: ConnId) -> Option<&mut Inquiry> {
        self.seeds.values_mut().find(|it| it.dial.is_some_and(|(dialled, _)| dialled == conn))
    }
}
