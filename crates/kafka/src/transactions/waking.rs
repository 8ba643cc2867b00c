//! Waking a librdkafka that waits for a group coordinator which it has dropped.
//!
//! After `AddOffsetsToTxn` it sends `TxnOffsetCommit` to the broker that it has cached for the group. If any answer to Metadata has
//! left that broker out meanwhile, it waits for a handle that never connects, and looks for another coordinator only when one of its
//! connections opens or closes. So a node hangs up on such a client if its offsets do not follow. Its transaction stays open.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidelog_protocol::FastMap;
use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use crate::clients::table::Quirk;
use crate::context::Context;
use crate::lock;

/// With more than this, those of connections that have closed are cleared out.
const MANY_PRODUCERS: usize = 4096;

/// When each producer's offsets are due. They come on another connection than the one that has announced them.
#[derive(Default)]
pub(crate) struct OffsetsDue(Mutex<FastMap<u64, Instant>>);

/// The producer that has last announced offsets on one connection.
#[derive(Default)]
pub(crate) struct Announcer {
    producer: AtomicU64,
    has_announced: Notify,
}

pub(super) fn expect_offsets(cx: &Context, producer: u64) {
    if cx.client_has(Quirk::WaitsForADroppedCoordinator) {
        let (mut due, now) = (lock(&cx.session.offsets_due.0), Instant::now());
        if due.len() >= MANY_PRODUCERS {
            due.retain(|_, at| now < *at + REQUEST_TIMEOUT);
        }
        due.insert(producer, now + REQUEST_TIMEOUT);
        cx.connection.announcer.producer.store(producer, Relaxed);
        cx.connection.announcer.has_announced.notify_one();
    }
}

/// The producer has sent its offsets, or ends its transaction.
pub(super) fn on_progress(cx: &Context, producer: u64) {
    lock(&cx.session.offsets_due.0).remove(&producer);
}

impl Announcer {
    /// Ends when it is time to hang up.
    pub async fn until_stuck(&self, OffsetsDue(due): &OffsetsDue) {
        loop {
            let producer = self.producer.load(Relaxed);
            let at = lock(due).get(&producer).copied();
            match at {
                Some(at) if at <= Instant::now() => return,
                Some(at) => sleep_until(at).await,
                None => self.has_announced.notified().await,
            }
        }
    }
}
