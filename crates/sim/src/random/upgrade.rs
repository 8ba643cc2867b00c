//! An operator who changes nodes' builds during the storm, with no care for what else is down, and then raises the version.

use rand::Rng;
use tidelog_protocol::wire::AdminChange;
use tidelog_protocol::{Instant, Random, Versions};

use crate::dice::{Dice, ms};
use crate::{Checked, World};

const NEW: Versions = Versions::OF_THIS_BUILD;
const LAST: Versions = Versions::OF_THE_LAST_RELEASE;
const FIRST: Versions = Versions { newest: NEW.oldest, ..NEW };

pub(super) struct Upgrade {
    random: Random,
    old_build: Versions,
    /// The nodes that have the old build, and those that have been given the new one.
    old: Vec<usize>,
    new: Vec<usize>,
    pub next_at: Instant,
}

impl Upgrade {
    /// Most runs have none. In the others, the cluster begins with the old build, and later machines get the new one.
    pub fn bootstrap(
        world: &mut World,
        (nodes, voters): (usize, usize),
        mut random: Random,
    ) -> Checked<Self> {
        // It takes no number from the others' draws, so that those stay as they were.
        let old_build = if random.clone().fork().chance(0.3) { FIRST } else { LAST };
        let (build, next_at) =
            if random.chance(0.1) { (old_build, Instant(0)) } else { (NEW, Instant::NEVER) };
        world.give_new_machines(build);
        world.bootstrap(nodes, voters)?;
        world.give_new_machines(NEW);
        Ok(Self { random, old_build, old: (0..nodes).collect(), new: Vec::new(), next_at })
    }

    pub fn act(&mut self, world: &mut World) -> Checked {
        if world.now() < self.next_at {
            return Ok(());
        }
        self.next_at = world.now() + self.random.up_to(ms(800));
        if self.old.is_empty() {
            world.change(AdminChange::Upgrade(NEW.newest));
            return Ok(());
        }
        let (from, to, build) = match !self.new.is_empty() && self.random.chance(0.2) {
            true => (&mut self.new, &mut self.old, self.old_build),
            false => (&mut self.old, &mut self.new, NEW),
        };
        let node = from.swap_remove(self.random.random_range(0..from.len()));
        to.push(node);
        tracing::info!("n{node} is given a build that speaks {build}");
        world.reconfigure(node, |config| config.storage.versions = build);
        if world.is_running(node) {
            world.kill(node);
            world.start(node)?;
        }
        Ok(())
    }
}
