//! `tidelog node`

mod give_up;
mod membership;

use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use clap::builder::BoolishValueParser;
use tidelog_client::{Client, ClientOptions};
use tidelog_protocol::Address;
use tidelog_protocol::pipe::PipeListener;
use tidelog_security::{CompanyCertificate, NodeIdentity};
use tidelog_server::{IdentityFile, KafkaService, NodeConfig, Options, Routes, Security};
use tidelog_trail::Trail;

use crate::usage::Usage;
use crate::{logging, session, units};

const STARTED_AGAIN: &str = "TIDELOG_STARTED_AGAIN";

#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    action: Option<membership::Action>,
    /// The folder that holds all of this node's data
    #[arg(long, env = "TIDELOG_DIR", required = true)]
    dir: Option<PathBuf>,
    /// Where to listen for clients and other nodes
    #[arg(long, env = "TIDELOG_LISTEN", value_name = "HOST:PORT", value_parser = units::address)]
    #[arg(default_value = "127.0.0.1:7450")]
    listen: Address,
    /// Where to serve the dashboard, the Kinesis API, metrics and health checks [default: nowhere]
    #[arg(long, env = "TIDELOG_HTTP", value_name = "HOST:PORT", value_parser = units::address)]
    http: Option<Address>,
    /// Without --identity, more host names by which browsers and Prometheus may ask for --http
    #[arg(long, env = "TIDELOG_HTTP_NAMES", value_name = "A,B,C", value_delimiter = ',')]
    http_names: Vec<String>,
    /// Where to listen for Kafka clients [default: nowhere]
    #[arg(long, env = "TIDELOG_KAFKA", value_name = "HOST:PORT", value_parser = units::address)]
    kafka: Option<Address>,
    /// Where Kafka clients can reach this node [default: --kafka, or its port on the host of --advertise]
    #[arg(long, env = "TIDELOG_KAFKA_ADVERTISE", value_name = "HOST:PORT", value_parser = units::address)]
    #[arg(requires = "kafka")]
    kafka_advertise: Option<Address>,
    /// Make a topic with this many slots when a Kafka client first uses it. Give every node the same [default: make none]
    #[arg(long, env = "TIDELOG_KAFKA_AUTO_CREATE", value_name = "SLOTS", requires = "kafka")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(tidelog_protocol::Slots::MAX)))]
    kafka_auto_create: Option<u32>,
    /// Nodes to join the cluster through. Every node may be given the same list
    #[arg(long, env = "TIDELOG_SEEDS", value_name = "A,B,C", value_parser = units::address)]
    #[arg(value_delimiter = ',')]
    seeds: Vec<Address>,
    /// Where others can reach this node [default: --listen]
    #[arg(long, env = "TIDELOG_ADVERTISE", value_name = "HOST:PORT", value_parser = units::address)]
    advertise: Option<Address>,
    /// Names the nodes that may fail together. A partition's replicas go to different zones
    #[arg(long, env = "TIDELOG_ZONE")]
    zone: Option<String>,
    /// Lead partitions from these zones, while their nodes are well and have time. Give every node the same [default: all]
    #[arg(long, env = "TIDELOG_LEADER_ZONES", value_name = "ZONES", value_delimiter = ',')]
    leader_zones: Vec<String>,
    /// The memory to stay under. At the limit, producers are slowed down [default: 512MiB]
    #[arg(long, env = "TIDELOG_MEMORY", value_name = "SIZE", value_parser = units::memory)]
    memory: Option<u64>,
    /// The records a second that the cluster should have one such node for. It sets `tidelog_wanted_nodes` [default: 28000]
    #[arg(long, env = "TIDELOG_NODE_RATE", value_name = "RECORDS", value_parser = units::rate)]
    node_rate: Option<f64>,
    /// How long a busy node holds writes, to send them together. Longer saves CPU, and 0s sends each at once [default: automatic, from 16ms up]
    #[arg(long, env = "TIDELOG_BATCH_INTERVAL", value_name = "TIME", value_parser = units::short_wait)]
    batch_interval: Option<Duration>,
    /// The p99 from a write to its delivery to aim for, from 5ms to 200ms. Shorter takes more CPU, and full nodes give way. Give every node the same [default: about 36ms]
    #[arg(long, env = "TIDELOG_TARGET_WAIT", value_name = "TIME", value_parser = units::target_wait)]
    #[arg(conflicts_with = "batch_interval")]
    target_wait: Option<Duration>,
    /// How long the object store keeps an object that compaction has replaced, since a backup of the nodes may name it. Give
    /// every node the same [default: 7d]
    #[arg(long, env = "TIDELOG_BACKUP_WINDOW", value_name = "TIME", value_parser = units::age_or_zero)]
    backup_window: Option<Duration>,
    /// How often new records are shipped to the object store, from 1s to 1h. Give every node the same [default: 5s]
    #[arg(long, env = "TIDELOG_SHIP_EVERY", value_name = "TIME", value_parser = units::shipping_period)]
    ship_every: Option<Duration>,
    /// Write records twice even when busy, so that reading them back takes few seeks. It suits disks that are short of IOPS
    #[arg(long, env = "TIDELOG_WRITE_TWICE", value_parser = BoolishValueParser::new())]
    write_twice: bool,
    /// Where to keep the count of writes that proves a restart safe. Never back it up [default: /run/tidelog]
    #[arg(long, env = "TIDELOG_RUN_DIR", value_name = "DIR")]
    run_dir: Option<PathBuf>,
    /// After a loss of power, vote without waiting for a member that is down. If the disk ever goes back, records are lost
    #[arg(long, env = "TIDELOG_TRUST_DISK", value_parser = BoolishValueParser::new())]
    #[arg(conflicts_with = "strict_recovery")]
    trust_disk: bool,
    /// After any restart or suspension, hear the other replicas before voting. It guards against snapshots that include memory
    #[arg(long, env = "TIDELOG_STRICT_RECOVERY", value_parser = BoolishValueParser::new())]
    strict_recovery: bool,
    /// The disk was put back from a snapshot, so catch up before voting. Give it for one start only
    #[arg(long, env = "TIDELOG_RESTORED", value_parser = BoolishValueParser::new())]
    restored: bool,
    /// Let admin.toml restore onto this node a cluster that has revoked it. Give it for that restore only
    #[arg(long, env = "TIDELOG_ALLOW_RESTORE", value_parser = BoolishValueParser::new())]
    allow_restore: bool,
    /// This node's file from `tidelog certs`. It turns on TLS and credentials, and may be replaced while the node runs
    #[arg(long, env = "TIDELOG_IDENTITY", value_name = "FILE")]
    identity: Option<PathBuf>,
    /// A chain in PEM from your own authority, for the Kafka and HTTP ports to show. It may be replaced while the node runs
    #[arg(long, env = "TIDELOG_CLIENT_CERTIFICATE", value_name = "FILE", requires_all = ["identity", "client_key"])]
    client_certificate: Option<PathBuf>,
    /// That certificate's private key, in PEM
    #[arg(long, env = "TIDELOG_CLIENT_KEY", value_name = "FILE", requires = "client_certificate")]
    client_key: Option<PathBuf>,
    /// With --identity, how long the audit trail is kept. Give every node the same
    #[arg(long, env = "TIDELOG_AUDIT_RETENTION", value_name = "TIME", value_parser = units::age, default_value = "400d")]
    audit_retention: Duration,
    /// Listen beyond this machine with no TLS or credentials. Anyone who can connect can do anything
    #[arg(long, env = "TIDELOG_INSECURE", value_parser = BoolishValueParser::new())]
    insecure: bool,
    /// What to log, such as `debug` or `info,tidelog_replica=debug`
    #[arg(long, env = logging::FILTER_VARIABLE, value_name = "FILTER", value_parser = logging::filter)]
    #[arg(default_value = "info")]
    log: String,
    /// How to log
    #[arg(long, env = "TIDELOG_LOG_FORMAT", value_enum, default_value = "text")]
    log_format: logging::Format,
    /// A TOML file of these settings, such as `zone = "a"`. Flags and the environment override it
    #[arg(long, env = "TIDELOG_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    #[arg(long, env = tidelog_local::EXIT_WITH_STDIN, hide = true)]
    exit_with_stdin: bool,
    /// This process has started itself again, and `--restored` was meant for its first start
    #[arg(long, env = STARTED_AGAIN, hide = true)]
    started_again: bool,
    #[arg(long, hide = true)]
    network_faults: Option<PathBuf>,
    /// For tests: read no old topic for its keys, so that a test can look at one before that
    #[arg(long, hide = true)]
    skip_topic_reads: bool,
}

pub fn run(mut args: Args) -> Result<()> {
    if let Some(action) = args.action.take() {
        return session::block_on(membership::run(action));
    }
    logging::start_without_waiting(&args.log, args.log_format)?;
    let config = args.node_config()?;
    crate::allocator::fit_to(config.memory_bytes);
    if args.exit_with_stdin {
        std::thread::spawn(|| {
            let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            std::process::exit(0)
        });
    }
    let own_names = args.http.iter().chain([&config.advertise]).map(|address| address.host().to_owned());
    let names = own_names.chain(args.http_names.clone()).collect();
    let options = Options {
        security: args.security(config.kafka.as_ref())?,
        node: config,
        trail: args.identity.is_some().then(Trail::default),
        dir: args.dir.expect("it is required unless there is an action"),
        run_dir: args.run_dir,
        listen: args.listen,
        http: args.http,
        kafka: args.kafka,
        network_faults: args.network_faults,
    };
    tidelog_client::ration_descriptors(tidelog_server::spare_descriptors);
    tidelog_client::ration_memory(tidelog_server::headroom);
    // The services on the other ports are clients of the cluster like any other, which find it through this node.
    let client = Client::new(options.listen.as_str())?.in_zone(&options.node.zone);
    let identity = options.security.identity();
    let memory_bytes = options.node.memory_bytes;
    let routes = routes(&client, identity, memory_bytes, names);
    let is_restart = options.dir.join("manifest-0").exists();
    let pipes = PipeListener::default();
    let own_client = client.within_node(&options.node.advertise, pipes.clone());
    let service = tidelog_kafka::Service::new((&own_client, &client), identity, memory_bytes, is_restart)
        .auto_creating(args.kafka_auto_create)
        .reporting_to(options.trail.clone());
    if let Some((trail, identity)) = options.trail.clone().zip(identity) {
        let credentials = Some(identity.own_credentials());
        keep_trail(
            trail,
            client.with(ClientOptions { credentials, ..Default::default() }),
            args.audit_retention,
        )?;
    }
    let read_topic = (!args.skip_topic_reads).then(|| topic_reader(&client, identity));
    match tidelog_server::run(options, routes, Some(KafkaService { gateway: service, pipes }), read_topic) {
        Err(why) if why.is::<tidelog_server::Suspended>() => start_again(why),
        ended => ended,
    }
}

/// The process keeps its id, so whatever supervises it notices nothing. It returns only if that fails.
fn start_again(why: anyhow::Error) -> Result<()> {
    tracing::warn!("{why}: starting again, for --strict-recovery");
    crate::log_queue::LogQueue::drain();
    let args = Vec::from_iter(std::env::args_os());
    // The program's file may have been replaced meanwhile.
    let is_told = why.downcast_ref::<tidelog_server::Suspended>().is_some_and(|it| it.has_saved_its_doubts);
    let told = is_told.then_some((STARTED_AGAIN, "true"));
    for program in std::env::current_exe().into_iter().chain(["/proc/self/exe".into()]) {
        let _ = std::process::Command::new(program).arg0(&args[0]).args(&args[1..]).envs(told).exec();
    }
    Err(why.context("start this node again"))
}

fn keep_trail(trail: Trail, client: Client, retention: Duration) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let keeping = move || runtime.block_on(tidelog_trail::keep(trail, client, retention));
    Ok(std::thread::Builder::new().name("audit".into()).spawn(keeping).map(drop)?)
}

fn topic_reader(client: &Client, identity: Option<&NodeIdentity>) -> tidelog_server::ReadTopic {
    let credentials = identity.map(NodeIdentity::own_credentials);
    let client = client.with(ClientOptions { credentials, ..ClientOptions::default() });
    Arc::new(move |topic| {
        let client = client.clone();
        Box::pin(async move {
            match client.claim_old_keys(&topic).await? {
                0 => tracing::info!(topic, "its slots know their old keys"),
                shared => tracing::warn!(
                    "topic `{topic}` has {shared} keys that native producers and Kafka's may both have placed. Kafka's are now \
                     refused them, except any that they had claimed"
                ),
            }
            Ok(())
        })
    })
}

fn routes(
    client: &Client,
    identity: Option<&NodeIdentity>,
    memory_bytes: usize,
    names: Vec<String>,
) -> Routes {
    let metrics = tidelog_dashboard::StreamMetrics::new(client, identity);
    Routes {
        cluster_metrics: Some(Arc::new(move |caller| Box::pin(metrics.clone().text(caller)))),
        guarded: tidelog_dashboard::routes(client, identity).merge(tidelog_ingest::routes(
            client,
            identity,
            memory_bytes,
        )),
        self_guarding: tidelog_kinesis::routes(client, identity, memory_bytes),
        names,
    }
}

impl Args {
    fn node_config(&self) -> Result<NodeConfig, Usage> {
        let advertise = self.advertise.as_ref().unwrap_or(&self.listen);
        if is_everywhere(advertise) || advertise.as_str().ends_with(":0") {
            return Err(Usage(format!("nobody can dial {advertise}: give --advertise HOST:PORT")));
        }
        let mut config = NodeConfig::new(advertise.clone(), self.seeds.clone());
        config.zone = self.zone.clone().unwrap_or(config.zone);
        config.kafka = self.kafka_advertise.as_ref().or(self.kafka.as_ref()).map(|kafka| {
            let host = if is_everywhere(kafka) { advertise.host() } else { kafka.host() };
            format!("{host}:{}", kafka.port()).as_str().into()
        });
        config.memory_bytes = self.memory.map_or(config.memory_bytes, |bytes| bytes as usize);
        if let Some(interval) = self.batch_interval {
            (config.batch_interval, config.batch_budget) = (interval, Duration::ZERO);
        }
        self.target_wait.inspect(|wait| config.aim_for_wait(*wait));
        config.control.ship_every = self.ship_every.unwrap_or(config.control.ship_every);
        config.records_per_s = self.node_rate.unwrap_or(config.records_per_s);
        if self.write_twice {
            config.storage = config.storage.without_shared_files();
        }
        config.control.backup_window = self.backup_window.unwrap_or(config.control.backup_window);
        config.control.leader_zones.clone_from(&self.leader_zones);
        config.strict_recovery = self.strict_recovery;
        config.trust_disk = self.trust_disk;
        config.suspect_disk = self.restored && !self.started_again;
        config.tiering.allows_restore = self.allow_restore;
        Ok(config)
    }

    fn security(&self, kafka: Option<&Address>) -> Result<Security> {
        let files = self.client_certificate.clone().zip(self.client_key.clone());
        let company = files
            .map(|(chain, key)| CompanyCertificate::load(chain, key, kafka.map(Address::host)))
            .transpose()?;
        Ok(match &self.identity {
            Some(path) => Security::Tls(IdentityFile::open(path.clone(), company)?),
            None if self.insecure => Security::None,
            None => Security::LoopbackOnly,
        })
    }
}

fn is_everywhere(address: &Address) -> bool {
    address.as_str().parse().is_ok_and(|at: SocketAddr| at.ip().is_unspecified())
}
