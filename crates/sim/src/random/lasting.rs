//! Faults that last. Writes, readers and groups must all get on without the broken nodes, and not only at first.
//!
//! Five seconds hide much: a timer that gives a bad node another chance, or a reader that would wait for ever on a
//! holder that answers its pings.

use std::collections::BTreeSet;

use rand::Rng;
use tidelog_protocol::{Random, marks};

use super::majorities::{Needs, RESUME_WITHIN, holds_coordinators, late_writes};
use super::workload::Workload;
use crate::dice::{Dice, ms, secs};
use crate::world::RECOVERY_TIME;
use crate::{Checked, World, require};

const ROUNDS: usize = 3;

/// Only the `core` has been healed.
pub(super) fn test(
    world: &mut World,
    workload: &Workload,
    core: &BTreeSet<usize>,
    random: &mut Random,
) -> Checked {
    if core.len() == world.nodes().len() || !random.chance(0.5) {
        return Ok(());
    }
    marks::reached("sim: faults lasted");
    for node in world.nodes().filter(|node| !core.contains(node)) {
        worsen(world, node, random)?;
    }
    // A replica or a vote may come to rest on a node that the controller reaches, and the rest of the core does not.
    let is_excused = |world: &World| !Needs::of(world).are_met_by(core, world);
    for round in 0..ROUNDS {
        world.run_for(random.up_to(secs(8)))?;
        let late = late_writes(world, workload, RESUME_WITHIN, random)?;
        let is_read = late.is_empty() && have_readers_caught_up(world, core)?;
        if is_excused(world) {
            return Ok(());
        }
        require!(Majority, late.is_empty(), "{late:?} are not answered in 5 s by {core:?}, in round {round}");
        let lag = world.consumer_lag().or(world.kafka_group_lag()).unwrap_or_default();
        require!(Recovery, is_read, "though {core:?} are well, in round {round} {lag}");
    }
    marks::reached("sim: writers and readers got on while faults lasted");
    Ok(())
}

/// Groups get the same time as readers. They are let off only if a coordinator has no majority at the end of it.
fn have_readers_caught_up(world: &mut World, core: &BTreeSet<usize>) -> Checked<bool> {
    let deadline = world.now() + RECOVERY_TIME;
    while world.consumer_lag().or(world.kafka_group_lag()).is_some() {
        let delay = if world.consumer_lag().is_some() { secs(0) } else { world.kafka_group_delay() };
        if world.now() >= deadline + delay {
            let is_excused = world.reader_lag().is_none() && !holds_coordinators(core, world);
            if is_excused {
                marks::reached("sim: a group's coordinator had no majority while faults lasted");
            }
            return Ok(is_excused);
        }
        world.run_for(ms(200))?;
    }
    Ok(true)
}

/// A node that is half alive is harder to get round than a dead one.
fn worsen(world: &mut World, node: usize, random: &mut Random) -> Checked {
    match random.random_range(0..8) {
        _ if world.has_stalled_disk(node) => world.stall_disk(node, secs(1000)),
        0 => world.fill_disk(node, 0),
        1 => world.slow_disk(node, random.span(ms(200), secs(3))),
        2 => world.slow_sending(node, random.span(ms(200), ms(1500))),
        3 => world.stall_disk(node, secs(1000)),
        4 => {
            world.kill(node);
            world.start(node)?;
        }
        _ => {}
    }
    Ok(())
}
