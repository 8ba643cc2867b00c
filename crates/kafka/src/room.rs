//! The memory that requests and answers may hold. Each caller has its own, so one that sends or reads slowly holds
//! up only itself.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const USUAL_BYTES: usize = 32 << 20;

pub(crate) struct Room {
    free: Arc<Semaphore>,
    bytes: usize,
}

/// Some of a room, until it is dropped.
pub(crate) type Space = OwnedSemaphorePermit;

impl Default for Room {
    fn default() -> Self {
        Self::of(USUAL_BYTES)
    }
}

impl Room {
    pub fn of(bytes: usize) -> Self {
        Self { free: Arc::new(Semaphore::new(bytes)), bytes }
    }

    pub fn free_bytes(&self) -> usize {
        self.free.available_permits()
    }

    pub async fn reserve(&self, bytes: usize) -> Space {
        self.free.clone().acquire_many_owned(self.charge(bytes)).await.expect("it is never closed")
    }

    pub fn try_reserve(&self, bytes: usize) -> Option<Space> {
        self.free.clone().try_acquire_many_owned(self.charge(bytes)).ok()
    }

    /// What is larger than the room goes in alone, but leaves a quarter. A member that waits to join its group holds a
    /// little for minutes, and everyone would queue behind a request for the whole.
    fn charge(&self, bytes: usize) -> u32 {
        bytes.min(self.bytes / 4 * 3) as u32
    }
}
