//! A partition that is given up takes its markers with it. Only the list of aborts then says how those transactions ended, so it
//! is kept as it was. Otherwise later aborts would push them out, and readers would no longer get the committed ones.

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::SlotLedger;
use tidelog_protocol::{Offset, TransactionId};

use super::Ledger;

/// Every abort of the records from the native offset `listed_from` up to the slot offset `lost_below`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct AbortsAtAGap {
    /// The slot's, which tells one gap from the next.
    lost_below: u64,
    listed_from: Offset,
    aborted: Vec<(TransactionId, Offset)>,
    /// The transactions that were open then. Their aborts are added as they come, since a later gap may take those markers.
    open: Vec<TransactionId>,
    /// The slot's last loss by then. After another, the list is whole only below the first record of those.
    last_loss: Offset,
    decided_below: u64,
}

impl Ledger {
    /// The ledger may have forgotten any abort from before its slot's `last_loss`.
    pub(super) fn keep_aborts(&mut self, lost_below: u64, last_loss: Offset) {
        let open =
            Vec::from_iter(self.entries.values().filter(|it| it.first.is_some()).map(|it| it.transaction));
        let (listed_from, aborted) = (self.listed_from.max(last_loss), self.aborted.clone().into());
        let decided_below = self.first_undecided().unwrap_or(lost_below).min(lost_below);
        let kept = &mut self.shedding.at_gaps;
        kept.iter_mut().for_each(|earlier| earlier.open.retain(|it| open.contains(it)));
        kept.push(AbortsAtAGap { lost_below, listed_from, aborted, open, last_loss, decided_below });
        kept.drain(..kept.len().saturating_sub(SlotLedger::MAX_GAPS));
    }

    pub(super) fn keep_late_abort(&mut self, transaction: TransactionId, marker: Offset) {
        let kept = self.shedding.at_gaps.iter_mut().filter(|it| it.open.contains(&transaction));
        kept.for_each(|it| it.aborted.push((transaction, marker)));
    }

    pub(super) fn has_aborts_at(&self, lost_below: u64) -> bool {
        self.shedding.at_gaps.last().is_some_and(|it| it.lost_below == lost_below)
    }

    /// As [`tell`](Self::tell), with what has been kept.
    pub(in crate::slots) fn tell_after_gaps(&self, from: Offset, last_loss: Offset) -> SlotLedger {
        let (mut told, kept) = (self.tell(from), &self.shedding.at_gaps);
        let shed =
            kept.iter().flat_map(|it| &it.aborted).filter(|(_, at)| (from..self.listed_from).contains(at));
        told.aborted.extend(shed.map(|(id, _)| *id));
        told.aborted.sort_unstable();
        told.aborted.dedup();
        kept.iter().fold(told, |told, it| {
            let below = if it.last_loss == last_loss { it.lost_below } else { it.decided_below };
            told.with_every_abort_between(it.listed_from, below)
        })
    }
}
