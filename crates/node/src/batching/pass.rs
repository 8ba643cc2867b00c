//! One interval's way through a node's steps. It may still be under way when the next begins.

use std::ops::Range;

use tidelog_protocol::Instant;

use crate::message::Burst;

/// What a pass is waiting for, in the order of an interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Step {
    Reading,
    Relaying,
    Proposing,
    Logging,
    Over,
}

impl Step {
    pub fn next(self) -> Self {
        match self {
            Self::Reading => Self::Relaying,
            Self::Relaying => Self::Proposing,
            Self::Proposing => Self::Logging,
            Self::Logging | Self::Over => Self::Over,
        }
    }

    pub fn input(self) -> Option<Burst> {
        match self {
            Self::Relaying => Some(Burst::Relays),
            Self::Proposing => Some(Burst::Leaders),
            Self::Logging => Some(Burst::Followers),
            Self::Reading | Self::Over => None,
        }
    }

    pub fn most_beats(self) -> u32 {
        if matches!(self, Self::Relaying | Self::Proposing) { 2 } else { 1 }
    }
}

pub(super) struct Pass {
    /// Its interval, on the shared clock. The first of a new length is cut short.
    pub span_us: Range<u64>,
    pub step: Step,
    pub step_began_at: Instant,
    /// The steps before this have told peers of their ends.
    pub untold_step: Step,
    /// Until when each [`Burst`] would have been waited for.
    pub limits: [Instant; 3],
}

impl Pass {
    pub fn new(span_us: Range<u64>, step: Step, now: Instant) -> Self {
        Self { span_us, step, step_began_at: now, untold_step: step, limits: [Instant::NEVER; 3] }
    }

    /// Whether it has nothing left to do, and any burst that comes for it now is too late.
    pub fn is_past(&self, now: Instant) -> bool {
        self.untold_step == Step::Over && self.limits.iter().all(|at| now > *at || *at == Instant::NEVER)
    }
}
