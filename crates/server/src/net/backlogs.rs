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
    /// Only those whose last write left something.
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

    /// Some client's backlog has changed.
    pub fn replace(&mut self, before: usize, bytes: usize) {
        self.bytes = self.bytes + bytes - before;
    }

    /// A client's socket has taken `sent_bytes`, and has left the rest.
    pub fn on_sent(&mut self, conn: ConnId, sent_bytes: usize, bytes: usize) {
        if bytes == 0 {
            return self.forget(conn);
        }
        let backlog =
            self.by_conn.entry(conn).or_insert(Backlog { bytes, since: self.now, shrank_at: self.now });
        backlog.bytes = bytes;
        if sent_bytes > 0 {
            backlog.shrank_at = self.now;
        }
    }

    /// A client has taken all that it was offered, or has gone.
    pub fn forget(&mut self, conn: ConnId) {
        self.by_conn.remove(&conn);
    }

    /// One backlog may have grown by `uncounted_bytes` since it was counted.
    pub fn pressure(&self, uncounted_bytes: usize) -> Pressure {
        Pressure::of(self.bytes + uncounted_bytes, self.limit_bytes)
    }

    /// Whom to close when they are full. Those that take nothing may keep a quarter of the memory, and with those that
    /// are slow three quarters. The slow that began first are kept, so that on any link somebody finishes.
    ///
    /// Before that they only make others' pages small, so they are given much longer.
    pub fn to_shed(&self) -> Vec<ConnId> {
        let (stalled_after, slow_after) = match self.pressure(0) {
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
        backlogs.replace(0, 10 * 1020);
        (0..10).for_each(|conn| backlogs.on_sent(ConnId(conn), 0, 1020));
        for second in 1..=seconds {
            backlogs.now = backlogs.now + Duration::from_secs(1);
            backlogs.replace(taking as usize, 0);
            (0..taking).for_each(|conn| backlogs.on_sent(ConnId(conn), 1, 1020 - second));
        }
        assert_eq!(backlogs.pressure(0), Pressure::Full);
        backlogs.to_shed().into_iter().map(|conn| conn.0).collect()
    }

    #[test]
    fn readers_that_are_gone_do_not_keep_pages_small_for_ever() {
        let mut backlogs = Backlogs::new(10_000);
        backlogs.replace(0, 6 * 1000);
        (0..6).for_each(|conn| backlogs.on_sent(ConnId(conn), 0, 1000));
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
