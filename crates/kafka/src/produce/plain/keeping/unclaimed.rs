//! Batches whose keys are left unclaimed, since Kafka's producers have the whole topic, or whose claims may be lost.
//!
//! Once native producers come, or a loss, a slot refuses every such batch, though it is queued already. So whatever is queued behind
//! one goes on the same terms, and shares its fate. When the first has been refused, they all get their turns.

use std::collections::VecDeque;

use super::*;

/// A producer that has sent nothing for this long has given its refused records up.
const KEPT_FOR: Duration = Duration::from_secs(60);

/// What a slot may refuse a batch for.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Terms {
    pub is_unclaimed: bool,
    claimed_in: Option<u64>,
}

impl Terms {
    pub fn of(batch: &SlotBatch) -> Self {
        Self { is_unclaimed: batch.is_unclaimed(), claimed_in: batch.claimed_in() }
    }

    pub fn may_be_refused(self) -> bool {
        self != Self::default()
    }

    pub fn impose_on(self, batch: &mut SlotBatch) {
        if self.is_unclaimed {
            batch.leave_unclaimed();
        }
        self.claimed_in.into_iter().chain(batch.claimed_in()).min().inspect(|it| batch.date_claims(*it));
    }
}

/// One slot's, oldest first, until they are known to be stored.
#[derive(Default)]
pub(super) struct Unclaimed(VecDeque<(Shared<Appending>, Vec<Sum>, Instant, Terms)>);

impl Unclaimed {
    /// Forgets those that are past being refused, and says whether the next has been.
    fn is_refused(&mut self) -> bool {
        while let Some(outcome) = self.0.front().and_then(|it| it.0.clone().now_or_never()) {
            if outcome == Err(AppendError::Unclaimed) {
                return true;
            }
            self.0.pop_front();
        }
        false
    }

    pub fn is_over(&mut self) -> bool {
        let is_refused = self.is_refused();
        self.0.back().is_none_or(|it| is_refused && it.2.elapsed() >= KEPT_FOR)
    }
}

impl Keeper {
    /// Those on which the slot's next batch must go, so that it cannot overtake one that is refused.
    pub fn terms(&mut self, slot: Slot, room: &Room) -> Terms {
        let Some(unclaimed) = self.unclaimed.get_mut(&slot) else { return Terms::default() };
        if !unclaimed.is_refused() {
            return unclaimed.0.back().map(|it| it.3).unwrap_or_default();
        }
        if let Some(Unclaimed(refused)) = self.unclaimed.remove(&slot).filter(|_| self.may_retry()) {
            self.note(slot, room, |retries, now| {
                retries.expire(now);
                retries.on_refused_by_slot(now, refused.into_iter().flat_map(|it| it.1));
            });
        }
        Terms::default()
    }

    /// This batch has just been queued on those.
    pub fn on_terms(&mut self, batch: &Kept, terms: Terms) {
        let entry = batch.fate.as_ref().map(|it| (it.1.clone(), batch.new.clone(), Instant::now(), terms));
        self.unclaimed.entry(batch.slot).or_default().0.extend(entry);
    }
}
