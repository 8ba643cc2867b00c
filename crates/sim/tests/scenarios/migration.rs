//! All nodes of an older build are stopped and started on this one, and the cluster migrates by itself.

use tidelog_control::Standing;
use tidelog_node::Phase;
use tidelog_protocol::{Instant, StreamSettings, Version, Versions};

use crate::script::*;
use crate::upgrades::{expect_to_stop, start_with};

const NEW: Versions = Versions::OF_THIS_BUILD;
const OLD_BUILDS: [Versions; 3] =
    [Versions::up_to(Version::FIRST), Versions::OF_THE_LAST_RELEASE, Versions::up_to(Version::SAFEGUARDS)];

fn cluster_of(nodes: usize, build: Versions) -> Scenario {
    Scenario::of(nodes, 2).with_nodes(|config| config.storage.versions = build).variant(build.to_string())
}

#[track_caller]
pub fn start_new_build(s: &mut Stage, node: usize) {
    start_with(s, node, NEW);
}

fn has_migrated(world: &World, node: usize) -> bool {
    world.node(node).is_some_and(|it| it.map().version() == NEW.oldest)
}

#[track_caller]
fn expect_all_to_migrate(s: &mut Stage) {
    let have = s.comes_true(secs(5), |world| world.nodes().all(|node| has_migrated(world, node)));
    s.expect(Promise::Recovery, have, "some node has not migrated");
}

/// As the documents say.
#[track_caller]
pub fn migrate(s: &mut Stage) {
    s.nodes().for_each(|node| s.kill(node));
    s.nodes().for_each(|node| start_new_build(s, node));
    expect_all_to_migrate(s);
}

/// It has a native producer.
fn add_topic(s: &mut Stage) {
    s.create_topic("topic", (8, 2), StreamSettings::default()).unwrap();
    s.add_native_producer(ms(20));
}

#[derive(Clone, Copy, Debug)]
enum Stop {
    InTheLobby,
    WhileFoldersOpen,
    FolderMarked,
    LeaderElected,
    MapMigrated,
    MapSpread,
    TopicRead,
    RollPlanned,
    RollSealed,
    RollPublished,
}

#[test]
fn a_migration_under_load_survives_a_crash_at_any_step() {
    use Stop::*;
    for old in [OLD_BUILDS[1], OLD_BUILDS[2]] {
        for stop in [
            InTheLobby,
            WhileFoldersOpen,
            FolderMarked,
            LeaderElected,
            MapMigrated,
            MapSpread,
            TopicRead,
            RollPlanned,
            RollSealed,
            RollPublished,
        ] {
            for hits_all in [false, true] {
                let scenario = cluster_of(4, old).variant(format!("{old}, {stop:?}, all: {hits_all}"));
                scenario.on_seeds(1).play(|s| crash_at(s, stop, hits_all));
            }
        }
    }
}

fn crash_at(s: &mut Stage, stop: Stop, hits_all: bool) {
    add_topic(s);
    s.start_traffic();
    s.wait(ms(300));
    // The old build leaves a reshard unfinished.
    let split = s.split(P1);
    s.reach(&split, Step::Sealing);
    s.nodes().for_each(|node| s.kill(node));
    s.nodes().for_each(|node| start_new_build(s, node));

    let is_there = |world: &World, node| match stop {
        Stop::InTheLobby | Stop::WhileFoldersOpen => world.is_in_lobby(node),
        Stop::FolderMarked => world.is_running(node),
        Stop::LeaderElected => world.leader_of(METADATA) == Some(node),
        Stop::MapMigrated => has_migrated(world, node),
        Stop::MapSpread => {
            world.leader_of(METADATA) == Some(node) && world.nodes().all(|it| has_migrated(world, it))
        }
        Stop::TopicRead => {
            has_migrated(world, node)
                && world.node(node).is_some_and(|it| it.map().topics_to_read().is_empty())
        }
        Stop::RollPlanned => world.map_on(node).is_some_and(|map| map.intent_of(P2).is_some()),
        Stop::RollSealed => world
            .replicas_of(P2.into())
            .any(|(at, it)| at == node && matches!(it.phase, Some(Phase::Sealed(..)))),
        Stop::RollPublished => {
            world.map_on(node).is_some_and(|map| matches!(map.standing(P2), Standing::Sealed(_)))
        }
    };
    s.until("a node gets there", |world| world.nodes().any(|node| is_there(world, node)));
    let first = s.nodes().find(|node| is_there(s, *node)).expect("one has");
    let victims = if hits_all { s.nodes() } else { first..first + 1 };
    for node in victims.clone() {
        match stop {
            Stop::WhileFoldersOpen => s.migrate_and_lose_power(node).unwrap(),
            _ => s.cut_power(node),
        }
    }
    s.wait(ms(200));
    victims.for_each(|node| s.start(node));
    expect_all_to_migrate(s);
    s.until_healthy();
    s.save_everywhere();
}

/// A replica knows its kind of block from the entries that it replays, or else from its snapshot.
#[test]
fn a_partition_with_an_older_releases_records_rolls_once_and_takes_no_more() {
    for snapshot_after_bytes in [1, 1 << 20] {
        let old = cluster_of(3, OLD_BUILDS[2]).variant(format!("snapshots after {snapshot_after_bytes}"));
        old.with_nodes(|node| node.tuning.snapshot_after_bytes = snapshot_after_bytes).play(|s| {
            let (van, consumer) = (s.van_in(P1), s.read(Default::default()));
            let reading = |key_seq| Reading { van, key_seq: Some(key_seq), padding_bytes: 2001 };
            let write = s.send(reading(0));
            s.delivered(consumer, write);
            s.wait(secs(1));
            migrate(s);
            let child = s.save(reading(1));
            s.expect(Promise::Agreement, child != P1, "one partition has both kinds of block");
            s.resume_from_checkpoint(consumer);

            s.wait(secs(1));
            s.nodes().for_each(|node| s.kill(node));
            s.nodes().for_each(|node| s.start(node));
            let (write, other) = (s.send(reading(2)), s.van_in(P2));
            let stay = [s.saved(write), s.save(other)] == [child, P2];
            s.expect(Promise::Agreement, stay, "a partition without such records has rolled");
            s.delivered(consumer, write);
        });
    }
}

#[test]
fn a_node_that_is_restarted_alone_leaves_its_folder_as_it_is_and_can_go_back() {
    for old in OLD_BUILDS {
        cluster_of(3, old).play(|s| {
            s.start_traffic();
            // Each goes back before the next is tried, so they never make a majority.
            for node in s.nodes() {
                s.kill(node);
                let written = s.bytes_written_by(node);
                start_new_build(s, node);
                s.wait(secs(2));
                s.expect(Promise::Agreement, s.bytes_written_by(node) == written, "the folder has changed");
                s.save_everywhere();
                s.kill(node);
                start_with(s, node, old);
                s.expect(Promise::Recovery, s.is_running(node), "the old build refuses the folder");
                s.until_healthy();
            }
            migrate(s);
        });
    }
}

#[test]
fn once_most_voters_have_the_new_build_the_old_one_stops_and_refuses_their_folders() {
    for old in OLD_BUILDS {
        cluster_of(3, old).play(|s| {
            s.start_traffic();
            for node in 0..2 {
                s.wait(secs(1));
                s.kill(node);
                start_new_build(s, node);
            }
            s.until("one opens its folder", |world| world.is_running(0));
            s.cut_power(0);
            start_with(s, 0, old);
            s.expect(Promise::Agreement, !s.is_running(0), "the old build has opened a migrated folder");
            start_new_build(s, 0);
            expect_to_stop(s, 2);
            start_new_build(s, 2);
            expect_all_to_migrate(s);
        });
    }
}

#[test]
fn a_folder_is_marked_as_soon_as_it_is_opened() {
    cluster_of(3, OLD_BUILDS[2]).play(|s| {
        s.nodes().for_each(|node| s.kill(node));
        start_new_build(s, 0);
        s.migrate_now(0).unwrap();
        s.cut_power(0);
        start_with(s, 0, OLD_BUILDS[2]);
        s.expect(Promise::Agreement, !s.is_running(0), "the old build has opened the folder");
        migrate(s);
    });
}

#[test]
fn partitions_serve_unmigrated_once_most_voters_are_given_up_and_a_restore_keeps_their_records() {
    for old in [OLD_BUILDS[1], OLD_BUILDS[2]] {
        let scenario = crate::object_store::archiving(5, 1).with_nodes(|it| it.storage.versions = old);
        scenario.losing_records().variant(old.to_string()).play(|s| {
            let [first, second, last] = s.members(METADATA);
            let is_left = |node: &usize| ![first, second].contains(node);
            let id = crate::late_nodes::roll_until(s, P1, |on| on.iter().all(is_left));
            let left: [_; 3] = s.members(id);
            s.write_through(left[0]);
            s.save(Van(1));
            s.wait(secs(2));
            s.nodes().for_each(|node| s.kill(node));
            left.into_iter().for_each(|node| start_new_build(s, node));
            s.migrate_now(last).unwrap();
            s.wait(secs(8));
            [first, second].into_iter().for_each(|node| drop(s.give_up(node).unwrap().unwrap()));
            s.save(Van(1));
            s.kill(left[1]);
            s.start(left[1]);
            s.wait(secs(3));
            s.kill(left[2]);
            s.save(Van(1));
            left[..2].iter().for_each(|node| s.kill(*node));
            left.into_iter().for_each(|node| s.salvage(node).unwrap());
            s.restore_beside_with(3, |world| world.install(NEW));
            s.review_restore(|_| true);
        });
    }
}

/// The last node's disk has no proof, so its partitions wait for the others.
#[test]
fn giving_up_most_voters_of_an_unmigrated_cluster_asks_for_no_seal() {
    cluster_of(3, OLD_BUILDS[1]).with_store().losing_records().play(|s| {
        s.save_everywhere();
        s.wait(secs(2));
        s.nodes().for_each(|node| s.cut_power(node));
        start_new_build(s, 2);
        s.migrate_now(2).unwrap();
        s.wait(secs(8));
        (0..2).for_each(|node| drop(s.give_up(node).unwrap().unwrap()));
        s.expect(Promise::Recovery, s.node(2).unwrap().waits().groups.is_empty(), "it asks for more");
        s.kill(2);
        s.salvage(2).unwrap();
        s.restore_beside_with(3, |world| world.install(NEW));
    });
}

/// `Upgrade` would be refused, since the map has that node's old build.
#[test]
fn a_cluster_migrates_without_a_voter_that_is_down_which_follows_later() {
    cluster_of(3, OLD_BUILDS[2]).play(|s| {
        s.save_everywhere();
        s.nodes().for_each(|node| s.kill(node));
        (0..2).for_each(|node| start_new_build(s, node));
        s.save_everywhere();
        // To ask for the version that it has does not depend on that node.
        s.administer(tidelog_protocol::wire::AdminChange::Upgrade(NEW.oldest));
        start_new_build(s, 2);
        expect_all_to_migrate(s);
    });
}

#[test]
fn a_voter_with_an_empty_disk_counts_as_running_the_new_build() {
    cluster_of(3, OLD_BUILDS[2]).play(|s| {
        s.save_everywhere();
        s.nodes().for_each(|node| s.kill(node));
        s.wipe(1);
        (0..2).for_each(|node| start_new_build(s, node));
        s.until("the other opens its folder", |world| world.is_running(0));
        start_new_build(s, 2);
        expect_all_to_migrate(s);
    });
}

#[test]
fn no_record_is_saved_before_the_map_has_been_migrated() {
    cluster_of(3, OLD_BUILDS[1]).play(|s| {
        s.save_everywhere();
        s.nodes().for_each(|node| s.kill(node));
        let trap = s.hold(raft(METADATA));
        s.nodes().for_each(|node| start_new_build(s, node));
        let write = s.send(Van(1));
        let is_saved = s.comes_true(secs(3), |world| world.answer(write).is_some());
        s.expect(Promise::Agreement, !is_saved, "it is saved by the old map's rules");
        s.lift(trap);
        s.saved(write);
    });
}

/// One that has an older release's records must roll before it takes more, and so waits for the map anyway.
#[test]
fn an_empty_partition_saves_no_record_before_the_map_has_been_migrated() {
    cluster_of(3, OLD_BUILDS[1]).play(|s| {
        s.wait(secs(1));
        s.nodes().for_each(|node| s.kill(node));
        let trap = s.hold(raft(METADATA));
        s.nodes().for_each(|node| start_new_build(s, node));
        let write = s.send(Van(1));
        let is_saved = s.comes_true(secs(3), |world| world.answer(write).is_some());
        s.expect(Promise::Agreement, !is_saved, "it is saved by the old map's rules");
        s.lift(trap);
        s.saved(write);
    });
}

#[test]
fn an_old_topic_takes_no_write_until_it_has_been_read() {
    cluster_of(3, OLD_BUILDS[1]).reaches("a write waited for its topic's old keys").play(|s| {
        add_topic(s);
        s.add_slot_consumer(1 << 20, false);
        s.wait(secs(1));
        s.read_old_topics_at = Instant::NEVER;
        migrate(s);
        s.wait(secs(2));
        let before = s.records_read_by(1);
        s.save_everywhere();
        s.wait(secs(2));
        s.expect(Promise::Agreement, s.records_read_by(1) == before, "an unread topic has taken writes");
        s.read_old_topics_at = Instant(0);
        s.until("it takes them again", |world| world.records_read_by(1) > before);
    });
}

/// The reshard cannot be done, and the partition takes no records until it has rolled.
#[test]
fn a_partition_rolls_at_once_when_a_reshard_from_before_the_upgrade_is_rolled_back() {
    let old = Scenario::of(7, 1).with_nodes(|config| config.storage.versions = OLD_BUILDS[2]);
    old.bootstrapped_by(5).play(|s| {
        let replicas: [_; 3] = s.members(P1);
        s.write_through(replicas[0]);
        s.save(Van(1));
        s.wait(secs(1));
        let campaigns = s.hold(votes());
        let split = s.split(P1);
        let mut down = s.nodes_of(&split.0.children[1].replicas);
        down.retain(|node| !replicas.contains(node));
        s.assume(down.len() >= 2);
        s.wait(ms(200));
        s.nodes().for_each(|node| s.kill(node));
        s.lift(campaigns);
        s.nodes().filter(|node| !down[..2].contains(node)).for_each(|node| start_new_build(s, node));
        s.until("it migrates", |world| replicas.iter().all(|node| has_migrated(world, *node)));
        s.write_through(replicas[0]);
        let write = s.send(Van(1));
        s.rolls_back(&split);
        let is_prompt = s.comes_true(secs(2), |world| world.answer(write).is_some());
        s.expect(Promise::Majority, is_prompt, "the write waits on after the rollback");
        s.saved(write);
    });
}

/// It has 128 partitions for each roll that may be under way, as a far larger stream has by default.
#[test]
fn a_stream_of_many_partitions_does_not_wait_long_for_its_rolls() {
    let scenario = Scenario::of(3, 128)
        .with_nodes(|it| (it.storage.versions, it.control.max_intents) = (OLD_BUILDS[2], 1));
    scenario.on_seeds(1).play(|s| {
        // Only a partition that has records must roll.
        for write in Vec::from_iter((0..2000).map(|van| s.send(Van(van)))) {
            s.saved(write);
        }
        let (stream, last) = (s.map().last_stream(), s.map().last_partition());
        migrate(s);
        s.wait(secs(5));
        let left = s.map().open_partitions(stream).filter(|it| it.id <= last).count();
        s.expect(Promise::Recovery, left == 0, format_args!("{left} partitions have yet to roll"));
    });
}

/// Its nodes all answer the roll call, which would keep the attempt going for ten seconds.
#[test]
fn a_migrations_roll_does_not_wait_for_children_on_stalled_disks() {
    migrate_with_a_child_on_stalled_disks(7);
}

/// Two of five are too many to be called slow.
#[test]
fn a_migrations_roll_does_not_wait_for_stalled_disks_that_count_as_fit() {
    migrate_with_a_child_on_stalled_disks(5);
}

fn migrate_with_a_child_on_stalled_disks(nodes: usize) {
    let old = Scenario::of(nodes, 1).with_nodes(|config| config.storage.versions = OLD_BUILDS[2]);
    old.bootstrapped_by(5).play(|s| {
        let replicas: [_; 3] = s.members(P1);
        s.write_through(replicas[0]);
        s.save(Van(1));
        s.wait(secs(1));
        let campaigns = s.hold(votes());
        let split = s.split(P1);
        let mut stalled = s.nodes_of(&split.0.children[1].replicas);
        stalled.retain(|node| !replicas.contains(node));
        s.assume(stalled.len() >= 2);
        s.wait(ms(200));
        s.nodes().for_each(|node| s.kill(node));
        s.lift(campaigns);
        let election = s.hold(raft(split.0.children[1].id));
        s.nodes().for_each(|node| start_new_build(s, node));
        expect_all_to_migrate(s);
        stalled[..2].iter().for_each(|node| s.stall_disk(*node, secs(20)));
        s.lift(election);
        s.write_through(replicas[0]);
        let write = s.send(Van(1));
        let is_prompt = s.comes_true(secs(5), |world| world.answer(write).is_some());
        s.expect(Promise::Majority, is_prompt, "the write waits for a child that has no majority");
    });
}
