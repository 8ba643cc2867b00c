//! Pages that have been delivered and timed, and have yet to be checked.
//!
//! Hundreds of members share a worker's thread, and their pages arrive in a burst. Checking each at once would make the
//! later members wait for the benchmark, and count that against the log. So checks fill the time between bursts.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;

use tokio::sync::Notify;

/// Beyond this many records the checks are not keeping up, and the members must wait for them.
const MAX_RECORDS: usize = 50_000;

/// In order of delivery, each with its number of records.
pub(super) struct Backlog<T> {
    pages: RefCell<VecDeque<(T, usize)>>,
    records: Cell<usize>,
    filled: Notify,
}

impl<T> Backlog<T> {
    pub fn new() -> Self {
        Self { pages: RefCell::default(), records: Cell::default(), filled: Notify::new() }
    }

    /// Adds a page, and gives back those that there is no room for.
    pub fn push(&self, page: T, records: usize) -> impl Iterator<Item = T> {
        self.pages.borrow_mut().push_back((page, records));
        if self.records.replace(self.records.get() + records) == 0 {
            self.filled.notify_one();
        }
        self.down_to(MAX_RECORDS)
    }

    /// Waits until there are pages, and every other task has had its turn. Then gives a few.
    pub async fn some(&self) -> impl Iterator<Item = T> {
        const RECORDS: usize = 500;
        while self.records.get() == 0 {
            self.filled.notified().await;
        }
        tokio::task::yield_now().await;
        self.down_to(self.records.get().saturating_sub(RECORDS))
    }

    pub fn all(&self) -> impl Iterator<Item = T> {
        self.down_to(0)
    }

    fn down_to(&self, records: usize) -> impl Iterator<Item = T> {
        std::iter::from_fn(move || {
            let (page, len) = self.pages.borrow_mut().pop_front_if(|_| self.records.get() > records)?;
            self.records.set(self.records.get() - len);
            Some(page)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn every_page_comes_out_once_and_in_order_however_it_is_taken() {
        let (backlog, mut out) = (Backlog::new(), Vec::new());
        (0..600).for_each(|page| out.extend(backlog.push(page, 100)));
        assert_eq!(out.len(), 100);
        out.extend(backlog.some().await);
        assert_eq!(out.len(), 105);
        out.extend(backlog.all());
        assert!(out.into_iter().eq(0..600));
    }
}
