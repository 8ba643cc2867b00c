//! When a crowd of clients is served.
//!
//! A gateway sends one small record at a time, and each costs a read, a write, a log entry, a share of an
//! fsync and a push to every reader, unless it travels with others. Waiting for company at each of those
//! steps would add the waits up. So records wait once, in their own sockets: a busy node reads its clients
//! on a beat, and everything further on gets its work in one burst.
//!
//! Beats fall on round numbers of the wall clock, so nodes whose clocks agree burst together, and a leader
//! gets all its relayed records at once. Clocks that disagree cost efficiency and nothing else.
//!
//! A node with few active clients has little to gain, and serves each at once.

use std::time::Duration;

use tidelog_protocol::Instant;

/// How much of a period each active client justifies.
const PERIOD_PER_CLIENT: Duration = Duration::from_micros(100);
/// How much of a period a node waits for the records that the others have read.
const GATHERING_PERCENT: u32 = 30;
/// Answers come back in dribs and drabs, and a send is dear, so they go out only this often.
const RELEASES_PER_PERIOD: u32 = 4;
/// How long active clients are counted before the period is reconsidered.
const CENSUS_TIME: Duration = Duration::from_millis(250);

pub(super) struct Beat {
    longest: Duration,
    /// Zero while clients are served at once.
    period: Duration,
    next_at: Instant,
    write_at: Instant,
    gathered_at: Instant,
    /// Numbers the present count, so that each client is counted once.
    census: u32,
    census_ends_at: Instant,
    active_clients: u32,
}

impl Beat {
    pub fn new(longest: Duration) -> Self {
        let (period, next_at, write_at, gathered_at, census_ends_at, active_clients) = Default::default();
        Self { longest, period, next_at, write_at, gathered_at, census: 1, census_ends_at, active_clients }
    }

    pub fn is_on(&self) -> bool {
        !self.period.is_zero()
    }

    /// Counts a client that is being read or written, unless `counted_in` shows that it has been.
    pub fn count(&mut self, counted_in: &mut u32) {
        self.active_clients += u32::from(std::mem::replace(counted_in, self.census) != self.census);
    }

    /// Fits the period to the crowd. Periods halve, so that nodes with different ones still share beats.
    pub fn adapt(&mut self, now: Instant) {
        if now >= self.census_ends_at {
            let justified = PERIOD_PER_CLIENT * std::mem::take(&mut self.active_clients);
            let mut periods = [1, 2, 4].into_iter().map(|divisor| self.longest / divisor);
            self.period = periods.find(|period| *period <= justified).unwrap_or_default();
            (self.census, self.census_ends_at) = (self.census.wrapping_add(1), now + CENSUS_TIME);
        }
    }

    /// Whether the beat has come, in which case the next is set. `wall` is the time since the Unix epoch.
    pub fn strikes(&mut self, now: Instant, wall: Duration) -> bool {
        let has_come = now >= self.due();
        if has_come {
            let into_period = Duration::from_micros((wall.as_micros() % self.period.as_micros()) as u64);
            self.next_at = now + (self.period - into_period);
            self.gathered_at = now + (self.period * GATHERING_PERCENT / 100).saturating_sub(into_period);
        }
        has_come
    }

    /// Whether what is held for clients should be sent now, in which case the next such time is set.
    pub fn releases(&mut self, now: Instant) -> bool {
        let has_come = now >= self.write_due();
        if has_come {
            self.write_at = now + self.period / RELEASES_PER_PERIOD;
        }
        has_come
    }

    /// When what is held for clients may next be sent.
    pub fn write_due(&self) -> Instant {
        if self.is_on() { self.write_at } else { Instant(0) }
    }

    /// When it next strikes.
    pub fn due(&self) -> Instant {
        if self.is_on() { self.next_at } else { Instant::NEVER }
    }

    /// When the records that other nodes read on this beat should all have been relayed here.
    pub fn gathered_at(&self) -> Instant {
        self.gathered_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn beat_for(clients: u32) -> Beat {
        let mut beat = Beat::new(12 * MS);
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
            [8, 30, 100, 5000].map(|clients| beat_for(clients).period),
            [Duration::ZERO, 3 * MS, 6 * MS, 12 * MS]
        );
    }

    #[test]
    fn beats_fall_on_the_wall_clock_whenever_the_node_started() {
        let mut beat = beat_for(5000);
        assert!(beat.strikes(Instant(0) + 100 * MS, 1205 * MS));
        assert_eq!(beat.due(), Instant(0) + 107 * MS);
        assert!(!beat.strikes(Instant(0) + 106 * MS, 1211 * MS));
    }
}
