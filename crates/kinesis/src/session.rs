//! One caller's connections, which all of that caller's requests share.

use std::borrow::Borrow;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tidelog_client::{Admin, Client, Producer, ProducersByStream, Shares};
use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::wire::{End, Kin};
use tidelog_protocol::{Located, PartitionId, Stream, StreamId};
use tokio::time::Instant;

use crate::calls::Calls;
use crate::committed::Screens;
use crate::error::Result;
use crate::log_search::LogSearches;
use crate::pages::Pages;
use crate::quota::Backlog;
use crate::room::{NodeRoom, Room};
use crate::unconfirmed::Unconfirmed;

/// Their requests fit a caller's room even as base64, and they leave some of the producers' buffer for the records of
/// requests that have ended.
const WRITING_BYTES: usize = 20 << 20;
/// One stream's aggregates have about half of this.
const UNPACKING_BYTES: usize = 32 << 20;
pub(crate) const BUFFER_BYTES: usize = 32 << 20;
/// A reshard is nearly always in the map by so long after its parents have named its children.
const PUBLISHING_TIME: Duration = Duration::from_millis(200);

pub(crate) struct Session {
    pub admin: Admin,
    /// It asks only this node, so it may ask what an older one could not read.
    pub own_node: Admin,
    /// Held while all streams, or all of one's shards, are in memory for a short answer.
    pub whole_listing: tokio::sync::Mutex<()>,
    pub pages: Pages,
    pub screens: Screens,
    pub calls: Calls,
    pub unconfirmed: Unconfirmed,
    pub refusals: Mutex<crate::late::Refusals>,
    pub log_searches: LogSearches,
    pub requests: Room,
    /// The records that are on their way, by stream.
    pub writing: Arc<Shares<(StreamId, Lane)>>,
    pub unpacking: Arc<Shares<StreamId>>,
    pub backlog: Backlog,
    pub answers: Room,
    pub subscriptions: Room,
    writers: ProducersByStream<Writer>,
}

/// Each has a share of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lane {
    Small,
    Large,
    /// For the records whose shards are not stuck, while those of one that is have filled their request's lane.
    Passing,
}

/// One for each stream, so that concurrent requests travel in the same batches.
pub(crate) struct Writer {
    pub producer: Producer,
    /// The stream as it was last heard of, and when.
    stream: Mutex<Option<(Arc<Stream>, Instant)>>,
}

impl Session {
    pub fn new(client: Client, rooms: &[NodeRoom; 3]) -> Self {
        let [requests, answers, subscriptions] = rooms.each_ref().map(NodeRoom::for_caller);
        Self {
            admin: client.admin(),
            own_node: client.clone().pinned().admin(),
            whole_listing: Default::default(),
            unconfirmed: Unconfirmed::default(),
            refusals: Mutex::default(),
            pages: Pages::new(&client),
            screens: Screens::new(client.clone()),
            calls: Calls::default(),
            log_searches: LogSearches::new(client.admin()),
            requests,
            writing: Shares::of(WRITING_BYTES),
            unpacking: Shares::of(UNPACKING_BYTES),
            backlog: Backlog::default(),
            answers,
            subscriptions,
            writers: client.into(),
        }
    }

    /// A partition, even if the metadata group has yet to publish the reshard that has opened it.
    pub async fn locate(&self, stream: &str, id: PartitionId) -> Result<Located> {
        let through_its_parent = async {
            loop {
                tokio::time::sleep(PUBLISHING_TIME).await;
                if let Ok(Some((_, Kin::ChildOf(parent)))) = self.own_node.kin(stream, id).await
                    && let Ok(End::Sealed(succession)) = self.admin.end_of(parent).await
                    && let Some(child) = succession.children.into_iter().find(|it| it.partition.id == id)
                {
                    return child;
                }
            }
        };
        tokio::select! {
            biased;
            located = self.admin.partition(stream, id) => Ok(located?),
            located = Box::pin(through_its_parent) => Ok(located),
        }
    }

    /// Whoever has changed a stream may write to it at once.
    pub fn on_stream_changed(&self, stream: &str) {
        if let Some(writer) = self.writers.get(stream) {
            *lock(&writer.stream) = None;
        }
    }

    pub async fn writer(&self, stream: &str) -> Result<Arc<Writer>> {
        Ok(self.writers.get_or_open(stream).await?)
    }
}

impl From<Producer> for Writer {
    fn from(producer: Producer) -> Self {
        Self { producer, stream: Mutex::default() }
    }
}

impl Borrow<Producer> for Writer {
    fn borrow(&self) -> &Producer {
        &self.producer
    }
}

impl Writer {
    /// The stream that the producer writes to, as it was within the last second. If the producer's has been deleted,
    /// it is the one that has the name now.
    pub async fn stream(&self, name: &str, admin: &Admin) -> Result<Arc<Stream>> {
        let is_ours = |stream: &Stream| Some(stream.id) == self.producer.stream_id();
        let known = lock(&self.stream).clone();
        if let Some((stream, _)) =
            known.filter(|(stream, at)| is_ours(stream) && at.elapsed() < REQUEST_TIMEOUT)
        {
            return Ok(stream);
        }
        let stream = match admin.stream(name).await? {
            stream if is_ours(&stream) => Arc::new(stream),
            _ => Arc::new(admin.stream_afresh(name).await?),
        };
        *lock(&self.stream) = Some((stream.clone(), Instant::now()));
        Ok(stream)
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
