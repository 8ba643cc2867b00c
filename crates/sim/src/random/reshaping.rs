//! An operator grows and shrinks a cluster that has history, and changes how many replicas its streams have.

use rand::Rng;
use tidelog_protocol::wire::{AdminChange, Request};
use tidelog_protocol::{Random, StreamSettings, marks};

use super::assurances::{running, status};
use super::workload::Workload;
use crate::dice::{Dice, ms, secs};
use crate::{Checked, World, broken, require};

const MAX_NODES: usize = 9;

/// Does a few of those, and waits for nothing that the documents do not say to. Returns the streams' count of replicas.
pub(super) fn reshape(world: &mut World, workload: &Workload, random: &mut Random) -> Checked<u8> {
    let mut replicas = workload.replicas;
    for _ in 0..random.random_range(0..=3) {
        match random.random_range(0..4) {
            0 => shrink(world, workload, random)?,
            1 => replicas = recount(world, replicas, random)?,
            _ => grow(world, random)?,
        }
    }
    if replicas < 3 { recount(world, replicas, random) } else { Ok(replicas) }
}

fn grow(world: &mut World, random: &mut Random) -> Checked {
    for _ in running(world).count()..MAX_NODES.min(running(world).count() + random.random_range(1..=3)) {
        let node = world.add_node(world.nodes().len())?;
        let has_joined = |world: &World| world.id_of(node).is_some_and(|id| world.map().node(id).is_some());
        require!(Recovery, world.run_until(secs(30), has_joined)?, "n{node} never joins");
    }
    Ok(())
}

/// A count is lowered only where the cluster's version lets that reach sealed files.
fn recount(world: &mut World, was: u8, random: &mut Random) -> Checked<u8> {
    let is_possible = |count: &u8| *count != was && usize::from(*count) <= running(world).count();
    let Some(replicas) = random.any_of([3, 5].into_iter().filter(is_possible)) else { return Ok(was) };
    marks::reached("sim: streams were given another count of replicas");
    for stream in world.map().streams().cloned().collect::<Vec<_>>() {
        // As a client does, lest the node take the change for one that was made from an earlier description.
        world.ask(Request::ResolveAfresh(stream.name.clone()))?.ok();
        let settings = StreamSettings { replicas, ..stream.settings };
        require!(
            Sanity,
            is_granted(world, AdminChange::ConfigureStream(stream.name, settings))?,
            "a count is refused"
        );
    }
    Ok(replicas)
}

/// Drains a node, if that is allowed, and then destroys and removes it.
fn shrink(world: &mut World, workload: &Workload, random: &mut Random) -> Checked {
    let seed = running(world).find(|node| *node < workload.seeds);
    let Some(node) = random.any_of(running(world).filter(|node| Some(*node) != seed)) else { return Ok(()) };
    let address = world.address_of(node);
    if !is_granted(world, AdminChange::Drain(address.clone()))? {
        return Ok(());
    }
    // Files are copied a few at a time, on purpose.
    let deadline = world.now() + secs(60 + world.checker.lineage.iter().count() as u64);
    while !status(world)?.nodes.iter().any(|it| it.member.address == address && it.drained) {
        require!(Recovery, world.now() < deadline, "the drain of n{node} never ends");
        world.run_for(ms(100))?;
    }
    marks::reached("sim: a drained node was destroyed");
    world.scrap(node);
    is_granted(world, AdminChange::RemoveNode(address)).map(drop)
}

fn is_granted(world: &mut World, change: AdminChange) -> Checked<bool> {
    let call = world.change(change);
    world.run_until(secs(30), |world| world.reply(call).is_some())?;
    let Some(answer) = world.reply(call) else { broken!(Recovery, "a change is never answered") };
    Ok(answer.is_ok())
}
