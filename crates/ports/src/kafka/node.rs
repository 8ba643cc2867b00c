//! What the gateway is told of its node.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures_util::future::BoxFuture;
use tidelog_flow::{Census, Meters};
use tidelog_kafka::{Socket, Standing, TooLate};
use tidelog_protocol::timing::{BACKOFF, RECENT, RETRY};
use tidelog_protocol::wire::GREETING_TIME;
use tidelog_protocol::{Brokers, Credential, CredentialId, NameInMap};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::{Condition, Counters, Report, Shell};
use crate::Gate;
use crate::signal::Signal;

/// What the port has done about its node's condition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Door {
    #[default]
    Open,
    /// It takes no connections, since the node's links are sick. The gateway hangs up on the clients that can bear that.
    Closed,
    /// It is dropping every connection, since the node is cut off.
    HangingUp,
    /// It has done so, and takes no new ones.
    Deserted,
    /// The node's loop has ended, and the other nodes have had time to see it go.
    Gone,
}

/// A node, as its gateway's tasks see it.
pub struct KafkaNode {
    shell: Box<dyn Shell>,
    pub(super) report: Arc<Report>,
    pub(super) door: Signal<Door>,
    counters: Counters,
}

impl KafkaNode {
    pub(super) fn new(shell: Box<dyn Shell>, report: Arc<Report>, counters: Counters) -> Self {
        Self { shell, report, door: Signal::default(), counters }
    }

    /// Asks the loop at once. One that does not answer in a few seconds is still opening its folder, or is stuck.
    fn look<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Gate) -> Option<T> + Send + 'static,
    ) -> BoxFuture<'static, Option<T>> {
        let (reply, answer) = oneshot::channel();
        self.shell.look(Box::new(move |gate| drop(reply.send(look(gate)))));
        Box::pin(async { timeout(RECENT, answer).await.ok()?.ok()? })
    }
}

impl Standing for KafkaNode {
    fn brokers(&self) -> BoxFuture<'static, Option<Brokers>> {
        self.look(|gate| gate.node.brokers())
    }

    fn name_in_map(&self, name: String) -> BoxFuture<'static, Option<NameInMap>> {
        self.look(move |gate| Some(gate.node.name_in_map(&name)))
    }

    fn credential(&self, id: CredentialId) -> BoxFuture<'static, Option<Credential>> {
        self.look(move |gate| gate.credential(id))
    }

    fn any_writer(&self) -> BoxFuture<'_, Option<CredentialId>> {
        let find = |Gate { node, .. }: &Gate| {
            node.has_joined()
                .then(|| node.map().credentials().find(|it| it.may_write_somewhere()).map(|it| it.id))
        };
        Box::pin(async move {
            loop {
                match self.look(find).await {
                    Some(found) => return found,
                    None => sleep(RETRY).await,
                }
            }
        })
    }

    fn map_index(&self) -> u64 {
        self.report.map_index.load(Relaxed)
    }

    fn meters_of(&self, id: CredentialId) -> (Arc<Meters>, Instant) {
        (self.counters.quotas.of(id), self.counters.clock_start)
    }

    fn census(&self) -> &Census {
        &self.counters.census
    }

    fn consumer_threads(&self) -> Handle {
        self.shell.consumer_threads()
    }

    fn begin_write(&self) -> Result<Box<dyn Send + Sync>, TooLate> {
        let (writes, now) = (&self.report.writes, Instant::now());
        match writes.begin(now) {
            Some(write) => Ok(Box::new(write)),
            None if !writes.is_only_stopping(now) => Err(TooLate::Stale),
            None if self.door.get() == Door::Gone => Err(TooLate::Ended),
            None => Err(TooLate::Stopping),
        }
    }

    fn has_just_paused(&self) -> bool {
        self.report.writes.has_just_paused(Instant::now())
    }

    fn has_sick_links(&self) -> Arc<AtomicBool> {
        self.report.has_sick_links.clone()
    }

    fn is_cut_off(&self) -> bool {
        self.door.get() == Door::HangingUp
    }

    fn is_stopping(&self) -> bool {
        matches!(self.report.condition.get(), Condition::Stopping | Condition::Ended)
    }

    fn until_stopping(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            self.report.condition.until(|it| matches!(it, Condition::Stopping | Condition::Ended)).await;
        })
    }

    fn until_choked(&self) -> BoxFuture<'_, ()> {
        Box::pin(self.report.choked.notified())
    }

    fn until_port_closed(&self) -> BoxFuture<'_, ()> {
        Box::pin(async { _ = self.door.until(|it| it == Door::Closed).await })
    }

    fn until_peer_lost(&self, after: Instant) -> BoxFuture<'_, Instant> {
        Box::pin(async move {
            self.report.peer_lost_at.until(|at| at > Some(after)).await.expect("it is later than some time")
        })
    }

    fn until_refused<'a>(&'a self, id: CredentialId, socket: &'a dyn Socket) -> BoxFuture<'a, ()> {
        let judge = move |gate: &Gate| {
            // A credential's first connection must not have to wait for the node's next review to be held to its quota.
            gate.node.meters_of(id);
            Some(gate.honours(id))
        };
        Box::pin(async move {
            if !socket.claim(id) {
                return;
            }
            let known_by = Instant::now() + GREETING_TIME;
            loop {
                let revocations = self.report.revocations.get();
                let verdict = self.look(judge).await;
                match verdict {
                    Some(Some(true)) => _ = socket.claim(id),
                    Some(_) => socket.disown(),
                    None => {}
                }
                match verdict {
                    // Its requests are refused already. A client reports such an answer, but after a hang-up may only dial for ever.
                    Some(Some(false)) => return sleep(GREETING_TIME).await,
                    Some(None) if Instant::now() >= known_by => return,
                    Some(None) | None => sleep(BACKOFF).await,
                    Some(Some(true)) => _ = self.report.revocations.until(|it| it != revocations).await,
                }
            }
        })
    }
}
