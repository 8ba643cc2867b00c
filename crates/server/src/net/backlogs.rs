//! What all clients together have yet to take, and who is to blame when that is too much.
//!
//! Readers are fed according to the [`Pressure`], so a full link closes nobody. But a client that takes nothing would
//! keep its part of the memory for ever, and enough of them would stop all other readers.

use std::time::Duration;

use tidelog_protocol::net::{ConnId, Pressure};
use tidelog_protocol::timing::{IDLE_TIMEOUT, RECENT};
use tidelog_protocol::{FastMap, Instant};

/// With the outboxes full, a client is slow if it has not emptied its own in this time.
const SLOW_AFTER: Duration = Duration::from_secs(10);

pub(super) struct Backlogs {
    pub limit_bytes: usize,
    bytes: usize,
    /// Only those that are not empty.
    by_conn: FastMap<ConnId, Backlog>,
    pub now: Instant,
}

struct Backlog {
    bytes: usize,
    since: Instant,
    shrank_at: Instant,
}

impl Backlogs {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, bytes: 0, by_conn: FastMap::default(), now: Instant(0) }
    }

    pub fn set(&mut self, conn: ConnId, bytes: usize) {
        let before = if bytes == 0 {
            self.by_conn.remove(&conn).map_or(0, |it| it.bytes)
        } else {
            let backlog = self.by_conn.entry(conn).or_insert(Backlog {
                bytes: 0,
                since: self.now,
                shrank_at: self.now,
            });
            if bytes < backlog.bytes {
                backlog.shrank_at = self.now;
            }
            std::mem::replace(&mut backlog.bytes, bytes)
        };
        self.bytes = self.bytes + bytes - before;
    }

    /// `latest` is a connection whose backlog may have changed since it was set, and what that is now.
    pub fn pressure(&self, latest: Option<(ConnId, usize)>) -> Pressure {
        let (before, bytes) =
            latest.map_or((0, 0), |(conn, bytes)| (self.by_conn.get(&conn).map_or(0, |it| it.bytes), bytes));
        Pressure::of(self.bytes + bytes - before, self.limit_bytes)
    }

    /// Whom to close when they are full. Those that take nothing may keep a quarter of the memory, and with those that
    /// are slow three quarters. The slow that began first are kept, so that on any link somebody finishes.
    ///
    /// Before that they only make others' pages small, so they are given much longer.
    pub fn to_shed(&self) -> Vec<ConnId> {
        let (stalled_after, slow_after) = match self.pressure(None) {
            Pressure::Low => return Vec::new(),
            Pressure::High => (IDLE_TIMEOUT, Duration::MAX),
            Pressure::Full | Pressure::Overfull => (RECENT, SLOW_AFTER),
        };
        let is_stalled = |it: &Backlog| self.now - it.shrank_at >= stalled_after;
        let mut late: Vec<_> = self
            .by_conn
            .iter()
            .filter(|(_, it)| is_stalled(it) || self.now - it.since >= slow_after)
            .collect();
        late.sort_unstable_by_key(|(conn, it)| (is_stalled(it), it.since, **conn));
        let (mut late_bytes, mut stalled_bytes, mut shed) = (0, 0, Vec::new());
        for (conn, backlog) in late {
            late_bytes += backlog.bytes;
            stalled_bytes += if is_stalled(backlog) { backlog.bytes } else { 0 };
            if late_bytes > self.limit_bytes / 4 * 3 || stalled_bytes > self.limit_bytes / 4 {
                shed.push(*conn);
            }
        }
        shed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten connections have a tenth of the memory each. The first `taking` take a byte each second.
    fn shed_after(seconds: usize, taking: u64) -> Vec<u64> {
        let mut backlogs = Backlogs::new(10_000);
        (0..10).for_each(|conn| backlogs.set(ConnId(conn), 1020));
        for second in 1..=seconds {
            backlogs.now = backlogs.now + Duration::from_secs(1);
            (0..taking).for_each(|conn| backlogs.set(ConnId(conn), 1020 - second));
        }
        assert_eq!(backlogs.pressure(None), Pressure::Full);
        backlogs.to_shed().into_iter().map(|conn| conn.0).collect()
    }

    #[test]
    fn readers_that_are_gone_do_not_keep_pages_small_for_ever() {
        let mut backlogs = Backlogs::new(10_000);
        (0..6).for_each(|conn| backlogs.set(ConnId(conn), 1000));
        let shed = [SLOW_AFTER, IDLE_TIMEOUT].map(|time| {
            backlogs.now = Instant(0) + time;
            backlogs.to_shed().len()
        });
        assert_eq!(shed, [0, 4]);
    }

    #[test]
    fn only_those_that_keep_others_out_are_closed() {
        assert_eq!([shed_after(2, 0), shed_after(9, 10), shed_after(9, 8)], [[0_u64; 0]; 3]);
        assert_eq!(shed_after(3, 5), [7, 8, 9]);
        assert_eq!(shed_after(10, 10), [7, 8, 9]);
    }
}
