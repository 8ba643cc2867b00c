//! How long a peer takes to hear something, sync it and answer.
//!
//! Timings ride on heartbeats that are being sent anyway. Only the *least* delay between two reports counts, so a
//! burst or a hiccup accuses nobody.

use std::time::Duration;

use tidelog_control::NOTICEABLE_DELAY;
use tidelog_protocol::timing::{ACK_TIMEOUT, HEARTBEAT, RECENT, REQUEST_TIMEOUT, RETRY};
use tidelog_protocol::{Instant, NodeId};

use crate::message::{DiskTimes, Timing};

/// A slow peer takes this many times as long as a typical one.
const SLOW_FACTOR: u32 = 4;
/// So many timings are needed to judge anyone. A quiet link has fewer.
const ENOUGH_TIMINGS: u32 = 3;
/// A sync that takes this long is a stall, and no leader is left to sit it out.
const STALLED_SYNC: Duration = Duration::from_millis(500);
/// A longer round trip moves the estimate of a peer's distance by this part of the difference.
const DISTANCE_GAIN: u32 = 8;

/// The measurements of one peer.
#[derive(Default)]
pub(super) struct Latency {
    sent_at: Instant,
    /// When a timing left that has yet to be echoed.
    unechoed_since: Option<Instant>,
    /// When the last echo came, when it was sent by the peer's clock, and the round trip that it ended.
    last_echo: Option<(Instant, Instant, Duration)>,
    /// When the first frame came that has followed the peer's last timing.
    untimed_since: Option<Instant>,
    /// The peer's last `sent_at_us`, and when it arrived.
    to_echo: Option<(u64, Instant)>,
    least: Option<Duration>,
    timings: u32,
    least_before: Option<Duration>,
    /// The latest, with whatever was queued on the way.
    pub round_trip: Duration,
    longest_round_trip: Duration,
    /// What a round trip takes with no queue. It falls at once, and rises slowly.
    distance: Duration,
    /// Until when it is remembered that a round trip was far longer than that.
    queued_until: Instant,
    pub disk: DiskTimes,
    stands_out_since: Option<Instant>,
    pub has_stalled_disk: bool,
}

/// The least delay of one peer between two reports.
#[derive(Clone, Copy)]
pub(super) struct Finding {
    pub least: Duration,
    /// If not, it helps to show what is typical, but the peer is not judged by it.
    pub is_sure: bool,
}

/// What a node reports of its peers' delays.
pub(crate) struct Outliers {
    pub slow: Vec<NodeId>,
    pub quick: Vec<NodeId>,
    /// The least of the peers in its own zone.
    pub delay_in_zone: Option<Duration>,
}

impl Latency {
    pub fn timing_to_send(&mut self, now: Instant, disk: DiskTimes) -> Option<Timing> {
        (now - self.sent_at >= RETRY).then(|| {
            self.sent_at = now;
            self.unechoed_since.get_or_insert(now);
            let echo = self.to_echo.take().map(|(stamp, arrived_at)| (stamp, now - arrived_at));
            Timing { sent_at_us: now.0, echo, disk }
        })
    }

    pub fn on_timing(&mut self, now: Instant, timing: &Timing) {
        (self.to_echo, self.disk) = (Some((timing.sent_at_us, now)), timing.disk);
        self.untimed_since = None;
        if let Some((stamp, held)) = timing.echo {
            self.unechoed_since = Some(self.sent_at).filter(|latest| latest.0 > stamp);
            self.round_trip = (now - Instant(stamp)).saturating_sub(held);
            self.longest_round_trip = self.longest_round_trip.max(self.round_trip);
            if self.round_trip >= self.allowance() + ACK_TIMEOUT {
                self.queued_until = now + RECENT;
            }
            let rise = self.round_trip.saturating_sub(self.distance) / DISTANCE_GAIN;
            self.distance = self.round_trip.min(self.distance + rise);
            let delay = self.round_trip.saturating_add(timing.disk.write);
            self.least = Some(self.least.map_or(delay, |least| least.min(delay)));
            self.timings = self.timings.saturating_add(1);
            self.last_echo = Some((now, Instant(timing.sent_at_us), self.round_trip));
        } else if let Some(((came_at, sent_at, round_trip), since)) = self.last_echo.zip(self.unechoed_since)
        {
            // The next echo is at the end of the queue, and these show how much that has grown.
            let growth = (now - came_at).saturating_sub(Instant(timing.sent_at_us) - sent_at);
            if growth >= RETRY {
                self.on_unfinished_round_trip((round_trip + growth).min(now - since));
            }
        }
    }

    /// What was sent on an earlier connection may never be echoed, so the first envelope has a timing.
    pub fn on_connected(&mut self) {
        (self.sent_at, self.unechoed_since, self.untimed_since, self.last_echo) = Default::default();
    }

    /// A frame has come without a timing. All those up to the next timing were sent within a moment, so the time that they take to
    /// come is spent in a queue. On a link that carries a hundredth of its load, that next timing is seconds away.
    pub fn on_untimed_frame(&mut self, now: Instant) {
        let first_at = *self.untimed_since.get_or_insert(now);
        self.on_unfinished_round_trip((now - first_at).saturating_sub(RETRY));
    }

    /// Takes the time that an echo has been awaited for a round trip.
    pub fn on_missing_echo(&mut self, now: Instant) {
        self.on_unfinished_round_trip(now - self.unechoed_since.unwrap_or(now));
    }

    fn on_unfinished_round_trip(&mut self, so_far: Duration) {
        self.round_trip = self.round_trip.max(so_far);
        self.longest_round_trip = self.longest_round_trip.max(so_far);
    }

    /// What to add to a timeout for this peer. It is bounded, so that a slow peer cannot put off being found dead.
    pub fn allowance(&self) -> Duration {
        self.distance.min(HEARTBEAT)
    }

    pub fn has_queued(&self, now: Instant) -> bool {
        now < self.queued_until
    }

    /// The longest since the last call.
    pub fn take_longest_round_trip(&mut self) -> Duration {
        std::mem::take(&mut self.longest_round_trip)
    }

    /// What has been found since the last call. A slow peer is given little to do and answers in bursts, so one
    /// timing is enough to keep up an accusation, and one call without any does not clear it.
    pub fn take(&mut self, is_accused: bool) -> Option<Finding> {
        let (least, timings) = (self.least.take(), std::mem::take(&mut self.timings));
        // Too few timings count towards the next finding if they were all long and the disk is slow, so a quiet link shows that too.
        if timings < ENOUGH_TIMINGS && least.min(Some(self.disk.write)) > Some(NOTICEABLE_DELAY) {
            self.timings = timings;
        }
        let least_before = std::mem::replace(&mut self.least_before, least).filter(|_| is_accused);
        Some(Finding { least: least.or(least_before)?, is_sure: is_accused || timings >= ENOUGH_TIMINGS })
    }

    /// Compares one sync of the peer's with a whole write of this node's. Returns whether the answer has changed.
    pub fn judge_disk(&mut self, now: Instant, own_write_time: Duration) -> bool {
        let stands_out = self.disk.sync >= STALLED_SYNC.max(own_write_time.saturating_mul(SLOW_FACTOR));
        self.stands_out_since = stands_out.then(|| self.stands_out_since.unwrap_or(now));
        // Slow disks are uneven, so where this node's own is slow too, another must stand out for a while.
        let is_own_slow = own_write_time > NOTICEABLE_DELAY * SLOW_FACTOR;
        let patience = if is_own_slow { REQUEST_TIMEOUT } else { Duration::ZERO };
        let has_stalled = self.stands_out_since.is_some_and(|since| now - since >= patience);
        std::mem::replace(&mut self.has_stalled_disk, has_stalled) != has_stalled
    }
}

/// The longest delay that would not stand out among these.
pub(super) fn longest_usual(delays: impl Iterator<Item = Duration>) -> Duration {
    let mut delays: Vec<_> = delays.collect();
    let Some(middle) = delays.len().checked_sub(1).map(|last| last / 2) else { return Duration::MAX };
    delays.select_nth_unstable(middle).1.saturating_mul(SLOW_FACTOR)
}

/// The peers that are much slower than the median, and the rest. If all are slow, it is this node that is.
///
/// Most of a node's peers may be in its own zone. So one that `is_elsewhere` is also allowed the median of those.
/// What is typical for a peer is `at_least` so much.
pub(super) fn outliers(
    mut findings: Vec<(NodeId, Finding)>,
    is_elsewhere: impl Fn(NodeId) -> bool,
    at_least: impl Fn(NodeId) -> Duration,
) -> (Vec<NodeId>, Vec<NodeId>) {
    findings.sort_unstable_by_key(|(node, finding)| (finding.least, *node));
    let median = |is_counted: &dyn Fn(NodeId) -> bool| {
        let counted: Vec<_> = findings.iter().filter(|(node, _)| is_counted(*node)).collect();
        counted.get(counted.len().saturating_sub(1) / 2).map_or(Duration::ZERO, |(_, finding)| finding.least)
    };
    let (of_all, of_others) = (median(&|_| true), median(&is_elsewhere));
    let is_slow = |(node, finding): &&(NodeId, Finding)| {
        let typical = if is_elsewhere(*node) { of_all.max(of_others) } else { of_all };
        finding.least > NOTICEABLE_DELAY.max(typical.max(at_least(*node)).saturating_mul(SLOW_FACTOR))
    };
    let (slow, quick): (Vec<_>, Vec<_>) = findings.iter().filter(|(_, it)| it.is_sure).partition(is_slow);
    [slow, quick].map(|found| found.into_iter().map(|(node, _)| node).collect()).into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::ms;

    #[test]
    fn a_far_peer_is_slow_only_beside_other_far_ones() {
        let found = |(node, least_ms)| (NodeId(node), Finding { least: ms(least_ms), is_sure: true });
        let findings = (0..).zip([1, 1, 1, 1, 1, 60, 80, 81, 500]).map(found).collect();
        assert_eq!(outliers(findings, |node| node.0 >= 6, |_| ms(0)).0, [NodeId(5), NodeId(8)]);
    }
}
