//! What the doubt of a start still lets past, or holds up. Each of these is expected to fail.

use crate::script::*;

/// The copy has the same disk and inputs as an original that has lost power.
#[test]
#[should_panic(expected = "both copies lead")]
fn known_issue_a_copy_of_a_sole_replicas_blocks_keeps_its_address() {
    Scenario::of(4, 1).with_stream(|stream| stream.replicas = 1).play(|s| {
        s.allow_forks();
        let [original] = s.members(P1);
        s.save(Van(1));
        let backup = s.back_up(original);
        let copy = s.clone_machine(original, &backup, Restoration::Rebooted);
        s.reconfigure(copy, |config| config.advertise = Host::Node(original).address());
        s.isolate(copy);
        s.start(copy);
        let leads = |world: &World, node| {
            world.replicas_on(node).iter().any(|it| it.log == P1.into() && it.leading_term.is_some())
        };
        let do_both = s.comes_true(secs(6), |world| leads(world, copy) && leads(world, original));
        s.expect(Promise::Agreement, !do_both, "both copies lead");
        s.scrap(copy);
    });
}

/// To the member that is left, the third might have gone on with `b`, whose disk was then put back.
#[test]
#[should_panic(expected = "it waits for the dead")]
fn known_issue_a_clean_reboot_waits_if_another_replica_dies_after_the_stop() {
    Scenario::of(3, 1).play(|s| {
        let [a, b, c] = s.members(P1);
        s.stop(b);
        s.reboot(b);
        s.cut_power(a);
        s.start(b);
        expect_writes_through(s, c);
    });
}

/// To `b`, its witness may only be cut off, and would then vouch for a snapshot of the stop.
#[test]
#[should_panic(expected = "it waits for the dead")]
fn known_issue_a_restart_waits_if_its_witness_dies_after_the_stop() {
    Scenario::of(3, 1).play(|s| {
        let [a, b, witness] = s.members(P1);
        s.kill(a);
        s.stop(b);
        s.cut_power(witness);
        [a, b].into_iter().for_each(|node| s.start(node));
        expect_writes_through(s, a);
    });
}

/// It looked as if the whole cluster was being stopped, so `b` named no witness.
#[test]
#[should_panic(expected = "it waits for the dead")]
fn known_issue_a_clean_reboot_waits_for_a_replica_that_stopped_cleanly_just_before() {
    Scenario::of(3, 1).play(|s| {
        let [a, b, c] = s.members(P1);
        [a, b].into_iter().for_each(|node| s.stop(node));
        s.reboot(b);
        s.start(b);
        expect_writes_through(s, c);
    });
}

fn expect_writes_through(s: &mut Stage, node: usize) {
    s.write_through(node);
    let write = s.send(Van(1));
    s.wait(secs(5));
    s.expect(Promise::Majority, s.answer(write).is_some(), "it waits for the dead");
}

/// To `b` and `c`, it has an entry that was never committed, and that may never come. They may not wait for that.
#[test]
#[should_panic(expected = "it has a leader that lacks a saved record")]
fn known_issue_a_snapshot_loses_a_record_whose_only_holder_can_neither_lead_nor_pass_it_on() {
    Scenario::of(3, 1).losing_records().play(|s| {
        s.allow_forks();
        let [a, b, c] = s.members(P1);
        s.kill(c);
        let backup = s.back_up(b);
        s.save(Van(1));
        s.kill(a);
        s.restore(b, &backup, Restoration::Blocks);
        s.start(a);
        s.wait(secs(2));
        s.stall_disk(a, secs(60));
        s.hold(appends(P1).from(a));
        [b, c].into_iter().for_each(|node| s.start(node));
        let is_led = s.comes_true(secs(10), |world| world.leader_of(P1.into()).is_some_and(|it| it != a));
        s.expect(Promise::Agreement, !is_led, "it has a leader that lacks a saved record");
    });
}

/// A process that is resumed holds no inquiry. Here the two have merely ended theirs before the holder is back.
#[test]
#[should_panic(expected = "it has a leader that lacks a saved record")]
fn known_issue_a_snapshot_whose_inquiry_is_over_asks_no_holder_for_its_tail() {
    Scenario::of(3, 1).losing_records().play(|s| {
        s.allow_forks();
        let [a, b, c] = s.members(P1);
        s.write_through(a);
        s.kill(c);
        let backup = s.back_up(b);
        s.save(Van(1));
        s.kill(a);
        s.restore(b, &backup, Restoration::Blocks);
        let elections = s.hold(votes());
        [b, c].into_iter().for_each(|node| s.start(node));
        s.wait(secs(3));
        s.start(a);
        s.wait(secs(2));
        s.stall_disk(a, secs(60));
        s.wait(secs(2));
        s.lift(elections);
        s.write_through(b);
        let write = s.send(Van(2));
        let is_at_its_offset = matches!(s.answer_to(write), Answer::Saved(P1, Some(0)));
        s.expect(Promise::Agreement, !is_at_its_offset, "it has a leader that lacks a saved record");
    });
}
