//! Old disks that still get past the doubt of a start. Each of these is expected to fail.

use crate::bad_disks::{Kept, refuses_without};
use crate::script::*;

/// To the witness this is a slow reboot of `b`, with `a` dead.
#[test]
#[should_panic(expected = "has a leader that lacks a committed entry")]
fn known_issue_a_witness_that_was_cut_off_for_a_whole_run_vouches_for_an_old_disk() {
    Scenario::of(3, 1).play(|s| {
        s.allow_forks();
        let [a, b, witness] = s.members(P1);
        s.kill(a);
        s.stop(b);
        let backup = s.back_up(b);
        s.isolate(witness);
        [a, b].into_iter().for_each(|node| s.start(node));
        s.write_through(a);
        s.save(Van(1));
        s.kill(a);
        s.restore(b, &backup, Restoration::Rebooted);
        s.reconnect_all();
        s.start(b);
        refuses_without(s, a, Kept::Records);
    });
}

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

/// `a` may not lead, and its last entries never reach the member that could.
#[test]
#[should_panic(expected = "has a leader that lacks a saved record")]
fn known_issue_the_only_observer_has_lost_power_and_can_neither_lead_nor_pass_its_entries_on() {
    Scenario::of(3, 1).play(|s| {
        s.allow_forks();
        let [a, b, c] = s.members(P1);
        s.kill(c);
        let backup = s.back_up(b);
        s.save(Van(1));
        s.cut_power(a);
        s.restore(b, &backup, Restoration::Blocks);
        s.hold(appends(P1).from(a));
        s.cut(&[Host::Node(a)], &[Host::Node(c)]);
        [a, b, c].into_iter().for_each(|node| s.start(node));
        let is_led = s.comes_true(secs(6), |world| world.leader_of(P1.into()).is_some());
        s.expect(Promise::Agreement, !is_led, "it has a leader that lacks a saved record");
    });
}
