//! A node is given a sealed file of another cluster, whose partitions have the same numbers.

use std::cell::OnceCell;

use tidelog_storage::{Disk, FileName, MemoryDisk};

use crate::script::*;

/// The folder of a node of another cluster, which has sealed its first partition.
fn another_clusters_folder() -> MemoryDisk {
    let folder = OnceCell::new();
    Scenario::of(3, 1).variant("another cluster".into()).play(|s| {
        (100..140).for_each(|van| _ = s.save(Van(van)));
        s.rolled(P1);
        s.finalized(P1);
        folder.get_or_init(|| s.back_up(0));
    });
    folder.into_inner().unwrap()
}

#[test]
fn another_clusters_sealed_file_is_neither_served_nor_deleted() {
    let theirs = another_clusters_folder();
    for is_sealed in [true, false] {
        Scenario::of(3, 1).reaches("storage: foreign sealed file disowned").play(|s| {
            (0..20).for_each(|van| _ = s.save(Van(van)));
            if is_sealed {
                s.rolled(P1);
                s.finalized(P1);
            }
            s.kill(0);
            s.plant(0, FileName::Sealed(P1), &theirs);
            s.start(0);
            (0..6).for_each(|_| _ = s.read_to_end_through(0, HashRange::ALL));
            s.until_healthy();
            let is_kept = s.back_up(0).list().unwrap().contains(&FileName::Orphan(
                tidelog_storage::Orphaned::Sealed,
                P1.0,
                0,
            ));
            s.expect(Promise::Saved, is_kept, "the other cluster's file is not an orphan");
        });
    }
}

/// With its own file cut in the same way, it keeps some records.
#[test]
fn a_forced_seal_keeps_no_start_of_another_clusters_file_that_has_lost_its_footer() {
    let theirs = another_clusters_folder();
    for is_ours in [true, false] {
        Scenario::of(3, 1).losing_records().variant(format!("{is_ours}")).play(|s| {
            (0..40).for_each(|van| _ = s.save(Van(van)));
            s.rolled(P1);
            s.finalized(P1);
            s.wait(secs(3));
            s.allow_damage();
            s.nodes().for_each(|node| s.kill(node));
            for node in s.nodes() {
                if !is_ours {
                    s.plant(node, FileName::Sealed(P1), &theirs);
                }
                s.tamper(node, FileName::Sealed(P1), |file| file.truncate(file.len() / 2));
                s.start(node);
            }
            s.wait(secs(60));
            let kept = crate::starts::plan(s, P1);
            s.expect(Promise::Saved, (kept > 0) == is_ours, format_args!("it would keep {kept} records"));
        });
    }
}

/// Every folder is put back from a backup, over the files that were sealed since.
#[test]
fn a_partition_does_not_begin_again_after_its_logs_have_given_way_to_later_files() {
    Scenario::of(3, 1).losing_records().play(|s| {
        s.save(Van(1));
        let backups = [0, 1, 2].map(|node| s.back_up(node));
        s.rolled(P1);
        s.finalized(P1);
        let later = s.back_up(0);
        s.allow_forks();
        for (node, backup) in backups.iter().enumerate() {
            s.restore(node, backup, Restoration::Blocks);
            s.plant(node, FileName::Sealed(P1), &later);
        }
        s.nodes().for_each(|node| s.start(node));
        s.write_through(0);
        let write = s.send(Van(2));
        s.wait(secs(10));
        s.expect(Promise::Saved, s.answer(write).is_none(), "its offsets are used again");
    });
}
