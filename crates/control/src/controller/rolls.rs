//! When an open partition must roll: its replicas are in the wrong place, or it has grown too big or old.

use std::collections::BTreeSet;

use tidelog_protocol::wire::Reshard;
use tidelog_protocol::{Intent, LogId, NodeId, Partition, PartitionId, StreamSettings, Timestamp};

use super::liveness::Fitness;
use super::placement::Placer;
use super::repair_pace::RepairPace;
use super::retention::{self, has_slot_ends};
use super::spread::Candidates;
use super::survey::{Survey, Wish};
use crate::map::{Entry, Lineage};
use crate::{Map, Standing};

/// Retention deletes whole partitions, so it overshoots its limits by one part in this many.
pub(super) const RETENTION_STEPS: u32 = 4;
/// Retention by size does not cut files smaller than this.
const SMALLEST_CUT_BYTES: u64 = 16 << 10;
/// A roll sheds only the producers that have gone. If all are alive it gains nothing, so it must not come often.
const RESTS_BETWEEN_SHEDDINGS: u32 = 3;
/// No more of a stream's oldest partitions than this are looked at in a tick.
const MAX_OLDEST: usize = 1024;
const MAX_ANCESTORS: usize = 32;

/// What placement could offer a child.
struct Supply {
    fit: usize,
    /// The fit nodes and the slow ones, which are still better than a dead one.
    usable: usize,
    steady: Candidates,
}

impl Supply {
    /// It counts nodes, or else machines, each of which is as good as its best node.
    fn new(survey: &Survey, placer: &Placer, by_machine: bool) -> Self {
        let at_least =
            |fitness| placer.hosts().iter().filter(move |it| it.fitness <= fitness).map(|it| it.id);
        let count = |fitness| match by_machine {
            true => at_least(fitness).map(|id| survey.machine(id)).collect::<BTreeSet<_>>().len(),
            false => at_least(fitness).count(),
        };
        let steady = survey.sites().candidates(at_least(Fitness::Fit).filter(|id| survey.is_steady(*id)));
        Self { fit: count(Fitness::Fit), usable: count(Fitness::Slow), steady }
    }
}

/// The rolls that are due, repairs first. While it `is_frugal`, no stream has more than it would by default.
pub(super) fn wishes(survey: &Survey, placer: &Placer, pace: &mut RepairPace, is_frugal: bool) -> Vec<Wish> {
    let [nodes, machines] = [false, true].map(|by_machine| Supply::new(survey, placer, by_machine));
    let (mut repairs, mut cuts) = (Vec::new(), Vec::new());
    pace.tick(survey);
    let holding_back = retention::holding_back(survey);
    for lineage in survey.map.lineages() {
        let (stream, settings) = (lineage.stream.id, &lineage.stream.settings);
        let frugal = is_frugal.then(|| frugal(settings));
        let (wanted, settings) = (settings.replicas.into(), frugal.as_ref().unwrap_or(settings));
        let supply = if survey.has_machines_for(wanted) { &machines } else { &nodes };
        let next_to_expire = next_to_expire(survey, lineage);
        let open = lineage.open().filter_map(|id| survey.map.entry(id));
        for entry in open.filter(|entry| survey.may_roll(&entry.partition)) {
            let wish = |reason| Wish { stream, reshard: Reshard::Roll(entry.partition.id), reason };
            match misplaced(survey, &entry.partition, wanted, supply) {
                Some(_) if !pace.admits(survey, &entry.partition) => {}
                Some(reason) => repairs.push(wish(reason)),
                None if has_laggard(survey, &entry.partition, wanted, supply) && pace.admits_one() => {
                    repairs.push(wish("its replica on a slow node is falling behind".into()))
                }
                None => cuts.extend(
                    outgrown(survey, entry, settings, lineage.open().len())
                        .or_else(|| super::compaction::reason_to_roll(survey, entry, settings))
                        .or_else(|| outlives_its_keys(survey, entry, next_to_expire))
                        .or_else(|| {
                            (holding_back.contains(&entry.partition.id)
                                && is_worth_a_roll(survey, &entry.partition))
                            .then(|| "history that is due to be deleted has the only copy of its keys".into())
                        })
                        .map(wish),
                ),
            }
        }
    }
    repairs.extend(cuts);
    repairs
}

fn frugal(settings: &StreamSettings) -> StreamSettings {
    let usual = StreamSettings::default();
    let roll_bytes = settings.roll_bytes.max(usual.roll_bytes);
    StreamSettings { roll_bytes, roll_age: None, retention: settings.retention, ..usual }
}

/// The reshards that writes are waiting for, and whose children would now be put on fitter nodes, or on their parent's.
pub(super) fn misplaced_intents<'a>(
    survey: &'a Survey,
    placer: &'a Placer,
) -> impl Iterator<Item = &'a Intent> {
    let is_fit = move |node: &NodeId| survey.fitness(*node) == Fitness::Fit;
    let could_be_better = move |replicas: &[NodeId]| {
        !replicas.iter().all(is_fit) && {
            let fit = survey.map.nodes().map(|node| node.member.id).filter(is_fit);
            fit.map(|id| survey.machine(id)).collect::<BTreeSet<_>>().len() >= replicas.len()
        }
    };
    // No more than a third of the nodes are ever called slow, so some that count as fit may have stalled.
    let can_sync = move |replicas: &[NodeId]| {
        let heard = replicas.iter().filter_map(|node| survey.liveness.latest(survey.now, survey.map, *node));
        2 * heard.filter(|it| !it.report.has_stalled_disk()).count() > replicas.len()
    };
    // The roll that follows keeps these replicas, so it is not given up for the same reason.
    let is_better_in_place = move |parent: &Partition, child: &[NodeId]| {
        !can_sync(child) && can_sync(&parent.replicas) && placer.can_keep_replicas(survey, parent)
    };
    survey.map.intents().filter(move |intent| {
        let waiting =
            intent.parents().filter(|id| survey.fresh_load(*id).is_some() && survey.map.must_roll(*id));
        let is_misplaced = |parent: &Entry| {
            let mut children = intent.children.iter().map(|child| &child.replicas[..]);
            children.any(|child| could_be_better(child) || is_better_in_place(&parent.partition, child))
        };
        waiting.filter_map(|id| survey.map.entry(id)).any(is_misplaced)
            && survey.agenda.has_lingered(survey.now, intent.id)
    })
}

/// Why a child would be better placed. A bad replica is no reason while there is no better node.
fn misplaced(survey: &Survey, partition: &Partition, wanted: usize, supply: &Supply) -> Option<String> {
    let replicas = &partition.replicas;
    // A slow follower holds up no commit while the fit ones are a majority.
    let bears_slowness = survey.liveness.quarantine.is_busy()
        && 2 * replicas.iter().filter(|node| survey.fitness(**node) == Fitness::Fit).count() > replicas.len();
    let fitness_of = |node: NodeId| match survey.fitness_to_follow(node) {
        Fitness::Slow if bears_slowness => Fitness::Fit,
        fitness => fitness,
    };
    let at_least = |fitness| replicas.iter().filter(|node| fitness_of(**node) <= fitness).count();
    let (fit, usable) = (at_least(Fitness::Fit), at_least(Fitness::Slow));
    let complaint_below = |fitness| {
        replicas.iter().filter(|it| fitness_of(**it) > fitness).find_map(|it| complaint(survey, *it))
    };
    let is_doubled = |n: usize| !survey.may_join(replicas[n], &replicas[..n], wanted);
    let has_just_filled = |node: &NodeId| survey.liveness.has_just_filled(survey.now, survey.map, *node);
    // A zone's disks fill together, and the child would be put on the next of them.
    if replicas.iter().any(has_just_filled) && survey.has_majority(replicas) {
        None
    } else if replicas.len() != wanted && supply.usable >= wanted {
        Some(format!("it has {} replicas, and its stream wants {wanted}", replicas.len()))
    } else if fit < wanted.min(supply.fit) {
        complaint_below(Fitness::Fit)
    } else if usable < wanted.min(supply.usable) {
        complaint_below(Fitness::Slow)
    } else if supply.fit >= wanted && (1..replicas.len()).any(is_doubled) {
        Some("its replicas share a machine, and another machine has room".into())
    } else {
        let shared = survey.sites().needlessly_shared(replicas, &supply.steady).filter(|_| fit == wanted)?;
        Some(format!("its replicas share {shared}, and another has room"))
    }
}

/// Whether a slow node that has no other work still cannot follow it. If another replica were lost, its writes would wait until that one had caught up.
fn has_laggard(survey: &Survey, partition: &Partition, wanted: usize, supply: &Supply) -> bool {
    let lags = |node: &NodeId| {
        let leader = survey.loads.get(partition.id).and_then(|it| it.leader);
        let heard = leader.and_then(|it| survey.liveness.latest(survey.now, survey.map, it));
        heard.is_some_and(|it| it.still_lagging.contains(&(LogId::Partition(partition.id), *node)))
    };
    let is_slow = |node: &&NodeId| survey.fitness_to_follow(**node) == Fitness::Slow;
    supply.fit >= wanted && partition.replicas.iter().filter(is_slow).any(lags)
}

fn complaint(survey: &Survey, node: NodeId) -> Option<String> {
    let trouble = match survey.fitness(node) {
        Fitness::Fit | Fitness::Down => return None,
        Fitness::Slow => "is slow",
        Fitness::Draining => "is draining",
        Fitness::Full => "has a full disk",
        Fitness::Gone => "is gone",
    };
    Some(format!("its replica on {} {trouble}", survey.map.member(node)?.address))
}

fn outgrown(survey: &Survey, entry: &Entry, settings: &StreamSettings, siblings: usize) -> Option<String> {
    let load = survey.fresh_load(entry.partition.id)?;
    // One that a fast clock has dated would otherwise stay young, and keep its records from retention.
    let age = (survey.time.latest - entry.opened_at).max(entry.opened_at - survey.time.latest);
    let is_too_old = |limit| load.total_bytes > 0 && age >= survey.policy.rest.max(limit / RETENTION_STEPS);
    let is_too_big = |limit: u64| {
        let step = limit / u64::from(RETENTION_STEPS) / siblings as u64;
        age >= survey.policy.rest && load.total_bytes >= step.max(SMALLEST_CUT_BYTES)
    };
    let is_stuck_beside_a_store = survey.map.store_url().is_some()
        && load.total_bytes > 0
        && age >= survey.policy.rest
        && survey.is_out_of_room(entry.partition.id);
    if load.total_bytes >= settings.roll_bytes {
        Some(format!("it holds {} bytes", load.total_bytes))
    } else if survey.map.must_roll(entry.partition.id) {
        Some("it is an older release's, and takes no more records".into())
    } else if load.is_beyond_repair {
        Some("every copy is damaged, and no reader would reach its later records".into())
    } else if load.producers >= survey.policy.max_producers {
        Some(format!("its producer table holds {} sessions", load.producers))
    } else if load.crowds_a_node && age >= survey.policy.rest * RESTS_BETWEEN_SHEDDINGS {
        Some(format!(
            "a node is short of memory for its {} sessions, or a clock has gone back",
            load.producers
        ))
    } else if settings.roll_age.is_some_and(|limit| load.total_bytes > 0 && age >= limit) {
        Some(format!("it is {} s old", age.as_secs()))
    } else if is_stuck_beside_a_store {
        Some("its disks are full, and the object store takes only what is sealed".into())
    } else if settings.retention.age.is_some_and(is_too_old) {
        Some(format!("it is {} s old, and retention deletes only what is sealed", age.as_secs()))
    } else if settings.retention.bytes.is_some_and(is_too_big) {
        Some(format!("it holds {} bytes, and retention deletes only what is sealed", load.total_bytes))
    } else {
        None
    }
}

/// With a store, what was sealed up to this time is the next that retention will take.
fn next_to_expire(survey: &Survey, lineage: &Lineage) -> Option<Timestamp> {
    let (map, settings) = (survey.map, &lineage.stream.settings);
    let retention = settings.retention;
    let by_size = |limit: u64| {
        let pages = lineage.pages.iter().map(|page| (page.last_sealed_at, page.retained_bytes(settings)));
        let entries = lineage
            .sealed()
            .filter_map(|id| map.entry(id))
            .map(|it| (it.sealed_at, it.retained_bytes(settings)));
        let (mut bytes, mut oldest) = (0, None);
        for (sealed_at, size) in pages.chain(entries).take(MAX_OLDEST) {
            (bytes, oldest) = (bytes + size, Some(sealed_at).filter(|it| *it <= survey.time.earliest));
            if bytes > limit / u64::from(RETENTION_STEPS) {
                break;
            }
        }
        oldest
    };
    map.archives_key_tables().then_some(())?;
    let by_size = retention.bytes.filter(|limit| map.retained_bytes(lineage) > limit / 2).and_then(by_size);
    let due = by_size.max(retention.age.map(|age| survey.time.earliest - age / 2))?;
    // One that has only keys stays until later records expire, so a stream that is all quiet does not roll again.
    let mut latest = lineage.sealed().rev().take(MAX_OLDEST).filter_map(|id| map.entry(id));
    let last_records = latest.find(|it| it.bytes() > 0).map(|it| it.sealed_at);
    Some(due.min(
        last_records.or(lineage.pages.iter().rfind(|page| page.bytes > 0).map(|page| page.last_sealed_at))?,
    ))
}

/// A restore takes the keys of an open partition from its parents' objects. So a quiet one must store them anew before those go.
fn outlives_its_keys(survey: &Survey, entry: &Entry, next_to_expire: Option<Timestamp>) -> Option<String> {
    let id = entry.partition.id;
    let has_keys = (survey.fresh_load(id)?.key_table_fullness > 0.0 || has_slot_ends(survey.map, id))
        && !entry.partition.parents.is_empty();
    let is_at_risk =
        next_to_expire.is_some_and(|it| entry.opened_at <= it) || has_lost_its_table(survey.map, entry);
    let is_due = is_at_risk && survey.time.earliest - entry.opened_at >= survey.policy.rest;
    (has_keys && is_due).then(|| "retention is about to delete the last object that has its keys".into())
}

/// Whether retention has already taken an ancestor whose table a restore would read. One that has no log has none.
fn has_lost_its_table(map: &Map, entry: &Entry) -> bool {
    if !map.archives_key_tables() {
        return false;
    }
    let (mut ancestors, mut next) = (entry.partition.parents.clone(), 0);
    while let Some(&id) = ancestors.get(next).filter(|_| next < MAX_ANCESTORS) {
        match map.standing(id) {
            Standing::Gone => return true,
            Standing::Sealed(it) if it.ending.is_some_and(|end| end.position.index == 0) => {
                ancestors.extend(&it.parents)
            }
            _ => {}
        }
        next += 1;
    }
    false
}

/// Whether a roll of an open partition would store tables that no sealed parent has yet, and is not known to be in vain.
pub(super) fn is_worth_a_roll(&Survey { now, map, liveness, .. }: &Survey, open: &Partition) -> bool {
    let mut heard = open.replicas.iter().filter_map(|node| liveness.latest(now, map, *node));
    let is_on_its_way = |id: &PartitionId| {
        map.entry(*id).is_some_and(|it| !it.is_archived && map.has_whole_tables(&it.partition))
    };
    !heard.any(|it| it.report.waits.iter().any(|wait| wait.heir == open.id))
        && (map.is_heir(open) || !open.parents.iter().any(is_on_its_way))
}
