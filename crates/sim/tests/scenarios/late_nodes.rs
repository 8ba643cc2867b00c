//! A backup is put back while other nodes keep their later folders, or is started beside the live cluster.

use std::time::Duration;

use tidelog_control::Standing;
use tidelog_node::{Gist, Purpose};
use tidelog_protocol::wire::{
    AdminChange, AdminRequest, AdminResponse, GroupChange, GroupKey, GroupRequest, Request, Response,
};
use tidelog_protocol::{Instant, Offset, PartitionId, StreamSettings};
use tidelog_sim::{Progress, WriteId};
use tidelog_storage::{Disk, FileName};

use crate::forced_seals::{expect_end, expect_set_aside};
use crate::histories::{back_up, expect_readable, next_place, put_back};
use crate::script::*;

fn saved_write(s: &mut Stage) -> WriteId {
    let write = s.send(Van(1));
    s.saved(write);
    write
}

/// Rolls the stream's one partition until its replicas are `wanted`.
pub fn roll_until(s: &mut Stage, mut open: PartitionId, wanted: impl Fn(&[usize]) -> bool) -> PartitionId {
    let suits = |s: &Stage, id| matches!(s.map().standing(id), Standing::Open(it) if wanted(&s.nodes_of(&it.replicas)));
    for _ in 0..12 {
        if !suits(s, open) {
            open = s.rolled(open);
        }
    }
    s.assume(suits(s, open));
    open
}

/// The copies take its map, in which their partitions have ended.
#[test]
fn a_node_that_runs_on_beside_a_backup_takes_none_of_its_records() {
    for deletes in [false, true] {
        Scenario::of(4, 1).losing_records().reaches("the controller halted at a fork").play(|s| {
            let sealed = saved_write(s);
            let id = s.rolled(P1);
            let open = saved_write(s);
            let backups = back_up(s);
            s.save(Van(1));
            match deletes {
                true => s.administer(AdminChange::DeleteStream(STREAM.into())),
                false => _ = s.rolled(id),
            }
            s.wait(secs(3));
            s.write_off_since(Instant(0));
            (0..3).for_each(|node| s.restore(node, &backups[node], Restoration::Files));
            (0..3).for_each(|node| s.start(node));
            s.wait(secs(5));
            let leader = s.leader(METADATA);
            s.give_up(leader).unwrap().unwrap();
            s.wait(secs(5));
            s.until_healthy();
            [sealed, open].into_iter().for_each(|write| expect_readable(s, write));
            next_place(s);
        });
    }
}

#[test]
fn late_nodes_save_nothing_in_the_history_that_was_given_up() {
    for nodes in [5, 6] {
        Scenario::of(nodes, 1).losing_records().reaches("a node was held at a fork").play(|s| {
            let backups = back_up(s);
            let child = s.rolled(P1);
            let lost = roll_until(s, child, |on| (3..nodes).all(|node| on.contains(&node)));
            s.write_through(3);
            s.save(Van(1));
            s.wait(secs(2));
            s.write_off_since(Instant(0));
            (3..nodes).for_each(|node| s.kill(node));
            (0..3).for_each(|node| s.restore(node, &backups[node], Restoration::DeclaredBlocks));
            (0..3).for_each(|node| s.start(node));
            s.wait(secs(3));
            s.give_up(0).unwrap().unwrap();
            // They reach each other before they have the voters' map.
            let news = s.hold(map_news());
            (3..nodes).for_each(|node| s.start(node));
            let write = s.send(Van(1));
            s.wait(ms(1200));
            s.release(news);
            s.write_through(3);
            let writes = [write, s.send(Van(2))];
            s.comes_true(secs(15), |world| writes.iter().all(|it| world.answer(*it).is_some()));
            let is_lost =
                writes.iter().any(|it| matches!(s.answer(*it), Some(Answer::Saved(id, _)) if *id == lost));
            s.expect(Promise::Saved, !is_lost, "a record is saved in the history that was given up");
            s.until_healthy();
            s.write_through(3);
            let write = saved_write(s);
            expect_readable(s, write);
        });
    }
}

#[test]
fn old_copies_serve_nobody_once_they_reach_the_live_cluster() {
    Scenario::of(6, 1).losing_records().reaches("a node was held at a fork").play(|s| {
        let old_one = roll_until(s, P1, |on| on.iter().all(|node| *node < 3));
        s.wait(secs(1));
        let backups = back_up(s);
        for node in 0..3 {
            s.administer(AdminChange::Drain(Host::Node(node).address()));
            s.wait(secs(10));
        }
        s.write_off_since(Instant(0));
        let [old, live] = [0, 3].map(|first| Vec::from_iter((first..first + 3).map(Host::Node)));
        s.cut(&old, &live);
        (0..3).for_each(|node| s.restore(node, &backups[node], Restoration::Files));
        (0..3).for_each(|node| s.start(node));
        s.wait(secs(5));
        s.expect(
            Promise::Scenario,
            s.map_on(0).unwrap().is_condemned(old_one),
            "the copies have not gone on",
        );
        s.calm();
        s.wait(secs(5));
        s.write_through(0);
        let (write, reader) = (s.send(Van(1)), s.read_to_end_through(0, HashRange::ALL));
        s.wait(secs(5));
        s.expect(Promise::Saved, s.answer(write).is_none(), "the copies answer a write");
        s.expect(Promise::Saved, *s.progress(reader) == Progress::Reading, "the copies answer a read");
        s.write_through(3);
        let write = s.send(Van(2));
        s.answer_to(write);
    });
}

#[test]
fn a_partition_whose_replicas_were_all_left_out_of_the_backup_ends_with_their_file() {
    Scenario::of(6, 1).losing_records().play(|s| {
        let id = roll_until(s, P1, |on| on.iter().all(|node| *node >= 3));
        let first = saved_write(s);
        let backups = back_up(s);
        let second = saved_write(s);
        s.rolled(id);
        s.finalized(id);
        let (_, used) = next_place(s);
        put_back(s, &backups[..3], Restoration::DeclaredBlocks);
        s.give_up(0).unwrap().unwrap();
        (3..6).for_each(|node| s.start(node));
        s.wait(secs(6));
        s.until_healthy();
        [first, second].into_iter().for_each(|write| expect_readable(s, write));
        (3..6).for_each(|node| expect_set_aside(s, node, id, 0));
        let (_, offset) = next_place(s);
        s.expect(Promise::Checkpoints, offset > used, format_args!("offset {offset} follows {used}"));
    });
}

#[test]
fn only_an_operator_seals_a_partition_whose_logs_the_lost_history_has_all_deleted() {
    Scenario::of(6, 1).losing_records().play(|s| {
        let id = roll_until(s, P1, |on| on.iter().all(|node| *node >= 3));
        s.save(Van(1));
        let backups = back_up(s);
        s.administer(AdminChange::DeleteStream(STREAM.into()));
        s.wait(secs(3));
        put_back(s, &backups[..3], Restoration::DeclaredBlocks);
        s.give_up(0).unwrap().unwrap();
        (3..6).for_each(|node| s.start(node));
        s.wait(secs(10));
        s.expect(Promise::Saved, matches!(s.map().standing(id), Standing::Open(_)), "it is sealed empty");
        let says_so = s.problems().unwrap().iter().any(|it| it.contains("partition force-seal"));
        s.expect(Promise::Recovery, says_so, "the status does not say what to do");
        let risks = s.ask(Request::Admin(AdminRequest::AssessForceSeal(STREAM.into(), id)));
        let is_frank =
            matches!(&risks, Ok(Ok(Response::Admin(AdminResponse::Risks(it)))) if it[0].survivors.is_empty());
        s.expect(Promise::Saved, is_frank, format_args!("the operator is told {risks:?}"));
        s.administer(AdminChange::ForceSeal(STREAM.into(), id));
        expect_end(s, id, 0);
        next_place(s);
    });
}

/// Their logs hold a seal for children that the cluster has never heard of.
#[test]
fn a_partition_that_only_the_lost_history_was_resharding_goes_on() {
    Scenario::of(6, 1).losing_records().play(|s| {
        let id = roll_until(s, P1, |on| on.iter().all(|node| *node >= 3));
        let backups = back_up(s);
        let write = saved_write(s);
        let unpublished = s.hold(outcomes());
        let roll = s.roll(id);
        s.reach(&roll, Step::Opened);
        put_back(s, &backups[..3], Restoration::DeclaredBlocks);
        s.lift(unpublished);
        s.give_up(0).unwrap().unwrap();
        (3..6).for_each(|node| s.start(node));
        s.wait(secs(6));
        next_place(s);
        expect_readable(s, write);
    });
}

/// It remembers the others' runs of the lost history, which are no sign against the disks that they have now.
#[test]
fn a_late_node_does_not_make_a_loss_of_power_look_like_old_disks() {
    Scenario::of(3, 1).losing_records().play(|s| {
        let backups = back_up(s);
        s.join();
        s.wait(secs(2));
        let child = s.rolled(P1);
        roll_until(s, child, |on| on.contains(&3));
        s.save(Van(1));
        s.wait(secs(2));
        put_back(s, &backups, Restoration::DeclaredBlocks);
        s.give_up(0).unwrap().unwrap();
        next_place(s);
        s.wait(secs(2));
        let write = saved_write(s);
        s.nodes().for_each(|node| s.cut_power(node));
        s.wipe(0);
        s.nodes().for_each(|node| s.start(node));
        s.wait(secs(3));
        s.give_up(0).unwrap().unwrap();
        s.wait(secs(6));
        s.until_healthy();
        expect_readable(s, write);
    });
}

#[test]
fn a_late_node_does_not_shut_out_a_node_that_only_the_lost_history_gave_up() {
    Scenario::of(4, 1).losing_records().play(|s| {
        roll_until(s, P1, |on| !on.contains(&3));
        let backups = back_up(s);
        s.nodes().for_each(|node| s.cut_power(node));
        (1..4).for_each(|node| s.start(node));
        s.wait(secs(3));
        s.give_up(0).unwrap().unwrap();
        s.wait(secs(2));
        put_back(s, &backups[..3], Restoration::DeclaredBlocks);
        s.give_up(1).unwrap().unwrap();
        s.start(3);
        s.wait(secs(15));
        let is_kept = s.is_running(0) && s.map().given_up().next().is_none();
        s.expect(Promise::Recovery, is_kept, "the node is given up again");
        s.until_healthy();
    });
}

/// To them, the metadata group is merely out of reach, and writes must go on then.
#[test]
#[should_panic(expected = "a record is saved in the history that was given up")]
fn known_issue_late_nodes_that_are_cut_off_save_in_the_history_that_was_given_up() {
    Scenario::of(5, 1).losing_records().play(|s| {
        let backups = back_up(s);
        let child = s.rolled(P1);
        let lost = roll_until(s, child, |on| on.contains(&3) && on.contains(&4));
        s.write_through(3);
        s.save(Van(1));
        s.write_off_since(Instant(0));
        s.cut(&[0, 1, 2].map(Host::Node), &[3, 4].map(Host::Node));
        (0..3).for_each(|node| s.restore(node, &backups[node], Restoration::DeclaredBlocks));
        (0..3).for_each(|node| s.start(node));
        s.wait(secs(3));
        let write = s.send(Van(1));
        s.wait(secs(5));
        let is_lost = matches!(s.answer(write), Some(Answer::Saved(id, _)) if *id == lost);
        s.expect(Promise::Saved, !is_lost, "a record is saved in the history that was given up");
    });
}

/// Its replicas have all gone back alike, and nothing but the fourth node shows that.
#[test]
fn snapshots_that_a_running_node_shows_up_use_no_offset_again() {
    Scenario::of(4, 1).losing_records().play(|s| {
        let id = roll_until(s, P1, |on| on.contains(&3));
        let id = roll_until(s, id, |on| !on.contains(&3));
        let backups = back_up(s);
        let (_, used) = next_place(s);
        (0..4).for_each(|n| s.create(&format!("lost-{n}")));
        s.wait(secs(2));
        s.write_off_since(Instant(0));
        (0..3).for_each(|node| s.restore(node, &backups[node], Restoration::Rebooted));
        (0..3).for_each(|node| s.start(node));
        s.write_through(0);
        let write = s.send(Van(1));
        s.wait(secs(5));
        let leader = s.leader(METADATA);
        s.give_up(leader).unwrap().unwrap();
        let answer = s.answer_to(write);
        let is_again = matches!(answer, Answer::Saved(at, Some(offset)) if at == id && offset <= used);
        s.expect(Promise::Checkpoints, !is_again, format_args!("{answer:?} follows offset {used}"));
        next_place(s);
    });
}

/// Snapshots of the first three nodes are started beside the fourth, and those that are `late` to hear it say that they
/// are sound. Gives the partition, and the last offset that it had used.
fn start_snapshots(s: &mut Stage, late: &[usize], late_by: Duration) -> (PartitionId, Offset) {
    let id = roll_until(s, P1, |on| on.contains(&3));
    let id = roll_until(s, id, |on| !on.contains(&3));
    let backups = back_up(s);
    let (_, used) = next_place(s);
    (0..4).for_each(|n| s.create(&format!("lost-{n}")));
    s.wait(secs(2));
    s.write_off_since(Instant(0));
    (0..3).for_each(|node| s.restore(node, &backups[node], Restoration::Rebooted));
    s.cut(&Vec::from_iter(late.iter().copied().map(Host::Node)), &[Host::Node(3)]);
    (0..3).for_each(|node| s.start(node));
    s.wait(late_by);
    (id, used)
}

#[track_caller]
fn expect_a_jump(s: &mut Stage, (id, used): (PartitionId, Offset)) {
    s.write_through(0);
    let write = s.send(Van(1));
    s.wait(secs(5));
    s.reconnect_all();
    s.wait(secs(3));
    let leader = s.leader(METADATA);
    s.give_up(leader).unwrap().unwrap();
    let answer = s.answer_to(write);
    let is_again = matches!(answer, Answer::Saved(at, Some(offset)) if at == id && offset <= used);
    s.expect(Promise::Checkpoints, !is_again, format_args!("{answer:?} follows offset {used}"));
    next_place(s);
}

/// No leader of the metadata group is there to hold them.
#[test]
fn snapshots_that_are_all_shown_up_wait_for_a_controller() {
    Scenario::of(4, 1).losing_records().play(|s| {
        let used = start_snapshots(s, &[], ms(0));
        let elections = s.hold(raft_to(Purpose::Campaign, METADATA));
        s.write_through(0);
        let write = s.send(Van(1));
        s.wait(secs(3));
        s.expect(Promise::Checkpoints, s.answer(write).is_none(), "they go on at their old offsets");
        s.lift(elections);
        expect_a_jump(s, used);
    });
}

#[test]
fn a_snapshot_that_is_shown_up_late_does_not_free_the_others() {
    Scenario::of(4, 1).losing_records().play(|s| {
        let used = start_snapshots(s, &[1], secs(1));
        s.reconnect_all();
        expect_a_jump(s, used);
    });
}

#[test]
fn snapshots_that_nobody_shows_up_save_nothing_while_the_controller_is_halted() {
    Scenario::of(4, 1).losing_records().play(|s| {
        let used = start_snapshots(s, &[1, 2], secs(5));
        expect_a_jump(s, used);
    });
}

/// To them it may have been the one with the old disk, which an operator has switched off.
#[test]
fn snapshots_jump_before_they_go_on_once_the_node_that_held_them_is_silent() {
    Scenario::of(4, 1).losing_records().reaches("a node was held at a fork").play(|s| {
        let (_, used) = start_snapshots(s, &[0, 1, 2], secs(3));
        s.reconnect_all();
        s.wait(secs(5));
        s.cut_power(3);
        s.wait(secs(10));
        let (_, offset) = next_place(s);
        s.expect(Promise::Checkpoints, offset > used, format_args!("offset {offset} is used again"));
    });
}

#[test]
fn a_partition_that_must_jump_saves_nothing_while_a_replica_is_down() {
    Scenario::of(4, 1).losing_records().play(|s| {
        let id = roll_until(s, P1, |on| !on.contains(&3));
        let backups = back_up(s);
        s.create("lost");
        s.wait(secs(1));
        put_back(s, &backups[..3], Restoration::Rebooted);
        s.start(3);
        s.wait(secs(5));
        let leader = s.leader(METADATA);
        let other = (leader + 1) % 3;
        s.kill(other);
        s.wait(secs(3));
        s.give_up(leader).unwrap().unwrap();
        s.write_through(leader);
        let write = s.send(Van(1));
        s.wait(secs(5));
        let is_again = matches!(s.answer(write), Some(Answer::Saved(at, _)) if *at == id);
        s.expect(Promise::Checkpoints, !is_again, "it goes on at its old offsets");
        s.start(other);
        s.wait(secs(3));
        next_place(s);
    });
}

#[test]
fn a_partition_that_must_jump_goes_on_once_its_dead_replica_is_given_up() {
    Scenario::of(4, 1).losing_records().play(|s| {
        let id = roll_until(s, P1, |on| !on.contains(&3));
        let kept = saved_write(s);
        let backups = back_up(s);
        let (_, used) = next_place(s);
        s.create("lost");
        s.wait(secs(1));
        put_back(s, &backups[..3], Restoration::Rebooted);
        s.start(3);
        s.wait(secs(5));
        let leader = s.leader(METADATA);
        let dead = 1 + leader % 2;
        s.cut_power(dead);
        s.wait(secs(3));
        s.give_up(leader).unwrap().unwrap();
        s.write_through(leader);
        crate::giving_up::waits_for(s, dead);
        let began_at = s.now();
        s.give_up(dead).unwrap().unwrap();
        s.expect(Promise::Majority, s.now() - began_at < secs(2), "the command waits as for any dead node");
        let (child, offset) = next_place(s);
        s.expect(Promise::Checkpoints, child != id && offset > used, format_args!("{offset} follows {used}"));
        s.wipe(dead);
        s.start(dead);
        s.until_healthy();
        expect_readable(s, kept);
    });
}

/// The node that has it is none of the backup's holders, which have a part of it.
#[test]
fn a_file_that_only_the_lost_history_had_moved_is_kept_as_unchecked() {
    Scenario::of(5, 1).losing_records().play(|s| {
        let id = roll_until(s, P1, |on| on.contains(&3) && !on.contains(&4));
        s.save(Van(1));
        go_back_from_a_drain(s, id, false);
        let unchecked = s.back_up(4).read(FileName::Unchecked(id), 0, usize::MAX).unwrap();
        let lines = unchecked.iter().filter(|byte| **byte == b'\n').count();
        s.expect(Promise::Saved, lines == 1, format_args!("{lines} records are unchecked"));
        expect_set_aside(s, 4, id, 1);
    });
}

/// The fourth node hands `id` on to the fifth after the backup. That `restarts` before its offer of the file has been heard.
fn go_back_from_a_drain(s: &mut Stage, id: PartitionId, restarts: bool) {
    let backups = back_up(s);
    s.save(Van(1));
    s.administer(AdminChange::Drain(Host::Node(3).address()));
    s.wait(secs(10));
    s.assume([3, 4].map(|node| s.map().should_hold(s.id_of(node).unwrap(), id)) == [false, true]);
    put_back(s, &backups[..3], Restoration::DeclaredBlocks);
    // The loss of power may have undone its deletion, and that file would be a survivor.
    s.assume(s.back_up(3).size(FileName::Sealed(id)).unwrap() == 0);
    s.give_up(0).unwrap().unwrap();
    (3..5).for_each(|node| s.start(node));
    if restarts {
        let offers = s.hold(Mail::about(|gist| matches!(gist, Gist::Offer)));
        s.wait(secs(8));
        s.kill(4);
        s.lift(offers);
        s.start(4);
    }
    s.wait(secs(10));
}

#[test]
fn a_partition_whose_holders_had_all_handed_it_on_is_read_again() {
    for restarts in [false, true] {
        Scenario::of(5, 1).with_stream(|stream| stream.replicas = 1).losing_records().play(|s| {
            let id = roll_until(s, P1, |on| on == [3]);
            let write = saved_write(s);
            let child = s.rolled(id);
            roll_until(s, child, |on| on[0] < 3);
            go_back_from_a_drain(s, id, restarts);
            expect_readable(s, write);
            expect_set_aside(s, 4, id, 0);
            let copies =
                (3..5).filter(|node| s.back_up(*node).size(FileName::Sealed(id)).unwrap() > 0).count();
            s.expect(Promise::Recovery, copies == 1, format_args!("its file has {copies} copies"));
        });
    }
}

#[test]
fn an_open_partition_whose_replicas_had_all_handed_it_on_ends_with_that_file() {
    Scenario::of(5, 1).with_stream(|stream| stream.replicas = 1).losing_records().play(|s| {
        let id = roll_until(s, P1, |on| on == [3]);
        let write = saved_write(s);
        go_back_from_a_drain(s, id, false);
        expect_readable(s, write);
    });
}

/// They are the same disks as after a loss of power.
#[test]
#[should_panic(expected = "is used again")]
fn known_issue_snapshots_of_every_node_use_offsets_again() {
    Scenario::of(3, 1).losing_records().play(|s| {
        let backups = back_up(s);
        let (_, used) = next_place(s);
        put_back(s, &backups, Restoration::Rebooted);
        let (_, offset) = next_place(s);
        s.expect(Promise::Checkpoints, offset > used, format_args!("offset {offset} is used again"));
    });
}

#[test]
fn snapshots_beside_a_running_node_keep_the_groups_of_a_stream_that_it_has_deleted() {
    Scenario::of(4, 1).losing_records().play(|s| {
        let key = GroupKey { stream: s.map().stream_named(STREAM).unwrap().id, name: "billing".into() };
        s.demand(Request::Group(GroupRequest::Change(key.clone(), GroupChange::Create(Default::default()))));
        let backups = back_up(s);
        s.administer(AdminChange::DeleteStream(STREAM.into()));
        s.wait(secs(3));
        s.write_off_since(Instant(0));
        (0..3).for_each(|node| s.restore(node, &backups[node], Restoration::Rebooted));
        (0..3).for_each(|node| s.start(node));
        s.wait(secs(9));
        let leader = s.leader(METADATA);
        s.give_up(leader).unwrap().unwrap();
        s.wait(secs(5));
        let group = s.ask(Request::Group(GroupRequest::Describe(key)));
        s.expect(Promise::Checkpoints, matches!(group, Ok(Ok(_))), format_args!("the group is {group:?}"));
    });
}

/// The live side has the branch that nobody asked for, and is not the old one.
#[test]
fn old_snapshots_serve_nobody_beside_a_cluster_that_has_been_moved() {
    Scenario::of(6, 1).losing_records().play(|s| {
        roll_until(s, P1, |on| on.iter().all(|node| *node < 3));
        let backups = back_up(s);
        for node in 0..3 {
            s.administer(AdminChange::Drain(Host::Node(node).address()));
            s.wait(secs(10));
        }
        s.write_off_since(Instant(0));
        s.nodes().for_each(|node| s.kill(node));
        let [old, live] = [0, 3].map(|first| Vec::from_iter((first..first + 3).map(Host::Node)));
        s.cut(&old, &live);
        for node in 3..6 {
            let folder = s.back_up(node);
            s.restore(node, &folder, Restoration::Files);
            s.start(node);
        }
        s.wait(secs(5));
        (0..3).for_each(|node| s.restore(node, &backups[node], Restoration::Rebooted));
        (0..3).for_each(|node| s.start(node));
        s.wait(secs(5));
        // Only one of them comes into touch.
        s.calm();
        s.cut(&old[1..], &live);
        s.wait(secs(20));
        s.assume((3..6).any(|node| s.node(node).is_some_and(|it| it.is_isolated())));
        s.write_through(1);
        let write = s.send(Van(1));
        s.wait(secs(5));
        s.expect(Promise::Saved, s.answer(write).is_none(), "the snapshots answer a write");
    });
}

#[test]
fn a_reader_that_opens_across_a_change_of_history_begins_at_the_new_ones_earliest_record() {
    Scenario::of(3, 1).losing_records().play(|s| {
        let early = saved_write(s);
        s.rolled(P1);
        let late = saved_write(s);
        s.wait(secs(2));
        let backups = back_up(s);
        let mut settings = StreamSettings::default();
        settings.retention.bytes = Some(1);
        s.administer(AdminChange::ConfigureStream(STREAM.into(), settings));
        s.until("the first partition expires", |it| it.map().standing(P1) == Standing::Gone);
        s.wait(secs(1));
        // Any node says where the stream begins, but none can say where it ends.
        s.nodes().for_each(|node| s.cut(&[Host::Node(node)], &[Host::Node((node + 1) % 3)]));
        let reader = s.read(ReaderOptions { until_end: true, ..Default::default() });
        s.wait(ms(100));
        put_back(s, &backups, Restoration::Files);
        s.reconnect_all();
        s.delivered(reader, late);
        s.expect(Promise::Saved, s.output(reader).contains(&early), "the reader has skipped the start");
    });
}
