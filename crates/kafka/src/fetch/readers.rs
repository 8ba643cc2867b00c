//! The readers that serve fetches. Each reads ahead for one connection, in one topic.
//!
//! They take memory and descriptors even when idle. If there are more consumers than fit, they take turns: the oldest
//! reader is closed, and its consumer gets a new one once it has left the room to others for a moment.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::ops::Deref;
use std::sync::{Arc, Mutex, MutexGuard, Once, Weak};

use kafka_protocol::ResponseError;
use tidelog_client::{Client, ReaderMemory, SlotReader};
use tidelog_protocol::timing::{IDLE_TIMEOUT, RECENT, REQUEST_TIMEOUT};
use tidelog_protocol::{FastMap, StreamId};
use tokio::time::Instant;

use crate::error::Result;
use crate::lock;
use crate::room::{Room, Space};
use crate::topic::Topic;

/// What any reader may read ahead, and what it takes with that.
const LEAST_BYTES: usize = 32 << 10;
const READER_BYTES: usize = 48 << 10;
/// What it takes for each slot that it has been asked for, and for each that its topic has.
const CURSOR_BYTES: usize = 700;
const SLOT_BYTES: usize = 32;
/// A new reader may also read ahead this share of what is left for that. So a few read far ahead.
const SHARE: usize = 16;
const SPARE_DESCRIPTORS: usize = 32;
/// A reader is left alone for this long, which is enough to find its places and give some records.
const TURN: std::time::Duration = RECENT;
/// Then its topic gets none for this long, which is enough for the consumer that wanted the room to ask again.
const REST: std::time::Duration = REQUEST_TIMEOUT;

static WARNING: Once = Once::new();

/// What all of a node's readers share.
pub(crate) struct ReaderRooms {
    readers: Room,
    searches: Room,
    /// A part of that.
    positions: Room,
    /// What they are meant to read ahead, beyond the least.
    read_ahead: Room,
    /// What they do hold.
    memory: ReaderMemory,
    turns: Turns,
}

/// Readers and when they were opened, the oldest first.
#[derive(Default)]
struct Turns(Mutex<VecDeque<(Instant, Weak<Place>)>>);

/// Makes one caller's readers.
pub(crate) struct ReaderSupply {
    client: Client,
    rooms: Arc<ReaderRooms>,
    /// Most of the node's. A caller that wants more takes it from its own readers.
    readers: Room,
    turns: Turns,
    searches: Room,
}

/// One connection's.
#[derive(Default)]
pub(crate) struct Readers(Mutex<BTreeMap<StreamId, LastTurn>>);

struct LastTurn {
    place: Arc<Place>,
    began_at: Instant,
    asked_for_at: Instant,
    /// When a fetch first found it to be over.
    ended_at: Option<Instant>,
}

/// It is emptied when the reader's turn is over. A fetch that is under way keeps the reader until it ends.
type Place = Mutex<Option<Arc<OpenReader>>>;

pub(crate) struct OpenReader {
    reader: SlotReader,
    /// Which slots have been paid for, and with what.
    paid: Mutex<(Vec<bool>, Vec<Space>)>,
    served: Mutex<Served>,
}

/// An answer has room for only so much, and for only one record that is over its limits. So topics take turns to be first in
/// it, and so do a topic's slots.
#[derive(Default)]
pub(crate) struct Served {
    /// When the first of its slots that had records was last given some.
    pub at: Option<Instant>,
    /// When each slot was.
    pub slots: FastMap<u32, Instant>,
    /// A fetch has since waited beyond its time for records that the leaders said were there, and got none.
    pub has_waited_in_vain: bool,
    /// The last fetch asked for the records of open and aborted transactions too.
    pub reads_uncommitted: bool,
}

impl ReaderRooms {
    pub fn of_node(memory_bytes: usize) -> Self {
        let [readers, searches, read_ahead] = [4, 16, 8].map(|part| Room::of(memory_bytes / part));
        Self {
            readers,
            positions: searches.part(searches.bytes() / 4),
            searches,
            read_ahead,
            memory: ReaderMemory::shared(memory_bytes / 4),
            turns: Turns::default(),
        }
    }
}

impl Turns {
    fn begin(&self, place: &Arc<Place>) {
        let mut open = lock(&self.0);
        if open.len() == open.capacity() {
            open.retain(|(_, place)| place.strong_count() > 0);
        }
        open.push_back((Instant::now(), Arc::downgrade(place)));
    }

    /// Closes the oldest reader, if it has had its turn. The error is one that consumers retry.
    fn end_oldest(&self) -> Result<()> {
        WARNING.call_once(|| {
            tracing::warn!(
                "Kafka's consumers are taking turns: raise --memory, and `ulimit -n` or LimitNOFILE"
            );
        });
        let oldest = lock(&self.0).pop_front_if(|(opened_at, _)| opened_at.elapsed() >= TURN);
        let (_, place) = oldest.ok_or(ResponseError::KafkaStorageError)?;
        // One that is in use frees its room in a moment, and to close more meanwhile would be too many.
        let closed = place.upgrade().and_then(|place| lock(&place).take());
        if closed.is_some_and(|reader| Arc::into_inner(reader).is_none() || !has_descriptors()) {
            return Err(ResponseError::KafkaStorageError.into());
        }
        Ok(())
    }
}

/// A reader dials each node that it reads from. Those that there are must be able to.
fn has_descriptors() -> bool {
    tidelog_client::spare_descriptors() >= SPARE_DESCRIPTORS
}

impl ReaderSupply {
    pub fn new(client: Client, rooms: Arc<ReaderRooms>) -> Self {
        let readers = rooms.readers.part(rooms.readers.bytes() / 8 * 7);
        Self {
            client,
            readers,
            turns: Turns::default(),
            searches: rooms.searches.part(rooms.searches.bytes() / 2),
            rooms,
        }
    }

    /// One that is only to look for offsets. These have room of their own.
    pub fn for_searches(&self, topic: &Topic) -> Result<OpenReader> {
        self.for_searches_through(&self.client, topic)
    }

    /// The same, with another client's rights and quota.
    pub fn for_searches_through(&self, client: &Client, topic: &Topic) -> Result<OpenReader> {
        self.find_descriptors()?;
        let space = self.searches.try_reserve(bytes_of(topic));
        self.reader((client, topic), 0, vec![space.ok_or(ResponseError::KafkaStorageError)?])
    }

    pub fn room_for_positions(&self) -> &Room {
        &self.rooms.positions
    }

    pub fn room_for_a_search(&self) -> Result<Space> {
        Ok(self.searches.try_reserve(CURSOR_BYTES).ok_or(ResponseError::KafkaStorageError)?)
    }

    fn for_fetches(&self, topic: &Topic) -> Result<OpenReader> {
        self.find_descriptors()?;
        let (space, read_ahead) = (self.reserve(bytes_of(topic))?, &self.rooms.read_ahead);
        let bytes = read_ahead.free_bytes() / SHARE;
        match read_ahead.try_reserve(bytes) {
            Some(more) => self.reader((&self.client, topic), bytes, vec![space, more]),
            None => self.reader((&self.client, topic), 0, vec![space]),
        }
    }

    fn find_descriptors(&self) -> Result<()> {
        while !has_descriptors() {
            self.rooms.turns.end_oldest()?;
        }
        Ok(())
    }

    fn reserve(&self, bytes: usize) -> Result<Space> {
        loop {
            match self.readers.try_reserve(bytes) {
                Some(space) => return Ok(space),
                None if self.rooms.readers.free_bytes() >= bytes => self.turns.end_oldest()?,
                None => self.rooms.turns.end_oldest()?,
            }
        }
    }

    fn reader(
        &self,
        (client, topic): (&Client, &Topic),
        more_bytes: usize,
        spaces: Vec<Space>,
    ) -> Result<OpenReader> {
        Ok(OpenReader {
            reader: client.slot_reader(&topic.stream, self.rooms.memory.part(LEAST_BYTES + more_bytes))?,
            paid: Mutex::new((vec![false; topic.slots.count() as usize], spaces)),
            served: Mutex::default(),
        })
    }
}

fn bytes_of(topic: &Topic) -> usize {
    READER_BYTES + topic.slots.count() as usize * SLOT_BYTES
}

impl Readers {
    /// The reader for a fetch of these `slots`, some of which the topic may not have.
    pub fn of(
        &self,
        topic: &Topic,
        slots: impl Iterator<Item = usize> + Clone,
        supply: &ReaderSupply,
    ) -> Result<Arc<OpenReader>> {
        let known = lock(&self.0).get_mut(&topic.stream.id).map_or(Ok(None), LastTurn::reader)?;
        let is_new = known.is_none();
        let open = known.map_or_else(|| supply.for_fetches(topic).map(Arc::new), Ok)?;
        open.pay_for(slots, supply)?;
        if is_new {
            let place = Arc::new(Mutex::new(Some(open.clone())));
            [&supply.turns, &supply.rooms.turns].into_iter().for_each(|turns| turns.begin(&place));
            let now = Instant::now();
            lock(&self.0).insert(
                topic.stream.id,
                LastTurn { place, began_at: now, asked_for_at: now, ended_at: None },
            );
        }
        Ok(open)
    }

    /// When the topic last got a reader. A fetch asks first for those that have waited longest.
    pub fn last_turn(&self, topic: &Topic) -> Option<Instant> {
        lock(&self.0).get(&topic.stream.id).map(|turn| turn.began_at)
    }

    /// It never returns.
    pub async fn close_unused(&self) -> Infallible {
        loop {
            tokio::time::sleep(IDLE_TIMEOUT).await;
            lock(&self.0).retain(|_, turn| turn.asked_for_at.elapsed() < IDLE_TIMEOUT);
        }
    }
}

impl LastTurn {
    /// `None` if it is over, and the next may begin.
    fn reader(&mut self) -> Result<Option<Arc<OpenReader>>> {
        self.asked_for_at = Instant::now();
        let reader = lock(&self.place).clone();
        if reader.is_none() && self.ended_at.get_or_insert(self.asked_for_at).elapsed() < REST {
            return Err(ResponseError::KafkaStorageError.into());
        }
        Ok(reader)
    }
}

impl OpenReader {
    pub fn served(&self) -> MutexGuard<'_, Served> {
        lock(&self.served)
    }

    fn pay_for(&self, slots: impl Iterator<Item = usize> + Clone, supply: &ReaderSupply) -> Result<()> {
        let (is_paid, spaces) = &mut *lock(&self.paid);
        let new = slots.clone().filter(|slot| is_paid.get(*slot) == Some(&false)).count().min(is_paid.len());
        if new > 0 {
            spaces.push(supply.reserve(new * CURSOR_BYTES)?);
            slots.for_each(|slot| is_paid.get_mut(slot).into_iter().for_each(|it| *it = true));
        }
        Ok(())
    }
}

impl Deref for OpenReader {
    type Target = SlotReader;

    fn deref(&self) -> &SlotReader {
        &self.reader
    }
}
