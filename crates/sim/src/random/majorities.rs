//! P4, the half about progress: once majorities return, writes resume within five seconds.
//!
//! Healing everything would hide a system that needs more than a majority. So as few nodes are healed as
//! will give every group its majority, and the others are left broken, or are broken now.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use tidelog_client::machine::PoolOptions;
use tidelog_protocol::{LogId, NodeId, Random, marks};

use super::workload::Workload;
use crate::check::Fate;
use crate::dice::{Dice, secs};
use crate::{Checked, Host, Van, World, WriteId, require};

pub(super) const RESUME_WITHIN: Duration = secs(5);
/// A write waits behind its producer's earlier ones, and the slowest link takes seconds to carry more than this.
const MAX_BACKLOG_BYTES: usize = 256 << 10;

/// The `spoilt` nodes have disks that lied, and count towards no majority. The topic, if there is one, has a `steady`
/// producer. Gives the nodes that were healed.
pub(super) fn demand_writes(
    world: &mut World,
    (workload, steady): (&Workload, Option<Host>),
    spoilt: &[usize],
    random: &mut Random,
) -> Checked<Option<BTreeSet<usize>>> {
    // This reboots the machines whose disks have failed.
    world.calm();
    let unproven = world.nodes().filter(|node| world.has_unproven_disk(*node));
    let doubted: Vec<_> = unproven.chain(spoilt.iter().copied()).collect();
    // A disk that has been through a boot may have gone back, so a majority that needs one needs the others too.
    let everyone = || Some(world.nodes().collect()).filter(|_| spoilt.is_empty());
    let Some(core) = choose_core(world, &doubted, workload.seeds, random).or_else(everyone) else {
        return Ok(None);
    };
    tracing::info!("only {core:?} are healed");
    let known_before = world.checker.lineage.iter().count();
    for node in world.nodes() {
        if core.contains(&node) {
            world.start(node)?;
        } else if world.is_running(node) {
            marks::reached("sim: writes were demanded of a bare majority");
            break_node(world, node, random);
        }
    }
    // A partition that was being made just now may have come to rest on nodes outside the core.
    let is_excused = |world: &World, hash| {
        world.checker.lineage.iter().skip(known_before).any(|known| {
            known.fate == Fate::Opened
                && known.partition.range.contains(hash)
                && !holds_majority(&core, &known.group, world)
        })
    };
    let healed_at = world.now();
    for late in late_writes(world, workload, RESUME_WITHIN, random)? {
        let is_excused = is_excused(world, world.checker.history[late].reading.van.hash());
        require!(Majority, is_excused, "{late} is not answered 5 s after {core:?} were healed");
    }
    for slot in steady.map_or(0..0, |_| 0..world.checker.topic.slots().count()) {
        let has_saved = |world: &World| world.checker.topic.has_saved(slot, steady, healed_at);
        let has_saved = world.run_until((healed_at + RESUME_WITHIN) - world.now(), has_saved)?;
        let is_excused = is_excused(world, world.checker.topic.slots().range(slot).first());
        require!(
            Majority,
            has_saved || is_excused,
            "slot {slot} takes nothing 5 s after {core:?} were healed"
        );
    }
    Ok(Some(core))
}

/// The same demand, of the cluster as it is.
pub(super) fn demand_writes_now(
    world: &mut World,
    workload: &Workload,
    within: Duration,
    random: &mut Random,
) -> Checked {
    let late = late_writes(world, workload, within, random)?;
    require!(Majority, late.is_empty(), "{late:?} are not answered 5 s after a machine was lost");
    Ok(())
}

/// Writes for every van, and names the writes that are not answered in time.
pub(super) fn late_writes(
    world: &mut World,
    workload: &Workload,
    within: Duration,
    random: &mut Random,
) -> Checked<Vec<WriteId>> {
    // Old producers have records in doubt and stale routes to get over. A new one has only the seeds.
    let newcomers = world.add_gateway(workload.streams, PoolOptions::default(), None);
    let backlog_bytes: usize =
        world.unanswered().map(|id| world.checker.history[id].reading.padding_bytes).sum();
    let (mut timed, mut queued) = (Vec::new(), Vec::new());
    for van in (0..workload.vans).map(Van) {
        timed.extend(world.write(*random.one_of(&newcomers), van, None));
        let veterans = if backlog_bytes < MAX_BACKLOG_BYTES { &mut timed } else { &mut queued };
        veterans.extend(world.write(*random.one_of(&workload.producers), van, None));
    }
    let is_open = |world: &World, id: &WriteId| world.answer(*id).is_none();
    world.run_until(within, |world| !timed.iter().any(|id| is_open(world, id)))?;
    timed.retain(|id| is_open(world, id));
    // Behind a backlog a write may take longer, but only while the backlog keeps shrinking.
    while queued.iter().any(|id| is_open(world, id)) {
        let backlog = world.unanswered().count();
        if !world.run_until(RESUME_WITHIN, |world| world.unanswered().count() < backlog)? {
            break;
        }
    }
    Ok(timed.into_iter().chain(queued.into_iter().filter(|id| is_open(world, id))).collect())
}

/// Nodes that hold a majority of every group and one of the clients' `seeds`, and of which none could be spared.
fn choose_core(
    world: &World,
    spoilt: &[usize],
    seeds: usize,
    random: &mut Random,
) -> Option<BTreeSet<usize>> {
    let needs = Needs::of(world);
    let is_enough = |core: &BTreeSet<usize>| {
        // A node that stopped while a member was away has named another, which it must meet again.
        let is_inside = |witness| world.node_of(witness).is_some_and(|node| core.contains(&node));
        core.first().is_some_and(|first| *first < seeds)
            && core.iter().all(|node| world.unmet_witnesses(*node).all(is_inside))
            && needs.are_met_by(core, world)
    };
    let mut candidates: Vec<_> = world.nodes().filter(|node| !spoilt.contains(node)).collect();
    candidates.shuffle(random);
    let mut core = Some(candidates.iter().copied().collect()).filter(is_enough)?;
    for node in candidates {
        core.remove(&node);
        if !is_enough(&core) {
            core.insert(node);
        }
    }
    Some(core)
}

/// What a write or a reader might need, as things stand.
pub(super) struct Needs {
    groups: Vec<Vec<NodeId>>,
    /// For each sealed file that is being moved, the holders that have it so far. A record in doubt must ask one.
    copies: Vec<Vec<usize>>,
}

impl Needs {
    pub fn of(world: &World) -> Self {
        let moved = world.checker.lineage.iter().filter(|known| known.partition.replicas != known.group);
        let copies = moved.map(|known| world.holders_with_file(known.partition.id));
        Self { groups: groups(world), copies: copies.filter(|nodes| !nodes.is_empty()).collect() }
    }

    pub fn are_met_by(&self, core: &BTreeSet<usize>, world: &World) -> bool {
        self.groups.iter().all(|group| holds_majority(core, group, world))
            && self.copies.iter().all(|nodes| nodes.iter().any(|node| core.contains(node)))
    }
}

/// Writes need no coordinator, so the core is chosen without them. Their votes follow the metadata group's, but later.
pub(super) fn holds_coordinators(core: &BTreeSet<usize>, world: &World) -> bool {
    let shards = (0..world.map().coordinator_shards().len() as u32).map(LogId::CoordinatorShard);
    let mut electorates = shards.flat_map(|shard| world.checker.agreement.electorates(shard));
    electorates.all(|voters| holds_majority(core, voters, world))
}

fn holds_majority(core: &BTreeSet<usize>, group: &[NodeId], world: &World) -> bool {
    let inside = group.iter().filter(|id| world.node_of(**id).is_some_and(|node| core.contains(&node)));
    inside.count() > group.len() / 2
}

/// The members of every group that a write might need. Where they are changing, both old and new count.
fn groups(world: &World) -> Vec<Vec<NodeId>> {
    let alive =
        world.checker.lineage.iter().filter(|known| matches!(known.fate, Fate::Reserved | Fate::Opened));
    let mut groups: Vec<_> = alive.map(|known| known.partition.replicas.clone()).collect();
    groups.push(world.map().voters().to_vec());
    for voters in world.checker.agreement.electorates(LogId::Metadata) {
        // On the way from old to new, a newcomer votes beside the one that it replaces.
        let newcomers = world.map().voters().iter().filter(|wanted| !voters.contains(wanted));
        groups.extend(newcomers.map(|newcomer| [voters.as_slice(), &[*newcomer]].concat()));
        groups.push(voters.clone());
    }
    groups
}

fn break_node(world: &mut World, node: usize, random: &mut Random) {
    let host = [Host::Node(node)];
    let mut others: Vec<_> = world.nodes().map(Host::Node).filter(|other| *other != host[0]).collect();
    // A node that reaches only some of the others can keep a lead that the rest cannot use.
    if random.chance(0.4) {
        others.retain(|_| random.random());
    }
    match random.random_range(0..7) {
        0 => world.kill(node),
        1 => world.cut_power(node),
        2 => world.pause(host[0]),
        3 => world.cut(&host, &others),
        4 => world.cut_one_way(&host, &others),
        5 => world.stall_disk(node, RESUME_WITHIN),
        _ => world.cut_one_way(&others, &host),
    }
}
