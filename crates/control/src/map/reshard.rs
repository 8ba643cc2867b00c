//! The two ends of a reshard that the map sees: recording the intent, and publishing its outcome.

use tidelog_protocol::wire::{AdminResponse, Nonce, Refusal, Reshard, ReshardOutcome};
use tidelog_protocol::{Child, Decision, Ending, HashRange, Intent, IntentId, Partition, PartitionId};
use tidelog_protocol::{StreamId, Timestamp};

use super::apply::nodes_changed;
use super::{Map, Pending, Standing};
use crate::{Applied, Plan};

/// What a reshard would seal, and the ranges that it would open, both left first.
pub(crate) struct Shape<'a> {
    pub parents: Vec<&'a Partition>,
    pub ranges: Vec<HashRange>,
}

impl Map {
    /// What `reshard` would do, or why it cannot begin now.
    pub(crate) fn shape(&self, stream: StreamId, reshard: Reshard) -> Result<Shape<'_>, Refusal> {
        match reshard {
            Reshard::Roll(id) => {
                let parent = self.free_parent(stream, id)?;
                Ok(Shape { parents: vec![parent], ranges: vec![parent.range] })
            }
            Reshard::Split(id, at) => {
                let parent @ Partition { range, .. } = self.free_parent(stream, id)?;
                let hash = self.stream(stream).map(|it| it.hash).unwrap_or_default();
                let at = at.or(hash.middle(*range)).unwrap_or(range.middle());
                let halves = range.split_at(at).ok_or_else(|| {
                    Refusal::Invalid(format!(
                        "partition {id} takes {range}, so a split at {at} would leave one child no hashes"
                    ))
                })?;
                // Siblings inside a slot would have no common order.
                let slot = hash.unsplittable(at);
                if slot.first() != at {
                    return Err(Refusal::Invalid(format!(
                        "a topic is split only between slots, and {at} is inside the slot that takes {slot}"
                    )));
                }
                Ok(Shape { parents: vec![parent], ranges: vec![halves.0, halves.1] })
            }
            Reshard::Merge(one, other) => {
                let mut parents = vec![self.free_parent(stream, one)?, self.free_parent(stream, other)?];
                parents.sort_by_key(|parent| parent.range);
                let range = parents[0].range.join(parents[1].range).ok_or_else(|| {
                    Refusal::Invalid(format!(
                        "partitions {one} and {other} are not neighbours: \
                         one must begin at the hash after the other's last"
                    ))
                })?;
                Ok(Shape { parents, ranges: vec![range] })
            }
        }
    }

    fn free_parent(&self, stream: StreamId, id: PartitionId) -> Result<&Partition, Refusal> {
        let parent = self.open_partition(stream, id)?;
        if self.intent_of(id).is_some() || self.is_condemned(id) || self.is_stale(id) {
            return Err(already_resharding(id));
        }
        Ok(parent)
    }

    /// One of a stream's open partitions, or why `id` is not one.
    pub(crate) fn open_partition(&self, stream: StreamId, id: PartitionId) -> Result<&Partition, Refusal> {
        match self.standing(id) {
            Standing::Open(parent) if parent.stream == stream => Ok(parent),
            Standing::Sealed(parent) if parent.stream == stream => {
                let children: Vec<_> = parent.children.iter().map(PartitionId::to_string).collect();
                let children = children.join(" and ");
                Err(Refusal::Invalid(format!("partition {id} is sealed, and its keys went on to {children}")))
            }
            _ => Err(Refusal::NotFound(format!(
                "the stream has no partition {id}: `tidelog stream describe` lists its partitions"
            ))),
        }
    }

    pub(super) fn begin(
        &mut self,
        plan: &Plan,
        asked_by: Option<Nonce>,
        applied: &mut Applied,
    ) -> Result<(), Refusal> {
        let Shape { parents, ranges } = self.shape(plan.stream, plan.reshard)?;
        if ranges.len() != plan.replicas.len() || !plan.replicas.iter().all(|it| self.roster.is_group(it)) {
            return Err(nodes_changed());
        }
        let (coordinator, participant) = (parents[0].id, parents.get(1).map(|participant| participant.id));
        let reserve = |(range, replicas): (_, &Vec<_>)| Child {
            id: self.allocate(replicas, applied),
            range,
            replicas: replicas.clone(),
        };
        let children = ranges.into_iter().zip(&plan.replicas).map(reserve).collect();
        self.last_intent.0 += 1;
        let intent = Intent { id: self.last_intent, stream: plan.stream, coordinator, participant, children };
        for id in participants(&intent) {
            let other = self.engaged.insert(id, intent.id);
            assert_eq!(other, None, "partition {id} is in one reshard at a time");
        }
        applied.touched.extend(intent.parents());
        applied.begun = Some(intent.id);
        self.intents.insert(intent.id, Pending { intent, planned_at: self.index, asked_by });
        Ok(())
    }

    pub(super) fn publish(
        &mut self,
        id: IntentId,
        decision: &Decision,
        at: Timestamp,
        applied: &mut Applied,
    ) {
        let Some(Pending { intent, planned_at, asked_by, .. }) = self.intents.get(&id).cloned() else {
            return;
        };
        let outcome = match decision {
            Decision::Aborted => ReshardOutcome::RolledBack,
            Decision::Sealed(endings) if endings.len() != intent.parents().count() => return,
            Decision::Sealed(endings) => {
                let children: Vec<_> = intent.children.iter().map(|child| child.id).collect();
                for (parent, ending) in intent.parents().zip(endings) {
                    self.seal(parent, ending, &children, at);
                }
                self.streams.entry(intent.stream).and_modify(|lineage| lineage.epoch += 1);
                let start = Ending::start_after(endings);
                intent.offspring(start).for_each(|child| self.open(child, planned_at, at));
                if asked_by.is_some() {
                    self.date_change(intent.stream, at);
                }
                ReshardOutcome::Done(children)
            }
        };
        self.end(id, Ok(AdminResponse::Resharded(outcome)), applied);
    }

    pub(super) fn seal(&mut self, id: PartitionId, ending: &Ending, children: &[PartitionId], at: Timestamp) {
        let Some(entry) = self.partitions.get_mut(&id) else { return };
        (entry.partition.ending, entry.partition.children) = (Some(*ending), children.to_vec());
        (entry.sealed_at, entry.holders_since) = (at, self.index);
        self.archive.on_sealed(entry);
        if let Some(lineage) = self.streams.get_mut(&entry.partition.stream) {
            lineage.seal(&entry.partition, entry.epoch, ending);
        }
    }

    /// Drops an intent and those of its children that did not open, and answers whoever asked for it.
    pub(super) fn end(
        &mut self,
        id: IntentId,
        answer: Result<AdminResponse, Refusal>,
        applied: &mut Applied,
    ) {
        let Some(Pending { intent, asked_by, .. }) = self.intents.remove(&id) else { return };
        for id in participants(&intent) {
            self.engaged.remove(&id);
            applied.touched.push(id);
        }
        for child in intent.children.iter().filter(|child| !self.partitions.contains_key(&child.id)) {
            self.roster.unplace(child.id, &child.replicas);
            self.forcing.forget(child.id);
        }
        if let Some(nonce) = asked_by {
            self.answers.give(nonce, answer);
            applied.answered.push(nonce);
        }
        applied.ended.push(intent);
    }
}

pub(super) fn already_resharding(id: PartitionId) -> Refusal {
    Refusal::Invalid(format!(
        "partition {id} is already being resharded: describe the stream again in a moment"
    ))
}

pub(super) fn participants(intent: &Intent) -> impl Iterator<Item = PartitionId> {
    intent.parents().chain(intent.children.iter().map(|child| child.id))
}
