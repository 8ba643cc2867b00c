//! The store has two claimants of one id: a cluster and its backup, or a cluster and its own lost future.

use tidelog_control::Standing;
use tidelog_protocol::wire::{AdminChange, Amendment, Reshard};
use tidelog_protocol::{HashFunction, Partitioner, Slots, StreamSettings};
use tidelog_sim::{Changelog, Restoration, Service};
use tidelog_storage::MemoryDisk;

use crate::object_store::{archiving, expect_problem, until_released};
use crate::script::*;

fn scenario() -> Scenario {
    archiving(3, 1).with_nodes(|config| config.control.page_partitions = 1000).losing_records()
}

fn stop_and_back_up(s: &mut Stage) -> Vec<MemoryDisk> {
    s.wait(secs(1));
    s.nodes().for_each(|node| s.kill(node));
    s.nodes().map(|node| s.back_up(node)).collect()
}

fn expect_the_original_to_keep_the_store(s: &mut Stage) {
    (0..3).for_each(|node| s.old().start(node).unwrap());
    s.wait(secs(8));
    let is_archiving = s.old().map().is_archiving();
    s.expect(Promise::Saved, is_archiving, "the copy has taken the store");
}

/// A drill may leave one folder out, and that node's is then no copy.
#[test]
fn a_backup_of_a_stopped_cluster_that_starts_first_leaves_the_store_alone() {
    for (how, has_new_node) in
        [(Restoration::Files, false), (Restoration::DeclaredBlocks, false), (Restoration::Files, true)]
    {
        scenario().variant(format!("{how:?}, a new node: {has_new_node}")).play(|s| {
            s.save_everywhere();
            let backups = stop_and_back_up(s);
            s.wait(secs(1));
            let before = s.store_version();
            s.start_backup_beside_as(&backups, &[Restoration::Files, how, Restoration::Files]);
            s.wait(secs(3));
            if has_new_node {
                s.join();
                s.wait(secs(2));
                s.administer(AdminChange::Drain(tidelog_sim::Host::Node(0).address()));
            }
            s.administer(AdminChange::DeleteStream(STREAM.into()));
            s.wait(secs(40));
            s.expect(Promise::Saved, s.store_version() == before, "the copy has changed the store");
            expect_problem(s, "--take-over-store");
            expect_the_original_to_keep_the_store(s);
        });
    }
}

/// A round of compaction would write objects.
#[test]
fn a_backup_compacts_nothing_into_the_store() {
    scenario().with_nodes(|config| config.control.rest = ms(400)).play(|s| {
        let (name, settings) = (String::from("positions"), StreamSettings::default());
        let hash = HashFunction::Slots(Slots::new(1, Partitioner::Murmur2).unwrap());
        s.administer(AdminChange::CreateStream { name: name.clone(), partitions: 1, hash, settings });
        s.until("the topic is made", |it| it.map().stream_named(&name).is_some());
        let topic = s.map().stream_named(&name).unwrap().clone();
        let log = Changelog::of(&topic);
        s.add_change_writer(&log);
        s.wait(secs(3));
        log.set_paused(true);
        let first = s.map().open_partitions(topic.id).next().unwrap().id;
        s.administer(AdminChange::Reshard(name.clone(), Reshard::Roll(first)));
        s.until("it is archived", |it| it.map().is_archived(first));
        let backups = stop_and_back_up(s);
        s.wait(secs(1));
        let before = s.store_version();
        s.start_backup_beside_as(&backups, &[Restoration::Files; 3]);
        s.wait(secs(3));
        let (from, mut to) = (topic.settings.clone(), topic.settings);
        to.added.compaction.is_on = true;
        s.administer(AdminChange::AmendStream(name, Box::new(Amendment { stream: topic.id, from, to })));
        s.wait(secs(30));
        s.expect(Promise::Saved, s.store_version() == before, "the copy has changed the store");
        expect_the_original_to_keep_the_store(s);
    });
}

/// The original has had no time for a stamp, as if it had been stopped just after its upgrade.
#[test]
fn a_backup_from_before_the_first_stamp_leaves_the_store_alone() {
    scenario()
        .with_nodes(|config| config.control.catalogue_every = secs(1))
        .on_sample("catalogue-under-way-2")
        .play(|s| {
            s.hold_store_requests("catalogue", secs(5));
            s.nodes().for_each(|node| s.start(node));
            s.until("it has migrated", |world| world.map().has_safeguards());
            s.nodes().for_each(|node| s.kill(node));
            s.assume(s.map().last_stamp().is_none());
            let backups = Vec::from_iter(s.nodes().map(|node| s.back_up(node)));
            s.set_store(Service::GOOD);
            s.wait(secs(6));
            let before = s.store_version();
            s.start_backup_beside_as(&backups, &[Restoration::Files; 3]);
            s.wait(secs(8));
            s.expect(Promise::Saved, s.store_version() == before, "the copy has changed the store");
            expect_problem(s, "--take-over-store");
            expect_the_original_to_keep_the_store(s);
        });
}

/// Its blocks, memory, addresses and flags are the original's, so no byte tells it from a cluster that has restarted.
#[test]
#[should_panic(expected = "the copy has taken the store")]
fn known_issue_an_undeclared_clone_of_a_stopped_cluster_that_starts_first_has_the_store() {
    scenario().play(|s| {
        let backups = stop_and_back_up(s);
        s.start_backup_beside(&backups);
        s.wait(secs(5));
        expect_the_original_to_keep_the_store(s);
    });
}

/// The original has stored no catalogue since the copy was made, so the store cannot tell that it has gone on.
#[test]
#[should_panic(expected = "the copy has taken the store")]
fn known_issue_an_undeclared_clone_of_a_running_cluster_has_the_store_if_it_stamps_it_first() {
    scenario().with_nodes(|config| config.control.catalogue_every = secs(60)).play(|s| {
        s.save_everywhere();
        // Until it has nothing left to ship.
        s.wait(secs(15));
        let backups = Vec::from_iter(s.nodes().map(|node| s.back_up(node)));
        s.start_backup_beside(&backups);
        s.wait(secs(130));
        let is_archiving = s.old().map().is_archiving();
        s.expect(Promise::Saved, is_archiving, "the copy has taken the store");
    });
}

#[test]
fn folders_that_are_moved_one_at_a_time_need_no_operator() {
    scenario().play(|s| {
        for node in s.nodes() {
            s.kill(node);
            let backup = s.back_up(node);
            s.restore(node, &backup, Restoration::Files);
            s.start(node);
            s.until_healthy();
            s.wait(secs(1));
        }
        s.rolled(P1);
        until_released(s, P1);
    });
}

#[test]
fn a_cluster_whose_folders_have_all_been_moved_archives_once_it_is_told_to() {
    scenario().play(|s| {
        for (node, backup) in stop_and_back_up(s).iter().enumerate() {
            s.restore(node, backup, Restoration::Files);
            s.start(node);
        }
        let has_jumped =
            s.comes_true(secs(4), |world| matches!(world.map().standing(P1), Standing::Sealed(_)));
        s.expect(Promise::Majority, has_jumped, "its offsets do not jump");
        s.wait(ms(200));
        s.save_everywhere();
        let open = s.map().last_partition();
        s.rolled(open);
        expect_problem(s, "--take-over-store");
        s.administer(AdminChange::TakeOverStore);
        until_released(s, open);
        s.until("that is over", |world| !world.map().is_taking_over());
        s.until_healthy();
    });
}

/// The copy stands for a cluster whose every disk has gone back. The original has the longer map, and must yet yield.
#[test]
fn a_cluster_that_is_behind_its_catalogue_takes_the_store_over_and_keeps_what_is_there() {
    scenario().reaches("a cluster took its store over").play(|s| {
        let backups: Vec<_> = s.nodes().map(|node| s.back_up(node)).collect();
        let mut open = P1;
        for _ in 0..8 {
            s.save_everywhere();
            let id = open;
            open = s.rolled(id);
            until_released(s, id);
            s.wait(secs(1));
        }
        stop_and_back_up(s);
        let theirs = s.objects_in("data/");
        // The original's checks would take the copy's catalogue for one of its own that has gone back.
        s.replace_object("none", None);
        s.start_backup_beside(&backups);
        s.rolled(P1);
        expect_problem(s, "--take-over-store");
        s.administer(AdminChange::TakeOverStore);
        until_released(s, P1);
        s.wait(secs(3));
        let is_kept =
            |name: &String| s.objects_in("data/").contains(name) && s.object_of(P1).as_ref() != Some(name);
        s.expect(Promise::Saved, theirs.iter().all(is_kept), "the last copy of some records is gone");
        s.expect(Promise::Saved, s.objects_in("superseded/").len() == 1, "their catalogue is gone");

        s.nodes().for_each(|node| s.old().start(node).unwrap());
        s.wait(secs(8));
        let has_yielded = !s.old().map().is_archiving();
        s.expect(Promise::Saved, has_yielded && s.map().is_archiving(), "the store has changed hands again");
    });
}

/// Neither has uploaded anything, and the copy's map is the longer. So only the stamps tell them apart.
#[test]
fn a_busy_copy_knows_the_catalogue_of_a_quiet_original() {
    scenario().play(|s| {
        let backups: Vec<_> = s.nodes().map(|node| s.back_up(node)).collect();
        s.create("later");
        stop_and_back_up(s);
        s.wait(secs(1));
        let (before, index) = (s.store_version(), s.map().index());
        s.set_store(Service { delay: secs(600), ..Service::GOOD });
        s.start_backup_beside(&backups);
        let mut open = s.rolled(P1);
        while s.map().index() <= index {
            open = s.rolled(open);
        }
        s.set_store(Service::GOOD);
        s.nodes().for_each(|node| s.kill(node));
        s.nodes().for_each(|node| s.start(node));
        s.wait(secs(5));
        s.expect(Promise::Saved, s.store_version() == before, "the copy has changed the store");
    });
}

/// The old cluster is told to before it has found out that it has been replaced.
#[test]
fn no_cluster_takes_the_store_from_one_that_was_restored_from_it() {
    scenario().play(|s| {
        stop_and_back_up(s);
        s.restore_beside(3);
        s.wait(secs(1));
        s.hold_store_requests("catalogue", secs(2));
        (0..3).for_each(|node| s.old().start(node).unwrap());
        s.old().change(AdminChange::TakeOverStore);
        s.wait(secs(4));
        s.set_store(Service::GOOD);
        s.wait(secs(8));
        let has_yielded = !s.old().map().is_archiving();
        s.expect(Promise::Saved, has_yielded && s.map().is_archiving(), "the old cluster has the store");
    });
}

/// The store is out of reach until the order is committed, so the first round that sees the heir's catalogue already has it.
#[test]
fn no_cluster_takes_the_store_from_its_heir_when_told_to_during_an_outage() {
    scenario().play(|s| {
        stop_and_back_up(s);
        s.restore_beside(3);
        s.wait(secs(1));
        s.set_store(Service { failure_share: 1.0, ..Service::GOOD });
        (0..3).for_each(|node| s.old().start(node).unwrap());
        s.old().change(AdminChange::TakeOverStore);
        s.wait(secs(4));
        let is_told = s.old().map().is_taking_over();
        s.expect(Promise::Scenario, is_told, "the old cluster has not been told to");
        s.set_store(Service::GOOD);
        s.wait(secs(8));
        let has_yielded = !s.old().map().is_archiving();
        s.expect(Promise::Saved, has_yielded && s.map().is_archiving(), "the old cluster has the store");
    });
}

/// A page is due before the copy has found out what it is. That would use an attempt that names one of the original's objects.
#[test]
fn a_takeover_keeps_the_first_object_that_the_other_history_wrote() {
    archiving(3, 1).losing_records().play(|s| {
        s.save_everywhere();
        let open = s.rolled(P1);
        until_released(s, P1);
        s.wait(secs(1));
        let (backups, shared) =
            (Vec::from_iter(s.nodes().map(|node| s.back_up(node))), s.objects_in("data/"));
        s.save_everywhere();
        s.rolled(open);
        until_released(s, open);
        stop_and_back_up(s);
        let theirs = Vec::from_iter(s.objects_in("data/").into_iter().filter(|it| !shared.contains(it)));
        s.replace_object("none", None);
        s.hold_store_requests("catalogue", secs(4));
        s.start_backup_beside(&backups);
        s.rolled(open);
        s.wait(secs(1));
        s.set_store(Service::GOOD);
        expect_problem(s, "--take-over-store");
        s.administer(AdminChange::TakeOverStore);
        until_released(s, open);
        s.wait(secs(3));
        let is_kept = |name: &String| s.objects_in("data/").contains(name);
        s.expect(Promise::Saved, theirs.iter().all(is_kept), "the last copy of some records is gone");
    });
}

#[test]
fn a_cluster_whose_founders_have_all_been_replaced_archives_after_a_loss_of_power() {
    scenario().play(|s| {
        for node in 0..3 {
            s.join();
            s.wait(secs(1));
            s.administer(AdminChange::Drain(tidelog_sim::Host::Node(node).address()));
            s.wait(secs(10));
        }
        s.nodes().for_each(|node| s.cut_power(node));
        (3..6).for_each(|node| s.start(node));
        s.wait(secs(3));
        let stream = s.map().stream_named(STREAM).unwrap().id;
        let open = s.map().open_partitions(stream).next().unwrap().id;
        s.rolled(open);
        until_released(s, open);
    });
}

/// No catalogue is begun while the store is down, so the nodes may find nothing to vouch for them.
#[test]
fn folders_that_are_moved_while_the_store_is_down_archive_afterwards_or_ask_for_a_takeover() {
    scenario().play(|s| {
        s.set_store(Service::DOWN);
        s.create("later");
        s.wait(secs(1));
        let leader = s.leader(METADATA);
        for node in (1..=3).map(|place| (leader + place) % 3) {
            s.kill(node);
            let backup = s.back_up(node);
            s.restore(node, &backup, Restoration::Files);
            s.start(node);
            s.wait(secs(4));
        }
        s.set_store(Service::GOOD);
        s.rolled(P1);
        if !s.comes_true(secs(20), |world| world.is_released(P1)) {
            expect_problem(s, "--take-over-store");
            s.administer(AdminChange::TakeOverStore);
            until_released(s, P1);
        }
    });
}

/// Nothing can stop such a clone. But a store that keeps versions has what it deleted, and the original needs no more than that.
#[test]
fn history_that_a_clone_has_deleted_is_served_again_once_its_objects_are_put_back() {
    archiving(3, 1).losing_records().play(|s| {
        s.save_everywhere();
        let child = s.rolled(P1);
        s.save_everywhere();
        s.rolled(child);
        s.until("there is a page", |world| world.map().page_of(P1).is_some());
        until_released(s, child);
        let backups = stop_and_back_up(s);
        let names = [s.objects_in("data/"), s.objects_in("pages/")].concat();
        let versions = Vec::from_iter(names.iter().map(|name| s.replace_object(name, None)));
        let put_back = |s: &mut Stage| {
            names
                .iter()
                .zip(&versions)
                .for_each(|(name, bytes)| drop(s.replace_object(name, Some(bytes.clone()))))
        };
        put_back(s);
        s.start_backup_beside(&backups);
        s.wait(secs(3));
        s.administer(AdminChange::DeleteStream(STREAM.into()));
        s.until("it has deleted the history", |world| world.objects_in("data/").is_empty());
        s.nodes().for_each(|node| s.cut_power(node));

        s.return_to_the_original();
        s.nodes().for_each(|node| s.start(node));
        expect_problem(s, "--take-over-store");
        s.administer(AdminChange::TakeOverStore);
        s.until("that is over", |world| world.map().is_archiving() && !world.map().is_taking_over());
        put_back(s);
        s.wait(secs(5));
        let reader = s.read_to_end_through(0, tidelog_protocol::HashRange::ALL);
        let stopped = s.stopped(reader);
        s.expect(
            Promise::Saved,
            stopped == tidelog_sim::Progress::Finished,
            format_args!("it ends with {stopped:?}"),
        );
    });
}

#[test]
fn restores_that_follow_a_takeover_keep_what_it_superseded() {
    scenario().play(|s| {
        let backups = Vec::from_iter(s.nodes().map(|node| s.back_up(node)));
        s.save_everywhere();
        s.rolled(P1);
        until_released(s, P1);
        stop_and_back_up(s);
        let theirs = s.objects_in("data/");
        s.replace_object("none", None);
        s.start_backup_beside(&backups);
        s.rolled(P1);
        expect_problem(s, "--take-over-store");
        s.administer(AdminChange::TakeOverStore);
        until_released(s, P1);
        // Each cluster is still running when the next takes its store.
        for rest in [ms(0), secs(3), secs(3)] {
            s.restore_beside(3);
            s.wait(rest);
        }
        let is_kept = |name: &String| s.objects_in("data/").contains(name);
        s.expect(Promise::Saved, theirs.iter().all(is_kept), "the last copy of some records is gone");
    });
}
