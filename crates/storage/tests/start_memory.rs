//! What a start takes of the heap. It counts for the whole process, so this file has one test.

mod common;

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use common::{entries, open, seeded, settle};
use tidelog_protocol::{LogId, PartitionId};
use tidelog_storage::{Disk, FileName, MemoryDisk, Options};

static BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);

#[global_allocator]
static ALLOCATOR: Counted = Counted;

struct Counted;

// SAFETY: each call is passed on unchanged, and counting neither allocates nor unwinds.
#[allow(unsafe_code, reason = "an allocator has no safe interface")]
unsafe impl GlobalAlloc for Counted {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK_BYTES.fetch_max(BYTES.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        BYTES.fetch_sub(layout.size(), Relaxed);
        unsafe { System.dealloc(block, layout) }
    }
}

#[test]
fn a_start_holds_no_write_for_each_file_that_a_burst_has_left() {
    let options =
        Options { wal_bytes: 4 << 20, reserve_bytes: 0, ..Options::default() }.without_shared_files();
    let (disk, random) = (Arc::new(MemoryDisk::new()), &mut seeded(1));
    let mut store = open(&disk, options, random);
    let logs = || (1..=200).map(|id| LogId::Partition(PartitionId(id)));
    for id in logs() {
        store.log(id).append(entries(100, 10, 400, random));
        settle(&mut store);
    }
    logs().for_each(|id| store.remove(id));
    for _ in 0..4 {
        store.set_note("idle", vec![1].into());
        settle(&mut store);
    }
    drop(store);
    let files = disk.list().unwrap().iter().filter(|it| matches!(it, FileName::Wal(_))).count();
    assert!(files > 20, "the log has only {files} files");

    let before = BYTES.load(Relaxed);
    PEAK_BYTES.store(before, Relaxed);
    open(&disk, options, random);
    let kib = (PEAK_BYTES.load(Relaxed) - before) >> 10;
    assert!(kib < 4096, "the start has taken {kib} KiB");
}
