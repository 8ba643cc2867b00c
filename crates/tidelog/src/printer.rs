//! Standard output for commands that print a great many lines.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::sync::Arc;

use serde::Serialize;

/// A pipe takes this much whole or not at all.
const ATOMIC_BYTES: usize = 4096;

/// Gathers lines, and writes them on another thread so that a slow reader stalls no connection.
///
/// Short lines reach a pipe whole, even if the process is killed or shares the pipe with others.
#[derive(Debug)]
pub struct Printer {
    stdout: Arc<File>,
    lines: Vec<u8>,
}

impl Printer {
    pub fn new() -> io::Result<Self> {
        Ok(Self { stdout: Arc::new(io::stdout().as_fd().try_clone_to_owned()?.into()), lines: Vec::new() })
    }

    pub fn json(&mut self, value: &impl Serialize) {
        serde_json::to_writer(&mut self.lines, value).expect("our lines have only strings for keys");
        self.lines.push(b'\n');
    }

    pub fn text(&mut self, line: std::fmt::Arguments<'_>) {
        writeln!(self.lines, "{line}").expect("a vector takes any write");
    }

    /// Returns once every line so far is written. Do not cancel it.
    pub async fn flush(&mut self) -> io::Result<()> {
        if self.lines.is_empty() {
            return Ok(());
        }
        let (stdout, lines) = (self.stdout.clone(), std::mem::take(&mut self.lines));
        self.lines =
            tokio::task::spawn_blocking(move || write_lines(&stdout, &lines).map(|()| lines)).await??;
        self.lines.clear();
        Ok(())
    }
}

fn write_lines(mut out: &File, mut lines: &[u8]) -> io::Result<()> {
    while !lines.is_empty() {
        let is_end = |byte: &u8| *byte == b'\n';
        let last_that_fits = lines[..lines.len().min(ATOMIC_BYTES)].iter().rposition(is_end);
        let end = last_that_fits.or_else(|| lines.iter().position(is_end)).unwrap_or(lines.len() - 1);
        out.write_all(&lines[..=end])?;
        lines = &lines[end + 1..];
    }
    Ok(())
}
