//! The codec is held to `kafka-protocol`'s, and fed batches that have been damaged.

use std::io::Write;

use bytes::Bytes;
use kafka_protocol::ResponseError::{self, CorruptMessage, MessageTooLarge};
use kafka_protocol::records::RecordBatchDecoder;
use proptest::collection::vec;
use proptest::option::of;
use proptest::prelude::*;
use proptest::sample::Index;
use tidelog_protocol::{HeaderBuf, KeyHash, Record, SavedRecord, Timestamp};

use super::compression::{MAX_BLOCKS, MAX_BYTES, decompress};
use super::{Batch, CHECKSUM_END, Form, Gap, HEADER_BYTES, LENGTH_END, Limit, encode};

type Field = Option<Vec<u8>>;

#[derive(Clone, Debug, PartialEq)]
struct Sample {
    time: u64,
    key: Field,
    value: Field,
    headers: Vec<(Vec<u8>, Field)>,
}

fn samples() -> impl Strategy<Value = Vec<Sample>> {
    let field = || of(vec(any::<u8>(), 0..200));
    let headers = vec(("[ab]{0,2}".prop_map(String::into_bytes), field()), 0..4);
    let sample = (0..1u64 << 42, field(), field(), headers);
    let samples =
        vec(sample.prop_map(|(time, key, value, headers)| Sample { time, key, value, headers }), 1..8);
    // Times that are further apart make several batches.
    (0..=i64::MAX as u64 - (1 << 42), samples).prop_map(|(base, mut samples)| {
        samples.iter_mut().for_each(|it| it.time += base);
        samples
    })
}

fn batch_of(samples: &[Sample]) -> Vec<u8> {
    let mut headers = vec![HeaderBuf::default(); samples.len()];
    let records = samples.iter().zip(&mut headers).zip(70..).map(|((sample, headers), slot_offset)| {
        sample.headers.iter().for_each(|(name, value)| headers.push(name, value.as_deref()));
        let (key, value) = (sample.key.as_deref(), sample.value.as_deref());
        let record = Record {
            null_key: key.is_none(),
            null_value: value.is_none(),
            created_at: Some(Timestamp(sample.time)),
            headers: headers.as_headers(),
            slot_offset: Some(slot_offset),
            ..Record::new(KeyHash(0), key.unwrap_or_default(), value.unwrap_or_default())
        };
        SavedRecord { offset: 0, saved_at: Timestamp(0), record }
    });
    encode((records, None), 0, FORM, NO_LIMIT).0
}

const FORM: Form = Form { epoch: -1, has_key_seq_header: false, gap: Gap::Marker };
const NO_LIMIT: Limit = Limit { bytes: usize::MAX, is_first: true };

#[test]
fn records_keep_their_offsets_around_holes_and_jumps_and_get_their_key_seq_as_a_header() {
    let offsets = [0, 1, 9, 10, 1 << 40, (1 << 40) + 7];
    let records = offsets.map(|it| {
        let record =
            Record { slot_offset: Some(it), key_seq: Some(it), ..Record::new(KeyHash(0), b"van", b"") };
        SavedRecord { offset: it, saved_at: Timestamp(0), record }
    });
    for has_key_seq_header in [false, true] {
        let (batches, next) =
            encode((records.into_iter(), None), 0, Form { has_key_seq_header, ..FORM }, NO_LIMIT);
        assert_eq!(next, Some((1 << 40) + 8));
        // A consumer goes on from a batch's last offset delta.
        assert_eq!(batches[CHECKSUM_END + 2..][..4], 10i32.to_be_bytes());
        let batches = RecordBatchDecoder::decode_all(&mut Bytes::from(batches)).unwrap();
        let read = batches.iter().flat_map(|it| &it.records);
        let read = read.map(|it| (it.offset as u64, it.headers.values().flatten().next().cloned()));
        let header = |it: u64| has_key_seq_header.then(|| Bytes::from(it.to_string()));
        assert_eq!(Vec::from_iter(read), offsets.map(|it| (it, header(it))));
    }
}

#[test]
fn a_gap_follows_the_records_only_if_all_of_those_fit() {
    let records = [3, 4].map(|it| {
        let record = Record { slot_offset: Some(it), ..Record::new(KeyHash(0), b"van", &[0; 100]) };
        SavedRecord { offset: it, saved_at: Timestamp(0), record }
    });
    let answer = |count: usize, gap, bytes| {
        let read = (records.into_iter().take(count), Some(9));
        let (batches, next) = encode(read, 0, Form { gap, ..FORM }, Limit { bytes, is_first: true });
        let batches = RecordBatchDecoder::decode_all(&mut Bytes::from(batches)).unwrap();
        (Vec::from_iter(batches.iter().flat_map(|it| &it.records).map(|it| (it.offset, it.control))), next)
    };
    assert_eq!(answer(2, Gap::Marker, 1000), (vec![(3, false), (4, false), (8, true)], Some(9)));
    assert_eq!(answer(2, Gap::Marker, 300), (vec![(3, false), (4, false)], Some(5)));
    assert_eq!(answer(2, Gap::Marker, 270), (vec![(3, false)], Some(4)), "a marker would fit, and skip one");
    assert_eq!(answer(0, Gap::Marker, 1), (vec![(8, true)], Some(9)));
    assert_eq!(answer(0, Gap::EmptyBatch, 1), (vec![], Some(9)));
    assert_eq!(answer(0, Gap::Unsaid, 1000), (vec![], None));
}

fn samples_in(batch: &[u8]) -> Result<Vec<Sample>, ResponseError> {
    let mut samples = Vec::new();
    Batch::decode(batch)?.for_each::<ResponseError>(|record| {
        samples.push(Sample {
            time: record.created_at.unwrap_or_default().0,
            key: (!record.null_key).then(|| record.key.into()),
            value: (!record.null_value).then(|| record.value.into()),
            headers: record.headers.iter().map(|it| (it.name.into(), it.value.map(Vec::from))).collect(),
        });
        Ok(())
    })?;
    Ok(samples)
}

/// The last is Snappy as Java's client frames it.
const CODECS: std::ops::Range<u8> = 0..6;

fn compressed(batch: &[u8], codec: u8) -> Vec<u8> {
    let (mut header, records) = (batch[..HEADER_BYTES].to_vec(), &batch[HEADER_BYTES..]);
    header[CHECKSUM_END + 1] = if codec == 5 { 2 } else { codec };
    let snappy = |block| snap::raw::Encoder::new().compress_vec(block).unwrap();
    match codec {
        0 => header.extend(records),
        1 => flate2::write::GzEncoder::new(&mut header, Default::default()).write_all(records).unwrap(),
        2 => header.extend(snappy(records)),
        3 => lz4_flex::frame::FrameEncoder::new(&mut header).auto_finish().write_all(records).unwrap(),
        4 => zstd::stream::copy_encode(records, &mut header, 0).unwrap(),
        _ => {
            header.extend(b"\x82SNAPPY\0\0\0\0\x01\0\0\0\x01");
            for block in records.chunks(300).map(snappy) {
                header.extend((block.len() as u32).to_be_bytes().into_iter().chain(block));
            }
        }
    }
    sealed(header)
}

/// With a length and a checksum to match.
fn sealed(mut batch: Vec<u8>) -> Vec<u8> {
    let (length, checksum) =
        ((batch.len() - LENGTH_END) as u32, crc_fast::crc32_iscsi(&batch[CHECKSUM_END..]));
    batch[LENGTH_END - 4..LENGTH_END].copy_from_slice(&length.to_be_bytes());
    batch[CHECKSUM_END - 4..CHECKSUM_END].copy_from_slice(&checksum.to_be_bytes());
    batch
}

proptest! {
    #[test]
    fn records_come_back_as_they_were_under_any_codec(samples in samples(), codec in CODECS) {
        prop_assert_eq!(samples_in(&compressed(&batch_of(&samples), codec)), Ok(samples));
    }

    #[test]
    fn another_decoder_reads_the_same(samples in samples()) {
        let theirs = RecordBatchDecoder::decode(&mut Bytes::from(batch_of(&samples))).unwrap().records;
        let seen = theirs.iter().map(|it| (it.offset, it.timestamp as u64, it.key.as_deref(), it.value.as_deref()));
        let meant = samples.iter().zip(70..).map(|(it, offset)| (offset, it.time, it.key.as_deref(), it.value.as_deref()));
        prop_assert!(seen.eq(meant));
    }

    #[test]
    fn the_checksum_catches_a_flipped_bit(samples in samples(), at: Index, bit in 0..8) {
        let mut batch = batch_of(&samples);
        *at.get_mut(&mut batch[CHECKSUM_END - 4..]) ^= 1u8 << bit;
        prop_assert_eq!(samples_in(&batch), Err(CorruptMessage));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    #[test]
    fn damage_under_a_good_checksum_causes_no_panic(
        samples in samples(),
        codec in CODECS,
        damage in vec((any::<Index>(), prop_oneof![any::<u8>(), Just(0xff)]), 1..6),
        cut in of(any::<Index>()),
    ) {
        let mut batch = compressed(&batch_of(&samples), codec);
        damage.iter().for_each(|(at, byte)| *at.get_mut(&mut batch) = *byte);
        batch.truncate(cut.map_or(usize::MAX, |at| at.index(batch.len()).max(CHECKSUM_END)));
        _ = samples_in(&sealed(batch));
    }
}

#[test]
fn a_time_in_microseconds_has_a_batch_of_its_own() {
    let times = [1_800_000_000_000, 1_800_000_000_000_000, 1_800_000_000_001, 0, i64::MAX as u64];
    let samples = times.map(|time| Sample { time, key: None, value: None, headers: Vec::new() });
    let batches = RecordBatchDecoder::decode_all(&mut Bytes::from(batch_of(&samples))).unwrap();
    assert_eq!(Vec::from_iter(batches.iter().map(|it| it.records.len())), [1, 1, 2, 1]);
    let records = batches.iter().flat_map(|it| &it.records);
    assert!(records.map(|it| (it.offset, it.timestamp as u64)).eq((70..).zip(times)));
}

#[test]
fn no_codec_expands_beyond_the_limit() {
    let batch =
        batch_of(&[Sample { time: 0, key: None, value: Some(vec![0; MAX_BYTES]), headers: Vec::new() }]);
    for codec in CODECS.skip(1) {
        assert_eq!(samples_in(&compressed(&batch, codec)), Err(MessageTooLarge));
    }
}

#[test]
fn a_batch_has_only_so_many_blocks() {
    let in_blocks = |mut encoder: Box<dyn Write + '_>, count| {
        (0..count).for_each(|_| encoder.write_all(b"x").and_then(|()| encoder.flush()).unwrap())
    };
    for (count, expected) in [(1000, Ok(vec![b'x'; 1000])), (MAX_BLOCKS + 1, Err(MessageTooLarge))] {
        let (mut gzip, mut zstd) = (Vec::new(), Vec::new());
        in_blocks(Box::new(flate2::write::GzEncoder::new(&mut gzip, Default::default())), count);
        in_blocks(Box::new(zstd::Encoder::new(&mut zstd, 0).unwrap().auto_finish()), count);
        assert_eq!(decompress(1, &gzip).map(Vec::from), expected);
        assert_eq!(decompress(4, &zstd).map(Vec::from), expected);
    }
}

#[test]
fn the_largest_batch_may_come_in_several_members_or_frames() {
    let noise =
        (0..MAX_BYTES as u32 / 16).flat_map(|n| crc_fast::crc32_iscsi(&n.to_le_bytes()).to_le_bytes());
    let half: Vec<_> = noise.chain(vec![7; MAX_BYTES / 4]).collect();
    let (mut gzip, mut zstd) = (Vec::new(), zstd::Encoder::new(Vec::new(), 0).unwrap());
    flate2::GzBuilder::new().filename("x").write(&mut gzip, Default::default()).write_all(&half).unwrap();
    zstd.include_checksum(true).and_then(|()| zstd.write_all(&half)).unwrap();
    let zstd = [zstd.finish().unwrap(), zstd::bulk::compress(&half, 0).unwrap()].concat();
    for (codec, bytes) in [(1, gzip.repeat(2)), (4, zstd)] {
        assert!(decompress(codec, &bytes).is_ok_and(|it| *it == half.repeat(2)));
        assert_eq!(decompress(codec, &bytes[..bytes.len() - 1]), Err(CorruptMessage));
    }
}

#[test]
fn a_batch_for_a_consumer_is_compressed_only_if_it_shrinks_and_leaves_the_next_as_it_is() {
    let sample = |time, value| Sample { time, key: None, value: Some(value), headers: Vec::new() };
    for codec in [super::Codec::Gzip, super::Codec::Lz4, super::Codec::Zstd] {
        for count in [20, 2000] {
            let mut samples = Vec::from_iter((0..count).map(|n| sample(n, format!("{n:0200}").into())));
            let (plain, noise) =
                (batch_of(&samples), || (0..200).map(|_| tidelog_client::ambient::random()).collect());
            let smaller = super::compress(&plain, codec).unwrap();
            assert!(smaller.len() < plain.len() / 4);
            assert_eq!(samples_in(&smaller), Ok(samples.clone()));

            let random = Vec::from_iter((0..count).map(|n| sample(n, noise())));
            assert_eq!(super::compress(&batch_of(&random), codec), None);
            samples.push(sample(1 << 60, Vec::new()));
            let both = batch_of(&samples);
            assert_eq!(super::compress(&both, codec), Some([&smaller, &both[plain.len()..]].concat()));
        }
    }
}
