//! Moving sealed files off nodes that are dead or draining.
//!
//! A move is two changes: a holder is added, and the old one is dropped only once the full count of
//! others have reported the file. So a copy that fails costs nothing, and a dead node that comes back in
//! the middle still has its file. A file that is in the object store is [released](super::archiving) instead.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::{NodeId, PartitionId};

use super::archiving;
use super::liveness::Fitness;
use super::survey::Survey;
use crate::map::Entry;
use crate::{Change, NodeInfo};

/// The most files that one tick looks at for one node, or finishes moving.
const FILES_PER_TICK: usize = 1024;
/// The most nodes that one tick sets copying. Each paces itself, but many may share a machine or a switch.
const TARGETS_PER_TICK: usize = 32;

#[derive(Debug, Default)]
pub(super) struct Copier {
    /// For each node that is being emptied, the partition to look at next.
    cursors: BTreeMap<NodeId, PartitionId>,
}

/// The files on their way to each node.
#[derive(Default)]
struct Inbound(BTreeMap<NodeId, (usize, u64)>);

impl Copier {
    /// The moves to begin and to finish, if there are any.
    pub fn change(&mut self, survey: &Survey) -> Option<Change> {
        if survey.agenda.proposals().any(|change| matches!(change, Change::MoveFiles { .. })) {
            return None;
        }
        let (mut inbound, mut drop) = (Inbound::default(), Vec::new());
        for entry in survey.map.moving() {
            let (proven, awaited): (Vec<_>, Vec<_>) =
                stayers(survey, entry).into_iter().partition(|node| has_file(survey, *node, entry));
            match apart(survey, proven, entry).get(..entry.copies.into()) {
                Some(kept) if drop.len() < FILES_PER_TICK => {
                    let spare = entry.partition.replicas.iter().filter(|node| !kept.contains(node));
                    drop.extend(spare.map(|node| (entry.partition.id, *node)));
                }
                // The earlier holders have the file, even if they have yet to say so again.
                _ => awaited.last().into_iter().for_each(|node| inbound.count(*node, entry)),
            }
        }
        let add = self.begin_moves(survey, &mut inbound);
        if add.is_empty() && drop.is_empty() {
            return None;
        }
        tracing::info!(begun = add.len(), finished = drop.len(), "moving sealed files");
        Some(Change::MoveFiles { add, drop })
    }

    fn begin_moves(&mut self, survey: &Survey, inbound: &mut Inbound) -> Vec<(PartitionId, NodeId)> {
        let leavers: Vec<_> = survey.map.nodes().filter(|node| survey.is_leaving(node)).collect();
        self.cursors.retain(|id, _| leavers.iter().any(|node| node.member.id == *id));
        let fit: Vec<_> =
            survey.map.nodes().filter(|it| survey.fitness(it.member.id) <= Fitness::Slow).collect();
        let (mut add, mut targets) = (BTreeMap::new(), BTreeSet::new());
        for node in leavers {
            let cursor = self.cursors.entry(node.member.id).or_default();
            // It comes to rest on the first file that had to wait for room.
            let mut ahead = node.placed.range(*cursor..).copied();
            let mut waiting = None;
            for entry in ahead.by_ref().take(FILES_PER_TICK).filter_map(|id| survey.map.entry(id)) {
                let id = entry.partition.id;
                if add.len() >= FILES_PER_TICK || targets.len() >= TARGETS_PER_TICK {
                    waiting = Some(id);
                    break;
                }
                let Some(target) = target(survey, entry, &fit, inbound).filter(|_| !add.contains_key(&id))
                else {
                    continue;
                };
                if inbound.is_full(survey, target) {
                    waiting = Some(id);
                    break;
                }
                inbound.count(target, entry);
                add.insert(id, target);
                targets.insert(target);
            }
            *cursor = waiting.or(ahead.next()).unwrap_or_default();
        }
        add.into_iter().collect()
    }
}

impl Inbound {
    fn count(&mut self, node: NodeId, entry: &Entry) {
        let (files, bytes) = self.0.entry(node).or_default();
        *files += 1;
        *bytes += entry.partition.ending.map_or(0, |ending| ending.bytes);
    }

    fn files(&self, node: NodeId) -> usize {
        self.0.get(&node).map_or(0, |(files, _)| *files)
    }

    fn is_full(&self, survey: &Survey, node: NodeId) -> bool {
        let policy = survey.policy;
        self.0
            .get(&node)
            .is_some_and(|&(files, bytes)| files >= policy.max_copies || bytes >= policy.max_copy_bytes)
    }
}

/// Where the next copy of a partition should go, if it is sealed, is short of one, and has a source.
fn target(survey: &Survey, entry: &Entry, fit: &[&NodeInfo], inbound: &Inbound) -> Option<NodeId> {
    let (holders, stayers) = (&entry.partition.replicas, stayers(survey, entry));
    let is_short = entry.partition.ending.is_some() && stayers.len() < entry.copies.into();
    // A forced seal that found no log at all leaves an empty file, which any node can make.
    let needs_source = entry.partition.ending.is_some_and(|ending| ending.position.index > 0);
    if !is_short || needs_source && !holders.iter().any(|node| survey.is_up(*node)) {
        return None;
    }
    if archiving::spares_a_copy(survey, entry) {
        return None;
    }
    let taken: Vec<_> = stayers.iter().map(|node| survey.zone(*node)).collect();
    let rank = |node: &&&NodeInfo| {
        let (id, crowding) = (node.member.id, taken.iter().filter(|zone| **zone == node.zone).count());
        let (is_cramped, files) =
            (!no_room_for(survey, id).is_empty(), node.placed.len() + inbound.files(id));
        (is_cramped, crowding, survey.fitness(id), inbound.is_full(survey, id), files)
    };
    // A machine's nodes come back one by one, so the first must not be given the files of the next.
    let may_hold = |id| {
        let rivals =
            if survey.liveness.uptime(survey.now, id) < survey.policy.rest { holders } else { &stayers };
        !holders.contains(&id) && survey.may_join(id, rivals, entry.copies.into())
    };
    fit.iter().filter(|node| may_hold(node.member.id)).min_by_key(rank).map(|node| node.member.id)
}

/// The first of `holders` on each machine. There are two if a node has come back in the middle of a move.
fn apart(survey: &Survey, holders: Vec<NodeId>, entry: &Entry) -> Vec<NodeId> {
    let mut kept = Vec::new();
    for holder in holders {
        if survey.may_join(holder, &kept, entry.copies.into()) {
            kept.push(holder);
        }
    }
    kept
}

/// The holders that are to keep a file, the earliest first. One that has no room for it is passed over.
fn stayers(survey: &Survey, entry: &Entry) -> Vec<NodeId> {
    let stays = |id: &NodeId| survey.map.node(*id).is_some_and(|node| !survey.is_leaving(node));
    let has_room = |id: &NodeId| !no_room_for(survey, *id).contains(&entry.partition.id);
    entry.partition.replicas.iter().copied().filter(stays).filter(has_room).collect()
}

fn no_room_for<'a>(survey: &'a Survey, node: NodeId) -> &'a [PartitionId] {
    survey.liveness.latest(survey.now, survey.map, node).map_or(&[], |heard| &heard.report.no_room_for)
}

fn has_file(survey: &Survey, node: NodeId, entry: &Entry) -> bool {
    survey.liveness.has_file(survey.now, survey.map, node, entry)
}
