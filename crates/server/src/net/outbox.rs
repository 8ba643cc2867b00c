//! The bytes that a connection has yet to send.

/// It holds memory only while it holds bytes.
#[derive(Debug, Default)]
pub(super) struct Outbox {
    bytes: Vec<u8>,
    sent: usize,
    /// A connection tends to send as much as it did last turn, so the next buffer starts at that size.
    last_bytes: usize,
}

const MAX_STARTING_BYTES: usize = 1 << 20;

impl Outbox {
    /// The buffer to append to.
    pub fn buffer(&mut self) -> &mut Vec<u8> {
        if self.bytes.capacity() == 0 {
            self.bytes.reserve(self.last_bytes.min(MAX_STARTING_BYTES).next_power_of_two());
        }
        &mut self.bytes
    }

    pub fn unsent(&self) -> &[u8] {
        &self.bytes[self.sent..]
    }

    /// Forgets the first `count` unsent bytes.
    pub fn advance(&mut self, count: usize) {
        self.sent += count;
        if self.sent == self.bytes.len() {
            *self = Self { last_bytes: self.sent, ..Self::default() };
        } else if self.sent > self.bytes.len() / 2 {
            self.bytes.drain(..self.sent);
            self.sent = 0;
        }
    }
}
