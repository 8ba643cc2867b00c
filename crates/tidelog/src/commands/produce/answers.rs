//! Says what became of each line.

use std::io;

use serde::Serialize;
use tidelog_client::Outcome;
use tidelog_protocol::{Offset, PartitionId};

use crate::output;
use crate::printer::Printer;

#[derive(Debug, Serialize)]
#[serde(tag = "outcome", rename_all = "lowercase")]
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

/// Scripts get every answer. People get the bad ones, and the good ones too while they are typing.
#[derive(Debug)]
pub struct Answers {
    printer: Printer,
    json: bool,
    typing: bool,
    pub given: u64,
    pub saved: u64,
}

impl Answers {
    pub fn new(json: bool, typing: bool) -> io::Result<Self> {
        Ok(Self { printer: Printer::new()?, json, typing, given: 0, saved: 0 })
    }

    /// `line` counts from 0, though people are told as their editors count.
    pub fn give(&mut self, line: u64, answer: Answer) {
        #[derive(Serialize)]
        struct Numbered {
            line: u64,
            #[serde(flatten)]
            answer: Answer,
        }
        self.given += 1;
        self.saved += u64::from(matches!(answer, Answer::Saved { .. }));
        match answer {
            answer if self.json => self.printer.json(&Numbered { line, answer }),
            Answer::Saved { partition, .. } if self.typing => {
                self.printer.text(format_args!("saved in partition {partition}"));
            }
            Answer::Saved { .. } => {}
            Answer::Refused { reason } => {
                output::note(format_args!("line {} is refused: {reason}", line + 1))
            }
            Answer::Unknown { reason } => {
                output::note(format_args!("line {} is in doubt: {reason}", line + 1))
            }
        }
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        self.printer.flush().await
    }
}
