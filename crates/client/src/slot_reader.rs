//! Reading a topic's slots by their dense offsets, as a gateway does for one of Kafka's consumers.

use std::ops::Range;
use std::task::Poll;
use std::time::Duration;

use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{Now, Stream};

use crate::machine::{self, EndsTicket, Fetch, FetchError, Fetched, Found, Mark, SearchId, Voids};
use crate::reader_memory::Metered;
use crate::{Client, Driver, Error, ReaderMemory};

/// Fetches from the slots of one topic. It reads ahead of each, so give every consumer one of its own.
///
/// Only the offsets that are asked for move it on. So cancelling a call loses nothing, and a fetch can be repeated.
#[derive(Clone, Debug)]
pub struct SlotReader {
    driver: Driver<Metered>,
}

/// A search for a place in a slot. It goes on until it is dropped, whether or not anything waits for it.
#[derive(Debug)]
pub struct Search {
    reader: SlotReader,
    /// Until its outcome has been taken.
    id: Option<SearchId>,
}

impl Client {
    /// A reader of a topic, with connections of its own.
    ///
    /// # Panics
    /// Outside a tokio runtime.
    pub fn slot_reader(&self, topic: &Stream, memory: ReaderMemory) -> Result<SlotReader, Error> {
        let not_a_topic = || Refusal::Invalid(format!("stream `{}` was made without --slots", topic.name));
        let reader =
            machine::SlotReader::new(self.endpoints(), topic, memory.own_bytes).ok_or_else(not_a_topic)?;
        Ok(SlotReader { driver: Driver::spawn(self, Metered::new(reader, memory)) })
    }
}

impl SlotReader {
    /// What each slot has, in the order asked, once any has records or an error, or else after `max_wait`.
    ///
    /// The limits are soft: a slot gives at least some records for as long as `max_bytes` has not been reached.
    pub async fn fetch(
        &self,
        fetches: &[Fetch],
        max_bytes: usize,
        max_wait: Duration,
    ) -> Vec<Result<Fetched, FetchError>> {
        if !max_wait.is_zero() {
            _ = tokio::time::timeout(max_wait, self.wait(fetches)).await;
        }
        self.until(|reader, now| Some(reader.fetch(now.instant, fetches, max_bytes))).await
    }

    /// Waits until any of these slots has records or an error.
    pub async fn wait(&self, fetches: &[Fetch]) {
        self.until(|reader, now| reader.is_ready(now.instant, fetches).then_some(())).await
    }

    /// Waits until the slots that are newly asked for, or at new offsets, have been found and have their first records.
    /// Each is waited for only in its first `patience`, so one that is down does not slow every call.
    /// Says whether any slot then has records or an error.
    pub async fn catch_up(&self, fetches: &[Fetch], patience: Duration) -> bool {
        let all = self.until(|reader, now| reader.is_ready_once_caught_up(now.instant, fetches, patience));
        match tokio::time::timeout(patience, all).await {
            Ok(is_ready) => is_ready,
            Err(_) => self.until(|reader, now| Some(reader.is_ready(now.instant, fetches))).await,
        }
    }

    /// Asks the leaders where these slots end.
    pub fn ask_ends(&self, fetches: &[Fetch]) -> EndsTicket {
        self.driver.with(|it, _| it.reader.ask_ends(fetches))
    }

    /// Waits for their answers, for at most `patience`. A partition that has been silent for that long is not waited
    /// for again, so one that is down does not slow every call.
    pub async fn wait_for_ends(&self, fetches: &[Fetch], ticket: EndsTicket, patience: Duration) {
        let mut left = fetches.iter().peekable();
        let all = self.until(|reader, now| {
            let is_done = |Fetch { slot, .. }: &&Fetch| {
                reader.end(*slot, ticket).is_some() || reader.is_end_overdue(now.instant, *slot, patience)
            };
            while left.next_if(is_done).is_some() {}
            left.peek().is_none().then_some(())
        });
        _ = tokio::time::timeout(patience, all).await;
    }

    /// The ends that have been confirmed since then. Each is after all that had been saved when it was asked for.
    pub fn ends(&self, fetches: &[Fetch], ticket: EndsTicket) -> Vec<Option<u64>> {
        self.driver.peek(|it| fetches.iter().map(|fetch| it.reader.end(fetch.slot, ticket)).collect())
    }

    /// The same for where their first open transactions begin. That is the end of a slot which has none.
    pub fn stable_ends(&self, fetches: &[Fetch], ticket: EndsTicket) -> Vec<Option<u64>> {
        self.driver.peek(|it| fetches.iter().map(|fetch| it.reader.stable_end(fetch.slot, ticket)).collect())
    }

    /// The offset below which `DeleteRecords` had deleted the slot's records, by its leader, when its end was last heard.
    pub fn last_start(&self, slot: u32) -> u64 {
        self.driver.peek(|it| it.reader.last_start(slot))
    }

    /// Where the slot ended when that was last heard, or else zero.
    pub fn last_end(&self, slot: u32) -> u64 {
        self.driver.peek(|it| it.reader.last_end(slot))
    }

    /// Whether the slot had records of an open transaction when its end was last heard.
    pub fn had_open_transaction(&self, slot: u32) -> bool {
        self.driver.peek(|it| it.reader.had_open_transaction(slot))
    }

    /// Has it give the records of open and aborted transactions too, or as at first only committed ones.
    pub fn read_uncommitted(&self, wanted: bool) {
        self.driver.with(|it, _| it.reader.read_uncommitted(wanted));
    }

    /// What is at each of these places. It waits out any outage. A slot's end is one that its leader has just confirmed.
    pub async fn offsets(&self, places: &[(u32, Mark)]) -> Vec<Result<Found, Error>> {
        self.offsets_within(places, Duration::MAX).await.into_iter().flatten().collect()
    }

    /// The same, but only for so long. Those that have been found by then are given, and the others are `None`.
    pub async fn offsets_within(
        &self,
        places: &[(u32, Mark)],
        limit: Duration,
    ) -> Vec<Option<Result<Found, Error>>> {
        let mut searches: Vec<_> = places.iter().map(|&(slot, mark)| self.search(slot, mark)).collect();
        let mut found = Vec::new();
        let in_turn = async {
            for search in &mut searches {
                found.push(Some(search.outcome().await));
            }
        };
        _ = tokio::time::timeout(limit, in_turn).await;
        let rest = &searches[found.len()..];
        self.driver.with(|it, _| found.extend(rest.iter().map(|search| it.reader.take_found(search.id?))));
        found
    }

    /// Begins to look for one place.
    pub fn search(&self, slot: u32, mark: Mark) -> Search {
        Search { reader: self.clone(), id: Some(self.driver.with(|it, _| it.reader.search(slot, mark))) }
    }

    /// The slot offsets from a slot's first record among these native offsets to its last. The search begins at once.
    pub(crate) fn span(
        &self,
        slot: u32,
        offsets: Range<u64>,
    ) -> impl Future<Output = Result<Range<u64>, Error>> + use<> {
        let ids = self.driver.with(|it, _| it.reader.search_span(slot, offsets));
        let [mut first, mut last] = ids.map(|id| Search { reader: self.clone(), id: Some(id) });
        async move { Ok(first.outcome().await?.offset..last.take(machine::SlotReader::take_end).await?) }
    }

    /// Has the next search of this slot learn its [voids](Self::voids) too.
    pub fn want_voids(&self, slot: u32) {
        self.driver.with(|it, _| it.reader.want_voids(slot));
    }

    /// The same for every slot, and only for jumps.
    pub fn want_jumps(&self) {
        self.driver.with(|it, _| it.reader.want_jumps());
    }

    /// The offsets that are known to have nothing to deliver, once such a search has ended.
    pub fn voids(&self, slot: u32) -> Voids {
        self.driver.peek(|it| it.reader.voids(slot))
    }

    async fn until<T>(&self, mut take: impl FnMut(&mut machine::SlotReader, Now) -> Option<T>) -> T {
        let poll =
            |Metered { reader, .. }: &mut Metered, now| take(reader, now).map_or(Poll::Pending, Poll::Ready);
        self.driver.poll(poll, |it, _| it.reader.wants_turn()).await
    }
}

impl Search {
    /// As [`outcome`](Self::outcome), with a native offset below which the slot has only earlier records.
    pub async fn place(mut self) -> Result<(Found, tidelog_protocol::Offset), Error> {
        self.take(machine::SlotReader::take_place).await
    }

    /// The same, with one below which it has only earlier offsets. That is lower if the offset that was looked for has no record.
    pub async fn cut(mut self) -> Result<(Found, tidelog_protocol::Offset), Error> {
        self.take(machine::SlotReader::take_cut).await
    }

    /// What it finds. Cancelling this loses nothing.
    ///
    /// # Panics
    /// If that has been given already.
    pub async fn outcome(&mut self) -> Result<Found, Error> {
        self.take(machine::SlotReader::take_found).await
    }

    async fn take<T>(&mut self, take: fn(&mut machine::SlotReader, SearchId) -> Option<T>) -> T {
        let id = self.id.expect("an outcome is given once");
        let outcome = self.reader.until(|reader, _| take(reader, id)).await;
        self.id = None;
        outcome
    }
}

impl Drop for Search {
    fn drop(&mut self) {
        self.id.into_iter().for_each(|id| self.reader.driver.with(|it, _| it.reader.cancel(id)));
    }
}
