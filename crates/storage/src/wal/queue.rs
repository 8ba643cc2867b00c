//! The loop's side of the write-ahead log: ops waiting to be written, and who still needs old writes.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use tidelog_protocol::{FastMap, LogId};

use super::{Batch, Op};
use crate::Options;

/// What is checkpointed as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Subject {
    Basics,
    Log(LogId),
}

/// A place in the log. Each subject has one, and needs every write from there on.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pin {
    pub write: u64,
    pub travelled_bytes: u64,
}

/// Keeps one write, and so all later ones, from starting for as long as it lives.
#[derive(Clone, Default)]
pub struct Hold(Arc<()>);

/// A write that has not started.
#[derive(Default)]
struct Waiting {
    batch: Batch,
    /// Its share of the unsynced bytes.
    bytes: usize,
    hold: Option<Hold>,
}

impl Waiting {
    fn is_held(&self) -> bool {
        self.hold.as_ref().is_some_and(|hold| Arc::strong_count(&hold.0) > 1)
    }
}

/// Ops that are not durable yet, already divided into numbered writes.
pub struct Queue {
    durable: u64,
    /// The number of the write that new ops join.
    next: u64,
    open: Waiting,
    /// Ops that wait for another to start a write.
    riders: Vec<(Op, Option<Pin>)>,
    closed: VecDeque<Waiting>,
    unsynced_bytes: usize,
    max_batch_bytes: usize,
    /// How far the log has moved through its files since the oldest write replayed.
    travelled_bytes: u64,
    pins: FastMap<Subject, Pin>,
    oldest_first: BTreeSet<(Pin, Subject)>,
}

impl Queue {
    pub fn new(durable: u64, travelled_bytes: u64, options: &Options) -> Self {
        Self {
            durable,
            next: durable + 1,
            open: Waiting::default(),
            riders: Vec::new(),
            closed: VecDeque::new(),
            unsynced_bytes: 0,
            max_batch_bytes: options.most_write_bytes(),
            travelled_bytes,
            pins: FastMap::default(),
            oldest_first: BTreeSet::new(),
        }
    }

    pub fn durable(&self) -> u64 {
        self.durable
    }

    pub fn written(&self) -> u64 {
        self.next - u64::from(self.open.batch.ops.is_empty())
    }

    pub fn unsynced_bytes(&self) -> usize {
        self.unsynced_bytes
    }

    /// Adds an op, and says where it will be.
    pub fn push(&mut self, op: Op) -> Pin {
        self.take_on_riders();
        self.make_room();
        self.add(op, None)
    }

    /// Adds an op that nothing waits for, and that is not worth a sync of its own. It goes before any later one. An
    /// [`Op::Outline`] comes with the place of its oldest entry.
    pub fn push_rider(&mut self, op: Op, since: Option<Pin>) {
        self.riders.push((op, since));
        if !self.open.batch.ops.is_empty() {
            self.take_on_riders();
        }
    }

    /// Has [`written`](Self::written) cover those.
    pub fn take_on_riders(&mut self) {
        if !self.riders.is_empty() {
            for (op, since) in std::mem::take(&mut self.riders) {
                self.make_room();
                self.add(op, since);
            }
        }
    }

    /// Adds an op and holds its write.
    pub fn push_held(&mut self, op: Op) -> Hold {
        self.push(op);
        self.open.hold.get_or_insert_default().clone()
    }

    fn make_room(&mut self) {
        if self.open.bytes >= self.max_batch_bytes {
            let write = self.close();
            self.closed.push_back(write);
        }
    }

    fn add(&mut self, mut op: Op, since: Option<Pin>) -> Pin {
        let here = Pin { write: self.next, travelled_bytes: self.travelled_bytes };
        match op {
            Op::Basics(_) => self.repin(Subject::Basics, Some(here)),
            Op::Log(log, _) => self.repin(Subject::Log(log), Some(here)),
            Op::Outline { log, since: ref mut write, .. } => {
                // An earlier rider may have moved the pin, which must never go back.
                let pin = since.max(self.pin_of(Subject::Log(log))).expect("a log has a pin");
                *write = pin.write;
                self.repin(Subject::Log(log), Some(pin));
            }
            Op::Remove(log) => self.repin(Subject::Log(log), None),
            _ => {}
        }
        let bytes = op.bytes();
        self.unsynced_bytes += bytes;
        self.open.bytes += bytes;
        self.open.batch.ops.push(op);
        here
    }

    /// Notes where replay found a subject checkpointed.
    pub fn pin(&mut self, subject: Subject, write: u64, travelled_bytes: u64) {
        self.repin(subject, Some(Pin { write, travelled_bytes }));
    }

    /// Where the writes begin that the subject needs.
    pub fn pin_of(&self, subject: Subject) -> Option<Pin> {
        self.pins.get(&subject).copied()
    }

    /// How much of the log has been written since then.
    pub fn bytes_since(&self, pin: Pin) -> u64 {
        self.travelled_bytes - pin.travelled_bytes
    }

    /// How much has been written since the start, or replayed at it.
    pub fn travelled_bytes(&self) -> u64 {
        self.travelled_bytes
    }

    /// The subjects that hold on to more than `span_bytes` of the log, the greediest first.
    pub fn overdue(&self, span_bytes: u64) -> impl Iterator<Item = Subject> {
        let is_overdue = move |pin: &Pin| self.travelled_bytes - pin.travelled_bytes > span_bytes;
        self.oldest_first.iter().take_while(move |(pin, _)| is_overdue(pin)).map(|(_, subject)| *subject)
    }

    /// The write after the last durable one, and its share of the unsynced bytes. One that is held takes no
    /// more ops, or it might be held for ever.
    pub fn take(&mut self) -> Option<(Batch, usize)> {
        if self.closed.is_empty() && !self.open.batch.ops.is_empty() {
            let write = self.close();
            self.closed.push_back(write);
        }
        self.closed.pop_front_if(|write| !write.is_held()).map(|write| (write.batch, write.bytes))
    }

    /// Makes one write of `ops`, however large, when nothing else is waiting.
    pub fn take_all(&mut self, ops: Vec<Op>) -> (Batch, usize) {
        assert_eq!(self.written(), self.durable, "nothing else is waiting");
        ops.into_iter().for_each(|op| _ = self.add(op, None));
        let Waiting { batch, bytes, .. } = self.close();
        (batch, bytes)
    }

    /// Takes back a write that found no room.
    pub fn put_back(&mut self, batch: Batch, bytes: usize) {
        self.closed.push_front(Waiting { batch, bytes, hold: None });
    }

    pub fn on_durable(&mut self, bytes: usize, disk_bytes: u64) {
        self.durable += 1;
        assert!(self.durable < self.next, "a write is closed before it is durable");
        self.unsynced_bytes -= bytes;
        self.travelled_bytes += disk_bytes;
    }

    /// The oldest write needed is fixed here, since checkpoints in later writes may never be durable.
    fn close(&mut self) -> Waiting {
        let oldest_needed = self.oldest_first.first().map_or(self.next, |(pin, _)| pin.write);
        let mut write = std::mem::take(&mut self.open);
        write.batch.oldest_needed = oldest_needed;
        self.open.batch.ops.reserve(write.batch.ops.len());
        self.next += 1;
        write
    }

    fn repin(&mut self, subject: Subject, pin: Option<Pin>) {
        if let Some(old) = self.pins.remove(&subject) {
            self.oldest_first.remove(&(old, subject));
        }
        if let Some(pin) = pin {
            self.pins.insert(subject, pin);
            self.oldest_first.insert((pin, subject));
        }
    }
}
