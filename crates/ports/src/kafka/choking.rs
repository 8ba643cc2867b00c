//! When a node whose links are choked sends its Kafka clients away.
//!
//! They may come back, since other nodes may still name this one, or all nodes' links may be as full. Each time they send again
//! what they had in flight, so the times get further apart.

use std::time::Duration;

use tidelog_protocol::timing::{ACK_TIMEOUT, CONNECT_TIMEOUT, IDLE_TIMEOUT};
use tokio::time::Instant;

#[derive(Debug, Default)]
pub(crate) struct Choking {
    since: Option<Instant>,
    /// When they may next be sent away, and how long after the last time that is.
    next: Option<(Instant, Duration)>,
}

impl Choking {
    /// Says whether it is time to.
    pub fn on_turn(&mut self, now: Instant, is_choked: bool) -> bool {
        self.since = is_choked.then(|| self.since.unwrap_or(now));
        let is_due = self.since.is_some_and(|since| now - since >= ACK_TIMEOUT)
            && self.next.is_none_or(|(at, _)| now >= at);
        if is_due {
            let last = self.next.filter(|(at, _)| now - *at < IDLE_TIMEOUT);
            let pause = last.map_or(CONNECT_TIMEOUT, |(_, pause)| IDLE_TIMEOUT.min(pause * 2));
            self.next = Some((now + pause, pause));
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sent_away_at_ms(is_choked: impl Fn(u64) -> bool) -> Vec<u64> {
        let (mut choking, start) = (Choking::default(), Instant::now());
        let turns = (0..60_000).step_by(50);
        turns.filter(|ms| choking.on_turn(start + Duration::from_millis(*ms), is_choked(*ms))).collect()
    }

    #[test]
    fn clients_are_sent_away_ever_less_often_and_never_for_a_hiccup() {
        assert_eq!(sent_away_at_ms(|_| true), [250, 1750, 4750, 10_750, 22_750, 46_750]);
        assert_eq!(sent_away_at_ms(|ms| ms % 50_000 < 2000), [250, 1750, 50_250, 51_750]);
        assert_eq!(sent_away_at_ms(|ms| ms % 1000 < 200), [0; 0]);
    }
}
