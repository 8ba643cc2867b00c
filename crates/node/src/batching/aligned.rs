//! A schedule in which a write waits once.
//!
//! Intervals begin at multiples of the wall clock. All entry nodes pass their clients' writes on at that moment, so
//! each later step gets its work in one burst, and waits only for that burst to arrive. Whatever comes late waits
//! for no more than one step. Clocks that disagree therefore cost packets, and nothing else.
//!
//! | step | what goes |
//! |---|---|
//! | 0 | clients are read and answered. Their writes and heartbeats leave, with the acks that wait for the same links |
//! | 1 | relays pass those on within their cells, again with acks. With one cell there is no such step |
//! | the next | leaders make one entry for each partition. They wait until the quiet step for the usual [senders](super::senders) |
//! | the one before the quiet step | the acks so far go back to their entry nodes |
//! | 3, the quiet step | most entries are saved, so background disk jobs start. Clients are read and answered again, which lets one that is redirected catch the next interval |
//!
//! An interval has five steps. But most of a lightly loaded node's work is done once in each interval, for each
//! connection and partition, so where there is [slack](super::slack) it is stretched by half. It then has ten shorter
//! steps, of which the fifth is the quiet one. Clients are also read two steps before its end, for the sake of redirects.

use std::time::Duration;

use tidelog_protocol::{Instant, NodeId, Now, PartitionId};

use super::senders::Senders;
use super::slack::Slack;
use super::{Leg, Schedule, Setting, Traffic};

/// How an interval is divided.
#[derive(Clone, Copy)]
struct Steps {
    count: u32,
    quiet: u32,
}

const USUAL: Steps = Steps { count: 5, quiet: 3 };
const STRETCHED: Steps = Steps { count: 10, quiet: 5 };
/// How many steps a redirected client has, to send its records again.
const REDIRECT_STEPS: u32 = 2;
/// The stretched interval, in quarters of a busy node's usual one.
const LONGEST_QUARTERS: u32 = 6;
/// In a larger cluster each step has packets for ten peers or more. Too short a step makes some late, and each late one
/// makes more, so the longest interval gives the shortest waits.
const MOST_NODES_AT_USUAL_INTERVAL: usize = 100;
/// How finely [`Now`] gives the wall clock.
const WALL_GRAIN_US: u64 = 1000;

pub(crate) struct Aligned {
    longest: Duration,
    /// So many busy connections call for the longest interval.
    full_connections: usize,
    interval: Duration,
    steps: Steps,
    hops: u32,
    now: Instant,
    began_at: Instant,
    step_after_last_turn: Instant,
    /// What the wall clock is ahead of the monotonic one, modulo 2^64.
    wall_offset_us: u64,
    senders: Senders,
    slack: Slack,
    /// It would stretch its interval if there were slack.
    is_stretchable: bool,
}

impl Aligned {
    pub fn new(longest: Duration, full_connections: usize) -> Self {
        let (interval, now, began_at, step_after_last_turn, senders, slack) = Default::default();
        Self {
            longest,
            full_connections,
            interval,
            steps: USUAL,
            hops: 1,
            now,
            began_at,
            step_after_last_turn,
            wall_offset_us: 0,
            senders,
            slack,
            is_stretchable: false,
        }
    }

    /// Intervals halve, so that nodes with different ones still send together. A node with few connections has little
    /// to gain, and serves each at once.
    fn begin_interval(&mut self, Setting { connections, nodes, hops, can_agree }: Setting) {
        self.hops = hops;
        self.senders.begin_interval();
        let is_called_for = |quarters: &u32| connections * 4 >= self.full_connections * *quarters as usize;
        let quarters = [4, 2, 1].into_iter().find(is_called_for).unwrap_or(0);
        // An ack that comes through a relay waits for a ride, and is always late.
        self.is_stretchable = quarters == 4 && hops == 1 && can_agree;
        let is_stretched = self.is_stretchable && self.slack.exists(self.now);
        (self.interval, self.steps) = if is_stretched {
            (self.longest, STRETCHED)
        } else if nodes > MOST_NODES_AT_USUAL_INTERVAL {
            (self.longest, USUAL)
        } else {
            (self.longest * quarters / LONGEST_QUARTERS, USUAL)
        };

        let wall_us = self.now.0.wrapping_add(self.wall_offset_us);
        let into_interval_us = wall_us.checked_rem(self.interval.as_micros() as u64).unwrap_or(0);
        self.began_at = Instant(self.now.0.saturating_sub(into_interval_us));
    }

    /// The wall clock is rounded down, so the highest offset is the truest, until the clock is set back.
    fn read_wall_clock(&mut self, now: Now) {
        let offset_us = (now.wall.0 * WALL_GRAIN_US).wrapping_sub(now.instant.0);
        if self.wall_offset_us.wrapping_sub(offset_us) >= WALL_GRAIN_US {
            self.wall_offset_us = offset_us;
        }
    }

    fn step(&self, number: u32) -> Instant {
        self.began_at + self.interval * number / self.steps.count
    }

    fn end(&self) -> Instant {
        self.began_at + self.interval
    }

    /// The same for what may come late. Each late burst causes more further on, so one goes in each step at most.
    fn step_or_later(&self, number: u32) -> Instant {
        self.step(number).max(self.step_after_last_turn)
    }

    /// The next time that this moment of the interval comes round.
    fn next(&self, moment: Instant) -> Instant {
        if self.now < moment { moment } else { moment + self.interval }
    }
}

impl Schedule for Aligned {
    fn advance(&mut self, now: Now, setting: Setting) {
        if now.instant > self.now {
            let mut steps = (1..=self.steps.count).map(|number| self.step(number));
            self.step_after_last_turn = steps.find(|at| self.now < *at).unwrap_or_default();
        }
        self.now = now.instant;
        self.read_wall_clock(now);
        if now.instant >= self.end() {
            self.begin_interval(setting);
        }
    }

    fn deadline(&self, traffic: Traffic) -> Instant {
        match traffic {
            // In the first step it can still catch up with the others.
            Traffic::Write => {
                if self.now < self.step(1) {
                    self.step(0)
                } else {
                    self.end()
                }
            }
            Traffic::Request(Leg::BetweenCells) => self.step(0),
            Traffic::Request(Leg::WithinCell) => self.step_or_later(self.hops - 1),
            Traffic::Proposal => self.step_or_later(self.hops),
            Traffic::Ack(Leg::BetweenCells) => self.end(),
            Traffic::Ack(Leg::WithinCell) => self.next(self.step(self.hops - 1)),
            Traffic::DirectAck => self.step(self.steps.quiet - 1),
            Traffic::Answer => {
                let last_read = self.step(self.steps.count - REDIRECT_STEPS);
                self.end().min(self.next(self.step(self.steps.quiet))).min(self.next(last_read))
            }
            Traffic::Background => self.step(self.steps.quiet),
        }
    }

    fn on_request(&mut self, from: NodeId) {
        if self.now < self.step(self.steps.quiet) {
            self.senders.on_request(from);
        }
    }

    fn on_writes_sent(&mut self, partition: PartitionId) {
        self.slack.on_sent(self.now, partition);
    }

    fn on_writes_saved(&mut self, partition: PartitionId) {
        self.slack.on_saved(self.now, partition, self.step(self.steps.quiet) - self.began_at);
    }

    fn finds_no_slack(&mut self) -> bool {
        self.slack.finds_none(self.now) && self.is_stretchable && !self.interval.is_zero()
    }

    fn on_no_slack(&mut self) {
        self.slack.on_none_found(self.now);
    }

    fn awaits_requests_until(&self) -> Instant {
        if self.senders.any_awaited() { self.step(self.steps.quiet) } else { Instant(0) }
    }

    fn interval(&self) -> Duration {
        self.interval
    }

    /// While a burst arrives, there is nothing to do but wait for the rest of it.
    fn sleeps_until(&self) -> Instant {
        (1..=self.hops).map(|number| self.step(number)).find(|at| self.now < *at).unwrap_or_default()
    }
}
