//! Many producers and very many records, with no future for each.

use std::task::Poll;

use tidelog_protocol::Now;

use crate::machine::{Full, Pool, PoolStats, ProducerHandle};
use crate::producer::SETTLING_TIME;
use crate::{Client, Driver, Error, Outcome, Write};

/// Producers that share a connection, and one queue of outcomes for them all.
///
/// Each record carries a token of the caller's choosing, which comes back with its outcome. This is the
/// cheapest way to write. [`Producer`](crate::Producer) is the simplest.
///
/// Outcomes that nobody has taken fill the buffer too, so take them while submitting. Dropping the last clone
/// abandons the records that have no outcome, so call [`flush`](Self::flush) first.
///
/// ```no_run
/// # async fn example() -> Result<(), tidelog_client::Error> {
/// use tidelog_client::{Client, Write};
///
/// let pool = Client::new("127.0.0.1:7450")?.pool::<usize>();
/// let gateway = pool.open("readings");
/// let vans = ["van-1", "van-2", "van-3"];
/// pool.submit(vans.iter().enumerate().map(|(n, van)| (gateway, n, Write::new(van, "moving")))).await;
///
/// let mut outcomes = Vec::new();
/// while outcomes.len() < vans.len() {
///     pool.outcomes(&mut outcomes).await;
/// }
/// # Ok(()) }
/// ```
#[derive(Debug)]
pub struct ProducerPool<T = u64> {
    driver: Driver<Pool<T>>,
}

impl Client {
    /// A new pool of producers, with a connection of its own.
    ///
    /// # Panics
    /// Outside a tokio runtime.
    pub fn pool<T: Send + 'static>(&self) -> ProducerPool<T> {
        let pool = Pool::new(self.endpoints(), self.options().pool);
        ProducerPool { driver: Driver::spawn_with_ending(self, pool, Pool::stop) }
    }
}

impl<T> ProducerPool<T> {
    /// Starts a producer on the stream with this name. It can be given records at once.
    pub fn open(&self, stream: &str) -> ProducerHandle {
        self.driver.with(|pool, _| pool.open(stream))
    }

    /// Waits, for as long as it takes, until the producer has found its stream or that there is none.
    pub async fn ready(&self, producer: ProducerHandle) -> Result<(), Error> {
        Ok(self.driver.wait(|pool, _| pool.resolution(producer)).await?)
    }

    /// Submits the records in order, waiting whenever the buffer is full. If this is cancelled, exactly
    /// those that it has drawn from the iterator are submitted.
    pub async fn submit<'a>(&self, records: impl IntoIterator<Item = (ProducerHandle, T, Write<'a>)>) {
        let mut records = records.into_iter();
        let mut fill = |pool: &mut Pool<T>, now| {
            while !pool.is_full() {
                let Some((producer, token, write)) = records.next() else { return true };
                let taken = pool.submit(now, producer, token, write);
                debug_assert!(taken.is_ok());
            }
            false
        };
        while !self.wait(|pool, now| (!pool.is_full()).then(|| fill(pool, now.instant))).await {}
    }

    /// Submits one record, unless the buffer is full.
    pub fn try_submit(&self, producer: ProducerHandle, token: T, write: Write<'_>) -> Result<(), Full<T>> {
        self.driver.with(|pool, now| pool.submit(now.instant, producer, token, write))
    }

    /// Waits for at least one outcome, and appends all there are to `outcomes`. Cancelling loses none.
    pub async fn outcomes(&self, outcomes: &mut Vec<(T, Outcome)>) {
        let take_all = |pool: &mut Pool<T>, _| {
            outcomes.push(pool.next_outcome()?);
            outcomes.extend(std::iter::from_fn(|| pool.next_outcome()));
            Some(())
        };
        self.wait(take_all).await;
    }

    async fn wait<U>(&self, mut take: impl FnMut(&mut Pool<T>, Now) -> Option<U>) -> U {
        let poll = |pool: &mut Pool<T>, now| take(pool, now).map_or(Poll::Pending, Poll::Ready);
        self.driver.poll(poll, |pool, _| pool.wants_turn()).await
    }

    /// Waits until every record has an outcome, taken or not.
    pub async fn flush(&self) {
        self.driver.wait(|pool, _| pool.all_answered().then_some(())).await;
    }

    /// After a flush, waits up to five seconds until the producer [is settled](Pool::is_settled), and says whether it is.
    /// If not, one of its records may yet be stored after those of a later producer.
    pub async fn settle(&self, producer: ProducerHandle) -> bool {
        let settled = self.driver.wait(|pool, _| pool.is_settled(producer).then_some(()));
        tokio::time::timeout(SETTLING_TIME, settled).await.is_ok()
    }

    /// See [`Pool::reset`].
    pub fn reset(&self, producer: ProducerHandle) {
        self.driver.with(|pool, _| pool.reset(producer));
    }

    /// See [`Pool::close`].
    pub fn close(&self, producer: ProducerHandle) {
        self.driver.with(|pool, _| pool.close(producer));
    }

    /// What has happened so far.
    pub fn stats(&self) -> PoolStats {
        self.driver.peek(Pool::stats)
    }

    /// The last thing that went wrong with the connection, in words for a person.
    pub fn trouble(&self) -> String {
        self.driver.peek(|pool| pool.trouble().into())
    }
}

impl<T> Clone for ProducerPool<T> {
    fn clone(&self) -> Self {
        Self { driver: self.driver.clone() }
    }
}
