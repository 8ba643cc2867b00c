//! Listing partitions in id order, when some are in pages.
//!
//! Pages are in the order of seals, so a partition that was open for long has a low id in a late page. They are
//! therefore merged by their lowest ids, until what has been found is known to be the lowest there is.

use tidelog_protocol::{Partition, PartitionId};

use super::pages::PageSummary;
use super::{Paged, Pages, Unloaded};

/// A listing that has found something loads no more pages than this, and leaves a bad one to the next.
const PAGES_A_LISTING: usize = 3;

pub(super) struct Listing {
    after: PartitionId,
    limit: usize,
    /// In id order, with none missing before the last.
    pub found: Vec<Paged>,
    pub more: bool,
}

impl Listing {
    /// A listing of up to `limit` partitions above `after`, of which these are in the map.
    pub fn new(after: PartitionId, limit: usize, in_map: impl Iterator<Item = Paged>) -> Self {
        let mut listing = Self { after, limit, found: Vec::new(), more: false };
        listing.add(in_map);
        listing
    }

    pub fn merge<'a>(
        &mut self,
        summaries: impl Iterator<Item = &'a PageSummary>,
        is_wanted: impl Fn(&Partition) -> bool,
        pages: &mut dyn Pages,
    ) -> Result<(), Unloaded> {
        let mut summaries: Vec<_> =
            summaries.filter_map(|it| Some((it.first_above(self.after)?, it.attempt))).collect();
        summaries.sort_unstable();
        for (loaded, (first, page)) in summaries.into_iter().enumerate() {
            let certain = self.found.partition_point(|it| it.partition.id < first);
            if certain >= self.limit || certain > 0 && (loaded >= PAGES_A_LISTING || pages.is_bad(page)) {
                self.found.truncate(certain);
                self.more = true;
                break;
            }
            self.add(pages.get(page)?.above(self.after).filter(|it| is_wanted(&it.partition)).cloned());
        }
        Ok(())
    }

    fn add(&mut self, in_id_order: impl Iterator<Item = Paged>) {
        self.found.extend(in_id_order.take(self.limit.saturating_add(1)));
        self.found.sort_by_key(|it| it.partition.id);
        self.more |= self.found.len() > self.limit;
        self.found.truncate(self.limit);
    }
}
