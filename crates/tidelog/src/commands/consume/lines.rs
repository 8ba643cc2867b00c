//! How records and checkpoints are printed.

use std::borrow::Cow;
use std::fmt::{self, Write};
use std::io;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::Serialize;
use serde_json::json;
use tidelog_client::Records;
use tidelog_protocol::{Checkpoint, Header, Offset, PartitionId, SavedRecord, Timestamp};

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

    fn record(&mut self, among: &Records, mut saved: SavedRecord<'_>) {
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

/// Bytes that are not UTF-8 are shown as well as can be, and given exactly in base64.
#[derive(Serialize)]
pub struct RecordLine<'a> {
    key: Cow<'a, str>,
    value: Cow<'a, str>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    null_value: bool,
    partition: PartitionId,
    offset: Offset,
    saved_at_ms: Timestamp,
    #[serde(skip_serializing_if = "Option::is_none")]
    key_seq: Option<u64>,
    /// The key table cannot tell whether it has had this record.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    key_seq_may_repeat: bool,
    /// That is since the key may have been forgotten and begun again. Otherwise the line is to be compared with the log.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    keys_expire: bool,
    /// The numbers just below it were lost, or may have been compacted.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    key_seq_jumps: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    slot_offset: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    created_at_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    key_base64: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value_base64: Option<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    headers: Vec<HeaderFields<'a>>,
}

#[derive(Serialize)]
struct HeaderFields<'a> {
    name: Cow<'a, str>,
    value: Option<Cow<'a, str>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    name_base64: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value_base64: Option<String>,
}

impl<'a> RecordLine<'a> {
    /// One that `produce` stores only if the log lacks it.
    pub fn to_replay(partition: PartitionId, saved: SavedRecord<'a>) -> Self {
        Self { keys_expire: false, ..Self::new(partition, saved, true) }
    }

    fn new(
        partition: PartitionId,
        SavedRecord { offset, saved_at, record }: SavedRecord<'a>,
        may_repeat: bool,
    ) -> Self {
        let ((key, key_base64), (value, value_base64)) = (spell(record.key), spell(record.value));
        Self {
            key,
            value,
            null_value: record.null_value,
            partition,
            offset,
            saved_at_ms: saved_at,
            key_seq: record.key_seq,
            key_seq_may_repeat: may_repeat && record.key_seq.is_some(),
            keys_expire: may_repeat && record.key_seq.is_some(),
            key_seq_jumps: record.jumps,
            slot_offset: record.slot_offset,
            created_at_ms: record.created_at.map(|time| time.0),
            key_base64,
            value_base64,
            headers: record.headers.iter().map(HeaderFields::from).collect(),
        }
    }
}

impl<'a> From<Header<'a>> for HeaderFields<'a> {
    fn from(Header { name, value }: Header<'a>) -> Self {
        let ((name, name_base64), (value, value_base64)) = (spell(name), value.map(spell).unzip());
        Self { name, value, name_base64, value_base64: value_base64.flatten() }
    }
}

fn spell(bytes: &[u8]) -> (Cow<'_, str>, Option<String>) {
    match str::from_utf8(bytes) {
        Ok(text) => (Cow::Borrowed(text), None),
        Err(_) => (String::from_utf8_lossy(bytes), Some(STANDARD.encode(bytes))),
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
