//! Which brokers a client is told to use.
//!
//! Any node serves any slot, so each client is given a few entry nodes, and told that those lead a share each of
//! every topic's slots. It needs only a few connections however large the cluster is, and a reshard changes nothing
//! that it knows. They are chosen by rendezvous hashing, so all nodes name the same ones, and when one fails only its
//! own share moves. They are those of the client's [zone], while any there can be used.

pub(crate) mod choking;
pub(crate) mod departures;
pub(crate) mod dials;
pub(crate) mod forwarding;
pub(crate) mod idlers;
pub(crate) mod listers;
pub(crate) mod news;
pub(crate) mod probes;
pub(crate) mod redials;
pub(crate) mod renaming;
pub(crate) mod zone;

use std::collections::BTreeMap;
use std::net::IpAddr;

use kafka_protocol::messages::BrokerId;
use kafka_protocol::protocol::StrBytes;
use tidelog_protocol::wire::MAX_ZONES;
use tidelog_protocol::{Address, Brokers, ClusterId, StreamId};
use twox_hash::XxHash3_64;
use uuid::Uuid;

use self::listers::Listers;

/// With one, clients that share an address and a `client.id` would all load one node.
const ENTRY_NODES: usize = 3;
/// Idempotent librdkafka has five requests in flight to a broker, of one slot each. A client whose id ends in this is
/// shown each entry node as several brokers. That is no default, since it costs a connection for each.
const WIDE_SUFFIX: &str = "-wide";
const WIDE_ALIASES: usize = 10;
const LASTING_ID: BrokerId = BrokerId(0);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Broker {
    pub id: BrokerId,
    pub host: StrBytes,
    pub port: i32,
    pub rack: Option<StrBytes>,
}

/// The cluster as one client sees it.
#[derive(Debug)]
pub(crate) struct Cluster {
    pub id: ClusterId,
    /// The oldest first.
    forebears: Vec<ClusterId>,
    pub last_stream: StreamId,
    /// Those that can be used.
    pub brokers: Vec<Broker>,
    /// The one that [lists the groups](listers).
    pub lister: BrokerId,
    listers: Listers,
    /// This node's place in `brokers`.
    own: Option<usize>,
    /// This node has lost most voters, and all of several other brokers.
    is_alone: bool,
    /// Whether the first in `brokers` is the first of all, for this client.
    has_first_choice: bool,
    /// Places in `brokers`, which may repeat.
    entry_nodes: Vec<usize>,
    /// The place of a broker outside the client's zone, which leads each topic's last slot. It can
    /// [tell the client](departures) that its whole zone has frozen.
    lookout: Option<usize>,
    /// For each zone, the usable brokers that this client would be given there.
    of_zones: BTreeMap<String, Vec<BrokerId>>,
    /// Those that would be its entry nodes if they could be used.
    pub passed_over: Vec<Address>,
    /// Those of them that are down, by where nodes dial them.
    pub down: Vec<(BrokerId, Address)>,
    /// Its entry nodes but this one, by the same.
    pub others: Vec<Address>,
    /// All that cannot be used, and whether each is up.
    pub unusable: Vec<(Broker, bool)>,
}

/// Where a client is.
#[derive(Clone, Copy, Default)]
pub(crate) struct Location<'a> {
    pub zone: Option<&'a str>,
    /// A lookout would be of use to it.
    pub wants_lookout: bool,
}

/// What a client is known by, on every node.
pub(crate) fn checksum(peer: IpAddr, client_id: &str) -> u64 {
    XxHash3_64::oneshot(format!("{peer} {client_id}").as_bytes())
}

impl Cluster {
    pub fn new(
        Brokers { cluster, forebears, last_stream, own, reaches_most_voters, mut all }: Brokers,
        peer: IpAddr,
        client_id: &str,
        location: Location,
    ) -> Self {
        let client = checksum(peer, client_id);
        let is_near = |it: &tidelog_protocol::Broker| location.zone == Some(&it.zone);
        all.sort_by_cached_key(|it| {
            (!is_near(it), XxHash3_64::oneshot_with_seed(client, it.address.as_str().as_bytes()))
        });
        let is_alone = !reaches_most_voters && all.len() > 2 && all.iter().filter(|it| it.is_up).count() == 1;
        // Slow ones are better than one that is down. And clients cope better with brokers that fail them than with none.
        if !all.iter().any(|it| it.is_usable) {
            all.iter_mut().for_each(|it| it.is_usable = it.is_up);
        }
        if !all.iter().any(|it| it.is_usable) {
            all.iter_mut().for_each(|it| it.is_usable = true);
        }
        let mut brokers: Vec<_> = all.iter().filter(|it| it.is_usable).map(Broker::from).collect();
        let listers = Listers::new(&all, own.as_ref());
        let near = &all[..all.partition_point(is_near)];
        let usable_near = near.iter().filter(|it| it.is_usable).count();
        let choices = if usable_near == 0 { brokers.len() } else { usable_near };
        let lookout = (location.wants_lookout && !near.is_empty() && usable_near < brokers.len())
            .then_some(usable_near);
        let wanted = ENTRY_NODES.min(if near.is_empty() { all.len() } else { near.len() });
        let first = &all[..wanted];
        let (mut kept, mut stand_ins) = (0.., first.iter().filter(|it| it.is_usable).count()..);
        let entry_nodes =
            first.iter().flat_map(|it| if it.is_usable { kept.next() } else { stand_ins.next() });
        let usable = || all.iter().filter(|it| it.is_usable);
        let others = usable().take(wanted.min(choices)).chain(lookout.and_then(|place| usable().nth(place)));
        let others =
            others.filter(|it| Some(&it.address) != own.as_ref()).map(|it| it.node.clone()).collect();
        let own = all.iter().filter(|it| it.is_usable).position(|it| Some(&it.address) == own.as_ref());
        let mut entry_nodes: Vec<_> = entry_nodes.map(|place| place % choices).collect();
        let mut of_zones = BTreeMap::<_, Vec<_>>::new();
        for (broker, shown) in usable().zip(&brokers).filter(|(it, _)| !it.zone.is_empty()) {
            let of_zone = of_zones.entry(broker.zone.clone()).or_default();
            of_zone.extend((of_zone.len() < ENTRY_NODES).then_some(shown.id));
        }
        if of_zones.len() > MAX_ZONES {
            of_zones.clear();
        }
        if client_id.ends_with(WIDE_SUFFIX) {
            entry_nodes = with_aliases(&entry_nodes, &mut brokers);
        }
        let unusable = all.iter().filter(|it| !it.is_usable).map(|it| (it.into(), it.is_up)).collect();
        let (has_first_choice, mut usable) = (all.first().is_some_and(|it| it.is_usable), 0);
        let ranked = all.into_iter().filter(|it| {
            usable += usize::from(it.is_usable);
            usable < wanted || Some(usable) == lookout && !is_near(it)
        });
        let passed_over: Vec<_> = ranked.filter(|it| !it.is_usable).collect();
        let down = passed_over.iter().filter(|it| !it.is_up).map(|it| (Broker::from(it).id, it.node.clone()));
        let (down, passed_over) = (down.collect(), passed_over.iter().map(|it| it.address.clone()).collect());
        Self {
            id: cluster,
            forebears: forebears.iter().map(|it| it.cluster).collect(),
            last_stream,
            lister: listers.chosen,
            listers,
            own,
            is_alone,
            has_first_choice,
            entry_nodes,
            lookout,
            of_zones,
            brokers,
            passed_over,
            down,
            others,
            unusable,
        }
    }

    /// This node, if it can be used.
    pub fn own(&self) -> Option<BrokerId> {
        self.own.map(|own| self.brokers[own].id)
    }

    /// The broker for whatever concerns no slot.
    pub fn entry_node(&self) -> &Broker {
        &self.brokers[self.entry_nodes[0]]
    }

    /// Has the first entry node lead every slot, unless the client has asked for many brokers.
    pub fn keep_one_entry_node(&mut self) {
        if self.entry_nodes.len() <= ENTRY_NODES {
            self.entry_nodes.truncate(1);
            self.lookout = None;
        }
    }

    /// Has the first entry node, which is the client's coordinator, lead no slot, unless it is the only one.
    pub fn lead_apart_from_coordinator(&mut self) {
        if (2..=ENTRY_NODES).contains(&self.entry_nodes.len()) {
            self.entry_nodes.remove(0);
        }
    }

    /// Has one broker lead every slot, whose id is the same whichever node it is.
    ///
    /// KafkaJS has one counter for each slot, but sends one request at a time to each broker *id*. Were that to change with
    /// the node, a send that waited for a dead one would hold a number meanwhile, and take it back at any later time.
    ///
    /// The node is listed under its own id too, and before this one. KafkaJS renames its seed after each new entry that has the
    /// seed's address, and would then release the wrong lock.
    pub fn lead_under_one_id(&mut self) {
        let entry_node = self.entry_nodes[0];
        (self.entry_nodes, self.lookout) = (vec![entry_node], None);
        self.listers.pass_over_first_choice();
        self.lister = self.listers.chosen;
        if self.brokers.len() + self.unusable.len() > 1 {
            self.entry_nodes = vec![self.brokers.len()];
            self.brokers.push(Broker { id: LASTING_ID, ..self.brokers[entry_node].clone() });
        }
    }

    /// Takes the client's first choice out of what it is shown, unless no other can be used. That is its coordinator.
    /// All the rest are shown, or it could be left with a single broker long after the others had come back.
    pub fn leave_out_coordinator(&mut self) {
        self.of_zones.clear();
        if self.has_first_choice && self.brokers.len() > 1 && self.entry_nodes.len() <= ENTRY_NODES {
            self.brokers.remove(0);
            self.own = self.own.and_then(|own| own.checked_sub(1));
            self.entry_nodes = self.entry_nodes.iter().filter_map(|place| place.checked_sub(1)).collect();
        }
        let others = std::mem::take(&mut self.unusable).into_iter().skip(usize::from(!self.has_first_choice));
        self.brokers.extend(others.map(|(broker, _)| broker));
    }

    /// Has this node lead every slot, if it can be used. The client has shown that it can reach it.
    pub fn lead_from_here(&mut self) {
        self.own.into_iter().for_each(|own| (self.entry_nodes, self.lookout) = (vec![own], None));
    }

    /// Those that lose their slots by [that](Self::lead_from_here), but for the client's coordinator.
    pub fn other_leaders(&self) -> Vec<BrokerId> {
        let is_other =
            |place: &&usize| self.own.is_some_and(|own| ![own, self.entry_nodes[0]].contains(place));
        self.entry_nodes.iter().chain(&self.lookout).filter(is_other).map(|it| self.brokers[*it].id).collect()
    }

    /// All the other brokers, if this node may be the one that is cut off. It is then about to close its port, and its clients will need them.
    pub fn beyond_a_cut(&self) -> Vec<Broker> {
        self.unusable.iter().filter(|_| self.is_alone).map(|(broker, _)| broker.clone()).collect()
    }

    /// Whether the others may take this node for the lister.
    pub fn may_be_lister(&self) -> bool {
        self.listers.may_be_here()
    }

    /// Shows the lister even if this node cannot use it. Its client may well reach it, and no other broker would name a group.
    pub fn show_lister(&mut self) {
        self.brokers.extend(self.unusable.extract_if(.., |(it, _)| it.id == self.lister).map(|(it, _)| it));
        self.down.retain(|(id, _)| *id != self.lister);
    }

    /// Neighbouring slots share an entry node, so that each entry node writes to few partitions.
    pub fn leader(&self, slot: u32, slots: u32) -> &Broker {
        let lookout = self.lookout.filter(|_| slot > 0 && slot + 1 == slots);
        &self.brokers[lookout.unwrap_or_else(|| share_of(&self.entry_nodes, slot, slots))]
    }

    /// The broker that a consumer in `zone` should fetch this slot from.
    pub fn replica_in(&self, zone: &str, slot: u32, slots: u32) -> Option<BrokerId> {
        self.of_zones.get(zone).map(|brokers| share_of(brokers, slot, slots))
    }

    /// The slot's leader, and its replica in each other zone. Java fetches only from a broker that is listed as one.
    pub fn replicas(&self, slot: u32, slots: u32) -> Vec<BrokerId> {
        let leader = self.leader(slot, slots);
        let others = self.of_zones.iter().filter(|(zone, _)| leader.rack.as_deref() != Some(zone));
        [leader.id].into_iter().chain(others.map(|(_, brokers)| share_of(brokers, slot, slots))).collect()
    }

    /// It names the cluster that made the stream, and so outlasts a restore. Clients take a topic with another id for a namesake.
    /// A stream that has the mark of none is from before the oldest's upgrade, or its restore by an earlier build.
    pub fn topic_id(&self, stream: StreamId) -> Uuid {
        let all = || self.forebears.iter().chain([&self.id]);
        let maker = all().find(|it| it.0 % StreamId::MARKS == stream.0 % StreamId::MARKS).or(all().next());
        Uuid::from_u64_pair(maker.unwrap_or(&self.id).0, stream.0)
    }
}

fn share_of<T: Copy>(brokers: &[T], slot: u32, slots: u32) -> T {
    brokers[slot as usize * brokers.len() / slots as usize]
}

/// Puts a run of aliases in each entry node's place, and adds them to `brokers`.
fn with_aliases(entry_nodes: &[usize], brokers: &mut Vec<Broker>) -> Vec<usize> {
    let mut aliases = Vec::new();
    for &entry_node in entry_nodes {
        aliases.push(entry_node);
        for _ in 1..WIDE_ALIASES {
            let id = BrokerId(brokers[entry_node].id.0 ^ aliases.len() as i32);
            aliases.push(brokers.len());
            brokers.push(Broker { id, ..brokers[entry_node].clone() });
        }
    }
    aliases
}

impl From<&tidelog_protocol::Broker> for Broker {
    fn from(tidelog_protocol::Broker { address, zone, .. }: &tidelog_protocol::Broker) -> Self {
        Self {
            // Clients make ids of their own for coordinators, from the top of the range down.
            id: BrokerId((XxHash3_64::oneshot(address.as_str().as_bytes()) >> 34) as i32),
            host: address.host().trim_matches(['[', ']']).to_string().into(),
            port: address.port().into(),
            rack: (!zone.is_empty()).then(|| zone.clone().into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn of(all: Vec<tidelog_protocol::Broker>, client_id: &str) -> Cluster {
        located(all, client_id, Location::default())
    }

    fn located(all: Vec<tidelog_protocol::Broker>, client_id: &str, location: Location) -> Cluster {
        let (cluster, forebears, last_stream) = (ClusterId(1), Vec::new(), StreamId(0));
        Cluster::new(
            Brokers { cluster, forebears, last_stream, own: None, reaches_most_voters: true, all },
            [10, 0, 0, 1].into(),
            client_id,
            location,
        )
    }

    fn cluster(nodes: i32, down: &[i32], client_id: &str) -> Cluster {
        let broker = |port| tidelog_protocol::Broker {
            address: format!("host:{port}").as_str().into(),
            node: "host:1".into(),
            zone: String::new(),
            is_usable: !down.contains(&port),
            is_up: !down.contains(&port),
            is_sound_in_map: !down.contains(&port),
            started_at: port as u64,
        };
        of((0..nodes).map(broker).collect(), client_id)
    }

    /// The ports that lead six slots.
    fn leaders(nodes: i32, down: &[i32], client_id: &str) -> Vec<i32> {
        let cluster = cluster(nodes, down, client_id);
        (0..6).map(|slot| cluster.leader(slot, 6).port).collect()
    }

    #[test]
    fn only_the_slots_of_a_failed_entry_node_move() {
        for nodes in [2, 3, 20] {
            let before = leaders(nodes, &[], "van");
            assert_eq!(BTreeSet::from_iter(&before).len(), ENTRY_NODES.min(nodes as usize));
            for &failed in &before {
                let after = leaders(nodes, &[failed], "van");
                assert!(before.iter().zip(after).all(|(old, new)| (*old == failed) == (*old != new)));
            }
        }
    }

    #[test]
    fn leaders_are_in_the_clients_zone_while_any_there_can_be_used_and_a_failure_moves_no_other_slot() {
        let cluster = |nodes: i32, down: &[i32], wants_lookout| {
            let broker = |port: i32| tidelog_protocol::Broker {
                address: format!("host:{port}").as_str().into(),
                node: "host:1".into(),
                zone: (port % 3).to_string(),
                is_usable: !down.contains(&port),
                is_up: !down.contains(&port),
                is_sound_in_map: !down.contains(&port),
                started_at: 0,
            };
            located((0..nodes).map(broker).collect(), "van", Location { zone: Some("1"), wants_lookout })
        };
        for (nodes, wants_lookout) in [3, 6, 9, 20].into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let leaders = |down: &[i32]| {
                let cluster = cluster(nodes, down, wants_lookout);
                Vec::from_iter((0..12).map(|slot| cluster.leader(slot, 12).port))
            };
            let abroad = |leaders: &[i32]| leaders.iter().filter(|port| *port % 3 != 1).count();
            let before = leaders(&[]);
            assert_eq!(abroad(&before), usize::from(wants_lookout));
            for &failed in &before {
                let after = leaders(&[failed]);
                assert!(nodes == 3 || abroad(&after) == abroad(&before));
                assert!(before.iter().zip(after).all(|(old, new)| (*old == failed) == (*old != new)));
                assert_eq!(cluster(nodes, &[failed], wants_lookout).passed_over.len(), 1);
            }
            let without_zone = leaders(&Vec::from_iter((1..nodes).step_by(3)));
            assert_eq!(abroad(&without_zone), 12);
            assert!(!wants_lookout || without_zone[11] == before[11]);
        }
    }

    #[test]
    fn a_worker_is_never_shown_its_first_choice_while_another_can_be_used() {
        let shown = |nodes, down: &[i32]| {
            let mut cluster = cluster(nodes, down, "worker");
            cluster.leave_out_coordinator();
            assert!((0..6).all(|slot| cluster.brokers.contains(cluster.leader(slot, 6))));
            BTreeSet::from_iter(cluster.brokers.iter().map(|it| it.port))
        };
        for nodes in [2, 3, 20] {
            let first = cluster(nodes, &[], "worker").entry_node().port;
            let others = Vec::from_iter((0..nodes).filter(|it| *it != first));
            assert_eq!(shown(nodes, &[]), others.iter().copied().collect());
            assert_eq!(shown(nodes, &[first]), shown(nodes, &[]));
            assert_eq!(shown(nodes, &others), (0..nodes).collect());
            assert!(nodes == 2 || shown(nodes, &others[..1]) == shown(nodes, &[]));
        }
    }

    #[test]
    fn a_topic_keeps_its_id_through_every_restore() {
        let ids = |clusters: &[u64]| {
            let clusters = Vec::from_iter(clusters.iter().copied().map(ClusterId));
            let (id, forebears) = clusters.split_last().unwrap();
            let cluster = Cluster { id: *id, forebears: forebears.into(), ..cluster(1, &[], "van") };
            [1, StreamId::MARKS + 70, 2 * StreamId::MARKS + 80].map(|it| cluster.topic_id(StreamId(it)))
        };
        assert_eq!(ids(&[70])[..2], ids(&[70, 80])[..2]);
        assert_eq!(ids(&[70, 80]), ids(&[70, 80, 90]));
    }

    #[test]
    fn clients_are_spread_over_all_the_nodes() {
        let used: BTreeSet<_> = (0..100).flat_map(|n| leaders(20, &[], &format!("van-{n}"))).collect();
        assert_eq!(used.len(), 20);
    }

    #[test]
    fn a_node_that_is_down_leads_nothing_even_if_all_the_others_are_slow() {
        let broker = |port| tidelog_protocol::Broker {
            address: format!("host:{port}").as_str().into(),
            node: "host:1".into(),
            zone: String::new(),
            is_usable: false,
            is_up: port > 0,
            is_sound_in_map: port > 0,
            started_at: 0,
        };
        let cluster = of((0..3).map(broker).collect(), "van");
        assert!((0..6).all(|slot| cluster.leader(slot, 6).port > 0));
    }

    #[test]
    fn the_last_broker_lists_the_others_only_if_it_has_lost_most_voters_too() {
        let listed = [true, false].map(|reaches_most_voters| {
            let broker = |port| tidelog_protocol::Broker {
                address: format!("host:{port}").as_str().into(),
                node: "host:1".into(),
                zone: String::new(),
                is_usable: port == 0,
                is_up: port == 0,
                is_sound_in_map: port == 0,
                started_at: 0,
            };
            let (cluster, forebears, last_stream) = (ClusterId(1), Vec::new(), StreamId(0));
            let (own, all) = (Some("host:0".into()), (0..3).map(broker).collect());
            let brokers = Brokers { cluster, forebears, last_stream, own, reaches_most_voters, all };
            Cluster::new(brokers, [10, 0, 0, 1].into(), "van", Location::default()).beyond_a_cut().len()
        });
        assert_eq!(listed, [0, 2]);
    }

    #[test]
    fn a_client_is_given_brokers_even_if_none_is_usable() {
        assert_eq!(leaders(3, &[0, 1, 2], "van"), leaders(3, &[], "van"));
    }
}
