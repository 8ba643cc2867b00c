//! The coordinator's workers: hiring them, their clocks, and orders to them.

use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::net::TcpListener;
use tokio::process::{Child, Command};
use tokio::sync::{Mutex, Semaphore};

use super::{Options, Stage, staffing};
use crate::clock::{self, Clock};
use crate::fleet::Shard;
use crate::link::{self, Inbox, News, Order, Outbox, Role, Share};
use crate::workload::Workload;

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
        let places = staffing::places(workload, options)?;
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
        self.hands.iter().filter(move |hand| role.includes(hand.role))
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
