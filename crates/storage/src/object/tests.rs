//! Objects that are made of blocks, and read back.

use std::ops::Range;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use tidelog_block::{Block, Draft, Packer, pack_records};
use tidelog_protocol::codec::Malformed;
use tidelog_protocol::{
    BlockWriter, Digest, HashFunction, HashRange, HeaderBuf, Headers, KeyHash, Numbering, Page, PartitionId,
    Partitioner, Random, Record, SavedOf, Slots, Timestamp, TransactionId, TransactionPart, Value, marks,
};
use tidelog_shapes::Cutter;

use super::*;

const ID: PartitionId = PartitionId(1);

fn digest_of(blocks: &[Bytes]) -> Digest {
    blocks.iter().fold(Digest::default(), |digest, block| digest.then(block))
}

fn object(blocks: &[Bytes], chunk_bytes: usize) -> Vec<u8> {
    Export::of_blocks(blocks.to_vec(), chunk_bytes).flat_map(Result::unwrap).collect()
}

fn flat<'a>(first: u64, saved_at: Timestamp, records: impl IntoIterator<Item = Record<'a>>) -> Bytes {
    let mut block = BlockWriter::new(first, 0);
    for record in records {
        let mut encoded = Vec::new();
        record.encode_into(&mut encoded);
        block.push(&encoded);
    }
    block.finish(saved_at)
}

/// Blocks of both kinds, with every field that a record can have, holes, and values that do and do not shrink.
fn varied_blocks(seed: u64, count: usize) -> Vec<Bytes> {
    let random = &mut Random::seed_from_u64(seed);
    let slots = Slots::new(seed as u32 % 2 * 5, Partitioner::Murmur2);
    let (mut offset, mut time, mut slot_ends) = (0, 1000, [0; 5]);
    let mut noise = [0; 300];
    let block = |_| {
        random.fill(&mut noise[..]);
        let values = if seed % 3 == 2 { &noise } else { &[b'v'; 300] };
        let keys = Vec::from_iter((0..random.random_range(1..30)).map(|_| [random.random_range(0..40u8); 3]));
        let records = Vec::from_iter(keys.iter().map(|key| {
            let (key, slot) = (&key[..usize::from(key[0]).min(3)], random.random_range(0..5));
            let hash = slots.map_or(HashFunction::Xxh3.hash(key), |it| it.place(slot, key));
            let explicit_hash = slots.is_none() && random.random_bool(0.1);
            slot_ends[slot as usize] += 1;
            Record {
                hash: if explicit_hash { KeyHash(random.random_range(0..3)) } else { hash },
                explicit_hash,
                null_key: key.is_empty(),
                key_seq: random.random_bool(0.5).then_some(time),
                created_at: random.random_bool(0.5).then(|| Timestamp(random.random_range(0..5000))),
                slot_offset: slots.map(|_| slot_ends[slot as usize]),
                ..Record::new(hash, key, &values[random.random_range(0..300)..])
            }
        }));
        time += [0, 7, 1 << 40][random.random_range(0..3)];
        let (first, saved_at) = (offset, Timestamp(time));
        offset += records.len() as u64 + random.random_range(0..2);
        if random.random_bool(0.2) {
            flat(first, saved_at, records)
        } else {
            pack_records(first, saved_at, slots, records)
        }
    };
    (0..count).map(block).collect()
}

/// A van's reading, in which `noise` moves every sensor.
fn reading(van: u64, seq: u64, time: u64, noise: &mut Random) -> (String, String) {
    let key = format!("{:012x}", van.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16);
    let (lat, lon) =
        (van * 7919 % 1_000_000 + seq * 40 + noise.random_range(0..8), van * 104_729 % 1_000_000 + seq);
    let (ts, kmh, rpm) = (
        time - noise.random_range(0..3) * 1000,
        f64::from(noise.random_range(-5..60)) / 10.0,
        noise.random_range(900..1000),
    );
    let value = format!(
        r#"{{"van":"{key}","seq":{seq},"ts":{ts},"lat":51.{lat:06},"lon":-6.{lon:06},"kmh":{kmh},"rpm":{rpm}}}"#
    );
    (key, value)
}

/// Blocks of readings in several shapes, with odd values, headers, kept readings and jumps among them. In a topic some are of
/// transactions.
fn blocks_of_readings(seed: u64, count: u64) -> Vec<Bytes> {
    let (random, slots) =
        (&mut Random::seed_from_u64(seed), Slots::new(seed as u32 % 2, Partitioner::Murmur2));
    let mut headers = HeaderBuf::default();
    headers.push(b"unit", Some(b"km"));
    let block = |number: u64| {
        let (offsets, saved_at) = (number * 40..number * 40 + 40, Timestamp(1_800_000_000_000 + number * 16));
        let readings = Vec::from_iter(offsets.clone().map(|offset| {
            let (key, value) = reading(random.random_range(0..30), offset, saved_at.0, random);
            let name = ["ann", "", "b\\\"ob"][random.random_range(0..3)];
            let value = match random.random_range(0..20) {
                0 => String::new(),
                1 => format!("odd {offset} {}", "x".repeat(random.random_range(0..9))),
                2..8 => format!(
                    r#"{{"driver":"{name}","at":"2027-01-10T07:00:{:02}Z","on":{},"x":{}}}"#,
                    offset % 60,
                    name == "ann",
                    random.random::<f64>()
                ),
                _ => value,
            };
            (key, value, random.random_range(0..12))
        }));
        let records = offsets.clone().zip(&readings).map(|(offset, (key, value, kind))| {
            let hash =
                slots.map_or(HashFunction::Xxh3.hash(key.as_bytes()), |it| it.place(0, key.as_bytes()));
            Record {
                key_seq: (*kind > 2).then_some(offset),
                jumps: *kind == 3,
                numbering: if *kind == 4 { Numbering::KEPT } else { Numbering::PLAIN },
                null_value: value.is_empty() && kind % 2 == 0,
                created_at: (kind % 3 == 0).then_some(Timestamp(saved_at.0 - kind)),
                headers: if kind % 5 == 0 { headers.as_headers() } else { Headers::NONE },
                slot_offset: slots.map(|_| offset + 1000),
                ..Record::new(hash, key.as_bytes(), value.as_bytes())
            }
        });
        if slots.is_none() || !number.is_multiple_of(3) {
            return pack_records(offsets.start, saved_at, slots, records);
        }
        let transaction = Some(TransactionPart::new(TransactionId(number), None));
        flat(offsets.start, saved_at, records.map(|it| Record { transaction, ..it }))
    };
    (0..count).map(block).collect()
}

/// The same records as producers send them that have each begun to cut with the block. One row in seven has a false size.
fn with_rows(block: &Bytes) -> Bytes {
    let (block, mut cutter) = (Block::parse(block).unwrap(), Cutter::without_trials());
    let records = block.records().unwrap();
    let rows = Vec::from_iter(records.iter().map(|SavedOf { record, .. }| {
        let mut row = Vec::new();
        cutter.cut(record.key, record.value, &mut row).cloned().map(|shape| (shape, row))
    }));
    let mut draft = Draft::new(records[0].offset, records[0].saved_at, None);
    for (&SavedOf { offset, saved_at, record }, row) in records.iter().zip(&rows) {
        let false_value = &[0; 999][..(record.value.len() + offset as usize % 3).saturating_sub(1)];
        let stated = if offset % 7 == 0 { record.with_value(false_value) } else { record };
        let value = row.as_ref().and_then(|(shape, row)| Value::cut_from(&stated, shape, row));
        let record = record.with_value(value.unwrap_or(record.value.into()));
        draft.push(&SavedOf { offset, saved_at, record }).unwrap();
    }
    Packer::default().block(draft, &mut Default::default()).bytes().clone()
}

fn cut(object: &[u8], span: Range<u64>) -> &[u8] {
    &object[span.start as usize..span.end as usize]
}

/// Also says how many bytes it has fetched.
fn read(object: &[u8], range: HashRange) -> Result<(Vec<Page>, usize), Malformed> {
    let (layout, mut pages, mut fetched) = (Layout::parse(ID, object)?, Vec::new(), 0);
    for chunk in layout.chunks_from(0) {
        let index = cut(object, layout.index_span(chunk));
        let selection = layout.select(chunk, index, range)?;
        let frames = cut(object, selection.span.clone());
        pages.extend(selection.pages(frames, 1000)?.into_iter().map(tidelog_block::RowPage::printed));
        fetched += index.len() + frames.len();
    }
    Ok((pages, fetched))
}

fn prove(object: &[u8]) -> Result<Digest, Malformed> {
    let layout = Layout::parse(ID, object)?;
    let prove = |digest, chunk| layout.prove(chunk, cut(object, layout.chunk_span(chunk)), digest);
    layout.chunks_from(0).try_fold(Digest::default(), prove)
}

fn assert_same(pages: &[Page], blocks: &[Bytes], range: HashRange) {
    let blocks = Vec::from_iter(blocks.iter().map(|it| Block::parse(it).unwrap()));
    let expected = Vec::from_iter(blocks.iter().flat_map(|it| it.read(range, 0).unwrap()));
    assert_eq!(Vec::from_iter(pages.iter().flat_map(Page::iter).map(Result::unwrap)), expected);
}

#[test]
fn every_reader_gets_its_records_with_their_own_offsets_and_times() {
    let varied = (0..30).map(|seed| (varied_blocks(seed, 20), 1000 << (seed % 7)));
    for (blocks, chunk_bytes) in
        varied.chain((0..10).map(|seed| (blocks_of_readings(seed, 60), 1000 << seed)))
    {
        let object = object(&blocks, chunk_bytes);
        assert_eq!(prove(&object), Ok(digest_of(&blocks)));
        let first = Block::parse(&blocks[0]).unwrap();
        let keys = first.records().unwrap().into_iter().map(|it| HashRange::only(it.record.hash));
        for range in keys.chain([1, 5, 16].into_iter().flat_map(|count| HashRange::ALL.slices(count))) {
            assert_same(&read(&object, range).unwrap().0, &blocks, range);
        }
    }
}

#[test]
fn rows_from_blocks_give_the_values_that_their_blocks_do() {
    let blocks = Vec::from_iter(blocks_of_readings(0, 60).iter().map(with_rows));
    let (object, marks) = marks::watch(|| object(&blocks, 1 << 20));
    assert_eq!(prove(&object), Ok(digest_of(&blocks)));
    assert_same(&read(&object, HashRange::ALL).unwrap().0, &blocks, HashRange::ALL);
    assert!(marks.contains_key("storage: an object took a row from its block"));
}

/// It is of a topic, and its records' digest shows that they are decoded as they were encoded.
#[test]
fn an_object_of_cluster_version_4_stays_readable() {
    assert!(prove(include_bytes!("sample.bin")).is_ok_and(|digest| digest != Digest::default()));
}

/// The same of one in columns, with several shapes and plain values.
#[test]
fn an_object_of_cluster_version_6_stays_readable() {
    assert!(prove(include_bytes!("sample-6.bin")).is_ok_and(|digest| digest != Digest::default()));
}

#[test]
fn readings_take_little_more_than_what_changes_in_them() {
    let (random, mut plain_bytes) = (&mut Random::seed_from_u64(1), 0);
    let block = |number: u64| {
        let saved_at = Timestamp(1_800_000_000_000 + number * 16);
        let readings = Vec::from_iter(
            (number * 100..).take(100).map(|it| reading(it % 4000, it / 4000, saved_at.0, random)),
        );
        plain_bytes += readings.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>();
        let records = readings.iter().map(|(key, value)| {
            Record::new(HashFunction::Xxh3.hash(key.as_bytes()), key.as_bytes(), value.as_bytes())
        });
        pack_records(number * 100, saved_at, None, records)
    };
    let object = object(&Vec::from_iter((0..200).map(block)), 16 << 20);
    assert!(object.len() < plain_bytes / 12, "{} bytes of {plain_bytes}", object.len());
}

#[test]
fn any_changed_byte_is_noticed_and_gives_no_wrong_record() {
    for blocks in (0..3).map(|seed| varied_blocks(seed, 3)).chain([blocks_of_readings(0, 1)]) {
        let sound = object(&blocks, 3000);
        for at in 0..sound.len() {
            let mut object = sound.clone();
            object[at] ^= 1 << (at % 8);
            assert_eq!(prove(&object), Err(Malformed), "byte {at}");
            if let Ok((pages, _)) = read(&object, HashRange::ALL) {
                assert_same(&pages, &blocks, HashRange::ALL);
            }
        }
    }
}

/// A fault of the codec would be under every checksum. Here the frames are sound, and are of other values.
#[test]
fn frames_that_print_other_values_under_good_checksums_prove_nothing() {
    let blocks = blocks_of_readings(0, 3);
    let sound = object(&blocks, 1 << 20);
    let layout = Layout::parse(ID, &sound).unwrap();
    let with_contents = |contents| {
        let mut object = sound[..layout.footer().at() as usize].to_vec();
        let summary = Summary::new(cut(&sound, layout.index_span(0)), contents, None);
        Summary::encode_all(&[summary], layout.footer(), &mut object);
        layout.footer().encode_into(&ID, &mut object);
        prove(&object)
    };
    let contents_with = |change: fn(&mut u8)| {
        let mut run = crate::run::Run::default();
        blocks.iter().for_each(|it| run.add(&Block::parse(&it[..]).unwrap()).unwrap());
        let digit = run.bytes.windows(6).position(|it| it == b"\"rpm\":").unwrap() + 6;
        change(&mut run.bytes[digit]);
        super::summary::Contents::of(&run).unwrap()
    };
    assert_eq!(with_contents(contents_with(|_| {})), Ok(digest_of(&blocks)));
    assert_eq!(with_contents(contents_with(|digit| *digit -= 1)), Err(Malformed));
}

#[test]
fn one_key_costs_a_few_kilobytes_in_a_topic_as_in_a_plain_stream() {
    let keys = Vec::from_iter((0..20_000u64).map(|n| format!("van-{}", n % 4999)));
    let values =
        Vec::from_iter((0..20_000u64).map(|n| format!("{:>200}", n.wrapping_mul(0x9e37_79b9_7f4a_7c15))));
    for slots in [0, 1].map(|count| Slots::new(count, Partitioner::Murmur2)) {
        let hash = |key: &[u8]| slots.map_or(HashFunction::Xxh3.hash(key), |it| it.place(0, key));
        let record = |n: u64| {
            let (key, value) = (keys[n as usize].as_bytes(), values[n as usize].as_bytes());
            Record { slot_offset: slots.map(|_| n), ..Record::new(hash(key), key, value) }
        };
        let block = |first| pack_records(first, Timestamp(first), slots, (first..first + 20).map(record));
        let blocks = Vec::from_iter((0..20_000).step_by(20).map(block));
        let (object, range) = (object(&blocks, 16 << 20), HashRange::only(hash(b"van-7")));
        let (pages, fetched) = read(&object, range).unwrap();
        assert_same(&pages, &blocks, range);
        assert!(fetched < 10_000 && object.len() < 500_000, "{fetched} bytes of {}", object.len());
    }
}

fn chunks_of_tiny_records(form: Option<OldForm>) -> usize {
    let block = |n: u64| flat(n * 1000, Timestamp(0), [Record::new(KeyHash(0), b"", b"1"); 1000]);
    let blocks = Vec::from_iter((0..400).map(block));
    form.into_iter().fold(Export::of_blocks(blocks, 16 << 20), Export::in_old_form).count() - 1
}

#[test]
fn a_chunk_of_tiny_records_ends_long_before_its_bytes_would_end_it() {
    assert_eq!(chunks_of_tiny_records(None), 4);
}

#[test]
fn an_earlier_builds_object_of_tiny_records_can_be_made_again() {
    assert_eq!(OldForm::ALL.map(Some).map(chunks_of_tiny_records), [4, 4, 1, 1]);
}
