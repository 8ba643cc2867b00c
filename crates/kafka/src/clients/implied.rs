//! Keeping idempotent librdkafka from taking one batch's ack for that of earlier ones.
//!
//! It would call those delivered without ever learning their offsets. So a batch that follows one which is to be retried is
//! told to come again too, though it is stored. They then come in their order, and each gets its offset.

use std::collections::BTreeMap;

use kafka_protocol::ResponseError;
use tidelog_client::Sequence;
use twox_hash::XxHash3_64;

/// To forget one only costs some offsets.
const MAX_REMEMBERED: usize = 1 << 14;

/// One connection's. For each topic's name, slot and producer, the batch that was last told to come again.
#[derive(Default)]
pub(crate) struct Implied(BTreeMap<(u64, u32, u64), Sequence>);

impl Implied {
    /// A batch is about to get this error, or an ack. Returns whether the ack must wait for its retry.
    pub fn withholds(
        &mut self,
        (topic, slot): (&str, u32),
        batch: Sequence,
        error: Option<ResponseError>,
    ) -> bool {
        let key = (XxHash3_64::oneshot(topic.as_bytes()), slot, batch.producer);
        let last = self.0.remove(&key).filter(|it| it.epoch == batch.epoch);
        let is_withheld = error.is_none() && last.is_some_and(|it| batch.is_past(it.first));
        if is_withheld || error.is_some_and(|it| it.is_retriable()) {
            if self.0.len() >= MAX_REMEMBERED {
                self.0.pop_first();
            }
            self.0.insert(key, batch);
        }
        is_withheld
    }
}
