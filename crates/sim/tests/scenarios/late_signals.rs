//! Signals of one reshard that turn up during the next, or after everything is over.

use tidelog_node::Purpose;

use crate::script::*;

fn merging() -> Scenario {
    Scenario::of(5, 2)
}

/// Has a merge rolled back because its `Freeze` is held up. The participant hears nothing of that either.
fn abort_unheard(s: &mut Stage) -> [tidelog_sim::Trap; 2] {
    s.assume_apart(P1, P2);
    let traps = [signals!(Freeze), signals!(Decided)].map(|mail| s.hold(mail));
    let merge = s.merge(P1, P2);
    s.rolls_back(&merge);
    s.wait(ms(50));
    traps.iter().for_each(|trap| s.lift(*trap));
    traps
}

#[test]
fn a_thaw_and_a_freeze_arrive_during_the_next_merge() {
    merging().play(|s| {
        let [late_freeze, late_thaw] = abort_unheard(s);
        s.start_traffic();
        let frozen = s.hold(signals!(Frozen));
        let merge = s.merge(P1, P2);
        s.catch(frozen);
        s.deliver(late_thaw);
        s.deliver(late_freeze);
        s.wait(ms(20));
        s.release(frozen);
        s.succeeds(&merge);
    });
}

/// Found by the random search: `journal/bugs/new-freeze-taken-for-a-void-one.md`.
#[test]
fn a_new_leader_goes_from_a_void_freeze_to_a_live_one_in_one_turn() {
    merging().play(|s| {
        let [leader, heir, other] = s.members(P2);
        let coordinator = s.leader(P1);
        s.assume(heir != coordinator);
        let [late_freeze, _] = abort_unheard(s);
        let freeze = s.hold(signals!(Freeze));
        let merge = s.merge(P1, P2);
        s.catch(freeze);
        let seal = s.hold(acks(P1));
        s.deliver(late_freeze);
        s.wait(ms(1));
        s.release(freeze);
        s.reach(&merge, Step::Sealing);
        // The heir has both freezes, and comes back knowing only that the first was committed.
        s.hold(appends(P2).from(leader));
        s.hold(raft_to(Purpose::Campaign, P2).from(other));
        s.cut_power(heir);
        s.start(heir);
        s.wait(ms(100));
        // It would rightly wait for the dead leader if it had yet to hear it, or had lost the second freeze with its power.
        let has_caught_up = s.replicas_of(P2.into()).all(|(_, it)| !it.is_recovering);
        s.assume(has_caught_up);
        s.kill(leader);
        s.successor(P2, leader);
        s.wait(ms(20));
        s.lift(seal);
        s.ends(&merge);
    });
}

/// A seal is proposed only for the attempt in hand, so all that can come late is what would lead to one.
#[test]
fn the_makings_of_a_seal_arrive_two_aborts_later() {
    merging().play(|s| {
        s.assume_apart(P1, P2);
        let (prepared, frozen) = (s.copy(signals!(Prepared)), s.hold(signals!(Frozen)));
        for _ in 0..2 {
            let merge = s.merge(P1, P2);
            s.rolls_back(&merge);
            s.save_everywhere();
        }
        s.release(prepared);
        s.release(frozen);
        s.wait(ms(100));
        let van = s.van_in(P1);
        let partition = s.save(van);
        s.expect(Promise::Sealed, partition == P1, "an aborted merge was sealed after all");
    });
}

#[test]
fn a_freeze_arrives_after_its_thaw() {
    merging().play(|s| {
        s.assume_apart(P1, P2);
        s.assume_apart(P1, METADATA);
        s.hold(outcomes());
        let (late_freeze, thaw) = (s.hold(signals!(Freeze)), s.copy(signals!(Decided)));
        s.merge(P1, P2);
        s.catch(thaw);
        s.wait(ms(20));

        // Nobody could tell the participant a second time.
        s.hold(signals!(Decided));
        s.release(late_freeze);
        s.wait(ms(20));
        s.save_everywhere();
    });
}

#[test]
fn a_freeze_arrives_after_its_coordinator_has_finalized() {
    merging().reaches("frozen parent learnt of the abort from the map").play(|s| {
        let [late_freeze, _] = abort_unheard(s);
        s.rolled(P1);
        s.finalized(P1);
        s.deliver(late_freeze);
        s.wait(ms(20));
        s.save_everywhere();
    });
}

/// No message makes a replica. Only the node's own map does, and that never goes back.
#[test]
fn a_finalized_child_is_reserved_and_opened_again() {
    Scenario::of(5, 1).play(|s| {
        let duplicates = s.copy(Mail::about(|_| true));
        let child = s.rolled(P1);
        s.save(Van(1));
        s.rolled(child);
        s.finalized(child);
        s.release(duplicates);
        let is_back = s.comes_true(secs(1), |world| world.replicas_of(child.into()).count() > 0);
        s.expect(Promise::Sealed, !is_back, "a finalized partition has a replica again");
        s.save(Van(1));
    });
}
