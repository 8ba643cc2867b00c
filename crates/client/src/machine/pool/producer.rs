//! One producer: which lane each record goes to, and when it must wait.
//!
//! The invariant that keeps a key in order: its oldest unsettled records are all in one lane, and any
//! others are held here until that lane has settled them.

use std::sync::Arc;

use tidelog_protocol::wire::{Refusal, Routes};
use tidelog_protocol::{FastMap, FastSet, Instant, KeyHash, ProducerId, Random, StreamId, marks};

use super::ProducerHandle;
use super::lane::{Lane, Tag};
use super::lanes::Lanes;
use super::pending::{Buffer, Pending};
use super::routes::{RouteMap, Target};
use super::sessions::Sessions;
use crate::Reason;

#[derive(Debug)]
pub(super) struct Producer<T> {
    handle: ProducerHandle,
    pub name: Arc<str>,
    pub standing: Standing,
    /// The last stream that had the name and is known to be deleted. Its replicas may not all know yet.
    pub deleted: Option<StreamId>,
    sessions: Sessions,
    /// Records that are in no lane.
    held: Vec<Pending<T>>,
    /// The hashes that have records in a lane which is no longer their route.
    in_doubt: FastSet<KeyHash>,
    /// `held` and `in_doubt` are out of date, and every new record is held until [`Self::reroute`].
    pub needs_reroute: bool,
    /// Nobody will submit to it again, so it can go once it has no records.
    pub closed: bool,
}

/// Whether a producer knows its stream.
#[derive(Debug)]
pub(super) enum Standing {
    Resolving,
    Resolved(Target),
    /// The next record makes it look the name up again.
    Unresolved(Refusal),
}

impl<T> Producer<T> {
    pub fn new(handle: ProducerHandle, name: Arc<str>) -> Self {
        Self {
            handle,
            name,
            standing: Standing::Resolving,
            deleted: None,
            sessions: Sessions::default(),
            held: Vec::new(),
            in_doubt: FastSet::default(),
            needs_reroute: false,
            closed: false,
        }
    }

    pub fn target(&self) -> Option<&Target> {
        match &self.standing {
            Standing::Resolved(target) => Some(target),
            _ => None,
        }
    }

    pub fn has_records(&self) -> bool {
        !self.held.is_empty() || self.sessions.tags().next().is_some()
    }

    /// Gives `record` to the lane for its hash, or holds it.
    pub fn place(&mut self, now: Instant, record: Pending<T>, lanes: &mut Lanes<T>, random: &mut Random) {
        let Some(target) = self.target().filter(|_| !self.needs_reroute) else {
            return self.held.push(record);
        };
        if self.in_doubt.contains(&record.hash) {
            marks::reached("producer held a key that is in doubt elsewhere");
            return self.held.push(record);
        }
        let (owner, partition, window_bytes) = (self.handle, target.route(record.hash), target.window_bytes);
        let tag = self.sessions.activate(partition, |resting| {
            // A session that was forgotten starts again from 0, which under its old id would be a repeat.
            let (id, next_seq) = resting.unwrap_or_else(|| (ProducerId::random(random), 0));
            lanes.insert(Lane::new(now, owner, partition, id, next_seq, window_bytes))
        });
        lanes[tag].push(record);
        lanes.schedule(tag);
    }

    pub fn resolve(&mut self, target: Target) {
        self.held.iter_mut().for_each(|record| record.rehash(target.hash));
        self.standing = Standing::Resolved(target);
    }

    /// Takes in the routes of a redirect. The caller must see that it is rerouted.
    pub fn learn(&mut self, routes: &Routes, latest: &mut RouteMap, lanes: &mut Lanes<T>) {
        let Standing::Resolved(target) = &mut self.standing else { return };
        for partition in target.learn(routes, latest) {
            if let Some(tag) = self.sessions.supersede(partition) {
                lanes[tag].superseded = true;
            }
        }
    }

    /// Closes a lane that has no records left.
    pub fn rest(&mut self, tag: Tag, lanes: &mut Lanes<T>) {
        let lane = lanes.remove(tag);
        if lane.superseded {
            self.sessions.forget(lane.partition);
        } else {
            self.sessions.rest(lane.partition, lane.id, lane.next_seq());
        }
    }

    /// Closes a lane whose partition is known to have none of its records, which go to the children.
    pub fn withdraw(&mut self, tag: Tag, lanes: &mut Lanes<T>) {
        let lane = lanes.remove(tag);
        self.sessions.forget(lane.partition);
        self.held
            .extend(lane.into_records().map(|(record, _)| record).filter(|record| !record.is_answered()));
    }

    /// Works out anew which keys are in doubt, and lets the others' held records go on.
    pub fn reroute(&mut self, now: Instant, lanes: &mut Lanes<T>, random: &mut Random) {
        self.needs_reroute = false;
        let superseded = self.sessions.tags().filter(|tag| lanes[*tag].superseded);
        let (superseded, unsent): (Vec<Tag>, Vec<Tag>) = superseded.partition(|tag| lanes[*tag].has_doubts());
        // These would only be bounced, and a backlog has many.
        unsent.into_iter().for_each(|tag| self.withdraw(tag, lanes));
        let Some(target) = self.target() else { return };
        let stranded = superseded.iter().map(|tag| &lanes[*tag]).flat_map(|lane| {
            lane.records().map(|record| record.hash).filter(|hash| target.route(*hash) != lane.partition)
        });
        self.in_doubt = stranded.collect();
        let mut held = std::mem::take(&mut self.held);
        held.sort_by_key(|record| record.serial);
        for record in held {
            self.place(now, record, lanes, random);
        }
    }

    /// Gives up on every record, and forgets all that it knew.
    pub fn abandon(&mut self, reason: &Reason, lanes: &mut Lanes<T>, buffer: &mut Buffer<T>) {
        let sessions = std::mem::take(&mut self.sessions);
        let in_lanes = sessions.tags().flat_map(|tag| lanes.remove(tag).into_records());
        for (mut record, was_sent) in in_lanes.chain(self.held.drain(..).map(|record| (record, false))) {
            buffer.give_up(&mut record, was_sent, reason.clone());
        }
        self.in_doubt.clear();
    }

    /// Gives up on the records whose deadline has passed, and says when the next one's does.
    pub fn expire(&mut self, now: Instant, lanes: &mut Lanes<T>, buffer: &mut Buffer<T>) -> Instant {
        let broken = self.broken_sequences(now, lanes);
        let mut next_deadline = Instant::NEVER;
        let mut reason = |record: &Pending<T>| {
            let follows_a_break = || broken.get(record.record().key).is_some_and(|at| *at < record.serial);
            if record.is_answered() {
                None
            } else if record.deadline <= now {
                Some(Reason::Deadline)
            } else if !broken.is_empty() && follows_a_break() {
                Some(Reason::EarlierGivenUp)
            } else {
                next_deadline = next_deadline.min(record.deadline);
                None
            }
        };
        self.held.retain_mut(|record| reason(record).map(|why| buffer.give_up(record, false, why)).is_none());
        for tag in self.sessions.tags().collect::<Vec<_>>() {
            lanes[tag].give_up(&mut reason, buffer);
            if lanes[tag].is_empty() {
                self.rest(tag, lanes);
            }
        }
        next_deadline
    }

    /// For each key that is losing a `key_seq` record, the serial of the first. Were a later record let
    /// through, it could be the key's first, and the lost one could never be sent again.
    fn broken_sequences(&self, now: Instant, lanes: &Lanes<T>) -> FastMap<Vec<u8>, u64> {
        let mut broken = FastMap::default();
        let records = self.sessions.tags().flat_map(|tag| lanes[tag].records()).chain(&self.held);
        for record in records.filter(|it| it.has_key_seq && !it.is_answered() && it.deadline <= now) {
            let first = broken.entry(record.record().key.to_vec()).or_insert(record.serial);
            *first = record.serial.min(*first);
        }
        broken
    }
}
