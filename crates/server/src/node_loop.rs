//! The loop: wait, hand the node all that has happened, give it one turn, and carry out what it wants.

use std::sync::mpsc::Receiver;
use std::time::Duration;

use anyhow::{Context, Result};
use tidelog_node::{Node, Suspended, Wait};
use tidelog_protocol::net::Endpoint;
use tidelog_protocol::timing::{HEARTBEAT, POLL, RECENT, REQUEST_TIMEOUT};
use tidelog_protocol::{Instant, Now};
use tidelog_storage::Job;

use crate::clock::Clock;
use crate::gate::Gate;
use crate::heap;
use crate::kafka;
use crate::lanes::Lanes;
use crate::net::Sockets;
use crate::object_store::ObjectStore;
use crate::stalls::Stalls;

const WAITING: &str = "cannot wait for sockets";
const SENDING: &str = "cannot start a thread to send with";
/// How long past its handover a stopping node may wait for the writes that it has begun. Service managers allow 10 s in all.
const OVERTIME: Duration = Duration::from_secs(6);

/// What other threads send to the loop.
pub(crate) enum Command {
    /// The first hands leadership over and then stops. The second stops at once.
    Stop,
    Look(Box<dyn FnOnce(&NodeLoop) + Send>),
}

impl std::fmt::Debug for Command {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(if matches!(self, Self::Stop) { "Stop" } else { "Look" })
    }
}

pub(crate) struct NodeLoop {
    pub clock: Clock,
    pub sockets: Sockets,
    pub lanes: Lanes,
    pub object_store: ObjectStore,
    pub commands: Receiver<Command>,
    pub gate: Gate,
    pub old_topics: Option<crate::migration::OldTopics>,
    pub kafka_port: Option<kafka::Port>,
    pub http_writes: crate::kafka_writes::Writes,
    /// `NEVER` until it is told to stop.
    pub stop_by: Instant,
    /// The same, but this holds even if writes are unanswered. Their clients may then store them twice.
    pub end_by: Instant,
    /// The time spent on anything but waiting. The loop is the limit once this nears all the time there is.
    pub busy: Duration,
    pub stalls: Stalls,
}

impl NodeLoop {
    pub fn node(&self) -> &Node {
        &self.gate.node
    }

    pub fn is_stopping(&self) -> bool {
        self.stop_by != Instant::NEVER
    }

    pub fn run(mut self) -> Result<()> {
        let (mut due, mut wait, mut jobs) = (Instant(0), Wait::default(), Vec::new());
        loop {
            let now = self.sockets.wait(&self.clock, due, wait.clients_at).context(WAITING)?;
            due = self.turn(now, &mut jobs)?;
            let took = self.clock.instant() - now.instant;
            self.busy += took;
            self.stalls.on_step(took);
            wait = self.gate.node.on_turn_ended(took);
            let (is_stopping, node) = (self.is_stopping(), &self.gate.node);
            if let Some(port) = &mut self.kafka_port {
                port.follow(is_stopping, node.is_isolated(), node.is_limping());
                port.follow_links(node.is_choked() && !is_stopping, node.has_sick_links(), node.peers_lost());
                port.follow_map(node.map());
            }
            if let Some(old_topics) = &mut self.old_topics {
                old_topics.follow(&self.gate.node).context("cannot start a thread to read old topics")?;
            }
            if let Some(duplicate) = self.node().duplicate() {
                return Err(duplicate.clone().into());
            }
            if let Some(suspended) = self.node().suspended() {
                return self.end_after(suspended);
            }
            if let Some(given_up) = self.node().given_up() {
                return Err(given_up.into());
            }
            if let Some(unsupported) = self.node().unsupported_version() {
                return Err(unsupported.into());
            }
            if !self.is_stopping() {
                continue;
            }
            if self.advance_stop(now.instant) {
                return Ok(());
            }
            due = due.min(now.instant + POLL);
        }
    }

    /// Says whether it is time to end. Kafka's and Kinesis's writes go on during the handover, and are then left time to end.
    fn advance_stop(&mut self, now: Instant) -> bool {
        let (may_stop, is_late) = (self.node().may_stop(), now + REQUEST_TIMEOUT >= self.stop_by);
        let is_drained = (may_stop || is_late)
            && self.kafka_port.as_ref().is_none_or(|it| it.drain(is_late)) & self.http_writes.drain();
        // A write to a partition that needs this node would wait in vain, and only put off its return.
        let awaits_writes = !is_drained && now < self.end_by && self.node().is_dispensable();
        self.gate.node.prolong_handover(awaits_writes);
        let is_over = is_drained && may_stop || now >= self.stop_by && !awaits_writes;
        if is_over {
            tracing::info!(handed_over = may_stop, answered = is_drained, "stopped");
        }
        is_over
    }

    /// A signal to stop may have waited for the process to be resumed, and must not be lost in its next start.
    fn end_after(&mut self, suspended: Suspended) -> Result<()> {
        std::thread::sleep(HEARTBEAT);
        let is_told_to_stop = self.commands.try_iter().any(|it| matches!(it, Command::Stop));
        if is_told_to_stop || self.is_stopping() { Ok(()) } else { Err(suspended.into()) }
    }

    /// Says when the node wants the next.
    fn turn(&mut self, now: Now, jobs: &mut Vec<Job>) -> Result<Instant> {
        for done in self.lanes.finished() {
            self.gate.node.on_job_done(now, done)?;
        }
        self.object_store.finished().for_each(|done| self.gate.node.on_store_job_done(now, done));
        heap::set_kept(self.node().kept_bytes());
        self.gate.node.set_headroom(heap::headroom(), heap::headroom_for_callers());
        self.sockets.receive(now, self.node().read_budget(), &mut self.gate);
        self.sockets.clients_read_at().into_iter().for_each(|at| self.gate.node.on_clients_read(at));
        // Records are dated in the node's turn. After a pause, some of those that were just read were sent after `now`.
        let now = self.clock.now();
        self.obey(now);
        let due = self.gate.turn(now, self.sockets.network());

        // The disk goes first, so that it works while the sockets are written.
        self.gate.node.take_jobs(jobs)?;
        jobs.drain(..).for_each(|job| self.lanes.submit(job));
        self.sockets.flush().context(SENDING)?;

        let mut store_jobs = Vec::new();
        self.gate.node.take_store_jobs(&mut store_jobs);
        let started = store_jobs.into_iter().try_for_each(|job| self.object_store.submit(job));
        started.context("cannot start the object store's threads")?;
        Ok(due)
    }

    fn obey(&mut self, now: Now) {
        while let Ok(command) = self.commands.try_recv() {
            match command {
                Command::Look(look) => look(self),
                Command::Stop if self.is_stopping() => {
                    (self.stop_by, self.end_by) = (now.instant, now.instant)
                }
                Command::Stop => {
                    tracing::info!("stopping");
                    self.stop_by = now.instant + RECENT;
                    self.end_by = self.stop_by + OVERTIME;
                    self.gate.node.begin_shutdown(now);
                }
            }
        }
    }
}
