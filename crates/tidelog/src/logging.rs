//! Logs, which go to standard error.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, IsTerminal, Write};
use std::sync::OnceLock;

use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::fmt::MakeWriter;

use crate::log_queue::LogQueue;
use crate::output;

/// The variable that says what to log, such as `debug` or `info,tidelog_replica=debug`.
pub const FILTER_VARIABLE: &str = "TIDELOG_LOG";

static NODE_FORMAT: OnceLock<Format> = OnceLock::new();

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
    start_with(filter, format, io::stderr);
}

/// For a node, which must go on whatever becomes of its log.
pub fn start_without_waiting(filter: &str, format: Format) -> io::Result<()> {
    LogQueue::start()?;
    start_with(filter, *NODE_FORMAT.get_or_init(|| format), || LogQueue);
    std::panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (std::thread::current(), Backtrace::capture());
        let trace =
            if trace.status() == BacktraceStatus::Captured { trace.to_string() } else { String::new() };
        let report = format!("thread '{}' {panic}\n{trace}", thread.name().unwrap_or_default());
        _ = LogQueue.write(report.as_bytes());
        LogQueue::drain();
    }));
    Ok(())
}

fn start_with(filter: &str, format: Format, writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static) {
    // A full disk under the log must not stop the node, which is what reporting that error would do.
    let logs = tracing_subscriber::fmt()
        .log_internal_errors(false)
        .with_env_filter(EnvFilter::new(filter))
        .with_ansi(io::stderr().is_terminal())
        .with_writer(writer);
    match format {
        Format::Text => logs.init(),
        Format::Json => logs.json().flatten_event(true).init(),
    }
}

/// Says why the program ends. A collector of JSON logs would drop a plain line, and this one matters most.
pub fn last_words(error: &anyhow::Error) {
    match NODE_FORMAT.get() {
        Some(Format::Json) if tracing::enabled!(tracing::Level::ERROR) => tracing::error!("{error:#}"),
        Some(_) => _ = LogQueue.write(format!("error: {error:#}\n").as_bytes()),
        None => output::note(format_args!("error: {error:#}")),
    }
}
