//! Keeping each sealed file at its stream's count of copies, spread out, and off nodes that are dead or draining.
//!
//! A move is two changes: a holder is added, and the old one is dropped only once the full count of
//! others have reported the file. So a copy that fails costs nothing, and a dead node that comes back in
//! the middle still has its file. A file that is in the object store is [released](super::archiving) instead.
//!
//! When the count falls, the map is told first, and holders are dropped only on reports that are later than that. If one
//! copy is to be left, each holder has by then read its own through.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::{NodeId, PartitionId};

use super::archiving;
use super::census::{Census, keepers, wanted_copies};
use super::liveness::Fitness;
use super::survey::Survey;
use crate::map::Entry;
use crate::{Change, NodeInfo, Report};

/// The most files that one tick looks at for one node, or finishes moving.
const FILES_PER_TICK: usize = 1024;
/// The most nodes that one tick sets copying. Each paces itself, but many may share a machine or a switch.
const TARGETS_PER_TICK: usize = 32;

#[derive(Debug, Default)]
pub(super) struct Copier {
    /// For each node that is being emptied, the partition to look at next.
    cursors: BTreeMap<NodeId, PartitionId>,
    /// The same among the census's misfits.
    next_misfit: PartitionId,
}

/// The files on their way to each node.
#[derive(Default)]
struct Inbound(BTreeMap<NodeId, (usize, u64)>);

/// The copies that one tick begins.
struct Moves<'s, 'a> {
    survey: &'s Survey<'a>,
    fit: Vec<&'a NodeInfo>,
    inbound: Inbound,
    add: BTreeMap<PartitionId, NodeId>,
    targets: BTreeSet<NodeId>,
}

impl Copier {
    /// The moves to begin and to finish, and the counts to correct.
    pub fn changes(&mut self, survey: &Survey, census: &mut Census) -> Vec<Change> {
        if survey.agenda.proposals().any(|it| matches!(it, Change::MoveFiles { .. } | Change::Recount(_))) {
            return Vec::new();
        }
        let fit = survey.map.nodes().filter(|it| survey.fitness(it.member.id) <= Fitness::Slow).collect();
        let (inbound, add, targets, mut drop, mut recount): (_, _, _, Vec<_>, BTreeMap<_, _>) =
            Default::default();
        let mut moves = Moves { survey, fit, inbound, add, targets };
        for entry in survey.map.moving() {
            let (id, wanted) = (entry.partition.id, wanted_copies(survey, entry));
            let (proven, awaited): (Vec<_>, Vec<_>) =
                stayers(survey, entry).into_iter().partition(|node| has_file(survey, *node, entry));
            let kept = keepers(survey, &[&proven[..], &awaited].concat(), wanted);
            let is_done = kept.len() == wanted && kept.iter().all(|node| proven.contains(node));
            if usize::from(entry.copies) > wanted {
                recount.extend((recount.len() < FILES_PER_TICK).then_some((id, wanted as u8)));
            } else if is_done && are_apart(survey, &kept) && drop.len().max(recount.len()) < FILES_PER_TICK {
                let spare = entry.partition.replicas.iter().filter(|node| !kept.contains(node));
                drop.extend(spare.map(|node| (id, *node)));
                let is_miscounted = usize::from(entry.copies) != wanted;
                recount.extend(is_miscounted.then_some((id, wanted as u8)));
            } else {
                // The earlier holders have the file, even if they have yet to say so again.
                awaited.last().into_iter().for_each(|node| moves.inbound.count(*node, entry));
            }
        }
        self.empty_leavers(&mut moves);
        let misfits: Vec<_> = census.misfits_from(self.next_misfit).take(FILES_PER_TICK + 1).collect();
        self.next_misfit = moves.begin(misfits.iter().copied());
        for entry in misfits.iter().filter_map(|id| survey.map.entry(*id)) {
            let (id, wanted) = (entry.partition.id, wanted_copies(survey, entry));
            recount.extend((usize::from(entry.copies) > wanted).then_some((id, wanted as u8)));
            // The map touches no partition when the store takes it.
            census.look_at(survey, id);
        }

        let (add, mut changes) = (moves.add.into_iter().collect::<Vec<_>>(), Vec::new());
        if !recount.is_empty() {
            changes.push(Change::Recount(recount.into_iter().collect()));
        }
        if !add.is_empty() || !drop.is_empty() {
            tracing::info!(begun = add.len(), finished = drop.len(), "moving sealed files");
            changes.push(Change::MoveFiles { add, drop });
        }
        changes
    }

    fn empty_leavers(&mut self, moves: &mut Moves) {
        let survey = moves.survey;
        let leavers: Vec<_> = survey.map.nodes().filter(|node| survey.is_leaving(node)).collect();
        self.cursors.retain(|id, _| leavers.iter().any(|node| node.member.id == *id));
        for node in leavers {
            let cursor = self.cursors.entry(node.member.id).or_default();
            *cursor = moves.begin(node.placed.range(*cursor..).copied());
        }
    }
}

impl Moves<'_, '_> {
    /// Finds a new holder for each of the first `files` that needs one. Says where to go on in the next tick, which is
    /// at the first that had to wait for room.
    fn begin(&mut self, mut files: impl Iterator<Item = PartitionId>) -> PartitionId {
        let Self { survey, fit, inbound, add, targets } = self;
        for entry in files.by_ref().take(FILES_PER_TICK).filter_map(|id| survey.map.entry(id)) {
            let id = entry.partition.id;
            if add.len() >= FILES_PER_TICK || targets.len() >= TARGETS_PER_TICK {
                return id;
            }
            let Some(target) = target(survey, entry, fit, inbound).filter(|_| !add.contains_key(&id)) else {
                continue;
            };
            if inbound.is_full(survey, target) {
                return id;
            }
            inbound.count(target, entry);
            add.insert(id, target);
            targets.insert(target);
        }
        files.next().unwrap_or_default()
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

/// Where the next copy of a partition should go, if it is sealed, is short of one or crowded, and has a source.
fn target(survey: &Survey, entry: &Entry, fit: &[&NodeInfo], inbound: &Inbound) -> Option<NodeId> {
    let (holders, wanted) = (&entry.partition.replicas, wanted_copies(survey, entry));
    // A forced seal that found no log at all leaves an empty file, which any node can make.
    let needs_source = entry.partition.ending?.position.index > 0;
    if needs_source && !holders.iter().any(|node| survey.is_up(*node)) {
        return None;
    }
    if archiving::spares_a_copy(survey, entry) {
        return None;
    }
    let kept = keepers(survey, &stayers(survey, entry), wanted);
    let rank = |id: &NodeId| {
        let files = survey.map.node(*id).map_or(0, |node| node.placed.len()) + inbound.files(*id);
        let (is_cramped, crowding) =
            (!no_room_for(survey, *id).is_empty(), survey.sites().pairs_with(*id, kept.iter()));
        (is_cramped, crowding, survey.fitness(*id), inbound.is_full(survey, *id), files)
    };
    let has_settled = |id| survey.liveness.uptime(survey.now, id) >= survey.policy.rest;
    let may_hold = |id: &NodeId| match kept.len() < wanted {
        // A machine's nodes come back one by one, so the first must not be given the files of the next.
        true => survey.may_join(*id, if has_settled(*id) { &kept } else { holders }, wanted),
        false => {
            survey.sites().gives_way(&kept, *id).is_some() && has_settled(*id) && has_room(survey, *id, entry)
        }
    };
    fit.iter().map(|node| node.member.id).filter(|id| !holders.contains(id)).filter(may_hold).min_by_key(rank)
}

/// Whether each has a machine, if there are that many. Two share one if a node has come back in the middle of a move.
fn are_apart(survey: &Survey, holders: &[NodeId]) -> bool {
    (1..holders.len()).all(|n| survey.may_join(holders[n], &holders[..n], holders.len()))
}

/// A copy that only spreads a file further must not fill a disk.
fn has_room(survey: &Survey, node: NodeId, entry: &Entry) -> bool {
    survey.liveness.latest(survey.now, survey.map, node).is_some_and(|heard| {
        let Report { disk_filling, no_room_for, capacity, .. } = &heard.report;
        // The last tenth of a large disk is still a lot. But more may be on its way than a report shows.
        let margin = if *disk_filling { 2 * survey.policy.max_copy_bytes } else { 0 };
        no_room_for.is_empty() && capacity.free_bytes / 2 > entry.bytes().saturating_add(margin)
    })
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
