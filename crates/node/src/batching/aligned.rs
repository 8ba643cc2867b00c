//! A schedule in which a write waits once.
//!
//! Intervals begin at multiples of the wall clock. All entry nodes pass their clients' writes on at that moment, so
//! each later step gets its work in one burst, and waits only for that burst to arrive. Whatever comes late waits
//! for no more than a fifth of an interval. Clocks that disagree therefore cost packets, and nothing else.
//!
//! | part of the interval | what goes |
//! |---|---|
//! | 0 | clients are read and answered. Their writes and heartbeats leave, with the acks that wait for the same links |
//! | 1/5 | relays pass those on within their cells, again with acks. With one cell there is no such step |
//! | the next fifth | leaders make one entry for each partition. They wait until 3/5 for the usual [senders](super::senders) |
//! | 2/5 | the acks so far go back to their entry nodes |
//! | 3/5 | most entries are saved, so background disk jobs start. Clients are read and answered again, which lets one that is redirected catch the next interval. One that is owed more acks gets them all at 0 |

use std::time::Duration;

use tidelog_protocol::timing::RETRY;
use tidelog_protocol::{Instant, NodeId, Now};

use super::senders::Senders;
use super::{Leg, Schedule, Setting, Traffic};

const STEPS: u32 = 5;
const QUIET_STEP: u32 = 3;
/// In a larger cluster each step has packets for ten peers or more. Too short a step makes some late, and each late one
/// makes more, so an interval that is half as long again gives shorter waits.
const MOST_NODES_AT_USUAL_INTERVAL: usize = 100;
/// How finely [`Now`] gives the wall clock.
const WALL_GRAIN_US: u64 = 1000;

pub(crate) struct Aligned {
    usual: Duration,
    /// So many busy connections call for the usual interval.
    full_connections: usize,
    interval: Duration,
    hops: u32,
    now: Instant,
    began_at: Instant,
    step_after_last_turn: Instant,
    /// What the wall clock is ahead of the monotonic one, modulo 2^64.
    wall_offset_us: u64,
    /// When a reading of the clocks last agreed with that.
    offset_seen_at: Instant,
    senders: Senders,
}

impl Aligned {
    pub fn new(usual: Duration, full_connections: usize) -> Self {
        let (interval, now, began_at, step_after_last_turn) = Default::default();
        Self {
            usual,
            full_connections,
            interval,
            hops: 1,
            now,
            began_at,
            step_after_last_turn,
            wall_offset_us: 0,
            offset_seen_at: now,
            senders: Senders::default(),
        }
    }

    /// Intervals halve, so that nodes with different ones still send together. A node with few connections has little
    /// to gain, and serves each at once.
    fn interval_for(&self, Setting { connections, nodes, .. }: Setting) -> Duration {
        if nodes > MOST_NODES_AT_USUAL_INTERVAL {
            return self.usual * 3 / 2;
        }
        let divisor = [1, 2, 4].into_iter().find(|divisor| connections * divisor >= self.full_connections);
        divisor.map_or(Duration::ZERO, |divisor| self.usual / divisor as u32)
    }

    /// The wall clock is read first and rounded down, so the highest offset is the truest. A lower one is believed only
    /// if it lasts, as it does when the clock has been set back.
    fn read_wall_clock(&mut self, now: Now) {
        let offset_us = (now.wall.0 * WALL_GRAIN_US).wrapping_sub(now.instant.0);
        let lower_by_us = self.wall_offset_us.wrapping_sub(offset_us);
        if lower_by_us < WALL_GRAIN_US {
            self.offset_seen_at = now.instant;
        } else if lower_by_us.cast_signed() < 0
            || now.instant - self.offset_seen_at >= RETRY.max(self.usual * 4)
        {
            (self.wall_offset_us, self.offset_seen_at) = (offset_us, now.instant);
        }
    }

    fn step(&self, number: u32) -> Instant {
        self.began_at + self.interval * number / STEPS
    }

    /// The same for what may come late. Each late burst causes more further on, so one goes in each step at most.
    fn step_or_later(&self, number: u32) -> Instant {
        self.step(number).max(self.step_after_last_turn)
    }

    /// The next time that the step comes round.
    fn next(&self, number: u32) -> Instant {
        self.step(if self.now < self.step(number) { number } else { number + STEPS })
    }
}

impl Schedule for Aligned {
    fn advance(&mut self, now: Now, setting: Setting) {
        if now.instant > self.now {
            let mut steps = (1..=STEPS).map(|number| self.step(number));
            self.step_after_last_turn = steps.find(|at| self.now < *at).unwrap_or_default();
        }
        self.now = now.instant;
        self.read_wall_clock(now);
        if now.instant >= self.step(STEPS) {
            self.senders.begin_interval();
            (self.interval, self.hops) = (self.interval_for(setting), setting.hops);
            let wall_us = now.instant.0.wrapping_add(self.wall_offset_us);
            let into_interval_us = wall_us.checked_rem(self.interval.as_micros() as u64).unwrap_or(0);
            self.began_at = Instant(now.instant.0.saturating_sub(into_interval_us));
        }
    }

    fn deadline(&self, traffic: Traffic) -> Instant {
        match traffic {
            // In the first step it can still catch up with the others.
            Traffic::Write => self.step(if self.now < self.step(1) { 0 } else { STEPS }),
            Traffic::Request(Leg::BetweenCells) => self.step(0),
            Traffic::Request(Leg::WithinCell) => self.step_or_later(self.hops - 1),
            Traffic::Proposal => self.step_or_later(self.hops),
            Traffic::Ack(Leg::BetweenCells) => self.next(0),
            Traffic::Ack(Leg::WithinCell) => self.next(self.hops - 1),
            Traffic::DirectAck => self.step(QUIET_STEP - 1),
            Traffic::Answer => self.next(0).min(self.next(QUIET_STEP)),
            Traffic::EarlyAck => self.step(if self.now < self.step(QUIET_STEP) { 0 } else { STEPS }),
            Traffic::Background => self.step(QUIET_STEP),
        }
    }

    fn on_request(&mut self, from: NodeId) {
        if self.now < self.step(QUIET_STEP) {
            self.senders.on_request(from);
        }
    }

    fn awaits_requests_until(&self) -> Instant {
        if self.senders.any_awaited() { self.step(QUIET_STEP) } else { Instant(0) }
    }

    fn interval(&self) -> Duration {
        self.interval
    }

    /// While a burst arrives, there is nothing to do but wait for the rest of it.
    fn sleeps_until(&self) -> Instant {
        (1..=self.hops).map(|number| self.step(number)).find(|at| self.now < *at).unwrap_or_default()
    }
}
