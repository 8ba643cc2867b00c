//! The store has, or is about to have, the last copy of some records.

use tidelog_control::Attempt;
use tidelog_protocol::PartitionId;
use tidelog_sim::{Host, Service};
use tidelog_tiering::Name;

use crate::object_store::{archiving, expect_problem, until_released};
use crate::script::*;

fn without_pages() -> Scenario {
    archiving(3, 1).with_nodes(|config| config.control.page_partitions = 1000)
}

/// Flips a bit of an object's first chunk.
fn spoil(s: &mut Stage, name: &str) {
    let mut bytes = s.replace_object(name, None);
    bytes[20] ^= 1;
    s.replace_object(name, Some(bytes));
}

#[test]
fn an_object_that_rots_before_its_release_is_uploaded_again() {
    without_pages().with_stream(|it| it.local_retention = secs(4)).play(|s| {
        s.save_everywhere();
        s.rolled(P1);
        s.until("it is archived", |world| world.map().is_archived(P1));
        let name = s.object_of(P1).unwrap();
        spoil(s, &name);
        until_released(s, P1);
        s.expect(Promise::Saved, s.object_of(P1) != Some(name), "the only copy is damaged");
    });
}

#[test]
fn a_restored_cluster_keeps_the_objects_that_are_later_than_its_map() {
    let scenario = without_pages().with_nodes(|config| config.control.catalogue_every = secs(5));
    scenario.losing_records().play(|s| {
        s.wait(secs(6));
        s.save_everywhere();
        let child = s.rolled(P1);
        s.save_everywhere();
        s.rolled(child);
        s.until("both are uploaded", |world| [P1, child].iter().all(|id| world.object_of(*id).is_some()));
        s.assume(!s.map().is_archived(P1));
        s.nodes().for_each(|node| s.cut_power(node));
        let before = s.objects_in("data/");
        s.restore_beside(3);
        s.wait(secs(12));
        let gone: Vec<_> = before.iter().filter(|name| !s.objects_in("data/").contains(name)).collect();
        s.expect(Promise::Saved, gone.is_empty(), format_args!("{gone:?} had the last copies"));
        s.review_restore(|_| false);
    });
}

/// A roll whose child has no leader until the trap is released, and the newest catalogue before it.
fn stalled_roll(s: &mut Stage, parent: PartitionId) -> (Reshard, tidelog_sim::Trap, Option<String>) {
    let trap = s.hold(raft(PartitionId(s.map().last_partition().0 + 1)));
    (s.roll(parent), trap, s.objects_in("catalogue/").pop())
}

/// The restore finds the reshard unfinished, and drops its child. The old cluster had gone on to fill that and upload it.
#[test]
fn a_restored_cluster_keeps_the_object_of_a_child_that_was_only_planned_in_its_map() {
    let scenario = without_pages().with_nodes(|config| config.control.catalogue_every = secs(5));
    scenario.losing_records().play(|s| {
        s.wait(secs(6));
        s.save_everywhere();
        let (roll, trap, last) = stalled_roll(s, P1);
        s.until("there is another catalogue", |world| world.objects_in("catalogue/").pop() != last);
        s.release(trap);
        s.assume(s.map().intent_of(P1).is_some());
        let (has_rolled, last) = (s.ends(&roll), s.objects_in("catalogue/").pop());
        s.assume(has_rolled);
        s.save_everywhere();
        s.rolled(roll.child());
        s.until("it is uploaded", |world| world.object_of(roll.child()).is_some());
        s.assume(s.objects_in("catalogue/").pop() == last);
        s.nodes().for_each(|node| s.cut_power(node));
        s.restore_beside(3);
        s.wait(secs(12));
        s.review_restore(|_| false);
    });
}

/// Each restore rolls back a reshard that its old cluster went on to finish, and has the notes of a failed try beside its own.
#[test]
fn the_objects_of_dropped_children_outlast_later_restores() {
    restore_three_times(without_pages());
}

#[test]
fn a_restore_that_raises_the_version_keeps_just_the_objects_of_its_dropped_children() {
    restore_three_times(without_pages().on_sample("uncatalogued-child-2"));
}

fn restore_three_times(scenario: Scenario) {
    let scenario = scenario.with_nodes(|config| config.control.catalogue_every = secs(5));
    scenario.losing_records().play(|s| {
        let mut kept = Vec::new();
        for restore in 0..3 {
            let is_saved = restore == 0 && !s.cast.is_empty();
            if is_saved {
                kept.extend(s.object_of(PartitionId(s.cast[0] as u64)));
            } else {
                s.wait(secs(6));
                s.save_everywhere();
            }
            if restore < 2 && !is_saved {
                let stream = s.map().stream_named(STREAM).unwrap().id;
                let open = s.map().open_partitions(stream).next().unwrap().id;
                let (roll, trap, last) = stalled_roll(s, open);
                s.until("there is another catalogue", |world| world.objects_in("catalogue/").pop() != last);
                s.release(trap);
                s.assume(s.map().intent_of(open).is_some());
                let attempt = s.map().last_attempt().0;
                let (has_rolled, last) = (s.ends(&roll), s.objects_in("catalogue/").pop());
                s.assume(has_rolled);
                s.save_everywhere();
                s.rolled(roll.child());
                s.until("it is uploaded", |world| world.object_of(roll.child()).is_some());
                s.assume(s.objects_in("catalogue/").pop() == last);
                kept.extend(s.object_of(roll.child()));
                s.replace_object(&format!("restored-from/only-{open}-{attempt}"), Some(Vec::new()));
            }
            s.nodes().for_each(|node| s.cut_power(node));
            s.restore_beside(3);
            s.add_gateway(&[STREAM], Default::default(), None);
        }
        s.administer(tidelog_protocol::wire::AdminChange::DeleteStream(STREAM.into()));
        s.wait(secs(15));
        let left = s.objects_in("data/");
        s.expect(Promise::Saved, left == kept, format_args!("{left:?} are left, and not {kept:?}"));
    });
}

#[test]
fn releases_wait_for_a_leader_that_cannot_keep_up_with_rereading() {
    without_pages().with_stream(|it| it.local_retention = secs(40)).play(|s| {
        let (mut open, mut names) = (P1, Vec::new());
        for _ in 0..20 {
            s.save_everywhere();
            let id = open;
            open = s.rolled(id);
            s.until("it is archived", |world| world.map().is_archived(id));
            names.push((id, s.object_of(id).unwrap()));
        }
        s.assume(!s.is_released(P1));
        names.iter().for_each(|(_, name)| spoil(s, name));
        s.set_store(Service { delay: ms(400), ..Service::GOOD });
        s.wait(secs(60));
        for (id, name) in names {
            let is_lost = s.is_released(id) && s.object_of(id) == Some(name);
            s.expect(Promise::Saved, !is_lost, "the only copy is damaged");
        }
    });
}

/// It is too large to be read along with others.
#[test]
fn an_object_whose_reads_always_fail_holds_up_no_other_release() {
    without_pages().with_stream(|it| it.local_retention = secs(10)).play(|s| {
        let mut ids = vec![P1];
        for round in 0..3 {
            (0..20).for_each(|_| _ = s.save(Reading { padding_bytes: 16 << 10, ..Van(1).into() }));
            ids.push(s.rolled(ids[round]));
        }
        s.until("they are archived", |world| world.map().is_archived(ids[2]));
        s.assume(!s.is_released(P1) && s.map().object(P1).is_some_and(|it| it.bytes > 256 << 10));
        let name = s.object_of(P1).unwrap();
        s.fail_reads_of(Some(name.clone()));
        s.wait(secs(10));
        let is_released = s.comes_true(secs(5), |world| world.is_released(ids[2]));
        s.expect(Promise::Recovery, is_released, "a later partition is still held");
        expect_problem(s, &name);
        s.expect(Promise::Saved, !s.is_released(P1), "it is released unread");
        s.fail_reads_of(None);
        until_released(s, P1);
    });
}

/// Each leader's catalogue may land long after it has gone, and none of that is a copy's doing.
#[test]
fn archiving_outlasts_failovers_and_restarts_with_a_slow_store() {
    for delay in [ms(1), ms(150), ms(900)] {
        without_pages().variant(format!("{delay:?}")).play(|s| {
            let mut open = P1;
            s.set_store(Service { delay, ..Service::GOOD });
            for round in 0..12 {
                s.save_everywhere();
                open = s.rolled(open);
                s.wait(ms(130) * round);
                let leader = s.leader(METADATA);
                let victims = if round % 3 == 2 { Vec::from_iter(s.nodes()) } else { vec![leader] };
                if round % 3 == 1 {
                    s.pause(Host::Node(leader));
                    s.successor(METADATA, leader);
                    s.wait(secs(3));
                    s.resume(Host::Node(leader));
                } else {
                    victims.iter().for_each(|node| s.kill(*node));
                    victims.iter().for_each(|node| s.start(*node));
                }
                s.wait(secs(1));
            }
            s.set_store(Service::GOOD);
            s.rolled(open);
            until_released(s, open);
        });
    }
}

/// Retention drops a page whole, and the oldest partitions that are left must tile the hashes.
#[test]
fn a_page_does_not_end_between_a_merges_parents() {
    archiving(3, 2).play(|s| {
        s.save_everywhere();
        let merge = s.merge(P1, P2);
        s.succeeds(&merge);
        s.rolled(merge.child());
        s.until("both are in pages", |world| [P1, P2].iter().all(|id| world.map().page_of(*id).is_some()));
        s.expect(Promise::Saved, s.map().page_of(P1) == s.map().page_of(P2), "they would expire apart");
    });
}

/// The first try took a partition for the child of an unfinished reshard, and no upload began before the second.
#[test]
fn a_restore_that_is_tried_again_keeps_nothing_for_a_child_that_only_its_first_try_dropped() {
    let scenario = without_pages().with_nodes(|config| config.control.catalogue_every = secs(5));
    scenario.losing_records().play(|s| {
        s.wait(secs(6));
        s.save_everywhere();
        let (last, attempt) = (s.objects_in("catalogue/").pop(), s.map().last_attempt().0);
        s.rolled(P1);
        s.until("it is uploaded", |world| world.object_of(P1).is_some());
        s.assume(s.objects_in("catalogue/").pop() == last);
        s.nodes().for_each(|node| s.cut_power(node));
        s.replace_object(&format!("restored-from/only-{P1}-{attempt}"), Some(Vec::new()));
        s.restore_beside(3);
        s.administer(tidelog_protocol::wire::AdminChange::DeleteStream(STREAM.into()));
        let is_swept = s.comes_true(secs(15), |world| world.objects_in("data/").is_empty());
        s.expect(Promise::Recovery, is_swept, "a deleted stream's object stays");
    });
}

/// The first try has noted where its map ended, and then lost the race for the store to the old cluster.
#[test]
fn a_restore_that_is_tried_again_keeps_nothing_for_its_first_try() {
    without_pages().losing_records().play(|s| {
        s.save_everywhere();
        s.rolled(P1);
        until_released(s, P1);
        s.wait(secs(1));
        s.nodes().for_each(|node| s.cut_power(node));
        restore_after_a_failed_try(s);
    });
}

#[test]
fn a_restore_from_the_last_release_keeps_nothing_for_its_first_try() {
    without_pages().on_sample("released-2").losing_records().play(restore_after_a_failed_try);
}

fn restore_after_a_failed_try(s: &mut Stage) {
    s.replace_object("restored-from/0-0", Some(Vec::new()));
    s.restore_beside(3);
    s.administer(tidelog_protocol::wire::AdminChange::DeleteStream(STREAM.into()));
    let is_swept = s.comes_true(secs(5), |world| world.objects_in("data/").is_empty());
    s.expect(Promise::Recovery, is_swept, "a deleted stream's object stays");
}

/// An upload that was given up has landed after all, and the store has lost the object that took its place.
#[test]
fn a_failed_uploads_object_stays_while_the_partitions_own_is_missing() {
    without_pages().losing_records().play(|s| {
        s.save_everywhere();
        s.rolled(P1);
        until_released(s, P1);
        let (name, other) = (s.object_of(P1).unwrap(), Name::Data(P1, Attempt(0)).to_string());
        let bytes = s.replace_object(&name, None);
        s.replace_object(&other, Some(bytes.clone()));
        s.wait(secs(5));
        s.expect(Promise::Saved, s.objects_in("data/").contains(&other), "the last copy is gone");
        s.replace_object(&name, Some(bytes));
        s.until("it is swept", |world| !world.objects_in("data/").contains(&other));
    });
}
