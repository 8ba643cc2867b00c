//! A restore, at whatever moment the storm has got to. Either the old cluster runs on, as if nobody had switched it
//! off, or its nodes are stopped and their folders salvaged.

use std::collections::BTreeSet;

use tidelog_protocol::{Random, marks};

use super::ExactlyOnce;
use super::workload::Workload;
use crate::dice::{Dice, secs};
use crate::{Checked, World};

/// Whether the folders are to be salvaged, if there is anything to restore.
pub(super) fn draw(old: &mut World, random: &mut Random) -> Checked<Option<bool>> {
    let is_salvaged = random.chance(0.4);
    // A restore rightly refuses a store that has only the cluster's claim, and a sole node's folder may be the one that is lost.
    let has_a_map = |world: &World| world.objects_in("catalogue/").len() > 1;
    if has_a_map(old) || is_salvaged && old.nodes().len() > 1 {
        return Ok(Some(is_salvaged));
    }
    old.heal()?;
    old.run_until(secs(30), has_a_map)?;
    // Otherwise it must recover like any other.
    Ok(has_a_map(old).then_some(is_salvaged))
}

/// Gives the restored cluster.
pub(super) fn strike(
    mut old: World,
    (mut workload, mut exactly_once): (Workload, ExactlyOnce),
    (is_salvaged, are_disks_honest): (bool, bool),
    random: &mut Random,
) -> Checked<World> {
    let mut is_all_due = false;
    let ids = old.checker.lineage.iter().map(|known| known.partition.id);
    let archived: BTreeSet<_> = ids.filter(|id| old.map().is_archived(*id)).collect();
    if is_salvaged {
        old.nodes().for_each(|node| old.cut_power(node));
        // Every majority outlives the loss of one folder, unless a partition has too few replicas.
        let is_thin = old.checker.lineage.iter().any(|known| known.group.len() < 3);
        let lost = random.any_of(old.nodes()).filter(|_| random.chance(0.6));
        is_all_due = are_disks_honest && (lost.is_none() || !is_thin);
        old.nodes().filter(|node| Some(*node) != lost).try_for_each(|node| old.salvage(node))?;
    } else if random.chance(0.7) {
        old.nodes().try_for_each(|node| old.start(node))?;
    }
    old.store_service().into_iter().for_each(|service| old.set_store(service));
    let nodes = random.one_of([1, 3, 3, 5]);
    // It draws no number, so that each seed's storm stays as it was.
    let accepts_gaps = old.checker.lineage.iter().count().is_multiple_of(3);
    let lacks_tails = old.checker.lineage.iter().count().is_multiple_of(5);
    let mut heir = old.restore_beside_with(nodes, |heir| {
        accepts_gaps.then(|| heir.accept_gaps());
        lacks_tails.then(|| heir.do_without_tails());
    })?;
    let ends_at = heir.now() + random.up_to(secs(5));
    while !is_salvaged && heir.now() < ends_at {
        heir.step(workload.next_at().max(heir.now()).min(ends_at))?;
        heir.step(heir.now())?;
        workload.act(heir.old())?;
    }
    marks::reached(if is_all_due {
        "sim: a salvage was to lose nothing"
    } else {
        "sim: a cluster was restored"
    });
    exactly_once.go_on_in(&mut heir)?;
    heir.review_restore(|id| is_all_due || archived.contains(&id))?;
    Ok(heir)
}
