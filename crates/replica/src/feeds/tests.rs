//! What all of a node's readers can take from it together.

use rand::{RngCore, SeedableRng};
use tidelog_block::{Block, Draft, Found, Packer, Slicer, open_parcel};
use tidelog_protocol::wire::Parcel;
use tidelog_protocol::{
    Address, KeyHash, Page, PageWriter, Random, Record, SavedOf, Timestamp, Value, codec, frame,
};
use tidelog_shapes::Cutter;

use super::*;

const LIMIT: usize = 8 << 20;
const NOW: Instant = Instant(0);

/// Connections that take nothing until they are emptied.
#[derive(Default)]
struct Narrow(BTreeMap<ConnId, Vec<u8>>);

impl Narrow {
    fn bytes(&self) -> usize {
        self.0.values().map(Vec::len).sum()
    }
}

impl Network for Narrow {
    fn dial(&mut self, _: &Address) -> ConnId {
        ConnId(0)
    }

    fn outbox(&mut self, conn: ConnId) -> Option<&mut Vec<u8>> {
        Some(self.0.entry(conn).or_default())
    }

    fn backlog(&self, conn: ConnId) -> usize {
        self.0.get(&conn).map_or(0, Vec::len)
    }

    fn pressure(&self) -> Pressure {
        Pressure::of(self.bytes(), LIMIT)
    }

    fn close(&mut self, _: ConnId) {}
}

/// A partition that has so many records, and the offsets of the reads that have been begun.
struct Partition(Offset, Vec<Offset>);

impl Source for Partition {
    fn tail(&self, _: PartitionId) -> Anchor {
        Anchor::NONE
    }

    fn headway(&mut self, _: PartitionId) -> Option<Headway> {
        None
    }

    fn supply(&mut self, _: PartitionId) -> Supply {
        Supply::Open(0..self.0, None)
    }

    fn may_have_forgotten_keys(&self, _: PartitionId) -> bool {
        false
    }

    fn read(
        &mut self,
        _: PartitionId,
        _: HashRange,
        from: Offset,
        _: (usize, usize),
        _: Option<tidelog_protocol::Sieve>,
    ) -> u64 {
        self.1.push(from);
        self.1.len() as u64 - 1
    }

    fn cancel(&mut self, _: &BTreeSet<u64>) {}

    fn abandon(&mut self, _: PartitionId, _: HashRange) {}
}

pub fn block_of<'a>(
    (partition, first): (u64, Offset),
    records: impl IntoIterator<Item = Record<'a>>,
) -> CommittedBlock {
    let block = Block::parse(tidelog_block::pack_records(first, Timestamp(0), None, records)).unwrap();
    CommittedBlock::new(PartitionId(partition), block.into())
}

/// Bytes that do not compress.
pub fn noise(bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    Random::seed_from_u64(1).fill_bytes(&mut noise);
    noise
}

fn subscribe(feeds: &mut Feeds, (conn, id): (u64, u64), stream: u64, net: &mut Narrow) {
    let (id, partition) = (SubscriptionId(id), PartitionId(stream));
    let wanted = Subscription {
        id,
        partition,
        range: HashRange::ALL,
        from: 0,
        credit: u32::MAX,
        anchor: Default::default(),
        sieve: None,
    };
    feeds.subscribe(NOW, (ConnId(conn), false), (&wanted, Some(StreamId(stream))), net);
}

#[test]
fn readers_on_a_full_link_hold_little_between_them_and_are_served_in_turn() {
    let (mut feeds, mut net, mut partition) =
        (Feeds::default(), Narrow::default(), Partition(1000, Vec::new()));
    (0..200).for_each(|conn| subscribe(&mut feeds, (conn, 0), 1, &mut net));
    let (mut answered, mut served) = (0, BTreeSet::new());
    for turn in 1..=400 {
        let now = NOW + UNCLOG_TIME * turn;
        feeds.turn(now, &mut partition, &mut net);
        for &from in &partition.1[answered..] {
            let page = Page { bytes: vec![0; 256 << 10].into(), ..PageWriter::new(from, 0).finish(from + 1) };
            feeds.on_read(now, answered as u64, Ok(Found::Page(page)), &mut net);
            answered += 1;
        }
        assert!(net.bytes() < LIMIT * 3 / 2, "{} bytes are queued", net.bytes());
        if turn % 20 == 0 {
            served.extend(std::mem::take(&mut net.0).into_keys());
        }
    }
    assert_eq!(served.len(), 200);
}

#[test]
fn live_readers_that_are_cut_off_hold_little_between_them() {
    let (mut feeds, mut net, value) = (Feeds::default(), Narrow::default(), noise(100_000));
    (0..200).for_each(|conn| subscribe(&mut feeds, (conn, 0), 1, &mut net));
    for offset in 0..10 {
        feeds.on_committed(NOW, block_of((1, offset), [Record::new(KeyHash(1), b"", &value)]));
        feeds.turn(NOW, &mut Partition(offset + 1, Vec::new()), &mut net);
    }
    assert!((LIMIT / 2..LIMIT * 3 / 2).contains(&net.bytes()), "{} bytes are queued", net.bytes());
}

#[test]
fn one_streams_readers_leave_subscriptions_for_anothers() {
    let (mut feeds, mut net) = (Feeds::default(), Narrow::default());
    (0..300_000).for_each(|id| subscribe(&mut feeds, (1, id), 1, &mut net));
    assert_eq!(feeds.subscriptions(), 200_000);
    (0..1000).for_each(|id| subscribe(&mut feeds, (2, id), 2, &mut net));
    assert_eq!(feeds.subscriptions(), 201_000);
    [1, 2].into_iter().for_each(|conn| feeds.on_closed(ConnId(conn)));
    assert!(feeds.count_by_stream.is_empty());
}

/// The bytes that a reader of a quarter of the hashes is sent for 400 such values, and the size of its page.
fn sent_for(value: impl Fn(usize) -> Vec<u8>, is_far: bool, is_fresh: bool) -> (usize, usize) {
    let (mut feeds, mut net, partition) = (Feeds::default(), Narrow::default(), PartitionId(1));
    let (id, range) = (SubscriptionId(1), HashRange::new(KeyHash(0), KeyHash((100 << 50) - 1)).unwrap());
    let wanted =
        Subscription { id, partition, range, from: 0, credit: 1 << 20, anchor: Anchor::NONE, sieve: None };
    feeds.subscribe(NOW, (ConnId(1), is_far), (&wanted, None), &mut net);
    let values: Vec<_> = (0..400).map(value).collect();
    let block =
        block_of((1, 0), (0..).zip(&values).map(|(n, value)| Record::new(KeyHash(n << 50), b"", value)));
    let mut stored = PageWriter::new(0, 0);
    block.read(range, 0).unwrap().iter().for_each(|saved| stored.push_saved(saved));
    let stored = stored.finish(400);
    if is_fresh {
        feeds.on_committed(NOW, block);
    }
    feeds.turn(NOW, &mut Partition(400, Vec::new()), &mut net);
    feeds.on_read(NOW, 0, Ok(Found::Page(stored.clone())), &mut net);
    let page = match codec::decode(&net.0[&ConnId(1)][frame::HEADER_BYTES..]).unwrap() {
        NodeFrame::Push(_, Push::Page(page)) => page,
        NodeFrame::Push(_, Push::Parcel(it)) => open_parcel(&it, range, &mut Default::default()).unwrap(),
        other => panic!("{other:?}"),
    };
    assert_eq!(page, stored);
    (net.bytes(), page.bytes.len())
}

#[test]
fn only_what_crosses_zones_and_shrinks_is_compressed_for_its_reader() {
    let noise = noise(400 * 60);
    for is_fresh in [true, false] {
        let percent = |(sent, plain): (usize, usize)| 100 * sent / plain;
        assert!(percent(sent_for(|_| vec![7; 60], true, is_fresh)) < 20);
        assert!((95..105).contains(&percent(sent_for(|_| vec![7; 60], false, is_fresh))));
        assert!((80..105).contains(&percent(sent_for(|n| noise[n * 60..][..60].into(), true, is_fresh))));
    }
}

#[test]
fn a_parcel_that_was_made_ahead_is_not_sent_once_its_reader_wants_other_hashes() {
    let (mut feeds, mut net, value) = (Feeds::default(), Narrow::default(), noise(30_000));
    let block = |place| block_of(place, [1, u64::MAX].map(|hash| Record::new(KeyHash(hash), b"", &value)));
    let (id, range) = (SubscriptionId(0), HashRange::new(KeyHash(0), KeyHash(9)).unwrap());
    let wanted = Subscription {
        id,
        partition: PartitionId(1),
        range,
        from: 0,
        credit: u32::MAX,
        anchor: Anchor::NONE,
        sieve: None,
    };
    feeds.subscribe(NOW, (ConnId(1), false), (&wanted, Some(StreamId(1))), &mut net);
    subscribe(&mut feeds, (2, 0), 1, &mut net);
    subscribe(&mut feeds, (3, 0), 2, &mut net);
    [1, 2].into_iter().for_each(|id| feeds.on_committed(NOW, block((id, 0))));
    let later = feeds.turn(NOW, &mut Partition(2, Vec::new()), &mut net);
    assert_eq!((later, net.bytes()), (Instant(1), 0), "large pushes wait for the next turn, and no longer");

    subscribe(&mut feeds, (1, 0), 1, &mut net);
    [1, 2].into_iter().for_each(|id| feeds.on_committed(later, block((id, 2))));
    feeds.turn(later, &mut Partition(4, Vec::new()), &mut net);
    for conn in [1, 2, 3].map(ConnId) {
        let (mut sent, mut offsets) = (&net.0[&conn][..], Vec::new());
        while let Some(body) = frame::take(&mut sent, usize::MAX).unwrap() {
            let Ok(NodeFrame::Push(_, Push::Parcel(parcel))) = codec::decode(body) else { continue };
            offsets.extend(
                open_parcel(&parcel, HashRange::ALL, &mut Default::default())
                    .unwrap()
                    .iter()
                    .map(|it| it.unwrap().offset),
            );
        }
        assert_eq!(offsets, [0, 1, 2, 3], "{conn:?}");
    }
}

#[test]
fn a_block_in_the_wrong_feed_is_not_sent_and_its_readers_lose_nothing() {
    // The larger one has its parcels made ahead.
    for value in [noise(10), noise(30_000)] {
        let (mut feeds, mut net, mut log) = (Feeds::default(), Narrow::default(), Partition(1, Vec::new()));
        subscribe(&mut feeds, (1, 0), 1, &mut net);
        let foreign = block_of((2, 0), [Record::new(KeyHash(1), b"", &value)]);
        feeds.feeds.get_mut(&PartitionId(1)).unwrap().on_committed(foreign);
        feeds.turn(NOW, &mut log, &mut net);
        assert_eq!((net.bytes(), log.1), (0, vec![0]), "its own record is read from storage");
    }
}

#[test]
fn a_read_is_not_given_to_a_later_subscription_with_the_same_id() {
    let (mut feeds, mut net, mut log) = (Feeds::default(), Narrow::default(), Partition(1, Vec::new()));
    for partition in [1, 2] {
        subscribe(&mut feeds, (1, 0), partition, &mut net);
        feeds.turn(NOW, &mut log, &mut net);
    }
    assert_eq!(log.1, [0, 0]);
    let page = || Page { bytes: vec![0; 100].into(), ..PageWriter::new(0, 0).finish(1) };
    feeds.on_read(NOW, 0, Ok(Found::Page(page())), &mut net);
    assert_eq!(net.bytes(), 0, "that page is of the first partition");
    feeds.on_read(NOW, 1, Ok(Found::Page(page())), &mut net);
    assert!(net.bytes() > 100);
}

#[test]
fn a_push_unpacks_only_so_much_for_a_reader_that_has_no_records_there() {
    let (image, mut net) = (vec![0; 1 << 20], Narrow::default());
    let records = || [Record::new(KeyHash(1), b"", b"small"), Record::new(KeyHash(1 << 60), b"", &image)];
    let blocks = Vec::from_iter((0..200).map(|n| block_of((1, 2 * n), records())));
    let wanted = Subscription {
        id: SubscriptionId(0),
        partition: PartitionId(1),
        range: HashRange::new(KeyHash(5), KeyHash(5)).unwrap(),
        from: 0,
        credit: 1 << 20,
        anchor: Anchor::NONE,
        sieve: None,
    };
    let mut reader = Subscriber::new(NOW, ConnId(1), &wanted);
    let fresh = fresh::Fresh::new(&blocks).unwrap();
    fresh.push_to(NOW, &mut reader, (&mut Default::default(), &mut Scratch::default()), &mut net).unwrap();
    let unpacked_bytes: usize = blocks.iter().map(|block| block.unpacked_bytes()).sum();
    assert!((1 << 20..20 << 20).contains(&unpacked_bytes), "{unpacked_bytes} bytes are unpacked");
    assert!((2..400).contains(&reader.next), "storage has the rest");
}

/// Twenty readings from the offset `first` on, whose values are rows of one shape with this `name`.
fn rows_named(name: &str, first: Offset) -> Block {
    let (value, mut cutter, mut row) =
        (format!(r#"{{"{name}":1,"and the other number":2}}"#), Cutter::without_trials(), Vec::new());
    cutter.cut(b"van", value.as_bytes(), &mut Vec::new());
    let shape = cutter.cut(b"van", value.as_bytes(), &mut row).unwrap();
    let plain = Record::new(KeyHash(1), b"van", value.as_bytes());
    let record = plain.with_value(Value::cut_from(&plain, shape, &row).unwrap());
    let mut draft = Draft::new(first, Timestamp(0), None);
    (first..first + 20)
        .for_each(|offset| draft.push(&SavedOf { offset, saved_at: Timestamp(0), record }).unwrap());
    Packer::default().block(draft, &mut Default::default())
}

#[test]
fn a_reader_that_falls_behind_and_catches_up_is_sent_its_shapes_again() {
    let (mut feeds, mut net, mut log) = (Feeds::default(), Narrow::default(), Partition(0, Vec::new()));
    let blocks = [("kmh", 0), ("rpm", 20), ("kmh", 40)].map(|(name, first)| rows_named(name, first));
    subscribe(&mut feeds, (1, 0), 1, &mut net);
    for block in &blocks {
        log.0 = block.end_offset();
        if block.first_offset() == 20 {
            feeds.on_supply_changed(NOW, PartitionId(1));
            feeds.turn(NOW, &mut log, &mut net);
            let (share, mut bytes) = (Slicer::new(block).unwrap().share(HashRange::ALL).unwrap(), Vec::new());
            share.put(&mut Default::default(), &mut bytes);
            let parcel = Parcel {
                from: 20,
                next: 40,
                credit: share.credit() as u32,
                bytes: bytes.into(),
                ..Parcel::default()
            };
            feeds.on_read(NOW, 0, Ok(Found::Parcel(parcel)), &mut net);
        } else {
            feeds.on_committed(NOW, CommittedBlock::new(PartitionId(1), block.clone().into()));
        }
        (0..2).for_each(|_| _ = feeds.turn(NOW, &mut log, &mut net));
    }
    let (mut sent, mut shapes) = (&net.0[&ConnId(1)][..], Default::default());
    for block in &blocks {
        let frame = codec::decode(frame::take(&mut sent, usize::MAX).unwrap().unwrap());
        let Ok(NodeFrame::Push(_, Push::Parcel(parcel))) = frame else { panic!("{frame:?}") };
        let page = open_parcel(&parcel, HashRange::ALL, &mut shapes).unwrap();
        assert!(!block.header().unwrap().shapes.is_empty());
        assert_eq!(page.iter().collect::<Result<Vec<_>, _>>(), block.records());
    }
}
