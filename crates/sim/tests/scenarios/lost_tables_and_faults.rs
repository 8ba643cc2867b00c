//! More befalls an heir while it reads its keys from records, or waits for an object.

use tidelog_protocol::PartitionId;
use tidelog_protocol::wire::{AdminChange, Reshard};
use tidelog_sim::Service;

use crate::heirs::{expect_outcome, numbered};
use crate::lost_tables::*;
use crate::object_store::{archiving, expect_problem};
use crate::script::*;

const REBUILT: &str = "an heir rebuilt an ancestor's keys from its records";

fn heir(s: &Stage) -> PartitionId {
    s.map().open_partitions(s.map().stream_named(STREAM).unwrap().id).next().unwrap().id
}

/// The name of a partition's object, its bytes, and the same with a damaged key table.
pub fn damage_table(s: &mut Stage, id: PartitionId) -> (String, Vec<u8>, Vec<u8>) {
    let (name, object) = (s.object_of(id).unwrap(), s.map().object(id).unwrap());
    let whole = s.copy_store()[&name].to_vec();
    let mut damaged = whole.clone();
    damaged[(object.bytes - u64::from(object.footer_bytes)) as usize - 10] ^= 1;
    (name, whole, damaged)
}

/// Van 1 is only in the first of six partitions. Returns when the heir is in the middle of them.
fn begin_rebuilding(s: &mut Stage) {
    s.restore_beside_with(3, |new| {
        new.hold_store_requests("data", ms(300));
    });
    s.write_through(0);
    expect_problem(s, "It is reading them");
}

fn expect_every_key(s: &mut Stage) {
    s.hold_store_requests("data", secs(0));
    (0..6).for_each(|key_seq| expect_outcome(s, numbered(0, key_seq), "repeat"));
    expect_outcome(s, numbered(1, 0), "repeat");
    expect_outcome(s, numbered(0, 6), "stored");
}

#[test]
fn a_rebuilding_outlasts_its_leader_an_outage_and_a_reshard() {
    type Fault = fn(&mut Stage, PartitionId);
    let faults: [(&str, Fault); 4] = [
        ("its leader dies", |s, heir| {
            let leader = s.leader(heir);
            s.kill(leader);
            s.wait(secs(3));
            s.start(leader);
        }),
        ("the store is down", |s, _| {
            let service = s.store_service().unwrap();
            s.set_store(Service::DOWN);
            s.wait(secs(20));
            s.set_store(service);
        }),
        ("it is split", |s, heir| {
            s.change(AdminChange::Reshard(STREAM.into(), Reshard::Split(heir, None)));
            s.wait(secs(3));
        }),
        ("it is rolled", |s, heir| {
            s.change(AdminChange::Reshard(STREAM.into(), Reshard::Roll(heir)));
            s.wait(secs(3));
        }),
    ];
    for (name, fault) in faults {
        of_the_last_release("six-rolls").variant(name.into()).reaches(REBUILT).play(|s| {
            begin_rebuilding(s);
            fault(s, heir(s));
            expect_every_key(s);
        });
    }
}

#[test]
fn a_rebuilding_begins_again_after_a_second_restore() {
    for salvaged in [0, 3] {
        of_the_last_release("six-rolls").variant(format!("{salvaged} salvaged")).reaches(REBUILT).play(|s| {
            begin_rebuilding(s);
            s.nodes().for_each(|node| s.cut_power(node));
            s.hold_store_requests("data", secs(0));
            (0..salvaged).for_each(|node| s.salvage(node).unwrap());
            restore(s);
            expect_every_key(s);
        });
    }
}

/// Gives the name and the bytes of P1's object, once the heir waits for it.
fn restore_without_p1(s: &mut Stage) -> (String, Vec<u8>) {
    archive(s, P1, 0..VANS, 0);
    let name = s.object_of(P1).unwrap();
    let bytes = s.copy_store()[&name].to_vec();
    restore_with(s, &name, None);
    expect_problem(s, &advice(P1));
    (name, bytes)
}

#[test]
fn a_wait_for_a_missing_object_can_be_ended_after_a_split_was_asked_for_and_every_node_restarted() {
    without_pages(archiving(3, 1)).play(|s| {
        let (name, bytes) = restore_without_p1(s);
        let heir = heir(s);
        s.change(AdminChange::Reshard(STREAM.into(), Reshard::Split(heir, None)));
        s.wait(secs(3));
        s.nodes().for_each(|node| s.kill(node));
        s.nodes().for_each(|node| s.start(node));
        expect_problem(s, &advice(P1));
        s.administer(AdminChange::ForceSeal(STREAM.into(), P1));
        let leader = s.leader(heir);
        s.kill(leader);
        s.start(leader);
        expect_outcome(s, numbered(0, 1), "stored");
        s.expect(Promise::Saved, s.object_of(P1).as_ref() == Some(&name), "its records are given up too");
        s.replace_object(&name, Some(bytes));
    });
}

#[test]
fn a_wait_for_a_missing_object_outlasts_its_retention() {
    without_pages(archiving(3, 1)).with_stream(|it| it.retention.age = Some(secs(40))).play(|s| {
        let (name, bytes) = restore_without_p1(s);
        s.wait(secs(60));
        s.replace_object(&name, Some(bytes));
        expect_outcome(s, numbered(0, 0), "repeat");
        expect_outcome(s, numbered(0, 1), "stored");
        s.until("it expires", |world| world.map().standing(P1) == tidelog_control::Standing::Gone);
    });
}

#[test]
fn a_wait_for_a_missing_object_ends_with_its_stream() {
    without_pages(archiving(3, 1)).play(|s| {
        restore_without_p1(s);
        s.administer(AdminChange::DeleteStream(STREAM.into()));
        s.until_healthy();
    });
}

/// It could only guess whether a numbered record is a repeat.
#[test]
#[should_panic(expected = "the heir waits for its keys")]
fn known_issue_an_heir_takes_no_write_while_an_ancestors_object_is_missing() {
    without_pages(archiving(3, 1)).play(|s| {
        let (name, bytes) = restore_without_p1(s);
        let write = s.send(numbered(0, 1));
        s.wait(secs(5));
        s.expect(Promise::Majority, s.answer(write).is_some(), "the heir waits for its keys");
        s.replace_object(&name, Some(bytes));
    });
}

/// The object is put back, so the reading is in the log.
#[test]
#[should_panic(expected = "is stored, and not repeat")]
fn known_issue_a_resend_is_stored_again_once_its_keys_have_been_given_up() {
    without_pages(archiving(3, 1)).play(|s| {
        let (name, bytes) = restore_without_p1(s);
        s.administer(AdminChange::ForceSeal(STREAM.into(), P1));
        s.save(numbered(1, 1));
        s.replace_object(&name, Some(bytes));
        expect_outcome(s, numbered(0, 0), "repeat");
    });
}

/// Only the second partition's records are slow to read.
#[test]
fn an_heir_takes_the_table_before_a_damaged_one_though_the_rebuilding_is_cut_short() {
    without_pages(archiving(3, 1)).play(|s| {
        let second = archive(s, P1, 0..VANS, 0);
        archive(s, second, VANS..20 * VANS, 0);
        let (name, whole, damaged) = damage_table(s, second);
        s.nodes().for_each(|node| s.cut_power(node));
        s.restore_beside_with(3, |new| {
            new.replace_object(&name, Some(damaged));
            new.hold_store_requests("data", ms(500));
        });
        s.write_through(0);
        expect_problem(s, &format!("go on without the rest {}", advice(second)));
        s.administer(AdminChange::ForceSeal(STREAM.into(), second));
        s.wait(secs(1));
        s.hold_store_requests("data", secs(0));
        (0..VANS).for_each(|van| expect_outcome(s, numbered(van, 0), "repeat"));
        s.replace_object(&name, Some(whole));
    });
}

/// Keys last for a minute. The partition with the damaged table is `age` old when its leader's clock goes back.
fn rebuild_from_a_slow_clock(age: u64, slow_ms: i64) {
    without_pages(archiving(3, 1)).with_stream(|it| it.key_expiry = Some(secs(60))).play(|s| {
        s.wait(secs(age));
        let leader = Host::Node(s.leader(P1));
        s.skew_clock(leader, -slow_ms);
        archive(s, P1, 0..VANS, 0);
        s.skew_clock(leader, 0);
        let (name, whole, damaged) = damage_table(s, P1);
        restore_with(s, &name, Some(damaged));
        (0..VANS).for_each(|van| expect_outcome(s, numbered(van, 0), "unknown"));
        s.replace_object(&name, Some(whole));
    });
}

#[test]
fn a_rebuilt_key_does_not_expire_because_its_records_are_dated_before_their_partition() {
    rebuild_from_a_slow_clock(0, 3_600_000);
}

#[test]
fn a_rebuilt_key_does_not_expire_because_its_leaders_clock_was_a_little_slow() {
    rebuild_from_a_slow_clock(100, 80_000);
}

/// One slow clock is outvoted. These are put right just before the seal.
#[test]
fn a_rebuilt_key_does_not_expire_because_every_clock_was_a_little_slow() {
    without_pages(archiving(3, 1)).with_stream(|it| it.key_expiry = Some(secs(60))).play(|s| {
        let skew_all = |s: &mut Stage, ms| s.nodes().for_each(|node| s.skew_clock(Host::Node(node), ms));
        s.wait(secs(100));
        skew_all(s, -80_000);
        s.wait(secs(3));
        (0..VANS).for_each(|van| _ = s.save(numbered(van, 0)));
        skew_all(s, 0);
        s.wait(secs(3));
        archive(s, P1, 0..0, 0);
        let (name, whole, damaged) = damage_table(s, P1);
        restore_with(s, &name, Some(damaged));
        (0..VANS).for_each(|van| expect_outcome(s, numbered(van, 0), "unknown"));
        s.replace_object(&name, Some(whole));
    });
}

/// That store has no steady time, and only two clocks are left to begin one.
#[test]
fn a_fast_clock_and_a_dead_node_cost_no_key_after_a_restore_from_the_last_release() {
    for (fast, dead) in [(0, 1), (1, 0), (1, 2), (2, 1)] {
        let scenario = without_pages(of_the_last_release("keys-that-last-a-minute"));
        scenario.variant(format!("n{fast} and n{dead}")).play(|s| {
            s.restore_beside_with(3, |new| {
                new.skew_clock(Host::Node(fast), 3_600_000);
            });
            s.kill(dead);
            s.write_through(fast);
            (0..VANS).for_each(|van| expect_outcome(s, numbered(van, 0), "unknown"));
        });
    }
}

/// The node that restores dates the heir, by its own clock.
#[test]
fn a_rebuilt_key_does_not_expire_because_one_clock_of_the_restored_cluster_is_fast() {
    for node in 0..3 {
        let scenario = without_pages(archiving(3, 1)).with_stream(|it| it.key_expiry = Some(secs(60)));
        scenario.variant(format!("n{node}")).play(|s| {
            archive(s, P1, 0..VANS, 0);
            let (name, whole, damaged) = damage_table(s, P1);
            s.nodes().for_each(|node| s.cut_power(node));
            s.restore_beside_with(3, |new| {
                new.replace_object(&name, Some(damaged.clone()));
                new.skew_clock(Host::Node(node), 3_600_000);
            });
            s.write_through(0);
            (0..VANS).for_each(|van| expect_outcome(s, numbered(van, 0), "unknown"));
            s.replace_object(&name, Some(whole));
        });
    }
}

/// Only the seal of its partition can show that it had.
#[test]
fn a_key_that_had_expired_is_not_rebuilt() {
    for is_old in [false, true] {
        let scenario =
            if is_old { of_the_last_release("key-expired-after-its-seal") } else { archiving(3, 1) };
        let scenario = without_pages(scenario).with_stream(|it| it.key_expiry = Some(secs(20)));
        scenario.variant(format!("old: {is_old}")).play(|s| {
            if is_old {
                restore(s);
            } else {
                let second = archive(s, P1, 0..1, 0);
                s.wait(secs(40));
                archive(s, second, 1..VANS, 0);
                let objects = [P1, second].map(|id| damage_table(s, id));
                s.nodes().for_each(|node| s.cut_power(node));
                s.restore_beside_with(3, |new| {
                    objects.iter().for_each(|(name, _, bad)| _ = new.replace_object(name, Some(bad.clone())));
                });
                s.write_through(0);
                s.wait(secs(3));
                objects.into_iter().for_each(|(name, whole, _)| _ = s.replace_object(&name, Some(whole)));
            }
            expect_outcome(s, numbered(1, 0), "unknown");
            expect_outcome(s, numbered(0, 0), "stored");
        });
    }
}

/// Van 0 had expired while its partition was open, and begins again. Its new reading has the number of an old one.
#[test]
fn a_key_that_comes_back_with_its_partition_calls_no_new_reading_saved_and_expires_again() {
    for is_old in [false, true] {
        let scenario =
            if is_old { of_the_last_release("key-expired-before-its-seal") } else { archiving(3, 1) };
        let scenario = without_pages(scenario).with_stream(|it| it.key_expiry = Some(secs(20)));
        scenario.variant(format!("old: {is_old}")).play(|s| {
            if is_old {
                restore(s);
            } else {
                s.save(numbered(0, 0));
                s.wait(secs(40));
                archive(s, P1, 1..VANS, 0);
                let (name, whole, damaged) = damage_table(s, P1);
                restore_with(s, &name, Some(damaged));
                s.wait(secs(3));
                s.replace_object(&name, Some(whole));
            }
            expect_outcome(s, numbered(1, 0), "unknown");
            expect_outcome(s, numbered(0, 0), "unknown");
            // To try again does not keep it.
            s.wait(secs(8));
            expect_outcome(s, numbered(0, 0), "unknown");
            s.wait(secs(25));
            expect_outcome(s, numbered(0, 0), "stored");
        });
    }
}
