//! A sealed partition has lost its only holder, and the operator gives it up.

use tidelog_protocol::PartitionId;
use tidelog_protocol::wire::{AdminRequest, AdminResponse, Request, Response};
use tidelog_sim::{Damage, Progress, Sending, Service};
use tidelog_storage::FileName;

use crate::forced_seals::{expect_set_aside, force};
use crate::heirs::{expect_outcome, numbered};
use crate::object_store::archiving;
use crate::script::*;
use crate::topics::LOSSY;

/// Rolls a partition, and takes away the holder of its file. Gives that and the child.
fn seal_and_lose(s: &mut Stage, id: PartitionId) -> (usize, PartitionId) {
    let [holder] = s.members(id);
    let child = s.rolled(id);
    let [heir] = s.members(child);
    s.assume(heir != holder);
    s.finalized(id);
    s.cut_power(holder);
    (holder, child)
}

/// The old producer would send to the partition that was given up, and be left in doubt.
pub fn write_anew(s: &mut Stage, lost: usize) {
    let alive = s.cast_one(s.nodes().filter(|node| *node != lost));
    s.write_through(alive);
}

#[test]
fn a_topics_clients_get_past_a_partition_that_is_given_up() {
    Scenario::of(5, 1).with_slots(2).with_stream(|it| it.replicas = 1).losing_records().play(|s| {
        s.add_idempotent_producer(Sending { loss: 0.0, ..LOSSY });
        s.save_in_every_slot();
        seal_and_lose(s, P1);
        s.add_slot_consumer(64 << 10, false);
        force(s, P1);
        s.add_slot_consumer(64 << 10, false);
        s.save_in_every_slot();
        // The usual checks would expect each slot to begin at offset 0.
        let have_read = s.comes_true(secs(5), |world| (1..=2).all(|it| world.records_read_by(it) > 100));
        s.expect(Promise::Recovery, have_read, "a consumer does not get past it");
    });
}

#[test]
fn archiving_gets_past_a_partition_that_is_given_up_and_its_holder_sets_it_aside() {
    archiving(5, 1).with_stream(|it| it.replicas = 1).losing_records().play(|s| {
        s.set_store(Service::DOWN);
        (0..5).for_each(|_| _ = s.save(Van(1)));
        let (holder, child) = seal_and_lose(s, P1);
        s.set_store(Service::GOOD);
        // The metadata group may try another leader, which must see for itself that the holder is gone.
        s.wait(secs(15));
        force(s, P1);
        write_anew(s, holder);
        let later = s.send(Van(1));
        s.saved(later);
        s.rolled(child);
        let is_paged = s.comes_true(secs(40), |world| world.map().page_of(P1).is_some());
        s.expect(Promise::Recovery, is_paged, "it is never moved to a page");
        let reader = s.read(ReaderOptions { until_end: true, ..ReaderOptions::default() });
        s.delivered(reader, later);
        let end = s.stopped(reader);
        s.expect(Promise::Recovery, end == Progress::Finished, format_args!("the reader ends with {end:?}"));

        s.start(holder);
        s.until_healthy();
        s.wait(secs(1));
        expect_set_aside(s, holder, P1, 5);
    });
}

#[test]
fn an_object_that_was_never_reported_outlasts_the_giving_up_of_its_partition() {
    archiving(5, 1).with_stream(|it| it.replicas = 1).losing_records().play(|s| {
        (0..5).for_each(|_| _ = s.save(Van(1)));
        let ([holder], leader) = (s.members(P1), s.leader(METADATA));
        let child = s.rolled(P1);
        let [heir] = s.members(child);
        s.assume(holder != heir && holder != leader);
        s.until("it is in the store", |world| !world.objects_in("data/").is_empty());
        s.cut_power(holder);
        let object = s.objects_in("data/").remove(0);
        s.wait(secs(15));
        force(s, P1);
        write_anew(s, holder);
        s.save(Van(1));
        s.rolled(child);
        let is_paged = s.comes_true(secs(40), |world| world.map().page_of(P1).is_some());
        s.expect(Promise::Recovery, is_paged, "it is never moved to a page");
        s.wait(secs(3));
        s.expect(Promise::Saved, s.objects_in("data/").contains(&object), "the last copy has been swept");
    });
}

#[test]
fn readers_get_from_the_store_what_its_only_holder_has_lost() {
    archiving(4, 1).with_stream(|it| (it.replicas, it.local_retention) = (1, secs(3600))).play(|s| {
        let ([holder], first) = (s.members(P1), s.send(Van(1)));
        s.saved(first);
        s.rolled(P1);
        s.until("it is archived", |world| world.map().is_archived(P1));
        s.wait(secs(5));
        s.cut_power(holder);
        s.damage(holder, Some(FileName::Sealed(P1)), Damage::Lose);
        s.start(holder);
        s.wait(secs(15));
        let reader = s.read(ReaderOptions::default());
        s.delivered(reader, first);
    });
}

#[test]
fn an_object_that_no_holder_could_replace_is_served_once_it_is_put_back_after_an_election() {
    archiving(4, 1).with_stream(|it| (it.replicas, it.local_retention) = (1, secs(3600))).play(|s| {
        let ([holder], first, leader) = (s.members(P1), s.send(Van(1)), s.leader(METADATA));
        s.saved(first);
        s.rolled(P1);
        s.until("it is archived", |world| world.map().is_archived(P1));
        s.wait(secs(5));
        let name = s.object_of(P1).unwrap();
        let bytes = s.replace_object(&name, None);
        s.cut_power(holder);
        s.damage(holder, Some(FileName::Sealed(P1)), Damage::Lose);
        s.assume(holder != leader);
        s.start(holder);
        s.wait(secs(10));
        let leader = s.leader(METADATA);
        s.assume(holder != leader);
        s.stop(leader);
        s.start(leader);
        s.wait(secs(15));
        s.replace_object(&name, Some(bytes));
        s.wait(secs(10));
        let reader = s.read(ReaderOptions::default());
        s.delivered(reader, first);
    });
}

#[test]
fn a_checkpoint_within_a_partition_that_is_given_up_goes_on_in_its_child() {
    Scenario::of(5, 1).with_stream(|it| it.replicas = 1).losing_records().play(|s| {
        let (reader, first) = (s.read(ReaderOptions::default()), s.send(Van(1)));
        s.delivered(reader, first);
        s.wait(secs(1));
        let nodes: Vec<_> = s.nodes().map(Host::Node).collect();
        let host = Host::Consumer(reader);
        s.cut(&[host], &nodes);
        (0..5).for_each(|_| _ = s.save(Van(1)));
        let (holder, _) = seal_and_lose(s, P1);
        force(s, P1);
        write_anew(s, holder);
        let later = s.send(Van(1));
        s.saved(later);
        s.reconnect_all();
        s.resume_from_checkpoint(reader);
        s.delivered(reader, later);
    });
}

#[test]
fn the_status_says_how_to_get_archiving_past_a_partition_that_is_lost() {
    archiving(5, 1).with_stream(|it| it.replicas = 1).losing_records().play(|s| {
        s.set_store(Service::DOWN);
        s.save(Van(1));
        let (holder, _) = seal_and_lose(s, P1);
        s.set_store(Service::GOOD);
        s.wait(secs(30));
        let Ok(Response::Admin(AdminResponse::Status(status))) =
            s.ask(Request::Admin(AdminRequest::Status)).unwrap()
        else {
            panic!("there is no status");
        };
        let is_told = status.warnings.iter().any(|it| it.contains("partition force-seal"));
        s.expect(Promise::Recovery, is_told, format_args!("it says {:?}", status.warnings));
        s.start(holder);
    });
}

/// The store is down while P1 is sealed and lost. A van's numbers 0 to 2 are in it, and 3 and 4 in the child that this gives.
pub fn lose_p1_and_go_on(s: &mut Stage) -> (usize, PartitionId) {
    s.set_store(Service::DOWN);
    (0..3).for_each(|key_seq| _ = s.save(numbered(1, key_seq)));
    let (holder, child) = seal_and_lose(s, P1);
    s.set_store(Service::GOOD);
    write_anew(s, holder);
    (3..5).for_each(|key_seq| _ = s.save(numbered(1, key_seq)));
    s.wait(secs(5));
    s.rolled(child);
    let is_uploaded = s.comes_true(secs(30), |world| world.object_of(child).is_some());
    s.expect(Promise::Recovery, is_uploaded, "the child is not uploaded");
    s.wait(secs(2));
    (holder, child)
}

fn restore_without(s: &mut Stage, lost: usize, is_salvaged: bool, accepts_gaps: bool) {
    let others = Vec::from_iter(s.nodes().filter(|node| *node != lost));
    others.iter().for_each(|node| s.cut_power(*node));
    others.iter().filter(|_| is_salvaged).for_each(|node| s.salvage(*node).unwrap());
    s.restore_beside_with(3, |new| _ = accepts_gaps.then(|| new.accept_gaps()));
}

pub fn sole_copies() -> Scenario {
    archiving(5, 1).with_stream(|it| it.replicas = 1).losing_records()
}

#[test]
fn a_restore_keeps_what_follows_a_partition_that_had_lost_every_copy() {
    for is_salvaged in [false, true] {
        sole_copies().variant(format!("salvaged: {is_salvaged}")).play(|s| {
            let (holder, child) = lose_p1_and_go_on(s);
            restore_without(s, holder, is_salvaged, true);
            let is_told = s.restored().unwrap().losses.iter().any(|it| it.from == 0 && !it.has_majority);
            s.expect(Promise::Saved, is_told, "it does not say what is lost");
            s.review_restore(|id| id == child);
        });
    }
}

/// Its holder may only be restarting, and nobody has accepted a gap.
#[test]
fn a_restore_keeps_a_prefix_though_a_partition_seems_to_have_lost_every_copy() {
    for is_salvaged in [false, true] {
        sole_copies().variant(format!("salvaged: {is_salvaged}")).play(|s| {
            let (holder, child) = lose_p1_and_go_on(s);
            let object = s.object_of(child).unwrap();
            restore_without(s, holder, is_salvaged, false);
            s.expect(Promise::Saved, s.had_to_choose(), "it has dropped the child unasked");
            s.review_restore(|_| false);
            s.expect(Promise::Order, s.object_of(child).is_none(), "it follows a gap");
            s.expect(Promise::Saved, s.objects_in("data/").contains(&object), "its object is deleted");
        });
    }
}

/// The child's table has the lost numbers too.
#[test]
fn after_a_restore_no_number_in_a_gap_is_called_saved_and_none_is_stored_twice() {
    for (is_salvaged, is_given_up) in [(false, false), (true, false), (false, true)] {
        sole_copies().variant(format!("salvaged: {is_salvaged}, given up: {is_given_up}")).play(|s| {
            let (holder, _) = lose_p1_and_go_on(s);
            if is_given_up {
                s.wait(secs(15));
                force(s, P1);
                s.wait(secs(2));
            }
            restore_without(s, holder, is_salvaged, !is_given_up);
            if is_given_up {
                s.nodes().for_each(|node| s.cut_power(node));
                s.restore_beside(3);
            }
            s.write_through(0);
            for (key_seq, outcome) in
                [(1, "unknown"), (4, "unknown"), (5, "stored"), (5, "repeat"), (7, "refused")]
            {
                expect_outcome(s, numbered(1, key_seq), outcome);
            }
        });
    }
}

/// The open partition has those numbers in its table, and so would its children.
#[test]
fn no_number_in_a_partition_that_is_given_up_is_called_saved() {
    for rolls_first in [false, true] {
        sole_copies().variant(format!("it rolls first: {rolls_first}")).play(|s| {
            lose_p1_and_go_on(s);
            s.wait(secs(15));
            force(s, P1);
            s.wait(ms(100));
            let stream = s.map().stream_named(STREAM).unwrap().id;
            let mut open = s.map().open_partitions(stream).next().unwrap().id;
            if rolls_first {
                open = s.rolled(open);
            }
            for (key_seq, outcome) in [(1, "unknown"), (4, "unknown"), (5, "stored"), (7, "refused")] {
                expect_outcome(s, numbered(1, key_seq), outcome);
            }
            // It is noted only once.
            let leader = s.leader(open);
            s.stop(leader);
            s.start(leader);
            s.wait(secs(3));
            expect_outcome(s, numbered(1, 5), "repeat");
        });
    }
}

/// The store has the operator's word, and not yet the empty object.
#[test]
fn a_restore_keeps_what_follows_a_partition_that_has_just_been_given_up() {
    sole_copies().play(|s| {
        let (holder, child) = lose_p1_and_go_on(s);
        s.wait(secs(15));
        s.hold_store_requests("data", secs(5));
        force(s, P1);
        s.wait(secs(2));
        s.assume(s.object_of(P1).is_none());
        s.set_store(Service::GOOD);
        restore_without(s, holder, false, false);
        s.expect(Promise::Recovery, !s.had_to_choose(), "it is refused, with nothing at stake");
        s.expect(Promise::Saved, s.object_of(child).is_some(), "the child is emptied");
    });
}

/// Its upload was only late, so a restore loses no more than the last moments, and leaves no gap.
#[test]
fn a_restore_keeps_a_prefix_if_a_child_was_uploaded_before_a_parent_whose_holder_was_well() {
    sole_copies().play(|s| {
        s.save(Van(1));
        s.hold_store_requests("data/00000000000000000001", secs(5));
        let child = s.rolled(P1);
        s.save(Van(1));
        s.rolled(child);
        s.until("it is uploaded", |world| world.object_of(child).is_some());
        s.wait(secs(1));
        s.assume(s.object_of(P1).is_none());
        s.nodes().for_each(|node| s.cut_power(node));
        s.set_store(Service::GOOD);
        s.restore_beside_with(3, World::do_without_tails);
        s.expect(Promise::Order, s.object_of(child).is_none(), "it follows a gap");
        s.review_restore(|_| false);
    });
}

#[test]
fn a_restored_topic_goes_on_past_a_partition_that_had_lost_every_copy() {
    for is_salvaged in [false, true] {
        sole_copies().with_slots(2).variant(format!("salvaged: {is_salvaged}")).play(|s| {
            s.add_idempotent_producer(Sending { loss: 0.0, ..LOSSY });
            s.save_in_every_slot();
            let first = s.rolled(P1);
            s.until("it is archived", |world| world.map().is_archived(P1));
            s.set_store(Service::DOWN);
            s.save_in_every_slot();
            let (holder, child) = seal_and_lose(s, first);
            s.set_store(Service::GOOD);
            s.wait(secs(5));
            s.save_in_every_slot();
            s.rolled(child);
            let is_uploaded = s.comes_true(secs(30), |world| world.object_of(child).is_some());
            s.assume(is_uploaded);
            s.wait(secs(2));
            restore_without(s, holder, is_salvaged, true);
            s.expect(Promise::Saved, s.object_of(child).is_some(), "the child is emptied");
            s.review_restore(|_| false);
        });
    }
}

#[track_caller]
fn expect_gap(s: &mut Stage, reader: usize, offsets: std::ops::Range<u64>) {
    s.comes_true(secs(1), |world| !world.gaps_passed_by(reader).is_empty());
    let told = Vec::from_iter(s.gaps_passed_by(reader).iter().map(|gap| gap.offsets.clone()));
    s.expect(Promise::Checkpoints, told == [offsets], format_args!("the reader is told of {told:?}"));
}

#[test]
fn a_reader_is_told_that_it_passes_a_partition_that_was_given_up() {
    Scenario::of(5, 1).with_stream(|it| it.replicas = 1).losing_records().play(|s| {
        s.save(Van(1));
        let (holder, _) = seal_and_lose(s, P1);
        let waiting = s.read(Default::default());
        s.wait(secs(15));
        force(s, P1);
        write_anew(s, holder);
        let later = s.send(Van(1));
        s.saved(later);
        let fresh = s.read(ReaderOptions { until_end: true, ..Default::default() });
        for reader in [waiting, fresh] {
            s.delivered(reader, later);
            expect_gap(s, reader, 0..1);
        }
    });
}

/// The other parent is longer, so the child starts where it would have anyway.
#[test]
fn a_reader_is_told_of_a_merges_shorter_parent_only_once_that_is_given_up() {
    Scenario::of(7, 2).with_stream(|it| it.replicas = 1).losing_records().play(|s| {
        let (short, long, [holder]) = (s.van_in(P1), s.van_in(P2), s.members(P1));
        [short, long, long, long].into_iter().for_each(|van| _ = s.save(van));
        let other = s.members(P2);
        let merge = s.merge(P1, P2);
        s.until("it is published", |world| world.map().intent_of(P1).is_none());
        s.finalized(P1);
        let others = [other, s.members(merge.child())];
        s.assume(!others.contains(&[holder]));
        let early = s.read(ReaderOptions { until_end: true, ..Default::default() });
        s.stopped(early);
        s.expect(Promise::Checkpoints, s.gaps_passed_by(early).is_empty(), "nothing is lost");
        s.cut_power(holder);
        s.wait(secs(15));
        force(s, P1);
        s.wait(secs(1));
        let reader = s.read(ReaderOptions { until_end: true, ..Default::default() });
        s.stopped(reader);
        expect_gap(s, reader, 0..3);
    });
}
