//! One connection's searches for offsets. One that has not ended outlives its request, and the retry takes it up.
//!
//! So a search of deep history ends however long it takes. And since answers go in order, each search is waited for only
//! once: one for a partition that is down does not hold up the connection again at every retry.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, Weak};

use kafka_protocol::ResponseError;
use tidelog_client::{Admin, Found, Mark, Search};
use tidelog_protocol::timing::{IDLE_TIMEOUT, REQUEST_TIMEOUT};
use tidelog_protocol::wire::{LineagePage, Request, Response};
use tidelog_protocol::{Checkpoint, HashRange, PartitionId, RangeMap, StreamId};
use tokio::time::{Instant, timeout, timeout_at};

use crate::error::Result;
use crate::fetch::readers::OpenReader;
use crate::fetch::starts::{Leeway, SlotStart};
use crate::room::Space;
use crate::session::Session;
use crate::topic::Topic;
use crate::{PATIENCE, lock};

#[derive(Default)]
pub(crate) struct Searches {
    /// Each is closed with its last search.
    searchers: Mutex<BTreeMap<(StreamId, Payer), Weak<Searcher>>>,
    /// With when each was last asked for.
    unfinished: Mutex<BTreeMap<Key, (Begun, Instant)>>,
}

/// A slot keeps one search of each kind.
type Key = (StreamId, u32, Kind);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Earliest,
    End,
    Within,
    /// For what is left of an open transaction.
    FirstKept,
    /// For the first record after a cut or a jump.
    PastTheStart,
}

/// Whose read quota a search counts against.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Payer {
    Caller,
    Node,
}

struct Searcher {
    reader: OpenReader,
    /// What retention had deleted, and when.
    floors: tokio::sync::Mutex<Option<(Option<Arc<LineagePage>>, Instant)>>,
}

struct Begun {
    search: Search,
    mark: Mark,
    at: Instant,
    /// An earlier request began it.
    is_resumed: bool,
    _held: (Arc<Searcher>, Space),
}

impl Searches {
    /// What a client is to be told is at these places, in slots that the topic has.
    pub(super) async fn find(
        &self,
        session: &Session,
        topic: &Topic,
        places: &[(u32, Mark)],
        leeway: Leeway,
    ) -> Result<Vec<Result<Found>>> {
        let (stream, searcher) = (topic.stream.id, self.searcher(session, topic, Payer::Caller)?);
        let mut all = self.find_stored(session, (&searcher, topic), places, leeway).await;
        let stable = places.iter().zip(&mut all).filter(|((_, mark), _)| *mark == Mark::Stable);
        let open = stable.filter(|((slot, _), _)| searcher.reader.had_open_transaction(*slot));
        let open = Vec::from_iter(open.filter_map(|((slot, _), found)| {
            Some(((stream, *slot, Kind::FirstKept), found.as_ref().ok()?.offset, found))
        }));
        // Retention may have deleted the first record of an open transaction. The caller's quota must not hold up that read.
        if !open.is_empty() && !searcher.has_all_its_records(&session.admin, stream).await {
            self.search_on(session, &self.searcher(session, topic, Payer::Node)?, open).await;
        }
        let start = |slot| SlotStart::of(slot, &topic.stream, &searcher.reader);
        let early = places.iter().zip(&mut all).filter_map(|(&(slot, mark), found)| {
            let from = start(slot).search_on_from(mark, *found.as_ref().ok()?, leeway)?;
            Some(((stream, slot, Kind::PastTheStart), from, found))
        });
        self.search_on(session, &searcher, Vec::from_iter(early)).await;
        let answer =
            |(&(slot, mark), found): (_, Result<Found>)| Ok(start(slot).answer(mark, found?, leeway));
        Ok(places.iter().zip(all).map(answer).collect())
    }

    /// What is at these places, deleted or not. Each slot's leader has been heard since the call, and has given its voids if they matter.
    async fn find_stored(
        &self,
        session: &Session,
        (searcher, topic): (&Arc<Searcher>, &Topic),
        places: &[(u32, Mark)],
        leeway: Leeway,
    ) -> Vec<Result<Found>> {
        let (stream, reader) = (topic.stream.id, &searcher.reader);
        // To look for a quiet slot's first record takes a read in every partition before it. So only its end is asked for.
        let floors = match places.iter().any(|(_, mark)| *mark == Mark::Earliest) {
            true => searcher.floors(&session.admin, stream).await,
            false => None,
        };
        let is_known = |slot, mark| {
            let is_whole = |floors| leeway.begins_at_the_first_offset(topic.slots.range(slot), floors);
            mark == Mark::Earliest && floors.as_deref().is_some_and(is_whole)
        };
        let begin = |&(slot, mark): &(u32, Mark)| {
            let sought = if is_known(slot, mark) { Mark::Latest } else { mark };
            self.begin(session, searcher, key(stream, slot, mark), sought)
        };
        let begun: Vec<_> = places.iter().map(begin).collect();
        let (mut all, mut unsure) = (Vec::with_capacity(places.len()), Vec::new());
        for (&(slot, mark), begun) in places.iter().zip(begun) {
            let is_resumed = begun.as_ref().is_ok_and(|it| it.is_resumed);
            let found = async { self.wait_for(key(stream, slot, mark), begun?).await }.await;
            let first = Found { offset: topic.stream.first_offset(), timestamp: None };
            let found = found.map(|found| if is_known(slot, mark) { first } else { found });
            let needs_end = |found: &Found| match mark {
                Mark::Earliest => is_resumed || leeway.needs_voids(found.offset, reader.last_end(slot)),
                _ => is_resumed,
            };
            unsure.extend(found.as_ref().is_ok_and(needs_end).then_some(all.len()));
            all.push(found);
        }
        let earliest = unsure.iter().map(|index| places[*index]).filter(|(_, mark)| *mark == Mark::Earliest);
        earliest.for_each(|(slot, _)| reader.want_voids(slot));
        let end_for = |(slot, mark)| (slot, if mark == Mark::Stable { mark } else { Mark::Latest });
        let ends: Vec<_> = unsure.iter().map(|index| end_for(places[*index])).collect();
        for (index, end) in unsure.into_iter().zip(reader.offsets_within(&ends, PATIENCE).await) {
            all[index] = all[index].clone().and_then(|found| {
                let end = end.ok_or(ResponseError::RequestTimedOut)??;
                match places[index].1 {
                    Mark::Earliest => Ok(found),
                    Mark::Time(_) if found.timestamp.is_some() => Ok(found),
                    Mark::Time(_) if end != found => Err(ResponseError::RequestTimedOut.into()),
                    _ => Ok(end),
                }
            });
        }
        all
    }

    /// Replaces each of these outcomes with the first record that is kept from an offset on, or else the slot's end.
    async fn search_on(
        &self,
        session: &Session,
        searcher: &Arc<Searcher>,
        outcomes: Vec<(Key, u64, &mut Result<Found>)>,
    ) {
        let begin = |(key, from, _): &(Key, u64, _)| self.begin(session, searcher, *key, Mark::Offset(*from));
        for (begun, (key, _, found)) in Vec::from_iter(outcomes.iter().map(begin)).into_iter().zip(outcomes) {
            *found = async { self.wait_for(key, begun?).await }.await;
        }
    }

    /// It never returns.
    pub async fn end_unwanted(&self) -> Infallible {
        loop {
            tokio::time::sleep(IDLE_TIMEOUT).await;
            lock(&self.unfinished).retain(|_, (_, asked_at)| asked_at.elapsed() < IDLE_TIMEOUT);
            lock(&self.searchers).retain(|_, searcher| searcher.strong_count() > 0);
        }
    }

    fn searcher(&self, session: &Session, topic: &Topic, payer: Payer) -> Result<Arc<Searcher>> {
        let mut searchers = lock(&self.searchers);
        if let Some(searcher) = searchers.get(&(topic.stream.id, payer)).and_then(Weak::upgrade) {
            return Ok(searcher);
        }
        let reader = match payer {
            Payer::Caller => session.readers.for_searches(topic)?,
            Payer::Node => session.readers.for_searches_through(&session.nodes_own, topic)?,
        };
        let searcher = Arc::new(Searcher { reader, floors: None.into() });
        searchers.insert((topic.stream.id, payer), Arc::downgrade(&searcher));
        Ok(searcher)
    }

    fn begin(&self, session: &Session, searcher: &Arc<Searcher>, key: Key, mark: Mark) -> Result<Begun> {
        if let Some((begun, _)) = lock(&self.unfinished).remove(&key).filter(|(it, _)| it.mark == mark) {
            return Ok(Begun { is_resumed: true, ..begun });
        }
        let _held = (searcher.clone(), session.readers.room_for_a_search()?);
        Ok(Begun {
            search: searcher.reader.search(key.1, mark),
            mark,
            at: Instant::now(),
            is_resumed: false,
            _held,
        })
    }

    async fn wait_for(&self, key: Key, mut begun: Begun) -> Result<Found> {
        let Ok(found) = timeout_at(begun.at + PATIENCE, begun.search.outcome()).await else {
            lock(&self.unfinished).insert(key, (begun, Instant::now()));
            return Err(ResponseError::RequestTimedOut.into());
        };
        Ok(found?)
    }
}

impl Searcher {
    /// What retention has deleted, as far as this node knows. If it has deleted more since, a fetch finds that out.
    async fn floors(&self, admin: &Admin, stream: StreamId) -> Option<Arc<LineagePage>> {
        let ask = async {
            let mut known = self.floors.lock().await;
            if let Some((floors, _)) = known.as_ref().filter(|(_, at)| at.elapsed() < REQUEST_TIMEOUT) {
                return floors.clone();
            }
            let (from, after) = (Checkpoint::origin(stream, HashRange::ALL), PartitionId(0));
            let floors = match admin.call(Request::Lineage { from, after }).await {
                Ok(Response::Lineage(page)) => Some(LineagePage { partitions: Vec::new(), ..page }.into()),
                _ => None,
            };
            known.insert((floors, Instant::now())).0.clone()
        };
        timeout(PATIENCE, ask).await.ok().flatten()
    }

    async fn has_all_its_records(&self, admin: &Admin, stream: StreamId) -> bool {
        self.floors(admin, stream).await.is_some_and(|it| it.floor == RangeMap::default())
    }
}

fn key(stream: StreamId, slot: u32, mark: Mark) -> Key {
    let kind = match mark {
        Mark::Earliest => Kind::Earliest,
        Mark::Latest | Mark::Stable => Kind::End,
        Mark::Time(_) | Mark::Offset(_) => Kind::Within,
    };
    (stream, slot, kind)
}
