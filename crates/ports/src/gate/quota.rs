//! Holding a credential's writes to its quota.
//!
//! A producer that has overdrawn the quota is told for how long to pause, and its records wait in its own buffer. Batches are
//! refused only once the debt is seconds long, as after a first burst or if the producer does not pause.

use std::sync::Arc;
use std::time::Duration;

use tidelog_flow::Meters;
use tidelog_protocol::Instant;
use tidelog_protocol::wire::{Batch, Credit, NodeFrame, SlotTask};

const LONGEST_DEBT: Duration = Duration::from_secs(2);
/// Credit is cut until pauses are about this long.
const USUAL_PAUSE: Duration = Duration::from_millis(250);

/// The quota as one frame finds it.
pub(super) struct WriteQuota {
    pub meters: Arc<Meters>,
    pub now: Instant,
}

impl WriteQuota {
    /// Counts the batch, unless it must be refused.
    pub fn admits(&self, batch: &Batch<'_>) -> bool {
        let Self { meters, now } = self;
        let bytes = record_bytes(batch);
        if bytes == 0 {
            return true;
        }
        let admits = meters.written.debt(*now) <= LONGEST_DEBT
            || batch.slot().is_some() && meters.is_vouched_for(*now);
        if admits {
            meters.written.spend(*now, bytes);
        }
        admits
    }

    /// What to tell the frame's sender, if the quota is overdrawn.
    pub fn notice(&self) -> Option<NodeFrame> {
        let pause = self.meters.written.debt(self.now);
        (!pause.is_zero()).then(|| NodeFrame::Throttled(pause, Credit::after(pause, USUAL_PAUSE)))
    }
}

/// What a batch counts for. Probes and calls are free.
pub(super) fn record_bytes(batch: &Batch<'_>) -> usize {
    let is_free = batch.is_probe() || matches!(batch.slot().map(|it| it.task), Some(SlotTask::Call(..)));
    if is_free { 0 } else { batch.plain_bytes() }
}
