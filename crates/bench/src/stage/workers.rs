//! The coordinator's workers: starting them, and sending them orders.

use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, getpriority_process, setpriority_process};
use tokio::net::TcpListener;
use tokio::process::{Child, Command};
use tokio::sync::{Mutex, Semaphore};

use super::handshake::{Joined, accept};
use super::{Options, Stage, roles};
use crate::clock::Clock;
use crate::fleet::Shard;
use crate::link::{Inbox, News, Order, Outbox, Role, Share};
use crate::workload::Workload;

const LOCAL_PATIENCE: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub struct WorkerPool {
    links: Vec<WorkerLink>,
    /// Keeps two questions from taking each other's answers.
    asking: Mutex<()>,
    /// The most by which two workers' clocks can differ.
    pub clock_error_ns: u64,
    _processes: Vec<Child>,
}

#[derive(Debug)]
struct WorkerLink {
    role: Role,
    shard: Shard,
    epoch_ns: i64,
    outbox: Outbox,
    done: Semaphore,
}

impl WorkerPool {
    /// Starts workers, or waits for them to join. Each one's inbox is for [`listen`].
    pub async fn start(workload: &Workload, options: &Options, clock: Clock) -> Result<(Self, Vec<Inbox>)> {
        let places = roles::places(workload, options)?;
        let (processes, mut handshakes) = match &options.listener {
            Some(listener) => (Vec::new(), accept(listener, places.len(), Duration::MAX).await?),
            None => {
                let listener = TcpListener::bind("127.0.0.1:0").await?;
                let start = |_| start_worker(&options.program, &listener);
                let processes = places.iter().map(start).collect::<Result<_>>()?;
                (processes, accept(&listener, places.len(), LOCAL_PATIENCE).await?)
            }
        };
        // The places alternate, so each machine gets its share of both kinds of work.
        handshakes.sort_by_key(|(machine, _)| *machine);
        let (mut links, mut inboxes, mut clock_error_ns) = (Vec::new(), Vec::new(), 0);
        for ((role, shard), (_, handshake)) in places.into_iter().zip(handshakes) {
            let Joined { inbox, outbox, ahead_ns, error_ns } = handshake.await??;
            clock_error_ns = clock_error_ns.max(2 * error_ns);
            links.push(WorkerLink {
                role,
                shard,
                epoch_ns: clock.epoch_ns + ahead_ns,
                outbox,
                done: Semaphore::new(0),
            });
            inboxes.push(inbox);
        }
        Ok((Self { links, asking: Mutex::default(), clock_error_ns, _processes: processes }, inboxes))
    }

    /// Gives each worker its share, and waits until all are ready.
    pub async fn assign(&self, common: Share) -> Result<()> {
        for WorkerLink { role, shard, epoch_ns, outbox, .. } in &self.links {
            let share = Share { role: *role, shard: *shard, epoch_ns: *epoch_ns, ..common.clone() };
            outbox.send(&Order::Take(share)).await?;
        }
        for link in &self.links {
            link.done.acquire().await?.forget();
        }
        Ok(())
    }

    pub async fn tell(&self, role: Role, order: Order) -> Result<()> {
        for link in self.with(role) {
            link.outbox.send(&order).await.context("a worker has died")?;
        }
        Ok(())
    }

    /// Gives an order that is answered, and waits until all have answered it.
    pub async fn ask(&self, role: Role, order: Order) -> Result<()> {
        let _turn = self.asking.lock().await;
        self.tell(role, order).await?;
        for link in self.with(role) {
            link.done.acquire().await?.forget();
        }
        Ok(())
    }

    pub fn count(&self, role: Role) -> usize {
        self.with(role).count()
    }

    fn with(&self, role: Role) -> impl Iterator<Item = &WorkerLink> {
        self.links.iter().filter(move |link| role.includes(link.role))
    }
}

const WORKER_NICENESS: i32 = 10;

fn start_worker(program: &Path, listener: &TcpListener) -> Result<Child> {
    let mut command = Command::new(program);
    command.args(["bench", "--join", &listener.local_addr()?.to_string()]);
    let worker = command.stdin(Stdio::null()).process_group(0).kill_on_drop(true).spawn()?;
    // Real clients have machines of their own, and never keep a node from the processor. A worker's lateness still counts.
    let pid = worker.id().and_then(|id| Pid::from_raw(id as i32));
    if let (Some(_), Ok(own)) = (pid, getpriority_process(None)) {
        _ = setpriority_process(pid, own + WORKER_NICENESS);
    }
    Ok(worker)
}

/// Takes in one worker's news. It ends only if the worker dies.
pub async fn listen(stage: Arc<Stage>, worker: usize, mut inbox: Inbox) -> Result<()> {
    loop {
        match inbox.receive().await.with_context(|| format!("worker {worker} has died"))? {
            News::Done => stage.workers.links[worker].done.add_permits(1),
            News::Tick(tick) => stage.tally().add(*tick),
            News::Failed(failure) => stage.fail(failure),
            News::Dialled(sockets) => stage.nodes.accounts.note_clients(sockets),
            evidence => tokio::task::block_in_place(|| stage.evidence().add(evidence)),
        }
    }
}
