//! One wall clock is a year out: `journal/bugs/one-slow-clock-deleted-history.md`.

use tidelog_control::Standing;
use tidelog_node::Gist;
use tidelog_protocol::StreamSettings;
use tidelog_protocol::wire::{AdminChange, AdminRequest, AdminResponse, Request, Response};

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
    Scenario::of(5, 1).with_stream(keep_for_a_day).play(|s| {
        let [old, slow, _] = s.members(METADATA);
        let coordinator = s.leader(P1);
        s.assume(coordinator != old && coordinator != slow);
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
    Scenario::of(3, 1).with_stream(keep_for_a_day).play(|s| {
        seal_between_two_clocks(s, -YEAR_MS);
        expect_it_kept(s);
    });
}

#[test]
fn one_of_only_two_clocks_is_fast_at_a_seal() {
    Scenario::of(3, 1).with_stream(|stream| stream.retention.age = Some(secs(40))).play(|s| {
        seal_between_two_clocks(s, YEAR_MS);
        s.save(Van(1));
        expect_it_kept(s);
        let is_deleted = s.comes_true(secs(60), has_expired);
        s.expect(Promise::Recovery, is_deleted, "retention has stopped for a year");
    });
}

fn remember_keys_for_a_day(stream: &mut StreamSettings) {
    stream.key_expiry = Some(secs(86_400));
}

fn numbered() -> Reading {
    Reading { key_seq: Some(7), ..Van(1).into() }
}

fn resend_after_a_sweep(s: &mut Stage) {
    s.wait(secs(2));
    s.save(Van(2));
    s.write_through(0);
    s.save(numbered());
}

#[test]
fn a_leader_whose_clock_is_fast_looks_for_silent_keys() {
    Scenario::of(3, 1).with_stream(remember_keys_for_a_day).play(|s| {
        s.save(numbered());
        s.wait(secs(2));
        // A new leader sweeps at once. The old one would not for hours.
        let [old, fast, _] = s.members(P1);
        s.skew_clock(Host::Node(fast), YEAR_MS);
        s.kill(old);
        let successor = s.successor(P1, old);
        s.assume(successor == fast);
        s.start(old);
        resend_after_a_sweep(s);
    });
}

#[test]
fn a_leader_whose_clock_is_slow_saves_a_numbered_reading() {
    Scenario::of(3, 1).with_stream(remember_keys_for_a_day).play(|s| {
        let leader = s.leader(P1);
        s.skew_clock(Host::Node(leader), -YEAR_MS);
        s.wait(secs(1));
        s.save(numbered());
        s.kill(leader);
        s.successor(P1, leader);
        s.start(leader);
        resend_after_a_sweep(s);
    });
}

#[test]
fn a_leader_whose_clock_is_slow_has_never_heard_the_time() {
    Scenario::of(3, 1).with_stream(remember_keys_for_a_day).play(|s| {
        let [old, slow, _] = s.members(P1);
        let times = s.hold(Mail::about(|gist| matches!(gist, Gist::Time)));
        s.skew_clock(Host::Node(slow), -YEAR_MS);
        s.kill(slow);
        s.start(slow);
        s.wait(secs(3));
        s.kill(old);
        let (successor, controller) = (s.successor(P1, old), s.successor(METADATA, old));
        s.assume(successor == slow && controller != slow);
        s.save(numbered());
        s.start(old);
        s.rolled(P1);
        s.lift(times);
        resend_after_a_sweep(s);
    });
}

/// Saves a numbered reading while one node of three is down, and its leader has this skew.
fn save_between_two_clocks(s: &mut Stage, skew_ms: i64) {
    let leader = s.leader(P1);
    let absent = (leader + 1) % 3;
    s.skew_clock(Host::Node(leader), skew_ms);
    s.kill(absent);
    s.wait(secs(5));
    s.save(numbered());
    s.wait(secs(2));
    s.start(absent);
}

#[test]
fn a_leader_whose_clock_is_slow_is_one_of_only_two_nodes() {
    Scenario::of(3, 1).with_stream(|stream| stream.key_expiry = Some(secs(20))).play(|s| {
        save_between_two_clocks(s, -YEAR_MS);
        s.wait(secs(4));
        resend_after_a_sweep(s);
    });
}

#[test]
fn a_leader_whose_clock_is_fast_is_one_of_only_two_nodes() {
    Scenario::of(3, 1).with_stream(|stream| stream.key_expiry = Some(secs(3))).play(|s| {
        save_between_two_clocks(s, YEAR_MS);
        s.let_keys_expire(secs(3));
        s.wait(secs(10));
        let answer = s.ask(Request::LastKeySeq { stream: STREAM.into(), key: "van-1".into() });
        let is_forgotten = matches!(answer, Ok(Ok(Response::LastKeySeq(None))));
        s.expect(Promise::Recovery, is_forgotten, "keys have stopped expiring for a year");
    });
}

#[test]
fn a_status_is_lost_and_the_key_expires_before_the_producer_can_ask_again() {
    Scenario::of(3, 1).with_stream(|stream| stream.key_expiry = Some(secs(2))).play(|s| {
        s.let_keys_expire(secs(2));
        let [_, entry_node, _] = s.members(P1);
        s.write_through(entry_node);
        s.save(Van(2));
        let statuses = s.hold(answers());
        let write = s.send(numbered());
        s.wait(secs(8));
        s.lift(statuses);
        s.answer_to(write);
    });
}

#[test]
fn the_same_when_expiry_is_then_switched_off_and_the_partition_rolls() {
    Scenario::of(3, 1).with_stream(|stream| stream.key_expiry = Some(secs(2))).play(|s| {
        s.let_keys_expire(secs(2));
        let [_, entry_node, _] = s.members(P1);
        s.write_through(entry_node);
        s.save(Van(2));
        let (statuses, gateway) = (s.hold(answers()), s.gateway());
        let write = s.send(numbered());
        s.wait(ms(50));
        s.pause(gateway);
        s.lift(statuses);
        s.wait(secs(8));
        s.administer(AdminChange::ConfigureStream(STREAM.into(), Default::default()));
        s.rolled(P1);
        s.resume(gateway);
        s.answer_to(write);
    });
}

/// Its partition can no longer say that it has the reading, and the key table no longer knows the key.
#[test]
fn a_status_is_lost_and_both_its_partition_and_its_key_expire() {
    for is_switched_off in [false, true] {
        let scenario = Scenario::of(3, 1).variant(format!("switched off: {is_switched_off}"));
        scenario.with_stream(|it| (it.key_expiry, it.retention.age) = (Some(secs(2)), Some(secs(4)))).play(
            |s| {
                s.let_keys_expire(secs(2));
                let [_, entry_node, _] = s.members(P1);
                s.write_through(entry_node);
                s.save(Van(2));
                let (statuses, gateway) = (s.hold(answers()), s.gateway());
                let write = s.send(numbered());
                s.wait(ms(50));
                s.pause(gateway);
                s.lift(statuses);
                let child = s.rolled(P1);
                s.until("it is deleted", |it| it.map().standing(P1) == tidelog_control::Standing::Gone);
                s.wait(secs(8));
                if is_switched_off {
                    s.administer(AdminChange::ConfigureStream(STREAM.into(), Default::default()));
                    s.rolled(child);
                }
                s.resume(gateway);
                let answer = s.answer_to(write);
                s.expect(
                    Promise::Resent,
                    matches!(answer, tidelog_sim::Answer::Unknown(_)),
                    "it is stored again",
                );
            },
        );
    }
}

#[test]
fn a_key_that_has_really_been_silent_for_too_long_is_forgotten() {
    Scenario::of(3, 1).with_stream(|stream| stream.key_expiry = Some(secs(3))).play_and_break(
        Promise::Resent,
        |s| {
            s.save(numbered());
            s.wait(secs(4));
            resend_after_a_sweep(s);
        },
    );
}

fn skew_every_clock(s: &mut Stage, skew_ms: i64) {
    s.nodes().for_each(|node| s.skew_clock(Host::Node(node), skew_ms));
    s.wait(secs(3));
}

/// `journal/bugs/wrong-clocks-together-deleted-records.md`
#[test]
fn every_clock_jumps_a_year_after_a_seal() {
    for before_ms in [0, -YEAR_MS] {
        Scenario::of(3, 1).with_stream(keep_for_a_day).play(|s| {
            skew_every_clock(s, before_ms);
            s.save(Van(1));
            s.rolled(P1);
            skew_every_clock(s, before_ms + YEAR_MS);
            s.nodes().for_each(|node| s.kill(node));
            s.nodes().for_each(|node| s.start(node));
            expect_it_kept(s);
        });
    }
}

#[test]
fn every_clock_jumps_a_year_after_a_numbered_reading() {
    Scenario::of(3, 1).with_stream(|stream| stream.key_expiry = Some(secs(40))).play(|s| {
        s.save(numbered());
        s.wait(secs(6));
        skew_every_clock(s, YEAR_MS);
        s.wait(secs(6));
        resend_after_a_sweep(s);
    });
}

#[test]
fn history_still_expires_through_elections_and_restarts() {
    Scenario::of(3, 1).with_stream(|stream| stream.retention.age = Some(secs(30))).play(|s| {
        s.save(Van(1));
        s.rolled(P1);
        for _ in 0..6 {
            let controller = s.leader(METADATA);
            s.kill(controller);
            s.start(controller);
            s.wait(secs(10));
        }
        s.expect(Promise::Recovery, has_expired(s), "each election starts its age again");
    });
}

#[test]
fn the_node_that_restores_a_cluster_has_a_slow_clock() {
    let scenario = Scenario::of(3, 1).with_store();
    scenario.with_stream(keep_for_a_day).losing_records().play(|s| {
        s.save(Van(1));
        s.wait(secs(6));
        s.nodes().for_each(|node| s.salvage(node).expect("its folder is sound"));
        s.restore_beside_with(3, |heir| heir.skew_clock(Host::Node(2), -YEAR_MS));
        expect_it_kept(s);
        // The steady time keeps it from retention whatever its date, but listings show that date.
        let answer = s.ask(Request::Admin(AdminRequest::Describe { stream: STREAM.into(), lineage: true }));
        let Ok(Ok(Response::Admin(AdminResponse::Description(lineage)))) = answer else {
            panic!("{answer:?}")
        };
        let sealed = lineage.partitions.iter().find(|it| it.partition.id == P1).expect("it is kept");
        let saved_at = sealed.partition.ending.expect("the restore has sealed it").last_saved_at;
        s.expect(Promise::Saved, sealed.sealed_at >= Some(saved_at), "its seal is dated before its record");
    });
}
