//! Turns standard input into records, on a thread of its own.
//!
//! A bad record is refused, and the rest go on. A fault in the input's *form*, such as its encoding, puts every record in
//! question, and ends the command. A file is looked through for such faults before any of it is sent.

mod headers;
mod json;
mod lines;
pub(crate) mod malformed;
mod quotes;
pub(crate) mod replay;
mod shapes;
mod table;
#[cfg(test)]
mod tests;
mod text;
mod transactions;

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::os::fd::AsFd;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::builder::NonEmptyStringValueParser;
use tidelog_client::{Receipt, Write};
use tidelog_protocol::{HeaderBuf, KeyHash, Predecessor, Timestamp, TransactionPart};
use tokio::sync::mpsc::{self, Receiver};

use self::replay::PutBack;
use self::shapes::Shapes;
pub(crate) use self::text::MAX_LINE_BYTES;
use self::text::{Decoded, Lines, READ_BYTES};
use self::transactions::Deciding;

/// One line's record, or why it has none.
pub type Line = Result<Record, String>;

/// What a line asks to have stored.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Record {
    key: Vec<u8>,
    value: Vec<u8>,
    headers: HeaderBuf,
    key_seq: Option<u64>,
    key_seq_after: Option<Predecessor>,
    /// If it has a `key_seq` and was set aside, when it had been saved.
    set_aside: Option<Timestamp>,
    /// It was a [kept reading](tidelog_protocol::Numbering::KEPT) then, so a replay must not deliver it.
    was_kept: bool,
    put_back: Option<Box<PutBack>>,
    may_be_first: Option<bool>,
    may_jump: bool,
    hash: Option<KeyHash>,
    null_value: bool,
    /// No line that is handed on is a marker, or of a transaction that has not committed.
    transaction: Option<TransactionPart>,
    flaw: Option<String>,
}

impl Record {
    /// Why its line is refused, if this only stands in for a malformed one. A producer turns it away, with another reason.
    pub fn flaw(&self) -> Option<&String> {
        self.flaw.as_ref()
    }

    /// Whether it must be [compared with the log](crate::Comparison) before it is sent.
    pub fn is_replayed(&self) -> bool {
        self.set_aside.is_some()
    }

    /// What to give a producer.
    pub fn write(&self, deadline: Option<Duration>) -> Write<'_> {
        let Self { key, value, headers, key_seq, may_be_first, may_jump, hash, null_value, .. } = self;
        let write = Write {
            key_seq: *key_seq,
            may_be_first: may_be_first.unwrap_or(true),
            key_seq_after: self.key_seq_after,
            may_jump: *may_jump,
            flags_stray: true,
            hash: *hash,
            null_value: *null_value,
            may_split_key: true,
            deadline,
            ..Write::new(key, value).headers(headers.as_headers())
        };
        let Some(PutBack { headers, missing_below }) = self.put_back.as_deref() else { return write };
        let receipt = Some(Receipt::MissingBelow(*missing_below));
        Write { key_seq: None, key_seq_after: None, receipt, ..write.headers(headers.as_headers()) }
    }
}

/// Lines that arrived together, each after its number.
pub type Run = Vec<(u64, Line)>;

// What the command line says of the input.
#[derive(Debug, Default, clap::Args)]
#[allow(missing_docs, reason = "it would replace the command's own help")]
pub struct Form {
    /// Read CSV with a header. Each row is a record, whose value is the row as a JSON object
    #[arg(long, requires = "keyed")]
    csv: bool,
    /// The CSV column that has the key. It implies --csv
    #[arg(long, value_name = "NAME", group = "keyed", value_parser = NonEmptyStringValueParser::new())]
    key_column: Option<String>,
    /// Give every record this key. Each line is then a value, as it is written, or with --csv each row is
    #[arg(long, group = "keyed", value_parser = NonEmptyStringValueParser::new())]
    key: Option<String>,
    /// Store only this CSV column as the value
    #[arg(long, value_name = "NAME", requires = "keyed", value_parser = NonEmptyStringValueParser::new())]
    value_column: Option<String>,
    /// The CSV column that has each record's key_seq, so that a file can safely be sent again
    #[arg(long, value_name = "NAME", requires = "keyed", value_parser = NonEmptyStringValueParser::new())]
    key_seq_column: Option<String>,
    /// What ends a plain line's key, or a CSV field: `tab`, `space` or one character [default: found from the input]
    #[arg(long, value_name = "CHARACTER", value_parser = delimiter)]
    delimiter: Option<u8>,
}

impl Form {
    /// A column that the header must have.
    fn named_column(&self) -> Option<&str> {
        self.key_column.as_deref().or(self.value_column.as_deref()).or(self.key_seq_column.as_deref())
    }

    fn is_table(&self) -> bool {
        self.csv || self.named_column().is_some()
    }
}

fn delimiter(word: &str) -> Result<u8, &'static str> {
    match word.as_bytes() {
        b"tab" | br"\t" => Ok(b'\t'),
        b"space" => Ok(b' '),
        &[byte] if !b"\"\r\n".contains(&byte) => Ok(byte),
        _ => Err("give `tab`, `space`, or one ASCII character that is no quote or line end"),
    }
}

/// Where parsers put their lines.
trait Sink {
    /// `line` is called only if its record is wanted.
    fn take(&mut self, number: u64, line: impl FnOnce() -> Line);
}

/// Only the input's form is being checked.
struct Discard;

impl Sink for Discard {
    fn take(&mut self, _: u64, _: impl FnOnce() -> Line) {}
}

impl Sink for &RefCell<Run> {
    fn take(&mut self, number: u64, line: impl FnOnce() -> Line) {
        self.borrow_mut().push((number, line()));
    }
}

/// Calls its function before each read, since that may wait.
struct BeforeEachRead<R, F>(R, F);

impl<R: Read, F: FnMut() -> io::Result<()>> Read for BeforeEachRead<R, F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.1()?;
        loop {
            match self.0.read(buffer) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => {
                    return result
                        .map_err(|it| io::Error::other(format!("cannot read standard input: {it}")));
                }
            }
        }
    }
}

/// The records of standard input. With `answers_each_line`, a line that is not CSV must be JSON, and none is passed over.
pub fn read_stdin(form: Form, answers_each_line: bool) -> Receiver<Result<Run>> {
    let (sender, runs) = mpsc::channel(2);
    std::thread::spawn(move || {
        let read = || {
            let (parser, mut input) = (
                Parser { form, answers_each_line, shapes: Shapes::default() },
                File::from(io::stdin().as_fd().try_clone_to_owned()?),
            );
            if input.metadata()?.is_file() {
                parser.check(&mut input)?;
            }
            parser.stream(input, |run| sender.blocking_send(Ok(run)).map_err(io::Error::other))
        };
        read().or_else(|error| sender.blocking_send(Err(error)))
    });
    runs
}

/// The lines of a text as `produce --json` reads them, unless there are more than `most`.
pub(crate) fn read_json_lines(text: &[u8], most: usize) -> Option<Vec<Line>> {
    let mut lines = Lines::new(Decoded::new(text), false);
    let next = || lines.advance().expect("memory can be read").map(|_| lines::json_record(&lines));
    let all = Some(Run::from_iter((0..).zip(std::iter::from_fn(next)).take(most + 1)))
        .filter(|all| all.len() <= most)?;
    Some(Deciding::new(true).pass(all, true).into_iter().map(|(_, line)| line).collect())
}

const NOTHING_STORED: &str = "nothing is stored";

struct Parser {
    form: Form,
    answers_each_line: bool,
    shapes: Shapes,
}

impl Parser {
    /// Looks for faults of form, and leaves `file` where it was.
    fn check(&self, file: &mut (impl Read + Seek)) -> Result<()> {
        if !self.answers_each_line || self.form.is_table() || self.form.key.is_some() {
            let start = file.stream_position()?;
            self.parse(&mut *file, &mut Discard).context(NOTHING_STORED)?;
            self.shapes.judge(true).context(NOTHING_STORED)?;
            file.seek(SeekFrom::Start(start))?;
        }
        Ok(())
    }

    /// The lines that arrived together with a fault of form are not sent.
    fn stream(&self, input: impl Read, mut send: impl FnMut(Run) -> io::Result<()>) -> Result<()> {
        let (run, mut last_sent) = (RefCell::new(Run::new()), None);
        let mut deciding = Deciding::new(self.answers_each_line);
        let mut flush = |is_last| {
            self.shapes.judge(is_last).map_err(io::Error::other)?;
            let run = deciding.pass(run.take(), is_last);
            let Some((last, _)) = run.last() else { return Ok(()) };
            last_sent = Some(last + 1);
            send(run)
        };
        let parsed =
            self.parse(BeforeEachRead(input, || flush(false)), &mut &run).and_then(|()| Ok(flush(true)?));
        parsed.with_context(|| {
            last_sent.map_or(NOTHING_STORED.into(), |last| {
                format!("the input is sent up to line {last}, and no further")
            })
        })
    }

    fn parse(&self, input: impl Read, sink: &mut impl Sink) -> Result<()> {
        let text = Decoded::new(BufReader::with_capacity(READ_BYTES, input));
        match &self.form.key {
            _ if self.form.is_table() => table::read(text, &self.form, sink),
            Some(_) if self.form.delimiter.is_some() => bail!("with --key, a --delimiter needs --csv"),
            Some(key) => lines::read_values(text, key, self.answers_each_line, sink),
            None if self.answers_each_line => lines::read_json(text, sink),
            None => lines::read_json_or_text(text, self.form.delimiter, &self.shapes, sink),
        }
    }
}
