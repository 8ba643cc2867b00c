//! One disk is lost for good while another may have gone back in time. Only an operator can end that wait.

use tidelog_protocol::{Random, marks};

use super::majorities::demand_writes_now;
use super::workload::Workload;
use crate::dice::{Dice, secs};
use crate::{Checked, World, require};

/// Gives up every lost disk that a group waits for. All faults must have ended.
pub(super) fn give_up(world: &mut World) -> Checked {
    for _ in 0..3 {
        let may_wait = |node| world.has_unproven_disk(node) || world.unmet_witnesses(node).next().is_some();
        if world.nodes().any(|node| may_wait(node) && world.is_running(node)) {
            world.run_for(secs(3))?;
        }
        for node in world.awaited_in_vain() {
            marks::reached("sim: a lost disk was given up");
            let outcome = world.give_up(node)?;
            require!(Recovery, outcome.is_ok() || world.awaited_in_vain().is_empty(), "n{node}: {outcome:?}");
        }
    }
    Ok(())
}

/// In a healthy cluster, one machine is replaced while another loses power. Writes are due 5 s after the command.
pub(super) fn strike(world: &mut World, workload: &Workload, random: &mut Random) -> Checked {
    let running: Vec<_> = world.nodes().filter(|node| world.is_running(*node)).collect();
    let lost = *random.one_of(&running);
    let rebooted = *random.one_of(running.iter().filter(|node| **node != lost));
    world.wipe(lost);
    world.cut_power(rebooted);
    world.heal()?;
    world.run_for(secs(3))?;
    let began = world.now();
    if !world.awaited_in_vain().is_empty() {
        let outcome = world.give_up(lost)?;
        require!(Recovery, outcome.is_ok(), "n{lost} cannot be given up: {outcome:?}");
    }
    let limit = secs(5).saturating_sub(world.now() - began);
    demand_writes_now(world, workload, limit, random)?;
    world.settle()
}
