//! Sending clients away from a node whose links are slow or lossy.
//!
//! A [prompt](super::departures) is not enough: a client may use no other node, or put its question to this one. But one that is
//! hung up on asks another node who leads. It then sends again what it had in flight, so only two kinds are hung up on:
//!
//! - one that can repeat itself without harm, at once.
//! - librdkafka without a producer id, once every write that was begun has been answered. It puts the rest back in their order.

use std::fmt;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidelog_protocol::timing::{IDLE_TIMEOUT, RECENT, RETRY};
use tokio::io::{AsyncBufRead, AsyncWrite, AsyncWriteExt};
use tokio::time::Instant;

use super::news::Prompts;
use super::redials::may_hang_up;
use crate::arrival::Answer;
use crate::clients::table::{Quirk, Software};
use crate::context::Connection;
use crate::lock;
use crate::produce::plain::keeping::unheard;
use crate::produce::plain::moves;
use crate::turns::Turns;

const LONGEST_SETTLING: Duration = RECENT.saturating_mul(2);

/// Why such a connection has ended.
#[derive(Debug)]
pub(crate) struct SentAway;

impl fmt::Display for SentAway {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the node's links are slow or lossy")
    }
}

impl std::error::Error for SentAway {}

/// When a node last hung up for that reason.
#[derive(Default)]
pub(crate) struct HangUps(Mutex<Option<Instant>>);

impl HangUps {
    fn note(&self) {
        *lock(&self.0) = Some(Instant::now());
    }

    /// The client dials again at once, and must have moved before it is greeted.
    pub async fn let_clients_leave(&self) {
        let Some(last) = *lock(&self.0) else { return };
        moves::let_clients_leave(last).await;
    }

    /// Ends when a client of the first kind is to be hung up on. One of the second is only marked.
    pub async fn until_due(&self, connection: &Connection) {
        loop {
            connection.node.until_choked().await;
            let software = *lock(&connection.client.software);
            let mut prompts = lock(&connection.prompts);
            match prompts.may_repeat {
                Some(true) if !prompts.has_written || software.has(Quirk::RetriesUnchanged) => {
                    return self.note();
                }
                Some(false) if software.has(Quirk::WaitsOutAHangUp) => {
                    prompts.choked_at = Some(Instant::now())
                }
                _ => {}
            }
        }
    }

    /// Ends when the node is so sick that it has closed its port, and staying would spare the client no double.
    pub async fn until_free_to_go(&self, connection: &Connection) {
        loop {
            connection.node.until_port_closed().await;
            let software = *lock(&connection.client.software);
            let is_settled = connection.activity.has_answered_all()
                && connection.socket.is_all_acknowledged()
                && may_hang_up(connection);
            let is_free = is_free_to_go(software, &lock(&connection.prompts), is_settled);
            // One that wants no acks sends nothing again, and would go on losing its records here.
            if is_free || connection.redial.wants_no_acks.load(Relaxed) {
                return self.note();
            }
            tokio::time::sleep(RETRY).await;
        }
    }

    /// Hangs up behind the last answer. A close with requests unread would be a reset, which can overtake that.
    pub async fn after_answers(
        &self,
        mut input: impl AsyncBufRead + Unpin,
        mut output: impl AsyncWrite + Unpin,
    ) {
        self.note();
        let closing = async {
            output.shutdown().await?;
            tokio::io::copy_buf(&mut input, &mut tokio::io::sink()).await
        };
        _ = tokio::time::timeout(IDLE_TIMEOUT, closing).await;
        // Behind a narrow link, the client has only now heard of it.
        self.note();
    }
}

/// A client `is_settled` once it has had every answer, and so has nothing to send again.
fn is_free_to_go(software: Software, prompts: &Prompts, is_settled: bool) -> bool {
    // Another library would move all the same, and overtake the batches that it has here.
    let gains_by_staying =
        prompts.has_written && prompts.may_repeat == Some(false) && software.has(Quirk::WaitsOutAHangUp);
    is_settled || !gains_by_staying
}

/// Whether the connection has lately been marked, and is fit to be settled. It says so only once.
pub(crate) fn take_mark(connection: &Connection) -> bool {
    let is_marked = lock(&connection.prompts).choked_at.is_some_and(|at| at.elapsed() < RECENT);
    is_marked && may_hang_up(connection) && lock(&connection.prompts).choked_at.take().is_some()
}

/// Waits for the answers to all its requests, and says whether it can then be hung up on.
pub(crate) async fn settle(connection: &Connection, turns: &Turns) -> bool {
    let (tell, mut answered) = tokio::sync::oneshot::channel();
    connection.activity.on_request();
    turns.push(Box::pin(async {
        _ = tell.send(());
        Ok(Answer::new(Vec::new(), None))
    }));
    let (began, mut is_settled) = (Instant::now(), false);
    // Once a batch has timed out, those behind it wait for its retry, so the connection must be read again.
    while !is_settled && may_hang_up(connection) && began.elapsed() < LONGEST_SETTLING {
        is_settled =
            unheard(&connection.plain.keeper, tokio::time::timeout(RETRY, &mut answered)).await.is_ok();
    }
    is_settled && may_hang_up(connection)
}

#[cfg(test)]
mod tests {
    use super::Software::*;
    use super::*;

    fn kept(may_repeat: Option<bool>, has_written: bool, is_settled: bool) -> Vec<Software> {
        let mut prompts = Prompts::default();
        (prompts.may_repeat, prompts.has_written) = (may_repeat, has_written);
        let libraries = [Librdkafka, Java, Franz, Sarama, KafkaJs, Other];
        libraries.into_iter().filter(|it| !is_free_to_go(*it, &prompts, is_settled)).collect()
    }

    #[test]
    fn only_librdkafka_without_an_id_stays_at_a_closed_port_and_only_for_its_answers() {
        assert_eq!(kept(Some(false), true, false), [Librdkafka]);
        assert_eq!(kept(Some(false), true, true), []);
        assert_eq!(kept(Some(true), true, false), [], "idempotent producers");
        assert_eq!(
            [None, Some(true)].map(|it| kept(it, false, false)),
            [[], []],
            "clients that only ask or read"
        );
    }
}
