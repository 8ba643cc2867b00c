//! Telling plain lines from a table whose sender forgot `--csv`.
//!
//! Input is a table if at least half of its plain lines, and at least two, have equally many of one delimiter.
//! It is judged once: a file by all its lines, and a pipe by those that have arrived when its second has.

use std::cell::RefCell;
use std::collections::BTreeMap;

use anyhow::{Result, bail};
use serde::de::IgnoredAny;

const DELIMITERS: [u8; 4] = *b",;|\t";
/// A longer value is no row of fields.
const LONGEST_ROW: usize = 16 << 10;

#[derive(Default)]
pub struct Shapes(RefCell<Tally>);

#[derive(Default)]
struct Tally {
    is_judged: bool,
    lines: u64,
    by_shape: BTreeMap<Shape, Alike>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Shape {
    delimiter: u8,
    count: usize,
}

#[derive(Default)]
struct Alike {
    lines: u64,
    /// The number of the second, which is a row if the first is a header.
    second: Option<u64>,
}

impl Shapes {
    /// Counts the plain line with this number, which has been split into `key` and `value`.
    pub fn note(&self, number: u64, line: &[u8], key: &[u8], value: &[u8]) {
        let mut tally = self.0.borrow_mut();
        if tally.is_judged {
            return;
        }
        tally.lines += 1;
        // Only a delimiter just before such a value can part two fields.
        let is_one_field = value.len() > LONGEST_ROW || is_json(value);
        let fields = if is_one_field { &key[key.len() - 1..] } else { line };
        let last = fields.iter().rfind(|it| **it != b' ');
        for delimiter in DELIMITERS {
            let unquoted = fields.split(|it| *it == b'"').step_by(2).flatten();
            // One tab ends a key.
            let count =
                unquoted.filter(|it| **it == delimiter).count().saturating_sub((delimiter == b'\t').into());
            // One at the end may come before an empty field, or merely end the row.
            let least = count.saturating_sub((last == Some(&delimiter)).into());
            for count in least.max(1)..=count {
                let alike = tally.by_shape.entry(Shape { delimiter, count }).or_default();
                alike.lines += 1;
                alike.second = alike.second.or((alike.lines == 2).then_some(number));
            }
        }
    }

    /// Fails if the lines so far are a table. Unless the input `has_ended`, it leaves a single line for later.
    pub fn judge(&self, has_ended: bool) -> Result<()> {
        let mut tally = self.0.borrow_mut();
        tally.is_judged |= has_ended || tally.lines >= 2;
        if !tally.is_judged {
            return Ok(());
        }
        let commonest = std::mem::take(&mut tally.by_shape).into_iter().max_by_key(|(_, alike)| alike.lines);
        if let Some((Shape { delimiter, .. }, Alike { lines, second: Some(row) })) = commonest
            && 2 * lines >= tally.lines
        {
            bail!(
                "line {} looks like CSV, since {lines} of {} lines have equally many of {:?}: say --csv --key-column NAME, \
                 or say what ends each key, as with --delimiter space",
                row + 1,
                tally.lines,
                char::from(delimiter)
            );
        }
        Ok(())
    }
}

fn is_json(value: &[u8]) -> bool {
    matches!(value.trim_ascii_start(), [b'{' | b'[', ..])
        && serde_json::from_slice::<IgnoredAny>(value).is_ok()
}
