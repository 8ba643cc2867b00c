//! The loop: wait, hand the node all that has happened, give it one turn, and carry out what it wants.

use std::sync::mpsc::Receiver;
use std::time::Duration;

use anyhow::{Context, Result};
use tidelog_node::{Node, Suspended, Wait};
use tidelog_ports::{Gate, Stop, Writes, kafka};
use tidelog_protocol::net::Endpoint;
use tidelog_protocol::timing::{HEARTBEAT, POLL};
use tidelog_protocol::{Instant, Now};
use tidelog_storage::Job;

use crate::clock::Clock;
use crate::heap;
use crate::lanes::Lanes;
use crate::net::Sockets;
use crate::object_store::ObjectStore;
use crate::stalls::Stalls;

const WAITING: &str = "cannot wait for sockets";
const SENDING: &str = "cannot start a thread to send with";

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
    pub http_writes: Writes,
    /// Tells the HTTP port of a restore that has closed the node.
    pub closed_by: tokio::sync::watch::Sender<Option<tidelog_protocol::ClusterId>>,
    pub stop: Option<Stop>,
    /// The time spent on anything but waiting. The loop is the limit once this nears all the time there is.
    pub busy: Duration,
    pub stalls: Stalls,
}

impl NodeLoop {
    pub fn node(&self) -> &Node {
        &self.gate.node
    }

    pub fn is_stopping(&self) -> bool {
        self.stop.is_some()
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
            if *self.closed_by.borrow() != self.node().closed_by() {
                self.closed_by.send_replace(self.node().closed_by());
            }
            if let Some(port) = &mut self.kafka_port {
                port.follow(tokio::time::Instant::now(), &self.gate.node, self.stop.is_some());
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
            let Some(stop) = self.stop else { continue };
            let awaits_trail =
                stop.has_time(now.instant) && self.gate.trail().is_some_and(|it| it.unsaved_count() > 0);
            if !awaits_trail
                && stop.advance(now.instant, &mut self.gate.node, self.kafka_port.as_ref(), &self.http_writes)
            {
                return Ok(());
            }
            due = due.min(now.instant + POLL);
        }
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
                Command::Stop if self.is_stopping() => self.stop = Some(Stop::at_once(now.instant)),
                Command::Stop => {
                    tracing::info!("stopping");
                    self.gate.trail().into_iter().for_each(tidelog_trail::Trail::end_window);
                    self.stop = Some(Stop::begin(now, &mut self.gate.node));
                }
            }
        }
    }
}
