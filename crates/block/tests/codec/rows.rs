//! Blocks whose values are rows.

use proptest::prelude::*;
use rand::{Rng, SeedableRng};
use tidelog_block::{Block, Codec, Draft, Header, Packer, Sampling, Unpacker};
use tidelog_protocol::{
    HashFunction, HashRange, Numbering, Partitioner, Random, Record, SavedOf, SavedRecord, Shape, Slots,
    Timestamp, Value,
};
use tidelog_shapes::Cutter;

const NOW: Timestamp = Timestamp(1_700_000_000_000);

/// A record as its producer has it.
#[derive(Clone)]
pub struct Sent {
    key: Vec<u8>,
    value: Vec<u8>,
    pub row: Option<(Shape, Vec<u8>)>,
}

/// Readings of so many `templates`, each of which has its own producer. Those of template 3 have no shape.
pub fn readings(count: usize, templates: usize, random: &mut Random) -> Vec<Sent> {
    let mut cutters = Vec::from_iter((0..templates).map(|_| Cutter::without_trials()));
    let reading = |_| {
        let (template, van) =
            (random.random_range(0..templates), format!("{:012x}", random.random::<u64>() >> 16));
        let name =
            String::from_iter([template / 26, template % 26].map(|it| char::from(b'g' + (it % 20) as u8)));
        let (metres, place): (u32, f64) = (random.random(), random.random_range(-180.0..180.0));
        let text = format!(
            r#"{{"van":"{van}","{name}{}":{metres},"longitude":{place:.6}}}"#,
            "z".repeat(template % 7)
        );
        let value = if template == 3 { random.random::<[u8; 30]>().into() } else { text.into_bytes() };
        let (cutter, mut row) = (&mut cutters[template], Vec::new());
        // A shape is used once it has been seen before.
        cutter.cut(van.as_bytes(), &value, &mut Vec::new());
        let shape = cutter.cut(van.as_bytes(), &value, &mut row).cloned();
        Sent { key: van.into(), value, row: shape.map(|shape| (shape, row)) }
    };
    (0..count).map(reading).collect()
}

pub fn plain_records(sent: &[Sent], slots: Option<Slots>) -> Vec<SavedRecord<'_>> {
    let hash = slots.map_or(HashFunction::Xxh3, HashFunction::Slots);
    let mut records = Vec::new();
    for (offset, Sent { key, value, .. }) in (0..).zip(sent) {
        let record = Record {
            key_seq: (offset % 3 > 0).then_some(offset),
            numbering: if offset % 3 == 2 { Numbering::KEPT } else { Numbering::PLAIN },
            slot_offset: slots.map(|_| offset),
            ..Record::new(hash.hash(key), key, value)
        };
        records.push(SavedRecord { offset, saved_at: NOW, record });
    }
    records
}

pub fn block_of(
    sent: &[Sent],
    records: &[SavedRecord<'_>],
    slots: Option<Slots>,
    frame_bytes: usize,
) -> Block {
    Packer::new(frame_bytes).block(draft_of(sent, records, slots), &mut Sampling::default())
}

fn draft_of<'a>(sent: &'a [Sent], records: &[SavedRecord<'a>], slots: Option<Slots>) -> Draft<'a> {
    let mut draft = Draft::new(0, NOW, slots);
    for (at, &SavedRecord { offset, saved_at, record }) in records.iter().enumerate() {
        let row = sent.get(at).and_then(|it| it.row.as_ref());
        let value =
            row.and_then(|(shape, row)| Value::cut_from(&record, shape, row)).unwrap_or(record.value.into());
        draft.push(&SavedOf { offset, saved_at, record: record.with_value(value) }).unwrap();
    }
    draft
}

pub fn has_rows(block: &Block) -> bool {
    block.header().unwrap().frames.iter().any(|it| it.codec.has_rows())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn rows_of_any_tables_give_the_same_records_and_sizes_as_plain_values(
        seed: u64,
        count in prop_oneof![1..9usize, 9..2000usize],
        templates in prop_oneof![1..6usize, 150..151usize],
        frame_bytes in 1..40_000usize,
        is_topic: bool,
    ) {
        let (sent, slots) = (readings(count, templates, &mut Random::seed_from_u64(seed)), Slots::new(3, Partitioner::Murmur2).filter(|_| is_topic));
        let mut records = plain_records(&sent, slots);
        records.iter_mut().step_by(2).for_each(|it| it.record.created_at = Some(Timestamp(it.offset)));
        records.iter_mut().step_by(5).for_each(|it| it.record.hash.0 ^= 1);
        let (made, plain) = (block_of(&sent, &records, slots, frame_bytes), block_of(&[], &records, slots, frame_bytes));
        prop_assert!(has_rows(&made) || count < 8 * templates);
        let header = Header::verify(made.bytes()).unwrap();
        prop_assert_eq!(made.header(), Some(&header));
        let mut unpacker = Unpacker::default();
prop_assert_eq!(&unpacker.read(&header, made.bytes(), HashRange::ALL, 0).unwrap(), &records);
        for block in [Block::parse(made.bytes().clone()).unwrap(), made] {
            let mut digests = vec![0; count];
            block.walk_packed(|_| true, |it| digests[it.offset as usize] = it.record.value_digest()).unwrap();
            prop_assert!(digests.into_iter().eq(records.iter().map(|it| it.record.value_digest())));
            prop_assert_eq!((&block.records().unwrap(), block.counted_bytes()), (&records, plain.counted_bytes()));
        }
    }

    #[test]
    fn a_frame_of_any_rows_prints_to_its_stated_size_or_not_at_all(seed: u64, at: prop::sample::Index, byte: u8) {
        let sent = readings(40, 2, &mut Random::seed_from_u64(seed));
        let block = block_of(&sent, &plain_records(&sent, None), None, 1 << 20);
        let (header, mut rows) = (block.header().unwrap(), block.rows(0).unwrap().to_vec());
        *at.get_mut(&mut rows) = byte;
        for (saved, _) in header.packed_records(&header.frames[0], &rows).map_while(Result::ok) {
            prop_assert_eq!(saved.record.with_plain(|it| it.value.len()), saved.record.value.len());
        }
    }
}

#[test]
fn rows_are_not_compressed_again_and_a_follower_reads_their_numbers_where_they_lie() {
    let sent = readings(130, 1, &mut Random::seed_from_u64(1));
    let records = plain_records(&sent, None);
    let with_rows = block_of(&sent, &records, None, Packer::USUAL_FRAME_BYTES);
    assert!(with_rows.bytes().len() < with_rows.record_bytes() / 2);
    let received = Block::parse(with_rows.bytes()).unwrap();
    received
        .walk_packed(|it| it.has_key_seqs, |it| _ = it.record.key_seq.map(|_| it.record.value_digest()))
        .unwrap();
    assert!(received.header().unwrap().frames.iter().all(|it| it.codec == Codec::Rows));
    assert_eq!(received.unpacked_bytes(), 0);
}

#[test]
fn rows_that_repeat_each_other_are_compressed() {
    let sent = vec![readings(1, 1, &mut Random::seed_from_u64(1)).remove(0); 130];
    let records = plain_records(&sent, None);
    let block = Block::parse(block_of(&sent, &records, None, 1 << 20).bytes().clone()).unwrap();
    assert_eq!(
        (block.header().unwrap().frames[0].codec, block.records().unwrap()),
        (Codec::ZstdRows, records)
    );
}

#[test]
fn a_blocks_table_has_the_shapes_of_every_producer() {
    let sent = readings(90, 3, &mut Random::seed_from_u64(1));
    let records = plain_records(&sent, None);
    let block = block_of(&sent, &records, None, 1 << 20);
    assert!(block.header().unwrap().shapes.len() >= 3);
    assert_eq!(block.records().unwrap(), records);
}

#[test]
fn a_shape_that_takes_more_than_its_rows_save_is_left_out() {
    let (value, mut cutter, mut row) =
        (br#"{"kmh":1,"rpm":2,"gear":3}"#, Cutter::without_trials(), Vec::new());
    cutter.cut(b"van", value, &mut Vec::new());
    let shape = cutter.cut(b"van", value, &mut row).unwrap().clone();
    let sent = [Sent { key: b"van".into(), value: value.into(), row: Some((shape, row)) }];
    let records = plain_records(&sent, None);
    let [with_a_row, plain] = [&sent[..], &[]].map(|it| block_of(it, &records, None, 1 << 20));
    assert_eq!(with_a_row.bytes(), plain.bytes());
}

#[test]
fn a_value_that_an_older_release_called_null_is_not_taken_for_a_row() {
    let sent = readings(20, 1, &mut Random::seed_from_u64(1));
    let mut records = plain_records(&sent, None);
    records[19].record.null_value = true;
    assert_eq!(block_of(&sent[..19], &records, None, 1 << 20).records().unwrap(), records);
}

/// Stored blocks must be read alike by every later release. A later cutter may choose other shapes, so this only reads.
#[test]
fn a_stored_block_of_rows_keeps_its_meaning() {
    let mut sent = readings(60, 6, &mut Random::seed_from_u64(1));
    // Copies of one reading compress.
    let copied = sent.iter().find(|it| it.row.is_some()).unwrap().clone();
    sent.extend(std::iter::repeat_n(copied, 200));
    let records = plain_records(&sent, None);
    let block = Block::parse(&include_bytes!("rows.block")[..]).unwrap();
    let codecs = Vec::from_iter(block.header().unwrap().frames.iter().map(|it| it.codec));
    assert!(codecs.contains(&Codec::Rows) && codecs.contains(&Codec::ZstdRows));
    assert_eq!(block.records().unwrap(), records);
}

#[test]
fn a_partition_keeps_rows_only_while_its_blocks_are_no_larger_with_them() {
    let random = &mut Random::seed_from_u64(1);
    let varied = readings(130, 1, random);
    // zstd has one value, where rows have a shape and a row, and digests.
    let repeated = vec![varied[0].clone(); 12];
    let mut sampling = Sampling::default();
    let mut blocks_with_rows = |sent: &[Sent]| {
        let records = plain_records(sent, None);
        (0..128)
            .filter(|_| has_rows(&Packer::default().block(draft_of(sent, &records, None), &mut sampling)))
            .count()
    };
    assert_eq!([&varied, &repeated, &repeated, &varied].map(|it| blocks_with_rows(it)), [128, 31, 0, 128]);
    // Blocks of the size that went plain come back to rows too.
    assert_eq!([(); 4].map(|()| blocks_with_rows(&varied[..12]))[3], 128);
}
