use tidelog_protocol::wire::{Bootstrap, Nonce, Reshard};
use tidelog_protocol::{
    BootId, ClusterId, Decision, Ending, HashFunction, LogPosition, Member, NodeId, Partitioner, RangeMap,
    Slots, codec,
};

use super::*;
use crate::{Branch, Cause, Change, Cut, Edit, ForcedSeal, NewStream, Plan};

const NODE: NodeId = NodeId(1);

fn apply(map: &mut Map, change: Change) {
    map.apply(map.index_of_entry(map.log_index() + 1), &change);
}

fn ask(map: &mut Map, edit: Edit) {
    apply(map, Change::Asked(Nonce(map.index()), Ok(edit), None));
}

fn cluster(version: Version) -> Map {
    let (mut map, voters) = (Map::default(), vec![Member { id: NODE, address: "node:1".into() }]);
    apply(
        &mut map,
        Change::Bootstrap(Bootstrap { cluster: ClusterId(1), voters, restore_from: None, version }),
    );
    ask(&mut map, Edit::IssueProducerIds(7));
    map
}

/// It has one partition, and transactions if the version has those.
fn create_topic(map: &mut Map, name: &str) -> StreamId {
    let hash = HashFunction::Slots(Slots::new(1, Partitioner::Murmur2).unwrap());
    let (settings, at) = Default::default();
    ask(
        map,
        Edit::CreateStream(NewStream { name: name.into(), hash, settings, at, replicas: vec![vec![NODE]] }),
    );
    let id = map.stream_named(name).unwrap().id;
    apply(map, Change::Transacting(Some(id)));
    id
}

fn open(map: &Map, stream: StreamId) -> Partition {
    map.open_partitions(stream).next().unwrap().clone()
}

fn seal_by_force(map: &mut Map, stream: StreamId) {
    let (partition, replicas) = (open(map, stream).id, [vec![NODE], vec![NODE]]);
    ask(map, Edit::Condemn(partition));
    let seal = ForcedSeal { partition, remains: Vec::new(), replicas, at: Timestamp(1) };
    apply(map, Change::ForcedSealWithGaps(seal, Vec::new(), Vec::new()));
}

/// Its open partition has ten more offsets, and no bytes, as if compaction had emptied it.
fn roll_emptied(map: &mut Map, stream: StreamId) -> (PartitionId, Ending) {
    let Partition { id, start, .. } = open(map, stream);
    apply(map, Change::Reshard(Plan { stream, reshard: Reshard::Roll(id), replicas: vec![vec![NODE]] }));
    let ending = Ending { position: LogPosition { term: 1, index: 9 }, ..Ending::empty_at(start + 10) };
    let (intent, decision) = (map.intent_of(id).unwrap().id, Decision::Sealed(vec![ending]));
    apply(map, Change::Publish { intent, decision, at: Timestamp(1) });
    (id, ending)
}

fn branch(map: &mut Map, cause: Cause, at: u64) {
    apply(map, Change::Branch(Branch { causes: [cause].into(), stamp: 1, at: Timestamp(at) }));
}

/// Whether a feature knows that anything has happened to the topic.
fn is_affected(map: &Map, topic: StreamId, feature: Feature) -> bool {
    match feature {
        Feature::Keys => map.lossy_hashes(topic).is_some() || map.gaps(topic).is_some(),
        Feature::Producers => map.forgotten_producers(topic, HashRange::ALL) != RangeMap::default(),
        Feature::Transactions => map.torn_topics().any(|it| it == topic),
        Feature::Groups => map.may_have_lost_groups(topic),
        Feature::Compaction => map.markers_lost_below(topic, [].into_iter()) != RangeMap::default(),
        Feature::Checkpoints => map.may_have_a_gap_to_tell(topic),
    }
}

fn affected(map: &Map, topic: StreamId) -> Vec<Feature> {
    Feature::ALL.into_iter().filter(|feature| is_affected(map, topic, *feature)).collect()
}

fn reloaded(map: &Map) -> Map {
    codec::stored::decode(&codec::stored::encode(map)).unwrap()
}

#[test]
fn a_forced_seal_of_release_0_2_only_forgets_producers() {
    let mut map = cluster(Version::FIRST);
    let topic = create_topic(&mut map, "t");
    seal_by_force(&mut map, topic);
    assert!(matches!(map.discontinuities().next().unwrap().cause, Disruption::UnguardedSeal(_)));
    assert_eq!(affected(&map, topic), [Feature::Producers]);
}

#[test]
fn a_move_before_version_5_only_makes_an_earlier_loss_look_recent() {
    let mut map = cluster(Version::FOURTH);
    let topic = create_topic(&mut map, "t");
    branch(&mut map, Cause::Copied(BootId(1)), 10);
    assert_eq!(map.discontinuities().next().unwrap().cause, Disruption::ClusterMovedUndated);
    assert_eq!(affected(&map, topic), []);
    branch(&mut map, Cause::WentBack(0), 20);
    branch(&mut map, Cause::Copied(BootId(2)), 30);
    assert_eq!(map.effects().groups.lost_at, Some(Timestamp(30)));
}

#[test]
fn an_operators_word_holds_until_the_next_loss() {
    let mut map = cluster(Version::SIXTH);
    let topic = create_topic(&mut map, "t");
    for loss in 0..2 {
        branch(&mut map, Cause::WentBack(loss), 10);
        assert_eq!(affected(&map, topic), [Feature::Transactions, Feature::Groups]);
        ask(&mut map, Edit::AcceptTornTransactions(topic));
        ask(&mut map, Edit::AdmitGroups(topic));
        branch(&mut map, Cause::Copied(BootId(loss)), 20);
        assert_eq!(affected(&map, topic), []);
    }
    let later = create_topic(&mut map, "later");
    assert!(!is_affected(&map, later, Feature::Transactions), "it is torn by a loss from before it");
}

#[test]
fn what_has_left_the_list_keeps_its_effects() {
    let mut map = cluster(Version::SIXTH);
    let [first, busy] = ["first", "busy"].map(|name| create_topic(&mut map, name));
    seal_by_force(&mut map, first);
    let (before, loss) = (affected(&map, first), map.last_loss(first, HashRange::ALL));
    assert_eq!(before.len(), Feature::ALL.len() - 1);
    (0..MOST_LISTED).for_each(|_| seal_by_force(&mut map, busy));
    assert!(map.discontinuities().map(|it| it.number).eq(2..MOST_LISTED as u64 + 2));
    let stored = reloaded(&map);
    assert_eq!((affected(&stored, first), stored.last_loss(first, HashRange::ALL)), (before, loss));
    assert_eq!(stored, map);
}

#[test]
fn a_deleted_stream_leaves_only_what_coordinators_must_still_act_on() {
    let mut map = cluster(Version::SIXTH);
    let topic = create_topic(&mut map, "t");
    seal_by_force(&mut map, topic);
    let heir = open(&map, topic).id;
    ask(&mut map, Edit::DeleteStream(topic));
    let mut left = Effects { count: 1, ..Effects::default() };
    left.transactions.last_heir = heir;
    assert_eq!((map.discontinuities().count(), map.effects()), (0, &left));
    assert_eq!(reloaded(&map), map);
}

/// The child has the warning, and the grandchild has nothing that a reader could miss.
#[test]
fn a_checkpoint_before_a_gap_expires_with_the_emptied_partition_that_follows_it() {
    let mut map = cluster(Version::SIXTH);
    let stream = create_topic(&mut map, "t");
    let [(partition, from), _, (through, _)] = [(); 3].map(|()| roll_emptied(&mut map, stream));
    let cut = Cut { partition, from, to: Ending::empty_at(0), terms: Vec::new(), source: NODE };
    ask(&mut map, Edit::KeepDraft(cut.into(), 0));
    apply(&mut map, Change::Expire { stream, through });
    let floors = map.lineage_of(stream).unwrap().floors_within(HashRange::ALL);
    assert_eq!((floors.floor, floors.missed_below), (RangeMap::filled(30), Some(RangeMap::filled(20))));
}
