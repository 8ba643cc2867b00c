//! When an idempotent producer's batch is new, though it is just like one that is stored under an earlier epoch.
//!
//! Its slot refuses such a batch, as one that [may be stored](tidelog_client::AppendError::MayBeStored). A producer whose
//! batches are all alike, times too, would never get past that. But only its first few can be retries, and each refusal
//! that it hears ends one of them. A slot cannot tell whether a refusal was heard. A connection can: a client raises its epoch
//! only when it has all its answers, and hangs up if it gives one up.

use std::collections::BTreeMap;

use tidelog_client::Sequence;

use crate::keeping::Slot;

/// Five would do, since no more are in flight.
const ENOUGH_REFUSALS: u16 = 16;
/// To forget one only has more of its batches refused.
const MAX_REMEMBERED: usize = 256;

/// One connection's. For each slot and producer, in how many epochs it has been refused, and the last of them.
#[derive(Default)]
pub(crate) struct Doubts(BTreeMap<(Slot, u64), (u16, u16)>);

impl Doubts {
    /// Whether this batch may be a retry from an earlier epoch.
    pub fn may_be_retry(&self, slot: Slot, Sequence { producer, epoch, .. }: Sequence) -> bool {
        self.0.get(&(slot, producer)).is_none_or(|&(count, last)| count < ENOUGH_REFUSALS || epoch <= last)
    }

    /// Its producer is told that it may be stored.
    pub fn on_refused(&mut self, slot: Slot, Sequence { producer, epoch, .. }: Sequence) {
        if self.0.len() >= MAX_REMEMBERED && !self.0.contains_key(&(slot, producer)) {
            self.0.pop_last();
        }
        let (count, last) = self.0.entry((slot, producer)).or_insert((1, epoch));
        (*count, *last) = (count.saturating_add((epoch > *last).into()), epoch.max(*last));
    }

    /// A batch is stored, or may be, so there is another that could come again.
    pub fn on_stored(&mut self, slot: Slot, producer: u64) {
        self.0.remove(&(slot, producer));
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::StreamId;

    use super::*;

    #[test]
    fn only_refusals_that_a_producer_has_heard_end_the_doubt() {
        let (mut doubts, slot) = (Doubts::default(), (StreamId(1), 0));
        let at = |epoch| Sequence { producer: 7, epoch, first: 0 };
        for epoch in (100..116).flat_map(|epoch| [epoch; 2]) {
            assert!(doubts.may_be_retry(slot, at(epoch)));
            doubts.on_refused(slot, at(epoch));
        }
        assert_eq!([115, 116].map(|epoch| doubts.may_be_retry(slot, at(epoch))), [true, false]);
        doubts.on_stored(slot, 7);
        assert!(doubts.may_be_retry(slot, at(117)));
    }
}
