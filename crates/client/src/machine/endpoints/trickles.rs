//! How long a reader waits for a page on a congested connection, while it has another holder to try.
//!
//! A holder's thin link looks just like the client's own, and only another holder can show which it is. If it is the
//! client's, each try throws away what had arrived of a page. So after two in vain it stays where it is.

use tidelog_protocol::Instant;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::timing::{IDLE_TIMEOUT, REQUEST_TIMEOUT};

const MAX_VAIN_TRIES: u8 = 2;

#[derive(Debug, Default)]
pub(super) struct Trickles {
    vain_tries: u8,
    tried_at: Instant,
    /// It is closed when the connections are next tended, so that all who read there hear of that.
    pub left: Option<ConnId>,
}

impl Trickles {
    /// When to leave a holder that has owed a page `since` then.
    pub fn leave_at(&self, since: Instant) -> Instant {
        if self.vain_tries < MAX_VAIN_TRIES { since + REQUEST_TIMEOUT } else { Instant::NEVER }
    }

    /// Tries that were in vain say nothing once the client's link has long been free.
    pub fn forget_if_free(&mut self, now: Instant, congested_until: Instant) {
        if now >= congested_until.max(self.tried_at) + IDLE_TIMEOUT {
            self.vain_tries = 0;
        }
    }

    /// Says whether it is left, as only one is in a turn.
    pub fn leave(&mut self, now: Instant, conn: ConnId) -> bool {
        let is_first = self.left.is_none();
        if is_first {
            (self.vain_tries, self.tried_at, self.left) =
                (self.vain_tries.saturating_add(1), now, Some(conn));
        }
        is_first
    }

    /// The page that was waited for has come from the next holder, whose connection was last `congested_at` then.
    pub fn on_page(&mut self, congested_at: Instant) {
        if congested_at <= self.tried_at {
            self.vain_tries = 0;
        }
    }
}
