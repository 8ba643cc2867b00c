//! The one clock of a run, as each process reads it, and the phases laid out along it.

use std::time::Duration;

use rustix::time::{ClockId, Timespec, clock_gettime};

use crate::workload::Workload;

/// A moment, counted from when the coordinator began the run, or a length of time.
pub type Micros = u64;

pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;

pub fn micros(seconds: f64) -> Micros {
    (seconds * 1e6).round() as Micros
}

pub fn seconds(micros: Micros) -> f64 {
    micros as f64 / 1e6
}

pub fn millis(micros: Micros) -> f64 {
    micros as f64 / 1e3
}

/// This machine's monotonic clock, which all its processes share.
pub fn machine_ns() -> i64 {
    nanos(clock_gettime(ClockId::Monotonic))
}

/// The CPU time that this process has used.
pub fn cpu_time() -> Micros {
    nanos(clock_gettime(ClockId::ProcessCPUTime)) as u64 / 1_000
}

fn nanos(time: Timespec) -> i64 {
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// What [`machine_ns`] said when the run began.
    pub epoch_ns: i64,
}

impl Clock {
    pub fn now_ns(self) -> u64 {
        (machine_ns() - self.epoch_ns).max(0) as u64
    }

    pub fn now(self) -> Micros {
        self.now_ns() / 1_000
    }

    pub fn sleep_until(self, moment: Micros) -> tokio::time::Sleep {
        tokio::time::sleep(Duration::from_micros(moment.saturating_sub(self.now())))
    }
}

/// When each phase begins and ends. Until the load has a start there are no phases.
#[derive(Clone, Debug)]
pub struct Timetable {
    edges: Vec<Micros>,
}

impl Timetable {
    pub fn new(workload: &Workload, start: Micros) -> Self {
        let ends = workload.phases.iter().scan(start, |end, phase| {
            *end += micros(phase.seconds);
            Some(*end)
        });
        Self { edges: std::iter::once(start).chain(ends).collect() }
    }

    pub fn start(&self) -> Micros {
        self.edges[0]
    }

    pub fn end(&self) -> Micros {
        self.edges[self.edges.len() - 1]
    }

    /// The start of each phase, and the end of the last.
    pub fn edges(&self) -> &[Micros] {
        &self.edges
    }

    /// The moment that lies so many seconds after the start.
    pub fn after(&self, seconds: f64) -> Micros {
        self.start().saturating_add(micros(seconds))
    }

    /// The other way round from [`after`](Self::after).
    pub fn elapsed_s(&self, moment: Micros) -> f64 {
        seconds(moment.saturating_sub(self.start()))
    }

    /// The phase that `moment` lies in. The last one includes its end.
    #[inline]
    pub fn phase_at(&self, moment: Micros) -> Option<usize> {
        let starts = &self.edges[..self.edges.len() - 1];
        // This is asked several times for each record, and nearly always has the same answer, which a branch can foresee.
        starts.iter().rposition(|start| *start <= moment).filter(|_| moment <= self.end())
    }
}

impl Default for Timetable {
    fn default() -> Self {
        Self { edges: vec![Micros::MAX] }
    }
}
