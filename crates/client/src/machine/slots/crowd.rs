//! How long a slot writer lets batches gather.
//!
//! Each of its frames costs every partition an entry, and every reader a page. With thousands of producers a batch comes every
//! few microseconds, so frames would follow each other as fast as the nodes could take them, and fill their cores at any rate.
//! A few producers may each be waiting for their last answer, and get no delay.

use std::time::Duration;

use tidelog_protocol::timing::ACK_TIMEOUT;
use tidelog_protocol::{FastSet, Instant};

const FEW_PRODUCERS: usize = 16;
const GAP_FOR_EACH: Duration = Duration::from_micros(20);
/// So many make the longest gap, of 8 ms.
const MANY_PRODUCERS: usize = FEW_PRODUCERS + 400;
/// So much gains nothing by waiting for more.
const FULL_BYTES: usize = 256 << 10;

#[derive(Debug, Default)]
pub(super) struct Crowd {
    /// The least time between frames, by the producers that were busy during the last whole count.
    gap: Duration,
    counted: FastSet<u64>,
    count_ends_at: Instant,
    sent_at: Instant,
    waiting_bytes: usize,
}

impl Crowd {
    pub fn on_batch(&mut self, producer: u64, bytes: usize) {
        self.waiting_bytes += bytes;
        if self.counted.len() < MANY_PRODUCERS {
            self.counted.insert(producer);
        }
    }

    /// A request waits for this call's answer before it can go on.
    pub fn on_call(&mut self) {
        self.waiting_bytes += FULL_BYTES;
    }

    /// When the next frame is due.
    pub fn send_at(&mut self, now: Instant) -> Instant {
        if now >= self.count_ends_at {
            self.gap = GAP_FOR_EACH * self.counted.len().saturating_sub(FEW_PRODUCERS) as u32;
            self.count_ends_at = now + ACK_TIMEOUT;
            self.counted.clear();
        }
        if self.is_full() { now } else { self.sent_at + self.gap }
    }

    pub fn waiting_bytes(&self) -> usize {
        self.waiting_bytes
    }

    pub fn is_full(&self) -> bool {
        self.waiting_bytes >= FULL_BYTES
    }

    pub fn on_sent(&mut self, now: Instant) {
        (self.sent_at, self.waiting_bytes) = (now, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The frames in the second of two seconds, with a batch every 100 µs.
    fn frames(producers: u64, batch_bytes: usize) -> usize {
        let mut crowd = Crowd::default();
        let sends = (0..20_000).filter(|step| {
            let now = Instant(step * 100);
            crowd.on_batch(step % producers, batch_bytes);
            (crowd.send_at(now) <= now).then(|| crowd.on_sent(now)).is_some()
        });
        sends.filter(|step| *step >= 10_000).count()
    }

    #[test]
    fn only_the_small_batches_of_many_producers_wait() {
        assert_eq!([frames(16, 200), frames(2000, 200), frames(2000, 128 << 10)], [10_000, 125, 5000]);
    }
}
