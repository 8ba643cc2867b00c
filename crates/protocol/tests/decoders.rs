//! Every decoder gives back what was encoded, and survives any bytes at all.

use std::fmt::Debug;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidelog_protocol::wire::*;
use tidelog_protocol::*;

/// Mostly small bytes, which as tags and lengths lead a decoder far deeper than even noise does.
fn noise() -> impl Strategy<Value = Vec<u8>> {
    vec(prop_oneof![6 => 0..3u8, 2 => 0..12u8, 1 => Just(0xff), 1 => any::<u8>()], 0..160)
}

/// Hash, key, value, `key_seq`, and whether the hash is explicit.
type Parts = (u64, Vec<u8>, Vec<u8>, Option<u64>, bool);

fn record((hash, key, value, key_seq, explicit_hash): &Parts) -> Record<'_> {
    Record { key_seq: *key_seq, explicit_hash: *explicit_hash, ..Record::new(KeyHash(*hash), key, value) }
}

fn encoded(parts: &Parts) -> Vec<u8> {
    let mut bytes = Vec::new();
    record(parts).encode_into(&mut bytes);
    bytes
}

fn checkpoint() -> impl Strategy<Value = Checkpoint> {
    (any::<u64>(), vec(any::<(u64, u64)>(), 0..8)).prop_map(|(stream, runs)| {
        let mut checkpoint = Checkpoint::origin(StreamId(stream), HashRange::ALL);
        for (first, offset) in runs {
            checkpoint.next.set(HashRange::new(KeyHash(first), KeyHash(u64::MAX)).unwrap(), offset);
        }
        checkpoint
    })
}

/// Whatever the front of `bytes` decodes to must survive a round trip.
fn decodes_or_refuses<T: Serialize + DeserializeOwned + Debug>(mut bytes: &[u8]) {
    if let Ok(value) = codec::take::<T>(&mut bytes) {
        let again: T = codec::decode(&codec::encode(&value)).unwrap();
        assert_eq!(format!("{again:?}"), format!("{value:?}"));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(10_000))]

    #[test]
    fn wire_messages_survive_any_bytes(bytes in noise()) {
        decodes_or_refuses::<ClientFrame>(&bytes);
        decodes_or_refuses::<NodeFrame>(&bytes);
        decodes_or_refuses::<Request>(&bytes);
        decodes_or_refuses::<Response>(&bytes);
        decodes_or_refuses::<Refusal>(&bytes);
        decodes_or_refuses::<AdminRequest>(&bytes);
        decodes_or_refuses::<AdminChange>(&bytes);
        decodes_or_refuses::<AdminResponse>(&bytes);
        decodes_or_refuses::<GroupRequest>(&bytes);
        decodes_or_refuses::<GroupChange>(&bytes);
        decodes_or_refuses::<GroupResponse>(&bytes);
        decodes_or_refuses::<AckStatus>(&bytes);
        decodes_or_refuses::<Push>(&bytes);
        decodes_or_refuses::<End>(&bytes);
        decodes_or_refuses::<Decision>(&bytes);
        prop_assert_eq!(Greeting::accept(&bytes), Err(BadGreeting::Foreign));
    }

    #[test]
    fn frames_records_blocks_and_pages_survive_any_bytes(bytes in noise(), from: u64, next: u64) {
        let _ = frame::take(&mut &bytes[..], frame::MAX_BYTES);
        prop_assert!(Records(&bytes).skip_while(Result::is_ok).count() <= 1);
        if let Ok(block) = FlatBlock::parse(&bytes) {
            prop_assert!(block.iter().all(|(offset, ..)| offset < block.end_offset()));
        }
        let page = Page { from, next, bytes: bytes.into(), ..Page::default() };
        prop_assert!(page.iter().flatten().all(|saved| (from..next).contains(&saved.offset)));
    }

    #[test]
    fn a_range_map_that_decodes_tiles_the_hash_space(bytes in noise()) {
        if let Ok(map) = codec::take::<RangeMap<u64>>(&mut &bytes[..]) {
            prop_assert_eq!(map.iter().map(|(range, _)| range.width()).sum::<u128>(), HashRange::ALL.width());
        }
    }
}

proptest! {
    #[test]
    fn frames_come_out_whole_wherever_the_stream_is_cut(bodies in vec(noise(), 1..5), cut: Index) {
        let mut stream = Vec::new();
        bodies.iter().for_each(|body| frame::write_with(&mut stream, |out| out.extend(body)));
        let (mut unread, mut taken) = (Vec::new(), Vec::new());
        for piece in <[_; 2]>::from(stream.split_at(cut.index(stream.len()))) {
            unread.extend_from_slice(piece);
            let mut rest = &unread[..];
            while let Some(body) = frame::take(&mut rest, frame::MAX_BYTES)? {
                taken.push(body.to_vec());
            }
            unread = rest.to_vec();
        }
        prop_assert_eq!(taken, bodies);
    }

    #[test]
    fn a_frame_with_a_flipped_bit_is_never_taken(body in noise(), at: Index, bit in 0..8u8) {
        let mut bytes = Vec::new();
        frame::write_with(&mut bytes, |out| out.extend(body));
        *at.get_mut(&mut bytes) ^= 1u8 << bit;
        prop_assert!(!matches!(frame::take(&mut &bytes[..], frame::MAX_BYTES), Ok(Some(_))));
    }

    #[test]
    fn a_length_over_the_limit_is_refused_before_its_body_arrives(length in 4097..=u32::MAX) {
        let taken = frame::take(&mut &length.to_le_bytes()[..], 4096).map(drop);
        prop_assert_eq!(taken, Err(frame::BadFrame::TooLong { length: length as usize, limit: 4096 }));
    }

    #[test]
    fn a_record_decodes_whole_or_not_at_all(parts: Parts, cut: Index) {
        let bytes = encoded(&parts);
        prop_assert_eq!(Record::take(&mut &bytes[..])?, (record(&parts), &bytes[..]));
        prop_assert!(Record::take(&mut &bytes[..cut.index(bytes.len())]).is_err());
    }

    #[test]
    fn a_block_gives_back_its_records(records in vec(any::<Parts>(), 0..8), first in 0..1u64 << 63, time: u64) {
        let mut writer = BlockWriter::new(first, 0);
        records.iter().for_each(|parts| writer.push(&encoded(parts)));
        let bytes = writer.finish(Timestamp(time));
        let block = FlatBlock::parse(&bytes)?;
        prop_assert_eq!(block.saved_at, Timestamp(time));
        prop_assert!(block.iter().map(|(at, it, _)| (at, it)).eq((first..).zip(records.iter().map(record))));
    }

    #[test]
    fn a_page_gives_back_its_records(records in vec(any::<(Parts, u32, u64)>(), 0..8), from in 0..1u64 << 63) {
        let (mut writer, mut next, mut expected) = (PageWriter::new(from, 0), from, Vec::new());
        for (parts, skipped, time) in &records {
            let (offset, saved_at) = (next + u64::from(*skipped), Timestamp(*time));
            writer.push(offset, saved_at, &encoded(parts));
            expected.push(Ok(SavedRecord { offset, saved_at, record: record(parts) }));
            next = offset + 1;
        }
        prop_assert!(writer.finish(next).iter().eq(expected));
    }

    #[test]
    fn a_checkpoint_parses_back_unless_it_is_damaged(checkpoint in checkpoint(), at: Index, typo in "[ -~]") {
        let token = checkpoint.to_string();
        prop_assert_eq!(token.parse(), Ok(checkpoint));
        let (at, mut mistyped) = (at.index(token.len()), token.clone());
        mistyped.replace_range(at..=at, &typo);
        prop_assert!(mistyped == token || mistyped.parse::<Checkpoint>().is_err());
        prop_assert!(token[..at].parse::<Checkpoint>().is_err());
    }
}

proptest! {
    #[test]
    fn what_kafka_adds_to_a_record_comes_back(
        (null_key, null_value, time, slot_offset) in any::<(bool, bool, Option<u32>, u64)>(),
        headers in vec(any::<(Vec<u8>, Option<Vec<u8>>)>(), 0..4),
    ) {
        let (mut buf, mut bytes, mut block) = (HeaderBuf::default(), Vec::new(), BlockWriter::new(0, 0));
        headers.iter().for_each(|(name, value)| buf.push(name, value.as_deref()));
        let (created_at, plain) = (time.map(|it| Timestamp(it.into())), Record::new(KeyHash(1), b"", b""));
        let sent = Record { null_key, null_value, created_at, headers: buf.as_headers(), ..plain };
        sent.encode_into(&mut bytes);
        block.push_stamped(&bytes, slot_offset);
        let block = block.finish(Timestamp(0));
        let (_, read, _) = FlatBlock::parse(&block).unwrap().iter().next().unwrap();
        prop_assert_eq!(read, Record { slot_offset: Some(slot_offset), ..sent });
        let owned = read.headers.iter().map(|it| (it.name.to_vec(), it.value.map(<[u8]>::to_vec)));
        prop_assert_eq!(owned.collect::<Vec<_>>(), headers);
    }
}
