//! The reader that takes flat and packed blocks alike.

use proptest::collection::vec;
use proptest::prelude::*;
use tidelog_block::{Block, Draft, Outline, Packer, Sampling, is_packed, pack_records};
use tidelog_protocol::{
    BlockWriter, FlatBlock, HashFunction, HashRange, KeyHash, Record, SavedRecord, Timestamp,
};

const NOW: Timestamp = Timestamp(1_800_000_000_000);

fn record<'a>(key: &'a [u8], value: &'a [u8]) -> Record<'a> {
    Record::new(HashFunction::Xxh3.hash(key), key, value)
}

fn flat(first: u64, records: &[Record<'_>]) -> Block {
    let mut writer = BlockWriter::new(first, 0);
    for record in records {
        let mut encoded = Vec::new();
        record.encode_into(&mut encoded);
        writer.push(&encoded);
    }
    Block::parse(writer.finish(NOW)).unwrap()
}

fn value() -> impl Strategy<Value = Vec<u8>> {
    prop_oneof![vec(any::<u8>(), 0..300), (0..40usize).prop_map(|n| b"{\"kmh\":52}".repeat(n))]
}

proptest! {
    #[test]
    fn the_same_records_read_and_count_alike(
        first in 0..1u64 << 63,
        pairs in vec((vec(0..4u8, 0..3), value()), 1..100),
        (low, skipped, frame_bytes) in (any::<u64>(), 0..20u64, 1..5000usize),
    ) {
        let records = Vec::from_iter(pairs.iter().map(|(key, value)| record(key, value)));
        let mut all = Vec::from_iter((first..).zip(&records).map(|(offset, &record)| SavedRecord { offset, saved_at: NOW, record }));
        let mut draft = Draft::new(first, NOW, None);
        all.iter().for_each(|saved| draft.push(saved).unwrap());
        let leaders = Packer::new(frame_bytes).block(draft, &mut Sampling::default());
        let (followers, old) = (Block::parse(leaders.bytes().clone())?, flat(first, &records));
        prop_assert!(is_packed(leaders.bytes()) && !is_packed(old.bytes()));
        prop_assert!(FlatBlock::parse(leaders.bytes()).is_err());
        prop_assert_eq!(leaders.header(), followers.header());

        let outline = Outline { offsets: first..first + all.len() as u64, saved_at: NOW };
        let hashes = HashRange::new(KeyHash(low), KeyHash(u64::MAX)).unwrap();
        all.retain(|it| it.offset >= first + skipped && hashes.contains(it.record.hash));
        for block in [&leaders, &followers, &old] {
            prop_assert_eq!(&block.read(hashes, first + skipped)?, &all);
            prop_assert_eq!((&Outline::of(block.bytes())?, &block.offsets()), (&outline, &outline.offsets));
            prop_assert_eq!((block.count(), block.saved_at(), block.verify()), (records.len(), NOW, Ok(())));
            prop_assert_eq!(block.counted_bytes(), old.bytes().len() as u64);
        }
    }
}

#[test]
fn a_block_that_is_cut_short_gives_no_records() {
    let records = [record(b"a", &[1; 500]), record(b"b", &[2; 500])];
    for whole in [flat(7, &records).bytes().clone(), pack_records(7, NOW, None, records)] {
        for length in 0..whole.len() {
            assert!(Block::parse(&whole[..length]).and_then(|it| it.records().map(drop)).is_err());
        }
    }
}
