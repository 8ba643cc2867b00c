//! Says what became of each line.

use std::io;

use tidelog_ingest::{Answer, Numbered};

use crate::output;
use crate::printer::Printer;

/// Scripts get every answer. People get the bad ones, and the good ones too while they are typing.
#[derive(Debug)]
pub struct Answers {
    printer: Printer,
    json: bool,
    typing: bool,
    pub given: u64,
    pub saved: u64,
    /// Of those that are saved.
    pub strays: u64,
}

impl Answers {
    pub fn new(json: bool, typing: bool) -> io::Result<Self> {
        Ok(Self { printer: Printer::new()?, json, typing, given: 0, saved: 0, strays: 0 })
    }

    /// `line` counts from 0, though people are told as their editors count.
    pub fn give(&mut self, line: u64, answer: Answer) {
        self.given += 1;
        self.saved += u64::from(matches!(answer, Answer::Saved { .. }));
        self.strays += u64::from(matches!(answer, Answer::Saved { stray: true, .. }));
        match answer {
            answer if self.json => self.printer.json(&Numbered { line, answer }),
            Answer::Saved { partition, .. } if self.typing => {
                self.printer.text(format_args!("saved in partition {partition}"));
            }
            Answer::Saved { .. } => {}
            Answer::Refused { reason, .. } => {
                output::note(format_args!("line {} is refused: {reason}", line + 1))
            }
            Answer::Unknown { reason, .. } => {
                output::note(format_args!("line {} is in doubt: {reason}", line + 1))
            }
        }
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        self.printer.flush().await
    }
}
