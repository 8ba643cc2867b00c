//! An order of arrivals that the simulator seldom draws.

use tidelog_protocol::wire::{LineagePage, Succession};
use tidelog_protocol::{Ending, HashFunction, Located, Partition, StreamId, Timestamp};

use super::*;

const STREAM: StreamId = StreamId(1);

/// A partition of every hash. If it is `sealed`, that gives its end and its child.
fn partition(id: u64, parent: Option<u64>, start: Offset, sealed: Option<(Offset, u64)>) -> Located {
    let (position, digest, bytes, last_saved_at) = Default::default();
    let partition = Partition {
        id: PartitionId(id),
        stream: STREAM,
        range: HashRange::ALL,
        parents: Vec::from_iter(parent.map(PartitionId)),
        children: Vec::from_iter(sealed.map(|(_, child)| PartitionId(child))),
        replicas: Vec::new(),
        start,
        ending: sealed.map(|(offset, _)| Ending {
            offset,
            position,
            digest,
            bytes,
            last_saved_at,
            kept_tail: 0,
        }),
    };
    Located { partition, holders: Vec::new() }
}

fn list(walk: &mut Walk, partitions: Vec<Located>) {
    let page = LineagePage { partitions, more: false, floor: RangeMap::default(), missed_below: None };
    walk.position.on_lineage(page, Some(HashRange::ALL)).unwrap();
    walk.replan();
}

#[test]
fn a_partition_that_absorbs_its_child_after_a_holder_has_finished_it_is_read_on() {
    let stream = Stream {
        id: STREAM,
        name: "changelog".into(),
        hash: HashFunction::Xxh3,
        created_at: Timestamp(0),
        settings: Default::default(),
        had_key_expiry: false,
        kinesis: Default::default(),
    };
    let mut walk = Walk::new(&stream, false, 1 << 20);
    let leg = Leg { partition: PartitionId(1), range: HashRange::ALL };
    let child = partition(2, Some(1), 10, None);
    walk.position.adopt(HashRange::ALL, &RangeMap::filled(10));
    list(&mut walk, vec![partition(1, None, 0, None)]);

    // The holder's word comes first, and then a listing, before the application next polls.
    walk.feeds.get_mut(&leg).unwrap().on_finished(10, &mut walk.subscriptions);
    let succession = Succession { end: 10, last_saved_at: Timestamp(0), children: vec![child] };
    walk.position.on_succession(leg.partition, succession);
    list(&mut walk, vec![partition(1, None, 0, Some((20, 3))), partition(3, Some(1), 20, None)]);

    assert!(walk.poll().is_none());
    assert_eq!(walk.next().lowest(HashRange::ALL), 10, "the absorbed records are skipped");
    assert!(walk.feeds[&leg].ready && walk.feeds[&leg].finished_at().is_none());
}
