//! Whom a node hears at its start, before any of its groups goes on.
//!
//! The cluster may have left its history meanwhile. So it compares maps with each voter that answers. It does without
//! the others, since writes go on while the metadata group is down.
//!
//! A disk from a cluster's first days names its node as the only voter, of groups that may have grown since. So a sole
//! voter that is in doubt hears each of its seeds and each node of its map, however long that takes.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_control::Map;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::timing::{BACKOFF, CONNECT_TIMEOUT};
use tidelog_protocol::{Address, Instant, NodeId, codec, marks};
use tidelog_storage::Store;

use crate::Config;
use crate::context::Context;
use crate::message::Hello;

const RETIRED_NOTE: &str = "retired seeds";

pub(crate) struct RollCall {
    /// The voters whose maps it has yet to compare with its own, each with the index that it first gave.
    voters: BTreeMap<NodeId, Option<u64>>,
    voters_until: Instant,
    /// Present while it may be the only voter, and has yet to hear everybody.
    others: Option<BTreeMap<Address, Other>>,
    /// The seeds whose nodes have been drained or given up. The map forgets those, and the operator may not have.
    retired: BTreeSet<Address>,
}

#[derive(Default)]
struct Other {
    dial: Option<(ConnId, Instant)>,
    /// How far the map of whoever is there has got, or zero if it has none of this cluster's.
    map_index: Option<u64>,
}

impl RollCall {
    pub fn load(store: &Store) -> Self {
        let retired = store.note(RETIRED_NOTE).and_then(|it| codec::decode(&it).ok()).unwrap_or_default();
        Self { voters: BTreeMap::new(), voters_until: Instant::NEVER, others: None, retired }
    }

    /// It `is_alone` if only a disk that is in doubt says that some group has no other voter.
    pub fn begin(&mut self, is_alone: bool, map: &Map, me: NodeId) {
        let voters = map.voters().iter().filter(|voter| **voter != me && map.has_safeguards());
        (self.voters, self.others) = (voters.map(|it| (*it, None)).collect(), is_alone.then(BTreeMap::new));
    }

    pub fn is_over(&self) -> bool {
        self.voters.is_empty() && self.others.is_none()
    }

    /// Call this when the map has changed, or a node has been given up.
    pub fn review_seeds(&mut self, seeds: &[Address], map: &Map, cx: &mut Context) {
        let is_retired = |seed: &&Address| match map.node_at(seed) {
            Some(node) => has_retired(node.member.id, map, cx),
            None => self.retired.contains(*seed),
        };
        let retired = BTreeSet::from_iter(seeds.iter().filter(is_retired).cloned());
        if retired != self.retired {
            cx.store.set_note(RETIRED_NOTE, codec::encode(&retired).into());
            self.retired = retired;
        }
    }

    pub fn on_envelope(&mut self, from: NodeId, map_index: u64) {
        self.voters.entry(from).and_modify(|index| _ = index.get_or_insert(map_index));
    }

    /// A node that has moved answers for the address that the map has for it.
    pub fn on_hello(&mut self, conn: ConnId, hello: &Hello, map: &Map, cx: &Context) {
        let clusters = hello.bootstrap.as_ref().zip(cx.peers.transport().bootstrap.as_ref());
        let is_ours = clusters.is_some_and(|(theirs, ours)| theirs.is_of_same_cluster(ours));
        let addresses = [Some(&hello.member), map.member(hello.member.id)].map(|it| it.map(|it| &it.address));
        for (address, other) in self.others.iter_mut().flatten() {
            if other.dial.is_some_and(|(dialled, _)| dialled == conn)
                || is_ours && addresses.contains(&Some(address))
            {
                other.map_index = Some(if is_ours { hello.map_index } else { 0 });
            }
        }
    }

    /// A voter whose map `has_forked` has been compared.
    pub fn call_voters(&mut self, has_forked: impl Fn(NodeId) -> bool, map: &Map, cx: &mut Context) {
        if self.voters_until == Instant::NEVER {
            self.voters_until = cx.now.instant + CONNECT_TIMEOUT;
            self.voters.keys().for_each(|voter| cx.peers.check(*voter));
        }
        self.voters.retain(|voter, index| {
            let is_compared = index.is_some_and(|index| index <= map.index()) || has_forked(*voter);
            !is_compared && cx.peers.health().is_reachable(*voter) && cx.now.instant < self.voters_until
        });
    }

    /// Dials those that have yet to answer. That ends once both the map and the groups have other voters.
    pub fn call_others(
        &mut self,
        is_alone: bool,
        config: &Config,
        map: &Map,
        cx: &mut Context,
        net: &mut dyn Network,
    ) {
        let (unheard, now) = (self.unheard(config, map, cx), cx.now.instant);
        self.others
            .take_if(|_| unheard.is_empty() || !is_alone && map.voters().iter().any(|it| *it != cx.me));
        let Some(others) = &mut self.others else { return };
        marks::reached("a sole voter waited for others");
        for address in unheard {
            let dial = &mut others.entry(address.clone()).or_default().dial;
            let open = dial.map(|(conn, _)| conn).filter(|conn| cx.peers.transport().was_dialled(*conn));
            if dial.is_none_or(|(_, at)| now - at >= if open.is_some() { CONNECT_TIMEOUT } else { BACKOFF }) {
                open.into_iter().for_each(|conn| cx.peers.close(conn, net));
                *dial = Some((cx.peers.dial_any_seed(&address, net), now));
            }
        }
    }

    /// Where a sole voter has yet to hear of a map that is no further than its own.
    pub fn unheard(&self, config: &Config, map: &Map, cx: &Context) -> BTreeSet<Address> {
        let Some(others) = &self.others else { return BTreeSet::new() };
        let nodes = map.nodes().filter(|it| !it.superseded && !has_retired(it.member.id, map, cx));
        let seeds = config.seeds.iter().filter(|seed| !self.retired.contains(*seed));
        let own = [Some(&config.advertise), map.member(cx.me).map(|it| &it.address)];
        let is_heard =
            |address| others.get(address).and_then(|it| it.map_index).is_some_and(|it| it <= map.index());
        let all = nodes.map(|it| &it.member.address).chain(seeds);
        all.filter(|address| !own.contains(&Some(*address)) && !is_heard(*address)).cloned().collect()
    }
}

fn has_retired(node: NodeId, map: &Map, cx: &Context) -> bool {
    map.is_drained(node) || cx.suspicion.misgivings.given_up.contains(&node)
}
