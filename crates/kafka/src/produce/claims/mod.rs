//! Letting a producer put a key in another slot than the topic's partitioner does.
//!
//! Native producers always follow that partitioner. So the key is first claimed in the slot that it belongs in, which
//! keeps them from writing it, and is refused if they have done so already.
//!
//! A topic that they do not write is claimed whole instead, and each slot is then told so. That spares its producers a
//! round for each new key, and the wait for a partition that is down. It lasts until a native producer comes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::{join_all, select_ok};
use kafka_protocol::ResponseError;
use tidelog_client::{AppendError, SlotBatch, SlotClaim, SlotWriter};
use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::wire::ClaimStep;
use tidelog_protocol::{KeyHash, PartitionId, Partitioner, StreamId};
use tokio::time::Instant;

use crate::error::{Error, Result};
use crate::topic::Topic;
use crate::{PATIENCE, lock};

/// With more topics or keys than these in use, some are claimed again.
const MAX_TOPICS: usize = 256;
const MAX_KEYS: usize = 1 << 16;
/// Not for ever, since a busy cluster may need longer to hear from every slot.
const SHORT_TRIES_FOR: Duration = Duration::from_secs(30);
/// What a request's batches share once its time is up.
const SPARE_TIME: Duration = Duration::from_secs(2);

/// How long a request may wait for its claims, which are made one batch after another. If its client hung up, its retry
/// would not be known.
#[derive(Clone, Copy)]
pub(crate) struct Allowance {
    until: Instant,
    batches: u32,
}

impl Allowance {
    /// Its client waits for `overtime` more than a batch's own [`PATIENCE`].
    pub fn of(arrived_at: Instant, overtime: Duration, batches: usize) -> Self {
        Self {
            until: arrived_at + PATIENCE.max(overtime.saturating_sub(SPARE_TIME)),
            batches: batches.max(1) as u32,
        }
    }

    fn for_a_batch(self) -> Duration {
        self.until.saturating_duration_since(Instant::now()).max(SPARE_TIME / self.batches)
    }
}

#[derive(Default)]
pub(crate) struct Claims {
    topics: Mutex<BTreeMap<StreamId, Known>>,
    /// Each with the partition that had its home then. A forced seal of that one may lose the claim.
    granted: Mutex<BTreeMap<(StreamId, KeyHash), PartitionId>>,
}

#[derive(Default)]
struct Known {
    is_all_granted: bool,
    has_native_producers: bool,
    /// When a long try last timed out. A connection reads nothing while it waits, so the next must not take as long.
    stalled_at: Option<Instant>,
    /// Held by the connection that is asking every slot.
    turn: Arc<tokio::sync::Mutex<()>>,
}

/// What a topic needs claimed.
#[derive(Clone, Copy)]
enum Need {
    /// It has been claimed whole.
    NoMore,
    EachKey,
}

impl Known {
    /// Unless that has yet to be found out.
    fn need(&self) -> Option<Need> {
        if self.has_native_producers {
            Some(Need::EachKey)
        } else {
            self.is_all_granted.then_some(Need::NoMore)
        }
    }

    fn learn(&mut self, answer: SlotClaim) {
        match answer {
            SlotClaim::GrantedEverywhere => self.is_all_granted = true,
            SlotClaim::Granted | SlotClaim::Free => {}
            SlotClaim::Refused => self.has_native_producers = true,
        }
    }
}

impl Claims {
    /// Makes sure that the batch's strays may be put in `slot`.
    pub async fn make(
        &self,
        writer: &SlotWriter,
        topic: &Topic,
        slot: u32,
        batch: &mut SlotBatch,
        allowance: Allowance,
    ) -> Result<()> {
        let is_stalled =
            self.with(topic, |it| it.stalled_at.is_some_and(|at| at.elapsed() < SHORT_TRIES_FOR));
        let timeout = allowance.for_a_batch().min(if is_stalled { REQUEST_TIMEOUT } else { PATIENCE });
        let claiming = async {
            loop {
                match self.with(topic, |known| known.need()) {
                    None => self.find_out(writer, topic, (slot, batch.strays()), timeout).await?,
                    Some(Need::NoMore) => {
                        batch.leave_unclaimed();
                        return Ok(true);
                    }
                    Some(Need::EachKey) => {
                        batch.date_claims(topic.epoch);
                        return self.claim_keys(writer, topic, batch.stray_keys().collect(), timeout).await;
                    }
                }
            }
        };
        let outcome = tokio::time::timeout(timeout, claiming).await.unwrap_or(Err(AppendError::TimedOut));
        if !is_stalled && outcome == Err(AppendError::TimedOut) {
            self.with(topic, |known| known.stalled_at = Some(Instant::now()));
        }
        outcome?.then_some(()).ok_or_else(|| refusal(topic))
    }

    /// A slot has refused a batch whose keys were left unclaimed, or claimed before a loss.
    pub fn on_native_producers(&self, topic: &Topic) {
        self.with(topic, |known| known.learn(SlotClaim::Refused));
    }

    /// It asks first, so that a batch which is refused takes no key from native producers.
    async fn claim_keys(
        &self,
        writer: &SlotWriter,
        Topic { stream, slots, routes, .. }: &Topic,
        mut new: Vec<(KeyHash, &[u8])>,
        timeout: Duration,
    ) -> std::result::Result<bool, AppendError> {
        new.sort_unstable();
        new.dedup();
        new.retain(|(key, _)| {
            lock(&self.granted).get(&(stream.id, *key)).is_none_or(|by| Some(*by) != *routes.get(*key))
        });
        let homes = new.chunk_by(|a, b| slots.of_hash(a.0) == slots.of_hash(b.0));
        let mut left: Vec<_> = homes.flat_map(|keys| keys.chunks(SlotWriter::MAX_CLAIMED_KEYS)).collect();
        for step in [ClaimStep::Ask, ClaimStep::Take] {
            let call = |keys: &&[(KeyHash, &[u8])]| {
                let home = routes.get(keys[0].0).unwrap_or_default();
                writer.claim_from(home, stream, (slots.of_hash(keys[0].0), keys), step, timeout)
            };
            let answers = join_all(left.iter().map(call).collect::<Vec<_>>()).await;
            for (keys, answer) in std::mem::take(&mut left).into_iter().zip(answers) {
                match answer? {
                    SlotClaim::Refused => return Ok(false),
                    SlotClaim::Free => left.push(keys),
                    SlotClaim::Granted | SlotClaim::GrantedEverywhere => {}
                }
            }
        }
        let mut granted = lock(&self.granted);
        if granted.len() + new.len() > MAX_KEYS {
            granted.clear();
        }
        granted.extend(
            new.into_iter()
                .take(MAX_KEYS)
                .filter_map(|(key, _)| Some(((stream.id, key), (*routes.get(key))?))),
        );
        Ok(true)
    }

    async fn find_out(
        &self,
        writer: &SlotWriter,
        topic: &Topic,
        (slot, strays): (u32, &[KeyHash]),
        timeout: Duration,
    ) -> std::result::Result<(), AppendError> {
        let call = |slot, step| async move {
            let answer = writer.claim(&topic.stream, (slot, &[]), step, timeout).await?;
            self.with(topic, |known| known.learn(answer));
            Ok::<_, AppendError>(answer)
        };
        let call_all = |step| join_all((0..topic.slots.count()).map(move |slot| call(slot, step)));
        let is_known = || self.with(topic, |known| known.need().is_some());

        // Nearly always, whichever answers first knows.
        let near: BTreeSet<_> =
            strays.iter().take(8).map(|it| topic.slots.of_hash(*it)).chain([slot]).collect();
        select_ok(near.into_iter().map(|it| Box::pin(call(it, ClaimStep::Ask)))).await?;
        if is_known() {
            return Ok(());
        }
        let turn = self.with(topic, |known| known.turn.clone());
        let _turn = turn.lock().await;
        if is_known() {
            return Ok(());
        }
        for step in [ClaimStep::Ask, ClaimStep::Take] {
            for answer in call_all(step).await {
                if !matches!(answer?, SlotClaim::Free | SlotClaim::Granted) {
                    return Ok(());
                }
            }
        }
        self.with(topic, |known| known.is_all_granted = true);
        call_all(ClaimStep::Confirm).await;
        Ok(())
    }

    fn with<T>(&self, topic: &Topic, act: impl FnOnce(&mut Known) -> T) -> T {
        let mut topics = lock(&self.topics);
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
        Partitioner::Fnv1a => "FNV-1a (partitioner=fnv1a_random in librdkafka)",
    };
    let why = "native producers put a key of this batch in another partition, or have too many keys to tell, or \
        the topic has yet to be read again after a loss (see `tidelog status`)";
    Error::new(ResponseError::InvalidRecord, format!("{why}: choose partitions by {advice}"))
}

#[cfg(test)]
mod tests;
