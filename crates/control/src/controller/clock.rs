//! The time of day, as far as the nodes agree on it. Any one of their clocks may be wrong, the controller's too.
//!
//! Retention deletes by the difference of two readings. So a seal is dated by the latest time that it may be, and
//! its age is judged by the earliest. With three clocks both are the median. With two, there is no telling which
//! is right, and history is kept the longer.

use tidelog_protocol::timing::CLOCK_SKEW;
use tidelog_protocol::{Instant, Now, TimeOfDay, Timestamp};

/// The last reading that had enough witnesses. It runs on from there by the monotonic clock.
#[derive(Debug, Default)]
pub(super) struct Clock(Option<(Instant, TimeOfDay)>);

impl Clock {
    /// Takes what some nodes' clocks showed, and when, if there are at least `fewest` of them.
    pub fn set(&mut self, now: Instant, shown: impl Iterator<Item = (Timestamp, Instant)>, fewest: usize) {
        let mut times: Vec<_> = shown.map(|(time, at)| time + (now - at)).collect();
        if times.len() < fewest.max(1) {
            return;
        }
        times.sort_unstable();
        let (earliest, latest) = (times[(times.len() - 1) / 2], times[times.len() / 2]);
        self.0 = Some((now, TimeOfDay { earliest, latest }));
    }

    /// Until it is, nothing may be sealed or deleted by what it says.
    pub fn is_set(&self) -> bool {
        self.0.is_some()
    }

    /// There is none while half of the clocks are far from the other half.
    pub fn agreed(&self, now: Now) -> Option<Timestamp> {
        let TimeOfDay { earliest, latest } = self.read(now);
        (self.is_set() && latest - earliest <= CLOCK_SKEW).then_some(latest)
    }

    /// The controller's own clock stands in until this one [is set](Self::is_set).
    pub fn read(&self, now: Now) -> TimeOfDay {
        let own = (now.instant, TimeOfDay { earliest: now.wall, latest: now.wall });
        let (at, then) = self.0.unwrap_or(own);
        then + (now.instant - at)
    }
}
