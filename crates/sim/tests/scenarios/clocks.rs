//! One wall clock is a year out: `journal/bugs/one-slow-clock-deleted-history.md`.

use tidelog_control::Standing;
use tidelog_protocol::StreamSettings;

use crate::script::*;

const YEAR_MS: i64 = 365 * 86_400_000;

fn keep_for_a_day(stream: &mut StreamSettings) {
    stream.retention.age = Some(secs(86_400));
}

fn has_expired(world: &World) -> bool {
    world.map().standing(P1) == Standing::Gone
}

fn expect_it_kept(s: &mut Stage) {
    let is_deleted = s.comes_true(secs(20), has_expired);
    s.expect(Promise::Saved, !is_deleted, "a day's retention has deleted what was saved seconds ago");
}

#[test]
fn a_controller_whose_clock_is_slow_is_elected_in_mid_reshard() {
    Scenario::of(5, 1).with_stream(keep_for_a_day).needs("a seal is not dated by one clock").play(|s| {
        let [old, slow, _] = s.members(METADATA);
        let decider = s.leader(P1);
        s.assume(decider != old && decider != slow);
        s.skew_clock(Host::Node(slow), -YEAR_MS);
        s.save(Van(1));
        let outcomes = s.hold(outcomes());
        let roll = s.roll(P1);
        s.reach(&roll, Step::Opened);
        s.kill(old);
        let successor = s.successor(METADATA, old);
        s.assume(successor == slow);
        s.lift(outcomes);
        s.succeeds(&roll);
        expect_it_kept(s);
    });
}

/// Seals `P1` while one node of three is down, and one of the other two has this skew.
fn seal_between_two_clocks(s: &mut Stage, skew_ms: i64) {
    let [_, wrong, absent] = s.members(METADATA);
    s.skew_clock(Host::Node(wrong), skew_ms);
    s.kill(absent);
    s.wait(secs(3));
    s.save(Van(1));
    s.rolled(P1);
    s.start(absent);
}

#[test]
fn one_of_only_two_clocks_is_slow_at_a_seal() {
    Scenario::of(3, 1).with_stream(keep_for_a_day).needs("a seal is dated by the later of two clocks").play(
        |s| {
            seal_between_two_clocks(s, -YEAR_MS);
            expect_it_kept(s);
        },
    );
}

#[test]
fn one_of_only_two_clocks_is_fast_at_a_seal() {
    Scenario::of(3, 1)
        .with_stream(|stream| stream.retention.age = Some(secs(40)))
        .needs("a date in the future does not hold retention up")
        .play(|s| {
            seal_between_two_clocks(s, YEAR_MS);
            s.save(Van(1));
            expect_it_kept(s);
            let is_deleted = s.comes_true(secs(60), has_expired);
            s.expect(Promise::Recovery, is_deleted, "retention has stopped for a year");
        });
}
