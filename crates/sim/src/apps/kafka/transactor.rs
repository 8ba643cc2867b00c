//! A transactional producer. Each transaction writes to a few slots, and most commit their own number as their job's offset in some slot.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kafka_protocol::ResponseError::{self, *};
use kafka_protocol::messages::add_partitions_to_txn_request::AddPartitionsToTxnTopic;
use kafka_protocol::messages::txn_offset_commit_request::{
    TxnOffsetCommitRequestPartition, TxnOffsetCommitRequestTopic,
};
use kafka_protocol::messages::{
    AddOffsetsToTxnRequest, AddPartitionsToTxnRequest, AddPartitionsToTxnResponse, EndTxnRequest,
    InitProducerIdRequest, TxnOffsetCommitRequest, TxnOffsetCommitResponse,
};
use rand::Rng;
use tidelog_client::ambient;
use tidelog_protocol::{Random, marks};
use tokio::time::{Instant, sleep, sleep_until};

use super::batches::{self, Batch, Identity, Keys};
use super::route::Route;
use super::{Answer, fetch_offsets, first_error, name, topic_name};
use crate::apps::{App, INVOICES, READINGS, timestamp};
use crate::check::apps::records::{Owed, Sender};
use crate::dice::{Dice, ms, secs};
use crate::{Checked, Violation, broken, require};

/// docs/limits.md: a batch that is given up sooner can commit with the next transaction, if its producer keeps its epoch.
const LEAST_WAIT_FOR_A_BATCH: Duration = ms(3100);
/// It stalls past no longer timeout.
const LONGEST_STALL: Duration = secs(3);

struct Transactor<'a> {
    app: &'a App,
    id: &'static str,
    timeout: Duration,
    coordinator: Route<'a>,
    group: Route<'a>,
    leader: Route<'a>,
    sender: Sender,
    identity: Identity,
    sequences: BTreeMap<i32, i32>,
    /// The unanswered batches of the transaction that it has aborted, which it sends again in the next.
    redo: Vec<Batch>,
    /// It has taken numbers back under this epoch.
    has_reused_numbers: bool,
    /// It has left a request of its last transaction unanswered.
    has_given_up: bool,
    /// A transaction of this epoch has lasted long enough to time out.
    has_overstayed: bool,
    /// The share of its unanswered writes and offsets at which it aborts.
    gives_up: f64,
    random: Random,
}

/// Why a transaction is not committed.
enum Setback {
    /// It keeps its epoch.
    Abort,
    AbortAndRaiseEpoch,
    /// Its program ends, and begins again.
    Restart,
    Told(ResponseError),
    Broken(Violation),
}

impl From<Violation> for Setback {
    fn from(violation: Violation) -> Self {
        Self::Broken(violation)
    }
}

impl From<ResponseError> for Setback {
    fn from(error: ResponseError) -> Self {
        Self::Told(error)
    }
}

pub(crate) async fn transact(app: &App, id: &'static str, timeout: Duration) -> Checked {
    app.observed().transactions.on_producer(id, app.host);
    let mut last = None;
    while !app.is_finishing() {
        let (mut random, sender) = (ambient::generator(), app.observed().records.new_sender(Owed::Once));
        let mut transactor = Transactor {
            app,
            id,
            timeout,
            coordinator: Route::to_transactions(app, id),
            group: Route::to_group(app, id),
            leader: Route::to_topic(app, INVOICES),
            sender,
            identity: Identity::NONE,
            sequences: BTreeMap::new(),
            redo: Vec::new(),
            has_reused_numbers: false,
            has_given_up: false,
            has_overstayed: false,
            gives_up: random.one_of([0.1, 0.5, 1.0]),
            random,
        };
        if let Err(error) = transactor.run(&mut last).await? {
            let has_cause = transactor.has_overstayed || app.observed().transactions.has_rivals(id);
            let is_fence = matches!(error, ProducerFenced | InvalidProducerEpoch | InvalidTxnState);
            require!(
                Saved,
                is_fence && has_cause,
                "{} is told {error:?} without cause, after {last:?}",
                app.host
            );
            marks::reached("sim: a transactional producer was fenced");
            sleep(transactor.random.up_to(secs(1))).await;
        }
    }
    Ok(())
}

impl Transactor<'_> {
    /// One life of the program. `last` is the number of its latest transaction, in this life or an earlier one.
    async fn run(&mut self, last: &mut Option<usize>) -> Checked<Answer> {
        if let Err(error) = self.init().await? {
            return Ok(Err(error));
        }
        self.audit(*last).await?;
        while !self.app.is_finishing() {
            let (number, began) = (self.app.observed().transactions.begin(self.id), Instant::now());
            self.app.note(format_args!("begins transaction {number} as {:?}", self.identity));
            *last = Some(number);
            let ended = match self.fill(number).await {
                Ok(()) => self.end(number, true).await?,
                Err(Setback::Abort) => self.end(number, false).await?,
                Err(Setback::AbortAndRaiseEpoch) => match self.end(number, false).await? {
                    Ok(()) => self.init().await?,
                    failure => failure,
                },
                Err(Setback::Restart) => return Ok(Ok(())),
                Err(Setback::Told(error)) => Err(error),
                Err(Setback::Broken(violation)) => return Err(violation),
            };
            self.has_overstayed |= began.elapsed() >= self.timeout;
            if ended.is_err() {
                return Ok(ended);
            }
            if self.random.chance(0.2) {
                self.audit(*last).await?;
            }
            if self.random.chance(0.2) {
                self.random.one_of([&mut self.coordinator, &mut self.group, &mut self.leader]).hang_up();
            }
            self.app.pause().await;
        }
        Ok(Ok(()))
    }

    /// Starts, or raises its epoch if it has one.
    async fn init(&mut self) -> Checked<Answer> {
        let request = InitProducerIdRequest::default()
            .with_transactional_id(Some(name(self.id).into()))
            .with_transaction_timeout_ms(self.timeout.as_millis() as i32)
            .with_producer_id(self.identity.id.into())
            .with_producer_epoch(self.identity.epoch);
        Ok(self.coordinator.insist(&request, |it| it.error_code).await?.map(|response| {
            self.identity = Identity { id: response.producer_id.0, epoch: response.producer_epoch };
            (self.sequences, self.redo, self.has_reused_numbers) = Default::default();
        }))
    }

    /// Reads its job's offsets. Its transactions up to the `last` have ended, one way or the other.
    async fn audit(&mut self, last: Option<usize>) -> Checked {
        let offsets = fetch_offsets(&mut self.group, self.id).await?;
        self.app.observed().transactions.on_offset(self.id, last, offsets)
    }

    async fn fill(&mut self, number: usize) -> Result<(), Setback> {
        let (count, redo) = (self.app.observed().slots[INVOICES], std::mem::take(&mut self.redo));
        let slots = (0..self.random.random_range(1..=3)).map(|_| self.random.random_range(0..count));
        let slots = BTreeSet::from_iter(slots.chain(redo.iter().map(|it| it.slot)));
        if std::mem::take(&mut self.has_given_up) && self.random.chance(0.7) {
            // That request may then find this transaction open, with nothing in it yet.
            self.add_slots(&(0..count).collect()).await?;
            self.add_group().await?;
            sleep(self.random.up_to(secs(2))).await;
        }
        self.add_slots(&slots).await?;
        if !redo.is_empty() {
            marks::reached("sim: an aborted transaction's batches were sent again in the next");
            self.write(number, redo).await?;
        }
        for _ in 0..self.random.random_range(1..=2) {
            let batches = slots.iter().map(|slot| self.new_batch(*slot)).collect();
            self.write(number, batches).await?;
            self.app.pause().await;
        }
        if self.random.chance(0.6) {
            self.stage_offset(number).await?;
        }
        match self.random.random_range(0..100) {
            _ if self.app.is_calm() => {}
            0..25 => return Err(Setback::Abort),
            25..30 => return Err(Setback::Restart),
            30..35 if self.timeout <= LONGEST_STALL => sleep(self.timeout + self.random.up_to(ms(500))).await,
            _ => {}
        }
        Ok(())
    }

    async fn add_slots(&mut self, slots: &BTreeSet<i32>) -> Result<(), Setback> {
        let topic = AddPartitionsToTxnTopic::default().with_name(topic_name(INVOICES));
        let request = AddPartitionsToTxnRequest::default()
            .with_v3_and_below_transactional_id(name(self.id).into())
            .with_v3_and_below_producer_id(self.identity.id.into())
            .with_v3_and_below_producer_epoch(self.identity.epoch)
            .with_v3_and_below_topics(vec![topic.with_partitions(slots.iter().copied().collect())]);
        let code = |it: &AddPartitionsToTxnResponse| {
            let slots = it.results_by_topic_v3_and_below.iter().flat_map(|it| &it.results_by_partition);
            first_error(slots.map(|it| it.partition_error_code))
        };
        self.coordinator.insist(&request, code).await??;
        Ok(())
    }

    fn new_batch(&mut self, slot: i32) -> Batch {
        let new = |_| (self.app.observed().records.new_record(self.sender, (INVOICES, slot)), timestamp());
        let records = (0..self.random.random_range(1..=3)).map(new).collect();
        Batch { slot, records, identity: Some(self.identity), sequence: 0 }
    }

    /// Sends a batch to each of some slots, until all are acknowledged.
    async fn write(&mut self, number: usize, mut batches: Vec<Batch>) -> Result<(), Setback> {
        for batch in &mut batches {
            batch.sequence = self.sequences.get(&batch.slot).copied().unwrap_or(0);
            self.app.observed().on_joining(number, batch.ids());
        }
        while !batches.is_empty() {
            self.leader.link().await?;
            self.app.note(format_args!("sends {batches:?}"));
            let (request, sent_at) =
                (batches::request(INVOICES, &batches, Keys::None, Some(self.id)), Instant::now());
            let Some(response) = self.leader.call(&request).await? else {
                if self.gives_up() {
                    return Err(self.give_up(batches, sent_at).await);
                }
                continue;
            };
            for (slot, outcome) in batches::outcomes(&response) {
                match outcome {
                    Ok(base) => {
                        let at = batches.iter().position(|it| it.slot == slot).expect("it was sent");
                        let batch = batches.remove(at);
                        tracing::debug!("slot {slot} has it at {base:?}");
                        self.app.observed().records.on_saved(batch.ids(), base)?;
                        self.sequences.insert(slot, batch.sequence + batch.records.len() as i32);
                    }
                    Err(error) if self.leader.may_retry(error).await? => self.leader.back_off().await,
                    Err(UnknownServerError | OutOfOrderSequenceNumber) if self.has_reused_numbers => {
                        return Err(Setback::AbortAndRaiseEpoch);
                    }
                    Err(error) => return Err(error.into()),
                }
            }
        }
        Ok(())
    }

    fn gives_up(&mut self) -> bool {
        self.has_given_up = !self.app.is_calm() && self.random.chance(self.gives_up);
        self.has_given_up
    }

    async fn give_up(&mut self, unanswered: Vec<Batch>, sent_at: Instant) -> Setback {
        if !self.app.habits.library.is_in_lockstep {
            return Setback::AbortAndRaiseEpoch;
        }
        sleep_until(sent_at + LEAST_WAIT_FOR_A_BATCH).await;
        self.has_reused_numbers = true;
        if self.random.random() {
            self.redo = unanswered;
        }
        Setback::Abort
    }

    async fn add_group(&mut self) -> Result<(), Setback> {
        let Identity { id, epoch } = self.identity;
        let request = AddOffsetsToTxnRequest::default()
            .with_transactional_id(name(self.id).into())
            .with_producer_id(id.into())
            .with_producer_epoch(epoch)
            .with_group_id(name(self.id).into());
        self.coordinator.insist(&request, |it| it.error_code).await??;
        Ok(())
    }

    async fn stage_offset(&mut self, number: usize) -> Result<(), Setback> {
        self.add_group().await?;
        let Identity { id, epoch } = self.identity;
        let slot = self.random.random_range(0..self.app.observed().slots[READINGS]);
        let slots = vec![
            TxnOffsetCommitRequestPartition::default()
                .with_partition_index(slot)
                .with_committed_offset(number as i64),
        ];
        let topic =
            TxnOffsetCommitRequestTopic::default().with_name(topic_name(READINGS)).with_partitions(slots);
        let request = TxnOffsetCommitRequest::default()
            .with_transactional_id(name(self.id).into())
            .with_producer_id(id.into())
            .with_producer_epoch(epoch)
            .with_group_id(name(self.id).into())
            .with_topics(vec![topic]);
        let code = |it: &TxnOffsetCommitResponse| {
            first_error(it.topics[0].partitions.iter().map(|it| it.error_code))
        };
        self.app.observed().transactions.on_staging(number, slot as u32);
        loop {
            match self.group.try_once(&request, code).await? {
                Some(answer) => return Ok(answer.map(drop)?),
                None if self.gives_up() => return Err(Setback::Abort),
                None => {}
            }
        }
    }

    async fn end(&mut self, number: usize, commits: bool) -> Checked<Answer> {
        let request = EndTxnRequest::default()
            .with_transactional_id(name(self.id).into())
            .with_producer_id(self.identity.id.into())
            .with_producer_epoch(self.identity.epoch)
            .with_committed(commits);
        self.app.note(format_args!("{} transaction {number}", if commits { "commits" } else { "aborts" }));
        if commits {
            self.app.observed().transactions.on_committing(number);
        }
        match self.coordinator.insist(&request, |it| it.error_code).await? {
            Ok(_) if commits => self.app.observed().transactions.on_committed(number).map(Ok),
            Ok(_) => Ok(Ok(())),
            Err(error @ (ProducerFenced | InvalidProducerEpoch | InvalidTxnState)) => Ok(Err(error)),
            Err(error) => broken!(Saved, "the end of transaction {number} fails without cause: {error:?}"),
        }
    }
}
