//! Most of a partition's folders are copied at once, to move them or to put a backup back.

use tidelog_control::Standing;
use tidelog_node::Purpose;
use tidelog_protocol::PartitionId;
use tidelog_protocol::wire::AdminChange;
use tidelog_sim::Damage;
use tidelog_storage::{Disk, FileName};

use crate::forced_seals::{expect_end, expect_set_aside};
use crate::heirs::{expect_outcome, numbered};
use crate::histories::{expect_readable, next_place, put_back};
use crate::script::*;

/// The nodes must have stopped. They are not started.
pub fn copy_folders(s: &mut Stage, nodes: impl IntoIterator<Item = usize>) {
    for node in nodes {
        let folder = s.back_up(node);
        s.restore(node, &folder, Restoration::Files);
    }
}

fn is_open(s: &Stage, id: PartitionId) -> bool {
    matches!(s.map().standing(id), Standing::Open(_))
}

#[test]
fn a_move_stores_the_readings_in_doubt_and_lets_no_key_jump() {
    Scenario::of(3, 1).reaches("copies went on after a jump").play(|s| {
        (1..3).for_each(|van| _ = s.save(numbered(van, 1)));
        (0..2).for_each(|node| s.stop(node));
        s.write_through(2);
        let in_doubt = [2, 3].map(|key_seq| s.send(numbered(1, key_seq)));
        s.wait(ms(500));
        s.stop(2);
        copy_folders(s, 0..3);
        s.nodes().for_each(|node| s.start(node));
        in_doubt.into_iter().for_each(|write| _ = s.saved(write));
        s.expect(Promise::Checkpoints, !is_open(s, P1), "offsets go on where they were");
        expect_outcome(s, numbered(2, 3), "refused");
        s.write_through(0);
        [2, 3].into_iter().for_each(|key_seq| expect_outcome(s, numbered(2, key_seq), "stored"));
    });
}

/// A jump that is dated ahead leaves later ones no clock to go by, and two from one backup would be the same.
#[test]
fn one_fast_clock_does_not_lengthen_the_jump_of_a_move() {
    const DAY_MS: i64 = 86_400_000;
    Scenario::of(3, 1).play(|s| {
        s.save(Van(1));
        let rises = [None, Some(0), Some(1), Some(2)].map(|fast| {
            let before = s.map().branched_at();
            s.nodes().for_each(|node| s.stop(node));
            copy_folders(s, 0..3);
            s.nodes().for_each(|it| s.skew_clock(Host::Node(it), DAY_MS * i64::from(fast == Some(it))));
            s.nodes().for_each(|node| s.start(node));
            s.wait(secs(10));
            s.map().branched_at() - before
        });
        // It rises by four million a second.
        let are_right = rises[1..].iter().all(|rise| (1..4_000_000 * 600).contains(rise));
        s.expect(Promise::Checkpoints, are_right, format_args!("the floor has risen by {rises:?}"));
    });
}

#[test]
fn two_replicas_that_have_no_vote_are_moved() {
    Scenario::of(5, 1).reaches("copies went on after a jump").play(|s| {
        let replicas: [_; 3] = s.members(P1);
        s.assume(replicas.contains(&3) && replicas.contains(&4));
        s.save(Van(1));
        (3..5).for_each(|node| s.stop(node));
        copy_folders(s, 3..5);
        (3..5).for_each(|node| s.start(node));
        s.wait(secs(3));
        next_place(s);
    });
}

/// Saves records that are then only in the partition's own file, and moves every folder.
fn move_with(s: &mut Stage, damage: impl Fn(&mut Stage, usize)) {
    (0..150).for_each(|_| _ = s.save(Reading { padding_bytes: 500, ..Van(1).into() }));
    s.wait(secs(3));
    s.nodes().for_each(|node| s.stop(node));
    copy_folders(s, 0..3);
    s.nodes().for_each(|node| damage(s, node));
    s.nodes().for_each(|node| s.start(node));
    s.wait(secs(10));
}

#[test]
fn a_move_that_has_lost_saved_records_waits_for_an_operator() {
    Scenario::of(3, 1).losing_records().play(|s| {
        move_with(s, |s, node| s.damage(node, Some(FileName::Segment(P1)), Damage::Lose));
        s.expect(Promise::Saved, is_open(s, P1), "it is sealed short, unasked");
        let says_so = s.problems().unwrap().iter().any(|it| it.contains("partition force-seal"));
        s.expect(Promise::Recovery, says_so, "the status does not say what to do");
        s.allow_forks();
        s.administer(AdminChange::ForceSeal(STREAM.into(), P1));
        next_place(s);
    });
}

/// Every holder knows of a later commit than the ending, so none has another to copy the file from.
#[test]
fn a_forced_seal_of_copies_that_are_damaged_alike_keeps_what_comes_before() {
    Scenario::of(3, 1).losing_records().play(|s| {
        let first = s.send(Van(1));
        s.saved(first);
        move_with(s, |s, node| {
            let (disk, file) = (s.back_up(node), FileName::Segment(P1));
            disk.resize(file, disk.size(file).unwrap() / 2).unwrap();
            s.restore(node, &disk, Restoration::Files);
        });
        s.allow_forks();
        s.administer(AdminChange::ForceSeal(STREAM.into(), P1));
        next_place(s);
        expect_readable(s, first);
        s.until_healthy();
    });
}

#[test]
fn a_move_that_has_damaged_each_copy_elsewhere_loses_nothing() {
    Scenario::of(3, 1).play(|s| {
        move_with(s, |s, node| s.damage(node, Some(FileName::Segment(P1)), Damage::Flip));
        expect_end(s, P1, 150);
        next_place(s);
    });
}

/// No copy can be read past its hole until it has been repaired, by when the seal is waiting for it.
#[test]
fn a_move_that_has_left_a_hole_in_each_copy_elsewhere_loses_nothing() {
    Scenario::of(3, 1).play(|s| {
        move_with(s, |s, node| {
            let disk = s.back_up(node);
            disk.tamper(FileName::Segment(P1), |file| {
                let part = file.len() / 30;
                (1..29).filter(|it| it % 3 == node).for_each(|it| file[it * part..][..part / 2].fill(0))
            });
            s.restore(node, &disk, Restoration::Files);
            s.set_conditions(tidelog_sim::Conditions { latency: ms(100), ..tidelog_sim::Conditions::FAIR });
        });
        s.set_conditions(tidelog_sim::Conditions::FAIR);
        let has_ended =
            s.comes_true(secs(10), |world| matches!(world.map().standing(P1), Standing::Sealed(_)));
        s.expect(Promise::Recovery, has_ended, "the seal waits though the logs are repaired");
        expect_end(s, P1, 150);
        next_place(s);
    });
}

/// No replica has saved that the last records are committed.
#[test]
fn a_declared_backup_keeps_what_most_of_its_copies_have() {
    for restarts in [false, true] {
        Scenario::of(3, 1).losing_records().play(|s| {
            let writes = Vec::from_iter((0..3).map(|_| s.send(Van(1))));
            writes.iter().for_each(|write| _ = s.saved(*write));
            s.nodes().for_each(|node| s.kill(node));
            let backups = Vec::from_iter(s.nodes().map(|node| s.back_up(node)));
            put_back(s, &backups, Restoration::DeclaredBlocks);
            if restarts {
                s.nodes().for_each(|node| s.kill(node));
                s.nodes().for_each(|node| s.start(node));
                s.wait(secs(3));
            }
            s.give_up(0).unwrap().unwrap();
            s.wait(secs(1));
            expect_end(s, P1, 3);
            s.nodes().for_each(|node| expect_set_aside(s, node, P1, 0));
            expect_readable(s, writes[2]);
        });
    }
}

#[test]
fn a_declared_backup_keeps_what_its_copies_had_before_an_election() {
    Scenario::of(3, 1).losing_records().play(|s| {
        let [leader, ..]: [_; 3] = s.members(P1);
        let writes = Vec::from_iter((0..3).map(|_| s.send(Van(1))));
        writes.iter().for_each(|write| _ = s.saved(*write));
        s.wait(ms(10));
        let votes = s.hold(raft_to(Purpose::Vote, P1));
        s.kill(leader);
        s.wait(ms(200));
        s.nodes().for_each(|node| s.kill(node));
        s.lift(votes);
        let backups = Vec::from_iter(s.nodes().map(|node| s.back_up(node)));
        put_back(s, &backups, Restoration::DeclaredBlocks);
        s.give_up(0).unwrap().unwrap();
        s.wait(secs(1));
        expect_end(s, P1, 3);
    });
}

/// In a backup its records may have been replaced since, and readers may have had the others.
#[test]
fn what_only_one_copy_has_is_kept_in_a_move_and_set_aside_in_a_declared_backup() {
    for (how, kept) in [(Restoration::Files, 3), (Restoration::DeclaredBlocks, 1)] {
        Scenario::of(3, 1).losing_records().play(|s| {
            let [leader, ..]: [_; 3] = s.members(P1);
            s.write_through(leader);
            s.save(Van(1));
            s.wait(secs(2));
            let lag = s.hold(appends(P1).from(leader));
            (0..2).for_each(|_| _ = s.send(Van(1)));
            s.wait(ms(100));
            s.nodes().for_each(|node| s.kill(node));
            s.lift(lag);
            let backups = Vec::from_iter(s.nodes().map(|node| s.back_up(node)));
            put_back(s, &backups, how);
            if how == Restoration::DeclaredBlocks {
                s.give_up(0).unwrap().unwrap();
            }
            s.wait(secs(2));
            expect_end(s, P1, kept);
            expect_set_aside(s, leader, P1, 3 - kept as usize);
        });
    }
}

/// It has the same disks as a move, in which the reading before would be one that the van has yet to send.
#[test]
#[should_panic(expected = "is refused, and not stored")]
fn known_issue_a_key_cannot_go_on_after_a_backup_that_is_taken_for_a_move() {
    Scenario::of(3, 1).losing_records().play(|s| {
        s.save(numbered(1, 1));
        let backups = crate::histories::back_up(s);
        s.save(numbered(1, 2));
        put_back(s, &backups, Restoration::Files);
        s.write_through(0);
        expect_outcome(s, numbered(1, 3), "stored");
    });
}

/// The key table cannot answer for a reading in doubt here. The first is in the log, and the second is not.
#[test]
fn a_move_stores_the_readings_in_doubt_where_keys_expire() {
    let scenario = Scenario::of(3, 1).with_stream(|stream| stream.key_expiry = Some(secs(3600)));
    scenario.reaches("a moved partition settled the readings in doubt").play(|s| {
        let [_, follower, _] = s.members(P1);
        s.write_through(follower);
        s.save(numbered(1, 1));
        let lost = s.hold(answers());
        let stored = s.send(numbered(1, 2));
        s.catch(lost);
        s.nodes().for_each(|node| s.kill(node));
        s.lift(lost);
        copy_folders(s, 0..3);
        s.nodes().for_each(|node| s.start(node));
        s.saved(stored);
        s.wait(secs(3));
        s.nodes().for_each(|node| s.stop(node));
        copy_folders(s, 0..3);
        s.nodes().for_each(|node| s.start(node));
        expect_outcome(s, numbered(1, 3), "stored");
    });
}

#[test]
fn a_move_stores_a_reading_in_doubt_where_there_has_been_a_loss() {
    Scenario::of(3, 1).losing_records().play(|s| {
        let backups = crate::histories::back_up(s);
        put_back(s, &backups, Restoration::DeclaredBlocks);
        s.give_up(0).unwrap().unwrap();
        s.write_through(0);
        s.save(numbered(1, 1));
        s.wait(secs(3));
        s.nodes().for_each(|node| s.stop(node));
        copy_folders(s, 0..3);
        s.nodes().for_each(|node| s.start(node));
        expect_outcome(s, numbered(1, 2), "stored");
    });
}

/// The backup lacks nothing, but no node can know that.
#[test]
fn a_reading_in_doubt_at_a_give_up_can_be_sent_again_after_its_keys_next() {
    Scenario::of(3, 1).losing_records().play(|s| {
        s.save(numbered(1, 1));
        let backups = crate::histories::back_up(s);
        put_back(s, &backups, Restoration::DeclaredBlocks);
        s.give_up(0).unwrap().unwrap();
        expect_outcome(s, numbered(1, 2), "unknown");
        expect_outcome(s, numbered(1, 3), "refused");
        (2..4).for_each(|key_seq| expect_outcome(s, numbered(1, key_seq), "stored"));
    });
}

#[test]
fn a_move_in_the_stop_of_an_upgrade_drops_no_reading_where_keys_expire() {
    crate::migration::sample("keys-expire-4").play(|s| {
        copy_folders(s, 0..3);
        s.nodes().for_each(|node| s.start(node));
        expect_outcome(s, numbered(1, 2), "stored");
    });
}

#[test]
fn a_backup_that_was_taken_for_a_move_can_still_be_declared() {
    Scenario::of(3, 1).losing_records().play(|s| {
        s.save(numbered(1, 1));
        let backups = crate::histories::back_up(s);
        s.save(numbered(1, 2));
        put_back(s, &backups, Restoration::Files);
        let folders = crate::histories::back_up(s);
        put_back(s, &folders, Restoration::DeclaredBlocks);
        s.give_up(0).unwrap().unwrap();
        s.write_through(0);
        crate::heirs::expect_jumps(s, [numbered(1, 3)]);
    });
}
