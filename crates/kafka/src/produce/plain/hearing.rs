//! A clock that stands still while a connection is not read.
//!
//! Retries may lie in its socket meanwhile, so that time cannot count against their producer.

use std::time::Duration;

use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct Hearing {
    deaf_for: Duration,
    deaf_since: Option<Instant>,
}

impl Hearing {
    pub fn time(&self, now: Instant) -> Instant {
        self.deaf_since.unwrap_or(now) - self.deaf_for
    }

    pub fn stop(&mut self, now: Instant) {
        self.deaf_since.get_or_insert(now);
    }

    pub fn start(&mut self, now: Instant) {
        self.deaf_for += self.deaf_since.take().map_or(Duration::ZERO, |since| now - since);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_does_not_count_even_before_it_has_ended() {
        let (start, mut hearing) = (Instant::now(), Hearing::default());
        let at = |second| start + Duration::from_secs(second);
        hearing.stop(at(1));
        assert_eq!(hearing.time(at(6)), at(1));
        hearing.start(at(6));
        assert_eq!(hearing.time(at(7)), at(2));
    }
}
