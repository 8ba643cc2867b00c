//! Between a node that stops or has started, and its [witnesses](crate::recovery::witness).

use serde::{Deserialize, Serialize};
use tidelog_protocol::BootId;

/// A boot that one names is the one that has stopped.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// "This run promises nothing more."
    LastWord(BootId),
    Heard(BootId),
    /// "My disk is the one that this run left. Have you met any other run since?"
    Claim(BootId),
    /// "I have not."
    Vouch(BootId),
    /// "I once named you. Would you know, after any restart, that you have met this run?"
    Back,
    /// "I would."
    Met,
}
