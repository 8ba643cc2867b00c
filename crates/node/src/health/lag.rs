//! Whether a peer is as good as down, though something comes from it now and then.
//!
//! A thin link is never silent for long, but what comes through is old. A link that flaps is lost by each peer at another
//! moment. Either way, what one node has seen is remembered for long enough that others will have seen it too, and they
//! can act together without waiting for the controller, which may be the very node that lags.

use tidelog_protocol::Instant;
use tidelog_protocol::timing::{BACKOFF, RECENT, REQUEST_TIMEOUT};

#[derive(Default)]
pub(super) struct Lag {
    until: Option<Instant>,
    /// The peer's latest heartbeats say that this node lags.
    pub accuses_me: bool,
    accused_at: Instant,
    next_word_at: Instant,
}

impl Lag {
    pub fn is_lagging(&self) -> bool {
        self.until.is_some()
    }

    /// One on the main connection may be older than an accusation that has taken the control connection.
    pub fn on_heartbeat(&mut self, now: Instant, accuses_me: bool) {
        if accuses_me {
            self.accused_at = now;
        }
        self.accuses_me = accuses_me || self.accuses_me && now - self.accused_at < REQUEST_TIMEOUT;
    }

    /// Whether it is time to tell the peer that it lags.
    pub fn take_word(&mut self, now: Instant) -> bool {
        let is_due = self.is_lagging() && now >= self.next_word_at;
        if is_due {
            self.next_word_at = now + BACKOFF;
        }
        is_due
    }

    /// Notes whether the peer `is_late` just now. Returns whether it has begun or ceased to lag.
    pub fn judge(&mut self, now: Instant, is_late: bool) -> bool {
        let until = if is_late { Some(now + RECENT) } else { self.until.filter(|until| now < *until) };
        std::mem::replace(&mut self.until, until).is_some() != self.is_lagging()
    }
}

/// Whether this node lags, by the word of the peers that it is at work with. It could not tell its own thin link from a
/// slow cluster, and one peer could not tell which end of a link is at fault.
pub(super) fn is_accused_by_most<'a>(peers: impl Iterator<Item = &'a Lag>) -> bool {
    let (all, accusers) =
        peers.fold((0, 0), |(all, accusers), it| (all + 1, accusers + u32::from(it.accuses_me)));
    accusers >= 2 && accusers > all / 2
}
