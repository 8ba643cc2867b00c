//! One test for each thing that storage promises and that random runs would not notice.

mod common;

use std::sync::Arc;

use bytes::Bytes;
use common::{ended, entries, events, open, read_all, records_of, seeded, settle, try_settle};
use rand::Rng;
use tidelog_protocol::{HashRange, LogId, PartitionId, ProducerId};
use tidelog_storage::{
    Disk, Entry, Event, FileName, HardState, Lane, MemoryDisk, Options, Store, Unavailable,
};

const ID: PartitionId = PartitionId(1);
const LOG: LogId = LogId::Partition(ID);
const SECTOR: usize = 512;

fn fresh(options: Options) -> (Arc<MemoryDisk>, Store) {
    let disk = Arc::new(MemoryDisk::new());
    let store = open(&disk, options, &mut seeded(0));
    (disk, store)
}

/// Commits the entries, this many to a write.
fn write(store: &mut Store, entries: &[Entry], at_once: usize) {
    let log = store.log(LOG);
    for batch in entries.chunks(at_once) {
        log.append(batch.to_vec());
        log.commit_to(log.last_index());
        settle(store);
    }
}

/// Five writes of four sectors or more each, and where each ends in the one file that holds them.
fn five_writes() -> (Arc<MemoryDisk>, Vec<usize>) {
    let (disk, mut store) = fresh(Options::default());
    let end = |entry| {
        write(&mut store, &[entry], 1);
        let file = disk.read(FileName::Wal(0), 0, usize::MAX).unwrap();
        file.iter().rposition(|byte| *byte != 0).unwrap().next_multiple_of(SECTOR)
    };
    let ends = entries(5, 1, 1200, &mut seeded(1)).into_iter().map(end).collect();
    (disk, ends)
}

/// The log's last index, and whether it is demoted, after a restart.
fn verdict(disk: &Arc<MemoryDisk>) -> (u64, bool) {
    let log = open(disk, Options::default(), &mut seeded(2)).log(LOG);
    (log.last_index(), log.is_demoted())
}

#[test]
fn a_torn_last_write_is_dropped_without_suspicion() {
    let (disk, ends) = five_writes();
    disk.tamper(FileName::Wal(0), |file| file[ends[4] - 2 * SECTOR..].fill(0));
    // Only a loss of power tears a write.
    disk.crash(&mut seeded(3));
    assert_eq!(verdict(&disk), (4, false));
}

#[test]
fn a_last_write_that_the_machine_remembers_is_not_taken_for_a_torn_one() {
    let (disk, ends) = five_writes();
    disk.tamper(FileName::Wal(0), |file| file[ends[4] - 2 * SECTOR..].fill(0));
    assert_eq!(verdict(&disk), (4, true));
}

#[test]
fn a_kill_during_the_first_write_of_a_run_leaves_the_next_start_proved() {
    let (disk, _) = five_writes();
    let (mut store, mut jobs) = (open(&disk, Options::default(), &mut seeded(2)), Vec::new());
    store.set_note("note", vec![1].into());
    store.take_jobs(&mut jobs).unwrap();
    // The write is made, and the process ends before its sync returns.
    disk.fail_after(1);
    jobs.into_iter().filter(|job| job.lane() == tidelog_storage::Lane::Wal).for_each(|job| drop(job.run()));
    disk.fail_after(u64::MAX);
    let store = open(&disk, Options::default(), &mut seeded(3));
    assert_eq!((store.note("note").is_some(), store.proof()), (true, tidelog_storage::Proof::Complete));
}

#[test]
fn a_garbled_last_write_is_not_taken_for_a_torn_one() {
    for sectors in 2..=4 {
        let (disk, ends) = five_writes();
        disk.tamper(FileName::Wal(0), |file| file[ends[4] - sectors * SECTOR..ends[4]].fill(0xaa));
        assert_eq!(verdict(&disk), (4, true));
    }
}

#[test]
fn a_write_lost_from_the_middle_demotes_for_good_and_what_came_before_is_kept() {
    let (disk, ends) = five_writes();
    disk.tamper(FileName::Wal(0), |file| file[ends[1]..ends[2]].fill(0));
    assert_eq!([verdict(&disk), verdict(&disk)], [(2, true); 2]);
}

#[test]
fn one_bad_sector_in_every_write_costs_nothing() {
    for sector in 1..=4 {
        let (disk, ends) = five_writes();
        disk.tamper(FileName::Wal(0), |file| {
            ends.iter().for_each(|end| file[end - sector * SECTOR + 7] ^= 1)
        });
        assert_eq!(verdict(&disk), (5, false));
    }
}

#[test]
fn nor_do_flipped_bytes_in_several_sectors_of_every_write() {
    let (disk, ends) = five_writes();
    // By sector from the end, and byte: two in one body, one in a label, and one in a checksum.
    let flips = [(1, 510), (2, 30), (2, 400), (3, 2), (3, 200)];
    disk.tamper(FileName::Wal(0), |file| {
        for end in &ends {
            flips.iter().for_each(|(sector, at)| file[end - sector * SECTOR + at] ^= 0x5a);
        }
    });
    assert_eq!(verdict(&disk), (5, false));
}

#[test]
fn a_log_remembers_how_far_it_went_before_a_write_was_lost() {
    let (disk, ends) = five_writes();
    disk.tamper(FileName::Wal(0), |file| file[ends[1]..ends[2]].fill(0));
    for boot in 0..2 {
        assert_eq!(open(&disk, Options::default(), &mut seeded(boot)).log(LOG).lost().last.index, 5);
    }
}

#[test]
fn damage_is_told_until_a_boot_has_acted_on_it() {
    let (disk, _) = five_writes();
    let (copy, random) = (Arc::new(disk.copy()), &mut seeded(3));
    assert!(open(&copy, Options::default(), random).was_damaged());
    let mut store = open(&copy, Options::default(), random);
    assert!(store.was_damaged());
    store.set_note("heeded", Bytes::new());
    settle(&mut store);
    assert!(!open(&copy, Options::default(), random).was_damaged());
}

#[test]
fn a_block_level_rollback_is_shown_by_a_watermark() {
    let (disk, mut store) = fresh(Options::TINY);
    let (image, early) = (Arc::new((*disk).clone()), store.watermark());
    write(&mut store, &entries(1, 1, 10, &mut seeded(1)), 1);
    let later = [store.watermark(), open(&disk, Options::TINY, &mut seeded(2)).watermark()];

    let mut restored = open(&image, Options::TINY, &mut seeded(3));
    write(&mut restored, &entries(9, 1, 10, &mut seeded(4)), 1);
    assert!(!restored.was_damaged() && restored.has_written(early));
    assert!(!later.iter().any(|watermark| restored.has_written(*watermark)));
}

#[test]
fn the_node_keeps_its_id_while_anything_names_it() {
    let (disk, mut store) = fresh(Options::TINY);
    let entries = entries(3, 1, 10, &mut seeded(1));
    write(&mut store, &entries, 1);
    store.seal(&ended(ID, &entries), Vec::new(), Bytes::new());
    settle(&mut store);
    let lose = |is_lost: fn(&FileName) -> bool| {
        disk.list().unwrap().into_iter().filter(is_lost).for_each(|f| disk.lose(f))
    };

    lose(|file| matches!(file, FileName::Manifest(_)));
    assert_eq!(open(&disk, Options::TINY, &mut seeded(2)).node(), store.node());
    lose(|file| matches!(file, FileName::Wal(_)));
    assert_eq!(open(&disk, Options::TINY, &mut seeded(3)).node(), store.node());
    lose(|file| matches!(file, FileName::Manifest(_) | FileName::Wal(_)));
    let stranger = open(&disk, Options::TINY, &mut seeded(4));
    assert!(stranger.node() != store.node() && !stranger.has_sealed(ID));
    assert!(disk.list().unwrap().contains(&FileName::Orphan(tidelog_storage::Orphaned::Sealed, ID.0, 0)));
}

#[test]
fn a_failed_sync_is_fatal_and_nothing_counts_as_durable() {
    let (disk, mut store) = fresh(Options::TINY);
    store.log(LOG);
    disk.fail_syncs();
    let mut jobs = Vec::new();
    store.take_jobs(&mut jobs).unwrap();
    assert!(store.finish(jobs.remove(0).run()).is_err() && store.durable() < store.written());
}

/// `journal/bugs/a-restart-believed-the-page-cache.md`
#[test]
fn what_is_saved_after_a_failed_sync_and_a_restart_stays() {
    let (disk, mut store) = fresh(Options::default());
    let entries = entries(5, 2, 1000, &mut seeded(1));
    write(&mut store, &entries[..2], 1);
    disk.fail_syncs();
    store.log(LOG).append(entries[2..3].to_vec());
    assert!(try_settle(&mut store).is_err());
    drop(store);
    disk.mend_syncs();

    let mut store = open(&disk, Options::default(), &mut seeded(2));
    let held = store.log(LOG).last_index() as usize;
    write(&mut store, &entries[held..], 1);
    drop(store);
    disk.crash(&mut seeded(3));
    assert_eq!(open(&disk, Options::default(), &mut seeded(4)).log(LOG).last_index(), 5);
}

#[test]
fn votes_go_on_when_there_is_no_room_at_all() {
    let (disk, mut store) = fresh(Options::TINY);
    disk.set_capacity(Some(disk.used_bytes()));
    store.tick();
    for term in 1..2000 {
        store.log(LOG).set_hard_state(HardState { term, vote: None });
        settle(&mut store);
        assert!(store.is_full() && store.durable() == store.written());
    }
}

#[test]
fn a_store_starts_again_and_again_with_no_room_at_all() {
    for seed in 0..20 {
        let (disk, mut store) = fresh(Options::TINY);
        let (random, log) = (&mut seeded(seed), store.log(LOG));
        for (count, entry) in (0..).zip(entries(200, 4, 200, random)) {
            if count == seed * 8 {
                disk.set_capacity(Some(disk.used_bytes()));
            }
            // As a node does, it takes entries only until it finds that the disk is full.
            if !store.is_full() {
                write(&mut store, &[entry], 1);
            }
        }
        let committed = log.committed();
        for _ in 0..100 {
            let mut store = open(&disk, Options::TINY, random);
            assert!(store.log(LOG).last_index() + 1 >= committed);
            store.set_note("watermarks", Bytes::from(random.random::<[u8; 8]>().to_vec()));
            settle(&mut store);
        }
    }
}

#[test]
fn memory_and_the_write_ahead_log_do_not_grow_with_history() {
    let (disk, mut store) = fresh(Options::TINY);
    let idle = store.log(LogId::Metadata);
    idle.append(entries(1, 0, 0, &mut seeded(1)));
    write(&mut store, &entries(3000, 4, 200, &mut seeded(1)), 2);
    let wal = disk.list().unwrap().into_iter().filter(|file| matches!(file, FileName::Wal(_)));
    let (wal_bytes, segment_bytes) =
        (wal.map(|file| disk.size(file).unwrap()).sum::<u64>(), disk.size(FileName::Segment(ID)).unwrap());
    // What is left is the list of chunks, which are tiny here.
    assert!(wal_bytes < segment_bytes / 2 && (store.memory_bytes() as u64) < segment_bytes / 10);
    assert_eq!(open(&disk, Options::TINY, &mut seeded(2)).log(LogId::Metadata).last_index(), 1);
}

#[test]
fn no_write_waits_for_a_new_file_if_the_log_is_grown_ahead() {
    for grows_ahead in [false, true] {
        let (disk, mut store) = fresh(Options { wal_bytes: 16 << 20, ..Options::TINY });
        let files = || disk.list().unwrap().iter().filter(|file| matches!(file, FileName::Wal(_))).count();
        let (log, mut jobs, mut added_by) = (store.log(LOG), Vec::new(), Vec::new());
        for term in 1..2000 {
            log.set_hard_state(HardState { term, vote: None });
            if grows_ahead {
                store.grow_wal_ahead();
            }
            store.take_jobs(&mut jobs).unwrap();
            for job in jobs.drain(..) {
                let (before, lane) = (files(), job.lane());
                store.finish(job.run()).unwrap();
                added_by.extend((files() > before).then_some(lane));
            }
        }
        assert!((3..8).contains(&added_by.len()), "{added_by:?}");
        assert!(added_by.iter().all(|lane| (*lane == Lane::Wal) != grows_ahead), "{added_by:?}");
    }
}

#[test]
fn a_slow_segment_shows_as_memory_and_holds_up_no_write() {
    let (_, mut store) = fresh(Options::TINY);
    let (log, mut jobs) = (store.log(LOG), Vec::new());
    for entry in entries(100, 1, 1000, &mut seeded(1)) {
        log.append(vec![entry]);
        log.commit_to(log.last_index());
        store.take_jobs(&mut jobs).unwrap();
        jobs.extract_if(.., |job| job.lane() == Lane::Wal).for_each(|job| store.finish(job.run()).unwrap());
    }
    assert!(store.durable() == store.written() && store.backlog_bytes() > 100_000);
    jobs.into_iter().for_each(|job| store.finish(job.run()).unwrap());
    settle(&mut store);
    assert!(store.backlog_bytes() == 0 && store.memory_bytes() < 10_000);
}

/// The entries as if one had been saved every so many milliseconds.
fn spaced(entries: Vec<Entry>, gap_ms: u64) -> Vec<Entry> {
    let space = |entry @ Entry { index, .. }| common::changed(entry, |time, _| time.0 = index * gap_ms);
    entries.into_iter().map(space).collect()
}

#[test]
fn a_slow_partition_holds_little_memory_and_no_backlog() {
    let (_, mut store) = fresh(Options { cache_bytes: 0, ..Options::default() });
    for entry in spaced(entries(1500, 1, 200, &mut seeded(1)), 100) {
        write(&mut store, &[entry], 1);
        assert!(store.backlog_bytes() == 0 && store.memory_bytes() < 64 << 10);
    }
}

#[test]
fn a_sealed_file_depends_on_the_log_alone() {
    let random = &mut seeded(1);
    let entries = spaced(entries(60, 1, 30, random), 700);
    let sealed = |_| {
        let (disk, mut store) = fresh(Options::TINY);
        write(&mut store, &entries[..random.random_range(41..=60)], random.random_range(1..40));
        let mut producers: Vec<_> = (0..600).map(|n| (ProducerId(n), 1)).collect();
        producers.rotate_left(random.random_range(0..600));
        assert!(store.seal(&ended(ID, &entries[..41]), producers, Bytes::from_static(b"keys")));
        settle(&mut store);
        disk.read(FileName::Sealed(ID), 0, usize::MAX).unwrap()
    };
    let files: Vec<_> = (0..20).map(sealed).collect();
    assert!(files.iter().all(|file| *file == files[0]));
}

#[test]
fn a_narrow_reader_scans_less_than_four_times_what_it_gets() {
    for records_an_entry in [1, 100] {
        let (_, mut store) = fresh(Options::default());
        let entries = entries(10_000 / records_an_entry, records_an_entry, 200, &mut seeded(1));
        write(&mut store, &entries, 100);
        store.seal(&ended(ID, &entries), Vec::new(), Bytes::new());
        settle(&mut store);
        for range in HashRange::ALL.slices(125) {
            assert_eq!(
                read_all(&mut store, ID, range, 0, 64 << 10).unwrap().0,
                records_of(&entries, range, 0)
            );
        }
        assert!(
            store.counters().scanned_bytes < 4 * store.counters().delivered_bytes,
            "{:?}",
            store.counters()
        );
    }
}

#[test]
fn a_count_is_exact_or_unknown() {
    let (disk, mut store) = fresh(Options::TINY);
    let entries = entries(1, 0, 0, &mut seeded(1));
    write(&mut store, &entries, 1);
    store.seal(
        &ended(ID, &entries),
        (1..1000).map(|n| (ProducerId(2 * n), n as u64)).collect(),
        Bytes::new(),
    );
    settle(&mut store);
    let wrong_and_unknown = |store: &mut Store| {
        (0..2100).for_each(|n| store.count_saved(n, ID, ProducerId(n.into())));
        let counts = events(store).into_iter().filter_map(|event| match event {
            Event::Counted { ticket: n, result } => {
                Some(result.map(|count| count.next_seq == if n % 2 == 0 && n < 2000 { n / 2 } else { 0 }))
            }
            _ => None,
        });
        let counts: Vec<_> = counts.collect();
        assert_eq!(counts.len(), 2100);
        (counts.contains(&Ok(false)), counts.contains(&Err(Unavailable)))
    };
    assert_eq!([wrong_and_unknown(&mut store), wrong_and_unknown(&mut store)], [(false, false); 2]);
    disk.tamper(FileName::Sealed(ID), |file| file[5000] ^= 1);
    assert_eq!(wrong_and_unknown(&mut open(&disk, Options::TINY, &mut seeded(2))), (false, true));
}

#[test]
fn tables_that_take_several_writes_are_sealed_whole() {
    let (disk, mut store) = fresh(Options::TINY);
    let entries = entries(1, 0, 0, &mut seeded(1));
    write(&mut store, &entries, 1);
    let producers = (0..300_000).map(|n| (ProducerId(n), n as u64)).collect();
    assert!(store.seal(&ended(ID, &entries), producers, vec![7; 3 << 20].into()));
    settle(&mut store);

    let mut store = open(&disk, Options::TINY, &mut seeded(2));
    (0..300_000).step_by(9999).for_each(|n| store.count_saved(n, ID, ProducerId(n.into())));
    let is_right = |it: &Event| matches!(it, Event::Counted { ticket, result } if result.as_ref().is_ok_and(|it| it.next_seq == *ticket));
    assert_eq!(events(&mut store).into_iter().filter(is_right).count(), 31);
}

#[test]
fn a_file_whose_blocks_lack_its_digest_makes_no_object() {
    let (id, entries) = (PartitionId(1), common::entries(5, 3, 20, &mut seeded(1)));
    let mut store = open(&Arc::new(MemoryDisk::new()), Options::TINY, &mut seeded(0));
    store.log(LogId::Partition(id)).append(entries.clone());
    let (ours, theirs) = (ended(id, &entries), ended(id, &common::entries(5, 3, 20, &mut seeded(2))));
    for (partition, is_made) in [(ours, true), (theirs, false)] {
        let mut export = store.export_log(&partition, partition.ending.unwrap(), 100).unwrap();
        assert_eq!(export.all(|part| part.is_ok()), is_made);
    }
}
