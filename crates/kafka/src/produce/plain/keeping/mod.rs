//! Keeping one connection's batches without a producer id in their queues, for as long as their producer keeps trying.
//!
//! A request must be answered before its client hangs up, and must not hold other slots' answers for long. But a timeout
//! need not end the batch. [`Retries`] has the rules. Here are its memory, its clock and its waits.
//!
//! A producer's slot may move before it retries, and no other node would know the retry. So once it has been told of a timeout
//! for all that it had in flight for a slot, what has never been sent is *held* until it writes there again. A request that
//! still waits is never held, since what its producer wrote at another node would overtake it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::Shared;
use kafka_protocol::ResponseError;
use tidelog_client::{AppendError, Appending, SlotBatch, SlotWriter, ambient};
use tidelog_protocol::timing::{BACKOFF, IDLE_TIMEOUT, REQUEST_TIMEOUT};
use tidelog_protocol::{Fingerprints, Record, Stream};
use tokio::time::Instant;

pub(crate) use self::unclaimed::Terms;
use crate::produce::plain::hearing::Hearing;
use crate::produce::plain::retries::{Queued, Refusal, Retries, Sum};
use crate::room::{Room, Space};
use crate::topic::Slot;
use crate::{PATIENCE, lock};

/// What it takes to remember a record.
const RECORD_BYTES: usize = 80;
/// And a slot.
const SLOT_BYTES: usize = 1 << 10;

/// A batch that was queued: its number on this connection, and what will become of it.
type Fate = (u64, Shared<Appending>);

/// One connection's.
pub(crate) struct Keeper {
    /// What the writer knows it by.
    id: u64,
    writer: SlotWriter,
    /// How many batches it has queued.
    count: u64,
    has_retried: bool,
    has_given_up: bool,
    /// Only those that are in trouble.
    slots: BTreeMap<Slot, Account>,
    /// How many of a slot's batches have yet to be answered, as the count of a pointer that each has.
    unanswered: BTreeMap<Slot, Weak<()>>,
    unclaimed: BTreeMap<Slot, unclaimed::Unclaimed>,
    /// When a slot's batch last failed, and the first record of each that is to come again since.
    recalled: BTreeMap<Slot, (Instant, Vec<Sum>)>,
    hearing: Hearing,
    has_sick_links: Arc<AtomicBool>,
    swept_at: Instant,
}

struct Account {
    retries: Retries<Fate>,
    /// What its latest refusal said.
    reason: ResponseError,
    spaces: Vec<Space>,
    paid_bytes: usize,
}

/// A batch that is on its way.
pub(crate) struct Kept {
    pub slot: Slot,
    /// Its records that were queued before.
    old: Vec<Queued<Fate>>,
    /// The others.
    pub new: Vec<Sum>,
    fate: Option<Fate>,
    refusal: Option<Refusal>,
    /// A new record came before an old one.
    is_mixed: bool,
    unanswered: Arc<()>,
}

impl Keeper {
    pub fn new(writer: SlotWriter) -> Self {
        let (count, has_retried, has_given_up, slots, unanswered, hearing) = Default::default();
        Self {
            id: ambient::random(),
            writer,
            count,
            has_retried,
            has_given_up,
            slots,
            unanswered,
            unclaimed: BTreeMap::new(),
            recalled: BTreeMap::new(),
            hearing,
            has_sick_links: Arc::default(),
            swept_at: Instant::now(),
        }
    }

    /// While its node `has_sick_links`, an answer or a retry may be seconds on its way. So no batch is then taken for given up.
    pub fn minding(mut self, has_sick_links: Arc<AtomicBool>) -> Self {
        self.has_sick_links = has_sick_links;
        self
    }

    pub fn has_sick_links(&self) -> bool {
        self.has_sick_links.load(Relaxed)
    }

    fn now(&self) -> Instant {
        self.hearing.time(Instant::now())
    }

    /// Otherwise nothing is kept for it, and it is in no order that could be kept.
    fn may_retry(&self) -> bool {
        self.has_retried || !self.has_given_up
    }

    pub fn sweep(&mut self) {
        if self.swept_at.elapsed() >= REQUEST_TIMEOUT {
            let now = self.now();
            self.slots.values_mut().for_each(|it| it.retries.expire(now));
            self.slots.retain(|_, it| it.retries.len() > 0);
            self.unclaimed.retain(|_, it| !it.is_over());
            self.recalled.retain(|_, (at, _)| at.elapsed() < IDLE_TIMEOUT);
            // A retry that went to another node looks the same, so that is believed only while the trouble lasts.
            self.has_given_up &= !self.slots.is_empty();
            self.unanswered.retain(|_, it| it.strong_count() > 0);
            self.swept_at = Instant::now();
        }
    }

    /// Whether any record that is queued or stored will come again.
    pub fn expects_repeats(&self) -> bool {
        self.slots.values().any(|it| it.retries.has_any_queued())
    }

    pub fn begin(&mut self, slot: Slot) -> Kept {
        let now = self.now();
        self.slots.get_mut(&slot).into_iter().for_each(|it| it.retries.expire(now));
        let unanswered = self.unanswered.get(&slot).and_then(Weak::upgrade).unwrap_or_default();
        self.unanswered.insert(slot, Arc::downgrade(&unanswered));
        Kept {
            slot,
            old: Vec::new(),
            new: Vec::new(),
            fate: None,
            refusal: None,
            is_mixed: false,
            unanswered,
        }
    }

    /// Says whether the batch's next record has yet to be queued.
    pub fn is_new(&mut self, batch: &mut Kept, record: &Record<'_>) -> bool {
        let sum = Fingerprints::of_one(record).whole();
        let Some(old) = self.slots.get_mut(&batch.slot).and_then(|it| it.retries.recognise(sum)) else {
            batch.new.push(sum);
            return true;
        };
        self.has_retried = true;
        if has_failed(&old) {
            batch.new.push(sum);
            return true;
        }
        batch.is_mixed |= !batch.new.is_empty();
        batch.old.push(old);
        false
    }

    /// If it would overtake a batch that was refused, the same refusal. Some cost their client no retry.
    pub fn refusal_of(&self, batch: &Kept) -> Option<ResponseError> {
        self.slots.get(&batch.slot).filter(|it| !it.retries.is_turn_of(&batch.new)).map(|it| it.reason)
    }

    /// The whole batch has been looked at. What its producer has given up is stored no more, if that can be helped.
    pub fn on_seen(&mut self, Kept { slot, new, .. }: &Kept) {
        let now = self.now();
        let Some(account) = self.slots.get_mut(slot) else { return };
        if self.has_sick_links.load(Relaxed) {
            return account.retries.wait_afresh(now);
        }
        let given_up =
            std::iter::from_fn(|| (!new.is_empty()).then(|| account.retries.take_given_up(now))?);
        if let Some(last) = given_up.map(|(number, _)| number).max() {
            self.has_given_up = true;
            let last = if self.may_retry() { last } else { self.count };
            self.writer.release(self.id, slot.0, slot.1, last);
        }
    }

    /// Queues the batch's new records, which are in `ours`.
    pub fn queue(&mut self, batch: &mut Kept, topic: &Stream, mut ours: SlotBatch) {
        self.count += 1;
        ours.keeper = self.may_retry().then_some((self.id, self.count));
        batch.fate = Some((self.count, self.writer.append(topic, ours, None, PATIENCE).shared()));
        self.slots.get_mut(&batch.slot).into_iter().for_each(|it| it.retries.on_queued(&batch.new));
    }

    /// Its producer is still writing to the slot through this connection, and will hear within `overtime` more than usual.
    /// That lifts any hold.
    pub fn keep(&self, (topic, slot): Slot, overtime: Duration) {
        self.writer.keep(self.id, topic, slot, 2 * PATIENCE + overtime);
    }

    pub fn on_refused(&mut self, batch: &mut Kept, reason: ResponseError, room: &Room) {
        let new = std::mem::take(&mut batch.new);
        if self.may_retry() {
            batch.refusal = self.note(batch.slot, room, |retries, now| retries.on_refused(now, &new));
            self.slots.get_mut(&batch.slot).into_iter().for_each(|it| it.reason = reason);
        }
    }

    /// Its producer is told now to send it again. What has failed in its queue is not stored by this, and must be queued anew.
    pub fn on_failed(&mut self, Kept { slot, old, new, fate, refusal, unanswered, .. }: Kept, room: &Room) {
        let queued =
            |batch: Fate| (0..).zip(new).map(move |(index, sum)| Queued { sum, batch: batch.clone(), index });
        let all = old.into_iter().chain(fate.map(queued).into_iter().flatten());
        let alive = all.filter(|it| !has_failed(it));
        self.note(slot, room, |retries, now| {
            refusal.into_iter().for_each(|it| retries.on_told(now, it));
            retries.expect(now, alive);
        });
        if Arc::strong_count(&unanswered) == 1 && self.slots.contains_key(&slot) {
            self.writer.hold(self.id, slot.0, slot.1);
        }
    }

    /// franz-go ignores the ack of a batch that was in flight behind one that failed, and sends both again. So this says whether
    /// a batch that came at `since` must be treated as failed, and its retry be expected.
    pub fn recalls(&mut self, batch: &Kept, since: Instant, has_failed: bool) -> bool {
        let Some(&first) = batch.old.first().map(|it| &it.sum).or(batch.new.first()) else {
            return has_failed;
        };
        let is_behind =
            |(at, sums): &(Instant, Vec<Sum>)| since < *at + REQUEST_TIMEOUT && !sums.contains(&first);
        let behind = self.recalled.remove(&batch.slot).filter(is_behind);
        let Some((at, mut sums)) = behind.or_else(|| has_failed.then(|| (Instant::now(), Vec::new()))) else {
            return false;
        };
        sums.push(first);
        self.recalled.insert(batch.slot, (at, sums));
        true
    }

    /// Without the memory for it, the slot's batches are given up as any other client's are.
    fn note<T>(
        &mut self,
        slot: Slot,
        room: &Room,
        change: impl FnOnce(&mut Retries<Fate>, Instant) -> T,
    ) -> Option<T> {
        let now = self.now();
        let reason = ResponseError::NotEnoughReplicas;
        let new = || Account { retries: Retries::new(now), reason, spaces: Vec::new(), paid_bytes: 0 };
        let account = self.slots.entry(slot).or_insert_with(new);
        let result = change(&mut account.retries, now);
        let owed = (SLOT_BYTES + account.retries.len() * RECORD_BYTES).saturating_sub(account.paid_bytes);
        if owed > 0 {
            let bytes = owed.max(SLOT_BYTES);
            let Some(space) = room.try_reserve(bytes).filter(|_| bytes <= room.bytes() / 2) else {
                self.slots.remove(&slot);
                self.writer.release(self.id, slot.0, slot.1, self.count);
                return None;
            };
            account.spaces.push(space);
            account.paid_bytes += bytes;
        }
        Some(result)
    }
}

fn has_failed(record: &Queued<Fate>) -> bool {
    matches!(record.batch.1.clone().now_or_never(), Some(Err(_)))
}

/// Does something during which the connection is not read. It seldom waits, and otherwise needs no reading of the clock.
pub(crate) async fn unheard<T>(keeper: &Mutex<Keeper>, work: impl Future<Output = T>) -> T {
    let (mut work, mut is_deaf) = (std::pin::pin!(work), false);
    std::future::poll_fn(|cx| {
        let polled = work.as_mut().poll(cx);
        match (std::mem::replace(&mut is_deaf, polled.is_pending()), is_deaf) {
            (false, true) => lock(keeper).hearing.stop(Instant::now()),
            (true, false) => lock(keeper).hearing.start(Instant::now()),
            _ => {}
        }
        polled
    })
    .await
}

/// A connection that has fallen silent must give its memory back too.
pub(crate) async fn keep_sweeping(keeper: &Mutex<Keeper>, every: Duration) -> Infallible {
    loop {
        tokio::time::sleep(every).await;
        lock(keeper).sweep();
    }
}

/// Its client sends the rest again, perhaps to another node.
impl Drop for Keeper {
    fn drop(&mut self) {
        if self.count > 0 {
            self.writer.keep_no_more(self.id);
        }
    }
}

impl Kept {
    pub fn count(&self) -> u64 {
        (self.old.len() + self.new.len()) as u64
    }

    /// What will become of its new records, if they were queued.
    pub fn fate(&self) -> Option<Shared<Appending>> {
        self.fate.as_ref().map(|it| it.1.clone())
    }

    /// Its first record's offset, unless they are stored apart.
    /// It waits for [`PATIENCE`] `since` it came, and for `overtime` more while its leader answers.
    pub async fn outcome(
        &self,
        writer: &SlotWriter,
        since: Instant,
        overtime: Duration,
    ) -> Result<Option<u64>, AppendError> {
        let giving_up = async {
            tokio::time::sleep_until(since + PATIENCE).await;
            while writer.hears_from_leader(self.slot.0, self.slot.1) {
                tokio::time::sleep(BACKOFF).await;
            }
        };
        tokio::select! {
            biased;
            outcome = self.offset() => outcome,
            _ = tokio::time::timeout_at(since + PATIENCE + overtime, giving_up) => Err(AppendError::TimedOut),
        }
    }

    async fn offset(&self) -> Result<Option<u64>, AppendError> {
        let old = self.old.iter().map(|it| (&it.batch, it.index));
        let (mut first, mut are_together) = (None, !self.is_mixed);
        for (before, (batch, index)) in
            (0..).zip(old.chain(self.fate.iter().map(|it| (it, 0))).collect::<Vec<_>>())
        {
            let offset = batch.1.clone().await? + u64::from(index);
            are_together &= *first.get_or_insert(offset) + before == offset;
        }
        Ok(first.filter(|_| are_together))
    }
}

#[cfg(test)]
mod tests;
#[cfg(test)]
mod turns;
mod unclaimed;
