//! One of Kafka's producers, and the gateway that serves it.
//!
//! With an id it has five batches in flight in each slot, and sends each again until it is acknowledged. Between it and
//! its gateway, requests and answers get lost. Without one it sends each batch once, and if its
//! link is lossy, hangs up on some.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use rand::Rng;
use tidelog_client::machine::{Endpoints, SlotWriter};
use tidelog_client::{AppendError, BatchSender, Sequence, SlotBatch};
use tidelog_protocol::net::{Endpoint, Network};
use tidelog_protocol::wire::{Habit, Habits, REMEMBERED_BATCHES};
use tidelog_protocol::{Instant, KeyHash, Random, Record, Stream, Timestamp, marks};

use super::TopicClient;
use crate::check::{BatchId, Checker, value_of};
use crate::clients::{Client, Moment};
use crate::dice::{Dice, ms, secs};
use crate::{Checked, Host, broken, require};

const RETRY_BACKOFF: Duration = ms(20);
/// A producer whose oldest batch leaves a gap for this long begins a new epoch.
const DELIVERY_TIMEOUT: Duration = secs(3);
/// One without an id waits while it has this many batches in flight for a slot.
const MAX_UNNUMBERED: usize = 20;
const OVERTIME: Duration = secs(20);
const KEEPER: u64 = 1;

const OVERTAKING: Habits = Habits::NONE.with(Habit::NeverReusesNumbers).with(Habit::OvertakesItself);
const RECUTTING: Habits = Habits::NONE.with(Habit::CutsBatchesAnew).with(Habit::CannotPassAGap);
pub(super) const RENUMBERING: Habits =
    Habits::NONE.with(Habit::RenumbersRetries).with(Habit::CutsBatchesAnew).with(Habit::CannotPassAGap);

/// How a producer of the topic behaves.
#[derive(Clone, Copy, Debug)]
pub struct Sending {
    /// Its id, and the number that it begins with in every slot.
    pub id: Option<(u64, u32)>,
    /// The longest pause between two batches.
    pub pause: Duration,
    /// How long its gateway tries each request.
    pub timeout: Duration,
    /// The share of its requests, and of their answers, that are lost on the way to and from its gateway.
    pub loss: f64,
    /// The most that a record has in addition to its name.
    pub padding_bytes: usize,
    /// Whose it has.
    pub conduct: Conduct,
}

impl Sending {
    /// How often its gateway finds it connected, after it has sent this batch without an id.
    fn looks_before_hang_up(&self, batch: BatchId) -> i64 {
        let may_hang_up = self.loss > 0.0 && !matches!(self.conduct, Conduct::Patient | Conduct::Kept);
        if may_hang_up && batch.is_multiple_of(5) { batch as i64 % 4 } else { i64::MAX }
    }
}

/// What one of Kafka's clients does beside keeping the rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conduct {
    /// It sends a batch whatever has become of the earlier ones.
    Overtaking,
    /// The same, but it may begin a slot above zero, and so raises no epoch for that.
    Pipelining,
    /// It sends batches only in order, and so takes an ack to mean that all the earlier ones are saved too.
    InOrder,
    /// It gives a failed batch's numbers to the next.
    Renumbering,
    /// As `InOrder`, when it has a batch refused elsewhere whenever one of these times out: it raises its epoch.
    InOrderWithRefusals,
    /// It has no id, and gives a busy leader overtime. A timeout would have it double and reorder records, so none may come.
    Patient,
    /// It has no id, and its gateway keeps its batches for as long as it tries. Here too no timeout may come.
    Kept,
}

impl Conduct {
    fn habits(self) -> Habits {
        match self {
            Self::Overtaking => OVERTAKING,
            Self::InOrder | Self::InOrderWithRefusals => RECUTTING,
            Self::Pipelining => Habits::NONE,
            Self::Renumbering => RENUMBERING,
            Self::Patient | Self::Kept => Habits::UNKNOWN,
        }
    }

    fn is_in_order(self) -> bool {
        matches!(self, Self::InOrder | Self::InOrderWithRefusals)
    }
}

/// The connection that a batch came on. It closes once the gateway has looked at it so many times.
#[derive(Debug)]
struct Connection(AtomicI64);

impl BatchSender for Connection {
    fn has_gone(&self) -> bool {
        self.0.fetch_sub(1, Relaxed) <= 0
    }
}

pub(crate) struct SlotProducer {
    host: Host,
    topic: Stream,
    sending: Sending,
    writer: SlotWriter<(u32, BatchId)>,
    queues: Vec<SlotQueue>,
    next_at: Instant,
    /// The time of its latest batch. No two share one.
    made_at: Timestamp,
    random: Random,
}

/// Its business with one slot.
struct SlotQueue {
    next: Option<Sequence>,
    /// From the oldest that has no final answer. The others may have one.
    window: VecDeque<Open>,
    has_had_refusal: bool,
    /// The highest offset that it has been given.
    saved_at: u64,
    /// Where the offsets went on after a loss, and how many of its batches have failed with no other possible cause.
    doubted: (u64, usize),
}

struct Open {
    id: BatchId,
    count: u32,
    /// The rules for a producer that cuts batches anew go by its records' times.
    made_at: Option<Timestamp>,
    sequence: Option<Sequence>,
    /// When it is next given to the gateway.
    send_at: Instant,
    first_gap_at: Option<Instant>,
    is_settled: bool,
    /// A try of it has had no answer.
    was_unanswered: bool,
    /// That was so when an epoch began. No other may fail for being stored.
    is_renumbered: bool,
}

impl SlotProducer {
    pub fn start(host: Host, mut endpoints: Endpoints, topic: &Stream, sending: Sending) -> Self {
        let next = sending.id.map(|(producer, first)| Sequence { producer, epoch: 0, first });
        let queues = (0..topic.hash.max_partitions())
            .map(|_| SlotQueue {
                next,
                window: VecDeque::new(),
                has_had_refusal: false,
                saved_at: 0,
                doubted: (0, 0),
            })
            .collect();
        let (random, writer) = (endpoints.random().fork(), SlotWriter::new(endpoints, usize::MAX));
        Self {
            host,
            topic: topic.clone(),
            sending,
            writer,
            queues,
            next_at: Instant(0),
            made_at: Timestamp(0),
            random,
        }
    }

    fn make_batch(&mut self, moment: Moment, checker: &mut Checker) {
        let (slot, count) =
            (self.random.random_range(0..self.queues.len()), self.random.magnitude(1, 40) as u32);
        let SlotQueue { next, window, .. } = &mut self.queues[slot];
        if window.len() >= if next.is_some() { REMEMBERED_BATCHES } else { MAX_UNNUMBERED } {
            return;
        }
        if window.is_empty() && self.random.chance(0.02) {
            *next = next.map(next_epoch);
        }
        let id = checker.topic.new_batch(moment.real, self.host, slot as u32, count);
        let sequence = std::mem::replace(next, next.map(|it| it.after(count)));
        let send_at = moment.local.instant;
        self.made_at = moment.local.wall.max(Timestamp(self.made_at.0 + 1));
        let made_at = self.sending.conduct.is_in_order().then_some(self.made_at);
        window.push_back(Open {
            id,
            count,
            made_at,
            sequence,
            send_at,
            first_gap_at: None,
            is_settled: false,
            was_unanswered: false,
            is_renumbered: false,
        });
    }

    fn send_due(&mut self, now: Instant, checker: &Checker) {
        for (slot, queue) in (0..).zip(&mut self.queues) {
            // Like Kafka's clients, it lets what is in flight drain before it begins a new epoch.
            let is_draining = queue.is_stuck(now, checker) && queue.has_batch_in_flight();
            for place in 0..queue.window.len() {
                let is_held = self.sending.conduct.is_in_order() && !queue.is_next_in_order(place);
                let Some(open) = queue.window.get_mut(place).filter(|open| open.send_at <= now) else {
                    continue;
                };
                if is_draining || is_held || open.sequence.is_some() && self.random.chance(self.sending.loss)
                {
                    open.send_at = now + RETRY_BACKOFF;
                    continue;
                }
                let mut batch =
                    SlotBatch::new(checker.topic.slots(), slot).expect("it has a queue for each slot");
                for index in 0..open.count {
                    let value = value_of(open.id, index, open.id as usize % (self.sending.padding_bytes + 1));
                    let (key, created_at) = (index.to_le_bytes(), open.made_at);
                    batch
                        .push(Record { created_at, ..Record::new(KeyHash(0), &key, &value) })
                        .expect("it is small");
                }
                batch.caution.habits = self.sending.conduct.habits();
                batch.caution.may_repeat_old_epoch =
                    open.sequence.is_some() && checker.topic.has_cautious_gateways;
                if self.sending.conduct == Conduct::Patient {
                    batch.overtime = OVERTIME;
                }
                batch.keeper = (self.sending.conduct == Conduct::Kept).then_some((KEEPER, 0));
                batch.sender = Some(Arc::new(Connection(self.sending.looks_before_hang_up(open.id).into())));
                open.send_at = Instant::NEVER;
                self.writer.submit(
                    (slot, open.id),
                    &self.topic,
                    (batch, open.sequence),
                    now + self.sending.timeout,
                );
            }
        }
    }

    fn on_answer(
        &mut self,
        now: Instant,
        (slot, id): (u32, BatchId),
        answer: Result<u64, AppendError>,
        checker: &mut Checker,
    ) -> Checked {
        tracing::debug!("batch {id} of slot {slot}: {answer:?}");
        let queue = &mut self.queues[slot as usize];
        let place =
            queue.window.iter().position(|open| open.id == id).expect("a batch has one request at a time");
        let follows_a_doubt = queue.window.range(..place).any(|it| it.was_unanswered);
        let (open, is_lost) = (&mut queue.window[place], self.random.chance(self.sending.loss));
        queue.has_had_refusal |=
            self.sending.conduct == Conduct::InOrderWithRefusals && answer == Err(AppendError::TimedOut);
        let is_saved = matches!(answer, Ok(_) | Err(AppendError::AlreadyStored));
        let follows_a_gap =
            checker.lineage.has_a_gap(self.topic.id, checker.topic.slots().range(slot).first());
        let range = checker.topic.slots().range(slot);
        let loss = *checker.lineage.map.last_loss(self.topic.id, range).get(range.first());
        if queue.doubted.0 != loss.start {
            queue.doubted = (loss.start, 0);
        }
        // As docs/internals/kafka-internals.md has it.
        let may_have_been_lost = checker.may_have_forced_the_topic()
            && open.sequence.is_some_and(|it| it.producer <= loss.last_producer)
            && open
                .made_at
                .is_some_and(|at| at.0 < loss.before || checker.clocks.may_have_seemed_ahead(self.host))
            && queue.saved_at < loss.start
            && queue.doubted.1 < REMEMBERED_BATCHES;
        let may_be_a_repeat = checker.topic.has_cautious_gateways && open.is_renumbered;
        queue.saved_at = queue.saved_at.max(*answer.as_ref().unwrap_or(&0));
        // A gap may be the answer to its gateway's second try, while the first is still on its way behind the batch before it.
        open.was_unanswered |= matches!(answer, Err(AppendError::TimedOut))
            || is_saved && is_lost
            || answer == Err(AppendError::Gap) && follows_a_doubt;
        open.is_settled = match (answer, open.sequence) {
            (Ok(_), None) if self.sending.looks_before_hang_up(id) == 0 => {
                broken!(Order, "batch {id} of slot {slot} was stored though its sender had hung up")
            }
            (Ok(base), sequence) => {
                checker.on_batch_saved(id, Some(base)).map(|()| sequence.is_none() || !is_lost)?
            }
            (Err(AppendError::AlreadyStored), Some(_)) => {
                checker.on_batch_saved(id, None).map(|()| !is_lost)?
            }
            // It was stored, perhaps in what has been given up.
            (Err(AppendError::MayBeStored), sequence) if follows_a_gap => {
                queue.has_had_refusal |= sequence.is_some();
                checker.on_batch_doubted(id).map(|()| true)?
            }
            // Its records have times, so a forced seal doubts it, even if that turns out to have lost nothing. It need not be stored.
            (Err(AppendError::MayBeStored), Some(_)) if may_have_been_lost => {
                queue.has_had_refusal = true;
                queue.doubted.1 += usize::from(!may_be_a_repeat);
                checker.on_failed_after_loss(id, loss.start, may_be_a_repeat);
                true
            }
            // No two of its batches are alike, so it is. The producer fails it, and raises its epoch.
            (Err(AppendError::MayBeStored), Some(_)) if may_be_a_repeat => {
                queue.has_had_refusal = true;
                checker.on_batch_saved(id, None).map(|()| true)?
            }
            // A slot forgets where batches are only at a jump in its offsets.
            (Err(AppendError::AlreadyStored), None) if checker.may_have_forced_the_topic() => {
                checker.on_batch_saved(id, None).map(|()| true)?
            }
            (Err(AppendError::TimedOut), sequence)
                if !matches!(self.sending.conduct, Conduct::Patient | Conduct::Kept) =>
            {
                sequence.is_none()
            }
            (Err(AppendError::NoRoom | AppendError::NoRoomForKey(_)), sequence)
                if checker.topic.may_be_short_of_memory =>
            {
                sequence.is_none()
            }
            (Err(AppendError::Gap), Some(_)) => {
                // It is told that its oldest is out of order.
                queue.has_had_refusal |= self.sending.conduct == Conduct::Overtaking && place == 0;
                open.first_gap_at = open.first_gap_at.or(Some(now)).filter(|_| place == 0);
                false
            }
            // Kafka's clients fail such a batch.
            (Err(AppendError::Behind), Some(_)) => {
                let has_cause = checker.may_have_forgotten_sender(id);
                require!(
                    Order,
                    has_cause,
                    "batch {id} of slot {slot} was overtaken by its sender's later ones"
                );
                true
            }
            (Err(AppendError::StreamDeleted), _) if checker.lineage.is_deleted(self.topic.id) => true,
            (Err(error), _) => broken!(Saved, "batch {id} of slot {slot} failed without cause: {error}"),
        };
        open.send_at = if open.is_settled { Instant::NEVER } else { now + RETRY_BACKOFF };
        if self.sending.conduct.is_in_order() && is_saved && open.is_settled {
            for earlier in queue.window.range_mut(..place).filter(|open| !open.is_settled) {
                checker.topic.on_implied(earlier.id);
                (earlier.is_settled, earlier.send_at) = (true, Instant::NEVER);
            }
        }
        while queue.window.pop_front_if(|open| open.is_settled).is_some() {}
        if queue.is_stuck(now, checker) {
            queue.begin_epoch();
        }
        Ok(())
    }
}

impl SlotQueue {
    fn is_stuck(&self, now: Instant, checker: &Checker) -> bool {
        self.has_had_refusal
            || self.window.front().is_some_and(|oldest| {
                oldest.first_gap_at.is_some_and(|since| now - since >= DELIVERY_TIMEOUT)
                    && checker.may_have_forgotten_sender(oldest.id)
            })
    }

    /// Whether all the earlier batches are on their way, and none of the later ones is.
    fn is_next_in_order(&self, place: usize) -> bool {
        let mut others = self.window.iter().enumerate().filter(|(at, open)| *at != place && !open.is_settled);
        others.all(|(at, open)| (at < place) == (open.send_at == Instant::NEVER))
    }

    fn has_batch_in_flight(&self) -> bool {
        self.window.iter().any(|open| !open.is_settled && open.send_at == Instant::NEVER)
    }

    /// It waits until its gateway has none of its batches.
    fn begin_epoch(&mut self) {
        if !self.has_batch_in_flight() {
            marks::reached("sim: a stuck producer began a new epoch");
            (self.next, self.has_had_refusal) = (self.next.map(next_epoch), false);
            for open in self.window.iter_mut().filter(|open| !open.is_settled) {
                (open.sequence, open.first_gap_at) = (self.next, None);
                open.is_renumbered = open.was_unanswered;
                self.next = self.next.map(|it| it.after(open.count));
            }
        }
    }
}

fn next_epoch(sequence: Sequence) -> Sequence {
    Sequence { epoch: sequence.epoch + 1, first: 0, ..sequence }
}

impl TopicClient for SlotProducer {
    /// One without an id could be overtaken by what the old gateway has sent, as it could in Kafka, so it stops.
    fn reconnect(&mut self, endpoints: Endpoints) {
        self.writer = SlotWriter::new(endpoints, usize::MAX);
        if self.sending.id.is_none() {
            self.queues.iter_mut().for_each(|queue| queue.window.clear());
            self.finish();
        }
        let open = self.queues.iter_mut().flat_map(|queue| &mut queue.window);
        for open in open.filter(|open| !open.is_settled) {
            open.was_unanswered |= open.send_at == Instant::NEVER;
            open.send_at = Instant(0);
        }
    }

    fn finish(&mut self) {
        (self.next_at, self.sending.timeout) = (Instant::NEVER, self.sending.timeout.max(secs(2)));
    }

    fn lag(&self, _: &Checker) -> Option<String> {
        let open = self.queues.iter().find_map(|queue| queue.window.front())?;
        Some(format!("{} has no answer for batch {} at {:?}", self.host, open.id, open.sequence))
    }
}

impl Client for SlotProducer {
    fn endpoint(&mut self) -> &mut dyn Endpoint {
        &mut self.writer
    }

    fn turn(&mut self, moment: Moment, net: &mut dyn Network, checker: &mut Checker) -> Checked<Instant> {
        let now = moment.local.instant;
        if self.next_at <= now {
            self.next_at = now + self.random.up_to(self.sending.pause);
            self.make_batch(moment, checker);
        }
        self.send_due(now, checker);
        if self.sending.conduct == Conduct::Kept {
            let slots = 0..self.queues.len() as u32;
            slots.for_each(|slot| self.writer.keep(KEEPER, (self.topic.id, slot), now + OVERTIME));
        }
        let wake_at = self.writer.turn(moment.local, net);
        while let Some((batch, answer)) = self.writer.next_answer() {
            self.on_answer(now, batch, answer, checker)?;
        }
        let resends = self.queues.iter().flat_map(|queue| &queue.window).map(|open| open.send_at);
        Ok(resends.fold(wake_at.min(self.next_at), Instant::min))
    }
}
