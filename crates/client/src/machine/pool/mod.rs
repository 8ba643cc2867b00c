//! Any number of producers, sharing one connection.
//!
//! A record goes to its [producer], which gives it to the [queue] for its partition, or holds it while its
//! key is in doubt at another. Each turn [sends](sending) what all the queues have waiting, and
//! [acks] settle the records or send them on to a sealed partition's children.
//!
//! Each producer has its own sessions and its own routes. After the first look-up of its stream it learns from its own
//! acks, and from what the entry node has lately [pushed] on their connection.

mod acks;
mod breakers;
mod flow;
mod incoming;
mod lateness;
mod leases;
mod line;
mod lots;
mod pending;
mod producer;
mod producers;
mod pushed;
mod queue;
mod queues;
mod refreshes;
mod route_check;
mod routes;
mod sending;
mod sessions;
mod timetable;
mod withdrawn;

use std::time::Duration;

use tidelog_protocol::compression::Sampling;
use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::timing::{POLL, REQUEST_TIMEOUT};
use tidelog_protocol::wire::{NodeFrame, Refusal, Response};
use tidelog_protocol::{Instant, Now, StreamId};

use super::timing::OWED_TIMEOUT;
use super::{Answer, Endpoints};
use crate::{Outcome, Reason, Write};
use flow::Flow;
use leases::Leases;
use pending::{Buffer, Pending};
use producer::StreamLookup;
pub use producers::ProducerHandle;
use producers::Producers;
use pushed::Pushed;
use queues::Queues;
use refreshes::Refresh;
use route_check::RouteCheck;
use routes::{RouteMap, Target};
use timetable::Timetable;

/// So many records or acks are prefetched at a time. More would push each other out of the nearest cache.
const LOOKAHEAD: usize = 32;

/// How a pool of producers behaves.
#[derive(Clone, Copy, Debug)]
pub struct PoolOptions {
    /// The memory for records without an outcome, and outcomes not yet taken. Beyond it, callers wait.
    pub buffer_bytes: usize,
    /// The least time between two sends. It adds up to this much to a record's wait, and spares the
    /// cluster a packet for each record when there are tens of thousands of pools.
    pub linger: Duration,
}

impl Default for PoolOptions {
    fn default() -> Self {
        Self { buffer_bytes: 32 << 20, linger: Duration::ZERO }
    }
}

/// What has happened to a pool's batches so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PoolStats {
    /// Those that met a partition which had ended.
    pub redirects: u64,
    /// Those that met a full queue.
    pub busy: u64,
    /// Those whose ack was late enough to be asked for.
    pub timeouts: u64,
}

/// The buffer is full, and the record was not taken. Here is its token back.
#[derive(Debug, PartialEq, Eq)]
pub struct Full<T>(pub T);

/// Producers and their connection. `T` is the caller's token, which comes back with each outcome.
#[derive(Debug)]
pub struct Pool<T = u64> {
    endpoints: Endpoints,
    /// The last connection that it has had to an entry node.
    entry: Option<ConnId>,
    linger: Duration,
    /// Nothing is sent before this. Trouble brings it forward, or the linger would count against the entry node.
    send_at: Instant,
    /// Nor before this, while anything is in flight.
    paced_at: Instant,
    timetable: Timetable,
    wants_turn: bool,
    is_stopped: bool,
    incoming: Vec<Pending<T>>,
    producers: Producers<T>,
    queues: Queues<T>,
    buffer: Buffer<T>,
    flow: Flow,
    leases: Leases,
    sampling: Sampling,
    latest_routes: RouteMap,
    pushed: Pushed,
    refreshes: Vec<Refresh>,
    route_check: RouteCheck,
    /// No record's deadline is before this.
    next_deadline: Instant,
    /// Finding what is overdue takes a look at everything, so it is not done before this.
    may_sweep_at: Instant,
    /// While the entry node is busy, probes go together, once for each time that it says so.
    may_probe_at: Instant,
    probed_at: Instant,
    stats: PoolStats,
}

impl<T> Pool<T> {
    /// A pool with no producers yet.
    pub fn new(endpoints: Endpoints, options: PoolOptions) -> Self {
        Self {
            endpoints,
            entry: None,
            linger: options.linger,
            send_at: Instant(0),
            paced_at: Instant(0),
            timetable: Timetable::default(),
            wants_turn: false,
            is_stopped: false,
            incoming: Vec::new(),
            producers: Producers::new(),
            queues: Queues::new(),
            buffer: Buffer::new(options.buffer_bytes),
            flow: Flow::new(options.buffer_bytes),
            leases: Leases::default(),
            sampling: Sampling::default(),
            latest_routes: RouteMap::default(),
            pushed: Pushed::default(),
            refreshes: Vec::new(),
            route_check: RouteCheck::default(),
            next_deadline: Instant::NEVER,
            may_sweep_at: Instant(0),
            may_probe_at: Instant(0),
            probed_at: Instant(0),
            stats: PoolStats::default(),
        }
    }

    /// Starts a producer on the stream with this name. It can be given records at once.
    pub fn open(&mut self, stream: &str) -> ProducerHandle {
        let producer = self.producers.open(stream, &mut self.endpoints);
        self.buffer.unsaved.forget(producer.scope());
        producer
    }

    /// Whether the producer has found its stream, or `None` while it is still asking.
    pub fn resolution(&self, producer: ProducerHandle) -> Option<Result<(), Refusal>> {
        match &self.producers[producer].lookup {
            StreamLookup::Resolving => None,
            StreamLookup::Resolved(_) => Some(Ok(())),
            StreamLookup::Unresolved(refusal) => Some(Err(Refusal::clone(refusal))),
        }
    }

    /// The stream that the producer writes to, while it knows.
    pub fn stream_id(&self, producer: ProducerHandle) -> Option<StreamId> {
        self.producers[producer].target().map(|target| target.stream)
    }

    /// Whether `write` would queue behind records whose partition has given no ack for this long.
    pub fn would_be_stuck(
        &self,
        now: Instant,
        producer: ProducerHandle,
        write: &Write<'_>,
        wait: Duration,
    ) -> bool {
        self.producers[producer].slot_for(write).is_some_and(|slot| self.queues[slot].is_stuck(now, wait))
    }

    /// Takes a record. Exactly one outcome will come back with its token.
    pub fn submit(
        &mut self,
        now: Instant,
        producer: ProducerHandle,
        token: T,
        write: Write<'_>,
    ) -> Result<(), Full<T>> {
        if self.is_full() {
            return Err(Full(token));
        }
        self.buffer.unsaved.set_time(now);
        if let Err(reason) = if self.is_stopped { Err(Reason::Stopped) } else { write.check() } {
            self.buffer.turn_away((producer, token), &write, reason);
            self.wants_turn = true;
            return Ok(());
        }
        let record = self.buffer.admit(now, producer, token, write);
        self.wants_turn |= self.incoming.is_empty() || record.deadline < self.next_deadline;
        self.next_deadline = self.next_deadline.min(record.deadline);
        self.incoming.push(record);
        if self.buffer.lots.is_full() {
            self.place_incoming();
        }
        Ok(())
    }

    /// The oldest outcome that has not been taken.
    pub fn next_outcome(&mut self) -> Option<(T, Outcome)> {
        self.wants_turn |= self.buffer.is_full() && self.buffer.has_outcomes();
        self.buffer.next_outcome()
    }

    /// Whether submitting records or taking outcomes has given it a reason for a turn before the one that it asked for.
    pub fn wants_turn(&self) -> bool {
        self.wants_turn
    }

    /// Whether [`submit`](Self::submit) would turn a record away.
    pub fn is_full(&self) -> bool {
        self.buffer.is_full()
    }

    /// Whether every record has an outcome, taken or not.
    pub fn all_answered(&self) -> bool {
        self.buffer.all_answered()
    }

    /// Whether nothing of the producer's can be stored after a record that is sent from now on. One that was
    /// [`Unknown`](Outcome::Unknown) at its deadline can, until the partition has been told to pass over it, or its lease has ended.
    pub fn is_settled(&self, producer: ProducerHandle) -> bool {
        let has_lapsed = |deadline| self.leases.have_ended(self.buffer.unsaved.now(), deadline);
        self.producers[producer].is_settled(&self.queues, has_lapsed)
            && self.incoming.iter().all(|record| record.owner != producer)
    }

    /// Makes the producer lose all that it knows, as a restart would. Its records are answered with
    /// [`Reason::Stopped`], and those in doubt are in no order with its later ones.
    pub fn reset(&mut self, producer: ProducerHandle) {
        self.place_incoming();
        let id = self.producers.ids.next(self.endpoints.random());
        self.producers[producer].abandon(&Reason::Stopped, &mut self.queues, &mut self.buffer, id);
        self.buffer.unsaved.forget(producer.scope());
        if self.resolution(producer).is_some() {
            self.producers.look_up(producer, &mut self.endpoints);
        }
    }

    /// It will get no more turns. Every record, from now on too, is answered with [`Reason::Stopped`].
    pub fn stop(&mut self) {
        self.is_stopped = true;
        self.place_incoming();
        self.producers.with_records().into_iter().for_each(|producer| self.reset(producer));
    }

    /// Whether it has been [stopped](Self::stop).
    pub fn is_stopped(&self) -> bool {
        self.is_stopped
    }

    /// Lets the producer go, once its records are settled. The handle must not be used again.
    pub fn close(&mut self, producer: ProducerHandle) {
        self.place_incoming();
        self.producers[producer].closed = true;
        self.producers.remove_if_finished(producer);
    }

    /// What has happened so far.
    pub fn stats(&self) -> PoolStats {
        self.stats
    }

    /// The last thing that went wrong with the connection, in words for a person.
    pub fn trouble(&self) -> &str {
        self.endpoints.trouble()
    }

    /// See [`Endpoints::take_has_met_an_older_node`].
    pub fn take_has_met_an_older_node(&mut self) -> bool {
        self.endpoints.take_has_met_an_older_node()
    }

    fn on_resolved(&mut self, now: Instant, waiting: Vec<ProducerHandle>, answer: Answer) {
        self.place_incoming();
        let target = answer.and_then(|response| match response {
            Response::Resolve(stream, routes) => Ok(Target::new(&stream, &routes, &mut self.latest_routes)),
            _ => Err(Refusal::Invalid(crate::Error::Protocol.to_string())),
        });
        for producer in waiting {
            match target.clone() {
                // Records sent there could be called saved, and could pass those that it has given up on.
                Ok(target) if Some(target.stream) <= self.producers[producer].stream.deleted => {
                    self.producers.look_up_afresh(producer, &mut self.endpoints)
                }
                Ok(target) => self.producers[producer].resolve(now, target),
                Err(gone @ Refusal::UnknownStream(_))
                    if self.producers[producer].was_in_a_deleted_stream() =>
                {
                    self.abandon(producer, &Reason::StreamDeleted, gone)
                }
                Err(refusal) => self.refuse(producer, refusal),
            }
            self.producers.mark_for_reroute(producer);
        }
    }

    /// No other node would let the pool in either, so its records would wait for ever.
    fn on_denied(&mut self, why: &str) {
        self.place_incoming();
        let refusal = Refusal::Denied(why.into());
        let reason = Reason::Cluster(Box::new(refusal.clone()));
        for producer in self.producers.with_records() {
            // One that is still looking for its stream gets the refusal as its answer.
            if self.producers[producer].target().is_some() {
                self.abandon(producer, &reason, refusal.clone());
                self.producers.remove_if_finished(producer);
            }
        }
    }

    fn sweep_due(&self) -> Instant {
        // More probes would only wait behind the last, and all would be answered.
        let are_unread = self.endpoints.is_unread_since(self.probed_at);
        let may_probe_at = if are_unread { self.probed_at + OWED_TIMEOUT } else { self.may_probe_at };
        self.next_deadline.min(self.queues.first_due().max(may_probe_at)).max(self.may_sweep_at)
    }

    fn sweep(&mut self, now: Instant, net: &mut dyn Network) {
        self.may_sweep_at = now + POLL;
        if self.next_deadline <= now {
            self.expire(now);
        }
        self.time_out_queues(now, net);
    }

    fn expire(&mut self, now: Instant) {
        self.place_incoming();
        let mut next = Instant::NEVER;
        for handle in self.producers.with_records() {
            let producer = &mut self.producers[handle];
            next = next.min(producer.expire(now, &mut self.queues, &mut self.buffer));
            self.producers.mark_for_reroute(handle);
        }
        self.next_deadline = next;
    }
}

impl<T> Endpoint for Pool<T> {
    fn on_bytes(&mut self, now: Now, conn: ConnId) {
        self.endpoints.on_bytes(now, conn);
    }

    fn on_frame(&mut self, now: Now, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        match self.endpoints.receive(now.instant, conn, body, net) {
            Some(NodeFrame::Acks(acks)) => self.on_acks(now.instant, conn, acks, net),
            Some(NodeFrame::Timetable(told)) if self.entry == Some(conn) => {
                self.timetable.on_told(now.instant, told, self.endpoints.slack(now.instant, conn))
            }
            Some(NodeFrame::NewRoutes(routes)) => self.pushed.add(now.instant, routes),
            Some(NodeFrame::Throttled(pause, credit)) => {
                self.flow.on_throttled(now.instant, pause, credit, self.queues.flowing_bytes())
            }
            Some(NodeFrame::Denied(why)) => self.on_denied(&why),
            _ => {}
        }
    }

    fn on_closed(&mut self, now: Now, conn: ConnId, net: &mut dyn Network) {
        self.endpoints.on_closed(now, conn, net);
    }

    fn turn(&mut self, Now { instant: now, .. }: Now, net: &mut dyn Network) -> Instant {
        self.buffer.unsaved.set_time(now);
        self.timetable.advance(now);
        self.pushed.expire(now);
        while let Some((call, answer)) = self.endpoints.next_answer() {
            self.on_routes_checked(call, &answer);
            match self.producers.end_lookup(call) {
                Some(waiting) => self.on_resolved(now, waiting, answer),
                None => self.on_refreshed(call, answer),
            }
        }
        if self.sweep_due() <= now {
            self.sweep(now, net);
        }
        while let Some(producer) = self.producers.next_to_reroute() {
            self.producers[producer].reroute(&mut self.queues);
            self.producers.remove_if_finished(producer);
        }
        if now >= self.next_send() {
            self.place_incoming();
        }
        self.wants_turn = false;
        // While records only linger, the entry node owes nothing, and pinging it would cost more than lingering saves.
        let only_lingers = now < self.send_at && !self.queues.any_waiting();
        let is_waiting = !self.queues.is_empty() && !only_lingers;
        let drain_time = self.flow.ack_timeout(now).min(REQUEST_TIMEOUT);
        self.endpoints.set_drain_time(if self.queues.flowing_bytes() > 0 {
            drain_time
        } else {
            Duration::ZERO
        });
        self.flow.lateness.observe(now, self.queues.oldest_waiting(), self.buffer.last_serial());
        let mut wake = self.endpoints.tend(now, is_waiting, net).min(self.flow.end_pause(now));
        if let Some(conn) = self.endpoints.entry_conn() {
            if self.entry.replace(conn).is_some_and(|last| last != conn) && is_waiting {
                self.flow.on_connection_lost();
            }
            if self.endpoints.take_changed() {
                self.leases.on_connection_changed(now);
                self.queues.probe_all();
                self.probed_at = now;
                self.hurry(now);
                self.check_routes_if_rested(now);
                if self.route_check.is_open() {
                    wake = now;
                }
            }
            let held_until = self.awaits_route_check(now).or(self.endpoints.drains_until());
            wake = wake.min(held_until.unwrap_or_else(|| self.send_when_due(now, conn, net)));
        }
        if !self.incoming.is_empty() {
            wake = wake.min(self.next_send());
        }
        wake.min(self.sweep_due())
    }
}
