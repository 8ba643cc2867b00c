//! Asking another node's machine how that node is, where the node's own view is too coarse or too late.
//!
//! That view calls a dead node and a frozen one alike down, and takes a second to. A dial tells them apart at once.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Mutex;
use std::time::Instant;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use tidelog_protocol::Address;
use tidelog_protocol::timing::{IDLE_TIMEOUT, REQUEST_TIMEOUT, RETRY};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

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
            tokio::time::sleep_until(at.into()).await;
            tokio::time::timeout(REQUEST_TIMEOUT, dial(address)).await.unwrap_or(Presence::Unknown)
        });
        let probe = probing.map(|it| it.unwrap_or(Presence::Unknown)).boxed().shared();
        probes.retain(|_, (at, _)| at.elapsed() < IDLE_TIMEOUT);
        probes.insert(node.clone(), (at, probe.clone()));
        probe
    }
}

async fn dial(node: Address) -> Presence {
    match TcpStream::connect(node.as_str()).await {
        Ok(mut socket) => {
            _ = socket.shutdown().await;
            _ = socket.read(&mut [0]).await;
            Presence::Running
        }
        Err(error) if error.kind() == ErrorKind::ConnectionRefused => Presence::Ended,
        Err(_) => Presence::Unknown,
    }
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
}
