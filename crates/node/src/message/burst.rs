//! What ends one node's burst to another, in a step of the batch interval.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// What a node sends to many peers at once, by whom it is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Burst {
    /// Writes on their way to other cells.
    Relays,
    /// Writes on their last hop.
    Leaders,
    /// The entries that were made of those.
    Followers,
}

/// The sender has nothing more for the receiver in this burst. It bears only on when things are sent.
///
/// Times are microseconds on the clock that the nodes share.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct BurstEnd {
    pub burst: Burst,
    /// When the sender's interval began.
    pub began_us: u64,
    /// How far into the interval this was sent.
    pub sent_after_us: u32,
    /// The interval's length, if the sender promises another such message in the next one.
    pub again_after_us: Option<u32>,
    pub wish: IntervalWish,
}

/// What a node asks of the batch interval's length.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct IntervalWish {
    /// With a shorter one, its loop would be too busy.
    pub needs: Duration,
    /// With a longer one, its clients' records would wait too long.
    pub affords: Duration,
}
