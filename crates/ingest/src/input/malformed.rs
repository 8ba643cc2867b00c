//! Numbered lines that are refused here, and so never reach a producer. As after any failure, none of a key's later numbers may
//! then become its first, or the mended line could never be stored.

use serde::Deserialize;
use tidelog_protocol::{FastMap, HashFunction, KeyHash};

use super::{Line, json};

/// The lowest such number of each key.
#[derive(Default)]
pub struct Malformed(FastMap<KeyHash, u64>);

impl Malformed {
    /// The record of the next line of JSON.
    pub fn parse(&mut self, line: &[u8]) -> Line {
        let mut record = json::parse(line).inspect_err(|_| {
            if let Some((key, key_seq)) = numbering(line) {
                self.0.entry(key).and_modify(|it| *it = key_seq.min(*it)).or_insert(key_seq);
            }
        })?;
        if let Some(key_seq) = record.key_seq.filter(|_| !self.0.is_empty()) {
            let key = HashFunction::default().hash(&record.key);
            match self.0.get(&key) {
                Some(lowest) if *lowest < key_seq => _ = record.may_be_first.get_or_insert(false),
                _ => _ = self.0.remove(&key),
            }
        }
        Ok(record)
    }
}

fn numbering(line: &[u8]) -> Option<(KeyHash, u64)> {
    #[derive(Deserialize)]
    struct Fields {
        key: Option<String>,
        key_base64: Option<String>,
        key_seq: u64,
    }
    let Fields { key, key_base64, key_seq } = serde_json::from_slice(line).ok()?;
    Some((HashFunction::default().hash(&json::bytes("key", key, key_base64).ok()??), key_seq))
}
