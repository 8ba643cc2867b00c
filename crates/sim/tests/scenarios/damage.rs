//! Flipped bits, and files that are cut short or lost.

use tidelog_control::Standing;
use tidelog_protocol::wire::AdminChange;
use tidelog_sim::Damage;
use tidelog_storage::{Disk, FileName};

use crate::script::*;

/// Leaves records in sealed files, in an open partition's segment, and in the write-ahead log.
fn fill(s: &mut Stage) {
    let some_records = |s: &mut Stage| (0..12).for_each(|_| s.save_everywhere());
    some_records(s);
    s.rolled(P1);
    some_records(s);
    s.finalized(P1);
}

fn damage_each(s: &mut Stage, node: usize, damage: Damage, picks: impl Fn(&FileName) -> bool) {
    let files: Vec<_> = s.back_up(node).list().unwrap_or_default().into_iter().filter(picks).collect();
    s.expect(Promise::Scenario, !files.is_empty(), format_args!("n{node} has no such file"));
    files.into_iter().for_each(|file| s.damage(node, Some(file), damage));
}

#[test]
fn a_node_is_wiped_again_and_again_before_its_files_are_copied() {
    Scenario::of(3, 1).play(|s| {
        let last = (0..4).fold(P1, |parent, _| s.rolled(parent));
        s.finalized(P1);
        let [_, _, node] = s.members(last);
        for _ in 0..20 {
            s.wipe(node);
            s.start(node);
            let id = s.id_of(node);
            s.until("it is to hold a file", |world| {
                matches!(world.map().standing(P1), Standing::Sealed(it) if it.replicas.iter().any(|it| Some(*it) == id))
            });
        }
        let is_copied = s.comes_true(secs(3), |world| {
            matches!(world.map().standing(P1), Standing::Sealed(it) if it.replicas.len() == 3)
        });
        s.expect(Promise::Recovery, is_copied, "it is still asking its own earlier disks");
    });
}

#[test]
fn every_file_of_a_minority_is_damaged() {
    for damage in [Damage::Flip, Damage::Garble, Damage::Cut, Damage::Lose] {
        Scenario::of(3, 1).play(|s| {
            fill(s);
            let victim = s.leader(METADATA);
            s.kill(victim);
            damage_each(s, victim, damage, |file| !matches!(file, FileName::Manifest(_)));
            s.start(victim);
            s.save_everywhere();
        });
    }
}

#[test]
fn a_voters_snapshots_are_lost() {
    Scenario::of(3, 1)
        .with_nodes(|node| node.tuning.snapshot_after_bytes = 512)
        .reaches("storage: snapshot lost")
        .play(|s| {
            fill(s);
            (0..40)
                .for_each(|_| s.administer(AdminChange::ConfigureStream(STREAM.into(), Default::default())));
            s.wait(ms(100));
            let [victim, ..] = s.members::<3>(METADATA);
            s.nodes().for_each(|node| s.kill(node));
            damage_each(s, victim, Damage::Lose, |file| matches!(file, FileName::Snapshot(_)));
            s.nodes().for_each(|node| s.start(node));
            s.save_everywhere();
            let has_stream =
                |world: &World| world.map_on(victim).is_some_and(|map| map.stream_named(STREAM).is_some());
            let is_back = s.comes_true(secs(5), has_stream);
            s.expect(Promise::Recovery, is_back, "the node has lost the stream");
        });
}

#[test]
fn a_bit_flips_in_the_log_of_every_replica_at_once() {
    Scenario::of(3, 1).play(|s| {
        fill(s);
        for node in s.nodes() {
            s.kill(node);
            damage_each(s, node, Damage::Flip, |_| true);
        }
        s.nodes().for_each(|node| s.start(node));
        s.save_everywhere();
    });
}

#[test]
fn each_replicas_log_is_cut_in_turn() {
    Scenario::of(3, 1).play(|s| {
        fill(s);
        for node in s.nodes() {
            s.kill(node);
            damage_each(s, node, Damage::Cut, |file| matches!(file, FileName::Wal(_)));
            s.start(node);
            s.save_everywhere();
            s.wait(secs(2));
        }
    });
}

#[test]
fn a_leader_can_neither_read_nor_repair_what_its_only_follower_lacks() {
    Scenario::of(3, 1).play(|s| {
        let [leader, good, laggard] = s.members(P1);
        s.kill(laggard);
        (0..48).for_each(|_| s.save_everywhere());
        s.cut(&[Host::Node(leader)], &[Host::Node(good)]);
        s.damage(leader, Some(FileName::Segment(P1)), Damage::Lose);
        s.start(laggard);
        s.save(Van(1));
    });
}

/// An operator takes `healthy` as leave to put the next node at risk.
fn expect_whole_once_healthy(s: &mut Stage) {
    s.until_healthy();
    let trouble = s.any_file_trouble();
    s.expect(Promise::Recovery, trouble.is_none(), format_args!("it is healthy, but {trouble:?}"));
}

#[test]
fn healthy_waits_for_a_restarted_node_to_read_its_files() {
    Scenario::of(3, 1).with_nodes(|node| node.archive.check_bytes_per_s = 256 << 10).play(|s| {
        fill(s);
        s.rolled(P2);
        s.finalized(P2);
        s.kill(0);
        s.damage(0, Some(FileName::Sealed(P2)), Damage::Flip);
        s.start(0);
        expect_whole_once_healthy(s);
    });
}

fn unchecked_files(world: &World, node: usize) -> usize {
    world.node(node).unwrap().metrics().unchecked_files
}

/// Found on real processes, like the next: `journal/bugs/checking-files-held-up-a-restart.md`.
#[test]
fn a_node_recovers_before_it_checks_its_files_unless_that_takes_long() {
    Scenario::of(3, 1).play(|s| {
        fill(s);
        s.nodes().for_each(|node| s.kill(node));
        // Alone, it cannot finish recovering.
        s.start(0);
        let files = unchecked_files(s, 0);
        let has_begun = s.comes_true(secs(7), |world| unchecked_files(world, 0) < files);
        s.expect(Promise::Recovery, !has_begun, "it checks files while it is recovering");
        let is_done = s.comes_true(secs(2), |world| unchecked_files(world, 0) == 0);
        s.expect(Promise::Recovery, is_done, "it waits for a recovery that may never end");

        s.kill(0);
        s.nodes().for_each(|node| s.start(node));
        let is_done = s.comes_true(secs(4), |world| unchecked_files(world, 0) == 0);
        s.expect(Promise::Recovery, is_done, "it still waits, though it has recovered");
    });
}

#[test]
fn a_node_checks_its_files_slowly_while_its_syncs_are_slow() {
    for (sync_ms, is_slowed) in [(30, false), (70, true)] {
        let scenario = Scenario::of(3, 1).with_padding().with_nodes(|node| {
            node.storage = Default::default();
            node.archive.scrub_bytes_per_s = 1 << 10;
        });
        scenario.variant(format!("{sync_ms} ms")).play(|s| {
            // At eight times the usual rate, these files take 12 s.
            let mut open = P1;
            for _ in 0..6 {
                s.save(Reading { padding_bytes: 16 << 10, ..Van(1).into() });
                open = s.rolled(open);
            }
            s.wait(secs(3));
            s.slow_all_disks(ms(sync_ms));
            s.kill(0);
            s.start(0);
            let began = s.now();
            while unchecked_files(s, 0) > 0 && s.now() - began < secs(30) {
                s.save(Van(1));
            }
            let took = s.now() - began;
            let expected = if is_slowed { secs(6)..secs(30) } else { secs(0)..secs(4) };
            s.expect(Promise::Recovery, expected.contains(&took), format_args!("it takes {took:?}"));
            s.slow_all_disks(ms(1));
        });
    }
}

#[test]
fn a_file_is_damaged_along_with_the_map_that_names_it() {
    Scenario::of(3, 1).play(|s| {
        fill(s);
        s.kill(0);
        damage_each(s, 0, Damage::Cut, |file| matches!(file, FileName::Sealed(_)));
        damage_each(s, 0, Damage::Lose, |file| matches!(file, FileName::Wal(_) | FileName::Snapshot(_)));
        s.isolate(0);
        s.start(0);
        s.wait(secs(1));
        s.reconnect_all();
        expect_whole_once_healthy(s);
    });
}

#[test]
fn a_segment_rots_just_before_it_is_sealed() {
    Scenario::of(3, 1).play(|s| {
        (0..24).for_each(|_| s.save_everywhere());
        damage_each(s, 0, Damage::Flip, |file| *file == FileName::Segment(P1));
        s.rolled(P1);
        s.finalized(P1);
        expect_whole_once_healthy(s);
    });
}

/// Two replicas save records that the third never gets, and then lose the write that holds the first of them.
pub fn lose_the_only_copies(s: &mut Stage) -> usize {
    let [a, b, laggard] = s.members(P1);
    s.save(Van(1));
    s.kill(laggard);
    s.wait(ms(10));
    let before = [a, b].map(|node| s.back_up(node));
    s.save(Van(1));
    let after = [a, b].map(|node| s.back_up(node));
    (0..2).for_each(|_| _ = s.save(Van(1)));
    [a, b].into_iter().for_each(|node| s.kill(node));
    for (node, (before, after)) in [a, b].into_iter().zip(before.iter().zip(&after)) {
        let disk = s.back_up(node);
        for file in after.list().unwrap_or_default() {
            let [old, new] = [before, after].map(|it| it.read(file, 0, usize::MAX).unwrap_or_default());
            let written = (0..new.len()).filter(|at| old.get(*at) != new.get(*at));
            if let FileName::Wal(_) = file {
                disk.tamper(file, |bytes| written.for_each(|at| bytes[at] = !bytes[at]));
            }
        }
        s.restore(node, &disk, Restoration::Blocks);
    }
    s.nodes().for_each(|node| s.start(node));
    a
}

#[test]
fn a_partition_that_has_lost_saved_records_everywhere_takes_no_writes() {
    Scenario::of(3, 1).losing_records().reaches("every replica has lost committed entries").play(|s| {
        let damaged = lose_the_only_copies(s);
        let write = s.send(Van(1));
        s.wait(secs(10));
        s.expect(Promise::Saved, s.answer(write).is_none(), "it goes on without saved records");

        s.kill(damaged);
        s.wait(secs(14));
        s.administer(AdminChange::ForceSeal(STREAM.into(), P1));
        s.answer_to(write);
        s.save(Van(1));
    });
}

#[test]
fn a_sole_replica_finds_the_chunks_whose_stubs_it_has_lost() {
    let scenario = Scenario::of(1, 1).bootstrapped_by(1).with_stream(|stream| stream.replicas = 1);
    let scenario = scenario.with_nodes(|node| {
        node.storage.least_shared_percent = 0;
        (node.storage.chunk_bytes, node.storage.large_entry_bytes) = (4 << 10, 2 << 10);
    });
    scenario.reaches("storage: a chunk was found without its stub").play(|s| {
        (0..150).for_each(|_| _ = s.save(Reading { padding_bytes: 500, ..Van(1).into() }));
        s.rolled(P1);
        s.finalized(P1);
        s.stop(0);
        let (folder, file) = (std::sync::Arc::new(s.back_up(0)), FileName::Sealed(P1));
        let whole = folder.sealed_file(P1).unwrap();
        s.assume(whole != folder.read(file, 0, usize::MAX).unwrap());
        folder.tamper(file, |ours| {
            ours.iter_mut()
                .zip(&whole)
                .filter(|(ours, whole)| *ours != *whole)
                .for_each(|(ours, _)| *ours = 0)
        });
        s.plant(0, file, &folder);
        s.start(0);
        s.wait(secs(3));
        let is_whole = std::sync::Arc::new(s.back_up(0)).sealed_file(P1).unwrap() == whole;
        s.expect(Promise::Saved, is_whole, "its chunks are lost");
    });
}

/// A node has each block in the sealed file or in a shared one, and loses more of it than parity makes up for.
#[test]
fn each_replica_loses_another_compressed_block_of_one_chunk_and_then_its_power() {
    const ZSTD_MAGIC: &[u8] = b"\x28\xb5\x2f\xfd";
    let scenario = Scenario::of(3, 1).with_padding().with_nodes(|node| {
        node.storage.least_shared_percent = 0;
        (node.storage.chunk_bytes, node.storage.large_entry_bytes) = (64 << 10, 32 << 10);
    });
    scenario.reaches("storage: stub repaired with another replica's entries").play(|s| {
        (0..40).for_each(|_| _ = s.save(Reading { padding_bytes: 12_001, ..Van(1).into() }));
        s.rolled(P1);
        s.finalized(P1);
        s.nodes().for_each(|node| s.stop(node));
        let sealed = |s: &Stage, node| std::sync::Arc::new(s.back_up(node)).sealed_file(P1).unwrap();
        let whole = sealed(s, 0);
        let frames = Vec::from_iter((0..whole.len()).filter(|at| whole[*at..].starts_with(ZSTD_MAGIC)));
        s.expect(Promise::Scenario, frames.len() == 40, "the blocks are not compressed");
        for node in s.nodes() {
            let (disk, frame) = (s.back_up(node), &whole[frames[10 + node]..]);
            for file in disk.list().unwrap().into_iter().filter(|it| !matches!(it, FileName::Wal(_))) {
                let bytes = disk.read(file, 0, usize::MAX).unwrap();
                // The edge of a sector may cut one of the two.
                let find = |skip: usize| bytes.windows(32).position(|it| *it == frame[skip..][..32]);
                if let Some(at) = find(100).or_else(|| find(200)) {
                    disk.tamper(file, |bytes| bytes[at..][..600].fill(0x55));
                }
            }
            s.restore(node, &disk, Restoration::InPlace);
            s.expect(Promise::Scenario, sealed(s, node) != whole, "a copy is intact");
        }
        s.nodes().for_each(|node| s.start(node));
        for round in 0..12 {
            s.wait(ms(20 * round));
            s.cut_power(round as usize % 3);
            s.start(round as usize % 3);
        }
        expect_whole_once_healthy(s);
        s.expect(Promise::Saved, sealed(s, 0) == whole, "the file is not as it was");
    });
}
