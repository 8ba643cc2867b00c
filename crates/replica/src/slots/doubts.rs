//! Which of an idempotent producer's batches may have been read, and then lost in a forced seal or a restore.
//!
//! To store one again would give its readers a second copy, and a batch does not say whether it has been sent before.
//! But it was made before the loss, and was among the first few that its producer had no answer for.

use std::collections::BTreeMap;

use tidelog_protocol::wire::REMEMBERED_BATCHES;

use super::checks::Contents;

/// To forget one only has more of its batches refused.
const MAX_PRODUCERS: usize = 1 << 14;
/// A producer whose batches are all alike, times too, gets through after this many.
const MAX_REFUSALS: usize = 16;

/// The batches that a leader has refused, by slot and producer. A new leader counts afresh.
#[derive(Default)]
pub(super) struct Doubts(BTreeMap<(u32, u64), Vec<(u32, u32)>>);

impl Doubts {
    /// Judges a batch that was made before the loss, from a producer that has had none stored here since.
    pub fn refuses(&mut self, producer: (u32, u64), contents: Contents) -> bool {
        if self.0.len() >= MAX_PRODUCERS && !self.0.contains_key(&producer) {
            self.0.pop_last();
        }
        let (refused, this) = (self.0.entry(producer).or_default(), (contents.all, contents.times));
        // A refusal may be lost too, so only different batches count.
        let is_new = |(place, batch): &(usize, &(u32, u32))| !refused[..*place].contains(batch);
        let others = refused.iter().enumerate().filter(is_new).filter(|(_, batch)| **batch != this).count();
        let is_in_doubt = others < REMEMBERED_BATCHES && refused.len() < MAX_REFUSALS;
        refused.extend(is_in_doubt.then_some(this));
        is_in_doubt
    }

    /// Its row says from now on that it is past the loss.
    pub fn on_stored(&mut self, producer: (u32, u64)) {
        self.0.remove(&producer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusals(batches: impl IntoIterator<Item = u32>) -> Vec<bool> {
        let mut doubts = Doubts::default();
        batches
            .into_iter()
            .map(|all| doubts.refuses((0, 1), Contents { all, ..Default::default() }))
            .collect()
    }

    #[test]
    fn as_many_different_batches_are_refused_as_can_be_in_flight() {
        assert_eq!(
            refusals([1, 1, 2, 3, 2, 4, 5, 5, 6]),
            [true, true, true, true, true, true, true, true, false]
        );
    }

    #[test]
    fn batches_that_are_all_alike_get_through_in_the_end() {
        assert_eq!(refusals([1; MAX_REFUSALS + 1]).iter().position(|it| !it), Some(MAX_REFUSALS));
    }
}
