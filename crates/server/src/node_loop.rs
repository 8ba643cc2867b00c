//! The loop: wait, hand the node all that has happened, give it one turn, and carry out what it wants.

use std::sync::mpsc::Receiver;
use std::time::Duration;

use anyhow::{Context, Result};
use tidelog_node::Node;
use tidelog_protocol::net::Endpoint;
use tidelog_protocol::{Instant, Now};
use tidelog_storage::Job;

use crate::clock::Clock;
use crate::gate::Gate;
use crate::lanes::Lanes;
use crate::net::{Sockets, Stroke};

/// How long a stopping node tries to hand its leadership over.
const LEADER_TRANSFER_TIME: Duration = Duration::from_secs(3);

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
    pub commands: Receiver<Command>,
    pub gate: Gate,
    /// The least time from one turn to the next.
    pub pace: Duration,
    /// `NEVER` until it is told to stop.
    pub stop_by: Instant,
    /// The time spent on anything but waiting. The loop is the limit once this nears all the time there is.
    pub busy: Duration,
}

impl NodeLoop {
    pub fn node(&self) -> &Node {
        &self.gate.node
    }

    pub fn is_stopping(&self) -> bool {
        self.stop_by != Instant::NEVER
    }

    pub fn run(mut self) -> Result<()> {
        let (mut due, mut jobs) = (Instant(0), Vec::new());
        loop {
            let stroke = self.sockets.wait(&self.clock, due.min(self.stop_by)).context(WAITING)?;
            self.gate.node.set_beat(self.sockets.beat());
            if let Some(Stroke::Beat(relayed_by)) = stroke
                && self.node().keeps_beat()
            {
                self.pass_on_writes()?;
                // Otherwise this node's own few writes would make one entry, and each other node's another.
                self.sockets.sleep_until(&self.clock, relayed_by).context(WAITING)?;
            }
            let now = self.clock.now();
            due = self.turn(now, &mut jobs)?;
            if let Some(duplicate) = self.node().duplicate() {
                return Err(duplicate.clone().into());
            }
            if self.is_stopping() && (self.node().may_stop() || now.instant >= self.stop_by) {
                tracing::info!(handed_over = self.node().may_stop(), "stopped");
                return Ok(());
            }
            std::thread::sleep(self.pace.saturating_sub(self.clock.instant() - now.instant));
        }
    }

    /// On the beat: reads the crowd, and relays all that it has written since the last.
    fn pass_on_writes(&mut self) -> Result<()> {
        let now = self.clock.now();
        self.sockets.hear_clients(now, &mut self.gate);
        self.gate.node.on_beat(self.clock.now(), self.sockets.network());
        self.sockets.flush().context(SENDING)?;
        self.busy += self.clock.instant() - now.instant;
        Ok(())
    }

    /// Says when the node wants the next.
    fn turn(&mut self, now: Now, jobs: &mut Vec<Job>) -> Result<Instant> {
        for done in self.lanes.finished() {
            self.gate.node.on_job_done(now, done)?;
        }
        self.sockets.receive(now, &mut self.gate);
        self.obey(now);
        let due = self.gate.turn(now, self.sockets.network());

        // The disk goes first, so that it works while the sockets are written.
        self.gate.node.take_jobs(jobs)?;
        self.lanes.submit(jobs, self.sockets.is_lull(now.instant));
        self.sockets.flush().context(SENDING)?;

        let took = self.clock.instant() - now.instant;
        self.busy += took;
        self.sockets.read_budget.fit_to(took);
        if self.sockets.read_budget.is_short() {
            self.gate.node.on_overload(took);
        }
        Ok(due)
    }

    fn obey(&mut self, now: Now) {
        while let Ok(command) = self.commands.try_recv() {
            match command {
                Command::Look(look) => look(self),
                Command::Stop if self.is_stopping() => self.stop_by = now.instant,
                Command::Stop => {
                    tracing::info!("stopping");
                    self.stop_by = now.instant + LEADER_TRANSFER_TIME;
                    self.gate.node.begin_shutdown(now);
                }
            }
        }
    }
}
