//! Records in JSON: an object on each line, or a document that is laid out in any other way.

use std::io::Read;

use anyhow::{Context, Result, anyhow, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::Deserialize;
use serde_json::value::RawValue;
use tidelog_protocol::{
    BadPredecessor, Checkpoint, Numbering, Outcome, Predecessor, Timestamp, TransactionId, TransactionPart,
};

use super::headers::Headers;
use super::text::{NOT_TEXT, is_text};
use super::{Line, Record, Sink};

/// A document is held whole, so that none of it is stored unless all of it is sound.
const MAX_DOCUMENT_BYTES: u64 = 64 << 20;

/// Whether an input's first line opens an array of objects, or an object that goes on in the next line.
pub fn opens_a_document(line: &[u8]) -> bool {
    match line.trim_ascii() {
        [b'[', rest @ ..] => matches!(rest.trim_ascii_start(), [] | [b']'] | [b'{' | b'[' | b'"', ..]),
        line @ [b'{', ..] => matches!(line.last(), Some(b'{' | b'[' | b',')),
        _ => false,
    }
}

/// Reads any number of objects, and of arrays of them.
pub fn read_document(input: impl Read, sink: &mut impl Sink) -> Result<()> {
    let mut document = Vec::new();
    input.take(MAX_DOCUMENT_BYTES + 1).read_to_end(&mut document)?;
    ensure!(
        document.len() as u64 <= MAX_DOCUMENT_BYTES,
        "a JSON array or indented JSON may be up to 64 MiB: give one object on each line, as `jq -c` does"
    );
    ensure!(is_text(&document), "the input {NOT_TEXT}");
    let (mut records, mut number, mut counted) = (Vec::new(), 0, 0);
    for value in serde_json::Deserializer::from_slice(&document).into_iter::<&RawValue>() {
        let value = value.context("the input begins as a JSON document, and is not one")?;
        let objects =
            if value.get().starts_with('[') { serde_json::from_str(value.get())? } else { vec![value] };
        for object in objects.into_iter().map(|it| it.get().as_bytes()) {
            let start = object.as_ptr().addr() - document.as_ptr().addr();
            number += memchr::memchr_iter(b'\n', &document[counted..start]).count() as u64;
            counted = start;
            records.push((number, parse(object).map_err(|why| anyhow!("at line {}, {why}", number + 1))?));
        }
    }
    records.into_iter().for_each(|(number, record)| sink.take(number, || Ok(record)));
    Ok(())
}

/// `consume` prints these among its records. Where each line is owed an answer, they are refused like any other.
pub fn is_checkpoint(line: &[u8]) -> bool {
    let token =
        line.trim_ascii().strip_prefix(br#"{"checkpoint":""#).and_then(|rest| rest.strip_suffix(br#""}"#));
    let Some(token) = token.map(String::from_utf8_lossy) else { return false };
    token.split(tidelog_client::Filter::MARK).next().is_some_and(|it| it.parse::<Checkpoint>().is_ok())
}

pub fn parse(line: &[u8]) -> Line {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Fields {
        key: Option<String>,
        value: Option<String>,
        key_base64: Option<String>,
        value_base64: Option<String>,
        #[serde(default)]
        headers: Headers,
        key_seq: Option<u64>,
        key_seq_after: Option<serde_json::Value>,
        may_be_first: Option<bool>,
        #[serde(default)]
        null_value: bool,
        // `consume` prints the rest, and its output can be piped here to copy a stream.
        partition: Option<u64>,
        offset: Option<u64>,
        saved_at_ms: Option<u64>,
        slot_offset: Option<u64>,
        created_at_ms: Option<u64>,
        #[serde(default)]
        key_seq_may_repeat: bool,
        #[serde(default)]
        keys_expire: bool,
        #[serde(default)]
        key_seq_jumps: bool,
        // A line that was set aside has this, if the record was not placed by its key.
        hash: Option<String>,
        // And this, if no reader got it.
        #[serde(default)]
        kept: bool,
        // And these, if it is of a Kafka transaction, or marks the end of one.
        transaction: Option<u64>,
        outcome: Option<String>,
    }
    if !line.trim_ascii_start().starts_with(b"{") {
        return Err(r#"the line is not an object like {"key": "van-7", "value": "text"}"#.into());
    }
    let required =
        |name, text, base64| bytes(name, text, base64)?.ok_or_else(|| format!("the line has no `{name}`"));
    let fields: Fields =
        serde_json::from_slice(line).map_err(|error| format!("the line is not a record: {error}"))?;
    let origin = [fields.partition, fields.offset, fields.saved_at_ms];
    if origin.iter().chain([&fields.slot_offset, &fields.created_at_ms]).any(Option::is_some)
        && origin.contains(&None)
    {
        return Err(
            "a line cannot choose its `partition`, `offset`, `slot_offset`, `created_at_ms` or `saved_at_ms`: leave them out"
                .into(),
        );
    }
    let hash = match fields.hash {
        Some(_) if origin.contains(&None) => {
            return Err("a line cannot choose its `hash`: leave it out".into());
        }
        hash => hash.map(|it| it.parse()).transpose().map_err(|_| "`hash` is not a hash")?,
    };
    let outcome = match (fields.transaction, fields.outcome.as_deref()) {
        (_, None) => None,
        (Some(_), Some("committed")) => Some(Outcome::Committed),
        (Some(_), Some("aborted")) => Some(Outcome::Aborted),
        _ => return Err("an `outcome` is that of a `transaction`, and is `committed` or `aborted`".into()),
    };
    if fields.transaction.is_some() && origin.contains(&None) {
        return Err("a line cannot choose its `transaction`: leave it out".into());
    }
    let key = required("key", fields.key, fields.key_base64)?;
    let value = required("value", fields.value, fields.value_base64)?;
    if fields.null_value && !value.is_empty() {
        return Err("a line with `null_value` must have an empty `value`".into());
    }
    let key_seq_after = fields.key_seq_after.map(|it| predecessor(&it, fields.key_seq)).transpose();
    let key_seq_after = key_seq_after.map_err(|why| why.to_string())?;
    let is_set_aside = fields.key_seq_may_repeat && !fields.keys_expire && fields.key_seq.is_some();
    if fields.kept && !is_set_aside {
        return Err("only a numbered line that was set aside can be `kept`: leave that out".into());
    }
    let mut record = Record {
        was_kept: fields.kept,
        put_back: None,
        key,
        value,
        null_value: fields.null_value,
        transaction: fields.transaction.map(|id| TransactionPart::new(TransactionId(id), outcome)),
        headers: fields.headers.0?,
        key_seq: fields.key_seq,
        key_seq_after,
        set_aside: is_set_aside.then(|| Timestamp(fields.saved_at_ms.unwrap_or(0))),
        may_be_first: fields.may_be_first,
        may_jump: fields.key_seq_jumps,
        flaw: None,
        hash,
    };
    if fields.key_seq_may_repeat && fields.keys_expire {
        record.leave_out_key_seq();
    }
    Ok(record)
}

fn predecessor(value: &serde_json::Value, key_seq: Option<u64>) -> Result<Predecessor, BadPredecessor> {
    let predecessor = match value.as_str() {
        Some(text) => text.parse()?,
        None => Predecessor::Number(value.as_u64().ok_or(BadPredecessor)?),
    };
    Numbering::named(key_seq, predecessor).map(|_| predecessor)
}

pub(super) fn bytes(
    name: &str,
    text: Option<String>,
    base64: Option<String>,
) -> Result<Option<Vec<u8>>, String> {
    let Some(base64) = base64 else { return Ok(text.map(String::into_bytes)) };
    STANDARD.decode(base64).map(Some).map_err(|_| format!("`{name}_base64` is not base64"))
}
