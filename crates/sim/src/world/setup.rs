//! All that is fixed for the length of a run.

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use tidelog_node::Config;
use tidelog_protocol::Random;
use tidelog_protocol::thresholds::Thresholds;
use tidelog_storage::Options;

use crate::dice::{Dice, ms, secs};
use crate::{Conditions, Host, Service};

/// The most memory of a node that is drawn to have little.
pub(super) const SMALL_MEMORY_BYTES: usize = 2 << 20;

/// The machines and their settings.
#[derive(Clone, Debug)]
pub struct Setup {
    /// The network.
    pub conditions: Conditions,
    /// The disks.
    pub disk_speed: DiskSpeed,
    /// The longest that a process takes to get round to something.
    pub reaction_time: Duration,
    /// Nodes are dealt out over this many zones.
    pub zones: usize,
    /// They are dealt this many at a time.
    pub zone_run: usize,
    /// For each node, the first that is on its machine. Those beyond the list have one each.
    pub machines: Vec<usize>,
    /// The nodes that clients are given as seeds. If this is empty, they are given all.
    pub client_seeds: Vec<usize>,
    /// The zones that clients are given, each the next in turn. One that gets none reads where its entry node is.
    pub client_zones: VecDeque<Option<usize>>,
    /// How the cluster's object store works, if it has one.
    pub store: Option<Service>,
    /// The sizes at which a node takes the paths of a busy one.
    pub thresholds: Thresholds,
    /// Whether the work that a real node shares with other threads is done when it is joined, and not when it is begun.
    pub runs_tasks_late: bool,
    /// Whether each node runs the real Kafka and Kinesis gateways.
    pub has_ports: bool,
    /// Whether those ask their clients for credentials.
    pub is_secured: bool,
    /// What every node is started with, its address, seeds and zone aside.
    pub config: Config,
}

/// How long a disk takes over a job.
#[derive(Clone, Copy, Debug)]
pub struct DiskSpeed {
    /// At best.
    pub fastest: Duration,
    /// At worst.
    pub slowest: Duration,
}

impl DiskSpeed {
    pub(super) fn slower_by(self, extra: Duration) -> Self {
        Self { fastest: self.fastest + extra, slowest: self.slowest + extra }
    }

    pub(super) fn draw(self, random: &mut Random) -> Duration {
        random.span(self.fastest, self.slowest)
    }
}

impl Default for Setup {
    /// Good hardware, and sizes so small that a few records reach every part of storage.
    fn default() -> Self {
        let mut config =
            Config { storage: Options::TINY, ..Config::new(Host::Node(0).address(), Vec::new()) };
        // Sixteen nodes then have relays.
        config.hop_cost = 12;
        // No run lasts a day, so producers expire with keys.
        config.tuning.least_producer_life = Duration::ZERO;
        config.control.keep_after_boot = secs(3);
        config.control.backup_window = secs(2);
        Self {
            conditions: Conditions::FAIR,
            disk_speed: DiskSpeed { fastest: Duration::from_micros(300), slowest: ms(1) },
            reaction_time: Duration::from_micros(50),

            zones: 1,
            client_zones: VecDeque::new(),
            zone_run: 1,
            machines: Vec::new(),
            client_seeds: Vec::new(),
            store: None,
            thresholds: Thresholds::Usual,
            runs_tasks_late: false,
            has_ports: false,
            is_secured: false,
            config,
        }
    }
}

impl Setup {
    /// Any hardware on which the promises hold, and any sizes.
    pub fn draw(random: &mut Random) -> Self {
        let fastest = random.span(Duration::from_micros(50), ms(5));
        let mut config = Self::default().config;
        config.storage = Options {
            chunk_bytes: random.magnitude(128, 16 << 10) as usize,
            chunk_entries: random.magnitude(2, 64) as usize,
            large_entry_bytes: random.magnitude(32, 4 << 10) as usize,
            least_shared_percent: random.one_of([0, 0, 1, 5, 101]),
            wal_bytes: random.magnitude(64 << 10, 512 << 10),
            cache_bytes: random.magnitude(256, 64 << 10) as usize,
            inline_snapshot_bytes: random.magnitude(16, 4096) as usize,
            kept_entries: random.magnitude(1, 32),
            least_scrub_bytes: Options::default().least_scrub_bytes,
            ..Options::TINY
        };
        config.tuning.piece_bytes = random.magnitude(64, 64 << 10) as usize;
        config.tuning.snapshot_after_bytes = random.magnitude(512, 1 << 20);
        if random.chance(0.2) {
            config.memory_bytes = random.magnitude(128 << 10, SMALL_MEMORY_BYTES as u64) as usize;
        }
        // A few nodes and clients then behave as many would.
        if random.chance(0.3) {
            config.batch_interval = random.span(ms(1), ms(20));
            config.connections_for_batching = random.random_range(0..=20);
            if config.connections_for_batching % 4 == 0 {
                config.aim_for_wait(config.batch_interval.max(ms(5)));
            }
        }
        if random.chance(0.3) {
            config.hop_cost = 0;
        }
        config.fragment_bytes = random.magnitude(512, 128 << 10) as usize;
        config.strict_recovery = random.chance(0.1);
        let control = &mut config.control;
        control.gone_after = control.down_after + random.span(ms(100), secs(8));
        control.recopy_after = control.gone_after + random.span(ms(100), secs(8));
        control.forget_after = control.recopy_after + random.span(secs(1), secs(60));
        control.quarantine = random.span(secs(1), secs(10));
        control.demand_after = random.span(ms(100), secs(3));
        control.rest = random.span(ms(100), secs(3));
        control.linger = random.span(ms(100), secs(10));
        control.max_producers = random.magnitude(8, 1000) as usize;
        control.max_copies = random.magnitude(2, 64) as usize;
        Self {
            conditions: Conditions::draw(random),
            disk_speed: DiskSpeed {
                fastest,
                slowest: fastest + random.span(Duration::from_micros(50), ms(25)),
            },
            reaction_time: random.span(Duration::from_micros(10), ms(2)),
            zones: random.random_range(1..=3),
            // In a cluster with fewer, some clients are in a zone that has no node.
            client_zones: [Some(0), Some(1), None, Some(2), Some(1), Some(0), None].into(),
            zone_run: 1,
            machines: Vec::new(),
            client_seeds: Vec::new(),
            store: None,
            thresholds: Thresholds::Usual,
            runs_tasks_late: false,
            has_ports: false,
            is_secured: false,
            config,
        }
    }

    /// Puts some nodes on the machines of earlier ones.
    pub(crate) fn draw_machines(&mut self, random: &mut Random) {
        let share = random.one_of([0.3, 0.5, 0.7]);
        for node in 0..20 {
            let first = random.any_of(self.machines.iter().copied()).filter(|_| random.chance(share));
            self.machines.push(first.unwrap_or(node));
        }
    }

    /// Adds any object store, with objects and pages so small that a few records reach every part of them.
    pub(crate) fn draw_store(&mut self, random: &mut Random) {
        self.store = Some(Service::draw(random));
        self.config.tiering = tidelog_tiering::Options {
            chunk_bytes: random.magnitude(64, 64 << 10) as usize,
            small_bytes: random.magnitude(16, 4 << 10),
            page_bytes: random.magnitude(32, 4 << 10) as usize,
            cache_bytes: random.magnitude(16 << 10, 1 << 20) as usize,
            allows_restore: false,
        };
        let control = &mut self.config.control;
        control.catalogue_every = random.span(ms(200), secs(2));
        control.ship_every =
            control.catalogue_every * (1 + control.catalogue_every.as_micros() as u32 % 4) / 4;
        control.archive_after = control.catalogue_every * 10;
        control.page_partitions = random.magnitude(1, 16) as usize;
        control.linger = control.linger.min(random.span(ms(100), secs(10)));
    }
}
