//! How long the oldest record that waits for a pool's window has done so.
//!
//! Records carry serials and no times. So while any waits, the newest serial is noted a few times a second.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_protocol::Instant;
use tidelog_protocol::timing::ACK_TIMEOUT;

/// It tells no longer waits apart than so many notes span.
const MOST_NOTES: usize = 32;

#[derive(Debug, Default)]
pub(super) struct Lateness {
    /// By each time, the record with that serial had been submitted, and it has yet to be sent. The oldest is first.
    notes: VecDeque<(Instant, u64)>,
}

impl Lateness {
    pub fn observe(&mut self, now: Instant, oldest_waiting: Option<u64>, newest: u64) {
        let Some(oldest) = oldest_waiting else { return self.notes.clear() };
        while self.notes.pop_front_if(|(_, serial)| *serial < oldest).is_some() {}
        if self.notes.back().is_none_or(|(at, _)| now - *at >= ACK_TIMEOUT) {
            if self.notes.len() == MOST_NOTES {
                self.notes.pop_front();
            }
            self.notes.push_back((now, newest));
        }
    }

    pub fn at(&self, now: Instant) -> Duration {
        self.notes.front().map_or(Duration::ZERO, |(at, _)| now - *at)
    }
}

#[test]
fn it_follows_the_oldest_record_that_waits_up_to_a_limit() {
    let (mut lateness, at) = (Lateness::default(), |ms| Instant(0) + Duration::from_millis(ms));
    // A record comes in each millisecond.
    let mut after = |until: std::ops::RangeInclusive<u64>, oldest| {
        until.clone().for_each(|ms| lateness.observe(at(ms), oldest, ms));
        lateness.at(at(*until.end())).as_millis()
    };
    assert_eq!(after(0..=2000, Some(0)), 2000);
    assert_eq!(after(2000..=2000, Some(1500)), 500);
    assert_eq!(after(2000..=60_000, Some(1500)), 7750);
    assert_eq!(after(60_000..=60_000, None), 0);
}
