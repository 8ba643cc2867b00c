//! Whether writes are saved so quickly that they can afford to wait longer before they go.
//!
//! A record's delay is its wait for the interval, and then its commit, which a heavy load, a slow disk or a far zone
//! makes longer. Each entry node times its own writes. Nodes whose intervals differ cost more than either interval does,
//! so one that finds no slack tells the others, and none has any until all have been silent for a while.

use std::time::Duration;

use tidelog_protocol::timing::BACKOFF;
use tidelog_protocol::{FastMap, Instant, PartitionId};

/// There is no slack if more than one write in so many is late. A short stall of a disk is less than that.
const TOO_OFTEN: u32 = 4;
const REVIEW_EVERY: Duration = BACKOFF;

#[derive(Default)]
pub(super) struct Slack {
    none_until: Instant,
    review_at: Instant,
    /// When each partition's oldest write without an ack was sent.
    sent_at: FastMap<PartitionId, Instant>,
    saved: u32,
    late: u32,
}

impl Slack {
    pub fn exists(&self, now: Instant) -> bool {
        now >= self.none_until
    }

    pub fn on_sent(&mut self, now: Instant, partition: PartitionId) {
        self.sent_at.entry(partition).or_insert(now);
    }

    /// A write that has been saved is late if that took longer than `allowed`.
    pub fn on_saved(&mut self, now: Instant, partition: PartitionId, allowed: Duration) {
        if let Some(sent_at) = self.sent_at.remove(&partition) {
            self.saved += 1;
            self.late += u32::from(now - sent_at > allowed);
        }
    }

    /// Some node has found none, and will say so again if that is still true.
    pub fn on_none_found(&mut self, now: Instant) {
        self.none_until = now + REVIEW_EVERY * 2;
    }

    /// Whether it is time for a review, and that finds none.
    pub fn finds_none(&mut self, now: Instant) -> bool {
        if now < self.review_at {
            return false;
        }
        self.review_at = now + REVIEW_EVERY;
        self.sent_at.clear();
        std::mem::take(&mut self.late) * TOO_OFTEN > std::mem::take(&mut self.saved)
    }
}
