//! Subscribers that are behind, waiting for their turn at the disk.
//!
//! Live readers go first. History gets one round of a few reads in each turn of the node, and no rate is
//! set for it. A write therefore waits for one round at most. And turns lengthen as live work grows, so
//! history has the whole of an idle node and next to nothing of a full one.

use std::collections::{BTreeSet, VecDeque};

use tidelog_protocol::FastMap;

use super::subscriber::Key;

/// Reads in flight.
const MAX_LIVE_READS: usize = 16;
const MAX_HISTORY_READS: usize = 4;
/// These wait for the object store, which has limits of its own, and take no turn at the disk.
const MAX_RELEASED_READS: usize = 4096;

#[derive(Default)]
pub(super) struct Reads {
    pub live: VecDeque<Key>,
    pub history: VecDeque<Key>,
    pub released: VecDeque<Key>,
    live_in_flight: FastMap<u64, Key>,
    history_in_flight: FastMap<u64, Key>,
    released_in_flight: FastMap<u64, Key>,
}

impl Reads {
    /// Starts the reads whose turn it is. `start` gives a ticket, unless the subscriber has gone.
    pub fn start(&mut self, mut start: impl FnMut(Key) -> Option<u64>) {
        for (waiting, in_flight, limit) in [
            (&mut self.live, &mut self.live_in_flight, MAX_LIVE_READS),
            (&mut self.history, &mut self.history_in_flight, MAX_HISTORY_READS),
            (&mut self.released, &mut self.released_in_flight, MAX_RELEASED_READS),
        ] {
            while let Some(key) = waiting.pop_front_if(|_| in_flight.len() < limit) {
                in_flight.extend(start(key).map(|ticket| (ticket, key)));
            }
        }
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
    use tidelog_protocol::net::ConnId;
    use tidelog_protocol::wire::SubscriptionId;

    use super::*;

    #[test]
    fn history_gets_a_few_reads_at_a_time_and_takes_none_from_live_readers() {
        let keys = |conn| (0..100).map(move |n| (ConnId(conn), SubscriptionId(n)));
        let (mut reads, mut tickets) = (Reads::default(), 0..);
        reads.history.extend(keys(1));
        reads.start(|_| tickets.next());
        reads.live.extend(keys(2));
        reads.start(|_| tickets.next());
        assert_eq!((reads.history.len(), reads.live.len()), (100 - MAX_HISTORY_READS, 100 - MAX_LIVE_READS));

        assert_eq!(reads.end(0), keys(1).next());
        reads.start(|_| tickets.next());
        assert_eq!((reads.history.len(), reads.live.len()), (99 - MAX_HISTORY_READS, 100 - MAX_LIVE_READS));
    }
}
