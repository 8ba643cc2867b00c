//! When a crowd of clients is served.
//!
//! A gateway sends one small record at a time, and waking, reading and answering for each would be most of a
//! node's work. So a node with many active clients serves them together, in two strokes a period. In a small
//! cluster it also passes on, on the beat, the writes that it has been holding. The offbeat lets it send back
//! early a write that has gone astray, so that its producer can still catch the beat.
//!
//! A node with few active clients has little to gain, and serves each at once.

use std::time::Duration;

use tidelog_protocol::Instant;

/// How much of a period each active client justifies.
const PERIOD_PER_CLIENT: Duration = Duration::from_micros(100);
/// How far into a period the offbeat comes. By then most of the beat's writes are saved.
const OFFBEAT_PERCENT: u32 = 60;
/// How much of a period a node waits for the writes that the others have passed on.
const RELAYING_PERCENT: u32 = 20;
/// How long active clients are counted before the period is reconsidered.
const COUNT_TIME: Duration = Duration::from_millis(250);

pub(super) struct Beat {
    longest: Duration,
    /// Zero while clients are served at once.
    period: Duration,
    next_stroke_at: Instant,
    lull_at: Instant,
    /// The next stroke should be an offbeat.
    owes_offbeat: bool,
    /// The last beat, in periods since the Unix epoch.
    last_beat: u128,
    /// Numbers the present count, so that each client is counted once.
    count: u32,
    count_ends_at: Instant,
    active_clients: u32,
}

/// A moment at which the crowd is served.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Stroke {
    Offbeat,
    /// By this time, the writes that other nodes held should all have been relayed here.
    Beat(Instant),
}

impl Beat {
    pub fn new(longest: Duration) -> Self {
        Self {
            longest,
            period: Duration::ZERO,
            next_stroke_at: Instant(0),
            lull_at: Instant(0),
            owes_offbeat: false,
            last_beat: 0,
            count: 1,
            count_ends_at: Instant(0),
            active_clients: 0,
        }
    }

    pub fn period(&self) -> Duration {
        self.period
    }

    pub fn is_on(&self) -> bool {
        !self.period.is_zero()
    }

    /// Counts a client that is being read or written, unless `counted_in` shows that it has been.
    pub fn count(&mut self, counted_in: &mut u32) {
        self.active_clients += u32::from(std::mem::replace(counted_in, self.count) != self.count);
    }

    /// Fits the period to the crowd. Periods halve, so that nodes with different ones still share beats.
    pub fn adapt(&mut self, now: Instant) {
        if now >= self.count_ends_at {
            let justified = PERIOD_PER_CLIENT * std::mem::take(&mut self.active_clients);
            let mut periods = [1, 2, 4].into_iter().map(|divisor| self.longest / divisor);
            self.period = periods.find(|period| *period <= justified).unwrap_or_default();
            (self.count, self.count_ends_at) = (self.count.wrapping_add(1), now + COUNT_TIME);
        }
    }

    /// The stroke that has come, if one has. `wall` is the time since the Unix epoch.
    pub fn strike(&mut self, now: Instant, wall: Duration) -> Option<Stroke> {
        if now < self.due() {
            return None;
        }
        let into_period = Duration::from_nanos((wall.as_nanos() % self.period.as_nanos()) as u64);
        let at = |percent: u32| now + (self.period * percent / 100).saturating_sub(into_period);
        let offbeat_at = at(OFFBEAT_PERCENT);
        self.next_stroke_at = if now < offbeat_at { offbeat_at } else { at(100) };
        let missed_offbeat = std::mem::replace(&mut self.owes_offbeat, now < offbeat_at);
        let beat = wall.as_nanos() / self.period.as_nanos();
        if std::mem::replace(&mut self.last_beat, beat) == beat {
            return Some(Stroke::Offbeat);
        }
        // A loop that is busy from beat to beat would otherwise never see a lull.
        self.lull_at = if missed_offbeat { now } else { offbeat_at };
        Some(Stroke::Beat(at(RELAYING_PERCENT)))
    }

    /// From the offbeat to the next beat. It is always, if there is no beat or no time for offbeats.
    pub fn is_lull(&self, now: Instant) -> bool {
        now >= self.lull_at || !self.is_on()
    }

    /// When it next strikes.
    pub fn due(&self) -> Instant {
        if self.is_on() { self.next_stroke_at } else { Instant::NEVER }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn beat_for(clients: u32) -> Beat {
        let mut beat = Beat::new(20 * MS);
        for _ in 0..clients {
            let mut counted_in = 0;
            (0..3).for_each(|_| beat.count(&mut counted_in));
        }
        beat.adapt(Instant(0));
        beat
    }

    #[test]
    fn the_period_follows_the_number_of_active_clients() {
        assert_eq!(
            [8, 50, 100, 5000].map(|clients| beat_for(clients).period),
            [Duration::ZERO, 5 * MS, 10 * MS, 20 * MS]
        );
    }

    #[test]
    fn beats_fall_on_the_wall_clock_whenever_the_node_started() {
        let mut beat = beat_for(5000);
        let mut strike_at = |ms: u32| beat.strike(Instant(0) + ms * MS, (1201 + ms) * MS);
        assert_eq!(strike_at(0), Some(Stroke::Beat(Instant(0) + 3 * MS)));
        assert_eq!([10, 11, 18].map(&mut strike_at), [None, Some(Stroke::Offbeat), None]);
        assert_eq!(strike_at(19), Some(Stroke::Beat(Instant(0) + 23 * MS)));
    }

    #[test]
    fn turns_that_each_last_until_the_next_beat_still_have_lulls() {
        let mut beat = beat_for(5000);
        let mut has_lull = |ms: u32| {
            let stroke = beat.strike(Instant(0) + ms * MS, (1200 + ms) * MS);
            matches!(stroke, Some(Stroke::Beat(relayed_by)) if beat.is_lull(relayed_by))
        };
        assert_eq!([1, 21, 41, 61].map(&mut has_lull), [false, true, true, true]);
    }

    #[test]
    fn a_beat_that_was_slept_through_is_struck_late() {
        let mut beat = beat_for(5000);
        beat.strike(Instant(0), 1210 * MS);
        assert_eq!(beat.strike(Instant(0) + 25 * MS, 1235 * MS), Some(Stroke::Beat(Instant(0) + 25 * MS)));
    }
}
