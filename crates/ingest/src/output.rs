//! A saved record as a line of JSON.

use std::borrow::Cow;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::Serialize;
use tidelog_protocol::{Header, Offset, PartitionId, SavedRecord, Timestamp};

/// Bytes that are not UTF-8 are shown as well as can be, and given exactly in base64.
#[derive(Debug, Serialize)]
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

#[derive(Debug, Serialize)]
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

    /// `may_repeat` is what its records [say](tidelog_client::Records::key_seqs_may_repeat).
    pub fn new(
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
