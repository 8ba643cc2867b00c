//! The seal has one commit point, and nobody else decides anything.

use crate::script::*;

#[test]
fn a_frozen_parent_waits_however_long_the_decision_takes() {
    Scenario::of(5, 2).reaches("frozen parent pressed for a decision").play(|s| {
        s.assume_apart(P1, P2);
        s.assume_apart(P1, METADATA);
        s.start_traffic();
        s.hold(signals!(Decided).or(outcomes()));
        let merge = s.merge(P1, P2);
        s.reach(&merge, Step::Opened);
        s.wait(secs(2));
    });
}

/// A child has no timer. Only the map drops it, and the map drops it only for a committed `Abort`.
#[test]
fn a_reserved_child_waits_however_long_the_seal_takes_to_reach_it() {
    Scenario::of(5, 1).reaches("controller demanded a decision").play(|s| {
        let opens = s.hold(signals!(Open));
        let roll = s.roll(P1);
        s.assume_apart(P1, roll.child());
        s.reach(&roll, Step::Sealed);
        s.wait(secs(30));
        s.lift(opens);
        s.succeeds(&roll);
        s.save_everywhere();
    });
}

/// A leader has one such command in flight at a time, so the two can meet only across an election.
#[test]
fn an_abort_commits_while_a_seal_is_proposed() {
    Scenario::of(5, 1).play(|s| {
        s.start_traffic();
        let old = s.leader(P1);
        let roll = s.roll(P1);
        s.reach(&roll, Step::Reserved);
        s.assume_apart(P1, roll.child());
        let seal = s.hold(appends(P1).from(old));
        s.reach(&roll, Step::Sealing);
        s.hold(signals!(Prepare));
        s.pause(Host::Node(old));
        let new = s.successor(P1, old);
        let child = s.leader(roll.child());
        s.assume(new != child);
        s.rolls_back(&roll);

        s.resume(Host::Node(old));
        s.release(seal);
        s.save_everywhere();
    });
}

#[test]
fn an_abort_is_demanded_while_a_seal_is_proposed() {
    Scenario::of(5, 2).reaches("frozen parent pressed for a decision").play(|s| {
        s.assume_apart(P1, P2);
        s.start_traffic();
        let merge = s.merge(P1, P2);
        s.reach(&merge, Step::Sealing);
        let slow = s.hold(acks(P1));
        s.wait(secs(4));
        s.release(slow);
        s.succeeds(&merge);
    });
}

#[test]
fn the_childrens_nodes_die_before_they_reserve() {
    Scenario::of(9, 1).reaches("coordinator gave up on an intent").play(|s| {
        let needed = [s.members::<3>(P1), s.members(METADATA)].concat();
        let doomed = s.split(P1);
        let mut spare = s.nodes_of(&doomed.0.children[0].replicas);
        spare.retain(|node| !needed.contains(node));
        s.assume(spare.len() >= 2);
        spare.into_iter().for_each(|node| s.cut_power(node));
        s.save_everywhere();
        s.rolls_back(&doomed);

        let next = s.split(P1);
        s.succeeds(&next);
        s.save_everywhere();
    });
}

#[test]
fn the_coordinator_never_hears_of_the_intent() {
    Scenario::of(5, 1).play(|s| {
        s.assume_apart(P1, METADATA);
        let coordinator = s.leader(P1);
        s.hold(map_news().to(coordinator));
        let split = s.split(P1);
        s.rolls_back(&split);
    });
}

#[test]
fn the_parent_outlives_lost_opens() {
    Scenario::of(5, 1).play(|s| {
        let opens = s.hold(signals!(Open));
        let roll = s.roll(P1);
        s.assume_apart(P1, roll.child());
        s.reach(&roll, Step::Sealed);
        s.wait(secs(3));
        s.lift(opens);
        s.save_everywhere();
    });
}

#[test]
fn writes_arrive_while_the_seal_is_in_flight() {
    Scenario::of(5, 1).play(|s| {
        s.save(Van(1));
        let roll = s.roll(P1);
        s.reach(&roll, Step::Sealing);
        let slow = s.hold(acks(P1));
        let write = s.send(Van(1));
        s.wait(ms(20));
        s.release(slow);
        let partition = s.saved(write);
        s.expect(Promise::Sealed, partition == roll.child(), "the parent took a write behind its seal");
    });
}

#[test]
fn a_new_leader_finds_a_seal_that_it_has_not_applied() {
    Scenario::of(5, 1).reaches("new leader carried on a decided reshard").play(|s| {
        let [old, follower, _] = s.members(P1);
        s.write_through(follower);
        s.save(Van(1));
        let split = s.split(P1);
        s.reach(&split, Step::Sealing);
        // If the new leader got as far as a seal of its own, that would hold the writes.
        let slow = s.hold(acks(P1).or(signals!(Prepared)));
        s.wait(ms(10));
        s.kill(old);
        s.wait(ms(200));

        // A small write would wait for the entries in flight in any case.
        let write = s.send(Reading { padding_bytes: 300 << 10, ..Van(1).into() });
        s.wait(ms(50));
        s.release(slow);
        s.succeeds(&split);
        s.saved(write);
    });
}

#[test]
fn leadership_moves_while_a_range_is_frozen() {
    for gently in [true, false] {
        Scenario::of(5, 2).play(|s| {
            s.assume_apart(P1, P2);
            s.start_traffic();
            let old = s.leader(P2);
            s.assume_apart(P1, METADATA);
            let news = s.hold(signals!(Decided).or(outcomes()));
            let merge = s.merge(P1, P2);
            s.reach(&merge, Step::Sealed);
            if gently {
                s.shut_down(old)
            } else {
                s.kill(old)
            }
            s.successor(P2, old);
            s.wait(ms(500));
            s.lift(news);
            s.succeeds(&merge);
        });
    }
}

#[test]
fn a_lagging_replica_meets_an_aborted_merge_and_the_next_at_once() {
    Scenario::of(5, 2).play(|s| {
        s.assume_apart(P1, P2);
        s.start_traffic();
        let [leader, laggard, _] = s.members(P2);
        let (coordinator, controller) = (s.leader(P1), s.leader(METADATA));
        s.assume(laggard != coordinator && laggard != controller && coordinator != controller);
        let lag = s.hold(appends(P2).or(map_news()).to(laggard));

        let frozen = s.hold(signals!(Frozen));
        let first = s.merge(P1, P2);
        s.rolls_back(&first);
        s.lift(frozen);
        s.wait(ms(50));
        let second = s.merge(P1, P2);
        s.reach(&second, Step::Sealing);

        s.release(lag);
        s.kill(leader);
        s.succeeds(&second);
    });
}
