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

    /// The unsent bytes, in order.
    pub fn pieces(&self) -> impl Iterator<Item = &[u8]> {
        self.closed.iter().map(|bytes| &bytes[..]).chain((!self.open.is_empty()).then_some(&self.open[..]))
    }

    /// Forgets the first `count` bytes.
    pub fn advance(&mut self, mut count: usize) {
        if count == self.len() {
            *self = Self { last_bytes: self.open.len(), ..Self::default() };
            return;
        }
        if count > self.closed_bytes {
            self.close();
        }
        self.closed_bytes -= count;
        while let Some(sent) = self.closed.pop_front_if(|bytes| bytes.len() <= count) {
            count -= sent.len();
        }
        self.closed.front_mut().into_iter().for_each(|bytes| bytes.advance(count));
    }

    /// Gives up everything, for someone else to send.
    pub fn take(&mut self) -> Self {
        std::mem::replace(self, Self { last_bytes: self.open.len(), ..Self::default() })
    }

    /// All of it, in order. A pipe counts only their lengths, so none keeps much more memory than that.
    pub fn into_pieces(mut self) -> impl Iterator<Item = Bytes> {
        self.open.shrink_to(2 * self.open.len());
        self.closed.into_iter().chain([self.open.into()])
    }

    /// Puts back what is left of that, ahead of all that has been added since.
    pub fn put_back(&mut self, mut earlier: Self) {
        earlier.close();
        self.closed_bytes += earlier.closed_bytes;
        earlier.closed.into_iter().rev().for_each(|bytes| self.closed.push_front(bytes));
    }

    fn close(&mut self) {
        if !self.open.is_empty() {
            self.last_bytes = self.open.len();
            self.closed_bytes += self.open.len();
            self.closed.push_back(std::mem::take(&mut self.open).into());
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn bytes_leave_in_order_however_much_the_socket_takes(
            steps in vec((vec(any::<u8>(), 1..9), any::<bool>(), 0..12usize), 0..30),
        ) {
            let (mut outbox, mut unsent) = (Outbox::default(), Vec::new());
            for (bytes, is_shared, taken) in steps {
                unsent.extend_from_slice(&bytes);
                if is_shared { outbox.push(bytes.into()) } else { outbox.buffer().extend(bytes) }
                outbox.advance(unsent.drain(..taken.min(unsent.len())).len());
                prop_assert_eq!(outbox.len(), unsent.len());
                prop_assert_eq!(&outbox.pieces().collect::<Vec<_>>().concat(), &unsent);
            }
        }
    }
}
