//! Input that has a record on each line.

use std::io::BufRead;

use anyhow::{Result, anyhow, ensure};
use serde::de::IgnoredAny;

use super::malformed::stand_in;
use super::text::{Lines, NOT_TEXT, is_text};
use super::{Line, Record, Sink, json};

const TOO_LONG: &str = "the line is too long: a value may be up to 1 MiB";
const LONGEST_HEADER: usize = 16 << 10;
/// A title and its notes take fewer.
const JUDGED_LINES: usize = 16;
const A_TABLE: &str = "has as many fields as a line before it, and looks like CSV: say --csv --key-column NAME, \
    or say what ends each key, as with --delimiter space";

/// Every line is owed an answer, so none ends the input.
pub fn read_json(input: impl BufRead, sink: &mut impl Sink) -> Result<()> {
    let mut lines = Lines::new(input, false);
    while let Some(number) = lines.advance()? {
        sink.take(number, || json_record(&lines));
    }
    Ok(())
}

/// The record of the present line, which must be JSON.
pub fn json_record(lines: &Lines<impl BufRead>) -> Line {
    let line = lines.line();
    let explain = |why| match line.trim_ascii() {
        line if !is_text(line) => format!("the line {NOT_TEXT}"),
        line if line.contains(&b'\r') => format!("{why}. With --json, a CR alone does not end a line"),
        line if json::opens_a_document(line) => {
            format!("{why}. An array or indented JSON is read only without --json")
        }
        _ => why,
    };
    if lines.is_too_long() {
        Err(TOO_LONG.into())
    } else {
        json::parse(line).or_else(|why| stand_in(line, explain(why)))
    }
}

/// Each line is JSON, or a key and a value. Whatever suggests that the whole input is of another form is an error.
pub fn read_json_or_text(input: impl BufRead, delimiter: Option<u8>, sink: &mut impl Sink) -> Result<()> {
    let (mut lines, mut first, mut start) = (Lines::new(input, true), None, Start::default());
    while let Some(number) = lines.advance()? {
        let line = lines.line();
        let fault = |why| anyhow!("line {} {why}", number + 1);
        if line.trim_ascii_start().is_empty() {
            continue;
        }
        ensure!(is_text(line), fault(NOT_TEXT));
        let first = *first.get_or_insert(number);
        if number == first && delimiter.is_none() && json::opens_a_document(line) {
            return json::read_document(lines.into_rest(), sink);
        }
        if lines.is_too_long() {
            sink.take(number, || Err(TOO_LONG.into()));
        } else if !line.trim_ascii_start().starts_with(b"{") {
            let mixed = "follows a CR, though lines end in LF too: end them all alike, and give a value that has a CR as JSON";
            ensure!(!lines.has_mixed_ends(), fault(mixed));
            let (key, value) = split(line, delimiter).map_err(fault)?;
            let is_under_way = start.0.len() >= 2 && sink.has_sent(first);
            ensure!(
                delimiter.is_some() || is_under_way || !start.is_a_table_with(line, key, value),
                fault(A_TABLE)
            );
            sink.take(number, || Ok(Record { key: key.into(), value: value.into(), ..Record::default() }));
        } else if !json::is_checkpoint(line) {
            sink.take(number, || json::parse(line).or_else(|why| stand_in(line, why)));
        }
    }
    Ok(())
}

/// Without a `delimiter`, the first word is the key and the rest is the value, unless the line may well mean something else.
fn split(line: &[u8], delimiter: Option<u8>) -> Result<(&[u8], &[u8]), &'static str> {
    if let Some(delimiter) = delimiter {
        let at = memchr::memchr(delimiter, line).ok_or("does not have the --delimiter")?;
        return Ok((&line[..at], &line[at + 1..]));
    }
    let line = line.trim_ascii_start();
    let (key, rest) = line.split_at(memchr::memchr2(b' ', b'\t', line).unwrap_or(line.len()));
    match (key, rest) {
        ([b'"', .., b'"', b':'], _) | (b"[" | b"]" | b"}" | b"},", []) => {
            Err("is a piece of JSON: give the whole input as JSON, or each object on one line")
        }
        (b"#" | b"//" | [b'`', b'`', b'`', ..], _) => {
            Err("looks like a comment or a code fence: take it out, or say --delimiter if it is a record")
        }
        _ if has_invisible_characters(key) => Err(
            "has a no-break space or a control character in its key: take that out, or say --delimiter to keep it",
        ),
        (_, [b' ', value @ ..]) if memchr::memchr(b'\t', value).is_some() => Err(
            "has a space and then a tab, and its key could end at either: say --delimiter tab, or --delimiter space",
        ),
        (_, [_, value @ ..]) => Ok((key, value)),
        (_, []) if memchr::memchr3(b',', b';', b'|', key).is_some() => Err(
            "has no space or tab after its key, and looks like CSV: say --csv --key-column NAME, or --delimiter if it has no header",
        ),
        (_, []) => Ok((key, rest)),
    }
}

/// The first few plain lines. Only they are judged, so that a pipe does not fail for a value that comes much later.
#[derive(Default)]
struct Start(Vec<Shape>);

struct Shape {
    /// How many it has of each delimiter.
    delimiters: [usize; 4],
    /// A header has none.
    has_a_number: bool,
}

impl Start {
    /// Whether this has as many of some delimiter as a header before it. That is the first line if this is the second, or else
    /// any without a number if this has one, and all between have that delimiter.
    /// A value in JSON is no row of fields, nor is a huge one.
    fn is_a_table_with(&mut self, line: &[u8], key: &[u8], value: &[u8]) -> bool {
        if self.0.len() == JUDGED_LINES {
            return false;
        }
        let is_json = matches!(value.trim_ascii_start(), [b'{' | b'[', ..])
            && serde_json::from_slice::<IgnoredAny>(value).is_ok();
        let fields = if is_json || value.len() > LONGEST_HEADER { &key[key.len() - 1..] } else { line };
        let count =
            |byte| fields.split(|it| *it == b'"').step_by(2).flatten().filter(|it| **it == byte).count();
        // One tab ends a key.
        let delimiters = [count(b','), count(b';'), count(b'|'), count(b'\t').saturating_sub(1)];
        let mut words = line.split(|it| it.is_ascii() && !it.is_ascii_alphanumeric() && *it != b'_');
        let has_a_number = words.any(|word| word.first().is_some_and(u8::is_ascii_digit));
        let is_a_row = delimiters.iter().enumerate().any(|(kind, count)| {
            let mut above = self.0.iter().rev().take_while(|it| it.delimiters[kind] > 0);
            above.any(|it| {
                it.delimiters[kind] == *count && (self.0.len() == 1 || has_a_number && !it.has_a_number)
            })
        });
        self.0.push(Shape { delimiters, has_a_number });
        is_a_row
    }
}

fn has_invisible_characters(key: &[u8]) -> bool {
    !key.iter().all(u8::is_ascii_graphic)
        && String::from_utf8_lossy(key).contains(|it: char| it.is_whitespace() || it.is_control())
}
