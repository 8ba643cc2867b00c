//! Accepting connections. Nobody is left in the backlog, where a health check would wait behind everyone else.
//!
//! Beyond the limit, a connection is *overflow*: it may make one request, and is told 503 unless that is a health
//! check. When there are too many of those as well, the oldest is closed.

use std::collections::VecDeque;

use axum::Router;
use tidelog_protocol::timing::RETRY;
use tidelog_protocol::wire::{Origin, Port};
use tidelog_security::NodeIdentity;
use tidelog_trail::{Reporter, Trail};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

use super::connection::Connection;
use crate::descriptors::{Purpose, spare_for};

/// A place for each so much of `--memory`. A connection's buffers come to half of it at worst.
const BYTES_PER_PLACE: usize = 128 << 10;
const MAX_OVERFLOW: usize = 256;

/// How many connections there may be.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Places {
    served: usize,
    overflow: usize,
}

impl Places {
    /// HTTP must not take the descriptors or the memory that the node needs.
    pub fn within(descriptors: usize, memory_bytes: usize) -> Self {
        let served = (descriptors / 8).min(memory_bytes / BYTES_PER_PLACE);
        Self { served, overflow: MAX_OVERFLOW.min(served / 2) }
    }

    pub fn descriptors(self) -> usize {
        self.served + self.overflow
    }
}

pub(super) struct Listener {
    pub socket: TcpListener,
    pub places: Places,
    pub identity: Option<NodeIdentity>,
    pub trail: Option<Trail>,
    pub node: crate::NodeHandle,
    pub routes: Router,
    pub overflow_routes: Router,
}

impl Listener {
    pub async fn run(self) {
        let places = crate::places::Places::new(self.places.served, self.identity.is_some());
        tokio::spawn(places.clone().shed_when_overdrawn());
        let mut overflow = VecDeque::<JoinHandle<()>>::new();
        loop {
            let Ok((socket, peer)) = self.socket.accept().await else {
                tokio::time::sleep(RETRY).await;
                continue;
            };
            if spare_for(Purpose::Caller) == 0 {
                continue;
            }
            let (place, lost) =
                (places.has_room() && spare_for(Purpose::Client) > 0).then(|| places.take()).unzip();
            let is_overflow = place.is_none();
            let routes = if is_overflow { &self.overflow_routes } else { &self.routes }.clone();
            let tls = self.identity.as_ref().map(|identity| identity.http_acceptor().into());
            let origin = Origin { port: Port::Http, address: peer.ip() };
            let reporter = self.trail.clone().map(|trail| Reporter { trail, origin });
            let serving = Connection { routes, place, reporter, node: self.node.clone() }.serve(socket, tls);
            let task = tokio::spawn(async move {
                tokio::select! {
                    ending = serving => if let Err(error) = ending {
                        tracing::debug!(%error, "an HTTP connection has failed");
                    },
                    Some(_) = async { Some(lost?.await) } => tracing::debug!("an HTTP connection has had to make way"),
                }
            });
            if is_overflow {
                overflow.retain(|task| !task.is_finished());
                overflow.push_back(task);
            }
            if overflow.len() > self.places.overflow
                && let Some(oldest) = overflow.pop_front()
            {
                oldest.abort();
                // Only then is its descriptor free.
                let _ = oldest.await;
            }
        }
    }
}
