//! When to send to an entry node that passes writes on only once in each batch interval.
//!
//! A record that reaches the node early only waits there, and each packet costs both ends more than dozens of records do.
//! But one that is late waits for a whole interval more, and the pool's timer may be late by any amount. So the records
//! that have waited longest go with a wide margin, younger ones with a narrower one, and the last few as they come.
//! A pool that has records all the time would send those in every millisecond, so it has a third margin instead.

use std::time::Duration;

use tidelog_protocol::{Instant, wire};

/// The margins are the interval over these.
const MARGIN_DIVISORS: [u32; 2] = [3, 6];
const BUSY_MARGIN_DIVISORS: [u32; 2] = [3, 8];
const LEAST_PACING: Duration = Duration::from_millis(1);
const BUSY_BYTES: usize = 8 << 10;
const HEAVY_BYTES: usize = 256 << 10;
/// After so many intervals with one batch each, a pool has nothing to gain by waiting.
const LONE_INTERVALS: u8 = 8;

/// By how much a pool has in flight.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Load {
    #[default]
    Light,
    /// It sends three times in an interval.
    Busy,
    /// Its packets are full anyway. It also sends earlier, so that the node can sort those records ahead of time.
    Heavy,
}

#[derive(Debug, Default)]
pub(super) struct Timetable {
    /// When the node's next interval begins. It errs on the late side, by the time that the news took to come.
    read_at: Instant,
    interval: Duration,
    round_trip: Duration,
    /// How many more intervals it holds for, the current one included. The node may change their length.
    intervals_known: u8,
    /// Counts down while intervals bring one ack each.
    busy_for: u8,
    load: Load,
    sent_at: Instant,
    is_hurried: bool,
}

impl Timetable {
    pub fn on_acks(&mut self, are_several: bool, flowing_bytes: usize) {
        self.busy_for = if are_several { LONE_INTERVALS } else { self.busy_for.saturating_sub(1) };
        self.load = match flowing_bytes {
            ..BUSY_BYTES => Load::Light,
            BUSY_BYTES..HEAVY_BYTES => Load::Busy,
            _ => Load::Heavy,
        };
    }

    /// News is only ever late, so the earliest estimate is the best. It creeps on, in case the clocks drift apart.
    pub fn on_told(&mut self, now: Instant, told: wire::Timetable, round_trip: Duration) {
        self.advance(now);
        let [read_in, interval] =
            [told.read_in_us, told.interval_us].map(|it| Duration::from_micros(it.into()));
        let is_the_same_read = self.intervals_known > 0
            && interval == self.interval
            && now + read_in < self.read_at + interval / 2;
        let latest = if is_the_same_read { self.read_at + interval / 128 } else { Instant::NEVER };
        (self.read_at, self.interval) = (latest.min(now + read_in), interval);
        (self.round_trip, self.intervals_known) = (round_trip, 2);
    }

    pub fn advance(&mut self, now: Instant) {
        while self.intervals_known > 0 && now >= self.read_at {
            (self.read_at, self.intervals_known) = (self.read_at + self.interval, self.intervals_known - 1);
        }
    }

    pub fn on_sent(&mut self, now: Instant) {
        (self.sent_at, self.is_hurried) = (now, false);
    }

    /// The next send does not go by the timetable.
    pub fn hurry(&mut self) {
        self.is_hurried = true;
    }

    /// When to send next, if that would be at `paced_at` without a timetable.
    pub fn send_at(&self, paced_at: Instant) -> Instant {
        if self.intervals_known == 0 || self.busy_for == 0 || self.is_hurried {
            return paced_at;
        }
        let before_read =
            |margin: Duration| Instant(self.read_at.0.saturating_sub(margin.as_micros() as u64));
        let margin = |divisor: u32| self.interval / divisor + self.round_trip;
        // Margins that reach back into the last interval would leave it only one send.
        if self.load == Load::Busy && self.round_trip <= self.interval / 2 {
            let margins =
                BUSY_MARGIN_DIVISORS.map(margin).into_iter().chain([LEAST_PACING + self.round_trip / 2]);
            return margins.map(before_read).filter(|at| self.sent_at < *at).min().unwrap_or(self.read_at);
        }
        let mut times = MARGIN_DIVISORS.map(margin).map(before_read).into_iter();
        let send_at = times
            .find(|at| self.sent_at < *at)
            .unwrap_or_else(|| paced_at.min(self.sent_at + LEAST_PACING.max(self.round_trip / 2)));
        if self.load == Load::Light { send_at } else { send_at.min(paced_at) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds at which a pool sends that always has a record. Its node reads at 24 and 48, and says so at 10.
    fn sends(flowing_bytes: usize) -> Vec<u64> {
        let (mut timetable, at, mut sent) = (Timetable::default(), |ms: u64| Instant(ms * 1000), vec![9]);
        timetable.on_acks(true, flowing_bytes);
        timetable.on_told(
            at(10),
            wire::Timetable { read_in_us: 14_000, interval_us: 24_000 },
            Duration::ZERO,
        );
        for ms in 10..60 {
            timetable.advance(at(ms));
            if at(ms) >= timetable.send_at(at(sent[sent.len() - 1] + 5)) {
                timetable.on_sent(at(ms));
                sent.push(ms);
            }
        }
        sent
    }

    #[test]
    fn a_pool_sends_shortly_before_each_read_that_it_knows_of_and_a_heavy_one_in_between_too() {
        assert_eq!(sends(1000), [9, 16, 20, 21, 22, 23, 40, 44, 45, 46, 47, 52, 57]);
        assert_eq!(sends(BUSY_BYTES), [9, 16, 21, 23, 40, 45, 47, 52, 57]);
        assert_eq!(sends(HEAVY_BYTES), [9, 14, 16, 20, 21, 22, 23, 28, 33, 38, 40, 44, 45, 46, 47, 52, 57]);
    }
}
