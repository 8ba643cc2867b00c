//! How many partitions a stream should have.
//!
//! The count follows the load closely for as long as the load keeps going the same way. To start, or to
//! turn round, it needs a difference that is wide, significant, and lasting. So a ramp is tracked without lag,
//! and a steady load changes nothing. A fall is then followed with a delay, so that a burst finds the
//! partitions of the last one.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_protocol::{Autoscale, Instant};

use super::stall::StallWatch;

/// The total is averaged over about this many records, or [`LONGEST_WINDOW_S`] if that is sooner.
const TOTAL_RECORDS: f64 = 400.0;
const LONGEST_WINDOW_S: f64 = 5.0;
/// How many standard deviations make a difference significant.
pub(super) const SURE: f64 = 3.0;
/// The count starts to move once it is off by this part of itself, and [`SLACK`] partitions more.
const DEAD_BAND: f64 = 0.2;
const SLACK: f64 = 0.35;
/// Producers that were stalled send their backlog at once. That is not yet a rise in load.
const PATIENCE_TO_GROW: Duration = Duration::from_millis(750);
/// A stream that is new, or new to this controller, keeps its partitions while its producers start.
const WARM_UP: Duration = Duration::from_secs(8);
/// A count that has not had to move for this long has come to rest.
const MOMENTUM: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(super) struct Trend {
    watched_since: Instant,
    /// The stream's load, in units.
    total: f64,
    records_per_s: f64,
    window_s: f64,
    motion: Motion,
    /// Until then, what it saves has too lately been less than what is offered.
    held_back_until: Instant,
    stalls: StallWatch,
    /// Recent counts that were wanted, each with the last time that it was. They fall from front to back.
    peaks: VecDeque<(usize, Instant)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Way {
    Up,
    Down,
}

#[derive(Clone, Copy, Debug, Default)]
struct Motion {
    /// Which way the count last moved, and when.
    moved: Option<(Way, Instant)>,
    /// Which way it has been outside the dead band, and since when.
    skewed: Option<(Way, Instant)>,
}

impl Trend {
    pub fn new(now: Instant) -> Self {
        let (total, records_per_s, window_s, motion, held_back_until, stalls, peaks) = Default::default();
        Self { watched_since: now, total, records_per_s, window_s, motion, held_back_until, stalls, peaks }
    }

    pub fn observe(&mut self, total: f64, records_per_s: f64, elapsed_s: f64) {
        let enough_s = LONGEST_WINDOW_S.min(TOTAL_RECORDS / self.records_per_s.max(1.0));
        self.window_s = enough_s.min(self.window_s + elapsed_s);
        let weight = (elapsed_s / self.window_s).min(1.0);
        self.total += weight * (total - self.total);
        self.records_per_s += weight * (records_per_s - self.records_per_s);
        self.stalls.observe(self.total, SURE * self.noise(self.total, self.window_s), elapsed_s);
    }

    /// Whether what is being saved says nothing, just now, of what is being offered.
    pub fn is_stalled(&self) -> bool {
        self.stalls.is_stalled()
    }

    pub fn total(&self) -> f64 {
        self.total
    }

    /// How many records a second make one unit.
    pub fn records_per_unit(&self) -> f64 {
        if self.total > f64::EPSILON { self.records_per_s / self.total } else { f64::INFINITY }
    }

    pub fn is_warm(&self, now: Instant) -> bool {
        now - self.watched_since >= WARM_UP
    }

    /// Whether its writers have been left alone for as long as a fall in load takes to be noticed. They `are_held_back` now, or not.
    pub fn has_flowed_freely(&mut self, now: Instant, are_held_back: bool) -> bool {
        if are_held_back {
            self.held_back_until = now + Autoscale::MIN_MERGE_DELAY;
        }
        now >= self.held_back_until
    }

    /// The standard deviation of `units`, averaged over `window_s`, if records arrive at random.
    pub fn noise(&self, units: f64, window_s: f64) -> f64 {
        // An exponential average rests on twice its window, and the reports behind it add half a second.
        (units / (self.records_per_unit() * (2.0 * window_s + 0.5))).sqrt()
    }

    /// How many partitions to have instead of `count`, when `load` units could be spread over them.
    pub fn steer(&mut self, now: Instant, count: usize, load: f64) -> usize {
        let margin = SURE * self.noise(load, self.window_s);
        let (least, most, have) = (load - margin, load + margin, count as f64);
        let band = DEAD_BAND * have + SLACK;
        let skew = if least > have + band {
            Some(Way::Up)
        } else {
            (most < have - band && self.is_warm(now)).then_some(Way::Down)
        };
        let Motion { moved, skewed } = &mut self.motion;
        *skewed = skew.map(|way| skewed.filter(|(old, _)| *old == way).unwrap_or((way, now)));
        let way = match *skewed {
            Some((Way::Up, since)) if now - since >= PATIENCE_TO_GROW => Some(Way::Up),
            Some((Way::Down, since)) if now - since >= Autoscale::MIN_MERGE_DELAY => Some(Way::Down),
            _ => moved.filter(|(_, at)| now - *at < MOMENTUM).map(|(way, _)| way),
        };
        let wanted = match way {
            Some(Way::Up) => count.max(least.round() as usize),
            Some(Way::Down) => count.min(most.round() as usize),
            None => count,
        };
        if wanted != count {
            *moved = way.map(|way| (way, now));
        }
        wanted
    }

    /// The most partitions that have been wanted in the last `window`, which ends with `wanted` now.
    pub fn peak(&mut self, now: Instant, wanted: usize, window: Duration) -> usize {
        self.peaks.retain(|(count, at)| *count > wanted && now - *at < window);
        self.peaks.push_back((wanted, now));
        self.peaks[0].0
    }
}
