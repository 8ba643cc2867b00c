//! A flipped bit must not decide how much memory is taken. This program has one test, since it watches its memory.

mod common;

use std::sync::Arc;

use bytes::Bytes;
use common::{ended, entries, events, open, read_all, seeded, settle};
use tidelog_protocol::{HashRange, LogId, PartitionId};
use tidelog_storage::{Depth, Disk, FileName, Options, RealDisk};

const ID: PartitionId = PartitionId(1);
const MIB: u64 = 1 << 20;

/// How much higher the process's memory gets during `work`. Only Linux can say.
fn peak_bytes(work: impl FnOnce()) -> u64 {
    let peak = || {
        let status = std::fs::read_to_string("/proc/self/status").ok()?;
        status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse::<u64>().ok()
    };
    let before = peak();
    work();
    (peak().unwrap_or(0) - before.unwrap_or(0)) << 10
}

#[test]
fn a_flipped_bit_takes_no_more_memory_than_its_chunk() {
    let folder = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::open(folder.path()).unwrap());
    let options = Options {
        wal_bytes: 16 * MIB,
        cache_bytes: 1 << 20,
        large_entry_bytes: 1 << 20,
        ..Options::default()
    };
    let (mut store, entries) =
        (open(&disk, options, &mut seeded(1)), entries(2400, 100, 200, &mut seeded(0)));
    let log = store.log(LogId::Partition(ID));
    for batch in entries.chunks(8) {
        log.append(batch.to_vec());
        log.commit_to(log.last_index());
        settle(&mut store);
    }
    store.seal(&ended(ID, &entries), Vec::new(), Bytes::new());
    events(&mut store);
    let flip = |name, at, bit: u8| disk.write(name, at, &[disk.read(name, at, 1).unwrap()[0] ^ bit]).unwrap();

    // The top of a block's time, some 48 MiB into the file. Each of its records then takes more room in the chunk.
    let (start, mut flips) = (&entries[2300].block[..40], 0);
    for name in disk.list().unwrap().into_iter().filter(|name| matches!(name, FileName::Shared(_))) {
        let file = disk.read(name, 0, disk.size(name).unwrap() as usize).unwrap();
        if let Some(at) = file.windows(start.len()).position(|bytes| bytes == start) {
            flip(name, at as u64 + 14, 1);
            flips += 1;
        }
    }
    assert_eq!(flips, 1);
    let grown = peak_bytes(|| assert!(read_all(&mut store, ID, HashRange::ALL, 230_000, 1 << 20).is_err()));
    assert!(grown < 16 * MIB, "a flip in an entry took {grown} bytes");

    let sealed = FileName::Sealed(ID);
    flip(sealed, disk.size(sealed).unwrap() - 13, 2);
    store.scrub(ID, 0, Depth::Entries);
    let grown = peak_bytes(|| settle(&mut store));
    assert!(grown < 16 * MIB, "a flip in the trailer took {grown} bytes");
}
