//! The figures in `journal/packed-history.md`: `cargo run --release -p tidelog-storage --example history DIR [objects|files]`.

#[path = "../tests/common/mod.rs"]
mod common;
#[path = "../../bench/src/fleet/telemetry.rs"]
mod telemetry;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use common::{ended, events, open, seeded, settle};
use rand::Rng;
use tidelog_protocol::{
    BlockWriter, Digest, HashFunction, HashRange, LogId, PartitionId, Record, Timestamp, Version,
};
use tidelog_storage::{Entry, Event, Layout, Options, RealDisk, Store};

const ID: PartitionId = PartitionId(1);
const RECORDS: u64 = 300_000;
/// One of 256 partitions has so many of 4 million.
const VANS: u64 = 15_625;

#[derive(Clone, Copy, Debug)]
struct Shape {
    is_packed: bool,
    is_random: bool,
    records_a_block: u64,
}

fn main() {
    let folder = std::env::args().nth(1).expect("name a folder to measure in");
    let is_wanted = |part| std::env::args().nth(2).is_none_or(|only| only == part);
    for (is_random, records_a_block) in [(false, 20), (false, 200), (false, 4000), (true, 200), (true, 4000)]
    {
        for shape in [false, true].map(|is_packed| Shape { is_packed, is_random, records_a_block }) {
            println!("{shape:?}");
            let (folder, (entries, saved_bytes)) = (tempfile::tempdir_in(&folder).unwrap(), entries(shape));
            let start =
                |options| open(&Arc::new(RealDisk::open(folder.path()).unwrap()), options, &mut seeded(0));
            // An earlier release wrote its chunks out, sorted, for the first narrow reader.
            let mut store = start(if shape.is_packed {
                Options::default()
            } else {
                Options::default().without_shared_files()
            });
            store.raise_version(if shape.is_packed { Version::FOURTH } else { Version::SAFEGUARDS });
            for entry in &entries {
                store.log(LogId::Partition(ID)).append(vec![entry.clone()]);
                store.log(LogId::Partition(ID)).commit_to(entry.index);
                settle(&mut store);
            }
            store.seal(&ended(ID, &entries), Vec::new(), Bytes::new());
            settle(&mut store);
            if is_wanted("objects") {
                print!(
                    "  blocks {:.3};",
                    entries.iter().map(Entry::bytes).sum::<usize>() as f64 / saved_bytes
                );
                object(&store, saved_bytes);
            }
            if is_wanted("files") {
                drop(store);
                let uncached = Options { cache_bytes: 256 << 10, ..Options::default() };
                files("no sharing", || start(uncached));
                if shape.is_packed {
                    // A store makes no copy before its first tick.
                    files("runs", || start(Options::default()));
                    files("runs and copies", || {
                        let mut store = start(Options::default());
                        store.tick();
                        store
                    });
                }
            }
        }
    }
}

/// The benchmark's records, and the size of their keys and values.
fn entries(Shape { is_packed, is_random, records_a_block }: Shape) -> (Vec<Entry>, f64) {
    let (random, mut sent, mut saved_bytes) = (&mut seeded(1), vec![0u32; VANS as usize], 0);
    let entry = |number: u64| {
        let (first, ms) = (number * records_a_block, 16 * number + random.random_range(0..3));
        let reading = |_| {
            // Zipf's law, with an exponent of 0.6.
            let rank = (random.random::<f64>().powf(2.5) * VANS as f64) as usize;
            let (van, seq) = (rank as u64 * 2_654_435_761 % 4_000_000, sent[rank]);
            let stamp = [
                random.random(),
                van as u32,
                seq,
                u32::MAX,
                ms as u32 * 1000 + random.random_range(0..16_000),
                0,
            ];
            let mut value = stamp.map(u32::to_le_bytes).concat();
            telemetry::write_json(1, van, seq.into(), 1_800_000_000_000 + ms, &mut value);
            if is_random {
                random.fill(&mut value[24..]);
            }
            (sent[rank], saved_bytes) = (seq + 1, saved_bytes + 12 + value.len());
            (telemetry::hex(van + 0x5a17_c0de_0000), value)
        };
        let readings = Vec::from_iter((0..records_a_block).map(reading));
        let records =
            readings.iter().map(|(key, value)| Record::new(HashFunction::Xxh3.hash(key), key, value));
        let block = if is_packed {
            tidelog_block::pack_records(first, Timestamp(ms), None, records)
        } else {
            let mut block = BlockWriter::new(first, 0);
            for record in records {
                let mut encoded = Vec::new();
                record.encode_into(&mut encoded);
                block.push(&encoded);
            }
            block.finish(Timestamp(ms))
        };
        Entry { index: number + 1, term: 1, block, ..Entry::default() }
    };
    ((0..RECORDS / records_a_block).map(entry).collect(), saved_bytes as f64)
}

/// What `work` gives, and this thread's processor time for it, in nanoseconds for each of the partition's records.
fn timed<T>(work: impl FnOnce() -> T) -> (T, u64) {
    let now = || {
        std::thread::yield_now();
        let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
        text.split(' ').next().unwrap().parse::<u64>().unwrap()
    };
    let began = now();
    (work(), (now() - began) / RECORDS)
}

fn object(store: &Store, saved_bytes: f64) {
    let (parts, export) = timed(|| Vec::from_iter(store.export(ID, 16 << 20).unwrap()().unwrap().flatten()));
    let object = parts.concat();
    let layout = Layout::parse(ID, &object).unwrap();
    let cut = |span: std::ops::Range<u64>| &object[span.start as usize..span.end as usize];
    let prove = |digest, chunk| layout.prove(chunk, cut(layout.chunk_span(chunk)), digest).unwrap();
    let (_, proof) = timed(|| layout.chunks_from(0).fold(Digest::default(), prove));
    let read = |chunk, range| {
        let index = cut(layout.index_span(chunk));
        let selection = layout.select(chunk, index, range).unwrap();
        selection.pages(cut(selection.span.clone()), 128 << 10).unwrap();
        index.len() + cut(selection.span).len()
    };
    let (_, wide) = timed(|| layout.chunks_from(0).for_each(|chunk| _ = read(chunk, HashRange::ALL)));
    let one_key =
        HashRange::ALL.slices(100).map(|it| read(0, HashRange::only(it.last()))).sum::<usize>() / 100;
    let ratio = object.len() as f64 / saved_bytes;
    println!(
        " object {ratio:.3}; one key {one_key} B a chunk; ns: export {export}, prove {proof}, read {wide}"
    );
}

fn files(sharing: &str, start: impl Fn() -> Store) {
    print!("  {sharing}, ns:");
    for (name, slices, readers, groups) in
        [("wide", 1, 1, 1), ("lone", 1000, 1, 1), ("50 together", 50, 50, 1), ("50 in turn", 50, 1, 50)]
    {
        let store = &mut start();
        settle(store);
        print!(" {name} {};", timed(|| read(store, slices, readers, groups)).1);
    }
    println!();
}

/// Each group of readers goes through the partition after the one before. Within one they take turns, as on a node.
fn read(store: &mut Store, slices: u32, readers: usize, groups: usize) {
    let mut ranges = HashRange::ALL.slices(slices).skip((slices as usize - readers * groups) / 3);
    for _ in 0..groups {
        let mut waiting = VecDeque::from_iter(ranges.by_ref().take(readers).map(|range| (range, 0)));
        while let Some((range, from)) = waiting.pop_front() {
            store.read(0, ID, range, from, 256 << 10);
            let page = |event| if let Event::Read { result, .. } = event { result.ok() } else { None };
            let next = events(store).into_iter().find_map(page).unwrap().next;
            waiting.extend((next < RECORDS).then_some((range, next)));
        }
    }
}
