//! What the scrub gets to on a node that holds more than it can read at its least rate.

#[path = "../../storage/tests/common/mod.rs"]
mod common;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use common::{ended, entries, events, open, seeded};
use tidelog_archive::Archive;
use tidelog_protocol::{Instant, LogId, PartitionId};
use tidelog_storage::{Event, MemoryDisk, Options, Upkeep};

const KEPT_S: u64 = 200;
const RUN_S: u64 = 5 * KEPT_S;

/// Seals a file each second and keeps it for a while. The least rate reads one in ten seconds. Gives the ages at
/// which each file was read, once the node is full.
fn ages_when_read(scrub_round: Duration) -> BTreeMap<u64, Vec<u64>> {
    let mut store = open(&Arc::new(MemoryDisk::new()), Options::TINY, &mut seeded(0));
    let options = tidelog_archive::Options {
        scrub_bytes_per_s: (256 << 10) / 10,
        scrub_burst_bytes: 256 << 10,
        scrub_round,
        ..Default::default()
    };
    let (mut archive, entries) =
        (Archive::new(&mut store, options, seeded(0)), entries(1, 1, 9, &mut seeded(0)));
    let mut ages = BTreeMap::<_, Vec<_>>::new();
    for second in 1..=RUN_S {
        let id = PartitionId(second);
        store.log(LogId::Partition(id)).append(entries.clone());
        store.seal(&ended(id, &entries), Vec::new(), Bytes::new());
        store.remove(LogId::Partition(PartitionId(second.saturating_sub(KEPT_S))));
        for now in (0..20).map(|tick| Instant(0) + Duration::from_millis(second * 1000 + tick * 50)) {
            archive.turn(now, &mut store, &mut Vec::new());
            for event in events(&mut store) {
                let Event::Upkeep(upkeep) = event else { continue };
                if let Upkeep::Scrubbed(PartitionId(sealed_at), step) = upkeep
                    && step.bytes > 0
                    && second > 2 * KEPT_S
                {
                    ages.entry(sealed_at).or_default().push(second - sealed_at);
                }
                archive.on_upkeep(now, upkeep);
            }
        }
    }
    ages
}

#[test]
fn every_file_is_read_within_two_rounds() {
    let ages = ages_when_read(Duration::from_secs(KEPT_S / 4));
    let missed: Vec<_> = (2 * KEPT_S..RUN_S - KEPT_S).filter(|file| !ages.contains_key(file)).collect();
    assert_eq!(missed, []);
}

#[test]
fn a_round_that_is_slower_than_retention_still_reads_files_that_will_be_kept() {
    let ages: Vec<_> = ages_when_read(Duration::from_secs(100 * KEPT_S)).into_values().flatten().collect();
    let young = ages.iter().filter(|age| **age < KEPT_S * 3 / 4).count();
    assert!(young > ages.len() / 2, "read at these ages: {ages:?}");
}

#[test]
fn a_node_that_restarts_before_each_round_is_over_still_gets_to_its_oldest_files() {
    let (disk, entries) = (Arc::new(MemoryDisk::new()), entries(1, 1, 9, &mut seeded(0)));
    let mut store = open(&disk, Options::TINY, &mut seeded(0));
    for id in (1..=20).map(PartitionId) {
        store.log(LogId::Partition(id)).append(entries.clone());
        store.seal(&ended(id, &entries), Vec::new(), Bytes::new());
        events(&mut store);
        store.stamp(id);
    }
    events(&mut store);
    let (scrub_bytes_per_s, scrub_burst_bytes, spot_check_bytes) = ((256 << 10) / 10, 256 << 10, 0);
    let options = tidelog_archive::Options {
        scrub_bytes_per_s,
        scrub_burst_bytes,
        spot_check_bytes,
        ..Default::default()
    };
    let mut read = BTreeMap::new();
    for start in 1..40 {
        let mut store = open(&disk, Options::TINY, &mut seeded(start));
        let mut archive = Archive::new(&mut store, options, seeded(start));
        for now in (0..70).map(|second| Instant(0) + Duration::from_secs(second)) {
            archive.turn(now, &mut store, &mut Vec::new());
            for event in events(&mut store) {
                let Event::Upkeep(upkeep) = event else { continue };
                if let Upkeep::Scrubbed(id, _) = upkeep {
                    read.insert(id, start);
                }
                archive.on_upkeep(now, upkeep);
            }
        }
    }
    assert_eq!(read.len(), 20, "{read:?}");
}
