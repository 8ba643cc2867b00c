//! The memory that requests and answers may hold. Each caller has its own, so one that sends or reads slowly holds
//! up only itself.

use std::sync::Arc;

use axum::body::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::PATIENCE;
use crate::error::{Error, Kind, Result};

/// The most records that one request may carry take this much as base64.
pub(crate) const MAX_BODY_BYTES: usize = 8 << 20;
const ROOM_BYTES: usize = 4 * MAX_BODY_BYTES;

pub(crate) struct Room(Arc<Semaphore>);

/// Some of a room, until it is dropped.
pub(crate) struct Space(OwnedSemaphorePermit);

impl Default for Room {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(ROOM_BYTES)))
    }
}

impl Room {
    pub async fn reserve(&self, bytes: usize) -> Result<Space> {
        let permit = timeout(PATIENCE, self.0.clone().acquire_many_owned(bytes as u32)).await;
        Ok(Space(permit.map_err(|_| full())?.expect("it is never closed")))
    }

    pub fn try_reserve(&self, bytes: usize) -> Result<Space> {
        self.0.clone().try_acquire_many_owned(bytes as u32).map(Space).map_err(|_| full())
    }
}

impl Space {
    /// Gives back what `answer` does not need, and keeps the rest until that has been sent.
    pub fn hold(mut self, answer: Vec<u8>) -> Bytes {
        struct Held(Vec<u8>, #[expect(dead_code, reason = "it is only dropped")] Space);
        impl AsRef<[u8]> for Held {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        drop(self.0.split(self.0.num_permits().saturating_sub(answer.capacity())));
        Bytes::from_owner(Held(answer, self))
    }
}

fn full() -> Error {
    Kind::ProvisionedThroughputExceeded.because("not done: this caller has too much under way at this node")
}
