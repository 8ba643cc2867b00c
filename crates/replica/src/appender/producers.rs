//! What a leader knows of producers beyond the committed table. It is small, since it is read for every batch.

use std::collections::VecDeque;

use tidelog_protocol::{FastMap, ProducerId};

/// Nothing weighs a spare table, so one that has held more than this is not kept.
const MOST_SPARE_ROWS: usize = 2048;

/// An id is kept in halves, since its alignment would make a row a third larger.
type Numbers = FastMap<(u64, u64), u64>;

fn halves(producer: ProducerId) -> (u64, u64) {
    (producer.0 as u64, (producer.0 >> 64) as u64)
}

/// The next number of each producer that has entries in flight. Each draft has a table of its own, which goes unread once it is applied.
#[derive(Default)]
pub(super) struct Ahead {
    drafts: VecDeque<(u64, Numbers)>,
    spare: Numbers,
}

impl Ahead {
    pub fn is_empty(&self) -> bool {
        self.drafts.is_empty()
    }

    /// A producer counts once for each draft that it is in.
    pub fn len(&self) -> usize {
        self.drafts.iter().map(|(_, numbers)| numbers.len()).sum()
    }

    #[inline]
    pub fn get(&self, producer: ProducerId) -> Option<u64> {
        self.drafts.iter().rev().find_map(|(_, numbers)| numbers.get(&halves(producer)).copied())
    }

    /// Notes a producer's next number in the latest `draft`.
    #[inline]
    pub fn set(&mut self, draft: u64, producer: ProducerId, next_seq: u64) {
        if self.drafts.back().is_none_or(|(last, _)| *last < draft) {
            let mut numbers = std::mem::take(&mut self.spare);
            numbers.reserve(self.drafts.back().map_or(0, |(_, last)| last.len().min(MOST_SPARE_ROWS / 2)));
            self.drafts.push_back((draft, numbers));
        }
        self.drafts.back_mut().expect("the draft has a table").1.insert(halves(producer), next_seq);
    }

    /// The committed table has all the drafts up to this one.
    pub fn on_applied(&mut self, applied: u64) {
        while let Some((_, mut numbers)) = self.drafts.pop_front_if(|(draft, _)| *draft <= applied) {
            if (self.spare.capacity()..=MOST_SPARE_ROWS).contains(&numbers.capacity()) {
                numbers.clear();
                self.spare = numbers;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_producer_is_ahead_by_its_latest_draft_until_that_is_applied() {
        let mut ahead = Ahead::default();
        for (draft, producer, next_seq) in [(0, 1, 5), (0, 2, 7), (2, 1, 6), (2, 1, 8)] {
            ahead.set(draft, ProducerId(producer), next_seq);
        }
        let numbers = |ahead: &Ahead| [1, 2].map(|it| ahead.get(ProducerId(it)));
        assert_eq!(numbers(&ahead), [Some(8), Some(7)]);
        ahead.on_applied(1);
        assert_eq!(numbers(&ahead), [Some(8), None]);
        ahead.on_applied(2);
        ahead.set(3, ProducerId(3), 1);
        assert_eq!(numbers(&ahead), [None, None]);
    }
}
