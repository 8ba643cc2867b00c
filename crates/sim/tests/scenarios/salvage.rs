//! A restore from salvaged folders keeps a prefix of each key, and says what it may have lost.

use tidelog_control::Standing;
use tidelog_protocol::wire::{AdminChange, AdminRequest, Nonce, Request};
use tidelog_protocol::{Credential, CredentialId, PartitionId};
use tidelog_sim::{Damage, Restoration, Service, World};
use tidelog_storage::{Disk, FileName, MemoryDisk};

use crate::object_store::archiving;
use crate::script::*;

fn disaster(nodes: usize, partitions: u32) -> Scenario {
    archiving(nodes, partitions).losing_records()
}

fn cut_all_power(s: &mut Stage) {
    s.nodes().for_each(|node| s.cut_power(node));
}

/// The nodes keep their folders, so they can be started again.
#[track_caller]
fn save_and_salvage_all(s: &mut Stage) {
    s.save_everywhere();
    cut_all_power(s);
    s.nodes().for_each(|node| s.salvage_and_keep(node).unwrap());
}

#[track_caller]
fn go_on_and_be_lost(s: &mut Stage) {
    s.nodes().for_each(|node| s.start(node));
    s.save_everywhere();
    s.wait(secs(2));
    cut_all_power(s);
}

/// No saved record may be lost.
#[track_caller]
fn restore_everything(s: &mut Stage) {
    s.restore_beside(3);
    s.review_restore(|_| true);
}

/// Saved records may be lost, but only each key's last, and only where the restore says so.
#[track_caller]
fn restore_a_prefix(s: &mut Stage) {
    s.restore_beside(3);
    s.review_restore(|_| false);
}

/// At some steps the merge is decided, and only its parents' logs say so.
#[test]
fn salvaging_two_folders_of_three_in_the_middle_of_a_merge_loses_nothing() {
    for step in Step::ALL.into_iter().filter(|step| *step != Step::Inheriting) {
        disaster(3, 2).variant(format!("{step:?}")).play(|s| {
            s.start_traffic();
            let merge = s.merge(P1, P2);
            s.reach(&merge, step);
            cut_all_power(s);
            (0..2).for_each(|node| s.salvage(node).unwrap());
            restore_everything(s);
        });
    }
}

#[test]
fn one_of_two_salvaged_folders_is_behind() {
    disaster(3, 1).play(|s| {
        s.start_traffic();
        s.save_everywhere();
        s.cut_power(0);
        s.save_everywhere();
        (1..3).for_each(|node| s.cut_power(node));
        (0..2).for_each(|node| s.salvage(node).unwrap());
        restore_everything(s);
    });
}

/// Stops every node, with some saved records on nodes 1 and 2 alone. Gives node 1's disk as it was before them.
fn save_without_node_0(s: &mut Stage) -> MemoryDisk {
    s.start_traffic();
    s.save_everywhere();
    s.cut_power(0);
    let backup = s.back_up(1);
    s.save_everywhere();
    (1..3).for_each(|node| s.cut_power(node));
    backup
}

#[test]
fn an_old_copy_of_a_folder_is_salvaged_after_the_folder() {
    disaster(3, 1).play(|s| {
        let backup = save_without_node_0(s);
        let copy = s.clone_machine(1, &backup, Restoration::Blocks);
        [0, 1, copy].into_iter().for_each(|node| s.salvage(node).unwrap());
        restore_everything(s);
    });
}

/// Nothing shows that records are missing, so the restore must say that they may be.
#[test]
fn one_of_two_salvaged_folders_is_from_an_old_snapshot() {
    disaster(3, 1).play(|s| {
        let backup = save_without_node_0(s);
        s.restore(1, &backup, Restoration::Blocks);
        (0..2).for_each(|node| s.salvage(node).unwrap());
        restore_a_prefix(s);
    });
}

/// The folders themselves bear no mark, so only the map can tell.
#[test]
fn a_cluster_goes_on_after_copies_of_its_folders_are_salvaged() {
    disaster(3, 1).play(|s| {
        s.start_traffic();
        s.save_everywhere();
        cut_all_power(s);
        for node in 0..3 {
            let folder = s.back_up(node);
            s.salvage_and_keep(node).unwrap();
            s.restore(node, &folder, Restoration::Blocks);
        }
        go_on_and_be_lost(s);
        restore_a_prefix(s);
    });
}

#[test]
fn a_cluster_goes_on_after_a_salvage_and_is_salvaged_again() {
    disaster(3, 1).play(|s| {
        s.start_traffic();
        for _ in 0..2 {
            s.nodes().for_each(|node| s.start(node));
            save_and_salvage_all(s);
        }
        restore_everything(s);
    });
}

#[test]
fn a_cluster_goes_on_after_a_salvage_and_is_lost_later() {
    disaster(3, 1).play(|s| {
        s.start_traffic();
        save_and_salvage_all(s);
        go_on_and_be_lost(s);
        restore_a_prefix(s);
    });
}

/// Its last record was never saved, and a later leader has saved another at that offset.
#[test]
fn only_a_deposed_leaders_folder_is_salvaged() {
    disaster(3, 1).play(|s| {
        s.save(Van(1));
        let leader = s.leader(P1);
        s.hold(appends(P1).from(leader));
        s.send(Van(1));
        s.wait(ms(100));
        s.cut_power(leader);
        let (gateway, nodes): (_, Vec<_>) = (s.gateway(), s.nodes().map(Host::Node).collect());
        s.cut(&[gateway], &nodes);
        let successor = s.successor(P1, leader);
        let producer = s.write_through(successor);
        let other = s.write(producer, Van(2), None).unwrap();
        s.saved(other);
        cut_all_power(s);
        s.salvage(leader).unwrap();
        restore_a_prefix(s);
    });
}

/// No catalogue shows that the nodes have run again.
#[test]
fn a_cluster_goes_on_after_a_salvage_and_is_lost_before_its_next_catalogue() {
    disaster(3, 1).play(|s| {
        s.start_traffic();
        save_and_salvage_all(s);
        s.hold_store_requests("catalogue/", secs(60));
        s.nodes().for_each(|node| s.start(node));
        s.save_everywhere();
        cut_all_power(s);
        s.set_store(Service::GOOD);
        restore_a_prefix(s);
    });
}

/// The parent seems to have a majority, and its child has later records of the same vans.
#[test]
fn an_old_folder_shortens_a_parent_whose_child_has_opened() {
    for is_merge in [false, true] {
        disaster(7, 2).variant(format!("merge: {is_merge}")).play(|s| {
            s.save_everywhere();
            let [lost, old, behind] = s.members(P2);
            s.cut_power(behind);
            let backup = s.back_up(old);
            s.save_everywhere();
            s.hold(outcomes());
            let reshard = if is_merge { s.merge(P1, P2) } else { s.roll(P2) };
            s.reach(&reshard, Step::Opened);
            s.save_everywhere();
            s.assume(s.map().intent_of(P2).is_some());
            cut_all_power(s);
            s.restore(old, &backup, Restoration::Blocks);
            s.nodes().filter(|node| *node != lost).for_each(|node| s.salvage(node).unwrap());
            restore_a_prefix(s);
        });
    }
}

/// Stops every node, and salvages those of `kept`'s replicas that have none of `lost`. They must be a majority.
fn salvage_only(s: &mut Stage, kept: &[usize], lost: &[PartitionId]) {
    let has_lost = |node| lost.iter().any(|id| s.replicas_of((*id).into()).any(|(it, _)| it == node));
    let salvaged: Vec<_> = kept.iter().copied().filter(|node| !has_lost(*node)).collect();
    s.assume(salvaged.len() >= 2);
    cut_all_power(s);
    salvaged.into_iter().for_each(|node| s.salvage(node).unwrap());
}

/// No salvaged log shows the seal, so the merge is rolled back. But the child has saved the frozen parent's vans.
#[test]
fn only_the_frozen_parent_of_a_merge_is_salvaged() {
    disaster(9, 2).play(|s| {
        s.save_everywhere();
        let members = s.members::<3>(P2);
        s.hold(outcomes().or(signals!(Decided)));
        let merge = s.merge(P1, P2);
        s.reach(&merge, Step::Opened);
        s.write_through(members[0]);
        for van in [s.van_in(P1), s.van_in(P2)] {
            s.save(van);
        }
        salvage_only(s, &members, &[P1, merge.child()]);
        restore_a_prefix(s);
    });
}

/// A follower takes the seal from its leader, whatever its own map has.
#[test]
fn no_salvaged_map_knows_of_the_reshard_that_sealed_a_log() {
    disaster(9, 1).play(|s| {
        s.save_everywhere();
        let [_, followers @ ..] = s.members::<3>(P1);
        s.assume(s.replicas_of(METADATA).all(|(node, _)| !followers.contains(&node)));
        s.hold_store_requests("catalogue/", secs(60));
        followers.into_iter().for_each(|node| _ = s.hold(map_news().to(node)));
        s.hold(outcomes());
        let roll = s.roll(P1);
        s.assume(s.nodes_of(&roll.0.children[0].replicas).iter().all(|node| !followers.contains(node)));
        s.reach(&roll, Step::Opened);
        s.save_everywhere();
        salvage_only(s, &followers, &[roll.child()]);
        restore_a_prefix(s);
    });
}

#[test]
fn a_salvage_that_is_withdrawn_leaves_nothing_to_replay() {
    disaster(3, 1).play(|s| {
        let has = |s: &Stage, file| s.nodes().any(|node| s.back_up(node).size(file).unwrap() > 0);
        for _ in 0..2 {
            save_and_salvage_all(s);
            s.assume(has(s, FileName::SetAside(P1)));
            s.nodes().for_each(|node| s.start(node));
            s.expect(Promise::Saved, !has(s, FileName::SetAside(P1)), "records of the log are set aside");
        }
        s.rolled(P1);
        s.wait(secs(20));
        s.expect(Promise::Saved, !has(s, FileName::SetAside(P1)), "records of the file are set aside");
    });
}

#[test]
fn a_salvage_that_is_withdrawn_during_the_seal_of_a_move_leaves_nothing_to_replay() {
    disaster(3, 1).play(|s| {
        let has_any = |s: &Stage| s.nodes().any(|node| !lines(s, node, FileName::SetAside(P1)).is_empty());
        stop_with_a_tail(s);
        for node in s.nodes() {
            let copy = s.back_up(node);
            s.restore(node, &copy, Restoration::Files);
        }
        s.nodes().for_each(|node| s.start(node));
        s.until("its seal has begun", |world| world.map().is_condemned(P1));
        s.wait(ms(5));
        s.assume(matches!(s.map().standing(P1), Standing::Open(_)));
        cut_all_power(s);
        s.nodes().for_each(|node| s.salvage_and_keep(node).unwrap());
        s.assume(has_any(s));
        s.nodes().for_each(|node| s.start(node));
        s.wait(secs(20));
        s.expect(Promise::Saved, !has_any(s), "records of the log are set aside");
    });
}

fn lines(s: &Stage, node: usize, file: FileName) -> Vec<Vec<u8>> {
    let bytes = s.back_up(node).read(file, 0, usize::MAX).unwrap();
    bytes.split_inclusive(|byte| *byte == b'\n').map(<[u8]>::to_vec).collect()
}

/// Stops every node, and gives one that does not know its last record to be committed.
fn stop_with_a_tail(s: &mut Stage) -> usize {
    let [_, follower, _] = s.members(P1);
    s.save(Van(1));
    s.wait(secs(2));
    s.save(Van(1));
    cut_all_power(s);
    follower
}

#[test]
fn a_tail_that_is_salvaged_and_withdrawn_twice_is_kept_once() {
    disaster(3, 1).play(|s| {
        let node = stop_with_a_tail(s);
        for _ in 0..2 {
            s.salvage_and_keep(node).unwrap();
            s.assume(lines(s, node, FileName::SetAside(P1)).len() == 1);
            s.start(node);
        }
        s.expect(Promise::Saved, lines(s, node, FileName::Unchecked(P1)).len() == 1, "it is there twice");
        s.nodes().for_each(|node| s.start(node));
    });
}

#[test]
fn a_salvage_that_is_cut_short_leaves_nothing_to_replay() {
    disaster(3, 1).play(|s| {
        let node = stop_with_a_tail(s);
        s.interrupt_salvage(node, |disk| disk.size(FileName::SetAside(P1)).unwrap() > 0).unwrap();
        s.nodes().for_each(|node| s.start(node));
        s.expect(Promise::Saved, lines(s, node, FileName::SetAside(P1)).is_empty(), "the log has those");
    });
}

#[test]
fn a_salvage_whose_marker_is_deleted_leaves_nothing_to_replay() {
    disaster(3, 1).play(|s| {
        let node = stop_with_a_tail(s);
        s.salvage_and_keep(node).unwrap();
        s.assume(!lines(s, node, FileName::SetAside(P1)).is_empty());
        s.damage(node, Some(FileName::Salvaged), Damage::Lose);
        s.nodes().for_each(|node| s.start(node));
        s.expect(Promise::Saved, lines(s, node, FileName::SetAside(P1)).is_empty(), "the log has those");
    });
}

#[test]
fn what_a_restore_has_left_out_stays_set_aside_when_the_old_node_starts_again() {
    disaster(3, 1).play(|s| {
        let node = stop_with_a_tail(s);
        s.salvage_and_keep(node).unwrap();
        s.assume(!lines(s, node, FileName::SetAside(P1)).is_empty());
        restore_a_prefix(s);
        World::start(s.old(), node).unwrap();
        let is_kept = s.old().back_up(node).size(FileName::SetAside(P1)).unwrap() > 0;
        s.expect(Promise::Saved, is_kept, "the file has gone");
        s.old().cut_power(node);
    });
}

#[test]
fn a_salvage_that_is_withdrawn_does_not_outlive_its_stream() {
    disaster(3, 1).play(|s| {
        save_and_salvage_all(s);
        s.nodes().for_each(|node| s.start(node));
        s.until_healthy();
        s.administer(AdminChange::DeleteStream(STREAM.into()));
        let is_swept = s.comes_true(secs(90), |world| world.objects_in("data/").is_empty());
        s.expect(Promise::Recovery, is_swept, "its objects stay");
    });
}

/// The jump passes over their attempts, so they look like those of a history that was superseded.
#[test]
fn a_withdrawn_salvage_goes_with_its_stream_though_the_folders_have_been_moved() {
    disaster(3, 1).play(|s| {
        save_and_salvage_all(s);
        s.nodes().for_each(|node| s.start(node));
        s.until_healthy();
        s.nodes().for_each(|node| s.kill(node));
        for node in s.nodes() {
            let copy = s.back_up(node);
            s.restore(node, &copy, Restoration::Files);
        }
        s.nodes().for_each(|node| s.start(node));
        s.wait(secs(5));
        s.administer(AdminChange::TakeOverStore);
        s.until_healthy();
        s.administer(AdminChange::DeleteStream(STREAM.into()));
        let is_swept = s.comes_true(secs(90), |world| world.objects_in("data/").is_empty());
        s.expect(Promise::Recovery, is_swept, "its objects stay");
    });
}

#[test]
fn a_salvage_mends_a_damaged_object_from_its_file() {
    disaster(3, 1).with_stream(|it| it.local_retention = secs(3600)).play(|s| {
        s.save_everywhere();
        s.rolled(P1);
        s.wait(secs(5));
        cut_all_power(s);
        let name = s.object_of(P1).unwrap();
        let whole = s.replace_object(&name, None);
        s.replace_object(&name, Some(whole.iter().map(|byte| byte ^ 1).collect()));
        s.salvage(0).unwrap();
        let is_mended = s.replace_object(&name, Some(whole.clone())) == whole;
        s.expect(Promise::Saved, is_mended, "the object is still damaged");
        restore_a_prefix(s);
    });
}

/// Nothing shows when the copies were made, so the restore must still say that records may be lost.
#[test]
fn a_salvage_of_copies_of_every_folder_keeps_the_last_records() {
    for failed_tries in [0, 1] {
        disaster(3, 1).variant(format!("failed tries: {failed_tries}")).play(|s| {
            s.save_everywhere();
            let last = s.send(Van(1));
            s.saved(last);
            let saved = s.place(last).unwrap().offset + 1;
            cut_all_power(s);
            for node in s.nodes() {
                let copy = s.back_up(node);
                s.restore(node, &copy, Restoration::Files);
                (0..failed_tries).for_each(|_| s.fail_to_withdraw(node));
                s.salvage(node).unwrap();
            }
            restore_everything(s);
            let is_told = s.restored().is_some_and(|it| it.losses.iter().any(|it| !it.has_majority));
            s.expect(Promise::Saved, is_told, "it takes the copies for current");
            let listed_from = s.restored().unwrap().losses[0].from;
            s.expect(Promise::Saved, listed_from >= saved, "it lists as lost what it has kept");
        });
    }
}

/// The deposed leader's last record is in no other copy, and a later leader has saved another at that offset.
#[test]
fn a_tail_that_only_one_of_three_old_copies_has_is_not_kept() {
    disaster(3, 1).play(|s| {
        s.save(Van(1));
        let leader = s.leader(P1);
        s.hold(appends(P1).from(leader));
        s.send(Van(1));
        s.wait(ms(100));
        let copies = Vec::from_iter(s.nodes().map(|node| s.back_up(node)));
        s.cut_power(leader);
        let (gateway, nodes): (_, Vec<_>) = (s.gateway(), s.nodes().map(Host::Node).collect());
        s.cut(&[gateway], &nodes);
        let successor = s.successor(P1, leader);
        let producer = s.write_through(successor);
        let other = s.write(producer, Van(2), None).unwrap();
        s.saved(other);
        cut_all_power(s);
        for node in s.nodes() {
            s.restore(node, &copies[node], Restoration::Files);
            s.salvage(node).unwrap();
        }
        s.restore_beside(3);
        let is_cut = s.restored().unwrap().losses.iter().any(|it| it.from <= 1);
        s.expect(Promise::Saved, is_cut, "it takes the deposed leader's record for committed");
        s.review_restore(|_| false);
    });
}

#[test]
fn a_salvage_of_a_backup_that_was_taken_node_by_node_keeps_the_start_of_a_sealed_partition() {
    disaster(5, 1).losing_records().play(|s| {
        let id = crate::late_nodes::roll_until(s, P1, |on| !on.contains(&0));
        let holders: [_; 3] = s.members(id);
        s.save(Van(1));
        let early = crate::histories::back_up(s);
        s.save(Van(1));
        s.hold_store_requests("", secs(3600));
        s.rolled(id);
        let late = crate::histories::back_up(s);
        cut_all_power(s);
        s.calm();
        for node in s.nodes() {
            s.restore(
                node,
                if holders.contains(&node) { &early[node] } else { &late[node] },
                Restoration::Files,
            );
            s.salvage(node).unwrap();
        }
        s.restore_beside(3);
        crate::forced_seals::expect_end(s, id, 1);
        let is_listed = s.restored().unwrap().losses.iter().any(|it| it.from == 1);
        s.expect(Promise::Saved, is_listed, "the loss is not listed from there");
    });
}

/// Of the two that had the last record, one has an entry of the next term.
#[test]
fn a_salvage_of_copies_from_just_after_an_election_keeps_the_last_record() {
    disaster(3, 1).play(|s| {
        let [leader, _, behind] = s.members(P1);
        s.write_through(leader);
        s.hold(appends(P1).to(behind));
        s.save(Van(1));
        s.kill(leader);
        s.wait(secs(2));
        cut_all_power(s);
        for node in s.nodes() {
            let copy = s.back_up(node);
            s.restore(node, &copy, Restoration::Files);
            s.salvage(node).unwrap();
        }
        restore_everything(s);
    });
}

/// The two that had the last record are a majority, but one of them is missing.
/// It shows a limit: docs/limits.md#a-salvage-of-copied-folders
#[test]
#[should_panic(expected = "is not restored")]
fn known_issue_copies_of_two_folders_of_which_one_is_behind_leave_the_last_record_out() {
    disaster(3, 1).play(|s| {
        let [_, follower, behind] = s.members(P1);
        s.cut_power(behind);
        s.save(Van(1));
        cut_all_power(s);
        for node in [follower, behind] {
            let copy = s.back_up(node);
            s.restore(node, &copy, Restoration::Files);
            s.salvage(node).unwrap();
        }
        restore_everything(s);
    });
}

#[test]
fn an_object_from_before_the_upgrade_is_made_again_by_a_salvage() {
    disaster(0, 0).on_sample("archived-and-kept-2").play(|s| {
        crate::migration::migrate(s);
        s.wait(secs(5));
        cut_all_power(s);
        let name = s.object_of(P1).unwrap();
        let whole = s.replace_object(&name, None);
        s.salvage(0).unwrap();
        let is_mended = s.replace_object(&name, Some(whole.clone())) == whole;
        s.expect(Promise::Saved, is_mended, "the object is still missing");
        s.restore_beside(3);
    });
}

/// One partition is archived by its node, and then mended by a salvage. Its children are only salvaged.
#[test]
fn objects_in_columns_are_mended_salvaged_and_restored() {
    crate::object_store::in_columns(disaster(3, 1)).with_stream(|it| it.local_retention = secs(3600)).play(
        |s| {
            s.start_traffic();
            s.wait(secs(2));
            let split = s.split(P1);
            s.succeeds(&split);
            s.until("the parent is archived", |it| it.map().is_archived(P1));
            s.wait(secs(1));
            cut_all_power(s);
            let name = s.object_of(P1).unwrap();
            s.replace_object(&name, None);
            s.nodes().for_each(|node| s.salvage(node).unwrap());
            restore_everything(s);
            s.expect(Promise::Saved, s.object_of(P1) == Some(name), "the same file has made another object");
        },
    );
}

/// Longer chunks make another object of the same file, as a later release's format does.
#[test]
fn an_object_that_cannot_be_made_again_is_salvaged_under_a_new_name() {
    let scenario = disaster(3, 1).with_nodes(|it| it.tiering.chunk_bytes = 128);
    scenario.with_stream(|it| it.local_retention = secs(3600)).play(|s| {
        (0..3).for_each(|_| s.save_everywhere());
        s.rolled(P1);
        s.wait(secs(5));
        cut_all_power(s);
        let name = s.object_of(P1).unwrap();
        s.replace_object(&name, None);
        for node in s.nodes() {
            s.reconfigure(node, |it| it.tiering.chunk_bytes = 1 << 20);
            s.salvage(node).unwrap();
        }
        restore_everything(s);
        s.expect(Promise::Saved, s.object_of(P1) != Some(name), "another object has taken its name");
    });
}

#[test]
fn a_revocation_just_before_every_node_dies_is_salvaged() {
    disaster(3, 1).on_seeds(4).play(|s| {
        let (id, (grants, quota)) = (CredentialId(1), Default::default());
        s.administer(AdminChange::Issue(Credential { quota, ..Credential::new(id, "leaked", grants) }));
        s.wait(secs(3));
        let leader = s.leader(METADATA);
        // The answer would come only once every node has it.
        s.change(AdminChange::Revoke(id));
        assert!(s.run_until(secs(5), |s| s.node(leader).is_some_and(|it| it.map().is_revoked(id))).unwrap());
        cut_all_power(s);
        s.nodes().filter(|node| *node != leader).for_each(|node| s.salvage(node).unwrap());
        s.restore_beside(3);
        s.expect(Promise::Saved, s.map().is_revoked(id), "the credential is valid again");
    });
}

/// The change is confirmed, and only the metadata group's logs have it on disk.
fn salvage_a_last_change(scenario: Scenario) {
    scenario.on_seeds(4).play(|s| {
        s.wait(secs(3));
        let (id, leader, (grants, quota)) = (CredentialId(1), s.leader(METADATA), Default::default());
        let issue = AdminChange::Issue(Credential { quota, ..Credential::new(id, "new", grants) });
        s.ask(Request::Admin(AdminRequest::Change(Nonce(7), issue, None))).unwrap().unwrap();
        cut_all_power(s);
        s.nodes().filter(|node| *node != leader).for_each(|node| s.salvage(node).unwrap());
        s.restore_beside(3);
        s.expect(Promise::Saved, s.map().credential(id).is_some(), "a confirmed change is lost");
    });
}

#[test]
fn any_change_just_before_every_node_dies_is_salvaged() {
    salvage_a_last_change(disaster(3, 1));
}

#[test]
fn a_salvage_of_release_0_3s_folders_keeps_a_change_of_the_last_moment() {
    disaster(0, 0).on_sample("last-change-4").on_seeds(4).play(|s| {
        let leader = s.cast[0];
        s.nodes().filter(|node| *node != leader).for_each(|node| s.salvage(node).unwrap());
        s.restore_beside(3);
        s.expect(Promise::Saved, s.map().credential(CredentialId(1)).is_some(), "a confirmed change is lost");
    });
}
