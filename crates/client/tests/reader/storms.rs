//! Everything at once, at random: reshards, stale maps, ailing holders, retention and restarts.

use std::panic::catch_unwind;

use rand::Rng;
use rand::seq::IndexedRandom;
use tidelog_client::{Error, ReaderOptions, Start};
use tidelog_protocol::{HashRange, KeyHash, NodeId, marks};

use crate::cluster::Ailment;
use crate::lineage::{Lineage, NODES};
use crate::world::{App, Reading, World};

/// One step of whatever may happen to a stream and its nodes.
pub fn disturb<A: App>(world: &mut World<A>) {
    let (cluster, random) = (&mut world.cluster, &mut world.random);
    let node = NodeId(random.random_range(1..=NODES));
    match random.random_range(0..21) {
        0..8 => cluster.lineage.write(random.random_range(0..40)),
        8..14 => (0..random.random_range(1..5)).for_each(|_| cluster.lineage.reshard_at_random()),
        14 => cluster.lineage.move_a_file(),
        15 => cluster.lineage.move_the_leaders(),
        16 => {
            let ailment = *[Ailment::Dead, Ailment::Paused, Ailment::DiskStuck].choose(random).unwrap();
            cluster.ailing.insert(node, ailment);
        }
        _ => drop(cluster.ailing.remove(&node)),
    }
}

/// The checkpoint must cover each record that has been handed out, and no other.
fn check_checkpoint(world: &mut World<Reading>, reader: usize) {
    let Reading { reader, output, .. } = &world.clients[&reader].app;
    let Some(checkpoint) = reader.checkpoint() else { return };
    for (key, offsets) in
        world.cluster.lineage.history.range(checkpoint.range.first()..=checkpoint.range.last())
    {
        let covered = offsets.partition_point(|offset| checkpoint.covers(*key, *offset));
        assert_eq!(output.of(*key), &offsets[..covered], "key {key}");
    }
}

fn storm(seed: u64) {
    let mut world = World::new(seed, Lineage::new(seed, 1 + seed as u32 % 5, 48));
    let random = &mut world.random;
    let (one, other) = (KeyHash(random.random()), KeyHash(random.random()));
    let range = HashRange::new(one, other).unwrap_or(HashRange::ALL);
    let buffer_bytes = *[1, 2000, 1 << 20].choose(random).unwrap();
    let mut options = ReaderOptions { range, buffer_bytes, ..Default::default() };
    world.cluster.staleness = *[0, 3, 30].choose(random).unwrap();
    world.cluster.lineage.page_partitions = *[1, 4, 256].choose(random).unwrap();
    let retention = if seed.is_multiple_of(3) { 0.15 } else { 0.0 };

    let mut reader = world.read(options.clone());
    world.run_until(1000, |world| world.app(reader).reader.opened().is_ready());
    options.start = Start::Checkpoint(world.app(reader).reader.checkpoint().unwrap());
    for step in 0..400 {
        if step == 0 || world.random.random_bool(0.03) {
            let before = world.kill(reader);
            options.start = before.reader.checkpoint().map_or(options.start, Start::Checkpoint);
            options.eager = world.random.random();
            reader = world.read(options.clone());
            world.app(reader).output = before.output;
        }
        disturb(&mut world);
        if world.random.random_bool(retention) {
            world.cluster.lineage.expire_oldest();
        }
        world.app(reader).appetite = world.random.random_range(0..8);
        world.run_ms(20);
        check_checkpoint(&mut world, reader);
    }

    world.cluster.ailing.clear();
    world.app(reader).appetite = usize::MAX;
    world.run_until(10_000, |world| world.has_read_all(reader, range) || world.app(reader).ended.is_some());
    check_checkpoint(&mut world, reader);
    match world.app(reader).ended.clone() {
        None => {}
        Some(Err(Error::Expired { range, missing })) => {
            assert!(world.cluster.lineage.floor.lowest(range) >= missing.end)
        }
        Some(other) => panic!("the reader ended with {other:?}"),
    }
}

#[test]
fn every_record_is_delivered_once_in_order_and_checkpoints_are_exact() {
    let ((), reached) = marks::watch(|| {
        for seed in 0..300 {
            assert!(catch_unwind(|| storm(seed)).is_ok(), "seed {seed}");
        }
    });
    for mark in [
        "reader filtered a page by its checkpoint",
        "reader stepped over a spent partition",
        "reader's checkpoint had expired",
        "reader left a silent holder",
        "reader left a slow holder",
        "reader ran out of holders",
        "reader moved to the leader",
        "reader dropped a page for lack of room",
    ] {
        assert!(reached.contains_key(mark), "never reached: {mark}");
    }
}
