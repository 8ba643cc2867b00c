//! Subscribers that are behind, waiting for their turn at the disk.
//!
//! Live readers, which lag by a moment, have reads of their own. All others read history, whether or not their partition is
//! open. They share a few reads by stream and then by connection, at a [pace](HistoryPace) that leaves writes their time.

use std::collections::{BTreeSet, VecDeque};

use tidelog_flow::ByStream;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::{FastMap, Instant, StreamId};

use super::history::HistoryPace;
use super::subscriber::Key;
use super::throttled::Throttled;

/// Reads in flight.
const MAX_LIVE_READS: usize = 16;
const MAX_HISTORY_READS: usize = 4;
/// These wait for the object store, which has limits of its own, and take no turn at the disk.
const MAX_RELEASED_READS: usize = 4096;
/// What a read counts for in the fair queue. Its size is not known until it is over.
pub(super) const READ_BYTES: usize = 64 << 10;

/// Where a read waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Live,
    History(Option<StreamId>),
    Released,
}

#[derive(Default)]
pub(super) struct Reads {
    pub live: VecDeque<Key>,
    pub history: ByStream<Option<StreamId>, ConnId, Key>,
    released: VecDeque<Key>,
    pub throttled: Throttled,
    pub pace: HistoryPace,
    live_in_flight: FastMap<u64, Key>,
    history_in_flight: FastMap<u64, Key>,
    released_in_flight: FastMap<u64, Key>,
}

impl Reads {
    pub fn push(&mut self, kind: Kind, key: Key) {
        match kind {
            Kind::Live => self.live.push_back(key),
            Kind::History(stream) => self.history.push((stream, key.0), READ_BYTES, key),
            Kind::Released => self.released.push_back(key),
        }
    }

    /// Starts the reads whose turn it is. `start` gives a ticket, unless the subscriber has gone.
    pub fn start(&mut self, now: Instant, mut start: impl FnMut(Key) -> Option<u64>) {
        for (waiting, in_flight, limit) in [
            (&mut self.live, &mut self.live_in_flight, MAX_LIVE_READS),
            (&mut self.released, &mut self.released_in_flight, MAX_RELEASED_READS),
        ] {
            while let Some(key) = waiting.pop_front_if(|_| in_flight.len() < limit) {
                in_flight.extend(start(key).map(|ticket| (ticket, key)));
            }
        }
        self.pace.advance(now);
        while self.wake_at() <= now
            && let Some(key) = self.history.pop()
        {
            if let Some(ticket) = start(key) {
                self.history_in_flight.insert(ticket, key);
                self.pace.on_read_begun();
            }
        }
    }

    /// When a read may begin that waits only for the pace.
    pub fn wake_at(&self) -> Instant {
        let has_room = !self.history.is_empty() && self.history_in_flight.len() < MAX_HISTORY_READS;
        if has_room { self.pace.ready_at() } else { Instant::NEVER }
    }

    /// Ends the reads of the object store whose subscribers have gone, and gives their tickets.
    pub fn abandon(&mut self, has_gone: impl Fn(&Key) -> bool) -> BTreeSet<u64> {
        self.released_in_flight.extract_if(|_, key| has_gone(key)).map(|(ticket, _)| ticket).collect()
    }

    /// Says whom a read was for, if the ticket is one of these.
    pub fn end(&mut self, ticket: u64) -> Option<Key> {
        let mut kinds =
            [&mut self.live_in_flight, &mut self.history_in_flight, &mut self.released_in_flight].into_iter();
        kinds.find_map(|in_flight| in_flight.remove(&ticket))
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::wire::SubscriptionId;

    use super::*;

    #[test]
    fn history_gets_a_few_reads_at_a_time_and_takes_none_from_live_readers() {
        let keys = |conn| (0..100).map(move |n| (ConnId(conn), SubscriptionId(n)));
        let (mut reads, mut tickets, now) = (Reads::default(), 0.., Instant(0));
        keys(1).for_each(|key| reads.push(Kind::History(None), key));
        reads.start(now, |_| tickets.next());
        reads.live.extend(keys(2));
        reads.start(now, |_| tickets.next());
        assert_eq!((reads.history.len(), reads.live.len()), (100 - MAX_HISTORY_READS, 100 - MAX_LIVE_READS));

        assert_eq!(reads.end(0), keys(1).next());
        reads.start(now, |_| tickets.next());
        assert_eq!((reads.history.len(), reads.live.len()), (99 - MAX_HISTORY_READS, 100 - MAX_LIVE_READS));
    }
}
