//! Batches whose keys are left unclaimed, since Kafka's producers have the whole topic.
//!
//! Once native producers come, a slot refuses every such batch, though it is queued already. So whatever is queued behind
//! one goes as one too, and shares its fate. When the first has been refused, they all get their turns.

use std::collections::VecDeque;

use super::*;

/// A producer that has sent nothing for this long has given its refused records up.
const KEPT_FOR: Duration = Duration::from_secs(60);

/// One slot's, oldest first, until they are known to be stored.
#[derive(Default)]
pub(super) struct Unclaimed(VecDeque<(Shared<Appending>, Vec<Sum>, Instant)>);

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
    /// Whether the slot's next batch must go as unclaimed, so that it cannot overtake one that is.
    pub fn follows_unclaimed(&mut self, slot: Slot, room: &Room) -> bool {
        let Some(unclaimed) = self.unclaimed.get_mut(&slot) else { return false };
        if !unclaimed.is_refused() {
            return !unclaimed.0.is_empty();
        }
        if let Some(Unclaimed(refused)) = self.unclaimed.remove(&slot).filter(|_| self.may_retry()) {
            self.note(slot, room, |retries, now| {
                retries.expire(now);
                for (_, records, _) in refused {
                    let refusal = retries.on_refused(now, &records);
                    retries.on_told(now, refusal);
                }
            });
        }
        false
    }

    /// This batch has just been queued as unclaimed.
    pub fn on_unclaimed(&mut self, batch: &Kept) {
        let entry = batch.fate.as_ref().map(|it| (it.1.clone(), batch.new.clone(), Instant::now()));
        self.unclaimed.entry(batch.slot).or_default().0.extend(entry);
    }
}
