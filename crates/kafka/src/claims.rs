//! Letting a producer put a key in another slot than the topic's partitioner does.
//!
//! Native producers always follow that partitioner. So the slot that the key belongs in is claimed first, which shuts
//! them out of it, and is refused if they have written there already.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Instant;

use futures_util::future::join_all;
use kafka_protocol::ResponseError;
use tidelog_client::{AppendError, SlotClaim, SlotWriter};
use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::{Partitioner, StreamId};

use crate::error::{Error, Result};
use crate::topic::Topic;
use crate::{PATIENCE, lock};

/// With more topics than this in use, some are claimed again.
const MAX_TOPICS: usize = 256;

#[derive(Default)]
pub(crate) struct Claims(Mutex<BTreeMap<StreamId, Known>>);

#[derive(Default)]
struct Known {
    granted: BTreeSet<u32>,
    /// When the cluster last said that it keeps no claims.
    not_kept_at: Option<Instant>,
    /// The last try timed out. A connection reads nothing while it waits, so the next must not take as long.
    is_stalled: bool,
}

impl Claims {
    /// Makes sure that the keys which belong in these slots may be put in others.
    pub async fn make(&self, writer: &SlotWriter, topic: &Topic, slots: &BTreeSet<u32>) -> Result<()> {
        let (wanted, timeout) = self.with(topic, |known| {
            let is_in_vain = known.not_kept_at.is_some_and(|at| at.elapsed() < REQUEST_TIMEOUT);
            let wanted = slots.iter().filter(|slot| !is_in_vain && !known.granted.contains(slot));
            (Vec::from_iter(wanted.copied()), if known.is_stalled { REQUEST_TIMEOUT } else { PATIENCE })
        });
        if wanted.is_empty() {
            return Ok(());
        }
        let answers = join_all(wanted.iter().map(|slot| writer.claim(&topic.stream, *slot, timeout))).await;
        self.with(topic, |known| {
            known.is_stalled = answers.contains(&Err(AppendError::TimedOut));
            for (slot, answer) in wanted.into_iter().zip(&answers) {
                match answer {
                    Ok(SlotClaim::Granted) => _ = known.granted.insert(slot),
                    Ok(SlotClaim::NotKept) => known.not_kept_at = Some(Instant::now()),
                    _ => {}
                }
            }
        });
        if answers.contains(&Ok(SlotClaim::Refused)) {
            return Err(refusal(topic));
        }
        answers.into_iter().try_for_each(|answer| answer.map(drop).map_err(Error::from))
    }

    fn with<T>(&self, topic: &Topic, act: impl FnOnce(&mut Known) -> T) -> T {
        let mut topics = lock(&self.0);
        if topics.len() >= MAX_TOPICS && !topics.contains_key(&topic.stream.id) {
            topics.pop_first();
        }
        act(topics.entry(topic.stream.id).or_default())
    }
}

fn refusal(topic: &Topic) -> Error {
    let advice = match topic.slots.partitioner() {
        Partitioner::Murmur2 => "murmur2, as Java does (partitioner=murmur2_random in librdkafka)",
        Partitioner::Crc32 => "CRC32, as librdkafka does by default",
    };
    let why = "native producers write this topic, and would put a key of this batch in another partition";
    Error::new(ResponseError::InvalidRecord, format!("{why}: choose partitions by {advice}"))
}
