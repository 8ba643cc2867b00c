//! Knowing the retries of a producer without an id, when it is we who made it retry.
//!
//! One connection's records first arrive in the right order, and a retry has the same records down to their times, though
//! librdkafka cuts them into other batches. So:
//!
//! - A batch that has had to be answered with a timeout stays in its slot's queue. When its records come again they are not
//!   queued, and get the answer that it gets. Each stands for one that comes, so records that are alike still add up.
//! - A client sends its retries ahead of new records. If only new ones come, it has given those up, and its application may
//!   send them afresh. So they should no longer be stored.
//! - Behind a batch that was refused, all are, until the refused records have come back in their order.
//!
//! This is one slot's account, without I/O. `F` is what will become of a batch that was queued.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;

/// Clients wait at most a second before a retry. One that has not come by now is from a client that makes none.
const RETRIED_WITHIN: Duration = Duration::from_secs(4);
/// A client that is this long in retrying has given its records up.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

/// A record's fingerprint, with its time.
pub(crate) type Sum = u128;

/// A record that has been queued: its batch, and how many are before it there.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Queued<F> {
    pub sum: Sum,
    pub batch: F,
    pub index: u32,
}

pub(crate) struct Retries<F> {
    /// Those that their producer has been told to send again. The number keeps equal ones apart, and in order.
    queued: BTreeMap<(Sum, u64), (F, u32)>,
    count: u64,
    /// The failures that those are from, each by the number of its first record.
    failures: BTreeMap<u64, Failure<F>>,
    /// Those that were refused, each with its turn. The turns are consecutive.
    refused: BTreeMap<Sum, u64>,
    next_turn: u64,
    /// The last batch that brought the record whose turn it was, and when its producer was first refused from then on.
    awaited: (u64, Option<Instant>),
    failed_at: Instant,
}

struct Failure<F> {
    told_at: Instant,
    /// How many of its records have yet to come again.
    missing: u64,
    /// The batch of its last record.
    last: F,
}

/// Stands for a refusal until its producer is told.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Refusal(u64);

impl<F: Clone> Retries<F> {
    pub fn new(now: Instant) -> Self {
        let (queued, failures, refused) = Default::default();
        Self { queued, count: 0, failures, refused, next_turn: 0, awaited: (0, None), failed_at: now }
    }

    /// How many records and failures it remembers.
    pub fn len(&self) -> usize {
        self.queued.len() + self.failures.len() + self.refused.len()
    }

    pub fn has_any_queued(&self) -> bool {
        !self.queued.is_empty()
    }

    /// Forgets what its producer has evidently given up.
    pub fn expire(&mut self, now: Instant) {
        let is_over = |at, limit| now.saturating_duration_since(at) >= limit;
        if self.awaited.1.take_if(|at| is_over(*at, RETRIED_WITHIN)).is_some() {
            self.refused.clear();
        }
        if is_over(self.failed_at, REMEMBERED_FOR) {
            *self = Self { count: self.count, ..Self::new(now) };
        }
    }

    /// A record has come. If it is a retry of one that is queued, this is that one.
    pub fn recognise(&mut self, sum: Sum) -> Option<Queued<F>> {
        let key = *self.queued.range((sum, 0)..=(sum, u64::MAX)).next()?.0;
        if let Some((&first, failure)) = self.failures.range_mut(..=key.1).next_back() {
            failure.missing -= 1;
            if failure.missing == 0 {
                self.failures.remove(&first);
            }
        }
        self.queued.remove(&key).map(|(batch, index)| Queued { sum, batch, index })
    }

    /// These are queued or stored, and their producer is told to send them again.
    pub fn expect(&mut self, now: Instant, records: impl IntoIterator<Item = Queued<F>>) {
        self.failed_at = now;
        let (before, mut last) = (self.count, None);
        for Queued { sum, batch, index } in records {
            self.count += 1;
            last = Some(batch.clone());
            self.queued.insert((sum, self.count), (batch, index));
        }
        let missing = self.count - before;
        self.failures.extend(last.map(|last| (before + 1, Failure { told_at: now, missing, last })));
    }

    /// Its producer may only now be hearing of the failures.
    pub fn wait_afresh(&mut self, now: Instant) {
        self.failures.values_mut().for_each(|it| it.told_at = now);
    }

    /// New records have come. Gives a batch that their producer has thereby shown to be given up. Its records are still known.
    pub fn take_given_up(&mut self, now: Instant) -> Option<F> {
        let oldest = self.failures.first_entry()?;
        (now.saturating_duration_since(oldest.get().told_at) >= RETRIED_WITHIN).then(|| oldest.remove().last)
    }

    /// Whether a batch's other records would overtake none that was refused.
    pub fn is_turn_of(&self, records: &[Sum]) -> bool {
        let turns: BTreeSet<_> = records.iter().filter_map(|sum| self.refused.get(sum)).collect();
        let are_first = turns.last().is_none_or(|last| **last + 1 == self.next_turn + turns.len() as u64);
        let ends_among_them = records.last().is_none_or(|sum| self.refused.contains_key(sum));
        are_first && (turns.len() == self.refused.len() || ends_among_them)
    }

    /// It was their turn, and they have been queued.
    pub fn on_queued(&mut self, records: &[Sum]) {
        let back = records.iter().filter(|sum| self.refused.remove(sum).is_some()).count();
        if back > 0 {
            self.next_turn += back as u64;
            self.awaited = (self.count + 1, None);
        }
    }

    /// They have not been queued, and will come again.
    pub fn on_refused(&mut self, now: Instant, records: &[Sum]) -> Refusal {
        (self.count, self.failed_at) = (self.count + 1, now);
        // Batches out of turn prolong nothing, so that no misunderstanding can last.
        if !records.is_empty() && self.is_turn_of(records) {
            self.awaited = (self.count, None);
        }
        for sum in records {
            let turn = self.next_turn + self.refused.len() as u64;
            self.refused.entry(*sum).or_insert(turn);
        }
        Refusal(self.count)
    }

    /// These had had their turn, so they go ahead of any that have been refused since. The time for their retry runs once the
    /// next refusal is heard, since theirs may wait behind another slot's answer.
    pub fn on_refused_by_slot(&mut self, now: Instant, records: impl IntoIterator<Item = Sum>) {
        let mut later = Vec::from_iter(std::mem::take(&mut self.refused));
        later.sort_unstable_by_key(|(_, turn)| *turn);
        self.on_refused(now, &Vec::from_iter(records.into_iter().chain(later.into_iter().map(|it| it.0))));
    }

    /// Its producer hears of it now, which may be long after, since answers go in order.
    pub fn on_told(&mut self, now: Instant, Refusal(count): Refusal) {
        if count >= self.awaited.0 {
            self.awaited.1.get_or_insert(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use proptest::prelude::*;

    use super::*;

    type Fate = Result<Vec<Queued<usize>>, Refusal>;

    /// A client that puts failed records back in their order, and cuts batches anew, as librdkafka does. And its slot.
    struct World {
        now: Instant,
        retries: Retries<usize>,
        unsent: BTreeSet<Sum>,
        /// Each batch in flight, and what has become of it, unless it was refused.
        in_flight: VecDeque<(Vec<Sum>, Fate)>,
        log: Vec<Sum>,
    }

    impl World {
        fn send(&mut self, most: usize, has_room: bool) {
            let batch: Vec<_> = std::iter::from_fn(|| self.unsent.pop_first()).take(most).collect();
            let mut old: Vec<_> = batch.iter().filter_map(|sum| self.retries.recognise(*sum)).collect();
            let new: Vec<_> =
                batch.iter().copied().filter(|sum| old.iter().all(|it| it.sum != *sum)).collect();
            let fate = if has_room && self.retries.is_turn_of(&new) {
                self.retries.on_queued(&new);
                old.extend(new.iter().map(|&sum| Queued { sum, batch: 0, index: 0 }));
                self.log.extend(new);
                Ok(old)
            } else {
                self.retries.expect(self.now, old);
                Err(self.retries.on_refused(self.now, &new))
            };
            self.in_flight.push_back((batch, fate));
        }

        fn answer(&mut self, is_in_time: bool) {
            let Some((batch, fate)) = self.in_flight.pop_front() else { return };
            match fate {
                Ok(_) if is_in_time => return,
                Ok(queued) => self.retries.expect(self.now, queued),
                Err(refusal) => self.retries.on_told(self.now, refusal),
            }
            self.unsent.extend(batch);
        }
    }

    proptest! {
        #[test]
        fn timeouts_and_refusals_double_and_reorder_nothing(steps: Vec<(bool, bool, u8)>) {
            let (now, all) = (Instant::now(), Vec::from_iter(0..200));
            let (retries, unsent) = (Retries::new(now), all.iter().copied().collect());
            let mut world = World { now, retries, unsent, in_flight: VecDeque::new(), log: Vec::new() };
            for (is_sent, goes_well, size) in steps {
                if is_sent { world.send(1 + usize::from(size % 5), goes_well) } else { world.answer(goes_well) }
            }
            (0..100).for_each(|_| world.answer(true));
            for _ in 0..all.len() {
                world.send(3, true);
                world.answer(true);
            }
            prop_assert_eq!((world.log, world.retries.len()), (all, 0));
        }
    }

    #[test]
    fn a_batch_that_its_slot_refuses_goes_ahead_of_a_later_one_that_was_refused_first() {
        let (now, mut retries) = (Instant::now(), Retries::<()>::new(Instant::now()));
        retries.on_refused(now, &[3, 2]);
        retries.on_refused_by_slot(now, [7]);
        assert!(!retries.is_turn_of(&[3]) && retries.is_turn_of(&[7]) && retries.is_turn_of(&[7, 3]));
    }

    #[test]
    fn a_record_that_timed_out_stands_for_only_one_that_is_like_it() {
        let mut retries = Retries::new(Instant::now());
        retries.expect(Instant::now(), [0, 1].map(|index| Queued { sum: 7, batch: (), index }));
        assert_eq!([7; 3].map(|sum| retries.recognise(sum).map(|it| it.index)), [Some(0), Some(1), None]);
    }

    #[test]
    fn only_a_batch_whose_records_have_long_stayed_away_is_given_up() {
        let (start, mut retries) = (Instant::now(), Retries::new(Instant::now()));
        let at = |second| start + Duration::from_secs(second);
        for (batch, second) in [(1, 0), (2, 0), (3, 2)] {
            let record = |index| Queued { sum: Sum::from(10 * batch + u64::from(index)), batch, index };
            retries.expect(at(second), [0, 1].map(record));
        }
        assert!([10, 11, 21].into_iter().all(|sum| retries.recognise(sum).is_some()));
        assert_eq!([3, 4, 4].map(|second| retries.take_given_up(at(second))), [None, Some(2), None]);
        assert!([20, 30].into_iter().all(|sum| retries.recognise(sum).is_some()));
        assert_eq!(retries.take_given_up(at(6)), Some(3));
    }

    /// Until its retry comes, it looks like the client below.
    #[test]
    #[should_panic(expected = "it is overtaken")]
    fn known_issue_a_refused_batch_loses_its_turn_if_its_client_is_slow_to_retry() {
        let (start, mut retries) = (Instant::now(), Retries::<()>::new(Instant::now()));
        let refusal = retries.on_refused(start, &[0]);
        retries.on_told(start, refusal);
        retries.expire(start + Duration::from_secs(5));
        assert!(!retries.is_turn_of(&[1]), "it is overtaken");
    }

    #[test]
    fn a_client_that_makes_no_retries_is_soon_let_in_again() {
        let at = |start: Instant, second| start + Duration::from_secs(second);
        let (start, mut retries) = (Instant::now(), Retries::<()>::new(Instant::now()));
        let first = retries.on_refused(start, &[0]);
        let first_let_in = (1..60).find(|&second| {
            retries.expire(at(start, second));
            let is_let_in = retries.is_turn_of(&[second.into()]);
            let refusal = retries.on_refused(at(start, second), &[second.into()]);
            // Until then the answers wait behind another slot's.
            if second >= 20 {
                [first, refusal].into_iter().for_each(|it| retries.on_told(at(start, second), it));
            }
            is_let_in
        });
        assert_eq!(first_let_in, Some(24));
    }
}
