//! What an idempotent producer is told when its slot lacks earlier batches of its own.
//!
//! Usually those are still on their way, or will be sent again. Given Kafka's `OUT_OF_ORDER_SEQUENCE_NUMBER` then,
//! librdkafka raises its epoch and sends again what may be stored. So it is given an error that it only retries. But a
//! batch that was refused for good leaves a gap that nothing will fill, and only a new epoch gets past that.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Instant;

use kafka_protocol::ResponseError::{self, NotEnoughReplicas, OutOfOrderSequenceNumber};
use tidelog_protocol::timing::IDLE_TIMEOUT;

use crate::lock;

/// A producer that has been forgotten gets past its gap when its records time out.
const MAX_PRODUCERS: usize = 4096;

/// When each producer last had a batch refused. With several in flight, the gaps last into its next few epochs.
#[derive(Debug, Default)]
pub(crate) struct Gaps(Mutex<BTreeMap<u64, Instant>>);

impl Gaps {
    pub fn on_refused(&self, producer: u64) {
        let mut refused_at = lock(&self.0);
        if refused_at.len() >= MAX_PRODUCERS {
            refused_at.pop_first();
        }
        refused_at.insert(producer, Instant::now());
    }

    pub fn error_for(&self, producer: u64) -> ResponseError {
        let is_lasting = lock(&self.0).get(&producer).is_some_and(|at| at.elapsed() < IDLE_TIMEOUT);
        if is_lasting { OutOfOrderSequenceNumber } else { NotEnoughReplicas }
    }
}
