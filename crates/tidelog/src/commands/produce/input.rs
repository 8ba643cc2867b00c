//! Turns standard input into records, on a thread of its own.

use std::io::{self, BufRead, BufReader, Read};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::Deserialize;
use tidelog_protocol::{Checkpoint, HeaderBuf, KeyHash, MAX_VALUE_BYTES};
use tokio::sync::mpsc::{self, Receiver};

/// JSON can spend six bytes on each byte of a value. Anything longer is skipped without being kept.
const MAX_LINE_BYTES: usize = 8 * MAX_VALUE_BYTES;
const READ_BYTES: usize = 256 << 10;

/// One line's record, or why it has none.
pub type Line = Result<Record, String>;

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Record {
    pub key: Vec<u8>,
    pub value: Vec<u8>,
    pub headers: HeaderBuf,
    pub key_seq: Option<u64>,
    pub may_be_first: Option<bool>,
    pub hash: Option<KeyHash>,
}

/// Whether a line that is not JSON is a key and a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Syntax {
    Json,
    JsonOrText,
}

/// The lines of standard input, in runs of those that arrived together.
pub fn read_stdin(syntax: Syntax) -> Receiver<io::Result<Vec<Line>>> {
    let (sender, runs) = mpsc::channel(2);
    std::thread::spawn(move || {
        let mut input = BufReader::with_capacity(READ_BYTES, io::stdin().lock());
        while let Some(run) = read_run(&mut input, syntax).transpose() {
            let failed = run.is_err();
            if sender.blocking_send(run).is_err() || failed {
                return;
            }
        }
    });
    runs
}

/// Waits for one line, and then takes only those that need no waiting.
fn read_run(input: &mut BufReader<impl Read>, syntax: Syntax) -> io::Result<Option<Vec<Line>>> {
    let (mut run, mut bytes) = (Vec::new(), Vec::new());
    while bytes.is_empty() || input.buffer().contains(&b'\n') {
        bytes.clear();
        if input.take(MAX_LINE_BYTES as u64).read_until(b'\n', &mut bytes)? == 0 {
            return Ok(None);
        }
        if bytes.len() == MAX_LINE_BYTES && !bytes.ends_with(b"\n") {
            input.skip_until(b'\n')?;
            run.push(Err("the line is too long: a value may be up to 1 MiB".into()));
        } else if syntax == Syntax::Json || !is_checkpoint(&bytes) {
            run.push(parse(&bytes, syntax));
        }
    }
    Ok(Some(run))
}

/// `consume` prints these among its records. Where each line is owed an answer, they are refused like any other.
fn is_checkpoint(line: &[u8]) -> bool {
    let token =
        line.trim_ascii().strip_prefix(br#"{"checkpoint":""#).and_then(|rest| rest.strip_suffix(br#""}"#));
    let token = String::from_utf8_lossy(token.unwrap_or_default());
    token.split(crate::place::KEY_MARK).next().is_some_and(|it| it.parse::<Checkpoint>().is_ok())
}

fn parse(line: &[u8], syntax: Syntax) -> Line {
    match (line.trim_ascii_start().first(), syntax) {
        (Some(b'{'), _) => parse_json(line),
        (Some(_), Syntax::JsonOrText) => Ok(parse_text(line)),
        (None, _) => Err("the line is empty".into()),
        (Some(_), Syntax::Json) => {
            Err(r#"the line is not an object like {"key": "van-7", "value": "text"}"#.into())
        }
    }
}

fn parse_json(line: &[u8]) -> Line {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Fields {
        key: Option<String>,
        value: Option<String>,
        key_base64: Option<String>,
        value_base64: Option<String>,
        #[serde(default)]
        headers: Vec<HeaderFields>,
        key_seq: Option<u64>,
        may_be_first: Option<bool>,
        // `consume` prints the rest, and its output can be piped here to copy a stream.
        partition: Option<u64>,
        offset: Option<u64>,
        saved_at_ms: Option<u64>,
        slot_offset: Option<u64>,
        #[serde(default)]
        key_seq_may_repeat: bool,
        // A line that was set aside has this, if the record was not placed by its key.
        hash: Option<String>,
    }
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct HeaderFields {
        name: Option<String>,
        name_base64: Option<String>,
        value: Option<String>,
        value_base64: Option<String>,
    }
    let required =
        |name, text, base64| bytes(name, text, base64)?.ok_or_else(|| format!("the line has no `{name}`"));
    let fields: Fields =
        serde_json::from_slice(line).map_err(|error| format!("the line is not a record: {error}"))?;
    let origin = [fields.partition, fields.offset, fields.saved_at_ms];
    if origin.iter().chain([&fields.slot_offset]).any(Option::is_some) && origin.contains(&None) {
        return Err(
            "a line cannot choose its `partition`, `offset`, `slot_offset` or `saved_at_ms`: leave them out"
                .into(),
        );
    }
    let hash = match fields.hash {
        Some(_) if origin.contains(&None) => {
            return Err("a line cannot choose its `hash`: leave it out".into());
        }
        hash => hash.map(|it| it.parse()).transpose().map_err(|_| "`hash` is not a hash")?,
    };
    let mut headers = HeaderBuf::default();
    for HeaderFields { name, name_base64, value, value_base64 } in fields.headers {
        headers.push(&required("name", name, name_base64)?, bytes("value", value, value_base64)?.as_deref());
    }
    Ok(Record {
        key: required("key", fields.key, fields.key_base64)?,
        value: required("value", fields.value, fields.value_base64)?,
        headers,
        key_seq: fields.key_seq.filter(|_| !fields.key_seq_may_repeat),
        may_be_first: fields.may_be_first,
        hash,
    })
}

fn bytes(name: &str, text: Option<String>, base64: Option<String>) -> Result<Option<Vec<u8>>, String> {
    let Some(base64) = base64 else { return Ok(text.map(String::into_bytes)) };
    STANDARD.decode(base64).map(Some).map_err(|_| format!("`{name}_base64` is not base64"))
}

/// The first word is the key, and the rest of the line is the value.
fn parse_text(line: &[u8]) -> Record {
    let line = line.strip_suffix(b"\r\n").or(line.strip_suffix(b"\n")).unwrap_or(line);
    let mut parts = line.trim_ascii_start().splitn(2, u8::is_ascii_whitespace);
    let mut next_part = || parts.next().unwrap_or_default().to_vec();
    Record { key: next_part(), value: next_part(), ..Record::default() }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lines(input: &[u8], syntax: Syntax) -> Vec<Line> {
        let mut input = BufReader::new(input);
        std::iter::from_fn(|| read_run(&mut input, syntax).unwrap()).flatten().collect()
    }

    fn record(key: &[u8], value: &[u8]) -> Line {
        Ok(Record { key: key.into(), value: value.into(), ..Record::default() })
    }

    #[test]
    fn each_bad_line_is_one_line_and_the_rest_go_on() {
        let endless = vec![b'x'; 3 * MAX_LINE_BYTES];
        let bad: [&[u8]; 10] = [
            b"",
            b"not json",
            br#"["key", "value"]"#,
            br#"{"key": "a"}"#,
            br#"{"key": 7, "value": "v"}"#,
            br#"{"key": "a", "value": "v", "key_seq": -1}"#,
            b"{\"key\": \"a\", \"value\": \"\xff\"}",
            br#"{"key": "a", "value": "v", "keyseq": 1}"#,
            br#"{"key": "a", "value": "v", "partition": 1}"#,
            &endless,
        ];
        let input = [&bad.join(&b'\n')[..], br#"{"key": "a", "value_base64": "/w=="}"#].join(&b'\n');
        let mut lines = lines(&input, Syntax::Json);
        assert_eq!(lines.pop(), Some(record(b"a", b"\xff")));
        assert_eq!(lines.len(), bad.len());
        assert!(lines.iter().all(Result::is_err));
    }

    #[test]
    fn a_line_that_consume_printed_is_a_record() {
        let line = br#"{"key": "a", "value": "v", "partition": 1, "offset": 2, "saved_at_ms": 3}"#;
        assert_eq!(lines(line, Syntax::Json), [record(b"a", b"v")]);
    }

    #[test]
    fn people_may_type_a_key_and_a_value() {
        let lines = lines(b"van-7 parked  here \r\nvan-8\n", Syntax::JsonOrText);
        assert_eq!(lines, [record(b"van-7", b"parked  here "), record(b"van-8", b"")]);
    }
}
