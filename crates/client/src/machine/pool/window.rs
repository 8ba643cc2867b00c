//! One [lane's](super::lanes) window: the [credit](Credit) that the nodes have granted, used or not.
//!
//! What does not fit in it waits in the pool, where it costs the cluster nothing, makes batches larger, and cannot be lost. The pool
//! draws no conclusion from lateness alone: a slow disk or a far zone needs more in flight, and only the nodes can tell those from a queue.

use std::time::Duration;

use tidelog_protocol::timing::{ACK_TIMEOUT, REQUEST_TIMEOUT};
use tidelog_protocol::wire::Credit;
use tidelog_protocol::{Instant, marks};

/// About sixteen small records. Unless its grants are ample, a window grows by about this much in a round trip at most, so pools
/// that are cut alike come to have equal windows.
pub(super) const MIN_WINDOW_BYTES: usize = 2 << 10;
/// A cut falls on the window as if it were this much larger, and so spares a small one: 24 KiB while batches queue for 600 ms,
/// and 2 KiB at 5 s. If all pools together then have too much, the queue grows until they have not.
pub(super) const SPARED_BYTES: usize = 16 << 10;
/// A window grows to this much if it is used, even where that is over a sixth of the buffer. Slow commits need it.
const ROOMY_BYTES: usize = 4 << 20;
/// The round trip is an average over about this many acks.
const AVERAGED_OVER: u32 = 16;

#[derive(Clone, Copy, Debug)]
pub(super) struct Window {
    bytes: usize,
    /// What it begins with, and grows back to whether that is used or not.
    first_bytes: usize,
    most_bytes: usize,
    /// What was in flight after the last send, and what the acks since then have left of that.
    used_bytes: usize,
    left_bytes: usize,
    round_trip: Duration,
    acked_at: Instant,
}

impl Window {
    /// Until acks have shown otherwise, more than a sixth of the buffer would only queue in the nodes.
    pub fn new(buffer_bytes: usize) -> Self {
        let bytes = MIN_WINDOW_BYTES.max(buffer_bytes / 6);
        Self {
            bytes,
            first_bytes: bytes,
            most_bytes: bytes.max(ROOMY_BYTES.min(buffer_bytes / 2)),
            used_bytes: 0,
            left_bytes: 0,
            round_trip: Duration::ZERO,
            acked_at: Instant(0),
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_cut(&self) -> bool {
        self.bytes < self.first_bytes
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Credit that is not in use lapses, or a cut would not be felt until that was gone.
    pub fn lapse_to(&mut self, used_bytes: usize) {
        self.bytes = self.bytes.min(used_bytes);
    }

    pub fn widen_to(&mut self, bytes: usize) {
        self.bytes = self.bytes.max(bytes.min(self.most_bytes));
    }

    /// A quota's pause is over, and has left this `credit`.
    pub fn reopen(&mut self, credit: Credit) {
        self.bytes = self.first_bytes.min(credit.for_bytes(self.bytes) + MIN_WINDOW_BYTES);
    }

    /// An ack has come after it had `waited`.
    pub fn time(&mut self, now: Instant, waited: Duration, is_ample: bool) {
        self.round_trip = (self.round_trip * (AVERAGED_OVER - 1) + waited) / AVERAGED_OVER;
        self.acked_at = now;
        if is_ample {
            // A longer wait was for an outage, and says nothing of the next.
            self.round_trip = self.round_trip.min(REQUEST_TIMEOUT);
        }
    }

    /// Of the bytes `in_flight`, so many are settled, and `granted_bytes` take their place. It grows only if it `may_grow`.
    pub fn renew(&mut self, (bytes, in_flight): (usize, usize), granted_bytes: usize, may_grow: bool) {
        if in_flight > std::mem::replace(&mut self.left_bytes, in_flight.saturating_sub(bytes)) {
            self.used_bytes = in_flight;
        }
        let most_bytes = (2 * self.used_bytes).clamp(self.first_bytes, self.most_bytes);
        if granted_bytes < bytes {
            marks::reached("pool throttled itself");
            self.lapse_to(self.used_bytes);
        } else if self.bytes >= most_bytes || !may_grow {
            return;
        }
        let used_bytes = self.used_bytes.max(bytes).max(1);
        let most_free_bytes = bytes.saturating_sub(granted_bytes) + MIN_WINDOW_BYTES * bytes / used_bytes;
        let free_bytes = most_free_bytes.min(SPARED_BYTES * granted_bytes / used_bytes);
        let window_bytes = (self.bytes + granted_bytes + free_bytes).saturating_sub(bytes);
        self.bytes = window_bytes.clamp(MIN_WINDOW_BYTES, most_bytes);
    }

    /// How long an ack may take before it is asked for. While others keep coming, it is likely in a queue that moves.
    pub fn ack_timeout(&self, now: Instant) -> Duration {
        let is_moving = now - self.acked_at < REQUEST_TIMEOUT;
        if is_moving { ACK_TIMEOUT.max(self.round_trip * 3) } else { ACK_TIMEOUT }
    }
}
