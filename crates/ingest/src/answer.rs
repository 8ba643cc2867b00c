//! What became of a line, as JSON says it.

use serde::Serialize;
use tidelog_client::{Outcome, Reason};
use tidelog_protocol::{Offset, PartitionId};

/// An [`Outcome`], or the refusal of a line that is no record.
#[derive(Debug, Serialize)]
#[serde(tag = "outcome", rename_all = "lowercase")]
#[allow(missing_docs, reason = "they are an outcome's")]
pub enum Answer {
    Saved {
        partition: PartitionId,
        offset: Option<Offset>,
        /// Its bytes are kept, and readers get it only if it is a resend of a record that was delivered.
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        stray: bool,
    },
    Refused {
        reason: String,
        /// Its key's next `key_seq`, if it has come too early.
        #[serde(skip_serializing_if = "Option::is_none")]
        expected: Option<u64>,
    },
    Unknown {
        reason: String,
        /// It is kept as a stray, so it need not be sent again.
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        stray: bool,
    },
}

impl Answer {
    /// That for a line which no producer was given.
    pub fn refused(reason: String) -> Self {
        Self::Refused { reason, expected: None }
    }
}

impl From<Outcome> for Answer {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Saved { partition, offset } => Self::Saved { partition, offset, stray: false },
            Outcome::Unknown(Reason::Stray { partition }) => {
                Self::Saved { partition, offset: None, stray: true }
            }
            Outcome::Refused(reason @ Reason::OutOfSequence { expected }) => {
                Self::Refused { reason: reason.to_string(), expected: Some(expected) }
            }
            Outcome::Refused(reason) => Self::refused(reason.to_string()),
            Outcome::Unknown(reason) => {
                Self::Unknown { reason: reason.to_string(), stray: reason == Reason::Passed }
            }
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
