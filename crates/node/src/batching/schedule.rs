//! A schedule in which a write waits once.
//!
//! Intervals begin at multiples of [a clock that the nodes share](super::clock). All entry nodes pass their clients'
//! writes on at that moment, so each later step gets its work in one burst, and ends as soon as [all of that](super::bursts)
//! has come. Timers only bound the wait for a peer that is late. Their unit is a *beat*, which is a fifth of the usual interval,
//! and a wait for peers gets at least a beat and a *hop*: the time that their bursts usually take to come.
//!
//! | what goes | when | at the latest |
//! |---|---|---|
//! | clients' writes and heartbeats, with the acks that wait for the same links | the clients have been read | after a beat |
//! | the same, from relays to their own cells | the other cells' bursts have ended | after two more |
//! | one entry for each partition | this cell's bursts have ended | after two more |
//! | one write to the log | the other leaders' bursts have ended | after one more |
//! | acks to entry nodes, and commit notices | the entries made here are committed | a beat after the first |
//! | acks to clients | the interval's writes are saved | at 3/5 of the interval, or at its end if that client is owed more. After an interval, while passes overlap |
//! | background disk jobs, and a second read of the clients | at 3/5 of the interval | |
//!
//! What comes after its step has ended goes at the next beat, or in overload with the next interval. An interval begins on time, whatever steps the earlier ones' [passes](Pass) are in.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_protocol::wire::Timetable;
use tidelog_protocol::{Instant, NodeId, Now};

use super::Leg;
use super::bursts::{Receivers, Senders};
use super::clock::SharedClock;
use super::pass::{Pass, Step};
use super::saving::PassTimer;
use super::stretch::Stretch;
use crate::Config;
use crate::message::{Burst, BurstEnd};

const BEATS: u32 = 5;
const QUIET_FIFTHS: u32 = 3;
/// In a larger cluster each step has packets for ten peers or more. Too short a step makes some late, and each late one
/// makes more, so an interval that is half as long again gives shorter waits.
const MOST_NODES_AT_USUAL_INTERVAL: usize = 100;
/// Peers that are further away than this are not worth waiting for.
const LONGEST_HOP: Duration = Duration::from_millis(5);
/// Each burst moves the hop so far towards its own time, so that settles at the median.
const HOP_NUDGE: Duration = Duration::from_micros(25);

/// What the schedule has to suit.
#[derive(Clone, Copy, Debug)]
pub(super) struct Setting {
    /// How many the node serves.
    pub connections: usize,
    /// The cluster's.
    pub nodes: usize,
    /// The most that a request crosses.
    pub hops: u32,
    /// The node has left its clients' sockets unread until the interval's start.
    pub polls_clients: bool,
}

pub(super) struct Schedule {
    usual: Duration,
    /// So many busy connections call for the usual interval.
    full_connections: usize,
    clock: SharedClock,
    /// The latest time that a peer has given since the last turn.
    heard_us: Option<u64>,
    stretch: Stretch,
    /// Most of the cluster's loops are full.
    is_overloaded: bool,
    now: Instant,
    interval: Duration,
    beat: Duration,
    hop: Duration,
    /// Oldest first, and none is in a later step than those before it. The last is the current interval's.
    passes: VecDeque<Pass>,
    beat_after_last_turn: Instant,
    /// Writes that are read in this interval's first step go with it.
    takes_writes: bool,
    /// No peer has said that its own interval ends at another time than this one.
    is_in_step: bool,
    pub timer: PassTimer,
    /// Writes have lately taken longer than an interval to be saved.
    passes_overlap: bool,
    /// These have one element for each [`Burst`].
    senders: [Senders; 3],
    receivers: [Receivers; 3],
}

impl Schedule {
    pub fn new(config: &Config, now: Now) -> Self {
        Self {
            usual: config.batch_interval,
            full_connections: config.connections_for_batching,
            clock: SharedClock::new(now),
            heard_us: None,
            stretch: Stretch::new(config.batch_interval, config.batch_budget)
                .down_to(config.least_batch_interval),
            is_overloaded: false,
            now: now.instant,
            interval: Duration::ZERO,
            beat: Duration::ZERO,
            hop: Duration::ZERO,
            passes: [Pass::new(0..0, Step::Over, now.instant)].into(),
            beat_after_last_turn: Instant(0),
            takes_writes: false,
            is_in_step: false,
            timer: PassTimer::default(),
            passes_overlap: false,
            senders: Default::default(),
            receivers: Default::default(),
        }
    }

    fn current(&self) -> &Pass {
        self.passes.back().expect("the current interval's pass is kept")
    }

    pub fn advance(&mut self, now: Instant, setting: impl FnOnce() -> Setting) {
        if now > self.now {
            self.beat_after_last_turn = self.next_beat();
        }
        self.now = now;
        if self.interval.is_zero() || now >= self.ends_at() {
            self.begin_interval(setting());
        }
    }

    /// Call this with a time that was read after the turn's frames. An earlier one would take a peer's clock to be ahead.
    pub fn catch_up(&mut self, now: Instant) {
        self.heard_us.take().into_iter().for_each(|heard_us| self.clock.catch_up(now, heard_us));
    }

    fn begin_interval(&mut self, setting: Setting) {
        let (reading_us, was_batching) = (self.clock.reading_at(self.now), !self.interval.is_zero());
        (self.interval, self.beat) = self.lengths_for(setting);
        let Some(into_interval_us) = reading_us.checked_rem(self.interval.as_micros() as u64) else {
            self.passes.clear();
            self.passes.push_back(Pass::new(reading_us..reading_us, Step::Over, self.now));
            (self.interval, self.passes_overlap) = (Duration::ZERO, false);
            if was_batching {
                (self.timer, self.senders) = Default::default();
            }
            return self.stretch.decline();
        };
        let (aligned_us, ended_us) = (reading_us - into_interval_us, self.current().span_us.end);
        let follows_on = was_batching && aligned_us <= ended_us;
        let began_us = if follows_on { ended_us } else { aligned_us };
        let pass = self.timer.begin_interval(self.clock.instant_of(began_us));
        // One that overruns has mostly waited for a reshard or a late peer, and a shorter interval would not have helped it.
        let (has_overrun, pass) = (pass > self.interval, pass.min(self.interval.max(self.usual)));
        let is_busy = self.has_promised();
        if is_busy {
            // Behind relays acks wait for rides, so passes cannot be timed. Nor does each node hear every wish.
            self.stretch.on_pass(pass, setting.hops == 1 && setting.connections >= self.full_connections);
        } else {
            self.stretch.decline();
        }
        if !(follows_on || is_busy && was_batching) {
            self.receivers = Default::default();
        }
        while self.passes.pop_front_if(|it| it.is_past(self.now)).is_some() {}
        let span_us = began_us..aligned_us.wrapping_add(self.interval.as_micros() as u64);
        self.passes.push_back(Pass::new(span_us, Step::Reading, self.now));
        self.takes_writes = setting.polls_clients || self.now < self.began_at() + self.beat;
        (self.is_in_step, self.passes_overlap) = (is_busy, is_busy && has_overrun);
        self.senders.iter_mut().for_each(Senders::begin_interval);
    }

    /// The interval and the beat. Intervals halve, so that nodes with different ones still send together. A node with few
    /// connections has little to gain, and serves each at once.
    fn lengths_for(&mut self, Setting { connections, nodes, .. }: Setting) -> (Duration, Duration) {
        if nodes > MOST_NODES_AT_USUAL_INTERVAL {
            return (self.usual * 3 / 2, self.usual * 3 / 2 / BEATS);
        }
        let divisor =
            [1, 2, 4].into_iter().find(|divisor| connections * *divisor as usize >= self.full_connections);
        let Some(divisor) = divisor else { return (Duration::ZERO, Duration::ZERO) };
        let [interval, needed] = self.stretch.agreed(self.now, self.usual / divisor);
        let may_wait = needed <= self.interval && self.may_put_off(interval);
        self.is_overloaded = self.stretch.is_overload(needed);
        // A full loop's steps take longer, so its peers must wait longer for them.
        (if may_wait { self.interval } else { interval }, needed.max(interval.min(self.usual)) / BEATS)
    }

    /// Whether a change to the `wanted` interval should wait for an interval that ends near a multiple of that. One that is cut
    /// short costs a pass, and pools hear of it too late to send for it.
    fn may_put_off(&self, wanted: Duration) -> bool {
        let cut = self.current().span_us.end.checked_rem(wanted.as_micros() as u64).unwrap_or(0);
        let cut = Duration::from_micros(cut);
        self.is_in_step && wanted.abs_diff(self.interval) <= self.usual / 4 && cut > self.usual / 8
    }

    /// Ends a step that has nothing more to wait for, and says which that was. All that clients had sent by
    /// `clients_read_at` has been read.
    pub fn end_step(&mut self, clients_read_at: Instant) -> Option<Step> {
        let (place, _) = self.leading_passes().find(|(_, pass)| {
            pass.step == Step::Reading && clients_read_at >= self.clock.instant_of(pass.span_us.start)
                || self.now >= self.deadline(pass)
        })?;
        let pass = &mut self.passes[place];
        let ended = pass.step;
        (pass.step, pass.step_began_at) = (ended.next(), self.now);
        ended.input().inspect(|burst| self.senders[*burst as usize].stop_waiting(pass.span_us.start));
        if let Some(burst) = pass.step.input() {
            pass.limits[burst as usize] =
                self.now + (self.beat * pass.step.most_beats()).max(self.beat + self.hop);
        }
        Some(ended)
    }

    /// The first pass in each step, with its place. The others wait behind those.
    fn leading_passes(&self) -> impl Iterator<Item = (usize, &Pass)> {
        let mut ahead = Step::Over;
        self.passes.iter().enumerate().filter(move |(_, it)| std::mem::replace(&mut ahead, it.step) > it.step)
    }

    /// When a pass's step ends, unless more bursts do first.
    fn deadline(&self, pass: &Pass) -> Instant {
        let Some(burst) = pass.step.input() else { return pass.step_began_at + self.beat };
        let senders = &self.senders[burst as usize];
        if senders.are_awaited(pass.span_us.start) {
            return pass.limits[burst as usize];
        }
        // A second write to the log costs far less than a second entry.
        let is_in_doubt = pass.step != Step::Logging && senders.expects_others();
        pass.step_began_at + if is_in_doubt { self.beat } else { Duration::ZERO }
    }

    /// When the next step ends, unless more bursts do first.
    pub fn step_ends_at(&self) -> Instant {
        self.leading_passes().map(|(_, pass)| self.deadline(pass)).min().unwrap_or(Instant::NEVER)
    }

    /// Whether every pass has.
    pub fn has_ended(&self, step: Step) -> bool {
        self.current().step > step
    }

    /// Whether some pass has sent its writes, and waits for the other leaders' entries or soon will.
    pub fn expects_entries(&self) -> bool {
        self.passes.iter().any(|it| (Step::Relaying..Step::Over).contains(&it.step))
    }

    pub fn on_burst_end(&mut self, from: NodeId, end: BurstEnd) {
        let sent_us = end.began_us.wrapping_add(end.sent_after_us.into());
        self.heard_us = self.heard_us.max(Some(sent_us));
        if self.interval.is_zero() {
            return;
        }
        self.hop = match self.now - self.clock.instant_of(sent_us) > self.hop {
            true => LONGEST_HOP.min(self.hop + HOP_NUDGE),
            false => self.hop.saturating_sub(HOP_NUDGE),
        };
        self.stretch.on_heard(self.now, from, end.wish);
        let span_us = self.current().span_us.clone();
        if let Some(after_us) = end.again_after_us.filter(|_| span_us.contains(&end.began_us)) {
            self.is_in_step &= end.began_us.wrapping_add(after_us.into()) == span_us.end;
        }
        // A peer that is always too late, as one in a far zone may be, is not waited for.
        let is_its_pass = |it: &&Pass| it.span_us.start == end.began_us;
        let is_in_time = end.began_us > span_us.start
            || self
                .passes
                .iter()
                .find(is_its_pass)
                .is_some_and(|it| self.now <= it.limits[end.burst as usize]);
        let again_after_us = end.again_after_us.filter(|_| is_in_time);
        let next_us = again_after_us.map(|after_us| end.began_us.wrapping_add(after_us.into()));
        self.senders[end.burst as usize].on_ended(from, end.began_us, next_us);
    }

    /// Something of this kind has been queued for a peer. It is part of a burst unless the last has been ended.
    pub fn on_sent(&mut self, to: NodeId, burst: Burst) {
        if self.current().untold_step.next().input().is_some_and(|untold| untold as usize <= burst as usize) {
            self.receivers[burst as usize].on_sent(to);
        }
    }

    /// Calls `tell` with the ends of the bursts whose steps are over. Call it once those steps' messages are queued.
    pub fn end_bursts(&mut self, mut tell: impl FnMut(NodeId, BurstEnd)) {
        for Pass { span_us, step, untold_step, .. } in &mut self.passes {
            while untold_step < step {
                *untold_step = untold_step.next();
                let Some(burst) = untold_step.input() else { break };
                let after_us = |reading_us: u64| reading_us.wrapping_sub(span_us.start) as u32;
                self.receivers[burst as usize].end_burst(|to, is_promised| {
                    let end = BurstEnd {
                        burst,
                        began_us: span_us.start,
                        sent_after_us: after_us(self.clock.reading_at(self.now)),
                        again_after_us: is_promised.then(|| after_us(span_us.end)),
                        wish: self.stretch.own(),
                    };
                    tell(to, end);
                });
            }
        }
    }

    pub fn on_turn_ended(&mut self, took: Duration) {
        self.stretch.on_turn_ended(took);
    }

    /// So many batches are still `owed` an ack. Says whether an earlier interval's have just had their last.
    pub fn follow_acks(&mut self, owed: usize, has_committed_all: bool) -> bool {
        let unproposed = self.passes.iter().find(|it| it.step <= Step::Proposing);
        let held_up = unproposed.or((!has_committed_all).then(|| self.current()));
        let from = held_up.map_or(Instant::NEVER, |it| self.clock.instant_of(it.span_us.start));
        self.timer.follow(self.now, owed, from)
    }

    /// When it needs a turn for its own sake.
    pub fn wake_at(&self) -> Instant {
        self.step_ends_at().min(if self.has_promised() { self.ends_at() } else { Instant::NEVER })
    }

    /// Whether it is busy enough for peers to wait for its bursts.
    pub fn has_promised(&self) -> bool {
        !self.interval.is_zero() && self.receivers.iter().any(Receivers::has_promised)
    }
}

/// When things that are ready now should go. Each time may be in the past.
impl Schedule {
    /// How often traffic goes, or zero if it goes at once.
    pub fn interval(&self) -> Duration {
        self.interval
    }

    pub fn beat(&self) -> Duration {
        self.beat
    }

    pub fn timetable(&self) -> Option<Timetable> {
        (!self.interval.is_zero()).then(|| Timetable {
            read_in_us: (self.ends_at() - self.now).as_micros() as u32,
            interval_us: self.interval.as_micros() as u32,
        })
    }

    /// For a write from one of this node's own clients.
    pub fn write_due(&self) -> Instant {
        if self.current().step == Step::Reading && self.takes_writes { self.now } else { self.ends_at() }
    }

    /// For what leaves as `step` ends. Whoever holds it must let it go then, and so need not wait for this.
    ///
    /// Each late burst causes more further on, so what is late shares the next beat. In overload it waits for the next interval.
    pub fn due_with(&self, step: Step) -> Instant {
        match self.has_ended(step) {
            _ if self.interval.is_zero() => self.now,
            true if self.beat_after_last_turn < self.ends_at() && !self.is_overloaded => {
                self.beat_after_last_turn
            }
            _ => self.ends_at() + self.beat * 3 + self.hop * 2,
        }
    }

    /// For a write to the log that has been held `since` then.
    pub fn log_due(&self, since: Instant) -> Instant {
        since + self.beat + self.hop
    }

    /// For an ack that waits for a ride with the next requests on its link.
    pub fn ride_due(&self, leg: Leg) -> Instant {
        self.ends_at() + if leg == Leg::WithinCell { self.beat * 3 } else { Duration::ZERO }
    }

    /// For an answer to one of this node's own clients.
    pub fn answer_due(&self) -> Instant {
        if self.passes_overlap { self.now + self.interval } else { self.next_quiet_or_end() }
    }

    fn next_quiet_or_end(&self) -> Instant {
        if self.now < self.quiet_at() { self.quiet_at() } else { self.ends_at() }
    }

    /// For the next read of busy clients.
    pub fn read_due(&self) -> Instant {
        if self.current().step == Step::Reading { self.began_at() } else { self.next_quiet_or_end() }
    }

    /// Most of the interval's entries are saved by then.
    pub fn quiet_at(&self) -> Instant {
        self.began_at() + (self.ends_at() - self.began_at()) * QUIET_FIFTHS / BEATS
    }

    pub fn next_beat(&self) -> Instant {
        let into_beat_us =
            ((self.now - self.began_at()).as_micros() as u64).checked_rem(self.beat.as_micros() as u64);
        into_beat_us.map_or(self.now, |into_us| self.ends_at().min(Instant(self.now.0 - into_us) + self.beat))
    }

    pub fn ends_at(&self) -> Instant {
        self.clock.instant_of(self.current().span_us.end)
    }

    fn began_at(&self) -> Instant {
        self.clock.instant_of(self.current().span_us.start)
    }
}
