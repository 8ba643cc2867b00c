//! `tidelog dump` on files that no cluster serves.

#[path = "../../../storage/tests/common/mod.rs"]
mod common;

use std::fs;
use std::sync::Arc;

use tidelog_protocol::{LogId, PartitionId, Versions};
use tidelog_storage::{Options, RealDisk};

use crate::object_store::{archiving, objects};
use crate::support::{eventually, tidelog};

#[test]
fn an_old_segment_is_given_the_shared_files_beside_it_only_on_the_operators_word() {
    let options = Options {
        chunk_bytes: 64 << 10,
        chunk_entries: 10,
        large_entry_bytes: 16 << 10,
        least_shared_percent: 40,
        wal_bytes: 4 << 20,
        versions: Versions::up_to(tidelog_protocol::Version::DIRECT_WRITES),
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

#[test]
fn dump_reads_an_object_that_no_cluster_serves() {
    let (cluster, store) = archiving(3, "");
    cluster.save_numbers(0..100);
    cluster.roll_all();
    cluster.until_archived();
    let files = Vec::from_iter(objects(&store).iter().map(|path| path.display().to_string()));
    let lines = tidelog(&format!("dump {}", files.join(" "))).lines();
    let mut numbers: Vec<u32> = lines.iter().filter_map(|it| it["value"].as_str()?.parse().ok()).collect();
    numbers.sort_unstable();
    assert_eq!(numbers, Vec::from_iter(0..100));

    // Neither leaves a gap between the records that it gives.
    let original = objects(&store).into_iter().max_by_key(|it| it.metadata().unwrap().len()).unwrap();
    let (bytes, copy) =
        (std::fs::read(&original).unwrap(), cluster.folder().join(original.file_name().unwrap()));
    let without_a_start = [&[1; 16], &bytes[16..]].concat();
    for (damaged, words) in [(&without_a_start[..], "should have"), (&bytes[..bytes.len() / 2], "cut short")]
    {
        std::fs::write(&copy, damaged).unwrap();
        tidelog(&format!("dump {}", copy.display())).fails(1, words);
    }

    // Nor does a segment pass, even if nothing shows that it has been cut.
    let name = original.file_name().unwrap().display();
    let segment = cluster.folder().join(format!("orphan-segment-{name}"));
    for (left, words) in [(&bytes[..bytes.len() / 2], "cut short"), (&[], "does not say where it ends")] {
        std::fs::write(&segment, left).unwrap();
        tidelog(&format!("dump {}", segment.display())).fails(1, words);
    }
}

#[test]
fn dump_tells_an_undamaged_segment_from_a_damaged_one() {
    let (mut cluster, _store) = archiving(1, "--replicas 1");
    let segment = eventually("a segment has a chunk", || {
        cluster.save_numbers(0..5000);
        let files = fs::read_dir(&cluster.nodes()[0].dir).unwrap().map(|it| it.unwrap().path());
        files.filter(|it| it.file_name().unwrap().to_string_lossy().starts_with("segment-")).min()
    });
    cluster.save_numbers(0..1);
    let dump = format!("dump {}", segment.display());
    cluster.kill(0).unwrap();
    tidelog(&dump).fails(3, "no damage was found");
    let bytes = fs::read(&segment).unwrap();
    fs::write(&segment, [&bytes[..], &vec![1; 1 << 20][..]].concat()).unwrap();
    tidelog(&dump).fails(1, "Its end is damaged");
}
