//! Letting a producer put a key in another slot than the topic's partitioner does.
//!
//! Native producers always follow that partitioner. So the slot that the key belongs in is claimed first, which shuts
//! them out of it, and is refused if they have written there already.
//!
//! A topic is claimed whole or not at all. If a producer took what native ones had not reached yet, neither could write
//! it. And each slot is then told so, which spares later gateways the wait for a partition that is down.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::future::{join_all, select_ok};
use kafka_protocol::ResponseError;
use tidelog_client::{AppendError, SlotClaim, SlotWriter};
use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::wire::ClaimStep;
use tidelog_protocol::{Partitioner, StreamId};

use crate::error::{Error, Result};
use crate::topic::Topic;
use crate::{PATIENCE, lock};

/// With more topics than this in use, some are claimed again.
const MAX_TOPICS: usize = 256;
/// Not for ever, since a busy cluster may need longer to hear from every slot.
const SHORT_TRIES_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Claims(Mutex<BTreeMap<StreamId, Known>>);

#[derive(Default)]
struct Known {
    granted: BTreeSet<u32>,
    is_all_granted: bool,
    has_native_producers: bool,
    /// When the cluster last said that it keeps no claims.
    not_kept_at: Option<Instant>,
    /// When a long try last timed out. A connection reads nothing while it waits, so the next must not take as long.
    stalled_at: Option<Instant>,
    /// Held by the connection that is asking every slot.
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl Known {
    /// Whether keys that belong in these slots may be put in others, unless that has yet to be found out.
    fn allows(&self, homes: &BTreeSet<u32>) -> Option<bool> {
        let is_in_vain = self.not_kept_at.is_some_and(|at| at.elapsed() < REQUEST_TIMEOUT);
        let is_allowed = self.is_all_granted || is_in_vain || homes.is_subset(&self.granted);
        (is_allowed || self.has_native_producers).then_some(is_allowed)
    }

    fn learn(&mut self, slot: u32, answer: SlotClaim) {
        match answer {
            SlotClaim::Granted => _ = self.granted.insert(slot),
            SlotClaim::GrantedEverywhere => self.is_all_granted = true,
            SlotClaim::Free => {}
            SlotClaim::Refused => self.has_native_producers = true,
            SlotClaim::NotKept => self.not_kept_at = Some(Instant::now()),
        }
    }
}

impl Claims {
    /// Makes sure that the keys which belong in `homes` may be put in `slot`.
    pub async fn make(
        &self,
        writer: &SlotWriter,
        topic: &Topic,
        slot: u32,
        homes: &BTreeSet<u32>,
    ) -> Result<()> {
        let (mut is_allowed, is_stalled) = self.with(topic, |known| {
            (known.allows(homes), known.stalled_at.is_some_and(|at| at.elapsed() < SHORT_TRIES_FOR))
        });
        if is_allowed.is_none() {
            let timeout = if is_stalled { REQUEST_TIMEOUT } else { PATIENCE };
            let asking = tokio::time::timeout(timeout, self.find_out(writer, topic, (slot, homes), timeout));
            let outcome = asking.await.unwrap_or(Err(AppendError::TimedOut));
            is_allowed = self.with(topic, |known| {
                if !is_stalled && outcome == Err(AppendError::TimedOut) {
                    known.stalled_at = Some(Instant::now());
                }
                known.allows(homes)
            });
            is_allowed.ok_or_else(|| outcome.err().unwrap_or(AppendError::TimedOut))?;
        }
        if is_allowed == Some(false) {
            return Err(refusal(topic));
        }
        // A forced seal may have made one of them forget. Nothing waits for this.
        let unseen: Vec<_> = self.with(topic, |known| {
            homes.iter().filter(|it| known.is_all_granted && known.granted.insert(**it)).collect()
        });
        unseen
            .into_iter()
            .for_each(|it| drop(writer.claim_step(&topic.stream, *it, ClaimStep::Take, PATIENCE)));
        Ok(())
    }

    async fn find_out(
        &self,
        writer: &SlotWriter,
        topic: &Topic,
        (slot, homes): (u32, &BTreeSet<u32>),
        timeout: Duration,
    ) -> std::result::Result<(), AppendError> {
        let call = |slot, step| async move {
            let answer = writer.claim_step(&topic.stream, slot, step, timeout).await?;
            self.with(topic, |known| known.learn(slot, answer));
            Ok::<_, AppendError>(answer)
        };
        let call_all = |step| join_all((0..topic.slots.count()).map(move |slot| call(slot, step)));
        let is_known = || self.with(topic, |known| known.allows(homes).is_some());

        // Nearly always, whichever answers first knows.
        select_ok(homes.iter().take(8).chain([&slot]).map(|it| Box::pin(call(*it, ClaimStep::Ask)))).await?;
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
        call_all(ClaimStep::Confirm).await;
        Ok(())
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
