//! Printing answers. Nothing here panics when the reader has gone away, as `println!` would.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};

use anyhow::Result;
use tabwriter::TabWriter;

/// One line of the answer.
pub fn line(text: impl Display) -> Result<()> {
    Ok(writeln!(io::stdout(), "{text}")?)
}

/// A remark that is not part of the answer.
pub fn note(text: impl Display) {
    let _ = writeln!(io::stderr(), "{text}");
}

/// A header and rows whose cells are separated by tabs, printed in columns.
pub fn table(header: &str, rows: impl IntoIterator<Item = String>) -> Result<()> {
    let mut columns = TabWriter::new(io::stdout().lock());
    writeln!(columns, "{header}")?;
    rows.into_iter().try_for_each(|row| writeln!(columns, "{row}"))?;
    Ok(columns.flush()?)
}

/// The items with commas between them, or a dash if there are none.
pub fn list(items: impl IntoIterator<Item = impl Display>) -> String {
    let items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    if items.is_empty() { "-".into() } else { items.join(",") }
}

/// "1 record", or "2 records".
pub fn count(number: u64, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// Whether `error` says only that nobody reads the output any more, as after `| head`.
pub fn is_closed(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == ErrorKind::BrokenPipe)
}

/// A time of day, to the second, in UTC.
pub fn time(time: tidelog_protocol::Timestamp) -> impl std::fmt::Display {
    humantime::format_rfc3339_seconds(std::time::UNIX_EPOCH + std::time::Duration::from_millis(time.0))
}
