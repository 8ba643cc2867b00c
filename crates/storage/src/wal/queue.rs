//! The loop's side of the write-ahead log: ops waiting to be written, and who still needs old writes.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use tidelog_protocol::{FastMap, LogId, LogPosition};

use super::{Batch, Op};
use crate::region::Chunk;
use crate::{Entry, Options};

/// What is checkpointed as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Subject {
    Basics,
    Log(LogId),
}

/// Where a subject was last checkpointed. It needs every write from there on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Pin {
    write: u64,
    travelled_bytes: u64,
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
    hold: Hold,
}

impl Waiting {
    fn is_held(&self) -> bool {
        Arc::strong_count(&self.hold.0) > 1
    }
}

/// Ops that are not durable yet, already divided into numbered writes.
pub struct Queue {
    durable: u64,
    /// The number of the write that new ops join.
    next: u64,
    open: Waiting,
    /// How large that write will be, if its large entries are placed.
    open_bytes: usize,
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
        self.next - u64::from(self.open.batch.ops.is_empty())
    }

    pub fn unsynced_bytes(&self) -> usize {
        self.unsynced_bytes
    }

    pub fn push(&mut self, op: Op) {
        if self.open_bytes >= self.max_batch_bytes {
            let write = self.close();
            self.closed.push_back(write);
        }
        self.add(op);
    }

    /// Adds an op and holds its write. Any entries in it are expected to be [moved out of line](Self::out_of_line)
    /// meanwhile.
    pub fn push_held(&mut self, op: Op) -> Hold {
        let bytes = op.bytes();
        self.push(op);
        self.open_bytes -= bytes;
        self.open.hold.clone()
    }

    /// Empties the waiting entries of `log` that are in `chunks`, and refers to those instead.
    pub fn out_of_line(&mut self, log: LogId, is_placed: impl Fn(LogPosition) -> bool, chunks: &[Chunk]) {
        for Waiting { batch, bytes, .. } in self.closed.iter_mut().chain([&mut self.open]) {
            let entries = batch.ops.iter_mut().flat_map(|op| match op {
                Op::Append { log: owner, entries, .. } if *owner == log => &mut entries[..],
                _ => &mut [],
            });
            let before = *bytes;
            let is_wanted = |it: &&mut Entry| it.bytes() > 0 && !it.is_out_of_line();
            for entry in entries
                .filter(is_wanted)
                .filter(|it| is_placed(LogPosition { term: it.term, index: it.index }))
            {
                *bytes -= entry.bytes();
                *entry = entry.out_of_line();
            }
            self.unsynced_bytes -= before - *bytes;
            batch.ops.extend((*bytes < before).then(|| Op::Placed(log, chunks.to_vec())));
        }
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
        self.open.bytes += bytes;
        self.open.batch.ops.push(op);
    }

    /// Notes where replay found a subject checkpointed.
    pub fn pin(&mut self, subject: Subject, write: u64, travelled_bytes: u64) {
        self.repin(subject, Some(Pin { write, travelled_bytes }));
    }

    /// How much of the log has been written since the subject was checkpointed.
    pub fn bytes_held_by(&self, subject: Subject) -> u64 {
        self.pins.get(&subject).map_or(0, |pin| self.travelled_bytes - pin.travelled_bytes)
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
        ops.into_iter().for_each(|op| self.add(op));
        let Waiting { batch, bytes, .. } = self.close();
        (batch, bytes)
    }

    /// Takes back a write that found no room.
    pub fn put_back(&mut self, batch: Batch, bytes: usize) {
        self.closed.push_front(Waiting { batch, bytes, hold: Hold::default() });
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
        (self.next, self.open_bytes) = (self.next + 1, 0);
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
