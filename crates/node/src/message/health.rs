//! What failure detectors tell each other, in each envelope.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// What one failure detector tells another.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    /// Whether the sender has heard from the receiver lately. This is what exposes a one-way cut.
    pub hears_you: bool,
    /// The receiver's answers have lately come far too late.
    pub finds_you_lagging: bool,
    /// Whether the sender wants an envelope back, even an empty one.
    pub ping: bool,
    /// It answers a ping that came on the same connection.
    pub pong: bool,
    /// Now and then, what the receiver needs to tell whether the sender is slow.
    pub timing: Option<Timing>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Timing {
    /// The sender's clock.
    pub sent_at_us: u64,
    /// The receiver's last `sent_at_us`, and how long the sender has sat on it.
    pub echo: Option<(u64, Duration)>,
    pub disk: DiskTimes,
}

/// How long the sender's disk is taking.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DiskTimes {
    /// To make a write durable.
    pub write: Duration,
    /// For each of the syncs in that.
    pub sync: Duration,
}
