//! Subscribers that are behind, waiting for their turn at the disk.
//!
//! Readers of open partitions go first. Readers of history take turns with what is left: a few reads at a
//! time, and while the node is taking writes, only so many in a second.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_protocol::{FastMap, Instant, Pace};

use super::subscriber::Key;

/// Reads in flight. History gets fewer, so that it never stands between a live reader and the disk.
const MAX_READS: usize = 16;
const MAX_HISTORY_READS: usize = 4;
/// What history gets of a node that is taking writes.
const HISTORY_BYTES_PER_S: u64 = 256 << 20;
const HISTORY_BURST_BYTES: u64 = 32 << 20;
/// A read costs about as much as sending this, however little it finds. Deep lineage is nearly all such reads.
const LEAST_BYTES_A_READ: u64 = 64 << 10;
/// A node that has committed nothing for this long has no writes to spare.
const QUIET_AFTER: Duration = Duration::from_millis(100);

pub(super) struct Reads {
    pub live: VecDeque<Key>,
    pub history: VecDeque<Key>,
    in_flight: FastMap<u64, (Key, Kind)>,
    pace: Pace,
    paced_until: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Live,
    History,
}

impl Default for Reads {
    fn default() -> Self {
        let (live, history, in_flight, paced_until) = Default::default();
        Self {
            live,
            history,
            in_flight,
            pace: Pace::new(HISTORY_BYTES_PER_S, HISTORY_BURST_BYTES),
            paced_until,
        }
    }
}

impl Reads {
    pub fn on_committed(&mut self, now: Instant) {
        self.paced_until = now + QUIET_AFTER;
    }

    /// Whose turn it is, if it is anyone's.
    pub fn next(&mut self, now: Instant) -> Option<(Key, Kind)> {
        if self.in_flight.len() < MAX_READS && !self.live.is_empty() {
            self.live.pop_front().map(|key| (key, Kind::Live))
        } else if self.history_due_at() <= now {
            self.history.pop_front().map(|key| (key, Kind::History))
        } else {
            None
        }
    }

    /// When a read of history may begin, unless one must end first.
    pub fn history_due_at(&self) -> Instant {
        if self.history.is_empty() || self.in_flight.len() >= MAX_HISTORY_READS {
            return Instant::NEVER;
        }
        self.pace.ready_at().min(self.paced_until)
    }

    pub fn begin(&mut self, ticket: u64, key: Key, kind: Kind) {
        self.in_flight.insert(ticket, (key, kind));
    }

    /// Says whom a read was for, if the ticket is one of these.
    pub fn end(&mut self, now: Instant, ticket: u64, bytes: usize) -> Option<Key> {
        let (key, kind) = self.in_flight.remove(&ticket)?;
        if kind == Kind::History && now < self.paced_until {
            self.pace.spend(now, LEAST_BYTES_A_READ.max(bytes as u64));
        }
        Some(key)
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::net::ConnId;
    use tidelog_protocol::wire::SubscriptionId;

    use super::*;

    /// How many of 100,000 small reads of history are done in a second, by a disk that takes no time.
    fn history_read_in_a_second(is_taking_writes: bool) -> usize {
        let mut reads = Reads::default();
        reads.history.extend((0..100_000).map(|n| (ConnId(1), SubscriptionId(n))));
        for now in (0..1000).map(|ms| Instant(0) + Duration::from_millis(ms)) {
            if is_taking_writes {
                reads.on_committed(now);
            }
            while let Some((key, kind)) = reads.next(now) {
                reads.begin(1, key, kind);
                reads.end(now, 1, 200);
            }
        }
        100_000 - reads.history.len()
    }

    #[test]
    fn history_is_held_back_only_for_writes() {
        assert_eq!(history_read_in_a_second(false), 100_000);
        let allowed = (HISTORY_BYTES_PER_S + HISTORY_BURST_BYTES) / LEAST_BYTES_A_READ;
        assert!(history_read_in_a_second(true).abs_diff(allowed as usize) < 20);
    }
}
