//! An operator who gives nodes a later build during the storm, with no care for what else is down, and so has the cluster migrate.
//!
//! That build is this one under a higher version. Scenarios start from the disks of older ones.

use rand::Rng;
use tidelog_protocol::{Instant, Random, Version, Versions};

use crate::dice::{Dice, ms};
use crate::{Checked, World};

const OLD: Versions = Versions::OF_THIS_BUILD;
const NEW: Versions = Versions { oldest: Version(OLD.newest.0 + 1), newest: Version(OLD.newest.0 + 1) };

pub(super) struct Upgrade {
    random: Random,
    /// The nodes that have the old build, and those that have been given the new one.
    old: Vec<usize>,
    new: Vec<usize>,
    pub next_at: Instant,
}

impl Upgrade {
    /// Most runs have none.
    pub fn draw(mut random: Random) -> Self {
        let next_at = if random.chance(0.1) { Instant(0) } else { Instant::NEVER };
        Self { random, old: Vec::new(), new: Vec::new(), next_at }
    }

    pub fn act(&mut self, world: &mut World) -> Checked {
        if world.now() < self.next_at {
            return Ok(());
        }
        self.next_at = world.now() + self.random.up_to(ms(800));
        self.old.extend(self.old.len() + self.new.len()..world.nodes().len());
        if self.old.is_empty() {
            return self.finish(world);
        }
        // A node goes back only while it has not opened its folder.
        let waiting = self.new.iter().position(|node| world.is_in_lobby(*node));
        if let Some(place) = waiting.filter(|_| self.random.chance(0.2)) {
            let node = self.new.swap_remove(place);
            self.old.push(node);
            return install(world, node, OLD);
        }
        let node = self.old.swap_remove(self.random.random_range(0..self.old.len()));
        self.new.push(node);
        install(world, node, NEW)
    }

    /// Gives the new build to every machine that lacks it.
    pub fn finish(&mut self, world: &mut World) -> Checked {
        if std::mem::replace(&mut self.next_at, Instant::NEVER) == Instant::NEVER {
            return Ok(());
        }
        world.give_new_machines(NEW);
        world.nodes().filter(|node| !self.new.contains(node)).try_for_each(|node| install(world, node, NEW))
    }
}

fn install(world: &mut World, node: usize, build: Versions) -> Checked {
    tracing::info!("n{node} is given a build that speaks {build}");
    world.reconfigure(node, |config| config.storage.versions = build);
    if world.is_running(node) || world.is_in_lobby(node) {
        world.kill(node);
        world.start(node)?;
    }
    Ok(())
}
