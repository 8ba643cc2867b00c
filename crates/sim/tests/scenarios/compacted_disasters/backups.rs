//! A compacted topic goes on from backups of its nodes, whose maps, files and objects are of different generations.

use tidelog_control::Standing;
use tidelog_protocol::wire::{AdminChange, AdminRequest, Request, Reshard};
use tidelog_protocol::{Compaction, Instant, PartitionId, StreamSettings};
use tidelog_sim::Transacting;
use tidelog_storage::{Disk, FileName, MemoryDisk, Orphaned};

use super::{
    OFF, RESCUED, ask_to_keep, compact, end, expect_all_rescued, keep_what_is_left, roll_all, sealed, written,
};
use crate::compaction::{EAGER, TOPIC, Topic, cluster};
use crate::histories::{back_up, put_back};
use crate::script::*;

/// The cluster goes on with the `maps` of one moment, and the sealed files of another.
pub fn mix(s: &mut Stage, maps: &[MemoryDisk], files: &[MemoryDisk]) {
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

fn with_window(seconds: u64) -> Scenario {
    cluster(3).with_store().with_nodes(|config| config.control.backup_window = secs(seconds)).losing_records()
}

/// The objects of a topic's sealed partitions, which have all been released. A round will absorb some of those.
fn released_objects(s: &mut Stage) -> (Topic, Vec<String>) {
    let topic = written(s, 2);
    s.until("all is released", |it| topic.sealed(it).iter().all(|id| it.is_released(*id)));
    let names = topic.sealed(s).into_iter().map(|id| s.object_of(id).unwrap()).collect();
    (topic, names)
}

fn count_in_store(world: &World, names: &[String]) -> usize {
    world.objects_in("data/").iter().filter(|it| names.contains(it)).count()
}

#[test]
fn compaction_keeps_the_objects_that_a_backup_of_the_nodes_names() {
    with_window(60).reaches("a replaced object was kept for backups").play(|s| {
        let ((topic, names), backups) = (released_objects(s), back_up(s));
        compact(s, &topic);
        s.wait(secs(20));
        s.expect(
            Promise::Saved,
            count_in_store(s, &names) == names.len(),
            "an object that the backup names is gone",
        );
        expect_whole(s, &topic, &backups);
    });
}

/// Only the steady time counts, and a restore carries the list over.
#[test]
fn replaced_objects_go_after_the_backup_window_and_no_sooner_for_fast_clocks_or_a_restore() {
    with_window(60).play(|s| {
        let (topic, names) = released_objects(s);
        compact(s, &topic);
        s.nodes().for_each(|node| s.skew_clock(Host::Node(node), 3_600_000));
        s.wait(secs(15));
        s.nodes().for_each(|node| s.cut_power(node));
        s.restore_beside(3);
        s.wait(secs(15));
        s.expect(Promise::Saved, count_in_store(s, &names) == names.len(), "an object has gone early");
        let are_gone = s.comes_true(secs(60), |it| count_in_store(it, &names) == 0);
        s.expect(Promise::Recovery, are_gone, "an object outlives the window");
    });
}

#[test]
fn a_deleted_topics_replaced_objects_are_erased_at_once() {
    with_window(3600).play(|s| {
        let (topic, names) = released_objects(s);
        compact(s, &topic);
        s.administer(AdminChange::DeleteStream(TOPIC.into()));
        s.until("they are gone", |it| count_in_store(it, &names) == 0);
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
        expect_whole(s, &topic, &backups);
    });
}

/// A compacted topic has the default local retention, and is restored from the store. Its latest records are too few for a round.
fn restored(s: &mut Stage) -> Topic {
    let topic = written(s, 1);
    compact(s, &topic);
    topic.configure(s, |it| it.added.compaction.dirty_ratio = 1.0);
    topic.log.set_paused(false);
    s.wait(secs(2));
    topic.log.set_paused(true);
    restore(s, &topic)
}

/// Nothing is fetched until its least lag is changed.
fn restore(s: &mut Stage, topic: &Topic) -> Topic {
    topic.configure(s, |it| {
        (it.local_retention, it.added.compaction.min_lag) =
            (StreamSettings::default().local_retention, secs(600))
    });
    s.wait(secs(5));
    s.nodes().for_each(|node| s.cut_power(node));
    s.restore_beside_with(3, |_| {});
    let topic = Topic::go_on(s, topic.log.fork());
    topic.log.set_paused(true);
    s.wait(secs(3));
    s.expect(Promise::Scenario, !released(s, &topic).is_empty(), "nodes have it already");
    topic
}

/// Those that have records.
fn released(world: &World, topic: &Topic) -> Vec<PartitionId> {
    let has_records = |id: &PartitionId| sealed(world, *id).ending.unwrap().bytes > 0;
    topic.sealed(world).into_iter().filter(|id| world.is_released(*id) && has_records(id)).collect()
}

fn fetch_back(s: &mut Stage, topic: &Topic) {
    topic.configure(s, |it| it.added.compaction.min_lag = ms(0));
    let are_back = s.comes_true(secs(20), |it| {
        let fetches = it.map().rounds().values().filter(|round| round.only_fetches()).count();
        assert!(fetches <= 1, "{fetches} fetches count on the same room");
        released(it, topic).is_empty()
    });
    s.expect(Promise::Saved, are_back, "a backup of the nodes would lack some of the topic");
    s.wait(secs(10));
}

#[track_caller]
fn expect_whole(s: &mut Stage, topic: &Topic, backups: &[MemoryDisk]) {
    // The store's own check would notice first.
    s.replace_object("none", None);
    put_back(s, backups, Restoration::DeclaredBlocks);
    s.give_up(0).unwrap().unwrap();
    s.wait(secs(5));
    s.administer(AdminChange::TakeOverStore);
    s.wait(secs(20));
    s.until_healthy();
    let (scanned, live) = (topic.scan(s, secs(3)), topic.log.live_values().len());
    s.expect(Promise::Saved, scanned >= Some(live), format_args!("a scan has {scanned:?} of {live}"));
}

#[test]
fn after_a_restore_nodes_fetch_a_compacted_topic_so_that_their_backup_is_whole() {
    cluster(3).with_store().losing_records().play(|s| {
        let topic = restored(s);
        let first = released(s, &topic)[0];
        let restored_object = s.object_of(first).unwrap();
        fetch_back(s, &topic);
        let (names, backups) = ([restored_object, s.object_of(first).unwrap()], back_up(s));
        topic.configure(s, |it| it.added.compaction.dirty_ratio = 0.0);
        s.until("a round has both objects deleted", |it| {
            it.objects_in("data/").iter().all(|it| !names.contains(it))
        });
        expect_whole(s, &topic, &backups);
    });
}

#[test]
fn fetching_a_compacted_topic_spoils_no_earlier_backup() {
    cluster(3).with_store().losing_records().play(|s| {
        let topic = restored(s);
        let backups = back_up(s);
        fetch_back(s, &topic);
        expect_whole(s, &topic, &backups);
    });
}

#[test]
fn a_second_fetch_spoils_no_backup_from_after_the_first() {
    cluster(3).with_store().losing_records().play(|s| {
        let topic = restored(s);
        fetch_back(s, &topic);
        let topic = restore(s, &topic);
        let backups = back_up(s);
        fetch_back(s, &topic);
        expect_whole(s, &topic, &backups);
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

const GIVEN_BACK: &str = "a rescued record got its transaction back";

#[test]
fn a_rescue_gives_readers_no_transaction_that_committed_only_in_the_lost_history() {
    for is_absorbed in [false, true] {
        let scenario = cluster(3).variant(format!("its child was absorbed: {is_absorbed}"));
        scenario.losing_records().reaches(GIVEN_BACK).play(|s| {
            let lost = LostCommit::stage(s, is_absorbed);
            lost.rescue_and_read(s, lost.whole);
        });
    }
}

#[test]
fn a_rescue_goes_by_the_later_generations_own_table_if_it_has_no_other() {
    cluster(3).losing_records().reaches(GIVEN_BACK).play(|s| {
        let lost = LostCommit::stage(s, false);
        lost.lose_the_child(s);
        lost.rescue_and_read(s, lost.whole);
    });
}

#[test]
fn a_rescue_refuses_a_later_generation_if_no_table_says_which_transactions_were_open() {
    cluster(3).losing_records().reaches("a rescue could not judge another generation's records").play(|s| {
        let lost = LostCommit::stage(s, true);
        lost.lose_the_child(s);
        lost.rescue_and_read(s, 0);
        let orphan = FileName::Orphan(Orphaned::Sealed, lost.id.0, 0);
        let is_kept = s.nodes().any(|node| s.back_up(node).size(orphan).unwrap() > 0);
        s.expect(Promise::Saved, is_kept, "the file that was refused is gone");
    });
}

/// The cluster has gone back to where a transaction was open. A partition with records of it has only a later generation.
struct LostCommit {
    id: PartitionId,
    whole: u64,
    /// It was open in the backup.
    child: PartitionId,
}

impl LostCommit {
    const JOB: Transacting = Transacting {
        id: "job",
        pause: ms(200),
        timeout: secs(600),
        aborts: 0.0,
        stalls: 0.0,
        value_bytes: 8,
    };

    fn stage(s: &mut Stage, is_absorbed: bool) -> Self {
        let mut settings = StreamSettings::default();
        let id = s.create_transactions_topic((2, 1), settings.clone()).unwrap()[0];
        let reshard =
            |s: &mut Stage, how| s.administer(AdminChange::Reshard(World::TRANSACTIONS.into(), how));
        let job = s.add_transactor(Self::JOB);
        s.until("it has written", |it| it.has_undecided_records());
        s.pause(job);
        s.assume(s.transactions_committed() == 0);
        reshard(s, Reshard::Roll(id));
        s.wait(secs(3));
        let (backups, whole, child) = (back_up(s), end(s, id), sealed(s, id).children[0]);

        s.resume(job);
        s.finish_topic_clients().unwrap();
        s.assume(s.transactions_committed() == 1);
        reshard(s, Reshard::Roll(child));
        s.wait(secs(if is_absorbed { 5 } else { 0 }));
        settings.added.compaction = EAGER;
        s.administer(AdminChange::ConfigureStream(World::TRANSACTIONS.into(), settings));
        s.until("it is compacted", |it| it.map().generation(id).is_some());
        s.wait(secs(1));
        s.assume(is_absorbed == (s.map().standing(child) == Standing::Gone));

        let later = back_up(s);
        later.iter().for_each(|disk| disk.remove(FileName::Sealed(child)).unwrap());
        mix(s, &backups, &later);
        Self { id, whole, child }
    }

    fn lose_the_child(&self, s: &mut Stage) {
        s.nodes().for_each(|node| s.stop(node));
        for node in s.nodes() {
            let folder = s.back_up(node);
            folder.remove(FileName::Sealed(self.child)).unwrap();
            folder.sync_folder().unwrap();
            s.restore(node, &folder, Restoration::Rebooted);
            s.start(node);
        }
        s.wait(secs(20));
        let is_given_up = give_up(s, self.child);
        s.expect(Promise::Scenario, is_given_up, "it cannot be given up");
    }

    fn rescue_and_read(&self, s: &mut Stage, kept: u64) {
        s.undo_all_commits();
        s.add_transactor(Self::JOB);
        s.accept_torn_transactions();
        ask_to_keep(s, &[self.id]);
        if kept == 0 {
            let is_given_up = give_up(s, self.id);
            s.expect(Promise::Saved, is_given_up, format_args!("it ends at {}", end(s, self.id)));
        }
        s.accept_torn_transactions();
        s.until_healthy();
        s.expect(Promise::Saved, end(s, self.id) == kept, format_args!("it ends at {}", end(s, self.id)));
        s.accept_torn_transactions();
        s.wait(secs(1));
        s.add_committed_readers(1 << 20);
        s.finish_topic_clients().unwrap();
    }
}

/// The holders look for other generations of it only while an operator asks. Says whether it ends up empty.
fn give_up(s: &mut Stage, id: PartitionId) -> bool {
    let deadline = s.now() + secs(60);
    while sealed(s, id).ending.is_some_and(|it| it.position.index > 0) {
        s.change(AdminChange::ForceSeal(World::TRANSACTIONS.into(), id));
        s.wait(secs(2));
        if s.now() >= deadline {
            return false;
        }
    }
    true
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

/// A busy job writes among a slow one's records, and the table remembers only its last five batches.
#[test]
fn a_rescue_sets_aside_the_records_that_may_be_another_producers_than_an_open_transactions() {
    cluster(3).losing_records().play(|s| {
        let mut settings = StreamSettings::default();
        let id = s.create_transactions_topic((1, 1), settings.clone()).unwrap()[0];
        let roll = |s: &mut Stage, id| {
            s.administer(AdminChange::Reshard(World::TRANSACTIONS.into(), Reshard::Roll(id)))
        };
        let slow = Transacting {
            id: "slow",
            pause: ms(5),
            timeout: secs(600),
            aborts: 0.0,
            stalls: 0.0,
            value_bytes: 8,
        };
        let commit_some = |s: &mut Stage| {
            let before = s.transactions_committed();
            s.until("the busy job commits", |it| it.transactions_committed() > before + 6);
        };
        let job = s.add_transactor(slow);
        s.until("it has written", |it| it.records_of_transaction(0) == 1);
        s.pause(job);
        s.add_transactor(Transacting { id: "busy", ..slow });
        commit_some(s);
        s.resume(job);
        let has_written_again = s.comes_true(secs(1), |it| it.records_of_transaction(0) == 3);
        s.assume(has_written_again);
        s.pause(job);
        commit_some(s);
        roll(s, id);
        s.wait(secs(3));
        let backups = back_up(s);

        s.resume(job);
        s.finish_topic_clients().unwrap();
        let open = s.map().open_partitions(sealed(s, id).stream).next().unwrap().id;
        roll(s, open);
        settings.added.compaction = EAGER;
        s.administer(AdminChange::ConfigureStream(World::TRANSACTIONS.into(), settings));
        s.until("it is compacted", |it| it.map().generation(id).is_some());
        s.wait(secs(1));
        let later = back_up(s);
        later.iter().for_each(|disk| disk.remove(FileName::Sealed(open)).unwrap());
        mix(s, &backups, &later);

        s.accept_torn_transactions();
        keep_what_is_left(s, &[id]);
        let lines = |disk: &MemoryDisk| {
            let file = disk.read(FileName::SetAside(id), 0, usize::MAX).unwrap();
            String::from_utf8(file).unwrap().lines().filter(|it| it.contains("\"transaction\":")).count()
        };
        let most = back_up(s).iter().map(lines).max();
        s.expect(
            Promise::Saved,
            most >= Some(6),
            format_args!("{most:?} of the busy job's records are set aside"),
        );
    });
}
