//! The node, and the order of things in one turn.

mod maintenance;
mod raft_groups;
mod room;

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use tidelog_archive::Archive;
use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::{Instant, Member, Now, Random, frame};
use tidelog_replica::Feeds;
use tidelog_storage::{Disk, Done, Event, Fatal, Job, OpenError, SLOW_SYNC, Store};

use self::maintenance::TICK;
use crate::base::Base;
use crate::budget::Budget;
use crate::cadence::Cadence;
use crate::clients::Clients;
use crate::commit_waits::CommitWaits;
use crate::coordinator_shards::CoordinatorShards;
use crate::identity::{DuplicateNode, IdentityCheck};
use crate::lateness::Lateness;
use crate::links::Links;
use crate::map_copy::MapCopy;
use crate::message::PeerMessage;
use crate::metadata::MetadataHost;
use crate::partitions::Partitions;
use crate::reporting::Reporter;
use crate::routing::Router;
use crate::suspicion::{self, Suspicion};
use crate::tables::Tables;
use crate::{Config, Counters, bootstrap};

/// How long a node goes on saying that it is overloaded. What queued up meanwhile has yet to be answered.
const OVERLOAD_LASTS: Duration = Duration::from_millis(500);
/// The map and group state change slowly, and are replayed in one go.
const SMALL_SNAPSHOT_SHARE: u64 = 16;

/// One node. See the [crate's introduction](crate).
pub struct Node {
    pub(crate) config: Config,
    pub(crate) base: Base,
    pub(crate) identity: IdentityCheck,
    pub(crate) map: MapCopy,
    pub(crate) partitions: Partitions,
    pub(crate) tables: Tables,
    pub(crate) archive: Archive,
    pub(crate) feeds: Feeds,
    pub(crate) cadence: Cadence,
    pub(crate) router: Router,
    pub(crate) clients: Clients,
    pub(crate) metadata: MetadataHost,
    pub(crate) coordinator_shards: CoordinatorShards,
    pub(crate) reporter: Reporter,
    pub(crate) counters: Counters,
    pub(crate) commit_waits: CommitWaits,
    pub(crate) lateness: Lateness,
    /// What storage and the links held at the end of the last turn.
    pub(crate) buffered_bytes: usize,
    /// The part of the store's memory that the start left there, and that counts against nobody. It only falls.
    excused_bytes: usize,
    pub(crate) budget: Budget,
    pub(crate) started_at: Instant,
    overloaded_until: Instant,
    synced: u64,
    was_reluctant: bool,
    tick_at: Instant,
    maintenance_at: Instant,
}

impl Node {
    /// Recovers whatever `disk` holds. This blocks; nothing afterwards does.
    pub fn start(
        config: Config,
        disk: Arc<dyn Disk>,
        mut random: Random,
        now: Now,
    ) -> Result<Self, OpenError> {
        let budget = Budget::new(config.memory_bytes);
        let mut store = Store::open(disk, budget.fit(config.storage), &mut random)?;
        let me = Member { id: store.node(), address: config.advertise.clone() };
        let suspicion = Suspicion::at_start(&config, &mut store);
        let snapshot_after_bytes = config.tuning.snapshot_after_bytes / SMALL_SNAPSHOT_SHARE;
        let map = MapCopy::load(&mut store, snapshot_after_bytes);
        let mut links =
            Links::new(now.instant, me, store.watermark(), suspicion::load_watermarks(&store), budget);
        links.bootstrap = bootstrap::load(&store).or_else(|| map.map().bootstrap().cloned());
        let (me, leader_hints) = (store.node(), Default::default());
        let mut node = Self {
            budget,
            identity: IdentityCheck::at_start(config.advertise.clone(), &store),
            synced: store.durable(),
            archive: Archive::new(&mut store, config.archive, Random::from_rng(&mut random)),
            base: Base {
                me,
                now,
                store,
                links,
                random,
                suspicion,
                leader_hints,
                heard_time: None,
                last_ticket: 0,
                stopping: false,
            },
            map,
            partitions: Partitions::default(),
            tables: Tables::default(),
            feeds: Feeds::default(),
            cadence: Cadence::default(),
            router: Router::default(),
            clients: Clients::default(),
            metadata: MetadataHost::new(snapshot_after_bytes),
            coordinator_shards: CoordinatorShards::new(snapshot_after_bytes),
            reporter: Reporter::new(now.instant),
            counters: Counters::default(),
            commit_waits: CommitWaits::new(),
            lateness: Lateness::default(),
            buffered_bytes: 0,
            excused_bytes: usize::MAX,
            was_reluctant: false,
            started_at: now.instant,
            overloaded_until: now.instant,
            tick_at: now.instant,
            maintenance_at: now.instant,
            config,
        };
        node.excuse_replayed();
        node.follow_map();
        Ok(node)
    }

    /// The disk work that the last turn asked for. On an error, the process must stop without sending more.
    pub fn take_jobs(&mut self, jobs: &mut Vec<Job>) -> Result<(), Fatal> {
        if self.base.links.syncs.times(self.base.now.instant, false).write >= SLOW_SYNC {
            self.base.store.grow_wal_ahead();
        }
        self.base.store.take_jobs(jobs)?;
        self.base.links.syncs.observe(self.base.now.instant, self.base.store.step());
        Ok(())
    }

    /// A disk job has been run. Follow this with a turn. On an error, the process must stop.
    pub fn on_job_done(&mut self, now: Now, done: Done) -> Result<(), Fatal> {
        self.set_time(now);
        self.base.store.finish(done)
    }

    /// Sends what waits for clients and other nodes, and says when more will be due.
    pub(crate) fn send_all(&mut self, net: &mut dyn Network) -> Instant {
        let due = self.flush_answers(net);
        if self.identity.has_passed() && self.base.suspicion.may_speak(&self.base.store) {
            self.base.links.flush(self.base.store.watermark(), self.map.map(), net);
        }
        due
    }

    /// The last turn `took` this long, and whoever runs the node cannot give it the time that its work needs.
    /// Producers are asked to keep less in flight, and the disk is not blamed.
    pub fn on_overload(&mut self, took: Duration) {
        self.overloaded_until = self.base.now.instant + took + OVERLOAD_LASTS;
        self.base.links.syncs.excuse(took);
    }

    /// Starts handing leadership to other nodes.
    pub fn begin_shutdown(&mut self, now: Now) {
        self.base.stopping = true;
        self.reporter.report_soon(now.instant);
    }

    /// Look after each turn. If there is one, the process must stop.
    pub fn duplicate(&self) -> Option<&DuplicateNode> {
        self.identity.duplicate()
    }

    /// Whether stopping now would cost no election.
    pub fn may_stop(&self) -> bool {
        !self.groups().any(|group| group.could_transfer_leadership(&self.base.links))
    }

    pub(crate) fn set_time(&mut self, now: Now) {
        self.base.now = now;
        self.base.links.set_time(now.instant);
    }

    pub(crate) fn is_overloaded(&self) -> bool {
        self.base.now.instant < self.overloaded_until
    }

    fn follow_store(&mut self, net: &mut dyn Network) {
        if std::mem::replace(&mut self.synced, self.base.store.durable()) != self.synced {
            self.partitions.on_synced();
            for ((from, log), inquiry) in self.base.suspicion.release_inquiries(&self.base.store) {
                self.on_message(from, PeerMessage::Raft(log, inquiry));
            }
        }
        while let Some(event) = self.base.store.next_event() {
            match event {
                Event::Read { ticket, result } => {
                    self.feeds.on_read(self.base.now.instant, ticket, result.ok(), net)
                }
                Event::Counted { ticket, result } => self.on_counted(ticket, result.ok()),
                Event::Sealed(partition) => {
                    self.archive.on_sealed(partition);
                    self.on_sealed(partition);
                }
                Event::Damaged(partition) => self.archive.on_damaged(partition),
                Event::Upkeep(upkeep) => self.archive.on_upkeep(self.base.now.instant, upkeep),
            }
        }
        if std::mem::replace(&mut self.was_reluctant, self.base.is_reluctant()) != self.was_reluctant {
            self.for_each_group(|_| true, |_| {});
            self.reporter.report_soon(self.base.now.instant);
        }
    }
}

impl Endpoint for Node {
    fn on_frame(&mut self, now: Now, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        self.set_time(now);
        if self.clients.greeted.contains(&conn) {
            self.on_client_frame(conn, body, net);
        } else if self.base.links.owns(conn) {
            self.on_peer_frame(conn, body, net);
        } else if self.identity.owns(conn) {
            self.identity.on_frame(conn, body, &self.base.store, net);
        } else {
            self.on_greeting(conn, body, net);
        }
    }

    fn on_closed(&mut self, now: Now, conn: ConnId, _: &mut dyn Network) {
        self.set_time(now);
        self.forget_client(conn);
        self.identity.on_closed(conn);
        self.base.links.on_closed(conn);
    }

    fn turn(&mut self, now: Now, net: &mut dyn Network) -> Instant {
        self.set_time(now);
        let Base { me, links, store, .. } = &mut self.base;
        if let Some(wait_until) = self.identity.turn(now.instant, || links.hello(Some(*me)), store, net) {
            return wait_until;
        }
        if now.instant >= self.tick_at {
            self.tick(net);
        }
        self.follow_store(net);
        self.spread_link_events();
        for message in std::mem::take(&mut self.base.links.to_self) {
            self.on_message(self.base.me, message);
        }
        let mut wake_at = self.turn_reporter(net).min(self.turn_metadata());
        self.follow_map();
        self.turn_cadence();
        // News of a partition goes ahead of its first call for votes, which peers would otherwise drop.
        let is_root = self.metadata.is_in_office();
        wake_at = wake_at.min(self.map.turn(now.instant, self.base.me, is_root, &mut self.base.links));
        self.turn_partitions();
        wake_at = wake_at.min(self.turn_coordinator_shards());
        wake_at = wake_at.min(self.turn_feeds(net)).min(self.turn_archive()).min(self.turn_listings());

        self.warn_clients_if_slow();
        wake_at = wake_at.min(self.send_all(net));
        self.excuse_replayed();
        self.buffered_bytes = self.stored_bytes() + self.base.links.waiting_bytes();
        if !self.base.links.is_calm() || !self.router.parking.is_empty() {
            self.tick_at = self.tick_at.min(now.instant + TICK);
        }
        wake_at = wake_at.min(self.tick_at).min(self.cadence_due()).min(self.partitions.wake_at(now.instant));
        let links = &self.base.links;
        let has_mail = !links.to_self.is_empty() || !links.events.is_empty();
        if has_mail || self.base.store.has_events() || self.metadata.has_orders() {
            now.instant
        } else {
            wake_at
        }
    }

    fn frame_limit(&self, conn: ConnId) -> usize {
        if self.clients.greeted.contains(&conn) {
            frame::MAX_REQUEST_BYTES
        } else if self.base.links.peer_on(conn).is_some() {
            frame::MAX_BYTES
        } else {
            frame::MAX_GREETING_BYTES
        }
    }
}
