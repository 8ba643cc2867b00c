//! How long a write quota may have held one connection's requests, and what it has lent them.

use std::time::Duration;

use tidelog_protocol::timing::RETRY;
use tokio::time::Instant;

/// As many requests as clients have in flight before they can hear of a pause.
const MOST_LOANS: u8 = 5;

/// One connection's.
#[derive(Default)]
pub(crate) struct Account {
    /// For how long its present request may have lain unread, or else its next.
    lag: Duration,
    /// When its present request began to be read.
    read_at: Option<Instant>,
    last_wait: Duration,
    /// Where in the line its last request was, if that was refused.
    pub place: Option<u64>,
    /// How many, and when all will be paid.
    loans: Option<(u8, Instant)>,
}

impl Account {
    /// A request begins to arrive, after the connection has been `idle`.
    pub fn on_request(&mut self, now: Instant, idle: Duration) {
        self.on_silence(idle);
        self.read_at = Some(now);
    }

    /// The most that its client can have waited for the present request.
    pub fn age(&self, now: Instant) -> Duration {
        self.lag + self.read_at.map_or(Duration::ZERO, |at| now - at)
    }

    /// The present request waits no longer.
    pub fn on_judged(&mut self, now: Instant) {
        self.last_wait = self.age(now) - self.lag;
        self.lag += self.last_wait;
    }

    /// The present request has been begun. Unless another `is_behind` it, its wait has held none up.
    pub fn on_begun(&mut self, is_behind: bool) {
        let wait = std::mem::take(&mut self.last_wait);
        if !is_behind {
            self.on_silence(wait);
        }
        self.read_at = None;
    }

    /// A short gap may be only the network's.
    fn on_silence(&mut self, gap: Duration) {
        self.lag = if gap < RETRY { self.lag.saturating_sub(gap) } else { Duration::ZERO };
    }

    pub fn may_borrow(&self, now: Instant) -> bool {
        self.unpaid_loans(now) < MOST_LOANS
    }

    /// `debt` is its credential's, with this loan.
    pub fn on_loan(&mut self, now: Instant, debt: Duration) {
        self.loans = Some((self.unpaid_loans(now) + 1, now + debt));
    }

    fn unpaid_loans(&self, now: Instant) -> u8 {
        self.loans.filter(|(_, paid_at)| now < *paid_at).map_or(0, |(count, _)| count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WAIT: Duration = Duration::from_secs(10);

    #[test]
    fn a_wait_ages_only_the_requests_that_lie_behind_it() {
        for (is_behind, age) in [(true, WAIT), (false, Duration::ZERO)] {
            let (mut account, start) = (Account::default(), Instant::now());
            account.on_request(start, Duration::ZERO);
            account.on_judged(start + WAIT);
            account.on_begun(is_behind);
            account.on_request(start + WAIT, Duration::ZERO);
            assert_eq!(account.age(start + WAIT), age);
        }
    }

    #[test]
    fn a_connection_that_does_not_pause_borrows_no_more_until_its_loans_are_paid() {
        let (mut account, start) = (Account::default(), Instant::now());
        for _ in 0..MOST_LOANS {
            assert!(account.may_borrow(start));
            account.on_loan(start, WAIT);
        }
        assert!(!account.may_borrow(start + WAIT / 2) && account.may_borrow(start + WAIT));
    }
}
