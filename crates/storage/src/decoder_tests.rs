//! No bytes from a disk or a peer make a decoder panic, even if they come with a checksum that matches.

use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use rand::SeedableRng;
use tidelog_protocol::{
    BlockWriter, Ending, HashRange, KeyHash, LogId, PartitionId, Random, Record, StreamId, Timestamp, codec,
};

use crate::query::{Query, Reading};
use crate::region::{Chunk, Head, Region};
use crate::sectors;
use crate::segment::{self, Footer, Pieces, Repair, SegmentFile};
use crate::shared_runs::SharedRuns;
use crate::wal::{Batch, Manifest, Op};
use crate::{Disk, Entry, MemoryDisk, Options, Store, piece};

fn bytes(most: usize) -> impl Strategy<Value = Vec<u8>> {
    // Small numbers get further into a decoder than uniform ones.
    vec(prop_oneof![0..4u8, any::<u8>()], 0..most)
}

fn file() -> SegmentFile {
    SegmentFile::sealed(&(Arc::new(MemoryDisk::new()) as Arc<dyn Disk>), PartitionId(1))
}

fn block() -> impl Strategy<Value = Vec<u8>> {
    let records = vec((0..5u64, bytes(60)), 0..6);
    let well_formed =
        (0..40u64, any::<u64>(), records, bytes(2)).prop_map(|(offset, time, records, excess)| {
            let mut block = BlockWriter::new(offset, 0);
            for (hash, value) in records {
                let mut encoded = Vec::new();
                Record::new(KeyHash(hash), b"key", &value).encode_into(&mut encoded);
                block.push(&encoded);
            }
            [&block.finish(Timestamp(time))[..], &excess].concat()
        });
    let packed = (0..40u64, vec(bytes(200), 0..6), bytes(2)).prop_map(|(offset, values, excess)| {
        let records = values.iter().map(|value| Record::new(KeyHash(offset), b"key", value));
        [&tidelog_block::pack_records(offset, Timestamp(7), None, records)[..], &excess].concat()
    });
    prop_oneof![4 => well_formed, 1 => packed, 4 => bytes(40)]
}

fn entries() -> impl Strategy<Value = Vec<Entry>> {
    vec((any::<u64>(), bytes(8), block()), 1..8).prop_map(|parts| {
        let entry = |(index, (term, command, block)): (u64, (u64, Vec<u8>, Vec<u8>))| Entry {
            index,
            term,
            command: command.into(),
            block: block.into(),
        };
        (1..).zip(parts).map(entry).collect()
    })
}

fn footer(chunks: Vec<Chunk>) -> Footer {
    let (position, digest, last_saved_at) = Default::default();
    let ending = Ending { offset: 50, position, digest, bytes: 0, last_saved_at, kept_tail: 0 };
    let (id, stream, (parents, producers, keys)) = (PartitionId(1), StreamId(1), Default::default());
    Footer { id, stream, range: HashRange::ALL, parents, start: 0, ending, chunks, producers, keys }
}

/// Appends a piece as it would be at that place in `file`.
fn add_piece(file: &SegmentFile, out: &mut Vec<u8>, body: &[u8]) -> u32 {
    let start = out.len();
    out.extend_from_slice(body);
    piece::close(out, start, file.seed(start as u64));
    (out.len() - start) as u32
}

proptest! {
    #[test]
    fn a_chunk_gives_back_any_entries_exactly(entries in entries()) {
        let (file, mut encoded) = (file(), Vec::new());
        let chunk = Chunk::encode(&file, None, &entries, 16, &mut encoded);
        prop_assert_eq!(chunk.decode(&file, &encoded), Ok(entries));
    }

    #[test]
    fn any_change_to_a_chunk_is_noticed(entries in entries(), at: Index, change in 1..=255u8) {
        let (file, mut encoded) = (file(), Vec::new());
        let chunk = Chunk::encode(&file, None, &entries, 16, &mut encoded);
        prop_assert!(chunk.decode(&file, &encoded[..at.index(encoded.len())]).is_err());
        *at.get_mut(&mut encoded) ^= change;
        prop_assert!(chunk.decode(&file, &encoded).is_err());
    }

    #[test]
    fn a_forged_chunk_is_harmless(index in bytes(20), bucket in bytes(60), table in bytes(30), honest_index: bool) {
        let (file, mut forged) = (file(), Vec::new());
        let lists_the_bucket = codec::encode(&(0u64, 0u64, vec![(KeyHash(0), bucket.len() as u32 + 4)]));
        let index_bytes = add_piece(&file, &mut forged, if honest_index { &lists_the_bucket } else { &index });
        add_piece(&file, &mut forged, &bucket);
        add_piece(&file, &mut forged, &table);
        file.disk.write(file.name, 0, &forged).unwrap();
        let chunk = Chunk { region: Region::of(0, &forged), head: Head::Index(index_bytes), last_index: 2, end_offset: u64::MAX };
        let _ = chunk.decode(&file, &forged);
        let query = Query { range: HashRange::ALL, from: 0, max_bytes: 99 };
        let _ = segment::read_page(&file, &[chunk], 0, Reading::new(file.partition, query, SharedRuns::new(0)));
        chunk.splice_pieces(&file, &mut vec![0; forged.len()], &forged);
    }

    #[test]
    fn a_footer_is_read_exactly_or_not_at_all(before in bytes(40), at: Index, change: u8) {
        let (file, footer, mut encoded) = (file(), footer(Vec::new()), before.clone());
        prop_assert!(Footer::parse(&file, &before).is_err());
        footer.encode_into(&file, &mut encoded);
        *at.get_mut(&mut encoded[before.len()..]) ^= change;
        prop_assert_eq!(Footer::parse(&file, &encoded).ok(), (change == 0).then_some(footer));
    }

    #[test]
    fn a_peer_with_a_forged_file_is_harmless(sizes in vec((0..80u32, any::<u32>()), 0..4), answers in vec(bytes(99), 4)) {
        let (file, mut at, mut end) = (file(), 0, Vec::new());
        let chunks = sizes.into_iter().map(|(bytes, index_bytes)| {
            let region = Region { at, bytes, checksum: 0 };
            at = region.end();
            Chunk { region, head: (index_bytes & 0x8000_003f).into(), last_index: 0, end_offset: 0 }
        });
        footer(chunks.collect()).encode_into(&file, &mut end);
        let mut repair = Repair::new(file, None, 0, 100);
        for answer in [end].iter().chain(&answers) {
            prop_assert!(repair.step(Some(answer), &crate::Options::TINY).is_ok());
        }
    }

    #[test]
    fn a_write_survives_any_one_bad_sector_and_is_never_wrong(payload in bytes(3000), changes in vec((any::<Index>(), 1..=255u8), 0..3)) {
        let mut written = sectors::spread(9, &payload);
        changes.iter().for_each(|(at, change)| *at.get_mut(&mut written) ^= change);
        match sectors::gather(9, written.len() as u32 / 512, &written) {
            Some(gathered) => prop_assert_eq!(gathered, payload),
            None => prop_assert!(changes.len() > 1),
        }
    }

    #[test]
    fn a_forged_manifest_or_batch_is_harmless(body in bytes(80)) {
        let mut manifest = [b"tidelog\n", &body[..]].concat();
        piece::close(&mut manifest, 0, 0);
        let _ = [&manifest[..], &body].map(|bytes| Manifest::decode(bytes, Options::TINY.versions));
        let _ = codec::decode::<Batch>(&body);
    }

    #[test]
    fn a_store_opens_after_appends_that_do_not_fit(appends in vec((0..4u64, 0..2u64, 0..9u64, 1..3u64), 0..12)) {
        let (disk, random) = (Arc::new(MemoryDisk::new()), &mut Random::seed_from_u64(0));
        let mut store = Store::open(disk.clone(), Options::TINY, random).unwrap();
        let log = store.log(LogId::Metadata);
        for (first, previous_term, committed, count) in appends {
            let entries = (first..first + count).map(|index| Entry { index, term: 1, ..Entry::default() }).collect();
            let op = Op::Append { log: LogId::Metadata, previous_term, committed, entries };
            log.change(|state, shared| state.record(op, shared));
        }
        let mut jobs = Vec::new();
        store.take_jobs(&mut jobs).unwrap();
        jobs.into_iter().for_each(|job| drop(job.run()));
        let log = Store::open(disk, Options::TINY, random).unwrap().log(LogId::Metadata);
        let entries = log.entries(1, u64::MAX, u64::MAX).unwrap();
        prop_assert!(entries.iter().map(|entry| entry.index).eq(1..=log.last_index()));
    }
}

#[test]
fn a_folder_of_another_version_is_refused() {
    let mut manifest = b"tidelog\n\x63".to_vec();
    piece::close(&mut manifest, 0, 0);
    assert!(matches!(
        Manifest::decode(&manifest, Options::TINY.versions),
        Err(crate::OpenError::Version(99))
    ));
}
