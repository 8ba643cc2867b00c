//! Disks that lose or garble what they had synced.
//!
//! No system survives that on a majority, so each run has one machine whose disk may lie, again and again.

use rand::Rng;
use tidelog_protocol::Random;
use tidelog_storage::MemoryDisk;

use crate::dice::Dice;
use crate::{Damage, Restoration, Setup, World};

pub(super) struct BadDisks {
    /// None if there is no other copy to recover from.
    victim: Option<usize>,
    backup: Option<MemoryDisk>,
    /// A rollback that leaves no trace is promised to be safe only under the strict setting. That setting
    /// in turn waits for every member after a start, so under it no incarnation may be lost.
    is_strict: bool,
    has_struck: bool,
}

impl BadDisks {
    pub fn new(world: &World, setup: &Setup, random: &mut Random) -> Self {
        let victim = Some(random.one_of(world.nodes())).filter(|_| world.nodes().len() >= 3);
        let backup = victim.map(|victim| world.back_up(victim));
        Self { victim, backup, is_strict: setup.config.strict_recovery, has_struck: false }
    }

    /// The node that cannot be counted towards a majority.
    pub fn spoilt(&self) -> Option<usize> {
        self.victim.filter(|_| self.has_struck)
    }

    /// Returns the node, which may need starting.
    pub fn strike(&mut self, world: &mut World, random: &mut Random) -> Option<usize> {
        let (node, backup) = (self.victim?, self.backup.as_ref()?);
        self.has_struck = true;
        match random.random_range(0..10) {
            0..2 => self.backup = Some(world.back_up(node)),
            _ if self.is_strict => world.restore(node, backup, Restoration::Blocks),
            2..4 => world.wipe(node),
            4..7 => world.restore(node, backup, Restoration::Files),
            _ => {
                if random.chance(0.7) {
                    world.kill(node);
                }
                for _ in 0..random.magnitude(1, 4) {
                    world.damage(
                        node,
                        None,
                        random.one_of([Damage::Flip, Damage::Garble, Damage::Cut, Damage::Lose]),
                    );
                }
            }
        }
        Some(node)
    }
}
