//! Flow control: a [window](super::window) for each [lane](super::lanes), and what they share: the quota, and the size and pace of frames.

use std::time::Duration;

use tidelog_protocol::Instant;
use tidelog_protocol::timing::{POLL, RECENT};
use tidelog_protocol::wire::Credit;

use super::lanes::{ByLane, Lane};
use super::lateness::Lateness;
use super::window::{MIN_WINDOW_BYTES, Window};

/// A frame is sent once it is this big. One more batch still leaves it well under a node's limit.
const MAX_FRAME_BYTES: usize = 256 << 10;
/// Frames grow again by one byte for so many that are acknowledged.
const ACKED_FOR_A_FRAME_BYTE: usize = 8;
/// Pools that are cut alike get the same rate, however far behind some are. So one puts up with a longer wait at a busy node, by this
/// part of its [lateness](Lateness), and takes a little from those that keep up.
const LATENESS_A_TARGET: u32 = 10;
const SENDS_A_ROUND_TRIP: u32 = 4;

#[derive(Debug)]
pub(super) struct Flow {
    windows: ByLane<Window>,
    /// While its quota is overdrawn: until when, and its credit for afterwards.
    throttled: Option<(Instant, Credit)>,
    frame_bytes: usize,
    /// What has been acknowledged on the present connection.
    acked_bytes: usize,
    pub lateness: Lateness,
}

impl Flow {
    pub fn new(buffer_bytes: usize) -> Self {
        Self {
            windows: ByLane([Window::new(buffer_bytes); 2]),
            throttled: None,
            frame_bytes: MAX_FRAME_BYTES,
            acked_bytes: 0,
            lateness: Lateness::default(),
        }
    }

    /// The slow lane has been empty, and begins with what the other has learnt.
    pub fn open_slow_lane(&mut self) {
        self.windows[Lane::Slow] = self.windows[Lane::Usual];
    }

    /// Partitions have left the slow lane, and must not find less room in the other.
    pub fn on_slow_lane_left(&mut self) {
        let bytes = self.windows[Lane::Slow].bytes();
        self.windows[Lane::Usual].widen_to(bytes);
    }

    /// If one batch can fill the window: how much may join so many `bytes`, and leave it open for that.
    pub fn room_for_small(&self, lane: Lane, bytes: usize) -> Option<usize> {
        let window_bytes = self.windows[lane].bytes();
        window_bytes.checked_sub(bytes + 1).filter(|_| window_bytes < MAX_FRAME_BYTES)
    }

    /// A batch takes no more records once it is this big.
    pub fn batch_bytes(&self, lane: Lane) -> usize {
        let window = &self.windows[lane];
        if window.is_cut() { self.frame_bytes.min(window.bytes()) } else { self.frame_bytes }
    }

    pub fn window_bytes(&self, lane: Lane) -> usize {
        if self.throttled.is_some() { 0 } else { self.windows[lane].bytes() }
    }

    /// Shuts the windows for a `pause`. It is cut short if it is long, since the quota may be raised meanwhile.
    pub fn on_throttled(&mut self, now: Instant, pause: Duration, credit: Credit, in_flight: usize) {
        if self.throttled.replace((now + pause.min(RECENT), credit)).is_none() {
            self.windows.0.iter_mut().for_each(|window| window.lapse_to(in_flight));
        }
    }

    /// Opens them again if such a pause is over. Otherwise it says when that will be.
    pub fn end_pause(&mut self, now: Instant) -> Instant {
        if let Some((_, credit)) = self.throttled.take_if(|(until, _)| *until <= now) {
            self.windows.0.iter_mut().for_each(|window| window.reopen(credit));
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
        (self.windows[Lane::Usual].round_trip() / SENDS_A_ROUND_TRIP).min(POLL / 2)
    }

    /// So many `bytes` were acknowledged after they had `waited`, while their lane had so many `in_flight`. Says whether that was a cut.
    pub fn on_ack(
        &mut self,
        lane: Lane,
        (now, waited): (Instant, Duration),
        credit: Credit,
        (bytes, in_flight): (usize, usize),
    ) -> bool {
        self.windows[lane].time(now, waited, credit.is_ample());
        self.acked_bytes = self.acked_bytes.saturating_add(bytes);
        self.frame_bytes = MAX_FRAME_BYTES.min(self.frame_bytes + bytes / ACKED_FOR_A_FRAME_BYTE);
        let target = || Credit::UNTIMED_TARGET + self.lateness.at(now) / LATENESS_A_TARGET;
        let credit = if credit == Credit::UNTIMED { Credit::after(waited, target()) } else { credit };
        self.windows[lane].renew((bytes, in_flight), credit.for_bytes(bytes), self.throttled.is_none());
        credit.is_cut()
    }

    /// So many `bytes` have met a full queue, while their lane had so many `in_flight`.
    pub fn on_refused(&mut self, lane: Lane, bytes: usize, in_flight: usize) {
        self.windows[lane].renew((bytes, in_flight), bytes / 2, false);
    }

    /// How long an ack may take before it is asked for.
    pub fn ack_timeout(&self, lane: Lane, now: Instant) -> Duration {
        self.windows[lane].ack_timeout(now)
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::timing::ACK_TIMEOUT;

    use super::super::window::SPARED_BYTES;
    use super::Lane::Usual;
    use super::*;

    const LATE: Duration = Duration::from_millis(400);

    #[test]
    fn the_window_follows_the_credit_and_not_the_lateness() {
        let (mut flow, half) = (Flow::new(6 << 20), Credit::after(LATE * 4, LATE));
        flow.on_ack(Usual, (Instant(0), LATE), Credit::AMPLE, (1000, 1000));
        assert_eq!(flow.window_bytes(Usual), 1 << 20);
        (1..=8).rev().for_each(|left| _ = flow.on_ack(Usual, (Instant(0), LATE), half, (8000, left * 8000)));
        assert_eq!(flow.window_bytes(Usual), 32_000 + SPARED_BYTES / 2);
        flow.on_ack(Usual, (Instant(0), LATE), Credit::AMPLE, (30_000, 30_000));
        assert_eq!(flow.window_bytes(Usual), 62_000 + SPARED_BYTES / 2 + MIN_WINDOW_BYTES);
    }

    #[test]
    fn the_longer_the_queue_the_less_is_spared() {
        let settled_kib = [600, 2000, 10_000].map(|ms| {
            let (mut flow, queued) = (Flow::new(6 << 20), Duration::from_millis(ms));
            for _ in 0..50 {
                flow.on_ack(
                    Usual,
                    (Instant(0), queued),
                    Credit::UNTIMED,
                    (flow.window_bytes(Usual), flow.window_bytes(Usual)),
                );
            }
            flow.window_bytes(Usual) >> 10
        });
        assert_eq!(settled_kib, [23, 5, 2]);
    }

    /// Commits took so long when twelve machines lost a zone, and each pool had so much to send.
    #[test]
    #[should_panic(expected = "it falls behind")]
    fn known_issue_a_pool_takes_slow_commits_at_a_busy_node_for_a_queue() {
        let (mut flow, commit) = (Flow::new(6 << 20), Duration::from_millis(300));
        for _ in 0..50 {
            let bytes = flow.window_bytes(Usual);
            flow.on_ack(Usual, (Instant(0), commit), Credit::UNTIMED, (bytes, bytes));
        }
        assert!(flow.window_bytes(Usual) as f64 / commit.as_secs_f64() >= 600_000.0, "it falls behind");
    }

    #[test]
    fn a_window_outgrows_a_sixth_of_a_small_buffer_only_if_it_is_used() {
        let grown_kib = [1 << 10, usize::MAX].map(|offered_bytes| {
            let mut flow = Flow::new(6 << 20);
            for _ in 0..2000 {
                let bytes = offered_bytes.min(flow.window_bytes(Usual));
                flow.on_ack(Usual, (Instant(0), LATE), Credit::AMPLE, (bytes, bytes));
            }
            flow.window_bytes(Usual) >> 10
        });
        assert_eq!(grown_kib, [1024, 3072]);
    }

    #[test]
    fn frames_are_cut_to_a_part_of_what_the_last_connection_carried() {
        let mut flow = Flow::new(6 << 20);
        let frames = [10 << 20, 80_000, 0].map(|acked_bytes| {
            flow.on_ack(Usual, (Instant(0), LATE), Credit::AMPLE, (acked_bytes, acked_bytes));
            flow.on_connection_lost();
            flow.frame_bytes()
        });
        assert_eq!(frames, [MAX_FRAME_BYTES / 2, 10_000, MIN_WINDOW_BYTES]);
    }

    #[test]
    fn slow_acks_lengthen_the_timeout_until_they_stop() {
        let mut flow = Flow::new(6 << 20);
        (0..100).for_each(|_| _ = flow.on_ack(Usual, (Instant(0), LATE), Credit::AMPLE, (1, 1)));
        assert!(flow.ack_timeout(Usual, Instant(0)) > LATE * 2);
        assert_eq!(flow.ack_timeout(Usual, Instant(0) + Duration::from_secs(2)), ACK_TIMEOUT);
    }
}
