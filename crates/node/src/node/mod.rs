//! The node, and the order of things in one turn.

mod access;
mod dating;
mod dispatch;
mod inspect;
mod migration;
mod quotas;
mod recovery;
mod scouting;

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use tidelog_archive::Archive;
use tidelog_consensus::Group;
use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::timing::PING_AFTER;
use tidelog_protocol::{Headroom, Instant, Member, Now, Random, frame};
use tidelog_storage::{Disk, Done, Fatal, Job, OpenError, SLOW_SYNC, Store};

use self::recovery::Recovery;
pub use self::recovery::Suspended;
use crate::admission::{Admission, Budget, Pace};
use crate::batching::Batcher;
use crate::clients::Clients;
use crate::context::Context;
use crate::forwarding::Forwarding;
use crate::founding::SeedCheck;
use crate::groups::CoordinatorShards;
use crate::health::Load;
use crate::laggards::Laggards;
use crate::map_copy::MapCopy;
use crate::message::{ControllerRequest, PeerMessage};
use crate::metadata::MetadataHost;
use crate::partitions::{Files, Partitions};
use crate::peers::Peers;
use crate::recovery::suspicion::Suspicion;
use crate::reporting::Reporter;
use crate::routing::{Cells, Parking, PassedOn, Router};
use crate::version::VersionCheck;
use crate::wall_clock::recount::Recount;
use crate::{Config, MAINTENANCE_EVERY, ReadBudget, Wait, bootstrap, brokers};

/// The map and group state change slowly, and are replayed in one go.
const SMALL_SNAPSHOT_DIVISOR: u64 = 16;
/// Longer than an idle node rests.
const PAUSE: Duration = MAINTENANCE_EVERY.saturating_add(PING_AFTER);

/// One node. See the [crate's introduction](crate).
pub struct Node {
    config: Config,
    cx: Context,
    recovery: Recovery,
    load: Load,
    admission: Admission,
    batcher: Batcher,
    recount: Recount,
    arrivals: dispatch::bundles::Arrivals,
    parking: Parking,
    passed_on: PassedOn,
    map: MapCopy,
    partitions: Partitions,
    metadata: MetadataHost,
    shards: CoordinatorShards,
    clients: Clients,
    reporter: Reporter,
    laggards: Laggards,
    seed_check: SeedCheck,
    /// When a peer was last heard to have no newer map, or else when this node started.
    map_compared_at: Instant,
    was_reluctant: bool,
    may_be_recovering: bool,
    tick_at: Instant,
    maintenance_at: Instant,
}

impl Node {
    /// Recovers whatever `disk` holds. This blocks; nothing afterwards does. Any salvage of it must have been
    /// [withdrawn](crate::Salvage::withdraw).
    pub fn start(
        config: Config,
        disk: Arc<dyn Disk>,
        mut random: Random,
        now: Now,
    ) -> Result<Self, OpenError> {
        let budget = Budget::new(config.memory_bytes);
        let mut store = Store::open(disk.clone(), budget.fit(config.storage), &mut random)?;
        let me = Member { id: store.node(), address: config.advertise.clone() };
        let suspicion = Suspicion::at_start(&config, &mut store);
        let snapshot_after_bytes = config.tuning.snapshot_after_bytes / SMALL_SNAPSHOT_DIVISOR;
        crate::recovery::backups::at_start(&config, &mut store);
        let map = MapCopy::load(&mut store, snapshot_after_bytes);
        crate::recovery::salvage::at_start(&*disk, &store, map.map())?;
        let bootstrap = bootstrap::load(&store).or_else(|| map.map().bootstrap().cloned());
        let archive = Archive::new(&mut store, config.archive, Random::from_rng(&mut random));
        let seeds = config.seeds.iter().filter(|seed| **seed != config.advertise).cloned().collect();
        let topology = Box::new(Cells::new(me.id, config.hop_cost));
        let memory_bytes = config.control.memory_bytes.min(config.planned_memory_bytes());
        let policy = tidelog_control::Policy { memory_bytes, ..config.control.clone() };
        let mut node = Self {
            recovery: Recovery::at_start(&config, &mut store),
            load: Load::default(),
            admission: Admission::new(budget, (&store).into()),
            recount: Recount::default(),
            batcher: Batcher::new(&config, now),
            arrivals: Default::default(),
            parking: Parking::default(),
            passed_on: PassedOn::default(),
            map,
            partitions: Partitions::new(config.tuning, archive, config.compactor(), &store),
            metadata: MetadataHost::new(policy, snapshot_after_bytes),
            shards: CoordinatorShards::new(
                snapshot_after_bytes,
                config.control.catalogue_every,
                memory_bytes,
            ),
            clients: Clients::new(me.clone(), config.zone.clone()),
            reporter: Reporter::new(now.instant, seeds),
            laggards: Laggards::default(),
            seed_check: SeedCheck::default(),
            map_compared_at: now.instant,
            cx: Context {
                me: me.id,
                now,
                started_at: now.instant,
                resumed_at: None,
                heard_time: None,
                wall_clock: Default::default(),
                is_overloaded: false,
                is_stopping: false,
                was_isolated: false,
                forwarding: Forwarding::new(config.cipher.clone()),
                router: Router::new(me.id, topology, Random::from_rng(&mut random)),
                peers: Peers::new(me, now.instant, bootstrap, budget, config.fragment_bytes, &store)
                    .shutting_out(&suspicion.misgivings.given_up),
                closure: crate::recovery::closure::Closure::load(&store),
                store,
                pace: Pace::new(budget),
                tiering: config.tiering(),
                suspicion,
                notices: Default::default(),
                version: VersionCheck::new(config.storage.versions),
                random,
                counters: Default::default(),
                effects: Default::default(),
            },
            was_reluctant: false,
            may_be_recovering: true,
            tick_at: now.instant,
            maintenance_at: now.instant,
            config,
        };
        node.cx.peers.set_causes(recovery::load_causes(&node.cx.store));
        node.follow_map();
        node.begin_roll_call();
        node.cx.tiering.look_for_a_fence(now.instant, node.map.map());
        Ok(node)
    }

    /// A connection has been accepted.
    pub fn on_accepted(&mut self, now: Now, conn: ConnId) {
        self.clients.on_accepted(now.instant, conn);
    }

    /// It has been given all that its clients had sent by `at`. Call this before each turn.
    pub fn on_clients_read(&mut self, at: Instant) {
        self.batcher.on_clients_read(at);
    }

    /// A disk job has been run. Follow this with a turn. On an error, the process must stop.
    pub fn on_job_done(&mut self, now: Now, done: Done) -> Result<(), Fatal> {
        self.set_time(now);
        self.cx.store.finish(done)
    }

    /// The disk work that the last turn asked for. On an error, the process must stop without sending more.
    pub fn take_jobs(&mut self, jobs: &mut Vec<Job>) -> Result<(), Fatal> {
        if self.cx.peers.own_write_time() >= SLOW_SYNC {
            self.cx.store.grow_wal_ahead();
        }
        self.cx.store.take_jobs(jobs)?;
        self.cx.peers.on_disk_step(self.cx.store.step());
        self.batcher.exchange_jobs(jobs);
        Ok(())
    }

    /// The work in the object store that the last turn asked for.
    pub fn take_store_jobs(&mut self, jobs: &mut Vec<tidelog_tiering::Job>) {
        self.cx.tiering.take_jobs(jobs);
    }

    /// Such a job has been run. Follow this with a turn.
    pub fn on_store_job_done(&mut self, now: Now, done: tidelog_tiering::Done) {
        self.set_time(now);
        self.cx.tiering.finish(now.instant, done);
    }

    /// Takes a frame, with the credential of its connection if it has one. That shares out what is scarce, and says whose groups it may use.
    pub fn on_frame_from(
        &mut self,
        now: Now,
        payer @ (_, conn): (Option<tidelog_protocol::CredentialId>, ConnId),
        body: &[u8],
        net: &mut dyn Network,
    ) {
        self.set_time(now);
        let was_of_a_peer = self.cx.peers.transport().owns(conn);
        self.wake(net);
        if self.suspended().is_some() || was_of_a_peer && !self.cx.peers.transport().owns(conn) {
            return;
        }
        if self.recovery.takes_frames_on(conn) {
            self.on_recovery_frame(conn, body, net);
        } else if self.clients.contains(conn) {
            self.on_client_frame(payer, body, net);
        } else if self.cx.peers.transport().owns(conn) {
            self.on_peer_frame(conn, body, net);
        } else {
            self.on_greeting(conn, body, net);
        }
        self.carry_out_effects();
    }

    fn turn_tiering(&mut self) -> Instant {
        if let Some(confirmation) = self.metadata.take_confirmed_cut() {
            self.cx.tiering.on_confirmed(confirmation);
        }
        let (cx, leading) = (&mut self.cx, self.metadata.term_in_office());
        let Some(bootstrap) = &cx.peers.transport().bootstrap else { return Instant::NEVER };
        let leaders_links = leading.map(|_| cx.peers.transport());
        let (is_real, keeping) =
            self.recovery.review_backups(cx.now.instant, self.map.map(), leaders_links, &mut cx.store);
        // No restore is dated before its catalogue, so two from one that is dated ahead would jump to the same offsets.
        let now = cx.agreed_now();
        cx.tiering.turn(now, self.map.map(), bootstrap, (leading, is_real, keeping), &cx.store)
    }

    /// The last turn `took` this long, with its reading and writing. Says what to wait for before the next.
    pub fn on_turn_ended(&mut self, took: Duration) -> Wait {
        if self.load.on_turn(self.cx.now.instant, took) {
            self.cx.peers.excuse_disk(took);
        }
        self.batcher.on_turn_ended(took);
        self.batcher.wait()
    }

    /// How much the next turn may read.
    pub fn read_budget(&self) -> ReadBudget {
        self.load.read_budget
    }

    /// About how much memory it must hold whatever its callers do: the replicas' tables, and the map.
    pub fn kept_bytes(&self) -> usize {
        self.admission.table_bytes() + self.map.map().history_bytes_on(self.cx.me)
    }

    /// Shrinks its queues and caches as the process's memory fills, and lets them grow again.
    pub fn set_headroom(&mut self, headroom: Headroom, for_callers: Headroom) {
        self.admission.on_headroom(headroom);
        self.cx.peers.set_budget(self.admission.budget());
        self.cx.tiering.set_headroom(self.cx.now.instant, headroom);
        self.partitions.feeds_mut().set_headroom(for_callers);
    }

    /// Starts handing leadership to other nodes.
    pub fn begin_shutdown(&mut self, now: Now) {
        self.cx.is_stopping = true;
        self.reporter.report_soon(now.instant);
    }

    fn set_time(&mut self, now: Now) {
        self.recovery.on_time(now, self.config.strict_recovery);
        if now.instant - self.cx.now.instant >= PAUSE {
            self.cx.resumed_at = Some(now.instant);
        }
        (self.cx.now, self.cx.is_overloaded) = (now, self.load.is_overloaded(now.instant));
        self.cx.peers.set_time(now.instant);
        self.batcher.set_time(now.instant);
    }

    /// What is done several times a second, while anything is being waited for.
    fn tick(&mut self, net: &mut dyn Network) {
        let now = self.cx.now.instant;
        let late_by = now - self.tick_at;
        self.load.on_tick(now, self.tick_at);
        brokers::check_isolation(self.map.map(), &mut self.cx, now >= self.maintenance_at);
        if now >= self.maintenance_at {
            self.maintenance_at = now + MAINTENANCE_EVERY;
            self.maintain(net);
            self.review_quotas();
            self.maintain_recovery();
            self.may_be_recovering = true;
        }
        self.tick_at = self.maintenance_at;
        self.cx.peers.tick(late_by, self.cx.is_overloaded, net);
        self.unpark();
    }

    fn maintain(&mut self, net: &mut dyn Network) {
        let peers: Vec<_> = self.groups().flat_map(Group::peers).collect();
        let (cx, map) = (&mut self.cx, self.map.map());
        peers.into_iter().for_each(|peer| cx.peers.watch(peer));
        cx.peers.maintain(map, self.reporter.is_heard(cx.now.instant, map));
        cx.suspicion.save_watermarks(&mut cx.peers, &mut cx.store);
        cx.router.maintain(cx.now.instant);
        self.passed_on.maintain(cx.now.instant);
        cx.peers.sample_zones(self.clients.count() > 0);
        cx.counters.bytes_across_zones = net.bytes_across_zones();
        cx.store.save_commits();
        cx.store.tick();
        for conn in self.clients.maintain(map, cx) {
            if cx.peers.transport().peer_on(conn).is_none() {
                cx.peers.close(conn, net);
            }
        }
        self.weigh_tables(true);
    }

    fn weigh_tables(&mut self, afresh: bool) {
        let table_bytes =
            self.partitions.weigh_tables(afresh, self.admission.budget(), self.map.map(), &mut self.cx);
        self.admission.on_tables_weighed(table_bytes);
        self.cx.peers.set_budget(self.admission.budget());
    }

    /// Has every part act on whatever has changed in the map.
    fn follow_map(&mut self) {
        let Some(touched) = self.map.take_touched() else { return };
        if !self.cx.learn_version(self.map.map().version()) {
            return;
        }
        self.follow_history(touched.left_behind.is_some());
        let (cx, map) = (&mut self.cx, self.map.map());
        tracing::debug!(target: "map", index = map.index(), "the map has moved on");
        self.partitions.follow_map(touched, map, cx);
        self.metadata.reconcile(map, cx);
        self.shards.reconcile(map, cx);
        cx.peers.follow(map);
        cx.router.follow(map);
        self.batcher.set_cluster(map.nodes().len(), cx.router.hops());
        cx.suspicion.on_reconciled(map, &mut cx.store);
        self.batcher.hurry_writes(|partition| map.settled_since(partition).is_none());
        self.batcher.read_clients_soon();
        self.mind_superseded_logs();
        self.carry_out_effects();
        self.unpark();
    }

    /// Takes in what has happened since the last turn, other than frames.
    fn catch_up(&mut self, net: &mut dyn Network) {
        if self.cx.now.instant >= self.tick_at {
            self.tick(net);
        }
        self.cx.peers.mind_pings(net);
        self.partitions.follow_store(self.map.map(), &mut self.cx, net);
        self.follow_tiering(net);
        self.heed_word_of_given_up(net);
        for ((from, log), inquiry) in self.cx.suspicion.release_inquiries(&self.cx.store) {
            self.on_message(from, PeerMessage::Raft(log, inquiry));
        }
        if std::mem::replace(&mut self.was_reluctant, self.cx.is_reluctant()) != self.was_reluctant {
            self.for_each_group(|_| true, |_| {});
            self.reporter.report_soon(self.cx.now.instant);
        }
        self.spread_peer_events();
        self.cx
            .peers
            .take_own_messages()
            .into_iter()
            .for_each(|message| self.on_message(self.cx.me, message));
        if let Some(interval) =
            self.reporter.turn(!self.recovery.dials_seeds(), self.map.map(), &mut self.cx, net)
        {
            self.report_losses();
            // What it lacks must be as of the index that it gives.
            self.follow_map();
            self.partitions.report_survivors(&mut self.cx);
            let report = self.report(interval);
            self.cx.ask_controller(ControllerRequest::of(report));
        }
        self.carry_out_effects();
    }

    /// Gives everything that it hosts its turn, and says when one next has work.
    fn advance_hosts(&mut self, net: &mut dyn Network) -> Instant {
        let sees_a_fork = self.recovery.is_disputed();
        let shown_up = self.cause_of_a_dispute();
        let metadata_at = self.metadata.turn(&mut self.map, sees_a_fork, shown_up, &mut self.cx);
        self.follow_map();
        self.mind_superseded_logs();
        self.heed_word_of_given_up(net);
        self.take_writes_unless_replaced().into_iter().for_each(|writes| self.on_writes(writes));
        for (call, request, by) in self.batcher.take_group_calls() {
            self.shards.ask(0, (call, by), *request, self.map.map(), &mut self.cx);
        }
        self.mind_recount();
        self.batcher.take_proposals().into_iter().for_each(|request| self.propose(request));
        self.carry_out_effects();
        // News of a partition goes ahead of its first call for votes, which peers would otherwise drop.
        let is_root = self.metadata.is_in_office();
        let map_at = self.map.turn(self.cx.now.instant, self.cx.me, is_root, &mut self.cx.peers);
        self.partitions.advance(self.map.map(), &mut self.cx);
        self.partitions.send_marks(&mut self.cx);
        self.passed_on.take_lost_probes().into_iter().for_each(|probe| self.route(probe));
        if self.partitions.tables().have_changed {
            self.weigh_tables(false);
        }
        // To find that none is takes a look at every group, so that is not done again until the next maintenance.
        self.may_be_recovering =
            self.may_be_recovering && Files::gives_way(&self.cx) && self.groups().any(Group::is_recovering);
        let gives_way = self.may_be_recovering;
        let in_flight = |id| self.partitions.replica(id).map_or(0, |it| it.group.entries_in_flight());
        let owes_notices = self.batcher.follow_commits(in_flight);
        let (cx, map) = (&mut self.cx, self.map.map());
        let wake_times = [
            self.shards.turn(self.batcher.requests_arrive_by(), map, cx),
            // Twice as many readers wait for the commit notices as for the pages here, so those leave first.
            if owes_notices { cx.now.instant } else { self.partitions.feed_readers(map, cx, net) },
            self.partitions.files_mut().turn(gives_way, map, cx),
            self.partitions.compare_logs(map, cx),
            self.partitions.compact(map, cx),
            self.clients.turn(map, cx),
        ];
        self.carry_out_effects();
        wake_times.into_iter().fold(metadata_at.min(map_at).min(self.turn_tiering()), Instant::min)
    }

    /// Sends what is due to clients and to other nodes.
    fn flush(&mut self, net: &mut dyn Network) {
        self.batcher
            .send_answers(|stream, epoch| self.map.map().routes(stream, epoch), net)
            .into_iter()
            .for_each(|conn| self.dismiss(conn, "read your answers", net));
        self.cx.peers.take_notified().for_each(|node| self.batcher.hold_direct_ack(node));
        self.batcher.take_links().for_each(|node| self.cx.peers.flush_soon(node));
        let followers = self.cx.peers.take_followers().into_iter();
        self.batcher.end_bursts(followers, |node, end| self.cx.peers.post(node, PeerMessage::BurstEnd(end)));
        if self.batcher.holds_log(self.cx.store.unsynced_bytes()) {
            self.cx.store.hold_wal_write();
        }
        if self.unsupported_version().is_none() && self.may_speak() {
            self.cx.peers.flush(&self.cx.store, self.map.map(), net);
        }
        self.cx.pace.on_turn_ended(self.cx.now.instant, (&self.cx.store).into());
        self.admission.on_turn_ended((&self.cx.store).into(), self.cx.peers.waiting_bytes());
    }
}

impl Endpoint for Node {
    fn on_bytes(&mut self, now: Now, conn: ConnId) {
        self.set_time(now);
        self.cx.peers.on_bytes(conn);
    }

    fn on_frame(&mut self, now: Now, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        self.on_frame_from(now, (None, conn), body, net);
    }

    fn on_hangup(&mut self, conn: ConnId) {
        self.clients.on_hangup(conn);
    }

    fn on_closed(&mut self, now: Now, conn: ConnId, _: &mut dyn Network) {
        self.set_time(now);
        self.clients.on_lost(conn, &mut self.cx);
        self.forget_client(conn);
        self.recovery.on_closed(conn);
        self.cx.peers.on_closed(conn);
    }

    fn turn(&mut self, now: Now, net: &mut dyn Network) -> Instant {
        self.set_time(now);
        self.take_in_arrivals(net);
        if let Some(wait_until) = self.hold_turn(net) {
            return wait_until;
        }
        self.batcher.begin_turn(self.partitions.feeds().connections());
        self.partitions.keep_pace(&mut self.cx);
        self.mind_roll_call(net);
        self.send_clients_away(net);
        self.catch_up(net);
        let hosts_at = self.advance_hosts(net);
        self.end_recovery_turn(net);
        self.flush(net);

        // An overloaded node goes on ticking, or it would be slow to notice that it no longer is.
        if self.cx.peers.needs_ticks()
            || !self.parking.is_empty()
            || self.cx.is_overloaded
            || self.cx.is_stopping
        {
            self.tick_at = self.tick_at.min(now.instant + PING_AFTER / 2);
        }
        if self.cx.peers.take_has_records_to_release()
            || self.cx.peers.has_news()
            || self.cx.store.has_events()
            || self.cx.tiering.has_events()
            || self.metadata.has_orders()
            || self.has_early_writes_to_take()
        {
            return now.instant;
        }
        let wake_times = [
            self.tick_at,
            self.cx.peers.health().wake_at(),
            self.reporter.due_at(),
            self.batcher.wake_at(),
            self.recount.wake_at().max(now.instant),
            self.partitions.wake_at(now.instant),
        ];
        wake_times.into_iter().fold(hosts_at, Instant::min)
    }

    fn frame_limit(&self, conn: ConnId) -> usize {
        if self.clients.contains(conn) {
            frame::MAX_REQUEST_BYTES
        } else if self.cx.peers.transport().peer_on(conn).is_some() || self.recovery.has_peer_on(conn) {
            frame::MAX_BYTES
        } else {
            frame::MAX_GREETING_BYTES
        }
    }
}
