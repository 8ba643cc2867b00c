//! How far the last few intervals' writes have got with being saved.
//!
//! While intervals overlap, a node is never owed nothing, and a partition never has nothing in flight. So both are counted.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_protocol::{Instant, PartitionId};

/// Whatever is older than so many intervals is stuck, and is followed no further.
const MOST_FOLLOWED: usize = 8;

/// Times each interval's writes, from its start until as many acks have come as batches had been passed on by its end.
#[derive(Default)]
pub(super) struct PassTimer {
    /// When each interval that is not yet saved began, and the count of batches at its end. The current one has none.
    unsaved: VecDeque<(Instant, Option<u64>)>,
    /// All the batches that have ever been owed an ack.
    sent: u64,
    /// The slowest pass that has ended in this interval.
    slowest: Option<Duration>,
    /// What was said of the interval before.
    last: Duration,
}

impl PassTimer {
    pub fn on_sent(&mut self, batches: usize) {
        self.sent += batches as u64;
    }

    /// Says how long passes now take. One that overruns its interval counts when it ends, and must not count now too.
    pub fn begin_interval(&mut self, began_at: Instant) -> Duration {
        let stuck = self.unsaved.front().filter(|_| self.unsaved.len() > 1).map(|(at, _)| began_at - *at);
        self.unsaved.back_mut().into_iter().for_each(|(_, sent)| _ = sent.get_or_insert(self.sent));
        self.unsaved.drain(..self.unsaved.len().saturating_sub(MOST_FOLLOWED));
        self.unsaved.push_back((began_at, None));
        self.last = self.slowest.take().or(stuck).unwrap_or(self.last);
        self.last
    }

    /// So many batches are still `owed` an ack, and this node's own entries hold up the intervals that began `from` then on.
    /// Says whether that ends the pass of an earlier interval.
    pub fn follow(&mut self, now: Instant, owed: usize, from: Instant) -> bool {
        let (all, mut has_ended_one) = (self.sent, false);
        let is_saved = |(began_at, sent): &mut (Instant, Option<u64>)| {
            *began_at < from && sent.unwrap_or(all) + owed as u64 <= all
        };
        while let Some((began_at, sent)) = self.unsaved.pop_front_if(is_saved) {
            self.slowest = self.slowest.max(Some(now - began_at));
            has_ended_one |= sent.is_some();
        }
        has_ended_one
    }
}

/// The partitions that were given proposals together and have yet to commit them: a sorted list for each time, oldest first.
#[derive(Default)]
pub(super) struct Uncommitted(VecDeque<Vec<PartitionId>>);

impl Uncommitted {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, partitions: impl Iterator<Item = PartitionId>) {
        let mut list = Vec::from_iter(partitions);
        list.sort_unstable();
        list.dedup();
        self.0.drain(..self.0.len().saturating_sub(MOST_FOLLOWED));
        self.0.push_back(list);
    }

    /// Says whether some list's last partition has committed. Each later list that has it explains one entry `in_flight`.
    pub fn follow(&mut self, in_flight: impl Fn(PartitionId) -> u64) -> bool {
        let (before, lists) = (self.0.len(), self.0.make_contiguous());
        for place in 0..lists.len() {
            let (so_far, later) = lists.split_at_mut(place + 1);
            let allowed = |id: &PartitionId| later.iter().filter(|it| it.binary_search(id).is_ok()).count();
            while so_far[place].pop_if(|id| in_flight(*id) <= allowed(id) as u64).is_some() {}
        }
        self.0.retain(|list| !list.is_empty());
        self.0.len() < before
    }
}

#[test]
fn a_pass_that_overruns_counts_once_and_one_that_is_stuck_until_it_ends() {
    let (mut timer, at) = (PassTimer::default(), crate::testing::at);
    timer.begin_interval(at(0));
    let all_saved_after_ms = [Some(5), None, Some(5), Some(5), None, None, None, Some(5), Some(5)];
    let said = (0..).step_by(20).zip(all_saved_after_ms).map(|(began_ms, after_ms)| {
        timer.on_sent(1);
        after_ms.inspect(|ms| _ = timer.follow(at(began_ms + ms), 0, Instant::NEVER));
        timer.begin_interval(at(began_ms + 20)).as_millis()
    });
    assert_eq!(Vec::from_iter(said), [5, 5, 25, 5, 5, 40, 60, 65, 5]);
}
