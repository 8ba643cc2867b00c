//! The memory that requests and answers may hold.
//!
//! A node's rooms are sized by `--memory`, and one credential may have half of each. But a whole fleet may share a
//! credential, so a slow connection must not hold up the others either:
//!
//! - A request is charged as its bytes arrive, for as long as there is room to do that.
//! - Each connection has a little room of its own, so what is small never queues behind what is large.
//! - While anyone waits for room, a connection that holds some and has stopped moving is closed.
//!
//! As the node runs short of memory, each byte is charged for more, so the rooms hold less.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use smallvec::SmallVec;
use tidelog_client::headroom;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

/// The most that fits in a connection's own room.
pub(crate) const SMALL_BYTES: usize = OWN_BYTES / 4 * 3;
const OWN_BYTES: usize = 64 << 10;
/// Twice what clients send by default.
const ORDINARY_REQUEST_BYTES: usize = 2 << 20;

/// A request takes from them in the order that they are listed, so no two can wait for each other.
pub(crate) struct Rooms {
    /// For the part of a request that has come. Nobody waits for this one.
    pub arriving: Room,
    /// A part of that, for knowing the retries of producers without an id. Nor does anybody wait for this.
    pub retries: Room,
    /// Another part, for copies of the batches that a stalled partition may refuse for their keys.
    pub spares: Room,
    pub frames: Room,
    pub decoded: Room,
    pub answers: Room,
    /// Nobody waits for this one, and fetches cannot keep a rebalance out of it.
    pub group_answers: Room,
    /// For answers that hold records.
    pub fetches: Room,
    /// What connections' own rooms are part of.
    small: Room,
}

pub(crate) struct Room {
    bytes: usize,
    /// Its own, and then those of the rooms that it is part of.
    pools: Vec<Arc<Pool>>,
    /// It is a connection's own, and only the rooms that it is part of shrink.
    is_fixed: bool,
}

struct Pool {
    bytes: usize,
    free: Arc<Semaphore>,
    waiting: AtomicUsize,
    /// Only the first that waits has been told its charge, which may be long out of date for the last.
    queue: Mutex<()>,
}

/// Some of a room, until it is dropped.
#[derive(Default)]
pub(crate) struct Space(
    #[expect(dead_code, reason = "it is only dropped")] SmallVec<[OwnedSemaphorePermit; 2]>,
);

impl Rooms {
    pub fn of_node(memory_bytes: usize) -> Self {
        let [frames, decoded, answers, group_answers, fetches] = [memory_bytes / 8; 5].map(Room::of);
        let [arriving, small] = [memory_bytes / 16; 2].map(Room::of);
        let [retries, spares] = [2, 8].map(|it| arriving.part(arriving.bytes / it));
        Self { arriving, retries, spares, frames, decoded, answers, group_answers, fetches, small }
    }

    pub fn for_credential(&self) -> Self {
        let Self { arriving, retries, spares, frames, decoded, answers, group_answers, fetches, small } =
            self;
        let [retries, spares] = [retries, spares].map(|it| it.part(it.bytes / 2));
        let [arriving, frames, decoded, answers, group_answers, fetches, small] =
            [arriving, frames, decoded, answers, group_answers, fetches, small]
                .map(|it| it.part(it.bytes / 2));
        Self { arriving, retries, spares, frames, decoded, answers, group_answers, fetches, small }
    }

    /// One that is larger than its room is still held whole, so it may have no more than a quarter of `--memory`.
    pub fn largest_request_bytes(&self) -> usize {
        4 * self.frames.bytes
    }

    /// Whether the node can spare the memory for a request, however empty the rooms are.
    pub fn can_spare(&self, bytes: usize) -> bool {
        bytes <= headroom().of_limit(self.largest_request_bytes()).max(ORDINARY_REQUEST_BYTES)
    }

    pub fn for_connection(&self) -> Room {
        Room { is_fixed: true, ..self.small.part(OWN_BYTES) }
    }

    /// Whether anyone waits for room that this credential's connections could give back.
    pub fn are_short(&self) -> bool {
        self.are_short_for_requests() || self.answers.is_awaited() || self.fetches.is_awaited()
    }

    /// The same, of the room that a request holds until it has been begun.
    pub fn are_short_for_requests(&self) -> bool {
        self.frames.is_awaited() || self.decoded.is_awaited()
    }
}

impl Room {
    pub fn of(bytes: usize) -> Self {
        let (free, (waiting, queue)) = (Arc::new(Semaphore::new(bytes)), Default::default());
        Self { bytes, pools: vec![Arc::new(Pool { bytes, free, waiting, queue })], is_fixed: false }
    }

    /// A smaller room, whose space is taken from this one too.
    pub fn part(&self, bytes: usize) -> Self {
        let mut part = Self::of(bytes);
        part.pools.extend_from_slice(&self.pools);
        part
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    fn is_awaited(&self) -> bool {
        self.pools.iter().any(|pool| pool.waiting.load(Relaxed) > 0)
    }

    pub fn free_bytes(&self) -> usize {
        headroom().of_limit(self.pools.iter().map(|pool| pool.free.available_permits()).min().unwrap_or(0))
    }

    /// From this room, or if it is small from the connection's `own`, whichever has space first.
    pub async fn reserve(&self, bytes: usize, own: &Room) -> Space {
        if let Some(space) = self.try_reserve_or(bytes, own) {
            return space;
        }
        let waiting = async {
            tokio::select! {
                biased;
                space = self.wait_for(bytes) => space,
                space = own.wait_for(bytes), if bytes <= SMALL_BYTES => space,
            }
        };
        Box::pin(waiting).await
    }

    pub fn try_reserve_or(&self, bytes: usize, own: &Room) -> Option<Space> {
        self.try_reserve(bytes).or_else(|| (bytes <= SMALL_BYTES).then(|| own.try_reserve(bytes))?)
    }

    pub fn try_reserve(&self, bytes: usize) -> Option<Space> {
        let take = |(level, pool): (_, &Arc<Pool>)| {
            pool.free.clone().try_acquire_many_owned(self.charge(level, bytes)).ok()
        };
        self.pools.iter().enumerate().map(take).collect::<Option<_>>().map(Space)
    }

    async fn wait_for(&self, bytes: usize) -> Space {
        struct Waiting<'a>(&'a AtomicUsize);
        impl Drop for Waiting<'_> {
            fn drop(&mut self) {
                self.0.fetch_sub(1, Relaxed);
            }
        }
        let mut permits = SmallVec::new();
        for (level, Pool { free, waiting, queue, .. }) in self.pools.iter().map(Arc::as_ref).enumerate() {
            waiting.fetch_add(1, Relaxed);
            let (_waiting, _first) = (Waiting(waiting), queue.lock().await);
            permits.push(
                free.clone().acquire_many_owned(self.charge(level, bytes)).await.expect("it is never closed"),
            );
        }
        Space(permits)
    }

    /// What is larger than the room goes in alone, but leaves a quarter. A member that waits to join its group holds a
    /// little for minutes, and everyone would queue behind a request for the whole.
    fn charge(&self, level: usize, bytes: usize) -> u32 {
        let (bytes, room) = match self.is_fixed {
            true if level == 0 => (bytes, &self.pools[0]),
            is_fixed => (headroom().charge_for(bytes), &self.pools[usize::from(is_fixed)]),
        };
        bytes.min(room.bytes / 4 * 3) as u32
    }
}
