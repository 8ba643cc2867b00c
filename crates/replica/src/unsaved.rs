//! The numbers of each producer whose records are not saved.
//!
//! A producer that has missed an ack learns from a later one that its numbers are decided. The key table cannot say how: by then
//! a reading's key may have gone far beyond it, or past a gap. So the log notes the exceptions, until their producer has had
//! its answers, and all other records are saved.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidelog_protocol::ProducerId;
use tidelog_protocol::wire::Skip;

/// Beyond this, a producer's earliest stretches are joined. It then asks the key table about all the readings among them.
const MOST_STRETCHES: usize = 1024;
/// What a producer's place in the map takes, about.
const ENTRY_BYTES: usize = 64;

#[derive(Clone, Debug, Default)]
pub(crate) struct Unsaved {
    /// Each has some, ascending.
    producers: BTreeMap<ProducerId, Vec<Range<u64>>>,
    stretches: usize,
}

/// What one batch changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Change {
    producer: ProducerId,
    /// It has had its answers to the numbers below this.
    answered_below: u64,
    more: Vec<Range<u64>>,
}

impl Unsaved {
    #[inline]
    pub fn of(&self, producer: ProducerId) -> &[Range<u64>] {
        self.producers.get(&producer).map_or(&[], Vec::as_slice)
    }

    /// What an ack must say to a producer that has had its answers to the numbers below `answered_below`.
    #[inline]
    pub fn skips(&self, producer: ProducerId, answered_below: u64) -> Vec<(u64, Skip)> {
        let unanswered = self.of(producer).iter().filter(|it| it.end > answered_below);
        unanswered.map(|it| (it.start, Skip::Unsaved { end: it.end })).collect()
    }

    /// The change, if any, that a batch makes which has these `skipped` records.
    #[inline]
    pub fn change(
        &self,
        producer: ProducerId,
        answered_below: u64,
        skipped: &[(u64, Skip)],
    ) -> Option<Change> {
        let mut more = Vec::new();
        skipped
            .iter()
            .filter(|(_, skip)| !skip.is_saved())
            .for_each(|(seq, _)| extend(&mut more, *seq..seq + 1));
        let is_outdated = self.of(producer).first().is_some_and(|it| it.end <= answered_below);
        (is_outdated || !more.is_empty()).then_some(Change { producer, answered_below, more })
    }

    pub fn apply(&mut self, Change { producer, answered_below, more }: &Change) {
        let mut stretches = self.producers.remove(producer).unwrap_or_default();
        self.stretches -= stretches.len();
        stretches.retain(|it| it.end > *answered_below);
        more.iter().for_each(|it| extend(&mut stretches, it.clone()));
        if let Some(excess @ 1..) = stretches.len().checked_sub(MOST_STRETCHES) {
            stretches[excess].start = stretches[0].start;
            stretches.drain(..excess);
        }
        self.insert(*producer, stretches);
    }

    /// For a producer that has none.
    pub fn insert(&mut self, producer: ProducerId, mut stretches: Vec<Range<u64>>) {
        if !stretches.is_empty() {
            stretches.shrink_to_fit();
            self.stretches += stretches.len();
            self.producers.insert(producer, stretches);
        }
    }

    pub fn stretches(&self) -> usize {
        self.stretches
    }

    pub fn memory_bytes(&self) -> usize {
        self.producers.len() * ENTRY_BYTES + self.stretches * size_of::<Range<u64>>()
    }
}

fn extend(stretches: &mut Vec<Range<u64>>, more: Range<u64>) {
    match stretches.last_mut() {
        Some(last) if last.end == more.start => last.end = more.end,
        _ => stretches.push(more),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GATEWAY: ProducerId = ProducerId(7);

    fn after_a_batch(table: &mut Unsaved, answered_below: u64, skipped: &[(u64, Skip)]) -> Vec<(u64, u64)> {
        table.change(GATEWAY, answered_below, skipped).inspect(|change| table.apply(change));
        table.of(GATEWAY).iter().map(|it| (it.start, it.end)).collect()
    }

    #[test]
    fn numbers_are_noted_until_their_producer_has_had_its_answers() {
        let (mut table, skipped) =
            (Unsaved::default(), [(3, Skip::Stray), (4, Skip::Copy), (6, Skip::NotFirst)]);
        assert_eq!(after_a_batch(&mut table, 0, &skipped), [(3, 4), (6, 7)]);
        assert_eq!(after_a_batch(&mut table, 4, &[(7, Skip::Filler)]), [(6, 8)]);
        assert_eq!(after_a_batch(&mut table, 7, &[]), [(6, 8)]);
        assert_eq!((after_a_batch(&mut table, 8, &[]), table.memory_bytes()), (Vec::new(), 0));
    }

    #[test]
    fn no_number_is_called_saved_for_want_of_room() {
        let (mut table, skipped) =
            (Unsaved::default(), Vec::from_iter((0..5000).map(|it| (2 * it, Skip::Stray))));
        assert_eq!(after_a_batch(&mut table, 0, &skipped).len(), MOST_STRETCHES);
        assert!(skipped.iter().all(|(seq, _)| table.of(GATEWAY).iter().any(|it| it.contains(seq))));
    }
}
