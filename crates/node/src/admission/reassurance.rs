//! Telling a client that the node is alive, while its bytes wait unread.
//!
//! A node pushes back by leaving sockets unread, and a client's ping waits there too. A client that took the silence for
//! a death would dial again, and so make more work. So the node speaks unasked, and says how long it may now stay silent.
//! That time grows with the number of clients that wait, which bounds what these words cost. In a crowd it also grows with
//! the time that the client has waited, or a slow node would spend on words what it needs for reading.

use std::time::Duration;

use tidelog_protocol::timing::{BUSY_FOR, RETRY};
use tidelog_protocol::wire::NodeFrame;
use tidelog_protocol::{Instant, marks};

/// With this much silence for each client that waits, a node sends at most 4,000 words a second.
const SILENCE_A_CLIENT: Duration = Duration::from_micros(250);
/// Long waits stretch that up to this, which is 500 words a second.
const MOST_SILENCE_A_CLIENT: Duration = Duration::from_millis(2);

/// When one client is next told that the node is busy. Whoever reads the sockets keeps one for each connection.
#[derive(Clone, Copy, Debug)]
pub struct Reassurance {
    /// `NEVER` while nothing of the client's waits.
    due: Instant,
    /// The client expects nothing before this.
    excused_until: Instant,
    /// When it was first told, since it was last served.
    told_at: Option<Instant>,
}

impl Default for Reassurance {
    fn default() -> Self {
        Self { due: Instant::NEVER, excused_until: Instant(0), told_at: None }
    }
}

impl Reassurance {
    /// How often to look over the clients that wait. One is told only if it is found twice, so a node that keeps up tells none.
    pub const EVERY: Duration = RETRY;

    /// The node has caught up with the client.
    pub fn on_served(&mut self) {
        (self.due, self.told_at) = (Instant::NEVER, None);
    }

    /// The client has bytes that are unread, or a frame that is unfinished, and so many clients are `waiting` in all.
    /// Gives the frame to send it, if one is due.
    pub fn on_waiting(&mut self, now: Instant, waiting: usize) -> Option<NodeFrame> {
        self.due = self.due.min(self.excused_until.max(now + Self::EVERY));
        (now >= self.due).then(|| {
            marks::reached("node told a client that it was busy");
            let (waited, waiting) = (now - *self.told_at.get_or_insert(now), waiting as u32);
            let silence = waited.clamp(SILENCE_A_CLIENT * waiting, MOST_SILENCE_A_CLIENT * waiting);
            let silence = silence.clamp(*BUSY_FOR.start(), *BUSY_FOR.end());
            (self.due, self.excused_until) = (now + silence, now + silence);
            NodeFrame::Busy(silence)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::at;

    /// The times of the words in 3 s, for a client that always has more to say and is read so often.
    fn words(read_every_ms: u64, waiting: usize) -> Vec<u64> {
        let mut client = Reassurance::default();
        let is_told = |ms: &u64| {
            if ms.is_multiple_of(read_every_ms) {
                client.on_served();
            }
            client.on_waiting(at(*ms), waiting).is_some()
        };
        (0..3000).filter(is_told).collect()
    }

    #[test]
    fn a_client_that_is_read_in_time_is_told_nothing() {
        assert_eq!(words(40, 5000), [0; 0]);
    }

    #[test]
    fn words_thin_out_as_more_clients_wait_even_if_they_are_read_in_between() {
        assert_eq!(words(3000, 1).len(), 15);
        assert_eq!(words(3000, 4000), [50, 1050, 2050]);
        assert_eq!(words(500, 4000), [50, 1050, 2050]);
        assert_eq!(words(3000, 1_000_000), [50, 2050]);
    }

    #[test]
    fn in_a_crowd_they_also_thin_out_as_a_wait_goes_on() {
        assert_eq!(words(3000, 400), [50, 250, 450, 850, 1650, 2450]);
        assert_eq!(words(1000, 400)[..6], [50, 250, 450, 850, 1650, 1850]);
    }
}
