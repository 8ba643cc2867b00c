//! Groups that wait for a disk that will never come back, and the command that ends the wait.

use tidelog_protocol::wire::{AdminChange, AdminRequest, AdminResponse, Request, Reshard, Response};
use tidelog_storage::{Disk, FileName};

use crate::bad_disks::{EVERY_KIND, Kept, Observer, roll_back};
use crate::forced_seals::expect_set_aside;
use crate::script::*;

/// Demands that nothing is acknowledged, and that `status` says what to do about `node`.
#[track_caller]
pub fn waits_for(s: &mut Stage, node: usize) {
    let write = s.send(Van(1));
    s.wait(secs(6));
    s.expect(Promise::Agreement, s.answer(write).is_none(), "it goes on by itself");
    let status = s.ask(Request::Admin(AdminRequest::Status));
    let advice = format!("tidelog node give-up {}", Host::Node(node).address());
    let says_so = matches!(&status, Ok(Ok(Response::Admin(AdminResponse::Status(it))))
        if it.problems.iter().any(|problem| problem.contains(&advice)));
    s.expect(Promise::Recovery, says_so, format_args!("the status is {status:?}"));
    // The forced seal may leave it unknown whether that was stored.
    s.write_through(s.cast_one(s.nodes().filter(|it| s.is_running(*it))));
}

#[track_caller]
fn offset_of_next_record(s: &mut Stage) -> u64 {
    let write = s.send(Van(1));
    match s.answer_to(write) {
        Answer::Saved(_, Some(offset)) => offset,
        other => panic!("{other:?}"),
    }
}

#[test]
fn every_node_loses_power_and_one_never_returns() {
    for dead in 0..3 {
        Scenario::of(3, 2).play(|s| {
            s.save_everywhere();
            s.nodes().for_each(|node| s.cut_power(node));
            s.nodes().filter(|node| *node != dead).for_each(|node| s.start(node));
            waits_for(s, dead);
            s.give_up_and_save(dead);
            EVERY_KIND.into_iter().for_each(|kept| kept.commit(s));
            s.wipe(dead);
        });
    }
}

#[test]
fn a_leader_is_left_with_only_a_follower_that_has_lost_power() {
    for log in [P1.into(), METADATA] {
        Scenario::of(3, 1).play(|s| {
            let [_, lost, rebooted] = s.members(log);
            s.wipe(lost);
            s.cut_power(rebooted);
            [lost, rebooted].into_iter().for_each(|node| s.start(node));
            waits_for(s, lost);
            s.expect(
                Promise::Recovery,
                s.leader_of(METADATA).is_none(),
                "a leader stays, and holds every question",
            );
            s.give_up_and_save(lost);
        });
    }
}

#[test]
fn one_disk_is_lost_and_another_folder_is_moved() {
    for is_strict in [false, true] {
        Scenario::of(3, 1).with_nodes(|node| node.strict_recovery = is_strict).play(|s| {
            let [a, b, _] = s.members(P1);
            s.wipe(a);
            s.save_everywhere();
            s.stop(b);
            let folder = s.back_up(b);
            s.restore(b, &folder, if is_strict { Restoration::InPlace } else { Restoration::Files });
            [a, b].into_iter().for_each(|node| s.start(node));
            waits_for(s, a);
            s.give_up_and_save(a);
        });
    }
}

#[test]
fn one_disk_is_lost_and_another_node_changes_its_address() {
    Scenario::of(3, 1).play(|s| {
        let [a, b, _] = s.members(P1);
        s.wipe(a);
        s.save_everywhere();
        s.stop(b);
        let moved = s.move_machine(b);
        [a, moved].into_iter().for_each(|node| s.start(node));
        waits_for(s, a);
        s.give_up_and_save(a);
    });
}

#[test]
fn a_node_that_was_given_up_stops_and_its_offsets_are_not_used_again() {
    Scenario::of(3, 1).losing_records().play(|s| {
        s.allow_forks();
        let [a, b, c] = roll_back(s, Kept::Records, Restoration::Rebooted, Observer::None);
        s.start(b);
        waits_for(s, a);
        s.give_up_and_save(a);
        let offset = offset_of_next_record(s);
        s.expect(Promise::Agreement, offset > 1 << 30, format_args!("offsets go on from {offset}"));
        // The others must remember it.
        [b, c].into_iter().for_each(|node| s.kill(node));
        s.nodes().for_each(|node| s.start(node));
        s.wait(secs(3));
        s.expect(Promise::Agreement, !s.is_running(a), "it takes part again");
        s.save_everywhere();
    });
}

#[test]
fn a_node_that_nobody_waits_for_cannot_be_given_up() {
    Scenario::of(3, 1).play(|s| {
        s.kill(0);
        s.wait(secs(2));
        let outcomes = [0, 1].map(|node| s.give_up(node));
        s.expect(
            Promise::Saved,
            outcomes.iter().all(|it| matches!(it, Ok(Err(_)))),
            format_args!("{outcomes:?}"),
        );
    });
}

#[test]
fn the_metadata_group_does_not_go_on_behind_another_nodes_map() {
    Scenario::of(4, 1).play(|s| {
        let [a, b, _] = roll_back(s, Kept::Metadata, Restoration::Rebooted, Observer::None);
        s.start(b);
        s.wait(secs(3));
        let outcome = s.give_up(a);
        s.expect(Promise::Agreement, matches!(outcome, Ok(Err(_))), format_args!("{outcome:?}"));
    });
}

/// Two nodes save three records, and then the files that hold them are cut. The third node has `seen` so many.
fn cut_the_ends(s: &mut Stage, seen: usize, reboots: bool) -> usize {
    let [a, b, c] = s.members(P1);
    s.save(Van(1));
    if seen == 0 {
        s.kill(c);
    }
    s.wait(secs(2));
    let backups = [a, b].map(|node| s.back_up(node));
    for saved in 1..=3 {
        s.save(Van(1));
        if saved == seen {
            s.wait(secs(2));
            s.kill(c);
        }
    }
    s.wait(secs(if seen == 3 { 0 } else { 2 }));
    s.nodes().for_each(|node| s.kill(node));
    for (node, backup) in [a, b].into_iter().zip(&backups) {
        // What is left is as it was before those records, and a file is shorter than it should be.
        let file = backup.list().unwrap_or_default().into_iter().rfind(|it| matches!(it, FileName::Wal(_)));
        file.into_iter().for_each(|file| backup.tamper(file, |bytes| _ = bytes.pop()));
        s.restore(node, backup, if reboots { Restoration::Rebooted } else { Restoration::InPlace });
    }
    s.nodes().for_each(|node| s.start(node));
    a
}

#[test]
fn a_majority_that_has_lost_the_end_of_its_log_does_not_go_on() {
    for reboots in [false, true] {
        Scenario::of(3, 1).losing_records().play(|s| {
            s.allow_forks();
            let a = cut_the_ends(s, 0, reboots);
            waits_for(s, a);
            s.give_up_and_save(a);
            let offset = offset_of_next_record(s);
            s.expect(Promise::Agreement, offset > 1 << 30, format_args!("offsets go on from {offset}"));
            s.until_healthy();
        });
    }
}

#[test]
fn a_majority_that_has_lost_the_end_of_its_log_catches_up_from_the_member_that_has_it() {
    Scenario::of(3, 1).play(|s| {
        cut_the_ends(s, 3, false);
        EVERY_KIND.into_iter().for_each(|kept| kept.commit(s));
    });
}

/// After a boot nothing shows that the third member has it all.
#[test]
fn a_majority_that_has_lost_its_memory_too_waits_for_the_operator_and_loses_nothing() {
    Scenario::of(3, 1).play(|s| {
        let a = cut_the_ends(s, 3, true);
        waits_for(s, a);
        s.give_up_and_save(a);
        EVERY_KIND.into_iter().for_each(|kept| kept.commit(s));
    });
}

#[test]
fn two_logs_are_cut_and_the_third_member_saw_only_the_first_of_the_lost_writes() {
    for (reboots, restarts) in [(false, false), (false, true), (true, false)] {
        Scenario::of(3, 1).losing_records().play(|s| {
            s.allow_forks();
            let a = cut_the_ends(s, 1, reboots);
            if restarts {
                s.wait(secs(1));
                s.nodes().for_each(|node| s.kill(node));
                s.nodes().for_each(|node| s.start(node));
            }
            waits_for(s, a);
            s.give_up_and_save(a);
            let offset = offset_of_next_record(s);
            s.expect(Promise::Agreement, offset > 1 << 30, format_args!("offsets go on from {offset}"));
        });
    }
}

/// Their folders have no logs of the children, so only the machines remember how far those went.
#[test]
fn two_folders_from_before_a_split_catch_up_though_they_restart_first() {
    Scenario::of(3, 1).play(|s| {
        s.save(Van(1));
        s.wait(secs(2));
        let backups = [0, 1].map(|node| s.back_up(node));
        s.administer(AdminChange::Reshard(STREAM.into(), Reshard::Split(P1, None)));
        s.save_everywhere();
        s.wait(secs(3));
        s.nodes().for_each(|node| s.kill(node));
        (0..2).for_each(|node| s.restore(node, &backups[node], Restoration::InPlace));
        (0..2).for_each(|node| s.start(node));
        s.wait(secs(1));
        (0..2).for_each(|node| s.kill(node));
        s.nodes().for_each(|node| s.start(node));
        s.until_healthy();
        s.save_everywhere();
    });
}

/// The machines must not take the run that only waited for one that had everything.
#[test]
fn folders_that_are_cut_short_are_put_back_a_second_time() {
    Scenario::of(3, 1).losing_records().play(|s| {
        s.allow_forks();
        let [a, b, c] = s.members(P1);
        s.save(Van(1));
        s.kill(c);
        s.wait(secs(2));
        let backups = [a, b].map(|node| s.back_up(node));
        s.save(Van(1));
        for _ in 0..2 {
            s.nodes().for_each(|node| s.kill(node));
            [a, b].into_iter().zip(&backups).for_each(|(node, it)| s.restore(node, it, Restoration::InPlace));
            s.nodes().for_each(|node| s.start(node));
            waits_for(s, a);
        }
        s.give_up_and_save(a);
    });
}

#[test]
fn a_copy_of_a_sole_replica_does_not_count_beside_its_original() {
    for how in [Restoration::Files, Restoration::Rebooted] {
        Scenario::of(4, 1).with_stream(|stream| stream.replicas = 1).play(|s| {
            let [original] = s.members(P1);
            s.save(Van(1));
            let backup = s.back_up(original);
            let copy = s.clone_machine(original, &backup, how);
            s.isolate(original);
            s.cut(&[Host::Node(original)], &[Host::Node(copy)]);
            s.start(copy);
            s.write_through(original);
            s.save(Van(1));
            let is_led = s.comes_true(secs(6), |it| {
                it.replicas_on(copy).iter().any(|it| it.log == P1.into() && it.leading_term.is_some())
            });
            s.expect(Promise::Agreement, !is_led, "both copies lead");
            s.scrap(copy);
        });
    }
}

#[test]
fn a_sole_replica_that_has_moved_goes_on_at_the_operators_word() {
    Scenario::of(1, 1).bootstrapped_by(1).with_stream(|stream| stream.replicas = 1).play(|s| {
        s.save(Van(1));
        s.stop(0);
        let folder = s.back_up(0);
        s.restore(0, &folder, Restoration::Files);
        s.start(0);
        waits_for(s, 0);
        s.give_up_and_save(0);
    });
}

#[test]
fn a_node_that_was_down_is_told_of_one_that_was_given_up() {
    Scenario::of(4, 1).play(|s| {
        let [lost, b, c] = s.members(METADATA);
        let absent = s.cast_one(s.nodes().filter(|it| ![lost, b, c].contains(it)));
        let replicas: [_; 3] = s.members(P1);
        s.assume(!replicas.contains(&absent));
        s.nodes().for_each(|node| s.cut_power(node));
        [b, c].into_iter().for_each(|node| s.start(node));
        s.wait(secs(3));
        s.give_up_and_save(lost);
        s.start(absent);
        s.wait(secs(5));
        s.cut(&[Host::Node(lost)], &[Host::Node(b), Host::Node(c)]);
        s.start(lost);
        s.wait(secs(6));
        s.expect(Promise::Agreement, !s.is_running(lost), "it takes part again");
    });
}

#[test]
fn a_node_that_was_given_up_sets_its_records_aside() {
    Scenario::of(3, 1).losing_records().play(|s| {
        s.allow_forks();
        s.save(Van(1));
        let how = Restoration::Rebooted;
        let [a, b, _] = roll_back(s, Kept::Records, how, Observer::None);
        s.start(b);
        waits_for(s, a);
        s.give_up_and_save(a);
        s.start(a);
        s.wait(secs(6));
        expect_set_aside(s, a, P1, 1);
        s.expect(Promise::Agreement, !s.is_running(a), "it takes part again");
    });
}

#[test]
fn every_folder_is_declared_old_and_one_command_ends_the_wait() {
    Scenario::of(3, 1).losing_records().play(|s| {
        s.save(Van(1));
        s.wait(secs(2));
        s.nodes().for_each(|node| s.kill(node));
        for node in s.nodes() {
            let backup = s.back_up(node);
            s.restore(node, &backup, Restoration::DeclaredBlocks);
        }
        s.nodes().for_each(|node| s.start(node));
        waits_for(s, 0);
        s.give_up_and_save(0);
        EVERY_KIND.into_iter().for_each(|kept| kept.commit(s));
    });
}

/// The stakes name the parent, but the map has its child once the metadata group is back.
#[test]
fn a_child_that_was_open_and_not_in_the_map_is_sealed_too() {
    Scenario::of(3, 1).play(|s| {
        s.assume_apart(P1, METADATA);
        let [_, lost, rebooted] = s.members(METADATA);
        let unheard = s.hold(outcomes());
        let roll = s.roll(P1);
        s.reach(&roll, Step::Opened);
        s.save(Van(1));
        s.catch(unheard);
        let uncommitted = s.hold(appends(METADATA));
        s.release(unheard);
        s.wait(ms(100));
        s.wipe(lost);
        s.cut_power(rebooted);
        s.lift(uncommitted);
        [lost, rebooted].into_iter().for_each(|node| s.start(node));
        waits_for(s, lost);
        s.give_up_and_save(lost);
    });
}

/// Whatever the metadata group had yet to commit takes effect only once the command has revived it.
#[test]
fn one_command_ends_the_wait_whichever_change_of_the_map_was_under_way() {
    let (hash, settings) = Default::default();
    let creation = AdminChange::CreateStream { name: "more".into(), partitions: 2, hash, settings };
    let reshards = [Reshard::Split(P1, None), Reshard::Merge(P1, P2)];
    let plans = reshards.map(|it| AdminChange::Reshard(STREAM.into(), it));
    let changes = plans.into_iter().flat_map(|it| [(it.clone(), false), (it, true)]);
    for (change, is_opened) in changes.chain([(creation, false)]) {
        Scenario::of(3, 2).variant(format!("{change:?} {is_opened}")).play(|s| {
            s.assume_apart(P1, METADATA);
            let [_, lost, rebooted] = s.members(METADATA);
            let unheard = s.hold(outcomes());
            if is_opened {
                s.change(change.clone());
                s.catch(unheard);
            }
            let uncommitted = s.hold(appends(METADATA));
            s.lift(unheard);
            if is_opened {
                s.deliver(unheard)
            } else {
                _ = s.change(change.clone())
            }
            s.wait(ms(100));
            s.wipe(lost);
            s.cut_power(rebooted);
            s.lift(uncommitted);
            [lost, rebooted].into_iter().for_each(|node| s.start(node));
            waits_for(s, lost);
            s.give_up_and_save(lost);
            s.wait(secs(5));
            let waits = s.nodes().filter_map(|node| s.node(node)).any(|it| !it.waits().groups.is_empty());
            s.expect(Promise::Recovery, !waits, "some group still waits");
        });
    }
}

/// A log is made at its full length, so zeros in place of its last writes are just what it had before them.
#[test]
#[should_panic(expected = "saved records are gone, and nothing says so")]
fn known_issue_zeros_at_the_end_of_every_log_lose_records_in_silence() {
    Scenario::of(3, 1).losing_records().play(|s| {
        s.allow_forks();
        s.save(Van(1));
        s.wait(secs(2));
        let backups = [0, 1, 2].map(|node| s.back_up(node));
        let lost = offset_of_next_record(s);
        s.wait(secs(2));
        s.nodes().for_each(|node| s.kill(node));
        s.nodes().for_each(|node| s.restore(node, &backups[node], Restoration::Rebooted));
        s.nodes().for_each(|node| s.start(node));
        s.until_healthy();
        s.write_through(0);
        let next = offset_of_next_record(s);
        s.expect(Promise::Saved, next > lost, "saved records are gone, and nothing says so");
    });
}
