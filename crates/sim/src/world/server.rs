//! A machine that runs a node: its disk, and the threads that would do the node's disk work.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidelog_node::{Config, Deputy, DuplicateNode, Node, Wait};
use tidelog_ports::Gate;
use tidelog_protocol::net::{Endpoint, Network};
use tidelog_protocol::timing::POLL;
use tidelog_protocol::{Instant, NodeId, Random};
use tidelog_storage::{Done, Fatal, Job, Lane, MemoryDisk};

use super::meter::Meter;
use super::object_store::StoreJobs;
use super::ports::Ports;
use super::receiving::{Costs, Receiving, Unread};
use super::{DiskSpeed, World, hand_over};
use crate::agenda::Agenda;
use crate::clients::Moment;
use crate::dice::Dice;
use crate::net::Sockets;
use crate::objects::ObjectStore;
use crate::{Checked, Host, ReplicaState, require};

pub(super) struct Server {
    pub config: Config,
    pub disk: Arc<MemoryDisk>,
    pub process: Option<Process>,
    /// Its gateways, which outlast a stopping node for a moment.
    pub ports: Option<Ports>,
    pub has_had_ports: bool,
    /// Its process, while that waits to migrate the folder, with the settings that it was started with.
    pub lobby: Option<(tidelog_node::Lobby, Config)>,
    /// No job ends before this.
    pub stalled_until: Instant,
    /// What is added to each job.
    pub disk_handicap: Duration,
    /// How much it writes, if that is limited. Jobs then share it, first come first served.
    pub disk_bytes_per_ms: Option<u64>,
    pub costs: Costs,
    /// What its turns have taken in all.
    pub busy_time: Duration,
    pub meter: Meter,
    /// The disk fails until the machine is rebooted, so the node may stop, or may not start.
    pub is_disk_failing: bool,
    /// The node may not start, but must not stop.
    pub is_disk_full: bool,
    /// Nothing ever starts on it again.
    pub is_scrapped: bool,
    /// Its node, if that has stopped because it heard of a copy of itself.
    pub yielded_as: Option<NodeId>,
    /// What it finds at the store's URL, if that is not the cluster's store.
    pub own_store: Option<ObjectStore>,
    /// It has booted, and its node has not caught up since.
    pub is_unproven: bool,
    /// Those that it named at a stop, and has not met since.
    pub unmet_witnesses: std::collections::BTreeSet<NodeId>,
}

pub(super) struct Process {
    pub gate: Gate,
    pub id: NodeId,
    /// As of its last turn.
    pub replicas: Vec<ReplicaState>,
    pub is_stopping: bool,
    map_index: u64,
    turn_began_at: Instant,
    turn_ends_at: Instant,
    deputy: Deputy,
    deputy_looks_at: Instant,
    wait: Wait,
    unread: Unread,
    /// Each job, by when it ends. It runs then, all at once.
    jobs: Agenda<Job>,
    busy_until: BTreeMap<Lane, Instant>,
    /// Jobs that have run, by when a disk of limited bandwidth will have taken their bytes.
    draining: VecDeque<(Instant, Done)>,
    pub store_jobs: StoreJobs,
}

impl Server {
    pub fn new(config: Config) -> Self {
        let (disk, process, stalled_until, disk_handicap, is_disk_failing, is_disk_full, is_scrapped) =
            Default::default();
        Self {
            config,
            disk,
            process,
            stalled_until,
            disk_handicap,
            lobby: None,
            ports: None,
            has_had_ports: false,
            disk_bytes_per_ms: None,
            costs: Costs::default(),
            busy_time: Duration::ZERO,
            meter: Meter::default(),
            is_disk_failing,
            is_disk_full,
            is_scrapped,
            yielded_as: None,
            own_store: None,
            is_unproven: false,
            unmet_witnesses: Default::default(),
        }
    }

    /// What was not synced is lost or torn.
    pub fn reboot(&mut self, random: &mut Random) {
        self.disk.crash(random);
        (self.is_disk_failing, self.is_unproven) = (false, true);
    }
}

impl Process {
    pub fn new(gate: Gate) -> Self {
        let (replicas, is_stopping, map_index, turn_ends_at, wait, unread, jobs, busy_until) =
            Default::default();
        Self {
            id: gate.node.identity().0,
            gate,
            replicas,
            is_stopping,
            map_index,
            turn_ends_at,
            wait,
            unread,
            jobs,
            busy_until,
            turn_began_at: Instant(0),
            deputy: Deputy::default(),
            deputy_looks_at: Instant(0),
            draining: VecDeque::new(),
            store_jobs: StoreJobs::default(),
        }
    }

    /// Call this while a turn lasts. It says when to be called again, or else when the turn ends.
    fn let_deputy_speak(&mut self, now: Instant, sockets: &mut Sockets<'_>) -> Instant {
        let away = now - self.turn_began_at;
        if Deputy::SPEAKS.contains(&away) && now >= self.deputy_looks_at {
            self.deputy_looks_at = now + Deputy::EVERY;
            let unread = BTreeSet::from_iter(sockets.unread_conns().chain(self.unread.conns()));
            let unread =
                unread.into_iter().filter_map(|conn| Some((conn, self.gate.node.audience_on(conn)?)));
            for (conn, word) in self.deputy.words(now, away, &Vec::from_iter(unread)) {
                sockets.send_bytes(conn, word.into());
            }
        }
        let look_at = self.deputy_looks_at.max(self.turn_began_at + Deputy::SPEAKS.start);
        if look_at > now { look_at.min(self.turn_ends_at) } else { self.turn_ends_at }
    }

    fn begin_jobs(&mut self, now: Instant, speed: DiskSpeed, meter: Meter, random: &mut Random) {
        let mut jobs = Vec::new();
        meter.run(|| self.gate.node.take_jobs(&mut jobs)).expect("no scenario makes reads fail");
        for job in jobs {
            let busy_until = self.busy_until.entry(job.lane()).or_default();
            let start =
                if matches!(job.lane(), Lane::Read | Lane::Chunks) { now } else { now.max(*busy_until) };
            *busy_until = start + speed.draw(random);
            self.jobs.add(*busy_until, job);
        }
    }

    fn end_jobs(
        &mut self,
        moment: Moment,
        disk: &MemoryDisk,
        bytes_per_ms: Option<u64>,
        meter: Meter,
    ) -> Result<(), Fatal> {
        while self.jobs.next_at() <= moment.real {
            let job = self.jobs.pop().expect("one is due");
            let (lane, before, done) = (job.lane(), disk.written_bytes(), job.run());
            let micros = bytes_per_ms.map_or(0, |rate| (disk.written_bytes() - before) * 1000 / rate);
            if lane == Lane::Read || (micros == 0 && self.draining.is_empty()) {
                meter.run(|| self.gate.node.on_job_done(moment.local, done))?;
            } else {
                let free_at = self.draining.back().map_or(moment.real, |(at, _)| moment.real.max(*at));
                self.draining.push_back((free_at + Duration::from_micros(micros), done));
            }
        }
        while let Some((_, done)) = self.draining.pop_front_if(|(at, _)| *at <= moment.real) {
            meter.run(|| self.gate.node.on_job_done(moment.local, done))?;
        }
        Ok(())
    }

    /// The disk is quick again, so the jobs that were queued behind slow ones end by `latest`, in their order.
    pub fn hasten_jobs(&mut self, latest: Instant) {
        let mut queued = std::mem::take(&mut self.jobs);
        while let (ends_at, Some(job)) = (queued.next_at(), queued.pop()) {
            self.jobs.add(ends_at.min(latest), job);
        }
        self.busy_until.values_mut().for_each(|until| *until = latest.min(*until));
    }

    /// Brings `replicas` up to date. Gives the place of each that has changed, and what it was before.
    fn look_again(&mut self) -> Vec<(usize, Option<ReplicaState>)> {
        let room = Vec::with_capacity(self.replicas.len());
        let (mut earlier, mut changes) =
            (VecDeque::from(std::mem::replace(&mut self.replicas, room)), Vec::new());
        for view in self.gate.node.inspect() {
            match earlier.iter().position(|it| it.log == view.group.id()).and_then(|at| earlier.remove(at)) {
                Some(before) if before.shows(view) => self.replicas.push(before),
                before => {
                    changes.push((self.replicas.len(), before));
                    self.replicas.push(ReplicaState::of(view));
                }
            }
        }
        changes
    }

    /// The process ends, with its jobs begun and perhaps half done.
    pub fn die(mut self, disk: &MemoryDisk, random: &mut Random) {
        disk.fail_after(random.one_of([0, 1, 1, 1, 2, 3, 4, 6]));
        while let Some(job) = self.jobs.pop() {
            drop(job.run());
        }
        disk.fail_after(u64::MAX);
    }
}

impl World {
    /// Gives the node its turn, and says when it wants the next, by its own clock.
    pub(super) fn turn_node(&mut self, index: usize, moment: Moment) -> Checked<Instant> {
        let (host, server) = (Host::Node(index), &mut self.servers[index]);
        if let Some((lobby, _)) = &mut server.lobby {
            let mut sockets = self.net.sockets(host);
            while let Some(arrival) = sockets.next_arrival() {
                hand_over(arrival, moment.local, lobby, &mut sockets)?;
            }
            let wake_at = lobby.turn(moment.local, &mut sockets);
            drop(sockets);
            if !lobby.is_over() {
                return Ok(wake_at);
            }
            return self.migrate_now(index).map(|()| Instant::NEVER);
        }
        let Some(process) = &mut server.process else { return Ok(Instant::NEVER) };
        if moment.real < process.turn_ends_at {
            let look_at = process.let_deputy_speak(moment.real, &mut self.net.sockets(host));
            self.wake_at(host, look_at);
            return Ok(Instant::NEVER);
        }
        let back_at = server.costs.end_of(moment.real, Duration::ZERO);
        if back_at > moment.real {
            self.wake_at(host, back_at);
            return Ok(Instant::NEVER);
        }
        if server.stalled_until <= moment.real
            && let Err(fatal) = process.end_jobs(moment, &server.disk, server.disk_bytes_per_ms, server.meter)
        {
            require!(Sanity, server.is_disk_failing, "{host} stopped: {fatal}");
            tracing::info!("stops: {fatal}");
            self.kill(index);
            self.servers[index].reboot(&mut self.random);
            return Ok(Instant::NEVER);
        }
        process.store_jobs.advance(moment, &mut process.gate.node);
        let mut sockets = self.net.sockets(host);
        let reads_clients = process.wait.clients_at.is_none_or(|at| moment.local.instant >= at);
        let (gate, costs, random) = (&mut process.gate, server.costs, &mut self.random);
        let led_before = gate.node.counters().records_saved;
        let reading =
            Receiving { now: moment.local, gate, sockets: &mut sockets, costs, meter: server.meter, random };
        let mut took = reading.receive(&mut process.unread, reads_clients)?;
        let wake_at = server.meter.run(|| process.gate.turn(moment.local, &mut sockets));
        took += costs.of_writes(&mut sockets);
        took += costs.per_led_record * (process.gate.node.counters().records_saved - led_before) as u32;
        drop(sockets);
        if costs.withheld.is_some() {
            took = costs.end_of(moment.real, took) - moment.real;
        }
        process.begin_jobs(
            moment.real,
            self.setup.disk_speed.slower_by(server.disk_handicap),
            server.meter,
            &mut self.random,
        );
        process.wait = process.gate.node.on_turn_ended(took);
        server.busy_time += took;
        process.turn_began_at = moment.real;
        process.turn_ends_at = moment.real + took;
        let drained_at = process.draining.front().map_or(Instant::NEVER, |(at, _)| *at);
        let next_job = process.jobs.next_at().min(drained_at).max(server.stalled_until);
        let store = server.own_store.as_ref().unwrap_or(&self.objects);
        let next_job = next_job.min(process.store_jobs.begin(moment.real, store, &mut process.gate.node));
        let has_unread = process.wait.clients_at.is_none() && !process.unread.is_empty()
            || process.unread.has_handshakes();
        server.is_unproven &= process.gate.node.is_in_doubt();
        if process.is_stopping || !server.unmet_witnesses.is_empty() {
            server.unmet_witnesses = process.gate.node.unmet_witnesses();
        }
        let ports = server.ports.as_mut();
        let has_stopped = match ports.map(|it| it.follow(moment.local.instant, &mut process.gate)) {
            Some(has_stopped) => has_stopped,
            None => process.is_stopping && process.gate.node.may_stop(),
        };
        let is_draining = process.is_stopping && server.ports.is_some();
        let wake_at = if is_draining { wake_at.min(moment.local.instant + POLL) } else { wake_at };
        self.wake_at(host, if has_unread || self.net.has_arrivals(host) { moment.real } else { next_job });
        self.observe_node(index, has_stopped)?;
        self.read_old_topics(index);
        Ok(wake_at)
    }

    /// Stands in for the read that a real node's shell makes. No key here is written by both kinds of producer, so it has none to claim.
    fn read_old_topics(&mut self, index: usize) {
        let reader =
            self.node(index).filter(|it| it.reads_old_topics() && self.now >= self.read_old_topics_at);
        let Some(map) = reader.map(Node::map) else { return };
        let epoch = |id| map.routes(id, u64::MAX).map_or(0, |it| it.epoch);
        for (id, epoch) in Vec::from_iter(map.topics_to_read().iter().map(|it| (it.id, epoch(it.id)))) {
            self.read_old_topics_at = self.now + Duration::from_millis(500);
            self.change(tidelog_protocol::wire::AdminChange::OldKeysClaimed(id, epoch, Default::default()));
        }
    }

    fn observe_node(&mut self, index: usize, has_stopped: bool) -> Checked {
        let first = self.machine_of(index);
        let Some(process) = &mut self.servers[index].process else { return Ok(()) };
        self.checker.cuts.begin_turn();
        let map = process.gate.node.map();
        if std::mem::replace(&mut process.map_index, map.index()) != map.index() {
            self.checker.observe_map(self.now, map, &self.objects.state().objects)?;
        }
        if self.setup.store.is_some() {
            self.checker.stored.observe(&self.objects.state(), &self.checker.lineage.map)?;
        }
        // No run has enough keys to fill the tables of a larger one.
        if self.setup.config.memory_bytes <= super::setup::SMALL_MEMORY_BYTES
            && process.gate.node.refuses_new_keys()
        {
            self.checker.on_full_key_tables(&process.gate.node);
        }
        self.checker.topic.may_be_short_of_memory |= self.checker.has_filled_key_tables;
        let mut earlier = process.replicas.iter();
        let is_unchanged =
            process.gate.node.inspect().all(|view| earlier.next().is_some_and(|it| it.is_current(view)));
        if !is_unchanged || earlier.next().is_some() {
            for (at, before) in process.look_again() {
                let replica = &process.replicas[at];
                self.checker.on_replica(process.id, replica)?;
                if replica.is_a_milestone(before.as_ref()) {
                    tracing::debug!("{replica}");
                    self.milestone_on = Some(index);
                }
            }
        }
        if self.setup.store.is_some() {
            process
                .gate
                .node
                .shard_indexes()
                .for_each(|(shard, index)| self.checker.cuts.on_shard(shard, index));
            self.checker.check_cuts(&self.objects.state())?;
        }
        if let Some(duplicate) = process.gate.node.duplicate() {
            let is_misaddressed =
                matches!(duplicate, DuplicateNode::Address(it) if *it != Host::address_beside(index, first));
            require!(
                Sanity,
                is_misaddressed || self.checker.uptime.was_ever_shared(process.id),
                "n{index} stopped: {duplicate}"
            );
            tracing::info!("stops: {duplicate}");
            let id = process.id;
            self.servers[index].yielded_as = (!is_misaddressed).then_some(id);
            self.kill(index);
        } else if let Some(suspended) = process.gate.node.suspended() {
            tracing::info!("starts again: {suspended}");
            let is_stopping = process.is_stopping;
            self.kill(index);
            return if is_stopping { Ok(()) } else { self.start(index) };
        } else if let Some(given_up) = process.gate.node.given_up() {
            require!(Sanity, self.given_up.contains(&process.id), "n{index} stopped: {given_up}");
            tracing::info!("stops: {given_up}");
            self.kill(index);
        } else if let Some(unsupported) = process.gate.node.unsupported_version() {
            let builds = self.servers.iter().map(|it| it.config.storage.versions.oldest);
            let reached = builds.fold(self.map().version(), Ord::max);
            require!(Sanity, unsupported.cluster <= reached, "n{index} stopped: {unsupported}");
            tracing::info!("stops: {unsupported}");
            self.kill(index);
        } else if has_stopped {
            self.end_stop(index);
        }
        Ok(())
    }
}
