//! When the Kafka port takes connections, and when it drops them.
//!
//! A connection is never accepted only to be closed, since a client may take that for a wrong setting and fail its
//! records. So a full node leaves newcomers in the backlog, and one that is cut off closes the port.
//! One that is stopping answers the writes that it has begun, and closes the port only once the others no longer name it: see [`LINGER`].

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use tidelog_protocol::timing::{BACKOFF, POLL, RETRY};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::node::Door;
use super::{Condition, KafkaNode};
use crate::signal::Signal;

/// How long the other nodes may take to see that a node's links have closed.
const STILL_NAMED_FOR: Duration = RETRY;
/// How long Kafka's connections stay open after the node's own have closed. A client that is hung up on at once
/// asks another node who leads. If that has yet to see this one go, the client may not ask again for a second.
/// Then the port closes, and the refusals that were held have a moment to leave.
pub const LINGER: Duration = STILL_NAMED_FOR.saturating_add(POLL.saturating_mul(3));

/// An open port. Dropping it closes that, and leaves its connections open.
pub trait Listener {
    /// Waits for a client, and gives what serves it. Cancelling this loses none.
    fn accept(&mut self) -> impl Future<Output = BoxFuture<'static, ()>> + Send;
}

/// Serves the port's clients until the node has ended.
pub async fn listen<L: Listener>(node: Arc<KafkaNode>, mut listener: L, reopen: impl Fn() -> io::Result<L>) {
    let (mut tasks, condition) = (JoinSet::new(), &node.report.condition);
    loop {
        tokio::select! {
            biased;
            () = until_unfit(condition) => {}
            () = accept(listener, &mut tasks) => {}
        }
        // The port has gone first, so that no client comes straight back.
        match condition.get() {
            // The process is about to end, and its last line must say why.
            Condition::Ended => {
                node.door.set(Door::Gone);
                return tasks.detach_all();
            }
            Condition::Isolated => {}
            _ => node.door.set(Door::Closed),
        }
        tracing::info!("closed the Kafka port");
        let is_clear = |it| matches!(it, Condition::Sound | Condition::Isolated | Condition::Ended);
        if condition.until(is_clear).await == Condition::Isolated {
            node.door.set(Door::HangingUp);
            tasks.shutdown().await;
            node.door.set(Door::Deserted);
            tracing::info!("hung up on all of Kafka's clients");
        }
        listener = loop {
            if condition.until(|it| matches!(it, Condition::Sound | Condition::Ended)).await
                == Condition::Ended
            {
                return;
            }
            match reopen() {
                Ok(listener) => break listener,
                Err(error) => tracing::warn!(%error, "cannot reopen the Kafka port"),
            }
            sleep(BACKOFF).await;
        };
        node.door.set(Door::Open);
        tracing::info!("reopened the Kafka port");
    }
}

/// Links that are reset come back in a moment, and that is no reason to drop every client.
///
/// The others name a stopping node until they have seen it end. A client could use up its retries on a port that closed sooner.
async fn until_unfit(condition: &Signal<Condition>) {
    let is_unfit = |it| matches!(it, Condition::Limping | Condition::Isolated);
    while condition.until(|it| is_unfit(it) || it == Condition::Ended).await != Condition::Ended {
        if timeout(BACKOFF, condition.until(|it| !is_unfit(it))).await.is_err() {
            return;
        }
    }
    sleep(STILL_NAMED_FOR).await;
}

async fn accept(mut listener: impl Listener, tasks: &mut JoinSet<()>) {
    loop {
        tokio::select! {
            biased;
            Some(_) = tasks.join_next() => {}
            serving = listener.accept() => drop(tasks.spawn(serving)),
        }
    }
}
