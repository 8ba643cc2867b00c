//! Forced seals: the one way for a range to go on without its majority.
//!
//! 1. [`Edit::Condemn`](crate::Edit::Condemn) marks the partition, and all others in its pending intent.
//!    Their replicas stop for good, and report their [`Remains`].
//! 2. A [`ForcedSeal`] seals each of them where its best surviving log ends, and opens fresh partitions over
//!    their hashes, all in one change.
//!
//! The lost replicas may have saved more, and readers may have seen it. So the fresh partitions start
//! [`OFFSET_JUMP`] further on: no offset is used twice, and no checkpoint covers a record it has not seen.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::wire::{AdminResponse, Nonce, Refusal, ReshardOutcome};
use tidelog_protocol::{
    Decision, Ending, Intent, LogPosition, NodeId, Numbered, Offset, Partition, PartitionId, StreamId,
    Timestamp, Version, marks,
};

use crate::map::apply::just_deleted;
use crate::map::pages::PageSummary;
use crate::map::reshard::{already_resharding, participants};
use crate::map::{Disruption, Map, Standing};
use crate::{Applied, Cut, ForcedSeal, Remains};

/// Far more records than a partition takes before it rolls.
const OFFSET_JUMP: Offset = 1 << 32;
/// No offset is above the floor, unless a clock has been fast. One that is this close shows that.
const MARGIN: Offset = tidelog_protocol::wire::Jump::SHORTEST;

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub(in crate::map) struct Forcing {
    /// The forced seals under way, by the partition that was named.
    pending: BTreeMap<PartitionId, Nonce>,
    /// These stay here once they are sealed.
    condemned: BTreeSet<PartitionId>,
    /// The partitions that forced seals opened.
    successors: BTreeSet<PartitionId>,
}

/// What was kept of the condemned partitions that the map shows no more: those in pages, and children that were dropped.
pub(in crate::map) type KeptEndings = BTreeMap<PartitionId, (StreamId, Ending)>;

/// The first entry of each term in the logs that forced seals have kept.
pub(in crate::map) type KeptTerms = BTreeMap<PartitionId, Vec<LogPosition>>;

impl Forcing {
    pub fn forget(&mut self, id: PartitionId) {
        self.condemned.remove(&id);
        self.successors.remove(&id);
    }

    pub fn forget_page(&mut self, page: &PageSummary) {
        self.condemned.retain(|id| !page.has(*id));
        self.successors.retain(|id| !page.has(*id));
    }

    pub fn condemn(&mut self, id: PartitionId) {
        self.condemned.insert(id);
    }

    /// Ends the forced seals under way without an answer.
    pub fn give_up(&mut self) {
        self.pending.clear();
    }
}

impl Map {
    /// Whether a partition is being, or was, sealed by force. Its replicas must take no further part in
    /// its group, and what it stored of a producer's records is unknown.
    pub fn is_condemned(&self, id: PartitionId) -> bool {
        self.forcing.condemned.contains(&id)
    }

    /// Whether a node of this cluster may have more of a sealed partition than the map has kept.
    pub(crate) fn may_be_cut_short(&self, id: PartitionId) -> bool {
        self.is_condemned(id) && self.restored_from.last().is_none_or(|(last, ..)| id > *last)
    }

    pub(crate) fn condemned_in(&self, page: &PageSummary) -> impl Iterator<Item = PartitionId> {
        self.forcing.condemned.iter().copied().filter(|id| page.has(*id))
    }

    /// How much a forced seal kept of a partition that is now paged or gone. A node that has been away may have more.
    pub fn kept_ending(&self, id: PartitionId) -> Option<Ending> {
        self.kept_endings.get(&id).map(|(_, ending)| *ending)
    }

    /// How much was kept of each partition whose seal has been forced, as far as the map remembers.
    pub fn forced_endings(&self) -> impl Iterator<Item = (PartitionId, Ending)> {
        let shown =
            self.forcing.condemned.iter().filter_map(|id| Some((*id, self.entry(*id)?.partition.ending?)));
        shown.chain(self.kept_endings.iter().map(|(id, (_, ending))| (*id, *ending)))
    }

    /// The first entry of each term in what a forced seal kept, or none if that is not known. They show where any other log
    /// parts from it, which its ending alone does not.
    pub fn kept_terms(&self, id: PartitionId) -> &[LogPosition] {
        self.kept_terms.get(&id).map_or(&[], Vec::as_slice)
    }

    /// Terms stay for as long as their ending does.
    pub(in crate::map) fn forget_kept_terms(&mut self) {
        let Self { kept_terms, kept_endings, .. } = self;
        kept_terms.retain(|id, _| self.forcing.condemned.contains(id) || kept_endings.contains_key(id));
    }

    pub(in crate::map) fn note_kept_ending(&mut self, id: PartitionId, stream: StreamId, ending: Ending) {
        if self.has_safeguards() {
            self.kept_endings.insert(id, (stream, ending));
        }
    }

    /// Whether a partition was open from its first moment, with no parent to open it.
    pub fn was_born_open(&self, partition: &Partition) -> bool {
        partition.parents.is_empty() || self.forcing.successors.contains(&partition.id)
    }

    /// The partitions that the forced seals under way were asked for.
    pub(crate) fn forcing(&self) -> impl Iterator<Item = PartitionId> {
        self.forcing.pending.keys().copied()
    }

    /// That of the request whose forced seal is under way, and will end `id`.
    pub(crate) fn nonce_of_forcing(&self, id: PartitionId) -> Option<Nonce> {
        self.entangled(id).iter().find_map(|id| self.forcing.pending.get(id)).copied()
    }

    /// The partitions that stand or fall with `id`, itself included.
    pub fn entangled(&self, id: PartitionId) -> Vec<PartitionId> {
        self.intent_of(id).map_or(vec![id], |intent| participants(intent).collect())
    }

    pub(in crate::map) fn condemn(
        &mut self,
        id: PartitionId,
        nonce: Nonce,
        applied: &mut Applied,
    ) -> Result<(), Refusal> {
        if !matches!(self.standing(id), Standing::Open(_)) || self.is_condemned(id) {
            return Err(already_resharding(id));
        }
        applied.touched = self.entangled(id);
        self.forcing.condemned.extend(&applied.touched);
        self.forcing.pending.insert(id, nonce);
        Ok(())
    }

    /// A sealed partition keeps its place in the lineage and loses its records, so that readers can get past it.
    pub(in crate::map) fn give_up_history(
        &mut self,
        id: PartitionId,
        holders: &[NodeId],
        applied: &mut Applied,
    ) -> Result<(), Refusal> {
        let start = self.entry(id).ok_or_else(just_deleted)?.partition.start;
        self.shorten(id, Ending::empty_at(start), applied)?;
        self.note_gap(id, Disruption::GiveUp);
        holders.iter().for_each(|node| self.add_holder(id, *node, applied));
        Ok(())
    }

    /// The same, but it keeps what a holder's log has. That makes the file as after a forced seal, and the others fetch it.
    pub(in crate::map) fn keep_start(&mut self, cut: &Cut, applied: &mut Applied) -> Result<(), Refusal> {
        let (id, it) = (cut.partition, &self.entry(cut.partition).ok_or_else(just_deleted)?.partition);
        if it.ending != Some(cut.from) || !it.replicas.contains(&cut.source) {
            return Err(stake_has_changed(id));
        }
        self.shorten(id, cut.to, applied)?;
        marks::reached("a sealed partition kept its start");
        self.kept_terms.insert(id, cut.terms.clone());
        if cut.to.offset < cut.from.offset {
            self.note_gap(id, Disruption::GiveUp);
        }
        Ok(())
    }

    pub(super) fn shorten(
        &mut self,
        id: PartitionId,
        to: Ending,
        applied: &mut Applied,
    ) -> Result<(), Refusal> {
        let entry = self.partitions.get_mut(&id).ok_or_else(just_deleted)?;
        let Partition { stream, ending, .. } = &mut entry.partition;
        let Some(ending) = ending.as_mut().filter(|_| entry.object.is_none()) else {
            return Err(Refusal::Invalid(format!("partition {id} is not lost after all")));
        };
        let was = std::mem::replace(ending, to);
        self.streams.entry(*stream).and_modify(|lineage| lineage.shorten(id, was, *ending));
        // Nobody's word that it has the old file counts for the new one.
        entry.holders_since = self.index;
        self.compactions.forget(id);
        self.archive.uploads.remove(&id);
        self.forcing.condemn(id);
        applied.touched.push(id);
        Ok(())
    }

    /// Without a list of `gaps`, it has lost nothing at all.
    pub(in crate::map) fn seal_by_force(
        &mut self,
        seal: &ForcedSeal,
        terms: &[(PartitionId, Vec<LogPosition>)],
        gaps: Option<&[PartitionId]>,
        applied: &mut Applied,
    ) {
        let ForcedSeal { partition, remains, replicas, at } = seal;
        if !replicas.iter().all(|group| self.roster.is_group(group)) {
            return;
        }
        let Some(nonce) = self.forcing.pending.remove(partition) else { return };
        marks::reached("partition sealed by force");
        self.kept_terms.extend(terms.iter().cloned());
        let last = match self.intent_of(*partition).cloned() {
            Some(intent) => {
                let left_open = self.settle(&intent, remains, *at, applied);
                for child in intent.children.iter().filter(|child| !left_open.contains(&child.id)) {
                    self.note_kept_ending(child.id, intent.stream, Ending::empty_at(0));
                }
                left_open
            }
            None => vec![*partition],
        };
        gaps.into_iter().flatten().for_each(|id| self.note_gap(*id, Disruption::GiveUp));
        let endings: Vec<_> = last.iter().map(|id| self.best_ending(*id, remains)).collect();
        let start = self.start_after_a_loss(*partition, Ending::start_after(&endings), *at);
        let succeed = |((id, ending), replicas): ((_, _), &Vec<_>)| {
            self.succeed(id, ending, (start, replicas), *at, applied)
        };
        let successors: Vec<_> = last.into_iter().zip(&endings).zip(replicas).filter_map(succeed).collect();
        successors.iter().filter(|_| gaps.is_none()).for_each(|heir| self.note_lossless(*heir));
        for heir in &successors {
            // Before version 5, a move that inherited a loss tore its topic again.
            let tears = gaps.is_some() || self.version < Version::FIFTH && self.may_follow_a_loss(*heir);
            self.note_heir(*heir, if tears { Disruption::ForcedSeal } else { Disruption::Move });
        }
        self.answers.give(nonce, Ok(AdminResponse::Resharded(ReshardOutcome::Done(successors))));
        applied.answered.push(nonce);
    }

    /// Where the hashes of `id` go on, if what is left of them ends at `end`. After a branch that must be above all that
    /// another history has used, so it goes by the floor.
    fn start_after_a_loss(&self, id: PartitionId, end: Offset, now: Timestamp) -> Offset {
        let Some(floor) = self.floor(now) else { return end.saturating_add(OFFSET_JUMP) };
        // Entries from before version 4 replay with the longer jumps that topics then made, which could outrun the clock.
        let is_topic =
            self.stream_of(id).and_then(|it| self.stream(it)).is_some_and(|it| it.hash.slots().is_some());
        let least =
            end.saturating_add(if is_topic && self.version < Version::FOURTH { OFFSET_JUMP } else { MARGIN });
        floor.saturating_add(least.saturating_sub(floor).next_multiple_of(OFFSET_JUMP))
    }

    /// Ends an intent the way that the surviving logs say it went. Returns the partitions left open.
    pub(super) fn settle(
        &mut self,
        intent: &Intent,
        remains: &[Remains],
        at: Timestamp,
        applied: &mut Applied,
    ) -> Vec<PartitionId> {
        let is_child = |id| intent.children.iter().any(|child| child.id == id);
        let opened = || remains.iter().filter(|it| is_child(it.partition)).filter_map(|it| it.start);
        if opened().next().is_none() && !remains.iter().any(|it| it.is_sealed) {
            marks::reached("forced seal rolled an intent back");
            self.publish(intent.id, &Decision::Aborted, at, applied);
            return intent.parents().collect();
        }
        marks::reached("forced seal finished an intent");
        let endings = intent.parents().map(|id| self.best_ending(id, remains)).collect();
        self.publish(intent.id, &Decision::Sealed(endings), at, applied);
        // A child that opened knows where its parents really ended, which their survivors may not.
        for child in &intent.children {
            let own = remains.iter().find(|it| it.partition == child.id).and_then(|it| it.start);
            if let Some((entry, start)) = self.partitions.get_mut(&child.id).zip(own) {
                entry.partition.start = start;
            }
        }
        intent.children.iter().map(|child| child.id).collect()
    }

    /// Where an open partition ends. With no surviving log that opened, it is empty.
    fn best_ending(&self, id: PartitionId, remains: &[Remains]) -> Ending {
        let offset = self.entry(id).map_or(0, |entry| entry.partition.start);
        let best = remains.iter().find(|it| it.partition == id && it.start.is_some());
        best.map_or(Ending::empty_at(offset), |best| best.ending)
    }

    /// Seals a partition, and opens one over the same hashes.
    pub(super) fn succeed(
        &mut self,
        parent: PartitionId,
        ending: &Ending,
        (start, replicas): (Offset, &[NodeId]),
        at: Timestamp,
        applied: &mut Applied,
    ) -> Option<PartitionId> {
        let &Partition { stream, range, .. } = &self.entry(parent)?.partition;
        let (id, replicas) = (self.allocate(replicas, applied), replicas.to_vec());
        self.seal(parent, ending, &[id], at);
        self.streams.entry(stream).and_modify(|lineage| lineage.epoch += 1);
        let (parents, children) = (vec![parent], Vec::new());
        self.open(
            Partition { id, stream, range, parents, children, replicas, start, ending: None },
            self.index,
            at,
        );
        self.forcing.successors.insert(id);
        applied.touched.push(parent);
        Some(id)
    }

    /// A partition has left the map.
    pub(in crate::map) fn forget_forcing(&mut self, id: PartitionId, applied: &mut Applied) {
        self.forcing.forget(id);
        if let Some(nonce) = self.forcing.pending.remove(&id) {
            self.answers.give(nonce, Err(just_deleted()));
            applied.answered.push(nonce);
        }
    }
}

pub(super) fn stake_has_changed(id: PartitionId) -> Refusal {
    Refusal::Invalid(format!("what is at stake in partition {id} has changed: look at it again"))
}
