//! One file's repair: stepping it on, and finding a holder for each part that it needs.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use tidelog_protocol::timing::BACKOFF;
use tidelog_protocol::{Instant, NodeId, marks};
use tidelog_storage::{Part, Repair, Store};

use crate::message::{Message, Outbox};

/// Each holder is tried this often for one part. Repairing with two damaged holders can take two goes.
const ROUNDS: usize = 3;

pub struct Transfer {
    /// The one to ask is first.
    sources: VecDeque<NodeId>,
    /// `None` while the store has it.
    repair: Option<Box<Repair>>,
    need: Option<Part>,
    /// When to give up on the holder that has been asked.
    deadline: Option<Instant>,
    /// How often the current need has been asked for in vain.
    misses: usize,
    checked_bytes: u64,
    /// The holders that have not answered for the current need.
    pub unheard: BTreeSet<NodeId>,
    /// Some holder's bytes have met a need.
    pub has_gained: bool,
    /// If it gets stuck with no gain, the [dead end](crate::DeadEnd) is certain.
    pub is_last_try: bool,
}

impl Transfer {
    pub fn new(repair: Box<Repair>, sources: Vec<NodeId>, is_last_try: bool) -> Self {
        Self {
            unheard: sources.iter().copied().collect(),
            has_gained: false,
            is_last_try,
            sources: sources.into(),
            repair: Some(repair),
            need: None,
            deadline: None,
            misses: 0,
            checked_bytes: 0,
        }
    }

    /// Whether the store has the repair.
    pub fn is_away(&self) -> bool {
        self.repair.is_none()
    }

    /// Whether it should make way for other files, and be tried again later.
    pub fn is_stuck(&self) -> bool {
        !self.is_away() && self.need.is_some() && self.misses >= ROUNDS * self.sources.len()
    }

    /// When it next has something to do, if work may start at `ready_at`.
    pub fn due_at(&self, ready_at: Instant) -> Instant {
        if self.is_away() { Instant::NEVER } else { self.deadline.unwrap_or(ready_at) }
    }

    /// Takes the next step, or asks for what that needs. It returns how many bytes it asked for.
    pub fn proceed(&mut self, now: Instant, store: &mut Store, out: &mut Outbox) -> u64 {
        let Some(repair) = self.repair.take() else { return 0 };
        let (Some(part), Some(source)) = (self.need, self.sources.front()) else {
            store.advance(repair, None);
            return 0;
        };
        out.push((*source, Message::Ask(repair.partition(), part)));
        // The time doubles while no holder answers, in case the link is only slow.
        self.deadline = Some(now + BACKOFF * (1 << (self.misses / self.sources.len())));
        self.repair = Some(repair);
        if let Part::Bytes { bytes, .. } = part { bytes.into() } else { 0 }
    }

    /// Gives up on a holder that has not answered in time, and names it.
    pub fn expire(&mut self, now: Instant) -> Option<NodeId> {
        self.deadline.filter(|deadline| now >= *deadline)?;
        let silent = self.sources.front().copied();
        self.turn_to_next();
        silent
    }

    pub fn on_give(&mut self, from: NodeId, part: Part, bytes: Bytes, store: &mut Store) {
        if let Some(repair) = self.repair.take_if(|_| self.need == Some(part)) {
            self.deadline = None;
            self.unheard.remove(&from);
            store.advance(repair, Some(bytes));
        }
    }

    pub fn on_decline(&mut self, from: NodeId, part: Part) {
        if self.deadline.is_some() && self.need == Some(part) && self.sources.front() == Some(&from) {
            self.unheard.remove(&from);
            self.turn_to_next();
        }
    }

    /// Takes the repair back from the store, and returns how many more bytes it has checked.
    pub fn on_step(&mut self, repair: Box<Repair>, need: Option<Part>) -> u64 {
        if need.is_some() && need == self.need {
            self.turn_to_next();
        } else {
            self.has_gained |= self.need.is_some();
            self.unheard.extend(&self.sources);
            (self.need, self.misses) = (need, 0);
        }
        let before = std::mem::replace(&mut self.checked_bytes, repair.checked_bytes());
        self.repair = Some(repair);
        self.checked_bytes - before
    }

    fn turn_to_next(&mut self) {
        marks::reached("archive: turned to another holder");
        self.sources.rotate_left(self.sources.len().min(1));
        self.misses += 1;
        self.deadline = None;
    }
}
