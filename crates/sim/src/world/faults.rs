//! All that can be done to the machines and the network.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tidelog_node::Node;
use tidelog_storage::{FileName, MemoryDisk};

use super::World;
use super::server::Process;
use crate::check::Checked;
use crate::dice::Dice;
use crate::{Host, Weather, require};

/// What can happen to a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    /// One bit changes.
    Flip,
    /// A run of bytes changes.
    Garble,
    /// It loses its end.
    Cut,
    /// It disappears.
    Lose,
}

/// How an old disk comes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restoration {
    /// File by file, so that inodes give it away.
    Files,
    /// Block by block, so that only another node can tell.
    Blocks,
    /// The same, but the operator says so from then on.
    DeclaredBlocks,
}

impl World {
    /// Starts a node, unless it is running or scrapped.
    pub fn start(&mut self, node: usize) -> Checked {
        if self.is_running(node) || self.servers[node].is_scrapped {
            return Ok(());
        }
        let (host, now) = (Host::Node(node), self.now);
        tracing::info!("{host} starts");
        self.begin_process(host);
        let local = self.cpu(host).moment(now).local;
        let server = &mut self.servers[node];
        match Node::start(server.config.clone(), server.disk.clone(), self.random.fork(), local) {
            Ok(mut started) => {
                started.set_beat(self.setup.beat);
                let process = server.process.insert(Process::new(started));
                tracing::info!("{host} is {}", process.id);
                self.checker.uptime.on_started(process.id);
            }
            Err(error) => {
                let has_cause = server.is_disk_failing || server.is_disk_full;
                require!(Sanity, has_cause, "{host} does not start: {error}");
                self.net.process_ended(host);
            }
        }
        Ok(())
    }

    /// Starts a node, and cuts its power while it is opening its folder.
    pub fn start_and_lose_power(&mut self, node: usize) -> Checked {
        self.servers[node].is_disk_failing = true;
        self.servers[node].disk.fail_after(self.random.random_range(0..12));
        self.start(node)?;
        self.cut_power(node);
        Ok(())
    }

    /// SIGKILL. Peers see a reset, and what was written and not synced is still there.
    pub fn kill(&mut self, node: usize) {
        if self.end_process(node) {
            tracing::info!("n{node} is killed");
            self.net.process_ended(Host::Node(node));
        }
    }

    /// Peers hear nothing, and what was not synced is lost or torn.
    pub fn cut_power(&mut self, node: usize) {
        tracing::info!("n{node} loses power");
        self.end_process(node);
        self.net.power_lost(Host::Node(node));
        self.servers[node].reboot(&mut self.random);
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
        if let Some(process) = &mut self.servers[node].process {
            process.is_stopping = true;
            process.node.begin_shutdown(local);
            self.wake(host);
        }
    }

    fn end_process(&mut self, node: usize) -> bool {
        let server = &mut self.servers[node];
        let Some(process) = server.process.take() else { return false };
        self.checker.uptime.on_stopped(self.now, process.id);
        process.die(&server.disk, &mut self.random);
        true
    }

    /// SIGSTOP. Its clocks run on.
    pub fn pause(&mut self, host: Host) {
        tracing::info!("{host} is paused");
        self.cpu(host).is_paused = true;
    }

    /// SIGCONT.
    pub fn resume(&mut self, host: Host) {
        if std::mem::take(&mut self.cpu(host).is_paused) {
            tracing::info!("{host} resumes");
            self.cpu(host).turn_at = tidelog_protocol::Instant::NEVER;
            self.wake(host);
        }
    }

    /// Sets a wall clock this far ahead of the true time, or behind it.
    pub fn skew_clock(&mut self, host: Host, skew_ms: i64) {
        tracing::info!("{host}'s wall clock is {skew_ms} ms out");
        self.cpu(host).wall_skew_ms = skew_ms;
    }

    /// Nothing gets from any of `from` to any of `to`.
    pub fn cut_one_way(&mut self, from: &[Host], to: &[Host]) {
        tracing::info!("cut {from:?} -> {to:?}");
        from.iter().for_each(|from| to.iter().for_each(|to| self.net.cut(*from, *to)));
    }

    /// Nothing gets from one side to the other.
    pub fn cut(&mut self, one: &[Host], other: &[Host]) {
        self.cut_one_way(one, other);
        self.cut_one_way(other, one);
    }

    /// Cuts a node off from all other nodes. Clients still reach it.
    pub fn isolate(&mut self, node: usize) {
        let others: Vec<_> = self.nodes().filter(|other| *other != node).map(Host::Node).collect();
        self.cut(&[Host::Node(node)], &others);
    }

    /// Ends the cuts between two sides, both ways.
    pub fn mend(&mut self, one: &[Host], other: &[Host]) {
        tracing::info!("mend {one:?} <-> {other:?}");
        self.net.mend(|a, b| {
            (one.contains(&a) && other.contains(&b)) || (one.contains(&b) && other.contains(&a))
        });
    }

    /// Ends every cut.
    pub fn mend_all(&mut self) {
        tracing::info!("mend all");
        self.net.mend(|_, _| true);
    }

    /// Resets one of a host's connections.
    pub fn reset_connection(&mut self, host: Host) {
        tracing::info!("a connection of {host} is reset");
        self.net.reset_one(host);
    }

    /// Holds up one direction of one of a host's connections.
    pub fn stall_connection(&mut self, host: Host, duration: Duration) {
        tracing::info!("a connection of {host} stalls for {duration:?}");
        self.net.stall_one(host, self.now + duration);
    }

    /// Changes the conditions on every link.
    pub fn set_weather(&mut self, weather: Weather) {
        self.net.weather = weather;
    }

    /// All that a node sends from now on takes this much longer.
    pub fn slow_sending(&mut self, node: usize, extra: Duration) {
        tracing::info!("all that n{node} sends is {extra:?} late");
        self.net.handicaps.insert(Host::Node(node), extra);
    }

    /// Each of a node's disk jobs from now on takes this much longer.
    pub fn slow_disk(&mut self, node: usize, extra: Duration) {
        tracing::info!("n{node}'s disk takes {extra:?} more");
        self.servers[node].disk_handicap = extra;
    }

    /// From now on, each byte that a node receives takes this much of its time. Zero ends that.
    pub fn starve(&mut self, node: usize, per_byte: Duration) {
        tracing::info!("n{node} takes {per_byte:?} over each byte");
        self.servers[node].time_per_byte = per_byte;
    }

    /// No disk job ends for this long. Zero ends a stall.
    pub fn stall_disk(&mut self, node: usize, duration: Duration) {
        tracing::info!("n{node}'s disk stalls for {duration:?}");
        self.servers[node].stalled_until = self.now + duration;
        self.wake(Host::Node(node));
    }

    /// From now on every disk takes about this long for each job.
    pub fn slow_all_disks(&mut self, each: Duration) {
        tracing::info!("every disk takes {each:?}");
        (self.setup.disk_speed.fastest, self.setup.disk_speed.slowest) = (each, each + each / 10);
    }

    /// The next sync fails, which must stop the node.
    pub fn fail_sync(&mut self, node: usize) {
        tracing::info!("n{node}'s syncs fail");
        self.servers[node].is_disk_failing = true;
        self.servers[node].disk.fail_syncs();
    }

    /// Leaves a disk only this much room.
    pub fn fill_disk(&mut self, node: usize, free_bytes: u64) {
        tracing::info!("n{node}'s disk has {free_bytes} bytes left");
        let server = &mut self.servers[node];
        server.is_disk_full = true;
        server.disk.set_capacity(Some(server.disk.used_bytes() + free_bytes));
    }

    /// Ends a stall, slowness, a lack of room and a failure to sync. The last takes a reboot.
    pub fn repair_disk(&mut self, node: usize) {
        self.servers[node].disk_handicap = Duration::ZERO;
        if self.servers[node].stalled_until > self.now {
            self.stall_disk(node, Duration::ZERO);
        }
        if self.servers[node].is_disk_failing {
            self.cut_power(node);
        }
        if std::mem::take(&mut self.servers[node].is_disk_full) {
            tracing::info!("n{node}'s disk has room again");
            self.servers[node].disk.set_capacity(None);
        }
    }

    /// Kills a node and empties its folder.
    pub fn wipe(&mut self, node: usize) {
        self.kill(node);
        tracing::info!("n{node}'s folder is emptied");
        self.servers[node].disk = Arc::new(MemoryDisk::new());
    }

    /// An image of a node's disk as it is now, whether or not the node is running.
    pub fn back_up(&self, node: usize) -> MemoryDisk {
        tracing::info!("n{node}'s disk is backed up");
        MemoryDisk::clone(&self.servers[node].disk)
    }

    /// Kills a node and puts an old disk in.
    pub fn restore(&mut self, node: usize, backup: &MemoryDisk, how: Restoration) {
        self.kill(node);
        tracing::info!("n{node}'s disk is restored from a backup, by {how:?}");
        let disk = if how == Restoration::Files { backup.copy() } else { backup.clone() };
        disk.crash(&mut self.random);
        disk.set_capacity(None);
        self.servers[node].disk = Arc::new(disk);
        self.servers[node].config.suspect_disk |= how == Restoration::DeclaredBlocks;
    }

    /// Damages `file`, or any one file, whether or not the node is running.
    pub fn damage(&mut self, node: usize, file: Option<FileName>, damage: Damage) {
        let (disk, random) = (&self.servers[node].disk, &mut self.random);
        let Some(file) = file.or_else(|| disk.any_file(random)) else { return };
        tracing::info!("n{node}'s {file}: {damage:?}");
        match damage {
            Damage::Flip => disk.flip(file, random),
            Damage::Garble => disk.garble(file, random.magnitude(2, 2048) as usize, random),
            Damage::Cut => disk.cut(file, random),
            Damage::Lose => disk.lose(file),
        }
    }

    /// Ends every fault, and starts every node.
    pub fn heal(&mut self) -> Checked {
        self.calm();
        self.nodes().try_for_each(|node| self.start(node))
    }

    /// Ends every fault, but starts no node.
    pub fn calm(&mut self) {
        self.mend_all();
        self.net.lift_all();
        self.net.calm();
        self.consumers.iter_mut().for_each(|consumer| consumer.slowness = Duration::ZERO);
        self.nodes().map(Host::Node).chain(self.clients()).for_each(|host| self.resume(host));
        for node in self.nodes() {
            self.servers[node].time_per_byte = Duration::ZERO;
            self.repair_disk(node);
            if self.is_stopping(node) {
                self.kill(node);
            }
        }
    }
}
