//! A transactional producer and its gateway. It commits, aborts and stalls by turns, and sends old requests and batches again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use tidelog_client::machine::{Answer as Reply, Endpoints, SlotBatch, SlotWriter};
use tidelog_protocol::net::{Endpoint, Network};
use tidelog_protocol::wire::kafka_group::{self, Committed, Rights, Stamp, TopicOffsets};
use tidelog_protocol::wire::kafka_transaction::{self, Action, Answer, Error, Init, Participants, Producer};
use tidelog_protocol::wire::{
    CallId, Caution, GroupRequest, GroupResponse, Habits, Nonce, Request, Response, Sequence,
};
use tidelog_protocol::{Instant, KeyHash, Outcome, Random, Record, Stream, marks};

use super::TopicClient;
use crate::check::Checker;
use crate::clients::{Client, Moment};
use crate::dice::{Dice, ms, secs};
use crate::{Checked, broken, require};

const GROUP: &str = "transactions";

/// How a transactional producer behaves.
#[derive(Clone, Copy, Debug)]
pub struct Transacting {
    /// Its transactional id. Two that share one keep fencing each other.
    pub id: &'static str,
    /// The longest pause between two steps.
    pub pause: Duration,
    /// Its transactions' timeout.
    pub timeout: Duration,
    /// The share of its transactions that it aborts.
    pub aborts: f64,
    /// The share in which it stalls for longer than their timeout, and then goes on.
    pub stalls: f64,
    /// The size of its values.
    pub value_bytes: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Step {
    Init(Init),
    Begin,
    Add,
    /// So many more times it sends a batch to each slot.
    Write(u8),
    Stage,
    End(Outcome),
    /// These were known to be committed before it asked for the group's offsets.
    Audit(Vec<usize>),
    Done,
}

pub(crate) struct Transactor {
    /// A batch's token is its slot, unless it is a late copy.
    writer: SlotWriter<Option<u32>>,
    random: Random,
    topic: Stream,
    conduct: Transacting,
    /// The share of its transactions in which it acts as if its last batches had not been answered. It aborts, takes their
    /// numbers back, and sends the same batches in its next transaction.
    pub redoes: f64,
    is_redoing: bool,
    /// How often a backup had been put back when it last asked for an epoch.
    write_offs: usize,
    step: Step,
    step_at: Instant,
    call: Option<CallId>,
    /// By transactional id or group.
    stamps: BTreeMap<&'static str, Stamp>,
    producer: Producer,
    sequences: BTreeMap<u32, u32>,
    /// The open transaction's number and slots.
    open: (usize, BTreeSet<u32>),
    unanswered: usize,
    old_requests: Vec<Request>,
    /// How often a backup had been put back when those were sent.
    old_write_offs: usize,
    old_batches: Vec<(SlotBatch, Sequence)>,
    is_finishing: bool,
}

impl Transactor {
    pub fn start(mut endpoints: Endpoints, topic: Stream, conduct: Transacting) -> Self {
        let random = endpoints.random().fork();
        let mut transactor = Self {
            writer: SlotWriter::new(endpoints, 1 << 20),
            random,
            topic,
            conduct,
            redoes: 0.0,
            is_redoing: false,
            write_offs: 0,
            step: Step::Done,
            step_at: Instant(0),
            call: None,
            stamps: BTreeMap::new(),
            producer: Producer::default(),
            sequences: BTreeMap::new(),
            open: Default::default(),
            unanswered: 0,
            old_requests: Vec::new(),
            old_write_offs: 0,
            old_batches: Vec::new(),
            is_finishing: false,
        };
        transactor.start_afresh();
        transactor
    }

    fn start_afresh(&mut self) {
        let (nonce, spare_id) = (Nonce(self.random.random()), self.random.random_range(1 << 60..1 << 61));
        self.is_redoing = false;
        self.step = Step::Init(Init { nonce, spare_id, former: None, timeout: self.conduct.timeout });
    }

    fn take_step(&mut self, now: Instant, checker: &mut Checker) {
        let (producer, (number, slots), stream) = (self.producer, self.open.clone(), self.topic.id);
        match self.step.clone() {
            Step::Init(init) => {
                self.write_offs = checker.transactions.write_offs;
                self.ask(|stamp| Action::Init(stamp, init))
            }
            Step::Begin if self.is_finishing || self.random.chance(0.05) => {
                self.step = Step::Audit(checker.transactions.committed().collect());
            }
            Step::Begin => {
                let count = self.topic.hash.slots().map_or(0, |it| it.count());
                let slots = (0..3).map(|_| self.random.random_range(0..count));
                (self.open, self.step) = ((checker.transactions.begin(producer), slots.collect()), Step::Add);
            }
            Step::Add => {
                let topics = [(stream, (self.topic.name.clone(), slots))].into();
                self.ask(|stamp| {
                    Action::Add(stamp, producer, Participants { topics, groups: [GROUP.into()].into() })
                });
            }
            Step::Write(0) => self.step = Step::Stage,
            Step::Write(left) => {
                slots.into_iter().for_each(|slot| self.write(now, slot));
                self.step = Step::Write(left - 1);
            }
            Step::Stage => {
                let slots = [(number as u32, Committed { offset: 1, metadata: String::new() })].into();
                let offsets = [(self.topic.name.clone(), TopicOffsets { stream, slots })].into();
                self.ask(|stamp| Action::Stage(stamp, producer, None, offsets));
            }
            Step::End(outcome) => {
                checker.transactions.look_at_compaction(number, &checker.lineage);
                checker.transactions.on_asked_to_end(number, outcome == Outcome::Committed);
                self.ask(|stamp| Action::End(stamp, producer, outcome));
            }
            Step::Audit(_) => {
                let fetch = GroupRequest::Kafka(
                    GROUP.into(),
                    Rights::All,
                    kafka_group::Action::FetchStable(None).into(),
                );
                self.call = Some(self.writer.endpoints().call(Request::Group(fetch)));
            }
            Step::Done => {}
        }
    }

    fn addressee(&self) -> &'static str {
        if self.step == Step::Stage { GROUP } else { self.conduct.id }
    }

    fn ask(&mut self, action: impl FnOnce(Stamp) -> Action) {
        let name = self.addressee();
        let action = self.stamps.get_mut(name).map_or(Action::TakeTicket, |stamp| action(stamp.take()));
        let request =
            Request::Group(GroupRequest::Transaction(kafka_transaction::Request::new(name, action).into()));
        self.old_requests.push(request.clone());
        self.call = Some(self.writer.endpoints().call(request));
    }

    fn write(&mut self, now: Instant, slot: u32) {
        let mut batch =
            self.topic.hash.slots().and_then(|it| SlotBatch::new(it, slot)).expect("it is a slot");
        let mut value = tidelog_check::value_of(&[self.open.0 as u32, 0], 0);
        if value.len() == size_of::<u64>() {
            value.resize(self.conduct.value_bytes.max(value.len()), 0);
        }
        batch.push(Record { null_key: true, ..Record::new(KeyHash(0), b"", &value) }).expect("it is small");
        batch.caution = Caution { is_transactional: true, habits: Habits::NONE, ..Caution::default() };
        let next = self.sequences.entry(slot).or_default();
        let sequence = Sequence { producer: self.producer.id, epoch: self.producer.epoch, first: *next };
        (*next, self.unanswered) = (*next + 1, self.unanswered + 1);
        self.old_batches.push((batch.clone(), sequence));
        self.writer.submit(Some(slot), &self.topic, (batch, Some(sequence)), now + secs(8));
    }

    fn send_late_copies(&mut self, now: Instant) {
        if let Some(request) = self.random.any_of(self.old_requests.iter().rev().take(8)) {
            self.writer.endpoints().call(request.clone());
        }
        if let Some((batch, sequence)) = self.random.any_of(self.old_batches.iter().rev().take(8)) {
            self.writer.submit(None, &self.topic, (batch.clone(), Some(*sequence)), now + secs(1));
        }
    }

    fn on_answer(&mut self, now: Instant, reply: Reply, checker: &mut Checker) -> Checked {
        self.step_at = now + self.random.up_to(self.conduct.pause);
        let answer = match reply {
            Ok(Response::Group(GroupResponse::Transaction(answer))) => answer,
            Ok(Response::Group(GroupResponse::Kafka(Ok(answer)))) => return self.audit(answer, checker),
            other => broken!(Sanity, "a transactional producer was told {other:?}"),
        };
        tracing::debug!("transaction {} of {:?} at {:?}: {answer:?}", self.open.0, self.producer, self.step);
        if (&answer, &self.step) == (&Ok(Answer::Done), &Step::Add) {
            checker.transactions.all[self.open.0].has_begun = true;
        }
        match (answer, &self.step) {
            (Ok(Answer::Wait), _) => {}
            (Ok(Answer::Ticket(ticket)), _) => _ = self.stamps.insert(self.addressee(), ticket.into()),
            (Err(Error::Superseded), _) => _ = self.stamps.remove(self.addressee()),
            (Ok(Answer::Producer(producer)), _) => {
                (self.producer, self.sequences, self.step) = (producer, [].into(), Step::Begin)
            }
            (Ok(Answer::Done), Step::Add) if self.is_redoing => {
                (self.step, self.is_redoing) = (Step::Write(1), false)
            }
            (Ok(Answer::Done), Step::Stage) if self.random.chance(self.redoes) => {
                (self.step, self.is_redoing) = (Step::End(Outcome::Aborted), true)
            }
            (Ok(Answer::Done), Step::End(_)) if self.is_redoing => {
                marks::reached("sim: an aborted transaction was done again");
                self.open.1.iter().for_each(|slot| _ = self.sequences.entry(*slot).and_modify(|it| *it -= 1));
                checker.transactions.on_redone(self.open.0);
                self.step = Step::Add;
            }
            (Ok(Answer::Done), Step::Add) => self.step = Step::Write(self.random.random_range(1..4)),
            (Ok(Answer::Done), Step::Stage) if self.random.chance(self.conduct.stalls) => {
                (self.step, self.step_at) = (Step::Write(1), now + self.conduct.timeout + ms(300));
            }
            (Ok(Answer::Done), Step::Stage) if self.random.chance(self.conduct.aborts) => {
                self.step = Step::End(Outcome::Aborted)
            }
            (Ok(Answer::Done), Step::Stage) => self.step = Step::End(Outcome::Committed),
            (Ok(Answer::Done), Step::End(outcome)) => {
                checker.transactions.on_ended(self.open.0, *outcome == Outcome::Committed)?;
                self.step = Step::Begin;
            }
            (Err(Error::Fenced), _) => {
                self.start_afresh();
                self.step_at = now + self.random.up_to(secs(1));
            }
            // A backup has been put back, from before its id or its transaction.
            (Err(Error::UnknownId | Error::InvalidState), _)
                if self.write_offs < checker.transactions.write_offs =>
            {
                self.start_afresh()
            }
            (answer, step) => broken!(Sanity, "a transactional producer was told {answer:?} at {step:?}"),
        }
        if matches!(self.step, Step::End(_)) {
            checker.transactions.all[self.open.0].is_ending = true;
        }
        Ok(())
    }

    /// A committed transaction's offset must be there, or be said to be unstable. No other's may be there.
    fn audit(&mut self, answer: kafka_group::Answer, checker: &mut Checker) -> Checked {
        let (kafka_group::Answer::StableOffsets(offsets, unstable), Step::Audit(committed)) =
            (answer, &self.step)
        else {
            broken!(Sanity, "a group did not give its offsets");
        };
        let stored = BTreeSet::from_iter(offsets.into_values().flat_map(|it| it.slots.into_keys()));
        stored.iter().try_for_each(|number| checker.transactions.on_seen(*number as usize, None))?;
        // A backup that was put back meanwhile may lack some.
        let standing = committed.iter().filter(|it| checker.transactions.all[**it].is_committed);
        for number in standing.map(|it| *it as u32) {
            let is_there = stored.contains(&number) || unstable.values().any(|it| it.contains(&number));
            require!(Saved, is_there, "committed transaction {number} has lost its offset");
        }
        self.step = if self.is_finishing && unstable.is_empty() { Step::Done } else { Step::Begin };
        Ok(())
    }
}

impl Client for Transactor {
    fn endpoint(&mut self) -> &mut dyn Endpoint {
        &mut self.writer
    }

    fn turn(&mut self, moment: Moment, net: &mut dyn Network, checker: &mut Checker) -> Checked<Instant> {
        let (now, write_offs) = (moment.local.instant, checker.transactions.write_offs);
        if std::mem::replace(&mut self.old_write_offs, write_offs) < write_offs {
            self.old_requests.clear();
        }
        self.writer.turn(moment.local, net);
        while let Some((token, answer)) = self.writer.next_answer() {
            self.unanswered -= usize::from(token.is_some());
            match (token, answer) {
                (None, _) => {}
                (Some(slot), Ok(offset)) => {
                    checker.transactions.on_acknowledged(self.open.0, (slot, offset), &checker.lineage)
                }
                (Some(_), Err(_)) => self.start_afresh(),
            }
        }
        if let Some(reply) = self.call.and_then(|call| self.writer.endpoints().take_answer(call)) {
            self.call = None;
            self.on_answer(now, reply, checker)?;
            if self.random.chance(0.3) {
                self.send_late_copies(now);
            }
        }
        let is_free = |it: &Self| it.call.is_none() && it.unanswered == 0 && it.step != Step::Done;
        while is_free(self) && self.step_at <= now {
            self.take_step(now, checker);
        }
        Ok(self.writer.turn(moment.local, net).min(if is_free(self) { self.step_at } else { Instant::NEVER }))
    }
}

impl TopicClient for Transactor {
    fn reconnect(&mut self, endpoints: Endpoints) {
        (self.writer, self.call, self.stamps) = (SlotWriter::new(endpoints, 1 << 20), None, BTreeMap::new());
        if std::mem::take(&mut self.unanswered) > 0 {
            self.start_afresh();
        }
    }

    fn finish(&mut self) {
        self.is_finishing = true;
    }

    fn lag(&self, _: &Checker) -> Option<String> {
        (self.step != Step::Done).then(|| format!("a transactional producer is at {:?}", self.step))
    }
}
