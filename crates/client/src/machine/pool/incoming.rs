//! Records that have been submitted, and not yet given to their producers.
//!
//! A record's producer and queue are seldom in the cache. So records wait in one list until the pool is about to send,
//! and are then placed together: their misses overlap, and they are sent while they are still in the cache.

use tidelog_protocol::{marks, warm};

use super::producer::{Producer, StreamLookup};
use super::{LOOKAHEAD, Pool};

impl<T> Pool<T> {
    /// Call this before anything that must see all of a producer's records.
    pub(super) fn place_incoming(&mut self) {
        if self.incoming.is_empty() {
            return;
        }
        self.close_lot();
        let mut incoming = std::mem::take(&mut self.incoming);
        let mut rest = incoming.drain(..);
        while let count @ 1.. = rest.len().min(LOOKAHEAD) {
            self.queues.prefetch_free(count);
            rest.as_slice()[..count]
                .iter()
                .for_each(|record| self.producers[record.owner].prepare(record.hash));
            for record in rest.by_ref().take(count) {
                let handle = record.owner;
                if let StreamLookup::Unresolved(_) = self.producers[handle].lookup {
                    self.producers.look_up(handle, &mut self.endpoints);
                }
                if !self.pushed.is_empty() {
                    let (pushed, latest) = (&mut self.pushed, &mut self.latest_routes);
                    self.producers[handle].learn_pushed(pushed, latest, &mut self.queues);
                }
                self.producers[handle].place(record, &mut self.queues);
            }
        }
        drop(rest);
        self.incoming = incoming;
        if self.buffer.are_lots_sparse() {
            self.empty_lots();
        }
    }

    /// Keys are hashed first, if their stream is known, since a lot cannot be changed afterwards.
    fn close_lot(&mut self) {
        let lots = &mut self.buffer.lots;
        self.incoming.iter().for_each(|record| self.producers.prefetch(record.owner));
        warm(&lots.open);
        for record in &mut self.incoming {
            if let Some(target) = self.producers[record.owner].target() {
                record.set_hash(target.hash, &mut lots.open);
            }
        }
        lots.close(self.incoming.iter_mut().map(|record| &mut record.encoded));
    }

    fn empty_lots(&mut self) {
        marks::reached("pool moved waiting records out of their lots");
        let held = self.producers.iter_mut().flat_map(Producer::held_mut);
        self.queues.records_mut().chain(held).for_each(|record| record.encoded.move_out());
        self.buffer.lots.on_emptied();
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use tidelog_protocol::{Address, Instant, Random};

    use super::super::lots::Encoded;
    use super::*;
    use crate::machine::Endpoints;
    use crate::{PoolOptions, Write};

    #[test]
    fn a_few_records_that_wait_keep_their_bytes_and_little_else() {
        const LIMIT_BYTES: usize = 1 << 20;
        let endpoints = Endpoints::new([Address::from("a")], Random::seed_from_u64(1));
        let mut pool = Pool::new(endpoints, PoolOptions { buffer_bytes: LIMIT_BYTES, ..Default::default() });
        let (stuck, brief) = (pool.open("s"), pool.open("s"));
        for round in 0..=u8::MAX {
            pool.submit(Instant(0), stuck, (), Write::new("van", &[round])).unwrap();
            (0..50).for_each(|_| pool.submit(Instant(0), brief, (), Write::new("van", &[0; 1000])).unwrap());
            pool.reset(brief);
            while pool.next_outcome().is_some() {}

            let lots = pool.producers[stuck].held_mut().iter().map(|record| match &record.encoded {
                Encoded::Shared(lot, _) => lot.capacity(),
                _ => 0,
            });
            assert!(lots.sum::<usize>() < LIMIT_BYTES / 2);
        }
        assert!(pool.producers[stuck].held_mut().iter().map(|it| it.record().value[0]).eq(0..=u8::MAX));
    }
}
