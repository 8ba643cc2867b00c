//! Flow control: one congestion window for a pool, and the round trip that it has measured.
//!
//! What does not fit in the window waits in the pool, where it costs the cluster nothing, makes batches
//! larger, and cannot be lost. Bytes that meet congestion shrink the window, and all others grow it.
//!
//! Congestion is a full queue, or an ack that is late *and* has passed an overloaded node. Lateness alone is
//! not: a slow disk or a far zone needs more in flight, and not less.

use std::time::Duration;

use tidelog_protocol::timing::{ACK_TIMEOUT, POLL, REQUEST_TIMEOUT};
use tidelog_protocol::{Instant, marks};

/// About sixteen small records.
const MIN_WINDOW_BYTES: usize = 2 << 10;
/// Batches grow with a backlog, until one fills the least window. A pool would then serve one partition in each round
/// trip, and the rest would wait for as many round trips as there are partitions. So this many queues may have a batch
/// in flight whatever the window, within an allowance.
const MIN_QUEUES_IN_FLIGHT: usize = 16;
const MAX_ALLOWANCE_BYTES: usize = MIN_QUEUES_IN_FLIGHT * MIN_WINDOW_BYTES;
/// An ack that takes longer halves the allowance. If it were fixed, a crowd of pools could keep more in flight than
/// starved nodes work off in a request's timeout, and nothing would be saved.
const VERY_LATE: Duration = ACK_TIMEOUT.saturating_mul(2);
/// Under overload the window grows by one byte for so many that are acknowledged in time.
const ACKED_FOR_A_WINDOW_BYTE: usize = 4;
/// A frame is sent once it is this big. One more batch still leaves it well under a node's limit.
const MAX_FRAME_BYTES: usize = 256 << 10;
/// Frames grow again by one byte for so many that are acknowledged.
const ACKED_FOR_A_FRAME_BYTE: usize = 8;
const SENDS_A_ROUND_TRIP: u32 = 4;
/// The round trip is an average over about this many acks.
const AVERAGED_OVER: u32 = 16;

#[derive(Debug)]
pub(super) struct Flow {
    window_bytes: usize,
    max_window_bytes: usize,
    allowance_bytes: usize,
    frame_bytes: usize,
    /// What has been acknowledged on the present connection.
    acked_bytes: usize,
    round_trip: Duration,
    acked_at: Instant,
}

impl Flow {
    /// With more than a sixth of the buffer in flight, more would only queue in the nodes.
    pub fn new(buffer_bytes: usize) -> Self {
        let window_bytes = MIN_WINDOW_BYTES.max(buffer_bytes / 6);
        Self {
            window_bytes,
            max_window_bytes: window_bytes,
            allowance_bytes: MIN_WINDOW_BYTES,
            frame_bytes: MAX_FRAME_BYTES,
            acked_bytes: 0,
            round_trip: Duration::ZERO,
            acked_at: Instant(0),
        }
    }

    /// How many bytes may be in flight before a queue that has none there must wait, while so many `queues` have some.
    pub fn window_beside(&self, queues: usize) -> usize {
        let least_bytes = if queues < MIN_QUEUES_IN_FLIGHT { self.allowance_bytes } else { 0 };
        self.window_bytes.max(least_bytes.min(self.max_window_bytes))
    }

    /// If one batch can fill the window: how much may join so many `bytes` of so many `queues`, and leave it open for that.
    pub fn room_for_small(&self, bytes: usize, queues: usize) -> Option<usize> {
        let applies = self.window_bytes < MAX_FRAME_BYTES && queues + 1 < MIN_QUEUES_IN_FLIGHT;
        self.window_beside(queues).checked_sub(bytes + 1).filter(|_| applies)
    }

    pub fn window_bytes(&self) -> usize {
        self.window_bytes
    }

    /// A batch or a frame takes no more once it is this big.
    pub fn frame_bytes(&self) -> usize {
        self.frame_bytes
    }

    /// A frame that is cut short is lost whole. On a link that never lasts for a whole one, nothing would get through.
    /// So a connection like the last must carry several.
    pub fn on_connection_lost(&mut self) {
        let carried_bytes = std::mem::take(&mut self.acked_bytes) / ACKED_FOR_A_FRAME_BYTE;
        self.frame_bytes = MIN_WINDOW_BYTES.max(carried_bytes.min(self.frame_bytes / 2));
    }

    /// The time between two sends while anything is in flight. A packet costs as much as dozens of small records,
    /// and a few in each round trip are enough to keep the cluster busy.
    pub fn pacing(&self) -> Duration {
        (self.round_trip / SENDS_A_ROUND_TRIP).min(POLL / 2)
    }

    /// So many `bytes` were acknowledged after they had `waited`, while so many were `in_flight`.
    pub fn on_ack(
        &mut self,
        now: Instant,
        waited: Duration,
        is_overloaded: bool,
        bytes: usize,
        in_flight: usize,
    ) {
        self.round_trip = (self.round_trip * (AVERAGED_OVER - 1) + waited) / AVERAGED_OVER;
        (self.acked_at, self.acked_bytes) = (now, self.acked_bytes.saturating_add(bytes));
        self.frame_bytes = MAX_FRAME_BYTES.min(self.frame_bytes + bytes / ACKED_FOR_A_FRAME_BYTE);
        let growth_bytes = bytes / ACKED_FOR_A_WINDOW_BYTE;
        self.allowance_bytes = if waited > VERY_LATE {
            MIN_WINDOW_BYTES.max(self.allowance_bytes / 2)
        } else {
            MAX_ALLOWANCE_BYTES.min(self.allowance_bytes + growth_bytes)
        };
        if !is_overloaded {
            // A longer wait was for an outage, and says nothing of the next.
            self.round_trip = self.round_trip.min(REQUEST_TIMEOUT);
            self.window_bytes = self.max_window_bytes.min(self.window_bytes + bytes);
        } else if waited > ACK_TIMEOUT * 4 / 5 {
            marks::reached("pool throttled itself");
            self.on_congestion(2 * bytes, in_flight);
        } else {
            // A node may be overloaded for hours, and by others.
            self.window_bytes = self.max_window_bytes.min(self.window_bytes + growth_bytes);
        }
    }

    /// So many `bytes` have met congestion, while so many were `in_flight`.
    pub fn on_congestion(&mut self, bytes: usize, in_flight: usize) {
        self.window_bytes = MIN_WINDOW_BYTES.max(self.window_bytes.min(in_flight).saturating_sub(bytes / 2));
    }

    /// How long an ack may take before it is asked for. While others keep coming, it is likely in a queue that moves.
    pub fn ack_timeout(&self, now: Instant) -> Duration {
        if now - self.acked_at < REQUEST_TIMEOUT { ACK_TIMEOUT.max(self.round_trip * 3) } else { ACK_TIMEOUT }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATE: Duration = Duration::from_millis(400);

    #[test]
    fn lateness_shrinks_the_window_only_when_a_node_is_overloaded() {
        let mut flow = Flow::new(6 << 20);
        flow.on_ack(Instant(0), LATE, false, 1000, 50_000);
        assert_eq!(flow.window_bytes(), 1 << 20);
        flow.on_ack(Instant(0), LATE, true, 1000, 50_000);
        assert_eq!(flow.window_bytes(), 49_000);
        flow.on_ack(Instant(0), LATE, false, 1000, 49_000);
        assert_eq!(flow.window_bytes(), 50_000);
    }

    #[test]
    fn frames_are_cut_to_a_part_of_what_the_last_connection_carried() {
        let mut flow = Flow::new(6 << 20);
        let frames = [10 << 20, 80_000, 0].map(|acked_bytes| {
            flow.on_ack(Instant(0), LATE, false, acked_bytes, acked_bytes);
            flow.on_connection_lost();
            flow.frame_bytes()
        });
        assert_eq!(frames, [MAX_FRAME_BYTES / 2, 10_000, MIN_WINDOW_BYTES]);
    }

    #[test]
    fn slow_acks_lengthen_the_timeout_until_they_stop() {
        let mut flow = Flow::new(6 << 20);
        (0..100).for_each(|_| flow.on_ack(Instant(0), LATE, false, 1, 1));
        assert!(flow.ack_timeout(Instant(0)) > LATE * 2);
        assert_eq!(flow.ack_timeout(Instant(0) + Duration::from_secs(2)), ACK_TIMEOUT);
    }
}
