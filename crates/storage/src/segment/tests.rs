//! Chunks of compressed blocks, damaged in every place.

use std::ops::Range;
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use tidelog_block::{Codec, Draft, Packer, Sampling};
use tidelog_protocol::{BlockWriter, KeyHash, PartitionId, Random, Record, SavedRecord, Timestamp};

use super::{SegmentFile, contains, intact_blocks};
use crate::region::Chunk;
use crate::table::Table;
use crate::{Disk, Entry, MemoryDisk};

const RECORDS_A_BLOCK: u64 = 12;

/// Each block has a few frames, and the third entry has no block.
fn entries(random: &mut Random) -> Vec<Entry> {
    let mut next_offset = 5000;
    let entry = |index: u64| {
        let (command, saved_at) = (random.random::<[u8; 6]>().to_vec().into(), Timestamp(900 + index));
        let mut entry = Entry { index, term: 2, command, ..Entry::default() };
        if index != 12 {
            let values = Vec::from_iter((0..RECORDS_A_BLOCK).map(|_| random.random::<[u8; 60]>().repeat(4)));
            let mut draft = Draft::new(next_offset, saved_at, None);
            for (offset, value) in (next_offset..).zip(&values) {
                let record = Record::new(KeyHash(random.random()), b"van", value);
                draft.push(&SavedRecord { offset, saved_at, record }).unwrap();
            }
            next_offset = draft.next_offset();
            let block = Packer::new(1 << 10).block(draft, &mut Sampling::default());
            assert!(block.header().unwrap().frames.iter().all(|frame| frame.codec == Codec::Zstd));
            entry.block = block.bytes().clone();
        }
        entry
    };
    (10..16).map(entry).collect()
}

fn chunk_of(entries: &[Entry]) -> (SegmentFile, Chunk, Vec<u8>) {
    let file = SegmentFile::open(&(Arc::new(MemoryDisk::new()) as Arc<dyn Disk>), PartitionId(1));
    let mut bytes = Vec::new();
    let chunk = Chunk::encode(&file, None, entries, 512, &mut bytes);
    (file, chunk, bytes)
}

#[test]
fn a_flipped_bit_is_noticed_and_costs_only_its_frame_or_its_headers_block() {
    let entries = entries(&mut Random::seed_from_u64(0));
    let (file, chunk, whole) = chunk_of(&entries);
    let mut costs = vec![0; whole.len()];
    for row in Table::parse(&whole, chunk.region).unwrap().rows {
        let Ok(header) = row.parse_header(&whole[row.block()]) else { continue };
        costs[row.header.clone()].fill(header.count());
        header.frames.iter().for_each(|frame| costs[row.block()][header.place(frame)].fill(frame.count));
    }
    for (at, cost) in costs.into_iter().map(|it| it as u64).enumerate() {
        let mut damaged = whole.clone();
        damaged[at] ^= 1 << (at % 8);
        assert!(!chunk.region.holds(&damaged) && chunk.decode(&file, &damaged).is_err(), "at {at}");
        file.disk.write(file.name, 0, &damaged).unwrap();
        let read = |_, at, bytes| file.read(at, bytes);
        let dumped = crate::dump(file.partition, whole.len() as u64, &[], read, |_| Ok(())).unwrap();
        assert_eq!((dumped.records, dumped.missing_records), (5 * RECORDS_A_BLOCK - cost, cost), "at {at}");
        let is_ours = |left: &[u8]| entries.iter().any(|entry| contains(&entry.block, left));
        assert!(intact_blocks(&file, &chunk).unwrap().iter().all(|left| is_ours(left)), "at {at}");
    }
}

#[test]
fn a_chunk_that_has_lost_both_its_tables_needs_no_other_replica() {
    let entries = entries(&mut Random::seed_from_u64(0));
    let (file, chunk, mut bytes) = chunk_of(&entries);
    let table = Table::parse(&bytes, chunk.region).unwrap();
    [0..table.bytes, table.padding(), table.copy()].into_iter().for_each(|it| bytes[it].fill(7));
    file.disk.write(file.name, 0, &bytes).unwrap();
    assert!(chunk.read_entries(&file).is_err() && chunk.recover_entries(&file).unwrap() == entries);
}

/// The table is the same, since it is made without reading the frames.
#[test]
fn entries_with_a_damaged_frame_do_not_make_their_chunk() {
    let mut entries = entries(&mut Random::seed_from_u64(0));
    let (file, chunk, whole) = chunk_of(&entries);
    assert_eq!(Chunk::assemble(&file, chunk.region, &entries), Some(whole));
    let mut block = entries[3].block.to_vec();
    *block.last_mut().unwrap() ^= 1;
    entries[3].block = block.into();
    assert_eq!(chunk_of(&entries).1, chunk);
    assert_eq!(Chunk::assemble(&file, chunk.region, &entries), None);
}

/// Either copy may be a stub's, which has no table and has zeros for what it has lost.
#[test]
fn two_copies_that_have_lost_different_bytes_make_a_whole_one() {
    for seed in 0..8000 {
        let random = &mut Random::seed_from_u64(seed);
        let (file, chunk, whole) = chunk_of(&entries(random));
        let table = Table::parse(&whole, chunk.region).unwrap();
        let [(mut ours, our_run), (theirs, their_run)]: [(_, Range<usize>); 2] = [1, 2].map(|bit| {
            let is_stub = seed & bit > 0;
            let bytes = if is_stub { 984 } else { [1, 32, 512, 2048][random.random_range(0..4)] };
            let (mut copy, end) = (whole.clone(), random.random_range(1..whole.len() + bytes));
            let run = end.saturating_sub(bytes)..end.min(whole.len());
            match is_stub || random.random() {
                true => copy[run.clone()].fill(0),
                false => random.fill(&mut copy[run.clone()]),
            }
            [0..table.bytes, table.copy()].into_iter().filter(|_| is_stub).for_each(|it| copy[it].fill(0));
            (copy, run)
        });
        chunk.splice_pieces(&file, &mut ours, &theirs);
        let overlap = our_run.start < their_run.end && their_run.start < our_run.end;
        assert_eq!(chunk.region.holds(&ours), ours == whole, "seed {seed}");
        assert!(ours == whole || overlap, "seed {seed}: {our_run:?} and {their_run:?}");
    }
}

#[test]
fn a_forged_table_is_harmless() {
    for seed in 0..3000 {
        let random = &mut Random::seed_from_u64(seed);
        let (file, chunk, mut forged) = chunk_of(&entries(random));
        let mut table = forged[..chunk.head.bytes() as usize - 4].to_vec();
        for _ in 0..random.random_range(1..4) {
            let at = random.random_range(8..table.len());
            table[at] = if random.random() { random.random() } else { random.random_range(0..4) };
        }
        crate::piece::close(&mut table, 0, super::Pieces::seed(&file, 0));
        forged[..table.len()].copy_from_slice(&table);
        let region =
            crate::region::Region { bytes: chunk.region.bytes, ..crate::region::Region::of(0, &table) };
        let chunk = Chunk { region, ..chunk };
        file.disk.write(file.name, 0, &forged).unwrap();
        _ = (chunk.recover_entries(&file), intact_blocks(&file, &chunk));
        let mut ours = vec![0; forged.len()];
        chunk.splice_pieces(&file, &mut ours, &forged);
        _ = chunk.decode(&file, &ours);
    }
}

/// Another replica may have written the same chunk under an earlier release, and the two must repair each other.
#[test]
fn a_chunk_is_sorted_unless_it_or_an_earlier_one_has_a_packed_block() {
    let packed = entries(&mut Random::seed_from_u64(0));
    let flat = [Entry { block: BlockWriter::new(0, 0).finish(Timestamp(1)), ..Entry::default() }];
    let (empty, mut previous) = (&packed[2..3], None);
    for (entries, is_sorted) in
        [(empty, true), (&flat, true), (empty, true), (&packed, false), (empty, false)]
    {
        let chunk = Chunk::encode(&PartitionId(1), previous.as_ref(), entries, 1, &mut Vec::new());
        assert_eq!(previous.insert(chunk).is_sorted(), is_sorted);
    }
}
