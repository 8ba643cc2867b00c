//! A limit on what many [slot readers](crate::SlotReader) hold between them.
//!
//! Small buffers are not enough. A node sends a whole record for any credit at all, so a reader can come to hold a
//! mebibyte for each partition.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::{Instant, Now};

use crate::machine::SlotReader;

/// What one reader may hold.
#[derive(Clone, Debug)]
pub struct ReaderMemory {
    pub(crate) own_bytes: usize,
    shared_bytes: usize,
    /// By all the readers that share it.
    held_bytes: Arc<AtomicUsize>,
}

/// A reader that keeps count.
#[derive(Debug)]
pub(crate) struct Metered {
    pub reader: SlotReader,
    memory: ReaderMemory,
    counted_bytes: usize,
}

impl ReaderMemory {
    /// For a reader that is alone. It reads about this far ahead.
    pub fn new(bytes: usize) -> Self {
        Self { own_bytes: bytes, shared_bytes: usize::MAX, held_bytes: Arc::default() }
    }

    /// For readers to have [parts](Self::part) of.
    pub fn shared(bytes: usize) -> Self {
        Self { shared_bytes: bytes, ..Self::new(0) }
    }

    /// For a reader that reads about this far ahead. If it comes to hold more while all the readers together are over
    /// their limit, it drops its records, and reads them again a moment later.
    #[must_use]
    pub fn part(&self, bytes: usize) -> Self {
        Self { own_bytes: bytes, ..self.clone() }
    }
}

impl Metered {
    pub fn new(reader: SlotReader, memory: ReaderMemory) -> Self {
        Self { reader, memory, counted_bytes: 0 }
    }

    /// Gives what all the readers hold.
    fn count(&mut self, bytes: usize) -> usize {
        let change = bytes.wrapping_sub(std::mem::replace(&mut self.counted_bytes, bytes));
        self.memory.held_bytes.fetch_add(change, Ordering::Relaxed).wrapping_add(change)
    }
}

impl Endpoint for Metered {
    fn on_bytes(&mut self, now: Now, conn: ConnId) {
        self.reader.on_bytes(now, conn);
    }

    fn on_frame(&mut self, now: Now, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        self.reader.on_frame(now, conn, body, net);
    }

    fn on_closed(&mut self, now: Now, conn: ConnId, net: &mut dyn Network) {
        self.reader.on_closed(now, conn, net);
    }

    fn turn(&mut self, now: Now, net: &mut dyn Network) -> Instant {
        let bytes = self.reader.held_bytes();
        let is_overdrawing = bytes > self.counted_bytes.max(self.memory.own_bytes);
        if self.count(bytes) > crate::headroom().of_limit(self.memory.shared_bytes) && is_overdrawing {
            self.reader.shed(now.instant);
            self.count(0);
        }
        self.reader.turn(now, net)
    }
}

impl Drop for Metered {
    fn drop(&mut self) {
        self.count(0);
    }
}
