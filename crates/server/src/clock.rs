//! The machine's clocks, in the form that state machines take them.

use std::time::{Duration, SystemTime};

use tidelog_protocol::{Instant, Now};

#[derive(Clone)]
pub(crate) struct Clock {
    pub start: std::time::Instant,
}

impl Clock {
    pub fn new() -> Self {
        Self { start: std::time::Instant::now() }
    }

    /// The wall clock is read first, so a pause between the readings errs the same way as its rounding does.
    pub fn now(&self) -> Now {
        Now { wall: SystemTime::now().into(), instant: self.instant() }
    }

    pub fn instant(&self) -> Instant {
        Instant(0) + self.start.elapsed()
    }

    /// How long to sleep so as to wake at `deadline`. `None` is for ever.
    pub fn until(&self, deadline: Instant) -> Option<Duration> {
        (deadline != Instant::NEVER).then(|| deadline - self.instant())
    }
}
