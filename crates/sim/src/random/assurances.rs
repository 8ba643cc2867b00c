//! `healthy` and `safe-to-stop` are held to their word.
//!
//! An operator [reshapes](super::reshaping) a cluster that has settled, and some faults begin that kill nobody and last.
//! As soon as the cluster says yes, the operator does the worst that this allows, with the faults still in place.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use tidelog_protocol::wire::{AdminRequest, AdminResponse, ClusterStatus, Request, Response};
use tidelog_protocol::{Random, marks};

use super::workload::Workload;
use super::{majorities, reshaping};
use crate::dice::{Dice, ms, secs};
use crate::{Checked, Host, Van, World, broken, require};

/// How long the documents allow for a cut between two nodes that share a group to be noticed.
const NOTICED_WITHIN: Duration = secs(4);
/// How long the operator waits for a yes.
const PATIENCE: Duration = secs(15);

pub(super) fn test(world: &mut World, workload: &Workload, random: &mut Random) -> Checked {
    let replicas = reshaping::reshape(world, workload, random)?;
    // One that has yet to roll to a higher count would be stopped by the faults alone.
    let map = world.map();
    let can_spare_one =
        map.streams().flat_map(|it| map.open_partitions(it.id)).all(|it| it.replicas.len() >= 3);
    let has_faults = can_spare_one && running(world).count() > 1 && random.chance(0.6);
    for _ in 0..if has_faults { random.random_range(1..=2) } else { 0 } {
        begin_fault(world, random);
    }
    let (asks_health, deadline) = (random.chance(0.6), world.now() + PATIENCE);
    let mut placed = (placements(world), world.now());
    while world.now() < deadline {
        world.write(*random.one_of(&workload.producers), Van(random.random_range(0..workload.vans)), None);
        world.run_for(ms(200))?;
        let victim = random.one_of(running(world));
        let is_yes = if asks_health { status(world)?.problems.is_empty() } else { is_safe(world, victim)? };
        if placements(world) != placed.0 {
            placed = (placements(world), world.now());
        }
        if !is_yes || has_faults && world.now() - placed.1 < NOTICED_WITHIN {
            continue;
        }
        if asks_health {
            check_counts(world, replicas)?;
        }
        let victims = match asks_health {
            false => vec![victim],
            true if replicas < 3 => break,
            true => {
                let zone = zone_of(world, victim, replicas).filter(|_| random.chance(0.6));
                zone.or_else(|| machine_of(world, victim, replicas)).unwrap_or(vec![victim])
            }
        };
        // Clients must be left a seed.
        if running(world).any(|node| node < workload.seeds && !victims.contains(&node)) {
            lose(world, &victims, asks_health);
            majorities::demand_writes_now(world, workload, secs(5), random)?;
            break;
        }
    }
    world.settle()
}

pub(super) fn running(world: &World) -> impl Iterator<Item = usize> {
    world.nodes().filter(|node| world.is_running(*node))
}

pub(super) fn status(world: &mut World) -> Checked<ClusterStatus> {
    match world.ask(Request::Admin(AdminRequest::Status))? {
        Ok(Response::Admin(AdminResponse::Status(status))) => Ok(status),
        other => broken!(Sanity, "the cluster does not give its status: {other:?}"),
    }
}

fn is_safe(world: &mut World, node: usize) -> Checked<bool> {
    let answer = world.ask(Request::Admin(AdminRequest::SafeToStop(world.address_of(node))))?;
    Ok(matches!(answer, Ok(Response::Admin(AdminResponse::Obstacles(obstacles))) if obstacles.is_empty()))
}

/// It changes whenever some nodes may have come to share a group.
fn placements(world: &World) -> impl PartialEq + use<> {
    let map = world.map();
    (map.intents_begun(), map.intents().len(), map.voters().to_vec(), map.coordinator_shards().to_vec())
}

/// Every group keeps its majority, since at most one node is of no use.
fn begin_fault(world: &mut World, random: &mut Random) {
    let sick = running(world).last().expect("the cluster has settled");
    let other = random.one_of(running(world).filter(|node| *node != sick));
    let (one, other) = ([Host::Node(sick)], [Host::Node(other)]);
    match random.random_range(0..5) {
        0 => world.stall_disk(sick, secs(3600)),
        1 => world.slow_disk(sick, random.span(ms(10), secs(2))),
        2 => world.cut_one_way(&one, &other),
        3 => world.cut_one_way(&other, &one),
        _ => world.cut(&one, &other),
    }
}

/// What the object store does not have is on as many nodes as was asked.
fn check_counts(world: &World, replicas: u8) -> Checked {
    let (map, mut holders) = (world.map(), BTreeMap::new());
    for node in running(world).filter_map(|node| world.id_of(node)) {
        map.placed_on(node).for_each(|id| *holders.entry(id).or_insert(0) += 1);
    }
    let short = holders.into_iter().find(|(id, count)| *count < replicas && !map.is_archived(*id));
    require!(Saved, short.is_none(), "the cluster is healthy, and {short:?} is short of {replicas} replicas");
    Ok(())
}

/// The nodes of `victim`'s zone, if there are enough elsewhere for every group to do without any one zone.
fn zone_of(world: &World, victim: usize, replicas: u8) -> Option<Vec<usize>> {
    let mut zones = BTreeMap::<_, Vec<_>>::new();
    for node in running(world) {
        zones.entry(&world.map().node(world.id_of(node)?)?.zone).or_default().push(node);
    }
    let minority = usize::from(replicas / 2);
    let room: usize = zones.values().map(|nodes| count_machines(world, nodes).min(minority)).sum();
    zones.into_values().find(|nodes| nodes.contains(&victim)).filter(|_| room >= replicas.into())
}

/// The same for its machine.
fn machine_of(world: &World, victim: usize, replicas: u8) -> Option<Vec<usize>> {
    let mut machines = BTreeMap::<_, Vec<_>>::new();
    running(world).for_each(|node| machines.entry(world.machine_of(node)).or_default().push(node));
    let room: usize = machines.values().map(|nodes| nodes.len().min((replicas / 2).into())).sum();
    machines.remove(&world.machine_of(victim)).filter(|_| room >= replicas.into())
}

pub(super) fn count_machines(world: &World, nodes: &[usize]) -> usize {
    nodes.iter().map(|node| world.machine_of(*node)).collect::<BTreeSet<_>>().len()
}

fn lose(world: &mut World, victims: &[usize], with_their_disks: bool) {
    marks::reached(match (with_their_disks, victims.len()) {
        (false, _) => "sim: a node that was safe to stop was stopped",
        (true, 1) => "sim: a healthy cluster lost a disk",
        _ if count_machines(world, victims) == 1 => {
            "sim: a healthy cluster lost a machine with several nodes"
        }
        (true, _) => "sim: a healthy cluster lost a zone",
    });
    for node in victims {
        world.kill(*node);
        if with_their_disks {
            world.wipe(*node);
            let seeds = world.nodes().map(|seed| world.address_of(seed)).collect();
            world.reconfigure(*node, |config| config.seeds = seeds);
        }
    }
}
