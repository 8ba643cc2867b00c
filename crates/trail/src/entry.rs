//! What is recorded.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::Origin;
use tidelog_protocol::{CredentialId, Timestamp};

/// Any text may repeat what a caller sent. It has room for all of a credential's rights.
const MAX_ACTION_BYTES: usize = 16 << 10;
const MAX_TEXT_BYTES: usize = 512;

/// What came of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The change is about to be made. Another entry says what came of it.
    Asked,
    /// The change is made.
    Done,
    /// The caller had the right, but the change could not be made.
    Failed,
    /// Nothing has changed, and the caller asks again with what it has learnt.
    Outdated,
    /// The node did not hear what came of it.
    Unknown,
    /// The caller lacks the right.
    Refused,
    /// The caller did not prove that it has a valid credential.
    LoginFailed,
}

/// Something that a caller has done.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Event {
    /// In a failed login, it is only the caller's word.
    pub credential: Option<CredentialId>,
    /// Where the caller is.
    pub origin: Option<Origin>,
    /// What it asked for.
    pub action: String,
    /// What came of that.
    pub outcome: Outcome,
    /// Why it was not done.
    pub reason: Option<String>,
}

/// One record of the trail, which is stored as JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// By the node's clock.
    pub time_ms: Timestamp,
    /// The credential's name.
    pub credential: Option<String>,
    /// Its id.
    pub credential_id: Option<String>,
    /// Where the caller connected from.
    pub address: Option<IpAddr>,
    /// `native`, `kafka`, `kinesis` or `http`.
    pub port: Option<String>,
    /// The node that it asked.
    pub node: String,
    /// What it asked for.
    pub action: String,
    /// What came of that.
    pub outcome: Outcome,
    /// Why it was not done.
    pub reason: Option<String>,
    /// How many such events it stands for.
    pub count: u64,
    /// What the entries of one change have in common, through whichever nodes it was tried.
    pub change: Option<String>,
}

impl Event {
    /// The same, with no more text than the trail keeps.
    pub(crate) fn shortened(mut self) -> Self {
        let is_allowed = !matches!(self.outcome, Outcome::Refused | Outcome::LoginFailed);
        shorten(&mut self.action, if is_allowed { MAX_ACTION_BYTES } else { MAX_TEXT_BYTES });
        self.reason.iter_mut().for_each(|reason| shorten(reason, MAX_TEXT_BYTES));
        self
    }
}

fn shorten(text: &mut String, most_bytes: usize) {
    if text.len() > most_bytes {
        *text = format!("{}...", &text[..text.floor_char_boundary(most_bytes)]);
    }
}
