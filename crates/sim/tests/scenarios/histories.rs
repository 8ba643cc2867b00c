//! A cluster goes on after a loss, or finds that its nodes are of two histories.

use tidelog_control::Standing;
use tidelog_protocol::wire::{AdminChange, GroupChange, GroupKey, GroupRequest, GroupResponse};
use tidelog_protocol::wire::{Heartbeat, Request, Response, Tenure};
use tidelog_protocol::{MemberId, Offset, PartitionId, RangeMap, Retention};
use tidelog_sim::Progress;
use tidelog_storage::MemoryDisk;

use crate::forced_seals::expect_set_aside;
use crate::object_store::{archiving, expect_problem};
use crate::script::*;

pub fn back_up(s: &mut Stage) -> Vec<MemoryDisk> {
    s.wait(secs(2));
    s.nodes().map(|node| s.back_up(node)).collect()
}

/// Switches every machine off, and starts the first ones from their backups.
pub fn put_back(s: &mut Stage, backups: &[MemoryDisk], how: Restoration) {
    s.write_off_since(tidelog_protocol::Instant(0));
    s.wait(secs(1));
    s.nodes().for_each(|node| s.cut_power(node));
    for (node, backup) in backups.iter().enumerate() {
        s.restore(node, backup, how);
        s.start(node);
        s.reconfigure(node, |config| config.suspect_disk = false);
    }
    s.wait(secs(3));
}

/// Saves a record through a new producer.
#[track_caller]
pub fn next_place(s: &mut Stage) -> (PartitionId, Offset) {
    s.write_through(0);
    let write = s.send(Van(1));
    match s.answer_to(write) {
        Answer::Saved(partition, Some(offset)) => (partition, offset),
        other => panic!("{other:?}"),
    }
}

#[track_caller]
fn next_fence(s: &mut Stage) -> u64 {
    let key = GroupKey { stream: s.map().stream_named(STREAM).unwrap().id, name: "billing".into() };
    let change = |change| Request::Group(GroupRequest::Change(key.clone(), change));
    s.demand(change(GroupChange::Create(RangeMap::default())));
    let (progress, holding, lifeline, leaving) = Default::default();
    let (member, tenure) = (MemberId(s.now().0), Tenure::Joining(String::new()));
    let heartbeat = Heartbeat { member, tenure, seq: 1, progress, holding, lifeline, leaving };
    match s.ask(change(GroupChange::Heartbeat(heartbeat))) {
        Ok(Ok(Response::Group(GroupResponse::Assigned(it)))) => it.fence,
        other => panic!("{other:?}"),
    }
}

/// Uses some of every counter, and gives the last of each.
fn use_counters(s: &mut Stage) -> [u64; 4] {
    let (open, _) = next_place(s);
    s.rolled(open);
    let name = format!("made-at-{}", s.now().0);
    s.create(&name);
    let fence = (0..8).map(|_| next_fence(s)).max().unwrap();
    let (partition, offset) = next_place(s);
    s.wait(ms(100));
    [partition.0, s.map_on(0).unwrap().stream_named(&name).unwrap().id.0, offset, fence]
}

#[test]
fn going_on_twice_from_one_backup_uses_no_id_offset_or_fence_again() {
    for how in [Restoration::DeclaredBlocks, Restoration::Files] {
        Scenario::of(3, 1).losing_records().play(|s| {
            let backups = back_up(s);
            let mut used = use_counters(s);
            for _ in 0..2 {
                put_back(s, &backups, how);
                if how == Restoration::DeclaredBlocks {
                    s.give_up(0).unwrap().unwrap();
                }
                let now = use_counters(s);
                let have_risen = now.iter().zip(used).all(|(now, before)| *now > before);
                s.expect(Promise::Checkpoints, have_risen, format_args!("{now:?} follow {used:?}"));
                used = now;
            }
        });
    }
}

/// No replica has saved that the last records are committed.
#[test]
fn folders_that_are_all_copied_after_a_loss_of_power_need_no_operator_and_lose_nothing() {
    Scenario::of(3, 2).reaches("copies went on after a jump").play(|s| {
        s.save_everywhere();
        s.nodes().for_each(|node| s.cut_power(node));
        for node in s.nodes() {
            let folder = s.back_up(node);
            s.restore(node, &folder, Restoration::Files);
            s.start(node);
        }
        let began = s.now();
        let has_jumped = s.comes_true(secs(4), |world| {
            [P1, P2].iter().all(|id| matches!(world.map().standing(*id), Standing::Sealed(_)))
        });
        s.expect(Promise::Checkpoints, has_jumped, "offsets go on where they were");
        s.write_through(0);
        s.save_everywhere();
        s.expect(Promise::Majority, s.now() - began < secs(5), "writes do not resume within 5 s");
    });
}

#[test]
fn a_takeover_makes_the_offsets_of_an_undeclared_backup_jump() {
    archiving(3, 1).losing_records().play(|s| {
        let backups = back_up(s);
        let [.., used, _] = use_counters(s);
        s.wait(secs(2));
        s.nodes().for_each(|node| s.kill(node));
        s.replace_object("none", None);
        s.start_backup_beside(&backups);
        expect_problem(s, "--take-over-store");
        s.administer(AdminChange::TakeOverStore);
        s.until_healthy();
        let (_, offset) = next_place(s);
        s.expect(Promise::Checkpoints, offset > used, format_args!("offset {offset} follows {used}"));
    });
}

/// Three nodes have the stream and a backup. A fourth then joins, and saves a record in a partition that they will forget.
fn outlive_a_backup(s: &mut Stage) -> (Vec<MemoryDisk>, PartitionId) {
    s.save(Van(1));
    let backups = back_up(s);
    s.join();
    s.wait(secs(2));
    let mut open = s.rolled(P1);
    for _ in 0..8 {
        if s.map().should_hold(s.id_of(3).unwrap(), open) {
            break;
        }
        open = s.rolled(open);
    }
    s.assume(s.map().should_hold(s.id_of(3).unwrap(), open));
    s.save(Van(1));
    (backups, open)
}

#[track_caller]
pub fn expect_readable(s: &mut Stage, write: tidelog_sim::WriteId) {
    for node in s.nodes() {
        let reader = s.read_to_end_through(node, HashRange::ALL);
        let has_it = s.stopped(reader) == Progress::Finished && s.output(reader).contains(&write);
        s.expect(Promise::Saved, has_it, format_args!("{write} cannot be read through n{node}"));
    }
}

#[test]
fn a_node_that_returns_from_a_history_that_was_given_up_sets_it_aside() {
    let retention = Retention { age: Some(secs(86_400)), bytes: None };
    let scenario = Scenario::of(3, 1).with_stream(|stream| stream.retention = retention).losing_records();
    scenario.reaches("map left a superseded history").play(|s| {
        let (backups, lost) = outlive_a_backup(s);
        (0..20).for_each(|n| s.create(&format!("lost-{n}")));
        put_back(s, &backups, Restoration::DeclaredBlocks);
        s.give_up(0).unwrap().unwrap();
        s.write_through(0);
        let write = s.send(Van(1));
        s.saved(write);
        s.start(3);
        s.wait(secs(3));
        s.until_healthy();
        expect_set_aside(s, 3, lost, 1);
        expect_readable(s, write);
    });
}

/// Nothing tells the three from machines that have lost power. They may even use the fourth's ids before it is back.
#[test]
fn the_controller_changes_nothing_at_a_fork_until_an_operator_chooses() {
    for reuses_ids in [false, true] {
        Scenario::of(3, 1).losing_records().reaches("the controller halted at a fork").play(|s| {
            let (backups, lost) = outlive_a_backup(s);
            let (_, used) = next_place(s);
            put_back(s, &backups, Restoration::Rebooted);
            let (hash, settings) = Default::default();
            let creation = |name: &str| {
                let settings = Clone::clone(&settings);
                AdminChange::CreateStream { name: name.into(), partitions: 8, hash, settings }
            };
            if reuses_ids {
                s.administer(creation("other"));
            }
            s.start(3);
            expect_problem(s, "the controller changes nothing");
            let leader = s.leader(METADATA);
            let before = s.map_on(leader).unwrap().index();
            s.change(creation("more"));
            s.wait(secs(3));
            s.expect(Promise::Agreement, s.map_on(leader).unwrap().index() == before, "the map changes");
            expect_set_aside(s, 3, lost, 0);

            s.give_up(leader).unwrap().unwrap();
            s.wait(secs(3));
            s.until_healthy();
            expect_set_aside(s, 3, lost, 2);
            let (_, offset) = next_place(s);
            s.expect(Promise::Checkpoints, offset > used, format_args!("offset {offset} follows {used}"));
        });
    }
}

#[test]
fn copies_wait_for_an_operator_if_a_node_knows_of_later_changes() {
    Scenario::of(3, 1).losing_records().play(|s| {
        let (backups, lost) = outlive_a_backup(s);
        let (_, used) = next_place(s);
        s.write_off_since(tidelog_protocol::Instant(0));
        s.wait(secs(1));
        (0..3).for_each(|node| s.restore(node, &backups[node], Restoration::Files));
        (0..3).for_each(|node| s.start(node));
        s.wait(secs(5));
        expect_set_aside(s, 3, lost, 0);
        let says_why = s.problems().unwrap().iter().any(|it| it.contains("the controller changes nothing"));
        s.expect(Promise::Recovery, says_why, "the status does not say why it waits");
        s.expect(Promise::Saved, !s.map().has_branched_since(0), "the copies have gone on unasked");
        let leader = s.leader(METADATA);
        // No node would take a map that had branched so, and only the metadata group's own shows it.
        let is_as_it_was = !s.node(leader).unwrap().map_of_its_log().unwrap().has_branched_since(0);
        s.expect(Promise::Saved, is_as_it_was, "the metadata group has gone on unasked");

        s.give_up(leader).unwrap().unwrap();
        s.wait(secs(3));
        s.until_healthy();
        expect_set_aside(s, 3, lost, 2);
        let (_, offset) = next_place(s);
        s.expect(Promise::Checkpoints, offset > used, format_args!("offset {offset} follows {used}"));
    });
}

/// Their machines remember how far each log went, and the third node has all of it.
#[test]
fn two_old_copies_catch_up_from_a_sound_node() {
    Scenario::of(3, 2).play(|s| {
        s.save_everywhere();
        let backups = back_up(s);
        s.save_everywhere();
        s.wait(secs(1));
        (0..2).for_each(|node| s.restore(node, &backups[node].copy(), Restoration::InPlace));
        (0..2).for_each(|node| s.start(node));
        s.save_everywhere();
    });
}

#[test]
fn old_copies_of_drained_nodes_neither_overrule_nor_halt_the_cluster() {
    Scenario::of(6, 1).losing_records().reaches("copies went on after a jump").play(|s| {
        let backups = back_up(s);
        for node in 0..3 {
            s.administer(AdminChange::Drain(Host::Node(node).address()));
            s.wait(secs(10));
        }
        s.create("later");
        s.write_off_since(tidelog_protocol::Instant(0));
        let [old, live] = [0, 3].map(|first| Vec::from_iter((first..first + 3).map(Host::Node)));
        s.cut(&old, &live);
        (0..3).for_each(|node| s.restore(node, &backups[node], Restoration::Files));
        (0..3).for_each(|node| s.start(node));
        s.wait(secs(5));
        s.calm();
        s.wait(secs(10));
        s.connect_operator(Some(3));
        s.create("last");
        s.wait(secs(1));
        let has_both =
            |node| ["later", "last"].iter().all(|it| s.map_on(node).unwrap().stream_named(it).is_some());
        s.expect(Promise::Saved, (3..6).all(has_both), "a live node has left its map");
    });
}

/// The late node has a sealed file of a partition that is open again.
#[test]
fn a_late_node_keeps_a_file_that_only_the_lost_history_had_sealed() {
    Scenario::of(4, 1).losing_records().play(|s| {
        let replicas: [_; 3] = s.members(P1);
        s.assume(replicas.contains(&3));
        let write = s.send(Van(1));
        s.saved(write);
        let backups = back_up(s);
        s.rolled(P1);
        s.wait(secs(3));
        put_back(s, &backups[..3], Restoration::DeclaredBlocks);
        s.give_up(0).unwrap().unwrap();
        s.start(3);
        s.wait(secs(6));
        expect_set_aside(s, 3, P1, 0);
        expect_readable(s, write);
        s.expect(Promise::Checkpoints, s.map().is_condemned(P1), "its offsets do not jump");
        next_place(s);
    });
}

/// The late nodes have deleted their logs of it, and would be a majority with empty ones.
#[test]
fn a_partition_that_only_the_lost_history_had_ended_does_not_go_on_at_its_old_offsets() {
    Scenario::of(5, 1).losing_records().play(|s| {
        let replicas: [_; 3] = s.members(P1);
        s.assume(replicas.contains(&3) && replicas.contains(&4));
        let backups = back_up(s);
        let (_, used) = next_place(s);
        s.administer(AdminChange::DeleteStream(STREAM.into()));
        s.wait(secs(3));
        put_back(s, &backups[..3], Restoration::DeclaredBlocks);
        s.give_up(0).unwrap().unwrap();
        [3, 4].into_iter().for_each(|node| s.start(node));
        s.wait(secs(6));
        let (_, offset) = next_place(s);
        s.expect(Promise::Checkpoints, offset > used, format_args!("offset {offset} follows {used}"));
    });
}

#[test]
fn a_partition_does_not_wait_for_a_node_that_was_given_up_before_it_was_planned() {
    Scenario::of(3, 1).play(|s| {
        s.nodes().for_each(|node| s.cut_power(node));
        [1, 2].into_iter().for_each(|node| s.start(node));
        s.wait(secs(3));
        s.give_up_and_save(0);
        s.cut_power(1);
        s.start(1);
        s.save_everywhere();
        s.wipe(0);
    });
}

#[test]
fn a_restore_leaves_out_the_salvage_of_a_history_that_was_given_up() {
    archiving(3, 1).losing_records().play(|s| {
        s.save(Van(1));
        let backups = back_up(s);
        (0..20).for_each(|_| _ = s.save(Van(1)));
        s.create("lost");
        s.wait(secs(2));
        let lost = s.map().clone();
        s.nodes().for_each(|node| s.kill(node));
        s.salvage_and_keep(0).unwrap();
        s.replace_object("none", None);
        put_back(s, &backups, Restoration::DeclaredBlocks);
        s.give_up(0).unwrap().unwrap();
        s.administer(AdminChange::TakeOverStore);
        s.until_healthy();
        s.wait(secs(3));
        let catalogued = s.catalogued_map().unwrap();
        let is_left_out = tidelog_tiering::salvage::is_of_a_copy(&lost, &catalogued);
        s.expect(Promise::Saved, is_left_out, "the salvage passes for one of this history");
        s.nodes().for_each(|node| s.kill(node));
        s.restore_beside(3);
        let counted = s.restored().unwrap().salvaged_nodes;
        s.expect(Promise::Saved, counted == 0, "the salvage counts");
        s.expect(Promise::Saved, s.map().last_partition() > catalogued.last_partition(), "ids go back");
    });
}

#[test]
fn a_topic_that_has_jumped_twice_is_not_ahead_of_the_clock() {
    Scenario::of(3, 1).with_slots(2).losing_records().play(|s| {
        let go_on_from = |s: &mut Stage, backups: &[MemoryDisk]| {
            put_back(s, backups, Restoration::DeclaredBlocks);
            s.give_up(0).unwrap().unwrap();
            let topic = s.map().stream_named(STREAM).unwrap().id;
            s.map().open_partitions(topic).map(|it| it.start).max()
        };
        let first = back_up(s);
        go_on_from(s, &first);
        let second = back_up(s);
        let used = go_on_from(s, &second);
        let start = go_on_from(s, &first);
        s.expect(Promise::Checkpoints, start > used, "its offsets go back");
    });
}

#[test]
fn voters_that_return_with_logs_of_the_history_that_is_left_catch_up() {
    for (count, how) in [(1, Restoration::Files), (2, Restoration::Files), (2, Restoration::Blocks)] {
        let scenario = Scenario::of(3, 1).losing_records().variant(format!("{count} {how:?}"));
        scenario.reaches("a voter forgot a superseded log").play(|s| {
            let backups = back_up(s);
            use_counters(s);
            let later = back_up(s);
            put_back(s, &backups, Restoration::DeclaredBlocks);
            s.give_up(0).unwrap().unwrap();
            let used = use_counters(s);
            s.wait(secs(2));
            (1..=count).for_each(|node| s.cut_power(node));
            (1..=count).for_each(|node| s.restore(node, &later[node], how));
            (1..=count).for_each(|node| s.start(node));
            s.wait(secs(15));
            let next = use_counters(s);
            let have_risen = used.iter().zip(&next).all(|(used, next)| used < next);
            s.expect(Promise::Checkpoints, have_risen, format_args!("{next:?} follow {used:?}"));
            s.until_healthy();
        });
    }
}

#[test]
fn a_missing_group_is_not_taken_for_a_new_one_a_month_after_a_loss() {
    Scenario::of(3, 1).losing_records().play(|s| {
        let (stream, backups) = (s.map().stream_named(STREAM).unwrap().id, back_up(s));
        put_back(s, &backups, Restoration::DeclaredBlocks);
        s.give_up(0).unwrap().unwrap();
        s.until_healthy();
        s.nodes().for_each(|node| s.skew_clock(tidelog_sim::Host::Node(node), 31 * 24 * 3_600_000));
        let answer = s.ask(Request::HasLatelyLostGroups(stream)).unwrap();
        let says_so = matches!(answer, Ok(Response::HasLatelyLostGroups(true)));
        s.expect(Promise::Checkpoints, says_so, format_args!("the answer is {answer:?}"));
    });
}

#[test]
fn a_node_whose_map_is_from_before_a_loss_does_not_say_that_no_group_is_lost() {
    Scenario::of(4, 1).losing_records().play(|s| {
        let (stream, backups) = (s.map().stream_named(STREAM).unwrap().id, back_up(s));
        put_back(s, &backups[..3], Restoration::DeclaredBlocks);
        s.give_up(0).unwrap().unwrap();
        s.hold(Mail::about(|gist| matches!(gist, tidelog_node::Gist::Map)));
        s.start(3);
        s.connect_operator(Some(3));
        let answer = s.ask(Request::HasLatelyLostGroups(stream)).unwrap();
        let says_so = matches!(answer, Ok(Response::HasLatelyLostGroups(true)));
        s.expect(Promise::Checkpoints, says_so, format_args!("the answer is {answer:?}"));
    });
}

#[test]
fn going_on_twice_from_a_backup_below_version_3_uses_no_offset_again() {
    crate::migration::sample("one-partition-2").losing_records().play(|s| {
        let backups = back_up(s);
        let [used, offset] = [(); 2].map(|()| {
            put_back(s, &backups, Restoration::DeclaredBlocks);
            s.give_up(0).unwrap().unwrap();
            let stream = s.map().stream_named(STREAM).unwrap().id;
            s.map().open_partitions(stream).next().unwrap().start
        });
        s.expect(Promise::Checkpoints, offset > used, format_args!("offset {offset} is used again"));
    });
}

/// The fourth node remembers their later writes, but has no later map.
#[test]
#[should_panic(expected = "is used again")]
fn known_issue_snapshots_that_are_shown_up_use_offsets_again_if_the_map_has_not_changed() {
    Scenario::of(4, 1).losing_records().play(|s| {
        let id = crate::late_nodes::roll_until(s, P1, |on| on.contains(&3));
        crate::late_nodes::roll_until(s, id, |on| !on.contains(&3));
        let backups = back_up(s);
        let index = s.map().index();
        let (_, used) = next_place(s);
        s.wait(secs(2));
        s.assume(s.map().index() == index);
        s.write_off_since(tidelog_protocol::Instant(0));
        (0..3).for_each(|node| s.restore(node, &backups[node], Restoration::Rebooted));
        (0..3).for_each(|node| s.start(node));
        s.wait(secs(5));
        let (_, offset) = next_place(s);
        s.expect(Promise::Checkpoints, offset > used, format_args!("offset {offset} is used again"));
    });
}

#[test]
fn old_snapshots_do_not_stop_a_cluster_that_an_operator_has_let_go_on() {
    Scenario::of(6, 1).losing_records().reaches("a node was held at a fork").play(|s| {
        let backups = back_up(s);
        for node in 0..3 {
            s.administer(AdminChange::Drain(Host::Node(node).address()));
            s.wait(secs(10));
        }
        let later = back_up(s);
        put_back(s, &later, Restoration::DeclaredBlocks);
        s.give_up(3).unwrap().unwrap();
        s.wait(secs(3));
        let [old, live] = [0, 3].map(|first| Vec::from_iter((first..first + 3).map(Host::Node)));
        s.cut(&old, &live);
        (0..3).for_each(|node| s.restore(node, &backups[node], Restoration::Rebooted));
        (0..3).for_each(|node| s.start(node));
        s.wait(secs(5));
        s.calm();
        s.wait(secs(12));
        s.write_through(3);
        let write = s.send(Van(1));
        s.wait(secs(5));
        let is_saved = matches!(s.answer(write), Some(Answer::Saved(..)));
        s.expect(Promise::Majority, is_saved, "the snapshots hold the live cluster");
    });
}

#[test]
fn snapshots_do_not_take_a_give_up_of_the_history_that_they_lack_for_their_own() {
    Scenario::of(5, 1).losing_records().play(|s| {
        crate::late_nodes::roll_until(s, P1, |on| on.contains(&4));
        let backups = back_up(s);
        s.nodes().for_each(|node| s.cut_power(node));
        (0..4).for_each(|node| s.start(node));
        s.wait(secs(5));
        s.give_up(4).unwrap().unwrap();
        s.wait(secs(3));
        put_back(s, &backups[..3], Restoration::Rebooted);
        let maps = s.hold(Mail::about(|gist| matches!(gist, tidelog_node::Gist::Map)));
        s.start(3);
        s.wait(secs(5));
        s.lift(maps);
        s.wait(secs(10));
        let has_chosen = s.map_on(0).unwrap().has_chosen_since(0);
        s.expect(Promise::Saved, !has_chosen, "the snapshots overrule the live node, unasked");
    });
}

#[test]
fn most_voters_return_late_with_logs_of_the_history_that_is_left() {
    Scenario::of(3, 1).losing_records().on_seeds(20).play(|s| {
        let backups = back_up(s);
        s.rolled(P1);
        let later = back_up(s);
        put_back(s, &backups, Restoration::DeclaredBlocks);
        s.give_up(0).unwrap().unwrap();
        s.wait(secs(5));
        let [old, live] = [0..2, 2..3].map(|nodes| Vec::from_iter(nodes.map(Host::Node)));
        (0..2).for_each(|node| s.stop(node));
        s.cut(&old, &live);
        (0..2).for_each(|node| s.restore(node, &later[node], Restoration::Files));
        (0..2).for_each(|node| s.start(node));
        s.wait(secs(7));
        s.calm();
        s.wait(secs(10));
        s.until_healthy();
    });
}

#[test]
fn three_of_five_voters_return_late_with_logs_of_the_history_that_is_left() {
    Scenario::of(5, 1).bootstrapped_by(5).losing_records().play(|s| {
        // If all of its holders return, nobody has the file that was kept, which is a known issue.
        let holders: [_; 3] = s.members(P1);
        s.assume(holders.iter().any(|node| *node >= 3));
        let backups = back_up(s);
        s.rolled(P1);
        let later = back_up(s);
        put_back(s, &backups, Restoration::DeclaredBlocks);
        s.give_up(0).unwrap().unwrap();
        s.wait(secs(5));
        let [old, live] = [0..3, 3..5].map(|nodes| Vec::from_iter(nodes.map(Host::Node)));
        (0..3).for_each(|node| s.stop(node));
        s.cut(&old, &live);
        (0..3).for_each(|node| s.restore(node, &later[node], Restoration::Files));
        (0..3).for_each(|node| s.start(node));
        s.wait(secs(7));
        s.calm();
        s.wait(secs(10));
        s.until_healthy();
    });
}

#[test]
fn snapshots_of_every_voter_keep_their_logs_beside_a_node_that_has_left_them_behind() {
    Scenario::of(4, 1).losing_records().play(|s| {
        let backups = back_up(s);
        put_back(s, &backups, Restoration::DeclaredBlocks);
        s.give_up(0).unwrap().unwrap();
        s.wait(secs(3));
        let elections = s.hold(raft_to(tidelog_node::Purpose::Campaign, METADATA));
        (0..3).for_each(|node| s.restore(node, &backups[node], Restoration::Rebooted));
        (0..3).for_each(|node| s.start(node));
        s.wait(secs(10));
        s.lift(elections);
        s.wait(secs(5));
        expect_problem(s, "the controller changes nothing");
    });
}
