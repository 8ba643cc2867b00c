//! Logs with known contents, and a way to run a store's jobs on the spot.

#![allow(dead_code, reason = "each test file uses its own part of this")]

use std::sync::Arc;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use tidelog_protocol::{
    Block, BlockWriter, Digest, Ending, HashRange, KeyHash, LogPosition, Offset, Partition, PartitionId,
    Random, Record, StreamId, Timestamp,
};
use tidelog_storage::{Disk, Entry, Event, Fatal, Options, Store, Unavailable};

/// A record as a reader gets it: offset, time and value.
pub type Seen = (Offset, Timestamp, Vec<u8>);

/// The records, and where the reader ends up.
pub type Read = Result<(Vec<Seen>, Offset), Unavailable>;

pub fn seeded(seed: u64) -> Random {
    Random::seed_from_u64(seed)
}

pub fn open(disk: &Arc<impl Disk + 'static>, options: Options, random: &mut Random) -> Store {
    Store::open(disk.clone(), options, random).expect("a store opens whatever is in its folder")
}

/// Runs jobs until there are none.
pub fn settle(store: &mut Store) {
    try_settle(store).unwrap();
}

/// The same, for a disk that may fail.
pub fn try_settle(store: &mut Store) -> Result<(), Fatal> {
    let mut jobs = Vec::new();
    loop {
        store.take_jobs(&mut jobs)?;
        if jobs.is_empty() {
            return Ok(());
        }
        jobs.drain(..).try_for_each(|job| store.finish(job.run()))?;
    }
}

/// Settles the store, and takes its events.
pub fn events(store: &mut Store) -> Vec<Event> {
    settle(store);
    std::iter::from_fn(|| store.next_event()).collect()
}

fn blocks(entries: &[Entry]) -> impl DoubleEndedIterator<Item = Block<'_>> {
    entries.iter().filter_map(|entry| Block::parse(&entry.block).ok())
}

pub fn end_offset(entries: &[Entry]) -> Offset {
    blocks(entries).next_back().map_or(0, |block| block.end_offset())
}

/// An entry to follow `entries`, with this many records of this size.
pub fn entry_after(
    entries: &[Entry],
    term: u64,
    records: usize,
    value_bytes: usize,
    random: &mut Random,
) -> Entry {
    let mut block = BlockWriter::new(end_offset(entries), 0);
    for _ in 0..records {
        let (mut value, mut encoded) = (vec![0; value_bytes], Vec::new());
        random.fill(&mut value[..]);
        // A few hashes come up again and again, as a hot key's does.
        let hash =
            if random.random_ratio(1, 50) { u64::MAX / random.random_range(1..3) } else { random.random() };
        Record::new(KeyHash(hash), b"van", &value).encode_into(&mut encoded);
        block.push(&encoded);
    }
    let block =
        if records == 0 { Bytes::new() } else { block.finish(Timestamp(random.random_range(900..1100))) };
    let command = random.random::<[u8; 6]>().to_vec().into();
    Entry { index: entries.len() as u64 + 1, term, command, block }
}

pub fn entries(count: usize, records: usize, value_bytes: usize, random: &mut Random) -> Vec<Entry> {
    let mut entries = Vec::new();
    for _ in 0..count {
        entries.push(entry_after(&entries, 1, records, value_bytes, random));
    }
    entries
}

/// The partition whose writes were stopped by the last of `entries`.
pub fn ended(id: PartitionId, entries: &[Entry]) -> Partition {
    let last = entries.last().unwrap();
    let with_blocks = || entries.iter().map(|entry| &entry.block).filter(|block| !block.is_empty());
    let ending = Ending {
        offset: end_offset(entries),
        position: LogPosition { term: last.term, index: last.index },
        digest: with_blocks().fold(Digest::default(), |digest, block| digest.then(block)),
        bytes: with_blocks().map(|block| block.len() as u64).sum(),
        last_saved_at: blocks(entries).next_back().map(|block| block.saved_at).unwrap_or_default(),
    };
    let (parents, children, replicas) = Default::default();
    let (stream, range) = (StreamId(1), HashRange::ALL);
    Partition { id, stream, range, parents, children, replicas, start: 0, ending: Some(ending) }
}

/// What a reader should get of `entries`.
pub fn records_of(entries: &[Entry], range: HashRange, from: Offset) -> Vec<Seen> {
    let all = blocks(entries).flat_map(|block| block.iter().map(move |record| (record, block.saved_at)));
    all.filter(|((offset, record, _), _)| *offset >= from && range.contains(record.hash))
        .map(|((offset, record, _), saved_at)| (offset, saved_at, record.value.to_vec()))
        .collect()
}

/// What a reader does get, and where it ends up. Other events are dropped.
pub fn read_all(
    store: &mut Store,
    partition: PartitionId,
    range: HashRange,
    from: Offset,
    max_bytes: usize,
) -> Read {
    try_read_all(store, partition, range, from, max_bytes).unwrap()
}

/// The same, for a disk that may fail.
pub fn try_read_all(
    store: &mut Store,
    partition: PartitionId,
    range: HashRange,
    mut from: Offset,
    max_bytes: usize,
) -> Result<Read, Fatal> {
    let mut seen = Vec::new();
    loop {
        store.read(0, partition, range, from, max_bytes);
        try_settle(store)?;
        let answer = |event| if let Event::Read { result, .. } = event { Some(result) } else { None };
        let Ok(page) = events(store).into_iter().find_map(answer).expect("every read is answered") else {
            return Ok(Err(Unavailable));
        };
        assert_eq!(page.from, from);
        seen.extend(page.iter().map(Result::unwrap).map(|r| (r.offset, r.saved_at, r.record.value.to_vec())));
        if page.next == from {
            return Ok(Ok((seen, from)));
        }
        from = page.next;
    }
}
