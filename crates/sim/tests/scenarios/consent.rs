//! A command that can lose records does no more than its operator has agreed to.

use tidelog_protocol::wire::{Act, AdminChange, AdminRequest, Consent, Nonce, OldCommits, Request};

use crate::forced_seals::{die_with_a_tail, expect_end, force, members};
use crate::giving_up::waits_for;
use crate::script::*;

fn without(act: Act, lost: &[usize]) -> AdminChange {
    let lost = lost.iter().map(|node| Host::Node(*node).address()).collect();
    AdminChange::ForceSealAsAgreed(
        STREAM.into(),
        P1,
        Box::new(Consent { act, lost, partitions: None }),
        OldCommits::Keep,
    )
}

#[track_caller]
pub fn is_refused(s: &mut Stage, change: AdminChange, words: &str) {
    let nonce = Nonce(s.now().0);
    let answer = s.ask(Request::Admin(AdminRequest::Change(nonce, change, None))).unwrap();
    let says_so = answer.as_ref().is_err_and(|why| why.to_string().contains(words));
    s.expect(Promise::Saved, says_so, format_args!("the answer is {answer:?}"));
}

/// The partition has three records, and has been stuck for long enough. The first of its members is left.
fn lose_two(s: &mut Stage) -> [usize; 3] {
    let [a, b, c] = members(s);
    s.write_through(a);
    (0..3).for_each(|_| _ = s.save(Van(1)));
    s.wait(secs(3));
    [b, c].into_iter().for_each(|node| s.cut_power(node));
    s.wait(secs(20));
    let voters = s.members::<3>(METADATA);
    s.assume(voters[0] != a);
    [a, b, c]
}

#[test]
fn a_seal_is_not_forced_while_a_survivor_is_down() {
    Scenario::of(7, 1).losing_records().play(|s| {
        let [a, b, c] = lose_two(s);
        s.kill(a);
        s.wait(secs(4));
        is_refused(s, AdminChange::ForceSeal(STREAM.into(), P1), "has just gone down");
        s.wait(secs(14));
        is_refused(s, without(Act::Seal, &[b, c]), "was not named as lost");
        s.start(a);
        force(s, P1);
        expect_end(s, P1, 3);
    });
}

/// The survivor dies before it has told of its log.
fn lose_the_survivor_too(s: &mut Stage) -> [usize; 3] {
    let [a, b, c] = lose_two(s);
    s.kill(a);
    s.change(without(Act::Seal, &[b, c]));
    s.wait(secs(30));
    s.expect(Promise::Scenario, s.map().is_condemned(P1), "the seal has not begun");
    let waits = s.problems().unwrap().iter().any(|it| it.contains("the forced seal of partition 1"));
    s.expect(Promise::Saved, waits, "the seal has gone on without its survivor");
    [a, b, c]
}

#[test]
fn a_forced_seal_waits_for_its_survivor_though_the_controller_changes() {
    Scenario::of(7, 1).losing_records().play(|s| {
        let [a, ..] = lose_the_survivor_too(s);
        let controller = s.leader(METADATA);
        s.kill(controller);
        s.start(controller);
        s.wait(secs(20));
        s.start(a);
        s.wait(secs(3));
        expect_end(s, P1, 3);
    });
}

#[test]
fn a_forced_seal_goes_on_once_its_survivor_is_named_as_lost_too() {
    Scenario::of(7, 1).losing_records().play(|s| {
        let all = lose_the_survivor_too(s);
        s.administer(without(Act::Seal, &all));
        expect_end(s, P1, 0);
    });
}

#[test]
fn a_forced_seal_that_is_repeated_keeps_what_it_kept() {
    Scenario::of(7, 1).losing_records().play(|s| {
        let [a, b, c] = members(s);
        die_with_a_tail(s, a, 300);
        [b, c].into_iter().for_each(|node| s.cut_power(node));
        s.start(a);
        s.wait(secs(1));
        // It has no room to set its tail aside, so it has no file yet.
        s.fill_disk(a, 8 << 10);
        force(s, P1);
        is_refused(s, AdminChange::ForceSeal(STREAM.into(), P1), "sealed already");
        is_refused(s, without(Act::GiveUpHistory, &[a, b, c]), "sealed already");
        s.kill(a);
        s.wait(secs(30));
        is_refused(s, AdminChange::ForceSeal(STREAM.into(), P1), "--give-up-history");
        is_refused(s, without(Act::Seal, &[a, b, c]), "--give-up-history");
        s.repair_disk(a);
        s.start(a);
        expect_end(s, P1, 1);
    });
}

#[test]
fn giving_up_one_node_leaves_a_partition_whose_other_replica_is_away() {
    for returns in [true, false] {
        Scenario::of(7, 1).losing_records().play(|s| {
            let [a, away, dead] = members(s);
            s.write_through(a);
            (0..3).for_each(|_| _ = s.save(Van(1)));
            [a, away, dead].into_iter().for_each(|node| s.cut_power(node));
            [a, away].into_iter().for_each(|node| s.start(node));
            waits_for(s, dead);
            s.kill(away);
            s.wait(secs(17));
            let stakes = s.give_up(dead).unwrap().unwrap();
            s.expect(Promise::Saved, !s.map().is_condemned(P1), "its seal is forced");
            s.expect(Promise::Recovery, stakes.away.contains(&s.address_of(away)), "nobody is named");
            if returns {
                s.start(away);
                s.wait(secs(3));
                s.give_up(dead).unwrap().unwrap();
                expect_end(s, P1, 3);
            } else {
                s.give_up(away).unwrap().unwrap();
                s.expect(Promise::Recovery, s.map().is_condemned(P1), "it still waits");
                s.wipe(away);
            }
            s.wipe(dead);
        });
    }
}
