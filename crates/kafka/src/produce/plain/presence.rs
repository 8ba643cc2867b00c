//! Whether a producer without an id still waits for its answers. The slot writer asks each time that it sends a batch.

use std::fmt;
use std::sync::{Arc, Mutex};

use tidelog_protocol::timing::POLL;
use tokio::time::Instant;

use crate::{Socket, lock};

/// One connection's client.
pub(crate) struct Presence {
    id: u64,
    socket: Arc<dyn Socket>,
    /// It was connected after this. A request may have a batch for each of many slots, and one look at the socket does for all.
    seen_at: Mutex<Option<Instant>>,
}

impl Presence {
    pub fn new(socket: Arc<dyn Socket>) -> Self {
        Self { id: tidelog_client::ambient::random::<u64>().max(1), socket, seen_at: Mutex::default() }
    }
}

impl tidelog_client::BatchSender for Presence {
    fn has_gone(&self) -> bool {
        let (mut seen_at, now) = (lock(&self.seen_at), Instant::now());
        if seen_at.is_none_or(|at| now - at >= POLL) {
            *seen_at = (!self.socket.has_hung_up()).then_some(now);
        }
        seen_at.is_none()
    }

    fn id(&self) -> u64 {
        self.id
    }
}

impl fmt::Debug for Presence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Presence").finish_non_exhaustive()
    }
}
