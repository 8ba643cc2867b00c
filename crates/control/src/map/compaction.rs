//! The map's part in [rounds](Round) of compaction.
//!
//! A commit gives partitions new endings, whose digests name their next *generations*. By then every holder has the new
//! file, and the object store has its object. So no generation ever has fewer copies than the one before, and any
//! catalogue names a whole one. Copies, repairs, uploads and restores go by the ending, and need not know of generations.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{
    Ending, NodeId, Numbered, Offset, Partition, PartitionId, RangeMap, StreamId, Timestamp, Version, marks,
};

use super::{Attempt, Entry, Map};
use crate::{Applied, Cut, Draft, Filtered, Round, RoundId, RoundStep, Sealed, Target};

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub(super) struct Compactions {
    pub rounds: BTreeMap<RoundId, Round>,
    clean_below: BTreeMap<StreamId, RangeMap<Offset>>,
    generations: BTreeMap<PartitionId, Generation>,
    tombstones: BTreeMap<PartitionId, Tombstones>,
}

/// What the map keeps of a partition that has been compacted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    /// How its log ended. A node that has been away may still have that log.
    pub sealed_as: Ending,
    /// That of the draft which is now its file.
    pub checksum: u64,
}

/// A partition may have tombstones below an offset, whose keys have had no earlier record since a steady time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tombstones {
    pub below: Offset,
    pub since: Timestamp,
}

impl Compactions {
    /// The partition has left the map, or has lost its records.
    pub fn forget(&mut self, id: PartitionId) {
        self.generations.remove(&id);
        self.tombstones.remove(&id);
    }

    pub fn forget_stream(&mut self, stream: StreamId) {
        self.clean_below.remove(&stream);
        self.rounds.retain(|_, round| round.stream != stream);
    }
}

impl Map {
    fn compactions(&mut self) -> &mut Compactions {
        &mut self.compactions
    }

    /// The rounds of compaction that are under way.
    pub fn rounds(&self) -> &BTreeMap<RoundId, Round> {
        &self.compactions.rounds
    }

    /// Present if a partition's file is no longer the one that its log made.
    pub fn generation(&self, id: PartitionId) -> Option<Generation> {
        self.compactions.generations.get(&id).copied()
    }

    /// Whether a round has [fetched](Round::only_fetches) this object's records, and none has dropped any of them since.
    /// The object then stays, since a backup from before that round names it.
    pub fn was_fetched_from(&self, id: PartitionId, attempt: Attempt) -> bool {
        self.fetched_from(id).contains(&attempt)
    }

    /// All such objects of a partition, the oldest first.
    pub(crate) fn fetched_from(&self, id: PartitionId) -> &[Attempt] {
        let kept = self.fetched_from.get(&id).filter(|it| Some(it.1) == self.generation(id));
        kept.map_or(&[], |it| &it.0)
    }

    /// The partitions that may have absorbed one that is gone. Only its stream and its hashes, which the map has forgotten,
    /// could say which has.
    pub fn may_have_absorbed(&self, gone: PartitionId) -> impl Iterator<Item = &Partition> {
        let earlier = self.compactions.generations.range(..gone);
        let earlier = earlier.filter_map(|(id, _)| Some(&self.entry(*id)?.partition));
        earlier.filter(move |it| it.children.iter().any(|child| *child > gone))
    }

    /// A partition as its file's footer describes it, whenever a holder makes that. A topic's parents change if they are absorbed.
    pub fn as_in_its_file(&self, it: &Partition) -> Partition {
        let is_of_a_topic = self.stream(it.stream).is_some_and(|stream| stream.hash.slots().is_some());
        let is_recent = self.version >= Version::FIFTH && it.id > self.last_older_partition;
        if is_of_a_topic && is_recent { Partition { parents: Vec::new(), ..it.clone() } } else { it.clone() }
    }

    /// Whether a partition has records from beyond the end of its own log.
    pub fn has_absorbed(&self, it: &Partition) -> bool {
        self.generation(it.id).zip(it.ending).is_some_and(|(it, ending)| ending.offset > it.sealed_as.offset)
    }

    /// For each hash of a topic that has been compacted, the native offset below which no key has two records, and no
    /// record is of an aborted transaction.
    pub fn clean_below(&self, stream: StreamId) -> Option<&RangeMap<Offset>> {
        self.compactions.clean_below.get(&stream)
    }

    /// Whether a later map may name the objects of this attempt, which is a round's.
    pub fn is_compacting(&self, attempt: Attempt) -> bool {
        self.rounds().values().any(|round| round.attempt == Some(attempt))
    }

    /// Release 0.3 could leave a record without its commit marker, and only a round that drops tombstones decides such a one.
    /// So each compacted partition of a topic with transactions gets one, a tombstone's life from now.
    pub(super) fn plan_rounds_for_leftovers(&mut self) {
        let Some(since) = self.steady_time() else { return };
        let note = |id: &PartitionId| {
            let it = &self
                .entry(*id)
                .filter(|it| self.knows_of_transactions(Some(it.partition.stream)))?
                .partition;
            let below = self.clean_below(it.stream)?.lowest(it.range);
            (below > it.start && self.tombstones(*id).is_none()).then_some((*id, Tombstones { below, since }))
        };
        let notes = Vec::from_iter(self.compactions.generations.keys().filter_map(note));
        self.compactions().tombstones.extend(notes);
    }

    pub(crate) fn tombstones(&self, id: PartitionId) -> Option<Tombstones> {
        self.compactions.tombstones.get(&id).copied()
    }

    /// The index at which a topic got compaction or a shorter life for its tombstones, until every node is known to have heard.
    /// A node that is cut off stops serving old files after half of that life, but only if it knows of it.
    pub(crate) fn unheard_settings(&self, stream: StreamId) -> Option<u64> {
        self.streams.get(&stream)?.unheard_settings
    }

    /// The last node to hear may have been cut off again at once, so the tombstones' lives begin anew.
    pub(super) fn note_settings_heard(&mut self, stream: StreamId, index: u64, at: Timestamp) {
        let Some(lineage) = self.streams.get_mut(&stream).filter(|it| it.unheard_settings == Some(index))
        else {
            return;
        };
        lineage.unheard_settings = None;
        for id in Vec::from_iter(lineage.sealed()) {
            self.compactions().tombstones.entry(id).and_modify(|it| it.since = it.since.max(at));
        }
    }

    /// Whether `child` follows `parent` by a roll that lost nothing, so that one partition could stand for both.
    pub(crate) fn may_absorb(&self, parent: &Partition, child: &Partition) -> bool {
        let is_plain = |it: &Partition| !self.is_condemned(it.id) && !self.may_lack_tables(it.id);
        parent.children == [child.id]
            && child.parents == [parent.id]
            && parent.ending.is_some_and(|ending| ending.offset == child.start)
            && !self.was_born_open(child)
            && is_plain(parent)
            && is_plain(child)
    }

    pub(super) fn compact(&mut self, step: &RoundStep, applied: &mut Applied) {
        match step {
            RoundStep::Begin(round) => self.begin_round(round),
            RoundStep::Made(id, outcome) => {
                if let Some(round) = self.compactions().rounds.get_mut(id) {
                    round.outcome.get_or_insert_with(|| outcome.clone());
                }
            }
            RoundStep::Commit(id, at) => {
                let round = self.compactions().rounds.remove(id);
                if let Some(round) = round.filter(|it| self.admits(it)) {
                    self.commit_round(&round, *at, applied);
                }
            }
            RoundStep::Abandon(id) => _ = self.compactions().rounds.remove(id),
        }
    }

    /// Whether all that a round was planned by is unchanged, but for partitions that retention has deleted since.
    pub(crate) fn stands(&self, round: &Round) -> bool {
        let mut entries = round.partitions().filter_map(|it| self.entry(it.id));
        self.has_its_partitions(round)
            && round.targets.iter().all(|it| self.has_its_holders(it))
            && entries.all(|it| self.steady_age(self.last_seal(it)) >= round.settings.min_lag)
    }

    /// Below [`Version::FIFTH`] it is left to the controller to mind holders and ages.
    fn admits(&self, round: &Round) -> bool {
        if self.version >= Version::FIFTH { self.stands(round) } else { self.has_its_partitions(round) }
    }

    /// Whether the new file would undo no move, be on nodes that stay, and leave no record short of copies that it has now.
    fn has_its_holders(&self, target: &Target) -> bool {
        let stays = |id: &NodeId| self.node(*id).is_some_and(|it| !it.draining && !it.superseded);
        let held = |it: &Sealed| self.entry(it.id).filter(|it| !it.is_released());
        target.holders.iter().all(stays)
            && target.members.first().and_then(held).is_none_or(|it| it.partition.replicas == target.holders)
            && target.members.iter().filter_map(held).all(|it| self.are_enough_for(it, &target.holders))
    }

    /// Whether a partition's records would have as many copies on these holders as they have now and should have.
    pub(crate) fn are_enough_for(&self, entry: &Entry, holders: &[NodeId]) -> bool {
        let wanted = self.stream(entry.partition.stream).map_or(0, |it| it.settings.replicas);
        entry.is_released() || holders.len() >= wanted.min(entry.copies).into()
    }

    /// Beside a store each must be archived. Otherwise a restore could lose a record, and lack those that it superseded.
    fn has_its_partitions(&self, round: &Round) -> bool {
        let is_unchanged = |it: &Sealed| {
            self.entry(it.id).map_or(self.page_of(it.id).is_none(), |entry| {
                entry.partition.ending == Some(it.ending) && (entry.is_archived || self.store_url().is_none())
            })
        };
        self.stream(round.stream).is_some_and(|it| it.settings.added.compaction == round.settings)
            && self.replaced_by().is_none()
            && !self.keeps_records_for_a_read(round.stream)
            && round.partitions().all(is_unchanged)
            && round.targets.iter().all(|it| !it.members.is_empty() && self.roster.is_group(&it.holders))
    }

    fn begin_round(&mut self, round: &Round) {
        let others = self.rounds().values().filter(|other| other.stream == round.stream);
        let busy = BTreeSet::from_iter(others.flat_map(Round::partitions).map(|it| it.id));
        if self.admits(round)
            && round.partitions().all(|it| self.entry(it.id).is_some() && !busy.contains(&it.id))
        {
            let (id, attempt) =
                (RoundId(self.index), self.is_archiving().then(|| self.archive.begin_attempt()));
            self.compactions().rounds.insert(id, Round { attempt, outcome: None, ..round.clone() });
        }
    }

    fn commit_round(&mut self, round: &Round, at: Timestamp, applied: &mut Applied) {
        let is_kept = |it: &Sealed| self.entry(it.id).is_some();
        let has_expired_in_part =
            |it: &Target| it.members.iter().any(is_kept) && !it.members.iter().all(is_kept);
        let outcome = round.outcome.as_ref().filter(|_| !round.targets.iter().any(has_expired_in_part));
        let Some(outcome) = outcome else { return };
        marks::reached("a round of compaction was committed");
        self.elapse(at);
        // A page that is being written has the partitions as they were.
        self.archive.paging.take_if(|paging| paging.stream == round.stream);
        let clean = self.compactions().clean_below.entry(round.stream).or_default();
        outcome.cleaned.iter().for_each(|(range, end)| clean.raise(*range, *end));
        let clean = clean.clone();
        for &Filtered { target, has_tombstones, draft } in &outcome.filtered {
            let Some(target) = round.targets.get(target).filter(|it| self.entry(it.id()).is_some()) else {
                continue;
            };
            let waiting = target.members.iter().filter_map(|it| self.tombstones(it.id));
            let waiting =
                waiting.filter(|it| it.below > target.drops_tombstones_below).min_by_key(|it| it.below);
            let fresh = Tombstones { below: clean.lowest(target.members[0].range), since: at };
            let start = self.entry(target.id()).map_or(0, |it| it.partition.start);
            let note = Some(waiting.unwrap_or(fresh)).filter(|it| has_tombstones && it.below > start);
            let (id, replaced) = (target.id(), self.object(target.id()).map(|it| it.attempt));
            let kept = Vec::from_iter(self.fetched_from(id).iter().copied().chain(replaced));
            if draft.is_some() {
                self.keep_for_backups(target, at);
            }
            draft.into_iter().for_each(|draft| self.adopt_draft(target, draft, applied));
            if round.only_fetches() && self.version >= Version::FIFTH {
                self.fetched_from.extend(self.generation(id).map(|it| (id, (kept, it))));
            }
            self.compactions().tombstones.remove(&target.id());
            self.compactions().tombstones.extend(note.map(|note| (target.id(), note)));
        }
        let generations = &self.compactions.generations;
        self.fetched_from.retain(|id, (_, generation)| generations.get(id) == Some(generation));
    }

    fn adopt_draft(&mut self, target: &Target, draft: Draft, applied: &mut Applied) {
        let (id, was) = (target.id(), target.members[0].ending);
        if let [_, .., last] = &target.members[..]
            && self.version >= Version::FIFTH
        {
            self.take_seal(id, last.id);
        }
        draft.object.into_iter().for_each(|it| self.note_first_generation(id, it.attempt));
        target.members[1..].iter().for_each(|member| self.absorb(id, member.id, applied));
        let Some(entry) = self.partitions.get_mut(&id) else { return };
        self.archive.forget(entry);
        // The new object takes the rest of an upload's way, and the sweep keeps the old one until that is over.
        (entry.partition.ending, entry.object, entry.is_archived) = (Some(draft.ending), draft.object, false);
        self.archive.on_sealed(entry);
        self.roster.unplace(id, &std::mem::replace(&mut entry.partition.replicas, target.holders.clone()));
        self.roster.place(id, &target.holders);
        (entry.copies, entry.holders_since) = (target.holders.len() as u8, self.index);
        self.moving.remove(&id);
        self.streams
            .entry(entry.partition.stream)
            .and_modify(|lineage| lineage.shorten(id, was, draft.ending));
        let sealed_as = self.generation(id).map_or(was, |it| it.sealed_as);
        self.compactions().generations.insert(id, Generation { sealed_as, checksum: draft.checksum });
        applied.touched.push(id);
    }

    /// No holder has the generation that the map names, so an operator takes what one has made of another.
    pub(super) fn keep_draft(
        &mut self,
        cut: &Cut,
        checksum: u64,
        applied: &mut Applied,
    ) -> Result<(), Refusal> {
        let id = cut.partition;
        let sealed_as = self.generation(id).map_or(cut.from, |it| it.sealed_as);
        self.keep_start(cut, applied)?;
        marks::reached("a partition was rescued from another generation");
        self.compactions().generations.insert(id, Generation { sealed_as, checksum });
        // A later generation lacks what lost records have superseded, and an earlier one is not clean.
        self.note_gap(id, super::Disruption::Rescue);
        if let Some(&Partition { stream, range, start, .. }) = self.entry(id).map(|it| &it.partition) {
            self.compactions()
                .clean_below
                .entry(stream)
                .or_default()
                .update(range, |it| *it = start.min(*it));
        }
        Ok(())
    }

    /// The earlier partition stays, so a node whose map or file is behind can only send a reader on too soon, to a
    /// partition that is gone. The reader then asks again. A later one that had not yet grown backwards would skip records.
    fn absorb(&mut self, first: PartitionId, absorbed: PartitionId, applied: &mut Applied) {
        let Some(gone) = self.remove(absorbed, applied) else { return };
        marks::reached("a partition was absorbed by its parent");
        self.streams.entry(gone.stream).and_modify(|lineage| lineage.take_out(&gone));
        for child in &gone.children {
            let parents = self.partitions.get_mut(child).into_iter().flat_map(|it| &mut it.partition.parents);
            parents.filter(|parent| **parent == absorbed).for_each(|parent| *parent = first);
        }
        self.partitions.entry(first).and_modify(|entry| entry.partition.children = gone.children);
    }
}
