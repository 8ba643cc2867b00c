//! The store is not what a node takes it for, or the cluster is not the one that has the store.

use tidelog_client::Error;
use tidelog_protocol::PartitionId;
use tidelog_protocol::wire::AdminChange;
use tidelog_sim::{Progress, Service};

use crate::object_store::{archiving, expect_problem, until_released};
use crate::script::*;

pub fn without_pages(nodes: usize, partitions: u32) -> Scenario {
    archiving(nodes, partitions).with_nodes(|config| config.control.page_partitions = 1000)
}

#[track_caller]
pub fn expect_in_store(s: &Stage, id: PartitionId) {
    let is_there = s.object_of(id).is_some_and(|name| s.objects_in("data/").contains(&name));
    s.expect(Promise::Saved, is_there, format_args!("p{id} is released, and is not in the store"));
}

/// An empty one is a folder that is no longer mounted. A full one is a replica of the bucket.
#[test]
fn a_node_uploads_to_a_store_that_only_it_sees() {
    for is_empty in [true, false] {
        without_pages(3, 6).variant(format!("empty: {is_empty}")).play(|s| {
            s.save_everywhere();
            let stray = (s.leader(METADATA) + 1) % 3;
            s.give_own_store(stray, is_empty);
            if !is_empty {
                // The map will name an object that the store lacks, for a moment.
                s.replace_object("none", None);
            }
            let ids = (1..=6).map(PartitionId);
            ids.clone().for_each(|id| _ = s.rolled(id));
            s.wait(secs(3));
            s.share_store(stray);
            for id in ids {
                until_released(s, id);
                expect_in_store(s, id);
            }
        });
    }
}

#[test]
fn an_object_that_vanishes_before_its_release_is_uploaded_again() {
    let scenario = without_pages(3, 1).with_stream(|it| it.local_retention = secs(4));
    scenario.reaches("the leader found an object missing").play(|s| {
        s.save_everywhere();
        s.rolled(P1);
        s.until("it is archived", |world| world.map().is_archived(P1));
        let name = s.object_of(P1).unwrap();
        s.replace_object(&name, None);
        until_released(s, P1);
        expect_in_store(s, P1);
    });
}

/// It is still listed, so only the reread can tell.
#[test]
fn an_object_that_is_damaged_before_its_release_is_uploaded_again() {
    without_pages(3, 1).with_stream(|it| it.local_retention = secs(4)).play(|s| {
        s.save_everywhere();
        s.rolled(P1);
        s.until("it is archived", |world| world.map().is_archived(P1));
        let name = s.object_of(P1).unwrap();
        let mut bytes = s.replace_object(&name, None);
        bytes[9] ^= 1;
        s.replace_object(&name, Some(bytes));
        until_released(s, P1);
        s.expect(Promise::Saved, s.object_of(P1) != Some(name), "it is released to a damaged object");
    });
}

#[test]
fn nothing_is_released_to_an_emptied_store_until_it_is_claimed_and_filled_again() {
    without_pages(3, 1).with_stream(|it| it.local_retention = secs(4)).play(|s| {
        s.save_everywhere();
        s.rolled(P1);
        s.until("it is archived", |world| world.map().is_archived(P1));
        s.objects_in("").iter().for_each(|name| drop(s.replace_object(name, None)));
        s.wait(secs(8));
        s.expect(Promise::Saved, !s.is_released(P1), "it is released");
        s.claim_store_again().unwrap();
        until_released(s, P1);
        expect_in_store(s, P1);
    });
}

#[test]
fn nothing_is_released_to_a_store_that_only_the_leader_sees() {
    without_pages(3, 1).with_nodes(|config| config.control.linger = secs(3)).play(|s| {
        s.save_everywhere();
        let leader = s.leader(METADATA);
        for node in [(leader + 1) % 3, (leader + 2) % 3] {
            s.give_own_store(node, true);
            s.kill(node);
            s.start(node);
            s.wait(secs(2));
        }
        s.rolled(P1);
        s.wait(secs(8));
        s.expect(Promise::Saved, !s.is_released(P1), "one machine has the only copy");
        s.nodes().for_each(|node| s.share_store(node));
        until_released(s, P1);
    });
}

/// Another voter sees it too, so the second look passes.
#[test]
fn nothing_is_released_to_a_store_that_most_holders_do_not_see() {
    without_pages(5, 5).with_nodes(|config| config.control.linger = secs(3)).play(|s| {
        s.save_everywhere();
        let voters = s.nodes_of(s.map().voters());
        let others = Vec::from_iter(s.nodes().filter(|node| !voters.contains(node)));
        for node in &others {
            s.give_own_store(*node, true);
            s.kill(*node);
            s.start(*node);
            s.wait(secs(2));
        }
        let mut ids = (1..=5).map(PartitionId);
        let held = ids.find(|id| others.iter().all(|node| s.members::<3>(*id).contains(node)));
        s.assume(held.is_some());
        let id = held.unwrap();
        s.rolled(id);
        s.wait(secs(8));
        s.expect(Promise::Saved, !s.is_released(id), "it is released");
        s.nodes().for_each(|node| s.share_store(node));
        until_released(s, id);
    });
}

/// The leader that found it missing hears nothing more until the partition is in a page.
#[test]
fn a_missing_object_that_has_been_replaced_is_not_reported_for_good() {
    archiving(4, 1).with_stream(|it| it.local_retention = secs(4)).play(|s| {
        s.save_everywhere();
        let child = s.rolled(P1);
        s.rolled(child);
        s.wait(secs(3));
        s.assume(s.map().is_archived(child) && !s.is_released(P1));
        let (leader, name) = (s.leader(METADATA), s.object_of(P1).unwrap());
        s.replace_object(&name, None);
        let trap = s.hold(appends(METADATA).from(leader));
        s.catch(trap);
        s.pause(Host::Node(leader));
        s.until("there is a page", |world| world.map().page_of(P1).is_some());
        s.release(trap);
        s.resume(Host::Node(leader));
        s.wait(secs(3));
        s.until_healthy();
    });
}

/// If it is busy for long enough before it first reaches the store, its map is as late as the real one.
#[test]
fn a_backup_that_is_started_beside_the_cluster_changes_nothing_in_the_store() {
    for is_late in [false, true] {
        without_pages(3, 1).losing_records().variant(format!("late: {is_late}")).play(|s| {
            let backups: Vec<_> = s.nodes().map(|node| s.back_up(node)).collect();
            s.save_everywhere();
            let child = s.rolled(P1);
            s.save_everywhere();
            s.rolled(child);
            until_released(s, child);
            s.nodes().for_each(|node| s.cut_power(node));
            s.wait(secs(1));
            let (before, index) = (s.store_version(), s.map().index());

            s.set_store(if is_late { Service { delay: secs(600), ..Service::GOOD } } else { Service::GOOD });
            // Each node finds that the store is its cluster's a moment before the leader can tell that it is not.
            s.hold_store_requests("catalogue/", secs(4));
            s.start_backup_beside(&backups);
            let mut open = s.rolled(P1);
            s.wait(secs(6));
            while is_late && s.map().index() <= index {
                open = s.rolled(open);
            }
            s.set_store(Service::GOOD);
            for node in s.nodes() {
                s.kill(node);
                s.start(node);
            }
            s.administer(AdminChange::DeleteStream(STREAM.into()));
            s.wait(secs(5));
            s.expect(Promise::Saved, s.store_version() == before, "the copy has changed the store");
            s.until("it knows", |world| world.map().replaced_by().is_some());
            expect_problem(s, "this one is the copy");
        });
    }
}

#[test]
fn an_object_with_other_records_under_the_same_name_is_an_error() {
    let stranger = std::cell::RefCell::new(Vec::new());
    let archive = |s: &mut Stage, van| {
        s.save(Van(van));
        s.rolled(P1);
        until_released(s, P1);
        s.object_of(P1).unwrap()
    };
    without_pages(3, 1).losing_records().variant("one".into()).play(|s| {
        let name = archive(s, 1);
        *stranger.borrow_mut() = s.replace_object(&name, None);
    });
    without_pages(3, 1).losing_records().variant("other".into()).play(|s| {
        let name = archive(s, 2);
        let own = s.replace_object(&name, Some(stranger.borrow().clone()));
        s.assume(own.len() == stranger.borrow().len());
        let reader = s.read(ReaderOptions::default());
        let stopped = s.stopped(reader);
        let is_error = stopped == Progress::Failed(Error::BadObject { partition: P1, object: name });
        s.expect(Promise::Saved, is_error, format_args!("it ends with {stopped:?}"));
    });
}

/// Each leader gives that voter six rounds to say what it finds.
#[test]
#[should_panic(expected = "no leader lasts long enough")]
fn known_issue_frequent_elections_keep_files_while_a_voter_has_no_store() {
    archiving(3, 1).with_nodes(|config| config.control.catalogue_every = secs(5)).on_seeds(8).play(|s| {
        let stray = (s.leader(METADATA) + 1) % 3;
        s.hang_store_for(stray);
        (0..300).for_each(|van| _ = s.save(Reading { padding_bytes: 1000, ..Van(van % 8).into() }));
        for round in 0..8 {
            let leader = s.leader(METADATA);
            if leader != stray {
                s.stop(leader);
                s.wait(secs(2));
                s.start(leader);
            }
            s.wait(secs(13));
            if round == 0 {
                s.rolled(P1);
                s.wait(secs(1));
                s.nodes().for_each(|node| s.fill_disk(node, 24 << 10));
            }
        }
        s.assume(s.map().is_archived(P1));
        s.expect(Promise::Recovery, s.is_released(P1), "no leader lasts long enough");
        s.share_store(stray);
    });
}
