//! Sizes, limits, and the bytes themselves.

use rand::{RngCore, SeedableRng};
use tidelog_block::{Batch, BatchKind, Codec, Draft, Header, Packer, Producer, Refusal, Unpacker};
use tidelog_block::{MAX_BATCH_BYTES, MAX_BLOCK_BYTES};
use tidelog_protocol::{
    HashFunction, HashRange, HeaderBuf, Partitioner, Random, Record, SavedRecord, Slots, Timestamp,
    TransactionId, TransactionPart, codec,
};

use crate::model::{decode_verbatim, pack};

const NOW: Timestamp = Timestamp(1_800_000_000_000);

fn slots() -> Slots {
    Slots::new(4, Partitioner::Murmur2).unwrap()
}

fn saved<'a>(offset: u64, key: &'a [u8], value: &'a [u8]) -> SavedRecord<'a> {
    SavedRecord { offset, saved_at: NOW, record: Record::new(HashFunction::Xxh3.hash(key), key, value) }
}

fn in_slot(offset: u64, slot: u32, slot_offset: u64, value: &[u8]) -> SavedRecord<'_> {
    let record =
        Record { slot_offset: Some(slot_offset), ..Record::new(slots().place(slot, b"van"), b"van", value) };
    SavedRecord { offset, saved_at: NOW, record }
}

fn offsets(block: &[u8]) -> Vec<u64> {
    let mut unpacker = Unpacker::new(decode_verbatim);
    let records = unpacker.read(&Header::verify(block).unwrap(), block, HashRange::ALL, 0).unwrap();
    records.iter().map(|it| it.offset).collect()
}

#[test]
fn text_is_compressed_and_random_values_cost_six_bytes_each() {
    let mut random = vec![0; 200_000];
    Random::seed_from_u64(1).fill_bytes(&mut random);
    let text: Vec<u8> = random.iter().flat_map(|n| format!("{{\"speed_kmh\":{n:6}}}").into_bytes()).collect();
    for (bytes, codec, most) in
        [(&random[..], Codec::Plain, 206_200), (&text[..200_000], Codec::Zstd, 50_000)]
    {
        let mut draft = Draft::new(0, NOW, None);
        (0..).zip(bytes.chunks(200)).for_each(|(n, it)| draft.push(&saved(n, &it[..20], &it[20..])).unwrap());
        let header = Header::verify(&pack(draft, Packer::USUAL_FRAME_BYTES)).unwrap();
        assert_eq!(Vec::from_iter(header.frames.iter().map(|it| it.codec)), [codec; 7]);
        assert!(header.block_bytes() <= most, "{codec:?}: {}", header.block_bytes());
    }
}

#[test]
fn what_is_too_large_is_refused_and_the_rest_is_kept() {
    let (value, mut draft) = (vec![0; MAX_BATCH_BYTES], Draft::new(0, NOW, None));
    assert_eq!(draft.push(&saved(0, b"", &value)), Err(Refusal::TooLarge));
    let refusal =
        (0..100).find_map(|n| Some((n, draft.push(&saved(n, b"", &value[..MAX_BLOCK_BYTES / 8])).err()?)));
    assert_eq!(refusal, Some((7, Refusal::TooLarge)));
    draft.push(&saved(7, b"", b"small")).unwrap();
    assert_eq!(offsets(&pack(draft, usize::MAX)), Vec::from_iter(0..8));

    let mut draft = Draft::new(0, NOW, Some(slots()));
    draft.begin_batch(Batch { span: 2, ..Batch::default() }).unwrap();
    let halves = [0, 1].map(|n| draft.push(&in_slot(n, 0, n, &value[..MAX_BATCH_BYTES / 2])));
    assert_eq!(halves, [Ok(()), Err(Refusal::TooLarge)]);
    assert_eq!(offsets(&pack(draft, 1)), [0]);
}

#[test]
fn what_is_out_of_place_is_refused_and_the_rest_is_kept() {
    let mut draft = Draft::new(10, NOW, Some(slots()));
    let batch = Batch { slot: 1, offset: 10, slot_offset: 5, span: 3, ..Batch::default() };
    draft.begin_batch(batch).unwrap();
    draft.push(&in_slot(11, 1, 6, b"")).unwrap();
    let early = SavedRecord { saved_at: Timestamp(0), ..in_slot(12, 1, 7, b"") };
    for wrong in
        [in_slot(11, 1, 6, b""), in_slot(12, 2, 7, b""), in_slot(12, 1, 8, b""), saved(12, b"", b""), early]
    {
        assert_eq!(draft.push(&wrong), Err(Refusal::Misplaced), "{wrong:?}");
    }
    let next = Batch { offset: 13, ..batch };
    let nameless_marker = Batch { kind: BatchKind::Commit, ..next };
    for wrong in [batch, Batch { slot: 4, ..next }, Batch { span: 0, ..next }, nameless_marker] {
        assert_eq!(draft.begin_batch(wrong), Err(Refusal::Misplaced), "{wrong:?}");
    }
    for wrong in [&b""[..], b"garbage"] {
        assert_eq!(draft.push_verbatim(next, wrong, decode_verbatim), Err(Refusal::Malformed));
    }
    draft.push(&in_slot(12, 1, 7, b"")).unwrap();
    assert_eq!(offsets(&pack(draft, 1)), [11, 12]);
}

#[test]
fn a_frame_that_unpacks_to_more_than_it_says_is_refused() {
    let (value, mut draft) = (vec![0; 1 << 20], Draft::new(0, NOW, None));
    draft.push(&saved(0, b"", &value)).unwrap();
    let mut block = pack(draft, 1);
    // The header ends with the frame's size, in three bytes, the frame's checksum, and its own.
    let checked = Header::length(&block).unwrap() - 4;
    block[checked - 5] = 1;
    let checksum = codec::checksum(&block[..checked]);
    block[checked..][..4].copy_from_slice(&checksum.to_le_bytes());
    let header = Header::verify(&block).unwrap();
    assert!(header.frames[0].plain_bytes < 20_000);
    assert!(Unpacker::new(decode_verbatim).read(&header, &block, HashRange::ALL, 0).is_err());
}

/// Stored blocks must be read alike by every later release. A later zstd may pack differently, so this only reads.
#[test]
fn a_stored_block_with_every_field_keeps_its_meaning() {
    let (text, mut headers) = (b"{\"kmh\":52}".repeat(30), HeaderBuf::default());
    headers.push(b"unit", Some(b"km"));
    let mut full = in_slot(1001, 2, 71, &text);
    full.saved_at.0 += 5;
    full.record = Record {
        hash: slots().range(2).first(),
        explicit_hash: true,
        key_seq: Some(9),
        created_at: Some(Timestamp(NOW.0 - 700)),
        headers: headers.as_headers(),
        transaction: Some(TransactionPart::new(TransactionId(300), None)),
        ..full.record
    };
    let records = [full, in_slot(1004, 0, 30, b"native"), in_slot(1005, 3, 0, b"verbatim")];
    let producer = Some(Producer { id: 300, epoch: 2, sequence: 17 });
    let first =
        Batch { slot: 2, offset: 1000, slot_offset: 70, span: 3, producer, kind: BatchKind::Transactional };
    let marker = Batch { offset: 1003, slot_offset: 73, span: 1, kind: BatchKind::Commit, ..first };
    let native = Batch { slot: 0, offset: 1004, slot_offset: 30, span: 1, ..Batch::default() };
    let verbatim = Batch { slot: 3, offset: 1005, slot_offset: 0, ..native };

    let block = include_bytes!("topic.block");
    let header = Header::verify(block).unwrap();
    assert_eq!(header.batches, [(native, 1), (first, 1), (marker, 0), (verbatim, 1)]);
    assert!(header.frames.iter().map(|it| it.codec).eq([Codec::Plain, Codec::Zstd, Codec::Verbatim]));
    assert_eq!(Unpacker::new(decode_verbatim).read(&header, block, HashRange::ALL, 0).unwrap(), records);
}

#[test]
fn a_kept_reading_stays_one_whatever_its_keys_length() {
    for key in [&b""[..], &[b'k'; 127], &[b'k'; 1024]] {
        let plain = Record { key_seq: Some(0), ..saved(0, key, b"").record };
        let records = [plain, Record { numbering: tidelog_protocol::Numbering::KEPT, ..plain }];
        let block = tidelog_block::Block::parse(tidelog_block::pack_records(0, NOW, None, records)).unwrap();
        assert!(block.records().unwrap().iter().map(|it| it.record).eq(records));
    }
}
