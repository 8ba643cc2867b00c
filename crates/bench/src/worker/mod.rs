//! A worker: one thread in a process of its own, which runs a share of the producers or of the readers.
//!
//! It shares nothing with the others, so it takes no locks, and each has its own limit of open files.

mod producers;
mod readers;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result};
use tidelog_client::{Client, ClientOptions, PoolOptions};
use tidelog_local::zone_name;
use tokio::net::TcpStream;
use tokio::task::LocalSet;

use crate::check::Run;
use crate::clock::{self, Clock, Micros, Timetable};
use crate::fleet::{Shard, zone_of};
use crate::link::{self, Inbox, News, Order, Outbox, Role, Share};
use crate::measure::{TICK, Tick};
use crate::workload::Workload;
use producers::Producers;
use readers::Readers;

/// What all the clients, or all the readers, of a run may hold in their buffers between them.
const BUFFERS_BYTES: usize = 2 << 30;
/// So many clients get their turns before the records that they have received are taken. Those are then still in the cache.
const CLIENTS_IN_A_ROW: u32 = 12;

/// Serves the coordinator at `address` for one run, and for any that follow at once. Before each, and before
/// it starts any thread, `prepare_heap` is told about how many bytes the run will need.
pub fn join(address: &str, prepare_heap: fn(usize)) -> Result<()> {
    crate::plan::allow_all_files();
    let advice = || format!("no benchmark is listening at {address}: start it first, with --listen");
    let mut next = Some(std::net::TcpStream::connect(address).with_context(advice)?);
    while let Some(stream) = next {
        stream.set_nonblocking(true)?;
        let runtime = tokio::runtime::Builder::new_current_thread()
            .event_interval(CLIENTS_IN_A_ROW)
            .enable_all()
            .build()?;
        if !LocalSet::new()
            .block_on(&runtime, async { serve(TcpStream::from_std(stream)?, prepare_heap).await })?
        {
            break;
        }
        drop(runtime);
        next = std::net::TcpStream::connect(address).ok();
    }
    Ok(())
}

/// Ends when the coordinator hangs up, and says whether it had any work.
async fn serve(stream: TcpStream, prepare_heap: fn(usize)) -> Result<bool> {
    let (mut inbox, outbox) = link::open(stream)?;
    let share = loop {
        match inbox.receive().await {
            Ok(Order::TellTime) => outbox.send(&News::Time(clock::machine_ns(), crate::version())).await?,
            Ok(Order::Take(share)) => break share,
            _ => return Ok(false),
        }
    };
    let worker = Rc::new(Worker::new(&share)?);
    prepare_heap(heap_bytes(&worker.workload, share.role, share.shard));
    let team = match share.role {
        Role::Producers => Team::Producers(Producers::connect(worker.clone()).await?),
        Role::Readers | Role::HistoryReaders => Team::Readers(Readers::new(worker.clone(), share.role)),
    };
    outbox.send(&News::Done).await?;
    tokio::select! {
        _ = obey(&worker, &team, &mut inbox, &outbox) => {}
        _ = report_regularly(&worker, &team, &outbox) => {}
    }
    Ok(true)
}

enum Team {
    Producers(Rc<Producers>),
    Readers(Rc<Readers>),
}

/// What every task of a worker can reach.
struct Worker {
    workload: Workload,
    shard: Shard,
    /// One for each zone.
    clients: Vec<Client>,
    dialled: mpsc::Receiver<(u64, usize)>,
    stream: String,
    clock: Clock,
    timetable: RefCell<Timetable>,
    tick: RefCell<Tick>,
    cpu_reported: Cell<Micros>,
    failures: RefCell<Vec<String>>,
}

impl Worker {
    fn new(share: &Share) -> Result<Self> {
        let mut workload: Workload = serde_json::from_str(&share.workload)?;
        workload.fleet.read_values_file()?;
        let share_bytes = buffer_bytes(workload.fleet.clients, PoolOptions::default().buffer_bytes);
        let pool = PoolOptions {
            buffer_bytes: workload.fleet.buffer_bytes.unwrap_or(share_bytes),
            linger: Duration::from_millis(workload.fleet.linger_ms),
        };
        let clock = Clock { epoch_ns: share.epoch_ns };
        let client = crate::client(&share.cluster, ClientOptions { pool, ..Default::default() })?;
        let (dials, dialled) = mpsc::channel();
        let in_zone = |zone| {
            let dials = share.counts_crossings.then(|| dials.clone());
            // Only the zones of a cluster that the benchmark has started are known by name.
            let client = if share.counts_crossings {
                client.clone().in_zone(&zone_name(zone))
            } else {
                client.clone()
            };
            client.on_connect(move |socket| {
                if let (Some(dials), Ok(cookie)) = (&dials, rustix::net::sockopt::socket_cookie(socket)) {
                    _ = dials.send((cookie, zone));
                }
            })
        };
        Ok(Self {
            clients: (0..workload.cluster.zones.unwrap_or(1)).map(in_zone).collect(),
            dialled,
            shard: share.shard,
            stream: share.stream.clone(),
            clock,
            timetable: RefCell::default(),
            tick: RefCell::new(Tick::new(&workload, clock.now())),
            cpu_reported: Cell::default(),
            failures: RefCell::default(),
            workload,
        })
    }

    /// The way into the cluster from the zone of the pool or reader with this number.
    fn client(&self, number: usize) -> &Client {
        &self.clients[zone_of(&self.workload, number)]
    }

    /// All that the coordinator has not been told yet.
    fn news(&self, team: &Team) -> Vec<News> {
        let mut news: Vec<News> = self.failures.take().into_iter().map(News::Failed).collect();
        let mut tick = self.tick.replace(Tick::new(&self.workload, self.clock.now()));
        let (cpu, phase) = (clock::cpu_time(), self.timetable.borrow().phase_at(tick.since));
        tick.phase(phase).client_cpu = cpu - self.cpu_reported.replace(cpu);
        match team {
            Team::Producers(producers) => producers.report(&mut tick),
            Team::Readers(readers) => readers.report(&mut tick, &mut news),
        }
        news.extend(
            Some(Vec::from_iter(self.dialled.try_iter())).filter(|it| !it.is_empty()).map(News::Dialled),
        );
        news.push(News::Tick(Box::new(tick)));
        news
    }
}

/// About how much memory a worker needs while the cluster keeps up.
fn heap_bytes(workload: &Workload, role: Role, shard: Shard) -> usize {
    const LEAST_BYTES: usize = 8 << 20;
    const MOST_BYTES: usize = 512 << 20;
    const BYTES_A_CLIENT: f64 = 32e3;
    let readers = workload.readers.iter().filter(|readers| readers.history == (role == Role::HistoryReaders));
    // A producer holds a record for a round trip. A reader holds its notes of one for seconds.
    let (clients, copies, bytes_a_rate) = match role {
        Role::Producers => (workload.fleet.clients, 1, 100.0),
        _ => (readers.clone().map(|it| it.members).sum(), readers.map(|it| it.copies()).sum(), 150.0),
    };
    let copy_bytes =
        f64::from(workload.fleet.keys) * size_of::<Run>() as f64 + workload.peak_rate() * bytes_a_rate;
    let all_bytes = f64::from(clients) * BYTES_A_CLIENT + f64::from(copies) * copy_bytes;
    MOST_BYTES.min(LEAST_BYTES + (all_bytes / f64::from(shard.of)) as usize)
}

/// The buffer for one of so many clients or readers.
fn buffer_bytes(sharers: u32, usual: usize) -> usize {
    (BUFFERS_BYTES / sharers.max(1) as usize).clamp(256 << 10, usual)
}

async fn report_regularly(worker: &Worker, team: &Team, outbox: &Outbox) -> Result<()> {
    loop {
        worker.clock.sleep_until((worker.clock.now() + 1).next_multiple_of(TICK)).await;
        for news in worker.news(team) {
            outbox.send(&news).await?;
        }
    }
}

async fn obey(worker: &Worker, team: &Team, inbox: &mut Inbox, outbox: &Outbox) -> Result<()> {
    loop {
        let order = inbox.receive().await?;
        if let Order::Start(start) = order {
            worker.timetable.replace(Timetable::new(&worker.workload, start));
        }
        let answer = match team {
            Team::Producers(producers) => producers.obey(order).await,
            Team::Readers(readers) => readers.obey(order),
        };
        if let Some(answer) = answer {
            for news in worker.news(team).into_iter().chain(answer).chain([News::Done]) {
                outbox.send(&news).await?;
            }
        }
    }
}
