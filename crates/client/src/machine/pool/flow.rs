//! Flow control: the [credit](Credit) that the nodes have granted a pool, and the round trip that it has measured.
//!
//! The *window* is that credit, used or not. What does not fit in it waits in the pool, where it costs the cluster nothing,
//! makes batches larger, and cannot be lost. The pool draws no conclusion from lateness alone: a slow disk or a far zone needs
//! more in flight, and only the nodes can tell those from a queue.

use std::time::Duration;

use tidelog_protocol::timing::{ACK_TIMEOUT, POLL, RECENT, REQUEST_TIMEOUT};
use tidelog_protocol::wire::Credit;
use tidelog_protocol::{Instant, marks};

use super::lateness::Lateness;

/// About sixteen small records. Unless its grants are ample, a window grows by about this much in a round trip at most, so pools
/// that are cut alike come to have equal windows.
const MIN_WINDOW_BYTES: usize = 2 << 10;
/// A cut falls on the window as if it were this much larger, and so spares a small one: 24 KiB while batches queue for 600 ms,
/// and 2 KiB at 5 s. If all pools together then have too much, the queue grows until they have not.
const SPARED_BYTES: usize = 16 << 10;
/// A window grows to this much if it is used, even where that is over a sixth of the buffer. Slow commits need it.
const ROOMY_BYTES: usize = 4 << 20;
/// A frame is sent once it is this big. One more batch still leaves it well under a node's limit.
const MAX_FRAME_BYTES: usize = 256 << 10;
/// Frames grow again by one byte for so many that are acknowledged.
const ACKED_FOR_A_FRAME_BYTE: usize = 8;
/// Pools that are cut alike get the same rate, however far behind some are. So one puts up with a longer wait at a busy node, by this
/// part of its [lateness](Lateness), and takes a little from those that keep up.
const LATENESS_A_TARGET: u32 = 10;
const SENDS_A_ROUND_TRIP: u32 = 4;
/// The round trip is an average over about this many acks.
const AVERAGED_OVER: u32 = 16;

#[derive(Debug)]
pub(super) struct Flow {
    window_bytes: usize,
    /// What it begins with, and grows back to whether that is used or not.
    first_window_bytes: usize,
    max_window_bytes: usize,
    /// What was in flight after the last send, and what the acks since then have left of that.
    used_bytes: usize,
    left_bytes: usize,
    /// While its quota is overdrawn: until when, and its credit for afterwards.
    throttled: Option<(Instant, Credit)>,
    frame_bytes: usize,
    /// What has been acknowledged on the present connection.
    acked_bytes: usize,
    round_trip: Duration,
    acked_at: Instant,
    pub lateness: Lateness,
}

impl Flow {
    /// Until acks have shown otherwise, more than a sixth of the buffer would only queue in the nodes.
    pub fn new(buffer_bytes: usize) -> Self {
        let window_bytes = MIN_WINDOW_BYTES.max(buffer_bytes / 6);
        Self {
            window_bytes,
            first_window_bytes: window_bytes,
            max_window_bytes: window_bytes.max(ROOMY_BYTES.min(buffer_bytes / 2)),
            used_bytes: 0,
            left_bytes: 0,
            throttled: None,
            frame_bytes: MAX_FRAME_BYTES,
            acked_bytes: 0,
            round_trip: Duration::ZERO,
            acked_at: Instant(0),
            lateness: Lateness::default(),
        }
    }

    /// If one batch can fill the window: how much may join so many `bytes`, and leave it open for that.
    pub fn room_for_small(&self, bytes: usize) -> Option<usize> {
        self.window_bytes.checked_sub(bytes + 1).filter(|_| self.window_bytes < MAX_FRAME_BYTES)
    }

    /// A batch takes no more records once it is this big.
    pub fn batch_bytes(&self) -> usize {
        if self.window_bytes < self.first_window_bytes {
            self.frame_bytes.min(self.window_bytes)
        } else {
            self.frame_bytes
        }
    }

    pub fn window_bytes(&self) -> usize {
        if self.throttled.is_some() { 0 } else { self.window_bytes }
    }

    /// Shuts the window for a `pause`. It is cut short if it is long, since the quota may be raised meanwhile.
    pub fn on_throttled(&mut self, now: Instant, pause: Duration, credit: Credit, in_flight: usize) {
        if self.throttled.replace((now + pause.min(RECENT), credit)).is_none() {
            self.window_bytes = self.window_bytes.min(in_flight);
        }
    }

    /// Opens the window again if such a pause is over. Otherwise it says when that will be.
    pub fn end_pause(&mut self, now: Instant) -> Instant {
        if let Some((_, credit)) = self.throttled.take_if(|(until, _)| *until <= now) {
            self.window_bytes =
                self.first_window_bytes.min(credit.for_bytes(self.window_bytes) + MIN_WINDOW_BYTES);
        }
        self.throttled.map_or(Instant::NEVER, |(until, _)| until)
    }

    /// A frame takes no more once it is this big.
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
    pub fn on_ack(&mut self, now: Instant, waited: Duration, credit: Credit, bytes: usize, in_flight: usize) {
        self.round_trip = (self.round_trip * (AVERAGED_OVER - 1) + waited) / AVERAGED_OVER;
        (self.acked_at, self.acked_bytes) = (now, self.acked_bytes.saturating_add(bytes));
        self.frame_bytes = MAX_FRAME_BYTES.min(self.frame_bytes + bytes / ACKED_FOR_A_FRAME_BYTE);
        if credit.is_ample() {
            // A longer wait was for an outage, and says nothing of the next.
            self.round_trip = self.round_trip.min(REQUEST_TIMEOUT);
        }
        let target = Credit::UNTIMED_TARGET + self.lateness.at(now) / LATENESS_A_TARGET;
        let credit = if credit == Credit::UNTIMED { Credit::after(waited, target) } else { credit };
        self.renew(bytes, credit.for_bytes(bytes), in_flight);
    }

    /// So many `bytes` have met a full queue, while so many were `in_flight`.
    pub fn on_refused(&mut self, bytes: usize, in_flight: usize) {
        self.renew(bytes, bytes / 2, in_flight);
    }

    /// Of the bytes `in_flight`, so many are settled, and `granted_bytes` take their place.
    fn renew(&mut self, bytes: usize, granted_bytes: usize, in_flight: usize) {
        if in_flight > std::mem::replace(&mut self.left_bytes, in_flight.saturating_sub(bytes)) {
            self.used_bytes = in_flight;
        }
        let most_bytes = (2 * self.used_bytes).clamp(self.first_window_bytes, self.max_window_bytes);
        if granted_bytes < bytes {
            marks::reached("pool throttled itself");
            // Credit that is not in use lapses, or a cut would not be felt until that was gone.
            self.window_bytes = self.window_bytes.min(self.used_bytes);
        } else if self.window_bytes >= most_bytes || self.throttled.is_some() {
            return;
        }
        let used_bytes = self.used_bytes.max(bytes).max(1);
        let most_free_bytes = bytes.saturating_sub(granted_bytes) + MIN_WINDOW_BYTES * bytes / used_bytes;
        let free_bytes = most_free_bytes.min(SPARED_BYTES * granted_bytes / used_bytes);
        let window_bytes = (self.window_bytes + granted_bytes + free_bytes).saturating_sub(bytes);
        self.window_bytes = window_bytes.clamp(MIN_WINDOW_BYTES, most_bytes);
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
    fn the_window_follows_the_credit_and_not_the_lateness() {
        let (mut flow, half) = (Flow::new(6 << 20), Credit::after(LATE * 4, LATE));
        flow.on_ack(Instant(0), LATE, Credit::AMPLE, 1000, 1000);
        assert_eq!(flow.window_bytes(), 1 << 20);
        (1..=8).rev().for_each(|left| flow.on_ack(Instant(0), LATE, half, 8000, left * 8000));
        assert_eq!(flow.window_bytes(), 32_000 + SPARED_BYTES / 2);
        flow.on_ack(Instant(0), LATE, Credit::AMPLE, 30_000, 30_000);
        assert_eq!(flow.window_bytes(), 62_000 + SPARED_BYTES / 2 + MIN_WINDOW_BYTES);
    }

    #[test]
    fn the_longer_the_queue_the_less_is_spared() {
        let settled_kib = [600, 2000, 10_000].map(|ms| {
            let (mut flow, queued) = (Flow::new(6 << 20), Duration::from_millis(ms));
            for _ in 0..50 {
                flow.on_ack(Instant(0), queued, Credit::UNTIMED, flow.window_bytes(), flow.window_bytes());
            }
            flow.window_bytes() >> 10
        });
        assert_eq!(settled_kib, [23, 5, 2]);
    }

    /// Commits took so long when twelve machines lost a zone, and each pool had so much to send.
    #[test]
    #[should_panic(expected = "it falls behind")]
    fn known_issue_a_pool_takes_slow_commits_at_a_busy_node_for_a_queue() {
        let (mut flow, commit) = (Flow::new(6 << 20), Duration::from_millis(300));
        for _ in 0..50 {
            flow.on_ack(Instant(0), commit, Credit::UNTIMED, flow.window_bytes(), flow.window_bytes());
        }
        assert!(flow.window_bytes() as f64 / commit.as_secs_f64() >= 600_000.0, "it falls behind");
    }

    #[test]
    fn a_window_outgrows_a_sixth_of_a_small_buffer_only_if_it_is_used() {
        let grown_kib = [1 << 10, usize::MAX].map(|offered_bytes| {
            let mut flow = Flow::new(6 << 20);
            for _ in 0..2000 {
                let bytes = offered_bytes.min(flow.window_bytes());
                flow.on_ack(Instant(0), LATE, Credit::AMPLE, bytes, bytes);
            }
            flow.window_bytes() >> 10
        });
        assert_eq!(grown_kib, [1024, 3072]);
    }

    #[test]
    fn frames_are_cut_to_a_part_of_what_the_last_connection_carried() {
        let mut flow = Flow::new(6 << 20);
        let frames = [10 << 20, 80_000, 0].map(|acked_bytes| {
            flow.on_ack(Instant(0), LATE, Credit::AMPLE, acked_bytes, acked_bytes);
            flow.on_connection_lost();
            flow.frame_bytes()
        });
        assert_eq!(frames, [MAX_FRAME_BYTES / 2, 10_000, MIN_WINDOW_BYTES]);
    }

    #[test]
    fn slow_acks_lengthen_the_timeout_until_they_stop() {
        let mut flow = Flow::new(6 << 20);
        (0..100).for_each(|_| flow.on_ack(Instant(0), LATE, Credit::AMPLE, 1, 1));
        assert!(flow.ack_timeout(Instant(0)) > LATE * 2);
        assert_eq!(flow.ack_timeout(Instant(0) + Duration::from_secs(2)), ACK_TIMEOUT);
    }
}
