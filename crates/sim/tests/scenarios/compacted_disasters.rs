//! Backups, restores and forced seals of a compacted topic delete no file whose replacement may be lost, and keep what is left.

use std::ops::Range;

use tidelog_control::Standing;
use tidelog_protocol::wire::{Act, AdminChange, AdminRequest, Consent, Request, Reshard};
use tidelog_protocol::{Compaction, Instant, Partition, PartitionId, StreamSettings, Version, Versions};
use tidelog_sim::Transacting;
use tidelog_storage::{Disk, FileName, Layout, MemoryDisk, Orphaned};

use crate::compaction::{EAGER, Moment, TOPIC, Topic, cluster, reach};
use crate::forced_seals::expect_set_aside;
use crate::heirs::{expect_outcome, numbered};
use crate::histories::{back_up, put_back};
use crate::lost_tables::{archive, of_the_last_release, restore, without_pages};
use crate::object_store::expect_problem;
use crate::script::*;
use crate::upgrades::start_with;

const RESCUED: &str = "a partition was rescued from another generation";
const OFF: Compaction = Compaction { is_on: false, tombstone_life: secs(600), ..EAGER };

fn sealed(world: &World, id: PartitionId) -> Partition {
    let Standing::Sealed(it) = world.map().standing(id) else { panic!("p{id} is not sealed") };
    it.clone()
}

fn end(world: &World, id: PartitionId) -> u64 {
    sealed(world, id).ending.unwrap().offset
}

fn roll_all(s: &mut Stage, topic: &Topic) {
    topic
        .open(s)
        .into_iter()
        .for_each(|id| s.administer(AdminChange::Reshard(TOPIC.into(), Reshard::Roll(id))));
}

/// Each range has so many sealed partitions, which are old enough to be absorbed. Compaction is off, and nothing more is written.
fn written(s: &mut Stage, rolls: usize) -> Topic {
    let topic = Topic::start(s, OFF);
    for turn in 1..=rolls {
        s.wait(secs(2));
        topic.log.set_paused(turn == rolls);
        s.wait(ms(500));
        roll_all(s, &topic);
    }
    s.wait(secs(5));
    topic
}

fn compact(s: &mut Stage, topic: &Topic) {
    topic.configure(s, |it| it.added.compaction.is_on = true);
    let is_done = |it: &World| topic.sealed(it).iter().all(|id| it.map().generation(*id).is_some());
    s.until("all is compacted", is_done);
}

fn keep_what_is_left(s: &mut Stage, ids: &[PartitionId]) {
    for _ in 0..8 {
        for id in ids {
            let consent = Consent { act: Act::KeepTo(0), lost: Default::default(), partitions: None };
            let topic =
                s.map().stream_of(*id).and_then(|it| s.map().stream(it)).map_or(TOPIC, |it| &it.name).into();
            s.change(AdminChange::ForceSealAsAgreed(topic, *id, Box::new(consent)));
        }
        s.wait(secs(2));
    }
    s.accept_torn_transactions();
    s.until_healthy();
}

/// The cluster goes on with the `maps` of one moment, and the sealed files of another.
fn mix(s: &mut Stage, maps: &[MemoryDisk], files: &[MemoryDisk]) {
    let sealed_files =
        |disk: &MemoryDisk| disk.list().unwrap().into_iter().filter(|it| matches!(it, FileName::Sealed(_)));
    for (disk, other) in maps.iter().zip(files) {
        sealed_files(disk).for_each(|name| disk.remove(name).unwrap());
        for name in sealed_files(other) {
            disk.write(name, 0, &other.read(name, 0, usize::MAX).unwrap()).unwrap();
            disk.sync(name).unwrap();
        }
        disk.sync_folder().unwrap();
    }
    s.allow_damage();
    put_back(s, maps, Restoration::Files);
    s.wait(secs(15));
}

/// Demands that a forced seal brings back each sealed partition up to its end, and that a scan then finds every latest value.
#[track_caller]
fn expect_all_rescued(s: &mut Stage, topic: &Topic, ends: &[(PartitionId, u64)]) {
    keep_what_is_left(s, &Vec::from_iter(ends.iter().map(|it| it.0)));
    let kept = Vec::from_iter(ends.iter().map(|(id, _)| (*id, end(s, *id))));
    s.expect(Promise::Saved, kept == ends, format_args!("of {ends:?}, only {kept:?} is kept"));
    let (scanned, live) = (topic.scan(s, secs(3)), topic.log.live_values().len());
    s.expect(Promise::Saved, scanned >= Some(live), format_args!("a scan has {scanned:?} of {live}"));
}

fn ends(s: &Stage, topic: &Topic) -> Vec<(PartitionId, u64)> {
    topic.sealed(s).into_iter().map(|id| (id, end(s, id))).collect()
}

#[test]
fn holders_that_were_backed_up_before_a_round_keep_the_partitions_that_it_has_absorbed() {
    cluster(3).losing_records().reaches(RESCUED).play(|s| {
        let topic = written(s, 3);
        let files = back_up(s);
        compact(s, &topic);
        let (maps, ends) = (back_up(s), ends(s, &topic));
        s.expect(Promise::Scenario, ends.len() == 2, "nothing was absorbed");
        mix(s, &maps, &files);
        expect_all_rescued(s, &topic, &ends);
    });
}

#[test]
fn orphans_are_rescued_though_the_map_is_from_before_compaction_was_switched_on() {
    cluster(3).losing_records().reaches(RESCUED).play(|s| {
        let topic = written(s, 2);
        let (maps, ends) = (back_up(s), ends(s, &topic));
        compact(s, &topic);
        let files = back_up(s);
        mix(s, &maps, &files);
        expect_all_rescued(s, &topic, &ends);
    });
}

#[test]
fn orphans_are_erased_with_their_topic_and_with_no_other_stream() {
    cluster(3).losing_records().play(|s| {
        let topic = written(s, 2);
        let (maps, ends) = (back_up(s), ends(s, &topic));
        compact(s, &topic);
        let files = back_up(s);
        mix(s, &maps, &files);
        expect_all_rescued(s, &topic, &ends);
        for (name, is_theirs) in [(STREAM, false), (TOPIC, true)] {
            s.administer(AdminChange::DeleteStream(name.into()));
            s.wait(secs(15));
            let mut files = s.nodes().flat_map(|node| s.back_up(node).list().unwrap());
            let are_gone = !files.any(|it| matches!(it, FileName::Orphan(..)));
            s.expect(Promise::Saved, are_gone == is_theirs, format_args!("gone with `{name}`: {are_gone}"));
        }
    });
}

/// Gives a place in a partition's file.
type Aim = fn(PartitionId, &[u8]) -> usize;

/// Damages a compacted file on every node, at the place that is given. Also says where its partition ends.
fn damage_a_file(s: &mut Stage, place: Aim) -> (Topic, PartitionId, u64) {
    let topic = Topic::start(s, Compaction { segment_age: secs(600), ..OFF });
    s.wait(secs(10));
    topic.log.set_paused(true);
    s.wait(secs(1));
    roll_all(s, &topic);
    compact(s, &topic);
    s.wait(secs(1));
    let id = topic.sealed(s)[0];
    let whole = end(s, id);
    s.allow_damage();
    s.nodes().for_each(|node| s.stop(node));
    for node in s.nodes() {
        let disk = s.back_up(node);
        disk.tamper(FileName::Sealed(id), |file| {
            let at = place(id, file);
            file[at..at + 8].fill(0)
        });
        s.restore(node, &disk, Restoration::InPlace);
    }
    s.nodes().for_each(|node| s.start(node));
    s.wait(secs(15));
    (topic, id, whole)
}

/// Does that, demands that a forced seal keeps a start of the file, and says whether that is all of it.
#[track_caller]
fn keep_a_damaged_file(s: &mut Stage, place: Aim) -> (Topic, PartitionId, bool) {
    let (topic, id, whole) = damage_a_file(s, place);
    keep_what_is_left(s, &[id]);
    let (kept, set_aside) = (end(s, id), s.back_up(0).size(FileName::SetAside(id)).unwrap());
    let is_right = kept > 0 && (kept < whole) == (set_aside > 0);
    s.expect(
        Promise::Saved,
        is_right,
        format_args!("it keeps {kept} of {whole}, and {set_aside} bytes aside"),
    );
    (topic, id, kept == whole)
}

#[test]
fn a_damaged_compacted_file_keeps_its_start_and_sets_the_rest_aside() {
    cluster(3).losing_records().reaches(RESCUED).play(|s| {
        let (.., is_whole) = keep_a_damaged_file(s, |id, file| {
            let chunk = middle_chunk(id, file);
            chunk.start.midpoint(chunk.end)
        });
        s.expect(Promise::Saved, !is_whole, "a damaged record is kept");
    });
}

/// A chunk ends with a copy of its table.
#[test]
fn a_compacted_file_that_is_damaged_only_between_its_records_is_mended_unasked() {
    cluster(3).reaches("archive: file repaired").play(|s| {
        let (topic, ..) = damage_a_file(s, |id, file| middle_chunk(id, file).end - 8);
        let (scanned, live) = (topic.scan(s, secs(3)), topic.log.live_values().len());
        s.expect(Promise::Saved, scanned >= Some(live), "records are lost");
    });
}

fn middle_chunk(id: PartitionId, file: &[u8]) -> Range<usize> {
    let layout = Layout::parse(id, file).unwrap();
    let span = layout.chunk_span(layout.chunks_from(0).end / 2);
    span.start as usize..span.end as usize
}

fn footers_place(file: &[u8]) -> usize {
    let trailer = file.len() - 16;
    trailer - u32::from_le_bytes(file[trailer..][..4].try_into().unwrap()) as usize
}

#[test]
fn a_compacted_file_whose_footer_or_tables_are_damaged_keeps_every_record() {
    type Case = (&'static str, Aim, bool);
    let cases: [Case; 3] = [
        ("its footer", |_, file| file.len() - 40, true),
        ("its keys", |_, file| footers_place(file) - 8, false),
        ("both", |_, file| footers_place(file) - 4, false),
    ];
    for (name, place, keeps_keys) in cases {
        cluster(3).variant(name.into()).losing_records().reaches(RESCUED).play(|s| {
            let (topic, id, is_whole) = keep_a_damaged_file(s, place);
            let (scanned, live) = (topic.scan(s, secs(3)), topic.log.live_values().len());
            s.expect(Promise::Saved, is_whole && scanned >= Some(live), "records are lost");
            let file = s.back_up(0).read(FileName::Sealed(id), 0, usize::MAX).unwrap();
            let has_keys = Layout::parse(id, &file).unwrap().key_spans().next().is_some();
            s.expect(Promise::Resent, has_keys == keeps_keys, format_args!("it has keys: {has_keys}"));
        });
    }
}

#[test]
fn an_heir_does_not_take_a_lost_key_table_for_an_empty_one() {
    cluster(3).losing_records().play(|s| {
        let (_, id, _) = keep_a_damaged_file(s, |_, file| footers_place(file) - 8);
        let child = sealed(s, id).children[0];
        s.nodes().for_each(|node| s.cut_power(node));
        s.salvage(0).unwrap();
        s.restore_beside_with(3, |new| {
            let of_child = new.objects_in(&format!("data/{:020}", child.0));
            of_child.iter().for_each(|name| _ = new.replace_object(name, None));
        });
        for (ancestor, words) in [(child, "missing or damaged"), (id, "table of them was damaged")] {
            s.wait(secs(8));
            let problems = s.problems().unwrap();
            s.expect(
                Promise::Resent,
                problems.iter().any(|it| it.contains(words)),
                format_args!("{problems:?}"),
            );
            let consent = Consent { act: Act::WaiveKeys, lost: Default::default(), partitions: None };
            s.administer(AdminChange::ForceSealAsAgreed(TOPIC.into(), ancestor, Box::new(consent)));
        }
        s.wait(secs(8));
        let waits = s.problems().unwrap().iter().any(|it| it.contains("takes no writes"));
        s.expect(Promise::Recovery, !waits, "the heir still waits");
    });
}

#[test]
#[should_panic(expected = "the object that the backup names is gone")]
fn known_issue_compaction_deletes_an_object_that_a_backup_of_the_nodes_names() {
    cluster(3).with_store().losing_records().play(|s| {
        let topic = written(s, 1);
        let first = topic.sealed(s)[0];
        let (name, backups) = (s.object_of(first).unwrap(), back_up(s));
        compact(s, &topic);
        s.wait(secs(20));
        // The store's own check would notice first.
        s.replace_object("none", None);
        put_back(s, &backups, Restoration::DeclaredBlocks);
        s.give_up(0).unwrap().unwrap();
        s.wait(secs(10));
        let is_there = s.object_of(first).is_some_and(|it| s.copy_store().contains_key(&it));
        s.expect(Promise::Saved, is_there, format_args!("the object that the backup names is gone: {name}"));
    });
}

#[test]
fn by_default_a_backup_of_the_nodes_has_all_of_a_compacted_topic() {
    cluster(3).with_store().losing_records().play(|s| {
        let topic = Topic::start(s, OFF);
        topic.configure(s, |it| {
            (it.local_retention, it.added.compaction.is_on) =
                (StreamSettings::default().local_retention, true)
        });
        s.wait(secs(3));
        topic.configure(s, |it| it.added.compaction.min_lag = secs(600));
        s.wait(secs(2));
        topic.log.set_paused(true);
        s.wait(secs(5));
        s.nodes().for_each(|node| s.skew_clock(Host::Node(node), 5 * 3_600_000));
        s.wait(secs(5));
        let (name, backups) = (s.object_of(topic.sealed(s)[0]).unwrap(), back_up(s));
        topic.configure(s, |it| it.added.compaction.min_lag = ms(0));
        s.until("a round replaces the object", |it| !it.objects_in("data/").contains(&name));
        // The store's own check would notice first.
        s.replace_object("none", None);
        put_back(s, &backups, Restoration::DeclaredBlocks);
        s.give_up(0).unwrap().unwrap();
        s.wait(secs(5));
        s.administer(AdminChange::TakeOverStore);
        s.wait(secs(20));
        s.until_healthy();
        let (scanned, live) = (topic.scan(s, secs(3)), topic.log.live_values().len());
        s.expect(Promise::Saved, scanned >= Some(live), format_args!("a scan has {scanned:?} of {live}"));
    });
}

#[test]
fn a_backup_whose_objects_a_later_round_has_replaced_is_rescued_from_that_rounds() {
    rescue_from_later_objects(|_, _| {});
}

#[test]
fn a_rescue_that_has_found_nothing_looks_again_for_a_later_command() {
    rescue_from_later_objects(|s, id| {
        let names = s.objects_in("data/");
        let objects = Vec::from_iter(names.iter().map(|name| s.replace_object(name, None)));
        let assess = Request::Admin(AdminRequest::AssessForceSeal(TOPIC.into(), id));
        let is_told = (0..40).any(|_| {
            s.wait(ms(500));
            s.ask(assess.clone()).unwrap().is_ok()
        });
        s.expect(Promise::Scenario, is_told, "the operator is not told what is left");
        names.iter().zip(objects).for_each(|(name, bytes)| _ = s.replace_object(name, Some(bytes)));
        s.wait(secs(15));
    });
}

/// The operator first does something about the earliest partition.
#[track_caller]
fn rescue_from_later_objects(first: fn(&mut Stage, PartitionId)) {
    let unpaged = cluster(3).with_store().with_nodes(|it| it.control.page_partitions = 1000);
    unpaged.losing_records().reaches(RESCUED).play(|s| {
        let topic = written(s, 2);
        s.until("all is released", |it| topic.sealed(it).iter().all(|id| it.is_released(*id)));
        s.wait(secs(2));
        let (backups, ends) = (back_up(s), ends(s, &topic));
        let names = Vec::from_iter(ends.iter().map(|(id, _)| s.object_of(*id).unwrap()));
        compact(s, &topic);
        s.until("they are deleted", |it| it.objects_in("data/").iter().all(|name| !names.contains(name)));
        // The store's own check would notice first.
        s.replace_object("none", None);
        put_back(s, &backups, Restoration::DeclaredBlocks);
        s.give_up(0).unwrap().unwrap();
        s.wait(secs(5));
        s.administer(AdminChange::TakeOverStore);
        topic.run(s, secs(5));
        first(s, ends[0].0);
        // Readers may meet a later partition only once the earlier ones are back.
        keep_what_is_left(s, &Vec::from_iter(ends.iter().map(|it| it.0)));
        topic.run(s, secs(5));
        expect_all_rescued(s, &topic, &ends);
    });
}

#[test]
fn a_rescue_gives_readers_no_transaction_that_committed_only_in_the_lost_history() {
    cluster(3).losing_records().reaches("a rescued record got its transaction back").play(|s| {
        let mut settings = StreamSettings::default();
        let id = s.create_transactions_topic((2, 1), settings.clone()).unwrap()[0];
        let roll = |s: &mut Stage, id| {
            s.administer(AdminChange::Reshard(World::TRANSACTIONS.into(), Reshard::Roll(id)))
        };
        let (pause, timeout) = (ms(200), secs(600));
        let conduct = Transacting { id: "job", pause, timeout, aborts: 0.0, stalls: 0.0, value_bytes: 8 };
        let job = s.add_transactor(conduct);
        s.until("it has written", |it| it.has_undecided_records());
        s.pause(job);
        s.assume(s.transactions_committed() == 0);
        roll(s, id);
        s.wait(secs(3));
        let (backups, whole) = (back_up(s), end(s, id));

        s.resume(job);
        s.finish_topic_clients().unwrap();
        s.assume(s.transactions_committed() == 1);
        let open = s.map().open_partitions(sealed(s, id).stream).next().unwrap().id;
        roll(s, open);
        settings.added.compaction = EAGER;
        s.administer(AdminChange::ConfigureStream(World::TRANSACTIONS.into(), settings));
        s.until("it is compacted", |it| it.map().generation(id).is_some());
        s.wait(secs(1));

        let later = back_up(s);
        later.iter().for_each(|disk| disk.remove(FileName::Sealed(open)).unwrap());
        mix(s, &backups, &later);

        s.undo_all_commits();
        s.add_transactor(conduct);
        s.accept_torn_transactions();
        keep_what_is_left(s, &[id]);
        s.expect(Promise::Saved, end(s, id) == whole, "it is not rescued");
        s.accept_torn_transactions();
        s.wait(secs(1));
        s.add_committed_readers(1 << 20);
        s.finish_topic_clients().unwrap();
    });
}

#[test]
fn holders_keep_the_log_of_a_partition_that_was_compacted_or_absorbed_after_their_backup() {
    for is_absorbed in [false, true] {
        cluster(5).variant(format!("absorbed: {is_absorbed}")).losing_records().play(|s| {
            let topic = Topic::start(s, Compaction { segment_age: secs(600), ..OFF });
            s.wait(secs(2));
            if is_absorbed {
                roll_all(s, &topic);
                s.wait(secs(2));
            }
            topic.log.set_paused(true);
            s.wait(secs(3));
            let (id, early) = (topic.open(s)[0], back_up(s));
            roll_all(s, &topic);
            let (holders, whole) = (s.nodes_of(&sealed(s, id).replicas), end(s, id));
            s.wait(secs(5));
            compact(s, &topic);
            s.wait(secs(2));
            s.assume(is_absorbed == (s.map().standing(id) == Standing::Gone));
            let late = back_up(s);
            let backup = |node| if holders.contains(&node) { &early } else { &late }[node].clone();
            let voter = s.cast_one((0..3).filter(|it| !holders.contains(it)));
            let backups = Vec::from_iter(s.nodes().map(backup));
            s.allow_damage();
            put_back(s, &backups, Restoration::DeclaredBlocks);
            s.give_up(voter).unwrap().unwrap();
            s.wait(secs(15));
            let orphan = FileName::Orphan(Orphaned::Sealed, id.0, 0);
            let have_it = holders.iter().all(|node| s.back_up(*node).size(orphan).unwrap() > 0);
            s.expect(Promise::Saved, have_it, "no file has the records that a holder's backup had");
            if !is_absorbed {
                let all = topic.sealed(s);
                keep_what_is_left(s, &all);
                s.expect(Promise::Saved, end(s, id) == whole, "they are not brought back");
            }
        });
    }
}

#[test]
fn a_lost_holder_sets_aside_the_tail_of_a_partition_that_was_cut_and_then_compacted() {
    let scenario = Scenario::of(7, 1).with_slots(1).losing_records();
    scenario.with_stream(|it| it.added.compaction = Compaction { segment_age: secs(600), ..OFF }).play(|s| {
        let [a, b, c] = crate::forced_seals::members(s);
        s.write_through(a);
        (0..2).for_each(|_| _ = s.save(Van(1)));
        s.wait(secs(2));
        s.cut_power(c);
        (0..3).for_each(|_| _ = s.save(Van(2)));
        s.rolled(P1);
        s.wait(secs(4));
        [a, b].into_iter().for_each(|node| s.cut_power(node));
        s.start(c);
        s.wait(secs(14));
        s.allow_forks();
        s.administer(crate::starts::agreed(P1, Act::KeepTo(2), &[a, b]));
        let mut settings = s.map().stream_named(STREAM).unwrap().settings.clone();
        settings.added.compaction.is_on = true;
        s.administer(AdminChange::ConfigureStream(STREAM.into(), settings));
        s.until("it is compacted", |it| it.map().generation(P1).is_some());
        [a, b].into_iter().for_each(|node| s.start(node));
        s.wait(secs(5));
        s.nodes().for_each(|node| expect_set_aside(s, node, P1, if [a, b].contains(&node) { 3 } else { 0 }));
    });
}

#[test]
fn a_returning_nodes_compacted_file_does_not_take_the_place_of_a_backups_log() {
    cluster(5).losing_records().play(|s| {
        let topic = Topic::start(s, Compaction { segment_age: secs(600), ..OFF });
        s.wait(secs(2));
        topic.log.set_paused(true);
        s.wait(secs(1));
        let first =
            s.map().open_partitions(topic.id).find(|it| s.nodes_of(&it.replicas).iter().any(|it| *it > 2));
        let (first, backups) = (first.map(|it| it.id), back_up(s));
        s.assume(first.is_some());
        roll_all(s, &topic);
        compact(s, &topic);
        s.wait(secs(1));
        let compacted = first.and_then(|id| sealed(s, id).ending);
        s.write_off_since(Instant(0));
        s.nodes().for_each(|node| s.kill(node));
        (0..3).for_each(|node| s.restore(node, &backups[node], Restoration::DeclaredBlocks));
        (0..3).for_each(|node| s.start(node));
        s.wait(secs(3));
        s.give_up(0).unwrap().unwrap();
        s.wait(secs(3));
        (3..5).for_each(|node| s.start(node));
        s.wait(secs(10));
        // The first covered no partition of the other stream that was waiting for those two.
        (0..3).for_each(|node| _ = s.give_up(node).unwrap());
        s.until_healthy();
        let kept = first.and_then(|id| sealed(s, id).ending);
        let is_whole =
            kept.zip(compacted).is_some_and(|(it, less)| it.offset == less.offset && it.bytes > less.bytes);
        s.expect(
            Promise::Saved,
            is_whole,
            format_args!("it ends with {kept:?}, and had been compacted to {compacted:?}"),
        );
    });
}

/// Runs until the newest catalogue names the first partition's next generation, and does not call it archived.
fn catalogue_a_round(s: &mut Stage, topic: &Topic) -> (PartitionId, String) {
    let first = topic.sealed(s)[0];
    topic.configure(s, |it| it.added.compaction.is_on = true);
    s.until("a catalogue has the round", |it| {
        it.catalogued_map().is_some_and(|it| it.generation(first).is_some())
    });
    (first, s.object_of(first).unwrap())
}

#[test]
fn a_restore_that_lacks_a_new_generations_object_lists_it_and_takes_it_once_it_comes() {
    cluster(3).with_store().losing_records().play(|s| {
        let topic = written(s, 2);
        let (first, name) = catalogue_a_round(s, &topic);
        let (whole, bytes) = (end(s, first), s.copy_store()[&name].to_vec());
        s.nodes().for_each(|node| s.cut_power(node));
        s.restore_beside_with(3, |new| _ = new.replace_object(&name, None));
        let is_listed = s.restored().unwrap().losses.iter().any(|it| it.stream == TOPIC && it.from == 0);
        s.expect(Promise::Saved, is_listed && end(s, first) == whole, "it is emptied, or is not listed");
        s.replace_object(&name, Some(bytes));
        s.wait(secs(5));
        let topic = Topic::go_on(s, topic.log.fork());
        topic.log.set_paused(true);
        let (scanned, live) = (topic.scan(s, secs(3)), topic.log.live_values().len());
        s.expect(Promise::Saved, scanned >= Some(live), format_args!("a scan has {scanned:?} of {live}"));
    });
}

#[test]
fn retention_goes_on_after_a_restore_whose_metadata_log_is_shorter_than_the_old_one() {
    cluster(3).with_store().losing_records().play(|s| {
        let topic = written(s, 2);
        (0..400).for_each(|more| topic.configure(s, |it| it.roll_bytes = (1 << 30) + more));
        let (first, _) = catalogue_a_round(s, &topic);
        s.nodes().for_each(|node| s.cut_power(node));
        s.restore_beside_with(3, |_| {});
        topic.configure(s, |it| it.retention.age = Some(secs(1)));
        let expires = s.comes_true(secs(20), |it| matches!(it.map().standing(first), Standing::Gone));
        s.expect(Promise::Recovery, expires, "the compacted partition is kept");
    });
}

#[test]
fn an_absorbed_partitions_object_stays_until_the_store_has_its_absorbers() {
    cluster(3).with_store().losing_records().play(|s| {
        let topic = written(s, 2);
        let objects = Vec::from_iter(topic.sealed(s).into_iter().map(|id| (id, s.object_of(id).unwrap())));
        topic.configure(s, |it| it.added.compaction.is_on = true);
        let round = reach(s, Moment::Made);
        let absorbed = &objects.iter().find(|(id, _)| *id == round.targets[0].members[1].id).unwrap().1;
        let name = tidelog_tiering::Name::Data(round.targets[0].id(), round.attempt.unwrap()).to_string();
        s.replace_object(&name, None);
        let has = |it: &World, name: &String| it.copy_store().contains_key(name);
        s.until("the absorbed partition's object is deleted", |it| !has(it, absorbed));
        let is_safe = s.object_of(round.targets[0].id()).is_some_and(|name| has(s, &name));
        s.expect(Promise::Saved, is_safe, "the store has neither object");
    });
}

/// Such an object has no table, so a restore takes a key's numbers from its records.
#[test]
fn a_restore_has_the_numbers_of_records_that_compaction_has_dropped_from_an_object_of_release_0_2() {
    without_pages(of_the_last_release()).with_slots(1).play(|s| {
        s.save(numbered(1, 0));
        s.save(Van(1));
        archive(s, P1, 0..0, 0);
        s.nodes().for_each(|node| s.stop(node));
        s.nodes().for_each(|node| start_with(s, node, Versions::OF_THIS_BUILD));
        s.until_healthy();
        let mut settings = s.map().stream_named(STREAM).unwrap().settings.clone();
        settings.added.compaction.is_on = true;
        s.administer(AdminChange::ConfigureStream(STREAM.into(), settings));
        s.until("it is compacted", |it| it.catalogued_map().is_some_and(|it| it.generation(P1).is_some()));
        restore(s);
        expect_outcome(s, numbered(1, 0), "repeat");
    });
}

/// Either the holders have yet to put their drafts in place, or only a node that holds nothing has heard of the commit.
#[test]
fn a_cluster_without_a_store_is_salvaged_whole_at_any_step_of_a_round() {
    for holders_know in [true, false] {
        cluster(5).variant(format!("the holders know: {holders_know}")).losing_records().play(|s| {
            let topic = Topic::start(s, Compaction { segment_age: secs(600), ..OFF });
            s.wait(secs(2));
            topic.log.set_paused(true);
            s.wait(ms(500));
            let first = topic.open(s)[0];
            s.administer(AdminChange::Reshard(TOPIC.into(), Reshard::Roll(first)));
            let (holders, whole) = (s.nodes_of(&sealed(s, first).replicas), end(s, first));
            topic.configure(s, |it| it.added.compaction.is_on = true);
            let has_draft =
                |it: &World, node: &usize| matches!(it.drafts_on(*node)[..], [FileName::Compacted(..)]);
            s.until("all have copied it", |it| holders.iter().all(|node| has_draft(it, node)));
            let before = Vec::from_iter(s.nodes().map(|node| s.back_up(node)));
            s.until("it is committed", |it| it.map().generation(first).is_some());
            s.wait(secs(1));
            for node in holders {
                let (disk, file) = (s.back_up(node), FileName::Sealed(first));
                let checksum = s.map().generation(first).unwrap().checksum;
                disk.rename(file, FileName::Compacted(first, checksum)).unwrap();
                disk.write(file, 0, &before[node].read(file, 0, usize::MAX).unwrap()).unwrap();
                disk.sync(file).and_then(|()| disk.sync_folder()).unwrap();
                s.restore(node, if holders_know { &disk } else { &before[node] }, Restoration::InPlace);
            }
            s.nodes().for_each(|node| s.cut_power(node));
            let failure = s.nodes().find_map(|node| s.salvage(node).err());
            s.expect(Promise::Recovery, failure.is_none(), format_args!("{failure:?}"));
            s.restore_beside(3);
            let is_kept = s.map().generation(first).is_some() && end(s, first) == whole;
            s.expect(Promise::Saved, is_kept, format_args!("it ends at {} of {whole}", end(s, first)));
        });
    }
}

#[test]
fn a_round_does_not_make_archiving_look_late() {
    cluster(3).with_store().play(|s| {
        let topic = written(s, 2);
        s.wait(secs(30));
        topic.configure(s, |it| it.added.compaction.is_on = true);
        s.until("a round is committed", |it| it.map().unarchived().len() > 0);
        let oldest = s.map().awaiting_the_store().next();
        s.expect(
            Promise::Recovery,
            oldest.is_none(),
            format_args!("{oldest:?} is said to wait for the store"),
        );
    });
}

#[test]
fn no_archived_object_is_replaced_by_one_that_only_a_replica_of_the_bucket_has() {
    cluster(3).with_store().play(|s| {
        let topic = written(s, 2);
        topic.configure(s, |it| it.added.compaction.is_on = true);
        s.until("a round begins", |it| !it.map().rounds().is_empty());
        let round = s.map().rounds().values().next().unwrap().clone();
        let (worker, id) = (s.node_of(round.worker).unwrap(), round.targets[0].id());
        s.give_own_store(worker, false);
        s.replace_object("none", None);
        let is_lacking =
            |it: &World| it.object_of(id).is_none_or(|name| !it.objects_in("data/").contains(&name));
        let would_be_lost = s.comes_true(secs(5), is_lacking);
        s.expect(Promise::Saved, !would_be_lost, "a restore would lack a partition that was archived");
        s.share_store(worker);
        let is_compacted = s.comes_true(secs(60), |it| it.map().generation(id).is_some());
        s.expect(Promise::Recovery, is_compacted && !is_lacking(s), "compaction does not go on");
    });
}

/// A round could not change such a partition's ending, by which an old disk would know that its file is outdated.
#[test]
fn an_old_disk_comes_to_have_the_same_file_of_an_empty_partition_as_the_others() {
    cluster(3).play(|s| {
        let topic = Topic::start(s, OFF);
        topic.log.set_paused(true);
        (0..10).for_each(|_| roll_all(s, &topic));
        s.wait(secs(5));
        let backup = s.back_up(2);
        topic.configure(s, |it| it.added.compaction.is_on = true);
        (0..10).for_each(|_| roll_all(s, &topic));
        s.wait(secs(10));
        s.restore(2, &backup, Restoration::Rebooted);
        s.start(2);
        s.wait(secs(15));
        let trouble = s.any_file_trouble();
        s.expect(Promise::Recovery, trouble.is_none(), format_args!("{trouble:?}"));
    });
}

#[test]
fn a_file_that_is_made_after_its_parent_was_absorbed_is_the_same_as_the_others() {
    cluster(3).play(make_a_file_late);
}

#[test]
#[should_panic(expected = "have different files")]
fn known_issue_footers_can_name_different_parents_at_version_4() {
    cluster(3).with_nodes(|it| it.storage.versions = Versions::up_to(Version::FOURTH)).play(make_a_file_late);
}

fn make_a_file_late(s: &mut Stage) {
    let topic = written(s, 2);
    let late = (s.leader(METADATA) + 1) % 3;
    // It is empty, and too young to be absorbed. So no round rewrites it.
    let child = topic.open(s)[0];
    s.change(AdminChange::Reshard(TOPIC.into(), Reshard::Roll(child)));
    s.until("it hears of the roll", |it| it.node(late).unwrap().map().intents().len() > 0);
    let news = s.hold(raft(METADATA).or(map_news()).to(late));
    s.until("it is sealed", |it| topic.sealed(it).contains(&child));
    s.wait(ms(200));
    let backup = s.back_up(late);
    s.lift(news);
    s.finalized(child);
    topic.configure(s, |it| it.added.compaction.is_on = true);
    s.until("its parent is absorbed", |it| topic.sealed(it).len() == 3);
    s.restore(late, &backup, Restoration::Rebooted);
    s.start(late);
    s.wait(secs(15));
    let trouble = s.any_file_trouble();
    s.expect(Promise::Recovery, trouble.is_none(), format_args!("{trouble:?}"));
}

/// Damages a released object that only compaction then reads, and demands that `status` names it for as long as it is so.
/// Gives its partition and its true bytes.
#[track_caller]
fn damage_an_object(s: &mut Stage, place: Aim) -> (Topic, PartitionId, Vec<u8>) {
    let topic = written(s, 1);
    let id = topic.sealed(s)[0];
    s.until("it is released", |it| it.is_released(id));
    let name = s.object_of(id).unwrap();
    let whole = s.replace_object(&name, None);
    let mut damaged = whole.clone();
    damaged[place(id, &whole)] ^= 1;
    s.replace_object(&name, Some(damaged));
    topic.configure(s, |it| it.added.compaction.is_on = true);
    expect_problem(s, &name);
    topic.configure(s, |it| it.added.compaction.is_on = false);
    s.wait(secs(10));
    expect_problem(s, &name);
    (topic, id, whole)
}

fn in_the_key_table(id: PartitionId, object: &[u8]) -> usize {
    Layout::parse(id, object).unwrap().key_spans().next().unwrap().start as usize
}

#[test]
fn a_damaged_object_that_only_compaction_reads_is_named_until_it_is_put_back() {
    let cases: [(_, Aim); 2] =
        [("a chunk", |id, object| middle_chunk(id, object).end - 1), ("its keys", in_the_key_table)];
    for (name, place) in cases {
        cluster(3).with_store().variant(name.into()).play(|s| {
            let (topic, id, whole) = damage_an_object(s, place);
            let name = s.object_of(id).unwrap();
            s.replace_object(&name, Some(whole));
            s.until_healthy();
            compact(s, &topic);
        });
    }
}

#[test]
fn a_released_partition_whose_key_table_is_damaged_keeps_every_record_and_is_compacted_again() {
    cluster(3).with_store().losing_records().reaches(RESCUED).play(|s| {
        let (topic, id, _) = damage_an_object(s, in_the_key_table);
        let (range, whole) = (sealed(s, id).range, end(s, id));
        topic.configure(s, |it| it.added.compaction.is_on = true);
        expect_all_rescued(s, &topic, &[(id, whole)]);
        s.until("it is compacted", |it| it.map().clean_below(topic.id).unwrap().lowest(range) >= whole);
    });
}
