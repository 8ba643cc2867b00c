//! The bytes that a connection has yet to send.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};

/// It holds memory only while it holds bytes, and those are never moved once there are many of them.
#[derive(Debug, Default)]
pub(super) struct Outbox {
    closed: VecDeque<Bytes>,
    closed_bytes: usize,
    /// What comes after those.
    open: Vec<u8>,
    /// A connection tends to send as much as it did last turn, so the next buffer starts at that size.
    last_bytes: usize,
}

/// A buffer of this size is not added to.
const FULL_BYTES: usize = 128 << 10;

impl Outbox {
    /// The buffer to append to.
    pub fn buffer(&mut self) -> &mut Vec<u8> {
        if self.open.len() >= FULL_BYTES {
            self.close();
        }
        if self.open.capacity() == 0 {
            self.open.reserve(self.last_bytes.min(FULL_BYTES).next_power_of_two());
        }
        &mut self.open
    }

    /// Appends bytes without copying them.
    pub fn push(&mut self, bytes: Bytes) {
        self.close();
        self.closed_bytes += bytes.len();
        self.closed.push_back(bytes);
    }

    pub fn len(&self) -> usize {
        self.closed_bytes + self.open.len()
    }

    /// The first of the unsent bytes.
    pub fn front(&self) -> &[u8] {
        self.closed.front().map_or(&self.open, |bytes| bytes)
    }

    /// Forgets the first `count` bytes of the [`front`](Self::front).
    pub fn advance(&mut self, count: usize) {
        if self.closed.is_empty() && count == self.open.len() {
            *self = Self { last_bytes: count, ..Self::default() };
        } else if count > 0 {
            if self.closed.is_empty() {
                self.close();
            }
            self.closed_bytes -= count;
            self.closed[0].advance(count);
            self.closed.pop_front_if(|bytes| bytes.is_empty());
        }
    }

    /// Gives up everything for someone else to send, if it is all in one buffer.
    pub fn take(&mut self) -> Option<Vec<u8>> {
        let is_simple = self.closed.is_empty() && !self.open.is_empty();
        is_simple.then(|| std::mem::take(&mut self.open)).inspect(|bytes| self.last_bytes = bytes.len())
    }

    /// Takes back what that someone could not send, ahead of whatever has been added since.
    pub fn put_back(&mut self, bytes: Vec<u8>) {
        self.closed_bytes += bytes.len();
        self.closed.push_front(bytes.into());
    }

    fn close(&mut self) {
        if !self.open.is_empty() {
            self.last_bytes = self.open.len();
            self.closed_bytes += self.open.len();
            self.closed.push_back(std::mem::take(&mut self.open).into());
        }
    }
}
