//! A sealed partition has lost its only holder, and the operator gives it up.

use tidelog_protocol::PartitionId;
use tidelog_protocol::wire::{AdminRequest, AdminResponse, Request, Response};
use tidelog_sim::{Progress, Sending, Service};

use crate::forced_seals::{expect_set_aside, force};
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
fn write_anew(s: &mut Stage, lost: usize) {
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

/// Nobody has accepted the gap, so the restore keeps each key's prefix. It says so, and keeps the later objects.
#[test]
#[should_panic(expected = "the records after the lost partition are not served")]
fn known_issue_a_restore_empties_all_that_follows_a_partition_that_was_lost_and_not_given_up() {
    archiving(5, 1).with_stream(|it| it.replicas = 1).losing_records().play(|s| {
        s.set_store(Service::DOWN);
        s.save(Van(1));
        let (holder, child) = seal_and_lose(s, P1);
        s.set_store(Service::GOOD);
        write_anew(s, holder);
        s.save(Van(1));
        s.rolled(child);
        let is_uploaded = s.comes_true(secs(30), |world| world.object_of(child).is_some());
        s.assume(is_uploaded);
        s.wait(secs(2));
        let name = s.object_of(child).unwrap();
        s.nodes().filter(|node| *node != holder).for_each(|node| s.cut_power(node));
        s.restore_beside(3);
        s.wait(secs(3));
        s.expect(Promise::Saved, s.objects_in("data/").contains(&name), "their last copy is gone");
        s.review_restore(|_| false);
        let is_served = s.object_of(child).is_some();
        s.expect(Promise::Saved, is_served, "the records after the lost partition are not served");
    });
}
