//! Numbered lines that are no records. Their producer must hear of them, as of any failure, or a later number would pass one, and
//! the mended line could never be stored.

use serde::Deserialize;
use tidelog_protocol::KeyHash;

use super::{Line, Record, json};

/// What to hand on for a line of JSON that is refused for this `flaw`.
pub fn stand_in(line: &[u8], flaw: String) -> Line {
    let Some((key, key_seq)) = numbering(line) else { return Err(flaw) };
    // A producer never sends a record that has both a number and a hash.
    Ok(Record { key, key_seq: Some(key_seq), hash: Some(KeyHash(0)), flaw: Some(flaw), ..Record::default() })
}

fn numbering(line: &[u8]) -> Option<(Vec<u8>, u64)> {
    #[derive(Deserialize)]
    struct Fields {
        key: Option<String>,
        key_base64: Option<String>,
        key_seq: u64,
    }
    let Fields { key, key_base64, key_seq } = serde_json::from_slice(line).ok()?;
    Some((json::bytes("key", key, key_base64).ok()??, key_seq))
}
