//! One node's trouble with the store, or one damaged catalogue, stops nothing for good.

use tidelog_protocol::{HashRange, PartitionId};
use tidelog_sim::{Progress, Sending, Service};

use crate::object_store::{archiving, until_released};
use crate::script::*;
use crate::topics::LOSSY;

#[test]
fn archiving_goes_on_while_one_node_cannot_see_the_store() {
    for is_leader in [false, true] {
        let scenario = archiving(3, 32).with_nodes(|config| config.control.page_partitions = 1000);
        scenario.variant(format!("leader: {is_leader}")).play(|s| {
            s.save_everywhere();
            let node = (s.leader(METADATA) + usize::from(!is_leader)) % 3;
            s.give_own_store(node, true);
            let ids = (1..=32).map(PartitionId);
            ids.clone().for_each(|id| _ = s.rolled(id));
            let deadline = s.now() + secs(20);
            let is_done = s.comes_true(secs(20), |world| ids.clone().all(|id| world.map().is_archived(id)));
            s.expect(Promise::Recovery, is_done, "two nodes have the store, and archiving has stopped");
            s.share_store(node);
            let is_done =
                s.comes_true(deadline - s.now(), |world| ids.clone().all(|id| world.is_released(id)));
            s.expect(Promise::Recovery, is_done, "every voter has the store, and files are kept");
        });
    }
}

#[test]
fn the_newest_catalogue_is_damaged() {
    for is_restored in [false, true] {
        let scenario = archiving(3, 1).losing_records().reaches("a catalogue was damaged");
        scenario.variant(format!("restored: {is_restored}")).play(|s| {
            s.save_everywhere();
            let child = s.rolled(P1);
            until_released(s, P1);
            s.wait(secs(1));
            s.until("it has its copy", |it| {
                it.objects_in("catalogue/").len() == it.objects_in("catalogue-").len()
            });
            s.nodes().for_each(|node| s.cut_power(node));
            s.wait(secs(1));
            let name = s.objects_in("catalogue/").pop().unwrap();
            let mut bytes = s.replace_object(&name, None);
            bytes[40] ^= 1;
            s.replace_object(&name, Some(bytes));
            if is_restored {
                s.restore_beside(3);
                return s.review_restore(|id| id == P1);
            }
            s.nodes().for_each(|node| s.start(node));
            s.rolled(child);
            let is_archived = s.comes_true(secs(10), |world| world.map().is_archived(child));
            s.expect(Promise::Recovery, is_archived, "nothing is archived any more");
        });
    }
}

#[test]
fn room_is_made_for_all_that_a_busy_key_has_in_a_chunk() {
    let scenario = archiving(3, 1).with_nodes(|config| config.tiering.chunk_bytes = 8 << 10);
    scenario.reaches("a run was larger than its share of the hashes").play(|s| {
        (0..40).for_each(|_| _ = s.save(Reading { padding_bytes: 1000, ..Van(1).into() }));
        s.rolled(P1);
        until_released(s, P1);
        let range = tidelog_protocol::HashRange::new(Van(1).hash(), Van(1).hash()).unwrap();
        let reader = s.read(ReaderOptions { until_end: true, range, ..ReaderOptions::default() });
        let stopped = s.stopped(reader);
        s.expect(
            Promise::Saved,
            stopped == Progress::Finished && s.output(reader).len() == 40,
            "it is cut short",
        );
    });
}

#[test]
fn a_kafka_consumer_finds_its_recent_offsets_without_the_store() {
    for is_down in [true, false] {
        let scenario =
            archiving(3, 1).with_slots(4).with_nodes(|config| config.control.page_partitions = 1000);
        scenario.losing_records().variant(format!("down: {is_down}")).play(|s| {
            let producer = s.add_idempotent_producer(Sending { pause: ms(10), loss: 0.0, ..LOSSY });
            s.wait(secs(2));
            s.pause(producer);
            s.rolled(P1);
            until_released(s, P1);
            s.resume(producer);
            s.save_in_every_slot();
            s.pause(producer);
            s.wait(secs(1));
            match is_down {
                true => s.set_store(Service::DOWN),
                false => s.objects_in("data/").iter().for_each(|name| drop(s.replace_object(name, None))),
            }
            let consumer = s.add_late_slot_consumer();
            let has_read = s.comes_true(secs(5), |world| world.records_read_by(consumer) >= 4);
            s.expect(Promise::Recovery, has_read, "records that the nodes have are not served");
        });
    }
}

#[test]
fn a_kafka_consumer_finds_its_recent_offsets_without_the_pages_of_the_map() {
    for is_down in [true, false] {
        archiving(3, 1).with_slots(4).losing_records().variant(format!("down: {is_down}")).play(|s| {
            let producer = s.add_idempotent_producer(Sending { pause: ms(10), loss: 0.0, ..LOSSY });
            s.wait(secs(2));
            s.pause(producer);
            let child = s.rolled(P1);
            s.rolled(child);
            s.until("there is a page", |world| world.map().page_of(P1).is_some());
            s.resume(producer);
            s.save_in_every_slot();
            s.pause(producer);
            s.wait(secs(1));
            match is_down {
                true => s.set_store(Service::DOWN),
                false => s.objects_in("pages/").iter().for_each(|name| drop(s.replace_object(name, None))),
            }
            // No node has the page in memory.
            s.nodes().for_each(|node| s.kill(node));
            s.nodes().for_each(|node| s.start(node));
            s.wait(secs(2));
            let consumer = s.add_late_slot_consumer();
            let has_read = s.comes_true(secs(15), |world| world.records_read_by(consumer) >= 4);
            s.expect(Promise::Recovery, has_read, "records that the nodes have are not served");
        });
    }
}

/// The copy of a catalogue is written after it, and is listed before the objects are.
#[test]
fn a_sweep_goes_by_a_catalogue_from_before_the_seal() {
    archiving(3, 1).play(|s| {
        s.save_everywhere();
        s.wait(secs(2));
        s.hold_store_requests("catalogue-copy", secs(3));
        s.create("other");
        s.wait(secs(1));
        s.rolled(P1);
        s.wait(secs(8));
    });
}

/// The nodes are counted from the metadata leader.
fn read_while_a_store_hangs(
    s: &mut Stage,
    (partitions, rest_s): (usize, u64),
    (stray, entry): (usize, usize),
) {
    let mut open = P1;
    for _ in 0..partitions {
        s.save(Van(1));
        open = s.rolled(open);
    }
    s.rolled(open);
    until_released(s, open);
    s.wait(secs(rest_s));
    let leader = s.leader(METADATA);
    let [stray, entry] = [stray, entry].map(|node| (leader + node) % 3);
    s.hang_store_for(stray);
    let reader = s.read_to_end_through(entry, HashRange::ALL);
    let has_read = s.comes_true(secs(5), |world| *world.progress(reader) == Progress::Finished);
    s.expect(Promise::Recovery, has_read, "it has yet to get to the end");
    s.share_store(stray);
}

#[test]
fn a_reader_does_not_wait_again_and_again_for_a_node_whose_store_hangs() {
    for page_partitions in [1000, 40, 1] {
        for (nodes, rest_s) in [((1, 1), 2), ((0, 1), 0), ((0, 1), 2), ((1, 0), 0), ((1, 2), 0), ((1, 2), 2)]
        {
            let scenario =
                archiving(3, 1).with_nodes(|config| config.control.page_partitions = page_partitions);
            let variant = format!("pages of {page_partitions}, nodes {nodes:?}, after {rest_s} s");
            scenario.variant(variant).play(|s| read_while_a_store_hangs(s, (90, rest_s), nodes));
        }
    }
}

/// Its listings are passed to the controller, which is the same node, and then to another.
#[test]
fn a_reader_does_not_wait_for_pages_at_a_metadata_leader_whose_store_hangs() {
    let scenario = archiving(3, 1).with_nodes(|config| config.control.catalogue_every = secs(1));
    scenario.play(|s| read_while_a_store_hangs(s, (3, 2), (0, 0)));
}

/// A listing may cost a store as much as all that it holds, and readers then wait behind the uploads.
#[test]
fn uploads_do_not_each_list_the_store() {
    let scenario = archiving(3, 60).with_stream(|it| it.local_retention = secs(600));
    scenario.with_nodes(|config| config.control.catalogue_every = secs(5)).play(|s| {
        let roll_all = |s: &mut Stage| {
            let stream = s.map().stream_named(STREAM).unwrap().id;
            let open = Vec::from_iter(s.map().open_partitions(stream).map(|it| it.id));
            open.iter().for_each(|id| _ = s.rolled(*id));
            s.until("they are uploaded", |world| open.iter().all(|id| world.object_of(*id).is_some()));
        };
        // By now the first catalogue is gone, as it soon is in any cluster.
        for name in ["a", "b", "c", "d", "e"] {
            s.create(name);
            s.wait(secs(6));
        }
        roll_all(s);
        let before = s.store_listings();
        roll_all(s);
        let listings = s.store_listings() - before;
        s.expect(Promise::Recovery, listings < 50, format_args!("60 uploads took {listings} listings"));
    });
}

#[test]
fn a_search_for_a_recent_time_needs_no_page_of_the_map() {
    archiving(3, 1).play(|s| {
        let mut ids = vec![P1];
        for round in 0..5 {
            s.save_everywhere();
            ids.push(s.rolled(ids[round]));
        }
        s.until("four are in pages", |world| world.map().page_of(ids[3]).is_some());
        let (map, stream) = (s.map(), s.map().stream_named(STREAM).unwrap().id);
        let listed = |time| {
            let from = map.past_pages(stream, HashRange::ALL, time);
            let page = map.lineage(&from, (PartitionId(0), 10), &mut tidelog_tiering::Pinned::new());
            page.ok().flatten().map(|page| page.partitions[0].partition.id)
        };
        let (_, life) = map.history(stream, None, 1).unwrap().sealed.remove(0);
        s.expect(Promise::Recovery, listed(life.end) == Some(ids[4]), "it needs a page");
        s.expect(
            Promise::Saved,
            listed(life.start).is_none(),
            "it skips a page that may have records of that time",
        );
    });
}

/// The controller dates the seals, and each partition's leader its records.
#[test]
fn a_search_for_a_time_skips_no_page_whose_records_are_dated_after_its_seal() {
    archiving(3, 1).play(|s| {
        let leader = s.leader(P1);
        let controller = s.leader(METADATA);
        s.assume(leader != controller);
        s.skew_clock(tidelog_sim::Host::Node(leader), 2_000);
        s.wait(secs(1));
        s.save_everywhere();
        let child = s.rolled(P1);
        let (map, stream) = (s.map(), s.map().stream_named(STREAM).unwrap().id);
        let (sealed, life) = map.history(stream, None, 1).unwrap().sealed.remove(0);
        let time = sealed.ending.unwrap().last_saved_at;
        s.assume(time > life.end);
        s.rolled(child);
        s.until("there is a page", |world| world.map().page_of(P1).is_some());
        let from = s.map().past_pages(stream, HashRange::ALL, time);
        let needs_it =
            s.map().lineage(&from, (PartitionId(0), 10), &mut tidelog_tiering::Pinned::new()).is_err();
        s.expect(Promise::Saved, needs_it, "it skips a record of that time");
    });
}

/// The pages are in the order of seals. P2 is open for long, so it gives the missing one the lowest id but one.
#[test]
fn a_reader_gets_all_that_comes_before_a_missing_page_and_then_an_error() {
    for (page_partitions, is_p2_late) in [(1, true), (1, false), (4, true), (4, false)] {
        let scenario = archiving(3, 2).with_nodes(|config| config.control.page_partitions = page_partitions);
        scenario.losing_records().variant(format!("pages of {page_partitions}, late: {is_p2_late}")).play(
            |s| {
                let (mut open, mut writes) = ([P1, P2], Vec::new());
                let vans = open.map(|id| s.van_in(id));
                let turns =
                    (0..24).map(|turn| usize::from(if is_p2_late { turn == 10 } else { turn % 2 == 1 }));
                for side in turns {
                    let write = s.send(vans[side]);
                    writes.push((s.saved(write), write));
                    open[side] = s.rolled(open[side]);
                }
                s.until("there are pages", |world| world.map().page_of(writes[15].0).is_some());
                let missing = s.map().page_of(writes[10].0).unwrap();
                writes.retain(|(id, _)| s.map().page_of(*id).is_some_and(|page| page < missing));
                let name = tidelog_tiering::Name::Page(missing).to_string();
                let bytes = s.replace_object(&name, None);
                // No node has the page in memory.
                s.nodes().for_each(|node| s.kill(node));
                s.nodes().for_each(|node| s.start(node));
                s.wait(secs(3));
                let reader = s.read_to_end_through(0, HashRange::ALL);
                let stopped = format!("{:?}", s.stopped(reader));
                s.expect(Promise::Saved, stopped.contains(&name), format_args!("it ends with {stopped}"));
                writes.iter().for_each(|(_, write)| s.delivered(reader, *write));

                s.replace_object(&name, Some(bytes));
                let reader = s.read_to_end_through(0, HashRange::ALL);
                let stopped = s.stopped(reader);
                s.expect(
                    Promise::Recovery,
                    stopped == Progress::Finished,
                    format_args!("it ends with {stopped:?}"),
                );
            },
        );
    }
}

/// The page has the one partition of some hashes. It is put back while the reader is busy with the others.
#[test]
fn a_reader_does_not_stop_for_a_page_that_has_been_put_back() {
    archiving(3, 2).with_nodes(|config| config.control.page_partitions = 4).losing_records().play(|s| {
        let (mut open, mut writes) = ([P1, P2], Vec::new());
        let vans = open.map(|id| s.van_in(id));
        for side in (0..24).map(|turn| usize::from(turn == 10)) {
            let write = s.send(vans[side]);
            writes.push((s.saved(write), write));
            open[side] = s.rolled(open[side]);
        }
        s.until("there are pages", |world| world.map().page_of(writes[15].0).is_some());
        let name = tidelog_tiering::Name::Page(s.map().page_of(P2).unwrap()).to_string();
        let bytes = s.replace_object(&name, None);
        s.nodes().for_each(|node| s.kill(node));
        s.nodes().for_each(|node| s.start(node));
        s.wait(secs(3));
        s.hold_store_requests("data/", ms(500));
        let reader = s.read_to_end_through(0, HashRange::ALL);
        s.wait(ms(300));
        s.replace_object(&name, Some(bytes));
        let stopped = s.stopped(reader);
        s.expect(Promise::Recovery, stopped == Progress::Finished, format_args!("it ends with {stopped:?}"));
    });
}

/// Merged children wait for both their parents, and the page may have any part of the lineage.
#[test]
fn readers_get_all_that_comes_before_a_missing_page_of_splits_and_merges() {
    for (place, eager) in (0..6).flat_map(|place| [(place, false), (place, true)]) {
        let scenario = archiving(3, 3).with_nodes(|config| config.control.page_partitions = 3);
        scenario.losing_records().variant(format!("page {place}, eager: {eager}")).play(|s| {
            let (stream, mut writes) = (s.map().stream_named(STREAM).unwrap().id, Vec::new());
            for turn in 0..30 {
                let open = Vec::from_iter(s.map().open_partitions(stream).map(|it| it.id));
                for id in &open {
                    let write = s.send(s.van_in(*id));
                    writes.push((s.saved(write), write));
                }
                let at = (turn * 7 + place) % open.len();
                let reshard = match open.get(at + 1) {
                    Some(next) if open.len() > 3 => s.merge(open[at], *next),
                    _ if open.len() < 5 && turn % 3 > 0 => s.split(open[at]),
                    _ => s.roll(open[at]),
                };
                s.succeeds(&reshard);
            }
            s.until("there are pages", |world| world.map().pages().count() > 7);
            let missing = s.map().pages().nth(place).unwrap();
            writes.retain(|(id, _)| s.map().page_of(*id).is_some_and(|page| page < missing));
            let name = tidelog_tiering::Name::Page(missing).to_string();
            let bytes = s.replace_object(&name, None);
            s.nodes().for_each(|node| s.kill(node));
            s.nodes().for_each(|node| s.start(node));
            s.wait(secs(3));
            let reader = s.read(ReaderOptions { eager, ..ReaderOptions::default() });
            let stopped = format!("{:?}", s.stopped(reader));
            s.expect(Promise::Saved, stopped.contains(&name), format_args!("it ends with {stopped}"));
            writes.iter().for_each(|(_, write)| s.delivered(reader, *write));
            s.replace_object(&name, Some(bytes));
        });
    }
}

/// The leader leaves office while its group halts, and takes it up again in the same term.
#[test]
fn archiving_goes_on_after_a_halt_that_ends_within_one_term() {
    for catalogues in 2..=3 {
        let scenario =
            archiving(5, 16).bootstrapped_by(5).with_nodes(|it| it.control.catalogue_every = secs(5));
        scenario.losing_records().variant(format!("after {catalogues} catalogues")).on_seeds(16).play(|s| {
            s.wait(secs(6));
            let (dead, before) = (s.leader(METADATA), s.last_catalogue());
            s.kill(dead);
            let leader = s.successor(METADATA, dead);
            let other = s.cast_one(s.nodes().filter(|it| ![dead, leader].contains(it)));
            s.until("it has written one", |world| world.last_catalogue() > before);
            s.cut_power(other);
            s.start(other);
            s.wait(secs(3));
            for n in 2..=catalogues {
                s.create(&format!("change-{n}"));
                s.until("it has written another", |world| world.last_catalogue() >= before + n);
            }
            s.give_up(dead).unwrap().unwrap();
            for name in ["one", "two"] {
                let before = s.last_catalogue();
                s.create(name);
                let goes_on = s.comes_true(secs(30), |world| world.last_catalogue() > before);
                s.expect(Promise::Recovery, goes_on, "no more catalogues are written");
            }
            s.wipe(dead);
        });
    }
}

/// A request that hangs lasts longer than the old cluster takes to add a catalogue.
#[test]
fn a_restore_beside_a_busy_cluster_claims_a_store_that_often_fails() {
    archiving(3, 100).with_stream(|it| it.roll_age = Some(secs(1))).losing_records().on_seeds(4).play(|s| {
        s.start_traffic();
        // The claim writes an object for each child of these.
        s.hold(outcomes());
        (1..=90).for_each(|id| _ = s.split(PartitionId(id)));
        s.until("a catalogue has them", |it| {
            it.catalogued_map().is_some_and(|map| map.intents().count() >= 50)
        });
        s.set_store(Service { failure_share: 0.1, delay: ms(20), ..Service::GOOD });
        let began = s.now();
        s.restore_beside(3);
        let took = s.now() - began;
        s.expect(Promise::Recovery, took < secs(15), format_args!("it takes {took:?}"));
    });
}

#[test]
fn a_restore_in_the_middle_of_many_reshards_gets_through_a_store_that_often_fails() {
    archiving(3, 60).losing_records().play(|s| {
        let outcomes = s.hold(outcomes());
        // Those that the controller's own node leads are published all the same.
        (1..=60).for_each(|id| _ = s.split(PartitionId(id)));
        s.until("a catalogue has them", |it| {
            it.catalogued_map().is_some_and(|map| map.intents().count() >= 35)
        });
        s.nodes().for_each(|node| s.cut_power(node));
        s.release(outcomes);
        s.set_store(Service { failure_share: 0.1, ..Service::GOOD });
        s.restore_beside(3);
        s.expect(Promise::Recovery, s.restored().is_some(), "it is not restored");
    });
}

#[test]
fn history_is_read_quickly_from_a_sound_store() {
    read_from_a_store_that_fails(0.0);
}

#[test]
#[should_panic(expected = "it has yet to get to the end")]
fn known_issue_history_is_read_slowly_from_a_store_that_often_fails() {
    read_from_a_store_that_fails(0.1);
}

fn read_from_a_store_that_fails(failure_share: f64) {
    archiving(3, 1).play(|s| {
        let mut open = P1;
        for _ in 0..90 {
            s.save(Van(1));
            open = s.rolled(open);
        }
        s.rolled(open);
        until_released(s, open);
        s.set_store(Service { failure_share, ..Service::GOOD });
        let reader = s.read_to_end_through(0, HashRange::ALL);
        let has_read = s.comes_true(secs(5), |world| *world.progress(reader) == Progress::Finished);
        s.expect(Promise::Recovery, has_read, "it has yet to get to the end");
        s.set_store(Service::GOOD);
    });
}
