//! The store is not what a node takes it for, or the cluster is not the one that has the store.

use std::time::Duration;

use tidelog_client::Error;
use tidelog_protocol::wire::{AdminChange, Bootstrap, Request, StorePlan};
use tidelog_protocol::{ClusterId, HashRange, PartitionId, Version, Versions};
use tidelog_sim::{Progress, Service};
use tidelog_tiering::Name;

use crate::object_store::{archiving, expect_problem, until_released};
use crate::script::*;
use crate::upgrades::{restart_all_with, restart_with, upgrades};

fn without_pages(nodes: usize, partitions: u32) -> Scenario {
    archiving(nodes, partitions).with_nodes(|config| config.control.page_partitions = 1000)
}

fn of_the_last_release(scenario: Scenario) -> Scenario {
    scenario.with_nodes(|config| config.storage.versions = Versions::OF_THE_LAST_RELEASE)
}

#[track_caller]
fn expect_in_store(s: &Stage, id: PartitionId) {
    let is_there = s.object_of(id).is_some_and(|name| s.objects_in("data/").contains(&name));
    s.expect(Promise::Saved, is_there, format_args!("p{id} is released, and is not in the store"));
}

/// Nothing tells which voters see the real store, so these are kept until all do.
#[track_caller]
fn expect_kept_until_voters_agree(s: &mut Stage, ids: &[PartitionId]) {
    let is_released = s.comes_true(secs(10), |world| ids.iter().any(|id| world.is_released(*id)));
    s.expect(Promise::Saved, !is_released, "it is released while voters see different stores");
    s.nodes().for_each(|node| s.share_store(node));
    for id in ids {
        until_released(s, *id);
        expect_in_store(s, *id);
    }
}

/// While a follower sees a replica of the bucket, these reach the real store within `limit`. Release 0.2 does not notice
/// that follower, and releases them too.
#[track_caller]
fn expect_archived_past_a_stray(s: &mut Stage, ids: &[PartitionId], is_old: bool, limit: Duration) {
    let is_done =
        |world: &World, id| if is_old { world.is_released(id) } else { world.map().is_archived(id) };
    let are_done = s.comes_true(limit, |world| ids.iter().all(|id| is_done(world, *id)));
    s.expect(Promise::Recovery, are_done, "archiving has stopped");
    ids.iter().for_each(|id| expect_in_store(s, *id));
    if !is_old {
        expect_kept_until_voters_agree(s, ids);
    }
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

/// It has the cluster's catalogues, so nothing in it gives it away.
fn give_the_leader_a_replica_of_the_bucket(s: &mut Stage, partitions: u64) {
    s.save_everywhere();
    let leader = s.leader(METADATA);
    s.give_own_store(leader, false);
    // The leader will find objects missing that others have put in the store.
    s.replace_object("none", None);
    let ids = (1..=partitions).map(PartitionId);
    ids.clone().for_each(|id| _ = s.rolled(id));
    s.wait(secs(8));
    s.share_store(leader);
    for id in ids {
        until_released(s, id);
        expect_in_store(s, id);
    }
}

#[test]
fn nothing_is_released_to_a_replica_of_the_bucket_that_only_the_leader_sees() {
    without_pages(3, 6).play(|s| give_the_leader_a_replica_of_the_bucket(s, 6));
}

#[test]
fn a_leader_that_is_the_only_holder_releases_nothing_to_a_replica_of_the_bucket() {
    let scenario = without_pages(3, 6).with_stream(|it| it.replicas = 1);
    scenario.play(|s| give_the_leader_a_replica_of_the_bucket(s, 6));
}

/// Every node runs this build, and the new version has yet to be switched on.
#[test]
fn nor_does_it_below_version_3() {
    of_the_last_release(without_pages(3, 6)).with_stream(|it| it.replicas = 1).play(|s| {
        upgrade_the_builds(s, 3);
        give_the_leader_a_replica_of_the_bucket(s, 6);
    });
}

/// Restarts so many nodes with this build. A stream of one replica is never safe to stop, so nobody asks.
fn upgrade_the_builds(s: &mut Stage, nodes: usize) {
    for node in 0..nodes {
        s.shut_down(node);
        s.until("it stops", |world| !world.is_running(node));
        s.reconfigure(node, |config| config.storage.versions = Versions::OF_THIS_BUILD);
        s.start(node);
        s.wait(secs(2));
    }
    assert!(!s.map().has_safeguards());
}

#[test]
fn a_leader_that_alone_runs_this_build_keeps_files_until_a_second_voter_does() {
    of_the_last_release(without_pages(3, 1)).play(|s| {
        restart_with(s, 0, Versions::OF_THIS_BUILD);
        for _ in 0..20 {
            s.wait(secs(2));
            let leader = s.leader(METADATA);
            if leader != 0 {
                restart_with(s, leader, Versions::OF_THE_LAST_RELEASE);
            }
        }
        s.save_everywhere();
        s.rolled(P1);
        s.wait(secs(5));
        s.assume(s.leader_of(METADATA) == Some(0));
        s.expect(Promise::Saved, !s.is_released(P1), "it is released on one node's word");
        restart_with(s, 1, Versions::OF_THIS_BUILD);
        until_released(s, P1);
    });
}

#[test]
fn no_page_is_left_in_a_replica_of_the_bucket_that_only_the_leader_sees() {
    archiving(3, 1).play(|s| {
        s.save_everywhere();
        let child = s.rolled(P1);
        until_released(s, P1);
        s.wait(secs(1));
        let leader = s.leader(METADATA);
        s.give_own_store(leader, false);
        s.replace_object("none", None);
        s.rolled(child);
        s.wait(secs(4));
        s.share_store(leader);
        s.until("there is a page", |world| world.map().page_of(P1).is_some());
        let name = Name::Page(s.map().page_of(P1).unwrap()).to_string();
        s.expect(Promise::Saved, s.objects_in("pages/").contains(&name), "the page is not in the store");
    });
}

#[test]
fn below_version_3_an_upload_to_a_replica_of_the_bucket_is_made_again() {
    of_the_last_release(without_pages(3, 6)).play(|s| {
        s.save_everywhere();
        let stray = (s.leader(METADATA) + 1) % 3;
        s.give_own_store(stray, false);
        let ids = (1..=6).map(PartitionId);
        ids.clone().for_each(|id| _ = s.rolled(id));
        s.wait(secs(3));
        s.share_store(stray);
        ids.for_each(|id| until_released(s, id));
    });
}

/// The catalogue names the object, and the cluster is lost before its leader has looked for it.
#[test]
fn readers_get_past_an_upload_that_a_restored_store_never_had() {
    without_pages(3, 1).losing_records().play(|s| {
        s.save_everywhere();
        s.hold_store_requests("catalogue-copy/", secs(2));
        s.wait(secs(1));
        s.rolled(P1);
        s.until("the map names it", |world| world.object_of(P1).is_some());
        let name = s.object_of(P1).unwrap();
        s.replace_object(&name, None);
        s.until("a catalogue names it", |world| {
            world.catalogued_map().is_some_and(|it| it.object(P1).is_some())
        });
        s.nodes().for_each(|node| s.cut_power(node));
        s.set_store(Service::GOOD);
        s.restore_beside(3);
        let reader = s.read_to_end_through(0, HashRange::ALL);
        let stopped = s.stopped(reader);
        s.expect(Promise::Saved, stopped == Progress::Finished, format_args!("it ends with {stopped:?}"));
    });
}

/// The leader hands over meanwhile, and its successor archives what the other nodes hold.
#[test]
fn only_what_the_real_store_has_is_called_archived_while_a_leader_leaves_a_replica_of_the_bucket() {
    without_pages(3, 6).with_stream(|it| it.replicas = 1).play(|s| {
        let leader = s.leader(METADATA);
        s.give_own_store(leader, false);
        s.replace_object("none", None);
        let ids = (1..=6).map(PartitionId);
        ids.clone().for_each(|id| _ = s.rolled(id));
        let would_lack = |world: &World, id| {
            let is_there = world.object_of(id).is_some_and(|name| world.objects_in("data/").contains(&name));
            !is_there || world.catalogued_map().is_none_or(|it| it.object(id) != world.map().object(id))
        };
        let is_wrong = s.comes_true(secs(4), |world| {
            ids.clone().any(|id| world.map().is_archived(id) && would_lack(world, id))
        });
        s.expect(Promise::Saved, !is_wrong, "a restore would lack it");
        s.share_store(leader);
    });
}

/// The leader stays in office throughout.
#[test]
fn nothing_is_called_archived_by_a_catalogue_in_a_replica_of_the_bucket() {
    let scenario = without_pages(3, 6).with_nodes(|config| config.control.down_after = secs(8));
    scenario.with_stream(|it| it.replicas = 1).play(|s| {
        let leader = s.leader(METADATA);
        s.give_own_store(leader, false);
        s.replace_object("none", None);
        let ids = (1..=6).map(PartitionId);
        ids.clone().for_each(|id| _ = s.rolled(id));
        s.wait(secs(4));
        s.expect(Promise::Saved, !ids.clone().any(|id| s.map().is_archived(id)), "a restore would lack it");
        s.share_store(leader);
    });
}

/// The leader's last catalogue, which is in the replica, has the same number as the restored cluster's claim.
#[test]
fn a_leader_that_returns_from_a_replica_of_the_bucket_does_not_write_over_a_restore() {
    without_pages(3, 1).with_nodes(|config| config.control.catalogue_every = secs(1)).losing_records().play(
        |s| {
            s.wait(secs(3));
            let leader = s.leader(METADATA);
            s.give_own_store(leader, false);
            s.replace_object("none", None);
            s.create("later");
            s.wait(secs(3));
            let url = String::from(s.map().store_url().unwrap());
            let (cluster, restore_from) = (ClusterId(7), Some(url.clone()));
            let bootstrap = Bootstrap { cluster, restore_from, ..s.map().bootstrap().unwrap().clone() };
            s.connect_operator(Some((leader + 1) % 3));
            s.demand(Request::PrepareStore(StorePlan { url, bootstrap, claim: true }));
            let before = s.store_version();
            s.share_store(leader);
            s.create("last");
            s.wait(secs(4));
            s.expect(Promise::Saved, s.store_version() == before, "the old cluster has changed the store");
            s.until("it knows", |world| world.map().replaced_by() == Some(cluster));
        },
    );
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

/// It stays in office, and is far ahead in the replica. At some phase a catalogue is on its way there, whose sweep meets the real store.
#[test]
fn a_sweep_by_a_catalogue_in_a_replica_of_the_bucket_leaves_the_real_store_its_own() {
    for phase in [0, 150, 300, 450].map(ms) {
        let scenario = without_pages(3, 1).with_nodes(|config| config.control.down_after = secs(30));
        scenario.variant(format!("{phase:?}")).play(|s| {
            let leader = s.leader(METADATA);
            s.replace_object("none", None);
            s.hold_store_requests("catalogue/", ms(100));
            let objects = s.copy_store();
            s.show_store(leader, &objects);
            s.set_store(Service::GOOD);
            for n in 0..20 {
                s.create(&format!("other-{n}"));
                s.wait(ms(500));
            }
            s.wait(phase);
            s.share_store(leader);
            let is_swept = s.comes_true(secs(3), |world| world.objects_in("catalogue/").is_empty());
            s.expect(Promise::Saved, !is_swept, "every catalogue has been swept");
        });
    }
}

/// If it is busy for long enough before it first reaches the store, its map is as late as the real one.
#[test]
fn a_backup_that_is_started_beside_the_cluster_changes_nothing_in_the_store() {
    for is_late in [false, true] {
        without_pages(3, 1).losing_records().variant(format!("late: {is_late}")).play(|s| {
            assert!(s.map().version() >= Version::SAFEGUARDS);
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

#[test]
fn archiving_goes_on_while_only_the_leader_sees_a_replica_of_the_bucket() {
    without_pages(3, 1).play(|s| {
        s.save_everywhere();
        let leader = s.leader(METADATA);
        s.give_own_store(leader, false);
        s.replace_object("none", None);
        s.rolled(P1);
        s.wait(secs(1));
        let before = s.last_catalogue();
        let goes_on = s.comes_true(secs(40), |world| world.last_catalogue() > before);
        s.expect(Promise::Recovery, goes_on, "the store gets no catalogue");
        s.until("it is archived", |world| world.map().is_archived(P1));
        s.share_store(leader);
        until_released(s, P1);
        expect_in_store(s, P1);
    });
}

/// It does so long before a partition is late, and nothing is uploaded in vain from then on.
#[test]
fn status_names_the_one_node_that_sees_a_replica_of_the_bucket() {
    for (nodes, place, is_old) in [(3, 0, false), (3, 1, false), (5, 0, false), (3, 0, true), (3, 1, true)] {
        let scenario = without_pages(nodes, 6).variant(format!("{place} of {nodes}, old: {is_old}"));
        if is_old { of_the_last_release(scenario) } else { scenario }.play(|s| {
            if is_old {
                restart_all_with(s, Versions::OF_THIS_BUILD);
            }
            s.save_everywhere();
            let stray = (s.leader(METADATA) + place) % nodes;
            s.give_own_store(stray, false);
            s.replace_object("none", None);
            s.create("other");
            s.wait(secs(2));
            let (said, name) =
                (s.problems().unwrap(), format!("failing for {}: ", Host::Node(stray).address()));
            let is_named = said.iter().any(|it| it.contains(&name) && it.contains("replica of the bucket"));
            s.expect(Promise::Recovery, is_named, format_args!("the status says {said:?}"));

            let (ids, before) = ((1..=6).map(PartitionId), s.map().last_attempt());
            ids.clone().for_each(|id| _ = s.rolled(id));
            s.until("they are archived", |world| ids.clone().all(|id| world.map().is_archived(id)));
            let uploads = s.map().last_attempt().0 - before.0;
            s.expect(Promise::Recovery, uploads <= 12, format_args!("6 partitions took {uploads} uploads"));
            s.share_store(stray);
            s.until_healthy();
        });
    }
}

/// To the nodes this is the same as a leader that alone sees a replica.
#[test]
fn nothing_is_released_to_a_replica_of_the_bucket_by_voters_that_have_outvoted_the_leader() {
    archiving(3, 1).play(|s| {
        s.save_everywhere();
        let leader = s.leader(METADATA);
        let [one, other] = [1, 2].map(|place| (leader + place) % 3);
        s.give_own_store(one, false);
        s.give_store_of(one, other);
        s.replace_object("none", None);
        s.rolled(P1);
        s.until("they have archived it", |world| world.map().is_archived(P1));
        s.wait(secs(10));
        s.expect(Promise::Saved, !s.is_released(P1), "it is released, and is not in the store");
        s.nodes().for_each(|node| s.share_store(node));
        until_released(s, P1);
        expect_in_store(s, P1);
    });
}

/// Its files are kept for hours yet, but a restore needs the object now.
#[test]
fn what_was_archived_in_a_replica_of_the_bucket_is_uploaded_again_once_the_voters_agree() {
    for is_old in [false, true] {
        let scenario = without_pages(3, 1).with_stream(|it| it.local_retention = secs(3600));
        let scenario = scenario.variant(format!("old: {is_old}"));
        if is_old { of_the_last_release(scenario) } else { scenario }.play(|s| {
            if is_old {
                restart_all_with(s, Versions::OF_THIS_BUILD);
            }
            s.save_everywhere();
            let leader = s.leader(METADATA);
            let [one, other] = [1, 2].map(|place| (leader + place) % 3);
            s.give_own_store(one, false);
            s.give_store_of(one, other);
            s.replace_object("none", None);
            s.rolled(P1);
            s.until("they have archived it", |world| world.map().is_archived(P1));
            s.wait(secs(2));
            s.nodes().for_each(|node| s.share_store(node));
            if is_old {
                // Such a map cannot forget an object, so an operator has to copy it.
                let name = s.object_of(P1).unwrap();
                s.wait(secs(10));
                let said = s.problems().unwrap();
                let is_named = said.iter().any(|it| it.contains(&name));
                s.expect(Promise::Saved, is_named, format_args!("the status says {said:?}"));
                assert!(upgrades(s, Version::SAFEGUARDS));
            }
            let is_there =
                |it: &World| it.object_of(P1).is_some_and(|name| it.objects_in("data/").contains(&name));
            let is_mended = s.comes_true(secs(10), |world| world.map().is_archived(P1) && is_there(world));
            s.expect(Promise::Saved, is_mended, "it is called archived, and a restore would lack it");
        });
    }
}

#[test]
fn what_was_archived_in_a_replica_of_the_bucket_is_looked_for_until_the_store_answers() {
    without_pages(3, 1).with_stream(|it| it.local_retention = secs(3600)).play(|s| {
        s.save_everywhere();
        let leader = s.leader(METADATA);
        let [one, other] = [1, 2].map(|place| (leader + place) % 3);
        s.give_own_store(one, false);
        s.give_store_of(one, other);
        s.replace_object("none", None);
        s.rolled(P1);
        s.until("they have archived it", |world| world.map().is_archived(P1));
        s.wait(secs(2));
        let name = s.object_of(P1);
        s.fail_reads_of(name);
        s.nodes().for_each(|node| s.share_store(node));
        s.wait(secs(10));
        s.fail_reads_of(None);
        let is_there =
            |it: &World| it.object_of(P1).is_some_and(|name| it.objects_in("data/").contains(&name));
        let is_mended = s.comes_true(secs(10), |world| world.map().is_archived(P1) && is_there(world));
        s.expect(Promise::Saved, is_mended, "it is called archived, and a restore would lack it");
    });
}

/// Each of three zones has a store of its own, so every leader is outvoted.
#[test]
fn the_lead_is_not_handed_round_while_no_store_has_most_voters() {
    without_pages(5, 1).bootstrapped_by(5).play(|s| {
        s.save_everywhere();
        s.give_own_store(1, false);
        s.give_store_of(1, 3);
        s.give_own_store(4, false);
        s.replace_object("none", None);
        s.create("other");
        s.wait(secs(30));
        let leader = s.leader(METADATA);
        let has_moved = s.comes_true(secs(20), |world| world.leader_of(METADATA) != Some(leader));
        s.expect(Promise::Recovery, !has_moved, "the lead is still being handed round");
        s.nodes().for_each(|node| s.share_store(node));
        s.rolled(P1);
        until_released(s, P1);
        expect_in_store(s, P1);
    });
}

/// An operator who gave that node the leader's endpoint would have files released to the replica.
#[test]
fn status_does_not_blame_the_one_voter_that_is_up_for_its_leaders_replica_of_the_bucket() {
    without_pages(3, 1).play(|s| {
        s.save_everywhere();
        s.wait(secs(2));
        let leader = s.leader(METADATA);
        s.kill((leader + 1) % 3);
        s.give_own_store(leader, false);
        s.replace_object("none", None);
        s.wait(secs(8));
        let said = s.problems().unwrap();
        let is_fair = said.iter().any(|it| it.contains("either may see a replica of the bucket"));
        s.expect(Promise::Recovery, is_fair, format_args!("the status says {said:?}"));
        s.share_store(leader);
    });
}

/// The leader asks it only once one of its uploads has gone astray.
#[test]
fn a_holder_that_is_no_voter_and_sees_a_replica_of_the_bucket_is_passed_over() {
    without_pages(7, 14).with_stream(|it| it.replicas = 1).play(|s| {
        s.save_everywhere();
        let (voters, ids) = (s.nodes_of(s.map().voters()), (1..=14).map(PartitionId));
        let held = ids.map(|id| (id, s.members::<1>(id)[0])).find(|(_, node)| !voters.contains(node));
        let (id, stray) = held.expect("every node has some");
        s.give_own_store(stray, false);
        s.replace_object("none", None);
        s.rolled(id);
        s.wait(secs(4));
        let before = s.map().last_attempt();
        s.wait(secs(4));
        s.expect(Promise::Recovery, s.map().last_attempt() == before, "it is uploaded again and again");
        s.share_store(stray);
        until_released(s, id);
        expect_in_store(s, id);
    });
}

/// Each holder is the stray in turn, so one of them is the first choice.
#[test]
fn a_holder_that_sees_a_replica_of_the_bucket_is_not_given_every_upload() {
    for (is_old, place) in [(false, 1), (false, 2), (true, 1), (true, 2)] {
        let scenario = if is_old { of_the_last_release(without_pages(3, 1)) } else { without_pages(3, 1) };
        scenario.variant(format!("old: {is_old}, {place}")).play(|s| {
            s.save_everywhere();
            let stray = (s.leader(METADATA) + place) % 3;
            s.give_own_store(stray, false);
            s.replace_object("none", None);
            s.rolled(P1);
            expect_archived_past_a_stray(s, &[P1], is_old, secs(40));
            s.share_store(stray);
        });
    }
}

/// The leader uploads only once it has found that the other cannot.
#[test]
fn archiving_goes_on_while_the_only_other_holder_sees_a_replica_of_the_bucket() {
    without_pages(3, 1).with_stream(|it| it.replicas = 2).play(|s| {
        s.save_everywhere();
        let (leader, holders) = (s.leader(METADATA), s.members::<2>(P1));
        s.assume(holders.contains(&leader));
        let stray = s.cast_one(holders.into_iter().filter(|it| *it != leader));
        s.give_own_store(stray, false);
        s.replace_object("none", None);
        s.rolled(P1);
        expect_archived_past_a_stray(s, &[P1], false, secs(40));
        s.share_store(stray);
    });
}

/// The lots must bring neither a release to the leader's replica nor a backlog that outlasts it.
#[test]
fn late_partitions_are_not_released_to_a_replica_of_the_bucket_that_only_the_leader_sees() {
    for is_old in [false, true] {
        let scenario = if is_old { of_the_last_release(without_pages(3, 6)) } else { without_pages(3, 6) };
        scenario.variant(format!("old: {is_old}")).play(|s| {
            s.save_everywhere();
            let leader = s.leader(METADATA);
            s.give_own_store(leader, false);
            s.replace_object("none", None);
            let ids = (1..=6).map(PartitionId);
            ids.clone().for_each(|id| _ = s.rolled(id));
            s.wait(secs(30));
            s.share_store(leader);
            for id in ids {
                until_released(s, id);
                expect_in_store(s, id);
            }
        });
    }
}

/// Each waits for its parent, so one that the stray kept would hold up all the rest.
#[test]
fn a_long_lineage_is_archived_past_a_holder_that_sees_a_replica_of_the_bucket() {
    for (is_old, place) in [(false, 1), (false, 2), (true, 1), (true, 2)] {
        let scenario = if is_old { of_the_last_release(without_pages(3, 1)) } else { without_pages(3, 1) };
        scenario.variant(format!("old: {is_old}, {place}")).play(|s| {
            let stray = (s.leader(METADATA) + place) % 3;
            s.give_own_store(stray, false);
            s.replace_object("none", None);
            let mut ids = vec![P1];
            for last in 0..20 {
                s.save_everywhere();
                ids.push(s.rolled(ids[last]));
            }
            ids.pop();
            expect_archived_past_a_stray(s, &ids, is_old, secs(60));
            s.share_store(stray);
        });
    }
}

#[test]
fn one_other_voter_is_enough_for_the_second_look() {
    for (nodes, fault) in
        [3, 5].into_iter().flat_map(|n| ["dead", "hung", "empty", "replica"].map(|it| (n, it)))
    {
        archiving(nodes, 1).variant(format!("{nodes}, {fault}")).play(|s| {
            s.save_everywhere();
            let (leader, voters) = (s.leader(METADATA), s.nodes_of(s.map().voters()));
            let other = s.cast_one(voters.into_iter().filter(|it| *it != leader));
            let child = s.rolled(P1);
            s.rolled(child);
            s.replace_object("none", None);
            match fault {
                "dead" => s.kill(other),
                "hung" => s.hang_store_for(other),
                _ => s.give_own_store(other, fault == "empty"),
            }
            if fault == "replica" {
                let is_archived = s.comes_true(secs(60), |world| world.map().is_archived(child));
                s.expect(Promise::Recovery, is_archived, "archiving has stopped");
                s.share_store(other);
            }
            let is_paged = s.comes_true(secs(60), |world| world.map().page_of(P1).is_some());
            s.expect(Promise::Recovery, is_paged, "archiving has stopped");
            let page = Name::Page(s.map().page_of(P1).unwrap()).to_string();
            s.expect(Promise::Saved, s.objects_in("pages/").contains(&page), "the page is not in the store");
            s.share_store(other);
        });
    }
}

/// Returns the voter that still sees the real one.
fn give_two_voters_a_replica_of_the_bucket(s: &mut Stage) -> usize {
    let leader = s.leader(METADATA);
    s.give_own_store(leader, false);
    s.give_store_of(leader, (leader + 1) % 3);
    s.replace_object("none", None);
    (leader + 2) % 3
}

/// To the nodes this is the same as one follower that sees a replica.
#[test]
fn nothing_is_released_to_a_replica_of_the_bucket_that_the_leader_and_another_voter_see() {
    for loses_leader in [false, true] {
        archiving(3, 1).variant(format!("loses its leader: {loses_leader}")).play(|s| {
            s.save_everywhere();
            give_two_voters_a_replica_of_the_bucket(s);
            s.rolled(P1);
            s.until("they have archived it", |world| world.map().is_archived(P1));
            if loses_leader {
                s.wait(secs(3));
                let leader = s.leader(METADATA);
                s.kill(leader);
                s.start(leader);
            }
            expect_kept_until_voters_agree(s, &[P1]);
        });
    }
}

#[test]
fn files_are_released_again_once_the_voter_that_sees_another_store_is_stopped() {
    without_pages(3, 1).play(|s| {
        s.save_everywhere();
        let stray = (s.leader(METADATA) + 1) % 3;
        s.give_own_store(stray, false);
        s.replace_object("none", None);
        s.rolled(P1);
        s.until("it is archived", |world| world.map().is_archived(P1));
        s.kill(stray);
        let is_released = s.comes_true(secs(40), |world| world.is_released(P1));
        s.expect(Promise::Recovery, is_released, "a dead voter holds releases up");
        expect_in_store(s, P1);
        s.share_store(stray);
    });
}

/// It would wait for a release that does not come.
#[test]
fn a_holder_that_leaves_while_a_voter_sees_another_store_passes_its_file_on() {
    without_pages(5, 5).play(|s| {
        s.save_everywhere();
        let (leader, voters) = (s.leader(METADATA), s.nodes_of(s.map().voters()));
        let stray = s.cast_one(voters.iter().copied().filter(|it| *it != leader));
        let leaver = s.cast_one(s.nodes().filter(|it| !voters.contains(it)));
        let id = (1..=5).map(PartitionId).find(|id| s.members::<3>(*id).contains(&leaver)).unwrap();
        s.give_own_store(stray, false);
        s.replace_object("none", None);
        s.rolled(id);
        s.until("it is archived", |world| world.map().is_archived(id));
        let leaver_id = s.id_of(leaver).unwrap();
        s.administer(AdminChange::Drain(Host::Node(leaver).address()));
        let has_left = s.comes_true(secs(30), |world| !world.map().should_hold(leaver_id, id));
        s.expect(Promise::Recovery, has_left, "its drain does not end");
        expect_kept_until_voters_agree(s, &[id]);
    });
}

/// Every node that is up gets just the answers that it would from the real store.
#[test]
#[should_panic(expected = "is released, and is not in the store")]
fn known_issue_files_are_released_to_a_replica_of_the_bucket_that_every_voter_which_is_up_sees() {
    without_pages(3, 1).play(|s| {
        s.save_everywhere();
        let third = give_two_voters_a_replica_of_the_bucket(s);
        s.rolled(P1);
        s.kill(third);
        until_released(s, P1);
        expect_in_store(s, P1);
    });
}
