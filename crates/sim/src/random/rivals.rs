//! An operator starts a backup of the cluster beside it, or a second cluster that is given the same store, and is careless
//! with that one. The storm goes on meanwhile. The rival must change nothing in the store.

use rand::Rng;
use tidelog_client::machine::PoolOptions;
use tidelog_protocol::wire::{AdminChange, Reshard};
use tidelog_protocol::{Instant, Random, StreamSettings, marks};

use super::storm::Storm;
use crate::dice::{Dice, ms, secs};
use crate::{Checked, Producer, Restoration, Van, World, require};

/// Runs the storm, in most runs with no rival. It lasts some seconds more if it has one.
pub(super) fn run_storm(
    mut world: World,
    storm: &mut Storm,
    until: Instant,
    random: &mut Random,
) -> Checked<World> {
    if world.store_service().is_none() || !random.chance(0.2) {
        return storm.run(&mut world, until).map(|()| world);
    }
    let backed_up_at = world.now() + random.up_to(until - world.now());
    storm.run(&mut world, backed_up_at)?;
    let backups: Vec<_> = world.nodes().map(|node| world.back_up(node)).collect();
    let catalogue = world.last_catalogue();
    let (index, doubts) = (world.map().index(), world.checker.lineage.jumps.clone());
    storm.run(&mut world, until)?;
    let (mut rival, producer) = if random.chance(0.7) {
        // The next catalogue may have been on its way. Until the one after, a clone that nobody declares is a known issue.
        let mut ways = vec![Restoration::Files, Restoration::DeclaredBlocks];
        // Nor is one later if it has the same stamp, as it has when the store's answer to the last was lost.
        let is_later =
            world.catalogued_map().and_then(|it| it.last_stamp()).is_some_and(|(at, _)| at > index);
        if is_later && world.last_catalogue() >= catalogue + 2 {
            ways.extend([Restoration::Rebooted; 4]);
        }
        marks::reached("sim: a backup was started beside its cluster");
        let how: Vec<_> = backups.iter().map(|_| *random.one_of(&ways)).collect();
        let mut backup = world.start_backup_beside(&backups, &how)?;
        backup.checker.lineage.jumps.on_backup_of(doubts);
        (backup, None)
    } else {
        marks::reached("sim: a second cluster was given the store");
        let mut second = world.start_second_cluster_beside(random.one_of([1, 3]))?;
        second.create_stream(
            "vans",
            2,
            StreamSettings { replicas: 1, local_retention: ms(1), ..Default::default() },
        )?;
        let producer = second.add_gateway(&["vans"], PoolOptions::default(), None)[0];
        (second, Some(producer))
    };
    (rival.objects, rival.checker.is_rival) = (rival.objects.for_rival(), true);
    let ends_at = rival.now() + secs(2) + random.up_to(secs(8));
    while rival.now() < ends_at {
        let meddles_at = rival.now() + random.up_to(ms(600));
        while rival.now() < meddles_at {
            rival.step(storm.next_at().max(rival.now()).min(meddles_at))?;
            rival.step(rival.now())?;
            storm.act(rival.old())?;
        }
        meddle(&mut rival, producer, random);
        let changed = rival.objects.state().changed_by_rival.take();
        require!(Saved, changed.is_none(), "a rival cluster has changed {changed:?} in the store");
    }
    Ok(rival.into_old())
}

/// Gives it something to upload, or to delete.
fn meddle(rival: &mut World, producer: Option<Producer>, random: &mut Random) {
    producer.into_iter().for_each(|producer| _ = rival.write(producer, Van(random.random_range(0..8)), None));
    let Some(stream) = random.any_of(rival.map().streams()) else { return };
    let open = random.any_of(rival.map().open_partitions(stream.id)).filter(|_| random.chance(0.85));
    let name = stream.name.clone();
    rival.change(match open {
        Some(open) => AdminChange::Reshard(name, Reshard::Roll(open.id)),
        None if producer.is_some() => return,
        None => AdminChange::DeleteStream(name),
    });
}
