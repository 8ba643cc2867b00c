//! Logs with known contents, and a way to run a store's jobs on the spot.

#![allow(dead_code, reason = "each test file uses its own part of this")]

use std::cell::Cell;
use std::sync::Arc;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use tidelog_block::{Block, Draft, Packer, Sampling};
use tidelog_protocol::{
    BlockWriter, Digest, Ending, HashRange, KeyHash, LogPosition, Offset, Partition, PartitionId, Random,
    Record, SavedRecord, StreamId, Timestamp,
};
use tidelog_storage::{Disk, Entry, Event, Fatal, Options, Store, Unavailable};

/// A record as a reader gets it: offset, time and value.
pub type Seen = (Offset, Timestamp, Vec<u8>);

/// The records, and where the reader ends up.
pub type Read = Result<(Vec<Seen>, Offset), Unavailable>;

thread_local! {
    /// `STORAGE_BLOCKS=flat` runs every test on the blocks of earlier releases, and so on sorted chunks.
    static IS_FLAT: Cell<bool> = Cell::new(std::env::var("STORAGE_BLOCKS").is_ok_and(|it| it == "flat"));
}

/// For a test of what only those need.
pub fn use_flat_blocks() {
    IS_FLAT.set(true);
}

pub fn has_flat_blocks() -> bool {
    IS_FLAT.get()
}

/// A block of the kind that is being tested. A packed one's frames are small, so that most have several.
pub fn block_of(first_offset: Offset, saved_at: Timestamp, records: &[Record]) -> Bytes {
    let (mut flat, mut draft) = (BlockWriter::new(first_offset, 0), Draft::new(first_offset, saved_at, None));
    for (offset, &record) in (first_offset..).zip(records) {
        let mut encoded = Vec::new();
        record.encode_into(&mut encoded);
        flat.push(&encoded);
        draft.push(&SavedRecord { offset, saved_at, record }).unwrap();
    }
    match has_flat_blocks() {
        true => flat.finish(saved_at),
        false => Packer::new(1 << 10).block(draft, &mut Sampling::default()).bytes().clone(),
    }
}

/// The entry with another block, whose time and last value are as `change` leaves them.
pub fn changed(entry: Entry, change: impl FnOnce(&mut Timestamp, &mut [u8])) -> Entry {
    let block = Block::parse(entry.block.clone()).unwrap();
    let mut records = Vec::from_iter(block.records().unwrap().iter().map(|it| it.record));
    let last = records.last_mut().unwrap();
    let (mut saved_at, mut value) = (block.saved_at(), last.value.to_vec());
    change(&mut saved_at, &mut value);
    last.value = &value;
    Entry { block: block_of(block.first_offset(), saved_at, &records), ..entry }
}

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

fn blocks(entries: &[Entry]) -> impl DoubleEndedIterator<Item = Block<&Bytes>> {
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
    let mut values = Vec::new();
    for _ in 0..records {
        let mut value = vec![0; value_bytes];
        random.fill(&mut value[..]);
        // A few hashes come up again and again, as a hot key's does.
        let hash =
            if random.random_ratio(1, 50) { u64::MAX / random.random_range(1..3) } else { random.random() };
        values.push((KeyHash(hash), value));
    }
    let records = Vec::from_iter(values.iter().map(|(hash, value)| Record::new(*hash, b"van", value)));
    let block = match records.is_empty() {
        true => Bytes::new(),
        false => block_of(end_offset(entries), Timestamp(random.random_range(900..1100)), &records),
    };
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
        kept_tail: 0,
        offset: end_offset(entries),
        position: LogPosition { term: last.term, index: last.index },
        digest: with_blocks().fold(Digest::default(), |digest, block| digest.then(block)),
        bytes: with_blocks().map(|block| block.len() as u64).sum(),
        last_saved_at: blocks(entries).next_back().map(|block| block.saved_at()).unwrap_or_default(),
    };
    let (parents, children, replicas) = Default::default();
    let (stream, range) = (StreamId(1), HashRange::ALL);
    Partition { id, stream, range, parents, children, replicas, start: 0, ending: Some(ending) }
}

/// What a reader should get of `entries`.
pub fn records_of(entries: &[Entry], range: HashRange, from: Offset) -> Vec<Seen> {
    let seen = |it: SavedRecord| (it.offset, it.saved_at, it.record.value.to_vec());
    blocks(entries)
        .flat_map(|it| Vec::from_iter(it.read(range, from).unwrap().into_iter().map(seen)))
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
