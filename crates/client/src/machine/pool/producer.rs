//! One producer: which queue each record goes to, and when it must wait.
//!
//! The invariant that keeps a key in order: its oldest unsettled records are all in one queue, and any
//! others are held here until that queue has settled them.

use tidelog_protocol::wire::{Refusal, Routes};
use tidelog_protocol::{FastMap, FastSet, Instant, KeyHash, ProducerId, StreamId, marks};

use super::ProducerHandle;
use super::pending::{Buffer, Pending};
use super::pushed::Pushed;
use super::queue::{Queue, Slot};
use super::queues::Queues;
use super::routes::{RouteMap, Target};
use super::sessions::Sessions;
use crate::{Reason, Write};

/// It is read for every record, and seldom from the cache. So what only trouble needs is kept out of line.
#[derive(Debug)]
pub(super) struct Producer<T> {
    pub handle: ProducerHandle,
    pub lookup: StreamLookup,
    sessions: Sessions,
    waiting: Option<Box<Waiting<T>>>,
    /// What is waiting is out of date, and every new record is held until [`Self::reroute`].
    pub needs_reroute: bool,
    /// Nobody will submit to it again, so it can go once it has no records.
    pub closed: bool,
    /// Its stream has answered for a record. Until then, a node that is behind may have given it one that was long deleted.
    pub is_bound: bool,
    /// When it last had an answer that came with any routes which it lacked.
    pub heard_at: Instant,
    pub stream: Box<StreamName>,
}

#[derive(Debug)]
struct Waiting<T> {
    /// Records that are in no queue.
    held: Vec<Pending<T>>,
    /// The hashes that have records in a queue which is no longer their route.
    unconfirmed: FastSet<KeyHash>,
}

#[derive(Debug)]
pub(super) struct StreamName {
    pub name: String,
    /// The last stream that had the name and is known to be deleted. Its replicas may not all know yet.
    pub deleted: Option<StreamId>,
}

/// Whether a producer knows its stream.
#[derive(Debug)]
pub(super) enum StreamLookup {
    Resolving,
    Resolved(Target),
    /// The next record makes it look the name up again.
    Unresolved(Box<Refusal>),
}

impl<T> Producer<T> {
    pub fn new(handle: ProducerHandle, name: String, id: ProducerId) -> Self {
        Self {
            handle,
            stream: Box::new(StreamName { name, deleted: None }),
            lookup: StreamLookup::Resolving,
            sessions: Sessions::new(id),
            waiting: None,
            needs_reroute: false,
            closed: false,
            is_bound: false,
            heard_at: Instant(0),
        }
    }

    pub fn target(&self) -> Option<&Target> {
        match &self.lookup {
            StreamLookup::Resolved(target) => Some(target),
            _ => None,
        }
    }

    pub fn has_records(&self) -> bool {
        !self.held().is_empty() || !self.sessions.is_empty()
    }

    /// Whether it has only fillers, for batches each of whose deadlines `has_lapsed`.
    pub fn is_settled(&self, queues: &Queues<T>, has_lapsed: impl Fn(Instant) -> bool) -> bool {
        let is_over =
            |it: &Queue<T>| has_lapsed(it.last_deadline()) && it.records().all(Pending::is_answered);
        self.held().is_empty() && self.sessions.slots().all(|slot| is_over(&queues[slot]))
    }

    /// The queue that `write` would join, if there is one yet.
    pub fn slot_for(&self, write: &Write<'_>) -> Option<Slot> {
        let target = self.target()?;
        self.sessions.get(target.route(write.hash.unwrap_or_else(|| target.hash.hash(write.key))))
    }

    pub fn was_in_a_deleted_stream(&self) -> bool {
        self.held().iter().any(|record| record.was_in_a_deleted_stream)
    }

    fn held(&self) -> &[Pending<T>] {
        self.waiting.as_ref().map_or(&[], |waiting| &waiting.held)
    }

    pub fn held_mut(&mut self) -> &mut [Pending<T>] {
        self.waiting.as_mut().map_or(&mut [], |waiting| &mut waiting.held)
    }

    fn waiting(&mut self) -> &mut Waiting<T> {
        self.waiting
            .get_or_insert_with(|| Box::new(Waiting { held: Vec::new(), unconfirmed: FastSet::default() }))
    }

    fn take_held(&mut self) -> Vec<Pending<T>> {
        self.waiting.take().map(|waiting| waiting.held).unwrap_or_default()
    }

    /// Brings into the cache what it needs to place a record with this hash.
    pub fn prepare(&self, hash: KeyHash) {
        self.target().inspect(|target| target.prefetch_route(hash));
    }

    /// Gives `record` to the queue for its hash and says which that is, or holds it.
    pub fn place(&mut self, record: Pending<T>, queues: &mut Queues<T>) -> Option<Slot> {
        let Some(target) = self.target().filter(|_| !self.needs_reroute) else {
            self.waiting().held.push(record);
            return None;
        };
        if self.waiting.as_ref().is_some_and(|waiting| waiting.unconfirmed.contains(&record.hash)) {
            marks::reached("producer held a key that is in doubt elsewhere");
            self.waiting().held.push(record);
            return None;
        }
        let (owner, partition) = (self.handle, target.route(record.hash));
        let open = |id, first_seq| queues.insert(|| Queue::new(owner, partition, id, first_seq));
        let slot = self.sessions.get_or_open(partition, open);
        queues[slot].push(record);
        queues.schedule(slot);
        Some(slot)
    }

    pub fn resolve(&mut self, now: Instant, target: Target) {
        self.waiting().held.iter_mut().for_each(|record| record.set_hash(target.hash, &mut []));
        (self.lookup, self.is_bound, self.heard_at) = (StreamLookup::Resolved(target), false, now);
    }

    /// Takes in the routes of a redirect. The caller must see that it is rerouted.
    pub fn learn(&mut self, routes: &Routes, latest: &mut RouteMap, queues: &mut Queues<T>) {
        let StreamLookup::Resolved(target) = &mut self.lookup else { return };
        for partition in target.learn(routes, latest) {
            if let Some(slot) = self.sessions.get(partition) {
                queues[slot].superseded = true;
            }
        }
    }

    /// Takes in the routes that have been pushed since it last did.
    pub fn learn_pushed(&mut self, pushed: &mut Pushed, latest: &mut RouteMap, queues: &mut Queues<T>) {
        let StreamLookup::Resolved(target) = &mut self.lookup else { return };
        let mut has_stranded = false;
        pushed.teach(target, latest, |partition| {
            if let Some(slot) = self.sessions.get(partition) {
                (queues[slot].superseded, has_stranded) = (true, true);
            }
        });
        if has_stranded && !self.needs_reroute {
            self.reroute(queues);
        }
    }

    /// Closes a queue that has no records left.
    pub fn rest(&mut self, slot: Slot, queues: &mut Queues<T>) {
        self.sessions.close(queues[slot].partition, queues[slot].end_seq());
        queues.discard(slot);
    }

    /// Closes a queue whose partition is known to have none of its records, which go to the children.
    pub fn withdraw(&mut self, slot: Slot, queues: &mut Queues<T>) {
        let queue = queues.remove(slot);
        self.sessions.close(queue.partition, queue.end_seq());
        self.waiting()
            .held
            .extend(queue.into_records().map(|(record, _)| record).filter(|record| !record.is_answered()));
    }

    /// Works out anew which keys are in doubt, and lets the others' held records go on.
    pub fn reroute(&mut self, queues: &mut Queues<T>) {
        self.needs_reroute = false;
        let superseded = self.sessions.slots().filter(|slot| queues[*slot].superseded);
        let (superseded, unsent): (Vec<Slot>, Vec<Slot>) =
            superseded.partition(|slot| queues[*slot].has_unconfirmed());
        // These would only be bounced, and a backlog has many.
        unsent.into_iter().for_each(|slot| self.withdraw(slot, queues));
        let Some(target) = self.target() else { return };
        let stranded = superseded.iter().map(|slot| &queues[*slot]).flat_map(|queue| {
            queue.records().map(|record| record.hash).filter(|hash| target.route(*hash) != queue.partition)
        });
        let unconfirmed: FastSet<_> = stranded.collect();
        let mut held = self.take_held();
        if !unconfirmed.is_empty() {
            self.waiting().unconfirmed = unconfirmed;
        }
        held.sort_by_key(|record| record.serial);
        for record in held {
            let serial = record.serial;
            if let Some(slot) = self.place(record, queues) {
                queues.give_place_of(serial, slot);
            }
        }
    }

    /// Holds its records for the next stream of its name, unless any was meant for this one alone. It says whether it has.
    pub fn hold_for_the_next_stream(&mut self, queues: &mut Queues<T>, id: ProducerId) -> bool {
        let mut records = self.sessions.slots().flat_map(|slot| queues[slot].records()).chain(self.held());
        if self.is_bound || records.any(Pending::is_for_one_stream) {
            return false;
        }
        drop(records);
        let sessions = std::mem::replace(&mut self.sessions, Sessions::new(id));
        let mut held = self.take_held();
        for (mut record, was_sent) in sessions.slots().flat_map(|slot| queues.remove(slot).into_records()) {
            record.was_in_a_deleted_stream |= was_sent;
            held.extend((!record.is_answered()).then_some(record));
        }
        self.waiting().held = held;
        true
    }

    /// Gives up on every record, and forgets all that it knew.
    pub fn abandon(
        &mut self,
        reason: &Reason,
        queues: &mut Queues<T>,
        buffer: &mut Buffer<T>,
        id: ProducerId,
    ) {
        // Under the old id, records that are still on their way could be taken for later ones.
        let sessions = std::mem::replace(&mut self.sessions, Sessions::new(id));
        let in_queues = sessions.slots().flat_map(|slot| queues.remove(slot).into_records());
        for (mut record, was_sent) in
            in_queues.chain(self.take_held().into_iter().map(|record| (record, false)))
        {
            buffer.give_up(&mut record, was_sent, reason.clone());
        }
    }

    /// Gives up on the records whose deadline has passed, and says when the next one's does.
    pub fn expire(&mut self, now: Instant, queues: &mut Queues<T>, buffer: &mut Buffer<T>) -> Instant {
        let broken = self.broken_sequences(now, queues);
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
        self.waiting()
            .held
            .retain_mut(|record| reason(record).map(|why| buffer.give_up(record, false, why)).is_none());
        for slot in self.sessions.slots().collect::<Vec<_>>() {
            queues[slot].give_up(&mut reason, buffer);
            if queues[slot].is_empty() {
                self.rest(slot, queues);
            }
        }
        next_deadline
    }

    /// For each key that is losing a `key_seq` record, the serial of the first. Were a later record let
    /// through, it could be the key's first, and the lost one could never be sent again.
    fn broken_sequences(&self, now: Instant, queues: &Queues<T>) -> FastMap<Vec<u8>, u64> {
        let mut broken = FastMap::default();
        let records = self.sessions.slots().flat_map(|slot| queues[slot].records()).chain(self.held());
        for record in records.filter(|it| it.has_key_seq && !it.is_answered() && it.deadline <= now) {
            let first = broken.entry(record.record().key.to_vec()).or_insert(record.serial);
            *first = record.serial.min(*first);
        }
        broken
    }
}
