//! The memory of requests that are arriving. Who sent one is known only once its body is in, so this is for everybody.
//!
//! Each is charged for the bytes that have come, and not for those that it announces. When the memory is used up, whichever
//! has been silent longest makes way. Nobody waits, so no stranger can hold a caller up by saying nothing.

use std::collections::BTreeMap;
use std::sync::Mutex;

use axum::body::{Body, Bytes};
use axum::http::request::Parts;
use futures_util::StreamExt;
use tidelog_protocol::wire::GREETING_TIME;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::error::{Kind, Result};
use crate::room::MAX_BODY_BYTES;
use crate::session::lock;

/// What a request takes beside its headers and its body.
const REQUEST_BYTES: usize = 4 << 10;
/// What a header takes beside its name and its value.
const HEADER_BYTES: usize = 256;

/// However short of memory the node is, the largest request can arrive.
const LEAST_BYTES: usize = MAX_BODY_BYTES + (1 << 20);

pub(crate) struct Arrivals {
    limit_bytes: usize,
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    /// In the order in which they were last heard from. Dropping a sender ends its request.
    requests: BTreeMap<u64, (usize, oneshot::Sender<()>)>,
    last_place: u64,
    bytes: usize,
}

/// One request's charge, until it is dropped.
pub(crate) struct Arrival<'a> {
    arrivals: &'a Arrivals,
    place: u64,
    pub bytes: usize,
}

impl Arrivals {
    pub fn within(memory_bytes: usize) -> Self {
        Self { limit_bytes: (memory_bytes / 8).max(2 * MAX_BODY_BYTES), queue: Mutex::default() }
    }

    /// Has `admit` take a request in, and find it other room, unless it has to make way first.
    pub async fn run<'a, T, F: Future<Output = Result<T>>>(
        &'a self,
        admit: impl FnOnce(Arrival<'a>) -> F,
    ) -> Result<T> {
        let (sender, dropped) = oneshot::channel();
        let place = lock(&self.queue).push(0, sender);
        tokio::select! {
            biased;
            admitted = admit(Arrival { arrivals: self, place, bytes: 0 }) => admitted,
            _ = dropped => Err(Kind::ProvisionedThroughputExceeded.because("not done: too much is arriving at this node")),
        }
    }
}

impl Queue {
    fn push(&mut self, bytes: usize, sender: oneshot::Sender<()>) -> u64 {
        (self.last_place, self.bytes) = (self.last_place + 1, self.bytes + bytes);
        self.requests.insert(self.last_place, (bytes, sender));
        self.last_place
    }

    fn remove(&mut self, place: u64) -> Option<oneshot::Sender<()>> {
        let (bytes, sender) = self.requests.remove(&place)?;
        self.bytes -= bytes;
        Some(sender)
    }
}

impl Arrival<'_> {
    pub async fn receive(&mut self, head: &Parts, body: Body) -> Result<Bytes> {
        let header_bytes: usize = head.headers.iter().map(|(name, it)| name.as_str().len() + it.len()).sum();
        self.charge(REQUEST_BYTES + head.headers.len() * HEADER_BYTES + header_bytes);
        let (mut chunks, mut body) = (body.into_data_stream(), Vec::new());
        let receiving = async {
            while let Some(chunk) = chunks.next().await {
                let chunk = chunk.ok().filter(|chunk| body.len() + chunk.len() <= MAX_BODY_BYTES);
                let chunk = chunk
                    .ok_or_else(|| Kind::Validation.because("the request is cut short, or is over 8 MiB"))?;
                self.charge(chunk.len());
                body.extend_from_slice(&chunk);
            }
            Ok(body.into())
        };
        let too_slow = |_| Err(Kind::RequestTimeout.because("the request took too long to arrive"));
        timeout(GREETING_TIME, receiving).await.unwrap_or_else(too_slow)
    }

    fn charge(&mut self, bytes: usize) {
        self.bytes += bytes;
        let mut queue = lock(&self.arrivals.queue);
        let Some(sender) = queue.remove(self.place) else { return };
        self.place = queue.push(self.bytes, sender);
        let limit_bytes = tidelog_client::headroom().of_limit(self.arrivals.limit_bytes).max(LEAST_BYTES);
        while queue.bytes > limit_bytes
            && let Some(&quietest) = queue.requests.keys().next()
        {
            queue.remove(quietest);
        }
    }
}

impl Drop for Arrival<'_> {
    fn drop(&mut self) {
        lock(&self.arrivals.queue).remove(self.place);
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use axum::http::Request;
    use futures_util::{FutureExt, stream};

    use super::*;

    /// A request that sends `bytes`, and then ends or falls silent.
    async fn arrive(arrivals: &Arrivals, bytes: usize, ends: bool) -> Result<Bytes> {
        let chunks = stream::iter([Ok::<_, Infallible>(vec![0; bytes])]).chain(stream::pending());
        let body = Body::from_stream(chunks.take(if ends { 1 } else { 2 }));
        let (head, body) = Request::new(body).into_parts();
        arrivals.run(|mut arrival| async move { arrival.receive(&head, body).await }).await
    }

    #[tokio::test]
    async fn the_request_that_has_been_silent_longest_makes_way() {
        let arrivals = Arrivals::within(0);
        let mut silent = [(); 2].map(|()| Box::pin(arrive(&arrivals, 7 << 20, false)));
        assert!(silent.iter_mut().all(|it| it.now_or_never().is_none()));
        assert!(arrive(&arrivals, 7 << 20, true).await.is_ok());
        assert_eq!(silent.each_mut().map(|it| it.now_or_never().is_some()), [true, false]);
        drop(silent);
        assert_eq!(lock(&arrivals.queue).bytes, 0);
    }

    #[tokio::test]
    async fn an_empty_header_is_charged_for_what_it_takes() {
        let request = (0..100).fold(Request::builder(), |it, n| it.header(n.to_string(), ""));
        let (head, body) = request.body(Body::empty()).unwrap().into_parts();
        let arrivals = Arrivals::within(0);
        let charged = arrivals.run(|mut it| async move { it.receive(&head, body).await.map(|_| it.bytes) });
        assert!(charged.await.is_ok_and(|bytes| bytes > 20_000));
    }
}
