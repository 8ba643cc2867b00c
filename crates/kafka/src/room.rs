//! The memory that requests and answers may hold. Each caller has its own, so one that sends or reads slowly holds
//! up only itself.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const ROOM_BYTES: usize = 32 << 20;

pub(crate) struct Room(Arc<Semaphore>);

/// Some of a room, until it is dropped.
pub(crate) type Space = OwnedSemaphorePermit;

impl Default for Room {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(ROOM_BYTES)))
    }
}

impl Room {
    /// Whatever is larger than the room has it to itself.
    pub async fn reserve(&self, bytes: usize) -> Space {
        self.0.clone().acquire_many_owned(bytes.min(ROOM_BYTES) as u32).await.expect("it is never closed")
    }

    pub fn try_reserve(&self, bytes: usize) -> Option<Space> {
        self.0.clone().try_acquire_many_owned(bytes.min(ROOM_BYTES) as u32).ok()
    }
}
