//! Which of a topic's sealed partitions are due a round.
//!
//! Partitions whose hashes overlap, directly or through others, make a *family*. No key is in two families, so each has
//! rounds of its own.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::{BootId, NodeId, Offset, PartitionId, RangeMap, Retention, Stream, Timestamp};

use crate::controller::archiving::local_retention;
use crate::controller::liveness::Fitness;
use crate::controller::survey::Survey;
use crate::map::{Entry, Lineage};
use crate::{Capacity, Map, Round, Sealed, Target};

/// An absorbed partition can no longer tell producers what it saved, so each stays for so many lingers after its seal.
const LINGERS_BEFORE_ABSORBING: u32 = 30;
/// Each fetch leaves an object in the store until the next real round. A disk that keeps filling must not add them for ever.
const MOST_FETCHES: usize = 4;

/// What a fetch leaves free of so much room. That is well short of where a disk has its files released again, which on a small one is a third.
fn spared_bytes(room_bytes: u64) -> u64 {
    (room_bytes / 5).max((room_bytes / 2).min(1 << 30))
}
/// So many partitions that could be absorbed are worth a round by themselves.
const ABSORBED_FOR_A_ROUND: usize = 16;

struct Topic<'a> {
    survey: &'a Survey<'a>,
    stream: &'a Stream,
    /// A page of the map never changes, so its records stay, and so must the tombstones that follow them.
    has_paged_records: bool,
    /// The hashes for which an object has the tables. An older one has none, and a restore rebuilds them from its records.
    has_stored_tables: RangeMap<bool>,
    steady_time: Timestamp,
}

/// The rounds that are due, with no workers yet, each after the seal of the partition that has waited longest for it.
pub(super) fn due(survey: &Survey, lineage: &Lineage, steady_time: Timestamp) -> Vec<(Timestamp, Round)> {
    let (map, stream) = (survey.map, &lineage.stream);
    if !stream.settings.added.compaction.is_on || stream.hash.slots().is_none() {
        return Vec::new();
    }
    let entries =
        lineage.sealed().filter_map(|id| map.entry(id)).filter(|_| has_objects_without_tables(map, lineage));
    let with_tables = entries.filter(|it| it.is_archived && map.has_whole_tables(&it.partition));
    let has_stored_tables = with_tables.map(|it| it.partition.range).collect();
    let has_paged_records = lineage.pages.iter().any(|it| it.bytes > 0);
    let topic = Topic { survey, stream, has_paged_records, has_stored_tables, steady_time };
    let running = map.rounds().values().filter(|round| round.stream == stream.id);
    let busy = BTreeSet::from_iter(running.flat_map(Round::partitions).map(|it| it.id));
    // Partitions that share a hash follow each other in id order. None is ready unless all its ancestors are.
    let mut held_up = RangeMap::<bool>::default();
    let ready = lineage.all().filter_map(|id| map.entry(id)).filter(|entry| {
        let range = entry.partition.range;
        let is_ready = held_up.ranges_within(range).next().is_none()
            && !busy.contains(&entry.partition.id)
            && topic.is_ready(entry);
        if !is_ready {
            held_up.set(range, true);
        }
        is_ready
    });
    families(ready.collect())
        .iter()
        .filter_map(|family| topic.round(family).or_else(|| topic.fetch(family)))
        .filter(|it| map.stands(&it.1))
        .collect()
}

/// Whether a topic has partitions from before objects had tables.
pub(super) fn has_objects_without_tables(map: &Map, lineage: &Lineage) -> bool {
    map.store_url().is_some() && lineage.all().next().is_some_and(|id| map.may_lack_tables(id))
}

/// Each is in id order.
fn families(mut entries: Vec<&Entry>) -> Vec<Vec<&Entry>> {
    entries.sort_by_key(|it| it.partition.range.first());
    let (mut families, mut reached) = (Vec::<Vec<&Entry>>::new(), None);
    for entry in entries {
        match families.last_mut().filter(|_| reached >= Some(entry.partition.range.first())) {
            Some(family) => family.push(entry),
            None => families.push(vec![entry]),
        }
        reached = reached.max(Some(entry.partition.range.last()));
    }
    families.iter_mut().for_each(|family| family.sort_by_key(|it| it.partition.id));
    families
}

fn sealed(Entry { partition, .. }: &Entry) -> Sealed {
    Sealed {
        id: partition.id,
        range: partition.range,
        ending: partition.ending.expect("only sealed partitions are ready"),
    }
}

impl Topic<'_> {
    fn is_ready(&self, entry: &Entry) -> bool {
        let Survey { now, map, liveness, .. } = *self.survey;
        // One that a forced seal or a restore has emptied has no log, and there is nothing to read in it.
        let has_no_log = entry.partition.ending.is_some_and(|it| it.position.index == 0);
        let has_file = |node: &NodeId| liveness.has_file(now, map, *node, entry);
        let may_lack_tables = map.store_url().is_some() && map.may_lack_tables(entry.partition.id);
        entry.partition.ending.is_some()
            && map.steady_age(map.last_seal(entry)) >= self.stream.settings.added.compaction.min_lag
            && (entry.is_archived || map.store_url().is_none())
            && (!may_lack_tables || self.has_stored_tables.lowest(entry.partition.range))
            && (has_no_log || entry.partition.replicas.iter().all(has_file))
    }

    /// The first of a partition's offsets that has never been a source, if it has one.
    fn first_dirty(&self, entry: &Entry) -> Option<Offset> {
        let clean =
            self.survey.map.clean_below(self.stream.id).map_or(0, |it| it.lowest(entry.partition.range));
        Some(clean.max(entry.partition.start)).filter(|first| *first < sealed(entry).ending.offset)
    }

    /// An estimate, which takes all its offsets to weigh the same.
    fn dirty_bytes(&self, entry: &Entry) -> f64 {
        let (start, end) = (entry.partition.start, sealed(entry).ending.offset);
        self.first_dirty(entry)
            .map_or(0.0, |first| entry.bytes() as f64 * (end - first) as f64 / (end - start) as f64)
    }

    fn is_dirty_enough(&self, family: &[&Entry]) -> bool {
        let settings = &self.stream.settings.added.compaction;
        let dirty: f64 = family.iter().map(|it| self.dirty_bytes(it)).sum();
        let all: f64 = family.iter().map(|it| it.bytes() as f64).sum();
        let is_overdue = |it: &&Entry| {
            settings.max_lag.is_some_and(|lag| self.survey.time.latest - it.opened_at >= lag)
                && self.first_dirty(it).is_some()
        };
        dirty.ceil() >= all * settings.dirty_ratio || family.iter().any(is_overdue)
    }

    fn round(&self, family: &[&Entry]) -> Option<(Timestamp, Round)> {
        let takes_sources = self.is_dirty_enough(family);
        let dirty = family
            .iter()
            .filter(|_| takes_sources)
            .filter_map(|it| Some((sealed(it), self.first_dirty(it)?)));
        let sources = Vec::from_iter(dirty);
        let mut last_source = RangeMap::<PartitionId>::default();
        sources.iter().for_each(|(source, _)| last_source.set(source.range, source.id));
        let mut targets = self.targets(family);
        // A commit marker goes only once its worker has seen that no earlier record names its transaction.
        if self.survey.map.knows_of_transactions(Some(self.stream.id)) {
            for spent in targets.iter().filter(|it| it.drops_tombstones_below > 0).flat_map(|it| &it.members)
            {
                last_source.update(spent.range, |last| *last = spent.id.max(*last));
            }
        }
        let may_be_superseded =
            |it: &Sealed| it.ending.bytes > 0 && last_source.within(it.range).any(|(_, last)| *last >= it.id);
        targets.retain(|it| {
            it.members.len() > 1 || it.drops_tombstones_below > 0 || it.members.iter().any(may_be_superseded)
        });
        let absorbed: usize = targets.iter().map(|it| it.members.len() - 1).sum();
        let is_due = !sources.is_empty()
            || absorbed >= ABSORBED_FOR_A_ROUND
            || targets.iter().any(|it| it.drops_tombstones_below > 0);
        self.round_of(sources, targets).filter(|_| is_due)
    }

    /// A restore, a drain or a full disk has released some of a topic that nodes are to keep, so that their backups are whole.
    fn fetch(&self, family: &[&Entry]) -> Option<(Timestamp, Round)> {
        let Survey { now, map, liveness, policy, .. } = *self.survey;
        if !map.is_archiving() || local_retention(self.survey, &self.stream.settings).is_some() {
            return None;
        }
        let (mut targets, mut bytes) = (Vec::new(), 0);
        let may_fetch = |it: &Entry| map.fetched_from(it.partition.id).len() < MOST_FETCHES;
        for entry in family.iter().filter(|it| it.is_released() && it.bytes() > 0 && may_fetch(it)) {
            let has_room = |node: &NodeId| {
                liveness.latest(now, map, *node).is_some_and(|heard| {
                    let Capacity { free_bytes, used_bytes, .. } = heard.report.capacity;
                    let spared = spared_bytes(free_bytes.saturating_add(used_bytes));
                    !heard.report.disk_filling
                        && free_bytes.saturating_sub(2 * (bytes + entry.bytes())) >= spared
                })
            };
            let holders = self.holders(entry);
            if bytes < policy.max_copy_bytes && holders.iter().all(has_room) {
                bytes += entry.bytes();
                targets.push(Target { members: vec![sealed(entry)], holders, drops_tombstones_below: 0 });
            }
        }
        self.round_of(Vec::new(), targets)
    }

    fn round_of(&self, sources: Vec<(Sealed, Offset)>, targets: Vec<Target>) -> Option<(Timestamp, Round)> {
        let can_hold = |node: &NodeId| self.survey.fitness(*node) <= Fitness::Slow;
        if !targets.iter().flat_map(|it| &it.holders).all(can_hold) {
            return None;
        }
        let oldest = sources.first().map(|(it, _)| it.id).or(targets.first().map(Target::id))?;
        let round = Round {
            stream: self.stream.id,
            settings: self.stream.settings.added.compaction,
            worker: NodeId(0),
            boot: BootId(0),
            sources,
            targets,
            attempt: None,
            outcome: None,
        };
        Some((self.survey.map.entry(oldest)?.sealed_at, round))
    }

    /// The whole family, in runs that could each be one file.
    fn targets(&self, family: &[&Entry]) -> Vec<Target> {
        let Survey { map, policy, time, .. } = *self.survey;
        let settings = &self.stream.settings;
        // Retention deletes whole partitions, and bounds their number by itself.
        let is_settled = |it: &Entry| {
            settings.retention == Retention::default()
                && time.earliest - it.sealed_at >= policy.linger * LINGERS_BEFORE_ABSORBING
        };
        // The last member of each run, with the run's place and size.
        let (mut targets, mut ends) =
            (Vec::<Target>::new(), BTreeMap::<PartitionId, (&Entry, usize, u64)>::new());
        for entry in family {
            let before = entry.partition.parents.first().and_then(|parent| ends.remove(parent));
            let joined = before.filter(|(parent, place, bytes)| {
                bytes + entry.bytes() <= settings.roll_bytes
                    && is_settled(entry)
                    && map.are_enough_for(entry, &targets[*place].holders)
                    && map.may_absorb(&parent.partition, &entry.partition)
            });
            let (place, bytes) = joined.map_or((targets.len(), 0), |(_, place, bytes)| (place, bytes));
            if joined.is_none() {
                targets.push(Target {
                    members: Vec::new(),
                    holders: self.holders(entry),
                    drops_tombstones_below: 0,
                });
            }
            let target = &mut targets[place];
            target.members.push(sealed(entry));
            target.drops_tombstones_below = target.drops_tombstones_below.max(self.spent_tombstones(entry));
            ends.insert(entry.partition.id, (entry, place, bytes + entry.bytes()));
        }
        targets.into_iter().flat_map(|it| self.unless_it_only_adds_empties(it)).collect()
    }

    /// Only its ending tells a node which generation a file is. So a partition absorbs none unless that moves its end.
    fn unless_it_only_adds_empties(&self, target: Target) -> Vec<Target> {
        if target.members.iter().any(|it| it.ending.offset > target.members[0].ending.offset) {
            return vec![target];
        }
        let alone = |entry| Target {
            members: vec![sealed(entry)],
            holders: self.holders(entry),
            drops_tombstones_below: self.spent_tombstones(entry),
        };
        target.members.iter().filter_map(|it| self.survey.map.entry(it.id)).map(alone).collect()
    }

    /// The offset below which a partition's tombstones have had their time.
    fn spent_tombstones(&self, entry: &Entry) -> Offset {
        let life = self.stream.settings.added.compaction.tombstone_life;
        let may_go = !self.has_paged_records && self.survey.map.unheard_settings(self.stream.id).is_none();
        let tombstones = self.survey.map.tombstones(entry.partition.id).filter(|_| may_go);
        tombstones.filter(|it| self.steady_time - it.since >= life).map_or(0, |it| it.below)
    }

    /// A released partition's next generation is on the nodes of an open one, until it is released in its turn.
    fn holders(&self, entry: &Entry) -> Vec<NodeId> {
        let open = self.survey.map.open_at(self.stream.id, entry.partition.range.first());
        open.filter(|_| entry.is_released()).unwrap_or(&entry.partition).replicas.clone()
    }
}
