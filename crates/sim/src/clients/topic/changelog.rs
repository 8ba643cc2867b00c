//! The clients of a compacted topic: its one writer, and readers that scan it from its start again and again.

use std::task::Poll;
use std::time::Duration;

use rand::Rng;
use tidelog_client::machine::{Endpoints, Reader, ReaderOptions, SlotWriter};
use tidelog_client::{AppendError, Error, Sequence, SlotBatch};
use tidelog_protocol::net::{Endpoint, Network};
use tidelog_protocol::{Instant, KeyHash, Random, Record, Timestamp};

use super::TopicClient;
use crate::check::Checker;
use crate::check::compaction::{Changelog, Scan, Slot, value_at};
use crate::clients::{Client, Moment};
use crate::dice::{Dice, ms, secs};
use crate::{Checked, broken, require};

/// Most changes are to these few keys. Each of the others is to a new one, so that any skipped run of records shows.
const HOT_KEYS: u32 = 12;

pub(crate) struct ChangeWriter {
    log: Changelog,
    writer: SlotWriter<u32>,
    next_at: Instant,
    random: Random,
}

impl ChangeWriter {
    pub fn start(mut endpoints: Endpoints, log: Changelog) -> Self {
        // An earlier writer was of another cluster.
        log.0.borrow_mut().slots.iter_mut().filter(|it| !it.changes.is_empty()).for_each(Slot::give_up);
        Self {
            log,
            random: endpoints.random().fork(),
            writer: SlotWriter::new(endpoints, 1 << 20),
            next_at: Instant(0),
        }
    }

    /// A slot has one batch under way at a time, so each record's offset is known before it is saved.
    fn add_batch(&mut self, moment: Moment) {
        let mut sent = self.log.0.borrow_mut();
        if let Some((key, is_tombstone)) = sent.asked.take() {
            sent.slots[0].push(key, is_tombstone, moment.real);
            drop(sent);
            return self.send(moment.local.instant, 0);
        }
        let (number, is_paused) = (self.random.random_range(0..sent.slots.len()), sent.is_paused);
        let slot = &mut sent.slots[number];
        if is_paused || slot.saved < slot.changes.len() {
            return;
        }
        for _ in 0..self.random.random_range(1..8) {
            let key = if self.random.chance(0.1) {
                HOT_KEYS + slot.changes.len() as u32
            } else {
                self.random.random_range(0..HOT_KEYS)
            };
            let is_tombstone = self.random.chance(0.15);
            // A cold key's tombstone stays its latest record.
            let old = self.random.any_of(slot.changes.iter().map(|it| it.key).filter(|it| *it >= HOT_KEYS));
            let key = old.filter(|_| is_tombstone && self.random.chance(0.3)).unwrap_or(key);
            slot.push(key, is_tombstone, moment.real);
        }
        drop(sent);
        self.send(moment.local.instant, number as u32);
    }

    fn send(&mut self, now: Instant, number: u32) {
        let sent = self.log.0.borrow();
        let slot = &sent.slots[number as usize];
        let mut batch = sent
            .topic
            .hash
            .slots()
            .and_then(|slots| SlotBatch::new(slots, number))
            .expect("it is the topic's");
        for (offset, change) in slot.changes.iter().enumerate().skip(slot.saved) {
            let (key, value) = (
                change.key.to_le_bytes(),
                if change.is_tombstone { Vec::new() } else { value_at(number, offset) },
            );
            let created_at = sent.outlasts_losses.then_some(Timestamp(offset as u64));
            batch
                .push(Record {
                    null_value: change.is_tombstone,
                    created_at,
                    ..Record::new(KeyHash(0), &key, &value)
                })
                .expect("it is small");
        }
        let (epoch, first_of_epoch) = slot.epoch;
        let sequence = Sequence { producer: 1 << 30, epoch, first: (slot.saved - first_of_epoch) as u32 };
        self.writer.submit(number, &sent.topic, (batch, Some(sequence)), now + secs(3600));
    }
}

impl TopicClient for ChangeWriter {
    fn reconnect(&mut self, _: Endpoints) {
        unreachable!("no script restarts it");
    }

    fn finish(&mut self) {
        self.log.set_paused(true);
    }

    fn lag(&self, _: &Checker) -> Option<String> {
        (!self.log.is_saved()).then(|| "a change is not answered".into())
    }
}

impl Client for ChangeWriter {
    fn endpoint(&mut self) -> &mut dyn Endpoint {
        &mut self.writer
    }

    fn turn(&mut self, moment: Moment, net: &mut dyn Network, checker: &mut Checker) -> Checked<Instant> {
        if self.next_at <= moment.local.instant {
            self.next_at = moment.local.instant + self.random.up_to(ms(80));
            self.add_batch(moment);
        }
        let wake_at = self.writer.turn(moment.local, net);
        let mut to_retry = Vec::new();
        while let Some((number, answer)) = self.writer.next_answer() {
            let sent = &mut *self.log.0.borrow_mut();
            let may_have_jumped = sent.outlasts_losses && checker.lineage.may_be_forced(sent.topic.id);
            let slot = &mut sent.slots[number as usize];
            match answer {
                Ok(first) if may_have_jumped || first == slot.saved as u64 => {
                    let mut batch = slot.changes[slot.saved..].iter_mut().zip(first..);
                    let is_in_place =
                        batch.all(|(it, offset)| *it.slot_offset.get_or_insert(offset) == offset);
                    require!(Saved, is_in_place, "the batch at {first} of slot {number} was read elsewhere");
                    slot.saved = slot.changes.len();
                }
                Err(AppendError::MayBeStored | AppendError::Gap) if may_have_jumped => slot.give_up(),
                // A leader that has yet to hear of its successor lacks the last batches. Kafka's clients retry this.
                Err(AppendError::Gap) => to_retry.push(number),
                _ => {
                    broken!(Saved, "the batch for offset {} of slot {number} is told {answer:?}", slot.saved)
                }
            }
        }
        to_retry.iter().for_each(|number| self.send(moment.local.instant, *number));
        Ok(if to_retry.is_empty() { wake_at.min(self.next_at) } else { moment.local.instant + ms(1) })
    }
}

/// It reads to the end once, and begins again whenever it is [reconnected](TopicClient::reconnect).
pub(crate) struct Scanner {
    log: Changelog,
    options: ReaderOptions,
    reader: Reader,
    scan: Option<Scan>,
    is_done: bool,
    /// The longest that it rests after a page.
    slowness: Duration,
    busy_until: Instant,
    random: Random,
}

impl Scanner {
    pub fn start(mut endpoints: Endpoints, log: Changelog, slowness: Duration) -> Self {
        let mut random = endpoints.random().fork();
        let (eager, buffer_bytes) = (random.chance(0.5), random.magnitude(1 << 10, 64 << 10) as usize);
        let options = ReaderOptions { until_end: true, eager, buffer_bytes, ..ReaderOptions::default() };
        let reader = Reader::new(endpoints, &log.0.borrow().topic.name, options.clone());
        Self { log, options, reader, scan: None, is_done: false, slowness, busy_until: Instant(0), random }
    }
}

impl TopicClient for Scanner {
    fn reconnect(&mut self, endpoints: Endpoints) {
        self.reader = Reader::new(endpoints, &self.log.0.borrow().topic.name, self.options.clone());
        (self.scan, self.is_done) = (None, false);
    }

    fn finish(&mut self) {
        self.slowness = Duration::ZERO;
    }

    fn lag(&self, _: &Checker) -> Option<String> {
        (!self.is_done).then(|| format!("a scan waits for {:?}", self.reader.waiting_for()))
    }
}

impl Client for Scanner {
    fn endpoint(&mut self) -> &mut dyn Endpoint {
        &mut self.reader
    }

    fn turn(&mut self, moment: Moment, net: &mut dyn Network, checker: &mut Checker) -> Checked<Instant> {
        let (now, sent) = (moment.local.instant, &mut *self.log.0.borrow_mut());
        let scan = self.scan.get_or_insert_with(|| Scan::begin(moment.real, sent));
        let wake_at = self.reader.turn(moment.local, net);
        while !self.is_done
            && self.busy_until <= now
            && let Poll::Ready(next) = self.reader.poll()
        {
            match next {
                Ok(Some(records)) => {
                    records.iter().try_for_each(|saved| scan.on_record(checker, sent, &saved))?
                }
                Ok(None) => self.is_done = scan.finish(checker, sent).map(|()| true)?,
                Err(Error::Expired { .. }) if sent.may_expire() => self.is_done = true,
                // A restored cluster has the store, and deletes objects that this one's map still names.
                Err(Error::BadObject { .. }) if checker.stored.is_excused => self.is_done = true,
                Err(Error::Refused(it)) if checker.stored.is_excused && it.is_of_a_bad_page() => {
                    self.is_done = true
                }
                Err(Error::Damaged { .. }) if checker.has_ruined_every_copy => self.is_done = true,
                Err(error) => broken!(Checkpoints, "a scan stopped without cause: {error}"),
            }
            self.busy_until = now + self.random.up_to(self.slowness);
        }
        let rested_at = if self.busy_until > now { self.busy_until } else { Instant::NEVER };
        Ok(if self.reader.wants_turn() && !self.is_done { now } else { wake_at.min(rested_at) })
    }
}
