//! Whatever is applied to the map, stale or senseless, its invariants hold and its indexes agree.

use std::collections::BTreeMap;
use std::sync::Arc;

use proptest::prelude::*;
use proptest::sample::Index;
use tidelog_control::*;
use tidelog_protocol::wire::{Bootstrap, Kin, Nonce, Reshard};
use tidelog_protocol::*;
use tidelog_protocol::{Version, Versions};

const NODES: u64 = 5;

fn member(id: u64) -> Member {
    // Some share an address, and so supersede each other.
    Member { id: NodeId(id), address: format!("node{}:1", id % 3).as_str().into() }
}

fn claim(id: u64, boot: u64, map_index: u64) -> Change {
    Change::Register(Registration {
        member: member(id),
        zone: String::new(),
        kafka: None,
        versions: Versions::up_to(Version::SAFEGUARDS),
        boot: BootId(boot),
        map_index,
    })
}

fn bootstrapped() -> Map {
    bootstrapped_at(Version::FIRST)
}

fn bootstrapped_at(version: Version) -> Map {
    let mut map = Map::default();
    map.apply(
        1,
        &Change::Bootstrap(Bootstrap {
            cluster: ClusterId(1),
            voters: (1..=3).map(member).collect(),
            restore_from: None,
            version,
        }),
    );
    map
}

/// A change that mostly fits `map`, and often does not.
fn change(map: &Map, kind: u8, [a, b, c]: [Index; 3]) -> Change {
    let node = NodeId(1 + b.index(NODES as usize) as u64);
    let group = vec![NodeId(1), NodeId(2 + c.index(NODES as usize - 1) as u64)];
    let any = PartitionId(1 + a.index(ids(map).count() + 1) as u64);
    let stream = map.streams().next().map_or(StreamId(1), |stream| stream.id);
    let open: Vec<_> = map.open_partitions(stream).map(|it| it.id).chain([any, any]).collect();
    let left = a.index(open.len() - 1);
    let plan = |reshard, children| {
        Change::Reshard(Plan { stream, reshard, replicas: vec![group.clone(); children] })
    };
    let asked = |edit| Change::Asked(Nonce(c.index(1000) as u64), Ok(edit), None);
    let intent = map.intents().nth(a.index(map.intents().len() + 1));
    let publish = |decision| Change::Publish {
        intent: intent.map_or(IntentId(1), |it| it.id),
        decision,
        at: Timestamp(0),
    };
    let ending = |id| {
        let Standing::Open(parent) = map.standing(id) else { panic!("parent {id} is not open") };
        let (position, digest, bytes, last_saved_at) = Default::default();
        Ending {
            offset: parent.start + b.index(3) as u64,
            position,
            digest,
            bytes,
            last_saved_at,
            kept_tail: 0,
        }
    };
    match kind {
        0 => asked(Edit::DeleteStream(stream)),
        1..5 => {
            let (name, hash, settings, at) = Default::default();
            asked(Edit::CreateStream(NewStream {
                name,
                hash,
                settings,
                at,
                replicas: vec![group.clone(); 3],
            }))
        }
        5..10 => claim(node.0, 1 + a.index(3) as u64, c.index(map.index() as usize + 1) as u64),
        10..12 => Change::Forget(node),
        12..20 => plan(Reshard::Split(open[left], None), 2),
        20..28 => plan(Reshard::Merge(open[left], open[left + 1]), 1),
        28..31 => plan(Reshard::Roll(open[left]), 1),
        31..34 => publish(Decision::Aborted),
        34..37 => Change::MoveFiles { add: vec![(any, node)], drop: Vec::new() },
        37..41 => Change::MoveFiles { add: Vec::new(), drop: vec![(any, node)] },
        41 => Change::Expire { stream, through: any },
        42..45 => asked(Edit::Condemn(open[left])),
        45..52 => {
            let survivor = |id| Remains {
                partition: id,
                start: Some(0),
                is_sealed: c.index(2) == 0,
                ending: ending(id),
            };
            let remains =
                map.intent_of(open[left]).map(|intent| survivor(intent.coordinator)).into_iter().collect();
            let replicas = [group.clone(), group.clone()];
            Change::ForcedSeal(ForcedSeal { partition: open[left], remains, replicas, at: Timestamp(0) })
        }
        72..76 => asked(Edit::UseStore("file:///store".into())),
        76..100 => Change::Archive(archival(map, stream, kind, b)),
        _ => publish(Decision::Sealed(intent.into_iter().flat_map(Intent::parents).map(ending).collect())),
    }
}

type Pages = BTreeMap<Attempt, Arc<MapPage>>;

/// A step of archiving, for all the partitions that it fits.
fn archival(map: &Map, stream: StreamId, kind: u8, choice: Index) -> Archival {
    let object = |attempt| (choice.index(4) > 0).then_some(Object { attempt, bytes: 1, footer_bytes: 1 });
    match kind % 5 {
        0 => Archival::Uploads {
            end: map.uploads().map(|(id, it)| (id, it.attempt, object(it.attempt))).collect(),
            begin: ids(map).map(|id| (id, NodeId(1))).collect(),
        },
        1 => Archival::Catalogued(map.restorable(|_| true)),
        2 => Archival::Release(ids(map).collect()),
        3 => Archival::BeginPage(stream, 1 + choice.index(3)),
        _ => Archival::EndPage {
            attempt: map.pending_page().unwrap_or_default(),
            is_written: choice.index(4) > 0,
        },
    }
}

/// Every open and sealed partition, wherever it is written down.
fn all(map: &Map, pages: &mut Pages) -> Vec<Partition> {
    ids(map).filter_map(|id| Some(map.recall(id, pages).unwrap()?.0)).collect()
}

fn ids(map: &Map) -> impl Iterator<Item = PartitionId> {
    (1..).map(PartitionId).take_while(|id| map.standing(*id) != Standing::Unborn)
}

fn stage(standing: Standing) -> u8 {
    match standing {
        Standing::Unborn => 0,
        Standing::Reserved(..) => 1,
        Standing::Open(_) => 2,
        Standing::Sealed(_) => 3,
        Standing::Paged => 4,
        Standing::Gone => 5,
    }
}

fn check_partition(before: &Map, map: &Map, touched: &[PartitionId], id: PartitionId, pages: &mut Pages) {
    assert!(stage(before.standing(id)) <= stage(map.standing(id)));
    assert!(before.standing(id) == map.standing(id) || touched.contains(&id) || before.is_archived(id));
    let replicas = match map.standing(id) {
        Standing::Reserved(_, child) => &child.replicas[..],
        Standing::Open(it) | Standing::Sealed(it) => &it.replicas[..],
        Standing::Unborn | Standing::Paged | Standing::Gone => &[],
    };
    assert!(replicas.len() != 1, "a file was dropped before it was copied");
    assert!((1..=NODES).map(NodeId).all(|node| map.should_hold(node, id) == replicas.contains(&node)));
    if let Some((partition, _)) = map.recall(id, pages).unwrap().filter(|_| replicas.is_empty()) {
        let is_safe = |id| map.is_archived(id) || map.standing(id) == Standing::Gone;
        assert!(
            map.is_archived(id) && partition.parents.into_iter().all(is_safe),
            "it was released too soon"
        );
    }
    if let (Some((old, _)), Standing::Gone) = (before.recall(id, pages).unwrap(), map.standing(id)) {
        let Some(Ending { offset: end, .. }) = old.ending else { return };
        assert!(old.parents.iter().all(|parent| map.standing(*parent) == Standing::Gone));
        let page =
            map.lineage(&Checkpoint::origin(old.stream, HashRange::ALL), (PartitionId(0), 0), pages).unwrap();
        assert!(end == old.start || page.is_none_or(|page| page.floor.lowest(old.range) >= end));
    }
}

fn check_stream(before: &Map, map: &Map, stream: StreamId, offset: Offset, pages: &mut Pages) {
    let tiled =
        map.open_partitions(stream).map(|it| it.range).reduce(|left, right| left.join(right).unwrap());
    assert_eq!(tiled, Some(HashRange::ALL));

    // A producer that knew the routes before is brought up to date by the difference.
    let (known, mut routes) = (before.routes(stream, 0).unwrap_or_default(), RangeMap::default());
    let news = map.routes(stream, known.epoch).unwrap();
    known.partitions.iter().chain(&news.partitions).for_each(|(range, id)| routes.raise(*range, *id));
    assert!(routes.iter().eq(map.open_partitions(stream).map(|it| (it.range, &it.id))));

    // So is a dashboard that knew the history, a page at a time.
    let all = all(map, pages);
    let history = |map: &Map, after, limit| {
        let sealed = map.history(stream, after, limit).into_iter().flat_map(|page| page.sealed);
        sealed.map(|(partition, _)| partition.id).collect::<Vec<_>>()
    };
    let mut seen = history(before, None, usize::MAX);
    while let [next] = history(map, seen.last().copied(), 1)[..] {
        seen.push(next);
    }
    let is_kept = |id: &PartitionId| matches!(map.standing(*id), Standing::Sealed(it) if it.stream == stream);
    seen.retain(is_kept);
    assert_eq!(map.history(stream, None, 0).unwrap().oldest, seen.first().copied());
    seen.sort();
    assert!(seen.into_iter().eq(ids(map).filter(is_kept)));

    // The rest are listed from their pages, in id order.
    let paged: Vec<_> = ids(map).filter(|id| map.standing(*id) == Standing::Paged).collect();
    let listings = paged.iter().map(|newest| {
        let mut listed = vec![PartitionId(0)];
        while let more @ [_, ..] =
            &map.paged((stream, *newest), (listed[listed.len() - 1], 2), pages).unwrap().unwrap()[..]
        {
            listed.extend(more.iter().map(|it| it.partition.id));
        }
        listed.split_off(1)
    });
    assert_eq!(listings.max_by_key(Vec::len).unwrap_or_default(), paged);

    let range = HashRange::ALL.slices(5).nth(1).unwrap();
    let from = Checkpoint::of(stream, range, &RangeMap::filled(offset));
    let unread =
        all.iter().filter(|it| it.range.overlaps(range) && it.ending.is_none_or(|end| end.offset > offset));
    let mut paged = vec![PartitionId(0)];
    loop {
        let page = map.lineage(&from, (paged[paged.len() - 1], 2), pages).unwrap().unwrap();
        paged.extend(page.partitions.iter().map(|it| it.partition.id));
        if !page.more {
            break;
        }
    }
    // A page with no records for the reader is not fetched, so its empty partitions are not listed.
    let may_be_left_out = |it: &Partition| {
        map.standing(it.id) == Standing::Paged && it.ending.is_some_and(|ending| ending.offset == it.start)
    };
    let unread = unread.filter(|it| paged.contains(&it.id) || !may_be_left_out(it));
    assert_eq!(paged[1..], unread.map(|it| it.id).collect::<Vec<_>>());
}

/// What follows one that has expired, by the lineage as it was.
fn true_sequel(
    gone: &Partition,
    map: &Map,
    ever: &BTreeMap<PartitionId, Partition>,
) -> Vec<(PartitionId, Vec<PartitionId>)> {
    let mut last = gone;
    while map.standing(last.id) == Standing::Gone && ever[&last.children[0]].range == last.range {
        last = &ever[&last.children[0]];
    }
    match last.id == gone.id {
        true => gone.children.iter().map(|child| (*child, ever[child].parents.clone())).collect(),
        false => vec![(last.id, vec![gone.id])],
    }
}

fn check_what_has_expired(steps: Vec<(u8, [Index; 3])>) {
    let (mut map, pages, mut ever) =
        (bootstrapped_at(Version::SAFEGUARDS), &mut Pages::new(), BTreeMap::new());
    let mut create = change(&map, 1, steps[0].1);
    if let Change::Asked(_, Ok(Edit::CreateStream(new)), _) = &mut create {
        (new.settings.retention.bytes, new.replicas) = (Some(1), vec![vec![NodeId(1), NodeId(2)]; 3]);
    }
    map.apply(2, &create);
    let stream = map.streams().next().unwrap().id;
    for (kind, choices) in steps {
        map.apply(map.index() + 1, &change(&map, if (34..38).contains(&kind) { 41 } else { kind }, choices));
        pages.extend(map.pending_page().zip(map.draft_page().map(Arc::new)));
        let settled = map.outline(stream).unwrap().settled;
        ever.extend(all(&map, pages).into_iter().map(|it| (it.id, it)));
        let is_reserved =
            |id: &PartitionId| matches!(map.standing(*id), Standing::Reserved(..) | Standing::Unborn);
        assert_eq!((1..).map(PartitionId).find(is_reserved), Some(PartitionId(settled.0 + 1)));
    }
    let map: Map = codec::decode(&codec::encode(&map)).unwrap();
    for gone in ever.values().filter(|it| map.standing(it.id) == Standing::Gone) {
        let Kin::Gone(found) = map.kin(stream, gone.id) else { panic!("{} is forgotten", gone.id) };
        assert_eq!(
            Vec::from_iter(found.into_iter().map(|it| (it.id, it.parents))),
            true_sequel(gone, &map, &ever)
        );
    }
}

#[test]
fn what_has_expired_leads_to_just_what_followed_it() {
    proptest!(|(steps in prop::collection::vec((12..100_u8, any::<[Index; 3]>()), 1..200))| check_what_has_expired(steps));
}

proptest! {
    #[test]
    fn invariants_hold(steps in prop::collection::vec((0..100_u8, any::<[Index; 3]>()), 0..260)) {
        let (mut map, pages) = (bootstrapped(), &mut Pages::new());
        for (kind, choices) in steps {
            let before = map.clone();
            let applied = map.apply(map.index() + 1, &change(&before, kind, choices));
            pages.extend(map.pending_page().zip(map.draft_page().map(Arc::new)));
            ids(&map).for_each(|id| check_partition(&before, &map, &applied.touched, id, pages));
            map.streams().for_each(|stream| check_stream(&before, &map, stream.id, choices[0].index(6) as u64, pages));
        }
        prop_assert_eq!(codec::decode(&codec::encode(&map)), Ok(map));
    }
}

#[test]
fn a_replaced_boot_or_incarnation_returns_only_with_proof_that_it_still_runs() {
    let mut map = bootstrapped();
    let mut apply = |change| {
        map.apply(map.index() + 1, &change);
        let current = map.nodes().find(|node| node.member.address == member(1).address && !node.superseded);
        current.map(|node| (node.member.id.0, node.boot.0)).unwrap()
    };
    assert_eq!(apply(claim(1, 10, 1)), (1, 10));
    assert_eq!(apply(claim(1, 11, 0)), (1, 11));
    assert_eq!(apply(claim(1, 10, 2)), (1, 11));
    assert_eq!(apply(claim(4, 40, 0)), (4, 40));
    assert_eq!(apply(claim(1, 12, 4)), (4, 40));
    assert_eq!(apply(claim(1, 12, 5)), (1, 12));
}

#[test]
fn a_name_uses_no_offset_twice_however_many_are_deleted_after_it() {
    for (version, first_offset) in [(Version::FOURTH, 0), (Version::FIFTH, 1 << 32)] {
        let mut map = bootstrapped_at(version);
        let edit = |map: &mut Map, edit| {
            let index = map.index() + 1;
            map.apply(index, &Change::Asked(Nonce(index), Ok(edit), None));
        };
        let hash = HashFunction::Slots(Slots::new(1, Default::default()).unwrap());
        let starts = (0..5000).chain([0]).map(|number| {
            let (name, (settings, at)) = (format!("topic-{number}"), Default::default());
            let new = NewStream { name: name.clone(), hash, settings, at, replicas: vec![vec![NodeId(1)]] };
            edit(&mut map, Edit::CreateStream(new));
            let topic = map.stream_named(&name).unwrap().clone();
            edit(&mut map, Edit::DeleteStream(topic.id));
            topic.first_offset()
        });
        assert_eq!(Vec::from_iter(starts).pop(), Some(first_offset));
    }
}

#[test]
fn a_page_that_is_being_written_does_not_bring_back_an_object_that_has_been_replaced() {
    let mut map = bootstrapped_at(Version::FIFTH);
    let apply = |map: &mut Map, change| _ = map.apply(map.index() + 1, &change);
    let ask = |map: &mut Map, edit| apply(map, Change::Asked(Nonce(map.index()), Ok(edit), None));
    (1..=3).for_each(|node| apply(&mut map, claim(node, 1, 1)));
    ask(&mut map, Edit::UseStore("file:///store".into()));
    let ((name, hash, settings, at), holders) = (Default::default(), vec![NodeId(1)]);
    ask(
        &mut map,
        Edit::CreateStream(NewStream { name, hash, settings, at, replicas: vec![holders.clone()] }),
    );
    let (stream, id) = (map.last_stream(), map.last_partition());
    apply(
        &mut map,
        Change::Reshard(Plan { stream, reshard: Reshard::Roll(id), replicas: vec![holders.clone()] }),
    );
    let intent = map.intents().next().unwrap().id;
    apply(&mut map, Change::Publish { intent, decision: Decision::Sealed(vec![Ending::empty_at(3)]), at });
    let release = |map: &mut Map| {
        apply(map, Change::Archive(Archival::Uploads { end: Vec::new(), begin: vec![(id, NodeId(1))] }));
        let attempt = map.uploads().next().unwrap().1.attempt;
        let end = vec![(id, attempt, Some(Object { attempt, bytes: 1, footer_bytes: 1 }))];
        for step in [
            Archival::Uploads { end, begin: Vec::new() },
            Archival::Catalogued(vec![id]),
            Archival::Release(vec![id]),
        ] {
            apply(map, Change::Archive(step));
        }
        attempt
    };
    let attempt = release(&mut map);
    apply(&mut map, Change::Archive(Archival::BeginPage(stream, 1)));
    let page = map.pending_page().unwrap();

    ask(&mut map, Edit::ReplaceObject(Replacement { partition: id, attempt, kept: None, holders }.into()));
    release(&mut map);
    apply(&mut map, Change::Archive(Archival::EndPage { attempt: page, is_written: true }));
    assert_eq!(map.page_of(id), None);
}
