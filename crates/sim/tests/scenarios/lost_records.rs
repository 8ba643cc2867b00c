//! `salvage --after` gives each confirmed record that a restored cluster does not deliver, once, or names its partition.

use std::collections::BTreeSet;

use tidelog_control::Standing;
use tidelog_protocol::wire::{self, AdminChange};
use tidelog_protocol::{Compaction, KeyHash, PartitionId, StreamSettings};
use tidelog_sim::{Printed, Service, Transacting};
use tidelog_storage::{Disk, FileName, MemoryDisk};

use crate::compaction::{EAGER, TOPIC, Topic, cluster};
use crate::object_store::{archiving, until_released};
use crate::script::*;
use crate::shipping::{JOB, shipping, until_cut};

const HIDDEN: &str = "the old folders had the first record of a transaction that a restore hides";
const OFF: Compaction = Compaction { is_on: false, tombstone_life: secs(600), ..EAGER };

/// Gives the folders.
fn lose_the_region(s: &mut Stage) -> Vec<MemoryDisk> {
    s.nodes().for_each(|node| s.cut_power(node));
    s.nodes().map(|node| s.back_up(node)).collect()
}

#[track_caller]
fn printed(s: &mut Stage, folders: &[MemoryDisk], stream: &str) -> Printed {
    s.salvage_after(folders, stream).unwrap()
}

#[track_caller]
fn expect_named(s: &Stage, printed: &Printed, ids: &[PartitionId]) {
    let named = &printed.incomplete;
    s.expect(Promise::Saved, named.iter().eq(ids), format_args!("it names {named:?}, and not {ids:?}"));
}

fn open(world: &World, stream: &str) -> Vec<PartitionId> {
    world.map().open_partitions(world.map().stream_named(stream).unwrap().id).map(|it| it.id).collect()
}

fn roll_all(s: &mut Stage, stream: &str) {
    for id in open(s, stream) {
        s.administer(AdminChange::Reshard(stream.into(), wire::Reshard::Roll(id)));
    }
}

/// At any time some are open, some have just been decided, and some last for several reshards.
fn begin_transactions(s: &mut Stage, settings: StreamSettings) -> [Host; 5] {
    s.create_transactions_topic((4, 2), settings).unwrap();
    let producers = [("a", 10), ("b", 10), ("c", 100), ("d", 400), ("e", 800)]
        .map(|(id, pause)| s.add_transactor(Transacting { id, pause: ms(pause), ..JOB }));
    s.until("some have committed", |it| it.transactions_committed() > 5);
    s.wait(secs(1));
    producers
}

fn reshard(s: &mut Stage, turn: usize) {
    let open = open(s, World::TRANSACTIONS);
    let change = match open[..] {
        [left, right, ..] if turn.is_multiple_of(3) => wire::Reshard::Merge(left, right),
        [only] => wire::Reshard::Split(only, None),
        _ => wire::Reshard::Roll(open[turn % open.len()]),
    };
    s.change(AdminChange::Reshard(World::TRANSACTIONS.into(), change));
    s.wait(ms(300));
}

#[test]
fn each_committed_record_is_either_restored_or_printed() {
    for has_cut in [true, false] {
        for (before, after) in [(0, 0), (0, 3), (3, 0), (3, 3)] {
            let name = format!("from a cut: {has_cut}, {before} reshards before it and {after} after");
            let scenario = shipping(3, 1).losing_records().variant(name).on_seeds(2);
            let scenario = if has_cut || before > 0 { scenario.reaches_by_chance(HIDDEN) } else { scenario };
            scenario.play(|s| {
                let [_, stalled @ .., _, _] = begin_transactions(s, StreamSettings::default());
                stalled.into_iter().for_each(|it| s.pause(it));
                (0..before).for_each(|turn| reshard(s, turn));
                // What they have written is then archived, and nothing later is restored.
                s.wait(secs(if has_cut { 0 } else { 4 }));
                until_cut(s);
                let mut store = s.copy_store();
                stalled.into_iter().for_each(|it| s.resume(it));
                store.retain(|name, _| has_cut || !name.starts_with("tails/"));
                (before..before + after).for_each(|turn| reshard(s, turn));
                s.wait(ms(300));
                let folders = lose_the_region(s);
                s.restore_beside_with(3, |new| new.restore_from(&store));
                s.assume(s.restored().unwrap().is_whole_cut == has_cut);
                // Neither a third folder, nor the markers that the restored cluster goes on to write, may change the answer.
                let first = printed(s, &folders[1..], World::TRANSACTIONS);
                s.wait(secs(3));
                for printed in [first, printed(s, &folders, World::TRANSACTIONS)] {
                    expect_named(s, &printed, &[]);
                    s.review_printed_transactions(&printed).unwrap();
                }
            });
        }
    }
}

/// The coordinators' word is in the restored cluster, though the markers are not.
#[test]
fn no_record_is_printed_whose_commit_the_restore_knew_of() {
    let scenario = shipping(3, 1).losing_records().on_seeds(2);
    scenario.reaches_by_chance("a slot was told of a commit that it had lost").play(|s| {
        begin_transactions(s, StreamSettings::default());
        roll_all(s, World::TRANSACTIONS);
        s.wait(secs(4));
        let mut store = s.copy_store();
        store.retain(|name, _| !name.starts_with("tails/"));
        let folders = lose_the_region(s);
        s.restore_beside_with(3, |new| new.restore_from(&store));
        let printed = printed(s, &folders, World::TRANSACTIONS);
        expect_named(s, &printed, &[]);
        s.review_printed_transactions(&printed).unwrap();
    });
}

#[test]
fn a_partition_is_named_if_its_hidden_records_have_been_released_or_made_plain() {
    for is_compacted in [false, true] {
        let scenario = cluster(3).with_store().losing_records().variant(format!("compacted: {is_compacted}"));
        scenario.reaches_by_chance("the old folders could not tell which records a restore hides").play(
            |s| {
                let mut settings = StreamSettings::default();
                match is_compacted {
                    true => settings.added.compaction = Compaction { is_on: true, ..OFF },
                    false => settings.local_retention = ms(1),
                }
                begin_transactions(s, settings);
                until_cut(s);
                let store = s.copy_store();
                roll_all(s, World::TRANSACTIONS);
                s.wait(secs(8));
                let folders = lose_the_region(s);
                s.restore_beside_with(3, |new| new.restore_from(&store));
                let printed = printed(s, &folders, World::TRANSACTIONS);
                s.review_printed_transactions(&printed).unwrap();
            },
        );
    }
}

fn write_and_roll(s: &mut Stage, topic: &Topic, millis: u64) {
    topic.log.set_paused(false);
    s.wait(ms(millis));
    topic.log.set_paused(true);
    s.wait(ms(500));
    roll_all(s, TOPIC);
}

fn change(s: &mut Stage, topic: &Topic, key: u32, is_tombstone: bool) {
    let before = topic.log.sent();
    topic.log.ask_for(key, is_tombstone);
    s.until("it is saved", |_| topic.log.sent() > before && topic.log.is_saved());
}

fn absorb(s: &mut Stage, topic: &Topic, absorbed: PartitionId) {
    s.wait(secs(5));
    topic.configure(s, |it| it.added.compaction.is_on = true);
    s.until("it is absorbed", |it| it.map().standing(absorbed) == Standing::Gone);
    s.wait(secs(3));
}

fn start_topic(s: &mut Stage) -> Topic {
    let topic = Topic::start(s, OFF);
    topic.configure(s, |it| it.local_retention = secs(3600));
    topic
}

#[test]
fn only_what_is_lost_is_printed_whichever_cluster_has_absorbed_partitions() {
    for (in_old, in_new) in [(true, false), (false, true), (true, true)] {
        let name = format!("in the old one: {in_old}, in the new one: {in_new}");
        cluster(3).with_store().losing_records().variant(name).play(|s| {
            let topic = start_topic(s);
            write_and_roll(s, &topic, 500);
            let second = topic.open(s)[0];
            write_and_roll(s, &topic, 1000);
            s.wait(secs(3));
            let (store, restored) = (s.copy_store(), BTreeSet::from_iter(topic.log.live_values()));
            let (third, sent) = (topic.open(s)[0], topic.log.sent());
            write_and_roll(s, &topic, 100);
            let live = BTreeSet::from_iter(topic.log.live_values());
            s.assume(!live.is_disjoint(&restored) && !live.is_subset(&restored));
            if in_old {
                absorb(s, &topic, third);
            }
            let folders = lose_the_region(s);
            s.restore_beside_with(3, |new| new.restore_from(&store));
            if in_new {
                absorb(s, &topic, second);
            }
            let printed = printed(s, &folders, TOPIC);
            let has_all = printed.values().len() == topic.log.sent() - sent;
            s.expect(Promise::Saved, has_all || in_old, "a record that the folders have is left out");
            let names_none = printed.incomplete.is_empty();
            s.expect(
                Promise::Saved,
                names_none == has_all,
                format_args!("it names {:?}", printed.incomplete),
            );
            let values = BTreeSet::from_iter(printed.values());
            s.expect(Promise::Order, values.is_disjoint(&restored), "a restored record is printed");
            s.expect(Promise::Saved, (&live - &restored).is_subset(&values), "a lost record is left out");
        });
    }
}

/// A roll's child is absorbed. A split's is not, and keeps a placeholder at the tombstone's offset.
#[test]
fn a_partition_is_named_if_compaction_has_dropped_a_lost_tombstone() {
    for (is_deleted, is_split) in [(true, false), (true, true), (false, false), (false, true)] {
        let name = format!("deleted: {is_deleted}, split: {is_split}");
        let scenario = cluster(3).with_store().losing_records().variant(name);
        scenario.reaches("a round of compaction was committed").play(|s| {
            let topic = start_topic(s);
            topic.log.set_paused(true);
            s.until("all is saved", |_| topic.log.is_saved());
            let of_the_keys = |s: &Stage| s.map().open_at(topic.id, KeyHash(0)).unwrap().id;
            let first = of_the_keys(s);
            (0..2).for_each(|key| change(s, &topic, key, false));
            let reshard =
                if is_split { wire::Reshard::Split(first, None) } else { wire::Reshard::Roll(first) };
            s.administer(AdminChange::Reshard(TOPIC.into(), reshard));
            s.wait(secs(3));
            let (store, second) = (s.copy_store(), of_the_keys(s));
            change(s, &topic, 0, is_deleted);
            roll_all(s, TOPIC);
            s.wait(secs(5));
            topic.configure(s, |it| it.added.compaction = EAGER);
            s.wait(secs(15));
            let folders = lose_the_region(s);
            s.restore_beside_with(3, |new| new.restore_from(&store));
            let printed = printed(s, &folders, TOPIC);
            let is_printed = printed.values().len() == 1;
            s.expect(
                Promise::Saved,
                is_printed != is_deleted,
                "the value is not printed, or the tombstone is",
            );
            let named = is_deleted.then_some(if is_split { second } else { first });
            expect_named(s, &printed, named.as_slice());
        });
    }
}

#[test]
fn a_file_from_before_it_absorbed_others_does_not_stand_for_them() {
    cluster(3).with_store().losing_records().play(|s| {
        let topic = start_topic(s);
        let first = topic.open(s)[0];
        write_and_roll(s, &topic, 500);
        s.wait(secs(3));
        let (store, second) = (s.copy_store(), topic.open(s)[0]);
        let file = FileName::Sealed(first);
        let earlier = Vec::from_iter(s.nodes().map(|it| s.back_up(it).read(file, 0, usize::MAX).unwrap()));
        // None supersedes another, so the later file has them all.
        (0..5).for_each(|key| change(s, &topic, key, false));
        roll_all(s, TOPIC);
        absorb(s, &topic, second);
        let folders = lose_the_region(s);
        s.restore_beside_with(3, |new| new.restore_from(&store));
        let all = printed(s, &folders, TOPIC).values();
        for (node, earlier) in earlier.iter().enumerate().rev() {
            folders[node].remove(file).and_then(|()| folders[node].write(file, 0, earlier)).unwrap();
            let printed = printed(s, &folders, TOPIC);
            expect_named(s, &printed, if node == 0 { std::slice::from_ref(&first) } else { &[] });
            s.expect(Promise::Saved, node == 0 || printed.values() == all, "the earlier file is read");
        }
    });
}

#[test]
fn too_few_folders_of_an_open_partition_do_not_say_that_nothing_is_lost() {
    shipping(3, 1).losing_records().play(|s| {
        s.save(Van(1));
        until_cut(s);
        s.set_store(Service::DOWN);
        let behind = (s.leader(P1) + 1) % 3;
        s.cut_power(behind);
        s.write_through((behind + 1) % 3);
        s.save(Van(1));
        let folders = lose_the_region(s);
        s.set_store(Service::GOOD);
        s.restore_beside(3);
        let of_one = printed(s, &folders[behind..=behind], STREAM);
        expect_named(s, &of_one, &[P1]);
        let of_two = printed(s, &[folders[behind].clone(), folders[(behind + 1) % 3].clone()], STREAM);
        expect_named(s, &of_two, &[]);
        s.expect(Promise::Saved, of_two.values().len() == 1, "the lost record is not printed once");
    });
}

#[test]
fn a_damaged_file_gives_way_to_another_holders() {
    shipping(3, 1).losing_records().play(|s| {
        until_cut(s);
        let (store, file) = (s.copy_store(), FileName::Sealed(P1));
        (0..20).for_each(|_| _ = s.save(Van(1)));
        s.rolled(P1);
        s.until("all have its file", |it| {
            it.nodes().all(|node| it.back_up(node).list().unwrap().contains(&file))
        });
        let folders = lose_the_region(s);
        s.restore_beside_with(3, |new| new.restore_from(&store));
        for damaged in 0..3 {
            let folders = folders.clone();
            let bytes = folders[damaged].read(file, 0, usize::MAX).unwrap().len();
            folders[damaged].write(file, bytes as u64 / 4, &vec![7; bytes / 4]).unwrap();
            let printed = printed(s, &folders, STREAM);
            expect_named(s, &printed, &[]);
            s.expect(Promise::Saved, printed.values().len() == 20, "not all are printed once");
        }
    });
}

#[test]
fn lost_history_that_has_gone_to_pages_is_named() {
    archiving(3, 1).losing_records().play(|s| {
        s.save(Van(1));
        let second = s.rolled(P1);
        s.save(Van(1));
        until_released(s, P1);
        until_cut(s);
        let store = s.copy_store();
        s.save(Van(1));
        let third = s.rolled(second);
        s.save(Van(1));
        s.rolled(third);
        s.until("it is in a page", |it| it.map().page_of(second).is_some());
        s.wait(secs(1));
        let folders = lose_the_region(s);
        s.restore_beside_with(3, |new| new.restore_from(&store));
        let printed = printed(s, &folders, STREAM);
        // It has been released, but a loss of power may undo the deletion of its file.
        let is_held = folders.iter().any(|it| it.list().unwrap().contains(&FileName::Sealed(third)));
        expect_named(s, &printed, &[second, third][..if is_held { 1 } else { 2 }]);
        s.expect(
            Promise::Saved,
            printed.values().len() == usize::from(is_held),
            "its record is not printed once",
        );
    });
}

#[test]
fn a_partition_whose_object_the_restored_store_lacks_is_named() {
    shipping(3, 1).losing_records().play(|s| {
        s.save(Van(1));
        s.rolled(P1);
        s.wait(secs(5));
        let name = s.object_of(P1).unwrap();
        let folders = lose_the_region(s);
        s.restore_beside(3);
        let with_it = printed(s, &folders, STREAM);
        expect_named(s, &with_it, &[]);
        s.replace_object(&name, None);
        let without_it = printed(s, &folders, STREAM);
        expect_named(s, &without_it, &[P1]);
    });
}

/// After an outage a sealed partition's log is left to its upload, so the store has nothing of it without that object.
#[test]
fn a_gap_that_may_have_had_markers_is_named() {
    shipping(3, 1).losing_records().reaches("a restore left a gap").play(|s| {
        s.create_transactions_topic((1, 1), StreamSettings::default()).unwrap();
        s.set_store(Service::DOWN);
        let job = s.add_transactor(JOB);
        let commit_some = |s: &mut Stage| {
            let before = s.transactions_committed();
            s.until("some have committed", |it| it.transactions_committed() > before + 2);
            open(s, World::TRANSACTIONS)[0]
        };
        let gap = commit_some(s);
        roll_all(s, World::TRANSACTIONS);
        let last = commit_some(s);
        s.pause(job);
        s.wait(secs(70));
        s.set_store(Service::GOOD);
        let has_it = |it: &World| it.newest_catalogue().unwrap().map().unwrap().object(gap).is_some();
        let is_uploaded = s.comes_true(secs(70), has_it);
        s.expect(Promise::Recovery, is_uploaded, "no cut names its object");
        let (folders, cut) = (lose_the_region(s), s.newest_catalogue().unwrap());
        let has_log = |id| cut.manifest.end(id).is_some();
        let found = (cut.map().unwrap().is_archived(gap), has_log(gap), has_log(last));
        s.expect(Promise::Scenario, found == (false, false, true), format_args!("the cut has {found:?}"));
        s.allow_damage();
        let name = s.object_of(gap).unwrap();
        s.replace_object(&name, None);
        s.restore_beside_with(3, World::accept_gaps);
        let printed = printed(s, &folders, World::TRANSACTIONS);
        expect_named(s, &printed, &[gap]);
    });
}
