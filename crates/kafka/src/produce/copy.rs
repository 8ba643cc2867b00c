//! Copying a producer's records to the batch that its slot is sent.

use kafka_protocol::ResponseError;
use tidelog_client::{SlotBatch, TooLarge};
use tidelog_protocol::{HeaderBuf, Record, max_key_bytes};

use super::key_seqs;
use crate::error::{Error, Result};
use crate::topic::Topic;

pub(super) fn copy(record: Record<'_>, topic: &Topic, ours: &mut SlotBatch) -> Result<()> {
    let mut spare = HeaderBuf::default();
    let record =
        if topic.has_key_seq_header { key_seqs::numbered(record, ours, &mut spare)? } else { record };
    ours.push(record).map_err(|TooLarge| too_large(&record))
}

pub(super) fn too_large(record: &Record<'_>) -> Error {
    // Told that a small batch is too large, Java's producer would split it and send it again for ever.
    let is_key = record.key.len() > max_key_bytes(record.key_seq);
    Error::new(if is_key { ResponseError::InvalidRecord } else { ResponseError::MessageTooLarge }, TooLarge)
}
