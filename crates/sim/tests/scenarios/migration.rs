//! All nodes of an older build are stopped and started on a newer one, and the cluster migrates by itself.
//!
//! A script that needs old data starts from a sample. One that needs the old build to run goes from this build to a [`LATER`] one.

use tidelog_control::Standing;
use tidelog_node::Phase;
use tidelog_protocol::wire::AdminChange;
use tidelog_protocol::{Instant, Version, Versions};
use tidelog_sim::Sending;

use crate::heirs::{expect_outcome, numbered};
use crate::lost_tables::{VANS, without_pages};
use crate::object_store::archiving;
use crate::script::*;
use crate::topics::LOSSY;
use crate::upgrades::{expect_to_stop, start_with};

const THIS: Versions = Versions::OF_THIS_BUILD;
const LATER: Versions = Versions { oldest: Version(THIS.newest.0 + 1), newest: Version(THIS.newest.0 + 1) };
const OLD_VERSIONS: [u16; 4] = [2, 3, 4, 5];

/// It runs with the settings of [`Scenario::of`].
pub fn sample(name: &str) -> Scenario {
    Scenario::of(0, 0).on_sample(name)
}

fn new_build(world: &World) -> Versions {
    if world.map().bootstrap().is_some_and(|it| it.version < THIS.oldest) { THIS } else { LATER }
}

#[track_caller]
fn start_new_build(s: &mut Stage, node: usize) {
    start_with(s, node, new_build(s));
}

fn has_migrated(world: &World, node: usize) -> bool {
    world.node(node).is_some_and(|it| it.map().version() == new_build(world).oldest)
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
    crash_at_every_step(|s| _ = s.add_slot_producer(Sending { pause: ms(20), ..LOSSY }));
}

#[test]
fn a_migration_with_a_native_producer_of_a_topic_survives_a_crash_at_any_step() {
    crash_at_every_step(|s| {
        // A client's keys go by its place, and the sample has those of the first.
        s.add_slot_consumer(1 << 20, false);
        s.add_native_producer(ms(20));
    });
}

fn crash_at_every_step(add_clients: fn(&mut Stage)) {
    use Stop::*;
    for old in OLD_VERSIONS {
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
                let scenario =
                    sample(&format!("mid-split-{old}")).variant(format!("{old}, {stop:?}, all: {hits_all}"));
                scenario.on_seeds(1).play(|s| {
                    add_clients(s);
                    crash_at(s, stop, hits_all);
                });
            }
        }
    }
}

/// The old build has left a reshard unfinished. The vans send all their numbered readings again.
fn crash_at(s: &mut Stage, stop: Stop, hits_all: bool) {
    s.start_traffic();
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

#[test]
fn every_partition_of_an_older_build_rolls_once_and_takes_no_more_records() {
    for name in
        ["empty-2", "one-record-3", "one-record-in-a-snapshot-3", "written-1", "written-4", "written-5"]
    {
        sample(name).variant(name.into()).play(|s| {
            let (vans, consumer) = ([P1, P2].map(|id| s.van_in(id)), s.read(Default::default()));
            migrate(s);
            let children = vans.map(|van| s.save(van));
            s.expect(
                Promise::Agreement,
                children.iter().all(|it| *it > P2),
                "an old partition takes records",
            );
            s.resume_from_checkpoint(consumer);

            s.wait(secs(1));
            s.nodes().for_each(|node| s.kill(node));
            s.nodes().for_each(|node| s.start(node));
            let writes = vans.map(|van| s.send(van));
            let stay = writes.map(|write| s.saved(write)) == children;
            s.expect(Promise::Agreement, stay, "a partition has rolled twice");
            s.delivered(consumer, writes[0]);
        });
    }
}

/// Each node was restarted at another time, so each replays from another snapshot. The checks compare their maps and shards.
#[test]
fn replicas_that_began_from_different_snapshots_agree() {
    for old in OLD_VERSIONS {
        let scenario = without_pages(archiving(0, 0)).on_sample(format!("long-lived-{old}"));
        scenario.variant(old.to_string()).play(|s| {
            migrate(s);
            s.until_healthy();
            let agree = s.comes_true(secs(5), |it| it.nodes().all(|node| it.map_on(node) == Some(it.map())));
            s.expect(Promise::Agreement, agree, "the nodes have different maps");
            expect_the_long_lived_vans(s);
        });
    }
}

#[track_caller]
pub fn expect_the_long_lived_vans(s: &mut Stage) {
    s.write_through(0);
    for van in 0..VANS {
        expect_outcome(s, numbered(van, 5), "repeat");
        expect_outcome(s, numbered(van, 6), "stored");
    }
}

/// The operator copies the folders to new machines in the same stop.
#[test]
fn a_migration_meets_a_move() {
    for old in OLD_VERSIONS {
        let scenario = without_pages(archiving(0, 0)).on_sample(format!("long-lived-{old}"));
        scenario.variant(old.to_string()).reaches("partition sealed by force").play(|s| {
            crate::moves::copy_folders(s, 0..3);
            migrate(s);
            s.administer(AdminChange::TakeOverStore);
            s.until_healthy();
            expect_the_long_lived_vans(s);
            s.settle().unwrap();
        });
    }
}

/// The cluster dies for good at each step, and its folders are salvaged or lost.
#[test]
fn a_migration_meets_a_salvage_and_a_restore() {
    type Step = fn(&World) -> bool;
    let steps: [(&str, Step); 4] = [
        ("a folder is marked", |world| world.nodes().any(|node| world.is_running(node))),
        ("the map is migrated", |world| world.map().version() == THIS.oldest),
        ("a roll is planned", |world| world.map().intent_of(P2).is_some()),
        ("it is published", |world| matches!(world.map().standing(P2), Standing::Sealed(_))),
    ];
    for (old, (step, is_there)) in OLD_VERSIONS.into_iter().flat_map(|old| steps.map(|step| (old, step))) {
        for salvaged in [0, 3] {
            let scenario = without_pages(archiving(0, 0)).on_sample(format!("long-lived-{old}"));
            scenario.variant(format!("{old}, {step}, {salvaged} salvaged")).play(|s| {
                s.nodes().for_each(|node| s.start(node));
                s.until(step, is_there);
                s.nodes().for_each(|node| s.cut_power(node));
                (0..salvaged).for_each(|node| s.salvage(node).unwrap());
                s.restore_beside(3);
                if salvaged > 0 {
                    expect_the_long_lived_vans(s);
                }
                s.review_restore(|_| salvaged > 0);
            });
        }
    }
}

#[test]
fn a_node_that_is_restarted_alone_leaves_its_folder_as_it_is_and_can_go_back() {
    Scenario::of(3, 2).play(|s| {
        s.start_traffic();
        // Each goes back before the next is tried, so they never make a majority.
        for node in s.nodes() {
            s.kill(node);
            expect_to_wait_alone(s, node);
            s.save_everywhere();
            s.kill(node);
            start_with(s, node, THIS);
            s.expect(Promise::Recovery, s.is_running(node), "the old build refuses the folder");
            s.until_healthy();
        }
        migrate(s);
    });
}

#[track_caller]
fn expect_to_wait_alone(s: &mut Stage, node: usize) {
    let written = s.bytes_written_by(node);
    start_new_build(s, node);
    s.wait(secs(2));
    s.expect(Promise::Agreement, s.bytes_written_by(node) == written, "the folder has changed");
}

#[test]
fn a_node_that_is_started_alone_writes_nothing_to_a_folder_of_any_version() {
    for old in 1..=5 {
        sample(&format!("written-{old}")).variant(old.to_string()).play(|s| {
            for node in s.nodes() {
                expect_to_wait_alone(s, node);
                s.kill(node);
            }
            migrate(s);
        });
    }
}

#[test]
fn once_most_voters_have_the_new_build_the_old_one_stops_and_refuses_their_folders() {
    Scenario::of(3, 2).play(|s| {
        s.start_traffic();
        for node in 0..2 {
            s.wait(secs(1));
            s.kill(node);
            start_new_build(s, node);
        }
        s.until("one opens its folder", |world| world.is_running(0));
        s.cut_power(0);
        start_with(s, 0, THIS);
        s.expect(Promise::Agreement, !s.is_running(0), "the old build has opened a migrated folder");
        start_new_build(s, 0);
        expect_to_stop(s, 2);
        start_new_build(s, 2);
        expect_all_to_migrate(s);
    });
}

#[test]
fn a_folder_is_marked_as_soon_as_it_is_opened() {
    Scenario::of(3, 2).play(|s| {
        s.nodes().for_each(|node| s.kill(node));
        start_new_build(s, 0);
        s.migrate_now(0).unwrap();
        s.cut_power(0);
        start_with(s, 0, THIS);
        s.expect(Promise::Agreement, !s.is_running(0), "the old build has opened the folder");
        migrate(s);
    });
}

#[test]
fn a_cluster_that_has_lost_most_voters_serves_nothing_and_a_restore_keeps_its_records() {
    for old in OLD_VERSIONS {
        let scenario = archiving(0, 0).on_sample(format!("two-voters-doomed-{old}"));
        scenario.losing_records().variant(old.to_string()).play(|s| {
            let left = s.cast.clone();
            left.iter().for_each(|node| s.start(*node));
            let write = s.send(Van(1));
            s.wait(secs(8));
            s.expect(Promise::Agreement, s.answer(write).is_none(), "it serves by an old map");
            left.into_iter().for_each(|node| s.salvage(node).unwrap());
            s.restore_beside(3);
            s.review_restore(|_| true);
        });
    }
}

/// The other voters have died just after the last left its lobby. Its disk has no proof, so its partitions wait for the others.
#[test]
fn giving_up_most_voters_of_an_unmigrated_cluster_asks_for_no_seal_and_serves_nothing() {
    sample("power-lost-beside-a-store-2").with_store().losing_records().play(|s| {
        s.migrate_now(2).unwrap();
        s.wait(secs(8));
        (0..2).for_each(|node| drop(s.give_up(node).unwrap().unwrap()));
        let asks = s.node(2).unwrap().waits().groups.iter().any(|it| it.to_seal.is_some());
        s.expect(Promise::Recovery, !asks, "it asks for a seal");
        s.expect(Promise::Agreement, s.node(2).unwrap().is_migrating(), "it serves by an old map");
        s.kill(2);
        s.salvage(2).unwrap();
        s.restore_beside(3);
    });
}

/// `Upgrade` would be refused, since the map has that node's old build.
#[test]
fn a_cluster_migrates_without_a_voter_that_is_down_which_follows_later() {
    sample("written-3").play(|s| {
        (0..2).for_each(|node| start_new_build(s, node));
        s.save_everywhere();
        // To ask for the version that it has does not depend on that node.
        s.administer(AdminChange::Upgrade(THIS.oldest));
        start_new_build(s, 2);
        expect_all_to_migrate(s);
    });
}

#[test]
fn a_voter_with_an_empty_disk_counts_as_running_the_new_build() {
    sample("written-3").play(|s| {
        s.wipe(1);
        (0..2).for_each(|node| start_new_build(s, node));
        s.until("the other opens its folder", |world| world.is_running(0));
        start_new_build(s, 2);
        expect_all_to_migrate(s);
    });
}

#[test]
fn no_record_is_saved_before_the_map_has_been_migrated() {
    for name in ["empty-2", "written-2", "written-5"] {
        sample(name).variant(name.into()).play(|s| {
            let trap = s.hold(raft(METADATA));
            s.nodes().for_each(|node| s.start(node));
            let write = s.send(Van(1));
            let is_saved = s.comes_true(secs(3), |world| world.answer(write).is_some());
            s.expect(Promise::Agreement, !is_saved, "it is saved by the old map's rules");
            s.lift(trap);
            s.saved(write);
        });
    }
}

#[test]
fn an_old_topic_takes_no_write_until_it_has_been_read() {
    sample("topic-2").reaches("a write waited for its topic's old keys").play(|s| {
        s.add_slot_producer(Sending { pause: ms(20), ..LOSSY });
        s.add_slot_consumer(1 << 20, false);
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
    Scenario::of(7, 1).bootstrapped_by(5).play(|s| {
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
    let scenario = Scenario::of(3, 128).with_nodes(|it| it.control.max_intents = 1);
    scenario.on_seeds(1).play(|s| {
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
    Scenario::of(nodes, 1).bootstrapped_by(5).play(|s| {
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
