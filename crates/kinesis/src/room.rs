//! The memory that requests and answers may hold. Each caller has its own, so one that sends or reads slowly holds
//! up only itself. Those are parts of the node's, and as that runs short of memory each byte is charged for more.

use std::sync::Arc;

use axum::body::Bytes;
use tidelog_client::headroom;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::PATIENCE;
use crate::error::{Error, Kind, Result};

/// The most records that one request may carry take this much as base64.
pub(crate) const MAX_BODY_BYTES: usize = 8 << 20;
const ROOM_BYTES: usize = 4 * MAX_BODY_BYTES;

/// A caller's own, and the node's that it is part of.
pub(crate) struct Room([Arc<Semaphore>; 2]);

/// What all callers share.
pub(crate) struct NodeRoom(Arc<Semaphore>);

/// Some of a room, until it is dropped.
pub(crate) struct Space([OwnedSemaphorePermit; 2]);

impl NodeRoom {
    pub fn within(memory_bytes: usize) -> Self {
        Self(Arc::new(Semaphore::new((memory_bytes / 4).max(2 * ROOM_BYTES))))
    }

    pub fn for_caller(&self) -> Room {
        Room([Arc::new(Semaphore::new(ROOM_BYTES)), self.0.clone()])
    }
}

impl Room {
    pub async fn reserve(&self, bytes: usize) -> Result<Space> {
        let take = async |room: Arc<Semaphore>| {
            room.acquire_many_owned(charge(bytes)).await.expect("it is never closed")
        };
        let [own, shared] = self.0.clone();
        timeout(PATIENCE, async { Space([take(own).await, take(shared).await]) }).await.map_err(|_| full())
    }

    pub fn try_reserve(&self, bytes: usize) -> Result<Space> {
        let [own, shared] =
            self.0.clone().map(|room| room.try_acquire_many_owned(charge(bytes)).map_err(|_| full()));
        Ok(Space([own?, shared?]))
    }
}

impl Space {
    /// Gives back what `answer` does not need, and keeps the rest until that has been sent.
    pub fn hold(mut self, answer: Vec<u8>) -> Bytes {
        for permit in &mut self.0 {
            drop(permit.split(permit.num_permits().saturating_sub(charge(answer.capacity()) as usize)));
        }
        with(answer, self)
    }
}

/// Keeps `kept` until `answer` has been sent.
pub(crate) fn with(answer: Vec<u8>, kept: impl Send + 'static) -> Bytes {
    struct Held<T>(Vec<u8>, T);
    impl<T> AsRef<[u8]> for Held<T> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }
    Bytes::from_owner(Held(answer, kept))
}

/// Some is always left for what is small.
fn charge(bytes: usize) -> u32 {
    headroom().charge_for(bytes).min(bytes.max(ROOM_BYTES / 4 * 3)) as u32
}

fn full() -> Error {
    Kind::ProvisionedThroughputExceeded.because("not done: this caller has too much under way at this node")
}
