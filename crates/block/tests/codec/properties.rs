//! What holds of every block.

use proptest::prelude::*;
use proptest::sample::Index;
use tidelog_block::{Codec, Header, Unpacker};
use tidelog_protocol::{HashRange, KeyHash, codec};

use crate::model::{case, decode_verbatim};

proptest! {
    #[test]
    fn every_record_comes_back_in_the_order_of_its_offset(case in case()) {
        let (built, mut unpacker) = (case.build(), Unpacker::new(decode_verbatim));
        let header = Header::verify(&built.block).unwrap();
        prop_assert_eq!(unpacker.read(&header, &built.block, HashRange::ALL, 0).unwrap(), built.records);
    }

    #[test]
    fn a_narrow_reader_needs_only_the_header_and_its_own_frames(case in case(), picks: [Index; 3]) {
        let built = case.build();
        prop_assume!(!built.records.is_empty());
        let [a, b, from] = picks.map(|pick| *pick.get(&built.records));
        let hashes = HashRange::new(a.record.hash.min(b.record.hash), a.record.hash.max(b.record.hash)).unwrap();
        let length = Header::length(&built.block[..Header::PREFIX_BYTES]).unwrap();
        let (header, mut sparse) = (Header::parse(&built.block[..length]).unwrap(), vec![0; built.block.len()]);
        let places: Vec<_> = header.frames_of(hashes).map(|frame| header.place(frame)).collect();
        prop_assert!(places.windows(2).all(|pair| pair[0].end == pair[1].start));
        places.into_iter().for_each(|place| sparse[place.clone()].copy_from_slice(&built.block[place]));
        let mut wanted = built.records;
        wanted.retain(|it| hashes.contains(it.record.hash) && it.offset >= from.offset);
        let mut unpacker = Unpacker::new(decode_verbatim);
        prop_assert_eq!(unpacker.read(&header, &sparse, hashes, from.offset).unwrap(), wanted);
    }

    #[test]
    fn frames_are_grouped_by_hash_or_slot_and_say_whether_they_have_key_seqs(case in case()) {
        let (built, mut unpacker, mut places) = (case.build(), Unpacker::new(decode_verbatim), Vec::new());
        let header = Header::parse(&built.block).unwrap();
        let group = |hash: KeyHash| case.slots.map_or(hash.0, |slots| slots.of_hash(hash).into());
        for frame in &header.frames {
            let plain = unpacker.unpack(&header, frame, &built.block[header.place(frame)]).unwrap();
            let (records, bytes): (Vec<_>, Vec<_>) = header.records(frame, plain).map(Result::unwrap).unzip();
            prop_assert_eq!(bytes.concat(), plain);
            prop_assert_eq!(frame.has_key_seqs, records.iter().any(|it| it.record.key_seq.is_some()));
            places.extend(records.iter().map(|it| (group(it.record.hash), it.offset)));
        }
        prop_assert!(places.is_sorted() && places.len() == built.records.len());
    }

    #[test]
    fn the_header_has_the_offsets_the_times_and_each_kafka_batch(case in case()) {
        let built = case.build();
        let header = Header::parse(&built.block).unwrap();
        prop_assert_eq!((&header.offsets, header.count()), (&(case.first_offset..built.end), built.records.len()));
        let last_saved = built.records.iter().map(|it| it.saved_at).max();
        prop_assert_eq!((header.saved.0, header.saved.1), (case.saved_at, last_saved.unwrap_or(case.saved_at)));
        let times = built.records.iter().map(|it| it.record.created_at.unwrap_or(it.saved_at));
        let bounds = [times.clone().min(), times.max()].map(|it| it.unwrap_or(case.saved_at));
        prop_assert_eq!([header.created.0, header.created.1], bounds);
        for (batch, verbatim) in built.kafka_batches {
            let index = header.batches.iter().position(|it| it.0 == batch).unwrap();
            let frame = header.frames.iter().find(|it| it.first_batch == index && it.codec == Codec::Verbatim);
            prop_assert_eq!(frame.map(|frame| &built.block[header.place(frame)]), verbatim);
        }
    }

    #[test]
    fn a_changed_missing_or_extra_byte_is_noticed(case in case(), at: Index, flip in 1..=255u8) {
        let mut block = case.build().block;
        let at = at.index(block.len());
        prop_assert!(Header::verify(&block[..at]).is_err());
        prop_assert!(Header::verify(&[&block[..], &[0]].concat()).is_err());
        block[at] ^= flip;
        prop_assert!(Header::verify(&block).is_err());
        let read = |header| Unpacker::new(decode_verbatim).read(&header, &block, HashRange::ALL, 0).map(drop);
        prop_assert!(Header::parse(&block).and_then(read).is_err());
    }

    /// Every byte is changed in turn, and the checksums are made good again.
    #[test]
    fn a_forged_block_is_refused_or_agrees_with_its_header(case in case(), flip in 1..=255u8) {
        let (block, mut unpacker) = (case.build().block, Unpacker::new(decode_verbatim));
        let (honest, checked) = (Header::parse(&block).unwrap(), Header::length(&block).unwrap() - 4);
        for at in 0..block.len().min(checked + 200) {
            let mut forged = block.clone();
            forged[at] ^= flip;
            for place in honest.frames.iter().map(|it| honest.place(it)).filter(|it| it.contains(&at)) {
                let [old, new] = [&block, &forged].map(|it| codec::checksum(&it[place.clone()]).to_le_bytes());
                let field = block.windows(4).position(|it| it == old).unwrap();
                forged[field..][..4].copy_from_slice(&new);
            }
            let checksum = codec::checksum(&forged[..checked]);
            forged[checked..][..4].copy_from_slice(&checksum.to_le_bytes());
            let Ok(header) = Header::parse(&forged) else { continue };
            let Ok(records) = unpacker.read(&header, &forged, HashRange::ALL, 0) else { continue };
            prop_assert_eq!(records.len(), header.count());
            prop_assert!(records.iter().all(|it| header.offsets.contains(&it.offset)));
        }
    }
}
