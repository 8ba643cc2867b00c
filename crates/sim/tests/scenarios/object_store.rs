//! Nodes let history go only once the store has it for good, whatever the store and the nodes do meanwhile.

use tidelog_client::Error;
use tidelog_protocol::wire::AdminChange;
use tidelog_protocol::{HashRange, PartitionId};
use tidelog_sim::{Closing, Progress, Service};

use tidelog_sim::Conditions;

use crate::script::*;

/// Partitions are released as soon as may be, and each but the last makes a page.
pub fn archiving(nodes: usize, partitions: u32) -> Scenario {
    let scenario = Scenario::of(nodes, partitions).with_store().with_stream(|it| it.local_retention = ms(1));
    scenario.with_nodes(|config| {
        (config.control.catalogue_every, config.control.linger) = (ms(300), ms(100));
        (config.control.page_partitions, config.tiering.chunk_bytes, config.tiering.small_bytes) =
            (1, 512, 64);
    })
}

/// Has values packed into rows, and chunks so long that those become columns.
pub fn in_columns(scenario: Scenario) -> Scenario {
    let scenario = scenario.with_store().with_rows().with_nodes(|it| it.tiering.chunk_bytes = 16 << 10);
    scenario
        .reaches("storage: a frame had a shape's columns")
        .reaches("storage: an object took a row from its block")
}

pub fn until_released(s: &mut Stage, id: PartitionId) {
    s.until(format_args!("p{id} is released"), |world| world.is_released(id));
}

pub fn expect_problem(s: &mut Stage, words: &str) {
    let deadline = s.now() + secs(15);
    while !s.problem().unwrap().is_some_and(|problem| problem.contains(words)) {
        s.expect(Promise::Recovery, s.now() < deadline, format_args!("the status never says `{words}`"));
        s.wait(ms(100));
    }
}

#[test]
fn an_uploader_or_the_leader_loses_power_at_each_step_of_archiving() {
    type Condition = fn(&World) -> bool;
    let steps: [(&str, Condition); 6] = [
        ("an attempt has begun", |world| world.map().upload(P1).is_some()),
        ("the object is written", |world| !world.objects_in("data/").is_empty()),
        ("the map names it", |world| world.map().object(P1).is_some()),
        ("it is archived", |world| world.map().is_archived(P1)),
        ("a page is begun", |world| world.map().pending_page().is_some()),
        ("the page is written", |world| !world.objects_in("pages/").is_empty()),
    ];
    for ((step, is_reached), is_leader) in steps.into_iter().flat_map(|step| [(step, true), (step, false)]) {
        archiving(4, 1).variant(format!("{step}, leader: {is_leader}")).play(|s| {
            s.start_traffic();
            let child = s.rolled(P1);
            s.rolled(child);
            s.until(step, is_reached);
            let uploader = s.map().upload(P1).and_then(|upload| s.node_of(upload.node)).unwrap_or(0);
            let victim = if is_leader { s.leader(METADATA) } else { uploader };
            s.cut_power(victim);
            s.save_everywhere();
            s.until("there is a page", |world| world.map().pages().next().is_some());
        });
    }
}

#[test]
fn writes_go_on_while_the_store_is_down_and_uploads_catch_up() {
    archiving(3, 1).play(|s| {
        s.set_store(Service::DOWN);
        s.start_traffic();
        let child = s.rolled(P1);
        s.rolled(child);
        expect_problem(s, "the object store is failing");
        s.wait(secs(3));
        s.save_everywhere();
        s.expect(Promise::Saved, !s.is_released(P1), "a partition was released during the outage");
        s.set_store(Service::GOOD);
        until_released(s, child);
    });
}

/// The holder's clock was the median. Without it, the seal lies between the earliest and the latest that it may be.
#[test]
fn a_holder_dies_and_the_other_clocks_disagree_about_the_seal() {
    const DAY_MS: i64 = 86_400_000;
    archiving(5, 1).with_nodes(|config| config.control.linger = secs(5)).play(|s| {
        let holder = s.leader(P1);
        s.skew_clock(Host::Node(holder), DAY_MS);
        (1..=2).for_each(|step| s.skew_clock(Host::Node((holder + step) % 5), 2 * DAY_MS));
        s.wait(secs(2));
        s.rolled(P1);
        s.until("it is archived", |world| world.map().is_archived(P1));
        s.administer(AdminChange::Drain(Host::Node(holder).address()));
        s.cut_power(holder);
        s.wait(secs(10));
        s.expect(Promise::Recovery, s.is_released(P1), "it is neither copied nor released");
    });
}

/// The sweeper goes by a catalogue from before the attempt, or from before its end.
#[test]
fn a_sweep_meets_uploads_that_its_catalogue_does_not_name() {
    archiving(3, 2).on_seeds(5).play(|s| {
        s.hold_store_requests("data", ms(900));
        s.start_traffic();
        (0..6).fold(P1, |parent, _| {
            s.wait(ms(400));
            s.rolled(parent)
        });
    });
}

#[test]
fn an_upload_that_the_store_spoils_is_made_again() {
    archiving(3, 1).reaches("sim: the store spoilt an upload").play(|s| {
        s.set_store(Service { corruption_share: 1.0, ..Service::GOOD });
        s.start_traffic();
        s.rolled(P1);
        expect_problem(s, "is damaged");
        s.set_store(Service::GOOD);
        until_released(s, P1);
    });
}

/// The parent's holders cannot upload, and the child's can. A restore must not have the child alone.
#[test]
fn a_child_is_not_archived_before_its_parent() {
    archiving(3, 1).play(|s| {
        s.hold_store_requests("data/00000000000000000001", secs(5));
        s.save_everywhere();
        let child = s.rolled(P1);
        s.until("the parent's upload has begun", |world| world.map().upload(P1).is_some());
        s.rolled(child);
        s.wait(secs(3));
        let is_ahead = s.map().is_archived(child) && !s.map().is_archived(P1);
        s.expect(Promise::Order, !is_ahead, "the child is archived, and its parent is not");
    });
}

/// Its catalogue lands when the chain has gone so far on that the name is free again.
#[test]
fn a_deposed_leaders_catalogue_is_written_late() {
    archiving(3, 1).reaches("a catalogue was written behind the newest").play(|s| {
        s.start_traffic();
        let old = s.leader(METADATA);
        // Only the write of the next is held. The leader first reads from the last.
        let next = tidelog_tiering::Name::Catalogue(s.last_catalogue() + 1);
        s.hold_store_requests(next.to_string().leak(), secs(10));
        let mut open = s.rolled(P1);
        s.wait(ms(400));
        s.set_store(Service::GOOD);
        s.pause(Host::Node(old));
        s.successor(METADATA, old);
        for _ in 0..12 {
            open = s.rolled(open);
            s.wait(secs(1));
        }
        s.resume(Host::Node(old));
        s.wait(secs(1));
    });
}

#[test]
fn a_missing_or_damaged_object_is_an_error_after_all_that_comes_before_it() {
    for is_missing in [true, false] {
        let scenario = archiving(3, 1).with_nodes(|config| config.control.page_partitions = 100);
        scenario.variant(format!("missing: {is_missing}")).play(|s| {
            let first = s.send(Van(1));
            s.saved(first);
            let child = s.rolled(P1);
            s.save(Van(1));
            s.rolled(child);
            s.save(Van(1));
            until_released(s, child);
            let name = s.object_of(child).unwrap();
            let good = s.replace_object(&name, None);
            let mut bad = good.clone();
            bad[0] ^= 1;
            s.replace_object(&name, Some(bad).filter(|_| !is_missing));

            let reader = s.read(ReaderOptions::default());
            let error = Error::BadObject { partition: child, object: name.clone() };
            let stopped = s.stopped(reader);
            s.expect(
                Promise::Saved,
                stopped == Progress::Failed(error),
                format_args!("it ends with {stopped:?}"),
            );
            s.expect(
                Promise::Saved,
                s.output(reader) == [first],
                "it was given other than what comes before",
            );
            expect_problem(s, &name);

            s.replace_object(&name, Some(good));
            s.until_healthy();
        });
    }
}

#[test]
fn a_producer_is_in_doubt_until_its_partition_is_in_a_page() {
    archiving(3, 1).reaches("an object was asked to settle a session").play(|s| {
        s.save(Van(1));
        let (gateway, nodes) = ([s.gateway()], s.nodes().map(Host::Node).collect::<Vec<_>>());
        s.cut_one_way(&nodes, &gateway);
        let stored = s.send(Van(1));
        s.wait(ms(100));
        s.cut(&nodes, &gateway);
        let lost = s.send(Van(1));
        let child = s.rolled(P1);
        s.rolled(child);
        s.until("there is a page", |world| world.map().page_of(P1).is_some());
        s.reconnect_all();
        let places = (s.saved(stored), s.saved(lost));
        s.expect(Promise::Saved, places.0 == P1 && places.1 != P1, format_args!("they are in {places:?}"));
    });
}

#[test]
fn a_producer_in_doubt_does_not_wait_for_the_dead_holder_of_an_archived_partition() {
    let scenario = archiving(4, 1).with_stream(|it| (it.replicas, it.local_retention) = (1, secs(3600)));
    scenario.with_nodes(|config| config.control.recopy_after = secs(600)).play(|s| {
        s.save(Van(1));
        let (gateway, nodes) = ([s.gateway()], s.nodes().map(Host::Node).collect::<Vec<_>>());
        s.cut_one_way(&nodes, &gateway);
        let stored = s.send(Van(1));
        s.wait(ms(100));
        s.cut(&nodes, &gateway);
        let (lost, [holder]) = (s.send(Van(1)), s.members(P1));
        let mut settings = s.map().stream_named(STREAM).unwrap().settings.clone();
        settings.replicas = 3;
        s.administer(tidelog_protocol::wire::AdminChange::ConfigureStream(STREAM.into(), settings));
        s.until("it is archived", |world| world.map().is_archived(P1));
        s.kill(holder);
        s.reconnect_all();
        let are_answered = s.comes_true(secs(5), |world| world.unanswered().next().is_none());
        s.expect(Promise::Majority, are_answered, "its writes wait for the holder");
        let places = (s.saved(stored), s.saved(lost));
        s.expect(Promise::Saved, places.0 == P1 && places.1 != P1, format_args!("they are in {places:?}"));
        s.start(holder);
    });
}

#[test]
fn a_draining_node_passes_no_file_on() {
    archiving(4, 2).with_stream(|it| it.local_retention = secs(3600)).play(|s| {
        s.start_traffic();
        let [leaver, ..] = s.members::<3>(P1);
        s.rolled(P1);
        s.until("it is archived", |world| world.map().is_archived(P1));
        let id = s.id_of(leaver).unwrap();
        let holders =
            |world: &World| world.map().nodes().flat_map(|it| world.map().placed_on(it.member.id)).max();
        s.administer(AdminChange::Drain(Host::Node(leaver).address()));
        s.until("it holds nothing", |world| {
            let ids = (1..=holders(world).unwrap().0).map(PartitionId);
            let most = ids.map(|it| {
                world.map().nodes().filter(|node| world.map().should_hold(node.member.id, it)).count()
            });
            assert!(most.max() <= Some(3), "a file is being copied");
            world.map().placed_on(id).next().is_none()
        });
    });
}

/// The old cluster deletes its stream, and would sweep away all that the new one has.
#[test]
fn a_cluster_that_has_been_replaced_deletes_nothing() {
    archiving(3, 2).losing_records().reaches("a cluster found that it had been replaced").play(|s| {
        s.start_traffic();
        let merge = s.merge(P1, P2);
        s.succeeds(&merge);
        s.until("the parents are archived", |world| [P1, P2].iter().all(|id| world.map().is_archived(*id)));
        s.rolled(merge.child());
        s.restore_beside(3);
        s.old().change(AdminChange::DeleteStream(STREAM.into()));
        s.wait(secs(5));
        s.expect(Promise::Saved, s.objects_in("data/").len() >= 2, "the old cluster has swept the store");
        s.review_restore(|id| [P1, P2].contains(&id));
    });
}

/// The cache has room for one run, and keeps one that is half read for a second.
#[test]
fn readers_that_have_gone_do_not_hold_up_the_next() {
    let scenario = archiving(3, 8).with_nodes(|config| {
        (config.tiering.cache_bytes, config.tiering.page_bytes, config.control.page_partitions) =
            (64, 1, 100);
    });
    scenario.play(|s| {
        (0..4).for_each(|_| s.save_everywhere());
        for id in (1..=8).map(PartitionId) {
            s.rolled(id);
            until_released(s, id);
        }
        s.set_store(Service { delay: secs(1), ..Service::GOOD });
        let reader = s.read(ReaderOptions { until_end: true, ..ReaderOptions::default() });
        for _ in 0..40 {
            s.wait(ms(50));
            s.resume_from_checkpoint(reader);
        }
        s.set_store(Service::GOOD);
        let has_finished = s.comes_true(secs(10), |world| *world.progress(reader) == Progress::Finished);
        s.expect(Promise::Recovery, has_finished, "the reader waits behind those that have gone");
    });
}

/// The cache has room for one run. Each reader has other hashes, and goes when it has had a little of its own.
#[test]
fn a_run_that_is_left_half_read_does_not_hold_up_the_next_reader() {
    let scenario = archiving(3, 1).with_nodes(|config| {
        (config.tiering.cache_bytes, config.tiering.page_bytes, config.tiering.chunk_bytes) =
            (64, 1, 16 << 20);
    });
    scenario.play(|s| {
        let writes: Vec<_> =
            (0..1200).map(|van| s.send(Reading { padding_bytes: 4000, ..Van(van).into() })).collect();
        writes.into_iter().for_each(|write| _ = s.answer_to(write));
        s.rolled(P1);
        s.until("no node has it", |it| {
            it.nodes().all(|node| it.id_of(node).is_some_and(|id| !it.map().should_hold(id, P1)))
        });
        s.wait(secs(1));
        let (since, mut readers) = (s.now(), Vec::new());
        for range in HashRange::ALL.slices(12) {
            let options = ReaderOptions { range, buffer_bytes: 8 << 10, ..ReaderOptions::default() };
            let reader = s.read(options);
            s.until("it has a record", |world| !world.output(reader).is_empty());
            s.pause(Host::Consumer(reader));
            s.break_connections(Host::Consumer(reader), Closing::Hangup);
            readers.push(reader);
        }
        s.expect(
            Promise::Recovery,
            s.now() - since < secs(4),
            "each reader waits a second for the last one's run",
        );
        readers.into_iter().for_each(|reader| s.resume(Host::Consumer(reader)));
    });
}

/// The cache has room for one run. See `journal/bugs/a-slow-reader-kept-its-run.md`.
#[test]
fn a_slow_reader_does_not_keep_the_next_waiting_for_all_of_its_run() {
    let scenario = archiving(3, 1).with_nodes(|config| {
        (config.tiering.cache_bytes, config.tiering.page_bytes, config.tiering.chunk_bytes) =
            (64, 1, 16 << 20);
    });
    scenario.play(|s| {
        let writes: Vec<_> =
            (0..1600).map(|van| s.send(Reading { padding_bytes: 1000, ..Van(van).into() })).collect();
        writes.into_iter().for_each(|write| _ = s.answer_to(write));
        s.rolled(P1);
        s.until("no node has it", |it| {
            it.nodes().all(|node| it.id_of(node).is_some_and(|id| !it.map().should_hold(id, P1)))
        });
        s.wait(secs(1));
        s.set_conditions(Conditions { latency: ms(40), ..Conditions::FAIR });
        // There are more of them than nodes.
        for range in HashRange::ALL.slices(4) {
            let reader = s.read(ReaderOptions { range, buffer_bytes: 4 << 10, ..ReaderOptions::default() });
            let has_begun = s.comes_true(secs(3), |world| !world.output(reader).is_empty());
            s.expect(Promise::Recovery, has_begun, "a reader waits for all of a slow reader's run");
        }
        s.set_conditions(Conditions::FAIR);
    });
}

/// Found by the search: `journal/bugs/what-the-sixth-search-found.md`. The cache has room for one run.
#[test]
fn a_reader_does_not_wait_behind_its_own_look_ahead() {
    let scenario = archiving(3, 1).with_nodes(|config| config.tiering.cache_bytes = 64);
    scenario.reaches("a read of the object store waited for room").play(|s| {
        let last = (0..12).fold(P1, |parent, _| {
            (0..12).for_each(|van| _ = s.save(Reading { padding_bytes: 1000, ..Van(van).into() }));
            s.rolled(parent)
        });
        s.rolled(last);
        until_released(s, last);
        let options = ReaderOptions { until_end: true, buffer_bytes: 64 << 10, ..ReaderOptions::default() };
        let reader = s.read(options);
        let has_finished = s.comes_true(ms(1200), |world| *world.progress(reader) == Progress::Finished);
        s.expect(Promise::Recovery, has_finished, "the reader waits for each partition that it looks into");
    });
}

/// One partition's pages fill the link, in frames too small to be seen arriving. What is asked for later seems not to come.
#[test]
fn a_reader_on_a_narrow_link_does_not_ask_again_for_pages_that_are_on_their_way() {
    use tidelog_sim::Conditions;
    let scenario = archiving(1, 2).bootstrapped_by(1).with_stream(|stream| stream.replicas = 1);
    scenario.with_nodes(|config| config.tiering.page_bytes = 1000).play(|s| {
        let fill = |s: &mut Stage, partition, records| {
            let reading = Reading { padding_bytes: 2000, ..s.van_in(partition).into() };
            (0..records).for_each(|_| _ = s.save(reading));
            let child = s.rolled(partition);
            until_released(s, partition);
            child
        };
        fill(s, P2, 700);
        (0..15).fold(P1, |partition, _| fill(s, partition, 20));
        s.set_conditions(Conditions { bytes_per_ms: 100, window_bytes: 4 << 10, ..Conditions::FAIR });
        let reader = s.read(ReaderOptions { until_end: true, ..ReaderOptions::default() });
        let has_finished = s.comes_true(secs(24), |world| *world.progress(reader) == Progress::Finished);
        s.expect(Promise::Recovery, has_finished, "20 s of pages have not come in 24");
        s.set_conditions(Conditions::FAIR);
    });
}

#[test]
fn wide_and_narrow_readers_of_objects_print_their_own_rows() {
    let scenario = archiving(3, 1).with_rows().with_nodes(|it| it.tiering.chunk_bytes = 1 << 20);
    scenario
        .reaches("storage: an object's cells became a row")
        .reaches("a reader printed a page of rows")
        .play(|s| {
            let writes = Vec::from_iter((0..600).map(|number| (Van(number % 40), s.send(Van(number % 40)))));
            writes.iter().for_each(|(_, write)| _ = s.saved(*write));
            s.rolled(P1);
            until_released(s, P1);
            for range in
                [HashRange::ALL, HashRange::ALL.split_at(tidelog_protocol::KeyHash(u64::MAX / 5)).unwrap().0]
            {
                let reader =
                    s.read(ReaderOptions { range, buffer_bytes: 4 << 10, ..ReaderOptions::default() });
                writes
                    .iter()
                    .filter(|(van, _)| range.contains(van.hash()))
                    .for_each(|(_, it)| s.delivered(reader, *it));
            }
        });
}
