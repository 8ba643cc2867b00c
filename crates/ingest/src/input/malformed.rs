//! Numbered lines that are no records. Their producer must hear of them, as of any failure, or a later number would pass one, and
//! the mended line could never be stored.

use std::collections::BTreeMap;

use serde::Deserialize;
use tidelog_protocol::KeyHash;

use super::{Line, Record, json};

/// What to hand on for a line of JSON that is refused for this `flaw`.
pub fn stand_in(line: &[u8], flaw: String) -> Line {
    let Some((key, key_seq)) = numbering(line) else { return Err(flaw) };
    // A producer never sends a record that has both a number and a hash.
    Ok(Record { key, key_seq: Some(key_seq), hash: Some(KeyHash(0)), flaw: Some(flaw), ..Record::default() })
}

/// For a node's producer, whose memory no caller may fill: makes refusals of the stand-ins, and guards only these lines.
pub fn settle_among(lines: &mut [Line]) {
    let mut lowest = BTreeMap::new();
    for line in lines {
        let Ok(record @ Record { key_seq: Some(_), .. }) = line else { continue };
        if let Some(flaw) = record.flaw.take() {
            let known = lowest.entry(std::mem::take(&mut record.key)).or_insert(record.key_seq);
            *known = record.key_seq.min(*known);
            *line = Err(flaw);
        } else if lowest.get(&record.key).is_some_and(|it| *it < record.key_seq) {
            (record.may_be_first, record.may_jump) = (Some(false), false);
        }
    }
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
