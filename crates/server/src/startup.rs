//! From options to a running node. The folder and the ports are claimed before anything is written.

use std::io::ErrorKind;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rand::SeedableRng;
use tidelog_node::{Lobby, Node};
use tidelog_ports::kafka::{Counters, LINGER};
use tidelog_ports::{Gate, Writes};
use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::wire::GREETING_TIME;
use tidelog_protocol::{Address, KeyedHasher, Random};
use tidelog_storage::{OpenError, RealDisk};

use crate::clock::Clock;
use crate::descriptors::{self, FOR_FILES, FOR_NODES};
use crate::lanes::Lanes;
use crate::mailbox::Mailbox;
use crate::net::{self, Keys, Limits, Resolver, Sockets, WriterThreads};
use crate::node_loop::{Command, NodeLoop};
use crate::object_store::ObjectStore;
use crate::{
    IdentityFile, KafkaService, NodeHandle, Options, Routes, Security, http, kafka, process, salvage,
};

/// One connection may be shaking hands for each so much of `--memory`. It holds a quarter of that at worst.
const BYTES_PER_STRANGER: usize = 128 << 10;
/// While memory is short, clients are let in only up to one for each so much of what the headroom leaves.
const BYTES_PER_CLIENT: usize = 16 << 10;

/// Runs a node on this thread until SIGTERM, SIGINT or a failure of its disk. It takes the process
/// over: a panic on any thread but HTTP's and Kafka's aborts it.
pub fn run(
    options: Options,
    routes: Routes,
    kafka_service: Option<KafkaService>,
    read_topic: Option<crate::ReadTopic>,
) -> Result<()> {
    let Options { dir, run_dir, listen, http, kafka, security, trail, node: mut config, network_faults } =
        options;
    process::abort_on_panic();
    KeyedHasher::use_secret_keys();
    let descriptors = process::raise_descriptor_limit();
    process::make_room_for_descriptors(descriptors);
    descriptors::set_limit(descriptors);
    crate::heap::set_limit(config.memory_bytes);
    let http_places = http::Places::within(descriptors, config.memory_bytes);
    let connections =
        kafka.as_ref().map_or(0, |_| kafka::connections_within(descriptors, config.memory_bytes));
    let limits = limits(descriptors, http_places.descriptors() + connections, config.memory_bytes);
    let identity = security.identity();
    config.cipher = identity.map(|identity| Arc::new(identity.cluster_key().clone()) as _);
    let keys = identity.cloned().map(Keys);
    let listener = claim_port(&listen, "--listen", &security)?;
    let http_listener = http.as_ref().map(|address| claim_port(address, "--http", &security)).transpose()?;
    let claim_kafka = || kafka.as_ref().map(|address| claim_port(address, "--kafka", &security)).transpose();
    let mut kafka_listener = claim_kafka()?;
    let mut disk = patiently(|| RealDisk::open(&dir), |error| matches!(error, OpenError::Locked(_)))
        .map_err(|error| anyhow!("--dir {}: {error}", dir.display()))?;
    crate::run_folder::attach(&mut disk, run_dir.as_deref())?;
    let disk = Arc::new(disk.with_memory(config.memory_bytes));
    let blame_dir = |error: anyhow::Error| anyhow!("--dir {}: {error}", dir.display());
    let lobby = Lobby::of(&config, disk.clone()).map_err(|it| blame_dir(it.into()))?;

    network_faults.map(net::drill::start).transpose()?;
    let poll = mio::Poll::new()?;
    let (mailbox, commands) = Mailbox::new(poll.registry())?;
    let side = start_side_thread()?;
    let signalled = mailbox.clone();
    side.block_on(async { process::on_stop_signals(move || signalled.post(Command::Stop)) })?;
    let identity_file = security.identity_file();
    identity_file.map(IdentityFile::watch).transpose()?;
    let http_writes = Writes::default();
    let clock = Clock::new();
    let node = (NodeHandle(mailbox.clone()), http_writes.clone(), clock.start);
    let closed_by = tokio::sync::watch::Sender::new(None);
    let serve_http = |socket| {
        http::start(socket, http_places, (identity_file, trail.clone()), routes, node, closed_by.subscribe())
    };
    // Dropping it would wait for any name look-up that a request has begun.
    std::mem::forget(http_listener.map(serve_http).transpose()?);
    let (advertise, tls) = (config.advertise.clone(), keys.is_some());
    let (resolver, writers) = (Resolver::new(side, &mailbox), WriterThreads::new(&mailbox));
    let mut sockets = Sockets::new(poll, listener, resolver, writers, limits, keys)?;
    if let Some(lobby) = lobby {
        // Kafka's clients go to other nodes if the port is closed, but would wait in its backlog.
        drop(kafka_listener);
        if !crate::migration::wait_in(lobby, &mut sockets, &clock, &commands)? {
            return Ok(());
        }
        kafka_listener = claim_kafka()?;
    }
    salvage::withdraw(&dir, disk.clone()).map_err(blame_dir)?;
    let quotas = tidelog_flow::Quotas::default();
    let census = tidelog_flow::Census::default();
    let counters =
        Counters { quotas: quotas.clone(), clock_start: clock.start.into(), census: census.clone() };
    let serve_kafka = |(socket, KafkaService { gateway, pipes })| {
        sockets.listen_for_pipes(pipes)?;
        kafka::start(socket, connections, identity, gateway, NodeHandle(mailbox.clone()), counters)
    };
    let kafka_port = kafka_listener.zip(kafka_service).map(serve_kafka).transpose()?;

    let mut node = Node::start(config, disk, Random::from_os_rng(), clock.now())
        .map_err(|error| anyhow!("--dir {}: {error}", dir.display()))?;
    node.share_quotas(quotas);
    node.share_census(census);
    let (version, http) = (env!("CARGO_PKG_VERSION"), http.as_ref().map(Address::as_str));
    let kafka = kafka.as_ref().map(Address::as_str);
    tracing::info!(version, %listen, %advertise, http, kafka, tls, dir = %dir.display(), "started");
    sockets.start_deputy(&clock).context("cannot start the deputy's thread")?;
    let mut gate = Gate::new(node, identity.map(|identity| identity.cluster_key().clone()));
    trail.into_iter().for_each(|trail| gate.audit_in(trail));
    let node_loop = NodeLoop {
        clock,
        sockets,
        old_topics: read_topic.map(crate::migration::OldTopics::new),
        lanes: Lanes::start(&mailbox).context("cannot start the disk's threads")?,
        object_store: ObjectStore::new(&mailbox),
        commands,
        kafka_port,
        http_writes,
        closed_by,
        gate,
        stop: None,
        busy: Duration::ZERO,
        stalls: Default::default(),
    };
    crate::workers::start().context("cannot start the worker threads")?;
    node_loop.run()?;
    if kafka.is_some() || http.is_some() {
        std::thread::sleep(LINGER);
    }
    Ok(())
}

fn limits(descriptors: usize, for_other_ports: usize, memory_bytes: usize) -> Limits {
    if descriptors < 5 * FOR_FILES {
        tracing::warn!(descriptors, "few files may be open at once: raise `ulimit -n` or LimitNOFILE");
    }
    let connections = descriptors.saturating_sub(FOR_FILES + for_other_ports).max(descriptors / 4);
    Limits {
        connections,
        connections_for_clients: connections - FOR_NODES.min(connections / 4),
        affordable_clients: memory_bytes / BYTES_PER_CLIENT,
        client_bytes: memory_bytes / 4,
        strangers: memory_bytes / BYTES_PER_STRANGER,
        greeting_time: GREETING_TIME,
    }
}

fn claim_port(address: &Address, flag: &str, security: &Security) -> Result<TcpListener> {
    let found = net::resolve(address.as_str()).with_context(|| format!("cannot look up {flag} {address}"))?;
    ensure!(
        found.ip().is_loopback() || !matches!(security, Security::LoopbackOnly),
        "other machines could reach {flag} {address}: give --identity (see `tidelog certs --help`), \
         or --insecure if you trust everyone on the network"
    );
    patiently(|| net::listen(found), |error| error.kind() == ErrorKind::AddrInUse).map_err(
        |error| match error.kind() {
            ErrorKind::AddrInUse => {
                anyhow!(
                    "the address {address} is already in use: stop what listens there, or give another {flag}"
                )
            }
            _ => anyhow!("cannot listen on {flag} {address}: {error}"),
        },
    )
}

/// Tries again for as long as the error could be a dying predecessor's doing. A process that has just been killed
/// takes a moment to let go of its folder and its ports.
fn patiently<T, E>(mut claim: impl FnMut() -> Result<T, E>, is_taken: impl Fn(&E) -> bool) -> Result<T, E> {
    let began = std::time::Instant::now();
    loop {
        match claim() {
            Err(error) if is_taken(&error) && began.elapsed() < REQUEST_TIMEOUT => {
                std::thread::sleep(REQUEST_TIMEOUT / 50);
            }
            outcome => return outcome,
        }
    }
}

fn start_side_thread() -> Result<tokio::runtime::Handle> {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(16).build()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new()
        .name("side".into())
        .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    Ok(handle)
}
