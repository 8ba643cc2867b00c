//! How records and checkpoints are printed.

use std::fmt::{self, Write};
use std::io;

use serde_json::json;
use tidelog_client::Records;
use tidelog_ingest::RecordLine;
use tidelog_protocol::{Checkpoint, Offset, SavedRecord};

use super::jumps::AllMayJump;
use crate::interrupt::Interrupt;
use crate::printer::Printer;

/// Whoever reads the pipe sets the pace, and may take seconds over one page of records. So checkpoints come by
/// size as well as by time. Only a line that is longer than this stands alone between two.
const MOST_UNCOVERED_BYTES: usize = 128 << 10;
/// About what a line has beside its key and value.
const LINE_OVERHEAD_BYTES: usize = 80;

#[derive(Debug)]
pub struct Lines {
    printer: Printer,
    json: bool,
    last_checkpoint: Option<Checkpoint>,
    pub token_suffix: String,
    /// Any record's predecessors may have been compacted.
    pub all_may_jump: AllMayJump,
    uncovered_bytes: usize,
    /// Where each record that has yet to be written begins in the output, and its offset.
    unwritten: Vec<(u64, Offset)>,
}

impl Lines {
    pub fn new(json: bool) -> io::Result<Self> {
        let printer = Printer::new()?;
        Ok(Self {
            printer,
            json,
            last_checkpoint: None,
            token_suffix: String::new(),
            all_may_jump: AllMayJump::default(),
            uncovered_bytes: 0,
            unwritten: Vec::new(),
        })
    }

    pub fn printer(&mut self) -> &mut Printer {
        &mut self.printer
    }

    /// Gives where each begins in the output, and its offset.
    pub fn records(&mut self, records: &Records) -> Vec<(u64, Offset)> {
        records.iter().for_each(|saved| self.record(records, saved));
        self.unwritten.clone()
    }

    /// One record, and now and then a checkpoint first. `place_of` gives the one that is just before an offset.
    pub fn record_with_progress(
        &mut self,
        among: &Records,
        saved: SavedRecord<'_>,
        place_of: impl Fn(Offset) -> Checkpoint,
    ) {
        let record = saved.record;
        let bytes =
            LINE_OVERHEAD_BYTES + record.key.len() + record.value.len() + record.headers.encoded().len();
        if self.json && self.uncovered_bytes + bytes > MOST_UNCOVERED_BYTES {
            self.progress(place_of(saved.offset));
        }
        self.uncovered_bytes += bytes;
        self.record(among, saved);
    }

    pub fn record(&mut self, among: &Records, mut saved: SavedRecord<'_>) {
        self.unwritten.push((self.printer.position(), saved.offset));
        if self.json {
            saved.record.jumps |= self.all_may_jump.get() && saved.record.key_seq.is_some();
            let may_repeat = among.key_seqs_may_repeat();
            self.printer.json(&RecordLine::new(among.partition(), saved, may_repeat));
        } else {
            self.printer.text(format_args!("{}\t{}", Legible(saved.record.key), Legible(saved.record.value)));
        }
    }

    /// Prints it for scripts, if it has moved. People need only the last.
    pub fn progress(&mut self, checkpoint: Checkpoint) {
        self.uncovered_bytes = 0;
        if self.json && self.last_checkpoint.as_ref() != Some(&checkpoint) {
            self.printer.json(&json!({"checkpoint": format!("{checkpoint}{}", self.token_suffix)}));
            self.last_checkpoint = Some(checkpoint);
        }
    }

    /// Prints the checkpoint of a clean exit, and all before it.
    pub async fn finish(mut self, checkpoint: Checkpoint) -> io::Result<()> {
        self.last_checkpoint = None;
        self.progress(checkpoint.clone());
        self.printer.flush().await?;
        if !self.json {
            crate::output::note(format_args!(
                "To go on from here: --checkpoint {checkpoint}{}",
                self.token_suffix
            ));
        }
        Ok(())
    }

    /// If it is interrupted, it gives the offset of the first record that it has left out.
    pub async fn flush(&mut self, interrupt: &Interrupt) -> io::Result<Option<Offset>> {
        self.printer.flush_until(Some(interrupt.clone())).await?;
        let written = self.printer.written();
        Ok(self.unwritten.drain(..).find(|(at, _)| *at >= written).map(|(_, offset)| offset))
    }
}

/// Text with control characters and stray bytes escaped, so that no record can drive a terminal.
struct Legible<'a>(&'a [u8]);

impl fmt::Display for Legible<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for chunk in self.0.utf8_chunks() {
            for c in chunk.valid().chars() {
                if c.is_control() { write!(f, "{}", c.escape_default())? } else { f.write_char(c)? }
            }
            write!(f, "{}", chunk.invalid().escape_ascii())?;
        }
        Ok(())
    }
}
