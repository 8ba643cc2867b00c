//! The disk of a cluster's first node names it as the only voter, of groups that have grown since.

use std::sync::Arc;

use rand::SeedableRng;
use tidelog_protocol::wire::AdminChange;
use tidelog_protocol::{Address, Random, StreamSettings, codec};
use tidelog_storage::{Disk, FileName, MemoryDisk, Options, Store};

use crate::bad_disks::EVERY_KIND;
use crate::script::*;

fn of_one_node() -> Scenario {
    Scenario::of(1, 1).bootstrapped_by(1).with_stream(|stream| stream.replicas = 1)
}

/// Gives the first node's disk from its time alone.
fn grow(s: &mut Stage) -> MemoryDisk {
    let settings = StreamSettings { replicas: 3, ..s.map().stream_named(STREAM).unwrap().settings.clone() };
    s.administer(AdminChange::DeleteStream(STREAM.into()));
    s.wait(secs(3));
    let alone = s.back_up(0);
    (0..2).for_each(|_| s.add_node(1).map(drop).unwrap());
    s.until("there are three voters", |world| world.map().voters().len() == 3);
    s.create_stream(STREAM, 1, settings).unwrap();
    s.write_through(2);
    s.until_healthy();
    EVERY_KIND.into_iter().for_each(|kept| kept.commit(s));
    alone
}

/// Demands that the first node's votes count again.
#[track_caller]
fn does_without_another(s: &mut Stage) {
    s.wait(secs(5));
    s.until_healthy();
    s.kill(1);
    EVERY_KIND.into_iter().for_each(|kept| kept.commit(s));
}

#[test]
fn the_first_node_does_not_lead_by_itself_from_an_old_disk() {
    for how in [Restoration::Rebooted, Restoration::InPlace, Restoration::Files, Restoration::DeclaredBlocks]
    {
        of_one_node().variant(format!("{how:?}")).play(|s| {
            let alone = grow(s);
            s.restore(0, &alone, how);
            s.wait(secs(1));
            s.start(0);
            does_without_another(s);
        });
    }
}

#[test]
fn the_first_node_waits_for_the_others_once_it_knows_that_its_disk_is_old() {
    of_one_node().play(|s| {
        let alone = grow(s);
        s.restore(0, &alone, Restoration::Rebooted);
        let shards = (0..s.map().coordinator_shards().len() as u32).map(LogId::CoordinatorShard);
        let silence = s.hold(shards.map(raft).fold(raft(METADATA), Mail::or).to(0));
        s.start(0);
        s.wait(secs(4));
        s.lift(silence);
        does_without_another(s);
    });
}

#[test]
fn the_first_node_catches_up_after_it_has_waited_alone() {
    of_one_node().play(|s| {
        let alone = grow(s);
        s.restore(0, &alone, Restoration::DeclaredBlocks);
        s.cut(&[Host::Node(0)], &[Host::Node(1), Host::Node(2)]);
        s.start(0);
        s.wait(secs(4));
        s.reconnect_all();
        does_without_another(s);
    });
}

/// Gives the first node all three as its seeds, and starts it alone.
fn start_first_from(s: &mut Stage, disk: &MemoryDisk) {
    s.nodes().for_each(|node| s.cut_power(node));
    s.restore(0, disk, Restoration::Rebooted);
    s.reconfigure(0, |config| config.seeds = (0..3).map(|node| Host::Node(node).address()).collect());
    s.start(0);
}

#[test]
fn the_first_node_waits_for_its_seeds_however_late_they_start() {
    of_one_node().reaches("a sole voter waited for others").play(|s| {
        s.save(Van(1));
        s.wait(secs(2));
        let alone = s.back_up(0);
        (0..2).for_each(|_| s.add_node(1).map(drop).unwrap());
        s.until("there are three voters", |world| world.map().voters().len() == 3);
        let settings =
            StreamSettings { replicas: 3, ..s.map().stream_named(STREAM).unwrap().settings.clone() };
        s.administer(AdminChange::ConfigureStream(STREAM.into(), settings));
        s.wait(secs(5));
        s.until_healthy();
        s.save(Van(1));
        start_first_from(s, &alone);
        s.write_through(0);
        let write = s.send(Van(2));
        s.wait(secs(20));
        s.expect(Promise::Saved, s.answer(write).is_none(), "it goes on alone");
        let says_why = s.problems().unwrap().iter().any(|it| it.contains("waits to hear from its seed"));
        s.expect(Promise::Recovery, says_why, "the status does not say why it waits");
        // Its old replica may still elect itself, in a partition that its map shows to be sealed.
        s.allow_forks();
        (1..3).for_each(|node| s.start(node));
        let saved_in = s.saved(write);
        s.expect(Promise::Saved, saved_in != P1, "a sealed partition takes a record");
        does_without_another(s);
    });
}

#[test]
fn a_sole_voter_waits_for_the_other_node_of_its_map_until_that_is_back_or_given_up() {
    for returns in [true, false] {
        of_one_node().play(|s| {
            s.add_node(1).unwrap();
            s.wait(secs(5));
            let [holder] = s.members(P1);
            s.assume(s.map().voters().len() == 1 && holder == 0);
            s.nodes().for_each(|node| s.cut_power(node));
            s.start(0);
            s.write_through(0);
            let write = s.send(Van(1));
            s.wait(secs(10));
            s.expect(Promise::Saved, s.answer(write).is_none(), "it goes on alone");
            if returns {
                s.start(1);
            } else {
                s.give_up(1).unwrap().unwrap();
                s.wipe(1);
            }
            s.saved(write);
        });
    }
}

/// The first node is given `seed`, and a second joins and leaves.
fn grow_and_shrink(s: &mut Stage, seed: Address) {
    let [first, second] = [0, 1].map(|node| Host::Node(node).address());
    s.reconfigure(0, |config| config.seeds = vec![first, seed]);
    s.kill(0);
    s.start(0);
    s.add_node(1).unwrap();
    s.wait(secs(5));
    s.administer(AdminChange::Drain(second.clone()));
    s.wait(secs(5));
    s.scrap(1);
    s.wait(secs(5));
    s.administer(AdminChange::RemoveNode(second));
    s.wait(secs(1));
}

fn saves_after_a_loss_of_power(s: &mut Stage) {
    s.cut_power(0);
    s.start(0);
    s.write_through(0);
    s.save(Van(1));
}

/// Leaves the folder as the builds did that kept no note of seeds.
fn forget_the_seeds(s: &mut Stage) {
    s.kill(0);
    let disk = Arc::new(s.back_up(0));
    let mut store = Store::open(disk.clone(), Options::TINY, &mut Random::seed_from_u64(1)).unwrap();
    store.set_note("known seeds", codec::encode(&None::<()>).into());
    let mut jobs = Vec::new();
    while store.durable() < store.written() {
        store.take_jobs(&mut jobs).unwrap();
        jobs.drain(..).for_each(|job| store.finish(job.run()).unwrap());
    }
    s.restore(0, &disk, Restoration::Rebooted);
}

#[test]
fn a_sole_voter_does_not_wait_for_a_seed_that_has_been_drained_and_removed() {
    let advertised = Host::Node(1).address();
    for seed in [Address::from(&*advertised.as_str().replace("n1", "n01")), advertised] {
        of_one_node().variant(seed.to_string()).play(|s| {
            grow_and_shrink(s, seed.clone());
            saves_after_a_loss_of_power(s);
        });
    }
}

#[test]
fn an_upgraded_sole_voter_does_not_wait_for_a_seed_that_had_been_removed() {
    of_one_node().play(|s| {
        grow_and_shrink(s, Host::Node(1).address());
        forget_the_seeds(s);
        (0..2).for_each(|_| saves_after_a_loss_of_power(s));
    });
}

#[test]
fn the_seeds_that_a_first_node_had_at_its_upgrade_guard_it() {
    of_one_node().play(|s| {
        forget_the_seeds(s);
        let later = s.add_node(1).unwrap();
        s.kill(later);
        s.reconfigure(0, |config| config.seeds = (0..2).map(|node| Host::Node(node).address()).collect());
        saves_after_a_loss_of_power(s);
        s.wait(secs(2));
        s.cut_power(0);
        s.start(0);
        let write = s.send(Van(1));
        s.wait(secs(10));
        s.expect(Promise::Saved, s.answer(write).is_none(), "it goes on alone");
        s.start(later);
        s.saved(write);
    });
}

/// Its map gets further than the others', and calls their partition's id gone. They must keep its file all the same.
/// It shows a limit: docs/limits.md#the-first-node-of-a
#[test]
#[should_panic(expected = "the metadata group is out of reach")]
fn known_issue_a_first_node_without_other_seeds_goes_on_alone_from_an_old_disk() {
    of_one_node().play(|s| {
        let alone = grow(s);
        let id = s.save(Van(1));
        s.rolled(id);
        s.finalized(id);
        s.nodes().for_each(|node| s.cut_power(node));
        s.restore(0, &alone, Restoration::Rebooted);
        s.allow_forks();
        s.start(0);
        s.wait(secs(4));
        let settings =
            StreamSettings { replicas: 1, ..s.map().stream_named(STREAM).unwrap().settings.clone() };
        for _ in 0..60 {
            s.create_stream("brief", 1, settings.clone()).unwrap();
            s.administer(AdminChange::DeleteStream("brief".into()));
        }
        (1..3).for_each(|node| s.start(node));
        s.wait(secs(10));
        let is_kept = (1..3).all(|node| s.back_up(node).size(FileName::Sealed(id)).unwrap() > 0);
        s.expect(Promise::Saved, is_kept, "a sound node has deleted its file");
        s.until_healthy();
    });
}

#[test]
fn a_sole_voter_does_not_wait_at_the_seed_that_a_node_has_moved_from() {
    of_one_node().play(|s| {
        let [first, second] = [0, 1].map(|node| Host::Node(node).address());
        s.reconfigure(0, |config| config.seeds = vec![first, second]);
        s.kill(0);
        s.start(0);
        s.add_node(1).unwrap();
        s.wait(secs(5));
        s.stop(1);
        let moved = s.move_machine(1);
        s.start(moved);
        s.wait(secs(5));
        s.cut_power(0);
        s.start(0);
        s.write_through(0);
        s.save(Van(1));
    });
}
