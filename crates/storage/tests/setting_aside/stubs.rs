//! The file has stubs, and they are damaged or the shared files beside it are not its own.

use super::*;

/// Gives `disk` the shared files of a folder whose partition `id` had other entries of the same sizes. They lie beside its
/// own as orphans, or else take their place.
fn add_other_shared_files(disk: &MemoryDisk, id: PartitionId, keeps_its_own: bool, options: Options) {
    let mut entries = log_entries();
    for (ours, other) in entries.iter_mut().zip(common::entries(100, 20, 200, &mut seeded(7))) {
        ours.block = other.block;
    }
    let (other, _) = store_of(id, &entries, options);
    for file in other.list().unwrap() {
        let FileName::Shared(number) = file else { continue };
        let name = if keeps_its_own { FileName::Orphan(Orphaned::Shared, number, 0) } else { file };
        disk.write(name, 0, &other.read(file, 0, usize::MAX).unwrap()).unwrap();
    }
}

#[test]
fn another_partitions_shared_files_are_no_fork_and_are_not_set_aside() {
    for options in [SHARING, BEFORE_THE_UPGRADE] {
        let (disk, mut store) = store_with(&log_entries(), options);
        let own = dump(&disk, FileName::Segment(ID)).0;
        add_other_shared_files(&disk, PartitionId(2), false, options);
        assert_eq!(fork_from(&continued(), &mut store), None);
        set_aside(&disk, &mut store);
        let lines = String::from_utf8(disk.read(FileName::SetAside(ID), 0, usize::MAX).unwrap()).unwrap();
        assert!(lines.lines().all(|line| own.contains(line)));
    }
}

/// Says whether it gives all of the file's own.
fn dump_beside_other_files(file: FileName, id: PartitionId, keeps_its_own: bool, options: Options) -> bool {
    let make = if file == FileName::Sealed(ID) { sealed_store } else { store_with };
    let (disk, _) = make(&log_entries(), options);
    let (own, _) = dump(&disk, file);
    add_other_shared_files(&disk, id, keeps_its_own, options);
    let (lines, is_whole) = dump(&disk, file);
    assert!(
        lines.is_subset(&own),
        "{} are not its records, whole: {is_whole}",
        lines.difference(&own).count()
    );
    assert!(!is_whole || lines == own);
    lines == own
}

#[test]
fn a_dump_has_no_records_of_another_partition() {
    for options in [BEFORE_THE_UPGRADE, SHARING] {
        for file in [FileName::Sealed(ID), FileName::Segment(ID)] {
            assert!(dump_beside_other_files(file, PartitionId(2), true, options));
            assert!(!dump_beside_other_files(file, PartitionId(2), false, options));
        }
    }
}

#[test]
fn a_dump_has_no_records_of_another_clusters_partition_of_the_same_number() {
    for options in [BEFORE_THE_UPGRADE, SHARING] {
        assert!(dump_beside_other_files(FileName::Sealed(ID), ID, true, options));
        assert!(!dump_beside_other_files(FileName::Sealed(ID), ID, false, options));
    }
    assert!(!dump_beside_other_files(FileName::Segment(ID), ID, true, BEFORE_THE_UPGRADE));
}

#[test]
fn a_segment_tells_its_own_shared_files_from_another_clusters() {
    assert!(!dump_beside_other_files(FileName::Segment(ID), ID, false, SHARING));
    assert!(dump_beside_other_files(FileName::Segment(ID), ID, true, SHARING));
}

#[test]
fn another_clusters_shared_files_are_no_fork() {
    let (disk, mut store) = store_with(&log_entries(), SHARING);
    add_other_shared_files(&disk, ID, false, SHARING);
    assert_eq!(fork_from(&continued(), &mut store), None);
}

#[test]
fn a_segment_from_before_version_3_takes_no_shared_files_unasked() {
    let ((disk, _), file) = (store_with(&log_entries(), BEFORE_THE_UPGRADE), FileName::Segment(ID));
    let (own, _) = dump(&disk, file);
    add_other_shared_files(&disk, ID, false, BEFORE_THE_UPGRADE);
    let read = |beside: Option<FileName>, at, bytes| disk.read(beside.unwrap_or(file), at, bytes);
    let print = |lines: &[u8]| {
        assert!(
            str::from_utf8(lines).unwrap().lines().all(|it| own.contains(it)),
            "they are not its records"
        );
        Ok(())
    };
    let dumped =
        tidelog_storage::dump_proven(ID, disk.size(file).unwrap(), &disk.list().unwrap(), read, print)
            .unwrap();
    assert!(dumped.has_unproven && dumped.is_damaged());
}

/// Nothing says where its chunk began, and the copies' checksum holds only for that place.
#[test]
fn a_stub_that_has_lost_its_first_sector_is_set_aside_from_a_file_without_its_footer() {
    for options in [SHARING, BEFORE_THE_UPGRADE] {
        let (whole, _) = sealed_store(&log_entries(), options);
        let file = whole.read(FileName::Sealed(ID), 0, usize::MAX).unwrap();
        let sector = |at: usize| &file[at..at + 512];
        let is_copy = |at: usize| sector(at)[0] != 0 && sector(at) == sector(at + 512);
        let is_first = |at: &usize| is_copy(*at) && (*at == 0 || !is_copy(at - 512));
        let firsts = Vec::from_iter((0..file.len() - 1024).step_by(512).filter(is_first));
        assert!(firsts.len() >= 5, "{firsts:?}");
        for at in firsts {
            let stub = &sector(at)[..usize::from(sector(at)[0])];
            let start = (at.saturating_sub(511)..=at).find(|it| file[*it..].starts_with(stub)).unwrap();
            for (fill, bytes) in [(0, 512 - start % 512), (0xff, 1536 - start % 512)] {
                let (disk, mut store) = sealed_store(&log_entries(), options);
                disk.tamper(FileName::Sealed(ID), |file| {
                    file.pop();
                    file[start..start + bytes].fill(fill);
                });
                assert_eq!(set_aside(&disk, &mut store), 2000, "at {start}");
                disk.tamper(FileName::SetAside(ID), Vec::clear);
                assert_eq!(set_aside_beyond(ended(ID, &log_entries()).ending.unwrap(), &disk, &mut store), 0);
            }
        }
    }
}

/// Where its stubs begin.
fn stubs_in(file: &[u8]) -> Vec<usize> {
    let is_start = |at: &usize| {
        let (stub, next) = (&file[*at..][..usize::from(file[*at]) + 6], (at + 1).next_multiple_of(512));
        stub.len() > 12
            && stub[1] == 0
            && file[next..].starts_with(stub)
            && !file[..*at].windows(stub.len()).any(|it| it == stub)
    };
    (0..file.len() - 1024).filter(is_start).collect()
}

/// Without the footer, each stub in turn loses so many bytes.
fn expect_all_set_aside(entries: &[Entry], options: Options, lost_bytes: usize, records: usize) {
    let (whole, _) = sealed_store(entries, options);
    let stubs = stubs_in(&whole.read(FileName::Sealed(ID), 0, usize::MAX).unwrap());
    assert!(stubs.len() >= 5, "{stubs:?}");
    for at in stubs {
        let (disk, mut store) = sealed_store(entries, options);
        disk.tamper(FileName::Sealed(ID), |file| {
            file.pop();
            file[at..at + lost_bytes].fill(0);
        });
        assert_eq!(set_aside(&disk, &mut store), records, "records are missing at {at}");
    }
}

/// Its entries are intact in the shared files, and only the chunks beside it say which they are.
#[test]
fn a_stub_that_has_lost_its_whole_page_is_set_aside_from_a_file_without_its_footer() {
    for options in [SHARING, BEFORE_THE_UPGRADE] {
        expect_all_set_aside(&log_entries(), options, 4096, 2000);
    }
}

#[test]
fn a_damaged_stub_is_found_less_than_a_page_after_another() {
    let options = Options { chunk_bytes: 4 << 10, least_shared_percent: 1, ..SHARING };
    expect_all_set_aside(&entries(200, 2, 100, &mut seeded(0)), options, 8, 400);
}

#[test]
fn a_dump_of_an_undamaged_segment_shows_no_damage() {
    for options in [SHARING.without_shared_files(), SHARING, BEFORE_THE_UPGRADE] {
        let ((disk, _), file) = (store_with(&log_entries(), options), FileName::Segment(ID));
        let dump = || {
            let read = |beside: Option<FileName>, at, bytes| disk.read(beside.unwrap_or(file), at, bytes);
            tidelog_storage::dump(ID, disk.size(file).unwrap(), &disk.list().unwrap(), read, |_| Ok(()))
                .unwrap()
        };
        assert!(dump().records > 0 && !dump().is_damaged() && !dump().is_whole());
        disk.tamper(file, |bytes| bytes[..8192].fill(1));
        assert!(dump().is_damaged());
    }
}

/// Some of its entries have no records.
#[test]
fn a_segment_with_stubs_from_before_and_after_the_upgrade_gives_all_its_records() {
    let (mut all, random) = (Vec::new(), &mut seeded(0));
    (0..100).for_each(|it| all.push(entry_after(&all, 1, if it % 50 == 3 { 0 } else { 20 }, 200, random)));
    let (disk, store) = store_with(&all[..55], BEFORE_THE_UPGRADE);
    drop(store);
    let mut store = open(&disk, SHARING, &mut seeded(2));
    store.raise_version(Version::SAFEGUARDS);
    for entry in &all[55..] {
        store.log(LogId::Partition(ID)).append(vec![entry.clone()]);
        store.log(LogId::Partition(ID)).commit_to(entry.index);
        settle(&mut store);
    }
    assert!(store.seal(&ended(ID, &all), Vec::new(), Bytes::new()));
    settle(&mut store);
    assert!(stubs_in(&disk.read(FileName::Sealed(ID), 0, usize::MAX).unwrap()).len() >= 5);
    disk.tamper(FileName::Sealed(ID), |file| _ = file.pop());
    assert_eq!(set_aside_beyond(ended(ID, &all).ending.unwrap(), &disk, &mut store), 0);
    assert_eq!(offsets(&disk, FileName::Unchecked(ID)), []);
    assert_eq!(set_aside(&disk, &mut store), 1960);
}

/// Each frame has five records, and two sectors touch two frames at most.
#[test]
fn an_entry_that_has_lost_two_sectors_gives_its_other_frames() {
    let (disk, mut store) = store_with(&log_entries(), SHARING);
    let (all, block) = (dump(&disk, FileName::Segment(ID)).0, log_entries().swap_remove(55).block);
    for shared in disk.list().unwrap().into_iter().filter(|it| matches!(it, FileName::Shared(_))) {
        disk.tamper(shared, |file| {
            let find = |skip: usize| file.windows(16).position(|it| *it == block[skip..][..16]);
            find(2500).or(find(2600)).into_iter().for_each(|at| file[at / 512 * 512..][..1024].fill(1));
        });
    }
    let (left, most_lost) =
        (dump(&disk, FileName::Segment(ID)).0, if common::has_flat_blocks() { 20 } else { 10 });
    let lost = all.len() - left.len();
    assert!(left.is_subset(&all) && (5..=most_lost).contains(&lost), "{lost} are lost");
    assert_eq!(set_aside(&disk, &mut store), 2000 - lost);
}
