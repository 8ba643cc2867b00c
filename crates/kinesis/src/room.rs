//! The memory that requests and answers may hold. Each caller has its own, so one that sends or reads slowly holds
//! up only itself.

use std::sync::Arc;

use axum::body::{Body, Bytes, HttpBody};
use axum::http::Version;
use axum::http::request::Parts;
use tidelog_protocol::wire::GREETING_TIME;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::PATIENCE;
use crate::error::{Error, Kind, Result};

/// The most records that one request may carry take this much as base64.
pub(crate) const MAX_BODY_BYTES: usize = 8 << 20;
const ROOM_BYTES: usize = 4 * MAX_BODY_BYTES;
/// What a request takes beside its headers and its body.
const REQUEST_BYTES: usize = 4 << 10;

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

    /// Takes in a request's body, once there is space for it.
    pub async fn receive(&self, head: &Parts, body: Body) -> Result<(Bytes, Space)> {
        let header_bytes: usize = head.headers.iter().map(|(name, it)| name.as_str().len() + it.len()).sum();
        let body_bytes = body.size_hint().upper().unwrap_or(u64::MAX).min(MAX_BODY_BYTES as u64) as usize;
        let bytes = REQUEST_BYTES + header_bytes + body_bytes;
        // In HTTP/2, a body that was left unread would stop those of its connection's other requests.
        let space = match head.version {
            Version::HTTP_2 => self.try_reserve(bytes)?,
            _ => self.reserve(bytes).await?,
        };
        match timeout(GREETING_TIME, axum::body::to_bytes(body, MAX_BODY_BYTES)).await {
            Ok(Ok(body)) => Ok((body, space)),
            Ok(Err(_)) => Err(Kind::Validation.because("the request is cut short, or is over 8 MiB")),
            Err(_) => Err(Kind::RequestTimeout.because("the request took too long to arrive")),
        }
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
