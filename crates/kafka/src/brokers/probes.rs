//! Asking another node's machine how that node is, where the node's own view is too coarse or too late.
//!
//! That view calls a dead node and a frozen one alike down, and takes a second to. A dial tells them apart at once.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Mutex;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use tidelog_client::ambient;
use tidelog_protocol::Address;
use tidelog_protocol::timing::{IDLE_TIMEOUT, REQUEST_TIMEOUT, RETRY};
use tokio::time::Instant;

use crate::lock;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Presence {
    /// It hung up when we did.
    Running,
    /// Nothing listens at its address. A node does until it has answered its last write.
    Ended,
    Unknown,
}

type Probe = Shared<BoxFuture<'static, Presence>>;

/// The latest of each node, and when that began. All of a node's connections share them.
#[derive(Default)]
pub(crate) struct Probes(Mutex<BTreeMap<Address, (Instant, Probe)>>);

impl Probes {
    /// How the node was at some time after `since`. It takes as long at most as our own view takes to notice a loss.
    pub fn of(&self, node: &Address, since: Instant) -> Probe {
        let mut probes = lock(&self.0);
        let at = match probes.get(node) {
            Some((at, probe)) if *at >= since => return probe.clone(),
            Some((at, _)) => Instant::now().max(*at + RETRY),
            None => Instant::now(),
        };
        let address = node.clone();
        let probing = tokio::spawn(async move {
            tokio::time::sleep_until(at).await;
            tokio::time::timeout(REQUEST_TIMEOUT, dial(address)).await.unwrap_or(Presence::Unknown)
        });
        let probe = probing.map(|it| it.unwrap_or(Presence::Unknown)).boxed().shared();
        probes.retain(|_, (at, _)| at.elapsed() < IDLE_TIMEOUT);
        probes.insert(node.clone(), (at, probe.clone()));
        probe
    }
}

async fn dial(node: Address) -> Presence {
    // A process that is killed may close its listener last. That resets what it had not accepted, and refuses the next.
    for _ in 0..2 {
        match ambient::call_and_hang_up(&node).await.map_err(|error| error.kind()) {
            Ok(()) => return Presence::Running,
            Err(ErrorKind::ConnectionRefused) => return Presence::Ended,
            Err(ErrorKind::ConnectionReset) => {}
            Err(_) => return Presence::Unknown,
        }
    }
    Presence::Running
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_frozen_node_is_not_taken_for_one_that_has_ended() {
        let (probes, listener) = (Probes::default(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let node = listener.local_addr().unwrap().to_string().as_str().into();
        assert_eq!(probes.of(&node, Instant::now()).await, Presence::Unknown);
        // No program can listen there.
        assert_eq!(probes.of(&"127.0.0.1:0".into(), Instant::now()).await, Presence::Ended);
    }

    #[tokio::test]
    async fn a_node_that_ends_before_it_accepts_the_dial_has_ended() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let node = listener.local_addr().unwrap().to_string().as_str().into();
        let ending = async move {
            tokio::time::sleep(RETRY).await;
            drop(listener);
        };
        assert_eq!(tokio::join!(dial(node), ending).0, Presence::Ended);
    }
}
