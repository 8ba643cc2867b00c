//! The readers that serve fetches. Each reads ahead for one connection, in one topic.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::convert::Infallible;
use std::sync::{Mutex, Once};
use std::time::Instant;

use kafka_protocol::ResponseError;
use tidelog_client::{Client, ReaderMemory, SlotReader};
use tidelog_protocol::StreamId;
use tidelog_protocol::timing::IDLE_TIMEOUT;

use crate::error::Result;
use crate::lock;
use crate::room::{Room, Space};
use crate::topic::Topic;

const READ_AHEAD_BYTES: usize = 128 << 20;
/// A new reader gets this share of what is left above half, so a few read far ahead and a thousand still fit.
const SHARE: usize = 16;
const LEAST_BYTES: usize = 64 << 10;
const SPARE_DESCRIPTORS: usize = 32;

static SHORT_OF_DESCRIPTORS: Once = Once::new();

/// Makes one caller's readers.
pub(crate) struct ReaderSupply {
    client: Client,
    /// What readers are meant to hold.
    room: Room,
    /// What they do hold.
    memory: ReaderMemory,
}

/// One connection's.
#[derive(Default)]
pub(crate) struct Readers(Mutex<BTreeMap<StreamId, OpenReader>>);

pub(crate) struct OpenReader {
    pub reader: SlotReader,
    used_at: Instant,
    _space: Space,
}

impl ReaderSupply {
    pub fn new(client: Client) -> Self {
        Self { client, room: Room::of(READ_AHEAD_BYTES), memory: ReaderMemory::shared(READ_AHEAD_BYTES) }
    }

    /// One that is only to look for offsets.
    pub fn for_searches(&self, topic: &Topic) -> Result<OpenReader> {
        self.reader(topic, LEAST_BYTES)
    }

    fn reader(&self, topic: &Topic, bytes: usize) -> Result<OpenReader> {
        // It dials each node that it reads from. Those that there are must be able to.
        if tidelog_client::spare_descriptors() < SPARE_DESCRIPTORS {
            SHORT_OF_DESCRIPTORS.call_once(|| {
                tracing::warn!("Kafka's consumers are being turned away: raise `ulimit -n` or LimitNOFILE");
            });
            return Err(ResponseError::KafkaStorageError.into());
        }
        let space = self.room.try_reserve(bytes).ok_or(ResponseError::KafkaStorageError)?;
        Ok(OpenReader {
            reader: self.client.slot_reader(&topic.stream, self.memory.part(bytes))?,
            used_at: Instant::now(),
            _space: space,
        })
    }
}

impl Readers {
    pub fn of(&self, topic: &Topic, supply: &ReaderSupply) -> Result<SlotReader> {
        let mut readers = lock(&self.0);
        let open = match readers.entry(topic.stream.id) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => {
                let bytes = supply.room.free_bytes().saturating_sub(READ_AHEAD_BYTES / 2) / SHARE;
                place.insert(supply.reader(topic, bytes.max(LEAST_BYTES))?)
            }
        };
        open.used_at = Instant::now();
        Ok(open.reader.clone())
    }

    /// It never returns.
    pub async fn close_unused(&self) -> Infallible {
        loop {
            tokio::time::sleep(IDLE_TIMEOUT).await;
            lock(&self.0).retain(|_, open| open.used_at.elapsed() < IDLE_TIMEOUT);
        }
    }
}
