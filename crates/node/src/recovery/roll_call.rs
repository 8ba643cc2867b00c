//! Whom a node hears at its start, or after a long sleep, before any of its groups goes on.
//!
//! The cluster may have left its history meanwhile. So it compares maps with each voter that answers. It does without
//! the others, since writes go on while the metadata group is down.
//!
//! A disk from a cluster's first days names its node as the only voter, of groups that may have grown since. So a sole
//! voter that is in doubt hears each of its seeds and each node of its map, however long that takes.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_control::Map;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::timing::{BACKOFF, CONNECT_TIMEOUT, RECENT};
use tidelog_protocol::{Address, Instant, NodeId, codec, marks};
use tidelog_storage::Store;

use crate::Config;
use crate::message::Hello;
use crate::peers::Peers;

const KNOWN_NOTE: &str = "known seeds";

pub(crate) struct RollCall {
    /// The voters whose maps it has yet to compare with its own, each with the index that it first gave.
    voters: BTreeMap<NodeId, Option<u64>>,
    voters_until: Instant,
    has_hung_up: bool,
    /// Present while it may be the only voter, and has yet to hear everybody.
    others: Option<BTreeMap<Address, Other>>,
    /// The seeds at which the map has had a node. From then on it says whether that is to be heard, and where.
    known: Option<BTreeSet<Address>>,
    /// This run is the first on a folder that has no note of those.
    is_upgrade: bool,
    /// The dials of the other seeds, any of which may be a node's other name.
    probes: BTreeMap<ConnId, Address>,
    /// When they were made, and how many nodes the map had.
    probed: (Instant, usize),
}

#[derive(Default)]
struct Other {
    dial: Option<(ConnId, Instant)>,
    /// How far the map of whoever is there has got, or zero if it has none of this cluster's.
    map_index: Option<u64>,
}

impl RollCall {
    pub fn load(store: &Store) -> Self {
        let known = store.note(KNOWN_NOTE).and_then(|it| codec::decode(&it).ok()).unwrap_or_default();
        let (voters, has_hung_up, others, is_upgrade, probes, probed) = Default::default();
        Self { voters, voters_until: Instant::NEVER, has_hung_up, others, known, is_upgrade, probes, probed }
    }

    /// It `is_alone` if only a disk that is in doubt says that some group has no other voter.
    pub fn begin(&mut self, is_alone: bool, map: &Map, me: NodeId) {
        let voters = map.voters().iter().filter(|voter| **voter != me);
        (self.voters, self.others) = (voters.map(|it| (*it, None)).collect(), is_alone.then(BTreeMap::new));
    }

    /// After a long sleep. It has just hung up on the voters, so they get their time even if they count as down.
    pub fn begin_again(&mut self, map: &Map, me: NodeId) {
        let others = self.others.take();
        self.begin(false, map, me);
        (self.others, self.voters_until, self.has_hung_up) = (others, Instant::NEVER, true);
    }

    pub fn is_over(&self) -> bool {
        self.voters.is_empty() && self.others.is_none()
    }

    pub fn dials_seeds(&self) -> bool {
        self.others.is_some()
    }

    /// Call this at the start, and when the map has changed. Only a sole voter begins a note, and no earlier build did. So
    /// without one any seed may be that of a node which has left, unless there has never been another.
    pub fn review_seeds(&mut self, seeds: &[Address], map: &Map, store: &mut Store) {
        let is_upgrade = self.known.is_none() && map.index() > 0;
        self.is_upgrade |= is_upgrade;
        let founders = map.bootstrap().map_or(&[][..], |it| &it.voters);
        let was_founder = |seed: &Address| founders.iter().any(|it| it.address == *seed);
        let may_have_left = |seed: &Address| is_upgrade && (map.has_had_other_nodes() || was_founder(seed));
        let is_known =
            |seed: &&Address| may_have_left(seed) || self.knows(seed) || map.node_at(seed).is_some();
        let known = Some(BTreeSet::from_iter(seeds.iter().filter(is_known).cloned()));
        let (noted, encoded) = (store.note(KNOWN_NOTE), codec::encode(&known));
        if noted.map_or(map.voters() == [store.node()], |noted| noted != encoded) {
            store.set_note(KNOWN_NOTE, encoded.into());
        }
        self.known = known;
    }

    fn knows(&self, seed: &Address) -> bool {
        self.known.as_ref().is_some_and(|known| known.contains(seed))
    }

    /// Finds out whether a seed that is not known is some node's other name, while that node is there to answer.
    pub fn probe_seeds(&mut self, config: &Config, map: &Map, peers: &mut Peers, net: &mut dyn Network) {
        let (now, nodes) = (peers.now(), map.nodes().len());
        if nodes < 2 || self.dials_seeds() || nodes == self.probed.1 && now - self.probed.0 < RECENT {
            return;
        }
        self.probed = (now, nodes);
        for conn in std::mem::take(&mut self.probes).into_keys() {
            if peers.transport().was_dialled(conn) {
                peers.close(conn, net);
            }
        }
        for seed in Vec::from_iter(config.seeds.iter().filter(|seed| !self.knows(seed))) {
            self.probes.insert(peers.dial_any_seed(seed, net), seed.clone());
        }
    }

    /// Call this for each hello.
    pub fn learn_seed(&mut self, conn: ConnId, hello: &Hello, config: &Config, map: &Map, store: &mut Store) {
        if let Some(seed) = self.probes.remove(&conn).filter(|_| map.node(hello.member.id).is_some()) {
            marks::reached("a seed was a node's other name");
            self.known.get_or_insert_default().insert(seed);
            self.review_seeds(&config.seeds, map, store);
        }
    }

    pub fn on_envelope(&mut self, from: NodeId, map_index: u64) {
        self.voters.entry(from).and_modify(|index| _ = index.get_or_insert(map_index));
    }

    /// A node that has moved answers for the address that the map has for it.
    pub fn on_hello(&mut self, conn: ConnId, hello: &Hello, map: &Map, peers: &Peers) {
        let clusters = hello.bootstrap.as_ref().zip(peers.transport().bootstrap.as_ref());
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
    pub fn call_voters(&mut self, has_forked: impl Fn(NodeId) -> bool, map: &Map, peers: &mut Peers) {
        if self.voters_until == Instant::NEVER {
            self.voters_until = peers.now() + CONNECT_TIMEOUT;
            self.voters.keys().for_each(|voter| peers.check(*voter));
        }
        self.voters.retain(|voter, index| {
            let is_compared = index.is_some_and(|index| index <= map.index()) || has_forked(*voter);
            let may_answer = self.has_hung_up || peers.health().is_reachable(*voter);
            !is_compared && may_answer && peers.now() < self.voters_until
        });
    }

    /// Dials those that have yet to answer. That ends once both the map and the groups have other voters.
    pub fn call_others(
        &mut self,
        is_alone: bool,
        config: &Config,
        map: &Map,
        given_up: &BTreeSet<NodeId>,
        peers: &mut Peers,
        net: &mut dyn Network,
    ) {
        let (unheard, now) = (self.unheard(config, map, given_up, peers.me()), peers.now());
        self.others
            .take_if(|_| unheard.is_empty() || !is_alone && map.voters().iter().any(|it| *it != peers.me()));
        let Some(others) = &mut self.others else { return };
        marks::reached("a sole voter waited for others");
        for address in unheard {
            let dial = &mut others.entry(address.clone()).or_default().dial;
            let open = dial.map(|(conn, _)| conn).filter(|conn| peers.transport().was_dialled(*conn));
            if dial.is_none_or(|(_, at)| now - at >= if open.is_some() { CONNECT_TIMEOUT } else { BACKOFF }) {
                open.into_iter().for_each(|conn| peers.close(conn, net));
                *dial = Some((peers.dial_any_seed(&address, net), now));
            }
        }
    }

    /// Where a sole voter has yet to hear of a map that is no further than its own.
    pub fn unheard(
        &self,
        config: &Config,
        map: &Map,
        given_up: &BTreeSet<NodeId>,
        me: NodeId,
    ) -> BTreeSet<Address> {
        let Some(others) = &self.others else { return BTreeSet::new() };
        let nodes = map.nodes().filter(|it| !it.superseded && !has_retired(it.member.id, map, given_up));
        // An upgrade must need no operator, and its first start has no proof.
        let seeds = config.seeds.iter().filter(|seed| !self.is_upgrade && !self.knows(seed));
        let own = [Some(&config.advertise), map.member(me).map(|it| &it.address)];
        let is_heard =
            |address| others.get(address).and_then(|it| it.map_index).is_some_and(|it| it <= map.index());
        let all = nodes.map(|it| &it.member.address).chain(seeds);
        all.filter(|address| !own.contains(&Some(*address)) && !is_heard(*address)).cloned().collect()
    }
}

fn has_retired(node: NodeId, map: &Map, given_up: &BTreeSet<NodeId>) -> bool {
    map.is_drained(node) || given_up.contains(&node)
}
