//! Confirming that a transactional batch was sent after its producer's latest abort.
//!
//! Its gateway judges whether it was held on its way from the client. But any copy of it can also be held inside the cluster, until
//! its transaction has aborted and the next has begun. So a slot stores no such batch unless it names the latest abort, and only this
//! queue gives it that name: while the batch is unsettled, and has only just come. No copy can then outlive the next abort.

use std::time::Duration;

use tidelog_protocol::timing::ACK_TIMEOUT;
use tidelog_protocol::wire::Caution;
use tidelog_protocol::{FastMap, Instant, marks};

use super::{AppendError, Outcomes, Queue};

/// The producer of a batch that has been here for longer may have given it up, and must send it again itself.
const LONGEST_STAY: Duration = ACK_TIMEOUT.saturating_mul(2);
/// To forget one only has a batch confirmed or contested again.
const MAX_REMEMBERED: usize = 1024;

/// For each producer, the abort that its connection has got past without its gateway's knowledge.
#[derive(Debug, Default)]
pub(super) struct PassedAborts(FastMap<u64, Passed>);

#[derive(Clone, Copy, Debug)]
struct Passed {
    connection: u32,
    /// What the gateway names instead. Once it names another, it knows better.
    outdated: Option<u32>,
    abort: u64,
}

impl PassedAborts {
    /// A connection keeps its batches in order, so all that follow a confirmed one were sent after the same abort.
    pub fn applied_to(&self, producer: u64, caution: Caution) -> Caution {
        let passed = self.0.get(&producer).filter(|it| it.covers(caution));
        passed.map_or(caution, |it| caution.sent_after(it.abort))
    }
}

impl Passed {
    fn covers(&self, caution: Caution) -> bool {
        caution.is_transactional
            && caution.connection != 0
            && (caution.connection, caution.request) == (self.connection, self.outdated)
    }
}

impl<T> Queue<T> {
    /// The slot would store this batch if it named `abort`.
    pub fn on_unconfirmed(&mut self, now: Instant, serial: u32, abort: u64, outcomes: &mut Outcomes<T>) {
        let Some(batch) = self.get(serial) else { return };
        if self.follows_another(batch) {
            return self.pause_and_probe(now);
        }
        if now > batch.queued_at + LONGEST_STAY {
            marks::reached("a batch was held inside the cluster until after an abort");
            self.settle(serial, Err(AppendError::Contested), outcomes);
            return;
        }
        marks::reached("a batch was confirmed to follow an abort");
        let (producer, caution) = (batch.sequence.producer, batch.caution);
        let passed = Passed { connection: caution.connection, outdated: caution.request, abort };
        let mut own = self.pending.iter_mut().flatten().filter(|it| it.sequence.producer == producer);
        own.next().expect("it is its producer's first").caution = caution.sent_after(abort);
        own.filter(|it| passed.covers(it.caution)).for_each(|it| it.caution = it.caution.sent_after(abort));

        let remembered = &mut self.passed_aborts.0;
        // If the batch had its abort from here, the gateway still names the one before that.
        let earlier = remembered.get(&producer).filter(|it| {
            it.connection == caution.connection && caution.was_sent_after(it.abort) == Some(true)
        });
        let outdated = earlier.map_or(passed.outdated, |it| it.outdated);
        if remembered.len() >= MAX_REMEMBERED {
            remembered.clear();
        }
        remembered.insert(producer, Passed { outdated, ..passed });
        self.pause_and_probe(now);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use tidelog_protocol::wire::Sequence;
    use tidelog_protocol::{KeyHash, Partitioner, Slots, StreamId};

    use super::super::{Holes, Place, SlotBatch};
    use super::*;

    struct Gateway(Queue<u32>, Outcomes<u32>);

    impl Gateway {
        fn new() -> Self {
            let outcomes = Outcomes { answers: VecDeque::new(), held_bytes: 0, holes: Holes::default() };
            Self(Queue::new(StreamId(1), Place::new("invoices", 0), KeyHash(0), 7), outcomes)
        }

        fn push(&mut self, first: u32, connection: u32, abort: u64) {
            let mut batch = SlotBatch::new(Slots::new(1, Partitioner::Murmur2).unwrap(), 0).unwrap();
            batch.caution =
                Caution { is_transactional: true, connection, ..Caution::default() }.sent_after(abort);
            let sequence = Sequence { producer: 9, epoch: 0, first };
            self.0.push(first, (batch, Some(sequence)), Instant::NEVER, &mut self.1);
        }

        /// The abort that each batch of a new round names.
        fn send(&mut self) -> Vec<u32> {
            self.0.begin_round();
            std::iter::from_fn(|| self.0.next_to_send(Instant(0))?.0.caution.request).collect()
        }
    }

    #[test]
    fn a_confirmed_abort_holds_for_the_later_batches_of_its_connection_until_the_gateway_names_another() {
        let mut gateway = Gateway::new();
        [(0, 1), (1, 1), (2, 2)]
            .into_iter()
            .for_each(|(first, connection)| gateway.push(first, connection, 0));
        gateway.0.on_unconfirmed(Instant(0), 1, 40, &mut gateway.1);
        assert_eq!(gateway.send(), [0, 0, 0], "the batch before it may be from before the abort");
        gateway.0.on_unconfirmed(Instant(0), 0, 40, &mut gateway.1);
        gateway.push(3, 1, 0);
        assert_eq!(gateway.send(), [40, 40, 0, 40]);
        gateway.0.on_unconfirmed(Instant(0), 0, 50, &mut gateway.1);
        gateway.push(4, 1, 0);
        gateway.push(5, 1, 60);
        assert_eq!(gateway.send(), [50, 50, 0, 50, 50, 60]);
    }

    #[test]
    fn a_batch_that_has_waited_in_the_cluster_is_left_to_its_producer() {
        let mut gateway = Gateway::new();
        gateway.push(0, 1, 0);
        gateway.0.on_unconfirmed(Instant(0) + Duration::from_secs(1), 0, 40, &mut gateway.1);
        assert_eq!(gateway.1.answers, [(0, Err(AppendError::Contested))]);
        gateway.push(0, 1, 0);
        assert_eq!(gateway.send(), [0]);
    }
}
