//! Records that have been submitted, and not yet given to their producers.
//!
//! A record's producer and queue are seldom in the cache. So records wait in one list until the pool is about to send,
//! and are then placed together: their misses overlap, and they are sent while they are still in the cache.

use smallvec::SmallVec;
use tidelog_protocol::prefetch;

use super::producer::StreamLookup;
use super::{LOOKAHEAD, Pool};

impl<T> Pool<T> {
    /// Call this before anything that must see all of a producer's records.
    pub(super) fn place_incoming(&mut self) {
        let mut incoming = std::mem::take(&mut self.incoming);
        let (mut rest, mut lot) = (incoming.drain(..), SmallVec::<[_; LOOKAHEAD]>::new());
        while rest.len() > 0 {
            lot.extend(rest.by_ref().take(LOOKAHEAD).inspect(|(handle, record)| {
                self.producers.prefetch(*handle);
                prefetch(record.encoded());
            }));
            self.queues.prefetch_free(lot.len());
            lot.iter_mut().for_each(|(handle, record)| self.producers[*handle].prepare(record));
            self.queues.prefetch_spare_lists(lot.len());
            for (handle, record) in lot.drain(..) {
                if let StreamLookup::Unresolved(_) = self.producers[handle].lookup {
                    self.producers.look_up(handle, &mut self.endpoints);
                }
                self.producers[handle].place(record, &mut self.queues);
            }
        }
        drop(rest);
        self.incoming = incoming;
    }
}
