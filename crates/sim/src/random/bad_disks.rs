//! Disks that lose or garble what they had synced.
//!
//! No system survives that on a majority. So a run has either one machine whose disk may lie in any way,
//! again and again, or one that is cloned, or two that each have one bit flipped.

use rand::Rng;
use rand::seq::IteratorRandom;
use tidelog_protocol::Random;
use tidelog_storage::MemoryDisk;

use crate::dice::Dice;
use crate::{Damage, Host, Restoration, Setup, World};

const MAX_CLONES: usize = 2;

pub(super) struct BadDisks {
    plan: Plan,
    /// The nodes that cannot be counted towards a majority.
    pub spoilt: Vec<usize>,
    /// The machines that were made from another's disk.
    pub clones: Vec<usize>,
}

enum Plan {
    /// There is no other copy to recover from.
    Spare,
    Flip(Vec<usize>),
    Ruin(usize, MemoryDisk),
    /// A rollback that includes memory is promised to be safe only under the strict setting. That setting
    /// in turn waits for every member after a start, so under it no incarnation may be lost.
    /// Nor may a membership, since a voter without any log answers nobody, so this ends if the voters change.
    RollBack(usize, MemoryDisk),
    /// Copies of a folder run beside the original until the storm is over.
    Clone(usize, MemoryDisk),
}

impl BadDisks {
    pub fn new(world: &World, setup: &Setup, replicas: u8, random: &mut Random) -> Self {
        let victim = random.one_of(world.nodes());
        let plan = match () {
            _ if replicas < 3 => Plan::Spare,
            _ if setup.config.strict_recovery => Plan::RollBack(victim, world.back_up(victim)),
            _ if random.chance(0.15) => Plan::Flip(world.nodes().choose_multiple(random, 2)),
            _ if random.chance(0.2) => Plan::Clone(victim, world.back_up(victim)),
            _ => Plan::Ruin(victim, world.back_up(victim)),
        };
        Self { plan, spoilt: Vec::new(), clones: Vec::new() }
    }

    /// For a run in which every disk is honest.
    pub fn none() -> Self {
        Self { plan: Plan::Spare, spoilt: Vec::new(), clones: Vec::new() }
    }

    /// Takes a new image of the disk that may go back in time, if there is one, and says whose it is.
    pub fn back_up(&mut self, world: &World) -> Option<usize> {
        let (Plan::Ruin(node, backup) | Plan::RollBack(node, backup) | Plan::Clone(node, backup)) =
            &mut self.plan
        else {
            return None;
        };
        *backup = world.back_up(*node);
        Some(*node)
    }

    /// Returns the node that was struck, which may need starting.
    pub fn strike(&mut self, world: &mut World, random: &mut Random) -> Option<usize> {
        let node = match &mut self.plan {
            Plan::Spare => return None,
            Plan::RollBack(..) if world.checker.lineage.have_voters_changed => return None,
            Plan::Ruin(..) | Plan::RollBack(..) | Plan::Clone(..) if random.chance(0.2) => {
                self.back_up(world);
                return None;
            }
            Plan::Flip(nodes) => nodes.pop().inspect(|node| damage(world, *node, &[Damage::Flip], random))?,
            Plan::RollBack(node, backup) => {
                world.restore(*node, backup, Restoration::Blocks);
                *node
            }
            Plan::Clone(..) if self.clones.len() == MAX_CLONES => random.one_of(self.clones.iter().copied()),
            Plan::Clone(node, backup) => {
                self.spoilt.push(*node);
                self.clones.push(clone(world, *node, backup, random));
                *self.clones.last()?
            }
            Plan::Ruin(node, backup) => {
                ruin(world, *node, backup, random);
                *node
            }
        };
        self.spoilt.push(node);
        Some(node)
    }
}

/// A clone that can reach its original stops at once, so most cannot.
fn clone(world: &mut World, node: usize, backup: &MemoryDisk, random: &mut Random) -> usize {
    let how = random.one_of([Restoration::Files, Restoration::Blocks, Restoration::Rebooted]);
    let clone = world.clone_machine(node, backup, how);
    // A copy that keeps the memory and the address too looks like an honest restart, and is not promised to be safe.
    if how != Restoration::Blocks && random.chance(0.3) {
        let address = world.address_of(node);
        world.reconfigure(clone, |config| config.advertise = address);
    }
    if random.chance(0.8) {
        world.cut(&[Host::Node(node)], &[Host::Node(clone)]);
    }
    clone
}

fn ruin(world: &mut World, node: usize, backup: &mut MemoryDisk, random: &mut Random) {
    match random.random_range(0..10) {
        0..2 => {
            // To bring the old incarnation back would be to lose the new one, and a group may count both.
            let mut voters = world.map().coordinator_shards().iter().flatten().chain(world.map().voters());
            if voters.any(|voter| world.node_of(*voter) == Some(node)) {
                *backup = MemoryDisk::new();
            }
            world.wipe(node);
        }
        2..5 => {
            let how =
                [Restoration::Files, Restoration::Rebooted, Restoration::Rebooted, Restoration::InPlace];
            world.restore(node, backup, random.one_of(how))
        }
        5 => world.restore(node, backup, Restoration::DeclaredBlocks),
        _ => {
            let kinds = [Damage::Flip, Damage::Garble, Damage::Cut, Damage::Lose];
            let kinds: Vec<_> = (0..random.magnitude(1, 4)).map(|_| random.one_of(kinds)).collect();
            damage(world, node, &kinds, random);
        }
    }
}

fn damage(world: &mut World, node: usize, kinds: &[Damage], random: &mut Random) {
    if random.chance(0.7) {
        world.kill(node);
    }
    kinds.iter().for_each(|kind| world.damage(node, None, *kind));
}
