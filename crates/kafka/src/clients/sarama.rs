//! Sarama's numbers, which up to 1.45 at least are wrong after a failure.
//!
//! It sends the new records that it has held back during a retry as number zero. And it raises its epoch at each failure, and
//! then sends older records under that, with their old numbers. So such a number does not show that a batch is a retry.

use std::collections::{BTreeMap, VecDeque};

use tidelog_client::Sequence;
use tidelog_protocol::wire::{REMEMBERED_BATCHES, Times};

use crate::clients::table::Software;
use crate::topic::Slot;

const MAX_REMEMBERED: usize = 1 << 14;
/// All that a slot remembers, and those in flight behind them.
const BATCHES: usize = 2 * REMEMBERED_BATCHES;

/// One connection's. For each slot and producer, the last few batches that are under way or acknowledged.
#[derive(Default)]
pub(crate) struct Sarama(BTreeMap<(Slot, u64), VecDeque<Sequence>>);

impl Sarama {
    /// A batch that has such a one's number is no retry, however alike they are.
    pub fn admits(&mut self, slot: Slot, batch: Sequence) -> bool {
        if self.0.len() >= MAX_REMEMBERED && !self.0.contains_key(&(slot, batch.producer)) {
            self.0.pop_first();
        }
        let used = self.0.entry((slot, batch.producer)).or_default();
        let is_new = !used.contains(&batch);
        used.extend(is_new.then_some(batch));
        used.drain(..used.len().saturating_sub(BATCHES));
        is_new
    }

    /// A batch that was admitted has failed, and so may come again.
    pub fn on_failed(&mut self, slot: Slot, batch: Sequence) {
        self.0.get_mut(&(slot, batch.producer)).into_iter().for_each(|used| used.retain(|it| *it != batch));
    }
}

/// What it means if the batch differs from a stored one only in its times.
pub(crate) fn times_of(software: Software, batch: Sequence) -> Times {
    // One that does not name itself is given epoch 1.
    let first_epoch = u16::from(software != Software::Sarama);
    if batch.first == 0 || batch.epoch > first_epoch { Times::Unknown } else { Times::Restamped }
}
