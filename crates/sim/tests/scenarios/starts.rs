//! No holder has the whole of a sealed partition, as after a backup that was taken node by node.

use tidelog_protocol::wire::{
    Act, AdminChange, AdminRequest, AdminResponse, Consent, OldCommits, Request, Response,
};
use tidelog_protocol::{Instant, Offset, PartitionId};
use tidelog_sim::WriteId;
use tidelog_storage::MemoryDisk;

use crate::consent::is_refused;
use crate::forced_seals::{die_with_a_tail, expect_end, expect_set_aside, force, members};
use crate::heirs::{expect_jumps, expect_outcome, numbered};
use crate::histories::{back_up, expect_readable, next_place, put_back};
use crate::late_nodes::roll_until;
use crate::script::*;

const KEPT: &str = "a sealed partition kept its start";

pub fn agreed(id: PartitionId, act: Act, lost: &[usize]) -> AdminChange {
    let lost = lost.iter().map(|node| Host::Node(*node).address()).collect();
    AdminChange::ForceSealAsAgreed(
        STREAM.into(),
        id,
        Box::new(Consent { act, lost, partitions: None }),
        OldCommits::Keep,
    )
}

/// Where the command says that it would end.
pub fn plan(s: &mut Stage, id: PartitionId) -> Offset {
    match s.ask(Request::Admin(AdminRequest::AssessForceSeal(STREAM.into(), id))).unwrap() {
        Ok(Response::Admin(AdminResponse::Risks(risks))) => risks[0].reported.clone().unwrap().start,
        other => panic!("there is no plan: {other:?}"),
    }
}

/// Partitions that were opened and sealed between the copies may have nothing left.
fn give_up_the_rest(s: &mut Stage) {
    for problem in s.problems().unwrap() {
        if let Some(rest) = problem.strip_prefix("no holder has the whole of partition ") {
            let id = PartitionId(rest.split(' ').next().unwrap().parse().unwrap());
            s.administer(agreed(id, Act::GiveUpHistory, &[]));
        }
    }
    s.wait(secs(3));
}

fn go_back_to(s: &mut Stage, backups: &[MemoryDisk]) {
    put_back(s, backups, Restoration::DeclaredBlocks);
    s.give_up(0).unwrap().unwrap();
    s.wait(secs(5));
}

/// The partition rolls once or twice after its holders have been backed up, and before the last voter is.
fn back_up_in_turn(
    s: &mut Stage,
    (is_quiet, rolls): (bool, usize),
) -> (PartitionId, WriteId, Vec<MemoryDisk>) {
    let id = roll_until(s, P1, |on| !on.contains(&0));
    let (holders, kept): ([_; 3], _) = (s.members(id), s.send(numbered(1, 1)));
    s.saved(kept);
    let early = back_up(s);
    if !is_quiet {
        s.save(numbered(1, 2));
    }
    (0..rolls).fold(id, |open, _| s.rolled(open));
    let late = back_up(s);
    let backup = |node| if holders.contains(&node) { &early } else { &late }[node].clone();
    (id, kept, s.nodes().map(backup).collect())
}

#[test]
fn a_backup_that_is_taken_node_by_node_keeps_the_start_of_a_partition_that_was_sealed_meanwhile() {
    for how in [(true, 1), (false, 1), (false, 2)] {
        Scenario::of(5, 1).losing_records().variant(format!("{how:?}")).reaches(KEPT).play(|s| {
            let (id, kept, backups) = back_up_in_turn(s, how);
            go_back_to(s, &backups);
            s.wait(secs(10));
            expect_end(s, id, if how.0 { 1 } else { 2 });
            let command = format!("force-seal {STREAM} {id}");
            let says_so = s.problems().unwrap().iter().any(|it| it.contains(&command));
            s.expect(Promise::Recovery, says_so, "the status does not say what to do");
            assert_eq!(plan(s, id), 1);
            is_refused(s, agreed(id, Act::Seal, &[]), "--keep-to 1");
            is_refused(s, agreed(id, Act::KeepTo(2), &[]), "--keep-to 1");
            s.administer(agreed(id, Act::KeepTo(1), &[]));
            s.wait(secs(3));
            is_refused(s, agreed(id, Act::KeepTo(1), &[]), "sealed already");
            give_up_the_rest(s);
            expect_readable(s, kept);
            s.nodes().for_each(|node| expect_set_aside(s, node, id, 0));
            s.write_through(0);
            // A quiet van has never sent number 2.
            match how.0 {
                true => expect_jumps(s, [numbered(1, 3)]),
                false => expect_outcome(s, numbered(1, 3), "stored"),
            }
            s.until_healthy();
        });
    }
}

/// Node 3 has a partition's only replica when it is backed up, and hands that to node 4 before the voters are.
fn move_between_the_copies(s: &mut Stage, is_open: bool) -> (PartitionId, WriteId, Vec<MemoryDisk>) {
    let id = roll_until(s, P1, |on| on == [3]);
    let kept = s.send(Van(1));
    s.saved(kept);
    let while_open = is_open.then(|| back_up(s));
    s.save(Van(1));
    let child = s.rolled(id);
    roll_until(s, child, |on| on[0] < 3);
    let early = while_open.unwrap_or_else(|| back_up(s));
    s.administer(AdminChange::Drain(Host::Node(3).address()));
    s.wait(secs(10));
    s.assume(s.map().should_hold(s.id_of(4).unwrap(), id));
    (id, kept, [&back_up(s)[..3], &early[3..]].concat())
}

#[test]
fn a_backup_that_is_taken_node_by_node_keeps_what_was_moved_meanwhile() {
    for is_open in [false, true] {
        let scenario = Scenario::of(5, 1).with_stream(|stream| stream.replicas = 1).losing_records();
        scenario.variant(format!("{is_open}")).play(|s| {
            let (id, kept, backups) = move_between_the_copies(s, is_open);
            go_back_to(s, &backups);
            if is_open {
                s.administer(agreed(id, Act::KeepTo(1), &[]));
                s.wait(secs(3));
                give_up_the_rest(s);
            }
            expect_end(s, id, if is_open { 1 } else { 2 });
            expect_readable(s, kept);
            s.until_healthy();
        });
    }
}

#[test]
fn a_partition_that_its_holders_lack_is_not_given_up_while_another_node_is_away() {
    Scenario::of(5, 1).with_stream(|stream| stream.replicas = 1).losing_records().play(|s| {
        let (id, kept, backups) = move_between_the_copies(s, false);
        put_back(s, &backups, Restoration::DeclaredBlocks);
        s.kill(3);
        s.give_up(0).unwrap().unwrap();
        s.wait(secs(20));
        is_refused(s, agreed(id, Act::GiveUpHistory, &[]), "was not named as lost");
        s.start(3);
        s.wait(secs(10));
        expect_readable(s, kept);
    });
}

#[test]
fn a_sealed_partition_that_is_given_up_keeps_the_start_that_a_holder_has() {
    Scenario::of(7, 1).losing_records().reaches(KEPT).play(|s| {
        let [a, b, laggard] = members(s);
        let kept = s.send(Van(1));
        s.saved(kept);
        s.wait(secs(2));
        s.kill(laggard);
        s.save(Van(1));
        s.rolled(P1);
        [a, b].into_iter().for_each(|node| s.kill(node));
        s.start(laggard);
        force(s, P1);
        expect_end(s, P1, 1);
        s.start(a);
        s.start(b);
        s.until_healthy();
        expect_readable(s, kept);
        s.nodes().for_each(|node| expect_set_aside(s, node, P1, [a, b].contains(&node).into()));
    });
}

#[test]
fn the_start_that_is_kept_has_no_tail_that_was_replaced() {
    Scenario::of(7, 1).losing_records().reaches(KEPT).play(|s| {
        let [a, b, c] = members(s);
        die_with_a_tail(s, a, 1);
        (0..5).for_each(|_| _ = s.save(Van(2)));
        s.rolled(P1);
        [b, c].into_iter().for_each(|node| s.scrap(node));
        s.start(a);
        force(s, P1);
        expect_end(s, P1, 1);
        expect_set_aside(s, a, P1, 1);
    });
}

#[test]
fn holders_that_all_return_with_the_whole_file_serve_the_start_that_was_kept() {
    Scenario::of(5, 1).with_stream(|stream| stream.replicas = 1).losing_records().play(|s| {
        let id = roll_until(s, P1, |on| on == [3]);
        let kept = s.send(Van(1));
        s.saved(kept);
        let early = back_up(s);
        s.save(Van(1));
        let child = s.rolled(id);
        roll_until(s, child, |on| on[0] < 3);
        let late = back_up(s);
        go_back_to(s, &[&late[..3], &early[3..]].concat());
        s.administer(agreed(id, Act::KeepTo(1), &[]));
        s.wait(secs(3));
        s.cut_power(3);
        s.restore(3, &late[3], Restoration::DeclaredBlocks);
        s.start(3);
        s.wait(secs(15));
        // It may also be the only replica of a partition that has been opened since.
        if !s.node(3).unwrap().waits().groups.is_empty() {
            s.give_up(3).unwrap().unwrap();
        }
        expect_readable(s, kept);
    });
}

#[test]
fn a_backup_whose_voters_were_copied_first_can_be_given_up() {
    for (is_on_the_last, rolls) in [(false, 0), (false, 2), (true, 0), (true, 1)] {
        Scenario::of(4, 1).losing_records().variant(format!("{is_on_the_last} {rolls}")).play(|s| {
            let id = roll_until(s, P1, |on| on.contains(&3) == is_on_the_last);
            let kept = s.send(Van(1));
            s.saved(kept);
            let early = back_up(s);
            s.create("later");
            (0..rolls).fold(id, |open, _| s.rolled(open));
            let (_, used) = next_place(s);
            let late = back_up(s);
            s.write_off_since(Instant(0));
            s.nodes().for_each(|node| s.cut_power(node));
            for (node, backup) in early[..3].iter().chain(&late[3..]).enumerate() {
                s.restore(node, backup, Restoration::DeclaredBlocks);
                s.start(node);
            }
            s.wait(secs(3));
            s.give_up(0).unwrap().unwrap();
            s.until_healthy();
            expect_readable(s, kept);
            let (_, offset) = next_place(s);
            s.expect(Promise::Checkpoints, offset > used, format_args!("offset {offset} is used again"));
        });
    }
}

/// No copy has saved that the record is committed, and of the two that have it, one ends in a later term.
#[test]
fn a_backup_from_just_after_an_election_keeps_the_last_saved_record() {
    Scenario::of(3, 1).losing_records().play(|s| {
        let [leader, _, behind] = s.members(P1);
        s.write_through(leader);
        let lag = s.hold(appends(P1).to(behind));
        s.save(Van(1));
        s.kill(leader);
        s.wait(secs(2));
        s.nodes().for_each(|node| s.kill(node));
        s.lift(lag);
        let backups = Vec::from_iter(s.nodes().map(|node| s.back_up(node)));
        go_back_to(s, &backups);
        expect_end(s, P1, 1);
    });
}
