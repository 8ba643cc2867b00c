//! Disks that are slow, full, failing, emptied, old or damaged.

use std::sync::Arc;
use std::time::Duration;

use tidelog_node::Config;
use tidelog_storage::{Disk, FileName, MemoryDisk};

use crate::Host;
use crate::dice::Dice;
use crate::world::World;
use crate::world::server::Server;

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
    /// Block by block, together with the machine's memory, so that only another node can tell.
    Blocks,
    /// Block by block, on a machine that boots. It looks like any loss of power.
    Rebooted,
    /// Into the files that are there, on a machine that has stayed up.
    InPlace,
    /// Block by block, and the operator says so from then on.
    DeclaredBlocks,
}

impl World {
    /// Each of a node's disk jobs from now on takes this much longer.
    pub fn slow_disk(&mut self, node: usize, extra: Duration) {
        tracing::info!("n{node}'s disk takes {extra:?} more");
        self.servers[node].disk_handicap = extra;
        self.note_handicaps();
    }

    fn note_handicaps(&mut self) {
        self.checker.worst_disk_handicap =
            self.servers.iter().map(|it| it.disk_handicap).max().unwrap_or_default();
    }

    /// From now on a node's disk writes only so much.
    pub fn throttle_disk(&mut self, node: usize, bytes_per_ms: u64) {
        tracing::info!("n{node}'s disk writes {bytes_per_ms} bytes a millisecond");
        self.servers[node].disk_bytes_per_ms = Some(bytes_per_ms);
    }

    /// No disk job ends for this long. Zero ends a stall.
    pub fn stall_disk(&mut self, node: usize, duration: Duration) {
        tracing::info!("n{node}'s disk stalls for {duration:?}");
        self.servers[node].stalled_until = self.now + duration;
        self.wake(Host::Node(node));
    }

    /// Whether its disk is in a stall.
    pub(crate) fn has_stalled_disk(&self, node: usize) -> bool {
        self.servers[node].stalled_until > self.now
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
        let handicap = std::mem::take(&mut self.servers[node].disk_handicap);
        self.note_handicaps();
        if let Some(process) = self.servers[node].process.as_mut().filter(|_| !handicap.is_zero()) {
            process.hasten_jobs(self.now + handicap + self.setup.disk_speed.slowest);
        }
        self.servers[node].disk_bytes_per_ms = None;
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
        // Where most folders are copies, the controller forces seals by itself.
        let address = self.address_of(node);
        let jumps = &mut self.checker.lineage.jumps;
        jumps.copies.extend((how == Restoration::Files).then_some(address.clone()));
        jumps.declared.extend((how == Restoration::DeclaredBlocks).then_some(address));
        self.put_disk_in(node, backup, how);
    }

    fn put_disk_in(&mut self, node: usize, backup: &MemoryDisk, how: Restoration) {
        self.kill(node);
        tracing::info!("n{node}'s disk is restored from a backup, by {how:?}");
        let disk = if how == Restoration::Files { backup.copy() } else { backup.clone() };
        disk.crash(&mut self.random);
        match how {
            Restoration::Blocks => disk.take_memory_of(backup),
            Restoration::InPlace => disk.take_memory_of(&self.servers[node].disk),
            Restoration::Files | Restoration::Rebooted | Restoration::DeclaredBlocks => {}
        }
        disk.set_capacity(None);
        self.has_old_disk = true;
        self.servers[node].disk = Arc::new(disk);
        self.servers[node].config.suspect_disk |= how == Restoration::DeclaredBlocks;
    }

    /// Stops checking that replicas agree and that an offset is given once, for a script that goes on after a rollback has lost records.
    pub fn allow_forks(&mut self) {
        self.checker.allows_forks = true;
    }

    /// Lets readers fail with [`Error::Damaged`](tidelog_client::Error::Damaged), for a script that ruins every copy of some records.
    pub fn allow_damage(&mut self) {
        self.checker.has_ruined_every_copy = true;
    }

    /// The operator may put back backups that were made `at` that time, so no reader is owed what has been sent since.
    pub fn write_off_since(&mut self, at: tidelog_protocol::Instant) {
        let stored = self.checker.history.stored().filter(|(_, write, _)| write.sent_at >= at);
        let lost = Vec::from_iter(stored.map(|(id, ..)| id));
        self.checker.written_off.extend(lost);
        self.checker.forget_seals();
        (self.checker.allows_forks, self.checker.lineage.has_gone_back) = (true, true);
    }

    /// The operator will put back snapshots of every node without saying so. Only readers can then tell.
    pub fn allow_reused_offsets(&mut self) {
        self.checker.reuses_offsets = true;
    }

    /// Makes a new machine from a backup of `node`, with the same settings but for its address. It is not started.
    pub fn clone_machine(&mut self, node: usize, backup: &MemoryDisk, how: Restoration) -> usize {
        let clone = self.servers.len();
        tracing::info!("n{clone} is a clone of n{node}");
        let kafka = self.kafka_address_of(clone);
        let config = Config { advertise: self.address_of(clone), kafka, ..self.servers[node].config.clone() };
        self.servers.push(Server::new(config));
        self.put_disk_in(clone, backup, how);
        clone
    }

    /// Gives a node a file from a backup of another folder.
    pub fn plant(&mut self, node: usize, file: FileName, backup: &MemoryDisk) {
        tracing::info!("n{node} is given another folder's {file}");
        let (disk, bytes) = (&self.servers[node].disk, backup.read(file, 0, usize::MAX).unwrap_or_default());
        let planted = disk.resize(file, bytes.len() as u64).and_then(|()| disk.write(file, 0, &bytes));
        assert!(planted.is_ok() && disk.sync(file).and_then(|()| disk.sync_folder()).is_ok());
    }

    /// Takes a stopped node's disk to a new machine, at a new address. That is not started.
    pub fn move_machine(&mut self, node: usize) -> usize {
        let moved = self.clone_machine(node, &self.back_up(node), Restoration::Blocks);
        self.scrap(node);
        moved
    }

    /// Damages `file`, or any one file, whether or not the node is running.
    pub fn damage(&mut self, node: usize, file: Option<FileName>, damage: Damage) {
        self.checker.lineage.jumps.damaged.insert(self.address_of(node));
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

    /// Changes a file's bytes under a node, which may be running.
    pub fn tamper(&mut self, node: usize, file: FileName, change: impl FnOnce(&mut Vec<u8>)) {
        self.servers[node].disk.tamper(file, change);
    }
}
