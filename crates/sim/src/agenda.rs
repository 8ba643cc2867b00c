//! Things that are to happen, in order of time.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use tidelog_protocol::Instant;

/// Events at the same instant keep the order in which they were added, so that runs replay.
pub(crate) struct Agenda<T> {
    items: BinaryHeap<Item<T>>,
    added: u64,
}

/// The sooner is the greater, so that the heap gives it first.
struct Item<T> {
    at: Instant,
    number: u64,
    event: T,
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Self { items: BinaryHeap::new(), added: 0 }
    }
}

impl<T> Agenda<T> {
    pub fn add(&mut self, at: Instant, event: T) {
        self.added += 1;
        self.items.push(Item { at, number: self.added, event });
    }

    pub fn next_at(&self) -> Instant {
        self.items.peek().map_or(Instant::NEVER, |item| item.at)
    }

    pub fn retain(&mut self, is_kept: impl Fn(&T) -> bool) {
        self.items.retain(|item| is_kept(&item.event));
    }

    pub fn pop(&mut self) -> Option<T> {
        self.items.pop().map(|item| item.event)
    }
}

impl<T> Ord for Item<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.at, other.number).cmp(&(self.at, self.number))
    }
}

impl<T> PartialOrd for Item<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Item<T> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<T> Eq for Item<T> {}
