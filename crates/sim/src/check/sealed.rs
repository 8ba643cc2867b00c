//! P3 and S1: a sealed partition takes nothing new. Either the parents take writes or the children do.

use tidelog_node::Phase;
use tidelog_protocol::{Ending, FastMap, FastSet, IntentId, LogId, Partition, PartitionId};

use super::{Checked, Checker, Fate};
use crate::{ReplicaState, require};

/// The seals that some replica has applied. The map hears of them only later.
#[derive(Default)]
pub(crate) struct Seals {
    parents: FastMap<PartitionId, (IntentId, Ending)>,
    children: FastSet<PartitionId>,
    /// The parents that were sealed before the run began, whose replicas may have yet to replay that.
    earlier: FastSet<PartitionId>,
}

impl Checker {
    /// A backup of the cluster starts with partitions that the `original` opened.
    pub fn note_backup_of(&mut self, original: &Self) {
        self.seals.children.clone_from(&original.seals.children);
    }

    /// These seals were applied, and these children opened by them, before the run began.
    pub fn note_earlier_seals(
        &mut self,
        parents: &[(PartitionId, IntentId, Ending)],
        children: &[PartitionId],
    ) {
        self.seals.parents.extend(parents.iter().map(|(id, intent, ending)| (*id, (*intent, *ending))));
        self.seals.children.extend(children);
        self.seals.earlier.extend(parents.iter().map(|it| it.0));
    }

    /// The seals that have been applied, and the children that they have opened.
    pub(crate) fn all_seals(&self) -> (Vec<(PartitionId, IntentId, Ending)>, Vec<PartitionId>) {
        let parents = self.seals.parents.iter().map(|(id, (intent, ending))| (*id, *intent, *ending));
        (parents.collect(), self.seals.children.iter().copied().collect())
    }

    /// Disks have gone back in time, perhaps to before some partitions were sealed.
    pub fn forget_seals(&mut self) {
        self.seals.parents.clear();
    }

    pub(super) fn check_seals(&mut self, id: PartitionId, replica: &ReplicaState) -> Checked {
        if let Some(Phase::Sealed(intent, endings)) = &replica.phase {
            self.seals.children.extend(intent.children.iter().map(|child| child.id));
            for (parent, ending) in intent.parents().zip(endings) {
                let first = *self.seals.parents.entry(parent).or_insert((intent.id, *ending));
                require!(
                    Sealed,
                    first == (intent.id, *ending),
                    "p{parent} was sealed twice: {first:?}, {ending:?}"
                );
                self.check_stays_ended(parent)?;
            }
        }
        let is_child = self.lineage.get(id).is_some_and(|known| self.lineage.awaits_seal(&known.partition));
        if is_child && replica.phase != Some(Phase::Reserved) {
            require!(
                Sealed,
                self.seals.children.contains(&id),
                "p{id} opened before its parents were sealed"
            );
        }
        self.check_stays_ended(id)
    }

    fn check_stays_ended(&self, id: PartitionId) -> Checked {
        let (Some((_, ending)), Some(furthest)) =
            (self.seals.parents.get(&id), self.agreement.furthest(LogId::Partition(id)))
        else {
            return Ok(());
        };
        let is_on_its_way =
            furthest.applied.index < ending.position.index && furthest.content.0 <= ending.offset;
        if is_on_its_way && self.seals.earlier.contains(&id) {
            return Ok(());
        }
        let has_ended =
            furthest.phase != Some(Phase::Open) && furthest.content == (ending.offset, ending.digest);
        require!(
            Sealed,
            has_ended,
            "p{id} was sealed at offset {}, and yet a replica has {furthest:?}",
            ending.offset
        );
        Ok(())
    }

    /// The map's outcome of each reshard is the coordinator's.
    pub(super) fn check_outcomes(&self) -> Checked {
        for known in self.lineage.iter() {
            let id = known.partition.id;
            let is_in_two_minds = known.fate == Fate::Aborted && self.seals.children.contains(&id);
            require!(Sealed, !is_in_two_minds, "the map dropped p{id}, whose parents are sealed");
            let Some(published) = known.partition.ending else { continue };
            if self.lineage.was_forced(id) {
                self.check_forced_ending(&known.partition, published)?;
            } else {
                let sealed = self.seals.parents.get(&id).map(|(_, ending)| *ending);
                require!(
                    Sealed,
                    sealed == Some(published),
                    "the map ends p{id} at {published:?}, its log at {sealed:?}"
                );
            }
        }
        Ok(())
    }

    /// No log commits a forced seal, and it may give up records. But it ends where some log did, and the
    /// hashes go on from beyond any offset that they have had.
    fn check_forced_ending(&self, partition: &Partition, ending: Ending) -> Checked {
        let (id, log) = (partition.id, LogId::Partition(partition.id));
        let applied = self.agreement.content_at(log, ending.position).filter(|_| ending.position.index > 0);
        let is_true = applied.is_none_or(|content| content == (ending.offset, ending.digest));
        require!(Sealed, is_true, "the map ends p{id} at {ending:?}, where its log had {applied:?}");
        let used = self.agreement.furthest(log).map_or(0, |furthest| furthest.content.0);
        for child in partition.children.iter().filter_map(|child| self.lineage.get(*child)) {
            let Partition { id: child, start, .. } = child.partition;
            require!(Sealed, start >= used, "p{child} starts at {start}, though p{id} got to {used}");
        }
        Ok(())
    }
}
