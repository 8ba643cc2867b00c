//! Making a new cluster's first map from the last one of a cluster that is gone.
//!
//! It is a [forced seal](super::force_seal) of everything that the store lacks. Such a partition keeps its place in
//! the lineage and loses its records, and so does all that follows it, so that each key keeps a prefix. Fresh
//! partitions then open over the same hashes.
//!
//! The old cluster may have gone on for days past a sealed partition that had lost every copy. So an operator must choose, and may
//! accept gaps: each sealed partition that the store lacks is then given up alone.
//!
//! The old cluster went on after its last catalogue, and may be running still. So offsets, ids, attempts and
//! groups' fences all jump by at least [`JUMP`]: none is used twice, and old checkpoints stay valid.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidelog_protocol::wire::{AfterGaps, Bootstrap, Commits, Loss, NewNode, RestoreAs, RestoreOptions};
use tidelog_protocol::{Ending, Intent, NodeId, Numbered, PartitionId, Timestamp, marks};

use super::salvage::{Completeness, Folder, Salvage, Salvaged};
use crate::Applied;
use crate::map::reshard::participants;
use crate::map::{Disruption, Entry, Fate, Map, Object, Place, Standing};

/// More than a cluster uses of any of those in years.
pub const JUMP: u64 = 1 << 40;

/// What a restored cluster starts with besides its map.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Inheritance {
    /// Every fence that earlier clusters gave to a group's member is below this.
    pub first_fence: u64,
    /// The groups, until every shard has taken them in. All copies of the map share them.
    pub commits: Arc<Commits>,
}

/// The longest start of a sealed partition that has been salvaged, from folders that are older than its seal.
fn stored_start(entry: &Entry, logs: &[&Salvaged]) -> Option<(Ending, Object)> {
    let (start, real) = (entry.partition.start, entry.partition.ending?);
    let is_a_start = |log: &&&Salvaged| {
        log.remains.start == Some(start)
            && (start + 1..real.offset).contains(&log.remains.ending.offset)
            && (log.tail_records() == 0 || crate::leads_to(&log.remains, &real))
    };
    let starts = logs.iter().filter(is_a_start).filter_map(|log| Some((log.remains.ending, log.object?)));
    starts.max_by_key(|(ending, _)| ending.offset)
}

/// What a restore has the records from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Source {
    /// The archive, and perhaps parts of the shipped logs.
    #[default]
    Store,
    /// The archive, and all the logs of a whole cut.
    WholeCut,
    /// Nodes' folders too.
    Folders,
}

/// A map that has been restored: its last partition and attempt, and the children of the reshards that were rolled back.
pub type RestoredFrom = (PartitionId, crate::map::Attempt, Vec<PartitionId>);

impl Map {
    /// The first map of the cluster `bootstrap`, which has these `nodes` too, and where the old one's history breaks off.
    pub fn restored(
        mut self,
        (bootstrap, nodes): (&Bootstrap, &[NewNode]),
        (commits, folders, source): (Commits, &[Folder], Source),
        at: Timestamp,
        RestoreOptions { purpose, after_gaps }: RestoreOptions,
    ) -> (Self, Vec<Loss>) {
        let applied = &mut Applied::default();
        let (salvage, intents) = (Salvage::new(&self, folders), self.intents().cloned().collect::<Vec<_>>());
        let (of_the_cluster, of_an_heir): (_, fn(Place) -> Disruption) = match source {
            Source::WholeCut if self.has_every_sealed_partition(&salvage) => {
                (Disruption::ClusterRestoredFromACut, Disruption::RestoreFromACut)
            }
            Source::WholeCut | Source::Store => (Disruption::ClusterRestored, Disruption::Restore),
            Source::Folders => (Disruption::ClusterRestored, Disruption::Salvage),
        };
        for intent in &intents {
            let best = participants(intent).filter_map(|id| salvage.logs(id).pop());
            self.settle(intent, &best.map(|it| it.remains).collect::<Vec<_>>(), at, applied);
        }
        // Taken before any partition is emptied, since readers of the old cluster may have got this far.
        let ends =
            self.partitions.values().map(|it| it.partition.ending.map_or(it.partition.start, |it| it.offset));
        let start = ends.max().unwrap_or(0).saturating_add(JUMP);
        let (endings, losses, gaps) =
            self.keep_what_is_stored(&salvage, &intents, after_gaps == AfterGaps::Keep);

        self.forget_the_old_cluster(bootstrap, purpose);
        // Only now has it the new cluster's version.
        if self.has_safeguards() {
            self.note_discontinuity(of_the_cluster, Fate::InDoubt, at);
        }
        gaps.into_iter().for_each(|id| self.note_gap(id, Disruption::GiveUp));
        self.inheritance =
            Inheritance { first_fence: self.inheritance.first_fence + JUMP, commits: commits.into() };
        if self.has_safeguards() {
            self.jump_for_a_restore(at);
        }
        let start = start.max(self.floor(at).unwrap_or(0));
        let mut hosts = self.admit_new_nodes(bootstrap, nodes);
        for (id, ending) in endings {
            let stream = self.entry(id).and_then(|entry| self.stream(entry.partition.stream));
            let count = stream.map_or(1, |it| it.settings.replicas.into()).min(hosts.len());
            let replicas = self.apart(&hosts, count);
            hosts.rotate_left(1.min(count));
            self.succeed(id, &ending, (start, &replicas), at, applied);
        }
        let is_lossless = |it: &&Entry| {
            let name = self.stream(it.partition.stream).map(|stream| &stream.name);
            let mut ours = losses.iter().filter(|loss| Some(&loss.stream) == name);
            self.has_safeguards() && ours.all(|loss| loss.range.intersection(it.partition.range).is_none())
        };
        let open = self.all_open().map(|it| &it.partition);
        let after_older_losses: Vec<_> = open.filter(|it| self.inherits_a_loss(it)).map(|it| it.id).collect();
        self.heirs.lossless = self.all_open().filter(is_lossless).map(|it| it.partition.id).collect();
        let heirs: Vec<_> = self.all_open().map(|it| it.partition.id).collect();
        heirs.into_iter().for_each(|heir| self.note_heir(heir, of_an_heir));
        // Those losses have been noted.
        self.heirs.lossless.retain(|heir| !after_older_losses.contains(heir));
        self.archive.unarchived.clear();
        self.partitions.values_mut().for_each(|it| it.is_archived = it.partition.ending.is_some());
        let planned = intents.iter().flat_map(|it| &it.children).map(|child| child.id);
        let dropped = planned.filter(|id| self.standing(*id) == Standing::Gone).collect();
        if let Some((.., rolled_back)) = self.restored_from.last_mut() {
            *rolled_back = dropped;
        }
        (self, losses)
    }

    /// Puts them in the roster before they have joined, and gives all of the new cluster's nodes, the voters first.
    fn admit_new_nodes(&mut self, bootstrap: &Bootstrap, nodes: &[NewNode]) -> Vec<NodeId> {
        let mut hosts = Vec::from_iter(bootstrap.voters.iter().map(|it| it.id));
        for NewNode { member, zone } in nodes {
            self.roster.admit(member).zone.clone_from(zone);
            hosts.extend((!hosts.contains(&member.id)).then_some(member.id));
        }
        hosts
    }

    /// The first of `hosts`, and the least used of those that share as few zones and machines as may be, `count` in all.
    /// Two on one machine could be a majority that a single disk takes away.
    fn apart(&self, hosts: &[NodeId], count: usize) -> Vec<NodeId> {
        let mut left = Vec::from_iter(hosts.iter().filter_map(|id| self.node(*id)));
        let mut chosen = Vec::from_iter(left.drain(..1.min(count).min(left.len())));
        while chosen.len() < count {
            let cost = |place: &usize| {
                let it = left[*place];
                let in_its_zone = chosen.iter().filter(|other| other.zone == it.zone).count();
                let on_its_machine =
                    chosen.iter().filter(|other| other.member.address.host() == it.member.address.host());
                (in_its_zone, on_its_machine.count(), it.placed.len())
            };
            let Some(best) = (0..left.len()).min_by_key(cost) else { break };
            chosen.push(left.remove(best));
        }
        chosen.iter().map(|it| it.member.id).collect()
    }

    /// A cut has no log of one that was uploaded, and the store may have lost that object.
    fn has_every_sealed_partition(&self, salvage: &Salvage<'_>) -> bool {
        let has_records =
            |it: &&Entry| it.partition.ending.is_some_and(|end| end.offset > it.partition.start);
        let mut unarchived =
            self.partitions.values().map(Box::as_ref).filter(|it| !it.is_archived).filter(has_records);
        unarchived.all(|it| stored(it, &salvage.logs(it.partition.id)).is_some())
    }

    /// Whether the latest discontinuity is a restore that has kept all that the cluster had at one instant.
    pub fn is_restored_from_a_whole_cut(&self) -> bool {
        let last = self.discontinuities().next_back().map(|it| &it.cause);
        matches!(last, Some(Disruption::ClusterRestoredFromACut | Disruption::RestoreFromACut(_)))
    }

    /// How many more records each stream has than in another restore of the same map, if it has any.
    pub fn records_beyond(&self, other: &Self) -> BTreeMap<String, u64> {
        let mut streams = BTreeMap::new();
        for partition in self.partitions.values().map(|it| &it.partition) {
            let theirs = other.entry(partition.id).and_then(|it| it.partition.ending);
            if let Some((ours, theirs)) = partition.ending.zip(theirs)
                && ours.offset > theirs.offset
                && let Some(stream) = self.stream(partition.stream)
            {
                *streams.entry(stream.name.clone()).or_default() += ours.offset - theirs.offset;
            }
        }
        streams
    }

    /// What the cluster's consumer groups start with, if it was restored.
    pub fn inheritance(&self) -> &Inheritance {
        &self.inheritance
    }

    /// Each map that has been restored on the way to this one, from version 3 on.
    pub fn restored_from(&self) -> &[RestoredFrom] {
        &self.restored_from
    }

    /// Takes a [restored](Self::restored) map for its own, if it has none yet.
    pub(in crate::map) fn restore(&mut self, restored: &Self, applied: &mut Applied) {
        if self.bootstrap.is_none() {
            *self = Self { index: self.index, ..restored.clone() };
            self.partitions.values_mut().for_each(|entry| entry.planned_at = self.index);
            if self.version >= tidelog_protocol::Version::FIFTH {
                self.forget_indexes_of_older_logs();
            }
            applied.touched.extend(self.all_open().map(|entry| entry.partition.id));
        }
    }

    /// A restored map dates holders by the old cluster's log, which this one's may take weeks to pass.
    pub(in crate::map) fn forget_indexes_of_older_logs(&mut self) {
        self.partitions
            .values_mut()
            .for_each(|entry| entry.holders_since = entry.holders_since.min(self.index));
        let unheard = self.streams.values_mut().filter_map(|it| it.unheard_settings.as_mut());
        unheard.for_each(|index| *index = self.index.min(*index));
    }

    /// Empties the partitions that cannot be kept. Returns how each open one is to end, and last those that leave gaps.
    fn keep_what_is_stored(
        &mut self,
        salvage: &Salvage<'_>,
        settled: &[Intent],
        accepts_gaps: bool,
    ) -> (Vec<(PartitionId, Ending)>, Vec<Loss>, Vec<PartitionId>) {
        let (mut cut_short, mut endings, mut losses) = (BTreeSet::new(), Vec::new(), Vec::new());
        let open = self.all_open().map(|entry| entry.partition.id);
        let unpublished: BTreeMap<_, _> = (open.chain(settled.iter().flat_map(Intent::parents)))
            .map(|id| (id, salvage.completeness(id, self, settled)))
            .collect();
        let mut gaps = Vec::new();
        for entry in self.partitions.values_mut() {
            let (id, Some(lineage)) = (entry.partition.id, self.streams.get_mut(&entry.partition.stream))
            else {
                continue;
            };
            let short_parents = entry.partition.parents.iter().filter(|it| cut_short.contains(*it)).count();
            // An archived partition follows one that is not while that is compacted, or is uploaded again.
            if entry.is_archived && short_parents == 0 {
                continue;
            }
            let logs = salvage.logs(id);
            let all = stored(entry, &logs);
            let start =
                stored_start(entry, &logs).filter(|_| all.is_none() && !unpublished.contains_key(&id));
            let kept = all.or(start).filter(|_| short_parents == 0);
            let ending = kept.map_or(Ending::empty_at(entry.partition.start), |(ending, _)| ending);
            let is_empty = entry.partition.ending.is_some_and(|it| it.offset == entry.partition.start);
            let completeness = match unpublished.get(&id) {
                _ if short_parents > 0 => Completeness::MayBeShort,
                Some(completeness) => *completeness,
                None if all.is_some() || is_empty => Completeness::Whole,
                None => Completeness::MayBeShort,
            };
            let is_whole = completeness != Completeness::MayBeShort;
            let may_leave_a_gap = accepts_gaps && short_parents == 0 && !unpublished.contains_key(&id);
            if !is_whole && may_leave_a_gap {
                marks::reached("a restore left a gap");
                gaps.push(id);
            } else if !is_whole {
                cut_short.insert(id);
            }
            // The loss of a partition whose parents were all cut short has been told with theirs.
            if completeness != Completeness::Whole && short_parents < entry.partition.parents.len().max(1) {
                let log = kept.and_then(|(_, object)| logs.iter().find(|log| log.object == Some(object)));
                let log = log.filter(|_| start.is_none());
                let sure =
                    log.filter(|log| !salvage.is_committed(&log.remains)).map_or(ending, |log| log.committed);
                let (range, since) = (entry.partition.range, sure.last_saved_at.max(entry.opened_at));
                let (stream, from) = (lineage.stream.name.clone(), sure.offset.max(entry.partition.start));
                losses.push(Loss { stream, range, from, since, has_majority: is_whole });
            }
            // A salvaged object has no producer table, so unacknowledged records are unknown there too.
            if kept.is_none() || entry.object.is_none() {
                self.forcing.condemn(id);
            }
            entry.object = kept.map(|(_, object)| object);
            match entry.partition.ending.as_mut() {
                Some(published) => lineage.shorten(id, std::mem::replace(published, ending), ending),
                None => endings.push((id, ending)),
            }
        }
        (endings, losses, gaps)
    }

    fn forget_the_old_cluster(&mut self, bootstrap: &Bootstrap, purpose: RestoreAs) {
        let old = std::mem::take(self);
        let (parent, last_partition, last_attempt) =
            (old.bootstrap.as_ref().map(|it| it.cluster), old.last_partition, old.archive.last_attempt);
        let blank = Self::default();
        // What names nodes or is under way begins afresh. All else lasts, even the version, whose formats the objects may have.
        *self = Self {
            index: blank.index,
            bootstrap: blank.bootstrap,
            roster: blank.roster,
            slow: blank.slow,
            silent: blank.silent,
            returns: blank.returns,
            wanted_nodes: blank.wanted_nodes,
            voters: blank.voters,
            coordinator_shards: blank.coordinator_shards,
            intents: blank.intents,
            engaged: blank.engaged,
            moving: blank.moving,
            answers: blank.answers,
            archive: blank.archive,
            last_migration: blank.last_migration,
            drill: blank.drill,
            ..old
        };
        self.partitions.values_mut().for_each(|entry| entry.partition.replicas.clear());
        self.forcing.give_up();
        (self.archive.url, self.archive.last_attempt.0) =
            (bootstrap.restore_from.clone(), last_attempt.0 + JUMP);
        (self.last_stream.0, self.last_partition.0) = (self.last_stream.0 + JUMP, last_partition.0 + JUMP);
        self.compactions.rounds.clear();
        self.stamps = std::mem::take(&mut self.stamps).for_a_restore();
        (self.takeover.asked_at, self.takeover.superseded) = (None, None);
        self.takeover.stop_keeping();
        self.last_producer += JUMP;
        self.last_producer_at_deletion = self.last_producer;
        // A producer that knows the old routes takes only those of a later epoch.
        self.streams.values_mut().for_each(|lineage| lineage.epoch += JUMP);
        self.apply_bootstrap(bootstrap);
        // That may have raised the version.
        if self.has_safeguards() {
            self.restored_from.push((last_partition, last_attempt, Vec::new()));
            self.note_parent(parent, purpose);
        }
    }
}

/// The most that the store has of a partition.
fn stored(entry: &Entry, logs: &[&Salvaged]) -> Option<(Ending, Object)> {
    let uploaded = entry.partition.ending.zip(entry.object);
    let mut salvaged = logs.iter().rev().filter_map(|it| Some((it.remains.ending, it.object?)));
    let Some(published) = entry.partition.ending else { return salvaged.next() };
    // Any other log of a sealed partition may end in records that were never saved.
    uploaded.or_else(|| Some((published, salvaged.find(|(it, _)| it.digest == published.digest)?.1)))
}
