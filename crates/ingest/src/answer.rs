//! What became of a line, as JSON says it.

use serde::Serialize;
use tidelog_client::Outcome;
use tidelog_protocol::{Offset, PartitionId};

/// An [`Outcome`], or the refusal of a line that is no record.
#[derive(Debug, Serialize)]
#[serde(tag = "outcome", rename_all = "lowercase")]
#[allow(missing_docs, reason = "they are an outcome's")]
pub enum Answer {
    Saved { partition: PartitionId, offset: Option<Offset> },
    Refused { reason: String },
    Unknown { reason: String },
}

impl From<Outcome> for Answer {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Saved { partition, offset } => Self::Saved { partition, offset },
            Outcome::Refused(reason) => Self::Refused { reason: reason.to_string() },
            Outcome::Unknown(reason) => Self::Unknown { reason: reason.to_string() },
        }
    }
}

/// One line of answers.
#[derive(Debug, Serialize)]
pub struct Numbered {
    /// The line that it is for, from 0.
    pub line: u64,
    /// What became of that.
    #[serde(flatten)]
    pub answer: Answer,
}
