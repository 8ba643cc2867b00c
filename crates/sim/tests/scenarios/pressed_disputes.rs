//! Full disks and a large map end the wait for a voter that is away, but not for one that sees another store.

use tidelog_protocol::wire::AdminChange;
use tidelog_protocol::{ClusterId, PartitionId};
use tidelog_sim::Service;

use crate::closing::replace_and_reopen;
use crate::other_stores::without_pages;
use crate::script::*;
use crate::store_disputes::give_two_voters_a_replica_of_the_bucket;

/// A voter has six rounds to answer, which is 12 s here.
fn scenario() -> Scenario {
    without_pages(3, 1).with_nodes(|config| config.control.catalogue_every = secs(2))
}

/// Gives the voter that sees the real store.
fn archive_in_a_replica(s: &mut Stage, meanwhile: impl FnOnce(&mut Stage, usize)) -> usize {
    (0..300).for_each(|van| _ = s.save(Reading { padding_bytes: 1000, ..Van(van % 8).into() }));
    let third = give_two_voters_a_replica_of_the_bucket(s);
    meanwhile(s, third);
    s.rolled(P1);
    let is_archived = s.comes_true(secs(30), |world| world.map().is_archived(P1));
    s.assume(is_archived);
    s.wait(secs(5));
    s.nodes().for_each(|node| s.fill_disk(node, 24 << 10));
    third
}

#[track_caller]
fn expect_kept_and_mend(s: &mut Stage) {
    let is_released = s.comes_true(secs(6), |world| world.is_released(P1));
    s.expect(Promise::Saved, !is_released, "it is released to the replica");
    s.nodes().for_each(|node| s.repair_disk(node));
    s.set_store(Service::GOOD);
    s.nodes().for_each(|node| s.share_store(node));
}

/// After its restart the third says that it cannot use the store, and so counts as away.
fn lose_the_real_store(has_election: bool) {
    scenario().play(|s| {
        let third = archive_in_a_replica(s, |_, _| {});
        s.wait(secs(2));
        s.set_store(Service::DOWN);
        let leader = s.leader(METADATA);
        for node in [third, leader].into_iter().take(1 + usize::from(has_election)) {
            s.kill(node);
            s.start(node);
            s.wait(secs(1));
        }
        let leader = s.leader(METADATA);
        s.assume(leader != third);
        expect_kept_and_mend(s);
    });
}

#[test]
fn a_brief_failure_of_the_real_store_does_not_end_the_dispute_on_full_disks() {
    lose_the_real_store(false);
}

#[test]
fn a_new_leader_with_full_disks_waits_to_hear_from_the_voter_that_sees_the_real_store() {
    lose_the_real_store(true);
}

#[test]
fn a_voter_that_sees_the_store_of_the_clusters_heir_holds_releases_up_on_full_disks() {
    scenario().losing_records().play(|s| {
        let cluster = ClusterId(7);
        archive_in_a_replica(s, |s, third| {
            s.wait(secs(1));
            replace_and_reopen(s, third, cluster);
            s.connect_operator(None);
            s.wait(secs(14));
        });
        expect_kept_and_mend(s);
        s.wait(secs(5));
        s.until("it knows", |world| world.map().replaced_by() == Some(cluster));
    });
}

/// It would wait for a release that does not come. The map has over an eighth of this memory.
#[test]
fn a_holder_that_leaves_during_a_dispute_passes_its_file_on_though_the_map_is_large() {
    without_pages(5, 5).with_nodes(|node| node.control.memory_bytes = 150_000).play(|s| {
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
        s.expect(Promise::Saved, !s.is_released(id), "it is released while voters disagree");
        s.share_store(stray);
    });
}
