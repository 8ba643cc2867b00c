//! When an idempotent producer's batch is new, though it is just like one that is stored under an earlier epoch.
//!
//! Its slot refuses such a batch, as one that [may be stored](tidelog_client::AppendError::MayBeStored). A producer whose
//! batches are all alike, times too, would never get past that. But only its first few can be retries, and each refusal
//! that it hears ends one of them. A slot cannot tell whether a refusal was heard. A connection can: a client raises its epoch
//! only when it has all its answers, and hangs up if it gives one up.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_client::{Sequence, ambient};
use tokio::time::Instant;

use crate::topic::Slot;

/// Each connection leaves five unanswered at most.
const ENOUGH_REFUSALS: u16 = 16;
/// To forget one only has more of its batches refused.
const MAX_REMEMBERED: usize = 256;
/// KafkaJS tries a send again after 240 ms or more, some of which goes on connecting.
const BEFORE_A_RETRY: Duration = Duration::from_millis(150);
/// By then no send is left that began before KafkaJS moved to this connection.
const SETTLED_AFTER: Duration = Duration::from_secs(60);

/// One connection's.
pub(crate) struct EpochBumps {
    /// For each slot and producer, in how many epochs it has been refused, and the last of them.
    refused: BTreeMap<(Slot, u64), (u16, u16)>,
    connection: u32,
    /// Until its producer has repeated a send that failed as a second copy.
    opened_at: Option<Instant>,
}

impl Default for EpochBumps {
    fn default() -> Self {
        Self { refused: BTreeMap::new(), connection: any_but_zero(), opened_at: Some(Instant::now()) }
    }
}

pub(crate) fn any_but_zero() -> u32 {
    ambient::random::<u32>().max(1)
}

impl EpochBumps {
    /// See [`Caution::connection`](tidelog_protocol::wire::Caution::connection).
    pub fn connection(&self) -> u32 {
        self.connection
    }

    /// A batch may be stored, though its producer is not told so. Slots must suspect it as if it had come another way.
    pub fn on_unanswered(&mut self) {
        self.connection = any_but_zero();
    }

    /// A batch that came at `since` has its answer, and KafkaJS [may have sent it](tidelog_protocol::wire::Caution::may_be_sent_twice)
    /// to another node first. If that failed, and this was slow, it has not waited, and sends it here once more.
    pub fn on_copy_answered(&mut self, since: Instant, repeats_a_failure: bool) {
        self.opened_at.take_if(|at| repeats_a_failure || since - *at >= SETTLED_AFTER);
        if since.elapsed() >= BEFORE_A_RETRY && self.opened_at.is_some() {
            self.on_unanswered();
        }
    }

    /// Whether this batch may be a retry from an earlier epoch.
    pub fn may_be_retry(&self, slot: Slot, Sequence { producer, epoch, .. }: Sequence) -> bool {
        self.refused
            .get(&(slot, producer))
            .is_none_or(|&(count, last)| count < ENOUGH_REFUSALS || epoch <= last)
    }

    /// Its producer is told that it may be stored.
    pub fn on_refused(&mut self, slot: Slot, Sequence { producer, epoch, .. }: Sequence) {
        if self.refused.len() >= MAX_REMEMBERED && !self.refused.contains_key(&(slot, producer)) {
            self.refused.pop_last();
        }
        let (count, last) = self.refused.entry((slot, producer)).or_insert((1, epoch));
        (*count, *last) = (count.saturating_add((epoch > *last).into()), epoch.max(*last));
    }

    /// A batch is stored, or may be, so there is another that could come again.
    pub fn on_stored(&mut self, slot: Slot, producer: u64) {
        self.refused.remove(&(slot, producer));
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::StreamId;

    use super::*;

    #[test]
    fn only_refusals_that_a_producer_has_heard_end_the_suspicion() {
        let (mut epoch_bumps, slot) = (EpochBumps::default(), (StreamId(1), 0));
        let at = |epoch| Sequence { producer: 7, epoch, first: 0 };
        for epoch in (100..116).flat_map(|epoch| [epoch; 2]) {
            assert!(epoch_bumps.may_be_retry(slot, at(epoch)));
            epoch_bumps.on_refused(slot, at(epoch));
        }
        assert_eq!([115, 116].map(|epoch| epoch_bumps.may_be_retry(slot, at(epoch))), [true, false]);
        epoch_bumps.on_stored(slot, 7);
        assert!(epoch_bumps.may_be_retry(slot, at(117)));
    }
}
