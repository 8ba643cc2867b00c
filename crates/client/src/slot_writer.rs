//! Writing to a topic's slots by Kafka's rules, as a gateway does for Kafka's producers.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use tidelog_protocol::wire::{ClaimStep, Look, Sequence, SlotCall, Unheard};
use tidelog_protocol::{KeyHash, PartitionId, Stream, StreamId};
use tokio::sync::oneshot;

use crate::dispatcher::{Dispatch, Dispatcher};
use crate::machine::{self, AppendError, SlotBatch};
use crate::producer_ids::{ProducerIds, SpareIds};
use crate::{Client, Driver, Error, Share, Shares};

/// Appends batches to the slots of any topics, for any number of producers. Clones share one connection.
///
/// It waits out elections and reshards until a batch's timeout. One producer's batches for one slot are stored in the
/// order in which they were given, and so are all those without a [`Sequence`].
///
/// ```no_run
/// # async fn example() -> Result<(), Box<dyn std::error::Error>> {
/// use std::time::Duration;
/// use tidelog_client::protocol::{KeyHash, Record};
/// use tidelog_client::{Client, Sequence, SlotBatch};
///
/// let client = Client::new("127.0.0.1:7450")?;
/// let (topic, writer) = (client.admin().stream("readings").await?, client.slot_writer());
/// let mut batch = topic.hash.slots().and_then(|slots| SlotBatch::new(slots, 3)).ok_or("no such slot")?;
/// batch.push(Record::new(KeyHash(0), b"van-7", b"moving"))?;
/// let sequence = Sequence { producer: writer.producer_id().await?, epoch: 0, first: 0 };
/// let slot_offset = writer.append(&topic, batch, Some(sequence), Duration::from_secs(30)).await?;
/// # Ok(()) }
/// ```
#[derive(Clone, Debug)]
pub struct SlotWriter {
    driver: Driver<Dispatcher<Machine>>,
    ids: Arc<ProducerIds>,
    shares: Arc<Shares<Target>>,
}

/// The slot offset of a batch's first record, once it is saved. The batch goes ahead whether or not this is polled.
#[derive(Debug)]
pub struct Appending(oneshot::Receiver<Result<u64, AppendError>>);

/// What came of [claiming](SlotWriter::claim) a slot, or some of its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotClaim {
    /// The keys may be put anywhere.
    Granted,
    /// So may those of all its topic's slots.
    GrantedEverywhere,
    /// It was only asked, and nobody has it yet.
    Free,
    /// Native producers have one of the keys.
    Refused,
}

type Machine = machine::SlotWriter<(oneshot::Sender<Result<u64, AppendError>>, Option<Share<Target>>)>;

/// Where a batch goes. The partition is unknown until the topic has been looked up.
type Target = (StreamId, Option<PartitionId>);

/// What a batch holds beside its records.
const BATCH_BYTES: usize = 256;
const LOOKS_AT_ONCE: usize = 1024;

impl Client {
    /// A writer with a connection of its own, and as much memory as [a pool](crate::PoolOptions::buffer_bytes).
    ///
    /// # Panics
    /// Outside a tokio runtime.
    pub fn slot_writer(&self) -> SlotWriter {
        let writer = machine::SlotWriter::new(self.endpoints(), self.options().pool.buffer_bytes);
        SlotWriter {
            driver: Driver::spawn(self, Dispatcher(writer)),
            ids: Arc::new(ProducerIds::new(self.admin())),
            shares: Shares::of(self.options().pool.buffer_bytes),
        }
    }
}

impl SlotWriter {
    /// The most keys that one [claim](Self::claim) should name.
    pub const MAX_CLAIMED_KEYS: usize = 2048;

    /// An id that no other producer has, or has had. It needs the metadata group, or else a [spare](Self::keep_spare_ids).
    pub async fn producer_id(&self) -> Result<u64, Error> {
        self.ids.take(None).await
    }

    /// The same, but it falls back on `reserve` if it has no spare of its own.
    pub async fn producer_id_with(&self, reserve: &SpareIds) -> Result<u64, Error> {
        self.ids.take(Some(reserve)).await
    }

    /// Sees to it that there are ids for when the metadata group does not answer. Call it often: it seldom does anything.
    pub fn keep_spare_ids(&self) {
        self.ids.keep_spares();
    }

    /// Queues a batch at once, however full the writer is. A repeat of one of its producer's last five in the slot is
    /// not stored again, and gets the offset of the original.
    pub fn append(
        &self,
        topic: &Stream,
        mut batch: SlotBatch,
        sequence: Option<Sequence>,
        timeout: Duration,
    ) -> Appending {
        // Callers have many threads, where the writer and the leader each have one.
        if sequence.is_some() {
            batch.take_prints();
        }
        let (sender, receiver) = oneshot::channel();
        self.driver.with_turn_if(|Dispatcher(it), now| {
            let target = (topic.id, it.partition_of(topic.id, batch.slot));
            let share = self.shares.take(target, BATCH_BYTES + batch.encoded.len());
            batch.queued_at = now.instant;
            it.submit((sender, Some(share)), topic, (batch, sequence), now.instant + timeout);
            !it.is_gathering()
        });
        Appending(receiver)
    }

    /// Keeps this [keeper](SlotBatch::keeper)'s batches for the slot in their queue for `time` from now, whatever their
    /// timeouts. So a caller can give its own client a timeout, and know the retry for what is still on its way.
    pub fn keep(&self, keeper: u64, topic: StreamId, slot: u32, time: Duration) {
        self.driver.with(|Dispatcher(it), now| it.keep(keeper, (topic, slot), now.instant + time));
    }

    /// Has this keeper's batches for the slot wait, if they have never been sent, until it next [keeps](Self::keep) them.
    /// Once one that waits so is no longer kept, it is given up. It does nothing if they might take the room that others need.
    pub fn hold(&self, keeper: u64, topic: StreamId, slot: u32) {
        if self.shares.is_lightly_used() {
            self.driver.with(|Dispatcher(it), _| it.hold(keeper, (topic, slot)));
        }
    }

    /// Stops keeping this keeper's batches for the slot, up to its number `last`, whatever it keeps later.
    pub fn release(&self, keeper: u64, topic: StreamId, slot: u32, last: u64) {
        self.driver.with(|Dispatcher(it), now| it.release((keeper, last), (topic, slot), now.instant));
    }

    /// Forgets a keeper, whose batches then have their own timeouts again.
    pub fn keep_no_more(&self, keeper: u64) {
        self.driver.with(|Dispatcher(it), now| it.keep_no_more(keeper, now.instant));
    }

    /// Gives up every batch. Those that have been sent may yet be stored.
    pub fn give_up_all(&self) {
        self.driver.with(|Dispatcher(it), _| it.give_up_all());
    }

    /// Whether the slot's leader has lately answered, if only that it is busy.
    pub fn hears_from_leader(&self, topic: StreamId, slot: u32) -> bool {
        self.driver.with(|Dispatcher(it), now| it.hears_from_leader(now.instant, (topic, slot)))
    }

    /// Notes that the caller has refused a batch itself, so that its producer's next cannot take its place in the slot.
    pub fn on_refused(&self, topic: &str, slot: u32, sequence: Sequence) {
        self.driver.with(|Dispatcher(it), now| it.on_refused(now.instant, (topic, slot), sequence));
    }

    /// The same for these encoded records, of which only keys and `key_seq`s count. No later reading then begins one of their keys.
    pub fn on_readings_refused(&self, topic: &str, slot: u32, records: &[u8]) {
        self.driver.with(|Dispatcher(it), now| it.on_readings_refused(now.instant, (topic, slot), records));
    }

    /// Notes that the producer will never send again what has failed in this slot.
    pub fn on_given_up(&self, topic: &str, slot: u32, producer: u64) {
        self.driver.with(|Dispatcher(it), _| it.on_given_up((topic, slot), producer));
    }

    /// What each of these slots has of this producer, if anything. The cluster must be at version 3, since a node of release 0.2
    /// would take the numbers for records.
    pub async fn look(
        &self,
        topic: &Stream,
        (slots, producer): (&[u32], u64),
        look: Look,
        timeout: Duration,
    ) -> Result<Vec<(u32, Unheard)>, AppendError> {
        let mut found = Vec::new();
        for slots in slots.chunks(LOOKS_AT_ONCE) {
            let ask = |&slot| (slot, self.call(topic, (slot, SlotCall::Look(producer, look)), timeout));
            for (slot, answer) in Vec::from_iter(slots.iter().map(ask)) {
                match answer.await {
                    Ok(0) => {}
                    // Its leader has yet to hear of the cluster's version.
                    Err(AppendError::AlreadyStored) if !matches!(look, Look::Begin(_)) => {}
                    Err(AppendError::AlreadyStored) => return Err(AppendError::TimedOut),
                    answer => found.push((slot, Unheard(answer?))),
                }
            }
        }
        Ok(found)
    }

    /// Takes a step in asking that keys which belong in `slot` may be put in other slots: those that have these hashes
    /// there, or all if none is named. Native producers are refused a key that has been put elsewhere, for good.
    /// It goes ahead whether or not this is polled.
    pub fn claim(
        &self,
        topic: &Stream,
        (slot, hashes): (u32, &[KeyHash]),
        step: ClaimStep,
        timeout: Duration,
    ) -> impl Future<Output = Result<SlotClaim, AppendError>> + use<> {
        let keys = Vec::from_iter(hashes.iter().map(|hash| (*hash, &[][..])));
        self.claim_from(PartitionId(0), topic, (slot, &keys), step, timeout)
    }

    /// The same, but only `home` or a later partition may answer. A batch that [dates its claims](SlotBatch::date_claims) needs that.
    /// Each hash comes with its key. A slot that has more native keys than it lists refuses any that does not.
    pub fn claim_from(
        &self,
        home: PartitionId,
        topic: &Stream,
        (slot, keys): (u32, &[(KeyHash, &[u8])]),
        step: ClaimStep,
        timeout: Duration,
    ) -> impl Future<Output = Result<SlotClaim, AppendError>> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.driver.with(|Dispatcher(it), now| {
            it.claim((sender, None), topic, (slot, keys, step), home, now.instant + timeout)
        });
        async move {
            match Appending(receiver).await {
                Ok(ClaimStep::TAKEN) => Ok(SlotClaim::Granted),
                Ok(ClaimStep::ALL_TAKEN) => Ok(SlotClaim::GrantedEverywhere),
                Ok(_) => Ok(SlotClaim::Free),
                Err(AppendError::Behind) => Ok(SlotClaim::Refused),
                Err(error) => Err(error),
            }
        }
    }

    /// Makes a call that names no keys. It goes ahead whether or not this is polled.
    pub(crate) fn call(&self, topic: &Stream, what: (u32, SlotCall), timeout: Duration) -> Appending {
        let (sender, receiver) = oneshot::channel();
        self.driver.with(|Dispatcher(it), now| it.call((sender, None), topic, what, now.instant + timeout));
        Appending(receiver)
    }

    /// Waits until the slot's partition may have more of the buffer. It says `false` if that holds its share and has not
    /// answered for `patience`, so that the caller can refuse the batch and go on to those for other partitions.
    pub async fn room_for(&self, topic: &Stream, slot: u32, patience: Duration) -> bool {
        if self.shares.is_lightly_used() {
            return true;
        }
        let partition = self.driver.peek(|Dispatcher(it)| it.partition_of(topic.id, slot));
        Box::pin(self.shares.room_for(&(topic.id, partition), patience)).await
    }
}

impl Future for Appending {
    type Output = Result<u64, AppendError>;

    /// If the writer has been dropped, the batch is in doubt.
    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(cx).map(|answer| answer.unwrap_or(Err(AppendError::TimedOut)))
    }
}

impl Dispatch for Machine {
    fn dispatch(&mut self) {
        while let Some(((sender, _), answer)) = self.next_answer() {
            _ = sender.send(answer);
        }
    }
}
