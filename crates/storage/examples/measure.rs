//! The figures in `journal/storage-layout.md`: `cargo run --release -p tidelog-storage --example measure DIR [PART]`.

#![allow(clippy::disallowed_methods, reason = "it measures real time on real threads")]

#[path = "../tests/common/mod.rs"]
mod common;

use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use common::{ended, entries, open, read_all, seeded, settle};
use tidelog_protocol::{HashRange, LogId, Partition, PartitionId};
use tidelog_storage::{Entry, Job, Lane, MemoryDisk, Options, RealDisk, Store};

const ID: PartitionId = PartitionId(1);

fn main() {
    let folder = PathBuf::from(std::env::args().nth(1).expect("name a folder to measure in"));
    let folder = || tempfile::tempdir_in(&folder).unwrap();
    let is_wanted = |part| std::env::args().nth(2).is_none_or(|only| only == part);
    if is_wanted("scans") {
        for (records, chunk_kib) in
            [(50_000, 64), (50_000, 256), (50_000, 1024), (2000, 256), (500, 256), (100, 256)]
        {
            scan_amplification(records, chunk_kib);
        }
    }
    if is_wanted("writes") {
        for (logs, records_an_entry) in [(16, 1), (256, 1), (16, 300), (256, 300)] {
            throughput(folder().path(), logs, records_an_entry);
        }
    }
    if is_wanted("files") {
        many_sealed_files(folder().path());
    }
    for least_shared_percent in [101, Options::default().least_shared_percent] {
        let options = Options { least_shared_percent, ..Options::default() };
        for (records, value_bytes) in [(72, 200), (240, 40)].into_iter().filter(|_| is_wanted("peak")) {
            peak(folder().path(), options, records, value_bytes);
        }
    }
}

/// One node's share of a day's peak, as fast as one thread can do it, and then its history read from a cold disk.
fn peak(folder: &Path, options: Options, records_an_entry: usize, value_bytes: usize) {
    const LOGS: u64 = 85;
    let start = || open(&Arc::new(RealDisk::open(folder).unwrap()), options, &mut seeded(0));
    let (mut store, entries) = (start(), entries(1000, records_an_entry, value_bytes, &mut seeded(1)));
    let (ids, began) = ((1..=LOGS).map(PartitionId), cpu_time());
    for entry in &entries {
        for log in ids.clone().map(|id| store.log(LogId::Partition(id))) {
            log.append(vec![Entry { block: Bytes::copy_from_slice(&entry.block), ..entry.clone() }]);
            log.commit_to(entry.index - 1);
        }
        settle(&mut store);
    }
    let partition = ended(ID, &entries);
    ids.skip(1)
        .for_each(|id| _ = store.seal(&Partition { id, ..partition.clone() }, Vec::new(), Bytes::new()));
    settle(&mut store);
    let (counters, bytes) = (store.counters(), entries.iter().map(Entry::bytes).sum::<usize>() as f64);
    print!(
        "{value_bytes} B, sharing from {}%: {:.0} ns a record, written {:.2}x;",
        options.least_shared_percent,
        (cpu_time() - began).as_nanos() as f64 / (LOGS as usize * entries.len() * records_an_entry) as f64,
        (counters.wal_bytes + counters.file_bytes) as f64 / bytes / LOGS as f64
    );
    drop(store);
    let began = Instant::now();
    let mut store = start();
    print!(" restart {:.0?};", began.elapsed());
    let mut read = |id, readers: usize, count| {
        let began = Instant::now();
        for range in HashRange::ALL.slices(readers as _).take(count) {
            read_all(&mut store, PartitionId(id), range, 0, 1 << 20).unwrap();
        }
        bytes / began.elapsed().as_secs_f64() / 1e6
    };
    let (wide, narrow, crowd) = (read(20, 1, 1), read(40, 125, 1), read(60, 125, 125));
    println!(" MB/s of log: one reader of all {wide:.0}, one of 1/125 {narrow:.0}, 125 of those {crowd:.0}");
}

fn cpu_time() -> Duration {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    Duration::from_nanos(text.split(' ').next().unwrap().parse().unwrap())
}

fn start(folder: &Path) -> Store {
    open(&Arc::new(RealDisk::open(folder).unwrap()), Options::default(), &mut seeded(0))
}

fn time_restart(store: Store, folder: &Path) -> Duration {
    drop(store);
    let began = Instant::now();
    start(folder);
    began.elapsed()
}

fn scan_amplification(records: usize, chunk_kib: usize) {
    let (disk, options) =
        (Arc::new(MemoryDisk::new()), Options { chunk_bytes: chunk_kib << 10, ..Options::default() });
    let (mut store, entries) =
        (open(&disk, options, &mut seeded(0)), entries(records, 1, 200, &mut seeded(1)));
    store.log(LogId::Partition(ID)).append(entries.clone());
    store.seal(&ended(ID, &entries), Vec::new(), Bytes::new());
    settle(&mut store);
    print!(
        "{records} records, chunks of {chunk_kib} KiB: file {} bytes a record;",
        store.counters().file_bytes / records as u64
    );
    for readers in [1, 16, 125, 1000] {
        let before = store.counters();
        HashRange::ALL.slices(readers).for_each(|range| drop(read_all(&mut store, ID, range, 0, 1 << 20)));
        let (scanned, delivered) = (store.counters().scanned_bytes, store.counters().delivered_bytes);
        print!(
            " 1/{readers}: {:.2}x",
            (scanned - before.scanned_bytes) as f64 / (delivered - before.delivered_bytes) as f64
        );
    }
    println!();
}

/// Keeps 1 MiB waiting for the write-ahead log for three seconds, with one thread for each lane that writes.
fn throughput(folder: &Path, logs: u64, records_an_entry: usize) {
    let (mut store, (done, finished)) = (start(folder), mpsc::channel());
    let lanes = [(); 2].map(|()| {
        let ((lane, jobs), done) = (mpsc::channel::<Job>(), done.clone());
        std::thread::spawn(move || jobs.into_iter().try_for_each(|job| done.send(job.run())));
        lane
    });
    let logs: Vec<_> = (1..=logs).map(|id| store.log(LogId::Partition(PartitionId(id)))).collect();
    let model = entries(1, records_an_entry, 200, &mut seeded(1)).remove(0);
    let (began, mut waited, mut count, mut most_memory) = (Instant::now(), Duration::ZERO, 0, 0);
    let (mut jobs, mut running) = (Vec::new(), 0);
    while began.elapsed() < Duration::from_secs(3) || running > 0 {
        while began.elapsed().as_secs() < 3
            && store.unsynced_bytes() < 1 << 20
            && store.memory_bytes() < 128 << 20
        {
            let log = &logs[count % logs.len()];
            let mut block = model.block.to_vec();
            block[..8].copy_from_slice(&(log.last_index() * records_an_entry as u64).to_le_bytes());
            log.append(vec![Entry { index: log.last_index() + 1, block: block.into(), ..model.clone() }]);
            log.commit_to(log.last_index());
            count += 1;
        }
        most_memory = most_memory.max(store.memory_bytes());
        let mut dispatch = |store: &mut Store, running: &mut usize| {
            store.take_jobs(&mut jobs).unwrap();
            *running += jobs.len();
            jobs.drain(..).for_each(|job| lanes[usize::from(job.lane() == Lane::Wal)].send(job).unwrap());
        };
        dispatch(&mut store, &mut running);
        let asleep = Instant::now();
        let done = finished.recv().unwrap();
        waited += asleep.elapsed();
        running -= 1;
        store.finish(done).unwrap();
        dispatch(&mut store, &mut running);
    }
    let (seconds, bytes, counters) =
        (began.elapsed().as_secs_f64(), (count * model.bytes()) as f64, store.counters());
    print!(
        "{} logs, entries of {} bytes: {:.0} entries/s, {:.0} MB/s,",
        logs.len(),
        model.bytes(),
        count as f64 / seconds,
        bytes / seconds / 1e6
    );
    print!(" loop {:.0} ns an entry,", (seconds - waited.as_secs_f64()) * 1e9 / count as f64);
    print!(
        " wal {:.2}x, files {:.2}x,",
        counters.wal_bytes as f64 / bytes,
        counters.file_bytes as f64 / bytes
    );
    drop(logs);
    println!(" memory {} MB, restart {:.0?}", most_memory >> 20, time_restart(store, folder));
}

fn many_sealed_files(folder: &Path) {
    let (mut store, entries, began) = (start(folder), entries(10, 1, 200, &mut seeded(1)), Instant::now());
    for id in (1..=15_000).map(PartitionId) {
        store.log(LogId::Partition(id)).append(entries.clone());
        store.seal(&ended(id, &entries), Vec::new(), Bytes::new());
        settle(&mut store);
    }
    println!(
        "15,000 sealed files: {:.1?} each, restart {:.0?}",
        began.elapsed() / 15_000,
        time_restart(store, folder)
    );
}
