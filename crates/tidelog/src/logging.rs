//! Logs, which go to standard error.

use std::io::{self, IsTerminal};
use std::sync::OnceLock;

use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

use crate::output;

/// The variable that says what to log, such as `debug` or `info,tidelog_replica=debug`.
pub const FILTER_VARIABLE: &str = "TIDELOG_LOG";

static FORMAT: OnceLock<Format> = OnceLock::new();

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Format {
    /// A line for people
    Text,
    /// A JSON object on each line
    Json,
}

/// The library would take a mistyped level for a module's name, and log nothing at all.
pub fn filter(text: &str) -> Result<String, &'static str> {
    let ends_in_level =
        |part: &str| part.rsplit('=').next().is_some_and(|it| it.parse::<LevelFilter>().is_ok());
    let is_sound = text.split(',').all(ends_in_level) && EnvFilter::try_new(text).is_ok();
    is_sound.then(|| text.into()).ok_or("give error, warn, info, debug or trace, and then any MODULE=LEVEL")
}

pub fn start(filter: &str, format: Format) {
    // A full disk under the log must not stop the node, which is what reporting that error would do.
    let logs = tracing_subscriber::fmt()
        .log_internal_errors(false)
        .with_env_filter(EnvFilter::new(filter))
        .with_ansi(io::stderr().is_terminal())
        .with_writer(io::stderr);
    match FORMAT.get_or_init(|| format) {
        Format::Text => logs.init(),
        Format::Json => logs.json().flatten_event(true).init(),
    }
}

/// Says why the program ends. A collector of JSON logs would drop a plain line, and this one matters most.
pub fn last_words(error: &anyhow::Error) {
    match FORMAT.get() {
        Some(Format::Json) if tracing::enabled!(tracing::Level::ERROR) => tracing::error!("{error:#}"),
        _ => output::note(format_args!("error: {error:#}")),
    }
}
