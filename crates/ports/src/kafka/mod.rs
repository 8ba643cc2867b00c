//! The Kafka port, apart from its sockets. The node's loop keeps a [`Port`] up to date, and the gateway's tasks read that as a [`KafkaNode`].

mod choking;
mod listening;
mod node;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use tidelog_flow::{Census, Quotas};
use tidelog_node::Node;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::Instant;

use self::choking::Choking;
pub use self::listening::{LINGER, Listener, listen};
pub use self::node::KafkaNode;
use crate::signal::Signal;
use crate::{Gate, Writes};

/// A question for the node, which its loop answers between two turns.
pub type Look = Box<dyn FnOnce(&Gate) + Send>;

/// What runs a node: the server, or the simulator.
pub trait Shell: Send + Sync {
    /// Has the node's loop run `look`, or drop it if the loop ends first.
    fn look(&self, look: Look);

    /// Where consumers are served, apart from the producers.
    fn consumer_threads(&self) -> Handle;
}

/// What the gateway counts together with its node.
#[derive(Clone, Debug)]
pub struct Counters {
    /// Each credential's meters.
    pub quotas: Quotas,
    /// When the node's clock, by which those go, began.
    pub clock_start: Instant,
    /// The busiest clients.
    pub census: Census,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Condition {
    #[default]
    Sound,
    /// It is isolated by links that are sick, and not cut.
    Limping,
    Isolated,
    Stopping,
    /// Its loop has ended, and the process is about to.
    Ended,
}

/// How the node was at the end of its last turn.
#[derive(Debug, Default)]
struct Report {
    condition: Signal<Condition>,
    has_sick_links: Arc<AtomicBool>,
    choked: Notify,
    /// When it last found a peer down.
    peer_lost_at: Signal<Option<Instant>>,
    map_index: AtomicU64,
    /// The map's count.
    revocations: Signal<u64>,
    writes: Writes,
}

/// The loop's hold on the port. Dropping it says that the loop has ended.
#[derive(Debug)]
pub struct Port {
    report: Arc<Report>,
    choking: Choking,
    peers_lost: u64,
}

impl Port {
    /// The port of a node that is starting, and what its gateway sees of that node.
    pub fn new(shell: impl Shell + 'static, counters: Counters) -> (Self, Arc<KafkaNode>) {
        let port = Self { report: Arc::default(), choking: Choking::default(), peers_lost: 0 };
        let node = KafkaNode::new(Box::new(shell), port.report.clone(), counters);
        (port, Arc::new(node))
    }

    /// Call this after each of the node's turns.
    pub fn follow(&mut self, now: Instant, node: &Node, is_stopping: bool) {
        let (report, map) = (&*self.report, node.map());
        report.writes.on_turn(now);
        report.condition.set(match (is_stopping, node.is_isolated()) {
            (true, _) => Condition::Stopping,
            (_, true) if node.is_limping() => Condition::Limping,
            (_, true) => Condition::Isolated,
            _ => Condition::Sound,
        });
        // Every connection's thread reads these, so they are not written for nothing.
        let are_links_sick = node.has_sick_links();
        if report.has_sick_links.load(Relaxed) != are_links_sick {
            report.has_sick_links.store(are_links_sick, Relaxed);
        }
        if report.map_index.load(Relaxed) != map.index() {
            report.map_index.store(map.index(), Relaxed);
        }
        if std::mem::replace(&mut self.peers_lost, node.peers_lost()) != self.peers_lost {
            report.peer_lost_at.set(Some(now));
        }
        if self.choking.on_turn(now, node.is_choked() && !is_stopping) {
            tracing::warn!("this node's links are slow or lossy, so it sends Kafka's clients to other nodes");
            report.choked.notify_waiters();
        }
        report.revocations.set(map.revocations());
    }

    /// Lets no more writes begin, and says whether all have ended.
    /// Unless it `is_late`, it first goes on for as long as the node cannot end anyway.
    pub(crate) fn drain(&self, is_late: bool) -> bool {
        if is_late { self.report.writes.drain() } else { self.report.writes.wind_down() }
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        self.report.condition.set(Condition::Ended);
    }
}
