//! A user's own records, from a file with a key, a tab and a value on each line.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use tidelog_protocol::{FastMap, MAX_KEY_BYTES, MAX_VALUE_BYTES};

/// The most that the checker's header adds to a value.
const HEADER_BYTES: usize = 32;

/// Each key's values, in the file's order.
#[derive(Debug, Default)]
pub struct Recording {
    /// By serial number, which is the order of their first lines.
    keys: Vec<Box<[u8]>>,
    values: FastMap<Box<[u8]>, Vec<Box<[u8]>>>,
}

impl Recording {
    pub fn read(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path).map_err(anyhow::Error::from);
        text.and_then(|text| Self::parse(&text))
            .with_context(|| format!("cannot use values_file `{}`", path.display()))
    }

    pub(super) fn parse(text: &str) -> Result<Self> {
        let mut this = Self::default();
        let lines = text.trim_start_matches('\u{feff}').lines().zip(1..);
        for (line, number) in lines.filter(|(line, _)| !line.is_empty()) {
            this.add(line).with_context(|| format!("line {number}"))?;
        }
        ensure!(!this.keys.is_empty(), "it has no lines");
        Ok(this)
    }

    fn add(&mut self, line: &str) -> Result<()> {
        let (key, value) = line.split_once('\t').context("it has no tab between a key and a value")?;
        ensure!((1..=MAX_KEY_BYTES).contains(&key.len()), "a key needs 1 to {MAX_KEY_BYTES} bytes");
        let most = MAX_VALUE_BYTES - HEADER_BYTES;
        ensure!(value.len() <= most, "a value may have at most {most} bytes");
        let values = self.values.entry(key.as_bytes().into()).or_insert_with(|| {
            self.keys.push(key.as_bytes().into());
            Vec::new()
        });
        values.push(value.as_bytes().into());
        Ok(())
    }

    pub fn key_count(&self) -> usize {
        self.keys.len()
    }

    pub fn key(&self, serial: u32) -> &[u8] {
        &self.keys[serial as usize]
    }

    /// The key's record number `seq`. After its last line it begins again.
    pub fn value(&self, key: &[u8], seq: u32) -> Option<&[u8]> {
        self.values.get(key).map(|values| &*values[seq as usize % values.len()])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_from_windows_gives_each_key_its_own_values_in_order() {
        let recording = Recording::parse("\u{feff}b\tone\r\na\t\r\n\r\nb\ttwo\tparts\r\n").unwrap();
        assert_eq!([recording.key(0), recording.key(1)], [b"b", b"a"]);
        let values = [0, 1, 2].map(|seq| recording.value(b"b", seq).unwrap());
        assert_eq!(values, [&b"one"[..], b"two\tparts", b"one"]);
        assert_eq!((recording.value(b"a", 0), recording.value(b"c", 0)), (Some(&b""[..]), None));
    }

    #[test]
    fn a_bad_line_is_named() {
        let error = |text| format!("{:#}", Recording::parse(text).unwrap_err());
        assert_eq!(error("a\t1\n\na 2"), "line 3: it has no tab between a key and a value");
        assert!(error("\t1").starts_with("line 1: a key needs"));
        assert_eq!(error("\n"), "it has no lines");
    }
}
