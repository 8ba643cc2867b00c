//! One seed's run: a cluster, a workload and a storm of faults, all drawn from the seed.
//!
//! 1. A cluster is bootstrapped.
//! 2. The [`workload`] and the [`nemesis`] act in turn, for some seconds.
//! 3. Only [majorities] are healed, and writes must resume within five seconds. At times the other nodes' faults then
//!    [last](lasting), and readers and groups must get on too.
//! 4. Everything is healed, and everything must be answered, delivered and repaired.
//! 5. At times one machine then dies for good, and the same two demands are made again. Or one disk is lost while
//!    another machine loses power, and the operator must [give the first up](lost_disks).
//! 6. Or else an operator reshapes the cluster, and holds it to its [`assurances`].
//!
//! Some clusters have an object store. For some of those the storm ends in a [`disaster`] instead. Some have [`rivals`] for it,
//! or a [`stray`] node that sees another.
//!
//! Another [`Search`], [`going_back`], has one disaster follow another, and the operator go on after each.
//! Either may have transactions and compaction besides, which [`exactly_once`] adds.
//!
//! A third, [`gateways`], has only clients of the real Kafka and Kinesis gateways.
//! A fourth, [`mileage`], sends numbered readings through those, with retention, compaction and a disaster.
//!
//! Each seed leaves out a random part of the features and faults. A run that has a little of everything
//! seldom gets deep into anything.

#![allow(rustdoc::private_intra_doc_links, reason = "the modules are private, and this is their map")]

mod assurances;
mod bad_disks;
mod disaster;
mod exactly_once;
mod fleet;
mod gateways;
mod going_back;
mod kafka_group;
mod lasting;
mod lost_disks;
mod majorities;
mod mileage;
mod nemesis;
mod reshaping;
mod rivals;
mod search;
mod storm;
mod stray;
mod topic;
mod topic_owner;
mod tuners;
mod upgrade;
mod workload;

use rand::{Rng, SeedableRng};
use tidelog_protocol::Random;
use tidelog_protocol::thresholds::Thresholds;

use self::bad_disks::BadDisks;
use self::exactly_once::ExactlyOnce;
use self::fleet::Fleet;
use self::kafka_group::KafkaGroup;
use self::nemesis::Nemesis;
use self::search::Extra;
pub use self::search::Search;
use self::storm::Storm;
use self::stray::Stray;
use self::topic::Topic;
use self::tuners::Tuners;
use self::upgrade::Upgrade;
use self::workload::Workload;
use crate::dice::{Dice, secs};
use crate::{Checked, Setup, World};

/// What a run that passed amounted to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summary {
    /// The same for every run of the seed.
    pub fingerprint: u64,
    /// How many records were handed to producers.
    pub writes: u64,
    /// How many partitions were planned.
    pub partitions: u64,
    /// How many faults struck.
    pub faults: u64,
}

fn run(seed: u64, search: Search) -> Checked<Summary> {
    let mut random = Random::seed_from_u64(seed);
    let mut setup = Setup::draw(&mut random);
    // The store has dice of its own, so that a seed without one runs as it would if there were no such thing.
    let mut store_dice = Random::seed_from_u64(!seed);
    if store_dice.chance(0.35) {
        setup.draw_store(&mut store_dice);
    }
    let mut machine_dice = Random::seed_from_u64(seed ^ 1 << 52);
    if machine_dice.chance(0.15) {
        setup.draw_machines(&mut machine_dice);
    }
    search.draw_thresholds(seed, &mut setup);
    let mut kafka_group = KafkaGroup::draw(&mut setup, Random::seed_from_u64(seed ^ 1 << 62));
    let nodes = random.one_of([1, 3, 3, 3, 3, 3, 3, 4, 4, 4, 4, 4, 5, 5, 5, 5, 6, 7]);
    let bootstrap_nodes = if nodes >= 5 && random.chance(0.4) { 5 } else { nodes.min(3) };
    tracing::info!("{nodes} nodes, {bootstrap_nodes} bootstrap nodes, {setup:?}");

    let mut world = World::new(setup.clone(), random.random());
    let upgrade = Upgrade::draw(Random::seed_from_u64(seed ^ 1 << 60));
    world.bootstrap(nodes, bootstrap_nodes)?;
    let mut workload = Workload::begin(&mut world, random.fork())?;
    kafka_group.begin(&mut world, workload.replicas)?;
    let topic = Topic::draw(&mut world, || workload.settings(), Random::seed_from_u64(seed ^ 1 << 61))?;
    let mut exactly_once = ExactlyOnce::idle(Random::seed_from_u64(seed ^ 1 << 49));
    if search.exactly_once {
        exactly_once.begin(&mut world, || workload.settings(), search.extra_dice(seed, Extra::Topics))?;
    }
    let fleet = match search.extra_dice(seed, Extra::Fleet).filter(|_| setup.thresholds != Thresholds::Usual)
    {
        Some(dice) => Fleet::draw(&mut world, workload.replicas, dice)?,
        None => None,
    };
    let bad_disks = BadDisks::new(&world, &setup, workload.replicas, &mut random);
    let mut storm = Storm {
        nemesis: Nemesis::new(&mut world, bad_disks, random.fork()),
        kafka_group,
        tuners: Tuners::draw(world.now(), workload.streams[0], Random::seed_from_u64(seed ^ 1 << 53)),
        stray: Stray::draw(&world, Random::seed_from_u64(seed ^ 1 << 51)),
        workload,
        topic,
        exactly_once,
        upgrade,
        fleet,
    };
    let longest_storm = if random.chance(0.04) { secs(45) } else { secs(8) };
    let storm_ends_at = world.now() + secs(1) + random.up_to(longest_storm);
    world = rivals::run_storm(world, &mut storm, storm_ends_at, &mut Random::seed_from_u64(seed ^ 1 << 50))?;
    storm.upgrade.finish(&mut world)?;
    let Storm { nemesis, workload, topic, exactly_once, tuners, mut stray, .. } = storm;
    stray.end(&mut world);
    nemesis.bad_disks.clones.iter().for_each(|clone| world.scrap(*clone));
    if setup.store.is_some()
        && store_dice.chance(0.3)
        && let Some(is_salvaged) = disaster::draw(&mut world, &mut store_dice)?
    {
        let are_disks_honest = nemesis.bad_disks.spoilt.is_empty();
        return Ok(summarize(
            &disaster::strike(
                world,
                (workload, exactly_once),
                (is_salvaged, are_disks_honest),
                &mut store_dice,
            )?,
            &nemesis,
        ));
    }
    // The strict setting gives up P4 on purpose.
    if !setup.config.strict_recovery
        && let Some(core) = majorities::demand_writes(
            &mut world,
            (&workload, topic.steady),
            &nemesis.bad_disks.spoilt,
            &mut random,
        )?
    {
        lasting::test(&mut world, &workload, &core, &mut Random::seed_from_u64(seed ^ 1 << 58))?;
    }
    world.heal()?;
    world.run_until(secs(5), |world| world.nodes().all(|node| !world.is_in_lobby(node)))?;
    lost_disks::give_up(&mut world)?;
    workload::end_drains(&mut world)?;
    exactly_once.end();
    world.settle()?;
    tuners.check(&world)?;
    let originals: Vec<_> = world.nodes().filter(|node| !nemesis.bad_disks.clones.contains(node)).collect();
    let machines = assurances::count_machines(&world, &originals);
    let can_spare_one = workload.replicas >= 3 && machines > bootstrap_nodes.max(workload.replicas.into());
    if can_spare_one && !setup.config.strict_recovery && random.chance(0.15) {
        world.scrap(random.one_of(world.nodes()));
        majorities::demand_writes_now(&mut world, &workload, secs(5), &mut random)?;
        world.settle()?;
    } else if workload.replicas >= 3 && bootstrap_nodes >= 3 && random.chance(0.1) {
        lost_disks::strike(&mut world, &workload, &mut random)?;
    } else if !setup.config.strict_recovery && random.chance(0.5) {
        assurances::test(&mut world, &workload, &mut random)?;
    }
    exactly_once.review(&mut world)?;

    Ok(summarize(&world, &nemesis))
}

fn summarize(world: &World, nemesis: &Nemesis) -> Summary {
    Summary {
        fingerprint: world.fingerprint(),
        writes: world.checker.history.writes().len() as u64,
        partitions: world.checker.lineage.iter().count() as u64,
        faults: nemesis.faults,
    }
}
