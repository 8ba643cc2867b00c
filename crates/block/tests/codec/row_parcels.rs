//! Rows on their way to a reader.

use proptest::prelude::*;
use rand::seq::IndexedMutRandom;
use rand::{Rng, SeedableRng};
use tidelog_block::{Block, Found, Packer, RememberedShapes, RowPageWriter, Slicer, open_parcel};
use tidelog_protocol::codec::Malformed;
use tidelog_protocol::compression::SLACK_BYTES;
use tidelog_protocol::wire::Parcel;
use tidelog_protocol::{
    HashRange, KeyHash, Page, Partitioner, Random, SavedOf, SavedRecord, Shape, Slots, Value,
};

use crate::rows::{Sent, block_of, has_rows, plain_records, readings};

/// Both ends of a subscription.
#[derive(Default)]
struct Subscription {
    sent: RememberedShapes,
    received: RememberedShapes,
}

impl Subscription {
    fn send(&mut self, block: &Block, hashes: HashRange) -> Parcel {
        let (share, mut bytes) = (Slicer::new(block).unwrap().share(hashes).unwrap(), Vec::new());
        let (next, credit, recalled_shapes) = (block.end_offset(), share.credit() as u32, self.sent.count());
        share.put(&mut self.sent, &mut bytes);
        self.sent.end_parcel();
        Parcel { next, credit, recalled_shapes, bytes: bytes.into(), ..Parcel::default() }
    }

    fn open(&mut self, parcel: &Parcel, hashes: HashRange) -> Result<Page, Malformed> {
        open_parcel(parcel, hashes, &mut self.received)
    }
}

fn has(parcel: &Parcel, shape: &Shape) -> bool {
    parcel.bytes.windows(shape.bytes().len()).any(|it| it == shape.bytes())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// The blocks have different tables, and together may have more shapes than are remembered.
    #[test]
    fn parcels_of_rows_open_to_the_plain_records_and_have_no_other_readers_shapes(
        seed: u64,
        templates in prop_oneof![1..6usize, 40..150usize],
        frame_bytes in 1..40_000usize,
        is_topic: bool,
        flip in 1..=255u8,
    ) {
        let (mut random, mut subscription) = (Random::seed_from_u64(seed), Subscription::default());
        let slots = Slots::new(3, Partitioner::Murmur2).filter(|_| is_topic);
        for _ in 0..4 {
            let sent = readings(random.random_range(1..1500), random.random_range(1..=templates), &mut random);
            let mut records = plain_records(&sent, slots);
            let block = Block::parse(block_of(&sent, &records, slots, frame_bytes).bytes().clone()).unwrap();
            let (first, width) = (random.random::<u64>(), u64::MAX >> random.random_range(0..8));
            let hashes = HashRange::new(KeyHash(first.saturating_sub(width)), KeyHash(first.saturating_add(width))).unwrap();
            let parcel = subscription.send(&block, hashes);
            prop_assert!(!has_rows(&block) || block.unpacked_bytes() <= block.header().unwrap().frames.iter().map(|it| it.row_bytes + SLACK_BYTES).sum());

            let mut earlier = Subscription { received: subscription.received.clone(), ..Subscription::default() };
            let carried = Subscription { received: earlier.received.clone(), ..Subscription::default() }.open(&parcel, HashRange::ALL).unwrap();
            let of_carried = |shape| carried.iter().flatten().any(|it| sent[it.offset as usize].row.as_ref().is_some_and(|(own, _)| own == shape));
            prop_assert!(block.header().unwrap().shapes.iter().all(|shape| !has(&parcel, shape) || of_carried(shape)));

            let page = subscription.open(&parcel, hashes).unwrap();
            records.retain(|it| hashes.contains(it.record.hash));
            prop_assert_eq!(page.iter().collect::<Result<Vec<_>, _>>().unwrap(), records);

            let mut garbled = parcel.bytes.to_vec();
            garbled.choose_mut(&mut random).into_iter().for_each(|it| *it ^= flip);
            if let Ok(page) = earlier.open(&Parcel { bytes: garbled.into(), ..parcel }, hashes) {
                prop_assert!(page.bytes.len() <= 3 * parcel.credit as usize);
            }
        }
    }
}

#[test]
fn a_subscription_is_sent_a_shape_once_and_is_charged_for_plain_values() {
    let sent = readings(1000, 1, &mut Random::seed_from_u64(1));
    let block = block_of(&sent, &plain_records(&sent, None), None, Packer::USUAL_FRAME_BYTES);
    let (shape, mut subscription) = (&sent[999].row.as_ref().unwrap().0, Subscription::default());
    let hashes = HashRange::new(KeyHash(0), KeyHash(u64::MAX / 100)).unwrap();
    let [first, second] = [(); 2].map(|()| subscription.send(&block, hashes));
    assert!(has(&first, shape) && !has(&second, shape));
    assert_eq!(Subscription::default().open(&second, hashes), Err(Malformed));
    let pages = [&first, &second].map(|it| subscription.open(it, hashes).unwrap());
    assert_eq!(pages[0], pages[1]);
    assert!(second.bytes.len() < pages[1].bytes.len() * 2 / 3);
    assert!(pages[1].bytes.len().abs_diff(second.credit as usize) < pages[1].bytes.len() / 20);
    assert_eq!(
        subscription.open(&Parcel { credit: second.credit * 2 / 3, ..second }, hashes),
        Err(Malformed)
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// It may have more shapes than a table takes, and values that an older release called null.
    #[test]
    fn any_part_of_a_page_of_rows_opens_to_the_plain_records_within_its_credit(
        seed: u64,
        templates in prop_oneof![1..6usize, 200..300usize],
        (from, max_bytes) in (0..600u64, 1..100_000usize),
    ) {
        let sent = readings(600, templates, &mut Random::seed_from_u64(seed));
        let (mut records, mut page) = (plain_records(&sent, None), RowPageWriter::new(0, 0));
        for (SavedRecord { offset, saved_at, record }, Sent { row, .. }) in records.iter_mut().zip(&sent) {
            record.null_value = *offset % 50 == 7;
            let row = row.as_ref().filter(|_| !record.null_value);
            let value = row.and_then(|(shape, row)| Value::cut_from(record, shape, row)).unwrap_or(record.value.into());
            page.push(&SavedOf { offset: *offset, saved_at: *saved_at, record: record.with_value(value) });
        }
        let part = page.finish(600).part(from, max_bytes);
        let (offsets, plain) = (part.offsets(), part.clone().printed());
        prop_assert_eq!(plain.iter().collect::<Result<Vec<_>, _>>().unwrap(), &records[from as usize..offsets.end as usize]);
        prop_assert!(plain.bytes.len().abs_diff(part.plain_bytes()) <= 12 && plain.bytes.len() < max_bytes + 200);
        prop_assert!(offsets.end == 600 || part.plain_bytes() >= max_bytes);
        let Found::Parcel(parcel) = part.into_found() else { return Ok(()) };
        let own = &sent[from as usize..offsets.end as usize];
        let is_own = |shape| own.iter().any(|it| it.row.as_ref().is_some_and(|(own, _)| own == shape));
        prop_assert!(sent.iter().flat_map(|it| &it.row).all(|(shape, _)| is_own(shape) || !has(&parcel, shape)));
        prop_assert_eq!(Found::Parcel(Parcel { credit: parcel.credit / 4, ..parcel.clone() }).opened(), Err(Malformed));
        prop_assert_eq!(Found::Parcel(parcel).opened(), Ok(plain));
    }
}

#[test]
fn a_slice_has_no_shape_of_the_rows_around_it() {
    let sent = readings(1000, 3, &mut Random::seed_from_u64(1));
    let records = plain_records(&sent, None);
    let block = block_of(&sent, &records, None, 1 << 20);
    let (hash, shapes) = (records[999].record.hash, &block.header().unwrap().shapes);
    let parcel = Subscription::default().send(&block, HashRange::new(hash, hash).unwrap());
    assert!(shapes.len() > 2);
    assert!(shapes.iter().filter(|it| has(&parcel, it)).eq(sent[999].row.iter().map(|(shape, _)| shape)));
}
