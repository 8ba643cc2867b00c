//! How often each of librdkafka's producers has lately dialled, for [`redials`](super::redials).

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::OwnedMutexGuard;
use tokio::time::Instant;

use crate::lock;

/// librdkafka's pause ends by itself if it has not dialled for twice its longest.
pub(super) const PAUSE_LASTS: Duration = Duration::from_secs(20);
/// A librdkafka that asks in an older version may keep its handle.
pub(super) const FIRST_METADATA_TO_DROP: i16 = 13;

/// An address, and a checksum of a `client.id`. Several producers may share one.
type Name = (IpAddr, u64);

/// The connections that have been reset and not yet replaced.
#[derive(Default)]
pub(crate) struct Resets(pub(super) Mutex<VecDeque<Reset>>);

pub(super) struct Reset {
    pub(super) name: Name,
    pub(super) dials: u32,
    pub(super) at: Instant,
}

#[derive(Clone, Copy)]
pub(super) struct Producer {
    pub(super) name: Name,
    /// How often its handle has lately dialled, as far as can be told.
    pub(super) dials: u32,
    pub(super) since: Instant,
    pub(super) prompt_at: Instant,
}

/// One connection's.
#[derive(Default)]
pub(crate) struct Redial {
    /// Known once librdkafka has written.
    pub(super) producer: Mutex<Option<Producer>>,
    /// Held from when a question that may end the connection is read, until it is answered.
    turn: Arc<tokio::sync::Mutex<()>>,
    pub(super) is_deciding: AtomicBool,
    /// What such a producer has written to its socket counts as delivered, so it must not be made to hang up.
    pub(super) wants_no_acks: AtomicBool,
    pub(super) has_left_itself_out: AtomicBool,
}

impl Redial {
    /// Whether a write may begin. If not, its client is about to hang up, and puts it back in its order.
    pub async fn admits_write(&self, acks: i16) -> bool {
        self.wants_no_acks.fetch_or(acks == 0, Relaxed);
        drop(self.turn.lock().await);
        acks == 0 || !self.has_left_itself_out.load(Relaxed)
    }

    /// A question has been read. No write begins until what this gives is dropped.
    pub fn on_question(&self, version: i16) -> Option<OwnedMutexGuard<()>> {
        let Producer { dials, since, .. } = (*lock(&self.producer))?;
        (version >= FIRST_METADATA_TO_DROP && dials > 1 && since.elapsed() < PAUSE_LASTS).then_some(())?;
        self.turn.clone().try_lock_owned().ok()
    }

    /// That question's turn to be answered has come, or has passed.
    pub fn set_deciding(&self, is_deciding: bool) {
        self.is_deciding.store(is_deciding, Relaxed);
    }
}
