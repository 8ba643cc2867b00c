//! Logs, which go to standard error.

use std::io::{self, IsTerminal};

use tracing_subscriber::EnvFilter;

/// The variable that says what to log, such as `debug` or `info,tidelog_replica=debug`.
pub const FILTER_VARIABLE: &str = "TIDELOG_LOG";

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Format {
    /// A line for people
    Text,
    /// A JSON object on each line
    Json,
}

pub fn start(filter: &str, format: Format) {
    // A full disk under the log must not stop the node, which is what reporting that error would do.
    let logs = tracing_subscriber::fmt()
        .log_internal_errors(false)
        .with_env_filter(EnvFilter::new(filter))
        .with_ansi(io::stderr().is_terminal())
        .with_writer(io::stderr);
    match format {
        Format::Text => logs.init(),
        Format::Json => logs.json().flatten_event(true).init(),
    }
}
