//! The machine's clocks, in the form that state machines take them.

use std::time::{Duration, SystemTime};

use tidelog_protocol::{Instant, Now};

#[derive(Clone)]
pub(crate) struct Clock {
    start: std::time::Instant,
}

impl Clock {
    pub fn new() -> Self {
        Self { start: std::time::Instant::now() }
    }

    pub fn now(&self) -> Now {
        Now { instant: self.instant(), wall: SystemTime::now().into() }
    }

    pub fn instant(&self) -> Instant {
        Instant(0) + self.start.elapsed()
    }

    /// How long to sleep so as to wake at `deadline`. `None` is for ever.
    pub fn until(&self, deadline: Instant) -> Option<Duration> {
        (deadline != Instant::NEVER).then(|| deadline - self.instant())
    }
}
