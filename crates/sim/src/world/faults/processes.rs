//! Starting, stopping, pausing and starving processes, and skewing their clocks.

use std::time::Duration;

use rand::Rng;
use tidelog_node::{Lobby, Node};
use tidelog_ports::{Gate, Stop};

use crate::dice::Dice;
use crate::world::World;
use crate::world::ports::IDENTITY;
use crate::world::server::Process;
use crate::{Checked, Host, require};

impl World {
    /// Starts a node, unless it is running or scrapped.
    pub fn start(&mut self, node: usize) -> Checked {
        if self.is_running(node) || self.is_in_lobby(node) || self.servers[node].is_scrapped {
            return Ok(());
        }
        let server = &mut self.servers[node];
        // Any error comes again when the folder is opened.
        server.lobby = Lobby::of(&server.config, server.disk.clone())
            .ok()
            .flatten()
            .map(|it| (it, server.config.clone()));
        if server.lobby.is_none() {
            return self.migrate_now(node);
        }
        tracing::info!("n{node} waits to migrate its folder");
        self.begin_process(Host::Node(node));
        Ok(())
    }

    /// Whether its process waits for most voters to run its build. It does not count as running.
    pub fn is_in_lobby(&self, node: usize) -> bool {
        self.servers[node].lobby.is_some()
    }

    /// Opens the folder of a node that is not running, as at the end of that wait.
    pub fn migrate_now(&mut self, node: usize) -> Checked {
        let server = &self.servers[node];
        let config = server.lobby.as_ref().map_or(&server.config, |(_, config)| config).clone();
        self.kill(node);
        self.withdraw_salvage(node)?;
        let (host, now) = (Host::Node(node), self.now);
        tracing::info!("{host} starts");
        self.servers[node].yielded_as = None;
        self.begin_process(host);
        let local = self.cpu(host).moment(now).local;
        let server = &mut self.servers[node];
        let key = self.setup.is_secured.then(|| IDENTITY.cluster_key().clone());
        match Node::start(config, server.disk.clone(), self.random.fork(), local) {
            Ok(started) => {
                let process = server.process.insert(Process::new(Gate::new(started, key)));
                tracing::info!("{host} is {}", process.id);
                self.checker.uptime.on_started(process.id);
                self.start_ports(node);
            }
            Err(error) => {
                let is_outdated = matches!(error, tidelog_storage::OpenError::ClusterVersion(it) if it.cluster > it.build.newest);
                let has_cause = server.is_disk_failing || server.is_disk_full || is_outdated;
                require!(Sanity, has_cause, "{host} does not start: {error}");
                self.net.process_ended(host);
            }
        }
        Ok(())
    }

    /// Starts a node, and cuts its power while it is opening its folder.
    pub fn start_and_lose_power(&mut self, node: usize) -> Checked {
        self.lose_power_in(node, Self::start)
    }

    /// The same, for one that has just left its lobby.
    pub fn migrate_and_lose_power(&mut self, node: usize) -> Checked {
        self.lose_power_in(node, Self::migrate_now)
    }

    /// How much has ever been written to a node's disk.
    pub fn bytes_written_by(&self, node: usize) -> u64 {
        self.servers[node].disk.written_bytes()
    }

    fn lose_power_in(&mut self, node: usize, start: fn(&mut Self, usize) -> Checked) -> Checked {
        self.servers[node].is_disk_failing = true;
        self.servers[node].disk.fail_after(self.random.random_range(0..12));
        start(self, node)?;
        self.cut_power(node);
        Ok(())
    }

    /// SIGKILL. Peers see a reset, and what was written and not synced is still there.
    pub fn kill(&mut self, node: usize) {
        self.end_ports(node, false);
        if self.end_process(node) {
            tracing::info!("n{node} is killed");
            self.net.process_ended(Host::Node(node));
        }
    }

    /// Peers hear nothing, and what was not synced is lost or torn.
    pub fn cut_power(&mut self, node: usize) {
        tracing::info!("n{node} loses power");
        self.end_process(node);
        self.end_ports(node, true);
        self.net.power_lost(Host::Node(node));
        self.servers[node].reboot(&mut self.random);
    }

    /// As `kill`, but peers hear nothing, as when the machine's link has gone too.
    pub fn kill_silently(&mut self, node: usize) {
        tracing::info!("n{node} is killed, and its connections fall silent");
        self.end_process(node);
        self.end_ports(node, true);
        self.net.power_lost(Host::Node(node));
    }

    /// Boots the machine of a node that has stopped.
    pub fn reboot(&mut self, node: usize) {
        if !self.is_running(node) {
            self.cut_power(node);
        }
    }

    /// The machine is gone for good.
    pub fn scrap(&mut self, node: usize) {
        self.cut_power(node);
        tracing::info!("n{node} is scrapped");
        self.servers[node].is_scrapped = true;
    }

    /// SIGTERM. The node stops when it says that it may.
    pub fn shut_down(&mut self, node: usize) {
        tracing::info!("n{node} is asked to stop");
        let (host, now) = (Host::Node(node), self.now);
        let local = self.cpu(host).moment(now).local;
        let server = &mut self.servers[node];
        if let Some(process) = &mut server.process {
            process.is_stopping = true;
            let stop = Stop::begin(local, &mut process.gate.node);
            server.ports.iter_mut().for_each(|it| it.begin_stop(stop));
            self.wake(host);
        } else {
            self.kill(node);
        }
    }

    pub(in crate::world) fn end_process(&mut self, node: usize) -> bool {
        let server = &mut self.servers[node];
        let Some(process) = server.process.take() else { return server.lobby.take().is_some() };
        self.checker.uptime.on_stopped(self.now, process.id);
        process.die(&server.disk, &mut self.random);
        true
    }

    /// SIGSTOP. Its clocks run on.
    pub fn pause(&mut self, host: Host) {
        tracing::info!("{host} is paused");
        host.ports().chain([host]).for_each(|host| self.cpu(host).is_paused = true);
        self.net.has_held_up |= host.is_node();
    }

    /// SIGCONT.
    pub fn resume(&mut self, host: Host) {
        if std::mem::take(&mut self.cpu(host).is_paused) {
            tracing::info!("{host} resumes");
            let has_ports = self.setup.has_ports;
            for host in host.ports().filter(|_| has_ports).chain([host]) {
                (self.cpu(host).is_paused, self.cpu(host).turn_at) =
                    (false, tidelog_protocol::Instant::NEVER);
                self.wake(host);
            }
        }
    }

    /// Sets a wall clock this far ahead of the true time, or behind it.
    pub fn skew_clock(&mut self, host: Host, skew_ms: i64) {
        tracing::info!("{host}'s wall clock is {skew_ms} ms out");
        self.cpu(host).wall_skew_ms = skew_ms;
        self.checker.clocks.on_skew(host, skew_ms, &self.checker.lineage.map);
    }

    /// Until it restarts, a process is often held up between reading its two clocks, for up to `gap`.
    pub fn part_clocks(&mut self, host: Host, gap: Duration) {
        tracing::info!("{host}'s clocks are read up to {gap:?} apart");
        self.cpu(host).clock_gap = gap;
    }

    /// From now on, each byte that a node receives takes this much of its time. Zero ends that.
    pub fn starve(&mut self, node: usize, per_byte: Duration) {
        tracing::info!("n{node} takes {per_byte:?} over each byte");
        self.servers[node].costs.per_byte = per_byte;
    }

    /// The same for each record that it saves as a leader.
    pub fn starve_as_leader(&mut self, node: usize, per_record: Duration) {
        tracing::info!("n{node} takes {per_record:?} over each record that it leads");
        self.servers[node].costs.per_led_record = per_record;
    }

    /// From now on, each read or write of a socket takes this much of a node's time, and a new connection takes as much as twenty.
    pub fn starve_of_system_calls(&mut self, node: usize, per_call: Duration) {
        tracing::info!("n{node} takes {per_call:?} over each system call");
        self.servers[node].costs.per_call = per_call;
    }

    /// From now on a node's host takes the processor `away` for a while, gives it `back` for a while, and so on.
    pub fn withhold_processor(&mut self, node: usize, away: Duration, back: Duration) {
        tracing::info!("n{node} has no processor for {away:?} in every {:?}", away + back);
        self.servers[node].costs.withheld = Some((away, back));
    }

    /// Has a starved node's clients share its loop by bytes, as a real node's do. Otherwise each gets at least a frame in its turn.
    pub fn share_loop_by_bytes(&mut self, node: usize) {
        self.servers[node].costs.counts_whole_frames = true;
    }
}
