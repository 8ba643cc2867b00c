//! Nodes find that they see different stores. Archiving goes on, and files are kept while either may be the real one.

use std::time::Duration;

use tidelog_protocol::wire::AdminChange;
use tidelog_protocol::{ClusterId, PartitionId};
use tidelog_sim::Service;
use tidelog_tiering::Name;

use crate::closing::replace_and_reopen;
use crate::object_store::{archiving, until_released};
use crate::other_stores::{expect_in_store, without_pages};
use crate::script::*;

/// Nothing tells which voters see the real store, so these are kept until all do. Then they must go within `limit`.
#[track_caller]
fn expect_kept_until_voters_agree(s: &mut Stage, ids: &[PartitionId], limit: Duration) {
    let is_released = s.comes_true(secs(10), |world| ids.iter().any(|id| world.is_released(*id)));
    s.expect(Promise::Saved, !is_released, "it is released while voters see different stores");
    s.nodes().for_each(|node| s.share_store(node));
    let are_released = s.comes_true(limit, |world| ids.iter().all(|id| world.is_released(*id)));
    s.expect(Promise::Recovery, are_released, "files are kept though the voters agree");
    ids.iter().for_each(|id| expect_in_store(s, *id));
}

/// While a follower sees a replica of the bucket, these reach the real store within `limit`. They are released in
/// what is left of `limit`, once the follower is mended.
#[track_caller]
fn expect_archived_past_a_stray(s: &mut Stage, ids: &[PartitionId], limit: Duration) {
    let deadline = s.now() + limit;
    let are_done = s.comes_true(limit, |world| ids.iter().all(|id| world.map().is_archived(*id)));
    s.expect(Promise::Recovery, are_done, "archiving has stopped");
    ids.iter().for_each(|id| expect_in_store(s, *id));
    expect_kept_until_voters_agree(s, ids, deadline - s.now());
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
    for (nodes, place) in [(3, 0), (3, 1), (5, 0)] {
        let scenario = without_pages(nodes, 6).variant(format!("{place} of {nodes}"));
        scenario.play(|s| {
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
    let scenario = without_pages(3, 1).with_stream(|it| it.local_retention = secs(3600));
    scenario.play(|s| {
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
        let is_there =
            |it: &World| it.object_of(P1).is_some_and(|name| it.objects_in("data/").contains(&name));
        let is_mended = s.comes_true(secs(10), |world| world.map().is_archived(P1) && is_there(world));
        s.expect(Promise::Saved, is_mended, "it is called archived, and a restore would lack it");
    });
}

/// That is sooner than the look which comes in every twelfth round.
#[test]
fn what_was_archived_in_a_replica_of_the_bucket_is_missed_as_soon_as_the_voters_agree() {
    let scenario = without_pages(3, 1).with_stream(|it| it.local_retention = secs(3600));
    scenario.with_nodes(|config| config.control.catalogue_every = secs(1)).play(|s| {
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
        s.nodes().for_each(|node| s.share_store(node));
        let is_missed = s.comes_true(secs(6), |world| world.object_of(P1) != name);
        s.expect(Promise::Saved, is_missed, "it is called archived, and a restore would lack it");
    });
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
    for place in [1, 2] {
        let scenario = without_pages(3, 1);
        scenario.variant(format!("{place}")).play(|s| {
            s.save_everywhere();
            let stray = (s.leader(METADATA) + place) % 3;
            s.give_own_store(stray, false);
            s.replace_object("none", None);
            s.rolled(P1);
            expect_archived_past_a_stray(s, &[P1], secs(40));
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
        expect_archived_past_a_stray(s, &[P1], secs(40));
        s.share_store(stray);
    });
}

/// The lots must bring neither a release to the leader's replica nor a backlog that outlasts it.
#[test]
fn late_partitions_are_not_released_to_a_replica_of_the_bucket_that_only_the_leader_sees() {
    let scenario = without_pages(3, 6);
    scenario.play(|s| {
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

/// Each waits for its parent, so one that the stray kept would hold up all the rest.
#[test]
fn a_long_lineage_is_archived_past_a_holder_that_sees_a_replica_of_the_bucket() {
    for place in [1, 2] {
        let scenario = without_pages(3, 1);
        scenario.variant(format!("{place}")).play(|s| {
            let stray = (s.leader(METADATA) + place) % 3;
            s.give_own_store(stray, false);
            s.replace_object("none", None);
            let mut ids = vec![P1];
            for last in 0..20 {
                s.save_everywhere();
                ids.push(s.rolled(ids[last]));
            }
            ids.pop();
            expect_archived_past_a_stray(s, &ids, secs(60));
            s.share_store(stray);
        });
    }
}

#[test]
fn one_other_voter_is_enough_to_archive_and_all_are_needed_to_release() {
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
            let mut deadline = s.now() + secs(60);
            let is_archived = s.comes_true(secs(60), |world| world.map().is_archived(child));
            s.expect(Promise::Recovery, is_archived, "archiving has stopped");
            s.wait(secs(10));
            deadline = deadline + secs(10);
            let votes = s.nodes_of(s.map().voters()).contains(&other);
            s.expect(
                Promise::Saved,
                !(votes && s.is_released(child)),
                "it is released without a voter's word",
            );
            s.share_store(other);
            if fault == "dead" {
                s.start(other);
            }
            let is_paged = s.comes_true(deadline - s.now(), |world| world.map().page_of(P1).is_some());
            s.expect(Promise::Recovery, is_paged, "archiving has stopped");
            let page = Name::Page(s.map().page_of(P1).unwrap()).to_string();
            s.expect(Promise::Saved, s.objects_in("pages/").contains(&page), "the page is not in the store");
            s.share_store(other);
        });
    }
}

/// Returns the voter that still sees the real one.
pub fn give_two_voters_a_replica_of_the_bucket(s: &mut Stage) -> usize {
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
            expect_kept_until_voters_agree(s, &[P1], secs(60));
        });
    }
}

/// The replica answers sooner, so the second look is over before the third voter has said what it finds.
#[test]
fn a_new_leader_waits_to_hear_from_the_voter_that_sees_the_real_store() {
    without_pages(3, 1).play(|s| {
        s.save_everywhere();
        let third = give_two_voters_a_replica_of_the_bucket(s);
        s.rolled(P1);
        s.until("they have archived it", |world| world.map().is_archived(P1));
        s.set_store(Service { delay: ms(100), ..Service::GOOD });
        s.wait(secs(3));
        let leader = s.leader(METADATA);
        s.kill(leader);
        s.start(leader);
        s.wait(secs(3));
        let successor = s.leader(METADATA);
        s.assume(successor != third);
        expect_kept_until_voters_agree(s, &[P1], secs(60));
    });
}

#[test]
fn a_brief_failure_of_the_real_store_does_not_end_the_dispute() {
    without_pages(3, 1).play(|s| {
        s.save_everywhere();
        give_two_voters_a_replica_of_the_bucket(s);
        s.rolled(P1);
        s.until("they have archived it", |world| world.map().is_archived(P1));
        s.wait(secs(3));
        s.set_store(Service::DOWN);
        s.wait(ms(700));
        s.set_store(Service::GOOD);
        expect_kept_until_voters_agree(s, &[P1], secs(60));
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
        expect_kept_until_voters_agree(s, &[id], secs(60));
    });
}

/// A salvage of the old nodes' files may yet be wanted.
#[test]
fn a_voter_that_sees_the_store_of_the_clusters_heir_holds_releases_up() {
    without_pages(3, 1).losing_records().play(|s| {
        s.save_everywhere();
        s.wait(secs(1));
        let third = give_two_voters_a_replica_of_the_bucket(s);
        let cluster = ClusterId(7);
        replace_and_reopen(s, third, cluster);
        s.connect_operator(None);
        s.rolled(P1);
        let is_released = s.comes_true(secs(10), |world| world.is_released(P1));
        s.expect(Promise::Saved, !is_released, "it is released to the replica");
        s.nodes().for_each(|node| s.share_store(node));
        s.until("it knows", |world| world.map().replaced_by() == Some(cluster));
    });
}

/// A catalogue names only the last cluster that had the store, so this one could pass for an unrelated cluster's.
#[test]
fn no_file_is_released_to_a_replica_of_the_bucket_once_the_real_store_has_been_restored_twice() {
    without_pages(3, 1).losing_records().play(|s| {
        s.save_everywhere();
        s.wait(secs(1));
        let third = give_two_voters_a_replica_of_the_bucket(s);
        [7, 8].map(ClusterId).into_iter().for_each(|cluster| replace_and_reopen(s, third, cluster));
        s.connect_operator(None);
        s.rolled(P1);
        let is_released = s.comes_true(secs(10), |world| world.is_released(P1));
        s.expect(Promise::Saved, !is_released, "it is released to the replica");
        s.nodes().for_each(|node| s.share_store(node));
    });
}
