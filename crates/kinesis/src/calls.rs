//! What has become of the records of recent calls, so that an SDK's own retry stores none of them twice.
//!
//! An SDK gives every attempt at one call the same `amz-sdk-invocation-id`. A later attempt waits for the records that an
//! earlier one has sent, and sends only those that have failed. What it cannot know, such as an attempt at another node,
//! the partitions tell by each record's [receipt](CallId::receipt).

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::HeaderMap;
use tidelog_client::{Delivery, Outcome, Producer, Reason, Share, Write, ambient};
use tidelog_protocol::wire::Nonce;
use tidelog_protocol::{CredentialId, HashFunction, KeyHash, StreamId};
use tokio::time::{Instant, timeout_at};

use crate::session::{Lane, lock};
use crate::{PATIENCE, text};

/// A record weighs one, and a call this much more.
const CALL_WEIGHT: usize = 8;
/// About 3 MB. Calls that still have records on their way may take as much again.
const MAX_WEIGHT: usize = 64 << 10;
/// Each new call looks at no more old ones that must be kept than this.
const MAX_KEPT_A_TURN: usize = 4;

/// The digests of a request's caller and invocation id, and of its body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CallId(KeyHash, KeyHash);

impl CallId {
    pub fn of(caller: Option<CredentialId>, invocation: &str, body: &[u8]) -> Self {
        Self(KeyHash(0), HashFunction::default().hash(body)).made_by(caller, invocation)
    }

    /// The call of this `caller` that has the same body.
    pub fn made_by(self, caller: Option<CredentialId>, invocation: &str) -> Self {
        let name = format!("{}/{invocation}", caller.map(|id| id.to_string()).unwrap_or_default());
        Self(HashFunction::default().hash(name.as_bytes()), self.1)
    }

    pub fn random() -> Self {
        Self(KeyHash(ambient::random()), KeyHash(ambient::random()))
    }

    /// The part of the call that begins with its record at this place.
    pub fn part(self, first: usize) -> Self {
        Self(self.0, KeyHash(self.1.0 ^ first as u64))
    }

    /// Every node gives this step of the call the same.
    pub fn nonce(self, step: u64) -> Nonce {
        Nonce(HashFunction::default().hash([self.0.0, self.1.0, step].map(u64::to_le_bytes).as_flattened()).0)
    }

    /// Every node gives the call's record at this place the same.
    pub fn receipt(self, place: usize) -> u64 {
        HashFunction::default().hash([self.0.0, self.1.0].map(u64::to_le_bytes).as_flattened()).0
            ^ place as u64
    }
}

/// Android's and PHP's SDKs have the second spelling.
pub(crate) fn invocation(headers: &HeaderMap) -> Option<&str> {
    text(headers, "amz-sdk-invocation-id").or(text(headers, "aws-sdk-invocation-id"))
}

/// Which attempt at its call a request is, by an `amz-sdk-request` such as `attempt=2; max=3`. Those two SDKs and older ones
/// for the JVM have another header, which begins with the count of retries, as in `1/200`.
pub(crate) fn attempt_number(headers: &HeaderMap) -> u32 {
    let mut fields = text(headers, "amz-sdk-request").unwrap_or_default().split(';');
    let by_retries = || {
        let header = text(headers, "amz-sdk-retry").or(text(headers, "aws-sdk-retry"))?;
        header.split('/').next()?.parse::<u32>().ok()?.checked_add(1)
    };
    fields
        .find_map(|field| field.trim().strip_prefix("attempt=")?.parse().ok())
        .or_else(by_retries)
        .unwrap_or(1)
}

pub(crate) fn was_deleted(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Refused(Reason::StreamDeleted) | Outcome::Unknown(Reason::StreamDeleted))
}

/// One attempt at a time has it.
pub(crate) type SharedCall = Arc<tokio::sync::Mutex<Call>>;

/// Has the call's share given back, even if its attempt is cancelled.
pub(crate) struct Settler(pub SharedCall);

impl Drop for Settler {
    fn drop(&mut self) {
        if !self.0.try_lock().is_ok_and(|call| call.share.is_none()) {
            let call = self.0.clone();
            tokio::spawn(async move {
                let mut call = call.lock().await;
                call.settle().await;
                call.share = None;
            });
        }
    }
}

#[derive(Default)]
pub(crate) struct Calls(Mutex<Recent>);

#[derive(Default)]
struct Recent {
    calls: BTreeMap<CallId, SharedCall>,
    oldest_first: VecDeque<(CallId, usize)>,
    weight: usize,
}

impl Calls {
    /// The call of so many records that has this id, or a new one.
    pub fn join(&self, id: CallId, records: usize) -> SharedCall {
        let recent = &mut *lock(&self.0);
        if let Some(call) = recent.calls.get(&id) {
            return call.clone();
        }
        recent.make_room();
        recent.oldest_first.push_back((id, CALL_WEIGHT + records));
        recent.weight += CALL_WEIGHT + records;
        recent.calls.entry(id).or_default().clone()
    }
}

impl Recent {
    fn make_room(&mut self) {
        let mut kept = 0;
        while self.weight > MAX_WEIGHT
            && (kept < MAX_KEPT_A_TURN || self.weight > 2 * MAX_WEIGHT)
            && let Some((id, weight)) = self.oldest_first.pop_front()
        {
            let is_over = self.calls[&id].try_lock().is_ok_and(|call| call.on_their_way.is_empty());
            if is_over || self.weight > 2 * MAX_WEIGHT {
                self.calls.remove(&id);
                self.weight -= weight;
            } else {
                self.oldest_first.push_back((id, weight));
                kept += 1;
            }
        }
    }
}

/// An attempt may be cancelled at any moment, and the next goes on from there.
#[derive(Default)]
pub(crate) struct Call {
    /// For each record, as last heard.
    outcomes: Vec<Outcome>,
    /// The records of the last attempt that has sent any, the deliveries of those that were taken, and how many are in.
    wanted: Vec<usize>,
    on_their_way: Vec<Delivery>,
    answered: usize,
    /// They fill the producer's buffer until they have their outcomes, whether or not anyone is waiting for those.
    share: Option<Share<(StreamId, Lane)>>,
    attempts_seen: u32,
    /// Some of its records have been sent as retries.
    has_retried: bool,
}

impl Call {
    /// Counts an attempt, and says whether an earlier one is unknown here. It may have gone to another node.
    pub fn has_missed_any_before(&mut self, attempt: u32) -> bool {
        self.attempts_seen = self.attempts_seen.saturating_add(1);
        self.attempts_seen < attempt
    }

    /// Whether the records of this attempt must be [retries](tidelog_client::Receipt::Retry). They need not if all earlier
    /// attempts came here, and none left any in doubt.
    pub fn must_retry(&mut self, attempt: u32) -> bool {
        let is_in_doubt = |it: &Outcome| matches!(it, Outcome::Unknown(_));
        let may_be_stored = self.attempts_seen < attempt
            || !self.on_their_way.is_empty()
            || self.outcomes.iter().any(is_in_doubt);
        self.has_retried |= attempt > 1 && may_be_stored;
        self.has_retried
    }

    /// Whether an earlier attempt may have stored any record.
    pub fn has_begun(&self) -> bool {
        !self.outcomes.is_empty()
    }

    /// Sends those of `writes` that are neither saved nor `kept_back`, and gives the outcomes of all.
    pub async fn attempt(
        &mut self,
        mut writes: Vec<Write<'_>>,
        kept_back: &[bool],
        (producer, share): (&Producer, Share<(StreamId, Lane)>),
    ) -> Vec<Outcome> {
        self.outcomes.resize(writes.len(), Outcome::Refused(Reason::Deadline));
        // The producer would take them to the next stream of that name.
        if self.settle().await && !self.outcomes.iter().any(was_deleted) {
            self.share = Some(share);
            self.wanted =
                (0..writes.len()).filter(|at| !self.outcomes[*at].is_saved() && !kept_back[*at]).collect();
            self.wanted.iter().enumerate().for_each(|(place, at)| writes[place] = writes[*at]);
            writes.truncate(self.wanted.len());
            // Those that the buffer has had no room for by then are not stored.
            _ = timeout_at(Instant::now() + PATIENCE, producer.send_rest(&writes, &mut self.on_their_way))
                .await;
            drop(writes);
            self.settle().await;
        }
        self.outcomes.clone()
    }

    /// What has become of the record at this place, once all have had their time.
    pub async fn outcome(&mut self, place: usize) -> Option<Outcome> {
        if !self.on_their_way.is_empty() {
            self.settle().await;
        }
        self.outcomes.get(place).cloned()
    }

    /// Waits for the records that are on their way, until just after their deadline. Says whether all have an outcome.
    async fn settle(&mut self) -> bool {
        let deadline = Instant::now() + PATIENCE + Duration::from_secs(1);
        for (delivery, at) in self.on_their_way.iter_mut().zip(&self.wanted).skip(self.answered) {
            let Ok(outcome) = timeout_at(deadline, delivery).await else {
                let in_doubt = &self.wanted[self.answered..self.on_their_way.len()];
                in_doubt.iter().for_each(|at| self.outcomes[*at] = Outcome::Unknown(Reason::Deadline));
                return false;
            };
            // A refusal says nothing of an earlier attempt that was left in doubt.
            self.outcomes[*at] = match (&self.outcomes[*at], outcome) {
                (Outcome::Unknown(_), Outcome::Refused(why)) => Outcome::Unknown(why),
                (_, outcome) => outcome,
            };
            self.answered += 1;
        }
        (self.wanted, self.on_their_way, self.answered, self.share) = Default::default();
        true
    }
}
