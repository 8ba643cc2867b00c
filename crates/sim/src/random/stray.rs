//! Nodes that find something else at the store's URL for a while: an empty folder, a replica of the bucket, or no answer.

use rand::Rng;
use tidelog_protocol::{Instant, LogId, Random, marks};

use crate::dice::{Dice, secs};
use crate::{Checked, World, require};

pub(super) struct Stray {
    random: Random,
    /// The node that sees a replica.
    at_replica: Option<usize>,
    checked_index: u64,
    pub next_at: Instant,
}

impl Stray {
    /// Most runs have none.
    pub fn draw(world: &World, mut random: Random) -> Self {
        let has_any = world.store_service().is_some() && random.chance(0.2);
        let next_at = if has_any { world.now() + random.up_to(secs(2)) } else { Instant::NEVER };
        Self { at_replica: None, checked_index: 0, next_at, random }
    }

    pub fn act(&mut self, world: &mut World) -> Checked {
        if self.next_at <= world.now() {
            self.next_at = world.now() + self.random.up_to(secs(3));
            self.stir(world);
        }
        if let Some(node) = self.at_replica.take_if(|node| is_only_witness(world, *node)) {
            world.share_store(node);
        }
        if self.next_at != Instant::NEVER
            && std::mem::replace(&mut self.checked_index, world.map().index()) != world.map().index()
        {
            check_releases(world)?;
        }
        Ok(())
    }

    fn stir(&mut self, world: &mut World) {
        marks::reached("sim: a node saw another store");
        // The map can name an object that only the stray has, until the leader looks for it. So only releases are checked.
        world.checker.stored.is_excused = true;
        let node = self.random.one_of(world.nodes());
        match self.random.random_range(0..6) {
            0 => self.end(world),
            1 => world.hang_store_for(node),
            2 | 3 => {
                self.at_replica.replace(node).into_iter().for_each(|last| world.share_store(last));
                world.give_own_store(node, false);
            }
            _ => world.give_own_store(node, true),
        }
    }

    pub fn end(&mut self, world: &mut World) {
        world.nodes().for_each(|node| world.share_store(node));
        self.at_replica = None;
    }
}

/// Whether it leads, and has nobody to ask for a second look: it is alone.
fn is_only_witness(world: &World, node: usize) -> bool {
    let map = world.map();
    world.leader_of(LogId::Metadata) == Some(node) && map.voters().len() == 1
}

fn check_releases(world: &World) -> Checked {
    let ids = world.checker.lineage.iter().map(|known| known.partition.id);
    for name in ids.filter(|id| world.is_released(*id)).filter_map(|id| world.object_of(id)) {
        let is_there = world.objects.state().objects.contains_key(&name);
        require!(Saved, is_there, "nodes have let go of {name}, which is not in the store");
    }
    Ok(())
}
