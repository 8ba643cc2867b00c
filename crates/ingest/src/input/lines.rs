//! Input that has a record on each line.

use std::io::BufRead;

use anyhow::{Result, anyhow, ensure};

use super::malformed::stand_in;
use super::shapes::Shapes;
use super::text::{Lines, NOT_TEXT, is_text};
use super::{Line, Record, Sink, json};

const TOO_LONG: &str = "the line is too long: a value may be up to 1 MiB";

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

/// Each line is a value of `key`. An empty one is passed over, unless each is owed an answer.
pub fn read_values(
    input: impl BufRead,
    key: &str,
    answers_each_line: bool,
    sink: &mut impl Sink,
) -> Result<()> {
    let mut lines = Lines::new(input, !answers_each_line);
    while let Some(number) = lines.advance()? {
        let line = lines.line();
        ensure!(is_text(line), "line {} {NOT_TEXT}", number + 1);
        if lines.is_too_long() {
            sink.take(number, || Err(TOO_LONG.into()));
        } else if !line.trim_ascii().is_empty() {
            sink.take(number, || Ok(Record { key: key.into(), value: line.into(), ..Record::default() }));
        } else if answers_each_line {
            sink.take(number, || Err("the line is empty".into()));
        }
    }
    Ok(())
}

/// Each line is JSON, or a key and a value. Whatever suggests that the whole input is of another form is an error.
pub fn read_json_or_text(
    input: impl BufRead,
    delimiter: Option<u8>,
    shapes: &Shapes,
    sink: &mut impl Sink,
) -> Result<()> {
    let (mut lines, mut first) = (Lines::new(input, true), None);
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
            if delimiter.is_none() {
                shapes.note(number, line, key, value);
            }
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

fn has_invisible_characters(key: &[u8]) -> bool {
    !key.iter().all(u8::is_ascii_graphic)
        && String::from_utf8_lossy(key).contains(|it: char| it.is_whitespace() || it.is_control())
}
