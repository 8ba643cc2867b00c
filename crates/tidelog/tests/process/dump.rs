//! `tidelog dump` on a folder that no node will start on.

#[path = "../../../storage/tests/common/mod.rs"]
mod common;

use std::sync::Arc;

use tidelog_protocol::{LogId, PartitionId, Versions};
use tidelog_storage::{Options, RealDisk};

use crate::support::tidelog;

#[test]
fn an_old_segment_is_given_the_shared_files_beside_it_only_on_the_operators_word() {
    let options = Options {
        chunk_bytes: 64 << 10,
        chunk_entries: 10,
        large_entry_bytes: 16 << 10,
        shared_entry_bytes: 1 << 10,
        least_shared_percent: 40,
        wal_bytes: 4 << 20,
        versions: Versions::OF_THE_LAST_RELEASE,
        ..Options::TINY
    };
    let (folder, random) = (tempfile::tempdir().unwrap(), &mut common::seeded(0));
    let mut store = common::open(&Arc::new(RealDisk::open(folder.path()).unwrap()), options, random);
    store.raise_version(options.versions.newest);
    let log = store.log(LogId::Partition(PartitionId(1)));
    for (entry, index) in common::entries(100, 20, 200, random).into_iter().zip(1..) {
        log.append(vec![entry]);
        log.commit_to(index);
        common::settle(&mut store);
    }
    drop((log, store));
    let file = folder.path().join("segment-1");
    tidelog(&format!("dump {}", file.display())).fails(1, "add --own-shared-files");
    let told = tidelog(&format!("dump --own-shared-files {}", file.display())).run();
    assert_eq!(told.json().len(), 2000);
}
