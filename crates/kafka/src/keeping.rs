//! Keeping one connection's batches without a producer id in their queues, for as long as their producer keeps trying.
//!
//! A request must be answered before its client hangs up, and must not hold other slots' answers for long. But a timeout
//! need not end the batch. [`Retries`] has the rules. Here are its memory, its clock and its waits.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::Shared;
use tidelog_client::{AppendError, Appending, SlotWriter};
use tidelog_protocol::timing::{BACKOFF, REQUEST_TIMEOUT};
use tidelog_protocol::{Record, StreamId};
use twox_hash::XxHash3_64;

use crate::PATIENCE;
use crate::retries::{Queued, Refusal, Retries, Sum};
use crate::room::{Room, Space};

/// What it takes to remember a record.
const RECORD_BYTES: usize = 80;
/// And a slot.
const SLOT_BYTES: usize = 1 << 10;
/// Given for records that are stored apart. librdkafka counts on from it, so from -1 it would make offsets up.
const NO_OFFSET: u64 = (i64::MIN / 2) as u64;

pub(crate) type Fate = Shared<Appending>;
pub(crate) type Slot = (StreamId, u32);

/// One connection's.
pub(crate) struct Keeper {
    /// What the writer knows it by.
    pub id: u64,
    writer: SlotWriter,
    has_kept: bool,
    /// Only those that are in trouble.
    slots: BTreeMap<Slot, Account>,
    /// How long the connection has not been reading. Retries may have lain in its socket meanwhile, so that does not count.
    deaf_for: Duration,
    swept_at: Instant,
}

struct Account {
    retries: Retries<Fate>,
    spaces: Vec<Space>,
    paid_bytes: usize,
}

/// A batch that is on its way.
pub(crate) struct Kept {
    pub slot: Slot,
    /// Its records that were queued before.
    pub old: Vec<Queued<Fate>>,
    /// The others.
    pub new: Vec<Sum>,
    pub fate: Option<Fate>,
    /// A new record came before an old one.
    is_mixed: bool,
}

impl Keeper {
    pub fn new(writer: SlotWriter) -> Self {
        let (slots, deaf_for, swept_at) = (BTreeMap::new(), Duration::ZERO, Instant::now());
        Self { id: rand::random(), writer, has_kept: false, slots, deaf_for, swept_at }
    }

    fn now(&self) -> Instant {
        Instant::now() - self.deaf_for
    }

    /// A request has taken this long to begin.
    pub fn on_begun(&mut self, taken: Duration) {
        self.deaf_for += taken;
        if self.swept_at.elapsed() >= REQUEST_TIMEOUT {
            let now = self.now();
            self.slots.values_mut().for_each(|it| it.retries.expire(now));
            self.slots.retain(|_, it| it.retries.len() > 0);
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
        Kept { slot, old: Vec::new(), new: Vec::new(), fate: None, is_mixed: false }
    }

    /// Says whether the batch's next record has yet to be queued.
    pub fn is_new(&mut self, batch: &mut Kept, record: &Record<'_>) -> bool {
        let nulls = u64::from(record.null_key) | u64::from(record.null_value) << 1;
        let time = record.created_at.map_or(u64::MAX, |it| it.0).to_le_bytes();
        let parts = [&time, record.key, record.value, record.headers.encoded()];
        let sum = parts.into_iter().fold(nulls, XxHash3_64::oneshot_with_seed);
        let Some(old) = self.slots.get_mut(&batch.slot).and_then(|it| it.retries.recognise(sum)) else {
            batch.new.push(sum);
            return true;
        };
        batch.is_mixed |= !batch.new.is_empty();
        batch.old.push(old);
        false
    }

    pub fn is_turn_of(&self, batch: &Kept) -> bool {
        self.slots.get(&batch.slot).is_none_or(|it| it.retries.is_turn_of(&batch.new))
    }

    pub fn on_queued(&mut self, batch: &Kept) {
        self.slots.get_mut(&batch.slot).into_iter().for_each(|it| it.retries.on_queued(&batch.new));
    }

    /// Its producer is still writing to the slot through this connection, and will hear within `overtime` more than usual.
    pub fn keep(&mut self, (topic, slot): Slot, overtime: Duration) {
        self.has_kept = true;
        self.writer.keep(self.id, topic, slot, 2 * PATIENCE + overtime);
    }

    pub fn on_refused(&mut self, batch: Kept, room: &Room) -> Option<Refusal> {
        self.note(batch.slot, room, |retries, now| {
            retries.expect(now, batch.old);
            retries.on_refused(now, &batch.new)
        })
    }

    pub fn on_told(&mut self, slot: Slot, refusal: Refusal) {
        let now = self.now();
        self.slots.get_mut(&slot).into_iter().for_each(|it| it.retries.on_told(now, refusal));
    }

    /// Its producer is told to send it again. What has failed in its queue is not stored by this, and must be queued anew.
    pub fn on_failed(&mut self, Kept { slot, old, new, fate, .. }: Kept, room: &Room) {
        let queued =
            |batch: Fate| (0..).zip(new).map(move |(index, sum)| Queued { sum, batch: batch.clone(), index });
        let all = old.into_iter().chain(fate.map(queued).into_iter().flatten());
        let alive = all.filter(|it| !matches!(it.batch.clone().now_or_never(), Some(Err(_))));
        self.note(slot, room, |retries, now| retries.expect(now, alive));
    }

    /// Without the memory for it, the slot's batches are given up as any other client's are.
    fn note<T>(
        &mut self,
        slot: Slot,
        room: &Room,
        change: impl FnOnce(&mut Retries<Fate>, Instant) -> T,
    ) -> Option<T> {
        let now = self.now();
        let new = || Account { retries: Retries::new(now), spaces: Vec::new(), paid_bytes: 0 };
        let account = self.slots.entry(slot).or_insert_with(new);
        let result = change(&mut account.retries, now);
        let owed = (SLOT_BYTES + account.retries.len() * RECORD_BYTES).saturating_sub(account.paid_bytes);
        if owed > 0 {
            let bytes = owed.max(SLOT_BYTES);
            let Some(space) = room.try_reserve(bytes).filter(|_| bytes <= room.bytes() / 2) else {
                self.slots.remove(&slot);
                self.writer.keep(self.id, slot.0, slot.1, Duration::ZERO);
                return None;
            };
            account.spaces.push(space);
            account.paid_bytes += bytes;
        }
        Some(result)
    }
}

/// Its client sends the rest again, perhaps to another node.
impl Drop for Keeper {
    fn drop(&mut self) {
        if self.has_kept {
            self.writer.keep_no_more(self.id);
        }
    }
}

impl Kept {
    /// Its first record's offset. It waits for [`PATIENCE`] `since` it came, and for `overtime` more while its leader answers.
    pub async fn outcome(
        &self,
        writer: &SlotWriter,
        since: Instant,
        overtime: Duration,
    ) -> Result<u64, AppendError> {
        let giving_up = async {
            tokio::time::sleep_until((since + PATIENCE).into()).await;
            while writer.hears_from_leader(self.slot.0, self.slot.1) {
                tokio::time::sleep(BACKOFF).await;
            }
        };
        tokio::select! {
            biased;
            outcome = self.offset() => outcome,
            _ = tokio::time::timeout_at((since + PATIENCE + overtime).into(), giving_up) => Err(AppendError::TimedOut),
        }
    }

    async fn offset(&self) -> Result<u64, AppendError> {
        let old = self.old.iter().map(|it| (&it.batch, it.index));
        let (mut first, mut are_together) = (None, !self.is_mixed);
        for (before, (batch, index)) in
            (0..).zip(old.chain(self.fate.iter().map(|it| (it, 0))).collect::<Vec<_>>())
        {
            let offset = batch.clone().await? + u64::from(index);
            are_together &= *first.get_or_insert(offset) + before == offset;
        }
        Ok(first.filter(|_| are_together).unwrap_or(NO_OFFSET))
    }
}
