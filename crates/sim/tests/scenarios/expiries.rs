//! A partition that is deleted takes with it neither what a forced seal or a restore has cut off, nor its range's only keys.

use tidelog_control::Standing;
use tidelog_protocol::Offset;
use tidelog_protocol::wire::{AdminChange, SlotCut};

use crate::forced_seals::{expect_end, expect_set_aside, force, members};
use crate::heirs::{expect_outcome, numbered};
use crate::histories::next_place;
use crate::lost_tables::{archive, restore, without_pages};
use crate::object_store::archiving;
use crate::script::*;

fn topic() -> Scenario {
    Scenario::of(7, 1).with_slots(1).losing_records()
}

/// The partition keeps one record. Says which nodes are lost with two more.
fn cut_off_two_records(s: &mut Stage) -> [usize; 2] {
    let [a, b, c] = members(s);
    s.write_through(a);
    s.save(Van(1));
    s.wait(secs(2));
    s.cut_power(c);
    (0..2).for_each(|_| _ = s.save(Van(2)));
    s.wait(secs(1));
    [a, b].into_iter().for_each(|node| s.cut_power(node));
    s.start(c);
    force(s, P1);
    expect_end(s, P1, 1);
    [a, b]
}

fn delete_below(s: &mut Stage, offset: Offset) {
    let cut = SlotCut { slot: 0, slot_offset: offset, offset, deletes: true };
    let id = s.map().stream_named(STREAM).unwrap().id;
    s.administer(AdminChange::DeleteRecords(STREAM.into(), id, vec![cut]));
}

fn until_it_is_gone(s: &mut Stage) {
    s.until("the partition is deleted", |it| it.map().standing(P1) == Standing::Gone);
}

#[track_caller]
fn expect_them_set_aside(s: &mut Stage, lost: [usize; 2]) {
    lost.into_iter().for_each(|node| s.start(node));
    s.wait(secs(5));
    s.nodes().for_each(|node| expect_set_aside(s, node, P1, if lost.contains(&node) { 2 } else { 0 }));
}

#[test]
fn a_lost_node_sets_its_records_aside_after_what_was_kept_has_been_deleted_on_request() {
    topic().play(|s| {
        let lost = cut_off_two_records(s);
        delete_below(s, 1);
        until_it_is_gone(s);
        expect_them_set_aside(s, lost);
    });
}

#[test]
fn a_lost_node_sets_its_records_aside_after_what_was_kept_has_expired() {
    topic().with_stream(|it| it.retention.age = Some(secs(50))).play(|s| {
        let lost = cut_off_two_records(s);
        until_it_is_gone(s);
        expect_them_set_aside(s, lost);
    });
}

/// Release 0.3 has put the deletion off, since it would have forgotten to have the lost nodes' records kept.
#[test]
fn a_partition_that_was_cut_short_and_trimmed_before_the_upgrade_is_deleted_and_its_rest_set_aside() {
    crate::migration::sample("cut-short-and-trimmed-4").losing_records().play(|s| {
        let (lost, topic) = ([s.cast[0], s.cast[1]], s.map().stream_named(STREAM).unwrap().id);
        s.note_earlier_cuts(topic, &[SlotCut { slot: 0, slot_offset: 1, offset: 1, deletes: true }]);
        s.nodes().filter(|node| !lost.contains(node)).for_each(|node| s.start(node));
        until_it_is_gone(s);
        expect_them_set_aside(s, lost);
    });
}

#[test]
fn an_heir_that_takes_no_records_rolls_so_that_its_parent_can_expire() {
    topic().with_stream(|it| it.retention.age = Some(secs(30))).play(|s| {
        cut_off_two_records(s);
        let is_gone = s.comes_true(secs(45), |it| it.map().standing(P1) == Standing::Gone);
        s.expect(Promise::Recovery, is_gone, "retention waits for ever for an heir that has its keys");
    });
}

#[test]
fn a_restore_has_the_keys_of_records_that_were_just_deleted_on_request() {
    without_pages(archiving(3, 1)).with_slots(1).play(|s| {
        archive(s, P1, 0..1, 0);
        // No later partition gets into the store meanwhile.
        s.hold_store_requests("data", secs(4));
        delete_below(s, 1);
        s.comes_true(secs(3), |it| it.catalogued_map().is_some_and(|it| it.standing(P1) == Standing::Gone));
        s.set_store(tidelog_sim::Service::GOOD);
        restore(s);
        expect_outcome(s, numbered(0, 0), "repeat");
        until_it_is_gone(s);
    });
}

#[test]
fn an_object_that_a_restore_has_left_outlasts_a_deletion_on_request_until_retention_passes_it() {
    without_pages(archiving(3, 1)).with_slots(1).with_stream(|it| it.retention.age = Some(secs(60))).play(
        |s| {
            s.save(Van(1));
            s.wait(secs(1));
            let before = s.copy_store();
            s.rolled(P1);
            s.until("it is uploaded", |it| it.object_of(P1).is_some());
            let name = s.object_of(P1).unwrap();
            s.nodes().for_each(|node| s.cut_power(node));
            // The cluster is lost before its next catalogue.
            for other in s.copy_store().keys().chain(before.keys()).filter(|it| **it != name) {
                s.replace_object(other, before.get(other).map(|it| it.to_vec()));
            }
            s.restore_beside_with(3, World::do_without_tails);
            s.write_through(0);
            expect_end(s, P1, 0);
            let (heir, offset) = next_place(s);
            s.rolled(heir);
            delete_below(s, offset + 1);
            until_it_is_gone(s);
            let is_deleted = |it: &World| !it.copy_store().contains_key(&name);
            let is_early = s.comes_true(secs(30), is_deleted);
            s.expect(Promise::Saved, !is_early, "the only copy of a saved record is deleted");
            let is_in_time = s.comes_true(secs(90), is_deleted);
            s.expect(Promise::Recovery, is_in_time, "it outlasts the retention");
        },
    );
}

#[test]
fn a_deletion_on_request_leaves_no_earlier_generation_of_a_partition_that_a_restore_has_cut() {
    without_pages(archiving(3, 1)).with_slots(1).losing_records().play(|s| {
        (0..3).for_each(|_| _ = s.save(Van(1)));
        s.wait(secs(3));
        s.nodes().for_each(|node| s.cut_power(node));
        s.salvage(0).unwrap();
        restore(s);
        let (name, (heir, offset)) = (s.object_of(P1).unwrap(), next_place(s));
        let first_generation = s.copy_store()[&name].to_vec();
        s.rolled(heir);
        let mut settings = s.map().stream_named(STREAM).unwrap().settings.clone();
        settings.added.compaction.is_on = true;
        s.administer(AdminChange::ConfigureStream(STREAM.into(), settings));
        s.until("it is compacted", |it| it.map().generation(P1).is_some());
        delete_below(s, offset + 1);
        until_it_is_gone(s);
        // As if no sweep had come between the round and the deletion.
        s.replace_object(&name, Some(first_generation));
        let is_swept = s.comes_true(secs(150), |it| !it.copy_store().contains_key(&name));
        s.expect(Promise::Recovery, is_swept, "deleted records stay in the store");
    });
}

#[test]
fn an_expiry_that_only_the_voters_logs_have_is_salvaged() {
    without_pages(archiving(3, 1)).losing_records().reaches("sim: a salvage committed a deletion").play(
        |s| {
            s.save(Van(1));
            s.rolled(P1);
            s.until("it is archived", |it| it.map().is_archived(P1));
            (0..2).for_each(|_| _ = s.save(Van(1)));
            s.wait(secs(3));
            let mut settings = s.map().stream_named(STREAM).unwrap().settings.clone();
            settings.retention.bytes = Some(1);
            s.administer(AdminChange::ConfigureStream(STREAM.into(), settings));
            s.hold(acks(METADATA));
            s.wait(secs(1));
            s.nodes().for_each(|node| s.cut_power(node));
            s.assume(s.map().standing(P1) != Standing::Gone);
            s.nodes().for_each(|node| s.salvage(node).unwrap());
            s.restore_beside(3);
            s.review_restore(|_| true);
        },
    );
}
