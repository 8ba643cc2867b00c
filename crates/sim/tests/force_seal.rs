//! A majority is lost for good at each step of a split and of a merge, and the operator forces the seal.
//!
//! The nodes that die lead nothing, so the survivors hold every saved record and all the usual promises
//! must be kept. That stays so when the dead come back.

use tidelog_client::ReaderOptions;
use tidelog_client::machine::PoolOptions;
use tidelog_control::Standing;
use tidelog_protocol::wire::{AdminChange, Reshard};
use tidelog_protocol::{LogId, PartitionId, StreamSettings};
use tidelog_sim::{Checked, Marks, Producer, Setup, Van, World, ms, require, secs, watched};

const STREAM: &str = "vans";
const BOOTSTRAP_NODES: usize = 3;

fn drive(world: &mut World, producer: Producer, readings: u32) -> Checked {
    for van in 0..readings {
        world.write(producer, Van(van % 16), None);
        world.run_for(ms(1))?;
    }
    Ok(())
}

/// Two followers of `id` that lead no partition, and that the metadata group can spare.
fn expendable_majority(world: &World, id: PartitionId) -> Option<Vec<usize>> {
    let replicas = match world.map().standing(id) {
        Standing::Open(open) => &open.replicas,
        Standing::Reserved(_, child) => &child.replicas,
        _ => return None,
    };
    let leads = |node: usize| {
        world
            .replicas_on(node)
            .iter()
            .any(|it| it.leading_term.is_some() && matches!(it.log, LogId::Partition(_)))
    };
    let nodes: Vec<_> = replicas[1..].iter().filter_map(|id| world.node_of(*id)).collect();
    (!nodes.iter().any(|node| leads(*node)) && nodes.iter().any(|node| *node >= BOOTSTRAP_NODES))
        .then_some(nodes)
}

/// The loss comes `after_ms` into the reshard, or else before it begins.
fn lose_a_majority(seed: u64, reshard: Reshard, victim: PartitionId, after_ms: Option<u32>) -> Checked {
    let mut world = World::new(Setup::default(), seed);
    world.bootstrap(9, BOOTSTRAP_NODES)?;
    world.create_stream(STREAM, 2, StreamSettings::default())?;
    let producer = world.add_gateway(&[STREAM], PoolOptions::default(), None)[0];
    world.add_consumer(STREAM, ReaderOptions::default(), ms(0), None);
    drive(&mut world, producer, 200)?;

    let begin = |world: &mut World| {
        world.change(AdminChange::Reshard(STREAM.into(), reshard));
        world.run_until(secs(5), |world| world.map().intents().len() > 0)
    };
    if let Some(after_ms) = after_ms {
        begin(&mut world)?;
        drive(&mut world, producer, after_ms)?;
    }
    let Some(lost) = expendable_majority(&world, victim) else { return Ok(()) };
    lost.into_iter().for_each(|node| world.cut_power(node));
    if after_ms.is_none() {
        world.run_for(secs(3))?;
        begin(&mut world)?;
    }
    drive(&mut world, producer, 50)?;
    world.run_for(secs(14))?;

    // Those that are not stuck refuse.
    let stream = world.map().stream_named(STREAM).expect("it was made").id;
    for id in world.map().open_partitions(stream).map(|open| open.id).collect::<Vec<_>>() {
        let call = world.change(AdminChange::ForceSeal(STREAM.into(), id));
        require!(Scenario, world.run_until(secs(5), |world| world.reply(call).is_some())?, "p{id} hangs");
    }
    drive(&mut world, producer, 50)?;
    let is_flowing = world.run_until(secs(5), |world| world.unanswered().next().is_none())?;
    require!(Scenario, is_flowing, "writes do not resume");
    world.settle()
}

#[test]
fn a_forced_seal_in_mid_reshard_keeps_all_that_survived() {
    let (split, merge) =
        (Reshard::Split(PartitionId(1), None), Reshard::Merge(PartitionId(1), PartitionId(2)));
    let mut reached = Marks::new();
    for (reshard, victim) in [(split, 1), (split, 3), (merge, 1), (merge, 2), (merge, 3)] {
        for (seed, after_ms) in (victim * 100..).zip((0..20).map(Some).chain([None; 4])) {
            let run = watched(|| lose_a_majority(seed, reshard, PartitionId(victim), after_ms));
            assert_eq!(run.verdict, Ok(()), "{reshard:?}, losing p{victim} after {after_ms:?} ms");
            run.marks.into_iter().for_each(|(mark, count)| *reached.entry(mark).or_default() += count);
        }
    }
    for mark in ["forced seal rolled an intent back", "forced seal finished an intent"] {
        assert!(reached.contains_key(mark), "no run reached `{mark}`");
    }
}
