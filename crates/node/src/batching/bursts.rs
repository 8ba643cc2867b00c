//! Whose bursts a node waits for, and to whom it owes its own.
//!
//! A burst that comes after the leaders here have made their entries needs an entry of its own in every partition, with
//! a sync and a push to every reader. That is nearly a whole interval's work again, so it costs less to wait. But a peer that
//! is late looks like one with nothing to send. So a node *promises* its next burst to each peer that it usually has
//! something for, and ends that burst even if it is empty.

use tidelog_protocol::{FastMap, NodeId};

/// A peer that had something in so many of the last eight intervals is promised the next.
const USUAL_OF_EIGHT: u32 = 5;
/// For so many intervals after a burst that could not be waited for, more such are expected.
const INTERVALS_OF_DOUBT: u8 = 4;

/// The peers that send this node one kind of burst.
#[derive(Default)]
pub(super) struct Senders {
    /// When the interval begins that each has promised a burst in. One that has died is waited for only once.
    promises: FastMap<NodeId, u64>,
    /// Nothing is waited for from the intervals that began by then.
    waited_through_us: u64,
    doubt_left: u8,
}

impl Senders {
    pub fn begin_interval(&mut self) {
        self.promises.retain(|_, promised_us| *promised_us > self.waited_through_us);
        self.doubt_left = self.doubt_left.saturating_sub(1);
    }

    /// `from` has ended its burst of the interval at `began_us`, and may be waited for in that at `next_us`.
    pub fn on_ended(&mut self, from: NodeId, began_us: u64, next_us: Option<u64>) {
        if self.promises.remove(&from) != Some(began_us) {
            self.doubt_left = INTERVALS_OF_DOUBT;
        }
        self.promises.extend(next_us.map(|next_us| (from, next_us)));
    }

    /// Whether a burst of the interval at `began_us`, or of one before it, is promised and has not ended.
    pub fn are_awaited(&self, began_us: u64) -> bool {
        self.promises
            .values()
            .any(|promised_us| *promised_us > self.waited_through_us && *promised_us <= began_us)
    }

    /// The step that waited for the bursts of the interval at `began_us` has ended.
    pub fn stop_waiting(&mut self, began_us: u64) {
        self.waited_through_us = began_us;
    }

    /// Whether bursts may come that nobody has promised.
    pub fn expects_others(&self) -> bool {
        self.doubt_left > 0
    }
}

/// The peers that this node sends one kind of burst to.
#[derive(Default)]
pub(super) struct Receivers(FastMap<NodeId, Receiver>);

#[derive(Default)]
struct Receiver {
    /// A bit for each of the last intervals in which there was something for it. The lowest is the current one.
    history: u8,
    is_promised: bool,
}

impl Receivers {
    pub fn on_sent(&mut self, to: NodeId) {
        self.0.entry(to).or_default().history |= 1;
    }

    pub fn has_promised(&self) -> bool {
        self.0.values().any(|it| it.is_promised)
    }

    /// Calls `tell` for each peer that must hear of this burst's end, with whether it is promised the next.
    pub fn end_burst(&mut self, mut tell: impl FnMut(NodeId, bool)) {
        self.0.retain(|node, Receiver { history, is_promised }| {
            if *history & 1 == 1 || *is_promised {
                *is_promised = history.count_ones() >= USUAL_OF_EIGHT;
                tell(*node, *is_promised);
            }
            *history <<= 1;
            *history != 0
        });
    }
}
