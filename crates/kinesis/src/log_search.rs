//! Finding saved records in a shard's log, once their receipts have left its table.
//!
//! One lost connection loses the acks of many requests. So all that want one shard share one search, newest entries first.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use tidelog_client::Admin;
use tidelog_protocol::wire::{ReceiptSearch, Request, Response};
use tidelog_protocol::{Offset, PartitionId};
use tokio::sync::oneshot;

use crate::session::lock;

/// They fit in one call.
const RECEIPTS_A_STEP: usize = 6000;

/// One caller's searches. A partition is listed for exactly as long as a task is searching it.
#[derive(Clone)]
pub(crate) struct LogSearches {
    admin: Admin,
    searches: Arc<Mutex<BTreeMap<PartitionId, Search>>>,
}

#[derive(Default)]
struct Search(Vec<Wanted>);

struct Wanted {
    receipt: u64,
    /// It is in no entry above this index.
    through: u64,
    answer: oneshot::Sender<Offset>,
}

impl LogSearches {
    pub fn new(admin: Admin) -> Self {
        Self { admin, searches: Arc::default() }
    }

    /// The offset of the record that this partition has stored with this receipt.
    pub async fn find(&self, partition: PartitionId, receipt: u64) -> Option<Offset> {
        let (answer, answered) = oneshot::channel();
        let begin = || {
            tokio::spawn(self.clone().run(partition));
            Search::default()
        };
        lock(&self.searches).entry(partition).or_insert_with(begin).0.push(Wanted {
            receipt,
            through: u64::MAX,
            answer,
        });
        answered.await.ok()
    }

    async fn run(self, partition: PartitionId) {
        let mut searched = Search::default();
        while let Some(step) = self.next_step(partition, &mut searched) {
            match self.admin.call(Request::FindReceipts(partition, step)).await {
                Ok(Response::FindReceipts { found, rest }) => searched.on_step(found, rest),
                _ => searched.on_step(Vec::new(), 0),
            }
        }
    }

    /// Takes in those that have come during the last step.
    fn next_step(&self, partition: PartitionId, searched: &mut Search) -> Option<ReceiptSearch> {
        let mut searches = lock(&self.searches);
        searched.0.append(&mut searches.get_mut(&partition)?.0);
        let step = searched.next_step();
        if step.is_none() {
            searches.remove(&partition);
        }
        step
    }
}

impl Search {
    /// Newcomers go first, until they have caught up with the others.
    fn next_step(&mut self) -> Option<ReceiptSearch> {
        self.0.retain(|it| it.through > 0 && !it.answer.is_closed());
        self.0.sort_by_key(|it| std::cmp::Reverse(it.through));
        let mut receipts = Vec::from_iter(self.0.iter().take(RECEIPTS_A_STEP).map(|it| it.receipt));
        receipts.sort_unstable();
        Some(ReceiptSearch { receipts, through: self.0.first()?.through })
    }

    fn on_step(&mut self, found: Vec<(u64, Offset)>, rest: u64) {
        // Of two records with one receipt, the later counts.
        let found = BTreeMap::from_iter(found.into_iter().rev());
        self.0.iter_mut().take(RECEIPTS_A_STEP).for_each(|it| it.through = it.through.min(rest));
        for wanted in self.0.extract_if(.., |it| found.contains_key(&it.receipt)) {
            _ = wanted.answer.send(found[&wanted.receipt]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn want(search: &mut Search, receipt: u64) -> oneshot::Receiver<Offset> {
        let (answer, answered) = oneshot::channel();
        search.0.push(Wanted { receipt, through: u64::MAX, answer });
        answered
    }

    #[test]
    fn a_newcomer_has_the_newest_entries_searched_and_then_shares_the_rest() {
        let mut search = Search::default();
        let mut old = want(&mut search, 9);
        search.next_step();
        search.on_step(Vec::new(), 50);
        let mut new = want(&mut search, 3);
        assert_eq!(search.next_step(), Some(ReceiptSearch { receipts: vec![3, 9], through: u64::MAX }));
        search.on_step(vec![(3, 700)], 80);
        assert_eq!(search.next_step(), Some(ReceiptSearch { receipts: vec![9], through: 50 }));
        search.on_step(vec![(9, 7)], 0);
        assert_eq!((search.next_step(), old.try_recv(), new.try_recv()), (None, Ok(7), Ok(700)));
    }

    #[test]
    fn a_step_says_nothing_of_receipts_that_it_had_no_room_for() {
        let (mut search, last) = (Search::default(), RECEIPTS_A_STEP as u64);
        let _waiting = Vec::from_iter((0..=last).map(|receipt| want(&mut search, receipt)));
        search.next_step();
        search.on_step(Vec::new(), 0);
        assert_eq!(search.next_step(), Some(ReceiptSearch { receipts: vec![last], through: u64::MAX }));
    }
}
