//! Having a client's socket show that it is still open, without any request of the client's.
//!
//! After a cut, a closed socket's kernel still delivers what it was given, and only later the hang-up. But it answers any byte
//! with a reset, where an open socket's acknowledges it.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;

use anyhow::{Result, ensure};
use tidelog_protocol::timing::{IDLE_TIMEOUT, POLL};
use tokio::time::{Instant, sleep};

use crate::arrival::{Answer, Pending, Rest};
use crate::context::Connection;

/// No request of this size has an answer of 64 KiB, so that one's second byte is zero too.
const SMALL_REQUEST_BYTES: usize = 512;
/// A length, and a correlation id that no request has.
const STRAY_ANSWER: [u8; 8] = [0, 0, 0, 4, 0xff, 0xff, 0xff, 0xff];

/// What the socket is given to acknowledge.
#[derive(Clone, Copy)]
pub(crate) enum Bait {
    /// An answer begins with its length, whose first byte is known to be zero.
    StartOfAnswer { request_bytes: usize },
    /// KafkaJS only logs that, and [may crash](crate::clients::kafkajs::stubs) at the other. Other libraries hang up.
    StrayAnswer,
}

/// The same request, but it is begun only once its client has taken the `bait`.
pub(crate) fn once_proved(connection: Arc<Connection>, bait: Bait, pending: Pending) -> Pending {
    let proved: Pending = Box::pin(async move {
        until_taken(&connection).await?;
        pending.await
    });
    let after_a_zero = |pending| after(&[0], Rest::OfThisFrame(pending));
    match bait {
        // Linux acknowledges a second small segment as soon as it is read, but a single one only after 40 ms.
        Bait::StartOfAnswer { request_bytes: ..=SMALL_REQUEST_BYTES } => after_a_zero(after_a_zero(proved)),
        Bait::StartOfAnswer { .. } => after_a_zero(proved),
        Bait::StrayAnswer => after(&STRAY_ANSWER, Rest::InAnotherFrame(proved)),
    }
}

/// Sends these bytes before an answer is made.
fn after(bytes: &'static [u8], rest: Rest) -> Pending {
    Box::pin(async move { Ok(Answer { frame: bytes.into(), context: None, rest: Some(rest) }) })
}

/// For a request that finds out in its turn whether it needs the proof.
pub(crate) fn on_demand<F>(
    connection: Arc<Connection>,
    bait: Bait,
    request: impl FnOnce(Prover) -> F,
) -> Pending
where
    F: Future<Output = Result<Answer>> + Send + 'static,
{
    let is_wanted = Arc::new(AtomicBool::new(false));
    let mut pending: Pending = Box::pin(request(Prover(is_wanted.clone())));
    Box::pin(async move {
        let until_wanted = poll_fn(|cx| match pending.as_mut().poll(cx) {
            Poll::Pending if is_wanted.load(Relaxed) => Poll::Ready(None),
            polled => polled.map(Some),
        });
        match until_wanted.await {
            Some(answer) => answer,
            None => once_proved(connection, bait, pending).await,
        }
    })
}

/// It works only in the future that it was made for, and in no task of that one's.
#[derive(Clone)]
pub(crate) struct Prover(Arc<AtomicBool>);

impl Prover {
    /// Never ends if the client has gone. An answer has only one first byte, so a second call ends at once.
    pub async fn prove(&self) {
        poll_fn(|_| if self.0.swap(true, Relaxed) { Poll::Ready(()) } else { Poll::Pending }).await
    }
}

async fn until_taken(connection: &Connection) -> Result<()> {
    let (socket, began) = (&connection.socket, Instant::now());
    loop {
        let is_taken = socket.is_all_acknowledged();
        ensure!(!socket.has_hung_up(), "the client has given its request up");
        if is_taken {
            return Ok(());
        }
        ensure!(began.elapsed() < IDLE_TIMEOUT, "the client is out of reach");
        sleep(POLL.min(began.elapsed() / 4)).await;
    }
}
