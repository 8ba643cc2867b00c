//! Writing records, with a future for each.

use std::io::{self, Write as _};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tidelog_protocol::{Now, StreamId};
use tokio::sync::{Mutex, MutexGuard, oneshot};
use tokio::task::{consume_budget, unconstrained};
use tracing::subscriber::NoSubscriber;

use crate::dispatcher::{Dispatch, Dispatcher};
use crate::machine::{Pool, ProducerHandle};
use crate::tally::{Tally, Ticket};
use crate::{Client, Driver, Error, Outcome, Reason, Write};

/// Writes resume within this time of there being a majority.
pub(crate) const SETTLING_TIME: Duration = Duration::from_secs(5);

/// Saves records exactly once, and each key's in the order of the calls to [`send`](Self::send).
///
/// It rides out reshards and failures by itself. Call [`finish`](Self::finish) before dropping it: once
/// it and its [`Delivery`]s are gone, records that are still on their way are abandoned. It then logs a warning, or
/// prints one to standard error if the program has no `tracing` subscriber.
///
/// ```no_run
/// # async fn example() -> Result<(), tidelog_client::Error> {
/// use tidelog_client::{Client, Outcome, Write};
///
/// let producer = Client::new("127.0.0.1:7450")?.producer("readings").await?;
/// let first = producer.send(Write::new("van-7", "odometer=48211")).await;
/// let second = producer.send(Write::new("van-7", "odometer=48212")).await;
/// assert!(matches!(first.await, Outcome::Saved { .. }));
/// assert!(matches!(second.await, Outcome::Saved { .. }));
/// # Ok(()) }
/// ```
#[derive(Debug)]
pub struct Producer {
    shared: Arc<Shared>,
    handle: ProducerHandle,
    tally: Tally,
}

#[derive(Debug)]
struct Shared {
    driver: Driver<Dispatcher<Pool<Waiter>>>,
    /// Senders queue here, so that a full buffer is fair to them and each turn wakes only one.
    line: Mutex<()>,
    call_timeout: Duration,
}

/// The outcome of one record, when it comes. Dropping it does not take the record back, and leaves a failure
/// for [`Producer::flush`] to report.
#[derive(Debug)]
pub struct Delivery {
    outcome: oneshot::Receiver<Outcome>,
    ticket: Ticket,
    _connection: Arc<Shared>,
}

impl Client {
    /// A producer with a connection of its own. It fails if there is no such stream.
    ///
    /// While the nodes run an older release it waits, beyond the [call timeout](crate::ClientOptions::call_timeout), so that a
    /// gateway can be deployed before they are upgraded.
    pub async fn producer(&self, stream: &str) -> Result<Producer, Error> {
        Producer::open(Shared::connect(self), stream).await
    }
}

impl Producer {
    async fn open(shared: Arc<Shared>, stream: &str) -> Result<Self, Error> {
        let handle = shared.driver.with(|Dispatcher(pool), _| pool.open(stream));
        let producer = Self { shared, handle, tally: Tally::default() };
        let Shared { driver, call_timeout: waited, .. } = &*producer.shared;
        let resolution = || driver.wait(|Dispatcher(pool), _| pool.resolution(handle));
        loop {
            if let Ok(resolution) = tokio::time::timeout(*waited, resolution()).await {
                resolution?;
                return Ok(producer);
            }
            let trouble = driver.peek(|Dispatcher(pool)| pool.trouble().into());
            if !driver.with(|Dispatcher(pool), _| pool.take_has_met_an_older_node()) {
                return Err(Error::TimedOut { waited: *waited, trouble });
            }
            tracing::warn!(stream, trouble, "the producer waits for the nodes to be upgraded");
        }
    }

    /// Another producer, of any stream, that shares this one's connection and buffer.
    pub async fn sibling(&self, stream: &str) -> Result<Self, Error> {
        Self::open(self.shared.clone(), stream).await
    }

    /// The stream that it writes to. `None` from when that is found to be deleted until its name is found again.
    pub fn stream_id(&self) -> Option<StreamId> {
        self.shared.driver.peek(|Dispatcher(pool)| pool.stream_id(self.handle))
    }

    /// For each of `writes`, whether it would queue behind records whose partition has given no ack for this long.
    pub fn would_be_stuck(&self, writes: &[Write<'_>], wait: Duration) -> Vec<bool> {
        self.shared.driver.with(|Dispatcher(pool), now| {
            writes.iter().map(|write| pool.would_be_stuck(now.instant, self.handle, write, wait)).collect()
        })
    }

    /// Takes a record, waiting only while the buffer is full. Await the [`Delivery`] for its outcome.
    ///
    /// Records go in the order in which these futures are first polled. A deadline counts from when the record
    /// is taken. If this is cancelled, it was not taken.
    pub async fn send(&self, write: Write<'_>) -> Delivery {
        let _first_in_line = self.shared.wait_in_line().await;
        consume_budget().await;
        let submit = |Dispatcher(pool): &mut Dispatcher<_>, now| {
            self.submit(pool, now, write).map_or(Poll::Pending, Poll::Ready)
        };
        self.shared.driver.poll(submit, |Dispatcher(pool), _| pool.wants_turn()).await
    }

    /// Takes records in order, with no other sender's between them, and all in one moment if the buffer has room.
    /// If this is cancelled, the first few may have been taken.
    pub async fn send_all(&self, writes: &[Write<'_>]) -> Vec<Delivery> {
        let mut deliveries = Vec::with_capacity(writes.len());
        self.send_rest(writes, &mut deliveries).await;
        deliveries
    }

    /// The same, for those of `writes` that have none in `deliveries` yet. If this is cancelled, that has all that were taken.
    pub async fn send_rest(&self, writes: &[Write<'_>], deliveries: &mut Vec<Delivery>) {
        let _first_in_line = self.shared.wait_in_line().await;
        while deliveries.len() < writes.len() {
            let submit = |Dispatcher(pool): &mut Dispatcher<_>, now: Now| {
                let taken = deliveries.len();
                deliveries.extend(writes[taken..].iter().map_while(|write| self.submit(pool, now, *write)));
                (deliveries.len() > taken).then_some(())
            };
            self.shared.driver.wait(submit).await;
        }
    }

    fn submit(&self, pool: &mut Pool<Waiter>, now: Now, write: Write<'_>) -> Option<Delivery> {
        if pool.is_full() {
            return None;
        }
        let ((sender, outcome), ticket) = (oneshot::channel(), self.tally.on_sent());
        let taken = pool.submit(now.instant, self.handle, Waiter { sender, ticket: ticket.clone() }, write);
        assert!(taken.is_ok(), "a pool that is not full takes a record");
        if pool.is_stopped() {
            pool.dispatch();
        }
        Some(Delivery { outcome, ticket, _connection: self.shared.clone() })
    }

    /// Waits until every record sent so far has its outcome. Further sends go on meanwhile. Cancelling this
    /// changes nothing.
    ///
    /// # Errors
    /// [`Error::NotSaved`] if any of those records failed, unless its [`Delivery`] has said so, or a flush
    /// that ended before this one began.
    pub async fn flush(&self) -> Result<(), Error> {
        let flush = {
            let _behind_earlier_sends = self.shared.wait_in_line().await;
            self.tally.begin_flush()
        };
        self.shared.driver.poll(|_, _| self.tally.poll_flush(flush), |_, _| false).await
    }

    /// A last [`flush`](Self::flush). If a record was given up while it was in doubt, this also waits up to five seconds
    /// until that can no longer be stored after a later producer's records. It warns if it cannot make sure.
    pub async fn finish(&self) -> Result<(), Error> {
        drop(self.shared.wait_in_line().await);
        let driver = &self.shared.driver;
        driver.poll(|_, _| self.tally.poll_answered(), |_, _| false).await;
        let settled = driver.wait(|Dispatcher(pool), _| pool.is_settled(self.handle).then_some(()));
        if tokio::time::timeout(SETTLING_TIME, settled).await.is_err() {
            warn(
                "a record that was given up is still in doubt, and may yet be stored after a later producer's",
            );
        }
        self.flush().await
    }
}

impl Shared {
    fn connect(client: &Client) -> Arc<Self> {
        let pool = Dispatcher(Pool::new(client.endpoints(), client.options().pool));
        let driver = Driver::spawn_with_ending(client, pool, |Dispatcher(pool)| {
            pool.stop();
            pool.dispatch();
        });
        Arc::new(Self { driver, line: Mutex::new(()), call_timeout: client.options().call_timeout })
    }

    /// Takes a place at the first poll. If tokio could make it yield first, a later caller would get ahead.
    async fn wait_in_line(&self) -> MutexGuard<'_, ()> {
        unconstrained(self.line.lock()).await
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        if !std::thread::panicking() && !self.driver.peek(|Dispatcher(pool)| pool.all_answered()) {
            warn(
                "a producer was dropped before all its records had an outcome, so some may not be stored. Flush it first",
            );
        }
    }
}

/// A first program is the likeliest to need a warning, and the least likely to have a log.
pub(crate) fn warn(warning: &str) {
    if tracing::dispatcher::get_default(|log| log.is::<NoSubscriber>()) {
        _ = writeln!(io::stderr(), "tidelog: warning: {warning}");
    } else {
        tracing::warn!("{warning}");
    }
}

impl Drop for Producer {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.shared.driver.with(|Dispatcher(pool), _| pool.close(self.handle));
        }
    }
}

impl Future for Delivery {
    type Output = Outcome;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Outcome> {
        // Under tokio's budget, a task that awaits thousands of these together would poll them all to get a hundred.
        let outcome = ready!(Pin::new(&mut unconstrained(&mut self.outcome)).poll(cx));
        let outcome = outcome.unwrap_or(Outcome::Unknown(Reason::Stopped));
        if !outcome.is_saved() {
            self.ticket.on_failure_seen();
        }
        Poll::Ready(outcome)
    }
}

impl Drop for Delivery {
    fn drop(&mut self) {
        self.outcome.close();
        if self.outcome.try_recv().is_ok_and(|outcome| !outcome.is_saved()) {
            self.ticket.on_failure_ignored();
        }
    }
}

#[derive(Debug)]
struct Waiter {
    sender: oneshot::Sender<Outcome>,
    ticket: Ticket,
}

impl Dispatch for Pool<Waiter> {
    fn dispatch(&mut self) {
        while let Some((waiter, outcome)) = self.next_outcome() {
            waiter.ticket.on_outcome(&outcome);
            if waiter.sender.send(outcome).is_err_and(|outcome| !outcome.is_saved()) {
                waiter.ticket.on_failure_ignored();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    #[tokio::test]
    async fn one_poll_of_a_task_takes_every_outcome_that_has_come() {
        let client = Client::new("127.0.0.1:1").unwrap();
        let shared = Shared::connect(&client);
        let handle = shared.driver.with(|Dispatcher(pool), _| pool.open("readings"));
        let producer = Producer { shared, handle, tally: Tally::default() };
        // These need no cluster to be refused.
        let key = [0; tidelog_protocol::MAX_KEY_BYTES + 1];
        let mut deliveries = producer.send_all(&[Write::new(&key, ""); 1000]).await;
        producer.flush().await.unwrap_err();

        let mut are_ready =
            |cx: &mut Context<'_>| deliveries.iter_mut().all(|it| Pin::new(it).poll(cx).is_ready());
        assert!(poll_fn(|cx| Poll::Ready(are_ready(cx))).await);
    }

    #[test]
    fn a_record_gets_an_outcome_when_its_producers_runtime_stops() {
        let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (producer, before) = runtime().block_on(async {
            let shared = Shared::connect(&Client::new("127.0.0.1:1").unwrap());
            let handle = shared.driver.with(|Dispatcher(pool), _| pool.open("readings"));
            let producer = Producer { shared, handle, tally: Tally::default() };
            let delivery = producer.send(Write::new("van-7", "")).await;
            (producer, delivery)
        });
        let after = runtime().block_on(producer.send(Write::new("van-7", "")));
        for mut delivery in [before, after] {
            let outcome = Pin::new(&mut delivery).poll(&mut Context::from_waker(std::task::Waker::noop()));
            assert_eq!(outcome, Poll::Ready(Outcome::Refused(Reason::Stopped)));
        }
    }
}
