//! The coordinator's workers: how many, their clocks, and orders to them.

use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::net::TcpListener;
use tokio::process::{Child, Command};
use tokio::sync::{Mutex, Semaphore};

use super::{Options, Stage};
use crate::clock::{self, Clock};
use crate::fleet::Shard;
use crate::link::{self, Inbox, News, Order, Outbox, Role, Share};
use crate::workload::{Action, Mode, Workload};

/// Well under what one worker can do at one record a frame, which leaves it room to catch up after a stall.
const SENDS_PER_WORKER: f64 = 20_000.0;
const DELIVERIES_PER_WORKER: f64 = 40_000.0;
/// A process may have 20,000 files open, and a connection that is being replaced takes two.
const CONNECTIONS_PER_WORKER: u32 = 12_000;
const CLOCK_PROBES: usize = 32;
const INTERVIEWS_AT_ONCE: usize = 16;
const LOCAL_PATIENCE: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub struct Crew {
    hands: Vec<Hand>,
    /// Keeps two questions from taking each other's answers.
    asking: Mutex<()>,
    /// The most by which two workers' clocks can differ.
    pub clock_error_ns: u64,
    _processes: Vec<Child>,
}

#[derive(Debug)]
struct Hand {
    role: Role,
    shard: Shard,
    epoch_ns: i64,
    outbox: Outbox,
    done: Semaphore,
}

impl Crew {
    /// Starts workers, or waits for them to join. Each one's inbox is for [`listen`].
    pub async fn hire(workload: &Workload, options: &Options, clock: Clock) -> Result<(Self, Vec<Inbox>)> {
        let places = staffing(workload, options)?;
        let own = TcpListener::bind("127.0.0.1:0").await?;
        let mut processes = Vec::new();
        while options.listener.is_none() && processes.len() < places.len() {
            let mut command = Command::new(&options.program);
            command.args(["bench", "--join", &own.local_addr()?.to_string()]);
            processes.push(command.stdin(Stdio::null()).process_group(0).kill_on_drop(true).spawn()?);
        }
        // Hundreds of workers, questioned one after another, would take most of a minute.
        let (mut interviews, turns) = (Vec::new(), Arc::new(Semaphore::new(INTERVIEWS_AT_ONCE)));
        for _ in &places {
            let (stream, address) = match &options.listener {
                Some(listener) => listener.accept().await?,
                None => tokio::time::timeout(LOCAL_PATIENCE, own.accept())
                    .await
                    .context("a worker did not start")??,
            };
            let ((mut inbox, outbox), turn) = (link::open(stream)?, turns.clone().acquire_owned().await?);
            let interview = tokio::spawn(async move {
                let offset = compare_clocks(&mut inbox, &outbox).await;
                drop(turn);
                (inbox, outbox, offset)
            });
            interviews.push((address.ip(), interview));
        }
        // The places alternate, so each machine gets its share of both kinds of work.
        interviews.sort_by_key(|(machine, _)| *machine);
        let (mut hands, mut inboxes, mut clock_error_ns) = (Vec::new(), Vec::new(), 0);
        for ((role, shard), (_, interview)) in places.into_iter().zip(interviews) {
            let (inbox, outbox, offset) = interview.await?;
            let (ahead_ns, error_ns) = offset?;
            clock_error_ns = clock_error_ns.max(2 * error_ns);
            hands.push(Hand {
                role,
                shard,
                epoch_ns: clock.epoch_ns + ahead_ns,
                outbox,
                done: Semaphore::new(0),
            });
            inboxes.push(inbox);
        }
        Ok((Self { hands, asking: Mutex::default(), clock_error_ns, _processes: processes }, inboxes))
    }

    /// Gives each worker its share, and waits until all are ready.
    pub async fn brief(&self, common: Share) -> Result<()> {
        for Hand { role, shard, epoch_ns, outbox, .. } in &self.hands {
            let share = Share { role: *role, shard: *shard, epoch_ns: *epoch_ns, ..common.clone() };
            outbox.send(&Order::Take(share)).await?;
        }
        for hand in &self.hands {
            hand.done.acquire().await?.forget();
        }
        Ok(())
    }

    pub async fn tell(&self, role: Role, order: Order) -> Result<()> {
        for hand in self.with(role) {
            hand.outbox.send(&order).await.context("a worker has died")?;
        }
        Ok(())
    }

    /// Gives an order that is answered, and waits until all have answered it.
    pub async fn ask(&self, role: Role, order: Order) -> Result<()> {
        let _turn = self.asking.lock().await;
        self.tell(role, order).await?;
        for hand in self.with(role) {
            hand.done.acquire().await?.forget();
        }
        Ok(())
    }

    pub fn count(&self, role: Role) -> usize {
        self.with(role).count()
    }

    fn with(&self, role: Role) -> impl Iterator<Item = &Hand> {
        self.hands.iter().filter(move |hand| hand.role == role)
    }
}

/// Takes in one worker's news. It ends only if the worker dies.
pub async fn listen(stage: Arc<Stage>, worker: usize, mut inbox: Inbox) -> Result<()> {
    loop {
        match inbox.receive().await.with_context(|| format!("worker {worker} has died"))? {
            News::Done => stage.crew.hands[worker].done.add_permits(1),
            News::Tick(tick) => stage.tally().add(*tick),
            News::Failed(failure) => stage.fail(failure),
            evidence => tokio::task::block_in_place(|| stage.evidence().add(evidence)),
        }
    }
}

/// How far the worker's clock is ahead of ours, and the most by which that can be wrong.
///
/// Its answer was made between our question and its arrival, so each probe bounds the offset from both
/// sides. If no offset at all fits every probe, this is our own machine.
async fn compare_clocks(inbox: &mut Inbox, outbox: &Outbox) -> Result<(i64, u64)> {
    let (mut least, mut most) = (i64::MIN, i64::MAX);
    for _ in 0..CLOCK_PROBES {
        let asked = clock::machine_ns();
        outbox.send(&Order::TellTime).await?;
        let News::Time(theirs, version) = inbox.receive().await? else { bail!("that is not a worker") };
        ensure!(
            version == crate::version(),
            "a worker is version {version}, and this is {}",
            crate::version()
        );
        (least, most) = (least.max(theirs - clock::machine_ns()), most.min(theirs - asked));
    }
    Ok(if (least..=most).contains(&0) { (0, 0) } else { (least.midpoint(most), least.abs_diff(most) / 2) })
}

/// Enough workers for the load if there are the cores, and always enough for the connections.
fn staffing(workload: &Workload, options: &Options) -> Result<Vec<(Role, Shard)>> {
    let Workload { fleet, readers, cluster, .. } = workload;
    let (clients, nodes) = (fleet.clients.min(fleet.producers), cluster.nodes as u32);
    let members: u32 = readers.iter().map(|readers| readers.members).sum();
    let partitions = workload.stream.autoscale.map_or(workload.stream.partitions, |autoscale| autoscale.max);
    let reader_connections = readers.iter().map(|readers| {
        let slices = if readers.mode == Mode::All { 1 } else { readers.members };
        readers.members * (1 + nodes.min(8 + partitions / slices))
    });
    let client_connections = clients.saturating_mul(if options.dial_leaders { 1 + nodes } else { 1 });
    let least = [client_connections, reader_connections.sum()].map(|n| n.div_ceil(CONNECTIONS_PER_WORKER));

    let sends = heaviest_rate(workload);
    let deliveries = sends * f64::from(readers.iter().map(|readers| readers.copies()).sum::<u32>());
    let wanted = [sends / SENDS_PER_WORKER, deliveries / DELIVERIES_PER_WORKER];
    let cores = std::thread::available_parallelism().map_or(1, usize::from) as f64;
    let total = options.workers.map_or((wanted[0].ceil() + wanted[1].ceil()).min(cores / 2.0), f64::from);

    // A key that has two producers, or moves between them, needs both in one worker.
    let pairs = fleet.shared_keys > 0 || workload.events.iter().any(|e| e.action == Action::RestartProducers);
    let most_producers = clients.min(if pairs { fleet.producers / 2 } else { clients }).max(1);
    let fair =
        (total * wanted[0] / (wanted[0] + wanted[1])).round().min(total - members.min(1) as f64) as u32;
    let producers = fair.max(least[0]).min(most_producers);
    let readers = (total as u32).saturating_sub(producers).max(least[1]).min(members);
    let enough = options.workers.is_none_or(|given| producers + readers <= given);
    ensure!(enough, "this workload needs --workers {} or more", producers + readers);
    let shards = |role, of| (0..of).map(move |index| (role, Shard { index, of }));
    let mut places: Vec<_> =
        shards(Role::Producers, producers).chain(shards(Role::Readers, readers)).collect();
    let way_through = |Shard { index, of }| (f64::from(index) + 0.5) / f64::from(of);
    places.sort_by(|a, b| way_through(a.1).total_cmp(&way_through(b.1)));
    Ok(places)
}

/// The most records a second that the workers should be ready to send. History is written flat out, the
/// backlog of a silence is due all at once, and after a fault every producer has something to settle.
fn heaviest_rate(workload: &Workload) -> f64 {
    let history = workload.history.map(|_| 8.0 * SENDS_PER_WORKER);
    let silences = workload.events.iter().filter(|event| event.action == Action::Silence);
    let silent_s =
        silences.map(|event| event.share.unwrap_or(0.0) * event.lasts.unwrap_or(workload.seconds()));
    let backlogs = silent_s.map(|seconds| seconds * workload.peak_rate());
    backlogs.chain(history).fold(workload.peak_rate().max(workload.fleet.producers.into()), f64::max)
}
