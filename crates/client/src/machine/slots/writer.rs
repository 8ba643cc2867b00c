//! Appends batches to the slots of any topics, for any number of Kafka's producers, over one connection.
//!
//! They travel as native batches do: many in a frame, and sorted by partition at the entry node.

use std::collections::VecDeque;

use rand::Rng;
use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::timing::{ACK_TIMEOUT, POLL, RECENT};
use tidelog_protocol::wire::{
    Ack, AckStatus, Acks, Batch, BatchNumbering, BatchesFrame, ClaimStep, Cutters, NodeFrame, Refusal,
    Sequence, SlotAppend, SlotCall, SlotHeader, Tag,
};
use tidelog_protocol::{FastMap, Instant, KeyHash, Now, PartitionId, ProducerId, Slots, Stream, StreamId};

use super::crowd::Crowd;
use super::holes::{Holes, Place};
use super::queue::{Outcomes, Queue};
use super::routing::Routing;
use super::{AppendError, SlotBatch};
use crate::Error;
use crate::machine::Endpoints;

/// A frame is sent once it is this big.
const FRAME_BYTES: usize = 256 << 10;
/// More than a batch usually has before its records.
const BATCH_HEAD_BYTES: usize = 96;
/// Behind more than this, batches wait in their queues, where they can still be rerouted or given up.
const MAX_BACKLOG_BYTES: usize = 1 << 20;
/// Calls are queued as one producer's, so that they are settled in order.
const NOBODYS: Sequence = Sequence { producer: 0, epoch: 0, first: 0 };

/// The state machine of a [`SlotWriter`](crate::SlotWriter). `T` is the caller's token, which comes back with each
/// answer.
#[derive(Debug)]
pub struct SlotWriter<T> {
    endpoints: Endpoints,
    topics: FastMap<StreamId, Topic>,
    /// The topics that are being looked up.
    unresolved: Vec<StreamId>,
    queues: FastMap<QueueId, Queue<T>>,
    last_queue: QueueId,
    /// The queues that may have something to send.
    listed: VecDeque<QueueId>,
    crowd: Crowd,
    cutters: Cutters,
    /// Its last turn left batches to gather, and asked for another when they are due.
    has_send_scheduled: bool,
    outcomes: Outcomes<T>,
    buffer_bytes: usize,
    /// No queue has a probe to send before this, and no batch's deadline is before that.
    probe_at: Instant,
    expire_at: Instant,
    /// Finding those takes a look at every queue, so it is not done before this.
    may_sweep_at: Instant,
    /// A batch has timed out, so it watches the entry node and the partitions until then, even with nothing to send.
    /// Or else callers whose timeouts are shorter than it takes to find a dead node would keep it there for ever.
    wary_until: Instant,
}

type QueueId = u32;

#[derive(Debug)]
struct Topic {
    routing: Routing,
    queues: FastMap<u32, QueueId>,
}

/// What an ack is for. Without a serial it is for a probe.
#[derive(Clone, Copy)]
struct Subject {
    queue: QueueId,
    round: u8,
    serial: Option<u32>,
}

impl Subject {
    /// What the round and the mark of a probe leave of a tag's first half.
    const QUEUE_IDS: u32 = 1 << 23;

    fn tag(self) -> Tag {
        Tag(
            self.queue << 9 | u32::from(self.round) << 1 | u32::from(self.serial.is_none()),
            self.serial.unwrap_or(0),
        )
    }

    fn of(Tag(first, serial): Tag) -> Self {
        Self { queue: first >> 9, round: (first >> 1) as u8, serial: (first & 1 == 0).then_some(serial) }
    }
}

/// Encoded batches that have yet to be sent, for the entry node and for any detours.
struct Frames {
    open: Vec<(ConnId, BatchesFrame)>,
    /// About what this turn has yet to add. A frame that had to grow would be copied.
    expected_bytes: usize,
}

impl Frames {
    fn add(&mut self, conn: ConnId, batch: &Batch<'_>, cutters: &mut Cutters, net: &mut dyn Network) {
        let bytes = BATCH_HEAD_BYTES + batch.records.len();
        let place = self.open.iter().position(|(other, _)| *other == conn).unwrap_or_else(|| {
            let most_bytes = if bytes < FRAME_BYTES { FRAME_BYTES + 2 * bytes } else { bytes };
            self.open.push((conn, BatchesFrame::with_capacity(self.expected_bytes.clamp(bytes, most_bytes))));
            self.open.len() - 1
        });
        self.expected_bytes = self.expected_bytes.saturating_sub(bytes);
        if self.open[place].1.add(batch, cutters) >= FRAME_BYTES {
            self.send(net);
        }
    }

    fn send(&mut self, net: &mut dyn Network) {
        self.open.drain(..).for_each(|(conn, frame)| net.send_bytes(conn, frame.finish()));
    }
}

impl<T> SlotWriter<T> {
    /// It [is full](Self::is_full) once batches without an answer hold `buffer_bytes`.
    pub fn new(endpoints: Endpoints, buffer_bytes: usize) -> Self {
        Self {
            endpoints,
            topics: FastMap::default(),
            unresolved: Vec::new(),
            queues: FastMap::default(),
            last_queue: 0,
            listed: VecDeque::new(),
            crowd: Crowd::default(),
            cutters: Cutters::default(),
            has_send_scheduled: false,
            outcomes: Outcomes {
                answers: VecDeque::new(),
                held_bytes: 0,
                holes: Holes::beside(buffer_bytes),
            },
            buffer_bytes,
            probe_at: Instant::NEVER,
            expire_at: Instant::NEVER,
            may_sweep_at: Instant(0),
            wary_until: Instant(0),
        }
    }

    /// Takes a batch, even if it is full. Exactly one answer will come back with its token. Without a sequence the
    /// writer numbers the batch itself, so that its own retries store nothing twice.
    pub fn submit(
        &mut self,
        token: T,
        stream: &Stream,
        (batch, sequence): (SlotBatch, Option<Sequence>),
        deadline: Instant,
    ) {
        let is_sound =
            batch.is_for(stream.hash.slots()) && batch.count > 0 && sequence.is_none_or(Sequence::is_issued);
        let Some(slots) = stream.hash.slots().filter(|_| is_sound) else {
            let why = "a batch needs records, a slot of its topic, and a producer id that the cluster issued";
            return self.outcomes.answers.push_back((token, Err(AppendError::Invalid(why.into()))));
        };
        self.enqueue(token, (stream, slots), (batch, sequence), deadline);
    }

    /// Asks that these keys of `slot`, or all if none is named, may be put in others. It is refused as
    /// [`Behind`](AppendError::Behind) if native producers have any of them,
    /// and a cluster that keeps no claims says [`AlreadyStored`](AppendError::AlreadyStored). A partition that is older than
    /// `home` grants nothing.
    pub fn claim(
        &mut self,
        token: T,
        stream: &Stream,
        (slot, keys, step): (u32, &[(KeyHash, &[u8])], ClaimStep),
        home: PartitionId,
        deadline: Instant,
    ) {
        let slots =
            stream.hash.slots().filter(|slots| keys.iter().all(|(hash, _)| slots.of_hash(*hash) == slot));
        let Some((slots, mut empty)) = slots.and_then(|it| Some((it, SlotBatch::new(it, slot)?))) else {
            return self.outcomes.answers.push_back((
                token,
                Err(AppendError::Invalid("no such slot, or the keys are not its own".into())),
            ));
        };
        empty.call = Some(SlotCall::Claim(step));
        self.enqueue(token, (stream, slots), (empty.naming(keys, home), Some(NOBODYS)), deadline);
    }

    /// Makes a call that names no keys.
    pub fn call(&mut self, token: T, stream: &Stream, (slot, call): (u32, SlotCall), deadline: Instant) {
        let Some((slots, mut empty)) =
            stream.hash.slots().and_then(|it| Some((it, SlotBatch::new(it, slot)?)))
        else {
            return self
                .outcomes
                .answers
                .push_back((token, Err(AppendError::Invalid("no such slot".into()))));
        };
        empty.call = Some(call);
        self.enqueue(token, (stream, slots), (empty, Some(NOBODYS)), deadline);
    }

    /// None of this [keeper](SlotBatch::keeper)'s batches for the slot is given up before `until`, whatever its deadline.
    pub fn keep(&mut self, keeper: u64, (topic, slot): (StreamId, u32), until: Instant) {
        if let Some(&id) = self.topics.get(&topic).and_then(|topic| topic.queues.get(&slot))
            && let Some(queue) = self.queues.get_mut(&id)
        {
            if queue.keep(keeper, until) {
                self.expire_at = self.expire_at.min(until);
            }
            list(&mut self.listed, id, queue);
        }
    }

    /// Has this keeper's batches for the slot wait, if they have never been sent, until it next [keeps](Self::keep) them.
    /// Once one that waits so is no longer kept, it is given up.
    pub fn hold(&mut self, keeper: u64, (topic, slot): (StreamId, u32)) {
        let id = self.topics.get(&topic).and_then(|topic| topic.queues.get(&slot));
        id.and_then(|id| self.queues.get_mut(id)).into_iter().for_each(|it| it.hold(keeper));
    }

    /// This keeper's batches for the slot, up to its number `last`, have their own deadlines for good.
    pub fn release(&mut self, (keeper, last): (u64, u64), (topic, slot): (StreamId, u32), now: Instant) {
        let id = self.topics.get(&topic).and_then(|topic| topic.queues.get(&slot));
        if let Some(queue) = id.and_then(|id| self.queues.get_mut(id)) {
            queue.release(keeper, last, &mut self.outcomes);
            self.expire_at = self.expire_at.min(now);
        }
    }

    /// This keeper's batches have their own deadlines again. It must be called for each that has kept any.
    pub fn keep_no_more(&mut self, keeper: u64, now: Instant) {
        self.queues.values_mut().for_each(|queue| queue.keep_no_more(keeper, &mut self.outcomes));
        if self.outcomes.held_bytes > 0 {
            self.expire_at = self.expire_at.min(now);
        }
    }

    /// Gives up every batch. Those that have been sent may yet be stored.
    pub fn give_up_all(&mut self) {
        if self.outcomes.held_bytes > 0 {
            self.queues.values_mut().for_each(|queue| queue.give_up_all(&mut self.outcomes));
        }
    }

    /// Whether the slot's leader has lately answered, if only that it is busy.
    pub fn hears_from_leader(&self, now: Instant, (topic, slot): (StreamId, u32)) -> bool {
        let id = self.topics.get(&topic).and_then(|topic| topic.queues.get(&slot));
        id.and_then(|id| self.queues.get(id)).is_some_and(|it| it.hears_from_leader(now))
    }

    /// The caller has refused a batch itself, and must say so before it submits that producer's next.
    pub fn on_refused(&mut self, now: Instant, (topic, slot): (&str, u32), sequence: Sequence) {
        self.outcomes.holes.set_time(now);
        self.outcomes.holes.on_failed(Place::new(topic, slot), sequence);
    }

    /// The caller has refused these encoded records itself, and must say so before it submits later `key_seq`s of their keys.
    pub fn on_readings_refused(&mut self, now: Instant, (topic, slot): (&str, u32), records: &[u8]) {
        self.outcomes.holes.set_time(now);
        self.outcomes.holes.readings.on_batch_settled(
            Place::new(topic, slot),
            records,
            Some(&AppendError::Gap),
        );
    }

    /// The producer will never send again what has failed in this slot.
    pub fn on_given_up(&mut self, (topic, slot): (&str, u32), producer: u64) {
        self.outcomes.holes.forget(Place::new(topic, slot), producer);
    }

    fn enqueue(
        &mut self,
        token: T,
        (stream, slots): (&Stream, Slots),
        (batch, sequence): (SlotBatch, Option<Sequence>),
        deadline: Instant,
    ) {
        let sender = batch.sender.as_ref().map_or(0, |sender| sender.id());
        match batch.call {
            Some(_) => self.crowd.on_call(),
            None => self
                .crowd
                .on_batch(sequence.map_or(sender, |it| it.producer), BATCH_HEAD_BYTES + batch.encoded.len()),
        }
        let topic = self.topics.entry(stream.id).or_insert_with(|| {
            let mut routing = Routing::new(stream);
            routing.look_up(&mut self.endpoints);
            self.unresolved.push(stream.id);
            Topic { routing, queues: FastMap::default() }
        });
        let id = *topic.queues.entry(batch.slot).or_insert_with(|| {
            let mut ids = (1..).map(|step| (self.last_queue + step) % Subject::QUEUE_IDS);
            self.last_queue = ids.find(|id| !self.queues.contains_key(id)).expect("the ids go round");
            let (place, hash) = (Place::new(&stream.name, batch.slot), slots.range(batch.slot).first());
            let queue = Queue::new(stream.id, place, hash, self.endpoints.random().random());
            self.queues.insert(self.last_queue, queue);
            self.last_queue
        });
        let queue = self.queues.get_mut(&id).expect("a topic's queues last as long as it does");
        queue.push(token, (batch, sequence), deadline, &mut self.outcomes);
        list(&mut self.listed, id, queue);
        self.expire_at = self.expire_at.min(deadline);
    }

    /// The oldest answer that has not been taken: the slot offset of a batch's first record, or why there is none.
    pub fn next_answer(&mut self) -> Option<(T, Result<u64, AppendError>)> {
        self.outcomes.answers.pop_front()
    }

    /// The partition that has `slot`, if it has written there and knows.
    pub fn partition_of(&self, topic: StreamId, slot: u32) -> Option<PartitionId> {
        let topic = self.topics.get(&topic)?;
        topic.routing.partition(self.queues.get(topic.queues.get(&slot)?)?.hash)
    }

    /// For calls that are to share its connection.
    pub fn endpoints(&mut self) -> &mut Endpoints {
        &mut self.endpoints
    }

    /// Whether all that has been submitted can wait for the turn that it has asked for.
    pub fn is_gathering(&self) -> bool {
        self.has_send_scheduled
            && !self.crowd.is_full()
            && self.unresolved.is_empty()
            && self.outcomes.answers.is_empty()
    }

    /// Whether callers should wait before they submit more.
    pub fn is_full(&self) -> bool {
        self.outcomes.held_bytes >= self.buffer_bytes
    }

    fn on_acks(&mut self, now: Instant, conn: ConnId, acks: Acks, net: &mut dyn Network) {
        if acks.iter().any(|ack| matches!(ack.status, AckStatus::Committed { .. })) {
            self.endpoints.on_saved(now, conn, !acks.credit.is_ample());
        }
        for Ack { tag, status } in acks.iter() {
            self.on_ack(now, conn, Subject::of(tag), status, net);
        }
    }

    fn on_ack(
        &mut self,
        now: Instant,
        conn: ConnId,
        subject: Subject,
        status: AckStatus,
        net: &mut dyn Network,
    ) {
        let Some(queue) = self.queues.get_mut(&subject.queue).filter(|it| it.round == subject.round) else {
            return;
        };
        if subject.serial.is_some_and(|serial| queue.is_altered(serial)) {
            return;
        }
        let (stream, partition, is_probe) = (queue.stream, queue.partition, subject.serial.is_none());
        if matches!(
            status,
            AckStatus::Committed { .. } | AckStatus::Pending | AckStatus::Busy | AckStatus::Lapsed(_)
        ) {
            queue.on_leader_heard(now);
        }
        if let (AckStatus::Committed { .. } | AckStatus::Lapsed(_), Some(serial)) = (&status, subject.serial)
        {
            queue.on_judged(now, serial);
        }
        let mut settle = |queue: &mut Queue<T>, serial, answer| {
            if !queue.settle(serial, answer, &mut self.outcomes) {
                queue.pause_and_probe(now);
            }
        };
        match (status, subject.serial) {
            (AckStatus::Committed { .. }, Some(serial)) if queue.is_claim_at_old_home(serial) => {
                settle(queue, serial, Err(AppendError::Unclaimed))
            }
            (AckStatus::Committed { first_seq, next_seq, .. }, Some(serial)) if first_seq == next_seq => {
                settle(queue, serial, Err(AppendError::AlreadyStored))
            }
            (AckStatus::Committed { first_offset, .. }, Some(serial)) => {
                settle(queue, serial, Ok(first_offset))
            }
            (AckStatus::Committed { .. }, None) => {
                self.endpoints.on_leader_found(now, conn, partition);
                queue.on_probe_answered();
            }
            (AckStatus::OutOfOrder { .. }, Some(serial)) if queue.is_numbered_by_caller(serial) => {
                settle(queue, serial, Err(AppendError::Gap))
            }
            (AckStatus::OutOfOrder { .. }, _) => queue.pause_and_probe(now),
            // Nothing passes a batch that we have numbered and not given up. The slot has only forgotten where it is.
            (AckStatus::Behind, Some(serial)) if queue.is_numbered_here(serial) => {
                settle(queue, serial, Err(AppendError::AlreadyStored))
            }
            (AckStatus::Behind, Some(serial)) => settle(queue, serial, Err(AppendError::Behind)),
            (AckStatus::StaleEpoch, Some(serial)) => settle(queue, serial, Err(AppendError::StaleEpoch)),
            (AckStatus::NoRoomForProducer, Some(serial)) => settle(queue, serial, Err(AppendError::NoRoom)),
            (AckStatus::NotInTransaction, Some(serial)) => {
                settle(queue, serial, Err(AppendError::NotInTransaction))
            }
            (AckStatus::Unclaimed, Some(serial)) => settle(queue, serial, Err(AppendError::Unclaimed)),
            (AckStatus::Contested, Some(serial)) => settle(queue, serial, Err(AppendError::Contested)),
            (AckStatus::Unconfirmed { abort }, Some(serial)) => {
                queue.on_unconfirmed(now, serial, abort, &mut self.outcomes)
            }
            (AckStatus::MayBeStored, Some(serial)) => settle(queue, serial, Err(AppendError::MayBeStored)),
            (AckStatus::Misnumbered { record, expected }, Some(serial)) => {
                queue.on_misnumbered(now, (serial, record, expected), &mut self.outcomes)
            }
            (AckStatus::Lapsed(time), Some(serial)) => {
                queue.on_lapsed(now, (serial, time), &mut self.outcomes, self.endpoints.random())
            }
            (AckStatus::Pending, _) => queue.on_pending(now),
            // A slot writer keeps the time itself.
            (AckStatus::Overdue, _) => {}
            (AckStatus::Referral(address), _) => {
                if self.endpoints.on_referral(now, conn, partition, &address, net) {
                    queue.probe_now(now);
                }
            }
            (
                AckStatus::Bounced { routes, .. }
                | AckStatus::Sealed { routes, .. }
                | AckStatus::Moved { routes, .. }
                | AckStatus::Forgotten { routes },
                _,
            ) => {
                let routing = &mut self.topics.get_mut(&stream).expect("a queue has a topic").routing;
                routing.learn(&routes);
                queue.pause(now, is_probe, self.endpoints.random());
                queue.follow(routing.partition(queue.hash).unwrap_or(partition));
            }
            (AckStatus::Unavailable, _) => {
                queue.pause(now, is_probe, self.endpoints.random());
                self.endpoints.complain(now, queue.stalled_since().unwrap_or(now), net);
            }
            (
                AckStatus::Busy
                | AckStatus::Behind
                | AckStatus::StaleEpoch
                | AckStatus::NoRoomForProducer
                | AckStatus::Unclaimed
                | AckStatus::Contested
                | AckStatus::Unconfirmed { .. }
                | AckStatus::NotInTransaction
                | AckStatus::Misnumbered { .. }
                | AckStatus::Lapsed(_)
                | AckStatus::Unleased { .. }
                | AckStatus::MayBeStored,
                _,
            ) => queue.pause(now, is_probe, self.endpoints.random()),
            (AckStatus::StreamDeleted, _) => return self.abandon(stream, &AppendError::StreamDeleted),
            (AckStatus::Invalid(why) | AckStatus::KeysRefused(_, why), _) => {
                return self.abandon(stream, &AppendError::Invalid(why));
            }
            (AckStatus::Denied(why), _) => return self.abandon(stream, &AppendError::Denied(why)),
        }
        list(&mut self.listed, subject.queue, queue);
        if queue.stalled_since().is_some() {
            self.probe_at = self.probe_at.min(queue.probe_at(Default::default()));
        }
    }

    /// Fails all of a topic's batches. Its next one starts from the topic's name.
    fn abandon(&mut self, stream: StreamId, why: &AppendError) {
        // Every other cause has held for all attempts, or has deleted what they stored. But what is invalid is one
        // attempt at one batch, or a look-up.
        let is_revoked =
            matches!(why, AppendError::Denied(it) if Refusal::Denied(it.clone()) == Refusal::revoked());
        let may_be_stored = is_revoked || matches!(why, AppendError::Invalid(_));
        let why = (why, if may_be_stored { &AppendError::Abandoned } else { why });
        let ids = self.topics.remove(&stream).into_iter().flat_map(|topic| topic.queues.into_values());
        ids.filter_map(|id| self.queues.remove(&id)).for_each(|queue| queue.abandon(why, &mut self.outcomes));
    }

    fn take_routes(&mut self) {
        for stream in std::mem::take(&mut self.unresolved) {
            let Some(Topic { routing, queues }) = self.topics.get_mut(&stream) else { continue };
            match routing.advance(&mut self.endpoints) {
                Ok(()) if routing.is_looking_up() => self.unresolved.push(stream),
                Ok(()) => {
                    for id in queues.values() {
                        self.queues.entry(*id).and_modify(|queue| list(&mut self.listed, *id, queue));
                    }
                }
                Err(Error::StreamDeleted(_)) => self.abandon(stream, &AppendError::StreamDeleted),
                Err(Error::Refused(Refusal::Denied(why))) => self.abandon(stream, &AppendError::Denied(why)),
                Err(other) => self.abandon(stream, &AppendError::Invalid(other.to_string())),
            }
        }
    }

    fn expire(&mut self, now: Instant) {
        let held_bytes = self.outcomes.held_bytes;
        self.expire_at = Instant::NEVER;
        for (id, queue) in &mut self.queues {
            self.expire_at = self.expire_at.min(queue.expire(now, &mut self.outcomes));
            list(&mut self.listed, *id, queue);
        }
        if self.outcomes.held_bytes < held_bytes {
            (self.wary_until, self.probe_at) = (now + RECENT, now);
        }
    }

    /// Has every queue whose ack is overdue, or whose pause is over, send a probe.
    fn probe(&mut self, now: Instant, entry: ConnId, frames: &mut Frames, net: &mut dyn Network) {
        let slack = self.endpoints.slack(now, entry);
        self.probe_at = Instant::NEVER;
        for (&id, queue) in &mut self.queues {
            if now >= self.wary_until {
                queue.rest();
            }
            if queue.probe_at(slack) <= now {
                let routing = &self.topics[&queue.stream].routing;
                queue.on_probe_sent(now, slack, self.endpoints.random());
                queue.follow(routing.partition(queue.hash).unwrap_or(queue.partition));
                list(&mut self.listed, id, queue);
                if let Some(since) = queue.stalled_since() {
                    self.endpoints.on_stall(now, queue.partition, since, net);
                    frames.add(
                        self.endpoints.detour(queue.partition).unwrap_or(entry),
                        &probe(id, queue, routing),
                        &mut self.cutters,
                        net,
                    );
                }
            }
            self.probe_at = self.probe_at.min(queue.probe_at(slack));
        }
    }

    /// Sends what is waiting, for as long as the connection has room.
    fn send(&mut self, now: Instant, entry: ConnId, frames: &mut Frames, net: &mut dyn Network) {
        while net.backlog(entry) < MAX_BACKLOG_BYTES
            && let Some(id) = self.listed.pop_front()
        {
            let Some(queue) = self.queues.get_mut(&id) else { continue };
            queue.is_listed = false;
            let routing = &self.topics[&queue.stream].routing;
            let Some(route) = routing.partition(queue.hash) else { continue };
            queue.follow(route);
            let (empty, round, mut bytes) = (probe(id, queue, routing), queue.round, 0);
            let place = queue.place;
            let conn = self.endpoints.detour(queue.partition).unwrap_or(entry);
            while bytes < FRAME_BYTES
                && let Some((pending, serial, follows)) = queue.next_to_send(now)
            {
                let (producer, first_seq) =
                    (ProducerId(pending.sequence.producer.into()), pending.sequence.first.into());
                let tag = Subject { queue: id, round, serial: Some(serial) }.tag();
                let records = &self.outcomes.holes.readings.numbered(place, &pending.records);
                let unsettled = (follows || self.outcomes.holes.may_be_below(place, pending.sequence)).into();
                let numbering = BatchNumbering::Slot(match pending.call {
                    Some(call) => SlotHeader::of_call(place.slot, call),
                    None => SlotHeader::from(SlotAppend {
                        producer_epoch: pending.sequence.epoch,
                        caution: pending.caution,
                        has_unclaimed_keys: pending.has_unclaimed_keys,
                        claimed_in: pending.claimed_in,
                        lease: pending.lease,
                        prints: pending.prints,
                    }),
                });
                let batch = Batch { tag, producer, first_seq, unsettled, numbering, records, ..empty };
                frames.add(conn, &batch, &mut self.cutters, net);
                bytes += records.len();
            }
            list(&mut self.listed, id, queue);
            self.probe_at = self.probe_at.min(now + ACK_TIMEOUT);
        }
    }
}

fn list<T>(listed: &mut VecDeque<QueueId>, id: QueueId, queue: &mut Queue<T>) {
    if !queue.is_listed && queue.has_batches_to_send() {
        queue.is_listed = true;
        listed.push_back(id);
    }
}

fn probe<T>(id: QueueId, queue: &Queue<T>, routing: &Routing) -> Batch<'static> {
    Batch {
        tag: Subject { queue: id, round: queue.round, serial: None }.tag(),
        producer: ProducerId(0),
        stream: routing.stream,
        partition: queue.partition,
        epoch: routing.epoch,
        first_seq: 0,
        unsettled: 0,
        numbering: SlotAppend::default().into(),
        records: &[],
        shapes: &[],
    }
}

impl<T> Endpoint for SlotWriter<T> {
    fn on_bytes(&mut self, now: Now, conn: ConnId) {
        self.endpoints.on_bytes(now, conn);
    }

    fn on_frame(&mut self, now: Now, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        match self.endpoints.receive(now.instant, conn, body, net) {
            Some(NodeFrame::Acks(acks)) => self.on_acks(now.instant, conn, acks, net),
            // No other node would let it in either.
            Some(NodeFrame::Denied(why)) => {
                self.take_routes();
                let (streams, why) = (Vec::from_iter(self.topics.keys().copied()), AppendError::Denied(why));
                streams.into_iter().for_each(|stream| self.abandon(stream, &why));
            }
            _ => {}
        }
    }

    fn on_closed(&mut self, now: Now, conn: ConnId, net: &mut dyn Network) {
        self.endpoints.on_closed(now, conn, net);
    }

    fn turn(&mut self, Now { instant: now, .. }: Now, net: &mut dyn Network) -> Instant {
        self.has_send_scheduled = false;
        self.outcomes.holes.set_time(now);
        self.take_routes();
        let may_sweep = now >= self.may_sweep_at;
        if may_sweep && self.expire_at <= now {
            self.may_sweep_at = now + POLL;
            self.expire(now);
        }
        let is_waiting = self.outcomes.held_bytes > 0 || now < self.wary_until;
        let (wake, mut sweep_at) = (self.endpoints.tend(now, is_waiting, net), self.expire_at);
        let Some(entry) = self.endpoints.entry_conn() else {
            return wake.min(sweep_at.max(self.may_sweep_at));
        };
        if self.endpoints.take_changed() {
            self.queues.values_mut().for_each(Queue::on_new_connection);
            self.queues.values_mut().for_each(|queue| queue.probe_now(now));
            self.probe_at = now;
        }
        let mut frames = Frames { open: Vec::new(), expected_bytes: self.crowd.waiting_bytes() };
        if may_sweep && self.probe_at <= now {
            self.may_sweep_at = now + POLL;
            self.probe(now, entry, &mut frames, net);
        }
        let mut send_at = self.crowd.send_at(now);
        self.has_send_scheduled = send_at > now && !self.listed.is_empty();
        if send_at <= now && !self.listed.is_empty() {
            self.send(now, entry, &mut frames, net);
            self.crowd.on_sent(now);
            send_at = now + POLL;
        }
        frames.send(net);
        sweep_at = sweep_at.min(self.probe_at).max(self.may_sweep_at);
        wake.min(sweep_at).min(if self.listed.is_empty() { Instant::NEVER } else { send_at })
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use tidelog_protocol::{Address, HashFunction, KeyHash, Partitioner, Random, Record, Slots};

    use super::*;

    #[test]
    fn no_batch_that_has_been_sent_is_called_invalid() {
        let endpoints = Endpoints::new([Address::from("a")], Random::seed_from_u64(1));
        let (mut writer, slots) =
            (SlotWriter::new(endpoints, 1 << 20), Slots::new(2, Partitioner::Murmur2).unwrap());
        let (name, created_at, settings, had_key_expiry, kinesis) = Default::default();
        let (id, hash) = (StreamId(1), HashFunction::Slots(slots));
        let topic = Stream { id, name, hash, created_at, settings, had_key_expiry, kinesis };
        for slot in 0..2 {
            let mut batch = SlotBatch::new(slots, slot).unwrap();
            batch.push(Record::new(KeyHash(0), b"van", b"")).unwrap();
            writer.submit(slot, &topic, (batch, None), Instant::NEVER);
        }
        let first = writer.topics[&id].queues[&0];
        assert!(writer.queues.get_mut(&first).unwrap().next_to_send(Instant(0)).is_some());
        let invalid = AppendError::Invalid("the partition is of another stream".into());
        writer.abandon(id, &invalid);
        let mut answers = Vec::from(writer.outcomes.answers);
        answers.sort_by_key(|(slot, _)| *slot);
        assert_eq!(answers, [(0, Err(AppendError::Abandoned)), (1, Err(invalid))]);
    }
}
