//! The loop's side of the write-ahead log: ops waiting to be written, and who still needs old writes.

use std::collections::{BTreeSet, VecDeque};

use tidelog_protocol::{FastMap, LogId};

use super::{Batch, Op};
use crate::Options;

/// What is restated as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Subject {
    Basics,
    Log(LogId),
}

/// Where a subject was last restated. It needs every write from there on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Pin {
    write: u64,
    travelled_bytes: u64,
}

/// Ops that are not durable yet, already divided into numbered writes.
pub struct Queue {
    durable: u64,
    /// The number of the write that new ops join.
    next: u64,
    open: Vec<Op>,
    open_bytes: usize,
    closed: VecDeque<(Batch, usize)>,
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
            open: Vec::new(),
            open_bytes: 0,
            closed: VecDeque::new(),
            unsynced_bytes: 0,
            max_batch_bytes: (options.wal_bytes / 32) as usize,
            travelled_bytes,
            pins: FastMap::default(),
            oldest_first: BTreeSet::new(),
        }
    }

    pub fn durable(&self) -> u64 {
        self.durable
    }

    pub fn written(&self) -> u64 {
        self.next - u64::from(self.open.is_empty())
    }

    pub fn unsynced_bytes(&self) -> usize {
        self.unsynced_bytes
    }

    pub fn push(&mut self, op: Op) {
        if self.open_bytes >= self.max_batch_bytes {
            let batch = self.close();
            self.closed.push_back(batch);
        }
        self.add(op);
    }

    fn add(&mut self, op: Op) {
        let here = Pin { write: self.next, travelled_bytes: self.travelled_bytes };
        match op {
            Op::Basics(_) => self.repin(Subject::Basics, Some(here)),
            Op::Log(log, _) => self.repin(Subject::Log(log), Some(here)),
            Op::Remove(log) => self.repin(Subject::Log(log), None),
            _ => {}
        }
        let bytes = op.bytes();
        self.open_bytes += bytes;
        self.unsynced_bytes += bytes;
        self.open.push(op);
    }

    /// Notes where replay found a subject restated.
    pub fn pin(&mut self, subject: Subject, write: u64, travelled_bytes: u64) {
        self.repin(subject, Some(Pin { write, travelled_bytes }));
    }

    /// The subjects that hold on to more than `span_bytes` of the log, the greediest first.
    pub fn overdue(&self, span_bytes: u64) -> impl Iterator<Item = Subject> {
        let is_overdue = move |pin: &Pin| self.travelled_bytes - pin.travelled_bytes > span_bytes;
        self.oldest_first.iter().take_while(move |(pin, _)| is_overdue(pin)).map(|(_, subject)| *subject)
    }

    /// The write after the last durable one, and its share of the unsynced bytes.
    pub fn take(&mut self) -> Option<(Batch, usize)> {
        self.closed.pop_front().or_else(|| (!self.open.is_empty()).then(|| self.close()))
    }

    /// Makes one write of `ops`, however large, when nothing else is waiting.
    pub fn take_all(&mut self, ops: Vec<Op>) -> (Batch, usize) {
        ops.into_iter().for_each(|op| self.add(op));
        self.close()
    }

    /// Takes back a write that found no room.
    pub fn put_back(&mut self, batch: Batch, bytes: usize) {
        self.closed.push_front((batch, bytes));
    }

    pub fn on_durable(&mut self, bytes: usize, disk_bytes: u64) {
        self.durable += 1;
        self.unsynced_bytes -= bytes;
        self.travelled_bytes += disk_bytes;
    }

    /// The oldest write needed is fixed here, since restatements in later writes may never be durable.
    fn close(&mut self) -> (Batch, usize) {
        let oldest_needed = self.oldest_first.first().map_or(self.next, |(pin, _)| pin.write);
        let capacity = self.open.len();
        let ops = std::mem::replace(&mut self.open, Vec::with_capacity(capacity));
        self.next += 1;
        (Batch { oldest_needed, ops }, std::mem::take(&mut self.open_bytes))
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
