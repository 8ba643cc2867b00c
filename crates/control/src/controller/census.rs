//! Which sealed files have the wrong number of holders, or holders that are [crowded](super::spread).
//!
//! There may be a million files. So all are looked over only when the nodes or the streams' counts have changed, a part at
//! a time, and otherwise only those that the map has touched.

use std::collections::BTreeMap;

use tidelog_protocol::{NodeId, PartitionId, StreamId, Version};

use super::liveness::Fitness;
use super::spread::{Candidates, Sites};
use super::survey::Survey;
use crate::Applied;
use crate::map::Entry;

/// The most partitions that one update looks over.
const PARTITIONS_AT_ONCE: usize = 16_384;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Misfit {
    Short,
    Crowded(&'static str),
    /// It has more copies than its stream wants, which does no harm.
    Spare,
}

#[derive(Debug, Default)]
pub(super) struct Census {
    basis: Option<Basis>,
    /// The partitions from here on have not been looked over since the basis changed.
    unseen: Option<PartitionId>,
    touched: Vec<PartitionId>,
    misfits: BTreeMap<PartitionId, Misfit>,
}

/// All that a verdict depends on, beyond the partition itself.
#[derive(Debug, PartialEq)]
struct Basis {
    sites: Sites,
    usable: Candidates,
    replicas: Vec<(StreamId, u8)>,
    version: Version,
}

impl Census {
    pub fn on_applied(&mut self, applied: &Applied) {
        self.touched.extend(&applied.touched);
    }

    pub fn update(&mut self, survey: &Survey) {
        let map = survey.map;
        let basis = Some(Basis {
            sites: survey.sites().clone(),
            usable: survey.candidates(Fitness::Slow),
            replicas: map.lineages().map(|it| (it.stream.id, it.stream.settings.replicas)).collect(),
            version: map.version(),
        });
        if basis != self.basis {
            (self.basis, self.unseen) = (basis, Some(PartitionId(0)));
        }
        let mut due = std::mem::take(&mut self.touched);
        if let Some(first) = self.unseen {
            let mut ahead = map.ids_from(first);
            due.extend(ahead.by_ref().take(PARTITIONS_AT_ONCE));
            self.unseen = ahead.next();
        }
        due.into_iter().for_each(|id| self.look_at(survey, id));
    }

    pub fn look_at(&mut self, survey: &Survey, id: PartitionId) {
        match survey.map.entry(id).zip(self.basis.as_ref()).and_then(|(it, basis)| misfit(survey, it, basis))
        {
            Some(misfit) => self.misfits.insert(id, misfit),
            None => self.misfits.remove(&id),
        };
    }

    /// The files that something should be done about, from `first` on.
    pub fn misfits_from(&self, first: PartitionId) -> impl Iterator<Item = PartitionId> {
        self.misfits.range(first..).map(|(id, _)| *id)
    }

    pub fn problems(&self, survey: &Survey) -> Vec<String> {
        let mut kinds = BTreeMap::<Misfit, (PartitionId, usize)>::new();
        self.misfits.iter().for_each(|(id, misfit)| kinds.entry(*misfit).or_insert((*id, 0)).1 += 1);
        let describe = |(misfit, (id, count))| {
            let trouble = match misfit {
                Misfit::Short => "too few copies".into(),
                Misfit::Crowded(shared) => format!("copies that share {shared}"),
                Misfit::Spare => return None,
            };
            let name = &survey.map.stream(survey.map.entry(id)?.partition.stream)?.name;
            Some(format!("{count} sealed partition(s), such as {id} of `{name}`, have {trouble}"))
        };
        let is_unfinished = self.unseen.is_some() || self.basis.is_none();
        let unknown = is_unfinished.then(|| "the copies of sealed partitions are being counted".into());
        kinds.into_iter().filter_map(describe).chain(unknown).collect()
    }
}

/// What the object store has needs no copies.
fn misfit(survey: &Survey, entry: &Entry, basis: &Basis) -> Option<Misfit> {
    if entry.partition.ending.is_none() || entry.is_archived || entry.is_released() {
        return None;
    }
    let (holders, wanted) = (&entry.partition.replicas, wanted_copies(survey, entry));
    if holders.len() < wanted {
        return Some(Misfit::Short);
    }
    let shared = basis.sites.needlessly_shared(&keepers(survey, holders, wanted), &basis.usable);
    shared.map(Misfit::Crowded).or((usize::from(entry.copies) > wanted).then_some(Misfit::Spare))
}

/// How many copies a sealed file should have.
pub(super) fn wanted_copies(survey: &Survey, entry: &Entry) -> usize {
    let replicas = survey.map.stream(entry.partition.stream).map_or(entry.copies, |it| it.settings.replicas);
    replicas.into()
}

/// The first `wanted` of `holders`, unless later ones spread them further.
pub(super) fn keepers(survey: &Survey, holders: &[NodeId], wanted: usize) -> Vec<NodeId> {
    let (first, later) = holders.split_at(wanted.min(holders.len()));
    let mut kept = first.to_vec();
    // One that has given way for its zone may be wanted again for its machine. No new copy could stand in for it.
    survey.sites().spread_out(&mut kept, &[later, first].concat());
    kept
}
