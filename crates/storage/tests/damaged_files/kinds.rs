//! What replicas must agree on, for each kind of chunk.

use super::*;

/// Its sectors are intact, and the chunk's table was made without reading it.
#[test]
fn a_frame_that_was_damaged_before_it_was_written_is_not_read_back() {
    if common::has_flat_blocks() {
        return;
    }
    let (mut store, mut entries) =
        (open(&Arc::new(MemoryDisk::new()), OPTIONS, &mut seeded(1)), log_entries());
    let mut block = entries[305].block.to_vec();
    *block.last_mut().unwrap() ^= 1;
    entries[305].block = block.into();
    fill(&mut store, ID, &entries);
    assert!(store.log(LogId::Partition(ID)).entries(306, 307, u64::MAX).is_err());
    store.seal(&ended(ID, &log_entries()), Vec::new(), Bytes::new());
    events(&mut store);
    repair_each_other(&mut [store, sealed(&Arc::new(MemoryDisk::new()))]);
}

/// Another replica may have written the same chunks under an earlier release.
#[test]
fn a_log_of_flat_blocks_ends_in_sorted_chunks_even_where_it_has_no_records() {
    common::use_flat_blocks();
    let (disk, mut entries) = (Arc::new(MemoryDisk::new()), log_entries()[..16].to_vec());
    (0..20).for_each(|_| entries.push(common::entry_after(&entries, 2, 0, 0, &mut seeded(0))));
    let mut store = open(&disk, Options::TINY.without_shared_files(), &mut seeded(1));
    fill(&mut store, ID, &entries);
    assert!(store.seal(&ended(ID, &entries), Vec::new(), Bytes::new()));
    events(&mut store);
    let file = disk.sealed_file(ID).unwrap();
    assert!(!file.is_empty() && !file.windows(4).any(|it| it == b"rows"), "a chunk has a table");
}
