//! The cluster's *steady time*, which no wall clock can move, and each seal's date by it.
//!
//! It starts from the time of day, and then only the controller's monotonic clock advances it. A new controller goes on
//! from the last reading here. So it falls behind at each election and outage, and an age by it is never too great.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidelog_protocol::{PartitionId, Timestamp};

use super::{Lineage, Map};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Ages {
    now: Option<Timestamp>,
    /// The first reading after each seal. A page goes by its last partition.
    seals: BTreeMap<PartitionId, Timestamp>,
}

impl Ages {
    pub fn set(&mut self, id: PartitionId, date: Option<Timestamp>) {
        self.seals.remove(&id);
        self.seals.extend(date.map(|date| (id, date)));
    }
}

impl Map {
    /// The last reading of the steady time. There is none below [`SAFEGUARDS`](tidelog_protocol::Version::SAFEGUARDS).
    pub fn steady_time(&self) -> Option<Timestamp> {
        self.ages.now
    }

    /// When a partition, or the page that ends with it, was sealed at the latest, by the steady time.
    pub(crate) fn steady_date(&self, id: PartitionId) -> Option<Timestamp> {
        self.ages.seals.get(&id).copied()
    }

    pub(super) fn elapse(&mut self, now: Timestamp) {
        if !self.has_safeguards() || self.steady_time().is_some_and(|last| now < last) {
            return;
        }
        // History from before the first reading keeps its dates, or an upgrade would double its life.
        let is_first = self.steady_time().is_none();
        let undated = self
            .lineages()
            .flat_map(|it| self.seals(it).rev().take_while(|(id, _)| self.steady_date(*id).is_none()));
        let dates: Vec<_> = undated.map(|(id, at)| (id, if is_first { at.min(now) } else { now })).collect();
        self.ages.seals.extend(dates);
        self.ages.now = Some(now);
        self.age_last_copies();

        let needed: usize = self.lineages().map(|it| it.pages.len() + it.sealed().len()).sum();
        if self.ages.seals.len() > needed + needed / 4 {
            let seals = self.lineages().flat_map(|it| self.seals(it));
            self.ages.seals = seals.filter_map(|(id, _)| Some((id, self.steady_date(id)?))).collect();
        }
    }

    /// A stream's pages and sealed partitions, oldest first, with their dates by the time of day.
    pub(crate) fn seals(
        &self,
        lineage: &Lineage,
    ) -> impl DoubleEndedIterator<Item = (PartitionId, Timestamp)> {
        let pages = lineage.pages.iter().map(|page| (page.last, page.last_sealed_at));
        pages.chain(lineage.sealed().filter_map(|id| Some((id, self.entry(id)?.sealed_at))))
    }
}
