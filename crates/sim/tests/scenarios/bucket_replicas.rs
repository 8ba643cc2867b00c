//! The metadata leader finds a replica of the bucket at the store's URL, and nothing may come to rest on that.

use tidelog_protocol::{ClusterId, HashRange, PartitionId};
use tidelog_sim::{Progress, Service};
use tidelog_tiering::Name;

use crate::closing::replace_and_reopen;
use crate::object_store::{archiving, until_released};
use crate::other_stores::{expect_in_store, without_pages};
use crate::script::*;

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
        let is_released = s.comes_true(secs(60), |world| world.is_released(id));
        s.expect(Promise::Recovery, is_released, format_args!("p{id} is never released"));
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
            let cluster = ClusterId(7);
            replace_and_reopen(s, (leader + 1) % 3, cluster);
            let before = s.store_version();
            s.share_store(leader);
            s.create("last");
            s.wait(secs(4));
            s.expect(Promise::Saved, s.store_version() == before, "the old cluster has changed the store");
            s.until("it knows", |world| world.map().replaced_by() == Some(cluster));
        },
    );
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
