//! What a worker is asked when it dials in: its version, and the time by its clock.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::clock;
use crate::link::{self, Inbox, News, Order, Outbox};

const CLOCK_PROBES: usize = 32;
/// Hundreds of workers, questioned one after another, would take most of a minute.
const AT_ONCE: usize = 16;

pub struct Joined {
    pub inbox: Inbox,
    pub outbox: Outbox,
    /// How far its clock is ahead of ours.
    pub ahead_ns: i64,
    /// The most by which that can be wrong.
    pub error_ns: u64,
}

/// Waits for `count` workers, with `patience` for each. Gives each one's machine, and its handshake under way.
pub async fn accept(
    listener: &TcpListener,
    count: usize,
    patience: Duration,
) -> Result<Vec<(IpAddr, JoinHandle<Result<Joined>>)>> {
    let (mut handshakes, turns) = (Vec::new(), Arc::new(Semaphore::new(AT_ONCE)));
    for _ in 0..count {
        let (stream, address) =
            timeout(patience, listener.accept()).await.context("a worker did not start")??;
        let ((mut inbox, outbox), turn) = (link::open(stream)?, turns.clone().acquire_owned().await?);
        let handshake = tokio::spawn(async move {
            let (ahead_ns, error_ns) = compare_clocks(&mut inbox, &outbox).await?;
            drop(turn);
            Ok(Joined { inbox, outbox, ahead_ns, error_ns })
        });
        handshakes.push((address.ip(), handshake));
    }
    Ok(handshakes)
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
