//! All that one run is made of, shared by the tasks that play it.

mod evidence;
mod handshake;
mod roles;
mod tally;
mod workers;

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use tidelog_client::{Admin, ClientOptions};
use tidelog_protocol::wire::Description;
use tidelog_protocol::{Autoscale, StreamSettings, Timestamp};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::block_in_place;

use self::evidence::Evidence;
pub use self::tally::{Scaling, Tally};
use self::workers::WorkerPool;
pub use self::workers::listen;
use crate::clock::{self, Clock, MILLISECOND, Micros, SECOND, Timetable};
use crate::fleet::Shard;
use crate::link::{Inbox, Order, Role, Share};
use crate::nodes::{Footprint, Hosting, Nodes, Statement};
use crate::workload::Workload;

/// Time for the word to get round.
const NOTICE: Micros = 200 * MILLISECOND;
const GLANCE_PATIENCE: Duration = Duration::from_secs(3);
const MAX_FAILURES: usize = 20;

/// How to run a workload.
#[derive(Debug)]
pub struct Options {
    /// The `tidelog` program, for nodes and workers.
    pub program: PathBuf,
    pub hosting: Hosting,
    pub workers: Option<u32>,
    /// Where workers on other machines join. Without it they are started here.
    pub listener: Option<TcpListener>,
    pub show_progress: bool,
}

#[derive(Debug)]
pub struct Stage {
    pub workload: Workload,
    pub clock: Clock,
    pub stream: String,
    pub admin: Admin,
    /// For questions that are soon asked again anyway.
    pub observer: Admin,
    pub workers: WorkerPool,
    pub nodes: Nodes,
    /// The open partitions, when last seen.
    pub open: watch::Sender<Option<Description>>,
    pub statements: Mutex<BTreeMap<Micros, Statement>>,
    /// Evenly spaced over the phases.
    pub footprints: Mutex<Vec<Footprint>>,
    pub show_progress: bool,
    /// There are zones, and both ends of every connection are on this machine.
    pub counts_crossings: bool,
    /// The time of day at which `clock` began.
    epoch: Duration,
    timetable: OnceLock<Timetable>,
    tally: Mutex<Tally>,
    evidence: Mutex<Evidence>,
    failures: Mutex<Vec<String>>,
}

impl Stage {
    /// Starts the nodes and the workers.
    pub async fn set(workload: Workload, options: &Options) -> Result<(Arc<Self>, Vec<Inbox>)> {
        let (clock, epoch) = (Clock { epoch_ns: clock::machine_ns() }, SystemTime::UNIX_EPOCH.elapsed()?);
        let nodes = block_in_place(|| Nodes::start(&workload, &options.hosting, &options.program))?;
        let (workers, inboxes) = WorkerPool::start(&workload, options, clock).await?;
        let hasty = ClientOptions { call_timeout: GLANCE_PATIENCE, ..Default::default() };
        let stage = Self {
            clock,
            stream: if nodes.are_ours() { "readings".into() } else { format!("bench-{}", epoch.as_micros()) },
            admin: crate::client(&nodes.seeds, ClientOptions::default())?.admin(),
            observer: crate::client(&nodes.seeds, hasty)?.admin(),
            open: watch::Sender::default(),
            statements: Mutex::default(),
            footprints: Mutex::default(),
            show_progress: options.show_progress,
            counts_crossings: workload.cluster.zones.is_some()
                && nodes.are_ours()
                && options.listener.is_none(),
            epoch,
            timetable: OnceLock::new(),
            tally: Mutex::new(Tally::new(&workload)),
            evidence: Mutex::new(Evidence::new(&workload, workers.clock_error_ns)),
            failures: Mutex::default(),
            workers,
            nodes,
            workload,
        };
        stage
            .nodes
            .dashboard()
            .inspect(|address| stage.say(format_args!("dashboard at http://{address}/#{}", stage.stream)));
        Ok((Arc::new(stage), inboxes))
    }

    pub fn settings(&self, autoscaling: bool) -> StreamSettings {
        let (stream, usual) = (&self.workload.stream, StreamSettings::default());
        let autoscale = stream.autoscale.filter(|_| autoscaling).map(|scale| Autoscale {
            min: scale.min,
            max: scale.max,
            records_per_s: Some(scale.partition_rate),
            bytes_per_s: None,
            merge_delay: scale.merge_delay.map_or(Autoscale::MIN_MERGE_DELAY, Duration::from_secs_f64),
        });
        let nodes = if self.nodes.are_ours() { self.workload.cluster.nodes } else { usize::MAX };
        let mut settings = StreamSettings {
            replicas: stream.replicas.unwrap_or(nodes.min(usual.replicas.into()) as u8),
            roll_bytes: stream.roll_mb.map_or(usual.roll_bytes, |mb| mb * 1_000_000),
            autoscale,
            ..usual
        };
        settings.local_retention =
            stream.local_retention_s.map_or(usual.local_retention, std::time::Duration::from_secs);
        settings.retention.bytes = stream.retention_mb.map(|mb| mb * 1_000_000);
        settings
    }

    /// What all the workers' shares have in common.
    pub fn share(&self) -> Result<Share> {
        Ok(Share {
            workload: serde_json::to_string(&self.workload)?,
            role: Role::Producers,
            shard: Shard { index: 0, of: 1 },
            cluster: self.nodes.seeds.clone(),
            stream: self.stream.clone(),
            counts_crossings: self.counts_crossings,
            epoch_ns: self.clock.epoch_ns,
        })
    }

    /// Sets the first phase going, on a whole second.
    pub async fn start(&self) -> Result<()> {
        for status in self.admin.describe(&self.stream, true).await?.partitions {
            self.tally().reshards.inherit(status.partition.id, status.partition.ending.is_none());
        }
        let start = (self.clock.now() + NOTICE).next_multiple_of(SECOND);
        self.timetable.get_or_init(|| Timetable::new(&self.workload, start));
        self.workers.tell(Role::Readers, Order::Start(start)).await?;
        self.workers.tell(Role::Producers, Order::Start(start)).await
    }

    /// Leaves a cluster that is not ours as we found it.
    pub async fn clear(&self) {
        if !self.nodes.are_ours() && self.observer.delete_stream(&self.stream).await.is_err() {
            eprintln!("the stream `{}` is left behind: `tidelog stream delete` removes it", self.stream);
        }
    }

    pub fn learn(&self, description: &Description) {
        let reshards = &mut self.tally().reshards;
        description
            .partitions
            .iter()
            .for_each(|status| reshards.learn(&status.partition, self.moment(status.opened_at)));
    }

    /// A node's timestamp, on the run's clock.
    pub fn moment(&self, timestamp: Timestamp) -> Micros {
        Duration::from_millis(timestamp.0).saturating_sub(self.epoch).as_micros() as Micros
    }

    pub fn timetable(&self) -> &Timetable {
        self.timetable.get().expect("nothing asks before the start")
    }

    pub fn tally(&self) -> MutexGuard<'_, Tally> {
        self.tally.lock().expect("a panic ends the run")
    }

    pub fn evidence(&self) -> MutexGuard<'_, Evidence> {
        self.evidence.lock().expect("a panic ends the run")
    }

    /// Notes something that fails the run, which goes on so that its records are still checked.
    pub fn fail(&self, failure: String) {
        let mut failures = self.failures.lock().expect("a panic ends the run");
        if failures.len() < MAX_FAILURES && !failures.contains(&failure) {
            eprintln!("FAILED: {failure}");
            failures.push(failure);
        }
    }

    pub fn failures(&self) -> Vec<String> {
        self.failures.lock().expect("a panic ends the run").clone()
    }

    /// Tells a person who is watching.
    pub fn say(&self, line: fmt::Arguments<'_>) {
        if self.show_progress {
            eprintln!("{line}");
        }
    }
}
